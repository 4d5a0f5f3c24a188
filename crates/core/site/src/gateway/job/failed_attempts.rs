//! Counts a job's failed attempts at one site, so that the scheduler can stop a kernel that has a bug.

use std::{collections::BTreeSet, time::Duration};

use gridspan_catalog::tuning::{ABSENCE, SLICE};
use gridspan_model::{Chunk, ChunkSet, NodeId, Time};
use gridspan_protocol::message::{FailedAttempts, FailedRound};

/// The attempts that have failed since this gateway began to lead.
#[derive(Default)]
pub struct FailureTally {
    count: u64,
    first: Option<String>,
    latest_at: Time,
    /// With `nodes` and `longest`: of the first failures that were the kernel's own.
    chunks: ChunkSet,
    nodes: BTreeSet<NodeId>,
    longest: Duration,
}

impl FailureTally {
    /// `text` says which chunk has failed, where and why.
    pub fn count(&mut self, now: Time, text: &str) {
        self.count += 1;
        self.first.get_or_insert_with(|| text.into());
        self.latest_at = now;
    }

    pub fn add_to_first_round(&mut self, chunk: Chunk, node: NodeId, took: Duration) {
        if self.chunks.ranges().count() < SLICE {
            self.chunks.insert(chunk..chunk + 1);
            self.nodes.insert(node);
            self.longest = self.longest.max(took);
        }
    }

    /// The first failure is long, and the scheduler remembers it, so it is sent only while others are fresh.
    pub fn report(&self, now: Time, has_nothing_succeeded: bool) -> FailedAttempts {
        let round = || FailedRound {
            chunks: self.chunks.clone(),
            nodes: self.nodes.len() as u64,
            longest: self.longest,
        };
        let is_fresh = has_nothing_succeeded || now - self.latest_at < ABSENCE;
        FailedAttempts {
            count: self.count,
            first: self.first.as_ref().filter(|_| is_fresh).cloned(),
            first_round: (has_nothing_succeeded && !self.chunks.is_empty()).then(round),
        }
    }
}
