//! Partials in and out: from the sites, and to and from the other replicas.

use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use gridspan_daemon::calls;
use gridspan_io::{
    tasks::blocking,
    transfer::{
        INTER_SITE_STALL, INTRA_SITE_STALL, STEP_BYTES, UNTIL_LOST, receive_length, within,
    },
};
use gridspan_model::{Extent, JobId, PartialId, Peer, Priority};
use gridspan_protocol::call::Call;
use gridspan_recorder::{Purpose, count_written};
use gridspan_reduce::reducer::Event;
use gridspan_site::gateway::UploadFault;
use gridspan_storage::partial::{self, Partials};
use gridspan_store::partial_files::{self, receive_into};
use gridspan_transport::{Stream, wire};
use tempfile::NamedTempFile;
use tokio::io::AsyncWriteExt;

use super::Context;

/// A partial that lasts this long is synced, so that a power cut costs little work. Most are merged
/// sooner, and syncing a job's last ones would slow the writing of its result.
const SYNC_AFTER: Duration = Duration::from_secs(10);

pub fn folder_of(context: &Context, job: JobId) -> PathBuf {
    context.data.entry("partials").join(job.to_string())
}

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
    let partials = partials_of(context, job)?;
    let mut offered_bytes = 0;
    let admit = |bytes| {
        offered_bytes = bytes;
        Ok(spare_bytes(context, &partials, bytes))
    };
    let index: Vec<u8> = wire::read(stream).await?;
    let is_passed_on = !index.is_empty();
    let received =
        receive(context, &partials, (job, partial), index, (stream, UNTIL_LOST), admit).await;
    if is_passed_on && received.is_err() {
        context.tell_reducer(Event::Arriving { job, partial, extent: None }).await;
    }
    report_shortage(context, job, &partials, offered_bytes, &received).await;
    let verdict = match received {
        Ok(extent) => {
            announce(context, &partials, job, partial, extent).await;
            Ok(())
        }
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
    // The job may have stopped, and so be no longer open.
    let path = folder_of(context, job).join(partial.to_string());
    let file = blocking(|| File::open(path).ok()).await;
    let exists = file.is_some();
    partial_files::send(stream, file).await?;
    let sound = exists && wire::read(stream).await?;
    if !sound
        && let Ok(partials) = partials_of(context, job)
        && check(&partials, partial).await.is_none()
    {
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
        let partials = partials_of(&context, job)?;
        let mut offered_bytes = 0;
        let admit = |bytes| {
            offered_bytes = bytes;
            Ok(spare_bytes(&context, &partials, bytes))
        };
        let fetched =
            fetch(&context, &partials, (job, partial), from, priority, UNTIL_LOST, admit).await;
        report_shortage(&context, job, &partials, offered_bytes, &fetched).await;
        announce(&context, &partials, job, partial, fetched?).await;
        Ok::<_, partial::Error>(())
    };
    if let Err(error) = attempt.await {
        tracing::debug!(%job, %partial, %from, %error, "could not pull a partial");
        context.tell_reducer(Event::PullFailed { job, partial }).await;
    }
}

async fn report_shortage(
    context: &Context,
    job: JobId,
    partials: &Partials,
    offered_bytes: u64,
    received: &Result<Extent, partial::Error>,
) {
    if let Err(partial::Error::Disk(error)) = received
        && error.kind() == io::ErrorKind::StorageFull
    {
        let room = context.blob_store.room().clone();
        let needed_bytes =
            offered_bytes.saturating_add(spare_bytes(context, partials, offered_bytes));
        let most_held_bytes =
            blocking(move || room.whole_bytes()).await.saturating_sub(needed_bytes);
        context.tell_reducer(Event::Refused { job, why: error.to_string(), most_held_bytes }).await;
    }
}

/// What must stay free beside a partial of so many bytes. A store host that could never have both leaves
/// the combining to the others.
fn spare_bytes(context: &Context, partials: &Partials, bytes: u64) -> u64 {
    let spare_bytes = partials.working_bytes();
    let is_too_small = context.stores.served().is_some()
        && gridspan_io::tasks::in_place(|| context.blob_store.room().whole_bytes())
            < bytes.saturating_add(spare_bytes);
    if is_too_small { 0 } else { spare_bytes }
}

