//! The attempts at a job's chunks that hold a place on a node. Those that have failed are in `blame`.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::{Bound, RangeBounds},
};

use gridspan_model::{Chunk, ChunkSet, NodeId, Time};
use gridspan_protocol::message::Preempted;

use crate::gateway::slices::{Budget, Slice, Walk};

/// One try at one chunk on one node.
#[derive(Debug)]
pub struct Attempt {
    pub node: NodeId,
    pub state: State,
    /// When it entered that state.
    pub since: Time,
    /// Another attempt at the chunk was under way when it began.
    pub is_speculative: bool,
    /// Another site had started the chunk.
    pub is_backup: bool,
}

/// Where an attempt stands.
#[derive(Debug, PartialEq)]
pub enum State {
    /// Dispatched, and waiting on its node for a slot.
    Queued,
    /// It holds a slot.
    Running,
}

/// What is lost if an attempt is stopped, the least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Loss {
    Speculation,
    PlaceInQueue,
    Work,
}

/// An attempt's place in the order of preemption.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub loss: Loss,
    pub since: Reverse<Time>,
    pub chunk: Chunk,
    pub node: NodeId,
}

impl Attempt {
    /// Whether another attempt, here or elsewhere, is ahead of it.
    pub fn is_expendable(&self) -> bool {
        self.is_speculative || self.is_backup
    }

    fn place(&self, chunk: Chunk) -> Place {
        let loss = match self.state {
            _ if self.is_expendable() => Loss::Speculation,
            State::Queued => Loss::PlaceInQueue,
            State::Running => Loss::Work,
        };
        Place { loss, since: Reverse(self.since), chunk, node: self.node }
    }
}

/// The attempts at one job's chunks at one site.
#[derive(Default)]
pub struct Attempts {
    /// Each chunk's, the oldest first. No list is empty.
    of_chunk: BTreeMap<Chunk, Vec<Attempt>>,
    /// The same chunks, as ranges.
    chunks: ChunkSet,
    places: BTreeSet<Place>,
    /// The chunks whose last attempt has ended, until the ledger has taken note of that.
    pub ended: Vec<Chunk>,
    /// The chunks whose only attempt is running late.
    stragglers: BTreeSet<Chunk>,
    /// The chunks that another site started first.
    backups: ChunkSet,
    pub preempted: Preempted,
}

impl Attempts {
    pub fn live_chunks(&self) -> &ChunkSet {
        &self.chunks
    }

    /// How many chunks have an attempt.
    pub fn live_count(&self) -> u64 {
        self.of_chunk.len() as u64
    }

    pub fn cheapest_first(&self, from: Option<Place>) -> impl Iterator<Item = Place> {
        self.places
            .range((from.map_or(Bound::Unbounded, Bound::Included), Bound::Unbounded))
            .copied()
    }

    pub fn within(
        &self,
        chunks: impl RangeBounds<Chunk>,
    ) -> impl Iterator<Item = (Chunk, &Attempt)> {
        self.of_chunk.range(chunks).flat_map(|(&chunk, all)| all.iter().map(move |it| (chunk, it)))
    }

    pub fn running_within(
        &self,
        chunks: impl RangeBounds<Chunk>,
    ) -> impl Iterator<Item = (Chunk, &Attempt)> {
        self.within(chunks).filter(|(_, attempt)| attempt.state == State::Running)
    }

    /// The next chunks of a walk over all that have attempts.
    pub fn next_chunks(&self, walk: &mut Walk<Chunk>, budget: &mut Budget) -> Option<Slice<Chunk>> {
        walk.next_slice(budget, |chunks| self.of_chunk.range(chunks).map(|(&chunk, _)| (chunk, 1)))
    }

    pub fn at(&self, chunk: Chunk) -> &[Attempt] {
        self.of_chunk.get(&chunk).map_or(&[], Vec::as_slice)
    }

    pub fn get(&self, chunk: Chunk, node: NodeId) -> Option<&Attempt> {
        self.at(chunk).iter().find(|attempt| attempt.node == node)
    }

