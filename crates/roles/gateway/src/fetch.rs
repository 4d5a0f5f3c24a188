//! Chunks on their way from a site's files to this site's nodes.
//!
//! The leader knows where each chunk is, and sends the nodes there: to the gateway that has brought
//! it over the wide area, to the host that has it cached, or, for the site's own files, to a host
//! that can read them.

use std::{
    io,
    pin::pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU32, Ordering},
    },
};

use gridspan_blob::Blob;
use gridspan_daemon::get::Answer;
use gridspan_inputs::reading::out_of_reach;
use gridspan_model::{Chunk, JobId, Peer, Priority, Route, counters::Counter};
use gridspan_protocol::{
    cache::Put,
    call::{Arrival, Call, Hold, HoldId, Location, Machine},
    get::{BlobName, Get},
};
use gridspan_site::gateway::{FetchReason, SourceFault};
use gridspan_transport::{Stream, wire};
use tokio::sync::watch;

use super::{
    Context, broadcast, buffer,
    cache::{self, Found},
    exports,
    job::{ChunkPlace, GatewayJob, TrackedChunk},
};

/// The ends of a fetch: a gateway of this site, and one of the site that holds the chunk.
#[derive(Clone, Copy)]
pub struct Ends {
    pub via: Peer,
    pub from: Peer,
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
    let raises = tracked.priority.subscribe();
    let me = context.fabric.peer();
    let is_exported = job.work.survey.is_exported();
    // If a node has failed to read it, the gateway reads it itself, and so learns why.
    let stays_in_file =
        is_exported && job.work.survey.site_of(chunk) == Some(me.site) && job.note_fetch(chunk);
    let is_here = move |from: Peer| via == me || from.site == me.site;
    let route = job.manifest.access.route(Route::Any);
    let open = move |context: &Context, from| match is_here(from) {
        true => context.fabric.open(from, priority, route),
        false => context.fabric.open(via, Priority::Interactive, Route::Any),
    };
    // Opened here, so that streams are in the order in which the leader wants the chunks.
    let stream = (is_exported && !stays_in_file && !is_cached).then(|| open(&context, from));
    let cropped = job.clone();
    let placing = async move {
        super::held::check_holders(&context, &job)?;
        let read = job.manifest.locate(&context.fabric, chunk).await?;
        if tracked.place.get().is_some() {
            return Ok(());
        }
        let held = (!is_exported).then(|| read.clone());
        let (context, job) = (&context, &job);
        let others = context.other_gateways();
        let gateways = (Some(&*job.work), &others[..]);
        let place_from = |from: Peer| async move {
            let (whole, path) = (0..read.bytes(), read.file.path.clone());
            // Its own site needs no gateway for a chunk that is too large for one.
            let stays_in_file = stays_in_file
                || is_exported
                    && read.file.site == me.site
                    && buffer::require_room_somewhere(context, gateways, read.bytes(), "")
                        .await
                        .is_err();
            if !stays_in_file {
                // A changed chunk is cached on the host that has its old version, and replaces that.
                // Otherwise a later job might find the old one.
                job.cache.listed().await;
                job.cache.host_of(chunk).map(|host| tracked.cached_at.set(host));
            }
            let place = if stays_in_file {
                let reader = exports::reader_for_node(context, &read).await?;
                let holder = reader.unwrap_or(Machine::Gateway(via));
                ChunkPlace { location: Location { get: read.into(), holder, path }, _pin: None }
            } else if let Some(Found { host, digest }) =
                job.cache.find(context, chunk, &read, from).await?
            {
                let get = Get::new(BlobName::Cached(digest), whole);
                ChunkPlace { location: Location { get, holder: host, path }, _pin: None }
            } else if from.site != read.file.site {
                return Err(out_of_reach(&read.file, "its site is out of reach"));
            } else {
                buffer::require_room_somewhere(context, gateways, read.bytes(), path.display())
                    .await?;
                let host = tracked.cached_at.get().copied().unwrap_or(Machine::Gateway(via));
                let room = job.cache.reserve(chunk, &read, host);
                let placement = room.as_ref().map(|room| room.placement.clone());
                let is_again = from.site != me.site && job.has_fetched(chunk);
                if is_again {
                    let number = job.work.survey.number_of(chunk);
                    tracing::info!(job = %job.id, chunk = number, ?reason, "a chunk crosses again");
                }
                let hold =
                    Hold { id: tracked.id, attempt, read, from, priority, placement, is_again };
                let stream = stream.unwrap_or_else(|| open(context, from));
                let (pin, holder, arrival): (Box<dyn Send + Sync>, _, _) = if is_here(from) {
                    let (blob, arrival) = receive(context, stream, hold, raises).await?;
                    (Box::new(context.holds.keep(tracked.id, blob)), me, arrival)
                } else {
                    let (stream, arrival) = delegate(stream, hold, raises).await?;
                    (Box::new(stream), via, arrival)
                };
                if from.site != me.site {
                    job.note_compression(arrival.compression_ratio);
                    job.note_fetch(chunk);
                }
                room.filter(|_| arrival.is_cached)
                    .into_iter()
                    .for_each(|room| room.fulfil(context));
                let get = Get::new(BlobName::Chunk(tracked.id), whole);
                let location = Location { get, holder: Machine::Gateway(holder), path };
                ChunkPlace { location, _pin: Some(pin) }
            };
            tracked.place.get_or_init(|| place);
            Ok(())
        };
        match held {
            Some(read) => {
                Box::pin(job.manifest.held.fetch(context, job, &read, from, place_from)).await
            }
            None => place_from(from).await,
        }
    };
    async move { tokio::try_join!(placing, broadcast::fetch_tiles(&cropped, chunk)).map(drop) }
}

