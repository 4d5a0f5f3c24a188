//! What a site's leader keeps of one job.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, OnceLock, atomic::AtomicU32},
    time::{Duration, Instant},
};

use gridspan_model::{
    Chunk, ChunkSet, Digest, FileId, JobId, Peer, Priority,
    export::Access,
    job::{Boxes, Divisible},
};
use gridspan_protocol::{
    cache::Terms,
    call::{HoldId, Location, Machine},
    message::LeftOut,
};
use gridspan_store::software::archive_of;
use tokio::sync::{OnceCell, watch};
use tokio_util::sync::CancellationToken;

use super::{
    Context,
    broadcast::{Allotments, LatestTrees, SharedFile},
    cache::SurveyCache,
    imports::Import,
    manifest::ManifestReader,
};

/// A running mean of compression is over about this many chunks.
const CHUNKS_AVERAGED: f64 = 16.0;

/// A site leader's state for one open job.
pub struct GatewayJob {
    pub id: JobId,
    pub work: Arc<Divisible>,
    pub owner: Peer,
    /// When this leader first heard of it.
    pub opened: Instant,
    /// An earlier leader of the site may have had the job, and handed out parts of its files.
    pub is_inherited: bool,
    pub manifest: ManifestReader,
    pub cache: SurveyCache,
    /// For each of its crops, once a chunk has needed them.
    pub boxes: OnceCell<Vec<Boxes>>,
    pub trees: LatestTrees,
    /// The digests of the files that this site exports, once it has read them.
    pub digests: watch::Sender<HashMap<FileId, (Digest, Terms)>>,
    /// A chunk has its place from when its fetch begins, so a fetch that is stopped leaves nothing.
    pub chunks: Mutex<HashMap<Chunk, Arc<TrackedChunk>>>,
    /// The chunks of this site's own files that have been fetched before, and the others that have
    /// crossed the links.
    fetched: Mutex<ChunkSet>,
    /// What compression has lately left of the chunks that came over the links.
    compression_ratio: Mutex<Option<f64>>,
    /// The scheduler's forecast of how long the job will still take.
    time_left: Mutex<Duration>,
    /// The chunks that the result lacks, once the scheduler wants their digests.
    pub left_out: watch::Sender<ChunkSet>,
    /// The latest answer to that, which goes with every report.
    pub left_out_hashed: Mutex<Option<LeftOut>>,
    /// The number of the latest closing check that the scheduler has asked of this site.
    pub closing_check: watch::Sender<Option<u64>>,
    /// Set once this site is to fetch the files that begin at other sites.
    pub wants_files: CancellationToken,
    /// Set once a host or a site has asked for the archive of the job's software.
    pub wants_software: CancellationToken,
    /// The files that this site has begun to fetch.
    pub files: watch::Sender<HashMap<FileId, SharedFile>>,
    pub allotments: Allotments,
    /// Of the file that the site waits for.
    pub speedometer: Mutex<gridspan_model::transfer::Speedometer>,
    /// What the site has of the job's view, once a node has asked.
    pub view: OnceLock<Arc<gridspan_view::Cache>>,
}

/// One chunk, from its first fetch until it is released. It is fetched again if a fetch fails.
pub struct TrackedChunk {
    pub id: HoldId,
    pub attempts: AtomicU32,
    /// The priority of its fetch, which the leader may raise.
    pub priority: watch::Sender<Priority>,
    /// The host that had it cached at the first attempt, which forgets a version that has changed.
    pub cached_at: OnceLock<Machine>,
    /// Empty until the chunk can be had.
    pub place: OnceLock<ChunkPlace>,
}

/// Where a chunk is, as the leader knows it.
pub struct ChunkPlace {
    pub location: Location,
    /// Keeps it in a gateway's store.
    pub _import: Option<Arc<Import>>,
}

impl GatewayJob {
    pub fn new(
        context: &Context,
        id: JobId,
        work: Arc<Divisible>,
        owner: Peer,
        is_inherited: bool,
    ) -> Self {
        let access = Access::of_job(owner.user(), &work);
        let manifest = ManifestReader::new(&work.survey, access);
        let cache = SurveyCache::new(context, &work.survey, owner.user());
        let (digests, chunks, fetched, compression_ratio, files) = Default::default();
        let time_left = Mutex::new(Duration::MAX);
        Self {
            time_left,
            speedometer: Mutex::default(),
            allotments: Allotments::new(context, &work),
            id,
            work,
            owner,
            opened: Instant::now(),
            is_inherited,
            manifest,
            cache,
            boxes: OnceCell::new(),
            view: OnceLock::new(),
            trees: LatestTrees::default(),
            left_out: watch::Sender::default(),
            left_out_hashed: Mutex::default(),
            closing_check: watch::Sender::default(),
            digests,
            chunks,
            fetched,
            compression_ratio,
            wants_files: CancellationToken::new(),
            wants_software: CancellationToken::new(),
            files,
        }
    }

    /// Whether the file is fetched only if somebody asks, since hosts may have it unpacked.
    pub fn is_software(&self, file: FileId) -> bool {
        archive_of(&self.work).is_some_and(|(archive, _)| archive == file)
    }

    pub fn note_demand(&self, file: FileId) {
        if self.is_software(file) {
            self.wants_software.cancel();
        }
    }

    pub fn note_compression(&self, compression_ratio: f64) {
        let mut mean = self.compression_ratio.lock().unwrap();
        *mean =
            Some(mean.map_or(compression_ratio, |mean| {
                mean + (compression_ratio - mean) / CHUNKS_AVERAGED
            }));
    }

    pub fn compression_ratio(&self) -> Option<f64> {
        *self.compression_ratio.lock().unwrap()
    }

    pub fn time_left(&self) -> Duration {
        *self.time_left.lock().unwrap()
    }

    pub fn set_time_left(&self, time_left: Duration) {
        *self.time_left.lock().unwrap() = time_left;
    }

    pub fn has_fetched(&self, chunk: Chunk) -> bool {
        self.fetched.lock().unwrap().contains(chunk)
    }

    /// Returns whether it is the chunk's first.
    pub fn note_fetch(&self, chunk: Chunk) -> bool {
        let mut fetched = self.fetched.lock().unwrap();
        let is_first = !fetched.contains(chunk);
        fetched.insert(chunk..chunk + 1);
        is_first
    }
}
