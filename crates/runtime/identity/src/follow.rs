//! Keeps a daemon's membership and certificate up to date.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    time::{Duration, SystemTime},
};

use gridspan_model::{Peer, Priority, Role, Route};
use gridspan_protocol::call::Call;
use gridspan_transport::{Credentials, Fabric, Holder, SignedMembership, Stream, charter_in, wire};
use tokio::{
    sync::{Mutex, watch},
    task::{JoinHandle, spawn_blocking},
    time::{sleep, timeout},
};

use crate::{
    changes, enrolment::pass_on, enrolment_request::EnrolmentRequest, issuer::Issuer, member, renew,
};

/// How often a gateway sends its followers a heartbeat. Missing three ends the stream.
pub(crate) const HEARTBEAT: Duration = Duration::from_secs(5);

/// Between two tries to follow a gateway. A node's try costs a handshake, and nodes are many.
const NODE_PAUSE: Duration = Duration::from_secs(4);
const OVERLAY_PAUSE: Duration = Duration::from_millis(400);

/// The shortest and the longest pause between two looks at the certificate's age.
const SHORTEST_ROUND: Duration = Duration::from_millis(250);
const LONGEST_ROUND: Duration = Duration::from_secs(600);

#[derive(Clone)]
struct Follower {
    fabric: Fabric,
    issuer: Option<Arc<Mutex<Issuer>>>,
    /// The gateways whose membership has been seen since this process started.
    heard: watch::Sender<BTreeSet<Peer>>,
    /// The followed gateways that lacked something known here, at their last heartbeat.
    lagging: Arc<std::sync::Mutex<BTreeSet<Peer>>>,
}

/// Starts a replica's or a node's tasks, which last as long as the runtime.
pub fn follow_membership(fabric: &Fabric) {
    start(fabric, None);
}

pub(crate) fn start(
    fabric: &Fabric,
    issuer: Option<Arc<Mutex<Issuer>>>,
) -> watch::Receiver<BTreeSet<Peer>> {
    let (heard, receiver) = watch::channel(BTreeSet::new());
    let follower = Follower { fabric: fabric.clone(), issuer, heard, lagging: Arc::default() };
    tokio::spawn(renew_when_due(fabric.credentials().clone()));
    if fabric.credentials().membership().is_some() {
        tokio::spawn(follower.follow_gateways());
        if matches!(fabric.peer().role, Role::Replica | Role::Store) {
            tokio::spawn(seek_gateways(fabric.clone()));
        }
    }
    receiver
}

impl Follower {
    async fn follow_gateways(self) {
        let mut configs = self.fabric.configs();
        let mut followed = BTreeMap::<Peer, JoinHandle<()>>::new();
        let pause = if self.is_node() { NODE_PAUSE } else { OVERLAY_PAUSE };
        loop {
            followed.retain(|_, task| !task.is_finished());
            for gateway in self.sources() {
                followed
                    .entry(gateway)
                    .or_insert_with(|| tokio::spawn(self.clone().follow(gateway)));
            }
            let pause = pause.mul_f64(rand::random_range(0.5..1.0));
            if let Ok(Err(_stopped)) = timeout(pause, configs.changed()).await {
                return;
            }
        }
    }

    fn is_node(&self) -> bool {
        self.fabric.peer().role == Role::Node
    }

    /// Every neighbouring gateway, so that changes arrive by any path: one that was followed alone
    /// could hide its own revocation. A gateway passes on only what it has adopted, and may trust
    /// another root. So while a neighbour lags, those beyond are followed too.
    fn sources(&self) -> Vec<Peer> {
        let me = self.fabric.peer();
        let neighbours = self.fabric.neighbours();
        let looks_beyond =
            self.lagging.lock().unwrap().iter().any(|peer| neighbours.contains(peer));
        let is_source = |gateway: &Peer| {
            *gateway != me
                && (gateway.site == me.site || looks_beyond || neighbours.contains(gateway))
        };
        self.fabric.config().gateways().map(|(gateway, _)| gateway).filter(is_source).collect()
    }

    async fn follow(self, gateway: Peer) {
        let stream =
            if self.is_node() { self.dial(gateway).await } else { self.open(gateway).await };
        if let Some(stream) = stream {
            let _ = self.listen(gateway, stream).await;
            self.lagging.lock().unwrap().remove(&gateway);
        }
    }

    async fn dial(&self, gateway: Peer) -> Option<Stream> {
        let config = self.fabric.config();
        let address = config.address(gateway.site, gateway)?;
        member::call(self.fabric.credentials(), address, &Call::Membership).await.ok()
    }

    async fn open(&self, gateway: Peer) -> Option<Stream> {
        self.fabric.process_of(gateway)?;
        let mut stream = self.fabric.open(gateway, Priority::Interactive, Route::Any).ok()?;
        wire::write(&mut stream, &Call::Membership).await.ok().map(|()| stream)
    }

