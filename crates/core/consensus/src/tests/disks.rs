use gridspan_model::Time;
use raft::eraftpb::{Message, MessageType};

use super::{
    all_but, settled,
    world::{World, peer},
};
use crate::{
    Durable, Envelope, Event,
    message::{Body, RaftMessage},
};

/// Commits 2 on a bare majority, rolls one of those back, and leaves it with the two that never saw
/// the value: a majority that knows nothing of it. Returns the world and that replica.
fn forgetful_majority(trust_disk: bool) -> (World, usize) {
    let mut world = settled(5, 0);
    let leader = world.leader().unwrap();
    let [intact, forgetful, ..] = all_but(&world, leader)[..] else { unreachable!() };
    let old = world.hosts[forgetful].disk.clone();
    world.partition(&[leader, intact, forgetful]);
    world.commit(2);
    world.partition(&[leader, intact]);
    world.hosts[forgetful].disk = old;
    world.start_with(forgetful, trust_disk);
    world.run(10_000);
    (world, forgetful)
}

/// Each start from one backup has the same count.
#[test]
fn the_leader_notices_every_restart_from_the_same_backup() {
    let mut world = settled(3, 0);
    let leader = world.leader().unwrap();
    let restored = all_but(&world, leader)[0];
    let backup = world.hosts[restored].disk.clone();
    for _ in 0..8 {
        let before = world.process(leader).restarts();
        world.restart_from(restored, backup.clone());
        world.until(|world| world.list(restored).is_some());
        assert_ne!(world.process(leader).restarts(), before);
    }
}

#[test]
fn a_rolled_back_replica_waits_and_says_why() {
    let (mut world, forgetful) = forgetful_majority(false);
    assert_eq!(world.leader(), None);
    let why = world.process(forgetful).why_waiting().unwrap();
    assert!(why.contains("its disk may be old") && why.contains("1 more of"), "{why}");
    world.cut.clear();
    world.commit(3);
    world.until(|world| world.list(forgetful) == Some(&[1, 2, 3]));
}

#[test]
#[should_panic(expected = "replicas have diverged")]
fn a_rolled_back_replica_that_voted_would_lose_a_commit() {
    forgetful_majority(true).0.commit(3);
}

#[test]
fn an_acknowledgement_from_before_a_rollback_stops_counting() {
    let mut world = settled(5, 0);
    let leader = world.leader().unwrap();
    let [forgetful, slow, third, fourth] = all_but(&world, leader)[..] else { unreachable!() };
    let old = world.hosts[forgetful].disk.clone();
    world.held = [(leader, slow)].into();
    world.cut =
        [third, fourth].iter().flat_map(|&other| [(leader, other), (other, leader)]).collect();
    world.cut.insert((slow, leader));
    world.act(leader, |leader| leader.propose(&2));
    world.run(60);
    // It recovers from the three that lack the entry, unknown to the leader.
    world.cut.extend([(leader, forgetful), (forgetful, leader)]);
    world.restart_from(forgetful, old);
    world.run(250);
    assert!(!world.process(forgetful).why_waiting().unwrap().contains("restarted"));
    world.held.clear();
    world.cut.remove(&(slow, leader));
    world.run(100);
    assert_eq!(
        world.hosts[slow].disk.as_ref().unwrap().end(),
        world.hosts[leader].disk.as_ref().unwrap().end()
    );
    assert_eq!(world.history, [1], "two copies are not a majority");
}

#[test]
fn a_replica_that_has_forgotten_its_vote_does_not_cast_another() {
    let mut world = settled(5, 0);
    let leader = world.leader().unwrap();
    let [forgetful, rival, ..] = all_but(&world, leader)[..] else { unreachable!() };
    let term = world.process(leader).leading().unwrap();
    world.kill(leader);
    world.restart_from(forgetful, Durable::found(peer(forgetful), (0..5).map(peer)));
    world.until(|world| world.process(forgetful).applied() > 1);

    // A late request from one who lost that term's election, with a log that is good enough.
    let disk = |world: &World, host: usize| world.hosts[host].disk.clone().unwrap();
    let (to, from) = (disk(&world, forgetful).identity.0, disk(&world, rival));
    let (msg_type, (log_term, index)) = (MessageType::MsgRequestVote, from.end());
    let request = Message { msg_type, to, term, log_term, index, ..Message::default() };
    let body = Body::Raft(Box::new(RaftMessage::from_raft(request)));
    let envelope = Envelope { from: from.identity, incarnations: from.header.incarnations, body };
    let now = Time(std::time::Duration::from_millis(world.now_ms));
    world.act(forgetful, |it| it.handle(now, Event::Message { from: peer(rival), envelope }));
    world.run(15);
    let header = disk(&world, forgetful).header;
    assert_eq!(header.term, term);
    assert_ne!(header.vote, Some(from.identity));
}

