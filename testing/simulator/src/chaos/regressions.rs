//! A script for each bug that a seed once found, since a seed's course shifts with every change of
//! policy. `make test` also runs each with its bug planted again, and it must then fail.

use std::{rc::Rc, time::Duration};

use gridspan_catalog::tuning::LONG_WAIT;
use gridspan_model::{
    Role,
    status::Outcome,
    workload::{Action, Victim},
};
use gridspan_nemesis::Phase;
use gridspan_protocol::request::Request;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{
    repairs,
    tests::{
        CHUNKS, await_outcome, consortium, outcome, submit, submit_from, submit_sized,
        submit_timed, warmed_up,
    },
};
use crate::{process::Death, world::World};

const STEP: Duration = Duration::from_millis(1);

/// Unlike `run_until`, it stops within a millisecond of the moment.
fn step_until(world: &mut World, what: &str, holds: impl Fn(&World) -> bool) {
    let deadline = world.now + Duration::from_secs(30);
    while !holds(world) {
        assert!(world.now < deadline, "the script waited in vain until {what}");
        world.run_for(STEP);
    }
}

fn hang(world: &mut World, site: usize) {
    let site = world.topology.sites[site].name;
    world.apply(Action::Slow { site, fraction: 1.0, factor: 1e6 }, None);
}

#[test]
fn a_sites_only_node_cannot_fail_a_job() {
    let mut world = consortium([1, 2, 0]);
    let node = world.at(0, Role::Node)[0];
    world.processes[node].machine.kernels_fail = true;
    assert!(matches!(outcome(world, &[]), Outcome::Saved(_)));
}

#[test]
fn a_bad_chunk_fails_the_job_at_two_sites_and_three_nodes_or_on_all_there_are() {
    let cases = [([1, 1, 1], "3 nodes"), ([4, 4, 4], "6 nodes"), ([1, 1, 0], "2 nodes")];
    for (nodes, words) in cases {
        let outcome = outcome(consortium(nodes), &[CHUNKS - 1]);
        let expected = format!("chunk 39 failed on {words} at ");
        assert!(
            matches!(&outcome, Outcome::Failed(why) if why.starts_with(&expected)),
            "{outcome:?}"
        );
    }
}

#[test]
fn a_site_whose_nodes_all_hang_is_not_waited_for() {
    for phase in [Phase::Accepted, Phase::Midway] {
        let mut world = consortium([2, 3, 3]);
        let hang = Action::Slow { site: world.topology.sites[0].name, fraction: 1.0, factor: 1e6 };
        match phase {
            Phase::Accepted => _ = world.apply(hang, None),
            later => world.upon(later, |world| _ = world.apply(hang, None)),
        }
        assert!(matches!(outcome(world, &[]), Outcome::Saved(_)));
    }
}

/// No host depends on another for the files, so the job ends without the order unless this is the
/// only host.
#[test]
fn an_order_for_the_files_that_is_lost_with_its_session_is_given_again() {
    for (nodes, seed) in [2, 1].into_iter().flat_map(|nodes| (0..100).map(move |it| (nodes, it))) {
        let mut world = consortium([nodes, 0, 0]);
        let node = world.processes[world.at(0, Role::Node)[0]].incarnation;
        world.after(Duration::from_millis(5 * seed), move |world| world.reset_sessions(node));
        world.random = ChaCha8Rng::seed_from_u64(seed);
        assert!(matches!(outcome(world, &[]), Outcome::Saved(_)));
    }
}

/// The nodes that failed it get nothing new until that is explained, and the last one never comes to it.
#[test]
fn a_failed_chunk_does_not_wait_for_a_node_that_hangs() {
    let sites = [[2, 3, 3], [3, 3, 3], [3, 0, 0]];
    for (nodes, doomed) in sites.into_iter().flat_map(|nodes| (0..4).map(move |c| (nodes, c))) {
        let mut world = consortium(nodes);
        let hung = world.at(0, Role::Node)[0];
        world.processes[hung].machine.slowness = Some(1e6);
        assert!(matches!(outcome(world, &[doomed]), Outcome::Failed(_)));
    }
}

