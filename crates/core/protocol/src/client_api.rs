//! What a user asks of a gateway, and what the gateway asks of others on the user's behalf.
//!
//! Every answer is a `Result<_, ApiError>`, with heartbeats before it.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use gridspan_model::{
    ChunkSet, Digest, InputDigest, JobId, Needs, PartialId, Peer, Site,
    base::Query,
    export::Rules,
    job::{
        Blob, Earlier, GatherKeys, Headers, Listing, Midpoint, Segment, SiteFile, Split, Survey,
        Tiling,
    },
    mpi::Printer,
};
use serde::{Deserialize, Serialize};

use crate::{
    exports::Exports,
    gang::{BaseReader, Console, GangId},
    request::Request,
    scans::{Scan, Voucher},
    thumbnail::Grid,
};

/// A client's request to a gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ApiRequest {
    /// Answered with the scheduler's `Response`. The gateway fills in a job's owner. A `Wait` is
    /// answered again and again, until the job ends.
    Scheduler(Request),
    /// Answered in bulk with an [`Inspected`], in the order of the files' paths. It is empty if the
    /// place is exported and nothing matches.
    Inspect(Inspection),
    /// Answered with `()` if there is room. The blob's bytes then follow, and are answered with `()`
    /// once a majority of replicas has synced them.
    Upload(Blob),
    /// Answered with whether the user has uploaded it so lately that the replicas must still keep it.
    WasSent(Blob),
    /// Has the site's leader compute it. Answered with one [`News`](crate::lease::News) after another.
    Step(Site, crate::lease::Part),
    /// Answered with `()`, and then as many of these bytes as the job's result has.
    Download {
        job: String,
        bytes: std::ops::Range<u64>,
        /// Refused if the job of this name now has another result.
        #[serde(default)]
        expected: Option<Blob>,
    },
    /// Answered in bulk with the [`KeptWork`] of a job that has ended.
    Kept { job: String },
    /// Answered in bulk with [`ChunkLogs`](crate::call::ChunkLogs). Chunks count from 0 in the job.
    ChunkLogs { job: String, chunk: u64 },
    /// Answered in bulk with the job's [`Attempts`](crate::usage::Attempts).
    Attempts { job: String },
    /// Answered with the path of the chunk's file and the chunk's length, and then its bytes.
    Chunk { job: String, chunk: u64 },
    /// The same for a range of one of the job's files.
    File { job: String, name: String, range: std::ops::Range<u64> },
    /// Answered in bulk with the bytes of a manifest that is not in its job's description, or of one
    /// of the removed jobs behind it.
    Manifest { job: String, blob: Blob },
    /// Answered with a [`Preview`] of a job that has no result, and then its bytes.
    Preview { job: String },
    /// Answered with the `Folder` that an MPI job left. Its files' bytes follow in order, but for
    /// the first `skip`.
    Outputs { job: String, skip: usize },
    /// Answered with the `Transcript` of an MPI job, less the segments that end at or before the
    /// positions that were `seen`. The segments' bytes follow in order.
    Printed { job: String, seen: BTreeMap<Printer, u64> },
    /// Answered with a [`Staging`](crate::cache::Staging) again and again, until one is finished.
    Stage { survey: Survey, needs: Needs },
    /// Answered in bulk with a named stage's [`StageCopies`](crate::stage_copies::StageCopies).
    StageCopies { job: String },
    /// Passed on to the gateway that has some of an MPI job's ranks.
    Console { gateway: Peer, gang: GangId, what: Console },
    /// Answered in bulk with the site's `BlindHosts` for these marks, and the slots of the other hosts.
    BlindHosts(Marks, Needs),
    /// Answered with the folders that the gateway's site exports, none inside another.
    Exports,
    /// The client serves an MPI job's working directory. From now on the gateway makes the calls,
    /// each an `Access` and a [`Query`].
    ServeFolder(JobId),
    /// Answered with the `SavedChanges` of an MPI job that has ended. The bytes of these of its
    /// packs follow, or without any those of its manifest.
    Changes { job: String, packs: Option<Vec<Blob>> },
    /// Answered in bulk with those bytes of the job's result, or of what has been saved of it so far.
    Thumbnail { job: String, grid: Grid },
    /// What the user's kernel would find on each site's nodes now. Answered in bulk with
    /// [`PresentEverywhere`](crate::reads::PresentEverywhere).
    Present(gridspan_model::job::Kernel, Vec<crate::reads::Use>),
    /// Whether a job with these needs would be served the same now. Answered in bulk with the path of
    /// a pin that no longer holds, if there is one.
    ConfirmPins(gridspan_model::job::ViewedExports, gridspan_model::Needs, crate::pins::Pins),
    /// As `Inspect`, for what these jobs have made.
    /// A stage's headers are read again only for the sake of its chunks' midpoints.
    ListHeld { earlier: Vec<Earlier>, split: Split, hashes_chunks: bool, needs_midpoints: bool },
    /// As `Chunk`, for the whole of one file in such a listing of this job alone.
    Held(Box<Earlier>, SiteFile),
    /// Answered in bulk with the job's [`Activity`](crate::activity::Activity) in its first so long.
    Activity { job: String, elapsed: std::time::Duration },
}

/// An input with more chunks is not hashed, so that its digests fit an answer and a gateway's memory.
/// Its job is resumed from nothing.
pub const MAX_HASHED_CHUNKS: u64 = 1 << 23;

