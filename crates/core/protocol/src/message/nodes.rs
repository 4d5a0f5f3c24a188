//! What a gateway and a node say to each other.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use gridspan_model::{
    Capacity, Chunk, Digest, Epoch, Extent, HostId, JobId, NodeId, PartialId, Resources, User,
    job::Divisible,
    mpi::{Incarnation, Rank},
};
use serde::{Deserialize, Serialize};

use crate::{exports::Exports, gang::GangId, get::Location};

/// How a node introduces itself when it opens a session with a gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    pub node: NodeId,
    pub host: HostId,
    /// Where it serves partials, broadcast files and inputs.
    pub address: SocketAddr,
    pub resources: Arc<Resources>,
}

/// The first message of a node's session. The gateway's decisions need only
/// the `hello`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionRequest {
    pub hello: Hello,
    pub exports: Exports,
    /// It serves its host's inputs, and takes no work.
    pub is_cordoned: bool,
    /// Its operator has named disks for the site's cache.
    pub has_cache: bool,
}

/// A message from a gateway to a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToNode {
    /// This gateway leads now: obey it alone, and tell it what you hold.
    Lead(Epoch),
    /// Comes before any other message about the job.
    Describe {
        job: JobId,
        work: Arc<Divisible>,
        chunks: u64,
        /// The user whose job it is.
        owner: User,
    },
    /// Bring the job's files to this host, from these other nodes and from the gateway. So many
    /// hosts, its `place`, were sent for them before.
    Prepare {
        job: JobId,
        place: u32,
        peers: Vec<SocketAddr>,
    },
    /// Comes just before the chunk's `Compute` or `Join`, so that the node need not ask.
    ChunkIsAt {
        job: JobId,
        chunk: Chunk,
        location: Box<Location>,
    },
    Compute {
        job: JobId,
        chunk: Chunk,
    },
    /// In place of `Compute`, to each of the nodes that a chunk spans. Only rank 0's is given the
    /// chunk and reports success. The others keep their slots until they are told to abandon it.
    Join {
        job: JobId,
        chunk: Chunk,
        node_set: NodeSet,
    },
    /// Comes just before a `Compute` whose output `--verify` will compare with one that the site has.
    /// The two attempts share no checkpoint.
    Verifies {
        job: JobId,
        chunk: Chunk,
    },
    Abandon {
        job: JobId,
        chunk: Chunk,
    },
    Combine {
        job: JobId,
        target: PartialId,
        parts: Vec<Part>,
    },
    Discard {
        job: JobId,
        partial: PartialId,
    },
    Forget(JobId),
    /// From any gateway: it has the node's statements on disk, up to the one of this number.
    Saved(u64),
    /// From any gateway: the site's terms have changed.
    Terms(Arc<gridspan_model::policy::Terms>),
    /// Join this gateway's gang, in place of any other. Its ranks wait until the chunks in hand
    /// fit beside what it `holds`. Those of its `children`, the jobs that it submitted before a
    /// restart, may use its cores too.
    LaunchRanks {
        gang: GangId,
        holds: Capacity,
        children: Vec<JobId>,
    },
}

/// One node's place among those that run one chunk together.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeSet {
    /// Tells this attempt from every other in the site.
    pub attempt: u64,
    /// In the order of their ranks.
    pub nodes: Arc<[SocketAddr]>,
    /// This node's place among them.
    pub rank: Rank,
}

/// An operand of a combine. A combine lists them in ascending order of chunks.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub partial: PartialId,
    /// The node to fetch it from, unless it is at hand.
    pub from: Option<SocketAddr>,
}

/// A message from a node to a gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromNode {
    /// The answer to `Lead`, with the time that is left of the node's allocation, if it is known.
    Inventory(BTreeMap<JobId, JobInventory>, Option<Duration>),
    /// With that time again.
    Heartbeat(Option<Duration>),
    RanksEnded(GangId),
    /// The gateway need no longer keep the chunk.
    Loaded {
        job: JobId,
        chunk: Chunk,
    },
    Prepared {
        job: JobId,
        outcome: Result<(), String>,
    },
    Computed {
        job: JobId,
        chunk: Chunk,
        outcome: Result<Computed, ChunkFault>,
    },
    Combined {
        job: JobId,
        target: PartialId,
        outcome: Result<Extent, CombineFault>,
    },
    /// The chunk's kernel has done nothing for so long. Said again every few seconds while that lasts.
    Idle {
        job: JobId,
        chunk: Chunk,
        idle_for: Duration,
    },
    /// Sent only to a gateway of version 3 or later.
    Usage(Usage),
    Used(crate::usage::Statement),
}

/// How a node's host is being used.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// With the next field, the host's memory.
    pub used_mib: u64,
    pub total_mib: u64,
}

/// What a node has of one job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobInventory {
    /// The node has ranks of this incarnation of an MPI job, and they hold so much of it.
    pub ranks: Option<(Incarnation, Capacity)>,
    pub prepared: bool,
    pub dispatched: Vec<Chunk>,
    pub partials: BTreeMap<PartialId, Extent>,
    /// Under `--verify`, for those of the partials that are single outputs.
    pub digests: BTreeMap<Chunk, Digest>,
}

/// The result of computing one chunk. The output itself stays on the node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Computed {
    pub extent: Extent,
    /// For how long the chunk occupied its slot.
    pub took: Duration,
    /// The end of the kernel's standard error.
    pub stderr: String,
    /// Of the output as the kernel wrote it. Only `--verify` asks for it.
    pub digest: Option<Digest>,
}

/// Why a node could not compute a chunk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ChunkFault {
    /// The attempt does not count. Ends with the kernel's standard error.
    Kernel(String),
    /// Nobody is to blame: the chunk could not be had from the gateway, what the kernel read was
    /// damaged, or another of the chunk's nodes is gone.
    Input,
    /// The job's files are no longer on the host.
    Unprepared,
    /// The node's own trouble, such as a full disk. It does not count against the chunk.
    Node(String),
    /// Nobody is to blame: the node has notice, or the kernel has stopped at a checkpoint.
    Interrupted,
}

/// Why a node could not combine partials.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CombineFault {
    /// This part is missing or fails its checksum, or its holder has gone.
    Unreadable(PartialId),
    /// This part's holder did not hand it over in time. Nothing shows that the part is lost.
    Late(PartialId),
    /// The parts are sound and cannot be combined, such as traces of different lengths.
    Mismatch(String),
    /// The combined partial could not be written.
    Disk(String),
}
