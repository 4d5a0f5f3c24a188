//! A gateway's part in a gang. It connects the rank launchers of its site, and the proxies of the
//! other sites.

mod aggregator;
mod base;
mod calls;
mod console;
mod cuts;
mod event;
mod fences;
mod files;
mod folder;
mod input;
mod rank_launchers;
mod services;
mod spool;
mod tunnel;

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use gridspan_model::{NodeId, Peer, mpi::Rank};
use gridspan_protocol::gang::{Failure, GangCall, GangId, GangStatus, Launch, PartSet};
use gridspan_site::gang::GangEffect;
use gridspan_transport::Stream;
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;

pub use self::services::{Cache, CachedBlock, Services};
use self::{base::Base, console::Terminal, event::Event, spool::Spool};
use super::{
    mux::Mux,
    protocol::{self, FromRankLauncher},
};
use crate::transfer::{INTER_SITE_STALL, within};

/// For how long the ranks' output can still be read once their gang is over.
const LINGER: Duration = Duration::from_secs(120);

/// The site proxies that one gateway runs, one for each gang.
#[derive(Clone, Default)]
pub struct SiteProxies(watch::Sender<BTreeMap<GangId, Arc<SiteProxy>>>);

struct SiteProxy {
    services: Arc<dyn Services>,
    gang: GangId,
    launch: Arc<Launch>,
    /// For each rank, the index of its part.
    site_of: Vec<u16>,
    launchers: BTreeMap<NodeId, Launcher>,
    node_of: BTreeMap<Rank, NodeId>,
    /// Unbounded: all but heartbeats and output, which bypass it, are few for each rank launcher.
    events: mpsc::UnboundedSender<Event>,
    over: CancellationToken,
    /// The user has cancelled the job.
    cancelled: CancellationToken,
    /// Ends the storing of what is saved with the other sites.
    shared_saves: CancellationToken,
    /// The sites that it is saved without.
    left_out: OnceLock<PartSet>,
    terminal: Terminal,
    calls: Mutex<calls::Calls>,
    cache: files::Cache,
    cuts: cuts::Cuts,
    spool: Arc<Spool>,
    base: Base,
    folder: Option<folder::Folder>,
}

#[derive(Default)]
struct Launcher {
    ranks: Vec<Rank>,
    slots: usize,
    mux: OnceLock<Mux>,
}

impl SiteProxies {
    pub fn perform(&self, services: Arc<dyn Services>, gang: GangId, effect: GangEffect) {
        let event = match effect {
            GangEffect::Begin(launch, nodes) => return self.begin(services, gang, launch, &nodes),
            GangEffect::Run(command) => Event::Command(command),
            GangEffect::Cancel => {
                return self.get(gang).iter().for_each(|proxy| {
                    proxy.cancelled.cancel();
                    proxy.base.hurry();
                });
            }
            GangEffect::End => Event::End,
        };
        self.get(gang).inspect(|proxy| proxy.note(event));
    }

    fn begin(
        &self,
        services: Arc<dyn Services>,
        gang: GangId,
        launch: Arc<Launch>,
        nodes: &[NodeId],
    ) {
        let (events, inbox) = mpsc::unbounded_channel();
        let earlier = self.0.borrow().values().rfind(|it| it.gang.job == gang.job).cloned();
        let proxy = SiteProxy::new(services.clone(), gang, launch, nodes, events).map(Arc::new);
        if let Ok(proxy) = &proxy {
            base::start(proxy, earlier.as_deref());
            self.0.send_modify(|proxies| drop(proxies.insert(gang, proxy.clone())));
        }
        let all = self.clone();
        tokio::spawn(async move {
            match proxy {
                Ok(proxy) => proxy.run(inbox).await,
                Err(error) => {
                    let mut status = GangStatus::default();
                    let why = format!("{} has no scratch: {error}", services.fabric().peer());
                    aggregator::note_own_loss(&mut status, why);
                    services.report(gang, status).await;
                }
            }
            all.0.send_modify(|proxies| drop(proxies.remove(&gang)));
        });
    }

    pub fn any_runs(&self) -> bool {
        self.0.borrow().values().any(|proxy| !proxy.over.is_cancelled())
    }

    pub async fn serve(
        &self,
        caller: Peer,
        gang: GangId,
        call: GangCall,
        mut stream: Stream,
    ) -> io::Result<()> {
        let proxy = match call {
            GangCall::Console(user, what) => {
                let proxy = self.get(gang).filter(|proxy| proxy.launch.owner == user);
                return console::serve(proxy.as_deref(), what, &mut stream).await;
            }
            // Sites hear of a gang at different times.
            GangCall::Fences
            | GangCall::Join(_)
            | GangCall::Blocks
            | GangCall::Folder
            | GangCall::Cut => within(INTER_SITE_STALL, self.wait_for(gang)).await?,
            GangCall::Tunnel(_) => self.get(gang).ok_or(io::ErrorKind::PermissionDenied)?,
        };
        let serve = async {
            match call {
                GangCall::Join(node) => rank_launchers::serve(&proxy, node, stream).await,
                GangCall::Tunnel(request) => tunnel::deliver(&proxy, caller, request, stream).await,
                GangCall::Blocks => proxy.base.serve_site(caller, stream).await,
                GangCall::Folder => folder::serve_site(&proxy, caller, stream).await,
                GangCall::Cut => cuts::serve(&proxy, caller, stream).await,
                _ => fences::receive(&proxy, caller, stream).await,
            }
        };
        proxy.over.run_until_cancelled(serve).await.unwrap_or(Ok(()))
    }

