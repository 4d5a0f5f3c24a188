//! Confirms a job's cached chunks as soon as it opens, so that the site can go on with them if the
//! site that exports them is then lost.
//!
//! No chunk is hashed twice for that. While its site is in reach, the use of a confirmed chunk still
//! asks it, but only whether the file and its export's rules are as they were.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
};

use futures::{StreamExt, stream};
use gridspan_inputs::reading::{ask_digest, out_of_reach};
use gridspan_model::{Chunk, ChunkSet, Digest, Peer, Priority, Route};
use gridspan_protocol::{
    cache::{Terms, Version},
    call::Read,
};
use gridspan_site::gateway::SourceFault;
use tokio::sync::OnceCell;

use super::Context;
use crate::{job::GatewayJob, notification::Notification, peers::gateway_of};

/// What one site has the exporting site hash ahead at a time. Chunks that slots wait for queue
/// behind no more than this.
const WINDOW_BYTES: u64 = 64 << 20;
const MOST_AT_ONCE: u64 = 128;

/// Bounds the memory that this takes. A site rarely has more chunks of one job.
const MOST_CHUNKS: usize = 1 << 17;

/// After so many chunks that cannot be confirmed, the survey has probably been rewritten.
const MOST_FAILURES: usize = 16;

type Answer = (Terms, Digest);

/// What the exporting sites have first said of one job's cached chunks.
#[derive(Default)]
pub struct ConfirmedAhead(Mutex<HashMap<Chunk, Arc<OnceCell<Answer>>>>);

impl ConfirmedAhead {
    /// The digest that a cached chunk must have. `from` is of this site if the chunk's own is lost.
    pub async fn digest_now(
        &self,
        context: &Context,
        (chunk, read): (Chunk, &Read),
        from: Peer,
        cached: Version,
    ) -> Result<Answer, SourceFault> {
        let first = self.first_answer(chunk);
        match first.get().cloned() {
            known if from.site != read.file.site => {
                known.ok_or_else(|| out_of_reach(&read.file, "its site is out of reach"))
            }
            None => {
                first.get_or_try_init(|| ask(context, from, read.clone(), cached)).await.cloned()
            }
            Some((_, digest)) if digest == cached.digest => {
                Ok((ask(context, from, read.with_range(0..0), Version::UNKNOWN).await?.0, digest))
            }
            Some(_) => ask(context, from, read.clone(), cached).await,
        }
    }

    fn first_answer(&self, chunk: Chunk) -> Arc<OnceCell<Answer>> {
        let mut all = self.0.lock().unwrap();
        match all.len() < MOST_CHUNKS {
            true => all.entry(chunk).or_default().clone(),
            false => all.get(&chunk).cloned().unwrap_or_default(),
        }
    }
}

async fn ask(
    context: &Context,
    from: Peer,
    read: Read,
    cached: Version,
) -> Result<(Terms, Digest), SourceFault> {
    let stream = context.fabric.open(from, Priority::Interactive, Route::Any);
    ask_digest(stream, read, if cached.stamp.is_some() { cached } else { Version::UNKNOWN }).await
}

/// Goes from the last chunk to the first, since the slots mostly begin at the other end.
pub async fn confirm_ahead(context: &Context, job: &GatewayJob) {
    job.cache.listed().await;
    let cached = Vec::from_iter(job.cache.chunks().ranges().flatten().take(MOST_CHUNKS));
    let at_once = (WINDOW_BYTES / job.work.mean_chunk_bytes()).clamp(1, MOST_AT_ONCE) as usize;
    let each = stream::iter(cached.into_iter().rev()).map(|chunk| confirm(context, job, chunk));
    let mut batches = each.buffer_unordered(at_once).ready_chunks(at_once).boxed();
    let mut failures = 0;
    while failures < MOST_FAILURES
        && let Some(batch) = batches.next().await
    {
        failures += batch.iter().filter(|confirmed| confirmed.is_none()).count();
        let chunks = ChunkSet::from_iter(batch.into_iter().flatten().map(|chunk| chunk..chunk + 1));
        // It fails only as the gateway stops.
        let _ = context.notifications.send(Notification::Confirmed(job.id, chunks)).await;
    }
    if !job.cache.chunks().is_empty() {
        tracing::info!(job = %job.id, failures, "the cached chunks have been confirmed");
    }
}

/// The chunk, if its cached copy is current.
async fn confirm(context: &Context, job: &GatewayJob, chunk: Chunk) -> Option<Chunk> {
    let first = job.cache.ahead.first_answer(chunk);
    let Some(cached) = job.cache.listed_version(chunk) else {
        // A fetch has used it already, or found it stale.
        return first.get().and(job.cache.host_of(chunk)).map(|_| chunk);
    };
    let read = job.manifest.locate(&context.fabric, chunk).await.ok()?;
    let from = gateway_of(context, read.file.site)?;
    let (terms, digest) = first.get_or_try_init(|| ask(context, from, read, cached)).await.ok()?;
    let is_remembered = job.cache.ahead.first_answer(chunk).initialized();
    (terms.may_keep && *digest == cached.digest && is_remembered).then_some(chunk)
}
