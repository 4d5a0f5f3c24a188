//! Dials neighbours, answers them, and finds out whether one that left has died.

use std::{
    collections::BTreeSet,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use gridspan_model::{Peer, Role, config::Config};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use super::{Overlay, upgrade::Upgrade};
use crate::{
    frame::Incarnation,
    quic,
    router::{Channel, Session},
    socket::TcpMonitor,
    tls::{self, HANDSHAKE_TIMEOUT, Protocol, Tls},
    wire,
};

/// The pause between attempts to reach a gateway, and between checks of whether more lanes are due.
const REDIAL: Duration = Duration::from_millis(250);

/// Most pairs of a large consortium's sites have no link. So a gateway that has never answered is
/// dialled after a pause of this part of the time for which it has been tried, up to the longest.
/// When it starts, it dials this one itself.
const REDIAL_PARTS: u32 = 8;
const LONGEST_REDIAL: Duration = Duration::from_secs(4);

/// A dying process may close its listener a moment after its connections.
const DEATH_CHECKS: [Duration; 2] = [Duration::ZERO, Duration::from_millis(100)];

/// The dialler's first message on every connection, and the answer on a control connection.
#[derive(Serialize, Deserialize)]
struct Hello {
    incarnation: Incarnation,
    session: u64,
    lane: bool,
    /// Where the speaker listens inside its site.
    address: String,
}

/// Gateways connect to each other and to the replicas and store hosts of their own site.
fn may_be_neighbours(me: Peer, other: Peer) -> bool {
    match (me.role, other.role) {
        (Role::Gateway, Role::Gateway) => me != other,
        (Role::Gateway, role) | (role, Role::Gateway) => {
            role.is_on_overlay() && me.site == other.site
        }
        _ => false,
    }
}

impl Overlay {
    /// Every gateway that is ever listed gets a task, which dials it for as long as it is.
    pub(super) async fn dial_gateways(self: Arc<Self>, mut config: watch::Receiver<Arc<Config>>) {
        let (me, mut dialled) = (self.credentials.peer(), BTreeSet::new());
        loop {
            let now = config.borrow_and_update().clone();
            for (peer, _) in now.gateways() {
                if may_be_neighbours(me, peer) && dialled.insert(peer) {
                    self.spawn(self.clone().stay_connected(peer, config.clone()));
                }
            }
            if config.changed().await.is_err() {
                return;
            }
        }
    }

    async fn stay_connected(self: Arc<Self>, peer: Peer, config: watch::Receiver<Arc<Config>>) {
        let (here, mut known) = (self.credentials.peer().site, None);
        let mut unanswered_since = (peer.site != here).then(Instant::now);
        loop {
            let Some(address) = config.borrow().address(here, peer).map(str::to_owned) else {
                sleep(REDIAL).await;
                continue;
            };
            match self.with(|router, _| router.incarnation_of_neighbour(peer)) {
                Some(incarnation) => {
                    known = Some(incarnation);
                    unanswered_since = None;
                }
                None => match Box::pin(self.dial_session(peer, &address)).await {
                    Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
                        self.with(|router, _| {
                            known.take().map(|incarnation| router.note_death(incarnation))
                        });
                    }
                    Err(error) => tracing::debug!(%peer, address, %error, "cannot reach a gateway"),
                    Ok(()) => unanswered_since = None,
                },
            }
            let pause = unanswered_since.map_or(REDIAL, |since| since.elapsed() / REDIAL_PARTS);
            sleep(pause.clamp(REDIAL, LONGEST_REDIAL)).await;
        }
    }

    /// Returns when the session is over.
    async fn dial_session(self: &Arc<Self>, peer: Peer, address: &str) -> io::Result<()> {
        let number = rand::random();
        let mut tls = self.connect(peer, address, number, false).await?;
        let answer: Hello = timeout(HANDSHAKE_TIMEOUT, wire::read(&mut tls)).await??;
        let session = Session { incarnation: answer.incarnation, number };
        let [control, bulk] = Upgrade::both(peer, session, &tls)?;
        let stop = self.begin(peer, session, Some(address.to_owned()), true, tls)?;
        let lacks_udp = AtomicBool::new(self.quic_for(peer).is_none());
        let lanes = Box::pin(self.keep_lanes(peer, address, session, &lacks_udp));
        let outcome = match self.quic_for(peer) {
            Some(_) => {
                let both = async {
                    tokio::try_join!(
                        Box::pin(self.dial_quic(control, || {})),
                        Box::pin(self.dial_quic(bulk, || lacks_udp.store(true, Relaxed))),
                        lanes
                    )
                    .map(drop)
                };
                stop.run_until_cancelled(both).await
            }
            None => stop.run_until_cancelled(lanes).await,
        };
        self.with(|router, now| router.end_session(now, session));
        outcome.unwrap_or(Ok(()))
    }

    /// Inside a site the kernel's TCP is cheaper, and has nothing to gain from a controller of
    /// ours.
    fn quic_for(&self, peer: Peer) -> Option<&quic::Listener> {
        self.quic.as_ref().filter(|_| peer.site != self.credentials.peer().site)
    }

    async fn keep_lanes(
        self: &Arc<Self>,
        peer: Peer,
        address: &str,
        session: Session,
        lacks_udp: &AtomicBool,
    ) -> io::Result<()> {
        loop {
            let mut lanes = JoinSet::new();
            let lacks_udp = lacks_udp.load(Relaxed);
            for _ in 0..self.with(|router, now| router.lanes_missing(now, session, lacks_udp)) {
                let (overlay, address) = (self.clone(), address.to_owned());
                lanes.spawn(async move {
                    let tls = overlay.connect(peer, &address, session.number, true).await?;
                    overlay.add_lane(peer, session, tls).await
                });
            }
            while let Some(outcome) = lanes.join_next().await {
                if let Err(error) = outcome? {
                    tracing::debug!(%peer, %error, "cannot open a lane");
                    lanes.shutdown().await;
                    self.with(|router, now| router.lose_lanes(now, session));
                }
            }
            sleep(REDIAL).await;
        }
    }

    async fn connect(
        &self,
        peer: Peer,
        address: &str,
        session: u64,
        lane: bool,
    ) -> io::Result<Tls> {
        let (found, mut tls) = tls::connect(&self.credentials, address, Protocol::Overlay).await?;
        if found != peer {
            return Err(tls::refusal(format!("{found} answered in place of {peer}")));
        }
        wire::write(&mut tls, &self.hello(session, lane)).await?;
        Ok(tls)
    }

    fn hello(&self, session: u64, lane: bool) -> Hello {
        Hello { incarnation: self.incarnation, session, lane, address: self.local_address.clone() }
    }

    pub async fn accept(self: &Arc<Self>, peer: Peer, mut tls: Tls) -> io::Result<()> {
        let me = self.credentials.peer();
        if !may_be_neighbours(me, peer) {
            return Err(tls::refusal(format!("{peer} may not join the overlay here")));
        }
        let hello: Hello = timeout(HANDSHAKE_TIMEOUT, wire::read(&mut tls)).await??;
        let session = Session { incarnation: hello.incarnation, number: hello.session };
        if hello.lane {
            return self.add_lane(peer, session, tls).await;
        }
        let expected = Upgrade::both(peer, session, &tls)?
            .map(|upgrade| Some((upgrade, self.quic_for(peer)?.expect(upgrade.number()))));
        wire::write(&mut tls, &self.hello(hello.session, false)).await?;
        let address = (peer.site == me.site).then_some(hello.address);
        let stop = self.begin(peer, session, address, false, tls)?;
        for (upgrade, initials) in expected.into_iter().flatten() {
            let (overlay, stop) = (self.clone(), stop.clone());
            self.spawn(async move {
                let serving = stop.run_until_cancelled(overlay.answer_quic(upgrade, initials));
                if let Some(Err(error)) = serving.await {
                    tracing::debug!(%peer, %error, "a QUIC connection ended");
                    overlay.with(|router, now| router.end_session(now, session));
                }
            });
        }
        Ok(())
    }

    /// `address` is where the peer listens, if that is known.
    fn begin(
        self: &Arc<Self>,
        peer: Peer,
        session: Session,
        address: Option<String>,
        dialled_here: bool,
        tls: Tls,
    ) -> io::Result<CancellationToken> {
        let (monitor, stop) = (TcpMonitor::new(tls::tcp(&tls))?, self.stop.child_token());
        let kept = !stop.is_cancelled()
            && self.with(|router, now| {
                router.begin_session(now, (peer, session), dialled_here, monitor, stop.clone())
            });
        if !kept {
            return Err(io::Error::other("another session is preferred"));
        }
        self.review_udp(peer, session);
        self.serve(session, Channel::Control, tls, stop.clone());
        if let Some(address) = address {
            self.spawn(self.clone().check_for_death(session.incarnation, address, stop.clone()));
        }
        Ok(stop)
    }

    async fn add_lane(self: &Arc<Self>, peer: Peer, session: Session, tls: Tls) -> io::Result<()> {
        // The dialler may act on our answer before this side has recorded the session.
        if !self.with(|router, _| router.has_session(session)) {
            sleep(REDIAL).await;
        }
        let monitor = TcpMonitor::new(tls::tcp(&tls))?;
        let stop = self.with(|router, _| router.add_lane(peer, session, monitor));
        let stop = stop.ok_or_else(|| io::Error::other("a lane of no session"))?;
        self.serve(session, Channel::Bulk, tls, stop);
        Ok(())
    }

    /// A closed connection does not prove that the peer has died, since a live peer also closes one
    /// that has gone silent. A port that refuses connections does prove it.
    async fn check_for_death(
        self: Arc<Self>,
        incarnation: Incarnation,
        address: String,
        ended: CancellationToken,
    ) {
        ended.cancelled().await;
        for pause in DEATH_CHECKS {
            sleep(pause).await;
            if crate::addresses::reach(&address)
                .await
                .is_err_and(|e| e.kind() == io::ErrorKind::ConnectionRefused)
            {
                return self.with(|router, _| router.note_death(incarnation));
            }
        }
    }
}

#[cfg(test)]
gridspan_schema::keep!(overlay_hello, Sent: Hello);
