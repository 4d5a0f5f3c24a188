//! The base layer of an MPI job's folder: the user's files and the site's exports, as ranks read them.

use std::{ops::Range, path::PathBuf};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Digest,
    folder::{Original, RawPath},
};

/// Files are moved, checked and cached in blocks of this size. One takes 42 ms at 50 Mb/s.
pub const BLOCK_BYTES: u64 = 256 << 10;

/// The blocks whose digests are asked for at once. Hashing them takes about 10 ms.
pub const EXTENT_BLOCKS: u64 = 64;

/// A folder's entries, in the order of their names. Devices, sockets and named pipes are left out.
pub type Listing = Vec<(RawPath, Original)>;

/// A question about one absolute path, which has no link on its way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Query {
    pub path: RawPath,
    pub what: Question,
}

/// What a [`Query`] asks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Question {
    List,
    /// Answered with [`Answer::Same`] if the file still has this stamp.
    Check {
        stamp: u64,
    },
    /// A file of one block comes with its digest if it `wants_bytes`, which saves a round trip.
    Extent {
        stamp: u64,
        extent: u64,
        wants_bytes: bool,
    },
    Block {
        stamp: u64,
        block: u64,
    },
    /// Answered with [`Answer::Same`] if the file is empty, whatever its stamp.
    CheckEmpty,
}

/// The answer to a [`Query`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Same,
    Listing(Listing),
    Extent(Extent, Option<Bytes>),
    Block(Bytes),
}

/// The digests of up to [`EXTENT_BLOCKS`] blocks, and what their export allows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Extent {
    pub digests: Vec<Digest>,
    pub export: Option<PathBuf>,
    pub may_keep: bool,
    pub may_relay: bool,
}

/// Why a [`Query`] has no answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    Missing,
    /// With a sentence for the job's log.
    Denied(String),
    /// The file no longer has that stamp.
    Changed,
    /// Whoever has the file is out of reach. Ranks never see this: they wait.
    Unavailable(String),
    /// A program on that host could have had what it wants, or would have heard of a failing disk.
    /// So a view must not pass this off as a refusal. With a sentence for the job's log.
    Unreadable(String),
    /// The folder may be entered but not listed. Whoever asks for its names is denied, as on the disk.
    /// To whoever looks for one name in it, it is [`Self::Unreadable`].
    Unlistable(String),
}

/// What every [`Query`] yields.
pub type Reply = Result<Answer, Refusal>;

/// Where a block lies in a file of this length. It is empty past the end.
pub fn block_range(block: u64, file_bytes: u64) -> Range<u64> {
    let start = block.saturating_mul(BLOCK_BYTES).min(file_bytes);
    start..start.saturating_add(BLOCK_BYTES).min(file_bytes)
}
