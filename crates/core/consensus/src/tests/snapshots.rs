//! Starts from the mark in a machine's memory, which a snapshot takes back with the disk and the clock.

use super::{all_but, settled, world::peer};

#[test]
fn a_machine_that_goes_back_with_its_mark_loses_nothing_whoever_has_missed_its_last_start() {
    for replicas in [3, 4, 5] {
        let sets = (0..1u32 << replicas).filter(|set| set.count_ones() as usize == replicas / 2);
        for (set, reverted) in sets.flat_map(|set| [0, replicas - 1].map(|host| (set, host))) {
            let partners = Vec::from_iter((0..replicas).filter(|host| set >> host & 1 == 1));
            if partners.contains(&reverted) {
                continue;
            }
            let mut world = settled(replicas, 0);
            world.has_stopped_clock = true;
            let snapshot = world.snapshot(reverted);
            let bare_majority = [&partners[..], &[reverted]].concat();
            // The world itself demands that no two replicas ever apply different values.
            for (side, value) in [(&bare_majority, 2), (&partners, 3)] {
                world.partition(side);
                world.go_back(reverted, &snapshot);
                world.run(28_000);
                if let Some(leader) = world.leader() {
                    world.act(leader, |leader| leader.propose(&value));
                }
                world.run(1000);
            }
            world.cut.clear();
            world.commit(4);
            world.until(|world| (0..replicas).all(|host| world.list(host) == Some(&world.history)));
        }
    }
}

#[test]
fn two_of_three_go_on_whichever_is_lost_as_another_restarts() {
    for (gone, restarted) in (0..3).flat_map(|gone| [1, 2].map(|step| (gone, (gone + step) % 3))) {
        for (gap_ms, down_ms) in [(0, 1000), (0, 15_000), (700, 1000), (3000, 1000), (3500, 50_000)]
        {
            let mut world = settled(3, 0);
            world.run(1000);
            world.kill(gone);
            world.run(gap_ms);
            world.end_process(restarted);
            world.run(down_ms);
            world.restart_process(restarted);
            world.commit(2);
        }
    }
}

#[test]
fn a_replica_that_has_long_been_cut_off_restarts_and_goes_on_with_either_other() {
    for gone in [1, 2] {
        let mut world = settled(3, 0);
        world.run(1000);
        world.partition(&[0]);
        world.kill(gone);
        world.run(120_000);
        world.restart_process(0);
        world.cut.clear();
        world.commit(2);
    }
}

/// Each start has one other replica, and gets a commit if it can. It may also be started twice.
#[test]
fn a_snapshot_loses_nothing_at_whatever_instant_the_machine_goes_back() {
    let mut commits = 0;
    for (life_s, reverted) in (0..28).flat_map(|life_s| [0, 1, 2].map(|host| (life_s, host))) {
        let mut world = settled(3, life_s);
        world.run(1000);
        world.has_stopped_clock = true;
        let snapshot = world.snapshot(reverted);
        for (turn, partner) in all_but(&world, reverted).into_iter().enumerate() {
            world.partition(&[reverted, partner]);
            world.go_back(reverted, &snapshot);
            if turn == 1 && life_s % 2 == 1 {
                world.run(1500);
                world.restart_process(reverted);
            }
            for second in 0..if turn == 0 { life_s } else { 28 } {
                if let Some(leader) = world.leader() {
                    world.act(leader, |leader| leader.propose(&(100 * turn as u64 + second + 2)));
                }
                world.run(1000);
            }
        }
        commits += world.history.len() - 1;
        world.cut.clear();
        world.commit(999);
        world.until(|world| (0..3).all(|host| world.list(host) == Some(&world.history)));
    }
    assert!(commits > 100, "only {commits} commits were at stake");
}

#[test]
fn a_snapshot_that_names_a_tie_breaker_loses_nothing_with_the_other_replica() {
    for (named, other) in [(1, 2), (2, 1)] {
        let mut world = settled(3, 0);
        world.has_stopped_clock = true;
        world.partition(&[other]);
        world.run(5000);
        let snapshot = world.snapshot(0);
        assert_eq!(snapshot.0.as_ref().unwrap().header.tie_breaker, Some(peer(named)));
        world.go_back(0, &snapshot);
        world.commit(2);
        world.partition(&[named]);
        world.go_back(0, &snapshot);
        world.run(30_000);
        assert_eq!(world.leader(), None);
        world.cut.clear();
        world.commit(3);
        assert_eq!(world.history, [1, 2, 3]);
    }
}

#[test]
fn two_of_three_go_on_whenever_one_is_killed_again_as_it_starts() {
    for gone in 0..3 {
        let mut world = settled(3, 0);
        world.kill(gone);
        world.run(3000);
        let lives_ms = (0..200).step_by(3).chain([1000, 2900, 3100]);
        let survivors = all_but(&world, gone).into_iter().cycle();
        for ((life_ms, host), value) in lives_ms.zip(survivors).zip(2..) {
            world.restart_process(host);
            world.run(life_ms);
            world.restart_process(host);
            world.commit(value);
        }
    }
}

#[test]
fn a_tie_breaker_that_has_lost_its_disk_is_no_witness() {
    let mut world = settled(5, 0);
    let leader = world.leader().unwrap();
    let [reverted, sound, ..] = all_but(&world, leader)[..] else { unreachable!() };
    let snapshot = world.snapshot(reverted);
    world.partition(&[leader, reverted, sound]);
    world.restart_process(reverted);
    world.commit(2);
    world.partition(&[sound]);
    world.restart_from(leader, None);
    world.go_back(reverted, &snapshot);
    world.run(30_000);
    assert_eq!(world.leader(), None);
    world.cut.clear();
    world.commit(3);
    assert!(world.history.contains(&2));
}

#[test]
fn a_tie_breaker_that_has_been_dismissed_is_not_waited_for() {
    let mut world = settled(3, 0);
    let dismissed = world.leader().unwrap();
    let restarted = all_but(&world, dismissed)[0];
    world.partition(&[restarted]);
    world.start(3);
    world.until(|world| world.process(dismissed).is_voting(peer(3)));
    for _ in 0..10 {
        if let Some(leader) = world.leader() {
            world.act(leader, |leader| leader.retire(peer(dismissed)));
        }
        world.run(1000);
    }
    world.kill(dismissed);
    world.restart_process(restarted);
    world.cut.clear();
    world.commit(2);
    world.until(|world| world.list(restarted) == Some(&[1, 2]));
}
