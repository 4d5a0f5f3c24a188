//! The first value on every stream, which says what the stream is for.

use std::{collections::BTreeSet, net::SocketAddr, ops::Range, time::Duration};

use gridspan_model::{
    Chunk, FileId, HostId, JobId, PartialId, Peer, Priority, Role, Route, Site,
    blocks::Blocks,
    counters::Purpose,
    export::Access,
    job::{Blob, Keeping, Split, Survey},
};
use serde::{Deserialize, Serialize};

use crate::{
    cache::{self, Filter, Version},
    client_api::{HostQuery, Inspection},
    exports::Exports,
    gang::{BaseReader, GangCall, GangId},
    get::{BlobName, Get},
    message::SessionRequest,
    put::Put,
    stage_copies::Scrutiny,
    thumbnail::{Grid, Subject},
    tiles::TileList,
};
pub use crate::{
    get::{HoldId, Location, Machine, Read},
    thumbnail::UnfinishedJob,
};

/// The purpose of a stream, which its caller sends first. It decides what follows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    /// A node's session with a gateway: `FromNode` one way, `ToNode` the other.
    Session(SessionRequest),
    /// A user's request to a gateway. One [`ApiRequest`](crate::client_api::ApiRequest) follows.
    ClientApi,
    /// Asks a gateway about files at its own site.
    Inspect(Inspection),
    /// Asks a node, or the site's other gateway, about the files that its host can see.
    HostQuery(HostQuery),
    /// Asks for a range of a blob, in the framing of the daemon's module `get`.
    Get(Get),
    /// Hands bytes over, in the same framing.
    Put(Put),
    /// Hands a gateway an attempt's log, in place of what it had. Answered with `()`.
    KeepLog { job: JobId, chunk: Chunk, log: ChunkLog },
    /// Asks a gateway for the [`ChunkLogs`] that it has. Answered in bulk.
    ChunkLogs { job: JobId, chunk: Chunk },
    /// Reaches the checkpoints that kernels take within their chunks.
    Checkpoint(crate::checkpoint::Request),
    /// Has another gateway of the site fetch a chunk, and keep it while the stream stays open.
    /// Answered once it is there, with a `Result<Arrival, SourceFault>`.
    Hold(Hold),
    /// Has another gateway of the site send a node's partial to a replica. Answered with a
    /// `Result<(), UploadFault>`.
    Upload {
        job: JobId,
        partial: PartialId,
        from: SocketAddr,
        to: Peer,
        bytes: u64,
        priority: Priority,
        user: gridspan_model::User,
    },
    /// Has a host send back all that follows, so that a gateway can measure its own machine.
    Echo,
    /// Asks a site's leader or a node which blocks it has of one of a job's files, now and as they
    /// arrive. A `host` gives its own address, and tells of its blocks in return.
    Holdings { job: JobId, file: FileId, host: Option<HostPlace> },
    /// Another gateway of the site asks the leader for a [`Carriage`]. It keeps the blocks that pass
    /// through it for as long as the stream stays open.
    Carry { job: JobId, file: FileId },
    /// Asks for the digest that a range of an exported file has now, which the caller has cached in
    /// this version.
    Hash(Read, Version),
    /// Asks the leader of the site that exports one of a job's files for its digest and its terms.
    FileDigest { job: JobId, file: FileId },
    /// Asks a gateway whether a job may use what the node has computed from these. Answered once the
    /// log has them, with a [`Verdict`](crate::reads::Verdict), or `None` if this gateway cannot tell.
    Read(JobId, crate::reads::Report),
    /// Asks a gateway for the present rules of these folders of its site. Answered in bulk with a
    /// [`FolderRules`](crate::exports::FolderRules) for each.
    Rules(Vec<gridspan_model::export::ListedFolder>),
    /// Reaches the cache disks of a gateway or a node of the same site.
    Cache(cache::Request),
    /// Asks a gateway for its site's [`SiteUsage`](cache::SiteUsage), perhaps after clearing.
    SiteCache { clear: Option<Filter> },
    /// The same for all sites.
    Caches { clear: Option<Filter> },
    /// Asks a site's leader what it could stage of a survey, and then tells it which chunks to.
    Stage { access: Access, survey: Survey },
    /// Passes a user's [`ApiRequest::Step`](crate::client_api::ApiRequest::Step) on to a site's leader.
    Step(crate::lease::Part),
    /// Asks a node or a replica for a partial. A replica answers this and the next two first with an
    /// `Option<Peer>`: the store host to ask instead.
    Partial { job: JobId, partial: PartialId },
    /// Asks a replica for what one of its partials has written in one tile.
    Slice { job: JobId, slice: gridspan_model::tiles::Slice },
    /// Asks a replica for a tile's bytes, which end early unless it has this name.
    Tile { job: JobId, tile: gridspan_model::tiles::Tile, name: gridspan_model::tiles::TileName },
    /// Asks a replica what it has of a job that has no result. Answered in bulk with each partial and
    /// its `InputDigest`.
    ListPartials(UnfinishedJob),
    /// Asks a replica for the result that its partials would make. Answered like `ApiRequest::Preview`.
    Preview(UnfinishedJob),
    /// Contacts a node that runs a rank of this attempt at a chunk, which answers `()` if it is ready.
    NodeSet { attempt: u64, rank: gridspan_model::mpi::Rank },
    /// Hands a replica a partial. It checks and keeps it, and answers `Result<(), UploadFault>`.
    Store { job: JobId, partial: PartialId },
    /// Offers a replica a blob, to keep for `lease` even if no job names it. The replica answers
    /// with a `bool`, whether it has it synced; if not, it takes the bytes and answers again.
    Save { blob: Blob, lease: Duration },
    /// A `Message` that is too large for the control path follows, as that many bytes.
    LargeMessage { bytes: u64 },
    /// Reaches a gateway's part in one incarnation of an MPI job.
    Gang(GangId, GangCall),
    /// Relays a user's request to a replica. `Response`s follow, up to the stream's end.
    Request {
        user: Peer,
        request: crate::request::Request,
        /// By which the gateway has judged the user's certificate.
        history: gridspan_model::membership::NameHistory,
    },
    /// Asks a gateway for the membership, now and whenever it changes.
    Membership,
    /// An enrolment request to the authority follows, which a gateway answers or passes on.
    Enrolment,
    /// Asks a daemon for its own [`Health`](crate::health::Health).
    Health,
    /// Asks a gateway for an [`Overview`](crate::health::Overview).
    Overview,
    /// Asks a gateway for the health of a node on each of its site's hosts.
    SiteHealth,
    /// Asks a gateway for the health of all the gateways, replicas and hosts that it can reach.
    ClusterHealth,
    /// Tells a gateway that a node is leaving, and that these exports of its host are empty.
    Withdraw(Exports),
    /// An operator's statement that the host of this name is gone for good. Answered with a
    /// `Result<(), ApiError>`.
    ForgetHost(String),
    /// An operator's request about users' jobs, to the gateway whose key they hold. Answered with a
    /// `Response`.
    Operate(crate::request::Operation),
    /// What a site's operator, or another of its gateways, asks a gateway about that site.
    Site(crate::site::SiteRequest),
    /// Asks a gateway for the [`Usage`](crate::usage::Usage) of all sites. Answered in bulk.
    Usage(Range<crate::usage::Quarter>),
    /// Asks a gateway for each user's `Amounts` at its own site. Answered in bulk.
    SiteUsage(crate::usage::Query),
    /// Asks a gateway for the `Attempt`s that its site has made for these jobs. Answered in bulk.
    Attempts(Vec<JobId>),
    /// Asks the submitter's site about an MPI job's base layer: any number of
    /// [`Query`](gridspan_model::base::Query)s at once.
    Base(BaseReader),
    /// Asks the site's leader the same about a job's view.
    View(JobId),
    /// That leader asks the submitter's site.
    ViewAtOrigin(BaseReader),
    /// Asks a replica for some cells of a result. Answered like `ApiRequest::Thumbnail`.
    Thumbnail(Subject, Grid),
    /// A node asks its parent for the blocks of an MPI job's folder, with the key that their site
    /// proxy gave it.
    FolderBlocks(ReaderKey),
    /// Has a host of the site look for its sick parts. Answered with an
    /// [`Examination`](crate::health::Examination). The caller may then send pings.
    Examine,
    /// Asks a gateway the next question of all its compute hosts. Answered with the greatest number.
    GreatestHost,
    /// Asks a gateway or a node how many bytes of files it could hold if its disk were otherwise empty.
    GreatestBudget,
    /// Asks another gateway of the site which of these files the user has sent to it.
    SentBy(gridspan_model::User, Vec<gridspan_model::Digest>),
    /// Tells another gateway of the site that the user has sent the caller this file. Answered with `()`.
    Sent(gridspan_model::User, gridspan_model::Digest),
    /// Tells another gateway of the site who reads the files that a listing has found. Answered with `()`.
    Readers(Vec<crate::exports::ListedReaders>),
    /// Asks a node for what is [`Present`](crate::reads::Present) for this user's kernel, or a
    /// gateway for the set of its nodes' answers.
    Present(Peer, gridspan_model::job::Kernel, Vec<crate::reads::Use>),
    /// Asks a replica which of its hosts is to be handed a partial of so many bytes.
    PlacePartial { job: JobId, bytes: u64 },
    /// A store host asks its replica where that listens inside the site.
    Address,
    /// A store host's session with its replica's log host.
    StoreSession,
    /// Requests from one of a replica's hosts to another.
    StoreRequests,
    /// Asks a gateway for the chunks in a file that its site holds. Answered in bulk with a
    /// `Result<(Divided, Vec<Digest>), ApiError>`.
    DivideHeld { whole: Read, split: Split, hashes_chunks: bool },
    /// Asks the leader which gateway is to be handed an output to keep. Answered with a `Peer`.
    PlaceOutput(Blob),
    /// That gateway asks the leader what to do with it. Answered with an
    /// `Option<Result<KeepingOrder, SourceFault>>`.
    KeepingOrder { job: JobId, chunk: Chunk },
    /// Asks a gateway what its site has of a stage. Answered in bulk with a `Result<Holding, ApiError>`.
    Holding(Box<crate::chain::NamedStage>, Scrutiny),
    /// Asks a gateway whether its site is sure not to have a kept output. Answered with a `bool`.
    Lacks { user: gridspan_model::User, dataset: u64, output: Blob },
    /// An operator asks for the copies of all finished stages, or of one site's, whether finished or
    /// not. Answered in bulk with a `Result<Vec<StageCopies>, ApiError>`.
    CountStages { holder: Option<Site>, scrutiny: Scrutiny },
    /// The closing check of a job's register, from a gateway to one of its nodes.
    Compare(Box<crate::reads::Comparison>),
    /// Asks the leader where this host gets the job's tiles. Answered with an
    /// `Option<`[`TileSources`](crate::tiles::TileSources)`>`.
    TileSources { job: JobId, host: HostId },
    /// Asks the keeper of the caller's own host to bring tiles there. Answered within seconds with a
    /// `bool`: whether all have come.
    HoldTiles(TileList),
    /// A gateway is about to read a block of a cropped file for its site. The leader answers with an
    /// [`OnTouch`](gridspan_model::export::OnTouch), is told what was found, and says whether it may be used.
    ReadBlock { job: JobId, file: FileId, block: gridspan_model::blocks::Block },
    /// Asks what was done while a job ran.
    Activity(crate::activity::Subject, crate::activity::Query),
}

