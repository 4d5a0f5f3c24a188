//! The site's cache as a gateway sees it: its hosts, and how to ask them.

mod ahead;
mod blocks;
mod census;
mod chunks;
mod copies;
mod files;
pub mod kept;
mod sink;
mod staging;
mod usage;
mod withdrawal;

use std::{
    collections::HashMap,
    io,
    net::SocketAddr,
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use futures::{StreamExt, stream};
use gridspan_daemon::get::{Answer, out_of_reach};
use gridspan_io::transfer::{INTRA_SITE_STALL, within};
use gridspan_model::{Chunk, Digest, HostPart, Priority, SickHost, memory::Memory};
use gridspan_protocol::{
    cache::{Dataset, DatasetId, Host, Key, Placement, Request, Version},
    call::Call,
    get::{BlobName, Get},
};
use gridspan_site::{cache::Directory, gateway::SourceFault};
use gridspan_store::cache::Cache;
use gridspan_transport::{Stream, heartbeat, wire};
use serde::de::DeserializeOwned;
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

pub use self::{
    ahead::confirm_ahead,
    blocks::BlockCache,
    census::{Census, lacks},
    chunks::{Found, SurveyCache},
    files::{FileCache, load_upload},
    sink::keep_later,
    staging::{stage, stage_here, warm},
    usage::{everywhere as usage_everywhere, here as usage_here},
    withdrawal::follow_withdrawals,
};
use super::{Context, notification::SessionId};

/// A job waits this long for a cache host, and then starts without it.
const PATIENCE: Duration = Duration::from_secs(1);

/// A site of a thousand cache hosts is asked in under a second.
const HOSTS_AT_ONCE: usize = 64;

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
    for sick in context.fabric.network().sick.0.iter().filter(|sick| sick.part == HostPart::Disk) {
        hosts.retain(|&host| match (host, &sick.host) {
            (Host::Gateway(gateway), SickHost::Member(member)) => gateway != *member,
            (Host::Node(node), SickHost::Compute { id, .. }) => {
                context.hosts.host_at(node) != Some(*id)
            }
            _ => true,
        });
    }
    hosts.sort();
    hosts.dedup();
    hosts
}

async fn call(context: &Context, host: Host, request: Request) -> io::Result<Stream> {
    let call = Call::Cache(request);
    within(INTRA_SITE_STALL, context.call(host, Priority::Interactive, &call)).await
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

async fn ask<T: DeserializeOwned>(
    context: &Context,
    host: Host,
    request: Request,
) -> io::Result<T> {
    within(INTRA_SITE_STALL, wire::read(&mut call(context, host, request).await?)).await
}

/// The entry's version, if the host has just read all of it and found it sound.
async fn check(context: &Context, host: Host, key: Key) -> io::Result<Option<Version>> {
    let mut stream = call(context, host, Request::Check(key)).await?;
    heartbeat::listen::<Result<_, String>>(&mut stream).await?.map_err(io::Error::other)
}

/// The answers of those hosts that give one in time.
async fn ask_each<T, F>(hosts: Vec<Host>, time: Duration, ask: impl Fn(Host) -> F) -> Vec<(Host, T)>
where
    F: Future<Output = io::Result<T>>,
{
    let questions = hosts.into_iter().map(|host| {
        let answer = ask(host);
        async move { Some((host, answer.await.ok()?)) }
    });
    let answers = stream::iter(Vec::from_iter(questions)).buffer_unordered(HOSTS_AT_ONCE);
    answers.take_until(sleep(time)).collect::<Vec<_>>().await.into_iter().flatten().collect()
}
