//! What is asked of a machine that can read an input file: where its chunks are, and what they hold.

use serde::{Deserialize, Serialize};

use super::{Input, Segment, SiteFile, Split, Tiling};
use crate::{ChunkSet, Digest};

/// A question about one file. It fails if the file has been written since it was listed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FileQuery {
    /// Divides the whole file, and hashes that same state of it.
    Divide(SiteFile, Split, Hashing),
    /// Hashes chunks that are known. In the background, it uses only idle processors.
    Hash { chunks: Segment, in_background: bool },
}

/// Which digests of a file are wanted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Hashing {
    Nothing,
    /// Of each chunk as a kernel gets it, with the file's headers in front.
    Chunks,
    /// Of each tile of the array that the file holds.
    Tiles(Tiling),
}

/// The answer to a [`FileQuery`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Examined {
    pub input: Input,
    /// Unless the file is split in another way, or the key may come back.
    pub keys: Option<GatherKeys>,
    pub digests: Vec<Digest>,
}

/// The values that the key of `--split` takes in one file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GatherKeys(ChunkSet);

impl FileQuery {
    pub fn file(&self) -> &SiteFile {
        match self {
            Self::Divide(file, ..) => file,
            Self::Hash { chunks, .. } => &chunks.input.file,
        }
    }

    /// Asks for the digest of all of a file's bytes.
    pub fn digest_of(file: &SiteFile) -> Self {
        Self::Divide(file.clone(), Split::File, Hashing::Chunks)
    }
}

/// The digest of a file, given those of its chunks under [`Split::File`]. An empty file has no chunk.
pub fn whole_digest(digests: &[Digest]) -> Digest {
    digests.first().copied().unwrap_or_else(|| Digest(blake3::hash(&[]).into()))
}

impl GatherKeys {
    /// A value that both have.
    pub fn shared_with(&self, other: &Self) -> Option<i64> {
        let first = self.0.ranges().find_map(|range| other.0.within(range).next())?;
        Some(i64::MIN.wrapping_add_unsigned(first.start))
    }

    pub fn extend(&mut self, other: &Self) {
        self.0.extend(other.0.ranges());
    }
}

impl FromIterator<i64> for GatherKeys {
    fn from_iter<I: IntoIterator<Item = i64>>(values: I) -> Self {
        let places = values.into_iter().map(|value| value.abs_diff(i64::MIN).min(u64::MAX - 1));
        Self(places.map(|place| place..place + 1).collect())
    }
}
