//! The gateway: a site's connection to the wide area, and perhaps its leader.

mod accounts;
mod activity;
mod base;
mod broadcast;
mod buffer;
mod cache;
mod callers;
mod checkpoints;
mod checkups;
mod chunk_logs;
mod client_api;
mod driver;
mod export_rules;
mod exports;
mod fetch;
mod held;
mod holds;
mod hosts;
mod imports;
mod job;
mod last_seen;
mod manifest;
mod notification;
mod objects;
mod overview;
mod peers;
mod process;
mod programs;
mod proxy_services;
mod read_limit;
mod readers;
mod relay;
#[cfg(test)]
mod schemas;
mod serve;
mod session;
mod site;
mod steps;
mod throughput;
mod upload;
mod upload_queue;
mod verification;
mod view;
mod witness;

use std::{
    collections::{BTreeMap, HashMap},
    io,
    path::PathBuf,
    sync::Arc,
};

use gridspan_blob::Store;
use gridspan_daemon::{calls, get::Connections, metrics, scratch, vitals::Vitals};
use gridspan_gang::site_proxy::SiteProxies;
use gridspan_identity::EnrolmentService;
use gridspan_inputs::{file_lister::FileLister, index::SurveyIndex};
use gridspan_model::{JobId, Peer, Priority, Role, Site};
use gridspan_protocol::call::{Call, Machine};
use gridspan_site::gateway::Gateway;
use gridspan_store::cache::Cache;
use gridspan_transport::{Fabric, Home, Stream};
use tokio::sync::{mpsc, watch};

use self::{
    cache::SiteCache, driver::Driver, holds::Holds, hosts::Hosts, job::GatewayJob,
    read_limit::ReadLimiter, readers::ReaderCache,
};
pub use self::{process::main, site::NODES_SCRIPT};

/// A site reads ahead by this part of its leader's memory and disk budget. The rest of the disk
/// budget is for jobs' files and uploads.
const BUFFER_SHARE: f64 = 0.6;

/// The driver takes all of them in one turn. Some seconds of a large site's messages fit.
const QUEUED_NOTIFICATIONS: usize = 8192;

/// What all of a gateway's tasks share.
pub struct Context {
    pub fabric: Fabric,
    pub home: Home,
    /// For files that need not outlive the process. It is emptied at each start.
    pub data: PathBuf,
    /// The batch script for nodes. It outlives the process, and its date is that of the last `submit`.
    nodes_script: PathBuf,
    pub store: Store,
    site_proxies: SiteProxies,
    folder_clients: base::Clients,
    view_origins: view::Origins,
    enrolment: Arc<EnrolmentService>,
    metrics: metrics::GatewayMetrics,
    accounts: Arc<accounts::Accounts>,
    governor: Arc<site::Governor>,
    scheduler: watch::Sender<Option<Peer>>,
    voters: watch::Sender<Vec<Peer>>,
    last_seen: watch::Sender<Option<gridspan_protocol::lineage::Position>>,
    /// See [`Gateway::is_site_busy`].
    is_site_busy: watch::Sender<Option<bool>>,
    leaders: watch::Sender<BTreeMap<Site, Peer>>,
    hosts: Hosts,
    uploads: client_api::ownership::Uploads,
    upload_queue: upload_queue::UploadQueue,
    upkeep: held::Upkeep,
    callers: callers::Callers,
    checkpoints: checkpoints::Checkpoints,
    checkups: checkups::Checkups,
    file_lister: FileLister,
    survey_index: SurveyIndex,
    programs: programs::Reported,
    steps: steps::Steps,
    chunk_logs: Arc<chunk_logs::Kept>,
    jobs: watch::Sender<HashMap<JobId, Arc<GatewayJob>>>,
    connections: Connections,
    cache: SiteCache,
    holds: Arc<Holds>,
    imports: Arc<imports::Imports>,
    carried: broadcast::Carried,
    read_limiter: ReadLimiter,
    readers: ReaderCache,
    backlogs: exports::Backlogs,
    notifications: mpsc::Sender<notification::Notification>,
}

