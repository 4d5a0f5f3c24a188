//! The one request for bulk bytes: a range of a named blob, which any holder may answer.

use std::{fmt, net::SocketAddr, ops::Range, sync::Arc};

use gridspan_model::{
    Digest, FileId, JobId, Peer, Role, Route,
    export::Access,
    job::{Blob, ChunkLocation, SiteFile},
};
use serde::{Deserialize, Serialize};

use crate::{checkpoint::Held, tiles::TileList};

/// Asks for a range of a blob.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Get {
    pub name: BlobName,
    pub range: Range<u64>,
    /// The holder should compress the bytes if that pays, because the link ahead is congested.
    pub is_packed: bool,
}

/// Names some bytes. A name grants no access: [`BlobName::may_get`] says who may ask whom.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BlobName {
    /// A user's file with a known stamp, under its export's rules. Its first `header_bytes` are sent
    /// in front of the range.
    Export { file: SiteFile, header_bytes: u64, access: Arc<Access> },
    /// A chunk that waits at a gateway for the site's nodes.
    Chunk(HoldId),
    /// One of a job's files, of which a host may have only some blocks. The range must be whole blocks.
    /// A gateway fetches those that it lacks: `from` another site's gateway if its leader names one.
    File { job: JobId, file: FileId, from: Option<Peer> },
    /// An object in a host's cache. It is checked as a whole, so the range must be all of it.
    Cached(Digest),
    /// A result or an upload, which the replicas have synced, or a store host's share of one.
    Saved(Blob),
    /// These tiles, one after another. The range must be all of them. The holder fetches those that
    /// it lacks, and passes each on as it comes.
    Tiles(TileList),
    /// A checkpoint's archive. A gateway that is not its holder brings it for a node, by this route.
    Checkpoint(Box<Held>, Route),
}

impl Get {
    pub fn new(name: BlobName, range: Range<u64>) -> Self {
        Self { name, range, is_packed: false }
    }

    /// The same request, if it is for an exported file.
    pub fn as_read(&self) -> Option<Read> {
        let BlobName::Export { file, header_bytes, access } = self.name.clone() else {
            return None;
        };
        Some(Read {
            chunk: ChunkLocation { file, header_bytes, range: self.range.clone() },
            access,
        })
    }
}

impl From<Read> for Get {
    fn from(Read { chunk: ChunkLocation { file, header_bytes, range }, access }: Read) -> Self {
        Self::new(BlobName::Export { file, header_bytes, access }, range)
    }
}

impl BlobName {
    /// Whether a member with the `caller`'s certificate may ask the `callee` for it.
    pub fn may_get(&self, caller: Peer, callee: Peer) -> bool {
        use Role::*;
        let is_same_site = caller.site == callee.site;
        match (self, caller.role, callee.role) {
            (Self::Export { .. } | Self::Checkpoint(..), Gateway, Gateway) => true,
            (Self::Export { .. } | Self::Cached(_), Gateway | Node, Gateway | Node) => is_same_site,
            (Self::File { from: None, .. }, Gateway, Gateway) => true,
            (Self::File { from: None, .. }, Gateway | Node, Gateway | Node) => is_same_site,
            (Self::File { .. }, Gateway, Gateway) => is_same_site,
            (Self::Tiles(_), Node, Gateway | Node) | (Self::Tiles(_), Gateway, Gateway) => {
                is_same_site
            }
            (Self::Chunk(_) | Self::Checkpoint(..), Node, Gateway) => is_same_site,
            (Self::Saved(_), Gateway | Replica | Store, Replica | Store) => true,
            _ => false,
        }
    }
}

impl fmt::Display for BlobName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Export { file, .. } => write!(f, "{}:{}", file.site, file.path.display()),
            Self::Chunk(_) => write!(f, "a chunk at a gateway"),
            Self::File { job, file, .. } => write!(f, "file {} of job {job}", file.0),
            Self::Tiles(list) => write!(f, "tiles of file {} of job {}", list.file.0, list.job),
            Self::Cached(digest) => write!(f, "the cached copy of {digest}"),
            Self::Checkpoint(held, _) => write!(f, "a checkpoint at {}", held.holder),
            Self::Saved(blob) => write!(f, "the saved copy of {}", blob.digest),
        }
    }
}

/// The part of an exported file that is one chunk, or one block of a job's file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Read {
    pub chunk: ChunkLocation,
    pub access: Arc<Access>,
}

impl std::ops::Deref for Read {
    type Target = ChunkLocation;

    fn deref(&self) -> &ChunkLocation {
        &self.chunk
    }
}

impl Read {
    /// Another range of the same file, without its headers.
    pub fn with_range(&self, range: Range<u64>) -> Self {
        let chunk = ChunkLocation { file: self.file.clone(), header_bytes: 0, range };
        Self { chunk, access: self.access.clone() }
    }
}

/// Names one chunk that a gateway keeps for its leader. Drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HoldId(pub u128);

/// A machine of the caller's own site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Machine {
    Gateway(Peer),
    Node(SocketAddr),
}

/// Where a node finds a chunk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Location {
    pub get: Get,
    /// A machine that can answer it. For a file of this site, the node's own host may be able to.
    pub holder: Machine,
    /// Of the file that it is a part of.
    pub path: std::path::PathBuf,
}
