//! What a gateway's driver tells it, and does for it.

use std::{net::SocketAddr, sync::Arc};

use gridspan_catalog::message::Message;
use gridspan_model::{
    Chunk, ChunkSet, Epoch, JobId, Network, NodeId, PartialId, Peer, Priority, job::Divisible,
};
use gridspan_protocol::{
    cache::Warming,
    gang::{GangId, GangStatus},
    lease::Part,
    message::{FromNode, Hello, ToNode},
};

use crate::gang::GangEffect;

/// What a gateway's driver tells it.
#[derive(Clone, Debug)]
pub enum Event {
    /// Due every [`TICK`](super::TICK), with the fabric's latest view. The driver first hands over
    /// all that waits for it, so that a late leader does not take its nodes for silent.
    Tick(Arc<Network>),
    Message {
        from: Peer,
        message: Message,
    },
    /// A node has opened a session. It replaces any earlier session of that node.
    NodeJoined(Hello),
    NodeSaid(NodeId, FromNode),
    NodeLeft(NodeId),
    /// A client wants this computed. No step of its number is open.
    Step(Part),
    /// Follows each `Step`, however that has gone.
    StepEnded(JobId),
    /// A gang's status here has changed.
    Gang(GangId, GangStatus),
    /// Ends a `Fetch`, unless the chunk was released in the meantime.
    Fetched {
        job: JobId,
        chunk: Chunk,
        outcome: Result<(), SourceFault>,
    },
    /// Which of the job's chunks the site's cache has. It follows each `Open`, and then each
    /// change.
    Cached {
        job: JobId,
        chunks: ChunkSet,
    },
    /// `gridspan stage` leaves these chunks to be fetched while no job runs.
    Deferred(Arc<Warming>),
    /// Ends a `Warm`, unless another has replaced it.
    Warmed,
    /// Somebody has cleared the site's cache, or a part of it.
    CacheCleared,
    /// One of the job's files cannot be read. The broadcast carries on unless the fault is fatal.
    BroadcastFailed {
        job: JobId,
        fault: SourceFault,
    },
    /// Ends an `Upload`, unless the partial was uploaded anew in the meantime.
    Uploaded {
        job: JobId,
        partial: PartialId,
        outcome: Result<(), UploadFault>,
    },
    /// These cached chunks can be fetched from the cache even if their own site is lost.
    Confirmed {
        job: JobId,
        chunks: ChunkSet,
    },
}

/// Why a chunk or one of a job's files could not be read.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum SourceFault {
    /// No machine that has the file can be reached just now. Names the file.
    OutOfReach(String),
    /// The file has changed since the job was submitted, or may not be read. Names the file.
    Fatal(String),
    /// No gateway of this site could ever hold the chunk. Another site may.
    TooLarge(String),
}

impl From<SourceFault> for std::io::Error {
    fn from(fault: SourceFault) -> Self {
        let (SourceFault::OutOfReach(why) | SourceFault::Fatal(why) | SourceFault::TooLarge(why)) =
            fault;
        Self::other(why)
    }
}

/// Why a partial did not reach a replica.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum UploadFault {
    /// The node does not have it or has gone, or it failed its checksum.
    Unreadable,
    /// The node did not hand it over in time. Nothing shows that it is lost.
    Late,
    /// The replica did not take it.
    Undelivered,
}

/// What a gateway asks its driver to do.
#[derive(Clone, Debug)]
pub enum Effect {
    Send(Peer, Message),
    /// Dropped if the node's session has ended.
    Tell(NodeId, ToNode),
    /// This gateway leads from now on, or has stopped leading.
    Leadership(Option<Epoch>),
    /// Comes before any other effect about the job. If this site holds the job's files, seed them.
    Open {
        job: JobId,
        work: Arc<Divisible>,
        owner: Peer,
    },
    /// Bring the job's files into this site from the others, and pass them, block by block, to the
    /// nodes that ask. Given at most once for each `Open`.
    Broadcast(JobId),
    /// Have `via`, a gateway of this site, bring a chunk from `from`, a gateway of the site that
    /// holds it, and keep it for the nodes. For a chunk of this site's own, only find a host from
    /// which they can read it.
    Fetch {
        job: JobId,
        chunk: Chunk,
        via: Peer,
        from: Peer,
        priority: Priority,
    },
    /// Raise the priority of a fetch that is under way. What has arrived of the chunk is kept.
    Raise {
        job: JobId,
        chunk: Chunk,
        priority: Priority,
    },
    /// Stop fetching or keeping a chunk.
    Release {
        job: JobId,
        chunk: Chunk,
    },
    /// Stream a partial from a node to a replica, through the gateway `via`. Replaces an upload of
    /// it that is under way. A step's goes to its client instead, and is not answered.
    Upload {
        job: JobId,
        partial: PartialId,
        via: Peer,
        from: SocketAddr,
        to: Peer,
        /// About how large it is.
        bytes: u64,
        priority: Priority,
    },
    /// Tell the step's client why it cannot be finished here.
    GiveUpStep(JobId, String),
    /// Stop all work on the job, and remove what it left here.
    Close(JobId),
    /// Fetch into the site's cache, with what the links have to spare, those of the chunks that are
    /// not there. Replaces the last such effect, and `None` only stops that.
    Warm(Option<Arc<Warming>>),
    Gang(GangId, GangEffect),
}

/// Why a site's leader wants a chunk's input.
#[derive(Clone, Copy, Debug, Default)]
pub enum FetchReason {
    /// The chunk has had no attempt here, or its attempts were recalled or lost.
    #[default]
    NoAttempt,
    /// An attempt runs late. It may yet end before the speculative one has its input.
    LateAttempt,
    FailedAttempt,
    /// `--verify` wants the chunk computed a second time.
    Verification,
}
