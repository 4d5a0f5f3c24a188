//! Which replicas hold the blobs that the log names, or is about to.
//!
//! [`is_saved`] is the one rule. Before the leader writes an entry that names blobs, it holds a
//! [roll call](roll_call) of them. Whether a replica has recovered follows from its [`Report`]s.
//! Before an operator gives up a disk, the command takes a [tally] of the replicas.

pub mod roll_call;
pub mod tally;

use std::collections::{BTreeMap, BTreeSet};

use gridspan_consensus::Index;
use gridspan_model::Peer;
use serde::{Deserialize, Serialize};

/// Promise 1: whether the `holders` are a majority of all the `voters`, at two sites or more.
pub fn is_saved(holders: impl IntoIterator<Item = Peer>, voters: &[Peer]) -> bool {
    let holders = BTreeSet::from_iter(holders.into_iter().filter(|it| voters.contains(it)));
    holders.len() > voters.len() / 2 && are_at_two_sites(holders)
}

pub fn are_at_two_sites(peers: impl IntoIterator<Item = Peer>) -> bool {
    let mut sites = peers.into_iter().map(|peer| peer.site);
    sites.next().is_some_and(|first| sites.any(|site| site != first))
}

/// What a replica tells the leader of its blob store.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The restarts that it knows of. These tell its reports from those of its earlier processes.
    pub restarts: u64,
    /// It has verified every blob that the log had named by this entry, and the work of every job
    /// that had stopped, but for what is lost.
    pub stored_through: Index,
    /// Of the named blobs that it has yet to copy or to verify.
    pub lacking_bytes: u64,
    /// How many named blobs no replica has.
    pub lost_blobs: u64,
}

/// Changes when a replica may have lost its disk, or the majority is another. What the replicas have
/// said of their copies before then no longer counts.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Epoch {
    /// By this entry of the log, the voters were as they are now.
    pub voters_since: Index,
    pub restarts: u64,
    pub leader: Option<Peer>,
}

/// What the replicas have reported in the present epoch.
#[derive(Default)]
pub struct Copies {
    epoch: Epoch,
    /// The log's last entry when the epoch began. Later ones do not count on an earlier disk.
    owed_through: Index,
    reports: BTreeMap<Peer, Report>,
}

impl Copies {
    /// Returns whether the epoch is new.
    pub fn follow(&mut self, epoch: Epoch, last_entry: Index) -> bool {
        let is_new = epoch != self.epoch;
        if is_new {
            *self = Self { epoch, owed_through: last_entry, reports: BTreeMap::new() };
        }
        // A follower's last entries may have been replaced by fewer.
        self.owed_through = self.owed_through.min(last_entry);
        is_new
    }

    pub fn record(&mut self, replica: Peer, report: Report) {
        if report.restarts == self.epoch.restarts {
            self.reports.insert(replica, report);
        }
    }

    pub fn report_of(&self, replica: Peer) -> Report {
        self.reports.get(&replica).copied().unwrap_or_default()
    }

    /// Whether it has all that it owes. Until then no other replica's disk can be spared.
    pub fn has_recovered(&self, replica: Peer) -> bool {
        self.reports.get(&replica).is_some_and(|it| it.stored_through >= self.owed_through)
    }
}

/// What the other replicas have of a blob that is missing here.
#[derive(Clone, Copy, PartialEq)]
pub enum Prospect {
    /// It is at two sites.
    Safe,
    /// It is at one.
    AtRisk,
    /// None that has answered has it.
    Unseen,
    /// All have answered, and none has it.
    Lost,
}