/// A chunk that the leader has another gateway fetch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hold {
    pub id: HoldId,
    /// How often the leader has asked for it before. Calls may overtake each other.
    pub attempt: u32,
    pub read: Read,
    /// A gateway of the site that holds it.
    pub from: Peer,
    pub priority: Priority,
    /// Where it is to be cached too.
    pub placement: Option<cache::Placement>,
    /// It has already come from another site once in this job.
    #[serde(default)]
    pub is_again: bool,
}

/// What a gateway needs to know to keep one chunk's output.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepingOrder {
    pub user: gridspan_model::User,
    pub keeping: Keeping,
    /// How it may travel to the other sites that hold a stage.
    pub route: Route,
    /// The chunk's number and the path, for its receipt.
    pub number: u64,
    pub path: String,
}

/// A host that is fetching a job's files.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HostPlace {
    /// Of the node that keeps its copy.
    pub address: SocketAddr,
    /// How many hosts were sent for the files before it.
    pub place: u32,
}

/// What a gateway needs to know to pass on the blocks of one of a job's files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Carriage {
    pub blocks: Blocks,
    /// Those that may have it. Empty for any, even one that joins while the job runs.
    pub sites: BTreeSet<Site>,
    pub route: Route,
    /// For a cropped file, at the site where it begins.
    pub array: Option<crate::tiles::ArraySource>,
}

