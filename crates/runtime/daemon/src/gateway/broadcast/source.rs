//! At a file's origin, the leader reads it from the site's exports or from the replicas.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
    time::Instant,
};

use bytes::Bytes;
use futures::{StreamExt, stream};
use gridspan_model::{
    Digest, FileId, JobId, Priority,
    job::{ChunkLocation, Origin},
};
use gridspan_protocol::{cache::Terms, call::Read, request::Request};
use gridspan_scheduler::gateway::SourceFault;
use tokio::io::AsyncReadExt;

use super::{Context, GatewayJob, changed_unseen, report_obstacle};
use crate::{
    blob_store,
    download::Download,
    gateway::{relay, verification},
    tasks::blocking,
};

/// A read waits its turn for the disk's threads, which are busy with the blocks that others ask for.
pub const CONCURRENT_READS: usize = 8;

/// Reads the whole file, so that the job no longer depends on it, and works out its digest. Other
/// sites and hosts are served once `publish` has been called, and what they ask for is read first.
pub async fn read(
    context: &Arc<Context>,
    job: &GatewayJob,
    download: &Download,
    terms: &OnceLock<Terms>,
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
    if let Some(terms) = terms.get().cloned() {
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
    let reads = stream::iter(download.blob.blocks().all()).map(|block| download.read(block));
    let mut reads = reads.buffered(CONCURRENT_READS);
    while let Some(bytes) = reads.next().await {
        hasher = blocking(move || {
            hasher.update(&bytes);
            hasher
        })
        .await;
    }
    Digest(hasher.finalize().into())
}

/// Logs the digest, for a job that resumes this one. This may outlast the job, which can fail
/// within a second.
async fn record_digest(context: Arc<Context>, job: JobId, file: FileId, digest: Digest) {
    relay::record(&context, Request::FileRead(job, file, digest)).await;
}

/// The whole of the file in this site's export, if its stamp shows that all who read it get the same
/// bytes.
pub fn for_any_gateway(context: &Context, job: &GatewayJob, file: FileId) -> Option<Read> {
    let Origin::Exported(file) = job.work.file(file).origin.clone() else { return None };
    (file.site == context.fabric.peer().site && !job.work.needs.verifies_input).then(|| Read {
        chunk: ChunkLocation { range: 0..file.bytes, file, header_bytes: 0 },
        access: job.manifest.access.clone(),
    })
}

/// One range of the file. An export's `terms` are noted.
pub async fn get(
    context: &Context,
    job: &GatewayJob,
    file: FileId,
    range: Range<u64>,
    terms: &OnceLock<Terms>,
) -> Result<Bytes, SourceFault> {
    let (fabric, named) = (&context.fabric, job.work.file(file));
    let outcome = match named.origin.clone() {
        Origin::Exported(_) => job.exported[&file].read(context, job, range, terms).await,
        Origin::Uploaded(blob) => {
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
