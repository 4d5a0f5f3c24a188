//! What a node's driver tells its worker, and does for it.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use gridspan_model::{Chunk, Extent, JobId, PartialId, Peer, User, job::Divisible};

use gridspan_protocol::{
    gang::GangId,
    message::{ChunkFault, CombineFault, Computed, FromNode, NodeSet, Part, ToNode},
};

/// What a node's driver tells its worker. A node keeps a session with every gateway of its site, so
/// a new leader need not wait for it.
#[derive(Clone, Debug)]
pub enum Event {
    /// Due every [`TICK`](super::TICK).
    Tick,
    /// The node must leave after this time, or never. Said before the first `Tick` and each later
    /// one.
    TimeLeft(Option<Duration>),
    Told(Peer, ToNode),
    SessionEnded(Peer),
    /// It has been revoked, so no leader will come to end its jobs.
    ShutOut,
    /// Ends a `LaunchRanks`, unless another has replaced it.
    RanksEnded(GangId),
    /// Ends a `Prepare`. A success is followed by a failure if the copy is then found damaged.
    Prepared {
        job: JobId,
        outcome: Result<(), String>,
    },
    /// Ends a `Load`, unless it was abandoned.
    Loaded {
        job: JobId,
        chunk: Chunk,
        outcome: Result<(), ChunkFault>,
    },
    /// A running kernel has done nothing for so long.
    Idle {
        job: JobId,
        chunk: Chunk,
        idle_for: Duration,
    },
    /// Ends a `Run`, unless it was abandoned. The output is now the chunk's leaf partial.
    Ran {
        job: JobId,
        chunk: Chunk,
        outcome: Result<Computed, ChunkFault>,
    },
    Combined {
        job: JobId,
        target: PartialId,
        outcome: Result<Extent, CombineFault>,
    },
}

/// What a worker asks its driver to do. Several effects repeat a command of the leader's. Those
/// come out only once the worker has found that the command is from the present leader, is about an
/// open job, and is not being carried out already.
#[derive(Clone, Debug)]
pub enum Effect {
    /// Dropped if there is no session with that gateway.
    Say(Peer, FromNode),
    /// Comes before any other effect about the job.
    Open {
        job: JobId,
        work: Arc<Divisible>,
        chunks: u64,
        owner: User,
    },
    /// Bring the job's files to the host, and trade their blocks with other hosts. Keeps trying while
    /// the providers are away; a second `Prepare` names others and resumes. Fails only for the
    /// host's own trouble. A copy that this process did not make or check is not trusted.
    Prepare {
        job: JobId,
        from: Upstreams,
    },
    /// Fetch a chunk from a gateway, ready to run.
    Load {
        job: JobId,
        chunk: Chunk,
        from: Peer,
    },
    /// Run the kernel on a loaded chunk, which is then removed. Those that run at once fit the
    /// node's capacity together, and are one user's if the node cannot isolate users.
    Run {
        job: JobId,
        chunk: Chunk,
        /// With a rank above 0 there is no chunk to load, and the run ends only if it fails.
        node_set: Option<NodeSet>,
    },
    /// Stop loading or running a chunk, and remove it.
    Abandon {
        job: JobId,
        chunk: Chunk,
    },
    /// Make `target`, beside any running kernel. The parts that are at hand stay.
    Combine {
        job: JobId,
        target: PartialId,
        parts: Vec<Part>,
    },
    Discard {
        job: JobId,
        partial: PartialId,
    },
    /// The job has ended: stop all work on it, and remove what it left here and on the host.
    Close(JobId),
    /// Join the gang at this gateway, and leave any other.
    LaunchRanks(GangId, Peer),
    /// Enough of the chunks that the node had at the `LaunchRanks` are done, so its ranks may
    /// start.
    Drained,
}

/// Where a host gets a job's files from.
#[derive(Clone, Debug, PartialEq)]
pub struct Upstreams {
    pub leader: Peer,
    /// How many hosts the leader has sent for the files before this one.
    pub place: u32,
    /// Some of those.
    pub peers: Vec<SocketAddr>,
}
