//! The way of a reduction's values up the combine tree over a site's ranks. The rank at which a stripe
//! ends speaks for the site about that stripe, and a result for all comes down the same way.
//!
//! Cost: if each run of ranks is merged at its first, the leader's cable carries one copy for each
//! level of the tree, and all that crosses the wide area. If stripes take turns, as in recursive
//! halving, a cable carries about one copy, and up to eight speakers share the wide area's bytes.

use std::{collections::BTreeSet, ops::Range};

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
        Self { ranks, takes_turns: stripes >= BATCH_STRIPES }
    }

    /// The two halves of each node above a rank, from the lowest up.
    pub fn levels(self, rank: usize) -> impl DoubleEndedIterator<Item = [Range<usize>; 2]> {
        let halves = move |level: u32| {
            let start = rank >> (level + 1) << (level + 1);
            let split = start + (1 << level);
            [start..split, split..self.ranks.min(split + (1 << level))]
        };
        (0..self.ranks.next_power_of_two().ilog2())
            .map(halves)
            .filter(|[_, right]| !right.is_empty())
    }

    /// The rank that has the whole site's value for a stripe, and deals with the other sites.
    pub fn speaker(self, stripe: usize) -> usize {
        self.holder(0..self.ranks, stripe)
    }

    /// The ranks that speak for any stripe.
    pub fn speakers(self) -> BTreeSet<usize> {
        (0..BATCH_STRIPES).map(|stripe| self.speaker(stripe)).collect()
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

    /// The stripes of one batch that each rank receives: from its site, and one from another site.
    fn received(ranks: usize, stripes: usize) -> Vec<usize> {
        let ascent = Ascent::new(ranks, stripes);
        let of_rank = |rank| {
            let of_stripe = |stripe| {
                let holds = |[left, right]: &[Range<usize>; 2]| {
                    ascent.holder(left.start..right.end, stripe) == rank
                };
                ascent.levels(rank).filter(holds).count()
                    + usize::from(ascent.speaker(stripe) == rank)
            };
            (0..BATCH_STRIPES).map(of_stripe).sum()
        };
        (0..ranks).map(of_rank).collect()
    }

    #[test]
    fn no_cable_carries_over_two_copies_of_a_long_value_with_what_another_site_sends() {
        let most = |ranks, stripes| received(ranks, stripes).into_iter().max().unwrap();
        assert_eq!(most(16, 1), 5 * BATCH_STRIPES);
        assert_eq!([2, 4, 8, 16].map(|ranks| most(ranks, 100)), [8, 8, 8, 9]);
        for ranks in 1..600 {
            assert!(most(ranks, 100) <= 2 * BATCH_STRIPES, "among {ranks} ranks");
        }
    }

    #[test]
    fn every_stripe_has_one_of_the_speakers_and_a_short_value_has_the_leader() {
        for ranks in 1..600 {
            assert_eq!(Ascent::new(ranks, BATCH_STRIPES - 1).speakers(), [0].into());
            let ascent = Ascent::new(ranks, 100);
            assert_eq!(ascent.speakers(), (0..100).map(|stripe| ascent.speaker(stripe)).collect());
        }
    }
}
