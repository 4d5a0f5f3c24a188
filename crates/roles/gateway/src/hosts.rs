//! The site's hosts: which are here now, and keeping the log's table of what they export.

use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::future::join_all;
use gridspan_model::{
    Digest, HostId,
    volume::{MountState, Volume},
};
use gridspan_protocol::{
    call::Machine,
    client_api::{ApiError, HostQuery},
    exports::{Change, Changes, Exports, HostFolder},
    message::{Hello, SessionRequest},
    request::{Request, Response},
};
use rand::seq::SliceRandom;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep, timeout},
};

use super::{Context, notification::SessionId, peers::ask_host, relay};

/// A site's nodes all join at once after a power cut, and one entry of the log serves so many.
const UPDATES_AT_ONCE: usize = 1024;

/// A majority answered a moment ago, so this outlasts an election.
const RECORDING_TIME: Duration = Duration::from_secs(5);

/// For the end of a leaving node's session to be noticed, and those of its host's other nodes.
const LEAVING_TIME: Duration = Duration::from_secs(1);

/// For another gateway to say what it exports. It is less than the operator's command waits.
const ANSWERING_TIME: Duration = Duration::from_secs(3);

/// A gateway that was only frozen or cut off is not told that it was forgotten, so it announces its
/// exports again and again. The log grows only if they are news.
const ANNOUNCING_INTERVAL: Duration = Duration::from_secs(5);

/// It does so at once if it has stood still for this long, since it may be back only briefly.
const LEAST_ABSENCE: Duration = Duration::from_secs(1);
const RETURN_POLL: Duration = Duration::from_millis(200);

type ExportUpdate = (Changes, oneshot::Sender<()>);

/// The site's connected nodes, and the queue of changes to the log's table of exports.
pub struct Hosts {
    /// This gateway's exports.
    own: Exports,
    /// The same with its `readable` folders. Nodes' greetings have theirs too.
    offered: Exports,
    present: Mutex<HashMap<SessionId, (Hello, Exports)>>,
    /// Decides which node of each host is its delegate.
    draw: Mutex<RandomState>,
    /// One queue, so that a host's return is never overtaken by its leaving.
    updates: mpsc::Sender<ExportUpdate>,
}

