//! Jobs that once waited without cause, kept others waiting, or were refused too soon.

use gridspan_model::{
    membership::{Revocation, Version},
    workload::{Action, Victim},
};
use gridspan_scheduler::replica::Event;

use super::*;
use crate::chaos::mpi;

fn on_two_nodes(job: Submission) -> Submission {
    job.needing(|needs| needs.nodes = 2.try_into().unwrap())
}

fn lose(world: &mut World, what: Victim, site: usize) {
    let victims = world.victims(what, Some(world.topology.sites[site].name), None);
    world.kill_all(victims, Death::PowerCut, None, None);
}

/// The job's only chunk has failed at `a`, and `c` has lost its nodes while it was trying it.
fn awaiting_a_second_opinion() -> World {
    let mut world = consortium(&[2, 0, 2], 12);
    world.alter(2, |machine| machine.slowness = Some(1e6));
    Submission { doomed: [0].into(), ..job("job", 1, 0.1) }.priority(2).follow(&mut world);
    world.run_for(seconds(4.0));
    lose(&mut world, Victim::Nodes, 2);
    world
}

#[test]
fn nodes_that_come_and_go_do_not_prolong_a_bad_chunks_wait_for_a_lost_site() {
    let mut world = awaiting_a_second_opinion();
    for _ in 0..3 {
        world.run_for(seconds(12.0));
        let node = world.at(0, Role::Node)[0];
        world.kill_all(vec![node], Death::Killed, None, Some(seconds(0.1)));
    }
    assert!(matches!(world.outcome_within("job", 5.0), Outcome::Failed(_)));
}

/// Whether an MPI job of a lower priority ends while `job` is open.
fn ranks_overtake(mut world: World) -> bool {
    mpi::arrive(&mut world, Duration::ZERO);
    let has_ended = world.run_until(seconds(25.0), |world| world.mpi_users.are_done());
    assert!(!world.clients.endings.contains_key("job"));
    has_ended
}

#[test]
fn ranks_wait_for_a_job_of_higher_priority_only_while_it_can_use_slots() {
    let running = || {
        let mut world = consortium(&[2, 2, 2], 12);
        let sites = [world.topology.sites[1].name].into();
        job("job", ENDLESS, 50.0).needing(|it| it.sites = sites).priority(2).leave(&mut world);
        world.run_for(seconds(2.0));
        world
    };
    let mut without_nodes = running();
    lose(&mut without_nodes, Victim::Nodes, 1);
    let worlds = [running(), without_nodes, awaiting_a_second_opinion()];
    assert_eq!(worlds.map(ranks_overtake), [false, true, true]);
}

/// The input is at `a`, and the only way to `c` leads through `b`.
#[test]
fn chunks_pass_through_a_site_whose_nodes_have_all_but_stopped() {
    for (chunks, stopped_at_s) in [(60, 0.0), (60, 0.2), (200, 0.4)] {
        let mut world = unstarted_consortium(&[0, 4, 8], 2, |a, b| (a, b) != ('c', 'a'));
        world.run_for(seconds(3.0));
        on_two_nodes(job("job", chunks, 0.2)).follow(&mut world);
        world.run_for(seconds(stopped_at_s));
        world.alter(1, |machine| machine.slowness = Some(1e6));
        world.saves_within("job", 60.0);
    }
}

#[test]
fn a_job_is_not_refused_while_a_site_that_may_fit_it_has_never_been_heard() {
    let mut world = unstarted_consortium(&[1, 0, 0, 2], 1, |_, _| true);
    let sites = vec![world.topology.sites[3].name];
    world.apply(Action::Partition { sites, one_way: None }, Some(seconds(10.0)));
    world.run_for(seconds(5.0));
    on_two_nodes(job("job", 2, 0.5)).follow(&mut world);
    world.saves_within("job", 30.0);
}

#[test]
fn nor_while_a_node_that_it_needs_is_away() {
    let mut world = consortium(&[2, 0, 0], 1);
    let node = world.at(0, Role::Node)[0];
    world.kill_all(vec![node], Death::Killed, None, Some(seconds(10.0)));
    world.run_for(seconds(5.0));
    on_two_nodes(job("job", 2, 0.5)).follow(&mut world);
    world.saves_within("job", 30.0);
}

fn dismiss(world: &mut World, site: usize) {
    lose(world, Victim::Site, site);
    let name = world.topology.sites[site].name;
    let mut membership = world.membership();
    let whom = format!("{name}/gateway").parse().unwrap();
    membership.retirements.push(Revocation { whom, before: Version(2) });
    let membership = Arc::new(membership);
    for pid in world.with_role(Role::Replica) {
        world.tell_replica(world.processes[pid].incarnation, Event::Membership(membership.clone()));
    }
}

#[test]
fn a_dismissal_ends_the_jobs_that_cannot_do_without_the_site_and_no_other() {
    let mut world = consortium(&[2; 4], 1);
    let [a, d] = [0, 3].map(|site| world.topology.sites[site].name);
    // The last of these is still queued.
    let readers = ["ada.first", "ada.second", "ada.third"];
    for name in readers {
        job(name, ENDLESS, 0.5).follow_from(3, &mut world);
    }
    job("bob.there", ENDLESS, 0.5).needing(|needs| needs.sites = [d].into()).follow(&mut world);
    job("eve.both", 30, 0.5).needing(|needs| needs.sites = [a, d].into()).follow(&mut world);
    world.run_for(seconds(3.0));
    dismiss(&mut world, 3);
    for name in readers.into_iter().chain(["bob.there"]) {
        let outcome = world.outcome_within(name, 600.0);
        let names_it =
            matches!(&outcome, Outcome::Failed(why) if why.contains("d, which has been dismissed"));
        assert!(names_it, "{name}: {outcome:?}");
    }
    world.saves_within("eve.both", 60.0);
}