/// How a fetched chunk reached a gateway: from a cache or over the links, and how compressed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Arrival {
    pub is_cached: bool,
    /// The bytes that crossed the links, over the chunk's own. Under 1 if it was compressed.
    pub compression_ratio: f64,
}

/// Admits a node to the blocks that one rank launcher reads. Drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReaderKey(pub u128);

/// The end of what one attempt at a chunk has written to its standard error.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChunkLog {
    /// When it began, by its node's clock. This tells it from the chunk's other attempts.
    pub began: Duration,
    pub site: Site,
    pub node: SocketAddr,
    /// How much it wrote before `text`.
    pub cut_bytes: u64,
    pub text: String,
}

/// What gateways have of one chunk's attempts.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ChunkLogs {
    pub attempts: Vec<ChunkLog>,
    /// The gateways that may have had more: they do not answer, or have needed the room.
    pub missing_at: Vec<Peer>,
}

impl Call {
    /// What the bytes of its stream are counted as.
    pub fn purpose(&self) -> Purpose {
        match self {
            Self::Get(get) => match get.name {
                BlobName::Export { .. } | BlobName::Chunk(_) | BlobName::Cached(_) => {
                    Purpose::Input
                }
                BlobName::File { .. } | BlobName::Tiles(_) => Purpose::Files,
                BlobName::Saved(_) => Purpose::Results,
                BlobName::Checkpoint(..) => Purpose::Partials,
            },
            Self::Cache(_) | Self::Put(Put::Entry(_)) => Purpose::Input,
            Self::Checkpoint(_) | Self::Put(Put::Checkpoint { .. }) => Purpose::Partials,
            Self::Holdings { .. } | Self::Carry { .. } | Self::HoldTiles(_) => Purpose::Files,
            Self::Partial { .. } | Self::Slice { .. } | Self::Store { .. } => Purpose::Partials,
            Self::Tile { .. }
            | Self::Save { .. }
            | Self::Put(Put::Output { .. } | Put::StageCopy { .. })
            | Self::Preview(_)
            | Self::StoreRequests => Purpose::Results,
            Self::ClientApi | Self::Step(_) => Purpose::Users,
            Self::Gang(..) | Self::Base(_) | Self::FolderBlocks(..) | Self::NodeSet { .. } => {
                Purpose::Ranks
            }
            Self::View(_) | Self::ViewAtOrigin(_) => Purpose::Files,
            Self::Echo | Self::Examine => Purpose::Probes,
            _ => Purpose::Control,
        }
    }

