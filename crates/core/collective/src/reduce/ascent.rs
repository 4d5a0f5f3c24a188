//! The way of a reduction's values from a site's ranks to its leader.
//!
//! Cost: if each run of ranks is merged at its first, the leader's cable carries one copy for each
//! level of the combine tree. If stripes take turns, as in recursive halving, it carries two in all,
//! and a stripe takes one more step.

use std::ops::Range;

use super::split_of;

/// Stripes go up this many at a time, so that neighbours send to each other at once and the whole
/// way up is waited for only once a batch.
pub const BATCH_STRIPES: usize = 8;

/// Which rank merges each node of the combine tree over a site's ranks, named by their indices.
#[derive(Clone, Copy, Debug)]
pub struct Ascent {
    ranks: usize,
    takes_turns: bool,
}

impl Ascent {
    pub fn new(ranks: usize, stripes: usize) -> Self {
        Self { ranks, takes_turns: ranks > 2 && stripes >= BATCH_STRIPES }
    }

    /// The two halves of each node above a rank, from the lowest up.
    pub fn levels(self, rank: usize) -> impl Iterator<Item = [Range<usize>; 2]> {
        let halves = move |level: u32| {
            let start = rank >> (level + 1) << (level + 1);
            let split = start + (1 << level);
            [start..split, split..self.ranks.min(split + (1 << level))]
        };
        (0..self.ranks.next_power_of_two().ilog2())
            .map(halves)
            .filter(|[_, right]| !right.is_empty())
    }

    /// The rank that has the value of a node, for one stripe.
    pub fn holder(self, node: Range<usize>, stripe: usize) -> usize {
        let Some(split) = split_of(&node).filter(|_| self.takes_turns) else { return node.start };
        let width = split - node.start;
        // Higher up, each holder has one stripe of a batch. A short half would get too many.
        let goes_right =
            if width < BATCH_STRIPES { stripe & width != 0 } else { node.end - split == width };
        self.holder(if goes_right { split..node.end } else { node.start..split }, stripe)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The stripes of one batch that each rank receives.
    fn received(ranks: usize, stripes: usize) -> Vec<usize> {
        let ascent = Ascent::new(ranks, stripes);
        let of_rank = |rank| {
            let of_stripe = |stripe| {
                let holds = |[left, right]: &[Range<usize>; 2]| {
                    ascent.holder(left.start..right.end, stripe) == rank
                };
                let is_collected = rank == 0 && ascent.holder(0..ranks, stripe) != 0;
                ascent.levels(rank).filter(holds).count() + usize::from(is_collected)
            };
            (0..BATCH_STRIPES).map(of_stripe).sum()
        };
        (0..ranks).map(of_rank).collect()
    }

    #[test]
    fn no_cable_carries_much_more_than_two_copies_of_a_long_value() {
        assert_eq!(received(16, 1)[0], 4 * BATCH_STRIPES);
        assert_eq!(received(16, 100)[0], 15);
        for ranks in 1..600 {
            let most = received(ranks, 100).into_iter().max().unwrap();
            assert!(most <= 2 * BATCH_STRIPES + 2, "{most} stripes among {ranks} ranks");
        }
    }
}
