//! Files on their way between the rank launchers and the replicas' blob store. Each distinct file
//! crosses the wide area once for the site, and not at all to a replica that has it already.

use std::{collections::BTreeMap, io, sync::Arc, sync::Mutex, time::Duration};

use futures::{FutureExt, StreamExt, TryStreamExt};
use gridspan_blob::{Blob as StoredBlob, Medium};
use gridspan_model::{
    blocks::Blocks,
    job::Blob,
    mpi::{Folder, Rank},
};
use gridspan_protocol::gang::{Contents, FileSet, Launch, RECOVERY_TIME};
use tempfile::NamedTempFile;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::{self, Semaphore},
};

use super::{SiteProxy, event::Event, folder};
use crate::{lock, mux::Channel, protocol::ChannelToLauncher, transfer};

/// Enough to hide the round trips when there are many small files.
const FILES_AT_ONCE: usize = 64;

/// The log names the files before they are stored. This only covers a replica that lags behind it.
const LEASE: Duration = Duration::from_secs(10);

const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// A rank launcher that is frozen is given up by its heartbeat, not here.
const NO_LIMIT: Duration = Duration::MAX;

/// Locked while the file is being loaded.
type Loaded = sync::Mutex<Option<Arc<StoredBlob>>>;

/// The files that the rank launchers may ask for, once they have been loaded.
pub struct Cache {
    files: Mutex<BTreeMap<Blob, Arc<Loaded>>>,
    loads: Semaphore,
    /// Each save that has room holds this for reading.
    saves: sync::RwLock<()>,
}

impl Cache {
    pub fn new(launch: &Launch) -> Self {
        let folders = launch.checkpoint.contents.folders.values().chain([&launch.work.files]);
        let files = folders.flat_map(Folder::values).map(|file| (file.blob, Arc::default()));
        Self {
            files: Mutex::new(files.collect()),
            loads: Semaphore::new(FILES_AT_ONCE),
            saves: <_>::default(),
        }
    }

    pub fn clear(&self) {
        lock(&self.files).clear();
    }
}

/// Sends the file's bytes. A copy that has rotted is loaded again.
pub async fn supply(proxy: &SiteProxy, blob: Blob, launcher: &mut Channel) -> io::Result<()> {
    let cell =
        lock(&proxy.cache.files).get(&blob).cloned().ok_or(io::ErrorKind::PermissionDenied)?;
    let read = |block| {
        let cell = &cell;
        async move {
            let mut held = cell.lock().await;
            let copy = match held.clone().filter(|copy| copy.is_whole()) {
                Some(copy) => copy,
                None => held.insert(load(proxy, blob).await?).clone(),
            };
            drop(held);
            copy.read(block).await
        }
    };
    for block in Blocks::of(blob.bytes).all() {
        let bytes = retry_load(proxy, || read(block)).await.inspect_err(|error| {
            proxy.note(Event::Lost(format!(
                "{} could not load the job's files: {error}",
                proxy.me()
            )))
        })?;
        launcher.write_all(&bytes).await?;
    }
    Ok(())
}

async fn load(proxy: &SiteProxy, blob: Blob) -> io::Result<Arc<StoredBlob>> {
    let _permit = proxy.cache.loads.acquire().await;
    let from_replicas = async {
        let copy =
            proxy.services.store().create(Blocks::of(blob.bytes), Medium::SharedFile).await?;
        let mut source = proxy.services.load(blob, 0..blob.bytes);
        for block in copy.blocks().all() {
            let mut bytes = vec![0; copy.blocks().range(block).count()];
            source.read_exact(&mut bytes).await?;
            copy.write(block, bytes.into()).await?;
        }
        Ok(copy)
    };
    // A checkpoint's files are of no use to another job.
    match proxy.launch.work.files.iter().find(|(_, file)| file.blob == blob) {
        Some((path, _)) => {
            let file = (blob, path.display().to_string(), proxy.launch.owner.user());
            proxy.services.clone().load_through_cache(file, from_replicas.boxed()).await
        }
        None => from_replicas.await,
    }
}

/// Adds the changes to the shared folder, and what the ranks have printed, to the rank launchers' contents.
pub async fn list(proxy: Arc<SiteProxy>, file_set: FileSet, mut contents: Contents) {
    if let Some(why) = contents.excess() {
        return proxy.fail(why);
    }
    match folder::list(&proxy, file_set, &mut contents).await {
        Ok(changes) => contents.changes = changes,
        Err(error) => {
            let why = format!("{} cannot save the ranks' files: {error}", proxy.me());
            return proxy.note(Event::Lost(why));
        }
    }
    let list_printed = || {
        let reader = proxy.clone();
        tokio::task::spawn_blocking(move || reader.terminal.list(reader.services.scratch()))
            .map(|listed| listed.map_err(io::Error::other).flatten())
    };
    proxy.note(match retry(&proxy, list_printed).await {
        Ok(segments) => {
            contents.printed.insert((proxy.gang.incarnation, proxy.me().site), segments);
            Event::Listed(file_set, contents)
        }
        Err(error) => Event::Lost(format!("{} cannot save what was printed: {error}", proxy.me())),
    });
}

