//! Keeps a daemon's charter and certificate up to date.

use std::{
    collections::BTreeSet,
    io,
    sync::Arc,
    time::{Duration, SystemTime},
};

use gridspan_fabric::{Credentials, Fabric, Holder, PublicKey, SignedCharter, Stream, wire};
use gridspan_model::{Peer, Priority, Role, Route};
use gridspan_schedule::call::Call;
use tokio::{
    sync::{Mutex, watch},
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::{call_gateway, registrar::Registrar, renew};

/// How often a gateway shows life to those who follow its charter. Three missed end the stream.
pub(crate) const HEARTBEAT: Duration = Duration::from_secs(5);

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// How often certificates are looked at, at most and at least.
const SHORTEST_ROUND: Duration = Duration::from_millis(250);
const LONGEST_ROUND: Duration = Duration::from_secs(10);

#[derive(Clone)]
struct Follower {
    fabric: Fabric,
    registrar: Option<Arc<Mutex<Registrar>>>,
    /// The gateways whose charter has been seen since this process started.
    heard: watch::Sender<BTreeSet<Peer>>,
}

/// Starts a replica's or a node's tasks, which last as long as the runtime.
pub fn keep_up(fabric: &Fabric) {
    start(fabric, None);
}

pub(crate) fn start(
    fabric: &Fabric,
    registrar: Option<Arc<Mutex<Registrar>>>,
) -> watch::Receiver<BTreeSet<Peer>> {
    let (heard, receiver) = watch::channel(BTreeSet::new());
    let follower = Follower { fabric: fabric.clone(), registrar, heard };
    tokio::spawn(tend_certificates(fabric.credentials().clone()));
    match (fabric.credentials().charter(), fabric.peer().role) {
        (None, _) => {}
        (_, Role::Node) => drop(tokio::spawn(follower.follow_own_site())),
        _ => drop(tokio::spawn(follower.follow_all_gateways())),
    }
    receiver
}

impl Follower {
    async fn follow_own_site(self) {
        loop {
            if let Ok(stream) = call_gateway(self.fabric.credentials(), &Call::Charter).await {
                let _ = self.listen(None, stream).await;
            }
            sleep(RETRY_AFTER.mul_f64(rand::random_range(1.0..2.0))).await;
        }
    }

    /// Whatever any gateway within reach has heard gets here, whether or not the registrar is up.
    async fn follow_all_gateways(self) {
        let (mut configs, mut followed) = (self.fabric.configs(), BTreeSet::new());
        configs.mark_changed();
        while configs.changed().await.is_ok() {
            for (gateway, _) in self.fabric.config().gateways() {
                if gateway != self.fabric.peer() && followed.insert(gateway) {
                    tokio::spawn(self.clone().follow(gateway));
                }
            }
        }
    }

    async fn follow(self, gateway: Peer) {
        loop {
            if self.fabric.network().reachable.contains(&gateway)
                && let Ok(mut stream) = self.fabric.open(gateway, Priority::Interactive, Route::Any)
                && wire::write(&mut stream, &Call::Charter).await.is_ok()
            {
                let _ = self.listen(Some(gateway), stream).await;
            }
            sleep(RETRY_AFTER / 4).await;
        }
    }

    async fn listen(&self, gateway: Option<Peer>, mut stream: Stream) -> io::Result<()> {
        loop {
            let news: Option<String> = timeout(3 * HEARTBEAT, wire::read(&mut stream)).await??;
            let Some(text) = news else { continue };
            if let Err(error) = self.hear(gateway, text).await {
                tracing::error!("cannot keep a new charter: {error:#}");
            }
        }
    }

    async fn hear(&self, gateway: Option<Peer>, text: String) -> anyhow::Result<()> {
        let (credentials, heard) = (self.fabric.credentials().clone(), self.heard.clone());
        let is_known = credentials.charter().is_some_and(|known| known.text() == text);
        let note = move || heard.send_modify(|heard| heard.extend(gateway));
        if is_known {
            note();
            return Ok(());
        }
        let registrar = self.registrar.clone();
        let adopt = move || {
            credentials.adopt_charter(&text)?;
            note();
            let Some(registrar) = registrar else { return Ok(()) };
            let other = SignedCharter::verify(&text, &PublicKey::of(credentials.authority_pem())?)?;
            registrar.blocking_lock().recall(&other)
        };
        spawn_blocking(adopt).await?
    }
}

async fn tend_certificates(credentials: Credentials) {
    // Spreads out the nodes that share a home, so that one renews and the rest read the file.
    let share = rand::random_range(0.4..0.6);
    let is_due = |holder: Holder| SystemTime::now() > holder.issued + life(holder).mul_f64(share);
    loop {
        sleep((life(credentials.holder()) / 20).clamp(SHORTEST_ROUND, LONGEST_ROUND)).await;
        credentials.end_lapsed_connections();
        if is_due(credentials.holder()) && credentials.charter().is_some() {
            if credentials.reload_certificate().is_ok() && !is_due(credentials.holder()) {
                continue;
            }
            match renew(&credentials, Duration::ZERO).await {
                Ok(()) => tracing::info!("renewed the certificate"),
                Err(error) => tracing::warn!("cannot renew the certificate: {error:#}"),
            }
        }
    }
}

fn life(holder: Holder) -> Duration {
    holder.expires.duration_since(holder.issued).unwrap_or_default()
}
