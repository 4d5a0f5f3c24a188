//! Holds a job's inherited chunks back while the replicas check their partials, so that those are
//! not computed again.

use gridspan_catalog::{Entry, tuning::DEFAULT_WAIT};
use gridspan_model::{ChunkSet, Time};

/// The chunks whose partials a job takes over from an earlier one.
#[derive(Default)]
pub struct Inherited {
    pub all: ChunkSet,
    /// Those that no replica has announced yet.
    awaited: ChunkSet,
    last_arrival: Time,
}

impl Inherited {
    pub fn new(now: Time, entry: &Entry) -> Self {
        let inherited = entry.kept.inheritance.as_ref().zip(entry.divisible());
        let all = inherited.map(|(inheritance, work)| inheritance.chunks(work.tree()));
        let all = all.unwrap_or_default();
        Self { awaited: all.clone(), all, last_arrival: now }
    }

    pub fn is_awaited(&self) -> bool {
        !self.awaited.is_empty()
    }

    /// Takes note that the replicas hold `kept`. Returns whether it has given up waiting for others.
    pub fn gives_up(&mut self, now: Time, kept: &ChunkSet) -> bool {
        if !self.awaited.shared_with(kept).is_empty() {
            self.awaited = self.awaited.clone().without(kept);
            self.last_arrival = now;
        }
        now - self.last_arrival > DEFAULT_WAIT && !std::mem::take(&mut self.awaited).is_empty()
    }
}
