//! Moves a session between two sites from TCP to QUIC, and serves it there. Control frames get a
//! connection of their own, so that they never wait for bulk that is being resent.

use std::{
    future::poll_fn,
    io,
    net::SocketAddr,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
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

impl Overlay {
    /// Keeps a connection up for as long as it is polled, as far as UDP gets through.
    pub(super) async fn dial_quic(self: Arc<Self>, upgrade: Upgrade) {
        let Upgrade { peer, channel, local, remote, round_trip, .. } = upgrade;
        let mut pause = FIRST_RETRY;
        loop {
            let begun = Connection::dial(
                &self.credentials,
                (local, remote),
                upgrade.number(),
                (channel, round_trip),
            );
            match upgrade.authenticate(begun).await {
                Ok(connection) => self.serve_quic(upgrade, connection).await,
                Err(error) if pause == FIRST_RETRY => {
                    tracing::info!(%peer, %error, "UDP does not get through, so TCP is used");
                }
                Err(_) => {}
            }
            if channel == Channel::Bulk {
                self.with(|router, _| router.ask_for_lanes(upgrade.session));
            }
            sleep(pause).await;
            pause = LONGEST_RETRY.min(pause * 2);
        }
    }

    /// Serves each connection to which an initial packet leads.
    pub(super) async fn answer_quic(
        self: &Arc<Self>,
        upgrade: Upgrade,
        mut initials: mpsc::Receiver<InitialPacket>,
    ) {
        let Upgrade { peer, channel, local, round_trip, .. } = upgrade;
        while let Some(initial) = initials.recv().await {
            let begun =
                Connection::answer(&self.credentials, local, initial, (channel, round_trip));
            match upgrade.authenticate(begun).await {
                Ok(connection) => self.serve_quic(upgrade, connection).await,
                Err(error) => tracing::debug!(%peer, %error, "a QUIC handshake failed"),
            }
        }
    }

    /// Returns when the connection has ended. TCP then takes over.
    async fn serve_quic(self: &Arc<Self>, upgrade: Upgrade, mut quic: Box<Connection>) {
        let error = poll_fn(|context| match self.take_turn(upgrade, &mut quic, context) {
            Ok(()) => Poll::Pending,
            Err(error) => Poll::Ready(error),
        })
        .await;
        tracing::debug!(peer = %upgrade.peer, %error, "a QUIC connection ended");
        self.with(|router, now| router.end_quic(now, upgrade.session, upgrade.channel));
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
            router.begin_turn(now, (session, channel), sample, quic.takes_control(), &waker)
        });
        let turn = turn.ok_or_else(|| io::Error::other("the session is over"))?;
        quic.send(context, turn, || {
            (channel == Channel::Bulk).then(|| self.router.lock().next_bulk(session, &waker))?
        })
    }
}