impl Hosts {
    pub fn new(offered: Exports) -> (Self, mpsc::Receiver<ExportUpdate>) {
        let (updates, queue) = mpsc::channel(UPDATES_AT_ONCE);
        let own = only_exports(&offered);
        (Self { own, offered, present: Mutex::default(), draw: Mutex::default(), updates }, queue)
    }

    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.one_node_each().into_values().collect()
    }

    /// A node of each host, drawn afresh so that a frozen one is not asked for ever.
    pub fn one_node_each(&self) -> HashMap<HostId, SocketAddr> {
        let mut nodes: Vec<_> =
            self.present.lock().unwrap().values().map(|it| it.0.clone()).collect();
        nodes.shuffle(&mut rand::rng());
        nodes.iter().map(|hello| (hello.host, hello.address)).collect()
    }

    /// A node of each host, and the same each time, so that connections to them are used again.
    pub fn delegates(&self) -> Vec<SocketAddr> {
        let draw = self.draw.lock().unwrap().clone();
        let mut delegates = HashMap::new();
        for (hello, _) in self.present.lock().unwrap().values() {
            let ticket = (draw.hash_one(hello.address), hello.address);
            let best = delegates.entry(hello.host).or_insert(ticket);
            *best = ticket.min(*best);
        }
        delegates.into_values().map(|(_, address)| address).collect()
    }

    /// For when they have not served: one may be frozen.
    pub fn replace_delegates(&self) {
        *self.draw.lock().unwrap() = RandomState::new();
    }

    pub fn host_at(&self, node: SocketAddr) -> Option<HostId> {
        let present = self.present.lock().unwrap();
        present.values().find(|(hello, _)| hello.address == node).map(|(hello, _)| hello.host)
    }

    pub fn nodes(&self) -> Vec<Hello> {
        self.present.lock().unwrap().values().map(|(hello, _)| hello.clone()).collect()
    }

    pub fn own(&self) -> &Exports {
        &self.own
    }

    /// What the node at each address exported when it joined.
    pub fn exports(&self) -> HashMap<SocketAddr, Exports> {
        let present = self.present.lock().unwrap();
        present.values().map(|(hello, exports)| (hello.address, only_exports(exports))).collect()
    }

    /// Who can serve what now. `None` stands for this gateway.
    pub fn offers(&self) -> Vec<(Option<SocketAddr>, Exports)> {
        let present = self.present.lock().unwrap();
        let nodes = present.values().map(|(hello, offered)| (Some(hello.address), offered.clone()));
        [(None, self.offered.clone())].into_iter().chain(nodes).collect()
    }

    pub fn arrive(&self, id: SessionId, greeting: &SessionRequest) {
        let mut present = self.present.lock().unwrap();
        present.retain(|earlier, _| earlier.node != id.node);
        present.insert(id, (greeting.hello.clone(), greeting.exports.clone()));
    }

    pub fn leave(&self, id: SessionId) {
        self.present.lock().unwrap().remove(&id);
    }

    /// Returns once the log has them, which takes as long as there is no majority.
    pub async fn record(&self, exports: &Exports) {
        self.amend(announcement(exports)).await;
    }

    /// Has the log remember the folders that a search has found files in for the first time, or
    /// for the first time since their host was forgotten while it was only cut off.
    pub async fn record_filled(
        &self,
        registered: &Exports,
        seen: &Exports,
    ) -> Result<(), ApiError> {
        let is_filled = |place: &HostFolder, now: &mut Volume| {
            now.has_files && registered.get(place).is_none_or(|known| !known.has_files)
        };
        let mut filled = seen.clone();
        filled.retain(is_filled);
        let silent =
            |_| ApiError::Unavailable("no majority records which hosts have inputs".into());
        timeout(RECORDING_TIME, self.record(&filled)).await.map_err(silent)
    }

    /// Withdraws empty folders, except those that a running node exports.
    pub async fn withdraw(&self, empty: Exports) {
        sleep(LEAVING_TIME).await;
        let withdrawals = empty.into_iter().map(|(place, it)| (place, Change::Withdraw(it)));
        self.amend(withdrawals.collect()).await;
    }

    async fn amend(&self, changes: Changes) {
        let (done, committed) = oneshot::channel();
        if !changes.is_empty() && self.updates.send((changes, done)).await.is_ok() {
            let _ = committed.await;
        }
    }

    /// What a daemon that is running found there when it started.
    fn announced(&self, place: &HostFolder) -> Option<Volume> {
        let present = self.present.lock().unwrap();
        let all = present.values().map(|(_, exports)| exports).chain([&self.own]);
        all.filter_map(|exports| exports.get(place).copied())
            .min_by_key(|it| (it.mount_state, it.has_files))
    }
}

fn only_exports(offered: &Exports) -> Exports {
    let mut exports = offered.clone();
    exports.retain(|place, _| !place.is_readable());
    exports
}

fn announcement(exports: &Exports) -> Changes {
    // Each host may have its own copy of a `readable` folder, and the log need not hear of each.
    const ANY: Volume = Volume {
        identity: Digest([0; 32]),
        mount_state: MountState::Plain,
        has_files: true,
        stamp: 0,
        mount_depth: 0,
    };
    let change = |(place, &volume): (&HostFolder, &Volume)| {
        (place.clone(), Change::Announce(if place.is_readable() { ANY } else { volume }))
    };
    exports.iter().map(change).collect()
}

pub async fn maintain_export_table(context: Arc<Context>, queue: mpsc::Receiver<ExportUpdate>) {
    tokio::join!(commit_updates(&context, queue), announce_again(&context));
}

