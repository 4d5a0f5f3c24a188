//! Scripted scenarios, for moments that random seeds seldom or never reach.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use gridspan_model::{
    Role,
    status::Outcome,
    workload::{Compute, Topology, Victim},
};
use rand::{SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use super::{ENDING_LIMIT, REPAIR_LIMIT, is_whole};
use crate::{
    job::{Outputs, SimulatedJob, describe},
    process::{Death, Program},
    world::{Shape, Trace, World},
};

pub(super) const CHUNKS: u64 = 40;

/// Three sites with so many nodes, of which the first holds the survey.
pub(super) fn consortium([first, second, third]: [u32; 3]) -> World {
    let text = format!(
        r#"site = [
            {{ name = "a", nodes = {first}, replicas = 1 }},
            {{ name = "b", nodes = {second}, replicas = 1 }},
            {{ name = "c", nodes = {third}, replicas = 1 }},
        ]
        link = [
            {{ between = ["a", "b"], mbit = 200, rtt_ms = 100 }},
            {{ between = ["a", "c"], mbit = 200, rtt_ms = 100 }},
            {{ between = ["b", "c"], mbit = 200, rtt_ms = 20 }},
        ]"#
    );
    warmed_up(&text, 0)
}

pub(super) fn warmed_up(topology: &str, seed: u64) -> World {
    let topology = Topology::parse("the test", topology).unwrap();
    let mut world =
        World::new(seed, Shape { topology, nodes_per_host: 1, buffer_bytes: 1 << 20 }, Trace::Off);
    world.run_for(Duration::from_secs(3));
    world
}

pub(super) fn outcome(mut world: World, doomed: &[u64]) -> Outcome {
    submit(&mut world, doomed);
    await_outcome(&mut world)
}

pub(super) fn submit(world: &mut World, doomed: &[u64]) {
    submit_from(world, 0, "job", CHUNKS, doomed);
}

/// At the first site, with its input at the `source`th.
pub(super) fn submit_from(
    world: &mut World,
    source: usize,
    name: &str,
    chunks: u64,
    doomed: &[u64],
) {
    submit_sized(world, source, name, (chunks, 1000), doomed);
}

/// Each chunk takes 0.2 s, whatever its size.
pub(super) fn submit_sized(
    world: &mut World,
    source: usize,
    name: &str,
    size: (u64, u64),
    doomed: &[u64],
) {
    submit_timed(world, source, name, size, 0.2, doomed);
}

pub(super) fn submit_timed(
    world: &mut World,
    source: usize,
    name: &str,
    (chunks, chunk_bytes): (u64, u64),
    chunk_s: f64,
    doomed: &[u64],
) {
    let survey = [(world.topology.sites[source].name, chunks)];
    let job = SimulatedJob {
        name: name.into(),
        priority: 0,
        work: describe(world.jobs.len(), survey, chunk_bytes, None, None),
        compute: Compute {
            node_seconds_per_gb: chunk_s * 1e9 / chunk_bytes as f64,
            spread: 0.0,
            hot: Vec::new(),
        },
        crop: None,
        outputs: Outputs::Exact {
            job: gridspan_checkers::CheckedJob::counting(name, chunks as usize),
            cell_bytes: 8,
        },
        doomed: BTreeSet::from_iter(doomed.iter().copied()),
    };
    let job = Rc::new(job);
    world.jobs.push(job.clone());
    world.submit_and_wait(0, job);
}

pub(super) fn await_outcome(world: &mut World) -> Outcome {
    assert!(
        world.run_until(ENDING_LIMIT, |world| !world.clients.endings.is_empty()),
        "it never ended"
    );
    world.clients.endings["job"].1.clone()
}

