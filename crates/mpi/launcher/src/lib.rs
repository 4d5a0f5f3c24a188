//! Starting the ranks of an unchanged MPI program on one node: which MPI it needs, the servers
//! through which that MPI finds its peers, and the processes themselves.

mod interconnect;
mod launcher;
mod linkage;
mod node_map;
pub mod node_set;
mod pmi;
mod pmix;
mod process;
mod transports;

use bytes::Bytes;
use gridspan_model::mpi::Rank;
pub use gridspan_rank::libraries::Build;
pub use interconnect::Interconnect;
pub use launcher::{Launcher, NodeLayout};
pub use linkage::{Linkage, locate};
#[cfg(feature = "fuzzing")]
pub use pmi::Server as PmiServer;
pub use process::{Process, ProcessTree};
use tokio::sync::{mpsc, oneshot};

/// What the ranks' MPI asks of its launcher.
#[derive(Debug)]
pub enum Request {
    /// The rank has entered `MPI_Init`.
    Joined(Rank),
    /// The rank has been through `MPI_Finalize`.
    Finalized(Rank),
    Abort {
        rank: Rank,
        code: i32,
    },
    /// A PMIx fence or a PMI-1 barrier: this node's ranks wait until every node has made this
    /// request. The answer is all the nodes' data, concatenated in any order.
    Fence {
        data: Bytes,
        answer: oneshot::Sender<Bytes>,
    },
}

/// Unbounded, since a rank has at most a few requests outstanding.
type Requests = mpsc::UnboundedSender<Request>;
