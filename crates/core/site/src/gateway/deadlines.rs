//! The chunks that particular nodes will want, in the order in which they will want them.

use std::collections::{BTreeMap, BTreeSet};

use gridspan_model::{Chunk, Time};

/// A queue of chunks, the earliest deadline first.
#[derive(Default)]
pub struct Deadlines {
    of_chunk: BTreeMap<Chunk, Time>,
    in_order: BTreeSet<(Time, Chunk)>,
}

impl Deadlines {
    pub fn contains(&self, chunk: Chunk) -> bool {
        self.of_chunk.contains_key(&chunk)
    }

    /// Replaces the chunk's deadline, if it has one.
    pub fn set(&mut self, chunk: Chunk, deadline: Time) {
        self.remove(chunk);
        self.of_chunk.insert(chunk, deadline);
        self.in_order.insert((deadline, chunk));
    }

    pub fn remove(&mut self, chunk: Chunk) {
        if let Some(deadline) = self.of_chunk.remove(&chunk) {
            self.in_order.remove(&(deadline, chunk));
        }
    }

    pub fn retain(&mut self, is_wanted: impl Fn(Chunk) -> bool) {
        for (chunk, deadline) in self.of_chunk.extract_if(.., |&chunk, _| !is_wanted(chunk)) {
            self.in_order.remove(&(deadline, chunk));
        }
    }

    pub fn all(&self) -> impl Iterator<Item = Chunk> {
        self.in_order.iter().map(|&(_, chunk)| chunk)
    }

    pub fn due_by(&self, time: Time) -> impl Iterator<Item = Chunk> {
        self.in_order.range(..=(time, Chunk::MAX)).map(|&(_, chunk)| chunk)
    }
}
