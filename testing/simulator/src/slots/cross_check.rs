//! Sites and hosts whose kernels exit 0 without doing their work.

use std::collections::BTreeSet;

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

/// Its last chunk hangs, while a busy machine holds the others' kernels up at random. Demands that
/// all of those are saved.
fn saves_the_others((chunks, seed): (u64, u64)) {
    let mut state = seed.wrapping_mul(0x9E37_79B9_7F4A_7C15) | 1;
    let mut draw = move || {
        state ^= state << 13;
        state ^= state >> 7;
        state ^= state << 17;
        (state >> 11) as f64 / (1u64 << 53) as f64
    };
    let topology = unstarted_consortium(&[2; 3], 1, |_, _| true).topology;
    let shape = Shape { topology, nodes_per_host: 1, buffer_bytes: 1 << 28 };
    let mut world = World::new(seed, shape, Trace::Off);
    world.run_for(seconds(3.0));
    let hot = vec![Hot { from: 1.0 - 1.0 / chunks as f64, to: 1.0, factor: 1e6 }];
    Submission { hot, ..counting(chunks, 0.02) }.follow(&mut world);
    let [_, _, load] = [(); 3].map(|()| draw() * 0.7);
    for _ in 0..100 {
        for node in (0..3).map(|site| world.at(site, Role::Node)).collect::<Vec<_>>().concat() {
            let slowness = if draw() < load { 1.0 + 80.0 * draw() * draw() } else { 1.0 };
            world.processes[node].machine.slowness = Some(slowness);
        }
        world.run_for(seconds(0.05));
    }
    (0..3).for_each(|site| drop(world.alter(site, |it| it.slowness = None)));
    world.run_for(seconds(25.0));
    let progress = world.job_record_of("job").progress;
    assert_eq!(progress.saved, chunks - 1, "{:?}", progress.waiting_for);
}

#[test]
fn a_dropped_output_does_not_wait_behind_second_attempts_at_a_chunk_that_hangs() {
    in_every_case([812, 868, 876, 928].map(|seed| (8, seed)), saves_the_others);
}

#[test]
fn a_site_that_has_only_copies_of_a_chunk_that_hangs_is_asked_for_an_output() {
    in_every_case([801, 805].map(|seed| (2, seed)), saves_the_others);
}

