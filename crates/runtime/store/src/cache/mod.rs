//! One host's part of the site's cache, which a gateway or a node serves.
//!
//! [`gridspan_protocol::cache`] says how the cache works.

mod disk;
mod folder_note;
mod log;
mod place;

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::Duration,
};

use gridspan_blob::{Budget, Reservation};
use gridspan_daemon::{
    claims,
    get::{self, Refusal, put},
};
use gridspan_io::{
    tasks::blocking,
    transfer::{INTRA_SITE_STALL, within},
};
use gridspan_model::{
    Digest,
    config::{CacheDisk, Config},
};
use gridspan_protocol::{
    cache::{Change, DatasetId, FileKey, Key, NewEntry, Request, Room, Version},
    put::Put,
};
use gridspan_site::gateway::SourceFault;
use gridspan_transport::{Stream, heartbeat, wire};
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    sync::{Notify, watch},
    time::sleep,
};

use self::{disk::Disk, place::folder_of};
pub use self::{disk::Writer, folder_note::FolderNote};

/// How often a folder that could not be opened is tried again, and a full disk noticed.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(2);

/// The cache has at most one entry for so many bytes of the process's memory bound. An entry takes
/// far less, in the index and in a job's directory together.
const MEMORY_BYTES_AN_ENTRY: u64 = 4096;

/// A fifth of the store's budget, which by default is half of the free disk.
const PARTS_OF_BUDGET: u64 = 5;

/// Entries that are listed or moved in one message.
pub const ENTRIES_A_MESSAGE: usize = 8192;

/// The cache folders that this process has.
pub struct Cache {
    /// `None` until they have first been opened.
    disks: watch::Receiver<Option<Vec<Arc<Disk>>>>,
    folders: Vec<PathBuf>,
    trouble: Arc<Mutex<Trouble>>,
    note: Option<Arc<Mutex<FolderNote>>>,
    /// Asks for the next round of maintenance at once.
    maintenance_due: Arc<Notify>,
    /// Told just before entries are cleared on request.
    pub cleared: Arc<Notify>,
}

/// Why the folders that are open may not be all that the host has.
#[derive(Default)]
struct Trouble {
    /// Why a folder is not open, and so may hold anything.
    failure: Option<String>,
    /// What is kept on disks that are not mounted, and in which folder.
    unmounted: BTreeMap<DatasetId, PathBuf>,
}

impl Trouble {
    fn doubt_of(&self, file: FileKey) -> Option<String> {
        let folder = self.unmounted.get(&DatasetId::of_file(*file.keys().start()));
        let unmounted =
            folder.map(|folder| format!("{}: its disk is not mounted", folder.display()));
        self.failure.clone().or(unmounted)
    }
}

