//! A node loads its next chunk while its kernel runs.

use super::*;

#[test]
fn a_job_of_few_rounds_has_chunks_waiting_on_their_nodes_but_for_its_last() {
    let mut world = consortium(&[8, 0, 0], 1);
    job("job", 56, 1.0).follow(&mut world);
    world.saves_within("job", 12.0);
    let had_waited = |run: &&KernelRun| {
        let mut on_its_node = world.kernels("job").filter(|other| other.node == run.node);
        on_its_node.any(|other| other.ended == Some(run.began))
    };
    let count = world.kernels("job").filter(had_waited).count();
    // No node is trusted with a queue before its first chunk has ended.
    assert!((24..=40).contains(&count), "{count}");
}

#[test]
fn a_chunk_that_waits_on_a_busy_node_moves_to_a_slot_that_has_nothing_to_do() {
    let mut world = consortium(&[16, 0, 0], 1);
    let latecomers = world.at(0, Role::Node).split_off(4);
    world.kill_all(latecomers, Death::Killed, None, Some(seconds(5.0)));
    world.run_for(seconds(2.0));
    job("job", 17, 1.5).follow(&mut world);
    assert!(world.run_until(seconds(1.0), |world| world.kernels("job").count() == 4));
    world.alter(0, |machine| machine.slowness = Some(5.0));
    let begun =
        |world: &World| BTreeSet::from_iter(world.kernels("job").map(|run| run.chunk)).len();
    assert!(world.run_until(seconds(4.0), |world| begun(world) > 8));
    assert!(world.run_until(seconds(1.0), |world| begun(world) == 17), "{}", begun(&world));
}

/// In how many eighths of the survey the site works in the second eighth of its job.
fn places_of_work(chunk_bytes: u64) -> usize {
    let mut world = consortium(&[32, 0, 0], 1);
    Submission { chunk_bytes, ..job("job", 4096, 0.25) }.follow(&mut world);
    world.saves_within("job", 45.0);
    let runs = world.kernels("job").skip(768).take(64);
    BTreeSet::from_iter(runs.map(|run| run.chunk / 512)).len()
}

#[test]
fn slots_that_outrun_one_disk_work_at_several_places_of_their_sites_survey() {
    assert!(places_of_work(3_000_000) >= 4);
    assert_eq!(places_of_work(500_000), 1);
}
