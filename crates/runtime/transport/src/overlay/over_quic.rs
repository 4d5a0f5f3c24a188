//! Keeps a QUIC connection beside the TCP connections of a session between two sites. It carries
//! only bulk, and only while the router prefers it. The session goes on if it fails.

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

/// A connection is tried again after a pause that doubles between these.
const FIRST_RETRY: Duration = Duration::from_secs(1);
const LONGEST_RETRY: Duration = Duration::from_secs(60);

/// A session, and what its TCP connection shows of the path.
#[derive(Clone, Copy)]
pub struct QuicPath {
    peer: Peer,
    session: Session,
    local: SocketAddr,
    remote: SocketAddr,
    round_trip: Duration,
}

impl QuicPath {
    pub fn of(peer: Peer, session: Session, tls: &Tls) -> io::Result<Self> {
        let tcp = tls::tcp(tls);
        let round_trip = TcpMonitor::new(tcp)?.counters().least_round_trip;
        Ok(Self { peer, session, local: tcp.local_addr()?, remote: tcp.peer_addr()?, round_trip })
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
    pub(super) async fn dial_quic(self: Arc<Self>, path: QuicPath) {
        let QuicPath { peer, session, local, remote, round_trip } = path;
        let mut pause = FIRST_RETRY;
        loop {
            let begun =
                Connection::dial(&self.credentials, (local, remote), session.number, round_trip);
            match path.authenticate(begun.await).await {
                Ok(connection) => self.serve_quic(session, connection).await,
                Err(error) => tracing::debug!(%peer, %error, "UDP does not get through"),
            }
            sleep(pause).await;
            pause = LONGEST_RETRY.min(pause * 2);
        }
    }

    pub(super) async fn answer_quic(
        self: Arc<Self>,
        path: QuicPath,
        mut initials: mpsc::Receiver<InitialPacket>,
    ) {
        let QuicPath { peer, session, local, round_trip, .. } = path;
        while let Some(initial) = initials.recv().await {
            let begun = Connection::answer(&self.credentials, local, initial, round_trip);
            match path.authenticate(begun.await).await {
                Ok(connection) => self.serve_quic(session, connection).await,
                Err(error) => tracing::debug!(%peer, %error, "a QUIC handshake failed"),
            }
        }
    }

    /// Returns when the connection has failed.
    async fn serve_quic(self: &Arc<Self>, session: Session, mut quic: Box<Connection>) {
        let error = poll_fn(|context| match self.take_turn(session, &mut quic, context) {
            Ok(()) => Poll::Pending,
            Err(error) => Poll::Ready(error),
        })
        .await;
        self.with(|router, now| router.end_quic(now, session, &error.to_string()));
    }

    fn take_turn(
        self: &Arc<Self>,
        session: Session,
        quic: &mut Connection,
        context: &mut Context,
    ) -> io::Result<()> {
        quic.receive(context)?;
        let (sample, waker) = (quic.take_sample(), context.waker().clone());
        let turn = self.with(|router, now| {
            for (header, frame) in quic.take_frames() {
                router.receive(now, session, Channel::Bulk, header, frame);
            }
            router.begin_turn(session, sample, &waker)
        });
        let turn = turn.ok_or_else(|| io::Error::other("the session is over"))?;
        quic.send(context, turn, || self.router.lock().next_bulk(session, &waker))
    }
}
