//! Tells a bad chunk from a bad node.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridspan_model::{Chunk, ChunkSet, NodeId, Time};

use crate::message::{FATAL_NODES, GivenUp};

/// A site with fewer nodes than `FATAL_NODES` tries a chunk this often, and then gives it up.
const ATTEMPTS: usize = 3;
/// A node is set aside when this many chunks in a row that it failed have succeeded elsewhere.
const STRIKES: u32 = 3;
/// For how long. It may have been mended, or be the last one left.
const ASIDE: Duration = Duration::from_secs(300);
/// For how long a node with trouble of its own, such as a full disk, is left alone.
const REST: Duration = Duration::from_secs(3);
/// Each carries a kernel's standard error, so a report names no more than this many chunks.
const MOST_REPORTED: usize = 8;

#[derive(Default)]
pub struct Retries {
    /// Until the chunk succeeds. One that leaves for another site may come back.
    failures: BTreeMap<Chunk, Failures>,
    /// Nodes whose last chunk succeeded.
    proven: BTreeSet<NodeId>,
    strikes: BTreeMap<NodeId, u32>,
    resting_until: BTreeMap<NodeId, Time>,
}

#[derive(Default)]
struct Failures {
    nodes: Vec<NodeId>,
    /// Where and why.
    last: String,
    /// The chunk is no longer this site's to compute.
    has_left: bool,
    /// No other node here could try it.
    on_all: bool,
}

impl Failures {
    fn distinct(&self) -> u64 {
        self.nodes.iter().collect::<BTreeSet<_>>().len() as u64
    }
}

impl Retries {
    pub fn has_failed(&self, chunk: Chunk) -> bool {
        self.failures.contains_key(&chunk)
    }

    pub fn is_resting(&self, now: Time, node: NodeId) -> bool {
        self.resting_until.get(&node).is_some_and(|&until| now < until)
    }

    /// A bad node fails fast and is always free, so left alone it would take every chunk, and a bad
    /// host would use up a chunk's attempts. So a node with a failure unexplained gets no new chunk,
    /// and a failed chunk goes to a proven node if there is one, or may soon be (`trying_new`).
    pub fn allows(&self, node: NodeId, chunk: Chunk, trying_new: impl Fn() -> bool) -> bool {
        let proven = self.proven.contains(&node);
        let Some(failed) = self.failures.get(&chunk) else {
            return proven || self.suspects().all(|suspect| suspect != node);
        };
        if failed.nodes.contains(&node) {
            return failed.on_all && failed.nodes.len() < ATTEMPTS;
        }
        proven || (self.proven.iter().all(|other| failed.nodes.contains(other)) && !trying_new())
    }

    /// The nodes with a failure unexplained. One may be named more than once.
    pub fn suspects(&self) -> impl Iterator<Item = NodeId> {
        let failed = self.failures.values().filter(|f| !f.has_left).flat_map(|f| &f.nodes);
        failed.copied().filter(|node| !self.proven.contains(node))
    }

    /// Whether that fails the job.
    pub fn fail(&mut self, node: NodeId, chunk: Chunk, where_and_why: String) -> bool {
        self.proven.remove(&node);
        let failed = self.failures.entry(chunk).or_default();
        failed.nodes.push(node);
        failed.last = where_and_why;
        failed.distinct() >= FATAL_NODES
    }

    pub fn given_up(&self) -> BTreeMap<Chunk, GivenUp> {
        let spent = self.failures.iter().filter(|(_, f)| f.on_all && f.nodes.len() >= ATTEMPTS);
        let describe = |f: &Failures| GivenUp { nodes: f.distinct(), last: f.last.clone() };
        spent.take(MOST_REPORTED).map(|(&chunk, failed)| (chunk, describe(failed))).collect()
    }

    /// Returns the nodes that are now set aside.
    pub fn succeed(&mut self, now: Time, node: NodeId, chunk: Chunk) -> Vec<NodeId> {
        self.proven.insert(node);
        self.strikes.remove(&node);
        let mut culprits = self.failures.remove(&chunk).unwrap_or_default().nodes;
        culprits.retain(|&culprit| {
            let strikes = self.strikes.entry(culprit).or_default();
            *strikes += u32::from(!self.proven.contains(&culprit));
            *strikes >= STRIKES
        });
        self.resting_until.extend(culprits.iter().map(|&culprit| (culprit, now + ASIDE)));
        culprits
    }

    pub fn rest(&mut self, now: Time, node: NodeId) {
        self.proven.remove(&node);
        self.resting_until.insert(node, now + REST);
    }

    pub fn lose(&mut self, node: NodeId) {
        self.proven.remove(&node);
        self.strikes.remove(&node);
        self.resting_until.remove(&node);
    }

    /// `usable` lists the nodes that could take a chunk, or `FATAL_NODES` of them.
    pub fn review(&mut self, saved: &ChunkSet, ours: &ChunkSet, usable: &[NodeId]) {
        self.failures.retain(|&chunk, _| !saved.contains(chunk));
        for (&chunk, failed) in &mut self.failures {
            failed.has_left = !ours.contains(chunk);
            failed.on_all = usable.iter().all(|node| failed.nodes.contains(node));
        }
    }
}
