//! Chunks on their way from a site's files to this site's nodes.
//!
//! The leader knows where each chunk is, and sends the nodes there: to the gateway that has brought
//! it over the wide area, to the host that has it cached, or, for the site's own files, to a host
//! that can read them.

use std::{
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU32, Ordering},
    },
};

use futures::TryFutureExt;
use gridspan_inputs::reading::out_of_reach;
use gridspan_model::{Chunk, JobId, Peer, Priority, Route};
use gridspan_protocol::{
    call::{Arrival, Hold, HoldId, Location, Machine, Read},
    get::{BlobName, Get},
};
use gridspan_site::gateway::{FetchReason, SourceFault};
use gridspan_transport::Stream;
use tokio::sync::watch;

use super::{
    Context, broadcast, buffer,
    cache::Found,
    exports,
    imports::{self, Import, Order},
    job::{ChunkPlace, GatewayJob, TrackedChunk},
};

/// The ends of a fetch: a gateway of this site, and one of the site that holds the chunk.
#[derive(Clone, Copy)]
pub struct Ends {
    pub via: Peer,
    pub from: Peer,
}

/// One attempt to find a chunk a place from which the nodes can load it.
struct Fetch {
    context: Arc<Context>,
    job: Arc<GatewayJob>,
    chunk: Chunk,
    tracked: Arc<TrackedChunk>,
    attempt: u32,
    via: Peer,
    reason: FetchReason,
    /// It is in this site's own files, and no node has failed to read it there.
    stays_in_file: bool,
    /// For an import, if it has been opened in advance.
    stream: Option<io::Result<Stream>>,
}

/// The leader's side.
pub fn fetch(
    context: Arc<Context>,
    job: Arc<GatewayJob>,
    chunk: Chunk,
    Ends { via, from }: Ends,
    priority: Priority,
    reason: FetchReason,
) -> impl Future<Output = Result<(), SourceFault>> + use<> {
    let is_cached = job.cache.host_of(chunk).is_some();
    let new = || {
        let id = HoldId(rand::random());
        Arc::new(TrackedChunk {
            id,
            attempts: AtomicU32::new(0),
            priority: watch::Sender::new(priority),
            cached_at: OnceLock::new(),
            place: OnceLock::new(),
        })
    };
    let tracked = job.chunks.lock().unwrap().entry(chunk).or_insert_with(new).clone();
    let attempt = tracked.attempts.fetch_add(1, Ordering::Relaxed);
    tracked.priority.send_replace(priority);
    let is_exported = job.work.survey.is_exported();
    let is_own = job.work.survey.site_of(chunk) == Some(context.fabric.peer().site);
    // If a node has failed to read it, the gateway reads it itself, and so learns why.
    let stays_in_file = is_exported && is_own && job.note_fetch(chunk);
    let mut fetch = Fetch {
        context: context.clone(),
        job: job.clone(),
        chunk,
        tracked: tracked.clone(),
        attempt,
        via,
        reason,
        stays_in_file,
        stream: None,
    };
    // Opened here, so that streams are in the order in which the leader wants the chunks.
    fetch.stream = (is_exported && !stays_in_file && !is_cached).then(|| fetch.open(from));
    async move {
        let placing = async {
            super::held::check_holders(&context, &job)?;
            let read = &job.manifest.locate(&context.fabric, chunk).await?;
            if tracked.place.get().is_some() {
                return Ok(());
            }
            let place_from = |from| {
                fetch.place(read, from).map_ok(|place| _ = tracked.place.get_or_init(|| place))
            };
            match is_exported {
                true => place_from(from).await,
                false => {
                    Box::pin(job.manifest.held.fetch(&context, &job, read, from, place_from)).await
                }
            }
        };
        tokio::try_join!(placing, broadcast::fetch_tiles(&job, chunk)).map(drop)
    }
}

impl Fetch {
    fn holder(&self, from: Peer) -> Peer {
        let me = self.context.fabric.peer();
        if from.site == me.site { me } else { self.via }
    }

    fn open(&self, from: Peer) -> io::Result<Stream> {
        let fabric = &self.context.fabric;
        let route = self.job.manifest.access.route(Route::Any);
        match self.holder(from) == fabric.peer() {
            true => fabric.open(from, *self.tracked.priority.borrow(), route),
            false => fabric.open(self.via, Priority::Interactive, Route::Any),
        }
    }

    async fn require_room(&mut self, read: &Read) -> Result<(), SourceFault> {
        let gateways = (Some(&*self.job.work), &self.context.other_gateways()[..]);
        let name = read.file.path.display();
        buffer::require_room_somewhere(&self.context, gateways, read.bytes(), name).await
    }