/// Returns once this gateway may have been away: it has stood still, or reaches a member anew.
async fn until_back(context: &Context, last_look: &mut (Instant, usize)) {
    loop {
        sleep(RETURN_POLL).await;
        let look = (Instant::now(), context.fabric.network().reachable.len());
        let (then, reached) = std::mem::replace(last_look, look);
        if look.0 - then > LEAST_ABSENCE || look.1 > reached {
            return;
        }
    }
}

async fn announce_again(context: &Context) {
    let mut last_look = (Instant::now(), 0);
    loop {
        let _ = timeout(ANNOUNCING_INTERVAL, until_back(context, &mut last_look)).await;
        let Ok(mut now) = context.file_lister.exports().await else { continue };
        // A mount that comes and goes inside an export is recorded only by a search that uses it.
        now.retain(|place, _| context.hosts.own.contains_key(place));
        context.hosts.record(&now).await;
    }
}

async fn commit_updates(context: &Context, mut queue: mpsc::Receiver<ExportUpdate>) {
    let (hosts, mut batch) = (&context.hosts, Vec::new());
    commit(context, announcement(&hosts.offered)).await;
    while queue.recv_many(&mut batch, UPDATES_AT_ONCE).await > 0 {
        let (changes, waiting): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        let due = changes.into_iter().flatten().filter(|(place, change)| {
            !matches!(change, Change::Withdraw(_)) || hosts.announced(place).is_none()
        });
        commit(context, due.collect()).await;
        waiting.into_iter().for_each(|done| _ = done.send(()));
    }
}

async fn commit(context: &Context, changes: Changes) {
    if !changes.is_empty() {
        relay::record(context, Request::AmendExports(changes)).await;
    }
}

/// What the site's hosts export, whether or not they are up.
pub async fn registered(context: &Context) -> Result<Exports, ApiError> {
    Ok(only_exports(&registered_with_readable(context).await?))
}

/// The same, with the `readable` folders that any of them has listed.
pub async fn registered_with_readable(context: &Context) -> Result<Exports, ApiError> {
    let why = match ask(context, Request::Exports).await {
        Response::Exports(exports) => return Ok(exports),
        Response::Unavailable { why, .. } => why,
        _ => "the scheduler does not answer".into(),
    };
    Err(ApiError::Unavailable(format!("no majority says which hosts have inputs: {why}")))
}

/// Records an operator's decision that a host's files are gone for good.
pub async fn forget(context: &Context, host: &str) -> Result<(), ApiError> {
    let places = registered(context).await?.into_iter().filter(|(place, _)| place.host == host);
    let partners = exports_of_partners(context).await;
    let gone = places.filter_map(|(place, known)| {
        let now = context.hosts.announced(&place).or_else(|| partners.get(&place).copied());
        now.is_none_or(|now| !now.has_kept(known)).then_some((place, Change::Overrule(now)))
    });
    let gone: Changes = gone.collect();
    if gone.is_empty() {
        let site = context.fabric.peer().site;
        return Err(ApiError::Invalid(format!(
            "{site} misses no exports of a host named {host}. If it has lost one, restart its daemons first"
        )));
    }
    context.hosts.amend(gone).await;
    Ok(())
}

/// What the site's other gateways export, of those that answer.
async fn exports_of_partners(context: &Context) -> Exports {
    let ask = |partner| {
        let asking = ask_host::<Exports>(context, Machine::Gateway(partner), HostQuery::Exports);
        timeout(ANSWERING_TIME, asking)
    };
    let answers = join_all(context.partners().into_iter().map(ask)).await;
    answers.into_iter().filter_map(|answer| answer.ok()?.ok()).flatten().collect()
}

async fn ask(context: &Context, request: Request) -> Response {
    relay::ask(context, context.fabric.peer(), request).await
}
