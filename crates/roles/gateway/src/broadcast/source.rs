//! At a file's origin, the leader reads it from the site's exports or from the replicas.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, Mutex, OnceLock},
    time::Instant,
};

use bytes::Bytes;
use gridspan_daemon::{backoff::Backoff, get::Answer};
use gridspan_io::tasks::blocking;
use gridspan_model::{
    Digest, FileId, JobId, Priority, Route,
    export::{Access, OnTouch},
    job::{ChunkLocation, Origin, SiteFile},
};
use gridspan_protocol::{
    cache::Terms, call::Read, lease::is_step, recovery::TOUCHED, request::Request,
};
use gridspan_site::gateway::SourceFault;
use gridspan_store::{blob_store, download::Download};
use tokio::io::AsyncReadExt;
use tokio_util::sync::CancellationToken;

use super::{Context, GatewayJob, changed_unseen, report_obstacle};
use crate::{relay, verification};

/// What this leader has found in reading one exported file.
#[derive(Default)]
pub struct Source {
    /// Those of its export.
    terms: OnceLock<Terms>,
    /// The hash of each block that has been read, by where it starts.
    blocks: Mutex<BTreeMap<u64, blake3::Hash>>,
    /// A read has found that the file was touched, as by `chmod`.
    touched: CancellationToken,
    /// It has since been shown to hold what had been read, and `blocks` has all the rest.
    rechecked: CancellationToken,
}

impl Source {
    /// An earlier leader may have handed out blocks with which nothing can be compared.
    fn on_touch(&self, job: &GatewayJob) -> OnTouch {
        match job.manifest.access.on_touch {
            OnTouch::Fail if self.rechecked.is_cancelled() => OnTouch::Read,
            OnTouch::Fail if !job.is_inherited => OnTouch::Wait,
            other => other,
        }
    }

    /// Fails unless the block is what it was at every earlier read.
    async fn read_block(
        &self,
        context: &Context,
        job: &GatewayJob,
        (file, exported): (FileId, &SiteFile),
        range: Range<u64>,
        on_touch: OnTouch,
    ) -> Result<Bytes, SourceFault> {
        let (fabric, start, length) = (&context.fabric, range.start, range.end - range.start);
        let chunk = ChunkLocation { file: exported.clone(), header_bytes: 0, range };
        let access = Arc::new(Access { on_touch, ..Access::clone(&job.manifest.access) });
        // The gateway asks itself, and so finds a host that sees the file as it does for a chunk.
        let stream = fabric.open(fabric.peer(), Priority::Urgent, Route::Any);
        let mut answer = Answer::ask(stream, Read { chunk, access }.into()).await?;
        answer.terms().inspect(|&found| _ = self.terms.get_or_init(|| found.clone()));
        let bytes = answer.take(length).await?;
        let (hash, bytes) = blocking(move || (blake3::hash(&bytes), bytes)).await;
        let is_same = *self.blocks.lock().unwrap().entry(start).or_insert(hash) == hash;
        if is_same { Ok(bytes) } else { Err(changed_unseen(job, file)) }
    }
}

/// Once the file has been touched, shows that it is still in one state, and that the blocks which
/// have left are of that state. No other block leaves meanwhile.
pub async fn recheck_if_touched(
    context: &Arc<Context>,
    job: &GatewayJob,
    download: &Download,
    source: &Source,
) -> Result<(), SourceFault> {
    let (file, blocks) = (download.file, download.blob.blocks());
    let Origin::Exported(exported) = &job.work.file(file).origin else { return Ok(()) };
    source.touched.cancelled().await;
    let expected =
        verification::hash_file(context, job, exported).await.map_err(SourceFault::Fatal)?;
    let mut hasher = Box::new(blake3::Hasher::new());
    for block in blocks.all() {
        let mut backoff = Backoff::default();
        let bytes = loop {
            let range = blocks.range(block);
            match source.read_block(context, job, (file, exported), range, OnTouch::Read).await {
                Err(SourceFault::OutOfReach(why)) => report_obstacle(context, job, why),
                outcome => break outcome?,
            }
            backoff.pause().await;
        };
        hasher = update(hasher, bytes).await;
    }
    if Digest(hasher.finalize().into()) != expected {
        return Err(changed_unseen(job, file));
    }
    // The log then shows if work that the job has taken over was done with other bytes.
    record_digest(context.clone(), job.id, file, expected).await;
    source.rechecked.cancel();
    Ok(())
}

