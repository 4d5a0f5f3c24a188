//! A kernel with a bug stops its job early, and a chunk that hangs is told from one that is costly.

use gridspan_model::status::Outcome;

use super::*;

const SHOT_S: f64 = 20.0;

fn fail_late(machine: &mut Machine) {
    machine.longest_kernel = Some(seconds(SHOT_S));
}

#[track_caller]
fn failure_within(world: &mut World, limit_s: f64) -> String {
    match world.outcome_within("job", limit_s) {
        Outcome::Failed(why) => why,
        outcome => panic!("{outcome:?}"),
    }
}

/// With few chunks, some sites and nodes have none in the first round.
#[test]
fn a_kernel_that_fails_in_its_last_line_stops_after_one_round_or_with_few_chunks_three() {
    for (chunks, slots, rounds) in [(120, 1, 1.0), (1000, 8, 1.0), (4, 1, 3.0), (6, 8, 3.0)] {
        let mut world = consortium(&[4; 3], slots);
        (0..3).for_each(|site| drop(world.alter(site, fail_late)));
        job("job", chunks, 10.0 * SHOT_S).follow(&mut world);
        let why = failure_within(&mut world, rounds * SHOT_S + 5.0);
        assert!(why.contains("at a, b, c") && why.ends_with("out of memory"), "{chunks}: {why}");
    }
}

#[test]
fn one_node_that_is_still_at_its_first_chunk_keeps_the_job_alive() {
    let mut world = consortium(&[4; 3], 1);
    let nodes = Vec::from_iter((0..3).flat_map(|site| world.at(site, Role::Node)));
    for &node in &nodes[1..] {
        world.processes[node].machine.longest_kernel = Some(seconds(10.0));
    }
    job("job", 14, 30.0).follow(&mut world);
    world.run_for(seconds(15.0));
    let progress = world.job_record_of("job").progress;
    assert!(progress.failed_attempts >= 11, "{progress:?}");
    assert!(progress.first_failure.is_some_and(|first| first.ends_with("out of memory")));
    world.saves_within("job", 1000.0);
}

#[test]
fn a_first_round_of_bad_chunks_that_may_be_skipped_does_not_stop_the_job() {
    let mut world = consortium(&[4, 0, 0], 1);
    let doomed = (0..64).filter(|chunk| chunk % 16 != 11).collect();
    Submission { doomed, skip_failed: 60, ..job("job", 64, 50.0) }.follow(&mut world);
    assert!(matches!(world.outcome_within("job", 3000.0), Outcome::Incomplete { .. }));
}

fn sleeps(machine: &mut Machine) {
    machine.kernels_idle_after = Some(seconds(2.0));
}

/// Chunk 7 takes about `long_s` at every site, and the others half a second.
fn with_a_long_chunk(long_s: f64, timeout_s: Option<f64>, alter: fn(&mut Machine)) -> World {
    let mut world = consortium(&[2; 3], 1);
    (0..3).for_each(|site| drop(world.alter(site, alter)));
    let hot = vec![Hot { from: 7.0 / 60.0, to: 8.0 / 60.0, factor: long_s / 0.5 }];
    Submission { hot, chunk_timeout: timeout_s.map(seconds), ..job("job", 60, 0.5) }
        .follow(&mut world);
    world
}

#[test]
fn a_chunk_that_does_nothing_at_several_sites_is_named_and_condemned() {
    let mut world = with_a_long_chunk(3000.0, None, sleeps);
    let why = failure_within(&mut world, 15.0 * 60.0 + 140.0);
    assert!(why.starts_with("chunk 7 hangs"), "{why}");
}

#[test]
fn a_chunk_may_sleep_for_some_minutes_or_for_as_long_as_its_timeout_allows() {
    with_a_long_chunk(500.0, None, sleeps).saves_within("job", 800.0);
    with_a_long_chunk(3000.0, Some(5000.0), sleeps).saves_within("job", 4000.0);
}

#[test]
fn a_chunk_that_is_as_overdue_but_at_work_is_only_named() {
    let mut world = with_a_long_chunk(3000.0, None, |_| {});
    world.run_for(seconds(200.0));
    let why = world.job_record_of("job").progress.waiting_for.unwrap_or_default();
    assert!(why.starts_with("chunk 7 is far overdue at"), "{why}");
    world.saves_within("job", 3800.0);
}

#[test]
fn a_chunk_that_does_nothing_at_two_sites_is_not_condemned_while_a_third_works_on_it() {
    let mut world = with_a_long_chunk(3000.0, None, sleeps);
    world.alter(2, |machine| machine.kernels_idle_after = None);
    world.saves_within("job", 4000.0);
}

#[test]
fn an_only_chunk_that_fails_at_two_sites_and_does_nothing_at_the_third_is_condemned() {
    let mut world = consortium(&[2; 3], 1);
    for site in 0..2 {
        world.alter(site, |machine| machine.longest_kernel = Some(seconds(0.1)));
    }
    world.alter(2, |machine| machine.kernels_idle_after = Some(seconds(0.1)));
    job("job", 1, 1000.0).follow(&mut world);
    let why = failure_within(&mut world, 90.0);
    assert!(why.starts_with("chunk 0 hangs") && why.ends_with("out of memory"), "{why}");
}
