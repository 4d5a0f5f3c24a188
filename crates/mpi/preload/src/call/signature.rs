//! What all ranks must agree on about a call.

use std::fmt;

use gridspan_rank::{Incarnation, Rank};
use serde::{Deserialize, Serialize};

use crate::{communicator::CommunicatorId, process};

/// Which collective function was called.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Allgather,
    Allgatherv,
    Allreduce,
    Alltoall,
    Alltoallv,
    Barrier,
    Bcast,
    Finalize,
    Gather,
    Gatherv,
    Reduce,
    #[serde(rename = "Reduce_scatter")]
    ReduceScatter,
    #[serde(rename = "Reduce_scatter_block")]
    ReduceScatterBlock,
    Scatter,
    Scatterv,
    Alltoallw,
    Exscan,
    Scan,
    /// Any of the calls that make a communicator.
    #[serde(rename = "Comm_create")]
    CommCreate,
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("MPI_")?;
        self.serialize(f)
    }
}

/// The arguments of a call that must be the same at every rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature {
    pub kind: Kind,
    pub root: Option<Rank>,
    /// Of the whole or of each block, where every rank knows it.
    pub bytes: Option<u64>,
    /// A hash of how the bytes are divided, where every rank knows that.
    pub counts: u64,
}

impl fmt::Display for Signature {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", self.kind)?;
        self.bytes.map_or(Ok(()), |bytes| write!(f, " of {bytes} bytes"))?;
        self.root.map_or(Ok(()), |root| write!(f, " with root {root}"))
    }
}

/// Identifies a collective call by its place in its communicator's sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CallId {
    pub incarnation: Incarnation,
    pub communicator: CommunicatorId,
    pub number: u64,
}

impl fmt::Display for CallId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "collective call {} on {}", self.number, self.communicator)
    }
}

/// A rank's statement of which call it is in. Every message between sites carries one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Claim {
    pub call: CallId,
    /// In the world.
    pub rank: Rank,
    pub signature: Signature,
}

impl Claim {
    /// Stops the job unless the other rank is in the very same call.
    pub fn check_against(&self, other: &Self) {
        if (self.call, self.signature) == (other.call, other.signature) {
            return;
        }
        let [first, second] = if self.rank < other.rank { [self, other] } else { [other, self] };
        let (one, two) = (first.signature, second.signature);
        let detail = if first.call != second.call {
            format!(" as {}", second.call)
        } else if one.to_string() == two.to_string() {
            ", with other counts".to_owned()
        } else {
            String::new()
        };
        process::stop(&format!(
            "ranks disagree on {}: rank {} called {one}, but rank {} called {two}{detail}",
            first.call, first.rank, second.rank
        ))
    }
}
