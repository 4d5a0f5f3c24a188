//! The combine tree, which defines a job's result and is its only ledger.
//!
//! A partial is the value of one node of this tree and is named by it. A parent is only ever made
//! from its two children, so no schedule, retry or duplicate can add a chunk twice or regroup a sum.

use std::{fmt, ops::Range};

use serde::{Deserialize, Serialize};

use crate::{Chunk, ChunkSet, planted::Bug};

/// The value of chunks `index * 2^level` up to the next multiple, or to the job's last chunk.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartialId {
    pub level: u8,
    pub index: u64,
}

impl PartialId {
    pub fn leaf(chunk: Chunk) -> Self {
        Self { level: 0, index: chunk }
    }

    pub fn first_chunk(self) -> Chunk {
        self.index << self.level
    }
}

impl fmt::Display for PartialId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}", self.level, self.index)
    }
}

impl fmt::Debug for PartialId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// The tree over a job's chunks.
///
/// A last entry with no partner moves up unchanged, so one value can stand at several levels. Its
/// name is the lowest of them, and these methods return no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tree {
    chunks: u64,
}

impl Tree {
    /// Keeps all the shifts here far from overflow.
    pub const MAX_CHUNKS: u64 = 1 << 40;

    pub fn new(chunks: u64) -> Self {
        assert!((1..=Self::MAX_CHUNKS).contains(&chunks), "a job cannot have {chunks} chunks");
        Self { chunks }
    }

    pub fn chunks(self) -> u64 {
        self.chunks
    }

    pub fn root(self) -> PartialId {
        name_of(0..self.chunks)
    }

    /// Whether `id` names a node of this tree. Ask before using an id that came from a peer.
    pub fn has(self, id: PartialId) -> bool {
        id.level <= self.root().level
            && id.index <= (self.chunks - 1) >> id.level
            && name_of(self.span(id)) == id
    }

    pub fn span(self, id: PartialId) -> Range<Chunk> {
        id.first_chunk()..self.chunks.min((id.index + 1) << id.level)
    }

    /// The two partials that make `id`, left then right.
    pub fn children(self, id: PartialId) -> Option<[PartialId; 2]> {
        let span = self.span(id);
        let middle = span.start + (1 << id.level.checked_sub(1)?);
        Some([name_of(span.start..middle), name_of(middle..span.end)])
    }

    /// The partial that `id` is combined with, and the one that they make.
    pub fn sibling_and_parent(self, id: PartialId) -> Option<(PartialId, PartialId)> {
        let span = self.span(id);
        let parent = (id.level + 1..=self.root().level)
            .map(|level| PartialId { level, index: span.start >> level })
            .find(|&above| self.span(above) != span)?;
        let [left, right] = self.children(parent)?;
        Some((if left == id { right } else { left }, parent))
    }

    /// The fewest partials that hold exactly the chunks of `set`, ascending.
    pub fn subtrees(self, set: &ChunkSet) -> Vec<PartialId> {
        let mut found = Vec::new();
        let mut stack = vec![self.root()];
        while let Some(id) = stack.pop() {
            if set.covers(&self.span(id)) {
                found.push(id);
            } else if set.touches(&self.span(id)) {
                stack.extend(self.children(id).into_iter().flatten().rev());
            }
        }
        found
    }

    /// The value of `target`, from `parts`: ascending descendants that hold each of its chunks once.
    /// `None` if they do not. This is the only place where the combine order is spelled out.
    pub fn fold<T>(
        self,
        target: PartialId,
        parts: impl IntoIterator<Item = (PartialId, T)>,
        mut combine: impl FnMut(T, T) -> T,
    ) -> Option<T> {
        if Bug::ArrivalOrder.is_planted() || Bug::PartialAddedTwice.is_planted() {
            return parts.into_iter().map(|(_, value)| value).reduce(combine);
        }
        let mut stack: Vec<(PartialId, T)> = Vec::new();
        for (mut id, mut value) in parts {
            self.has(id).then_some(())?;
            while let Some((sibling, parent)) = self.sibling_and_parent(id)
                && sibling.first_chunk() < id.first_chunk()
                && let Some((_, left)) = stack.pop_if(|(top, _)| *top == sibling)
            {
                (id, value) = (parent, combine(left, value));
            }
            stack.push((id, value));
        }
        let (id, value) = stack.pop()?;
        (id == target && stack.is_empty()).then_some(value)
    }

