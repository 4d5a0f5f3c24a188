//! `--verify`: hosts that exit with 0 and write well-formed rubbish are found by computing twice.

use std::collections::BTreeMap;

use gridspan_model::workload::Victim;

use super::{
    mishaps::{counting, under_every_pair},
    *,
};

fn write_rubbish(machine: &mut Machine) {
    machine.kernels_miscompute = Some(7);
}

fn verified(percent: f64, chunks: u64, chunk_s: f64) -> Submission {
    Submission { verify: Percentage::new(percent), ..counting(chunks, chunk_s) }
}

impl World {
    /// For each chunk, the sites and hosts that have finished it.
    fn finishers(&self) -> BTreeMap<u64, BTreeSet<(usize, Pid)>> {
        let mut all: BTreeMap<u64, BTreeSet<_>> = BTreeMap::new();
        for run in self.kernels("job").filter(|run| run.ended.is_some()) {
            let site = self.processes[run.node].site;
            let place = self.at(site, Role::Node).iter().position(|&node| node == run.node);
            all.entry(run.chunk).or_default().insert((site, place.unwrap() / 2));
        }
        all
    }

    #[track_caller]
    fn fails_naming(&mut self, site: &str, limit_s: f64) {
        let outcome = self.is_right_within(limit_s);
        let names_it =
            |why: &str| why.contains("different outputs") && why.contains(&format!("at {site} "));
        assert!(matches!(&outcome, Err(Outcome::Failed(why)) if names_it(why)), "{outcome:?}");
    }
}

#[test]
fn chosen_chunks_are_computed_at_two_sites_and_few_others_are() {
    for (percent, chunks, slots) in
        [(100.0, 400, 1), (10.0, 400, 1), (100.0, 20_000, 16), (1.0, 1, 1)]
    {
        let mut world = consortium(&[4, 8, 2], slots);
        verified(percent, chunks, 1.0).follow(&mut world);
        let rounds = chunks as f64 * (1.0 + percent / 100.0) / (12.0 * f64::from(slots));
        assert_eq!(world.is_right_within(10.0 + 1.5 * rounds), Ok(()));
        let mut twice = 0;
        for (chunk, hosts) in world.finishers() {
            let sites = BTreeSet::from_iter(hosts.iter().map(|&(site, _)| site)).len();
            assert!(sites > 1 || !Percentage::new(percent).unwrap().includes(chunk), "{chunk}");
            twice += u64::from(sites > 1);
        }
        assert!(twice as f64 <= chunks as f64 * percent / 100.0 + 14.0, "{twice} at {percent}%");
    }
}

#[test]
fn a_wrong_site_is_named_although_none_of_its_chunks_is_chosen() {
    for (bad, name) in ["a", "b", "c", "d"].into_iter().enumerate() {
        let mut world = consortium(&[4; 4], 1);
        world.alter(bad, write_rubbish);
        verified(0.001, 200, 1.0).follow(&mut world);
        world.fails_naming(name, 30.0);
    }
}

#[test]
fn so_is_one_whose_rubbish_is_the_right_output_of_most_chunks() {
    for is_broken in [false, true] {
        let mut world = consortium(&[2, 2, 0], 1);
        for site in 0..2 {
            world.alter(site, |machine| machine.live_shot_interval = Some(7));
        }
        if is_broken {
            world.alter(1, write_rubbish);
        }
        verified(0.001, 100, 1.0).follow(&mut world);
        match is_broken {
            true => world.fails_naming("b", 90.0),
            false => assert_eq!(world.is_right_within(90.0), Ok(())),
        }
    }
}

#[test]
fn a_second_site_that_is_out_of_touch_for_a_while_is_awaited() {
    let mut world = consortium(&[4, 4, 0], 1);
    world.alter(0, write_rubbish);
    world.kill_all(world.at(1, Role::Gateway), Death::Killed, None, Some(seconds(20.0)));
    verified(100.0, 4, 1.0).follow(&mut world);
    world.fails_naming("a", 60.0);
}

#[test]
fn so_is_one_whose_nodes_all_restart_at_one_instant() {
    for is_broken in [true, false] {
        let mut world = consortium(&[4, 4, 0], 1);
        if is_broken {
            world.alter(0, write_rubbish);
        }
        world.kill_all(world.at(1, Role::Node), Death::PowerCut, None, Some(seconds(40.0)));
        world.run_for(seconds(5.0));
        verified(100.0, 4, 1.0).follow(&mut world);
        match is_broken {
            true => world.fails_naming("a", 60.0),
            false => assert_eq!(world.is_right_within(60.0), Ok(())),
        }
    }
}