    async fn place(mut self, read: &Read, from: Peer) -> Result<ChunkPlace, SourceFault> {
        let context = self.context.clone();
        let job = self.job.clone();
        let chunk = self.chunk;
        let is_exported = job.work.survey.is_exported();
        let is_own = read.file.site == context.fabric.peer().site;
        // Its own site needs no gateway for a chunk that is too large for one.
        if self.stays_in_file || is_exported && is_own && self.require_room(read).await.is_err() {
            let reader = exports::reader_for_node(&context, read).await?;
            let holder = reader.unwrap_or(Machine::Gateway(self.via));
            return Ok(place_at(holder, read.clone().into(), read, None));
        }
        // A changed chunk is cached on the host that has its old version, and replaces that.
        // Otherwise a later job might find the old one.
        job.cache.listed().await;
        job.cache.host_of(chunk).map(|host| self.tracked.cached_at.set(host));
        // A job that has had the chunk before may have found the import's copy unreadable.
        let may_share =
            is_exported && !is_own && from.site == read.file.site && !job.has_fetched(chunk);
        let mut raises = self.tracked.priority.subscribe();
        let mut tried = None;
        loop {
            let is_usable = move |id| may_share && tried != Some(id);
            if let Some(import) = context.imports.find(read).filter(|import| is_usable(import.id)) {
                self.stream = None;
                match import.share(&context, &job, (chunk, read), from, &mut raises).await? {
                    Some(arrival) => return Ok(self.imported(read, from, import, arrival)),
                    None => tried = Some(import.id),
                }
                continue;
            }
            if let Some(Found { host, digest }) =
                job.cache.find(&context, chunk, read, from).await?
            {
                let get = Get::new(BlobName::Cached(digest), 0..read.bytes());
                return Ok(place_at(host, get, read, None));
            }
            if from.site != read.file.site {
                return Err(out_of_reach(&read.file, "its site is out of reach"));
            }
            self.require_room(read).await?;
            if let Some(import) =
                context.imports.begin(&context, read, is_usable, || self.order(read, from))
            {
                let arrival = import.arrival(&mut raises).await?;
                return Ok(self.imported(read, from, import, arrival));
            }
        }
    }

    fn order(&mut self, read: &Read, from: Peer) -> Order {
        let is_again = from.site != self.via.site && self.job.has_fetched(self.chunk);
        if is_again {
            let chunk = self.job.work.survey.number_of(self.chunk);
            tracing::info!(job = %self.job.id, chunk, reason = ?self.reason, "a chunk crosses again");
        }
        let hold = Hold {
            id: self.tracked.id,
            attempt: self.attempt,
            read: read.clone(),
            from,
            priority: *self.tracked.priority.borrow(),
            placement: None,
            is_again,
        };
        Order {
            job: self.job.clone(),
            chunk: self.chunk,
            hold,
            holder: self.holder(from),
            stream: self.stream.take().unwrap_or_else(|| self.open(from)),
            preferred_cache: *self.tracked.cached_at.get().unwrap_or(&Machine::Gateway(self.via)),
        }
    }

    fn imported(
        &self,
        read: &Read,
        from: Peer,
        import: Arc<Import>,
        arrival: Arrival,
    ) -> ChunkPlace {
        if from.site != self.via.site {
            self.job.note_compression(arrival.compression_ratio);
            self.job.note_fetch(self.chunk);
        }
        let get = Get::new(BlobName::Chunk(import.id), 0..read.bytes());
        place_at(Machine::Gateway(import.holder), get, read, Some(import))
    }
}

fn place_at(holder: Machine, get: Get, read: &Read, import: Option<Arc<Import>>) -> ChunkPlace {
    ChunkPlace { location: Location { get, holder, path: read.file.path.clone() }, _import: import }
}

/// Raises the priority of the chunk's fetch, if one is under way.
pub fn raise(job: &GatewayJob, chunk: Chunk, priority: Priority) {
    if let Some(tracked) = job.chunks.lock().unwrap().get(&chunk) {
        tracked.priority.send_replace(priority);
    }
}

/// Where a node finds a chunk that has been fetched.
pub fn locate(context: &Context, job: JobId, chunk: Chunk) -> Option<Location> {
    let job = context.job(job)?;
    let location = job.chunks.lock().unwrap().get(&chunk)?.place.get()?.location.clone();
    let is_there = match (&location.get.name, location.holder) {
        (BlobName::Cached(_), host) => job.cache.has_host(host),
        (BlobName::Chunk(_), Machine::Gateway(holder)) => imports::is_in_service(context, holder),
        _ => true,
    };
    is_there.then_some(location)
}
