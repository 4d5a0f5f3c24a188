//! One host's part of the site's cache, which a gateway or a node serves.
//!
//! [`gridspan_protocol::cache`] says how the cache works.

mod disk;
mod log;

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use gridspan_blob::{Budget, DiskThreads, Reservation};
use gridspan_model::{
    Digest, Peer, Priority,
    config::{CacheDisk, Config},
};
use gridspan_protocol::{
    cache::{Listing, Put, Request},
    call::{HoldId, Machine},
    get::{BlobName, Get},
};
use gridspan_scheduler::cache::Index;
use gridspan_transport::{Fabric, Stream, heartbeat::answer_in_bulk};
use tokio::{
    sync::{Notify, watch},
    time::sleep,
};

use self::disk::Disk;
use crate::get::{self, Connections, Refusal};

/// How often a folder that could not be opened is tried again, and a full disk noticed.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(2);

/// The cache has at most one entry for so many bytes of the process's memory bound. An entry takes
/// far less, in the index and in a job's directory together.
const MEMORY_BYTES_AN_ENTRY: u64 = 4096;

/// A fifth of the store's budget, which by default is half of the free disk.
const PARTS_OF_BUDGET: u64 = 5;

/// The cache folders that this process has.
pub struct Cache {
    /// `None` until they have first been opened.
    disks: watch::Receiver<Option<Vec<Arc<Disk>>>>,
    folders: Vec<PathBuf>,
    /// Not the store's, since a cache disk may hang while the data folder is well.
    threads: Arc<DiskThreads>,
    connections: Connections,
    /// Asks for the next round of maintenance at once.
    maintenance_due: Arc<Notify>,
    /// Told just before entries are cleared on request.
    pub cleared: Arc<Notify>,
}

impl Cache {
    /// Refuses the folders of a release whose format this one cannot read. It changes nothing.
    pub fn check_formats(disks: &[CacheDisk], data: &Path) -> anyhow::Result<()> {
        disks.iter().map(|disk| folder_of(disk, data)).try_for_each(|folder| {
            log::Log::check_format(&folder.join(disk::LOG)).map_err(|why| {
                anyhow::anyhow!(
                    "cannot use the cache in {}: {why}. Nothing has been changed. Go back to that \
                     release, or remove the folder, which holds only copies",
                    folder.display()
                )
            })
        })
    }

    /// A cache in the data folder that has no quota of its own takes a part of the store's budget.
    pub fn reserve_room(
        disks: &mut [CacheDisk],
        config: &Config,
        budget: &Budget,
    ) -> io::Result<Reservation> {
        let Some(disk) =
            disks.iter_mut().find(|disk| disk.folder.is_none() && disk.quota_mib.is_none())
        else {
            return budget.reserve(0);
        };
        // With the default budget this part is the cache's own default, which allows for what the
        // cache holds already and so stays the same over restarts.
        disk.quota_mib = config.disk_mib.map(|mib| mib / PARTS_OF_BUDGET);
        budget.reserve(budget.total_bytes / PARTS_OF_BUDGET)
    }

    pub fn start(
        disks: &[CacheDisk],
        data: &Path,
        fabric: &Fabric,
        memory_bytes: u64,
    ) -> io::Result<Self> {
        let folders: Vec<_> = disks.iter().map(|disk| folder_of(disk, data)).collect();
        let wanted =
            folders.iter().cloned().zip(disks.iter().map(CacheDisk::quota_bytes)).collect();
        let most_entries = (memory_bytes / MEMORY_BYTES_AN_ENTRY) as usize / disks.len().max(1);
        let (sender, disks) = watch::channel(None);
        let maintenance_due = Arc::<Notify>::default();
        let threads = Arc::new(DiskThreads::new()?);
        tokio::spawn(maintain(
            wanted,
            most_entries,
            threads.clone(),
            sender,
            maintenance_due.clone(),
        ));
        let connections = Connections::new(fabric);
        Ok(Self { disks, folders, threads, connections, maintenance_due, cleared: Arc::default() })
    }

    pub fn folders(&self) -> &[PathBuf] {
        &self.folders
    }

