//! The block with which a site ends its share.
//!
//! Every subtree that has a chunk in a site's last round leaves as a partial after the job's last
//! chunk, when nothing hides its time on the links. So a site keeps one whole subtree for that round.
//! The rest of its share, however many pieces it is in, has then left a round earlier.

use std::{cmp::Reverse, ops::Range};

use gridspan_model::{Chunk, ChunkSet, Tree};
use gridspan_protocol::estimate::Estimate;

use crate::tuning::SLOW;

/// A shorter share has no round to spare, and a listed one needs a round more to even out its slots.
const LEAST_ROUNDS: u64 = 2;

/// What one site's finale is chosen from.
pub struct FinaleChoice<'a> {
    pub tree: Tree,
    pub estimate: &'a Estimate,
    /// The unstarted chunks of its share.
    pub waiting: &'a ChunkSet,
    /// Those that need not cross a link. Other sites would rather take the rest.
    pub cached: &'a ChunkSet,
    pub slots: u64,
    /// Whether the plan counts on the site running its longest chunks first.
    pub is_listed: bool,
}

impl FinaleChoice<'_> {
    /// The `present` one stays unless a larger one is to be had, or it has turned out to be costly.
    pub fn revise(&self, present: Range<Chunk>) -> Range<Chunk> {
        let present = if self.is_costly(present.clone()) { 0..0 } else { present };
        let round = 1 << (self.slots.max(1) as f64).log2().round() as u32;
        let left: u64 =
            self.waiting.within(present.clone()).map(|part| part.end - part.start).sum();
        let least_rounds = LEAST_ROUNDS + u64::from(self.is_listed);
        if left >= round || self.waiting.count() < least_rounds * self.slots {
            return present;
        }
        let subtrees = self.tree.subtrees(self.waiting).into_iter().map(|id| self.tree.span(id));
        let ranked = subtrees.filter_map(|subtree| {
            let size = round.min(subtree.end - subtree.start);
            let block = subtree.end - size..subtree.end;
            let rank = (size, self.cached.covers(&block), Reverse(subtree.end - subtree.start));
            (!self.is_costly(block.clone())).then_some((rank, block))
        });
        let best = ranked.max_by_key(|(rank, _)| *rank).filter(|((size, ..), _)| *size > left);
        best.map_or(present, |(_, block)| block)
    }

    /// A single costly stretch in it would end the job late. But where each chunk has a cost of its
    /// own, every block has some costly ones.
    fn is_costly(&self, block: Range<Chunk>) -> bool {
        let Estimate { costs, has_each_cost, .. } = self.estimate;
        match has_each_cost {
            true => costs.total([block.clone()]) >= SLOW * (block.end - block.start).max(1) as f64,
            false => costs.within(block).any(|(_, cost)| cost >= SLOW),
        }
    }
}

#[cfg(test)]
mod tests {
    use gridspan_model::cost::Costs;

    use super::*;

    #[test]
    fn a_finale_is_a_round_of_ordinary_chunks_from_the_smallest_block_that_has_one() {
        let costs = Costs::from_steps([(128, 1.0), (136, 4.0), (143, 1.0), (144, 2.0)]);
        let estimate = &Estimate { costs, ..Estimate::default() };
        let revise = |waiting: &[Range<Chunk>], present| {
            let waiting = &ChunkSet::from(waiting.to_vec());
            let cached = &ChunkSet::default();
            FinaleChoice {
                tree: Tree::new(256),
                estimate,
                waiting,
                cached,
                slots: 7,
                is_listed: false,
            }
            .revise(present)
        };
        assert_eq!(revise(&[0..64, 96..112, 128..136, 200..204], 0..0), 104..112);
        assert_eq!(revise(&[0..64, 96..112], 56..64), 56..64);
        assert_eq!(revise(&[0..8, 16..18], 0..0), 0..0);
        for costly in [128..136, 136..144] {
            assert_eq!(revise(&[0..64, 128..144], costly), 56..64);
        }
    }
}
