//! A failure is blamed on the smallest thing that explains it.

use gridspan_model::{
    Role,
    status::Outcome,
    workload::{Action, Victim},
};

use super::*;

fn misconfigure(machine: &mut Machine) {
    machine.kernels_fail = true;
}

#[test]
fn misconfigured_sites_are_set_aside_by_name_and_the_job_ends_elsewhere() {
    for (bad, slots, chunk_s) in
        [(&[0][..], 1, 0.5), (&[3], 8, 0.5), (&[0, 1, 2, 3, 4], 1, 0.5), (&[1, 2], 4, 60.0)]
    {
        let mut world = consortium(&[6; 6], slots);
        bad.iter().for_each(|&site| drop(world.alter(site, misconfigure)));
        let chunks = 36 * u64::from(slots) * 4;
        job("job", chunks, chunk_s).follow(&mut world);
        let rounds = 24.0 / (6 - bad.len()) as f64;
        world.saves_within("job", 8.0 + (rounds + 2.0) * chunk_s * 1.2);
        let job_record = world.job_record_of("job");
        for (place, site) in job_record.progress.sites.iter().enumerate() {
            let says = format!("{} is set aside", site.site);
            assert_eq!(
                job_record.notes.iter().any(|note| note.text.starts_with(&says)),
                bad.contains(&place),
                "{site:?} {:?}",
                job_record.notes
            );
            assert_eq!(site.set_aside.is_some(), bad.contains(&place), "{site:?}");
        }
    }
}

#[test]
fn a_site_that_breaks_in_the_middle_of_a_job_does_not_fail_it() {
    let mut world = consortium(&[6; 3], 2);
    job("job", 1000, 0.5).follow(&mut world);
    world.run_for(seconds(5.0));
    world.alter(1, misconfigure);
    world.saves_within("job", 25.0);
}

#[test]
fn a_single_chunk_gets_past_a_node_that_has_all_but_stopped() {
    let mut world = consortium(&[2, 0, 0], 1);
    world.alter(0, |machine| machine.slowness = Some(1e6));
    job("ada.one", 1, 1.0).follow(&mut world);
    world.run_for(seconds(5.0));
    world.alter(0, |machine| machine.slowness = None);
    world.saves_within("ada.one", 30.0);
}

#[test]
fn a_single_chunk_gets_past_a_site_whose_nodes_have_all_but_stopped() {
    let mut world = consortium(&[4, 4, 0], 1);
    world.alter(0, |machine| machine.slowness = Some(1e6));
    job("job", 1, 1.0).follow(&mut world);
    world.saves_within("job", 100.0);
    assert_eq!(world.kernels("job").next().map(|run| world.processes[run.node].site), Some(0));
}

#[test]
fn a_single_chunk_gets_past_misconfigured_sites() {
    let mut world = consortium(&[6; 6], 1);
    (0..5).for_each(|site| drop(world.alter(site, misconfigure)));
    job("job", 1, 0.5).follow(&mut world);
    world.saves_within("job", 8.0);
}

#[test]
fn a_kernel_that_fails_everywhere_fails_within_seconds() {
    for (chunks, slots) in [(1, 1), (20, 1), (ENDLESS, 1), (ENDLESS, 32)] {
        let mut world = consortium(&[6; 6], slots);
        (0..6).for_each(|site| drop(world.alter(site, misconfigure)));
        job("job", chunks, 1.0).follow(&mut world);
        let outcome = world.outcome_within("job", 6.0);
        let is_right = |why: &str| {
            why.contains("at a, b, c, d, e, f, last on") && why.ends_with("exit code 1")
        };
        assert!(matches!(&outcome, Outcome::Failed(why) if is_right(why)), "{outcome:?}");
    }
}

#[test]
fn so_does_one_that_fails_at_the_only_site_that_it_may_use() {
    let mut world = consortium(&[2; 3], 1);
    world.alter(1, misconfigure);
    let b = world.topology.sites[1].name;
    job("job", 8, 1.0).needing(|needs| needs.sites = [b].into()).follow(&mut world);
    assert!(matches!(world.outcome_within("job", 6.0), Outcome::Failed(_)));
}

