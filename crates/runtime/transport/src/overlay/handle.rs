//! A stream across the overlay, as its owner holds it.

use std::{
    future::poll_fn,
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::{Buf, Bytes, BytesMut};
use gridspan_model::Priority;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::Overlay;
use crate::{Stream, frame::MAX_PAYLOAD_BYTES, stream::Duplex, streams::Handle};

/// One end of a stream across the overlay, as a [`Stream`].
pub struct OverlayStream {
    overlay: Arc<Overlay>,
    handle: Handle,
    /// Taken from the router, and not yet by the reader.
    unread: Bytes,
}

/// The priority of a stream across the overlay, which either end may raise while the stream is in
/// use. It does nothing once the stream is over.
pub struct StreamPriority {
    overlay: Arc<Overlay>,
    handle: Handle,
}

impl StreamPriority {
    /// None once the stream is over.
    pub fn get(&self) -> Option<Priority> {
        self.overlay.router.lock().streams.priority(self.handle)
    }

    /// Raises both directions, and loses no byte. The other end does not hear of it if this one has
    /// shut down. A priority is never lowered.
    pub fn raise(&self, priority: Priority) {
        self.overlay.with(|router, _| router.streams.raise_priority(self.handle, priority));
    }

    /// Waits until the priority is higher than `known`. Only one task may wait for each stream.
    pub async fn raised_above(&self, known: Priority) {
        poll_fn(|context| {
            self.overlay.router.lock().streams.poll_raised(self.handle, known, context.waker())
        })
        .await
    }
}

impl OverlayStream {
    pub fn stream(overlay: Arc<Overlay>, handle: Handle) -> Stream {
        Stream::new(Self { overlay, handle, unread: Bytes::new() })
    }
}

impl Duplex for OverlayStream {
    fn priority(&self) -> Option<StreamPriority> {
        Some(StreamPriority { overlay: self.overlay.clone(), handle: self.handle })
    }

    fn poll_room(&self, context: &mut Context) -> Poll<io::Result<usize>> {
        let (handle, waker) = (self.handle, context.waker());
        let room = self.overlay.with(|router, _| router.streams.poll_room(handle, waker));
        room.map_ok(|room| room as usize)
    }

    fn queue(&self, block: BytesMut) -> Option<BytesMut> {
        if !block.is_empty() {
            self.overlay.with(|router, _| router.streams.write(self.handle, block));
        }
        None
    }

    /// A small part would keep the whole block in memory.
    fn take_whole(mut self: Pin<&mut Self>, count: usize) -> Option<Bytes> {
        (MAX_PAYLOAD_BYTES * 7 / 8..=self.unread.len())
            .contains(&count)
            .then(|| self.unread.split_to(count))
    }
}

impl Drop for OverlayStream {
    fn drop(&mut self) {
        self.overlay.with(|router, now| router.streams.release(now, self.handle));
    }
}

impl AsyncRead for OverlayStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            let (handle, waker) = (self.handle, context.waker());
            let next = self.overlay.with(|router, _| router.streams.poll_read(handle, waker));
            self.unread = ready!(next)?.unwrap_or_default();
        }
        let count = self.unread.len().min(buffer.remaining());
        buffer.put_slice(&self.unread[..count]);
        self.unread.advance(count);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for OverlayStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let room = ready!(self.poll_room(context))?.min(MAX_PAYLOAD_BYTES);
        let count = parts.iter().map(|part| part.len()).sum::<usize>().min(room);
        let mut block = BytesMut::with_capacity(count);
        for part in parts {
            block.extend_from_slice(&part[..part.len().min(count - block.len())]);
        }
        self.queue(block);
        Poll::Ready(Ok(count))
    }

    /// Written bytes leave as soon as they can, without being asked.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(self.overlay.with(|router, _| router.streams.finish(self.handle))?))
    }
}