    async fn with_disks<T: Send + 'static>(
        &self,
        act: impl FnOnce(&[Arc<Disk>]) -> T + Send + 'static,
    ) -> T {
        let mut disks = self.disks.clone();
        let disks = disks.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        self.threads.run(move || act(&disks.unwrap_or_default())).await
    }

    async fn with_each_index<T: Send + 'static>(
        &self,
        act: impl Fn(&mut Index) -> T + Send + 'static,
    ) -> Vec<T> {
        self.with_disks(move |disks| disks.iter().map(|disk| disk.with(&act)).collect()).await
    }

    /// Otherwise a job that begins just after a folder was removed would leave nothing cached.
    async fn remake_removed_folders(&self) {
        let mut rounds = self.disks.clone();
        rounds.mark_unchanged();
        if !self.with_disks(|disks| disks.iter().all(|disk| disk.is_in_place())).await {
            self.maintenance_due.notify_one();
            rounds.changed().await.expect("maintenance lasts as long as the cache");
        }
    }

    /// Answers one request. The stream may carry another call afterwards.
    pub async fn serve(
        &self,
        caller: Peer,
        request: Request,
        stream: &mut Stream,
    ) -> io::Result<()> {
        match request {
            Request::List { changes, selection, in_use } => {
                let list = move |index: &mut Index| {
                    changes.iter().for_each(|change| index.apply(change.clone()));
                    index.list(&selection, &in_use)
                };
                let listing = async {
                    self.remake_removed_folders().await;
                    self.with_each_index(list).await.into_iter().sum::<Listing>()
                };
                answer_in_bulk(stream, listing).await
            }
            Request::Rename(old, put) => {
                let rename = self.with_each_index(move |index| index.rename(old, &put));
                answer_in_bulk(stream, async { drop(rename.await) }).await
            }
            Request::Check(key) => {
                let check = self.with_disks(move |disks| disks.iter().find_map(|it| it.check(key)));
                answer_in_bulk(stream, check).await
            }
            Request::Put(put, id) => {
                let pull = async { self.pull(put, caller, id).await.map_err(|it| it.to_string()) };
                answer_in_bulk(stream, pull).await
            }
            Request::Usage { clear } => {
                clear.iter().for_each(|_| self.cleared.notify_one());
                let usage = self.with_disks(move |disks| {
                    for (disk, filter) in disks.iter().zip(clear.iter().cycle()) {
                        disk.with(|index| index.clear(filter));
                    }
                    Vec::from_iter(disks.iter().map(|disk| disk.usage()))
                });
                answer_in_bulk(stream, usage).await
            }
        }
    }

    /// Answers a `Get` for an object, and stops short of its end if it is damaged.
    pub async fn send(&self, digest: Digest, stream: &mut Stream) -> io::Result<()> {
        let first = self.with_disks(move |disks| {
            let (mut reader, mut step) =
                (disks.iter().find_map(|it| it.read(digest).ok())?, vec![]);
            reader.step(&mut step).ok().map(|is_last| (reader, step, is_last))
        });
        let Some((mut reader, mut step, mut is_last)) = first.await else {
            return get::refuse(stream, Refusal::Missing).await;
        };
        get::accept(stream, reader.bytes(), None).await?;
        loop {
            get::send_step(stream, &step).await?;
            if is_last {
                return Ok(());
            }
            let next = move || reader.step(&mut step).map(|is_last| (reader, step, is_last));
            (reader, step, is_last) = self.threads.run(next).await?;
        }
    }

    async fn pull(&self, put: Put, from: Peer, id: HoldId) -> io::Result<bool> {
        let get = Get::new(BlobName::Held(id), 0..put.bytes);
        let answer = self.connections.get(Machine::Gateway(from), Priority::Normal, get).await?;
        let steps = stream::try_unfold(answer, |mut answer| async {
            Ok(answer.next().await?.map(|bytes| (bytes, answer)))
        });
        self.put(put, steps).await
    }

    /// Writes an entry to the disk that has it already, or else to the one with most room. False if
    /// none has room.
    pub async fn put(
        &self,
        put: Put,
        steps: impl futures::Stream<Item = io::Result<Bytes>>,
    ) -> io::Result<bool> {
        let begin = self.with_disks(move |disks| {
            let mut disks = disks.to_vec();
            disks.sort_by_cached_key(|disk| {
                disk.with(|index| (index.get(put.key).is_some(), index.room(&[]).free_bytes))
            });
            disks.iter().rev().find_map(|disk| disk.begin(&put))
        });
        let Some(writer) = begin.await else { return Ok(false) };
        let written = steps.try_fold(writer, |mut writer, bytes| {
            self.threads.run(move || writer.append(&bytes).map(|()| writer))
        });
        let writer = written.await?;
        self.threads.run(|| writer.finish()).await.map(|()| true)
    }
}

/// A disk that names no folder lies in `data`.
fn folder_of(disk: &CacheDisk, data: &Path) -> PathBuf {
    disk.folder.clone().unwrap_or_else(|| data.join("cache"))
}

/// Keeps open whichever of the folders it can. Where a host has several nodes, each folder belongs
/// to the first that locks it.
async fn maintain(
    wanted: Vec<(PathBuf, Option<u64>)>,
    most_entries: usize,
    threads: Arc<DiskThreads>,
    sender: watch::Sender<Option<Vec<Arc<Disk>>>>,
    due: Arc<Notify>,
) {
    loop {
        let (wanted, before) = (wanted.clone(), sender.borrow().clone());
        let is_off = wanted.is_empty();
        let round = move || {
            let (is_first, mut disks) = (before.is_none(), before.unwrap_or_default());
            disks.retain(|disk| disk.is_in_place());
            disks.iter().for_each(|disk| disk.maintain());
            for (folder, quota) in wanted {
                if disks.iter().all(|disk| disk.folder() != folder) {
                    match Disk::open(&folder, quota, most_entries) {
                        Ok(disk) => disks.push(Arc::new(disk)),
                        Err(error) if error.kind() == io::ErrorKind::WouldBlock || !is_first => {}
                        Err(error) => tracing::warn!(?folder, %error, "cannot open a cache folder"),
                    }
                }
            }
            disks
        };
        sender.send_replace(Some(threads.run(round).await));
        if is_off {
            return sender.closed().await;
        }
        tokio::select! {
            () = sleep(MAINTENANCE_INTERVAL) => {}
            () = due.notified() => {}
        }
    }
}
