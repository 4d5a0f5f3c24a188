//! Tells a bad chunk from a bad node.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridspan_model::{Chunk, NodeId, Time};

/// A chunk that has failed this often fails the job.
const ATTEMPTS: usize = 3;
/// A node is set aside when this many chunks in a row that it failed have succeeded elsewhere.
const STRIKES: u32 = 3;
/// For how long. It may have been mended, or be the last one left.
const ASIDE: Duration = Duration::from_secs(300);
/// For how long a node with trouble of its own, such as a full disk, is left alone.
const REST: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Retries {
    /// Where each chunk has failed, until it succeeds.
    failures: BTreeMap<Chunk, Vec<NodeId>>,
    /// Nodes whose last chunk succeeded.
    proven: BTreeSet<NodeId>,
    strikes: BTreeMap<NodeId, u32>,
    resting_until: BTreeMap<NodeId, Time>,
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
    pub fn allows(
        &self,
        node: NodeId,
        chunk: Chunk,
        nodes: u64,
        trying_new: impl Fn() -> bool,
    ) -> bool {
        let proven = self.proven.contains(&node);
        let Some(failed) = self.failures.get(&chunk) else {
            return proven || !self.failures.values().any(|failed| failed.contains(&node));
        };
        if failed.contains(&node) {
            return distinct(failed) as u64 >= nodes;
        }
        proven || (self.proven.iter().all(|other| failed.contains(other)) && !trying_new())
    }

    /// If that was the chunk's last attempt, says where it has failed.
    pub fn fail(&mut self, node: NodeId, chunk: Chunk) -> Option<String> {
        self.proven.remove(&node);
        let failed = self.failures.entry(chunk).or_default();
        failed.push(node);
        (failed.len() >= ATTEMPTS).then(|| match distinct(failed) {
            nodes @ ATTEMPTS.. => format!("on {nodes} nodes"),
            _ => format!("{} times, on every node of its site", failed.len()),
        })
    }

    /// Returns the nodes that are now set aside.
    pub fn succeed(&mut self, now: Time, node: NodeId, chunk: Chunk) -> Vec<NodeId> {
        self.proven.insert(node);
        self.strikes.remove(&node);
        let mut culprits = self.failures.remove(&chunk).unwrap_or_default();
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

    /// Forgets the failures of chunks that are no longer this site's to compute.
    pub fn retain(&mut self, ours: impl Fn(Chunk) -> bool) {
        self.failures.retain(|&chunk, _| ours(chunk));
    }
}

fn distinct(nodes: &[NodeId]) -> usize {
    nodes.iter().collect::<BTreeSet<_>>().len()
}
