//! Restarts for which the gateways of the replica's site vouch, and those for which they must not.

use super::{
    all_but,
    world::{GATEWAYS, World},
};

fn settled(replicas: usize, seed: u64) -> World {
    let mut world = World::with_gateways(replicas, seed);
    world.until(|world| world.voting() == replicas);
    world.commit(1);
    world.run(500);
    world
}

/// Of three replicas, the leader and one follower commit 2, and the leader is then cut off. Returns
/// that follower, with the disk that it had before. `meanwhile` is given it before the commit.
fn commit_on_two(
    world: &mut World,
    meanwhile: impl FnOnce(&mut World, usize),
) -> (usize, Option<crate::Durable>) {
    let leader = world.leader().unwrap();
    let [follower, other] = all_but(world, leader)[..] else { unreachable!() };
    let old = world.hosts[follower].disk.clone();
    meanwhile(world, follower);
    world.partition(&[other]);
    world.commit(2);
    world.partition(&[leader]);
    (follower, old)
}

#[track_caller]
fn waits_and_loses_nothing(mut world: World) {
    world.run(60_000);
    assert_eq!(world.leader(), None);
    world.cut.clear();
    world.commit(3);
    assert_eq!(world.history, [1, 2, 3]);
}

#[test]
fn a_bare_majority_goes_on_after_any_of_its_machines_have_rebooted() {
    for (replicas, rebooted) in [(3, 1), (3, 2), (5, 1), (5, 2), (5, 3)] {
        for down_ms in [0, 100_000] {
            let mut world = settled(replicas, 0);
            (replicas / 2 + 1..replicas).for_each(|host| world.kill(host));
            world.commit(2);
            (0..rebooted).for_each(|host| world.kill(host));
            world.run(down_ms);
            (0..rebooted).for_each(|host| world.start(host));
            assert!(world.until(|world| world.leader().is_some()) < 6000);
            world.commit(3);
            assert_eq!(world.history, [1, 2, 3]);
        }
    }
}

#[test]
fn a_reboot_in_the_midst_of_writes_is_vouched_for_too() {
    for (after_ms, host) in (0..25).flat_map(|after_ms| [0, 1].map(|host| (after_ms, host))) {
        let mut world = settled(3, after_ms);
        world.kill(2);
        world.commit(2);
        let leader = world.leader().unwrap();
        for value in 0..after_ms {
            world.act(leader, |leader| leader.propose(&(10 + value)));
            world.run(1);
        }
        world.start(host);
        world.commit(3);
    }
}

#[test]
fn an_old_disk_waits_whatever_has_become_of_the_gateway_that_knows_it() {
    let fates: [fn(&mut World, usize); 3] = [
        |_, _| {},
        |world, host| world.gateways[host][0] = None,
        |world, host| world.start_gateway(host, 0),
    ];
    for fate in fates {
        let mut world = settled(3, 0);
        // The other gateway misses the commit, and so would vouch for the old disk.
        let mut paused = None;
        let (host, old) =
            commit_on_two(&mut world, |world, host| paused = world.gateways[host][1].take());
        world.kill(host);
        world.gateways[host][1] = paused;
        fate(&mut world, host);
        world.restart_from(host, old);
        waits_and_loses_nothing(world);
    }
}

/// So a gateway must not keep on its disk what it has witnessed, and a site that has lost its power
/// cannot vouch for itself.
#[test]
#[should_panic(expected = "replicas have diverged")]
fn gateways_that_went_back_with_the_disk_would_lose_a_commit() {
    let mut world = settled(3, 0);
    let gateways = world.gateways.clone();
    let (host, old) = commit_on_two(&mut world, |_, _| {});
    world.kill(host);
    world.run(100);
    world.gateways = gateways;
    world.restart_from(host, old);
    world.commit(3);
}

#[test]
fn gateways_on_the_replicas_own_machine_vouch_for_nothing() {
    let mut world = settled(3, 0);
    let (host, _) = commit_on_two(&mut world, |world, host| {
        world.host_with_gateways = Some(host);
        (0..GATEWAYS).for_each(|number| world.start_gateway(host, number));
    });
    world.start(host);
    waits_and_loses_nothing(world);
}

/// One seed gives one trace, so a second world has the very machine that a snapshot would have.
#[test]
fn a_machine_that_goes_back_while_its_replica_runs_loses_nothing() {
    for (is_leader, is_restarted) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, mut earlier) = (settled(3, 0), settled(3, 0));
        let leader = world.leader().unwrap();
        let [follower, other] = all_but(&world, leader)[..] else { unreachable!() };
        let (reverted, gone) = if is_leader { (leader, follower) } else { (follower, leader) };
        world.partition(&[other]);
        world.commit(2);
        world.partition(&[gone]);
        world.hosts[reverted] = std::mem::take(&mut earlier.hosts[reverted]);
        if is_restarted {
            world.restart_process(reverted);
        } else if is_leader {
            (7..10).for_each(|value| _ = world.act(leader, |leader| leader.propose(&value)));
        }
        waits_and_loses_nothing(world);
    }
}

#[test]
fn one_gateway_is_enough_for_work_to_go_on() {
    let mut world = settled(3, 0);
    let term = world.leaders.len();
    (0..3).for_each(|host| world.gateways[host][host % GATEWAYS] = None);
    world.commit(2);
    assert_eq!(world.leaders.len(), term);
}