    /// As [`fold`](Self::fold), where the chunks `left_out` keep their numbers and write nothing.
    /// The inner value is `None` if all are left out.
    pub fn fold_without<T>(
        self,
        target: PartialId,
        parts: impl IntoIterator<Item = (PartialId, T)>,
        left_out: &ChunkSet,
        mut combine: impl FnMut(T, T) -> T,
    ) -> Option<Option<T>> {
        let mut gaps = self.subtrees(left_out).into_iter().peekable();
        let mut all = Vec::new();
        for (id, value) in parts {
            self.has(id).then_some(())?;
            while let Some(gap) = gaps.next_if(|gap| gap.first_chunk() < id.first_chunk()) {
                all.push((gap, None));
            }
            all.push((id, Some(value)));
        }
        all.extend(gaps.map(|gap| (gap, None)));
        self.fold(target, all, |left, right| left.into_iter().chain(right).reduce(&mut combine))
    }
}

fn name_of(span: Range<Chunk>) -> PartialId {
    let level = (span.end - span.start).next_power_of_two().ilog2() as u8;
    PartialId { level, index: span.start >> level }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn pair(left: String, right: String) -> String {
        format!("({left} {right})")
    }

    /// The order as the interface states it, level by level.
    fn by_levels(span: Range<Chunk>) -> String {
        let mut level: Vec<String> = span.map(|chunk| chunk.to_string()).collect();
        while level.len() > 1 {
            level = level.chunks(2).filter_map(|two| two.iter().cloned().reduce(pair)).collect();
        }
        level.remove(0)
    }

    proptest! {
        #[test]
        fn any_division_folds_in_the_stated_order(chunks in 1..200u64, cut in 0..200u64) {
            let (tree, cut) = (Tree::new(chunks), cut.min(chunks));
            let parts = [0..cut, cut..chunks].into_iter().flat_map(|side| tree.subtrees(&side.into()));
            let values = parts.map(|id| (id, by_levels(tree.span(id))));
            prop_assert_eq!(tree.fold(tree.root(), values, pair), Some(by_levels(0..chunks)));
        }

        #[test]
        fn no_id_from_a_peer_panics(chunks in 1..Tree::MAX_CHUNKS, level: u8, index: u64) {
            Tree::new(chunks).has(PartialId { level, index });
        }
    }

    #[test]
    fn a_chunk_that_is_left_out_keeps_its_place_in_the_order() {
        let (tree, leaves) =
            (Tree::new(6), [0, 2, 3, 5].map(|it| (PartialId::leaf(it), it.to_string())));
        let fold =
            |left_out: ChunkSet| tree.fold_without(tree.root(), leaves.clone(), &left_out, pair);
        assert_eq!(fold(vec![1..2, 4..5].into()), Some(Some("((0 (2 3)) 5)".into())));
        assert_eq!(fold((1..2).into()), None);
        assert_eq!(fold(vec![1..3, 4..5].into()), None);
    }

    #[test]
    fn missing_doubled_or_swapped_chunks_make_no_value() {
        let tree = Tree::new(3);
        for chunks in [&[0, 1][..], &[0, 1, 1, 2], &[1, 0, 2], &[0, 1, 2, 2]] {
            let parts = chunks.iter().map(|&chunk| (PartialId::leaf(chunk), 1));
            assert_eq!(tree.fold(tree.root(), parts, |a, b| a + b), None);
        }
    }
}