#[test]
fn so_does_one_that_fails_on_the_only_node() {
    let mut world = consortium(&[1, 0, 0], 4);
    world.alter(0, misconfigure);
    job("job", 2, 1.0).follow(&mut world);
    assert!(matches!(world.outcome_within("job", 6.0), Outcome::Failed(_)));
}

#[test]
fn the_last_node_alive_does_not_fail_a_job_while_others_may_come_back() {
    let mut world = consortium(&[2, 0, 0], 1);
    let nodes = world.at(0, Role::Node);
    misconfigure(&mut world.processes[nodes[0]].machine);
    world.kill_all(vec![nodes[1]], Death::Killed, None, Some(seconds(15.0)));
    job("job", 2, 1.0).follow(&mut world);
    world.saves_within("job", 25.0);
}

#[test]
fn two_sites_that_compute_other_chunks_condemn_a_bad_one() {
    let mut world = consortium(&[6; 6], 1);
    Submission { doomed: [500].into(), ..job("job", ENDLESS, 0.2) }.follow(&mut world);
    let outcome = world.outcome_within("job", 60.0);
    assert!(
        matches!(&outcome, Outcome::Failed(why) if why.starts_with("chunk 500 ")),
        "{outcome:?}"
    );
    let tries = world.kernels("job").filter(|run| run.chunk == 500);
    assert_eq!(BTreeSet::from_iter(tries.map(|run| world.processes[run.node].site)).len(), 2);
}

#[test]
fn sites_that_begin_in_a_stretch_of_bad_chunks_are_not_set_aside() {
    for (nodes, bad) in [(2, 0..40), (6, 0..90), (2, 200..260)] {
        let mut world = consortium(&[nodes; 3], 1);
        let doomed = bad.clone().collect();
        Submission { doomed, skip_failed: 100, ..job("job", 500, 0.1) }.follow(&mut world);
        let outcome = world.outcome_within("job", 25.0);
        assert!(matches!(outcome, Outcome::Incomplete { .. }), "{outcome:?}");
        let progress = world.job_record_of("job").progress;
        assert!(progress.sites.iter().all(|site| site.chunks > 40), "{bad:?}: {progress:?}");
    }
}

#[test]
fn a_bad_chunk_does_not_wait_at_a_site_whose_kernels_have_come_to_hang() {
    for doomed in (0..80).step_by(7) {
        let mut world = consortium(&[2, 4, 8], 1);
        Submission { doomed: [doomed].into(), ..job("job", 80, 0.4) }.follow(&mut world);
        world.run_for(seconds(1.2));
        world.alter(2, |machine| machine.slowness = Some(1e6));
        assert!(matches!(world.outcome_within("job", 60.0), Outcome::Failed(_)));
    }
}

/// Only the first site computes any chunk, so no second one can confirm that the bad one is bad.
#[test]
fn a_bad_chunk_is_condemned_although_the_last_site_to_try_it_hangs() {
    let mut world = consortium(&[4, 4, 1], 1);
    world.alter(1, misconfigure);
    world.alter(2, |machine| machine.slowness = Some(1e6));
    Submission { doomed: [0].into(), ..job("job", 3, 0.5) }.follow(&mut world);
    assert!(matches!(world.outcome_within("job", 90.0), Outcome::Failed(_)));
    let last = world.kernels("job").filter(|run| world.processes[run.node].site == 2).last();
    assert_eq!(last.map(|run| run.chunk), Some(0));
}

/// It fails at one site, as for want of memory, and takes 2,000 times the usual at the other.
#[test]
fn a_chunk_is_not_condemned_while_a_site_that_computes_others_runs_it() {
    let mut world = consortium(&[2, 2, 0], 1);
    let hot = vec![Hot { from: 0.0, to: 1.0 / 60.0, factor: 2000.0 }];
    world.alter(0, |machine| machine.longest_kernel = Some(seconds(1.0)));
    Submission { hot, ..job("job", 60, 0.05) }.follow(&mut world);
    world.saves_within("job", 200.0);
}