#[test]
fn the_replicas_have_a_new_leader_within_three_seconds() {
    let text = r#"site = [
        { name = "a", nodes = 1, replicas = 1 },
        { name = "hub", nodes = 0, replicas = 1 },
        { name = "c", nodes = 0, replicas = 1 },
        { name = "d", nodes = 0, replicas = 2 },
    ]
    link = [
        { between = ["a", "c"], mbit = 200, rtt_ms = 4 },
        { between = ["hub", "c"], mbit = 200, rtt_ms = 6 },
        { between = ["a", "d"], mbit = 200, rtt_ms = 43 },
        { between = ["hub", "d"], mbit = 200, rtt_ms = 22 },
    ]"#;
    for seed in 0..200 {
        let mut world = warmed_up(text, seed);
        let leader = world.victims(Victim::Scheduler, None, None)[0];
        let site = world.victims(Victim::Site, Some(world.processes[leader].peer.site), None);
        world.kill_all(site, Death::PowerCut, None, None);
        world.run_for(Duration::from_secs(3));
        assert_eq!(world.victims(Victim::Scheduler, None, None).len(), 1, "seed {seed}");
    }
}

/// The seeds rot only results that a client has seen saved.
#[test]
fn a_copy_that_rots_before_the_job_is_done_is_repaired() {
    let copies =
        |world: &World| world.disks.values().filter(|disk| !disk.blob_store.is_empty()).count();
    for (seed, synced) in (0..20).zip([1, 2].into_iter().cycle()) {
        let mut world = consortium([2, 2, 2]);
        world.random = ChaCha8Rng::seed_from_u64(seed);
        submit(&mut world, &[]);
        // The moment may last only a few milliseconds.
        while copies(&world) < synced {
            assert!(world.now < ENDING_LIMIT);
            world.run_for(Duration::from_millis(1));
        }
        assert!(world.clients.endings.is_empty(), "seed {seed} missed its moment");
        let held = world.disks.values_mut().flat_map(|disk| disk.blob_store.values_mut());
        held.choose(&mut world.random).unwrap().sound = false;
        assert!(matches!(await_outcome(&mut world), Outcome::Saved(_)), "seed {seed}");
        assert!(world.run_until(REPAIR_LIMIT, is_whole), "seed {seed}");
    }
}

#[test]
fn jobs_whose_input_is_out_of_reach_yield_their_places() {
    // Small jobs fill every place, and two large ones all of their owner's.
    for (jobs, chunks, site_dies) in [(40, 1, true), (40, 1, false), (9, 40, true), (9, 40, false)]
    {
        let mut world = consortium([2, 2, 2]);
        world.faults.exports_away.insert(2);
        (0..jobs).for_each(|it| submit_from(&mut world, 2, &format!("stuck{it}"), chunks, &[]));
        world.run_for(Duration::from_secs(2));
        if site_dies {
            let victims = world.victims(Victim::Site, Some(world.topology.sites[2].name), None);
            world.kill_all(victims, Death::PowerCut, None, None);
        }
        submit(&mut world, &[]);
        assert!(matches!(await_outcome(&mut world), Outcome::Saved(_)));

        let open = world.processes.iter().filter_map(|process| match &process.program {
            Program::Gateway(gateway) => Some(gateway.jobs.len()),
            _ => None,
        });
        assert!(!site_dies || open.max() < Some(jobs), "a lost site let all its jobs begin");
        world.faults.exports_away.clear();
        world.heal();
        assert!(world.run_until(ENDING_LIMIT, |world| world.clients.results().count() > jobs));
    }
}

#[test]
fn a_site_keeps_its_count_though_the_scheduler_and_the_site_are_lost() {
    let mut world = consortium([2, 2, 2]);
    let lost = world.topology.sites[2].name;
    submit_from(&mut world, 0, "job", 600, &[]);
    world.run_for(Duration::from_secs(8));
    let nodes = world.victims(Victim::Nodes, Some(lost), None);
    world.kill_all(nodes, Death::PowerCut, None, None);
    world.run_for(Duration::from_secs(3));
    // The others' leaders outlive the scheduler, and tell the next one what they have done.
    let mut victims = world.at(2, Role::Gateway);
    victims.extend(world.victims(Victim::Scheduler, None, None));
    world.kill_all(victims, Death::PowerCut, None, Some(Duration::from_secs(1)));
    assert!(matches!(await_outcome(&mut world), Outcome::Saved(_)));
    let sites = &world.clients.job_record.progress.sites;
    assert_eq!(sites.iter().map(|site| site.chunks).sum::<u64>(), 600, "{sites:?}");
}
