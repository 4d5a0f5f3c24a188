//! Cuts chunks out of ranges in as few blocks as it can.
//!
//! A block is a whole subtree of the combine tree, so it ends in one partial.

use std::{cmp::Reverse, ops::Range};

use gridspan_model::{Chunk, ChunkSet, Tree};

/// Which end of a range a block is cut from.
#[derive(Clone, Copy)]
pub(crate) enum End {
    Front,
    Back,
}

/// Collects about so many chunks, the largest blocks first.
pub(crate) struct Cutter {
    pub blocks: Vec<Range<Chunk>>,
    left: u64,
    /// It may take this many too few or too many.
    negligible: u64,
    least: u64,
}

impl Cutter {
    /// It may miss `count` by the part `error`. An infinite `count` takes everything.
    /// No block is much smaller than `least`.
    pub fn new(count: f64, least: f64, error: f64) -> Self {
        let negligible = if count.is_finite() { (count * error) as u64 } else { 0 };
        let left = (count.round() as u64).min(Tree::MAX_CHUNKS);
        Self { blocks: Vec::new(), left, negligible, least: 1 << (least as u64).max(1).ilog2() }
    }

    /// Of equal blocks, it prefers those in the first ranges.
    pub fn cut(&mut self, ranges: impl Iterator<Item = Range<Chunk>>, end: End) {
        let mut ranges: Vec<_> = ranges.collect();
        if self.least == 1 && ranges.iter().map(|it| it.end - it.start).sum::<u64>() <= self.left {
            return ranges.into_iter().for_each(|range| self.keep(range));
        }
        while self.left > self.negligible {
            let blocks = ranges.iter().enumerate();
            let blocks = blocks.filter_map(|(at, range)| Some((at, self.largest_in(range, end)?)));
            let Some((at, block)) = blocks.min_by_key(|(_, it)| Reverse(it.end - it.start)) else {
                return;
            };
            let (before, after) = (ranges[at].start..block.start, block.end..ranges[at].end);
            let rest = match end {
                End::Front => [before, after],
                End::Back => [after, before],
            };
            ranges.splice(at..=at, rest);
            self.keep(block);
        }
    }

    fn keep(&mut self, block: Range<Chunk>) {
        self.left = self.left.saturating_sub(block.end - block.start);
        self.blocks.push(block);
    }

    fn largest_in(&self, range: &Range<Chunk>, end: End) -> Option<Range<Chunk>> {
        let levels = self.least.ilog2()..=(self.left + self.negligible).ilog2();
        levels.rev().map(|level| 1 << level).find_map(|size: u64| {
            let start = match end {
                End::Front => range.start.next_multiple_of(size),
                End::Back => (range.end / size * size).checked_sub(size)?,
            };
            (range.start <= start && start + size <= range.end).then(|| start..start + size)
        })
    }
}

/// The first `count` chunks of `range`, give or take the part `error`. It ends where that leaves the
/// largest whole subtrees on both sides, and at a multiple of `grain`.
pub(crate) fn front(range: Range<Chunk>, count: f64, error: f64, grain: u64) -> Range<Chunk> {
    let wanted = range.start as f64 + count;
    if wanted + count * error >= range.end as f64 {
        return range;
    }
    let nearest = |size: u64| (wanted / size as f64).round() as u64 * size;
    let ends = (grain.ilog2()..=range.end.ilog2()).rev().map(|level| nearest(1 << level));
    let end = ends.into_iter().find(|&end| (end as f64 - wanted).abs() <= count * error);
    range.start..end.unwrap_or(nearest(grain)).clamp(range.start, range.end)
}

/// How many partials these chunks end in, at least.
pub(crate) fn count_blocks(chunks: &ChunkSet) -> u64 {
    let in_range = |range: Range<Chunk>| {
        // Blocks grow up to the range's roundest number, and shrink after it.
        let level = (range.start ^ range.end).ilog2();
        let roundest = range.end >> level << level;
        u64::from((roundest - range.start).count_ones() + (range.end - roundest).count_ones())
    };
    chunks.ranges().map(in_range).sum()
}

/// The set with the ends of its ranges moved to the nearest multiples of `grain`.
pub(crate) fn nearest_blocks(chunks: &ChunkSet, grain: u64) -> ChunkSet {
    let nearest = |chunk: Chunk| (chunk + grain / 2) / grain * grain;
    chunks.ranges().map(|range| nearest(range.start)..nearest(range.end)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cut(ranges: &[Range<Chunk>], count: f64, least: f64) -> Vec<Range<Chunk>> {
        let mut cutter = Cutter::new(count, least, 0.25);
        cutter.cut(ranges.iter().rev().cloned(), End::Back);
        cutter.blocks
    }

    #[test]
    fn blocks_are_counted_as_the_tree_has_them() {
        for range in (0..40).flat_map(|start| (start + 1..40).map(move |end| start..end)) {
            let chunks = ChunkSet::from(range);
            assert_eq!(count_blocks(&chunks), Tree::new(64).subtrees(&chunks).len() as u64);
        }
    }

    #[test]
    fn ragged_ends_and_the_neighbours_of_samples_stay_behind() {
        assert_eq!(cut(&[1..64, 65..128, 129..131], 60.0, 1.0), [96..128, 32..64]);
        assert_eq!(cut(&[1..64, 65..128], 60.0, 64.0), []);
        assert_eq!(cut(&[1..64, 65..128], f64::INFINITY, 1.0), [65..128, 1..64]);
    }
}