#[test]
fn two_old_disks_wait_for_the_only_sound_copy() {
    let mut world = settled(5, 0);
    let leader = world.leader().unwrap();
    let [first, second, ..] = all_but(&world, leader)[..] else { unreachable!() };
    let backups = [first, second].map(|host| (host, world.hosts[host].disk.clone()));
    world.partition(&[leader, first, second]);
    world.commit(2);
    world.partition(&[leader]);
    backups.into_iter().for_each(|(host, old)| world.restart_from(host, old));
    world.run(30_000);
    assert_eq!(world.leader(), None);
    let why = world.process(first).why_waiting().unwrap();
    assert!(why.contains(&format!("1 more of {}", peer(leader))), "{why}");
    world.cut.clear();
    world.commit(3);
    world.until(|world| (0..5).all(|host| world.list(host) == Some(&[1, 2, 3])));
}

#[test]
fn two_of_three_go_on_after_a_restart_of_their_processes() {
    for is_emptied in [false, true] {
        let mut world = settled(3, 0);
        world.kill(2);
        (0..2).for_each(|host| world.restart_process(host));
        if is_emptied {
            world.restart_from(2, None);
        }
        world.commit(2);
        assert_eq!(world.history, [1, 2]);
    }
}

#[test]
fn replicas_that_were_given_up_join_a_refounded_log_although_their_disks_are_current() {
    let mut world = settled(3, 0);
    world.kill(0);
    world.hosts[0].disk.as_mut().unwrap().refound(peer(0), &7u64);
    (1..3).for_each(|host| world.hosts[host].paused = true);
    world.start(0);
    world.commit(2);
    (1..3).for_each(|host| world.restart_process(host));
    world.until(|world| (0..3).all(|host| world.list(host) == Some(&[1, 7, 2])));
}

/// The replica has run on another host since, from a copy of the disk.
#[test]
fn a_mark_that_was_left_on_an_earlier_host_loses_nothing() {
    let mut world = settled(3, 0);
    let leader = world.leader().unwrap();
    let [moved, other] = all_but(&world, leader)[..] else { unreachable!() };
    let left = world.hosts[moved].disk.clone();
    world.start(moved);
    world.until(|world| world.list(moved).is_some());
    world.partition(&[other]);
    world.commit(2);
    world.partition(&[leader]);
    (world.hosts[moved].disk, world.hosts[moved].mark) = (left.clone(), left);
    world.restart_process(moved);
    world.run(30_000);
    assert_eq!(world.leader(), None);
    world.cut.clear();
    world.commit(3);
    assert_eq!(world.history, [1, 2, 3]);
}

#[test]
fn a_machine_that_goes_back_with_its_mark_to_before_a_known_start_loses_nothing() {
    let mut world = settled(3, 0);
    let leader = world.leader().unwrap();
    let [reverted, other] = all_but(&world, leader)[..] else { unreachable!() };
    let snapshot = (world.hosts[reverted].disk.clone(), world.hosts[reverted].mark.clone());
    world.restart_process(reverted);
    world.run(5000);
    world.partition(&[other]);
    world.commit(2);
    world.partition(&[leader]);
    (world.hosts[reverted].disk, world.hosts[reverted].mark) = snapshot;
    world.restart_process(reverted);
    world.run(30_000);
    assert_eq!(world.leader(), None);
    world.cut.clear();
    world.commit(3);
    assert_eq!(world.history, [1, 2, 3]);
}

#[test]
fn a_recovery_that_is_interrupted_begins_again() {
    let (mut world, forgetful) = forgetful_majority(false);
    let restarted = (0..5).find(|&it| it != forgetful && !world.cut.contains(&(it, forgetful)));
    world.restart_process(restarted.unwrap());
    world.run(1000);
    world.restart_process(forgetful);
    world.run(10_000);
    assert_eq!(world.leader(), None);
}

#[test]
fn all_machines_restart_together_with_one_disk_old_and_wait_for_the_last() {
    for (forgetful, late) in (0..5).flat_map(|a| (0..5).map(move |b| (a, b))) {
        let mut world = settled(5, 0);
        let old = world.hosts[forgetful].disk.clone();
        world.commit(2);
        world.hosts[forgetful].disk = old;
        (0..5).for_each(|host| world.start(host));
        world.kill(late);
        world.run(5000);
        assert_eq!(world.leader(), None);
        world.start(late);
        world.commit(3);
        assert_eq!(world.history, [1, 2, 3]);
    }
}