/// Copies a partial from another replica, and tells it whether that was sound. Its length is first
/// given to `admit`, which refuses it or says how many bytes must stay free beside it.
pub async fn fetch(
    context: &Context,
    partials: &Partials,
    (job, partial): (JobId, PartialId),
    from: Peer,
    priority: Priority,
    stall: Duration,
    admit: impl FnOnce(u64) -> io::Result<u64>,
) -> Result<Extent, partial::Error> {
    let call = Call::Partial { job, partial };
    let mut stream = calls::call_replica(&context.fabric, from, priority, &call).await?;
    let outcome =
        receive(context, partials, (job, partial), Vec::new(), (&mut stream, stall), admit).await;
    let sound = !matches!(outcome, Err(partial::Error::Unreadable(_)));
    tokio::spawn(within(INTRA_SITE_STALL, async move {
        wire::write(&mut stream, &sound).await?;
        stream.shutdown().await
    }));
    outcome
}

/// With the partial's `index`, tiles are made from it meanwhile.
async fn receive(
    context: &Context,
    partials: &Partials,
    (job, partial): (JobId, PartialId),
    index: Vec<u8>,
    (stream, stall): (&mut Stream, Duration),
    admit: impl FnOnce(u64) -> io::Result<u64>,
) -> Result<Extent, partial::Error> {
    let (partials, folder) = (partials.clone(), partials.clone());
    let bytes = receive_length(stream, stall).await?;
    let spare_bytes = admit(bytes)?;
    let room = context.blob_store.room().clone();
    let begin = move || {
        let file = folder.scratch()?;
        let claim = room.claim_leaving(file.as_file(), bytes, spare_bytes)?;
        io::Result::Ok((folder.begin_arrival(partial, file.as_file(), bytes, &index), file, claim))
    };
    let (begun, file, claim) = blocking(begin).await?;
    let (arrival, extent) = begun.unzip();
    if extent.is_some() {
        context.tell_reducer(Event::Arriving { job, partial, extent }).await;
    }
    let incoming = Incoming { file, checksum: crc32fast::Hasher::new(), arrival };
    // Readers find it by its arrival until it has its name.
    let Incoming { file, checksum, arrival: _until_adopted } =
        receive_into(stream, incoming, bytes, stall).await.map_err(io::Error::from)?;
    count_written(Purpose::Partials, bytes);
    drop(claim);
    let written = file.as_file().try_clone()?;
    // The sender is to blame only if what failed the check is what it sent.
    let adopt = move || match partials.adopt(partial, file) {
        Err(partial::Error::Unreadable(_)) if !holds(&written, bytes, checksum.finalize()) => None,
        adopted => Some(adopted),
    };
    blocking(adopt).await.unwrap_or_else(|| {
        let why = "the disk does not give back a partial that has just been written to it";
        tracing::error!(%partial, "{why}");
        *context.misread_at.lock().unwrap() = Some(Instant::now());
        Err(io::Error::other(why).into())
    })
}

/// A file that is being received, with the checksum of the bytes as they came.
struct Incoming {
    file: NamedTempFile,
    checksum: crc32fast::Hasher,
    arrival: Option<partial::Arrival>,
}

impl Write for Incoming {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let taken = self.file.write(bytes)?;
        self.arrival.iter().for_each(|arrival| arrival.advance(taken as u64));
        self.checksum.update(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

fn holds(file: &File, bytes: u64, checksum: u32) -> bool {
    let (mut found, mut buffer) = (crc32fast::Hasher::new(), vec![0; STEP_BYTES as usize]);
    let read = |start: u64| {
        let step = &mut buffer[..STEP_BYTES.min(bytes - start) as usize];
        file.read_exact_at(step, start).map(|()| found.update(step))
    };
    let is_read = (0..bytes).step_by(STEP_BYTES as usize).try_for_each(read).is_ok();
    is_read && found.finalize() == checksum
}

async fn announce(
    context: &Context,
    partials: &Partials,
    job: JobId,
    partial: PartialId,
    extent: Extent,
) {
    context.tell_reducer(Event::Stored { job, partial, extent }).await;
    tokio::spawn(sync_later(partials.path(partial)));
}

/// A failure costs nothing but the partial, which is checked before any use.
pub async fn sync_later(path: PathBuf) {
    tokio::time::sleep(SYNC_AFTER).await;
    let _ = blocking(move || File::open(path)?.sync_all()).await;
}
