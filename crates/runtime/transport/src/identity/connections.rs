//! The live connections and who is on each, so that those of a revoked peer can be ended.

use std::{
    collections::HashMap,
    io::{self, IoSlice},
    os::fd::{AsRawFd, RawFd},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

use super::{Holder, PublicKey};

/// The open connections, each with the holder of the certificate at its other end.
#[derive(Clone, Default)]
pub struct Connections(Arc<Mutex<HashMap<RawFd, Connection>>>);

/// Who is at the other end.
pub struct Connection {
    pub holder: Holder,
    /// A node's key, if none of its sponsors had retired when it connected.
    pub trusted_key: Option<PublicKey>,
}

/// A TCP stream that leaves the list before it closes.
pub struct Socket {
    tcp: TcpStream,
    listed_in: Option<Connections>,
}

impl Connections {
    pub fn list(&self, socket: &mut Socket, connection: Connection) {
        self.0.lock().insert(socket.tcp.as_raw_fd(), connection);
        socket.listed_in = Some(self.clone());
    }

    pub fn has_trusted(&self, key: &PublicKey) -> bool {
        self.0.lock().values().any(|it| it.trusted_key.as_ref() == Some(key))
    }

    pub fn close_those(&self, why: &str, is_unwelcome: impl Fn(&Holder) -> bool) {
        self.0.lock().retain(|&socket, Connection { holder, .. }| {
            if !is_unwelcome(holder) {
                return true;
            }
            tracing::warn!(peer = %holder.peer, "ending a connection: {why}");
            // SAFETY: `shutdown` takes no pointer. The descriptor is still this connection's, since
            // a `Socket` leaves the list, under this lock, before it closes.
            unsafe { libc::shutdown(socket, libc::SHUT_RDWR) };
            false
        });
    }
}

impl Socket {
    pub fn new(tcp: TcpStream) -> Self {
        Self { tcp, listed_in: None }
    }

    pub fn tcp(&self) -> &TcpStream {
        &self.tcp
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        if let Some(connections) = &self.listed_in {
            connections.0.lock().remove(&self.tcp.as_raw_fd());
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tcp).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tcp).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(context)
    }
}
