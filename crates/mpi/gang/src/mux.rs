//! Many streams on one connection, each with a window of its own.

use std::{future::poll_fn, io, task::Poll};

use futures::AsyncWriteExt;
use gridspan_transport::wire;
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::{mpsc, oneshot},
};
use tokio_util::compat::{Compat, FuturesAsyncReadCompatExt, TokioAsyncReadCompatExt};
use yamux::{Config, Connection, Mode};

/// More than a process has descriptors for, so that running out of those is what gets reported.
const MAX_STREAMS: usize = 1 << 20;

/// Bulk in larger frames costs less, but a small message waits behind a whole frame.
const FRAME_BYTES: usize = 64 << 10;

/// One of the streams that share a connection.
pub type Channel = Compat<yamux::Stream>;

/// A handle that opens channels on a connection.
#[derive(Clone)]
pub struct Mux(mpsc::UnboundedSender<oneshot::Sender<yamux::Stream>>);

/// A stream that the other side has opened.
pub struct Incoming(yamux::Stream);

/// The future carries the bytes. It ends when the connection does, and dropping it closes that.
pub fn start(
    connection: impl AsyncRead + AsyncWrite + Unpin,
    mode: Mode,
) -> (Mux, mpsc::UnboundedReceiver<Incoming>, impl Future<Output = ()>) {
    let mut config = Config::default();
    config.set_max_connection_receive_window(None).set_max_num_streams(MAX_STREAMS);
    config.set_split_send_size(FRAME_BYTES);
    let mut connection = Connection::new(connection.compat(), config, mode);
    let (mux, mut requests) = mpsc::unbounded_channel::<oneshot::Sender<_>>();
    let (arrivals, incoming) = mpsc::unbounded_channel();
    let mut request = None;
    let carry = poll_fn(move |context| {
        loop {
            if request.is_none()
                && let Poll::Ready(next) = requests.poll_recv(context)
            {
                request = next;
            }
            if request.is_some()
                && let Poll::Ready(opened) = connection.poll_new_outbound(context)
            {
                let Ok(stream) = opened else { return Poll::Ready(()) };
                request.take().map(|request| request.send(stream));
                continue;
            }
            match std::task::ready!(connection.poll_next_inbound(context)) {
                Some(Ok(stream)) => drop(arrivals.send(Incoming(stream))),
                _ => return Poll::Ready(()),
            }
        }
    });
    (Mux(mux), incoming, carry)
}

impl Mux {
    pub async fn open(&self, purpose: &impl Serialize) -> io::Result<Channel> {
        let (request, stream) = oneshot::channel();
        let _ = self.0.send(request);
        let mut channel = stream.await.map_err(|_| io::ErrorKind::ConnectionReset)?.compat();
        wire::write(&mut channel, purpose).await?;
        Ok(channel)
    }
}

impl Incoming {
    pub async fn accept<T: DeserializeOwned>(mut self) -> io::Result<(T, Channel)> {
        // Yamux acknowledges a stream with its first frame back, and lets only 256 go without. This
        // fails if the opener has closed already, and what it wrote can still be read.
        let _ = self.0.write(&[]).await;
        let mut channel = self.0.compat();
        Ok((wire::read(&mut channel).await?, channel))
    }
}
