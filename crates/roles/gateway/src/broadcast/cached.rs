//! Takes a job's file from the site's cache if it is there, and else puts it there once it has
//! come.

use std::{io, sync::Arc};

use futures::FutureExt;
use gridspan_blob::Blob;
use gridspan_daemon::{backoff::Backoff, calls};
use gridspan_io::transfer::INTRA_SITE_STALL;
use gridspan_model::{Digest, FileId, JobId, Rate, job::Origin};
use gridspan_protocol::{cache::Terms, call::Call};
use gridspan_site::gateway::SourceFault;
use tokio::time::timeout;

use super::{Context, GatewayJob, empty_copy, join, origin};
use crate::cache::FileCache;

/// A file that is probably cached waits for its digest as long as the origin would take at this
/// rate.
const SLOW_DISK: Rate = Rate { bytes_per_second: 50e6 };

/// Goes on serving other sites once the file is whole. Ends only if it can never be had.
///
/// A file whose name or stamp is new is asked for at once, and may still turn out to be cached.
pub async fn run(context: Arc<Context>, job: Arc<GatewayJob>, file_id: FileId) -> SourceFault {
    let (context, job, named) = (&context, &job, job.work.file(file_id));
    if let Some(file) =
        context.steps.get(job.id).and_then(|step| step.carried.get(&file_id).cloned())
    {
        return join(context, job, file_id, Some(file)).await;
    }
    if job.work.crop_of(&named.name).is_some() {
        return join(context, job, file_id, None).await;
    }
    if origin(&job.work, file_id) != context.fabric.peer().site {
        job.wants_files.cancelled().await;
    }
    if job.is_software(file_id) {
        job.wants_software.cancelled().await;
    }
    let Some(cache) = FileCache::open(context, named, job.owner.user()).await.map(Arc::new) else {
        return join(context, job, file_id, None).await;
    };
    let identity = identify(context, job, file_id).boxed().shared();
    let restoring = async {
        let (digest, terms) = identity.clone().await;
        (cache.has(digest) && terms.is_none_or(|terms| terms.may_keep)).then_some(())?;
        let file = empty_copy(context, job, file_id).await.ok()?;
        cache.restore(context, digest, &file).await.ok()?;
        tracing::info!(job = %job.id, file = named.name, "a file has come from the cache");
        Some(file)
    };
    let restoring = restoring.boxed().shared();
    if cache.is_likely_there() {
        let patience = INTRA_SITE_STALL + SLOW_DISK.time_for(named.origin.bytes());
        if let Ok(restored @ Some(_)) = timeout(patience, restoring.clone()).await {
            return join(context, job, file_id, restored).await;
        }
    }
    let restored_or_kept = async {
        if let Some(file) = restoring.await {
            return file;
        }
        let (terms, file) = (identity.clone().await.1, whole(job, file_id).await);
        let (context, cache) = (context.clone(), cache.clone());
        // It may outlast the job.
        tokio::spawn(async move { cache.keep(&context, file, terms).await });
        std::future::pending().await
    };
    tokio::select! {
        fault = join(context, job, file_id, None) => fault,
        file = restored_or_kept => join(context, job, file_id, Some(file)).await,
    }
}

async fn whole(job: &GatewayJob, file_id: FileId) -> Arc<Blob> {
    let mut files = job.files.subscribe();
    let blob = {
        let files = files.wait_for(|files| files.contains_key(&file_id)).await;
        files.expect("the job has the sender")[&file_id].download.blob.clone()
    };
    blob.whole().await;
    blob
}

/// The file's digest, and its export's terms if it has one.
async fn identify(context: &Context, job: &GatewayJob, file: FileId) -> (Digest, Option<Terms>) {
    let site = match &job.work.file(file).origin {
        Origin::Uploaded(blob) => return (blob.digest, None),
        Origin::Exported(exported) => exported.site,
    };
    let mut backoff = Backoff::default();
    loop {
        let asking = async {
            let leader = context.leader_of(site).ok_or(io::ErrorKind::NotFound)?;
            let call = Call::FileDigest { job: job.id, file };
            calls::ask(&context.fabric, leader, &call).await
        };
        if let io::Result::Ok(Some((digest, terms))) = asking.await {
            return (digest, Some(terms));
        }
        backoff.pause().await;
    }
}

/// Answers [`Call::FileDigest`] once the file has been read. `None` if this gateway does not lead
/// the job.
pub async fn digest_here(context: &Context, job: JobId, file: FileId) -> Option<(Digest, Terms)> {
    let mut jobs = context.jobs.subscribe();
    let open = timeout(INTRA_SITE_STALL, jobs.wait_for(|jobs| jobs.contains_key(&job)));
    let mut digests = open.await.ok()?.ok()?[&job].digests.subscribe();
    Some(digests.wait_for(|digests| digests.contains_key(&file)).await.ok()?[&file].clone())
}
