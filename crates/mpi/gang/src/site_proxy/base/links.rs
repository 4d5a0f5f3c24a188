//! A site's streams to the submitter's site and to the job's other sites, and the blocks that wait
//! for them.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use gridspan_collective::demand::{Demand, Want};
use gridspan_model::{
    Digest, Peer, Priority, Role, Route, Site,
    base::{Answer, Query, Refusal, Reply},
};
use gridspan_protocol::{
    call::Call,
    gang::{BaseReader, BlockCall, GangCall},
};
use gridspan_transport::{Stream, rpc::Caller, wire};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};

use super::super::{Services, SiteProxy};
use crate::{lock, redial::Redial};

/// The pause before the submitter's site is asked again.
const PAUSE: Duration = Duration::from_millis(200);

/// For how long a cancelled job asks in vain. It outlasts the change of a site's leader.
const LAST_PATIENCE: Duration = Duration::from_secs(20);

/// And for how long it waits for any answer at all. A window of blocks crosses a thin link sooner.
const LONGEST_SILENCE: Duration = Duration::from_secs(60);
const SILENT: &str = "the disk that has it does not answer";

/// The ways to everybody who may have a block.
pub struct Links {
    services: Arc<dyn Services>,
    reader: BaseReader,
    call_on_sites: Call,
    /// One stream for each gateway and route: questions take any route, and blocks the direct link.
    origin: Mutex<BTreeMap<(Peer, Route), Redial<Query, Reply>>>,
    /// 0 for the origin's leader. A client may be attached to another of its gateways alone.
    turn: AtomicUsize,
    is_hurried: AtomicBool,
    /// The first attempt that has failed since the job was cancelled, and since the last answer.
    failing_since: Mutex<Option<Instant>>,
    silent_since: Mutex<Option<Instant>>,
    sites: BTreeMap<Site, (Peer, Redial<BlockCall, Option<Bytes>>)>,
    pub demand: Mutex<Demand<oneshot::Sender<Site>>>,
}

impl Links {
    pub fn new(proxy: &SiteProxy, reader: BaseReader) -> Self {
        let (me, origin) = (proxy.me().site, reader.folder.site);
        let gateways = proxy.launch.parts.iter().map(|part| part.gateway);
        let members = Vec::from_iter(gateways.clone().map(|it| it.site));
        let others = gateways.filter(|it| me != origin && it.site != me && it.site != origin);
        Self {
            services: proxy.services.clone(),
            reader,
            call_on_sites: Call::Gang(proxy.gang, GangCall::Blocks),
            origin: Mutex::default(),
            turn: AtomicUsize::new(0),
            is_hurried: AtomicBool::new(false),
            failing_since: Mutex::default(),
            silent_since: Mutex::default(),
            sites: others.map(|it| (it.site, (it, Redial::default()))).collect(),
            demand: Mutex::new(Demand::new(me, origin, &members)),
        }
    }

    pub fn hurry(&self) {
        self.is_hurried.store(true, Relaxed);
    }

    /// Returns once the job is cancelled, and no query has been answered for long.
    async fn give_up_on_silence(&self) {
        loop {
            sleep(PAUSE).await;
            let silence = || lock(&self.silent_since).get_or_insert_with(Instant::now).elapsed();
            if self.is_hurried.load(Relaxed) && silence() > LONGEST_SILENCE {
                return;
            }
        }
    }

    /// Asks until the submitter's site answers, and tells `waiting` why each attempt has failed.
    /// A cancelled job gives up after a while, and later on answers that may only be slow.
    pub async fn ask(&self, query: &Query, route: Route, waiting: impl Fn(&str)) -> Reply {
        loop {
            let turn = self.turn.load(Relaxed);
            let reply = match self.origin_caller(turn, route) {
                Some(caller) => tokio::select! {
                    reply = caller.call(query.clone()) => reply,
                    () = self.give_up_on_silence() => return Err(Refusal::Denied(SILENT.into())),
                },
                None => None,
            };
            let why = match reply {
                Some(Err(Refusal::Unavailable(why))) => why,
                Some(reply) => {
                    *lock(&self.failing_since) = None;
                    *lock(&self.silent_since) = None;
                    return reply;
                }
                None => format!("{} is out of reach", self.reader.folder.site),
            };
            waiting(&why);
            if self.is_hurried.load(Relaxed)
                && lock(&self.failing_since).get_or_insert_with(Instant::now).elapsed()
                    > LAST_PATIENCE
            {
                return Err(Refusal::Denied(why));
            }
            let _ = self.turn.compare_exchange(turn, turn + 1, Relaxed, Relaxed);
            sleep(PAUSE).await;
        }
    }

