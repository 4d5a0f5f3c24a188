//! Runs of neighbouring chunks that are kept for one node, so that it can combine them in place.

use std::{
    collections::BTreeMap,
    ops::{Range, RangeBounds},
};

use gridspan_model::{Chunk, ChunkSet, NodeId, Time};

use crate::gateway::slices::{Budget, Slice, Walk};

/// Chunks that their node takes one by one as its slots come free. Some may be yet to arrive.
#[derive(Default)]
pub struct Runs {
    /// With when the node last took a chunk. None is empty.
    of_node: BTreeMap<NodeId, (Range<Chunk>, Time)>,
    /// Each run's node, by the run's end.
    by_end: BTreeMap<Chunk, NodeId>,
    chunks: ChunkSet,
    /// Those of them that are at the gateway.
    ready: ChunkSet,
    count: u64,
    /// Since when each of these nodes has had a free slot, and lacked the next chunk of its run.
    stalled: BTreeMap<NodeId, Time>,
    /// The runs that have been dissolved, until that is taken note of.
    pub dissolved: Vec<Range<Chunk>>,
}

/// Where the run divides into the largest subtrees, or its only chunk.
fn middle(run: &Range<Chunk>) -> Chunk {
    let last = run.end - 1;
    (run.start ^ last).checked_ilog2().map_or(last, |level| last >> level << level)
}

impl Runs {
    pub fn chunks(&self) -> &ChunkSet {
        &self.chunks
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn ready(&self) -> &ChunkSet {
        &self.ready
    }

    /// The chunks that are not at the gateway yet.
    pub fn absent(&self) -> ChunkSet {
        self.chunks.clone().without(&self.ready)
    }

    /// What is left of the node's run.
    pub fn of(&self, node: NodeId) -> Option<Range<Chunk>> {
        self.of_node.get(&node).map(|(run, _)| run.clone())
    }

    /// The next chunk of the node's run, if it is at the gateway.
    pub fn peek(&self, node: NodeId) -> Option<Chunk> {
        self.of(node).map(|run| run.start).filter(|&chunk| self.ready.contains(chunk))
    }

    fn owner(&self, chunk: Chunk) -> Option<NodeId> {
        let (_, &node) = self.by_end.range(chunk + 1..).next()?;
        self.chunks.contains(chunk).then_some(node)
    }

    /// Gives the node a run, of which those chunks that are `kept` have arrived.
    pub fn begin(&mut self, now: Time, node: NodeId, run: Range<Chunk>, kept: &ChunkSet) {
        self.ready.extend(kept.within(run.clone()));
        self.keep(now, node, run);
    }

    /// A chunk is at the gateway. Returns the node whose run it is in, if any.
    pub fn arrive(&mut self, chunk: Chunk) -> Option<NodeId> {
        self.owner(chunk).inspect(|_| self.ready.insert(chunk..chunk + 1))
    }

    /// The node has a free slot, and lacks the next chunk of its run, if it has one.
    pub fn stall(&mut self, now: Time, node: NodeId) {
        if self.of_node.contains_key(&node) {
            self.stalled.entry(node).or_insert(now);
        }
    }

    pub fn stalled_since(&self, node: NodeId) -> Option<Time> {
        self.stalled.get(&node).copied()
    }

    /// A chunk is at the gateway no longer.
    pub fn lose(&mut self, chunk: Chunk) {
        self.ready.remove(chunk..chunk + 1);
    }

    fn keep(&mut self, now: Time, node: NodeId, run: Range<Chunk>) {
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
        self.stalled.remove(&node);
        Some((run, taken_at))
    }

    /// Takes the next chunk out of the node's run.
    pub fn take(&mut self, now: Time, node: NodeId) {
        let (run, _) = self.remove(node).expect("it has a run");
        assert!(self.ready.contains(run.start), "only a chunk that has arrived is dispatched");
        self.lose(run.start);
        if run.start + 1 < run.end {
            self.keep(now, node, run.start + 1..run.end);
        }
    }

    /// A chunk that has arrived, from which on some run may be given away: its later half if possible.
    pub fn to_give_away(&self) -> Option<Chunk> {
        let (run, _) = self.of_node.values().next()?;
        let half = Some(middle(run)).filter(|&chunk| self.ready.contains(chunk));
        half.or_else(|| self.ready.ranges().next()?.next())
    }

    /// Gives a node that has nothing else to do the rest of another's run, from `first` on.
    pub fn split_for(&mut self, now: Time, node: NodeId, first: Chunk) {
        let owner = self.owner(first).expect("it is in a run");
        let (run, taken_at) = self.remove(owner).expect("it has a run");
        if run.start < first {
            self.keep(taken_at, owner, run.start..first);
        }
        self.dissolve(node);
        self.keep(now, node, first..run.end);
    }

    /// The next nodes of a walk over all that have runs.
    pub fn next_nodes(
        &self,
        walk: &mut Walk<NodeId>,
        budget: &mut Budget,
    ) -> Option<Slice<NodeId>> {
        walk.next_slice(budget, |nodes| self.of_node.range(nodes).map(|(&node, _)| (node, 1)))
    }

    /// These nodes' runs, each with when its node last took a chunk.
    pub fn of_nodes(
        &self,
        nodes: impl RangeBounds<NodeId>,
    ) -> impl Iterator<Item = (NodeId, Range<Chunk>, Time)> {
        self.of_node.range(nodes).map(|(&node, (run, taken_at))| (node, run.clone(), *taken_at))
    }

    /// Lets the later half of the node's run go.
    pub fn shorten(&mut self, node: NodeId) {
        let (run, taken_at) = self.remove(node).expect("it has a run");
        let end = middle(&run);
        if run.start < end {
            self.keep(taken_at, node, run.start..end);
        }
        self.ready.remove(end..run.end);
        self.dissolved.push(end..run.end);
    }

    pub fn dissolve_all(&mut self) {
        while let Some(&node) = self.of_node.keys().next() {
            self.dissolve(node);
        }
    }

    pub fn dissolve(&mut self, node: NodeId) {
        if let Some((run, _)) = self.remove(node) {
            self.ready.remove(run.clone());
            self.dissolved.push(run);
        }
    }

    /// Dissolves the runs that overlap these chunks, and says whether there were any.
    pub fn dissolve_within(&mut self, chunks: &Range<Chunk>) -> bool {
        let overlaps = self.chunks.touches(chunks);
        while self.chunks.touches(chunks) {
            let (_, &node) = self.by_end.range(chunks.start + 1..).next().expect("a run overlaps");
            self.dissolve(node);
        }
        overlaps
    }
}
