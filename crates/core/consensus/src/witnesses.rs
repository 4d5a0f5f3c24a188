//! Those who show that a replica's machine has not gone back to a snapshot.
//!
//! A mark in the machine's memory shows that the disk is the one that the last process left. But a
//! snapshot with memory takes both back, and the clock too, so nothing on the machine can tell. Other
//! replicas can. A start from a mark first asks them whether they know of a later start. It then takes
//! a new incarnation, and has them write that down before it takes part in Raft.
//!
//! Both steps need a majority of the other voters, or half of them with the one that the disk names as
//! its tie-breaker. Two starts from one disk therefore have a witness in common, who sends the second
//! to a full recovery. A replica names one once it is in touch with no majority of the others.
//!
//! While it names none, it cannot know who will be gone, so any half will do, and time breaks the tie.
//! One of the half must find its [reading](crate::clocks) in the mark still fresh, and the start then
//! waits until all the mark's readings are stale. So a second start from that mark needs a majority.

use std::collections::{BTreeMap, BTreeSet};

use gridspan_model::Peer;

use crate::{durable::Durable, members::Identity};

/// The tie-breaker that a disk should name, given the other voters and whether each is in touch.
pub fn tie_breaker(named: Option<Peer>, others: &BTreeMap<Peer, bool>) -> Option<Peer> {
    let in_touch = Vec::from_iter(others.keys().copied().filter(|peer| others[peer]));
    if 2 * in_touch.len() > others.len() {
        return None;
    }
    named.filter(|peer| in_touch.contains(peer)).or(in_touch.first().copied()).or(named)
}

/// The replicas that have answered, and as whom.
pub type Heard = BTreeSet<(Peer, Identity)>;

/// The other voters, as one state of a replica's disk has them.
pub struct Witnesses {
    all: BTreeMap<Peer, Identity>,
    tie_breaker: Option<Peer>,
}

impl Witnesses {
    pub fn of(durable: &Durable, me: Peer) -> Self {
        let members = durable.memberships().pop().expect("there is always one");
        let voters = members.voters().filter_map(|voter| Some((members.peer_of(voter)?, voter)));
        let all = BTreeMap::from_iter(voters.filter(|&(peer, _)| peer != me));
        Self { tie_breaker: durable.header.tie_breaker.filter(|peer| all.contains_key(peer)), all }
    }

    /// One that answers under a new identity has lost its disk, and what it had witnessed. It only
    /// shows that there is no use in waiting for it.
    pub fn are_enough(&self, heard: &Heard, does_time_tell: bool) -> bool {
        let remembers = |peer| heard.contains(&(peer, self.all[&peer]));
        let answers = self.peers().filter(|&peer| remembers(peer)).count();
        2 * answers + usize::from(self.tie_breaker.map_or(does_time_tell, remembers))
            > self.all.len()
            || self.silent(heard).next().is_none()
    }

    pub fn silent(&self, heard: &Heard) -> impl Iterator<Item = Peer> {
        self.peers().filter(|&peer| heard.iter().all(|&(other, _)| other != peer))
    }

    pub fn peers(&self) -> impl Iterator<Item = Peer> {
        self.all.keys().copied()
    }
}
