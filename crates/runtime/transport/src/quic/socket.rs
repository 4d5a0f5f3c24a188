//! A UDP socket connected to one peer, which sends and receives in batches.

use std::{
    io::{self, IoSliceMut},
    net::SocketAddr,
    os::fd::AsRawFd,
    task::{Context, Poll, ready},
    time::{Duration, Instant, UNIX_EPOCH},
};

use bytes::BytesMut;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Type};
use tokio::{io::Interest, net::UdpSocket};

/// What is asked for. Linux grants at most `net.core.rmem_max` and `wmem_max`.
const BUFFER_BYTES: usize = 8 << 20;

/// The most that one system call sends as a batch, or receives as one.
const BATCH_BYTES: usize = 65_000;
const BATCHES_A_CALL: usize = 8;
const BATCH_ROOM_BYTES: usize = 64 << 10;

/// Only processes of the same user can share the port, and a connected socket is preferred.
pub fn bind(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_reuse_port(address.port() != 0)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    UdpSocket::from_std(socket.into())
}

/// The receive buffer that this host grants a connection.
pub fn udp_buffer_bytes() -> io::Result<u64> {
    let socket = socket2::Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    socket.set_recv_buffer_size(BUFFER_BYTES)?;
    // Linux doubles it, for its own bookkeeping.
    Ok(socket.recv_buffer_size()? as u64 / 2)
}

/// The socket of one connection.
pub struct Socket {
    udp: UdpSocket,
    state: UdpSocketState,
    pub peer: SocketAddr,
    room: Box<[u8]>,
}

impl Socket {
    pub async fn connect(local: SocketAddr, peer: SocketAddr) -> io::Result<Self> {
        let udp = bind(local)?;
        udp.connect(peer).await?;
        let state = UdpSocketState::new((&udp).into())?;
        state.set_recv_buffer_size((&udp).into(), BUFFER_BYTES)?;
        state.set_send_buffer_size((&udp).into(), BUFFER_BYTES)?;
        Ok(Self { udp, state, peer, room: vec![0; BATCHES_A_CALL * BATCH_ROOM_BYTES].into() })
    }

    /// The MTU of this host's route to the peer.
    pub fn mtu(&self) -> u16 {
        let (level, option) = match self.peer {
            SocketAddr::V4(_) => (libc::IPPROTO_IP, libc::IP_MTU),
            SocketAddr::V6(_) => (libc::IPPROTO_IPV6, libc::IPV6_MTU),
        };
        let (mut mtu, mut length) = (1500 as libc::c_int, size_of::<libc::c_int>() as _);
        // SAFETY: both pointers are to live locals, and the kernel writes at most `length` bytes,
        // which is the size of `mtu`.
        unsafe {
            libc::getsockopt(
                self.udp.as_raw_fd(),
                level,
                option,
                (&raw mut mtu).cast(),
                &mut length,
            )
        };
        mtu.try_into().unwrap_or(u16::MAX)
    }

    pub fn most_in_a_batch(&self, datagram_bytes: usize) -> usize {
        (BATCH_BYTES / datagram_bytes).clamp(1, self.state.max_gso_segments())
    }

    /// Hands over the datagrams that one system call finds, each with the moment at which the
    /// kernel got it. Wakes the task when there are more.
    pub fn receive(
        &mut self,
        context: &mut Context,
        take: impl FnMut(BytesMut, Instant),
    ) -> io::Result<()> {
        if self.udp.poll_recv_ready(context)?.is_pending() {
            return Ok(());
        }
        let outcome = self.receive_batches(take);
        if self.udp.poll_recv_ready(context)?.is_ready() {
            context.waker().wake_by_ref();
        }
        outcome
    }

    fn receive_batches(&mut self, mut take: impl FnMut(BytesMut, Instant)) -> io::Result<()> {
        let mut rooms = self.room.chunks_mut(BATCH_ROOM_BYTES).map(IoSliceMut::new);
        let mut rooms: [_; BATCHES_A_CALL] = std::array::from_fn(|_| rooms.next().unwrap());
        let (mut found, mut count) = ([RecvMeta::default(); BATCHES_A_CALL], 0);
        let outcome = self.udp.try_io(Interest::READABLE, || {
            count = self.state.recv((&self.udp).into(), &mut rooms, &mut found)?;
            // The socket is empty then, which saves asking it again.
            if count < BATCHES_A_CALL { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
        });
        let (wall_clock, now) = (UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now());
        let batches = found.iter().zip(&rooms).take(count);
        for (batch, room) in batches.filter(|(batch, _)| batch.addr == self.peer) {
            let age = batch.timestamp.map_or(Duration::ZERO, |at| wall_clock.saturating_sub(at));
            let arrived = now.checked_sub(age).unwrap_or(now);
            let mut bytes = BytesMut::from(&room[..batch.len]);
            while !bytes.is_empty() {
                take(bytes.split_to(batch.stride.clamp(1, bytes.len())), arrived);
            }
        }
        outcome.or_else(|error| match error.kind() {
            io::ErrorKind::WouldBlock => Ok(()),
            _ => Err(error),
        })
    }

    pub fn poll_send(
        &self,
        context: &mut Context,
        contents: &[u8],
        segment_size: Option<usize>,
    ) -> Poll<io::Result<()>> {
        let batch =
            Transmit { destination: self.peer, ecn: None, contents, segment_size, src_ip: None };
        loop {
            ready!(self.udp.poll_send_ready(context))?;
            let send = || self.state.try_send((&self.udp).into(), &batch);
            match self.udp.try_io(Interest::WRITABLE, send) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                outcome => return Poll::Ready(outcome),
            }
        }
    }
}
