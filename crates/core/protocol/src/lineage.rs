//! Lets gateways tell whether the replicas' log has gone back in time, as it does when all the disks
//! that had an entry are restored from backups. The replicas cannot tell that themselves.

use std::collections::VecDeque;

use gridspan_model::Peer;
use serde::{Deserialize, Serialize};

/// A gateway that has missed more elections than this cannot tell, and takes the replicas' word.
const MOST_TENURES: usize = 256;

/// A directive has so many, which spares a gateway a question after an election.
const TENURES_IN_A_DIRECTIVE: usize = 3;

/// One committed state of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// One scheduler's time in office, by the first job number that it could give out. Those come
    /// from its clock, so a log that has gone back does not repeat them.
    pub tenure: u64,
    /// How many commands had been applied in that tenure.
    pub commands: u64,
}

/// The states through which a log has passed. It is part of the catalog.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    /// Where each of the latest tenures has ended, or stands.
    tenures: VecDeque<Position>,
    /// Nothing is claimed of earlier tenures.
    excused_before: u64,
    /// It stands until an operator accepts it.
    rollback: Option<Rollback>,
}

/// A gateway has seen a state that the log has lost.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rollback {
    pub witness: Peer,
    pub seen: Position,
}

/// A gateway does not obey a directive, since that does not show the state which it has last seen.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Doubt {
    pub seen: Position,
    /// The last directive that it has obeyed.
    pub obeyed: Serial,
}

/// The scheduler's answer to a [`Doubt`]: the log has that state, or is excused for lacking it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Assurance {
    pub doubt: Doubt,
    pub now: Position,
    /// If it is excused: the scheduler's term, which may be lower than one that the gateway has obeyed.
    pub term: Option<u64>,
}

impl Position {
    pub fn includes(self, other: Self) -> bool {
        self.tenure == other.tenure && self.commands >= other.commands
    }
}

impl Lineage {
    pub fn count_command(&mut self) {
        self.tenures.back_mut().into_iter().for_each(|present| present.commands += 1);
    }

    /// A log's first tenure excuses all before it, which were those of another log.
    pub fn begin_tenure(&mut self, tenure: u64) {
        self.tenures.push_back(Position { tenure, commands: 0 });
        if self.tenures.len() > MOST_TENURES {
            self.tenures.pop_front();
        }
        self.excused_before = self.excused_before.max(self.tenures[0].tenure);
    }

    /// `None` before the first tenure.
    pub fn position(&self) -> Option<Position> {
        self.tenures.back().copied()
    }

    /// What a directive carries.
    pub fn latest(&self) -> Vec<Position> {
        let older = self.tenures.len().saturating_sub(TENURES_IN_A_DIRECTIVE);
        self.tenures.range(older..).copied().collect()
    }

    pub fn includes(&self, seen: Position) -> bool {
        self.tenures.iter().any(|position| position.includes(seen))
    }

    pub fn excuses(&self, seen: Position) -> bool {
        seen.tenure < self.excused_before
    }

    pub fn rollback(&self) -> Option<Rollback> {
        self.rollback
    }

    pub fn note_rollback(&mut self, rollback: Rollback) {
        if !self.excuses(rollback.seen) {
            self.rollback.get_or_insert(rollback);
        }
    }

    /// Excuses all that any gateway may have seen before the present tenure. False if no rollback stood.
    pub fn accept_rollback(&mut self) -> bool {
        let Some(Rollback { seen, .. }) = self.rollback.take() else { return false };
        let present = self.position().map_or(0, |position| position.tenure);
        self.excused_before = self.excused_before.max(present).max(seen.tenure.saturating_add(1));
        true
    }
}

impl Rollback {
    /// What everybody is told who asks the replicas for anything.
    pub fn explanation(&self) -> String {
        format!(
            "the replicas have gone back in time: {} has seen a later state than any of them has, \
             so jobs and results may be lost. An operator must restore later disks, or go on from \
             these with `gridspan accept-rollback` in the authority's home",
            self.witness
        )
    }
}

/// A directive's sequence number: the scheduler's Raft term, then a count within that term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial {
    pub term: u64,
    pub count: u64,
}
