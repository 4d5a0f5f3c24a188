//! Admits chunks to a site's nodes only as fast as their inputs arrive there.
//!
//! Thousands of nodes that all ask one slow source at once are served no sooner. But they time out,
//! ask again, and look so late that their chunks are repeated.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use gridspan_catalog::tuning::{LEAST_LOADS, LOADING_BACKLOG};
use gridspan_model::{Chunk, JobId, NodeId, Time};

/// A node makes only a few loads at once. So one large node with a slow mount holds up no other.
const COUNTED_FOR_A_NODE: usize = 4;

/// The chunks that have been dispatched, and that their nodes do not have yet.
#[derive(Default)]
pub struct Loads {
    by_node: BTreeMap<NodeId, BTreeSet<(JobId, Chunk)>>,
    /// How many of them count.
    under_way: usize,
    /// When the latest loads were completed, the oldest first.
    completed: VecDeque<Time>,
}

impl Loads {
    /// Whether one more chunk may be dispatched.
    pub fn have_room(&self, now: Time) -> bool {
        let old = || self.completed.partition_point(|&at| now - at > LOADING_BACKLOG);
        self.under_way < LEAST_LOADS || self.under_way < self.completed.len() - old()
    }

    pub fn begin(&mut self, node: NodeId, job: JobId, chunk: Chunk) {
        let chunks = self.by_node.entry(node).or_default();
        self.under_way +=
            usize::from(chunks.insert((job, chunk)) && chunks.len() <= COUNTED_FOR_A_NODE);
    }

    pub fn complete(&mut self, now: Time, node: NodeId, job: JobId, chunk: Chunk) {
        self.end(node, job, chunk);
        while self.completed.pop_front_if(|at| now - *at > LOADING_BACKLOG).is_some() {}
        self.completed.push_back(now);
    }

    /// The chunk is not on its way to the node, whether or not it has arrived.
    pub(super) fn end(&mut self, node: NodeId, job: JobId, chunk: Chunk) {
        let Some(chunks) = self.by_node.get_mut(&node) else { return };
        self.under_way -=
            usize::from(chunks.remove(&(job, chunk)) && chunks.len() < COUNTED_FOR_A_NODE);
        if chunks.is_empty() {
            self.by_node.remove(&node);
        }
    }

    /// The node has gone, or is to forget these jobs.
    pub(super) fn forget(&mut self, node: NodeId, has_ended: impl Fn(JobId) -> bool) {
        let Some(chunks) = self.by_node.get(&node) else { return };
        for (job, chunk) in chunks.clone().into_iter().filter(|&(job, _)| has_ended(job)) {
            self.end(node, job, chunk);
        }
    }
}