#[test]
fn all_restart_together_with_one_disk_old_and_one_site_gone() {
    for (forgetful, gone) in (0..5).flat_map(|a| (0..5).map(move |b| (a, b))) {
        let mut world = settled(5, 0);
        let old = world.hosts[forgetful].disk.clone();
        world.commit(2);
        world.hosts[forgetful].disk = old;
        (0..5).for_each(|host| world.restart_process(host));
        world.kill(gone);
        world.commit(3);
        assert_eq!(world.history, [1, 2, 3]);
    }
}

#[test]
fn an_empty_disk_rejoins_under_a_new_identity() {
    for replicas in [3, 5] {
        let mut world = settled(replicas, 0);
        let leader = world.leader().unwrap();
        let before = world.hosts[leader].disk.clone().unwrap();
        world.restart_from(leader, None);
        world.until(|world| world.voting() == replicas && world.list(leader) == Some(&[1]));
        assert_ne!(world.hosts[leader].disk.as_ref().unwrap().identity, before.identity);

        // The disk that it had lost turns up again, with an identity that has been removed.
        world.commit(2);
        world.restart_from(leader, Some(before));
        world.until(|world| world.voting() == replicas && world.list(leader) == Some(&[1, 2]));
    }
}

#[test]
fn empty_disks_never_found_a_cluster() {
    let mut world = settled(5, 0);
    (0..3).for_each(|host| world.restart_from(host, None));
    world.run(30_000);
    assert_eq!(world.leader(), None);
    assert!(world.process(0).why_waiting().unwrap().contains("empty"));
}

#[test]
fn an_operator_can_vouch_for_the_three_disks_that_are_left() {
    let mut world = settled(5, 0);
    (0..2).for_each(|host| world.kill(host));
    (2..5).for_each(|host| world.start(host));
    world.run(30_000);
    assert_eq!(world.leader(), None);
    (2..5).for_each(|host| world.start_with(host, true));
    world.commit(2);
    (0..2).for_each(|host| world.restart_from(host, None));
    world.until(|world| world.voting() == 5);
    assert_eq!(world.history, [1, 2]);
}

#[test]
fn an_operator_can_found_anew_on_one_survivor() {
    let mut world = settled(5, 0);
    (0..5).for_each(|host| world.kill(host));
    world.hosts[3].disk.as_mut().unwrap().refound(peer(3), &7u64);
    (3..5).for_each(|host| world.start(host));
    (0..3).for_each(|host| world.restart_from(host, None));
    world.until(|world| world.voting() == 5);
    world.commit(2);
    assert_eq!(world.history, [1, 7, 2]);
}

#[test]
fn a_power_cut_that_damages_one_log_of_three_needs_no_operator() {
    for damaged in 0..3 {
        let mut world = settled(3, 0);
        (0..3).for_each(|host| world.start(host));
        world.restart_damaged(damaged);
        world.commit(2);
        world.until(|world| world.voting() == 3 && world.list(damaged) == Some(&[1, 2]));
    }
}

#[test]
fn a_damaged_log_shows_that_another_disk_is_old() {
    let mut world = settled(3, 0);
    let leader = world.leader().unwrap();
    let [forgetful, other] = all_but(&world, leader)[..] else { unreachable!() };
    let old = world.hosts[forgetful].disk.clone();
    world.partition(&[other]);
    world.commit(2);
    world.restart_damaged(leader);
    world.restart_from(forgetful, old);
    world.start(other);
    world.cut.clear();
    world.run(60_000);
    assert_eq!(world.leader(), None);
}

#[test]
fn two_of_three_that_have_gone_back_wait_for_the_third_and_lose_nothing() {
    for sound in 0..3 {
        let mut world = settled(3, 0);
        let forgetful = all_but(&world, sound);
        let backups = Vec::from_iter(forgetful.iter().map(|&host| world.hosts[host].disk.clone()));
        world.commit(2);
        world.partition(&[sound]);
        forgetful.iter().zip(backups).for_each(|(&host, old)| world.restart_from(host, old));
        world.run(60_000);
        assert_eq!(world.leader(), None);
        world.cut.clear();
        world.commit(3);
        world.until(|world| (0..3).all(|host| world.list(host) == Some(&[1, 2, 3])));
    }
}
