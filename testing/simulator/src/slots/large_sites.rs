//! A leader's work for an event does not grow with the number of nodes.
//!
//! Work is counted as the bytes that it allocates, which every copy of a set, list of nodes and
//! message shows in.

use gridspan_catalog::tuning::SLICE;

use super::*;

/// The most for one event in each phase of a site's life.
fn most_work(nodes: u32) -> Vec<(&'static str, u64)> {
    let (mut world, slots) = (consortium(&[nodes, 0, 0], 2), 2 * u64::from(nodes));
    world.totals.kernels = None;
    let mut phases = Vec::new();
    let mut note = |world: &mut World, phase| {
        phases.push((phase, std::mem::take(&mut world.totals.most_bytes_an_event)));
    };
    world.totals.most_bytes_an_event = 0;
    job("ada.rounds", 2 * slots, 3.0).follow(&mut world);
    world.saves_within("ada.rounds", 20.0);
    world.run_for(seconds(1.0));
    note(&mut world, "a job's start, reports and end");

    job("ada.low", slots, 1e5).priority(-8).leave(&mut world);
    world.run_for(seconds(3.0));
    let lost = world.at(0, Role::Node)[0];
    world.kill_all(vec![lost], Death::Killed, None, Some(seconds(0.1)));
    world.run_for(seconds(2.0));
    note(&mut world, "a node's loss and return");

    job("bob.urgent", 4, 1.0).cpus("all").priority(8).follow(&mut world);
    world.saves_within("bob.urgent", 20.0);
    note(&mut world, "preemption");

    world.answer(Request::Cancel("ada.low".into()));
    let wide = job("bob.wide", 8, 1.0).needing(|it| it.nodes = 3.try_into().unwrap());
    wide.follow(&mut world);
    world.saves_within("bob.wide", 20.0);
    note(&mut world, "a cancellation, and chunks on several nodes");
    phases
}

#[test]
fn four_times_the_nodes_make_no_event_half_as_costly_again() {
    let nodes = 3 * SLICE as u32 / 2;
    let (small, large) = rayon::join(|| most_work(nodes), || most_work(4 * nodes));
    let is_bounded = small.iter().zip(&large).all(|(small, large)| 2 * large.1 < 3 * small.1);
    assert!(is_bounded, "{small:#?}\n{large:#?}");
}

#[test]
fn plans_that_take_seconds_cost_no_election_and_no_chunk_runs_twice() {
    let mut world = consortium(&[4, 8, 2], 1);
    for replica in world.with_role(Role::Replica) {
        world.processes[replica].machine.extra_planning_time = seconds(3.0);
    }
    let scheduler =
        |world: &mut World| world.victims(gridspan_model::workload::Victim::Scheduler, None, None);
    let first = scheduler(&mut world);
    job("job", 700, 0.5).follow(&mut world);
    world.saves_within("job", 45.0);
    assert_eq!(scheduler(&mut world), first);
    assert!(world.kernels("job").count() <= 700 + 14, "only the last round may be copied");
}
