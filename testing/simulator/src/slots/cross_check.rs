//! Sites and hosts whose kernels exit 0 without doing their work.

use gridspan_model::{PartialId, workload::Victim};
use gridspan_protocol::recovery::{Inheritance, Resumption};
use rayon::prelude::*;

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

/// The quick sites' outputs are doubted only once the slow one has answered. By then their only
/// slots have second attempts at the chunk that hangs.
#[test]
fn a_check_does_not_wait_behind_a_second_attempt_at_a_chunk_that_hangs() {
    let mut world = consortium(&[2, 1, 1], 1);
    [1, 2].into_iter().for_each(|site| drop(world.alter(site, |it| it.slowness = Some(0.01))));
    let hot = vec![Hot { from: 0.0, to: 0.125, factor: 1e6 }];
    Submission { hot, ..counting(8, 3.0) }.follow(&mut world);
    world.run_for(seconds(25.0));
    let progress = world.job_record_of("job").progress;
    assert_eq!(progress.computed, 7, "{:?}", progress.waiting_for);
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
fn a_site_that_comes_to_skip_its_work_in_mid_job_is_dropped_and_the_job_finishes() {
    for fault in [write_nothing, write_rubbish] {
        let mut world = consortium(&[4; 3], 1);
        counting(CHUNKS, 1.0).follow(&mut world);
        world.run_for(seconds(5.0));
        world.alter(1, fault);
        assert_eq!(odd_sites(world, 30.0), [1]);
    }
}

#[test]
fn so_is_one_that_was_rightly_quick_and_has_passed_a_check() {
    let mut world = consortium(&[4; 3], 1);
    world.alter(1, |machine| machine.slowness = Some(0.05));
    counting(400, 2.0).follow(&mut world);
    world.run_for(seconds(6.0));
    world.alter(1, write_nothing);
    assert_eq!(odd_sites(world, 100.0), [1]);
}

#[test]
fn no_length_of_the_other_sites_chunks_lets_rubbish_through() {
    for nodes in [&[4, 4, 4][..], &[4, 4, 4, 4, 4]] {
        let mut world = consortium(nodes, 1);
        world.alter(2, write_rubbish);
        counting(24, 100.0).follow(&mut world);
        world.run_for(seconds(60.0));
        let waiting_for = world.job_record_of("job").progress.waiting_for.unwrap_or_default();
        assert!(waiting_for.starts_with("the first output of"), "{waiting_for}");
        assert_eq!(odd_sites(world, 700.0), [2]);
    }
}

#[test]
fn one_host_that_skips_its_work_is_left_out_and_its_site_carries_on() {
    let cases = [
        ([4, 4, 4], write_nothing as fn(&mut Machine)),
        ([4, 4, 4], write_rubbish),
        ([4, 0, 0], write_nothing),
    ];
    for ((nodes, fault), at_s) in cases.into_iter().flat_map(|it| [(it, 0.0), (it, 4.0)]) {
        let mut world = consortium(&nodes, 1);
        counting(100, 1.0).follow(&mut world);
        world.run_for(seconds(at_s));
        for node in world.at(0, Role::Node).into_iter().take(2) {
            fault(&mut world.processes[node].machine);
        }
        println!("{nodes:?}, from {at_s} s");
        assert_eq!(odd_sites(world, 70.0), []);
    }
}

#[test]
fn a_site_that_writes_nothing_for_a_moment_leaves_no_hole() {
    for tenths in 1..10 {
        let mut world = consortium(&[4; 3], 1);
        counting(CHUNKS, 1.0).follow(&mut world);
        world.run_for(seconds(5.0));
        world.alter(1, write_nothing);
        world.run_for(seconds(0.1 * f64::from(tenths)));
        world.alter(1, |machine| machine.kernels_skip_work = None);
        odd_sites(world, 40.0);
    }
}

#[test]
fn a_build_that_is_wrong_at_the_usual_pace_is_outvoted_and_one_that_is_right_is_used() {
    for (site, slowness) in [(0, 1.0), (2, 0.7), (2, 1.5)] {
        for is_wrong in [false, true] {
            let mut world = consortium(&[4; 3], 1);
            (0..3).for_each(|site| drop(world.alter(site, |machine| machine.build = 1)));
            for node in world.at(site, Role::Node) {
                let machine = &mut world.processes[node].machine;
                (machine.build, machine.slowness) = (2, Some(slowness));
                machine.kernels_miscompute = is_wrong.then_some(7);
            }
            counting(CHUNKS, 1.0).follow(&mut world);
            assert_eq!(odd_sites(world, 40.0), Vec::from_iter(is_wrong.then_some(site)));
        }
    }
}

/// What may befall a job while its sites' outputs are being compared.
#[derive(Clone, Copy, Debug)]
enum Mishap {
    Loss(Victim, Option<usize>),
    Silence(usize),
    CancelAndResume,
}

impl World {
    fn suffer(&mut self, mishap: Mishap) {
        match mishap {
            Mishap::Loss(what, site) => {
                let victims = self.victims(what, site.map(|it| self.topology.sites[it].name), None);
                self.kill_all(victims, Death::Killed, None, Some(seconds(2.0)));
            }
            Mishap::Silence(site) => {
                let victims = [Role::Gateway, Role::Node].map(|role| self.at(site, role));
                self.pause_all(victims.concat(), Some(seconds(6.0)));
            }
            Mishap::CancelAndResume => {
                let earlier = self.jobs[0].clone();
                self.ask(0, Request::Cancel("job".into()), |_, _| {});
                self.run_for(seconds(12.0));
                let Response::Job(status) = self.answer(Request::Status("job".into())) else {
                    panic!()
                };
                let on_disks = self.disks.values().flat_map(|disk| &disk.partials);
                let kept = on_disks.filter(|((owner, _), _)| *owner == status.job);
                let partials = kept.map(|(&(_, id), (_, it))| (id, it.inputs)).collect();
                let digests =
                    Vec::from_iter((0..earlier.work.chunks()).map(|it| earlier.input(it)));
                let inheritance =
                    Arc::new(Inheritance::new(status.job, partials, earlier.tree(), &digests));
                self.answer(Request::Resume(Resumption { spec: status.spec, inheritance }));
            }
        }
    }
}

#[test]
fn no_two_mishaps_at_any_moments_let_a_wrong_sites_work_through() {
    use Mishap::*;
    let mishaps = [
        Loss(Victim::Scheduler, None),
        Loss(Victim::Leader, Some(1)),
        Loss(Victim::Leader, Some(2)),
        Silence(1),
        Silence(2),
        CancelAndResume,
    ];
    let pairs = mishaps.into_iter().flat_map(|first| mishaps.map(|second| [first, second]));
    let faults = pairs.flat_map(|it| [write_nothing, write_rubbish].map(|fault| (it, fault)));
    let starts = faults.flat_map(|it| [0.0, 4.0].map(|at_s| (it, at_s)));
    let cases = Vec::from_iter(starts.flat_map(|it| (1..6).map(move |halves| (it, halves))));
    let failures = cases.into_par_iter().filter_map(|(((pair, fault), breaks_at_s), halves)| {
        let play = || {
            let mut world = consortium(&[2; 3], 1);
            counting(60, 2.0).leave(&mut world);
            world.run_for(seconds(breaks_at_s));
            world.alter(2, fault);
            for mishap in pair {
                world.run_for(seconds(0.5 * f64::from(halves)));
                world.suffer(mishap);
            }
            world.submit_and_wait(0, world.jobs[0].clone());
            odd_sites(world, 120.0);
        };
        let case = format!("{pair:?}, {halves} half seconds apart, from {breaks_at_s} s");
        std::panic::catch_unwind(play).is_err().then_some(case)
    });
    assert_eq!(failures.collect::<Vec<_>>(), [""; 0]);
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
