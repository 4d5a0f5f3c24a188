//! Chunks that span several nodes.

use gridspan_model::workload::Disk;

use super::*;

fn node_set(name: &str, chunks: u64, nodes: u32) -> Submission {
    job(name, chunks, 3.0).needing(|needs| needs.nodes = nodes.try_into().unwrap())
}

#[test]
fn node_sets_fill_the_sites_that_have_room_for_them() {
    let mut world = consortium(&[6, 2, 3], 2);
    node_set("job", ENDLESS, 3).leave(&mut world);
    let during = world.observe(10.0, 60.0);
    let running = world.mean_running("job", &during);
    assert!((5.5..=6.0).contains(&running), "{running} of 6 node sets");
}

#[test]
fn node_sets_and_narrow_chunks_share_a_site_equally() {
    for nodes in [2, 6] {
        let mut world = consortium(&[6, 0, 0], 4);
        job("ada.narrow", ENDLESS, 1.0).leave(&mut world);
        world.run_for(seconds(5.0));
        node_set("bob.node_set", ENDLESS, nodes).leave(&mut world);
        let during = world.observe(10.0, 100.0);
        let (narrow, wide) = (
            world.mean_running("ada", &during),
            world.mean_running("bob", &during) * f64::from(nodes),
        );
        assert!(
            (0.75..1.33).contains(&(narrow / wide)) && narrow + wide > 0.8 * 24.0,
            "{nodes}: {narrow}, {wide}"
        );
    }
}

/// The first chunk has all the nodes for about 30 s, which takes as long again to make up for.
#[test]
fn a_node_set_pays_only_once_for_a_long_first_chunk() {
    let mut world = consortium(&[4, 0, 0], 1);
    job("narrow", ENDLESS, 0.5).leave(&mut world);
    world.run_for(seconds(5.0));
    Submission { chunk_s: 30.0, ..node_set("wide", 8, 4) }.leave(&mut world);
    assert!(world.run_until(seconds(400.0), |world| world.kernels("wide").count() == 2));
    let first = world.kernels("wide").min_by_key(|run| run.began).unwrap();
    let ended = first.ended.unwrap();
    let took = ended - first.began;
    let waited = world.now - ended;
    assert!(waited < took.mul_f64(1.5), "it waited {waited:?} after a chunk of {took:?}");
}

#[test]
fn two_jobs_that_each_need_most_of_a_site_take_turns() {
    let mut world = consortium(&[4, 0, 0], 1);
    job("narrow", ENDLESS, 1.0).leave(&mut world);
    node_set("ada.one", 10, 3).follow(&mut world);
    node_set("bob.other", 10, 4).follow(&mut world);
    ["ada.one", "bob.other"].into_iter().for_each(|name| world.saves_within(name, 200.0));
}

/// Otherwise each resumption of a job with a bad shot waits anew for a site that is long gone.
#[test]
fn a_chunk_that_fails_on_the_only_node_set_awaits_a_lost_site_only_at_first() {
    let mut world = consortium(&[2, 1, 0, 4], 1);
    let lost = world.select(|process| process.site == 3);
    world.kill_all(lost, Death::Killed, None, None);
    for (name, times_s) in [("first", 25.0..45.0), ("second", 0.0..15.0)] {
        let began = world.now;
        Submission { doomed: [0].into(), ..node_set(name, 1, 2) }.follow(&mut world);
        assert!(matches!(world.outcome_within(name, 60.0), Outcome::Failed(_)));
        let took_s = (world.now - began).as_secs_f64();
        assert!(times_s.contains(&took_s), "the {name} job failed after {took_s} s");
    }
}

#[test]
fn a_bad_helper_is_blamed_and_not_the_chunk() {
    let mut world = consortium(&[5, 0, 0], 1);
    let bad = world.at(0, Role::Node)[2];
    world.processes[bad].machine.kernels_fail = true;
    node_set("job", 30, 4).follow(&mut world);
    world.saves_within("job", 150.0);
}

/// Rank 0 waits for its chunk, so a helper that has never been trusted is the first to fail.
#[test]
fn a_chunk_that_fails_everywhere_is_condemned() {
    for (chunks, doomed) in [(2, 1), (3, 0), (4, 3)] {
        let mut world = consortium(&[5, 4, 0], 3);
        Submission { doomed: [doomed].into(), ..node_set("job", chunks, 2) }.follow(&mut world);
        assert!(matches!(world.outcome_within("job", 60.0), Outcome::Failed(_)));
    }
}

