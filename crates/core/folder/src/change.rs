//! The entries of a folder's log.

use std::{collections::BTreeSet, ops::Range};

use gridspan_model::{
    folder::{Consulted, Kind, Modified, Original, RawPath},
    job::Blob,
    mpi::Rank,
};
use serde::{Deserialize, Serialize};

/// A file, folder or link, whatever its names. No number is used twice in a job's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct InodeId(pub u64);

/// A name in a folder.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub folder: InodeId,
    pub name: RawPath,
}

/// What one rank wrote to one file between two syncs, back to back. It never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PieceId {
    pub rank: Rank,
    pub number: u64,
}

/// Something that holds bytes of files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Store {
    /// The user's file that this inode began as.
    Original(InodeId),
    /// On its rank's node.
    Piece(PieceId),
    /// On the replicas, as part of a checkpoint.
    Pack(Blob),
}

/// Where the bytes of a stretch of a file are. It is the same for every part of the stretch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub store: Store,
    /// The position in the store less the offset in the file, wrapping.
    shift: u64,
}

/// A stretch of a file, and its source. `None` is a hole.
pub type Stretch = (Range<u64>, Option<Source>);

/// One step in a folder's history. Any change can be applied to any tree.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// Some of what the user has in a folder. The inodes are numbered from `first`.
    Listed {
        folder: InodeId,
        first: InodeId,
        entries: Vec<(RawPath, Original)>,
        is_last: bool,
    },
    /// A rank has read the user's file at this path, which may now not change.
    Read(RawPath),
    Make {
        inode: InodeId,
        at: Place,
        kind: Kind,
        mode: u32,
    },
    Link {
        inode: InodeId,
        at: Place,
    },
    Remove {
        inode: InodeId,
        at: Place,
    },
    Move {
        inode: InodeId,
        from: Place,
        to: Place,
    },
    /// The file grows to hold the stretches.
    Write {
        inode: InodeId,
        stretches: Vec<Stretch>,
    },
    /// A whole piece, at whatever is the file's end by then.
    Append {
        inode: InodeId,
        piece: PieceId,
        bytes: u64,
    },
    Set {
        inode: InodeId,
        bytes: Option<u64>,
        mode: Option<u32>,
        modified: Option<Modified>,
    },
    /// The log up to here is the next checkpoint. The `grown` files have been made longer since its
    /// restart files were finished.
    Cut {
        grown: BTreeSet<InodeId>,
    },
    /// All the ranks of this site, by its index, have ended and have published what they wrote.
    Ended(u16),
    /// A rank has looked for this name in vain.
    Missed(Place),
    /// In its copy, a rank has put a new folder in this one's place. It keeps its inode here, since
    /// other ranks return their files into it.
    Renew(InodeId),
    /// A rank has listed a folder.
    Browsed(InodeId),
    /// A rank has found one of the user's files, folders or links by its name.
    Seen(InodeId),
    Consulted(Consulted),
    /// A rank has destroyed one of the user's files unopened, in its own of so many `copies`.
    Dropped {
        inode: InodeId,
        copies: Rank,
    },
}

/// A change, with the rank that made it and its site's time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Logged {
    pub rank: Rank,
    pub time: Modified,
    pub change: Change,
}

impl Source {
    /// The file's byte at `offset` is the store's at `position`.
    pub fn new(store: Store, offset: u64, position: u64) -> Self {
        Self { store, shift: position.wrapping_sub(offset) }
    }

    /// Where in the store a range of the file is.
    pub fn locate(self, range: &Range<u64>) -> Range<u64> {
        range.start.wrapping_add(self.shift)..range.end.wrapping_add(self.shift)
    }
}

impl Change {
    /// Encloses the bytes that it writes, adds or cuts off in a file of this length, if there are any.
    pub(crate) fn span(&self, length: u64) -> Option<Range<u64>> {
        let span = match self {
            Self::Write { stretches, .. } => {
                // One that is empty only makes the file longer.
                let start =
                    |range: &Range<u64>| if range.is_empty() { length } else { range.start };
                let ranges = stretches.iter().map(|(range, _)| range);
                ranges.clone().map(start).min()?..ranges.map(|range| range.end).max()?
            }
            Self::Append { bytes, .. } => length..length.saturating_add(*bytes),
            &Self::Set { bytes: Some(bytes), .. } => bytes.min(length)..bytes.max(length),
            _ => return None,
        };
        (!span.is_empty()).then_some(span)
    }

    /// The inode that it changes, and the names that it takes away and gives.
    pub fn touches(&self) -> (Option<InodeId>, Option<&Place>, Option<&Place>) {
        match self {
            Self::Make { inode, at, .. } | Self::Link { inode, at } => {
                (Some(*inode), None, Some(at))
            }
            Self::Remove { inode, at } => (Some(*inode), Some(at), None),
            Self::Move { inode, from, to } => (Some(*inode), Some(from), Some(to)),
            Self::Write { inode, .. }
            | Self::Append { inode, .. }
            | Self::Set { inode, .. }
            | Self::Renew(inode) => (Some(*inode), None, None),
            Self::Listed { .. }
            | Self::Read(_)
            | Self::Missed(_)
            | Self::Browsed(_)
            | Self::Seen(_)
            | Self::Consulted(_)
            | Self::Dropped { .. }
            | Self::Cut { .. }
            | Self::Ended(_) => (None, None, None),
        }
    }
}