#[test]
fn status_tells_of_the_failures_of_a_chunk_that_hangs_at_the_last_site() {
    let mut world = consortium(&[2, 2, 2], 1);
    world.alter(2, |machine| machine.slowness = Some(1e6));
    Submission { doomed: [0].into(), ..job("job", 1, 0.1) }.follow(&mut world);
    world.run_for(seconds(50.0));
    let why = world.job_record_of("job").progress.waiting_for.unwrap();
    assert!(why.contains("still running at c") && why.contains("exit code 1"), "{why}");
}

/// Until the chunk ends, the scheduler sees just what it sees if the last site hangs.
#[test]
fn an_only_chunk_that_fails_at_two_sites_may_take_long_at_the_third() {
    let mut world = consortium(&[2, 2, 2], 1);
    (0..2).for_each(|site| {
        drop(world.alter(site, |machine| machine.longest_kernel = Some(seconds(0.1))))
    });
    job("job", 1, 300.0).follow(&mut world);
    world.saves_within("job", 400.0);
}

#[test]
fn sites_that_are_mended_get_a_chunk_back_from_the_one_where_it_hangs() {
    for chunks in [1, 2, 12, 200] {
        let mut world = consortium(&[2, 2, 2], 1);
        (0..2).for_each(|site| drop(world.alter(site, misconfigure)));
        world.alter(2, |machine| machine.slowness = Some(1e6));
        job("job", chunks, 0.1).follow(&mut world);
        world.run_for(seconds(20.0));
        (0..2).for_each(|site| drop(world.alter(site, |machine| machine.kernels_fail = false)));
        world.saves_within("job", 120.0);
    }
}

#[test]
fn bad_nodes_do_not_condemn_a_chunk_while_good_ones_are_still_at_their_first() {
    let mut world = consortium(&[8, 0, 0], 1);
    for node in &world.at(0, Role::Node)[..6] {
        misconfigure(&mut world.processes[*node].machine);
    }
    job("job", 12, 100.0).follow(&mut world);
    world.saves_within("job", 800.0);
}

/// With long chunks, the lost site had yet to finish those that the other had given up.
#[test]
fn a_site_that_was_set_aside_is_tried_again_when_no_other_is_left() {
    for (chunks, chunk_s, limit_s) in [(200, 0.5, 60.0), (40, 8.0, 150.0)] {
        let mut world = consortium(&[4, 4, 0], 1);
        world.alter(0, misconfigure);
        job("job", chunks, chunk_s).follow(&mut world);
        world.run_for(seconds(12.0));
        assert!(world.job_record_of("job").progress.sites[0].set_aside.is_some());
        world.alter(0, |machine| machine.kernels_fail = false);
        let nodes = world.victims(Victim::Nodes, Some(world.topology.sites[1].name), None);
        world.kill_all(nodes, Death::PowerCut, None, None);
        world.saves_within("job", limit_s);
    }
}

/// Short chunks are kept for nodes ahead of their turn, and the scheduler cannot move those.
#[test]
fn chunks_that_are_kept_for_nodes_which_all_come_to_hang_go_elsewhere() {
    let mut world = consortium(&[4, 4, 0], 4);
    job("job", 8000, 0.03).follow(&mut world);
    world.run_for(seconds(2.0));
    world.alter(1, |machine| machine.slowness = Some(1e6));
    world.saves_within("job", 40.0);
}

#[test]
fn a_bad_node_is_not_the_only_one_while_a_site_has_yet_to_elect_a_leader() {
    let mut world = unstarted_consortium(&[1, 0, 0, 2], 1, |_, _| true);
    let bad = world.at(0, Role::Node)[0];
    world.processes[bad].machine.kernels_fail = true;
    world.kill_all(world.at(3, Role::Gateway), Death::Killed, None, Some(seconds(10.0)));
    world.run_for(seconds(3.0));
    job("job", 4, 0.1).follow(&mut world);
    world.saves_within("job", 30.0);
}

#[cfg(feature = "planted")]
#[test]
#[should_panic(expected = "failed on 1 node")]
fn the_wait_for_a_first_leader_fails_without_its_fix() {
    gridspan_model::planted::Bug::LeaderlessSitesUncounted.plant();
    a_bad_node_is_not_the_only_one_while_a_site_has_yet_to_elect_a_leader();
}

