//! The streams that reach a gang's gateway.

use bytes::Bytes;
use gridspan_model::{NodeId, Peer, Role, mpi::Rank};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum GangCall {
    /// A node takes its seat. All that passes between it and the gateway shares this stream.
    Join(NodeId),
    /// Another site's share of each fence, in order.
    Fences,
    Tunnel(Passage),
    /// On behalf of a user, who must own the job.
    Console(Peer, Console),
}

/// A byte stream from one rank to another.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Passage {
    pub from: Rank,
    pub to: Rank,
    pub door: Door,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Door {
    /// A TCP port on which the rank's own MPI listens.
    Port(u16),
    /// Gridspan's library in the rank, which is given this tag.
    Tag(u64),
}

/// Answers are as the desk's.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Console {
    /// Answered with one `Option<Printed>` after another, from this position on. `None` is the end.
    Output(u64),
    /// Takes one [`Typed`] after another, and answers each with whether rank 0 takes more.
    Input,
}

/// What ranks wrote.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Printed {
    pub is_error: bool,
    pub bytes: Bytes,
    /// The position from which to ask for what follows.
    pub next: u64,
}

/// Part of rank 0's standard input, or with no bytes its end. It is safe to send twice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Typed {
    pub offset: u64,
    pub bytes: Bytes,
}

impl GangCall {
    pub fn is_allowed(self, caller: Peer, callee: Peer) -> bool {
        match self {
            Self::Join(_) => caller.role == Role::Node && caller.site == callee.site,
            Self::Fences | Self::Tunnel(_) | Self::Console(..) => caller.role == Role::Gateway,
        }
    }
}