/// A request to find the files that a path or a glob names at a site, and the chunks in each.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inspection {
    pub site: Site,
    /// If relative, then to each of the site's exports.
    pub pattern: PathBuf,
    pub split: Split,
    /// Whether to pass over a host that does not answer, though it may have some of the files.
    pub skips_silent_hosts: bool,
    /// Whether to read every chunk, for its digest.
    pub hashes_chunks: bool,
    /// For one file, whose digests are then those of these tiles and not of its chunks.
    pub hashes_tiles: Option<Tiling>,
    /// The words of the trace headers to sum up for each chunk.
    pub header_words: Vec<String>,
}

pub use gridspan_model::job::Divided;

/// Links that a user has made, each of which leads to their name. One proves that they may write in
/// its folder, and tells that folder from another of the same path.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Marks {
    pub folders: Vec<PathBuf>,
    pub name: String,
    pub user: Peer,
}

/// The answer to an [`Inspection`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inspected {
    pub listing: Listing,
    /// Of each chunk as a kernel would get it, if they were asked for.
    pub digests: Vec<Digest>,
    /// What the exports of all these files allow.
    pub rules: Rules,
    /// Of each file, if they are split by a key that is sorted.
    #[serde(default)]
    pub keys: Vec<(PathBuf, GatherKeys)>,
    /// Of each chunk of traces. There are fewer if some are not known.
    pub midpoints: Vec<Midpoint>,
    /// Of the intermediate jobs whose outputs these are.
    pub lineage: gridspan_model::job::Lineage,
    /// The folder in which a glob's search began, as its matches name it and without links.
    #[serde(default)]
    pub real_folder: Option<(PathBuf, PathBuf)>,
    /// Of the words that were asked for.
    pub headers: Headers,
}

/// The partials that the replicas keep of a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeptWork {
    pub job: JobId,
    /// All that the replicas in reach have.
    pub partials: BTreeSet<(PartialId, InputDigest)>,
}

/// What one replica has of a job's partials.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PartialList {
    pub partials: Vec<(PartialId, InputDigest)>,
    /// Its store hosts that are away, and may have more.
    pub absent_hosts: Vec<gridspan_model::Peer>,
    /// Some may be on a store host that is leaving, so they cannot stand in for another's copies.
    pub is_handing_over: bool,
}

/// The result that a job's saved partials make.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Preview {
    pub result: Blob,
    pub missing: ChunkSet,
}

/// A gateway's query to one host of its site, about the exported files there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HostQuery {
    /// Answered in bulk with a [`HostListing`].
    Find(PathBuf, Searched),
    /// Answered in bulk with the `Rules` of this export, or `None` if the host has no such export.
    Rules(PathBuf),
    /// Answered in bulk with an optional [`FolderRules`](crate::exports::FolderRules) for each.
    ListedRules(Vec<gridspan_model::export::ListedFolder>),
    /// Answered in bulk with whether the host sees all of them.
    Sees(Marks),
    /// Answered in bulk with a [`Scanned`](crate::scans::Scanned). The voucher came with the answer
    /// that the asker has already.
    Scan(Scan, Option<Voucher>),
    /// Answered in bulk with the `Digest` of the file's bytes.
    Hash(SiteFile),
    /// Answered in bulk with the `Digest` of each chunk.
    HashChunks(Segment),
    /// The same of each of these blocks, as a node of the file's own BLAKE3 tree.
    HashBlocks(SiteFile, gridspan_model::blocks::Blocks),
    /// The same of each tile.
    HashTiles(SiteFile, Tiling),
    /// The same, from a thread of the lowest priority.
    HashChunksInBackground(Segment),
    /// Answered in bulk with a [`Reply`](gridspan_model::base::Reply), by a host that sees this volume.
    Base { reader: BaseReader, volume: Digest, query: Query },
    /// Answered in bulk with the host's `Exports`, as they are now.
    Exports,
    /// Answered in bulk with a `SiteFile` for each slab of this Zarr array along this axis.
    Slabs(PathBuf, String),
    /// Answered in bulk with whether the gateway has a copy of this object on its disk.
    HasCopy(SiteFile),
}

/// The files that match a pattern on one host.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HostListing {
    /// Links on the pattern's way that lead nowhere on this host, named like the files.
    pub dead_links: Vec<PathBuf>,
    /// The matches under each folder that the pattern is relative to, which is `/` for a full path.
    /// `None` if the host exports no such place.
    pub files: Option<Vec<(PathBuf, Listing)>>,
    /// What the exports of those matches allow.
    pub rules: Rules,
    /// The exported folders that this answer covers.
    pub exports: Exports,
    /// What no other host need search again.
    pub searched: Searched,
    /// The folders that links on the pattern's way lead to on this host.
    #[serde(default)]
    pub linked: Vec<PathBuf>,
    /// See [`Inspected::real_folder`]. A relative pattern has one for each export with a match.
    #[serde(default)]
    pub real_folders: Vec<(PathBuf, PathBuf)>,
}

/// Storage that a pattern has been matched in: the folder that it was relative to, and the volume.
pub type Searched = BTreeSet<(PathBuf, Digest)>;

/// Why a gateway could not serve a request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ApiError {
    /// Somebody is out of reach. Nothing has changed, and asking again may help.
    Unavailable(String),
    /// What was asked for is wrong, or is not there.
    Invalid(String),
    /// An export's rules keep this user out.
    Forbidden(String),
}
