//! A job that is kept from its share takes it from jobs of lower priority.

use std::collections::BTreeMap;

use gridspan_model::workload::Victim;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

/// The runs that were stopped before their time.
fn stopped<'a>(
    world: &'a World,
    jobs: &'a str,
    chunk_s: f64,
) -> impl Iterator<Item = &'a KernelRun> {
    let is_short = move |run: &KernelRun| Some(run.ended? - run.began < seconds(0.75 * chunk_s));
    world.kernels(jobs).filter(move |run| is_short(run) == Some(true))
}

#[test]
fn an_urgent_job_takes_the_youngest_chunks_slots_after_ten_seconds() {
    let mut world = consortium(&[8, 0, 0], 1);
    job("ada.first", 3, 20.0).follow(&mut world);
    world.run_for(seconds(3.0));
    job("ada.low", 8, 600.0).priority(-8).follow(&mut world);
    world.run_for(seconds(10.0));
    let young = world.now;
    world.run_for(seconds(30.0));
    let submitted = world.now;
    job("bob.urgent", 3, 1.0).priority(8).follow(&mut world);
    world.saves_within("bob.urgent", 14.0);
    assert!(world.kernels("bob").all(|run| run.began >= submitted + seconds(10.0)));
    let were_young = stopped(&world, "ada.low", 600.0).map(|run| run.began > young);
    assert_eq!(were_young.collect::<Vec<_>>(), [true; 3]);
    world.saves_within("ada.low", 800.0);
}

#[test]
fn a_job_of_the_same_priority_waits() {
    let mut world = consortium(&[4, 0, 0], 1);
    job("ada.long", 4, 100.0).follow(&mut world);
    world.run_for(seconds(5.0));
    job("bob.short", 2, 1.0).follow(&mut world);
    world.saves_within("bob.short", 130.0);
    assert_eq!(stopped(&world, "ada", 100.0).count(), 0);
}

#[test]
fn a_job_loses_only_what_it_has_beyond_its_share() {
    let mut world = consortium(&[3, 0, 0], 4);
    job("ada.low", 100, 1000.0).leave(&mut world);
    world.run_for(seconds(5.0));
    job("bob.high", 100, 1000.0).priority(1).leave(&mut world);
    let during = world.observe(15.0, 100.0);
    assert_eq!(["ada", "bob"].map(|user| world.mean_running(user, &during).round()), [4.0, 8.0]);
}

#[test]
fn a_wide_chunk_takes_one_whole_node_and_no_more() {
    let mut world = consortium(&[3, 0, 0], 4);
    job("ada.low", 100, 1000.0).priority(-8).leave(&mut world);
    world.run_for(seconds(5.0));
    job("bob.wide", 1, 1.0).cpus("all").priority(8).follow(&mut world);
    world.saves_within("bob.wide", 14.0);
    assert_eq!(stopped(&world, "ada", 1000.0).count(), 4);
}

#[test]
fn a_chunk_is_preempted_at_most_twice_though_its_leader_changes_and_is_never_blamed() {
    let mut world = consortium(&[2, 0, 0], 1);
    job("ada.low", 2, 200.0).priority(-8).follow(&mut world);
    for turn in 0..4 {
        world.run_for(seconds(5.0));
        let name = format!("bob.{turn}");
        job(&name, 2, 1.0).priority(8).follow(&mut world);
        world.saves_within(&name, if turn == 2 { 260.0 } else { 14.0 });
        let leader = world.victims(Victim::Leader, Some(world.topology.sites[0].name), None);
        world.kill_all(leader, Death::Killed, None, Some(seconds(1.0)));
    }
    world.saves_within("ada.low", 100.0);
    let mut hits: BTreeMap<u64, u32> = BTreeMap::new();
    // A speculative attempt that is overtaken is stopped too.
    let was_alone = |run: &&KernelRun| {
        let mut earlier =
            world.kernels("ada").filter(|it| it.chunk == run.chunk && it.began < run.began);
        earlier.all(|it| it.ended.is_some_and(|end| end <= run.began))
    };
    let preempted = stopped(&world, "ada", 200.0).filter(was_alone);
    preempted.for_each(|run| *hits.entry(run.chunk).or_default() += 1);
    assert_eq!(hits, [(0, 2), (1, 2)].into());
    assert!(world.job_record_of("ada.low").notes.iter().all(|note| !note.text.contains("failed")));
}