#[test]
fn a_new_scheduler_does_not_refuse_a_node_set_while_one_of_its_nodes_is_away() {
    let mut world = consortium(&[2, 0, 0], 1);
    world.run_for(seconds(2.0));
    world.kill_all(world.select(|_| true), Death::PowerCut, None, Some(seconds(0.1)));
    world.kill_all(vec![world.at(0, Role::Node)[0]], Death::Killed, None, Some(seconds(20.0)));
    world.run_for(seconds(10.0));
    node_set("job", 2, 2).follow(&mut world);
    world.saves_within("job", 30.0);
}

#[test]
fn a_node_set_is_not_refused_while_its_nodes_are_connecting() {
    let mut world = unstarted_consortium(&[2, 0, 0], 1, |_, _| true);
    world.kill_all(vec![world.at(0, Role::Node)[0]], Death::Killed, None, Some(seconds(3.5)));
    world.run_for(seconds(3.0));
    node_set("job", 2, 2).follow(&mut world);
    world.saves_within("job", 30.0);
}

#[test]
fn a_node_set_is_not_refused_if_a_node_was_paused_before_the_first_election() {
    let mut world = unstarted_consortium(&[2, 0, 0], 1, |_, _| true);
    world.run_for(seconds(0.7));
    world.pause_all(vec![world.at(0, Role::Node)[0]], Some(seconds(15.0)));
    world.run_for(seconds(4.0));
    node_set("job", 2, 2).follow(&mut world);
    world.saves_within("job", 30.0);
}

#[cfg(feature = "planted")]
#[test]
#[should_panic(expected = "has 1 of the 2 nodes")]
fn the_count_of_a_paused_node_fails_without_its_fix() {
    gridspan_model::planted::Bug::PausedNodeUncounted.plant();
    a_node_set_is_not_refused_if_a_node_was_paused_before_the_first_election();
}

/// One of the two always has less than the margins left.
#[test]
fn a_node_set_runs_on_short_allocations_that_end_in_turn() {
    let mut world = consortium(&[2, 0, 0], 1);
    for node in world.alter(0, |machine| machine.allocation = Some(seconds(20.0))) {
        world.kill_all(vec![node], Death::Killed, None, Some(seconds(0.1)));
        world.run_for(seconds(10.5));
    }
    node_set("job", 10, 2).follow(&mut world);
    world.saves_within("job", 100.0);
}

/// The chunk awaits the lost site `c`. Site `b` tries it again with each new node.
#[test]
fn nodes_that_are_replaced_do_not_prolong_the_wait_of_a_node_sets_bad_chunk() {
    for replaced in 0..2 {
        let mut world = consortium(&[2, 2, 2], 1);
        let node = world.at(1, Role::Node)[replaced];
        world.alter(2, |machine| machine.slowness = Some(1e6));
        let job = Submission { doomed: [0].into(), chunk_s: 0.1, ..node_set("job", 1, 2) };
        job.follow(&mut world);
        world.run_for(seconds(4.0));
        world.kill_all(world.at(2, Role::Node), Death::Killed, None, None);
        for _ in 0..8 {
            world.kill_all(vec![node], Death::Killed, None, Some(seconds(1.0)));
            world.run_for(seconds(4.0));
        }
        assert!(matches!(world.outcome_within("job", 1.0), Outcome::Failed(_)));
    }
}

/// The first host is thought to have the files, and never gets a chunk that would show otherwise.
#[test]
fn a_node_set_does_not_wait_for_files_from_a_host_that_has_lost_them() {
    for killed in 0..2 {
        let mut world = consortium(&[4, 0, 0], 1);
        node_set("job", 8, 2).follow(&mut world);
        world.run_for(seconds(1.0));
        let nodes = world.at(0, Role::Node);
        world.kill_all(nodes[2..].to_vec(), Death::Killed, None, Some(seconds(2.0)));
        world.run_for(seconds(1.0));
        world.kill_all(vec![nodes[killed]], Death::Killed, Some(Disk::Empty), None);
        world.saves_within("job", 60.0);
    }
}