    /// Returns once the gateway is no longer one of the sources.
    async fn listen(&self, gateway: Peer, mut stream: Stream) -> io::Result<()> {
        let mut theirs = String::new();
        let mut is_known_there = self.issuer.is_none();
        loop {
            let update: Option<String> = timeout(3 * HEARTBEAT, wire::read(&mut stream)).await??;
            if let Some(abridged) = &update {
                let restored = changes::restore(abridged, &theirs);
                let restored = restored.filter(|text| text.len() <= wire::MAX_VALUE_BYTES);
                theirs = restored.ok_or(io::ErrorKind::InvalidData)?;
                if let Err(error) = self.receive(gateway, &theirs).await {
                    tracing::error!("cannot keep a new membership: {error:#}");
                }
            } else {
                self.note_lag(gateway, &theirs);
                if !self.sources().contains(&gateway) {
                    return Ok(());
                }
            }
            // One with the same charter is about to follow this one, and has until its heartbeat.
            let may_follow = update.is_some()
                && self.known().is_some_and(|known| known.charter_text() == charter_in(&theirs));
            if !is_known_there && !may_follow {
                match self.introduce(gateway, &theirs).await {
                    Ok(()) => is_known_there = true,
                    Err(error) => {
                        tracing::error!("{gateway} will not hear of this gateway: {error:#}")
                    }
                }
            }
        }
    }

    fn note_lag(&self, gateway: Peer, theirs: &str) {
        let lags = self.known().is_some_and(|known| changes::has_news(known.text(), theirs));
        let mut lagging = self.lagging.lock().unwrap();
        if lags {
            lagging.insert(gateway)
        } else {
            lagging.remove(&gateway)
        };
    }

    async fn receive(&self, gateway: Peer, text: &str) -> anyhow::Result<()> {
        let follower = self.clone();
        let theirs = text.to_owned();
        let adopt = move || {
            follower.fabric.credentials().adopt_membership(&theirs)?;
            follower.note_heard(gateway);
            follower.issuer.map_or(Ok(()), |issuer| issuer.blocking_lock().recover(&theirs))
        };
        if self.known().is_none_or(|known| changes::has_news(text, known.text())) {
            return spawn_blocking(adopt).await?;
        }
        self.note_heard(gateway);
        Ok(())
    }

    /// Its membership has been adopted, with any later root that this gateway's operator has chosen.
    fn note_heard(&self, gateway: Peer) {
        self.fabric.credentials().set_doubts_root(false);
        self.heard.send_modify(|heard| heard.extend([gateway]));
    }

    /// A gateway that has not heard of this one does not follow it.
    async fn introduce(&self, gateway: Peer, theirs: &str) -> anyhow::Result<()> {
        let key = self.fabric.credentials().key().public();
        let Some(known) = self.known() else { return Ok(()) };
        if SignedMembership::record_in(theirs, &key).is_none() {
            let request = EnrolmentRequest::Publish(known.text().into());
            let answer = pass_on(&self.fabric, gateway, &request).await?;
            answer.map_err(|why| anyhow::anyhow!("{why:?}"))?;
        }
        Ok(())
    }

    fn known(&self) -> Option<Arc<SignedMembership>> {
        self.fabric.credentials().membership()
    }
}

/// A replica hears everything through its site's gateways. If it has missed a new address, `up` may
/// have left that in its home, and if it has missed a new key, dialling finds out.
async fn seek_gateways(fabric: Fabric) {
    loop {
        sleep(NODE_PAUSE).await;
        let (config, network, here) = (fabric.config(), fabric.network(), fabric.peer().site);
        let is_lost = |peer: &Peer| peer.site == here && !network.reachable.contains(peer);
        for (_, entry) in config.gateways().filter(|(peer, _)| is_lost(peer)) {
            let credentials = fabric.credentials().clone();
            let _ = spawn_blocking(move || credentials.reload_membership()).await;
            let _ = member::dial_gateway(fabric.credentials(), &entry.inside).await;
        }
    }
}

async fn renew_when_due(credentials: Credentials) {
    // Spreads out the nodes that share a home, so that one renews and the rest read the file.
    let share = rand::random_range(0.4..0.6);
    let is_due = || {
        let holder = credentials.holder();
        credentials.has_lost_its_issuer()
            || SystemTime::now() > holder.issued + lifetime(&holder).mul_f64(share)
    };
    let mut memberships = credentials.memberships();
    loop {
        let round = (lifetime(&credentials.holder()) / 20).clamp(SHORTEST_ROUND, LONGEST_ROUND);
        let round = if is_due() { round.min(NODE_PAUSE).mul_f64(share) } else { round };
        // A change may have retired the gateway that signed the certificate.
        let _ = timeout(round, memberships.changed()).await;
        if is_due() && credentials.membership().is_some() {
            if credentials.reload_certificate().is_ok() && !is_due() {
                continue;
            }
            match renew(&credentials, Duration::ZERO).await {
                Ok(()) => tracing::info!("renewed the certificate"),
                Err(error) => tracing::warn!("cannot renew the certificate: {error:#}"),
            }
        }
    }
}

fn lifetime(holder: &Holder) -> Duration {
    holder.expires.duration_since(holder.issued).unwrap_or_default()
}
