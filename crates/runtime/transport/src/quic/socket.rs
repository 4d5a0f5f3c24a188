//! A UDP socket connected to one peer, which sends and receives in batches.

use std::{
    cell::RefCell,
    io::{self, IoSliceMut},
    net::{SocketAddr, UdpSocket},
    os::fd::{AsRawFd, RawFd},
    task::{Context, Poll},
};

use bytes::BytesMut;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Type};
use tokio::io::{Interest, unix::AsyncFd};

/// What is asked for. Linux grants at most `net.core.rmem_max` and `wmem_max`.
const BUFFER_BYTES: usize = 8 << 20;

/// A buffer this large holds what a fast link brings between two rounds.
const ROUND_BUFFER_BYTES: usize = 2 << 20;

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
    Ok(socket.into())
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
    /// None while the socket is read in rounds, so that packets wake no thread. It is dropped
    /// before the socket is closed.
    watcher: Option<AsyncFd<RawFd>>,
    udp: UdpSocket,
    state: UdpSocketState,
    pub peer: SocketAddr,
    pub suits_rounds: bool,
    room: RefCell<Box<[u8]>>,
}

impl Socket {
    pub fn connect(local: SocketAddr, peer: SocketAddr) -> io::Result<Self> {
        let udp = bind(local)?;
        udp.connect(peer)?;
        let state = UdpSocketState::new((&udp).into())?;
        state.set_recv_buffer_size((&udp).into(), BUFFER_BYTES)?;
        state.set_send_buffer_size((&udp).into(), BUFFER_BYTES)?;
        let suits_rounds = state.recv_buffer_size((&udp).into())? >= ROUND_BUFFER_BYTES;
        let room = RefCell::new(vec![0; BATCHES_A_CALL * BATCH_ROOM_BYTES].into());
        Ok(Self { watcher: None, udp, state, peer, suits_rounds, room })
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

    /// Hands over the datagrams that one system call finds, and wakes the task when more arrive.
    pub fn watch(&mut self, context: &mut Context, take: impl FnMut(BytesMut)) -> io::Result<()> {
        if self.watcher.is_none() {
            // SAFETY: `udp` is never replaced, and is closed only after the watcher has been dropped.
            let watcher = unsafe {
                AsyncFd::register_with_interest(self.udp.as_raw_fd(), Interest::READABLE)
            };
            self.watcher = Some(watcher?);
        }
        let watcher = self.watcher.as_ref().expect("it was made just now");
        let Poll::Ready(mut ready) = watcher.poll_read_ready(context)? else { return Ok(()) };
        let outcome = self.receive(take);
        if matches!(outcome, Ok(false)) {
            ready.clear_ready();
        }
        if watcher.poll_read_ready(context)?.is_ready() {
            context.waker().wake_by_ref();
        }
        outcome.map(drop)
    }

    /// The same, but the task is woken only if more are there already.
    pub fn drain(&mut self, context: &mut Context, take: impl FnMut(BytesMut)) -> io::Result<()> {
        self.watcher = None;
        if self.receive(take)? {
            context.waker().wake_by_ref();
        }
        Ok(())
    }

    /// Returns whether there may be more.
    fn receive(&self, mut take: impl FnMut(BytesMut)) -> io::Result<bool> {
        let mut room = self.room.borrow_mut();
        let mut rooms = room.chunks_mut(BATCH_ROOM_BYTES).map(IoSliceMut::new);
        let mut rooms: [_; BATCHES_A_CALL] = std::array::from_fn(|_| rooms.next().unwrap());
        let mut found = [RecvMeta::default(); BATCHES_A_CALL];
        let count = match self.state.recv((&self.udp).into(), &mut rooms, &mut found) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            outcome => outcome?,
        };
        let batches = found.iter().zip(&rooms).take(count);
        for (batch, room) in batches.filter(|(batch, _)| batch.addr == self.peer) {
            let mut bytes = BytesMut::from(&room[..batch.len]);
            while !bytes.is_empty() {
                take(bytes.split_to(batch.stride.clamp(1, bytes.len())));
            }
        }
        Ok(count == BATCHES_A_CALL)
    }

    pub fn send(&self, contents: &[u8], segment_size: Option<usize>) -> io::Result<()> {
        let batch =
            Transmit { destination: self.peer, ecn: None, contents, segment_size, src_ip: None };
        self.state.try_send((&self.udp).into(), &batch)
    }
}
