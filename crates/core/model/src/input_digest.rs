//! What a partial was computed from.

use std::{iter::Sum, ops::Range};

use serde::{Deserialize, Serialize};

use crate::{Chunk, Digest};

/// A checksum of the bytes that the kernel was given, over all chunks of a partial. A parent's is
/// the sum of its children's, so it can be worked out again from the input alone. A resumed job
/// keeps a partial only if the two agree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct InputDigest([u8; 16]);

impl InputDigest {
    /// `content` is the hash of the kernel's standard input.
    pub fn of(chunk: Chunk, content: Digest) -> Self {
        let hash = blake3::keyed_hash(&content.0, &chunk.to_le_bytes());
        Self(hash.as_bytes().as_chunks().0[0])
    }

    /// Of these chunks, if the hash of each is known.
    pub fn of_span(span: Range<Chunk>, content: impl Fn(Chunk) -> Option<Digest>) -> Option<Self> {
        span.map(|chunk| Some(Self::of(chunk, content(chunk)?))).sum()
    }

    /// Of a whole job, given the hash of each chunk.
    pub fn of_all(contents: &[Digest]) -> Self {
        (0..).zip(contents).map(|(chunk, &content)| Self::of(chunk, content)).sum()
    }
}

impl std::fmt::Display for InputDigest {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl Sum for InputDigest {
    fn sum<I: Iterator<Item = Self>>(digests: I) -> Self {
        Self(digests.map(|it| u128::from_le_bytes(it.0)).fold(0, u128::wrapping_add).to_le_bytes())
    }
}
