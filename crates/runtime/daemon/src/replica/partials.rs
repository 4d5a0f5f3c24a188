//! Partials in and out: from the sites, and to and from the other replicas.

use std::{fs::File, io, path::PathBuf, sync::Arc, time::Duration};

use gridspan_model::{Extent, JobId, PartialId, Peer, Priority};
use gridspan_protocol::call::Call;
use gridspan_scheduler::{gateway::UploadFault, reducer::Event};
use gridspan_storage::partial::{self, Partials};
use gridspan_transport::{Stream, wire};
use tokio::io::AsyncWriteExt;

use super::Context;
use crate::{
    calls,
    partial_files::{self, receive_into},
    tasks::blocking,
    transfer::{INTER_SITE_STALL, INTRA_SITE_STALL, receive_length, within},
};

/// A partial that lasts this long is synced, so that a power cut costs little work. Most are merged
/// sooner, and syncing a job's last ones would slow the writing of its result.
const SYNC_AFTER: Duration = Duration::from_secs(10);

pub fn partials_of(context: &Context, job: JobId) -> io::Result<Partials> {
    let unknown = || io::Error::other(format!("this replica has no folder for job {job}"));
    context.jobs.borrow().get(&job).cloned().ok_or_else(unknown)
}

pub async fn check(partials: &Partials, partial: PartialId) -> Option<Extent> {
    let partials = partials.clone();
    blocking(move || partials.check(partial).ok()).await
}

/// Takes a partial from a site.
pub async fn take(
    context: &Context,
    job: JobId,
    partial: PartialId,
    stream: &mut Stream,
) -> io::Result<()> {
    // The site may have heard of the job before this replica has.
    let mut jobs = context.jobs.subscribe();
    drop(
        tokio::time::timeout(INTRA_SITE_STALL, jobs.wait_for(|open| open.contains_key(&job)))
            .await?,
    );
    let verdict = match receive(context, job, partial, stream).await {
        Ok(()) => Ok(()),
        Err(partial::Error::Disk(error)) => return Err(error),
        Err(_) => Err(UploadFault::Unreadable),
    };
    within(INTER_SITE_STALL, wire::write(stream, &verdict)).await
}

/// Gives a partial to another replica, which then says whether it was sound.
pub async fn give(
    context: &Context,
    job: JobId,
    partial: PartialId,
    stream: &mut Stream,
) -> io::Result<()> {
    let partials = partials_of(context, job)?;
    let path = partials.path(partial);
    let file = blocking(|| File::open(path).ok()).await;
    let exists = file.is_some();
    partial_files::send(stream, file).await?;
    let sound = exists && within(INTER_SITE_STALL, wire::read(stream)).await?;
    if !sound && check(&partials, partial).await.is_none() {
        context.tell_reducer(Event::Damaged { job, partial }).await;
    }
    Ok(())
}

pub async fn pull(
    context: Arc<Context>,
    job: JobId,
    partial: PartialId,
    from: Peer,
    priority: Priority,
) {
    let attempt = async {
        let call = Call::Partial { job, partial };
        let mut stream = calls::call_member(&context.fabric, from, priority, &call).await?;
        let outcome = receive(&context, job, partial, &mut stream).await;
        let sound = !matches!(outcome, Err(partial::Error::Unreadable(_)));
        tokio::spawn(within(INTRA_SITE_STALL, async move {
            wire::write(&mut stream, &sound).await?;
            stream.shutdown().await
        }));
        outcome
    };
    if let Err(error) = attempt.await {
        tracing::debug!(%job, %partial, %from, %error, "could not pull a partial");
        context.tell_reducer(Event::PullFailed { job, partial }).await;
    }
}

async fn receive(
    context: &Context,
    job: JobId,
    partial: PartialId,
    stream: &mut Stream,
) -> Result<(), partial::Error> {
    let partials = partials_of(context, job)?;
    let (path, folder) = (partials.path(partial), partials.clone());
    let bytes = receive_length(stream, INTER_SITE_STALL).await?;
    let blob_store = context.blob_store.clone();
    let file =
        blocking(move || blob_store.require_room(bytes).and_then(|()| folder.scratch())).await?;
    let file =
        receive_into(stream, file, bytes, INTER_SITE_STALL).await.map_err(io::Error::from)?;
    let extent = blocking(move || partials.adopt(partial, file)).await?;
    context.tell_reducer(Event::Stored { job, partial, extent }).await;
    tokio::spawn(sync_later(path));
    Ok(())
}

/// A failure costs nothing but the partial, which is checked before any use.
pub async fn sync_later(path: PathBuf) {
    tokio::time::sleep(SYNC_AFTER).await;
    let _ = blocking(move || File::open(path)?.sync_all()).await;
}