/// The leader dies, and so does the first candidate as it asks for votes. The three that are left
/// have voted at the same moment, and all of them are needed for a majority.
#[test]
fn replicas_that_voted_together_do_not_stand_together() {
    let pairs = (0..5).flat_map(|one| (0..one).map(move |other| (one, other)));
    let link = |(a, b)| format!("{{ between = ['s{a}', 's{b}'], mbit = 200, rtt_ms = 40 }}");
    let site = |it| format!("{{ name = 's{it}', nodes = 1, replicas = 1 }}");
    let [sites, links] = [Vec::from_iter((0..5).map(site)), pairs.map(link).collect()];
    let text = format!("site = [{}]\nlink = [{}]", sites.join(","), links.join(","));
    for seed in 0..40 {
        let mut world = warmed_up(&text, seed);
        let leader = world.victims(Victim::Scheduler, None, None);
        world.kill_all(leader, Death::PowerCut, None, None);
        world.run_for(Duration::from_millis(100));
        let before = world.disks.clone();
        let candidate =
            |world: &World| before.keys().copied().find(|it| world.disks[it].log != before[it].log);
        step_until(&mut world, "a replica stands", |world| candidate(world).is_some());
        world.run_for(10 * STEP);
        world.kill_all(Vec::from_iter(candidate(&world)), Death::PowerCut, None, None);
        // One silence and one election. A second round would end after 1.1 s.
        world.run_for(Duration::from_secs(1));
        assert!(!world.victims(Victim::Scheduler, None, None).is_empty(), "seed {seed}: no leader");
    }
}

/// No chunk ever ends there, so nothing says how long one should take.
#[test]
fn a_job_whose_only_chunks_hang_at_one_site_is_finished_at_another() {
    for (nodes, chunks) in [(1, 1), (2, 1), (6, 2)] {
        let mut world = consortium([nodes, 1, 1]);
        hang(&mut world, 0);
        submit_from(&mut world, 0, "job", chunks, &[]);
        assert!(matches!(await_outcome(&mut world), Outcome::Saved(_)));
    }
}

/// Every node of one site hangs, so each of its chunks waits for a second node that never comes.
#[test]
fn stragglers_that_wait_for_a_second_node_are_offered_to_other_sites() {
    for nodes in [2, 3, 6] {
        let mut world = consortium([nodes, 3, 3]);
        world.upon(Phase::Midway, |world| hang(world, 0));
        assert!(matches!(outcome(world, &[]), Outcome::Saved(_)));
    }
}

/// Full disks refuse the job's partials for a minute. Then the first is delivered, and lost at once.
#[test]
fn uploads_that_failed_do_not_lengthen_the_wait_for_one_that_is_lost() {
    let mut world = consortium([1, 0, 0]);
    let replicas = world.with_role(Role::Replica);
    let fill = |world: &mut World, is_full| {
        replicas.iter().for_each(|&pid| world.processes[pid].machine.refuses_partials = is_full);
    };
    // It has chunks left to compute when the disks have room again.
    submit_from(&mut world, 0, "job", 400, &[]);
    fill(&mut world, true);
    world.run_for(Duration::from_secs(60));
    fill(&mut world, false);
    let is_delivered = |world: &World| world.disks.values().any(|disk| !disk.partials.is_empty());
    step_until(&mut world, "a partial is delivered", is_delivered);
    world.disks.values_mut().for_each(|disk| disk.partials.clear());
    assert!(matches!(await_outcome(&mut world), Outcome::Saved(_)));
}

/// One site's only node begins to fail. Its chunk is passed on to the largest site, and hangs there.
#[test]
fn a_chunk_that_was_passed_on_can_still_be_backed_up() {
    for tenths in 0..30 {
        let mut world = consortium([1, 3, 1]);
        submit(&mut world, &[]);
        world.run_for(Duration::from_millis(500 + 100 * tenths));
        let node = world.at(0, Role::Node)[0];
        world.processes[node].machine.kernels_fail = true;
        world.after(Duration::from_millis(300), |world| hang(world, 1));
        assert!(matches!(await_outcome(&mut world), Outcome::Saved(_)));
        assert!(world.now < LONG_WAIT, "it waited until the site was given up for hung");
    }
}

/// The fastest site's only node hangs in a sample, which looks costlier the longer it runs.
#[test]
fn a_sample_that_hangs_is_not_excused_by_its_own_overrun() {
    let text = r#"site = [
        { name = "a", nodes = 1, speed = 0.4, replicas = 1 },
        { name = "b", nodes = 3, speed = 0.1, replicas = 1 },
        { name = "c", nodes = 3, speed = 0.1, replicas = 1 },
    ]
    link = [
        { between = ["a", "b"], mbit = 200, rtt_ms = 20 },
        { between = ["a", "c"], mbit = 200, rtt_ms = 20 },
    ]"#;
    for halves in 1..10 {
        let mut world = warmed_up(text, 0);
        submit_from(&mut world, 0, "job", 100, &[]);
        world.after(Duration::from_millis(500 * halves), |world| hang(world, 0));
        assert!(matches!(await_outcome(&mut world), Outcome::Saved(_)));
    }
}

