//! Keeps a daemon's membership and certificate up to date.

use std::{
    collections::BTreeSet,
    io,
    sync::Arc,
    time::{Duration, SystemTime},
};

use gridspan_model::{Peer, Priority, Role, Route};
use gridspan_protocol::call::Call;
use gridspan_transport::{Credentials, Fabric, Holder, SignedMembership, Stream, wire};
use tokio::{
    sync::{Mutex, watch},
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::{
    enrolment::pass_on, enrolment_request::EnrolmentRequest, issuer::Issuer, member, renew,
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
    let follower = Follower { fabric: fabric.clone(), issuer, heard };
    tokio::spawn(renew_when_due(fabric.credentials().clone()));
    if fabric.credentials().membership().is_some() {
        tokio::spawn(follower.follow_all_gateways());
        if matches!(fabric.peer().role, Role::Replica | Role::Store) {
            tokio::spawn(seek_gateways(fabric.clone()));
        }
    }
    receiver
}

impl Follower {
    /// Follows every reachable gateway, so that changes arrive by any path. A
    /// gateway that was followed alone could hide its own revocation.
    async fn follow_all_gateways(self) {
        let (mut configs, mut followed) = (self.fabric.configs(), BTreeSet::new());
        let me = self.fabric.peer();
        configs.mark_changed();
        while configs.changed().await.is_ok() {
            for (gateway, _) in self.fabric.config().gateways() {
                let is_reachable = me.role != Role::Node || gateway.site == me.site;
                if gateway != me && is_reachable && followed.insert(gateway) {
                    tokio::spawn(self.clone().follow(gateway));
                }
            }
        }
    }

    async fn follow(self, gateway: Peer) {
        let is_node = self.fabric.peer().role == Role::Node;
        loop {
            let stream = if is_node { self.dial(gateway).await } else { self.open(gateway).await };
            if let Some(stream) = stream {
                let _ = self.listen(gateway, stream).await;
            }
            let pause = if is_node { NODE_PAUSE } else { OVERLAY_PAUSE };
            sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
        }
    }

    async fn dial(&self, gateway: Peer) -> Option<Stream> {
        let config = self.fabric.config();
        let address = config.address(gateway.site, gateway)?;
        member::call(self.fabric.credentials(), address, &Call::Membership).await.ok()
    }

    async fn open(&self, gateway: Peer) -> Option<Stream> {
        self.fabric.network().reachable.get(&gateway)?;
        let mut stream = self.fabric.open(gateway, Priority::Interactive, Route::Any).ok()?;
        wire::write(&mut stream, &Call::Membership).await.ok().map(|()| stream)
    }

    async fn listen(&self, gateway: Peer, mut stream: Stream) -> io::Result<()> {
        loop {
            let update: Option<String> = timeout(3 * HEARTBEAT, wire::read(&mut stream)).await??;
            let Some(text) = update else { continue };
            if let Err(error) = self.receive(gateway, text).await {
                tracing::error!("cannot keep a new membership: {error:#}");
            }
        }
    }

    async fn receive(&self, gateway: Peer, text: String) -> anyhow::Result<()> {
        let credentials = self.fabric.credentials().clone();
        let is_known = |text: &str| self.known().is_some_and(|known| known.text() == text);
        if is_known(&text) {
            self.heard.send_modify(|heard| heard.extend([gateway]));
            return Ok(());
        }
        let (heard, issuer, theirs) = (self.heard.clone(), self.issuer.clone(), text.clone());
        let adopt = move || {
            credentials.adopt_membership(&theirs)?;
            heard.send_modify(|heard| heard.extend([gateway]));
            issuer.map_or(Ok(()), |issuer| issuer.blocking_lock().recover(&theirs))
        };
        spawn_blocking(adopt).await??;
        // A gateway that has not heard of this one does not follow it.
        let me = self.fabric.credentials();
        if self.issuer.is_some()
            && SignedMembership::record_in(&text, &me.key().public()).is_none()
            && let Some(known) = self.known()
        {
            let request = EnrolmentRequest::Publish(known.text().into());
            let answer = pass_on(&self.fabric, gateway, &request).await?;
            answer.map_err(|why| {
                anyhow::anyhow!("{gateway} will not hear of this gateway: {why:?}")
            })?;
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
