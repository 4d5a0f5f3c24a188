//! The blob store's traffic: blobs in and out, and the scrubber's repairs.

use std::{
    io::{self, Write},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use gridspan_daemon::get::{self, Refusal};
use gridspan_io::{
    tasks::blocking,
    transfer::{INTER_SITE_STALL, within},
};
use gridspan_model::{Peer, Priority, Role, job::Blob};
use gridspan_protocol::carried::{Carried, MOST_CARRIED_BYTES};
use gridspan_scheduler::replica::{
    self,
    scrubber::{Effect, Event, UPLOAD_LEASE},
};
use gridspan_storage::blob_store::{BLOCK_BYTES, BlobWriter, REMOVAL_GRACE};
use gridspan_store::{blob_store, partial_files::receive_into};
use gridspan_transport::{Stream, wire};
use tokio::io::{AsyncRead, AsyncReadExt};

use super::{
    Context, copies,
    stores::{
        SpreadWriter, roster,
        spread::{self, Reread},
    },
};

/// Enough that asking for more costs little, in some tens of kilobytes.
const MOST_PLACES: usize = 256;

/// Writes a blob from its start to its end, here or on the store hosts. Everything in it blocks.
pub enum Writer {
    Whole(BlobWriter),
    Spread(SpreadWriter),
}

impl Writer {
    /// For a blob of about so many bytes.
    pub fn new(context: &Arc<Context>, bytes: u64) -> io::Result<Self> {
        match context.stores.placement(|placement| placement.spreads(bytes)) {
            true => Ok(Self::Spread(SpreadWriter::new(context.clone(), bytes))),
            false => context.blob_store.writer().map(Self::Whole),
        }
    }

    fn reserve(self, bytes: u64) -> io::Result<Self> {
        match self {
            Self::Whole(writer) => writer.reserve(bytes).map(Self::Whole),
            spread => Ok(spread),
        }
    }

    pub fn finish(self, expected: Option<Blob>) -> io::Result<Blob> {
        match self {
            Self::Whole(writer) => writer.finish(expected),
            Self::Spread(writer) => writer.finish(expected),
        }
    }
}

impl Write for Writer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self {
            Self::Whole(writer) => writer.write(bytes),
            Self::Spread(writer) => writer.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub async fn take(
    context: &Arc<Context>,
    blob: Blob,
    lease: Duration,
    stream: &mut Stream,
) -> io::Result<()> {
    let leased = Event::Leased(blob, lease.min(UPLOAD_LEASE));
    if !is_secure(context, blob, Reread::All).await {
        within(INTER_SITE_STALL, wire::write(stream, &false)).await?;
        let written = write(context, blob, stream).await;
        written.inspect_err(|error| tracing::warn!(%error, "could not keep an upload"))?;
    }
    context.tell_scrubber(leased).await;
    within(INTER_SITE_STALL, wire::write(stream, &true)).await
}

pub async fn give(
    context: &Context,
    blob: Blob,
    mut range: Range<u64>,
    stream: &mut Stream,
) -> io::Result<()> {
    if range.start > range.end || range.end > blob.bytes {
        return Err(io::ErrorKind::InvalidInput.into());
    }
    if let Some(bytes) = carried(context, blob).filter(|_| !range.is_empty()) {
        get::accept(stream, range.end - range.start, None).await?;
        return get::send_step(stream, &bytes[range.start as usize..range.end as usize]).await;
    }
    if is_spread(context, blob).await {
        let places = context.stores.shares(|shares| shares.places(blob, range, MOST_PLACES));
        return get::refuse(stream, Refusal::Elsewhere(places)).await;
    }
    let blob_store = context.blob_store.clone();
    let reader = checked(context, blob, move || blob_store.reader(blob)).await.map(Arc::new);
    let Ok(reader) = reader else { return get::refuse(stream, Refusal::Missing).await };
    get::accept(stream, range.end - range.start, None).await?;
    while !range.is_empty() {
        let (reader, rest) = (reader.clone(), range.clone());
        // The stream ends early, and is not reset: that would discard the sound bytes on their way.
        let Ok(bytes) = checked(context, blob, move || reader.read(rest)).await else { break };
        get::send_step(stream, &bytes).await?;
        range.start += bytes.len() as u64;
    }
    Ok(())
}

fn carried(context: &Context, blob: Blob) -> Option<Bytes> {
    context.carried.lock().unwrap().get(&blob).cloned()
}

/// If the store does not take one, the scrubber has it repaired.
pub fn store_carried(context: &Arc<Context>, all: Carried) {
    let mut known = context.carried.lock().unwrap();
    for blob in all.blobs().filter(|blob| !known.has(blob)) {
        let context = context.clone();
        let bytes = all.get(&blob).expect("it is among them").clone();
        tokio::spawn(async move {
            if is_secure(&context, blob, Reread::All).await
                || write(&context, blob, &mut &*bytes).await.is_ok()
            {
                context.tell_scrubber(Event::Leased(blob, REMOVAL_GRACE)).await;
            }
        });
    }
    *known = all;
}

/// Lets the log carry a result that has just been made, if it is small.
pub async fn offer(context: &Context, result: Blob) {
    let blob_store = context.blob_store.clone();
    let read = move || blob_store.reader(result)?.read(0..result.bytes);
    if (1..=MOST_CARRIED_BYTES).contains(&result.bytes)
        && let Ok(bytes) = blocking(read).await
    {
        context.tell(replica::Event::Made(vec![Bytes::from(bytes)].into())).await;
    }
}

pub async fn carry_out(context: Arc<Context>, effect: Effect) {
    let blob_store = context.blob_store.clone();
    match effect {
        Effect::Repair(blob) | Effect::Rescue(blob) => {
            let is_urgent = matches!(effect, Effect::Rescue(_));
            let priority = if is_urgent { Priority::Urgent } else { Priority::Background };
            let outcome = repair(&context, blob, priority).await;
            match &outcome {
                Ok(()) => tracing::info!(digest = %blob.digest, "repaired a copy"),
                Err(error) => {
                    tracing::warn!(digest = %blob.digest, %error, "cannot repair a copy");
                    copies::note_obstacle(&context, error);
                }
            }
            context.tell_scrubber(Event::Repaired { blob, sound: outcome.is_ok() }).await;
        }
        // The store hosts reread their own pieces. Here they only vouch for those that they found.
        Effect::Scrub(blob) if is_spread(&context, blob).await => {
            if spread::secure(&context, blob, Reread::Unverified).await.is_err() {
                context.tell_scrubber(Event::Lost(blob)).await;
            }
            context.tell_scrubber(Event::Scrubbed(blob)).await;
        }
        Effect::Scrub(blob) => {
            // `checked` has done all that a failure calls for.
            if checked(&context, blob, move || blob_store.verify(blob)).await.is_ok() {
                context.stores.remove(blob);
            }
            context.tell_scrubber(Event::Scrubbed(blob)).await;
        }
        Effect::Drop(blob) if context.stores.is_copying(blob) => {
            context.tell_scrubber(Event::Begun(blob)).await
        }
        Effect::Drop(blob) => {
            let shared = context.clone();
            if !blocking(move || blob_store.remove_with(blob, || shared.stores.remove(blob))).await
            {
                context.tell_scrubber(Event::Leased(blob, REMOVAL_GRACE)).await;
            }
        }
    }
}

async fn repair(context: &Arc<Context>, blob: Blob, priority: Priority) -> io::Result<()> {
    // The missing blob may be a result that this replica is still making, so waiting can save the
    // transfer.
    let _ = context.finishing.subscribe().wait_for(|&results| results == 0).await;
    if is_secure(context, blob, Reread::Unverified).await {
        return Ok(());
    }
    if let Some(bytes) = carried(context, blob) {
        return write(context, blob, &mut &*bytes).await;
    }
    roster::await_leaving_hosts(context).await;
    if priority == Priority::Background && !has_whole(context, blob).await {
        spread::await_hosts(context, blob).await?;
    }
    let network = context.fabric.network();
    let mut sources: Vec<Peer> = network.reachable.iter().copied().collect();
    sources.retain(|&peer| peer.role == Role::Replica && peer != context.fabric.peer());
    if has_whole(context, blob).await {
        match mend(context, blob, &sources, priority).await {
            Ok(()) => return Ok(()),
            Err(error) => {
                tracing::warn!(digest = %blob.digest, %error, "cannot mend a copy in place")
            }
        }
    } else if context.stores.shares(|shares| shares.has(blob)) {
        // Its own store hosts have the sound blocks of damaged pieces, and all of those that are leaving.
        sources.push(context.fabric.peer());
    }
    fetch(context, blob, &sources, priority, Reread::Unverified).await
}

/// Fetches only the blocks that are bad in the copy here.
async fn mend(
    context: &Context,
    blob: Blob,
    sources: &[Peer],
    priority: Priority,
) -> io::Result<()> {
    let blob_store = context.blob_store.clone();
    let examine = move || blob_store.mender(blob).map(|mender| (mender.damage(), Arc::new(mender)));
    let (damage, mender) = blocking(examine).await?;
    for run in damage {
        let mut source =
            blob_store::load_range(&context.fabric, sources, blob, run.clone(), priority);
        for start in run.clone().step_by(BLOCK_BYTES as usize) {
            let mut block = vec![0; BLOCK_BYTES.min(run.end - start) as usize];
            source.read_exact(&mut block).await?;
            let mender = mender.clone();
            blocking(move || mender.replace(start, &block)).await?;
        }
    }
    blocking(move || mender.finish()).await
}

/// Copies a result that is being saved.
pub async fn copy(
    context: &Arc<Context>,
    blob: Blob,
    sources: &[Peer],
    priority: Priority,
) -> io::Result<()> {
    fetch(context, blob, sources, priority, Reread::All).await
}

async fn fetch(
    context: &Arc<Context>,
    blob: Blob,
    sources: &[Peer],
    priority: Priority,
    reread: Reread,
) -> io::Result<()> {
    if spread::is_for_stores(context, blob) && !has_whole(context, blob).await {
        return spread::copy(context, blob, sources, priority, reread).await;
    }
    let mut source =
        blob_store::load_range(&context.fabric, sources, blob, 0..blob.bytes, priority);
    write(context, blob, &mut source).await
}

async fn write(
    context: &Arc<Context>,
    blob: Blob,
    source: &mut (impl AsyncRead + Unpin),
) -> io::Result<()> {
    let shared = context.clone();
    let writer = blocking(move || match shared.blob_store.has(blob) {
        true => Writer::Whole(shared.blob_store.writer()?).reserve(blob.bytes),
        false => Writer::new(&shared, blob.bytes)?.reserve(blob.bytes),
    });
    let writer = receive_into(source, writer.await?, blob.bytes, INTER_SITE_STALL).await?;
    blocking(move || writer.finish(Some(blob))).await.map(drop)
}

async fn is_secure(context: &Context, blob: Blob, reread: Reread) -> bool {
    let blob_store = context.blob_store.clone();
    match is_spread(context, blob).await {
        true => spread::secure(context, blob, reread).await.is_ok(),
        false => blocking(move || blob_store.verify_and_sync(blob)).await.is_ok(),
    }
}

/// Whether this replica's copy is the pieces on its store hosts. A whole one here goes before them.
pub async fn is_spread(context: &Context, blob: Blob) -> bool {
    context.stores.shares(|shares| shares.has(blob)) && !has_whole(context, blob).await
}

/// Whether the blob was spread, and some of its pieces are gone or in doubt.
pub async fn is_broken(context: &Context, blob: Blob) -> bool {
    context.stores.shares(|shares| shares.is_broken(blob)) && !has_whole(context, blob).await
}

async fn has_whole(context: &Context, blob: Blob) -> bool {
    let blob_store = context.blob_store.clone();
    blocking(move || blob_store.has(blob)).await
}

/// Reads from the blob store. A copy that turns out missing or damaged is reported, and so
/// repaired.
async fn checked<T: Send + 'static>(
    context: &Context,
    blob: Blob,
    read: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let outcome = blocking(read).await;
    match &outcome {
        Ok(_) => return outcome,
        Err(error) if gridspan_storage::passing::is_passing(error) => return outcome,
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        Err(error) => tracing::error!(digest = %blob.digest, %error, "a saved copy is damaged"),
    }
    context.tell_scrubber(Event::Lost(blob)).await;
    outcome
}
