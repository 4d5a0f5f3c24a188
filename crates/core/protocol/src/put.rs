//! The one request that hands bulk bytes to a gateway or a cache host.

use std::collections::BTreeSet;

use gridspan_model::{
    Chunk, JobId, Peer, Role, Site, User,
    job::{Blob, Keeping},
};
use serde::{Deserialize, Serialize};

use crate::{cache::NewEntry, checkpoint::Checkpoint};

/// Says what the bytes that follow are, and so for how long they stay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Put {
    /// An entry for the callee's own cache disks.
    Entry(NewEntry),
    /// A chunk's output, to keep at all the sites that are to hold it. Answered with its `Receipt`.
    Output { job: JobId, chunk: Chunk, output: Blob },
    /// Such an output, for another site that holds its stage.
    StageCopy { user: User, keeping: Box<Keeping>, output: Blob },
    /// A checkpoint for the `sites` that may run its job, or for all if there are none.
    Checkpoint { checkpoint: Checkpoint, sites: BTreeSet<Site> },
}

impl Put {
    pub fn bytes(&self) -> u64 {
        match self {
            Self::Entry(entry) => entry.bytes,
            Self::Output { output, .. } | Self::StageCopy { output, .. } => output.bytes,
            Self::Checkpoint { checkpoint, .. } => checkpoint.archive.bytes,
        }
    }

    /// Whether a member with the `caller`'s certificate may hand this to the `callee`.
    pub fn is_allowed(&self, caller: Peer, callee: Peer) -> bool {
        use Role::*;
        match (self, caller.role, callee.role) {
            (Self::Entry(_), Gateway, Gateway | Node)
            | (Self::Output { .. } | Self::Checkpoint { .. }, Node, Gateway) => {
                caller.site == callee.site
            }
            (Self::StageCopy { .. }, Gateway, Gateway) => true,
            _ => false,
        }
    }
}
