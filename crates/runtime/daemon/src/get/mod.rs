//! A [`Get`](gridspan_protocol::get::Get) on a stream: the one framing of bulk bytes.
//!
//! The answer is a [`Response`], and then steps: a `u32` length and that many bytes. A holder that
//! cannot go on, because a file has changed or a block is damaged, sends a length of zero and a
//! fault instead. So no doubtful byte ever leaves, and the sound ones before it still arrive.
//!
//! A step may be compressed. Its length then has the top bit set, and its true length follows.
//!
//! A connection inside a site carries one request after another.

mod answer;
mod connections;
pub mod put;
mod send;

use std::time::Duration;

use gridspan_protocol::{cache::Terms, get::BlobName};
use gridspan_site::gateway::SourceFault;
use serde::{Deserialize, Serialize};

pub use self::{
    answer::Answer,
    connections::Connections,
    send::{accept, overlap, refuse, send_blob, send_fault, send_step, step_frame},
};

/// The first answer to a request.
pub type Response = Result<Head, Refusal>;

/// What a holder says before the bytes.
#[derive(Clone, Serialize, Deserialize)]
pub struct Head {
    /// How many follow.
    pub bytes: u64,
    /// Those of the export, for an exported file.
    pub terms: Option<Terms>,
}

/// Why a machine does not serve a request.
#[derive(Serialize, Deserialize)]
pub enum Refusal {
    /// The machine has looked, and has no such blob. Another of its site may.
    Missing,
    Fault(SourceFault),
    /// From a replica: its store hosts have the first of the bytes, at these places.
    Elsewhere(Vec<gridspan_model::stores::Place>),
}

/// How long a transfer on the overlay may stand still. It may queue behind a model for minutes. A
/// frozen peer is noticed sooner by others: a request that is overdue also goes to another provider,
/// and the leader drops a silent gateway's requests.
pub const PATIENCE: Duration = Duration::from_secs(600);

/// Marks the length of a compressed step.
const PACKED: u32 = 1 << 31;

pub const LENGTH_BYTES: usize = size_of::<u32>();

pub fn out_of_reach(
    name: &(impl std::fmt::Display + ?Sized),
    why: impl std::fmt::Display,
) -> SourceFault {
    SourceFault::OutOfReach(format!("{name}: {why}"))
}

impl Refusal {
    /// The fault to report when no other machine can be asked.
    pub fn into_fault(self, name: &BlobName) -> SourceFault {
        match self {
            Self::Missing | Self::Elsewhere(_) => {
                out_of_reach(name, "no machine that sees it can be reached")
            }
            Self::Fault(fault) => fault,
        }
    }
}

impl From<SourceFault> for Refusal {
    fn from(fault: SourceFault) -> Self {
        Self::Fault(fault)
    }
}

#[cfg(test)]
gridspan_schema::keep!(reading, Sent: Response);
