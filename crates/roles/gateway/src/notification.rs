//! What the gateway's tasks tell its driver.

use std::{net::SocketAddr, sync::Arc};

use gridspan_model::{ChunkSet, HostId, JobId, NodeId};
use gridspan_protocol::{
    cache::Warming,
    gang::{GangId, GangStatus},
    lease::Part,
    message::{FromNode, Hello, ToNode},
};
use gridspan_site::gateway::{Occupancy, SourceFault};
use tokio::sync::{mpsc, oneshot};

/// A message from one of the gateway's tasks to its driver.
pub enum Notification {
    Joined(SessionId, Hello, mpsc::Sender<ToNode>),
    Said(SessionId, FromNode),
    Left(SessionId),
    BroadcastFailed(JobId, SourceFault),
    Cached(JobId, ChunkSet),
    Step(Part),
    StepEnded(JobId),
    Deferred(Arc<Warming>),
    Gang(GangId, GangStatus),
    Confirmed(JobId, ChunkSet),
    Occupancy(oneshot::Sender<Occupancy>),
    /// Asks for the hosts that work on the job, each with the address of its keeper.
    Keepers(JobId, oneshot::Sender<Vec<(HostId, SocketAddr)>>),
}

/// The identity of one session. It differs from that of the same node's earlier session, whose end
/// may be noticed later.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct SessionId {
    pub node: NodeId,
    pub number: u64,
}
