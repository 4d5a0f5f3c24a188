//! Partials in and out: from the sites, and to and from the other replicas.
//!
//! A large one is offered to the others as soon as it begins to arrive. So its upload and its copies
//! take little longer together than the slowest of them.

use std::{
    collections::{HashMap, hash_map::Entry},
    fs::File,
    io,
    path::PathBuf,
    sync::{Arc, Mutex},
    time::Duration,
};

use gridspan_model::{Extent, JobId, PartialId, Peer, Priority, Route};
use gridspan_protocol::{
    get::{BlobName, Get},
    message::LARGE_BYTES,
};
use gridspan_scheduler::{gateway::UploadFault, reducer::Event, tuning::ABSENCE};
use gridspan_storage::partial::{self, Partials};
use gridspan_transport::Stream;
use tokio::{sync::watch, time::timeout};

use super::Context;
use crate::{
    calls,
    get::{
        self, Answer, Refusal, out_of_reach,
        partial::{Failure, Source, begin_file, fill_file, send_file},
    },
    tasks::{BackgroundDrop, blocking},
    transfer::{INTER_SITE_STALL, INTRA_SITE_STALL},
};

/// The partials that are offered while they arrive.
pub type Arriving = Mutex<HashMap<(JobId, PartialId), Source>>;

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
    context: &Arc<Context>,
    job: JobId,
    partial: PartialId,
    stream: Stream,
) -> io::Result<()> {
    // The site may have heard of the job before this replica has.
    let mut jobs = context.jobs.subscribe();
    drop(timeout(INTRA_SITE_STALL, jobs.wait_for(|open| open.contains_key(&job))).await?);
    let mut answer = Answer::unasked(stream, BlobName::Partial { job, partial }).await?;
    let verdict = match receive(context, (job, partial), &mut answer, true).await {
        Ok(()) => Ok(()),
        Err(Failure::Here(partial::Error::Unreadable(_))) => Err(UploadFault::Unreadable),
        Err(failure) => return Err(io::Error::other(failure)),
    };
    calls::reply(answer.into_stream().expect("nobody keeps it"), &verdict).await
}

/// Gives a partial to another replica.
pub async fn give(
    context: &Context,
    job: JobId,
    partial: PartialId,
    stream: &mut Stream,
) -> io::Result<()> {
    // In this order, since a partial is offered until after its file has its name.
    let arriving = context.arriving.lock().unwrap().get(&(job, partial)).cloned();
    let partials = partials_of(context, job)?;
    let whole = blocking(move || partials.open(partial).ok()).await.map(Source::from);
    let is_sound = match whole.or(arriving) {
        Some(source) => send_file(stream, &BlobName::Partial { job, partial }, source).await?,
        None => get::refuse(stream, Refusal::Missing).await.map(|()| false)?,
    };
    if !is_sound {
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
        let get = Get::whole(BlobName::Partial { job, partial });
        let mut answer = Answer::ask(context.fabric.open(from, priority, Route::Any), get).await?;
        receive(&context, (job, partial), &mut answer, priority != Priority::Background).await
    };
    if let Err(error) = attempt.await {
        tracing::debug!(%job, %partial, %from, %error, "could not pull a partial");
        context.tell_reducer(Event::PullFailed { job, partial }).await;
    }
}

/// `may_offer` is false for a transfer that any other may hold up.
async fn receive(
    context: &Arc<Context>,
    (job, partial): (JobId, PartialId),
    answer: &mut Answer,
    may_offer: bool,
) -> Result<(), Failure> {
    let partials = partials_of(context, job).map_err(partial::Error::Disk)?;
    let (blob_store, bytes) = (context.blob_store.clone(), answer.bytes());
    blocking(move || blob_store.require_room(bytes)).await.map_err(partial::Error::Disk)?;
    let incoming = begin_file(answer, &partials, partial).await?;
    let (present_bytes, mut silence) = (watch::Sender::new(0), Duration::ZERO);
    let source =
        Source { partial: incoming.partial().clone(), present_bytes: present_bytes.subscribe() };
    let new_offer = || Offer::new(context, (job, partial), source, present_bytes);
    let mut offer = (may_offer && bytes >= LARGE_BYTES).then(new_offer).flatten();
    let incoming = fill_file(answer, incoming, ABSENCE, |progress| {
        match progress {
            Some(bytes) => {
                offer.iter().for_each(|offer| _ = offer.present_bytes.send_replace(bytes));
                silence = Duration::ZERO;
            }
            // The others may be able to get it elsewhere.
            None => (offer, silence) = (None, silence + ABSENCE),
        }
        let stalled = || out_of_reach(&BlobName::Partial { job, partial }, "it has stalled");
        (silence < INTER_SITE_STALL).then_some(()).ok_or_else(stalled)
    });
    let (incoming, path) = (incoming.await?, partials.path(partial));
    let extent = blocking(move || partials.adopt(incoming)).await?;
    context.tell_reducer(Event::Stored { job, partial, extent }).await;
    tokio::spawn(sync_later(path));
    Ok(())
}

/// A partial's place among those that are [`Arriving`], until this is dropped.
struct Offer {
    context: Arc<Context>,
    key: (JobId, PartialId),
    present_bytes: watch::Sender<u64>,
}

impl Offer {
    /// `None` if another transfer of the partial is on offer.
    fn new(
        context: &Arc<Context>,
        key: (JobId, PartialId),
        source: Source,
        present_bytes: watch::Sender<u64>,
    ) -> Option<Self> {
        match context.arriving.lock().unwrap().entry(key) {
            Entry::Occupied(_) => return None,
            Entry::Vacant(place) => drop(place.insert(source)),
        }
        context.arrivals_changed.notify_one();
        Some(Self { context: context.clone(), key, present_bytes })
    }
}

impl Drop for Offer {
    fn drop(&mut self) {
        let source = self.context.arriving.lock().unwrap().remove(&self.key);
        drop(BackgroundDrop::new(source));
        self.context.arrivals_changed.notify_one();
    }
}

/// Keeps the reducer informed of what is on offer.
pub async fn report_arrivals(context: Arc<Context>) {
    loop {
        context.arrivals_changed.notified().await;
        let arriving = context.arriving.lock().unwrap().keys().copied().collect();
        context.tell_reducer(Event::Arriving(arriving)).await;
    }
}

/// A failure costs nothing but the partial, which is checked before any use.
pub async fn sync_later(path: PathBuf) {
    tokio::time::sleep(SYNC_AFTER).await;
    let _ = blocking(move || File::open(path)?.sync_all()).await;
}
