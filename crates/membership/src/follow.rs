//! Keeps a daemon's charter and certificate up to date.

use std::{
    io,
    time::{Duration, SystemTime},
};

use futures::future::join_all;
use gridspan_fabric::{Credentials, Fabric, Holder, Stream, wire};
use gridspan_model::{Peer, Priority, Role, Route};
use gridspan_schedule::call::Call;
use tokio::time::{sleep, timeout};

use crate::{call_gateway, renew};

/// How often a gateway shows life to those who follow its charter. Three missed end the stream.
pub(crate) const HEARTBEAT: Duration = Duration::from_secs(5);

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// How often certificates are looked at, at most and at least.
const SHORTEST_ROUND: Duration = Duration::from_millis(250);
const LONGEST_ROUND: Duration = Duration::from_secs(10);

/// Starts the tasks, which last as long as the runtime.
pub fn keep_up(fabric: &Fabric) {
    let credentials = fabric.credentials();
    tokio::spawn(tend_certificates(credentials.clone()));
    match (credentials.charter(), fabric.peer().role) {
        (None, _) => {}
        (_, Role::Node) => drop(tokio::spawn(follow_own_site(credentials.clone()))),
        _ => drop(tokio::spawn(follow_all_gateways(fabric.clone()))),
    }
}

async fn follow_own_site(credentials: Credentials) {
    loop {
        if let Ok(stream) = call_gateway(&credentials, &Call::Charter).await {
            let _ = listen(&credentials, stream).await;
        }
        sleep(RETRY_AFTER.mul_f64(rand::random_range(1.0..2.0))).await;
    }
}

/// Whatever any gateway within reach has heard gets here, whether or not the registrar is up.
async fn follow_all_gateways(fabric: Fabric) {
    let mut charters = fabric.credentials().charters();
    loop {
        let gateways = other_gateways(&fabric);
        let following = join_all(gateways.iter().map(|&gateway| follow(&fabric, gateway)));
        let others_listed = async {
            while charters.changed().await.is_ok() && other_gateways(&fabric) == gateways {}
        };
        tokio::select! {
            _ = following, if !gateways.is_empty() => {}
            () = others_listed => {}
        }
    }
}

fn other_gateways(fabric: &Fabric) -> Vec<Peer> {
    let charter = fabric.credentials().charter();
    let sites = charter.iter().flat_map(|charter| &charter.sites);
    let gateways = sites.flat_map(|site| site.gateway_peers()).map(|(peer, _)| peer);
    gateways.filter(|&peer| peer != fabric.peer()).collect()
}

async fn follow(fabric: &Fabric, gateway: Peer) {
    loop {
        if fabric.network().reachable.contains(&gateway)
            && let Ok(mut stream) = fabric.open(gateway, Priority::Interactive, Route::Any)
            && wire::write(&mut stream, &Call::Charter).await.is_ok()
        {
            let _ = listen(fabric.credentials(), stream).await;
        }
        sleep(RETRY_AFTER / 4).await;
    }
}

async fn listen(credentials: &Credentials, mut stream: Stream) -> io::Result<()> {
    loop {
        let news: Option<String> = timeout(3 * HEARTBEAT, wire::read(&mut stream)).await??;
        let is_known = |text: &String| credentials.charter().is_some_and(|it| it.text() == text);
        if let Some(text) = news.filter(|text| !is_known(text)) {
            let credentials = credentials.clone();
            let adopted = tokio::task::spawn_blocking(move || credentials.adopt_charter(&text));
            if let Err(error) = adopted.await? {
                tracing::error!(%error, "cannot keep a new charter");
            }
        }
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
