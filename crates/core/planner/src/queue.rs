//! The order in which a site works through its share.

use std::ops::Range;

use gridspan_model::{Chunk, ChunkSet};

/// A site's share, in the order in which it arrived. A site finishes one stretch before it begins
/// the next, and other sites take from the back, so few partials wait for a sibling.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ChunkQueue(Vec<Range<Chunk>>);

impl ChunkQueue {
    /// Drops what is not in `chunks`, and adds the new ones. A short stretch goes to the front: it has
    /// failed or lagged elsewhere, so it may be costlier than is known, and its partial should have left
    /// before the job's end.
    pub fn update(&mut self, chunks: &ChunkSet) {
        let mut new = chunks.clone();
        self.0 = self.among(chunks).collect();
        self.0.iter().for_each(|range| new.remove(range.clone()));
        let had = chunks.count() - new.count();
        for range in new.ranges() {
            match range.end - range.start {
                count if count == 1 || count < had / 2 => self.0.insert(0, range),
                _ => self.push(range),
            }
        }
        assert_eq!(self.ranges().map(|it| it.end - it.start).sum::<u64>(), chunks.count());
    }

    /// Moves these chunks behind all the others.
    pub fn defer(&mut self, chunks: &ChunkSet) {
        if !chunks.is_empty() {
            let others = ChunkSet::from_iter(self.ranges()).without(chunks);
            self.0 = self.among(&others).chain(self.among(chunks)).collect();
        }
    }

    fn push(&mut self, range: Range<Chunk>) {
        match self.0.last_mut() {
            Some(last) if last.end == range.start => last.end = range.end,
            _ => self.0.push(range),
        }
    }

    pub(crate) fn ranges(&self) -> impl DoubleEndedIterator<Item = Range<Chunk>> {
        self.0.iter().cloned()
    }

    /// Those of its chunks that are in `set`, in its order.
    pub fn among(&self, set: &ChunkSet) -> impl DoubleEndedIterator<Item = Range<Chunk>> {
        self.ranges().flat_map(|range| set.within(range))
    }
}
