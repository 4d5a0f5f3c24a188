//! The state of each chunk at one site.
//!
//! ```text
//! waiting ──> kept for a node ──> attempted ──> held ──> delivered or saved
//!             └────────────── started ─────────────┘
//! ```
//!
//! The runs, the attempts and the partials each know their own chunks, in as many pieces as there are
//! slots. Together those make a few ranges, so the ledger keeps their union, and derives the rest from it.

use std::ops::Range;

use gridspan_model::{Chunk, ChunkSet, NodeId, Time};

use super::{attempts::Attempts, runs::Runs};
use crate::gateway::partials::Partials;

/// One job's chunks at one site, by state.
#[derive(Default)]
pub struct Ledger {
    /// Both as the scheduler last said.
    pub share: ChunkSet,
    pub saved: ChunkSet,
    pub runs: Runs,
    waiting: ChunkSet,
    started: ChunkSet,
    coming: ChunkSet,
}

impl Ledger {
    /// What needs a slot, and is not kept for a node.
    pub fn waiting(&self) -> &ChunkSet {
        &self.waiting
    }

    pub fn started(&self) -> &ChunkSet {
        &self.started
    }

    /// The unsaved chunks that this site holds or will compute. It shows whether a partial's sibling
    /// is coming.
    pub fn coming(&self) -> &ChunkSet {
        &self.coming
    }

    /// How many chunks need a slot.
    pub fn unplaced_count(&self) -> u64 {
        self.waiting.count() + self.runs.count()
    }

    pub fn is_dry(&self) -> bool {
        self.waiting.is_empty() && self.runs.chunks().is_empty()
    }

    pub fn keep_for(&mut self, now: Time, node: NodeId, run: Range<Chunk>) {
        assert!(!self.started.touches(&run), "only a first attempt is kept for a node");
        self.waiting.remove(run.clone());
        self.started.insert(run.clone());
        self.runs.keep(now, node, run);
    }

    /// These chunks are attempted or held. Says whether that has dissolved a run, whose other chunks
    /// wait again after the next `derive`.
    pub fn start(&mut self, chunks: Range<Chunk>) -> bool {
        self.waiting.remove(chunks.clone());
        self.started.insert(chunks.clone());
        self.runs.dissolve_within(&chunks)
    }

    /// A node holds these chunks' partial, whether or not they are in the share.
    pub fn hold(&mut self, chunks: Range<Chunk>) {
        self.coming.insert(chunks);
    }

    /// Takes note of the runs, attempts and partials that have gone.
    pub fn settle(&mut self, attempts: &mut Attempts, partials: &mut Partials) {
        let ended = attempts.ended.drain(..).map(|chunk| chunk..chunk + 1);
        let gone = ended.chain(self.runs.dissolved.drain(..)).chain(partials.removed.drain(..));
        for range in Vec::from_iter(gone).into_iter().filter(|it| !partials.covered().covers(it)) {
            self.started.remove(range.clone());
            for set in [self.runs.chunks(), attempts.live_chunks(), partials.covered()] {
                self.started.extend(set.within(range.clone()));
            }
        }
    }

    /// Works out afresh which chunks wait. The site has given up the `exhausted` ones, and has one to
    /// compute `again` if the scheduler wants to compare it.
    pub fn derive(
        &mut self,
        attempts: &mut Attempts,
        partials: &mut Partials,
        exhausted: &ChunkSet,
        again: Option<Chunk>,
    ) {
        // A node that held a delivered partial may have gone, and one copy is enough.
        let share = self.share.clone().without(&self.saved).without(&partials.delivered);
        for gone in self.started.clone().without(&share).ranges() {
            self.runs.dissolve_within(&gone);
        }
        self.settle(attempts, partials);
        let stragglers = attempts.stragglers().iter().map(|&chunk| chunk..chunk + 1).collect();
        self.waiting = share.clone().without(&self.started).with(&stragglers).without(exhausted);
        let again = again.filter(|&chunk| attempts.at(chunk).is_empty());
        self.waiting.extend(again.map(|chunk| chunk..chunk + 1));
        self.coming = share.without(exhausted).with(&self.started).without(&self.saved);
    }

    pub fn check(&mut self, attempts: &mut Attempts, partials: &mut Partials) {
        self.settle(attempts, partials);
        let placed = partials.covered().clone().with(attempts.live_chunks());
        assert!(
            placed.shared_with(self.runs.chunks()).is_empty(),
            "a run has only unplaced chunks"
        );
        assert_eq!(self.started, placed.with(self.runs.chunks()));
    }
}
