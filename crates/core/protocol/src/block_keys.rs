//! What each block of a job's chunks depends on, by which a later job of its series compares itself.

use gridspan_model::{InputDigest, job::Growth};
use serde::{Deserialize, Serialize};

/// What a chunk's output depends on. A block's key is the sum of its chunks'.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Key {
    /// All that its kernel could see, but for the chunk's own bytes. Partials have a digest of those.
    pub setting: InputDigest,
    /// Where its bytes lie, and their file's stamp. If that is the same, they need not be read.
    pub stamp: InputDigest,
}

/// The key of each block of one job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Keys {
    pub chunks: u64,
    pub blocks: Vec<Key>,
    /// Whether the stamps would show any later write to the input.
    pub trusts_stamps: bool,
}

impl Keys {
    /// `chunks` has the key of each.
    pub fn of(chunks: &[Key], trusts_stamps: bool) -> Self {
        let count = chunks.len() as u64;
        let blocks = chunks.chunks(Growth::chunks_a_block(count) as usize).map(sum).collect();
        Self { chunks: count, blocks, trusts_stamps }
    }

    pub fn are_for(&self, chunks: u64) -> bool {
        self.chunks == chunks
            && self.blocks.len() as u64 == chunks.div_ceil(Growth::chunks_a_block(chunks))
    }
}

pub(crate) fn sum(keys: &[Key]) -> Key {
    Key {
        setting: keys.iter().map(|key| key.setting).sum(),
        stamp: keys.iter().map(|key| key.stamp).sum(),
    }
}
