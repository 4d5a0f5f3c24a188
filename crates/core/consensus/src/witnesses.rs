//! Those who show that a replica's machine has not gone back to a snapshot.
//!
//! A mark in the machine's memory shows that the disk is the one that the last process left. But a
//! snapshot with memory takes both back, and the clock too, so nothing on the machine can tell. Other
//! replicas can. A start from a mark first asks them whether they know of a later start. It then takes
//! a new incarnation, and has them write that down before it takes part in Raft.
//!
//! Both steps need a majority of the other voters, or half of them with the one that the disk names as
//! its tie-breaker. Two starts from one disk therefore have a witness in common, who sends the second
//! to a full recovery. A running replica keeps a tie-breaker with which it is in touch, so one of
//! three can still restart while another is gone.

use std::collections::BTreeSet;

use gridspan_model::Peer;

use crate::durable::Durable;

/// The other voters, as one state of a replica's disk has them.
pub struct Witnesses {
    all: BTreeSet<Peer>,
    tie_breaker: Option<Peer>,
}

impl Witnesses {
    pub fn of(durable: &Durable, me: Peer) -> Self {
        let members = durable.memberships().pop().expect("there is always one");
        let all = BTreeSet::from_iter(members.voting_peers().filter(|&peer| peer != me));
        let chosen = durable.header.tie_breaker.filter(|peer| all.contains(peer));
        Self { tie_breaker: chosen.or(all.first().copied()), all }
    }

    pub fn are_enough(&self, has_answered: impl Fn(Peer) -> bool) -> bool {
        let answers = self.all.iter().filter(|&&peer| has_answered(peer)).count();
        2 * answers + usize::from(self.tie_breaker.is_none_or(has_answered)) > self.all.len()
    }

    pub fn all(&self) -> &BTreeSet<Peer> {
        &self.all
    }
}
