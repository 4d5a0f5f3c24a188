use rand::Rng;

use super::{
    all_but, settled,
    world::{FIRST_AT_THE_LAST_SITE, peer},
};

#[test]
fn a_dead_or_frozen_leader_is_replaced_within_a_second_and_a_half() {
    let took_ms = (0..100).map(|seed| {
        let mut world = settled(5, seed);
        world.run(seed * 3);
        let old = world.leader().unwrap();
        world.hosts[old].paused = true;
        let took_ms = world.until(|world| world.leader().is_some());
        world.commit(2);
        world.hosts[old].paused = false;
        world.until(|world| world.list(old) == Some(&[1, 2]));
        took_ms
    });
    let mut took_ms: Vec<u64> = took_ms.collect();
    took_ms.sort();
    println!("least {} ms, median {}, most {}", took_ms[0], took_ms[50], took_ms[99]);
    assert!(took_ms[99] < 1500);
}

#[test]
fn a_queue_between_voters_costs_no_election_and_one_elsewhere_delays_none() {
    const NO_VOTER: usize = 5;
    for seed in 0..20 {
        let mut world = settled(5, seed);
        let (leader, terms) = (world.leader().unwrap(), world.leaders.len());
        world.partition(&[leader]);
        // The queue is reported as it grows.
        for queue_ms in (0..2500).step_by(100) {
            world.report_queue((leader, all_but(&world, leader)[0]), queue_ms.min(1000));
            world.run(100);
        }
        world.cut.clear();
        world.commit(2);
        assert_eq!((world.leader(), world.leaders.len()), (Some(leader), terms), "seed {seed}");

        world.report_queue((leader, NO_VOTER), 1000);
        world.hosts[leader].paused = true;
        let took_ms = world.until(|world| world.leader().is_some());
        assert!(took_ms < 1500, "seed {seed}: {took_ms} ms");
    }
}

#[test]
fn a_far_leader_hands_over_to_a_well_connected_one() {
    let mut world = settled(5, 0);
    // Only the far replica can reach everyone, so it must lead.
    world.cut = (0..4).flat_map(|from| (0..4).map(move |to| (from, to))).collect();
    world.until(|world| world.leader() == Some(4));
    world.cut.clear();
    world.until(|world| world.leader().is_some_and(|leader| leader != 4));
}

#[test]
fn a_leader_in_the_minority_confirms_and_commits_nothing() {
    let mut world = settled(5, 0);
    let old = world.leader().unwrap();
    world.partition(&[old, all_but(&world, old)[0]]);
    let number = world.act(old, |leader| leader.confirm()).unwrap();
    world.act(old, |leader| leader.propose(&666)).unwrap();
    assert!(world.until(|world| world.process(old).leading().is_none()) < 3000);
    assert!(world.process(old).confirmed() < number);
    world.commit(2);
    world.cut.clear();
    world.until(|world| world.list(old) == Some(&[1, 2]));
}

#[test]
fn a_replica_that_returns_from_a_partition_or_a_restart_does_not_unseat_the_leader() {
    let mut world = settled(5, 0);
    let (terms, other) = (world.leaders.len(), all_but(&world, world.leader().unwrap())[0]);
    world.partition(&[other]);
    world.run(10_000);
    world.cut.clear();
    world.run(3000);
    world.start(other);
    world.commit(2);
    world.until(|world| world.list(other) == Some(&[1, 2]));
    assert_eq!(world.leaders.len(), terms);
}

#[test]
fn a_leader_whose_disk_hangs_gives_way() {
    let mut world = settled(5, 0);
    let old = world.leader().unwrap();
    world.hosts[old].disk_hangs = true;
    world.act(old, |leader| leader.propose(&2));
    world.until(|world| world.leader().is_some_and(|leader| leader != old));
    world.commit(3);
}

#[test]
fn a_replica_that_missed_the_compacted_log_gets_a_snapshot() {
    let mut world = settled(3, 0);
    let other = all_but(&world, world.leader().unwrap())[0];
    world.partition(&[other]);
    (2..40).for_each(|value| world.commit(value));
    let leader = world.leader().unwrap();
    assert!(world.hosts[leader].disk.as_ref().unwrap().log.entries.len() < 10);
    world.cut.clear();
    world.until(|world| world.list(other) == Some(&world.history));
}

#[test]
fn replicas_can_be_added_and_retired() {
    let mut world = settled(3, 0);
    world.start(3);
    world.until(|world| world.voting() == 4);
    let old = world.leader().unwrap();
    assert_eq!(world.act(old, |leader| leader.retire(peer(old))), None);
    world.until(|world| world.leader().is_some_and(|leader| leader != old));
    world.act(world.leader().unwrap(), |leader| leader.retire(peer(old))).unwrap();
    world.run(10_000);
    assert_eq!((world.voting(), world.list(old)), (3, None));
}

#[test]
fn a_site_with_a_majority_commits_nothing_alone() {
    let replicas = 2 * FIRST_AT_THE_LAST_SITE + 1;
    let mut world = settled(replicas, 0);
    let site: Vec<usize> = (FIRST_AT_THE_LAST_SITE..replicas).collect();
    world.partition(&site);
    for _ in 0..20 {
        world.run(500);
        site.iter().for_each(|&host| _ = world.act(host, |replica| replica.propose(&666)));
    }
    assert_eq!(world.history, [1]);
    world.cut.clear();
    world.commit(2);
}

#[test]
fn no_retirement_gives_a_site_a_majority() {
    let mut world = settled(2 * FIRST_AT_THE_LAST_SITE, 0);
    let leader = world.leader().unwrap();
    let mut retire = |hosts: [usize; 2]| {
        let host = hosts.into_iter().find(|&host| host != leader).unwrap();
        world.act(leader, |leader| leader.retire(peer(host)))
    };
    assert_eq!(retire([0, 1]), None);
    assert!(retire([FIRST_AT_THE_LAST_SITE, FIRST_AT_THE_LAST_SITE + 1]).is_some());
}

#[test]
fn a_lone_replica_works() {
    let mut world = settled(1, 0);
    world.start(0);
    world.commit(2);
    assert_eq!(world.history, [1, 2]);
}

#[test]
fn starved_replicas_keep_their_leader() {
    let leaderless = (0..20).map(|seed| {
        let mut world = settled(3, seed);
        let mut leaderless = 0;
        // For a minute, each runs for moments between stalls of up to a second.
        let mut wakes_ms = [0; 3];
        for now_ms in (0..60_000).step_by(50) {
            for (host, wakes_ms) in world.hosts.iter_mut().zip(&mut wakes_ms) {
                host.paused = now_ms < *wakes_ms;
                if !host.paused {
                    *wakes_ms = now_ms + world.random.random_range(0..1000);
                }
            }
            world.run(50);
            leaderless += usize::from((0..3).all(|host| world.process(host).leading().is_none()));
        }
        leaderless
    });
    let percent = leaderless.sum::<usize>() as f64 / (20.0 * 1200.0) * 100.0;
    println!("no leader for {percent:.1}% of the time");
    assert!(percent < 5.0);
}