pub async fn store(proxy: Arc<SiteProxy>, file_set: FileSet, contents: Arc<Contents>) {
    let printed = contents.printed.values().flatten();
    let mut holders: BTreeMap<_, _> = printed.map(|segment| (segment.blob, None)).collect();
    for (group, folder) in &contents.folders {
        holders.extend(folder.values().map(|file| (file.blob, Some(group.rank()))));
    }
    let proxy = &*proxy;
    let saves = futures::stream::iter(holders)
        .map(|(blob, rank)| retry(proxy, move || save(proxy, rank, blob)));
    let saves = saves.buffer_unordered(FILES_AT_ONCE).try_collect::<()>();
    proxy.note(match tokio::try_join!(saves, folder::store(proxy, file_set, &contents.changes)) {
        Ok(_) => Event::Stored(file_set),
        Err(error) => Event::NotStored(
            file_set,
            format!("{} could not save the ranks' files: {error}", proxy.me()),
        ),
    });
}

/// A blob that no rank holds is a segment of what was printed.
async fn save(proxy: &SiteProxy, holder: Option<Rank>, blob: Blob) -> io::Result<()> {
    let _room = room_to_save(proxy, blob).await?;
    let path = match holder {
        Some(rank) => {
            let mut spool = NamedTempFile::new_in(proxy.services.scratch())?;
            let mut launcher = proxy.mux_of(rank)?.open(&ChannelToLauncher::Give(blob)).await?;
            transfer::receive_bytes(&mut launcher, &mut spool, blob.bytes, NO_LIMIT).await?;
            Arc::new(spool.into_temp_path())
        }
        None => proxy.terminal.copy_of(blob).ok_or(io::ErrorKind::NotFound)?,
    };
    save_file(proxy, blob, &path).await
}

/// Charges a file to the store's budget while it is on its way to the replicas. If there is no room,
/// it first waits for the job's other saves, however slow their links are.
pub async fn room_to_save(proxy: &SiteProxy, blob: Blob) -> io::Result<impl Sized + Send> {
    let (saves, disk) = (&proxy.cache.saves, &proxy.services.store().disk);
    let among_others = saves.read().await;
    if let Ok(room) = disk.reserve(blob.bytes) {
        return Ok((among_others, room));
    }
    drop(among_others);
    let alone = saves.write().await;
    disk.reserve(blob.bytes).map(|room| (alone.downgrade(), room))
}

pub async fn save_file(proxy: &SiteProxy, blob: Blob, path: &std::path::Path) -> io::Result<()> {
    proxy.services.save(blob, path, LEASE).await
}

/// Retries for longer than any outage that the job survives.
pub async fn retry<T, F>(proxy: &SiteProxy, attempt: impl Fn() -> F) -> io::Result<T>
where
    F: Future<Output = io::Result<T>>,
{
    retry_for(longest_outage(proxy), || false, attempt).await
}

/// The same for what the replicas have saved. While a host that may have it is away, it is not lost, and
/// a restart would only be spent on the same wait.
pub async fn retry_load<T, F>(proxy: &SiteProxy, attempt: impl Fn() -> F) -> io::Result<T>
where
    F: Future<Output = io::Result<T>>,
{
    retry_for(longest_outage(proxy), || proxy.services.is_a_keeper_away(), attempt).await
}

fn longest_outage(proxy: &SiteProxy) -> Duration {
    proxy.launch.work.outage_limit + RECOVERY_TIME
}

/// The time begins anew whenever a failure `is_excused`.
async fn retry_for<T, F>(
    time: Duration,
    is_excused: impl Fn() -> bool,
    attempt: impl Fn() -> F,
) -> io::Result<T>
where
    F: Future<Output = io::Result<T>>,
{
    let mut first_failure = None;
    loop {
        let outcome = attempt().await;
        let now = tokio::time::Instant::now();
        if outcome.is_err() && is_excused() {
            first_failure = None;
        } else if outcome.is_ok() || now - *first_failure.get_or_insert(now) > time {
            return outcome;
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn a_load_is_given_up_only_once_no_host_is_away() {
        let attempts = Cell::new(0);
        let attempt = || async {
            attempts.set(attempts.get() + 1);
            io::Result::<()>::Err(io::ErrorKind::NotFound.into())
        };
        retry_for(Duration::ZERO, || attempts.get() <= 2, attempt).await.unwrap_err();
        assert_eq!(attempts.get(), 4);
    }
}
