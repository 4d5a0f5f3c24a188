//! What a site proxy's tasks tell its aggregator.

use bytes::Bytes;
use gridspan_model::{NodeId, Peer};
use gridspan_protocol::gang::{Contents, FileSet, GangCommand, Leftovers};
use tokio::sync::mpsc::UnboundedSender;

use crate::protocol::{Contribution, FromRankLauncher};

/// Something that has happened to a site's part of a gang.
pub enum Event {
    /// The sender takes encoded `ToRankLauncher` messages.
    Joined(NodeId, UnboundedSender<Bytes>),
    Said(NodeId, FromRankLauncher),
    Shared(Peer, Contribution),
    Command(GangCommand),
    Listed(FileSet, Contents),
    Stored(FileSet),
    NotStored(FileSet, String),
    Lost(String),
    /// The rank launchers that have yet to stop are awaited no longer, unless they have made
    /// progress since this count.
    StoppingIsLate(u32),
    Leftovers(Leftovers),
    End,
}