#[test]
fn a_second_site_whose_nodes_have_notice_is_awaited() {
    let mut world = consortium(&[4, 4, 0], 1);
    world.alter(0, write_rubbish);
    for node in world.at(1, Role::Node) {
        world.give_notice(node, seconds(6.0));
    }
    world.run_for(seconds(1.0));
    verified(100.0, 4, 0.01).follow(&mut world);
    world.run_for(seconds(5.0));
    world.kill_all(world.at(1, Role::Node), Death::Killed, None, Some(seconds(10.0)));
    world.fails_naming("a", 60.0);
}

#[test]
fn a_second_site_whose_ranks_are_just_ending_is_awaited() {
    for fiftieths in 0..40 {
        let mut world = consortium(&[4, 4, 0], 1);
        world.kill_all(world.at(1, Role::Node), Death::Killed, None, Some(seconds(10.0)));
        world.run_for(seconds(3.0));
        world.hold_slots(4, 25.0 + f64::from(fiftieths) / 50.0);
        world.run_for(seconds(15.0));
        world.alter(1, write_rubbish);
        verified(100.0, 2, 0.01).follow(&mut world);
        world.fails_naming("b", 60.0);
    }
}

#[test]
fn so_is_one_that_is_changing_its_leader() {
    for tenths in 0..50 {
        let mut world = consortium(&[4, 4, 0], 1);
        world.alter(0, write_rubbish);
        let leader = world.victims(Victim::Leader, Some(world.topology.sites[1].name), None);
        world.pause_all(leader, Some(seconds(6.0)));
        world.run_for(seconds(f64::from(tenths) / 10.0));
        verified(100.0, 2, 0.01).follow(&mut world);
        world.fails_naming("a", 30.0);
    }
}

/// One MPI job has all of site `a` for long, and another all of `b` for so many seconds.
pub(super) fn with_ranks_at_two_sites(second_s: f64) -> (World, [gridspan_model::JobId; 2]) {
    let mut world = consortium(&[4, 4, 0], 1);
    world.kill_all(world.at(1, Role::Node), Death::Killed, None, Some(seconds(10.0)));
    world.run_for(seconds(3.0));
    let first = world.hold_slots(4, 500.0);
    world.run_for(seconds(5.0));
    let second = world.hold_slots(4, second_s);
    (world, [first, second])
}

#[test]
fn a_job_of_ranks_awaits_a_site_that_other_ranks_have() {
    for is_broken in [true, false] {
        let (mut world, [ranks, _]) = with_ranks_at_two_sites(40.0);
        if is_broken {
            world.alter(0, write_rubbish);
        }
        let job = verified(100.0, 4, 1.0).enter(&mut world);
        world.follow_among(ranks, job);
        match is_broken {
            true => world.fails_naming("a", 70.0),
            false => assert_eq!(world.is_right_within(70.0), Ok(())),
        }
    }
}

#[test]
fn unless_those_wait_for_a_job_that_needs_its_own_site_in_turn() {
    let (mut world, all_ranks) = with_ranks_at_two_sites(500.0);
    let names = ["job", "other"];
    for (name, ranks) in names.into_iter().zip(all_ranks) {
        let job =
            Submission { verify: Percentage::new(100.0), ..job(name, 4, 1.0) }.enter(&mut world);
        world.follow_among(ranks, job);
    }
    // The one that is left awaits the other's ranks, which are no longer held up.
    assert!(world.run_until(seconds(60.0), |world| world.clients.results().count() > 0));
    names.into_iter().for_each(|name| world.saves_within(name, 600.0));
}

#[test]
fn however_long_it_stays_away() {
    for is_broken in [true, false] {
        let mut world = consortium(&[4, 4, 0], 1);
        if is_broken {
            world.alter(0, write_rubbish);
        }
        world.kill_all(world.at(1, Role::Gateway), Death::Killed, None, Some(seconds(300.0)));
        verified(100.0, 4, 1.0).follow(&mut world);
        world.run_for(seconds(200.0));
        let progress = world.job_record_of("job").progress;
        assert!(progress.waiting_for.iter().any(|why| why.contains("such as b")), "{progress:?}");
        match is_broken {
            true => world.fails_naming("a", 200.0),
            false => assert_eq!(world.is_right_within(200.0), Ok(())),
        }
    }
}