/// The good node is away when the wait begins and 30 s later, and computes one chunk in between.
#[test]
fn a_bad_node_does_not_fail_a_job_while_a_good_one_comes_and_goes() {
    let mut world = consortium(&[1, 1, 0], 1);
    world.alter(0, misconfigure);
    let good = world.at(1, Role::Node);
    world.kill_all(good.clone(), Death::Killed, None, Some(seconds(18.0)));
    job("job", 4, 5.0).follow(&mut world);
    world.run_for(seconds(26.0));
    world.kill_all(good, Death::Killed, None, Some(seconds(14.0)));
    world.saves_within("job", 60.0);
}

#[cfg(feature = "planted")]
#[test]
#[should_panic(expected = "failed on 1 node")]
fn the_wait_for_a_working_site_fails_without_its_fix() {
    gridspan_model::planted::Bug::WorkingSiteNotAwaited.plant();
    a_bad_node_does_not_fail_a_job_while_a_good_one_comes_and_goes();
}

#[test]
fn a_job_waits_for_its_one_sound_site_while_ranks_have_the_nodes_there() {
    let mut world = consortium(&[2; 3], 1);
    let others = [1, 2].map(|site| world.at(site, Role::Node)).concat();
    world.kill_all(others, Death::Killed, None, Some(seconds(8.0)));
    world.run_for(seconds(2.0));
    crate::chaos::mpi::arrive_as(&mut world, Duration::ZERO, |program, _| {
        (program.ranks, program.fails_at, program.step_time) = (2, None, seconds(4.0));
        (program.checkpoints, program.steps_a_checkpoint) = (1, 20);
    });
    world.run_for(seconds(10.0));
    for site in [1, 2] {
        world.alter(site, misconfigure);
    }
    job("job", 12, 0.5).follow(&mut world);
    world.run_for(seconds(45.0));
    assert!(!world.clients.endings.contains_key("job"), "{:?}", world.clients.endings["job"]);
    let why = world.job_record_of("job").progress.waiting_for.unwrap_or_default();
    assert!(why.contains("ranks have the nodes of a"), "{why}");
    world.saves_within("job", 60.0);
}

#[test]
fn broken_jobs_that_wait_for_a_site_with_ranks_hold_up_no_sound_one() {
    let mut world = consortium(&[2; 3], 1);
    let others = [1, 2].map(|site| world.at(site, Role::Node)).concat();
    world.kill_all(others, Death::Killed, None, Some(seconds(8.0)));
    world.run_for(seconds(2.0));
    crate::chaos::mpi::arrive_as(&mut world, Duration::ZERO, |program, _| {
        (program.ranks, program.fails_at, program.step_time) = (2, None, seconds(4.0));
        (program.checkpoints, program.steps_a_checkpoint) = (1, 1000);
    });
    world.run_for(seconds(10.0));
    for name in ["ada.typo", "ada.another"] {
        Submission { doomed: (0..100).collect(), ..job(name, 100, 0.1) }.follow(&mut world);
    }
    job("ada.sound", 100, 0.1).follow(&mut world);
    world.saves_within("ada.sound", 60.0);
    let why = world.job_record_of("ada.typo").progress.waiting_for.unwrap_or_default();
    assert!(why.contains("the kernel has failed, last on"), "{why}");
}

#[test]
fn a_new_scheduler_waits_for_the_one_sound_site_that_has_gone_with_the_old() {
    let mut world = consortium(&[2; 3], 1);
    let scheduler = world.victims(Victim::Scheduler, None, None)[0];
    let sound = world.processes[scheduler].site;
    for site in (0..3).filter(|&site| site != sound) {
        world.alter(site, misconfigure);
    }
    job("job", 40, 0.5).follow_from((sound + 1) % 3, &mut world);
    world.run_for(seconds(4.0));
    let sites = vec![world.topology.sites[sound].name];
    world.apply(Action::Partition { sites, one_way: None }, Some(seconds(15.0)));
    world.saves_within("job", 60.0);
}
