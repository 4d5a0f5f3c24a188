//! The one request for bulk bytes: a range of a named blob, which any holder may answer.

use std::{fmt, ops::Range, sync::Arc};

use gridspan_model::{
    Digest, FileId, JobId, PartialId, Peer, Role,
    export::Access,
    job::{Blob, ChunkLocation, SiteFile},
};
use serde::{Deserialize, Serialize};

use crate::{
    cache::Version,
    call::{HoldId, Read},
};

/// Asks for a range of a blob.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Get {
    pub name: BlobName,
    pub range: Range<u64>,
    pub form: Form,
}

/// What the answer to a request for an exported file is made of. Other blobs are always plain.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Form {
    Plain,
    /// The holder should compress the bytes if that pays, because the link ahead is congested.
    Packed,
    /// Only the digest that the bytes have now. The caller has them cached in this version.
    Digest(Version),
}

/// Names some bytes. A name grants no access: [`BlobName::may_get`] says who may ask whom.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BlobName {
    /// A user's file with a known stamp, under its export's rules. Its first `header_bytes` are sent
    /// in front of the range.
    Export { file: SiteFile, header_bytes: u64, access: Arc<Access> },
    /// What a gateway holds for its site: a chunk for the nodes, or bytes for a cache host.
    Held(HoldId),
    /// One of a job's files, of which a host may have only some blocks. A gateway fetches those that
    /// it lacks: `from` another site's gateway if its leader names one.
    File { job: JobId, file: FileId, from: Option<Peer> },
    /// An object in a host's cache. It is checked as a whole, so the range must be all of it.
    Cached(Digest),
    /// A result or an upload, which the replicas have synced.
    Saved(Blob),
    /// One version of a partial, whichever the holder has: its index, and then the blocks that the
    /// index lists. A replica passes on blocks while later ones are still to arrive.
    Partial { job: JobId, partial: PartialId },
    /// A partial that lies in a node's memory: its layout, and then its bare cells.
    Cells { job: JobId, partial: PartialId },
}

impl Get {
    pub fn new(name: BlobName, range: Range<u64>) -> Self {
        Self { name, range, form: Form::Plain }
    }

    /// For a partial, whose length only its holder knows.
    pub fn whole(name: BlobName) -> Self {
        Self::new(name, 0..u64::MAX)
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
            (Self::Export { .. }, Gateway, Gateway) => true,
            (Self::Export { .. } | Self::Cached(_), Gateway | Node, Gateway | Node) => is_same_site,
            (Self::File { from: None, .. }, Gateway, Gateway) => true,
            (Self::File { from: None, .. }, Gateway | Node, Gateway | Node) => is_same_site,
            (Self::File { .. }, Gateway, Gateway) => is_same_site,
            (Self::Held(_), Gateway | Node, Gateway) => is_same_site,
            (Self::Saved(_), Gateway | Replica, Replica) => true,
            (Self::Partial { .. }, Gateway | Node, Node) | (Self::Cells { .. }, Node, Node) => {
                is_same_site
            }
            (Self::Partial { .. }, Replica, Replica) => true,
            _ => false,
        }
    }
}

impl fmt::Display for BlobName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Export { file, .. } => write!(f, "{}:{}", file.site, file.path.display()),
            Self::Held(_) => write!(f, "the copy at a gateway"),
            Self::File { job, file, .. } => write!(f, "file {} of job {job}", file.0),
            Self::Cached(digest) => write!(f, "the cached copy of {digest}"),
            Self::Saved(blob) => write!(f, "the saved copy of {}", blob.digest),
            Self::Partial { job, partial } | Self::Cells { job, partial } => {
                write!(f, "partial {partial} of job {job}")
            }
        }
    }
}
