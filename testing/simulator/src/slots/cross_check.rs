//! Sites whose kernels exit 0 without doing their work.

use gridspan_model::{PartialId, workload::Victim};

use super::*;

const CHUNKS: u64 = 200;

fn write_nothing(machine: &mut Machine) {
    machine.kernels_skip_work = Some(0);
}

fn write_rubbish(machine: &mut Machine) {
    machine.kernels_skip_work = Some(7);
}

fn counting(chunks: u64, chunk_s: f64) -> Submission {
    let exact = Some(CheckedJob::counting("job", chunks as usize));
    Submission { exact, ..job("job", chunks, chunk_s) }
}

/// Demands the right result, and returns the places of the sites that were set aside.
#[track_caller]
fn odd_sites(mut world: World, limit_s: f64) -> Vec<usize> {
    let outcome = world.outcome_within("job", limit_s);
    let job = world.jobs[0].clone();
    let leaves = (0..job.work.chunks()).map(|it| (PartialId::leaf(it), Some(job.leaf(it, 0))));
    let right = job.blob(&job.combine(job.tree().root(), leaves.collect()).unwrap());
    assert_eq!(outcome, Outcome::Saved(right));
    let sites = world.job_record_of("job").progress.sites.into_iter().enumerate();
    sites.filter(|(_, site)| site.set_aside.is_some()).map(|(place, _)| place).collect()
}

#[test]
fn sites_that_write_nothing_are_found_however_many_they_are_and_however_long_a_chunk_takes() {
    for bad in [&[0][..], &[4], &[1, 2], &[0, 1, 2, 3]] {
        for (chunks, chunk_s) in [(CHUNKS, 0.5), (24, 100.0)] {
            let mut world = consortium(&[4; 5], 1);
            bad.iter().for_each(|&site| drop(world.alter(site, write_nothing)));
            counting(chunks, chunk_s).follow(&mut world);
            let rounds = chunks as f64 / 4.0 / (5 - bad.len()) as f64;
            assert_eq!(odd_sites(world, 5.0 + (rounds + 2.0) * chunk_s * 1.2), bad);
        }
    }
}

#[test]
fn so_is_the_only_site_that_had_a_share() {
    let mut world = consortium(&[4; 3], 1);
    world.alter(0, write_nothing);
    counting(1, 1.0).follow(&mut world);
    assert_eq!(odd_sites(world, 6.0), [0]);
}

#[test]
fn sites_that_write_rubbish_at_once_are_outvoted() {
    for bad in [&[0][..], &[3], &[0, 1]] {
        let mut world = consortium(&[4; 5], 1);
        bad.iter().for_each(|&site| drop(world.alter(site, write_rubbish)));
        counting(CHUNKS, 1.0).follow(&mut world);
        assert_eq!(odd_sites(world, 30.0), bad);
    }
}

#[test]
fn two_sites_that_disagree_fail_the_job() {
    let mut world = consortium(&[4, 4, 0], 1);
    world.alter(1, write_rubbish);
    counting(CHUNKS, 1.0).follow(&mut world);
    let outcome = world.outcome_within("job", 10.0);
    assert!(matches!(&outcome, Outcome::Failed(why) if why.contains("no majority")), "{outcome:?}");
}

#[test]
fn a_site_that_comes_to_write_nothing_after_its_work_was_released_fails_the_job() {
    let mut world = consortium(&[4; 3], 1);
    counting(CHUNKS, 1.0).follow(&mut world);
    world.run_for(seconds(5.0));
    world.alter(1, write_nothing);
    let outcome = world.outcome_within("job", 10.0);
    assert!(matches!(&outcome, Outcome::Failed(why) if why.starts_with("b computes wrongly")));
}

#[test]
fn the_odd_site_is_found_although_its_leader_or_the_scheduler_is_lost_meanwhile() {
    let losses =
        [&[Victim::Leader][..], &[Victim::Scheduler], &[Victim::Leader, Victim::Scheduler]];
    for (lost, halves) in losses.into_iter().flat_map(|it| (1..8).map(move |at| (it, at))) {
        let mut world = consortium(&[4; 4], 1);
        world.alter(3, write_nothing);
        counting(60, 2.0).follow(&mut world);
        world.run_for(seconds(0.5 * f64::from(halves)));
        for &what in lost {
            let site = (what == Victim::Leader).then_some(world.topology.sites[3].name);
            let victims = world.victims(what, site, None);
            world.kill_all(victims, Death::Killed, None, Some(seconds(2.0)));
        }
        assert_eq!(odd_sites(world, 40.0), [3], "{lost:?} after {halves} half seconds");
    }
}

#[test]
fn a_kernel_that_is_rightly_quick_and_empty_on_a_stretch_or_everywhere_finishes() {
    for (from, to) in [(0.0, 0.3), (0.6, 1.0), (0.0, 1.0)] {
        let mut world = consortium(&[4; 3], 1);
        let mut submission = counting(CHUNKS, 1.0);
        let outputs = &mut submission.exact.as_mut().unwrap().outputs;
        let stretch = (from * CHUNKS as f64) as usize..(to * CHUNKS as f64) as usize;
        outputs[stretch].iter_mut().for_each(|output| output.bits[0] = 0);
        Submission { hot: vec![Hot { from, to, factor: 0.01 }], ..submission }.follow(&mut world);
        assert_eq!(odd_sites(world, 40.0), []);
    }
}

#[test]
fn so_does_one_that_uses_random_numbers_beside_a_very_slow_site() {
    let mut world = consortium(&[4, 4, 0], 1);
    world.alter(1, |machine| machine.slowness = Some(20.0));
    let mut submission = counting(CHUNKS, 0.2);
    submission.exact.as_mut().unwrap().is_repeatable = false;
    submission.follow(&mut world);
    world.saves_within("job", 30.0);
    let first_site = |run: &&KernelRun| world.processes[run.node].site == 0;
    let at_first: BTreeSet<_> =
        world.kernels("job").filter(first_site).map(|it| it.chunk).collect();
    let elsewhere = || world.kernels("job").filter(|run| !first_site(run)).map(|run| run.chunk);
    let is_repeated = |chunk| elsewhere().filter(|&other| other == chunk).count() == 2;
    assert!(at_first.into_iter().any(is_repeated), "no output was compared and repeated");
}