    fn get(&self, gang: GangId) -> Option<Arc<SiteProxy>> {
        self.0.borrow().get(&gang).cloned()
    }

    async fn wait_for(&self, gang: GangId) -> io::Result<Arc<SiteProxy>> {
        let mut proxies = self.0.subscribe();
        let proxies = proxies
            .wait_for(|proxies| proxies.contains_key(&gang))
            .await
            .map_err(io::Error::other)?;
        Ok(proxies[&gang].clone())
    }
}

impl SiteProxy {
    fn new(
        services: Arc<dyn Services>,
        gang: GangId,
        launch: Arc<Launch>,
        nodes: &[NodeId],
        events: mpsc::UnboundedSender<Event>,
    ) -> io::Result<Self> {
        let site_of = launch.work.map_by.assign(&launch.parts);
        let is_here =
            |site: u16| launch.parts[usize::from(site)].gateway == services.fabric().peer();
        let ranks = (0..).zip(&site_of).filter(|&(_, &site)| is_here(site)).map(|(rank, _)| rank);
        let ranks: Vec<Rank> = ranks.collect();
        let launcher = |(index, &rank)| (rank, nodes[index * nodes.len() / ranks.len()]);
        let node_of: BTreeMap<Rank, NodeId> = ranks.iter().enumerate().map(launcher).collect();
        let mut launchers = BTreeMap::<NodeId, Launcher>::new();
        node_of
            .iter()
            .for_each(|(&rank, &node)| launchers.entry(node).or_default().ranks.push(rank));
        nodes.iter().for_each(|&node| launchers.entry(node).or_default().slots += 1);
        let (terminal, cache) = (Terminal::new(services.scratch())?, files::Cache::new(&launch));
        let over = CancellationToken::new();
        Ok(Self {
            folder: folder::Folder::new(&launch, services.fabric().peer()),
            cuts: cuts::Cuts::new(launch.checkpoint.number),
            spool: Arc::new(Spool::new(services.store(), spool::PARTS_OF_BUDGET)),
            services,
            gang,
            launch,
            site_of,
            launchers,
            node_of,
            events,
            over,
            terminal,
            calls: Mutex::default(),
            cache,
            base: Base::default(),
            cancelled: CancellationToken::new(),
            shared_saves: CancellationToken::new(),
            left_out: OnceLock::new(),
        })
    }

    async fn run(self: Arc<Self>, events: mpsc::UnboundedReceiver<Event>) {
        self.spawn(folder::run(self.clone()));
        aggregator::run(&self, events).await;
        self.over.cancel();
        self.terminal.close();
        self.cache.clear();
        self.base.close();
        self.spool.clear();
        tokio::time::sleep(LINGER).await;
    }

    fn me(&self) -> Peer {
        self.services.fabric().peer()
    }

    /// The places among the parts of the sites that a cancelled job is saved without.
    fn left_out(&self) -> impl Iterator<Item = u16> {
        self.left_out.get().copied().unwrap_or_default().iter()
    }

    fn gateway_of(&self, rank: Rank) -> Option<Peer> {
        let site = *self.site_of.get(rank as usize)?;
        Some(self.launch.parts[usize::from(site)].gateway)
    }

    /// The connection of the rank launcher that has this rank.
    fn mux_of(&self, rank: Rank) -> io::Result<&Mux> {
        let mux = self.node_of.get(&rank).and_then(|node| self.launchers[node].mux.get());
        mux.ok_or(io::ErrorKind::NotFound.into())
    }

    fn note(&self, event: Event) {
        let _ = self.events.send(event);
    }

    /// Ends the job for good. The failure is dated zero, so that it is the one shown if ranks fail too.
    fn fail(&self, message: String) {
        let failure = Failure { at: Duration::ZERO, exit_code: 1, message };
        self.note(Event::Said(self.any_node(), FromRankLauncher::Failed(failure)));
    }

    /// Puts a line in the job's log.
    fn print_note(&self, line: &str) {
        self.print(
            self.any_node(),
            protocol::Stream::Error,
            format!("gridspan: {line}\n").as_bytes(),
        );
    }

    fn any_node(&self) -> NodeId {
        *self.launchers.keys().next().expect("a site's part has ranks")
    }

    /// The task ends with the gang, if not before.
    fn spawn(&self, task: impl Future<Output: Send> + Send + 'static) {
        let task = self.over.clone().run_until_cancelled_owned(task);
        tokio::spawn(async { drop(task.await) });
    }
}
