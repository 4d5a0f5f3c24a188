//! Scatter, gather and all-to-all: blocks, each with one sender and one receiver.
//!
//! Cost: one wide-area step, and one flow for each pair of sites, however many ranks they have.
//! Each byte enters its receiver's site once; the fabric may relay it through others on the way.
//!
//! Senders cut their blocks into fragments. A site's leader sorts fragments into bundles by their next
//! stop, and so holds one open bundle for each stop and never a whole block.

use gridspan_model::mpi::Rank;
use serde::{Deserialize, Serialize};

/// A bundle leaves once it is this full: 40 ms of the slowest links, and few messages in a site.
const BUNDLE_BYTES: usize = 256 << 10;
/// Small enough for several blocks to share a bundle.
const FRAGMENT_BYTES: usize = 128 << 10;
/// Room for a fragment's other fields and a bundle's last byte.
const LABEL_BYTES: usize = 64;
pub const MAX_BUNDLE_BYTES: usize = BUNDLE_BYTES + FRAGMENT_BYTES + LABEL_BYTES;

/// What the blocks under way may put in the queue of a root's cable. It fills 10 Gb/s over 0.3 ms.
pub const BURST_BYTES: usize = 384 << 10;
/// A longer block is held back by its own connection's window.
const MOST_BURST_BYTES: usize = 128 << 10;
/// A shorter block costs no more than the message that would give it its turn.
const LEAST_TURN_BYTES: usize = 8 << 10;

/// How much of a block may be in a queue at once.
pub fn burst_bytes(block_bytes: usize) -> usize {
    block_bytes.min(MOST_BURST_BYTES)
}

/// Whether a block between a root and one of its site's `ranks` waits for its turn. Both ends can tell.
pub fn takes_turns(block_bytes: usize, ranks: usize) -> bool {
    block_bytes >= LEAST_TURN_BYTES && burst_bytes(block_bytes) * (ranks - 1) > BURST_BYTES
}

/// A stretch of a block. The fragments of one block stay in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fragment<'a> {
    pub from: Rank,
    pub to: Rank,
    pub block_bytes: u64,
    #[serde(with = "serde_bytes")]
    pub bytes: &'a [u8],
}

/// Cuts up all of one sender's blocks, taking from each in turn so that all flows start at once.
pub fn fragments<'a>(
    from: Rank,
    blocks: impl IntoIterator<Item = (Rank, &'a [u8])>,
) -> impl Iterator<Item = Fragment<'a>> {
    let mut turns: std::collections::VecDeque<_> = (blocks.into_iter())
        .map(|(to, block)| (to, block.len() as u64, block.chunks(FRAGMENT_BYTES)))
        .collect();
    std::iter::from_fn(move || {
        loop {
            let (to, block_bytes, mut rest) = turns.pop_front()?;
            if let Some(bytes) = rest.next() {
                turns.push_back((to, block_bytes, rest));
                return Some(Fragment { from, to, block_bytes, bytes });
            }
        }
    })
}

/// Packs the fragments for one next hop into bundles. The last bundle is marked as such.
#[derive(Debug, Default)]
pub struct Bundler(Vec<u8>);

impl Bundler {
    /// Returns a bundle if this fragment fills it.
    pub fn add(&mut self, fragment: &Fragment) -> Option<Vec<u8>> {
        self.0 = postcard::to_extend(fragment, std::mem::take(&mut self.0)).expect("memory grows");
        (self.0.len() >= BUNDLE_BYTES).then(|| self.seal(false))
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.seal(true)
    }

    fn seal(&mut self, last: bool) -> Vec<u8> {
        self.0.push(u8::from(last));
        std::mem::take(&mut self.0)
    }
}

/// A decoded batch of fragments.
#[derive(Debug, PartialEq, Eq)]
pub struct Bundle<'a> {
    pub fragments: Vec<Fragment<'a>>,
    pub last: bool,
}

impl<'a> Bundle<'a> {
    /// `None` if these bytes did not come from a [`Bundler`].
    pub fn open(bytes: &'a [u8]) -> Option<Self> {
        let (&last, mut rest) = bytes.split_last()?;
        let mut fragments = Vec::new();
        while !rest.is_empty() {
            let fragment: Fragment;
            (fragment, rest) = postcard::take_from_bytes(rest).ok()?;
            fragments.push((fragment.bytes.len() <= FRAGMENT_BYTES).then_some(fragment)?);
        }
        Some(Self { fragments, last: last == 1 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A fragment has no length of its own and cannot grow, so that its bytes need not be copied.
    #[test]
    fn a_bundle_has_the_bytes_of_release_0_2_0() {
        let mut bundler = Bundler::default();
        bundler.add(&Fragment { from: 1, to: 300, block_bytes: 5, bytes: b"ab" });
        assert_eq!(bundler.finish(), [1, 0xac, 2, 5, 2, b'a', b'b', 1]);
    }
}
