//! Runs of neighbouring chunks that are kept for one node, so that it can combine them in place.

use std::{
    collections::BTreeMap,
    ops::{Range, RangeBounds},
};

use gridspan_model::{Chunk, ChunkSet, NodeId, Time};

use crate::gateway::slices::{Budget, Slice, Walk};

/// Chunks that are at the gateway, and that their node takes one by one as its slots come free.
#[derive(Default)]
pub struct Runs {
    /// With when the node last took a chunk. None is empty.
    of_node: BTreeMap<NodeId, (Range<Chunk>, Time)>,
    /// Each run's node, by the run's end.
    by_end: BTreeMap<Chunk, NodeId>,
    chunks: ChunkSet,
    count: u64,
    /// The runs that have been dissolved, until that is taken note of.
    pub dissolved: Vec<Range<Chunk>>,
}

impl Runs {
    pub fn chunks(&self) -> &ChunkSet {
        &self.chunks
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn peek(&self, node: NodeId) -> Option<Chunk> {
        self.of_node.get(&node).map(|(run, _)| run.start)
    }

    pub fn keep(&mut self, now: Time, node: NodeId, run: Range<Chunk>) {
        assert!(!self.of_node.contains_key(&node) && !run.is_empty() && !self.chunks.touches(&run));
        self.chunks.insert(run.clone());
        self.count += run.end - run.start;
        self.by_end.insert(run.end, node);
        self.of_node.insert(node, (run, now));
    }

    fn remove(&mut self, node: NodeId) -> Option<(Range<Chunk>, Time)> {
        let (run, taken_at) = self.of_node.remove(&node)?;
        self.chunks.remove(run.clone());
        self.count -= run.end - run.start;
        self.by_end.remove(&run.end);
        Some((run, taken_at))
    }

    /// The next chunk of the node's run.
    pub fn take(&mut self, now: Time, node: NodeId) -> Option<Chunk> {
        let (run, _) = self.remove(node)?;
        if run.start + 1 < run.end {
            self.keep(now, node, run.start + 1..run.end);
        }
        Some(run.start)
    }

    /// Gives a node that has nothing else to do the later half of another's run.
    pub fn split_for(&mut self, now: Time, node: NodeId) {
        let Some(&owner) = self.of_node.keys().next() else { return };
        let (run, taken_at) = self.remove(owner).expect("it has a run");
        let middle = run.start.midpoint(run.end);
        if run.start < middle {
            self.keep(taken_at, owner, run.start..middle);
        }
        self.keep(now, node, middle..run.end);
    }

    /// The next nodes of a walk over all that have runs.
    pub fn next_nodes(
        &self,
        walk: &mut Walk<NodeId>,
        budget: &mut Budget,
    ) -> Option<Slice<NodeId>> {
        walk.next_slice(budget, |nodes| self.of_node.range(nodes).map(|(&node, _)| (node, 1)))
    }

    /// Dissolves those runs of `nodes` for which `is_over(node, last taken at)` holds.
    pub fn dissolve(
        &mut self,
        nodes: impl RangeBounds<NodeId>,
        is_over: impl Fn(NodeId, Time) -> bool,
    ) {
        let over = self.of_node.range(nodes).filter(|&(&node, &(_, at))| is_over(node, at));
        for node in over.map(|(&node, _)| node).collect::<Vec<_>>() {
            self.dissolve_one(node);
        }
    }

    fn dissolve_one(&mut self, node: NodeId) {
        let run = self.remove(node).map(|(run, _)| run);
        self.dissolved.extend(run);
    }

    /// Dissolves the runs that overlap these chunks, and says whether there were any.
    pub fn dissolve_within(&mut self, chunks: &Range<Chunk>) -> bool {
        let overlaps = self.chunks.touches(chunks);
        while self.chunks.touches(chunks) {
            let (_, &node) = self.by_end.range(chunks.start + 1..).next().expect("a run overlaps");
            self.dissolve_one(node);
        }
        overlaps
    }
}