/// Raises the priority of the chunk's fetch, if one is under way.
pub fn raise(job: &GatewayJob, chunk: Chunk, priority: Priority) {
    if let Some(tracked) = job.chunks.lock().unwrap().get(&chunk) {
        tracked.priority.send_replace(priority);
    }
}

/// Receives a chunk from its source, and passes each of the `raises` on to the stream.
pub async fn receive(
    context: &Arc<Context>,
    stream: io::Result<Stream>,
    hold: Hold,
    mut raises: watch::Receiver<Priority>,
) -> Result<(Arc<Blob>, Arrival), SourceFault> {
    let priority = stream.as_ref().ok().and_then(Stream::priority);
    let mut receiving = pin!(receive_chunk(context, stream, hold));
    loop {
        tokio::select! {
            outcome = &mut receiving => return outcome,
            Ok(()) = raises.changed() => priority.iter().for_each(|it| it.raise(*raises.borrow())),
        }
    }
}

async fn receive_chunk(
    context: &Arc<Context>,
    stream: io::Result<Stream>,
    Hold { read, placement, is_again, .. }: Hold,
) -> Result<(Arc<Blob>, Arrival), SourceFault> {
    let mut answer = Answer::ask(stream, read.clone().into()).await?;
    let terms = answer.terms().cloned();
    let put = placement.zip(terms).and_then(|(placement, terms)| Put::of(&read, terms, placement));
    let buffered = buffer::receive(context, &read, &mut answer).await?;
    // Where it was counted as imported, since the leader may have stopped waiting for it.
    if is_again {
        context.metrics.refetched_bytes.inc_by(read.bytes());
        gridspan_recorder::count(Counter::FetchedAgain, read.bytes());
    }
    let compression_ratio = 1.0 - answer.saved_bytes() as f64 / read.bytes().max(1) as f64;
    let arrival = Arrival { is_cached: put.is_some(), compression_ratio };
    if let Some(put) = put {
        let copy = buffered.clone();
        cache::keep_later(context, put, |sink| async move { sink.write_blob(&copy).await });
    }
    Ok((buffered, arrival))
}

/// Waits without a limit, since the leader gives up on a gateway that is out of reach.
async fn delegate(
    stream: io::Result<Stream>,
    hold: Hold,
    mut raises: watch::Receiver<Priority>,
) -> Result<(Stream, Arrival), SourceFault> {
    let file = hold.read.file.clone();
    let exchange = async {
        let mut stream = stream?;
        wire::write(&mut stream, &Call::Hold(hold)).await?;
        let outcome = {
            let (mut from_gateway, mut to_gateway) = tokio::io::split(&mut stream);
            let mut answer = pin!(wire::read::<Result<Arrival, SourceFault>>(&mut from_gateway));
            loop {
                tokio::select! {
                    outcome = &mut answer => break outcome?,
                    Ok(()) = raises.changed() => {
                        let priority = *raises.borrow();
                        wire::write(&mut to_gateway, &priority).await?;
                    }
                }
            }
        };
        io::Result::Ok(outcome.map(|arrival| (stream, arrival)))
    };
    exchange.await.map_err(|error| out_of_reach(&file, error))?
}

/// Where a node finds a chunk that has been fetched.
pub fn locate(context: &Context, job: JobId, chunk: Chunk) -> Option<Location> {
    let job = context.job(job)?;
    let location = job.chunks.lock().unwrap().get(&chunk)?.place.get()?.location.clone();
    let is_cached = matches!(location.get.name, BlobName::Cached(_));
    (!is_cached || job.cache.has_host(location.holder)).then_some(location)
}
