//! Which start of each replica is its latest.
//!
//! A replica may acknowledge an entry, lose it with its disk, and recover from peers that have not
//! received it yet. The acknowledgement must then stop counting, or the entry commits with one copy
//! too few. The same goes for a vote. So each start is a new incarnation, the peers that answer a
//! recovery write it down, and every message carries all the incarnations that its sender knows.
//! Any majority that would count the old incarnation's acknowledgement includes such a peer. Either
//! that peer acknowledged before it answered, and the recovery saw the entry; or afterwards, and
//! its message cancels the old acknowledgement.
//!
//! These are the crash vectors of Michael, Ports, Sharma and Szekeres (DISC 2017).

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::members::Identity;

/// In seconds since 1970: later than any clock, and far less than a nonce.
const END_OF_TIME: u64 = 1 << 33;

/// One start of a replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    count: u64,
    /// An old disk repeats a count, so this is what shows an answer to be fresh.
    nonce: u64,
}

/// The latest known incarnation of each identity that has ever restarted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Incarnations(BTreeMap<Identity, Incarnation>);

impl Incarnations {
    pub fn of(&self, identity: Identity) -> Incarnation {
        self.0.get(&identity).copied().unwrap_or_default()
    }

    /// Changes with every restart, also with one from an old disk, which repeats a count.
    pub fn fingerprint(&self) -> u64 {
        self.0.values().fold(0, |sum, it| sum.wrapping_add(it.count).wrapping_add(it.nonce))
    }

    pub fn begin(&mut self, identity: Identity, nonce: u64) {
        let count = self.of(identity).count.saturating_add(1);
        self.0.insert(identity, Incarnation { count, nonce });
    }

    /// For a start from the very disk that the last process left. It ranks below any start that has
    /// recovered since, from another copy of that disk, so that the others send it back to recovery.
    /// It also ranks below an earlier start from this state, to which the machine has then gone back.
    pub fn resume(&mut self, identity: Identity, wall_clock: Duration) {
        let step = END_OF_TIME.saturating_sub(wall_clock.as_secs()).max(1);
        let incarnation = self.0.entry(identity).or_default();
        incarnation.nonce = incarnation.nonce.saturating_add(step);
    }

    /// Returns those who turn out to have restarted.
    pub fn merge(&mut self, other: &Self) -> Vec<Identity> {
        let newer =
            other.0.iter().filter(|&(&identity, &incarnation)| incarnation > self.of(identity));
        let restarted: Vec<Identity> = newer.map(|(&identity, _)| identity).collect();
        self.0.extend(restarted.iter().map(|&identity| (identity, other.of(identity))));
        restarted
    }
}