/// Sixty of them, on sixteen slots at two of three sites.
fn beside_endless_jobs() -> World {
    let mut world = consortium(&[2, 2, 0], 4);
    (0..60).for_each(|it| job(&format!("ada.{it}"), 1, 1e5).priority(-8).leave(&mut world));
    world.run_for(seconds(5.0));
    world
}

#[test]
fn an_urgent_job_waits_once_beside_endless_jobs() {
    let mut world = beside_endless_jobs();
    job("bob.urgent", 39, 0.02).priority(8).follow(&mut world);
    world.saves_within("bob.urgent", 14.0);
    assert_eq!(stopped(&world, "ada", 1e5).count(), 16, "each slot is taken once");
}

#[test]
fn an_urgent_job_of_one_chunk_stays_at_a_full_site_until_it_may_preempt() {
    let mut beside_one_job = consortium(&[2, 2, 0], 4);
    job("ada", 100, 1e5).priority(-8).leave(&mut beside_one_job);
    for mut world in [beside_endless_jobs(), beside_one_job] {
        world.run_for(seconds(7.0));
        job("bob.urgent", 1, 0.02).priority(8).follow(&mut world);
        world.saves_within("bob.urgent", 12.0);
    }
}

#[test]
fn slots_that_an_urgent_job_has_stopped_using_go_back() {
    let mut world = beside_endless_jobs();
    let hot = vec![Hot { from: 0.0, to: 0.02, factor: 1e5 }];
    Submission { hot, ..job("bob.urgent", 50, 0.02).priority(8) }.leave(&mut world);
    let during = world.observe(45.0, 1.0);
    assert!(world.mean_running("ada", &during) >= 12.0);
}

#[test]
fn long_chunks_fill_the_slots_that_cancelled_jobs_leave() {
    let mut world = beside_endless_jobs();
    for it in 0..60 {
        world.answer(Request::Cancel(format!("ada.{it}")));
    }
    job("bob.long", 39, 1e5).leave(&mut world);
    let during = world.observe(5.0, 1.0);
    assert_eq!(world.mean_running("bob", &during), 16.0);
}

/// Instant chunks' times are mostly noise. A later job on that survey took them for costs, by which
/// one site could do all the cheap chunks while its costly ones ran.
#[test]
fn long_chunks_fill_the_slots_whatever_an_earlier_job_took_for_costs() {
    for seed in 0..20 {
        let (mut world, mut random) = (consortium(&[2, 2, 0], 4), ChaCha8Rng::seed_from_u64(seed));
        let noise = (1..40).map(|end| (end, random.random_range(-1.5..3.0f64).exp()));
        Submission { costs: Some(Costs::from_steps(noise)), ..job("bob.long", 39, 1e5) }
            .leave(&mut world);
        let during = world.observe(5.0, 1.0);
        assert_eq!(world.mean_running("bob", &during), 16.0, "seed {seed}");
    }
}

#[test]
fn an_endless_chunks_backup_makes_way_on_a_sites_only_node() {
    let mut world = consortium(&[1, 1, 0], 1);
    let hot = vec![Hot { from: 0.95, to: 1.0, factor: 1e6 }];
    Submission { hot, ..job("ada.endless", 20, 0.1) }.leave(&mut world);
    let during = world.observe(20.0, 1.0);
    assert_eq!(world.mean_running("ada", &during), 2.0);
    job("bob.short", 8, 0.1).follow(&mut world);
    world.saves_within("bob.short", 10.0);
}