    pub fn is_backup(&self, chunk: Chunk) -> bool {
        self.backups.contains(chunk)
    }

    /// Changes a chunk's attempts, and then brings all that follows from them up to date.
    fn change<T>(&mut self, chunk: Chunk, change: impl FnOnce(&mut Vec<Attempt>) -> T) -> T {
        let mut all = self.of_chunk.remove(&chunk).unwrap_or_default();
        all.iter().for_each(|attempt| assert!(self.places.remove(&attempt.place(chunk))));
        let before = all.len();
        let outcome = change(&mut all);
        for (order, attempt) in all.iter_mut().enumerate() {
            attempt.is_speculative = order > 0;
            attempt.is_backup = self.backups.contains(chunk);
            self.places.insert(attempt.place(chunk));
        }
        if all.len() != before {
            self.stragglers.remove(&chunk);
        }
        if !all.is_empty() {
            self.of_chunk.insert(chunk, all);
            self.chunks.insert(chunk..chunk + 1);
        } else if before > 0 {
            self.chunks.remove(chunk..chunk + 1);
            self.ended.push(chunk);
        }
        outcome
    }

    pub fn begin(&mut self, now: Time, chunk: Chunk, node: NodeId) {
        assert!(self.get(chunk, node).is_none(), "a node has one attempt at a chunk at a time");
        let attempt = Attempt {
            node,
            state: State::Queued,
            since: now,
            is_speculative: false,
            is_backup: false,
        };
        self.change(chunk, |all| all.push(attempt));
    }

    /// The attempt has got its slot, unless it has ended already.
    pub fn start(&mut self, now: Time, chunk: Chunk, node: NodeId) {
        self.change(chunk, |all| {
            for attempt in
                all.iter_mut().filter(|it| (it.node, &it.state) == (node, &State::Queued))
            {
                attempt.state = State::Running;
                attempt.since = now;
            }
        });
    }

    pub fn end(&mut self, chunk: Chunk, node: NodeId) -> Option<Attempt> {
        self.change(chunk, |all| all.extract_if(.., |attempt| attempt.node == node).next())
    }

    pub fn set_backups(&mut self, backups: ChunkSet) {
        let earlier = std::mem::replace(&mut self.backups, backups);
        let changed =
            earlier.clone().with(&self.backups).without(&earlier.shared_with(&self.backups));
        for chunk in changed.shared_with(&self.chunks).ranges().flatten() {
            self.change(chunk, |_| ());
        }
    }

    /// A chunk has one speculative attempt at a time at one site.
    pub fn set_stragglers(&mut self, late: impl Iterator<Item = Chunk>) {
        self.stragglers = late.filter(|&chunk| self.at(chunk).len() == 1).collect();
    }

    pub fn stragglers(&self) -> &BTreeSet<Chunk> {
        &self.stragglers
    }

    /// Asserts that the indexes agree with the attempts. Returns how many there are.
    pub fn check(&self) -> usize {
        assert_eq!(self.chunks.count(), self.live_count());
        assert!(self.stragglers.iter().all(|&chunk| self.at(chunk).len() == 1));
        assert_eq!(self.within(..).count(), self.places.len());
        self.places.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_straggler_gets_one_more_attempt_which_takes_over_if_the_first_is_lost() {
        let (mut attempts, now) = (Attempts::default(), Time::default());
        attempts.begin(now, 9, NodeId(0));
        attempts.set_stragglers([9].into_iter());
        assert!(attempts.stragglers().contains(&9));
        attempts.begin(now, 9, NodeId(1));
        attempts.set_stragglers([9].into_iter());
        assert!(attempts.stragglers().is_empty());
        assert!(attempts.get(9, NodeId(1)).unwrap().is_speculative);
        attempts.end(9, NodeId(0));
        assert!(!attempts.get(9, NodeId(1)).unwrap().is_speculative);
        assert_eq!((attempts.check(), attempts.live_count()), (1, 1));
    }
}
