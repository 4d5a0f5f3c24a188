//! The blob store's traffic: blobs in and out, and the scrubber's repairs.

use std::{io, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use gridspan_model::{Peer, Priority, Role, job::Blob};
use gridspan_protocol::carried::{Carried, MOST_CARRIED_BYTES};
use gridspan_scheduler::replica::{
    self,
    scrubber::{Effect, Event, UPLOAD_LEASE},
};
use gridspan_storage::blob_store::REMOVAL_GRACE;
use gridspan_transport::{Stream, wire};
use tokio::io::AsyncRead;

use super::Context;
use crate::partial_files::receive_into;
use crate::{
    blob_store,
    get::{self, Refusal},
    tasks::blocking,
    transfer::{INTER_SITE_STALL, within},
};

pub async fn take(
    context: &Context,
    blob: Blob,
    lease: Duration,
    stream: &mut Stream,
) -> io::Result<()> {
    let leased = Event::Leased(blob, lease.min(UPLOAD_LEASE));
    if !is_secure(context, blob).await {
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
            if is_secure(&context, blob).await || write(&context, blob, &mut &*bytes).await.is_ok()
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
                Err(error) => tracing::warn!(digest = %blob.digest, %error, "cannot repair a copy"),
            }
            context.tell_scrubber(Event::Repaired { blob, sound: outcome.is_ok() }).await;
        }
        Effect::Scrub(blob) => {
            // `checked` has done all that a failure calls for.
            let _ = checked(&context, blob, move || blob_store.verify(blob)).await;
            context.tell_scrubber(Event::Scrubbed(blob)).await;
        }
        Effect::Drop(blob) => {
            if !blocking(move || blob_store.remove(blob)).await {
                context.tell_scrubber(Event::Leased(blob, REMOVAL_GRACE)).await;
            }
        }
    }
}

async fn repair(context: &Context, blob: Blob, priority: Priority) -> io::Result<()> {
    // The missing blob may be a result that this replica is still making, so waiting can save the
    // transfer.
    let _ = context.finishing.subscribe().wait_for(|&results| results == 0).await;
    if is_secure(context, blob).await {
        return Ok(());
    }
    if let Some(bytes) = carried(context, blob) {
        return write(context, blob, &mut &*bytes).await;
    }
    let network = context.fabric.network();
    let mut sources: Vec<Peer> = network.reachable.iter().copied().collect();
    sources.retain(|&peer| peer.role == Role::Replica && peer != context.fabric.peer());
    copy(context, blob, &sources, priority).await
}

pub async fn copy(
    context: &Context,
    blob: Blob,
    sources: &[Peer],
    priority: Priority,
) -> io::Result<()> {
    write(context, blob, &mut blob_store::load(&context.fabric, sources, blob, 0, priority)).await
}

async fn write(
    context: &Context,
    blob: Blob,
    source: &mut (impl AsyncRead + Unpin),
) -> io::Result<()> {
    let blob_store = context.blob_store.clone();
    let writer = blocking(move || blob_store.writer()?.reserve(blob.bytes));
    let writer = receive_into(source, writer.await?, blob.bytes, INTER_SITE_STALL).await?;
    blocking(move || writer.finish(Some(blob))).await.map(drop)
}

async fn is_secure(context: &Context, blob: Blob) -> bool {
    let blob_store = context.blob_store.clone();
    blocking(move || blob_store.verify_and_sync(blob)).await.is_ok()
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
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        Err(error) => tracing::error!(digest = %blob.digest, %error, "a saved copy is damaged"),
    }
    context.tell_scrubber(Event::Lost(blob)).await;
    outcome
}