impl Cache {
    /// Refuses the folders of a release whose format this one cannot read, and those that are no cache.
    pub fn check_formats(disks: &[CacheDisk], data: &Path) -> anyhow::Result<()> {
        disks.iter().map(|disk| folder_of(disk, data)).try_for_each(|folder| {
            log::Log::check_format(&folder.join(disk::LOG)).map_err(|why| {
                anyhow::anyhow!(
                    "cannot use the cache in {}: {why}. Nothing has been changed. Go back to that \
                     release, or remove the folder, and with it any named stages and kept outputs in it",
                    folder.display()
                )
            })?;
            Ok(claims::claim(&folder, claims::CACHE)?)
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
        budget.reserve(budget.total_bytes() / PARTS_OF_BUDGET)
    }

    /// Only a gateway has a `note`. Its former folders take nothing new.
    pub fn start(
        disks: &[CacheDisk],
        note: Option<FolderNote>,
        data: &Path,
        memory_bytes: u64,
    ) -> Self {
        let folders: Vec<_> = disks.iter().map(|disk| folder_of(disk, data)).collect();
        let wanted =
            folders.iter().cloned().zip(disks.iter().map(CacheDisk::quota_bytes)).collect();
        let most_entries = (memory_bytes / MEMORY_BYTES_AN_ENTRY) as usize / disks.len().max(1);
        let (sender, disks) = watch::channel(None);
        let maintenance_due = Arc::<Notify>::default();
        let trouble = Arc::<Mutex<_>>::default();
        let note = note.map(|note| Arc::new(Mutex::new(note)));
        tokio::spawn(maintain(
            wanted,
            note.clone(),
            most_entries,
            sender,
            trouble.clone(),
            maintenance_due.clone(),
        ));
        Self { disks, folders, trouble, note, maintenance_due, cleared: Arc::default() }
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
        blocking(move || act(&disks.unwrap_or_default())).await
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
    pub async fn serve(&self, request: Request, stream: &mut Stream) -> io::Result<()> {
        match request {
            Request::List { files, in_use } => {
                self.remake_removed_folders().await;
                let note = self.note.clone();
                let listing = self.with_disks(move |disks| {
                    // A stage is confirmed by a listing, and must be noted by then.
                    note.iter().for_each(|note| note.lock().unwrap().record(disks));
                    let room: Room = disks.iter().map(|it| it.with(|it| it.room(&in_use))).sum();
                    let lists = disks.iter().flat_map(|it| it.list(files.as_deref()));
                    (room, lists.collect::<Vec<(Key, Version)>>())
                });
                let (room, entries) = listing.await;
                reply(stream, &room).await?;
                send_list(stream, &entries).await
            }
            Request::Outputs(file) => {
                let trouble = self.trouble.clone();
                let outputs =
                    self.with_disks(move |disks| match trouble.lock().unwrap().doubt_of(file) {
                        Some(trouble) => Err(io::Error::other(trouble)),
                        None => Ok(Vec::from_iter(
                            disks.iter().flat_map(|disk| disk.with(|index| index.blobs(file))),
                        )),
                    });
                send_list(stream, &outputs.await?).await
            }
            Request::Files { bytes } => {
                let files = self.with_disks(move |disks| {
                    Vec::from_iter(disks.iter().flat_map(|it| it.with(|it| it.files(bytes))))
                });
                reply(stream, &files.await).await
            }
            Request::Use(dataset, keys) => {
                let change = Change::Use(dataset, keys);
                let apply = move |disk: &Arc<Disk>| disk.with(|it| it.apply(change.clone()));
                reply(stream, &self.with_disks(|disks| disks.iter().for_each(apply)).await).await
            }
            Request::Similar(dataset) => {
                let alike = move |disk: &Arc<Disk>| disk.with(|it| it.alike(&dataset));
                let all = self.with_disks(|disks| Vec::from_iter(disks.iter().flat_map(alike)));
                reply(stream, &all.await).await
            }
            Request::Members(ids) => {
                let members = move |disk: &Arc<Disk>| {
                    disk.with(|it| Vec::from_iter(ids.iter().flat_map(|&id| it.members(id))))
                };
                let all = self.with_disks(|it| Vec::from_iter(it.iter().flat_map(members))).await;
                send_list(stream, &all).await
            }
            Request::Rename(old, put) => {
                let rename = move |disk: &Arc<Disk>| disk.with(|it| it.rename(old, &put));
                reply(stream, &self.with_disks(|disks| disks.iter().for_each(rename)).await).await
            }
            Request::Remove(keys) => {
                let remove = move |disk: &Arc<Disk>| {
                    disk.with(|it| keys.iter().for_each(|&key| it.apply(Change::Remove(key))));
                };
                reply(stream, &self.with_disks(|disks| disks.iter().for_each(remove)).await).await
            }
            Request::Check(key) => {
                let trouble = self.trouble.clone();
                let check = self.with_disks(move |disks| {
                    let mut doubt = trouble.lock().unwrap().doubt_of(key.file);
                    for disk in disks {
                        match disk.check(key) {
                            Ok(None) => {}
                            Ok(found) => return Ok(found),
                            Err(error) => doubt = Some(error.to_string()),
                        }
                    }
                    doubt.map_or(Ok(None), Err)
                });
                heartbeat::answer(stream, check).await
            }
            Request::Usage { clear } => {
                clear.iter().for_each(|_| self.cleared.notify_one());
                let usage = self.with_disks(move |disks| {
                    for (disk, filter) in disks.iter().zip(clear.iter().cycle()) {
                        disk.with(|index| index.clear(filter));
                    }
                    Vec::from_iter(disks.iter().map(|disk| disk.usage()))
                });
                heartbeat::answer(stream, usage).await
            }
        }
    }

    /// Answers a `Get` for an object, and stops short of its end if it is damaged.
    pub async fn send(&self, digest: Digest, stream: &mut Stream) -> io::Result<()> {
        let first = self.with_disks(move |disks| {
            let mut copies =
                disks.iter().filter_map(|disk| Some((disk, disk.read(digest).ok()?))).peekable();
            // A check may have found another folder's copy sound, and then nothing drops a damaged one.
            let mut reader = loop {
                let (disk, reader) = copies.next()?;
                if copies.peek().is_none() || disk.read_through(digest).is_ok() {
                    break reader;
                }
            };
            let mut step = Vec::new();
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
            (reader, step, is_last) = blocking(next).await?;
        }
    }

    /// Begins an entry on the disk that has it already, or else on the one with most room. `None`
    /// if none has room.
    pub async fn begin(&self, put: NewEntry) -> Option<Writer> {
        self.with_disks(move |disks| {
            let mut disks = disks.to_vec();
            disks.sort_by_cached_key(|disk| {
                disk.with(|index| (index.get(put.key).is_some(), index.room(&[]).free_bytes))
            });
            disks.iter().rev().find_map(|disk| disk.begin(&put))
        })
        .await
    }

    /// Answers a [`Put::Entry`], and gives the stream back.
    pub async fn take(&self, entry: NewEntry, stream: Stream) -> io::Result<Stream> {
        let put = Put::Entry(entry.clone());
        let Some(mut writer) = self.begin(entry).await else {
            return put::refuse(stream, &put, SourceFault::TooLarge("no room".into())).await;
        };
        let mut answer = put::accept(stream, &put).await?;
        while let Some(bytes) = answer.next().await? {
            writer = blocking(move || writer.append(&bytes).map(|()| writer)).await?;
        }
        // Heartbeats would keep the sender waiting for as long as the disk hangs.
        let verdict = blocking(|| writer.finish())
            .await
            .map_err(|error| SourceFault::OutOfReach(error.to_string()));
        put::conclude(answer, async { verdict }).await
    }
}

/// A list of any length travels in several messages, of which the last is empty.
async fn send_list(stream: &mut Stream, all: &[impl Serialize]) -> io::Result<()> {
    for some in all.chunks(ENTRIES_A_MESSAGE).chain([&[][..]]) {
        reply(stream, &some).await?;
    }
    Ok(())
}

pub async fn receive_list<T: DeserializeOwned>(stream: &mut Stream) -> io::Result<Vec<T>> {
    let mut all = Vec::new();
    loop {
        let more: Vec<T> = within(INTRA_SITE_STALL, wire::read(stream)).await?;
        if more.is_empty() {
            return Ok(all);
        }
        all.extend(more);
    }
}

async fn reply(stream: &mut Stream, answer: &impl Serialize) -> io::Result<()> {
    within(INTRA_SITE_STALL, wire::write(stream, answer)).await
}

/// Keeps open whichever of the folders it can. Where a host has several nodes, each folder belongs
/// to the first that locks it.
async fn maintain(
    wanted: Vec<(PathBuf, Option<u64>)>,
    note: Option<Arc<Mutex<FolderNote>>>,
    most_entries: usize,
    sender: watch::Sender<Option<Vec<Arc<Disk>>>>,
    trouble: Arc<Mutex<Trouble>>,
    due: Arc<Notify>,
) {
    let former = Vec::from_iter(note.iter().flat_map(|note| note.lock().unwrap().former.clone()));
    loop {
        let (wanted, before) = (wanted.clone(), sender.borrow().clone());
        let is_off = wanted.is_empty() && former.is_empty();
        let former = former.clone();
        let trouble = trouble.clone();
        let note = note.clone();
        let round = move || {
            let mut disks = before.unwrap_or_default();
            let mut failure = None;
            disks.retain(|disk| disk.is_in_place());
            disks.iter().for_each(|disk| disk.maintain());
            let former = former.into_iter().filter(|folder| folder.join(disk::OBJECTS).is_dir());
            for (folder, quota) in wanted.into_iter().chain(former.map(|folder| (folder, Some(0))))
            {
                if disks.iter().all(|disk| disk.folder() != folder) {
                    match Disk::open(&folder, quota, most_entries) {
                        Ok(disk) => disks.push(Arc::new(disk)),
                        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                            let why = format!("{}: another daemon has it", folder.display());
                            failure = failure.or(Some(why).filter(|_| note.is_some()));
                        }
                        Err(error) => failure = Some(format!("{}: {error}", folder.display())),
                    }
                }
            }
            let unmounted = note.iter().flat_map(|note| note.lock().unwrap().update(&disks));
            let now = Trouble { failure, unmounted: unmounted.collect() };
            let mut known = trouble.lock().unwrap();
            if let (None, Some(error)) = (&known.failure, &now.failure) {
                tracing::warn!(error, "cannot open a cache folder");
            }
            if let Some(folder) =
                now.unmounted.values().next().filter(|_| known.unmounted.is_empty())
            {
                tracing::warn!(?folder, "a disk with kept outputs is not mounted");
            }
            *known = now;
            disks
        };
        sender.send_replace(Some(blocking(round).await));
        if is_off {
            return sender.closed().await;
        }
        tokio::select! {
            () = sleep(MAINTENANCE_INTERVAL) => {}
            () = due.notified() => {}
        }
    }
}
