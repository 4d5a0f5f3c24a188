//! The site's cache as a gateway sees it: its hosts, and how to ask them.

mod blocks;
mod chunks;
mod copies;
mod files;
mod staging;
mod usage;
mod withdrawal;

use std::{
    collections::{BTreeMap, HashMap},
    io,
    net::SocketAddr,
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use futures::{StreamExt, stream};
use gridspan_blob::Blob;
use gridspan_model::{Chunk, Digest, HostPart, Priority, Rate, memory::Memory};
use gridspan_protocol::{
    cache::{
        Change, Dataset, DatasetId, Host, Key, Listed, Listing, Placement, Put, Request, Selection,
        Version,
    },
    call::Call,
    get::{BlobName, Get},
};
use gridspan_scheduler::{cache::Directory, gateway::SourceFault};
use gridspan_transport::heartbeat;
use serde::de::DeserializeOwned;
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

pub use self::{
    blocks::BlockCache,
    chunks::{Found, SurveyCache},
    files::{FileCache, load_upload},
    staging::{stage, stage_here, warm},
    usage::{everywhere as usage_everywhere, here as usage_here},
    withdrawal::{follow_withdrawals, may_keep},
};
use super::{Context, notification::SessionId};
use crate::{
    cache::Cache,
    get::{Answer, out_of_reach},
    transfer::{INTER_SITE_STALL, INTRA_SITE_STALL, within},
};

/// A job waits this long for a cache host, and then starts without it.
const PATIENCE: Duration = Duration::from_secs(1);

/// A site of a thousand cache hosts is asked in under a second.
const HOSTS_AT_ONCE: usize = 64;

/// The slowest that a disk is expected to read or write a whole file.
pub const SLOW_DISK: Rate = Rate { bytes_per_second: 50e6 };

/// Entries that are moved or removed in one message.
const CHANGES_A_MESSAGE: usize = 8192;

/// This gateway's own cache disks, and what it knows of the site's others.
pub struct SiteCache {
    pub here: Cache,
    /// The nodes whose operator has named cache disks.
    nodes: Mutex<HashMap<SessionId, SocketAddr>>,
    in_use: Arc<Mutex<Vec<DatasetId>>>,
    /// Those of the jobs that are open, and of staging.
    directories: Mutex<Vec<(DatasetId, Weak<Mutex<Directory>>)>>,
    /// Bytes that wait to be written. What does not fit is not cached, so a slow disk slows no job.
    backlog: Arc<Semaphore>,
    backlog_bytes: u32,
}

/// Keeps a dataset from being evicted for as long as this lasts.
struct InUse {
    dataset: Arc<Dataset>,
    all: Arc<Mutex<Vec<DatasetId>>>,
}

impl SiteCache {
    pub fn new(here: Cache, memory: Memory) -> Self {
        let backlog_bytes = (memory.bytes / 4).clamp(1, u32::MAX.into()) as u32;
        let backlog = Arc::new(Semaphore::new(backlog_bytes as usize));
        let (nodes, in_use, directories) = Default::default();
        Self { here, nodes, in_use, directories, backlog, backlog_bytes }
    }

    pub fn add_node(&self, id: SessionId, address: SocketAddr) {
        self.nodes.lock().unwrap().insert(id, address);
    }

    pub fn remove_node(&self, id: SessionId) {
        self.nodes.lock().unwrap().remove(&id);
    }

    fn new_directory(&self, survey: DatasetId) -> Arc<Mutex<Directory>> {
        let (directory, mut all) = (Arc::default(), self.directories.lock().unwrap());
        all.retain(|(_, it)| it.strong_count() > 0);
        all.push((survey, Arc::downgrade(&directory)));
        directory
    }

    /// Tells everybody who is reading the survey, so that jobs side by side fetch a chunk once.
    fn note_cached(&self, survey: DatasetId, chunk: Chunk, host: Host) {
        let all = self.directories.lock().unwrap();
        let readers = all.iter().filter(|(id, _)| *id == survey).filter_map(|(_, it)| it.upgrade());
        readers.for_each(|directory| directory.lock().unwrap().insert(chunk, host));
    }

    fn in_use(&self) -> Vec<DatasetId> {
        self.in_use.lock().unwrap().clone()
    }

    fn start_using(&self, dataset: Dataset) -> InUse {
        self.in_use.lock().unwrap().push(dataset.id);
        InUse { dataset: Arc::new(dataset), all: self.in_use.clone() }
    }
}

impl InUse {
    fn placement(&self, host: Host, chunk: Chunk) -> Placement {
        let in_use = self.all.lock().unwrap().clone();
        Placement { host, dataset: self.dataset.clone(), chunk, in_use }
    }
}

impl Drop for InUse {
    fn drop(&mut self) {
        let mut all = self.all.lock().unwrap();
        all.iter().position(|&id| id == self.dataset.id).map(|at| all.swap_remove(at));
    }
}

/// The site's cache hosts that are in touch, and whose disks are neither slow nor hung.
fn hosts(context: &Context) -> Vec<Host> {
    let gateways = context.partners().into_iter().chain([context.fabric.peer()]).map(Host::Gateway);
    let mut hosts: Vec<_> = gateways
        .chain(context.cache.nodes.lock().unwrap().values().map(|&it| Host::Node(it)))
        .collect();
    hosts.retain(|&host| context.sickness(host, HostPart::Disk).is_none());
    hosts.sort();
    hosts.dedup();
    hosts
}

/// Begins to read an object of this length from a cache host.
async fn get(
    context: &Context,
    host: Host,
    digest: Digest,
    bytes: u64,
) -> Result<Answer, SourceFault> {
    let get = Get::new(BlobName::Cached(digest), 0..bytes);
    let name = get.name.clone();
    let asking = timeout(INTRA_SITE_STALL, context.connections.get(host, Priority::Normal, get));
    let answer = asking.await.map_err(|late| out_of_reach(&name, late))??;
    (answer.bytes() == bytes)
        .then_some(answer)
        .ok_or_else(|| out_of_reach(&name, "its length is wrong"))
}

/// Waits for as long as the host sends heartbeats, which it does even while its disk hangs.
async fn ask<T: DeserializeOwned>(
    context: &Context,
    host: Host,
    request: Request,
) -> io::Result<T> {
    let call = Call::Cache(request);
    let calling = context.call(host, Priority::Interactive, &call);
    heartbeat::listen_in_bulk(&mut within(INTRA_SITE_STALL, calling).await?).await
}

/// The entry's version, if the host has just read all of it and found it sound.
async fn check(context: &Context, host: Host, key: Key) -> io::Result<Option<Version>> {
    ask(context, host, Request::Check(key)).await
}

async fn list(
    context: &Context,
    host: Host,
    changes: Vec<Change>,
    selection: Selection,
) -> io::Result<Listing> {
    let request = Request::List { changes, selection, in_use: context.cache.in_use() };
    within(INTRA_SITE_STALL, ask(context, host, request)).await
}

/// The room at all the hosts that answer at once, and their selected entries.
async fn list_all(context: &Context, selection: Selection) -> (Directory, Vec<(Host, Listed)>) {
    let (mut directory, mut entries) = (Directory::default(), Vec::new());
    let list = |host| list(context, host, Vec::new(), selection.clone());
    for (host, listing) in ask_each(hosts(context), PATIENCE, list).await {
        directory.add_host(host, listing.room, BTreeMap::new());
        entries.extend(listing.entries.into_iter().map(|entry| (host, entry)));
    }
    (directory, entries)
}

/// Moves entries into the dataset that is about to use them, which keeps them from eviction for
/// longer.
async fn claim(
    context: &Context,
    host: Host,
    dataset: &Dataset,
    keys: Vec<(Key, Chunk)>,
) -> io::Result<Listing> {
    list(context, host, vec![Change::Use(dataset.clone(), keys)], Selection::Nothing).await
}

/// Has the host that `put` names cache a whole blob. False if it has no room.
pub async fn keep(context: &Context, put: Put, blob: Arc<Blob>) -> io::Result<bool> {
    let (host, limit) = (put.placement.host, INTER_SITE_STALL + SLOW_DISK.time_for(put.bytes));
    if host == Host::Gateway(context.fabric.peer()) {
        let steps = stream::iter(blob.blocks().all()).then(|block| blob.read(block));
        return within(limit, context.cache.here.put(put, steps)).await;
    }
    let held = context.holds.hold(blob);
    let asking = ask::<Result<bool, String>>(context, host, Request::Put(put, held.id));
    within(limit, asking).await?.map_err(io::Error::other)
}

/// Caches a blob beside the job, unless too many are waiting for the disks already.
pub fn keep_later(
    context: &Arc<Context>,
    put: Put,
    blob: impl Future<Output = io::Result<Arc<Blob>>> + Send + 'static,
) {
    let (cache, context) = (&context.cache, context.clone());
    let share = put.bytes.min(cache.backlog_bytes.into()) as u32;
    let Ok(share) = cache.backlog.clone().try_acquire_many_owned(share) else {
        return tracing::debug!("the cache's disks are behind, and miss a chunk");
    };
    tokio::spawn(async move {
        if let Err(error) = async { keep(&context, put, blob.await?).await }.await {
            tracing::debug!(%error, "a chunk is not cached");
        }
        drop(share);
    });
}

/// The answers of those hosts that give one in time.
async fn ask_each<T, F>(hosts: Vec<Host>, time: Duration, ask: impl Fn(Host) -> F) -> Vec<(Host, T)>
where
    F: Future<Output = io::Result<T>>,
{
    let questions = hosts.into_iter().map(|host| {
        let answer = ask(host);
        let log = move |error: &_| tracing::debug!(?host, %error, "a cache host has not answered");
        async move { Some((host, answer.await.inspect_err(log).ok()?)) }
    });
    let answers = stream::iter(Vec::from_iter(questions)).buffer_unordered(HOSTS_AT_ONCE);
    answers.take_until(sleep(time)).collect::<Vec<_>>().await.into_iter().flatten().collect()
}
