//! Chunks on their way from a site's files to this site's nodes.
//!
//! The leader knows where each chunk is, and sends the nodes there: to the gateway that has brought
//! it over the wide area, to the host that has it cached, or, for the site's own files, to a host
//! that can read them.

use std::{
    io,
    sync::{Arc, Mutex, OnceLock},
};

use gridspan_model::{Chunk, JobId, Peer, Priority, Route};
use gridspan_protocol::{
    call::{Arrival, Call, Hold, Location, Machine},
    get::{BlobName, Get},
};
use gridspan_scheduler::gateway::SourceFault;
use gridspan_transport::{Fabric, Stream, StreamPriority, wire};

use super::{Context, broadcast, cache::Found, exports, holds, job::GatewayJob};
use crate::reading::out_of_reach;

/// The ends of a fetch: a gateway of this site, and one of the site that holds the chunk.
#[derive(Clone, Copy)]
pub struct Ends {
    pub via: Peer,
    pub from: Peer,
}

/// One chunk, from its first fetch until it is released. It is fetched again if a fetch fails.
pub struct TrackedChunk {
    /// The priority that the leader wants, and that of the fetch's stream once it has one.
    priority: Mutex<(Priority, Option<StreamPriority>)>,
    /// The host that had it cached at the first attempt, which forgets a version that has changed.
    cached_at: OnceLock<Machine>,
    /// Empty until the chunk can be had.
    place: OnceLock<(Location, Pin)>,
}

/// What keeps a chunk in a gateway's store: a handle here, or a stream that stays open to another.
type Pin = Box<dyn Send + Sync>;

impl TrackedChunk {
    fn open(&self, fabric: &Fabric, to: Peer, route: Route) -> io::Result<Stream> {
        let (wanted, of_stream) = &mut *self.priority.lock().unwrap();
        fabric.open(to, *wanted, route).inspect(|stream| *of_stream = stream.priority())
    }

    pub fn raise(&self, priority: Priority) {
        let (wanted, of_stream) = &mut *self.priority.lock().unwrap();
        *wanted = priority;
        of_stream.iter().for_each(|stream| stream.raise(priority));
    }
}

/// The leader's side.
pub fn fetch(
    context: Arc<Context>,
    job: Arc<GatewayJob>,
    chunk: Chunk,
    Ends { via, from }: Ends,
    priority: Priority,
) -> impl Future<Output = Result<(), SourceFault>> + use<> {
    let new = || {
        let (cached_at, place) = Default::default();
        Arc::new(TrackedChunk { priority: Mutex::new((priority, None)), cached_at, place })
    };
    let tracked = job.chunks.lock().unwrap().entry(chunk).or_insert_with(new).clone();
    tracked.raise(priority);
    let me = context.fabric.peer();
    // If a node has failed to read it, the gateway reads it itself, and so learns why.
    let stays_in_file = from.site == me.site && job.is_first_fetch(chunk);
    let holder = if from.site == me.site { me } else { via };
    let (callee, route) = if holder == me {
        (from, job.manifest.access.route(Route::Any))
    } else {
        (via, Route::Any)
    };
    // Opened here, so that streams are in the order in which the leader wants the chunks.
    let must_cross = !stays_in_file && job.cache.host_of(chunk).is_none();
    let stream = must_cross.then(|| tracked.open(&context.fabric, callee, route));
    let cropped = job.clone();
    let placing = async move {
        let read = job.manifest.locate(&context.fabric, chunk).await?;
        if tracked.place.get().is_some() {
            return Ok(());
        }
        let (bytes, file) = (read.bytes(), read.file.clone());
        let place = |get, holder, pin: Pin| {
            tracked.place.get_or_init(|| (Location { get, holder, path: file.path.clone() }, pin));
            Ok(())
        };
        if stays_in_file {
            let reader = exports::find_reader(&context, &read).await?;
            return place(read.into(), reader.unwrap_or(Machine::Gateway(via)), Box::new(()));
        }
        // A changed chunk is cached on the host that has its old version, and replaces that.
        // Otherwise a later job might find the old one.
        job.cache.listed().await;
        job.cache.host_of(chunk).map(|host| tracked.cached_at.set(host));
        if let Some(Found { host, digest }) = job.cache.find(&context, chunk, &read, from).await? {
            return place(Get::new(BlobName::Cached(digest), 0..bytes), host, Box::new(()));
        }
        let host = tracked.cached_at.get().copied().unwrap_or(Machine::Gateway(via));
        let room = job.cache.reserve(chunk, &read, host);
        let hold = Hold { read, from, placement: room.as_ref().map(|room| room.placement.clone()) };
        let stream = stream.unwrap_or_else(|| tracked.open(&context.fabric, callee, route));
        let (pin, arrival): (Pin, _) = if holder == me {
            let (held, arrival) = holds::bring(&context, stream, hold).await?;
            (Box::new(held), arrival)
        } else {
            delegate(stream, hold).await.map_err(|error| out_of_reach(&file, error))??
        };
        if from.site != me.site {
            job.note_compression(arrival.compression_ratio);
            context
                .meter
                .count_wide_area(job.id, (bytes as f64 * arrival.compression_ratio) as u64);
            let is_again = !job.is_first_fetch(chunk);
            context.metrics.refetched_bytes.inc_by(if is_again { bytes } else { 0 });
        }
        room.filter(|_| arrival.is_cached).into_iter().for_each(|room| room.fulfil(&context));
        place(Get::new(BlobName::Held(arrival.id), 0..bytes), Machine::Gateway(holder), pin)
    };
    async move { tokio::try_join!(placing, broadcast::fetch_tiles(&cropped, chunk)).map(drop) }
}

/// Waits without a limit, since the leader gives up on a gateway that is out of reach.
async fn delegate(
    stream: io::Result<Stream>,
    hold: Hold,
) -> io::Result<Result<(Pin, Arrival), SourceFault>> {
    let mut stream = stream?;
    wire::write(&mut stream, &Call::Hold(hold)).await?;
    let outcome: Result<Arrival, SourceFault> = wire::read(&mut stream).await?;
    Ok(outcome.map(|arrival| (Box::new(stream) as Pin, arrival)))
}

/// Answers [`Call::Chunk`].
pub fn locate(context: &Context, job: JobId, chunk: Chunk) -> Option<Location> {
    let job = context.job(job)?;
    let location = job.chunks.lock().unwrap().get(&chunk)?.place.get()?.0.clone();
    let is_cached = matches!(location.get.name, BlobName::Cached(_));
    (!is_cached || job.cache.has_host(location.holder)).then_some(location)
}