#[test]
fn a_check_counts_although_it_writes_over_the_only_output_in_doubt() {
    saves_the_others((8, 953));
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

/// Its chunks for which `is_empty` holds rightly write nothing.
fn with_empty_chunks(chunks: u64, chunk_s: f64, is_empty: fn(usize) -> bool) -> Submission {
    let mut submission = counting(chunks, chunk_s);
    let outputs = submission.exact.as_mut().unwrap().outputs.iter_mut().enumerate();
    outputs.filter(|(chunk, _)| is_empty(*chunk)).for_each(|(_, output)| output.bits[0] = 0);
    submission
}

/// The same, and those chunks end at once.
fn with_quick_empty_chunks(chunks: u64, chunk_s: f64, is_empty: fn(usize) -> bool) -> Submission {
    let part = |chunk: usize| chunk as f64 / chunks as f64;
    let empty = (0..chunks as usize).filter(|&chunk| is_empty(chunk));
    let hot = empty.map(|it| Hot { from: part(it), to: part(it + 1), factor: 0.002 }).collect();
    Submission { hot, ..with_empty_chunks(chunks, chunk_s, is_empty) }
}

/// Plays every case, and names those that fail.
#[track_caller]
fn in_every_case<T: Copy + Send + std::fmt::Debug + std::panic::UnwindSafe>(
    cases: impl IntoIterator<Item = T>,
    play: fn(T),
) {
    let cases = Vec::from_iter(cases).into_par_iter();
    let failed = cases.filter(|&case| std::panic::catch_unwind(move || play(case)).is_err());
    assert_eq!(failed.map(|it| format!("{it:?}")).collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn rightly_empty_outputs_do_not_speak_for_those_of_an_outage() {
    in_every_case(0..30, |tenths| {
        let mut world = consortium(&[2; 3], 1);
        with_quick_empty_chunks(120, 1.0, |chunk| chunk % 4 == 0).follow(&mut world);
        world.run_for(seconds(5.0 + 0.1 * f64::from(tenths)));
        world.alter(2, write_nothing);
        world.run_for(seconds(0.03));
        world.alter(2, |machine| machine.kernels_skip_work = None);
        odd_sites(world, 60.0);
    });
}

#[test]
fn a_job_does_not_wait_for_every_try_of_a_host_that_is_slow_to_write_nothing() {
    let mut world = consortium(&[2; 3], 1);
    with_empty_chunks(60, 2.0, |chunk| chunk % 4 == 0).follow(&mut world);
    world.run_for(seconds(17.0));
    world.alter(2, |machine| machine.kernels_miscompute = Some(0));
    odd_sites(world, 28.0);
}

/// Demands that the job fails for want of a majority, or has the right result.
#[track_caller]
fn is_right_or_tied(mut world: World, limit_s: f64) {
    match world.outcome_within("job", limit_s) {
        Outcome::Failed(why) => assert!(why.contains("no majority"), "{why}"),
        _ => drop(odd_sites(world, 1.0)),
    }
}

#[test]
fn a_site_that_is_mended_before_its_check_leaves_no_rubbish() {
    let mut world = consortium(&[4; 3], 1);
    world.alter(2, write_rubbish);
    counting(36, 4.0).follow(&mut world);
    world.run_for(seconds(2.5));
    world.alter(2, |machine| machine.kernels_skip_work = None);
    assert_eq!(odd_sites(world, 60.0), []);
}

#[test]
fn a_lone_sites_outputs_wait_for_its_other_host() {
    for fault in [write_nothing, write_rubbish] {
        for (chunks, chunk_s, bad_host) in [(6, 2.0, 0), (12, 0.9, 1), (12, 200.0, 0)] {
            let mut world = consortium(&[4, 0, 0], 1);
            for node in world.at(0, Role::Node).into_iter().skip(2 * bad_host).take(2) {
                fault(&mut world.processes[node].machine);
            }
            counting(chunks, chunk_s).follow(&mut world);
            is_right_or_tied(world, 10.0 + 10.0 * chunk_s);
        }
    }
}

#[test]
fn a_site_that_computes_is_awaited_for_any_time() {
    let mut world = consortium(&[4, 4, 0], 1);
    world.alter(1, write_rubbish);
    counting(8, 500.0).follow(&mut world);
    is_right_or_tied(world, 2000.0);
}

#[test]
fn a_cancel_keeps_every_chunk_that_was_shown_as_computed() {
    for at_s in [3.0, 100.0] {
        let mut world = consortium(&[2, 2, 0], 1);
        world.alter(1, |it| it.slowness = Some(1e6));
        let hot = vec![Hot { from: 0.0, to: 0.125, factor: 1e6 }];
        Submission { hot, ..counting(8, 0.2) }.follow(&mut world);
        world.run_for(seconds(at_s));
        let progress = world.job_record_of("job").progress;
        assert!(progress.sites[0].chunks > 0);
        world.ask(0, Request::Cancel("job".into()), |_, _| {});
        world.run_for(seconds(12.0));
        let tree = world.jobs[0].tree();
        let partials = world.disks.values().flat_map(|disk| disk.partials.keys());
        let kept = BTreeSet::from_iter(partials.flat_map(|&(_, id)| tree.span(id)));
        assert_eq!(progress.computed, kept.len() as u64, "after {at_s} s");
    }
}

#[test]
fn sites_that_hang_are_given_up_however_many_they_are() {
    for (nodes, chunk_s) in [([2, 2, 0], 0.01), ([2, 2, 2], 0.2)] {
        let mut world = consortium(&nodes, 1);
        [1, 2].into_iter().for_each(|site| drop(world.alter(site, |it| it.slowness = Some(1e6))));
        counting(24, chunk_s).follow(&mut world);
        assert_eq!(odd_sites(world, 70.0), []);
    }
}

#[test]
fn a_new_scheduler_awaits_the_sites_that_it_has_yet_to_hear() {
    let mut world = consortium(&[2, 0, 0, 2], 1);
    world.alter(0, write_rubbish);
    counting(8, 15.0).follow(&mut world);
    world.run_for(seconds(4.0));
    let victims = [Role::Gateway, Role::Node].map(|role| world.at(3, role));
    world.pause_all(victims.concat(), Some(seconds(25.0)));
    world.run_for(seconds(4.0));
    world.suffer(Mishap::Loss(Victim::Scheduler, None));
    is_right_or_tied(world, 150.0);
}

#[test]
fn a_site_that_takes_every_chunk_before_the_other_begins_is_still_compared() {
    for tenths in 0..20 {
        let mut world = consortium(&[4, 4, 0], 1);
        world.alter(0, write_rubbish);
        let nodes = world.at(1, Role::Node);
        world.pause_all(nodes, Some(seconds(0.1 * f64::from(tenths))));
        counting(12, 2.0).follow(&mut world);
        is_right_or_tied(world, 30.0);
    }
}

#[test]
fn a_kernel_that_skips_or_refuses_a_repeat_finishes_although_some_outputs_are_empty() {
    let skip: fn(&mut Machine) = |machine| machine.kernels_skip_repeats = true;
    let refuse: fn(&mut Machine) = |machine| machine.kernels_refuse_repeats = true;
    let cases = [
        (skip, [4, 4, 4], (|chunk| chunk % 5 == 4) as fn(usize) -> bool),
        (refuse, [4, 0, 0], |chunk| chunk >= 20),
        (refuse, [4, 0, 0], |chunk| chunk % 5 == 4),
    ];
    for (repeats, nodes, is_empty) in cases {
        let mut world = consortium(&nodes, 1);
        (0..3).for_each(|site| drop(world.alter(site, repeats)));
        with_empty_chunks(120, 0.5, is_empty).follow(&mut world);
        world.saves_within("job", 40.0);
    }
}

#[test]
fn a_kernel_with_empty_outputs_is_still_doubted_when_every_host_breaks() {
    let mut world = consortium(&[4, 0, 0], 1);
    with_empty_chunks(100, 1.0, |chunk| chunk % 5 == 4).follow(&mut world);
    world.run_for(seconds(15.0));
    world.alter(0, write_nothing);
    world.run_for(seconds(60.0));
    let waiting_for = world.job_record_of("job").progress.waiting_for.unwrap_or_default();
    assert!(waiting_for.starts_with("a host that computes rightly"), "{waiting_for}");
}

#[test]
fn a_random_kernel_that_mostly_ends_at_once_finishes() {
    for chunks in 40..50 {
        let mut world = consortium(&[2; 3], 1);
        for site in 0..3 {
            world.alter(site, |it| {
                (it.kernels_skip_work, it.skipping_chance) = (Some(0), Some(0.7))
            });
        }
        counting(chunks, 1.5).follow(&mut world);
        world.saves_within("job", 60.0);
    }
}

#[test]
fn a_last_output_that_is_empty_costs_one_more_round() {
    let mut world = consortium(&[4, 0, 0], 1);
    with_empty_chunks(4, 8.0, |chunk| chunk == 3).follow(&mut world);
    assert_eq!(odd_sites(world, 20.0), []);
}

/// Demands that the job does not end during an outage that begins with the `interruption`.
fn sits_out_an_outage(fault: fn(&mut Machine), interruption: impl Fn(&mut World)) {
    let mut world = consortium(&[2; 3], 1);
    counting(60, 8.0).leave(&mut world);
    world.run_for(seconds(30.0));
    interruption(&mut world);
    (0..3).for_each(|site| drop(world.alter(site, fault)));
    world.run_for(seconds(100.0));
    let Response::Job(status) = world.answer(Request::Status("job".into())) else { panic!() };
    assert!(!matches!(status.outcome, Some(Outcome::Saved(_))), "{:?}", status.job_record.notes);
}

#[test]
fn what_is_usual_outlasts_a_power_cut_and_a_resume() {
    for fault in [write_nothing, write_rubbish] {
        sits_out_an_outage(fault, |world| world.suffer(Mishap::Loss(Victim::All, None)));
        sits_out_an_outage(fault, |world| world.suffer(Mishap::CancelAndResume));
    }
}

#[test]
fn a_job_whose_last_chunks_are_rightly_empty_finishes_after_either() {
    for mishap in [Mishap::Loss(Victim::All, None), Mishap::CancelAndResume] {
        for tenths in (40..80).step_by(5) {
            let mut world = consortium(&[4, 0, 0], 1);
            with_empty_chunks(60, 1.0, |chunk| chunk >= 16).leave(&mut world);
            world.run_for(seconds(0.1 * f64::from(tenths)));
            world.suffer(mishap);
            world.submit_and_wait(0, world.jobs[0].clone());
            assert_eq!(odd_sites(world, 80.0), []);
        }
    }
}

/// The `early` nodes begin a job, and the rest come later. All of those write nothing.
fn begin_on_wrong_nodes(early: impl Fn(&World) -> Vec<Pid>) -> (World, Vec<Pid>) {
    let mut world = consortium(&[4; 3], 1);
    let early = early(&world);
    for &node in &early {
        write_nothing(&mut world.processes[node].machine);
    }
    let nodes = (0..3).flat_map(|site| world.at(site, Role::Node));
    let late = Vec::from_iter(nodes.filter(|node| !early.contains(node)));
    world.kill_all(late, Death::Killed, None, Some(seconds(50.0)));
    world.run_for(seconds(40.0));
    counting(20_000, 1.0).leave(&mut world);
    world.run_for(seconds(5.0));
    assert!(world.job_record_of("job").progress.computed > 0);
    (world, early)
}

#[track_caller]
fn fails_for_combined_work(mut world: World) {
    world.submit_and_wait(0, world.jobs[0].clone());
    let outcome = world.outcome_within("job", 60.0);
    let is_tainted = matches!(&outcome, Outcome::Failed(why) if why.contains("combined already"));
    assert!(is_tainted, "{outcome:?}");
}

#[test]
fn a_wrong_sites_early_work_is_remembered_when_it_comes_back_after_the_others() {
    for mishap in [None, Some(Mishap::CancelAndResume), Some(Mishap::Loss(Victim::Scheduler, None))]
    {
        let (mut world, nodes) = begin_on_wrong_nodes(|world| world.at(2, Role::Node));
        let site = [nodes, world.at(2, Role::Gateway)].concat();
        world.kill_all(site, Death::Killed, None, Some(seconds(40.0)));
        world.run_for(seconds(20.0));
        mishap.into_iter().for_each(|it| world.suffer(it));
        fails_for_combined_work(world);
    }
}

#[test]
fn so_is_that_of_one_host_or_of_two_sites_by_a_resumed_job() {
    let one_host: fn(&World) -> Vec<Pid> = |world| world.at(2, Role::Node)[..2].into();
    for early in [one_host, |world| [1, 2].map(|site| world.at(site, Role::Node)).concat()] {
        let (mut world, _) = begin_on_wrong_nodes(early);
        world.suffer(Mishap::CancelAndResume);
        fails_for_combined_work(world);
    }
}

#[test]
fn a_host_that_breaks_in_a_power_cut_does_not_spoil_its_sound_work() {
    for nodes in [[4, 0, 0], [4, 4, 4]] {
        let mut world = consortium(&nodes, 1);
        counting(120, 1.0).leave(&mut world);
        world.run_for(seconds(6.0));
        world.suffer(Mishap::Loss(Victim::All, None));
        for node in world.at(0, Role::Node).into_iter().take(2) {
            write_nothing(&mut world.processes[node].machine);
        }
        world.submit_and_wait(0, world.jobs[0].clone());
        assert_eq!(odd_sites(world, 120.0), []);
    }
}

#[test]
fn nor_does_one_that_breaks_when_the_chunks_have_become_far_slower() {
    let mut world = consortium(&[4; 3], 1);
    counting(600, 0.2).leave(&mut world);
    world.run_for(seconds(8.0));
    world.suffer(Mishap::Loss(Victim::All, None));
    (0..3).for_each(|site| drop(world.alter(site, |it| it.slowness = Some(30.0))));
    for node in world.at(2, Role::Node).into_iter().take(2) {
        write_nothing(&mut world.processes[node].machine);
    }
    world.submit_and_wait(0, world.jobs[0].clone());
    assert_eq!(odd_sites(world, 600.0), []);
}

#[test]
fn the_pace_of_a_site_that_computed_alone_does_not_shut_the_others_out() {
    let hot = vec![Hot { from: 0.0, to: 1.0, factor: 1.0 }];
    let night =
        |name: &str| Submission { name: name.into(), hot: hot.clone(), ..counting(12, 4.0) };
    let mut world = consortium(&[2; 3], 1);
    world.alter(0, write_rubbish);
    let others = [1, 2].map(|site| world.at(site, Role::Node)).concat();
    world.kill_all(others, Death::Killed, None, Some(seconds(60.0)));
    world.run_for(seconds(40.0));
    night("first").follow(&mut world);
    let wrong = world.outcome_within("first", 15.0);
    world.run_for(seconds(30.0));
    for name in ["second", "third"] {
        night(name).follow(&mut world);
        world.saves_within(name, 40.0);
        assert_ne!(world.outcome_within(name, 1.0), wrong, "{name}");
    }
}
