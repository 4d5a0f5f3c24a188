//! The one stream type, whether it was dialled inside a site or opened across the overlay.

use std::{
    fmt,
    future::poll_fn,
    io::{self, IoSlice},
    net::IpAddr,
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::{Bytes, BytesMut};
use gridspan_model::counters::{Counter, Purpose};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

use crate::{StreamPriority, frame::MAX_PAYLOAD_BYTES};

/// The implementation behind a [`Stream`]. The defaults suit a plain connection, which has no queue
/// of its own.
pub(crate) trait Duplex: AsyncRead + AsyncWrite + Send + Sync {
    fn priority(&self) -> Option<StreamPriority> {
        None
    }

    fn remote_address(&self) -> Option<IpAddr> {
        None
    }

    fn outlast_pauses(&self) -> io::Result<()> {
        Ok(())
    }

    fn poll_room(&self, _: &mut Context) -> Poll<io::Result<usize>> {
        Poll::Ready(Ok(usize::MAX))
    }

    /// Gives back a block that has to be written in the ordinary way.
    fn queue(&self, block: BytesMut) -> Option<BytesMut> {
        Some(block)
    }

    fn take_whole(self: Pin<&mut Self>, _count: usize) -> Option<Bytes> {
        None
    }
}

/// Reliable, ordered bytes in both directions.
///
/// `shutdown` ends one direction, and what was written before it still arrives after a drop. A drop
/// without it, or a dead peer, is an error at the other end and never a clean end of the stream.
pub struct Stream {
    inner: Pin<Box<dyn Duplex>>,
    purpose: Purpose,
}

impl Stream {
    pub(crate) fn new(inner: impl Duplex + 'static) -> Self {
        Self { inner: Box::pin(inner), purpose: Purpose::Control }
    }

    /// Says what its bytes are counted as from now on.
    pub fn count_as(&mut self, purpose: Purpose) {
        self.purpose = purpose;
    }

    fn count_sent(&self, bytes: usize) -> usize {
        gridspan_recorder::count(Counter::Sent(self.purpose), bytes as u64);
        bytes
    }

    fn count_received(&self, bytes: usize) {
        gridspan_recorder::count(Counter::Received(self.purpose), bytes as u64);
    }

    /// A handle with which to raise its priority. A connection inside a site has none.
    pub fn priority(&self) -> Option<StreamPriority> {
        self.inner.priority()
    }

    /// Where the other end is. A stream across the overlay has no address.
    pub fn remote_address(&self) -> Option<IpAddr> {
        self.inner.remote_address()
    }

    /// Lets the reader pause for any time, as one does that passes the bytes on to a full link. A
    /// connection inside a site would otherwise end after a minute.
    pub fn outlast_pauses(&self) -> io::Result<()> {
        self.inner.outlast_pauses()
    }

    /// Waits until the stream can take a block, and says how large. A writer that makes its bytes
    /// only then, and hands them to [`Self::put`], holds nothing while it waits for the links.
    pub async fn room(&mut self) -> io::Result<usize> {
        Ok(self.room_for_several().await?.min(MAX_PAYLOAD_BYTES))
    }

    /// As [`Self::room`], for a writer that makes several blocks at once.
    pub async fn room_for_several(&mut self) -> io::Result<usize> {
        poll_fn(|context| self.inner.poll_room(context)).await
    }

    /// The next `count` bytes without a copy, if they have arrived as most of one block.
    pub fn take_whole(&mut self, count: usize) -> Option<Bytes> {
        self.inner.as_mut().take_whole(count).inspect(|bytes| self.count_received(bytes.len()))
    }

    /// Writes a block for which there was [`Self::room`], without copying it.
    pub async fn put(&mut self, block: BytesMut) -> io::Result<()> {
        let bytes = block.len();
        if let Some(block) = self.inner.queue(block) {
            return self.write_all(&block).await;
        }
        self.count_sent(bytes);
        Ok(())
    }
}

impl fmt::Debug for Stream {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Stream")
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let filled = buffer.filled().len();
        ready!(self.inner.as_mut().poll_read(context, buffer))?;
        self.count_received(buffer.filled().len() - filled);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.inner.as_mut().poll_write(context, bytes).map_ok(|bytes| self.count_sent(bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.inner
            .as_mut()
            .poll_write_vectored(context, parts)
            .map_ok(|bytes| self.count_sent(bytes))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.inner.as_mut().poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.inner.as_mut().poll_shutdown(context)
    }
}