    /// Whether a member with the `caller`'s certificate may make this call on the `callee`.
    pub fn is_allowed(&self, caller: Peer, callee: Peer) -> bool {
        use Role::*;
        let is_same_site = caller.site == callee.site;
        match (self, caller.role, callee.role) {
            (Self::Session(_) | Self::Withdraw(_), Node, Gateway) => is_same_site,
            (Self::TileSources { .. }, Node, Gateway) | (Self::HoldTiles(_), Node, Node) => {
                is_same_site
            }
            (Self::ReadBlock { .. }, Gateway, Gateway) => is_same_site,
            (Self::KeepLog { .. }, Node, Gateway) => is_same_site,
            (Self::PlaceOutput(_), Node, Gateway) => is_same_site,
            (Self::KeepingOrder { .. }, Gateway, Gateway) => is_same_site,
            (Self::DivideHeld { .. }, Gateway | Replica, Gateway) => true,
            (Self::ChunkLogs { .. }, Gateway, Gateway) => true,
            (Self::Checkpoint(request), _, Gateway) => request.is_allowed(caller, callee.site),
            (Self::Holding(..), Gateway, Gateway) => true,
            (Self::Lacks { .. }, Gateway | Replica, Gateway) => true,
            (Self::CountStages { .. }, Gateway | Replica | Store, Gateway) => is_same_site,
            (Self::CountStages { holder: None, scrutiny: Scrutiny::Listed }, Node, Gateway) => {
                is_same_site
            }
            (Self::CountStages { holder: None, scrutiny: Scrutiny::Listed }, User, Gateway) => true,
            (Self::Get(get), ..) => get.name.may_get(caller, callee),
            (Self::Put(put), ..) => put.is_allowed(caller, callee),
            (Self::Echo, Gateway, Gateway | Node) => is_same_site,
            (Self::Hold(_) | Self::Carry { .. } | Self::Upload { .. }, Gateway, Gateway) => {
                is_same_site
            }
            // A user may work from any site.
            (
                Self::ClientApi
                | Self::Caches { clear: None }
                | Self::Membership
                | Self::Enrolment
                | Self::Overview
                | Self::ClusterHealth,
                User,
                Gateway,
            ) => true,
            (Self::Inspect(_) | Self::Base(_) | Self::Step(_), Gateway, Gateway) => true,
            (Self::Read(..), Node, Gateway)
            | (Self::Present(..) | Self::Compare(_), Gateway, Node) => is_same_site,
            (Self::Present(..), Gateway, Gateway) => true,
            (Self::View(_), Node, Gateway) => is_same_site,
            (Self::ViewAtOrigin(_), Gateway, Gateway) => true,
            (Self::HostQuery(_), Gateway, Gateway | Node) => is_same_site,
            (Self::ForgetHost(_) | Self::SentBy(..) | Self::Sent(..), Gateway, Gateway) => {
                is_same_site
            }
            (Self::Site(_) | Self::Usage(_) | Self::Readers(_), Gateway, Gateway) => is_same_site,
            (Self::Usage(_), User, Gateway) => true,
            (Self::SiteUsage(_) | Self::Attempts(_), Gateway, Gateway) => true,
            (Self::Operate(_), Gateway, Gateway) => caller == callee,
            (Self::Holdings { host: Some(_), .. }, Node, Gateway | Node) => is_same_site,
            (Self::Holdings { host: None, .. }, Gateway, Gateway) => true,
            (Self::Hash(..), Gateway, Gateway) => true,
            (Self::Hash(..), Gateway, Node) => is_same_site,
            (Self::FileDigest { .. } | Self::Stage { .. } | Self::Rules(_), Gateway, Gateway) => {
                true
            }
            (Self::Cache(_), Gateway, Gateway | Node) => is_same_site,
            (Self::SiteCache { clear }, Gateway, Gateway) => match clear {
                None | Some(Filter::User(_)) => true,
                Some(Filter::Export(export)) => export.site == caller.site,
                Some(Filter::All | Filter::Dataset(_) | Filter::Folders(_)) => is_same_site,
            },
            (Self::Caches { clear: None }, _, Gateway)
            | (Self::Caches { .. }, Gateway, Gateway) => is_same_site,
            (Self::Caches { clear: Some(Filter::User(name)) }, User, Gateway) => {
                *name == caller.user()
            }
            (Self::Partial { .. }, Gateway | Node, Node) => is_same_site,
            (Self::NodeSet { .. } | Self::FolderBlocks(..), Node, Node) => is_same_site,
            (Self::ListPartials(_), Replica, Replica) => true,
            (
                Self::Partial { .. } | Self::Slice { .. } | Self::Tile { .. },
                Replica | Store,
                Replica | Store,
            ) => true,
            (Self::Address | Self::StoreSession, Store, Replica) => is_same_site,
            (Self::StoreRequests, Replica | Store, Store)
            | (Self::StoreRequests, Store, Replica) => is_same_site,
            (Self::GreatestHost | Self::GreatestBudget, Gateway | Replica, Gateway) => true,
            (Self::GreatestBudget, Gateway, Node) => is_same_site,
            (Self::PlacePartial { .. }, Gateway, Replica) => true,
            (Self::ListPartials(_) | Self::Preview(_) | Self::Thumbnail(..), Gateway, Replica) => {
                true
            }
            (Self::Store { .. }, Gateway, Replica | Store) => true,
            (Self::Save { .. }, Gateway | Replica, Replica) => true,
            (Self::LargeMessage { .. }, Gateway | Replica, Replica) => true,
            (Self::Request { .. }, Gateway | Replica, Replica) => true,
            (Self::Gang(_, call), _, Gateway) => call.is_allowed(caller, callee),
            (Self::Membership, Gateway | Replica | Store, Gateway) => true,
            (Self::Enrolment | Self::SiteHealth, Gateway, Gateway) => true,
            (
                Self::Membership | Self::Enrolment | Self::Overview | Self::ClusterHealth,
                _,
                Gateway,
            ) => is_same_site,
            (Self::Health | Self::Activity(..), Gateway, Gateway | Replica | Store) => true,
            (Self::Health | Self::Activity(..), Gateway, Node)
            | (Self::Examine, Gateway, Gateway | Replica | Store | Node) => is_same_site,
            _ => false,
        }
    }
}