/// One site's only node fails its chunks and is then mended, and the other site's nodes are lost.
#[test]
fn failures_on_a_node_that_has_been_mended_do_not_fail_a_job() {
    for chunks in [1, 2, CHUNKS] {
        let mut world = consortium([1, 2, 0]);
        let (node, others) = (world.at(0, Role::Node)[0], world.at(1, Role::Node));
        world.processes[node].machine.kernels_fail = true;
        hang(&mut world, 1);
        submit_from(&mut world, 0, "job", chunks, &[]);
        world.run_for(Duration::from_secs(5));
        world.kill_all(others, Death::Killed, None, None);
        world.run_for(Duration::from_secs(10));
        world.processes[node].machine.kernels_fail = false;
        assert!(matches!(await_outcome(&mut world), Outcome::Saved(_)));
    }
}

/// A bad chunk has failed on three nodes, and awaits the one node that has finished another. That
/// node's copy of the files vanishes, and so does the copy from which it is told to fetch them again.
/// It then gets them from others, unless it is too slow ever to store them.
#[test]
fn a_failed_chunk_does_not_wait_for_a_node_without_the_files() {
    for (other, is_stuck) in (0..6).flat_map(|other| [(other, false), (other, true)]) {
        let mut world = consortium([6, 0, 0]);
        let nodes = world.at(0, Role::Node);
        nodes.iter().for_each(|&pid| world.processes[pid].machine.slowness = Some(10.0));
        world.totals.kernels = Some(Default::default());
        submit_from(&mut world, 0, "job", 2, &[1]);
        let good = |world: &World| {
            let runs = world.totals.kernels.iter().flat_map(|all| all.values());
            runs.filter(|run| run.chunk == 0).map(|run| run.node).next()
        };
        step_until(&mut world, "the good chunk runs", |world| good(world).is_some());
        for pid in [good(&world).unwrap(), nodes[other]] {
            world.after(Duration::from_millis(1900), move |world| world.hosts.wipe(pid));
        }
        let stuck = good(&world).filter(|_| is_stuck);
        world.after(Duration::from_millis(1900), move |world| world.hosts.stuck = stuck);
        assert!(matches!(await_outcome(&mut world), Outcome::Failed(_)));
    }
}

/// The chunk hangs on the one busy node of its last site, so most of the slots there have no age.
#[test]
fn a_bad_chunk_that_hangs_beside_idle_slots_is_condemned() {
    for hung in 1..3 {
        let mut world = consortium([2, 5, 0]);
        let nodes = world.at(1, Role::Node);
        nodes[hung..].iter().for_each(|&pid| world.processes[pid].machine.slowness = Some(1e6));
        submit_from(&mut world, 0, "job", 2, &[0]);
        assert!(matches!(await_outcome(&mut world), Outcome::Failed(_)));
    }
}

/// The new scheduler has never seen the two good nodes, which are away.
#[test]
fn a_bad_node_is_not_taken_for_the_only_one_after_a_change_of_scheduler() {
    let mut world = consortium([2, 0, 1]);
    let bad = world.at(2, Role::Node)[0];
    world.processes[bad].machine.kernels_fail = true;
    world.kill_all(world.at(0, Role::Node), Death::Killed, None, Some(Duration::from_secs(15)));
    world.run_for(Duration::from_secs(1));
    let scheduler = world.victims(Victim::Scheduler, None, None);
    world.kill_all(scheduler, Death::Killed, None, Some(Duration::from_secs(1)));
    world.run_for(Duration::from_secs(4));
    assert!(matches!(outcome(world, &[]), Outcome::Saved(_)));
}

/// A few large chunks lie behind a slow uplink, and four idle sites would do about equally well.
#[test]
fn chunks_do_not_move_for_ever_without_arriving() {
    let site = |it| format!("{{ name = 's{it}', nodes = 3, replicas = 1 }}");
    let source = "{ name = 's0', nodes = 0, replicas = 1, uplink_mbit = 58 }";
    let pairs = (0..5).flat_map(|one| (0..one).map(move |other| (one, other)));
    let link = |(a, b)| format!("{{ between = ['s{a}', 's{b}'], mbit = 200, rtt_ms = 5 }}");
    let [sites, links] = [Vec::from_iter((1..5).map(site)), pairs.map(link).collect()];
    let text = format!("site = [{source}, {}]\nlink = [{}]", sites.join(","), links.join(","));
    for (chunks, megabytes) in (2..6).flat_map(|chunks| [2, 4, 8].map(|size| (chunks, size))) {
        let mut world = warmed_up(&text, 0);
        submit_sized(&mut world, 0, "job", (chunks, megabytes * 1_000_000), &[]);
        assert!(matches!(await_outcome(&mut world), Outcome::Saved(_)));
    }
}

