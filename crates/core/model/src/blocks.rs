//! How a blob is cut into blocks, which are stored, checked and fetched one by one.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Enough for every link to have a fair share, and few enough to scan for each request.
const WANTED_BLOCKS: u64 = 1024;
/// Below this, a block's request costs more than its bytes.
const LEAST_BLOCK_BYTES: u64 = 64 << 10;
/// A block is passed on only once it is whole, and this much takes 170 ms at 50 Mb/s.
const LARGE_BLOCK_BYTES: u64 = 1 << 20;
/// Bounds the time that choosing a block takes. Beyond it, blocks grow after all.
const MOST_BLOCKS: u64 = 16_384;

/// A block's number within its blob.
pub type Block = usize;

/// The division of a blob into blocks of one size. Only the last may be shorter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blocks {
    bytes: u64,
    block_bytes: std::num::NonZeroU64,
}

impl Blocks {
    /// Panics if `block_bytes` is zero.
    pub fn new(bytes: u64, block_bytes: u64) -> Self {
        Self { bytes, block_bytes: block_bytes.try_into().expect("a block has bytes") }
    }

    /// For a blob that spreads to many hosts. It depends only on the size, so all agree on it.
    pub fn of(bytes: u64) -> Self {
        let wanted = (bytes / WANTED_BLOCKS).clamp(LEAST_BLOCK_BYTES, LARGE_BLOCK_BYTES);
        Self::new(bytes, wanted.max(bytes.div_ceil(MOST_BLOCKS)).next_power_of_two())
    }

    pub fn bytes(self) -> u64 {
        self.bytes
    }

    /// The size of all but the last.
    pub fn block_bytes(self) -> u64 {
        self.block_bytes.get()
    }

    pub fn count(self) -> usize {
        self.bytes.div_ceil(self.block_bytes()) as usize
    }

    pub fn all(self) -> Range<Block> {
        0..self.count()
    }

    pub fn length(self, block: Block) -> u64 {
        let Range { start, end } = self.range(block);
        end - start
    }

    /// Panics if there is no such block.
    pub fn range(self, block: Block) -> Range<u64> {
        assert!(block < self.count(), "block {block} of {self:?}");
        let start = block as u64 * self.block_bytes();
        start..self.bytes.min(start.saturating_add(self.block_bytes()))
    }

    /// The blocks that hold these bytes. `None` unless the range lies within the blob.
    pub fn covering(self, range: &Range<u64>) -> Option<Range<Block>> {
        if range.start > range.end || range.end > self.bytes {
            return None;
        }
        let first = (range.start / self.block_bytes()) as Block;
        let end = range.end.div_ceil(self.block_bytes()) as Block;
        Some(first..if range.is_empty() { first } else { end })
    }
}
