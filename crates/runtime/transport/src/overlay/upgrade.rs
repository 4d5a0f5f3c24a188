//! Moves a session between two sites from TCP to QUIC, and serves it there. Control frames get a
//! connection of their own, so that they never wait for bulk that is being resent.

use std::{
    future::poll_fn,
    io,
    net::SocketAddr,
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use gridspan_model::Peer;
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

use super::Overlay;
use crate::{
    quic::{Connection, InitialPacket},
    router::{Channel, Session},
    socket::TcpMonitor,
    tls::{self, Tls},
};

/// A handshake gets this long and so many round trips: enough for a few lost packets.
const HANDSHAKE: Duration = Duration::from_secs(1);
const HANDSHAKE_ROUND_TRIPS: u32 = 8;

/// While TCP carries a session, QUIC is tried again after a pause that doubles between these.
const FIRST_RETRY: Duration = Duration::from_secs(1);
const LONGEST_RETRY: Duration = Duration::from_secs(60);

/// One channel of a session, and what the session's TCP connection shows of the path.
#[derive(Clone, Copy)]
pub struct Upgrade {
    peer: Peer,
    session: Session,
    channel: Channel,
    local: SocketAddr,
    remote: SocketAddr,
    round_trip: Duration,
}

impl Upgrade {
    /// For control, and for bulk.
    pub fn both(peer: Peer, session: Session, tls: &Tls) -> io::Result<[Self; 2]> {
        let tcp = tls::tcp(tls);
        let round_trip = TcpMonitor::new(tcp)?.counters().least_round_trip;
        let (local, remote) = (tcp.local_addr()?, tcp.peer_addr()?);
        let of = |channel| Self { peer, session, channel, local, remote, round_trip };
        Ok([Channel::Control, Channel::Bulk].map(of))
    }

    /// The number by which the listener recognises the connection's first packet.
    pub fn number(&self) -> u64 {
        self.session.number ^ self.channel as u64
    }

    /// The certificate must name the gateway that TCP's did. If it is revoked, TCP ends the
    /// session.
    async fn authenticate(&self, begun: io::Result<Connection>) -> io::Result<Box<Connection>> {
        let limit = HANDSHAKE + self.round_trip * HANDSHAKE_ROUND_TRIPS;
        let mut connection = Box::new(begun?);
        timeout(limit, connection.handshake()).await??;
        match connection.holder() {
            Some(holder) if holder.peer == self.peer => Ok(connection),
            _ => Err(tls::refusal(format!("somebody else answered in place of {}", self.peer))),
        }
    }
}

/// Notes how long a session's control connection has lasted, however it ends.
struct Lifetime<'a> {
    overlay: &'a Overlay,
    upgrade: Upgrade,
    began: Instant,
}

impl Drop for Lifetime<'_> {
    fn drop(&mut self) {
        let Upgrade { peer, session, .. } = self.upgrade;
        let mut troubles = self.overlay.udp_troubles.lock();
        troubles.entry(peer).or_default().note_end(Instant::now(), session.incarnation, self.began);
    }
}

impl Overlay {
    /// Keeps a new session on TCP if QUIC has ended the last ones.
    pub(super) fn review_udp(&self, peer: Peer, session: Session) {
        let mut troubles = self.udp_troubles.lock();
        let trouble = troubles.get_mut(&peer);
        if let Some(rest) =
            trouble.and_then(|it| it.note_session(Instant::now(), session.incarnation))
        {
            tracing::warn!(%peer, ?rest, "UDP stops after the handshake, so TCP is used for a while");
        }
    }

    /// Ends the session, and keeps the next on TCP.
    pub(super) fn leave_udp(self: &Arc<Self>, peer: Peer, session: Session) {
        let rest = self.udp_troubles.lock().entry(peer).or_default().note_throttle(Instant::now());
        tracing::warn!(%peer, ?rest, "UDP is throttled, so TCP is used for a while");
        self.with(|router, now| router.end_session(now, session));
    }

    fn is_udp_resting(&self, peer: Peer) -> bool {
        self.udp_troubles.lock().get(&peer).is_some_and(|it| it.is_resting(Instant::now()))
    }

    /// Serves the session for as long as it lasts. `fall_back` is called if the first try fails.
    pub(super) async fn dial_quic(
        self: &Arc<Self>,
        upgrade: Upgrade,
        fall_back: impl FnOnce(),
    ) -> io::Result<()> {
        let Upgrade { peer, local, remote, round_trip, .. } = upgrade;
        let dial = || async {
            if self.is_udp_resting(peer) {
                return Err(io::Error::other("it has stopped after the last handshakes"));
            }
            let begun =
                Connection::dial(&self.credentials, (local, remote), upgrade.number(), round_trip);
            upgrade.authenticate(begun.await).await
        };
        match dial().await {
            Ok(connection) => return self.serve_quic(upgrade, connection).await,
            Err(error) => tracing::info!(%peer, %error, "UDP does not get through, so TCP is used"),
        }
        fall_back();
        let mut pause = FIRST_RETRY;
        loop {
            sleep(pause).await;
            if let Ok(connection) = dial().await {
                return self.serve_quic(upgrade, connection).await;
            }
            pause = LONGEST_RETRY.min(pause * 2);
        }
    }

    /// Serves the session for as long as it lasts, once an initial packet has led to a connection.
    pub(super) async fn answer_quic(
        self: &Arc<Self>,
        upgrade: Upgrade,
        mut initials: mpsc::Receiver<InitialPacket>,
    ) -> io::Result<()> {
        let Upgrade { peer, local, round_trip, .. } = upgrade;
        while let Some(initial) = initials.recv().await {
            if self.is_udp_resting(peer) {
                continue;
            }
            match upgrade
                .authenticate(
                    Connection::answer(&self.credentials, local, initial, round_trip).await,
                )
                .await
            {
                Ok(connection) => return self.serve_quic(upgrade, connection).await,
                Err(error) => tracing::debug!(%peer, %error, "a QUIC handshake failed"),
            }
        }
        Ok(())
    }

    async fn serve_quic(
        self: &Arc<Self>,
        upgrade: Upgrade,
        mut quic: Box<Connection>,
    ) -> io::Result<()> {
        let _lifetime = (upgrade.channel == Channel::Control).then(|| Lifetime {
            overlay: self,
            upgrade,
            began: Instant::now(),
        });
        poll_fn(|context| match self.take_turn(upgrade, &mut quic, context) {
            Ok(()) => Poll::Pending,
            Err(error) => Poll::Ready(Err(error)),
        })
        .await
    }

    fn take_turn(
        self: &Arc<Self>,
        upgrade: Upgrade,
        quic: &mut Connection,
        context: &mut Context,
    ) -> io::Result<()> {
        let Upgrade { session, channel, .. } = upgrade;
        quic.receive(context)?;
        let (sample, waker) = (quic.take_sample(), context.waker().clone());
        let turn = self.with(|router, now| {
            for (channel, header, frame) in quic.take_frames() {
                router.receive(now, session, channel, header, frame);
            }
            router.begin_turn((session, channel), now, sample, quic.takes_control(), &waker)
        });
        let turn = turn.ok_or_else(|| io::Error::other("the session is over"))?;
        quic.send(context, turn, || {
            (channel == Channel::Bulk).then(|| self.router.lock().next_bulk(session, &waker))?
        })
    }
}