/// The bad chunk has failed at `b` and `c`, and waits at `a` behind one that hangs.
#[test]
fn a_chunk_that_hangs_on_a_sites_only_slot_is_repeated_although_a_trial_waits_there() {
    for doomed in (0..40).step_by(3) {
        let mut world = consortium(&[2, 2, 2], 1);
        Submission { doomed: [doomed].into(), chunk_s: 0.1, ..node_set("job", 40, 2) }
            .follow(&mut world);
        world.run_for(seconds(0.6));
        world.alter(0, |machine| machine.slowness = Some(1e6));
        assert!(matches!(world.outcome_within("job", 120.0), Outcome::Failed(_)));
    }
}

/// Site `a` may be left with one node, which it trusts, before it knows whom to blame.
#[test]
fn a_bad_chunk_does_not_wait_for_ever_for_a_site_that_has_lost_its_node_sets() {
    for (kept, tenths) in (0..6).flat_map(|kept| (4..16).map(move |tenths| (kept, tenths))) {
        let mut world = consortium(&[6, 2, 0], 1);
        Submission { doomed: [1].into(), chunk_s: 0.5, ..node_set("job", 2, 2) }.follow(&mut world);
        world.run_for(seconds(0.1 * f64::from(tenths)));
        let mut nodes = world.at(0, Role::Node);
        nodes.remove(kept);
        world.kill_all(nodes, Death::Killed, None, None);
        assert!(matches!(world.outcome_within("job", 60.0), Outcome::Failed(_)));
    }
}

/// The second node spends half of each allocation within the time kept for a handover.
#[test]
fn a_node_helps_a_node_set_until_its_allocation_is_nearly_over() {
    let mut world = consortium(&[2, 0, 0], 1);
    let node = world.at(0, Role::Node)[1];
    world.processes[node].machine.allocation = Some(seconds(23.0));
    world.kill_all(vec![node], Death::Killed, None, Some(seconds(0.1)));
    Submission { chunk_s: 1.0, ..node_set("job", ENDLESS, 2) }.leave(&mut world);
    let during = world.observe(10.0, 96.0);
    let running = world.mean_running("job", &during);
    assert!(running > 0.8, "the node set ran for only {running} of the time");
}

#[cfg(feature = "planted")]
#[test]
#[should_panic(expected = "ran for only")]
fn the_use_of_a_leaving_helper_fails_without_its_fix() {
    gridspan_model::planted::Bug::HelpersNeedHandover.plant();
    a_node_helps_a_node_set_until_its_allocation_is_nearly_over();
}

/// Site `a` hangs in its first chunk. The bad chunk fails at the others, and then waits at `a`.
#[test]
fn a_sites_first_chunk_is_repeated_if_it_hangs_while_a_trial_waits_there() {
    for (nodes, doomed) in (0..2).flat_map(|nodes| (0..40).step_by(3).map(move |it| (nodes, it))) {
        let mut world = consortium(&[1, 1, nodes], 1);
        world.alter(0, |machine| machine.slowness = Some(1e6));
        Submission { doomed: [doomed].into(), ..job("job", 40, 0.1) }.follow(&mut world);
        assert!(matches!(world.outcome_within("job", 120.0), Outcome::Failed(_)));
    }
}

/// Site `a` counts three node sets and can place two, so a chunk waits there for a slot that seems idle.
#[test]
fn first_chunks_that_hang_are_repeated_although_another_waits_behind_them() {
    let mut world = consortium(&[3, 3, 3], 2);
    world.alter(0, |machine| machine.slowness = Some(1e6));
    node_set("job", 3, 2).cpus("1").follow(&mut world);
    world.saves_within("job", 120.0);
}

#[cfg(feature = "planted")]
#[test]
#[should_panic(expected = "has not ended")]
fn the_backup_ahead_of_a_trial_fails_without_its_fix() {
    gridspan_model::planted::Bug::UntimedAwaitsEnd.plant();
    a_sites_first_chunk_is_repeated_if_it_hangs_while_a_trial_waits_there();
}

#[cfg(feature = "planted")]
#[test]
#[should_panic(expected = "has not ended")]
fn the_backup_of_first_chunks_fails_without_its_fix() {
    gridspan_model::planted::Bug::UntimedAwaitsEnd.plant();
    first_chunks_that_hang_are_repeated_although_another_waits_behind_them();
}