/// Its input takes 12 s to cross, in which a site that waits for it comes to look slower than the other.
#[test]
fn a_failed_chunk_stays_at_its_second_site_until_it_arrives() {
    let text = r#"site = [
        { name = "a", nodes = 3, replicas = 1, uplink_mbit = 10 },
        { name = "b", nodes = 3, replicas = 1 },
        { name = "c", nodes = 3, replicas = 1 },
    ]
    link = [
        { between = ["a", "b"], mbit = 200, rtt_ms = 20 },
        { between = ["a", "c"], mbit = 200, rtt_ms = 20 },
    ]"#;
    let mut world = warmed_up(text, 0);
    submit_sized(&mut world, 0, "job", (4, 15_000_000), &[3]);
    assert!(matches!(await_outcome(&mut world), Outcome::Failed(_)));
}

/// It needs two of the night's chunks' time at one site, since one may be queued. Pauses that
/// double may waste four times that.
#[test]
fn a_short_chunk_stays_at_a_full_site_until_it_gets_a_slot() {
    let mut world = consortium([2, 2, 2]);
    submit_timed(&mut world, 0, "night", (4000, 1000), 1.0, &[]);
    for step in 0..60 {
        let name = format!("step{step}");
        submit_timed(&mut world, step % 3, &name, (2, 1000), 0.01, &[]);
        let has_ended = |world: &World| world.clients.endings.contains_key(&name);
        assert!(world.run_until(Duration::from_secs(12), has_ended), "{name} never ended");
    }
}

/// The other site's only node has a full disk, so it never gets the files of either job.
#[test]
fn a_resumed_job_does_not_wait_again_for_a_site_that_cannot_run_it() {
    let mut world = consortium([3, 1, 0]);
    let full = world.at(1, Role::Node)[0];
    world.processes[full].machine.disk_is_full = true;
    submit(&mut world, &[7]);
    assert!(matches!(await_outcome(&mut world), Outcome::Failed(_)));
    assert!(world.now > LONG_WAIT);
    let earlier = world.jobs[0].clone();
    let resumed = loop {
        let job = repairs::repaired(&mut world, &earlier);
        if !job.doomed.is_empty() && job.work.skip_failed == 0 {
            break Rc::new(job);
        }
    };
    world.jobs.push(resumed.clone());
    world.resume_job(0, resumed, |world, _| world.enquire(0, "job#1", Request::Wait, |_, _| {}));
    let has_ended = |world: &World| world.clients.endings.contains_key("job#1");
    assert!(world.run_until(LONG_WAIT / 2, has_ended), "it waited again");
}

#[cfg(feature = "planted")]
mod fails_without_its_fix {
    macro_rules! cases {
        ($($bug:ident: $script:ident => $words:literal,)*) => {$(
            #[test]
            #[should_panic(expected = $words)]
            fn $script() {
                gridspan_model::planted::Bug::$bug.plant();
                super::$script();
            }
        )*};
    }

    cases! {
        FailuresForgotten: a_bad_chunk_fails_the_job_at_two_sites_and_three_nodes_or_on_all_there_are => "it never ended",
        OneSiteCondemns: a_sites_only_node_cannot_fail_a_job => "Outcome::Saved",
        NoTurnsAfterVote: replicas_that_voted_together_do_not_stand_together => "no leader",
        UntimedNeverLate: a_site_whose_nodes_all_hang_is_not_waited_for => "it never ended",
        UntimedNeverBackedUp: a_job_whose_only_chunks_hang_at_one_site_is_finished_at_another => "it never ended",
        StragglersHidden: stragglers_that_wait_for_a_second_node_are_offered_to_other_sites => "it never ended",
        FailedUploadsLengthenWait: uploads_that_failed_do_not_lengthen_the_wait_for_one_that_is_lost => "it never ended",
        LostOrderNotRepeated: an_order_for_the_files_that_is_lost_with_its_session_is_given_again => "it never ended",
        BackupTakenAway: a_chunk_that_was_passed_on_can_still_be_backed_up => "it waited until",
        RetryWaitsForEver: a_failed_chunk_does_not_wait_for_a_node_that_hangs => "it never ended",
        OverrunExcusesItself: a_sample_that_hangs_is_not_excused_by_its_own_overrun => "it never ended",
        OldFailuresCondemn: failures_on_a_node_that_has_been_mended_do_not_fail_a_job => "Outcome::Saved",
        TrustedWithoutFiles: a_failed_chunk_does_not_wait_for_a_node_without_the_files => "it never ended",
        HangHiddenByIdleSlots: a_bad_chunk_that_hangs_beside_idle_slots_is_condemned => "it never ended",
        ChunksMoveForEver: a_short_chunk_stays_at_a_full_site_until_it_gets_a_slot => "never ended",
        ChunksMoveForEver: chunks_do_not_move_for_ever_without_arriving => "it never ended",
        TrialsMoveForEver: a_failed_chunk_stays_at_its_second_site_until_it_arrives => "it never ended",
        EveryResumptionWaits: a_resumed_job_does_not_wait_again_for_a_site_that_cannot_run_it => "it waited again",
    }
}