    /// Brings a block over the link that [`Demand`] chooses, or else from the origin. What does not
    /// match its digest there has changed.
    pub async fn fetch(
        &self,
        want: Want,
        query: &Query,
        waiting: impl Fn(&str),
    ) -> Result<Bytes, Refusal> {
        let route = if want.may_relay { Route::Direct } else { Route::Unrelayed };
        let is_sound = |bytes: &Bytes| blake3::hash(bytes) == want.digest.0;
        let mut attempt = want;
        loop {
            let (chosen, source) = oneshot::channel();
            self.dispatch(|demand| demand.want(attempt, chosen));
            let source = source.await.expect("the queue lasts as long as this does");
            attempt.may_relay.then(|| self.claim(want.digest));
            let outcome = match self.site_caller(source) {
                Some(site) => {
                    site.call(BlockCall::Get(want.digest)).await.flatten().filter(is_sound).map(Ok)
                }
                None => Some(match self.ask(query, route, &waiting).await {
                    Ok(Answer::Block(bytes)) if is_sound(&bytes) => Ok(bytes),
                    other => other.and(Err(Refusal::Changed)),
                }),
            };
            self.dispatch(|demand| demand.finish(source, want));
            match outcome {
                Some(outcome) => return outcome,
                // Others may be waiting for this site's claim by now, so it must not wait for theirs.
                None => attempt.may_relay = false,
            }
        }
    }

    /// Tells the other sites that they may ask this one for the block.
    pub fn claim(&self, digest: Digest) {
        for site in self.sites.keys().flat_map(|&site| self.site_caller(site)) {
            site.tell(BlockCall::Claim(digest));
        }
    }

    fn dispatch(&self, change: impl FnOnce(&mut Demand<oneshot::Sender<Site>>)) {
        let (network, mut demand) = (self.services.fabric().network(), lock(&self.demand));
        change(&mut demand);
        while let Some((source, _, chosen)) = demand.next(&network) {
            let _ = chosen.send(source);
        }
    }

    pub fn has_site(&self, gateway: Peer) -> bool {
        self.sites.get(&gateway.site).is_some_and(|(it, _)| *it == gateway)
    }

    pub fn hear_claim(&self, from: Site, digest: Digest) {
        self.dispatch(|demand| demand.hear_claim(from, digest));
    }

    fn origin_caller(&self, turn: usize, route: Route) -> Option<Caller<Query, Reply>> {
        let (site, network) = (self.reader.folder.site, self.services.fabric().network());
        let leader = self.services.gateway_of(site)?;
        let is_other = |it: &Peer| it.site == site && it.role == Role::Gateway && *it != leader;
        let others = network.reachable.iter().copied().filter(is_other);
        let gateway = [leader].into_iter().chain(others).cycle().nth(turn % 64)?;
        let priority = if route == Route::Any { Priority::Interactive } else { Priority::Urgent };
        let opening = self.open(gateway, priority, route, Call::Base(self.reader.clone()));
        Some(lock(&self.origin).entry((gateway, route)).or_default().caller(opening))
    }

    fn site_caller(&self, site: Site) -> Option<Caller<BlockCall, Option<Bytes>>> {
        let ((gateway, stream), call) = (self.sites.get(&site)?, self.call_on_sites.clone());
        Some(stream.caller(self.open(*gateway, Priority::Urgent, Route::Direct, call)))
    }

    fn open(
        &self,
        gateway: Peer,
        priority: Priority,
        route: Route,
        call: Call,
    ) -> impl Future<Output = io::Result<Stream>> + use<> {
        let services = self.services.clone();
        async move {
            let mut stream = services.fabric().open_lasting(gateway, priority, route)?;
            wire::write(&mut stream, &call).await.map(|()| stream)
        }
    }
}