async fn run(home: Home, folder: PathBuf) -> anyhow::Result<()> {
    let mut cache_disks = home.config.cache_disks(Role::Gateway);
    Cache::check_formats(&cache_disks, &folder)?;
    let data = scratch::wipe(&folder)?;
    // Each node keeps two connections here.
    scratch::allow_many_files()?;
    gridspan_identity::doubt_root(&home.credentials);
    let (fabric, inbox) = Fabric::start(&home).await?;
    let messages = witness::answer_notes(fabric.clone(), inbox.messages);
    tracing::info!(peer = %fabric.peer(), address = fabric.local_address(), "started");
    let memory = home.config.memory();
    let buffer_bytes = (memory.bytes as f64 * BUFFER_SHARE) as u64;
    let store = scratch::open_store(&home.config, &data, memory.chunks_bytes())?;
    let _cache_room = Cache::reserve_room(&mut cache_disks, &home.config, &store.disk)?;
    let note = gridspan_store::cache::FolderNote::open(&cache_disks, &folder)?;
    let cache = Cache::start(&cache_disks, Some(note), &folder, memory.bytes);
    let disk_bytes = (store.disk.free_bytes() as f64 * BUFFER_SHARE) as u64;
    let mut gateway = Gateway::new(fabric.peer(), buffer_bytes + disk_bytes);
    gateway.remember(last_seen::read(&folder));
    let (sender, notifications) = mpsc::channel(QUEUED_NOTIFICATIONS);
    gridspan_inputs::assembled::start(&home, &data, store.disk.clone());
    let file_lister = FileLister::new(&home, &fabric);
    let (hosts, updates) = Hosts::new(file_lister.offered().await?);
    let accounts = accounts::Accounts::open(&folder)?;
    let usage = accounts::UsageMetrics::new(accounts.clone(), fabric.peer().site)?;
    let context = Arc::new(Context {
        enrolment: EnrolmentService::open(fabric.clone(), inbox.applicants).await?,
        metrics: metrics::GatewayMetrics::serve(&fabric, &data, usage).await?,
        accounts,
        governor: site::Governor::open(&fabric)?,
        connections: Connections::new(&fabric),
        fabric,
        home,
        data,
        nodes_script: std::path::absolute(&folder)?.join(".gridspan-nodes.sbatch"),
        site_proxies: SiteProxies::default(),
        folder_clients: <_>::default(),
        view_origins: <_>::default(),
        scheduler: watch::Sender::default(),
        voters: watch::Sender::default(),
        last_seen: watch::Sender::default(),
        is_site_busy: watch::Sender::default(),
        leaders: watch::Sender::default(),
        hosts,
        uploads: <_>::default(),
        upload_queue: <_>::default(),
        upkeep: <_>::default(),
        callers: <_>::default(),
        checkpoints: <_>::default(),
        checkups: <_>::default(),
        file_lister,
        survey_index: SurveyIndex::open(folder.join(".gridspan-index")),
        programs: <_>::default(),
        steps: <_>::default(),
        chunk_logs: Arc::default(),
        jobs: watch::Sender::default(),
        cache: SiteCache::new(cache, memory),
        store,
        imports: Arc::default(),
        holds: Arc::default(),
        carried: <_>::default(),
        read_limiter: ReadLimiter::new(memory),
        readers: ReaderCache::default(),
        backlogs: <_>::default(),
        notifications: sender,
    });
    tokio::spawn(cache::follow_withdrawals(context.clone()));
    tokio::spawn(cache::kept::follow_removals(context.clone()));
    tokio::spawn(held::keep_stages_whole(context.clone()));
    tokio::spawn(hosts::maintain_export_table(context.clone(), updates));
    tokio::spawn(last_seen::keep(folder.clone(), context.last_seen.subscribe()));
    tokio::spawn(accounts::keep(context.clone()));
    tokio::spawn(site::govern(context.clone()));
    tokio::spawn(throughput::measure(context.clone()));
    tokio::spawn(checkups::visit_all(context.clone()));
    let visitor = context.clone();
    let found = move || {
        let me = visitor.fabric.peer();
        visitor.checkups.sick_parts(me, visitor.leader_of(me.site) == Some(me))
    };
    let vitals = Vitals::new(&context.data, &context.home.config, Role::Gateway);
    tokio::spawn(vitals.watch(context.fabric.clone(), found));
    tokio::spawn(calls::answer_all(context.clone(), inbox.streams, serve::answer));
    // The driver is spawned, so that it runs on the same threads as the tasks that wake it.
    Ok(tokio::spawn(Driver::new(context, gateway).run(notifications, messages)).await?)
}

impl Context {
    pub fn scheduler(&self) -> watch::Receiver<Option<Peer>> {
        self.scheduler.subscribe()
    }

    /// The replicas on which files are saved. Until a scheduler has named them, the charter's list
    /// stands in.
    pub fn voters(&self) -> Vec<Peer> {
        let voters = self.voters.borrow().clone();
        if voters.is_empty() { self.fabric.config().replicas().collect() } else { voters }
    }

    pub fn leader_of(&self, site: Site) -> Option<Peer> {
        self.leaders.borrow().get(&site).copied()
    }

    /// Returns when it becomes known that another gateway leads the site in place of this one.
    async fn deposed(&self, leader: Peer) {
        let mut leaders = self.leaders.subscribe();
        let now = |leaders: &BTreeMap<Site, Peer>| leaders.get(&leader.site).copied();
        // This gateway may not yet have heard of the leader's election.
        let before = now(&leaders.borrow());
        let _ = leaders.wait_for(|it| now(it) != before && now(it) != Some(leader)).await;
    }

    /// The site's other gateways that are in reach.
    fn partners(&self) -> Vec<Peer> {
        let (me, network) = (self.fabric.peer(), self.fabric.network());
        let is_partner = |it: &Peer| it.site == me.site && it.role == Role::Gateway && *it != me;
        network.reachable.iter().copied().filter(is_partner).collect()
    }

    /// The same, in reach or not.
    fn other_gateways(&self) -> Vec<Peer> {
        let (me, config) = (self.fabric.peer(), self.fabric.config());
        let all = config.gateways().map(|(gateway, _)| gateway);
        all.filter(|&gateway| gateway.site == me.site && gateway != me).collect()
    }

    /// All the site's machines that may see inputs, but for this one.
    fn other_machines(&self) -> Vec<Machine> {
        let nodes = self.hosts.addresses().into_iter().map(Machine::Node);
        self.partners().into_iter().map(Machine::Gateway).chain(nodes).collect()
    }

    async fn call(&self, machine: Machine, priority: Priority, call: &Call) -> io::Result<Stream> {
        calls::make(self.connections.dial(machine, priority).await?, call).await
    }

    fn job(&self, job: JobId) -> Option<Arc<GatewayJob>> {
        self.jobs.borrow().get(&job).cloned()
    }
}