#[test]
fn a_lone_site_compares_two_of_its_hosts() {
    let mut world = consortium(&[4, 0, 0], 1);
    verified(100.0, 40, 1.0).follow(&mut world);
    assert_eq!(world.is_right_within(40.0), Ok(()));
    assert!(world.finishers().values().all(|hosts| hosts.len() == 2));

    let mut world = consortium(&[4, 0, 0], 1);
    for &node in &world.at(0, Role::Node)[..2] {
        write_rubbish(&mut world.processes[node].machine);
    }
    verified(1.0, 40, 1.0).follow(&mut world);
    world.fails_naming("a", 20.0);
}

#[test]
fn so_does_one_whose_only_partner_is_broken_or_lost() {
    for is_lost in [false, true] {
        let mut world = consortium(&[4, 4, 0], 1);
        verified(100.0, 60, 1.0).follow(&mut world);
        world.run_for(seconds(3.0));
        let nodes = world.alter(1, |machine| machine.kernels_fail = true);
        if is_lost {
            world.kill_all(nodes, Death::PowerCut, None, None);
            // For five minutes they may only be restarting.
            assert!(!world.run_until(seconds(290.0), |it| it.clients.endings.contains_key("job")));
        }
        assert_eq!(world.is_right_within(60.0), Ok(()));
    }
}

#[test]
fn a_lone_host_says_what_it_waits_for_and_goes_on_when_a_second_comes() {
    let mut world = consortium(&[2, 2, 0], 1);
    world.kill_all(world.at(1, Role::Node), Death::Killed, None, Some(seconds(400.0)));
    // By then the other site's nodes are no longer awaited.
    world.run_for(seconds(305.0));
    verified(100.0, 4, 1.0).follow(&mut world);
    world.run_for(seconds(60.0));
    let progress = world.job_record_of("job").progress;
    assert!(progress.waiting_for.iter().any(|why| why.contains("second host")), "{progress:?}");
    assert_eq!(progress.computed, 0);
    assert_eq!(world.is_right_within(60.0), Ok(()));
}

#[test]
fn a_job_that_can_have_only_one_host_fails_and_says_so() {
    for others in [0, 4] {
        let mut world = consortium(&[2, others, 0], 1);
        let first = world.topology.sites[0].name;
        let confine = |needs: &mut Needs| needs.sites.extend((others > 0).then_some(first));
        verified(100.0, 4, 1.0).needing(confine).follow(&mut world);
        let outcome = world.outcome_within("job", 40.0);
        let says_so = matches!(&outcome, Outcome::Failed(why) if why.contains("needs two hosts"));
        assert!(says_so, "{outcome:?}");
    }
}

#[test]
fn a_lone_sites_second_host_is_awaited_while_it_is_away_or_slow() {
    for (away_s, chunk_s) in [(100.0, 1.0), (0.1, 60.0)] {
        let mut world = consortium(&[4, 0, 0], 1);
        let second_host = world.at(0, Role::Node)[2..].to_vec();
        world.kill_all(second_host, Death::Killed, None, Some(seconds(away_s)));
        world.run_for(seconds(5.0));
        verified(100.0, 2, chunk_s).follow(&mut world);
        assert_eq!(world.is_right_within(250.0), Ok(()));
    }
}

#[test]
fn no_two_mishaps_stop_a_sound_job() {
    for (percent, nodes) in [(100.0, [2, 2, 2]), (5.0, [2, 2, 2]), (50.0, [0, 4, 0])] {
        under_every_pair(|inflict| {
            let mut world = consortium(&nodes, 1);
            verified(percent, 40, 1.0).leave(&mut world);
            inflict(&mut world);
            assert_eq!(world.is_right_within(120.0), Ok(()));
        });
    }
}

/// Under `all` the site may turn wrong at any time. Under a small share it is wrong throughout.
#[test]
fn no_two_mishaps_let_a_wrong_sites_work_through() {
    for (percent, breaks_at_s) in [(100.0, 0.0), (100.0, 4.0), (0.001, 0.0)] {
        under_every_pair(|inflict| {
            let mut world = consortium(&[2; 3], 1);
            verified(percent, 60, 2.0).leave(&mut world);
            world.run_for(seconds(breaks_at_s));
            world.alter(2, write_rubbish);
            inflict(&mut world);
            world.fails_naming("c", 120.0);
        });
    }
}
