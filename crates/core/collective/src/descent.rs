//! The way from a site's leader to all its other ranks.
//!
//! Cost: a rank's cable carries one copy for each of its children, and each level of the tree adds
//! the time of one batch. So a long message goes down a chain, and a short one down a bushy tree.

/// What passing one message on costs beyond its bytes: 100 µs, at 10 Gb/s.
const MESSAGE_COST_BYTES: usize = 128 << 10;
/// Larger batches would gain nothing, and take memory.
const MOST_BATCH_BYTES: usize = 1 << 20;
/// Four reach a thousand ranks in five steps.
const FAN_OUTS: [usize; 3] = [4, 2, 1];

/// A tree over a site's ranks, and the size of the messages that go down it. It depends on no
/// measurement, so all the site's ranks find the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Descent {
    /// The children of each rank.
    pub fan_out: usize,
    pub batch_bytes: usize,
}

impl Descent {
    /// The quickest for so many bytes in all.
    pub fn new(ranks: usize, bytes: usize) -> Self {
        let trees = FAN_OUTS.map(|fan_out| {
            let copies = fan_out * depth(ranks, fan_out).max(1);
            let balanced = (bytes / copies).isqrt() * MESSAGE_COST_BYTES.isqrt();
            Self { fan_out, batch_bytes: balanced.clamp(MESSAGE_COST_BYTES / 2, MOST_BATCH_BYTES) }
        });
        let cost_bytes = |tree: &Self| {
            let steps = bytes.div_ceil(tree.batch_bytes).max(1) + depth(ranks, tree.fan_out);
            (steps - 1).max(1) * (tree.fan_out * tree.batch_bytes.min(bytes) + MESSAGE_COST_BYTES)
        };
        trees.into_iter().min_by_key(cost_bytes).expect("there are trees")
    }

    /// By their indices at the site, where the leader is 0.
    pub fn children(self, index: usize, ranks: usize) -> impl Iterator<Item = usize> {
        (index * self.fan_out + 1..ranks).take(self.fan_out)
    }

    /// The leader has none.
    pub fn parent(self, index: usize) -> usize {
        (index - 1) / self.fan_out
    }
}

/// The levels below the leader.
fn depth(ranks: usize, fan_out: usize) -> usize {
    match fan_out {
        1 => ranks - 1,
        _ => ((fan_out - 1) * (ranks - 1) + 1).ilog(fan_out) as usize,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_messages_take_a_chain_unless_the_site_is_large() {
        let fan_out = |ranks, bytes| Descent::new(ranks, bytes).fan_out;
        assert_eq!([0, 8, 1_000_000, 16_000_000].map(|bytes| fan_out(16, bytes)), [4, 4, 2, 1]);
        assert_eq!(fan_out(500, 16_000_000), 2);
    }

    #[test]
    fn every_follower_is_its_parent_s_child_within_the_predicted_depth() {
        for (fan_out, ranks) in FAN_OUTS.into_iter().flat_map(|f| (2..90).map(move |n| (f, n))) {
            let tree = Descent { fan_out, batch_bytes: 1 };
            let last = ranks - 1;
            assert!(tree.children(tree.parent(last), ranks).any(|child| child == last));
            let parent = |&index: &usize| (index > 0).then(|| tree.parent(index));
            assert_eq!(
                std::iter::successors(Some(last), parent).count() - 1,
                depth(ranks, fan_out)
            );
        }
    }
}