/// Reads the whole file, so that the job no longer depends on it, and works out its digest. Other
/// sites and hosts are served once `publish` has been called, and what they ask for is read first.
pub async fn read(
    context: &Arc<Context>,
    job: &GatewayJob,
    download: &Download,
    source: &Source,
    publish: impl Fn(),
) -> Result<(), SourceFault> {
    let (named, began) = (job.work.file(download.file), Instant::now());
    let mut expected = None;
    match &named.origin {
        Origin::Exported(exported) if job.work.needs.verifies_input => {
            let digest = verification::hash_file(context, job, exported).await;
            let digest = *expected.insert(digest.map_err(SourceFault::Fatal)?);
            // No block leaves before this, so that the log shows if a later leader finds other bytes.
            record_digest(context.clone(), job.id, download.file, digest).await;
        }
        _ => publish(),
    }
    download.blob.blocks().all().for_each(|block| download.want([block]));
    let digest = digest_of(download).await;
    if expected.is_some_and(|expected| expected != digest) {
        return Err(changed_unseen(job, download.file));
    }
    publish();
    if let Some(terms) = source.terms.get().cloned() {
        job.digests.send_modify(|all| drop(all.insert(download.file, (digest, terms))));
        tokio::spawn(record_digest(context.clone(), job.id, download.file, digest));
    }
    let seconds = began.elapsed().as_secs_f64();
    tracing::info!(job = %job.id, file = named.name, seconds, "a file has been read");
    Ok(())
}

/// Hashes the blocks in order, as they arrive.
async fn digest_of(download: &Download) -> Digest {
    let mut hasher = Box::new(blake3::Hasher::new());
    for block in download.blob.blocks().all() {
        hasher = update(hasher, download.read(block).await).await;
    }
    Digest(hasher.finalize().into())
}

async fn update(mut hasher: Box<blake3::Hasher>, bytes: Bytes) -> Box<blake3::Hasher> {
    blocking(move || {
        hasher.update(&bytes);
        hasher
    })
    .await
}

/// Logs the digest, for a job that resumes this one. This may outlast the job, which can fail
/// within a second.
async fn record_digest(context: Arc<Context>, job: JobId, file: FileId, digest: Digest) {
    if !is_step(job) {
        relay::record(&context, Request::FileRead(job, file, digest)).await;
    }
}

/// One block of the file.
pub async fn get(
    context: &Context,
    job: &GatewayJob,
    file: FileId,
    range: Range<u64>,
    source: &Source,
) -> Result<Bytes, SourceFault> {
    let (fabric, named) = (&context.fabric, job.work.file(file));
    let outcome = match &named.origin {
        Origin::Exported(exported) => {
            let on_touch = source.on_touch(job);
            match source.read_block(context, job, (file, exported), range, on_touch).await {
                Err(SourceFault::OutOfReach(why)) if why.ends_with(TOUCHED) => {
                    source.touched.cancel();
                    let why = format!("`{}` was touched, and is being hashed", named.name);
                    Err(SourceFault::OutOfReach(why))
                }
                outcome => outcome,
            }
        }
        &Origin::Uploaded(blob) => {
            let (replicas, mut bytes) = (Vec::from_iter(fabric.config().replicas()), Vec::new());
            let mut saved =
                blob_store::load_range(fabric, &replicas, blob, range, Priority::Urgent);
            let read = saved.read_to_end(&mut bytes).await;
            read.map(|_| bytes.into()).map_err(|error| {
                SourceFault::OutOfReach(format!("`{}`, on the replicas: {error}", named.name))
            })
        }
    };
    if let Err(SourceFault::OutOfReach(why)) = &outcome {
        report_obstacle(context, job, why.clone());
    }
    outcome
}
