//! The checkpoints that kernels take within a chunk. Gateways keep them until the chunk is computed.
//!
//! They are never synced or copied, since the loss of one costs only time.

use std::{collections::BTreeSet, time::Duration};

use gridspan_model::{Chunk, Digest, JobId, Peer, Role, Site, job::Blob};
use serde::{Deserialize, Serialize};

/// Says which attempts may go on from a checkpoint: those for which their node derives the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name {
    pub job: JobId,
    pub chunk: Chunk,
    /// Stands for the kernel, the job's files and the chunk's bytes.
    pub work: Digest,
}

/// One state that a kernel has declared whole.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub name: Name,
    /// The state's file or folder, as a tar archive.
    pub archive: Blob,
    /// For how long kernels have run to get this far. Of two checkpoints, the one with more is used.
    pub worked: Duration,
}

/// A checkpoint, and the gateway that has it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Held {
    pub holder: Peer,
    pub checkpoint: Checkpoint,
}

/// What a node asks a gateway of its site, or one gateway another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered in bulk with a `Vec<Held>`: what the gateways of those sites have under this name.
    Find { name: Name, sites: BTreeSet<Site> },
    /// The same for what the gateway itself has.
    List(Vec<Name>),
    /// Has these gateways drop what they have under the name. Answered with `()`.
    Remove { name: Name, holders: BTreeSet<Peer> },
}

impl Request {
    /// Whether the `caller` may ask this of a gateway of the `site`.
    pub fn is_allowed(&self, caller: Peer, site: Site) -> bool {
        match (self, caller.role) {
            (Self::List(_) | Self::Remove { .. }, Role::Gateway) => true,
            (Self::List(_), _) => false,
            (_, role) => role == Role::Node && caller.site == site,
        }
    }
}
