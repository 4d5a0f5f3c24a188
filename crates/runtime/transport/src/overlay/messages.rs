//! Messages: one frame each, or a stream of their own if they are large.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use gridspan_model::{Peer, Priority, Route};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::timeout,
};

use super::Overlay;
use crate::{
    Stream,
    frame::{MAX_PAYLOAD_BYTES, StreamOptions},
    router::Arrival,
    wire::MAX_VALUE_BYTES,
};

/// A message too large for one frame goes as a stream, so that it holds up no heartbeat.
const LARGE_MESSAGE: StreamOptions = StreamOptions {
    priority: Priority::Interactive,
    route: Route::Any,
    message: true,
    is_lasting: false,
};

/// Large messages beyond this many bytes at once, or slower than this, are lost.
pub const LARGE_MESSAGES_BYTES: usize = 128 << 20;
const LARGE_MESSAGE_TIMEOUT: Duration = Duration::from_secs(30);

impl Overlay {
    pub fn send(self: &Arc<Self>, to: Peer, message: Bytes) {
        match message.len() {
            ..=MAX_PAYLOAD_BYTES => self.with(|router, now| router.send_message(now, to, message)),
            bytes if bytes <= MAX_VALUE_BYTES => self.send_large(to, message),
            bytes => tracing::error!(%to, bytes, "dropped a message that is over the limit"),
        }
    }

    pub fn send_vital(self: &Arc<Self>, to: Peer, message: Bytes) {
        match message.len() {
            ..=MAX_PAYLOAD_BYTES => self.with(|router, now| router.send_vital(now, to, message)),
            _ => self.send(to, message),
        }
    }

    fn send_large(self: &Arc<Self>, to: Peer, message: Bytes) {
        let Ok(room) = self.large_messages.clone().try_acquire_many_owned(message.len() as u32)
        else {
            let bytes = message.len();
            return tracing::warn!(%to, bytes, "dropped a large message, since too many are under way");
        };
        let Ok(mut stream) = self.open(to, LARGE_MESSAGE) else { return };
        self.spawn(async move {
            let deliver = async {
                stream.write_u32_le(message.len() as u32).await?;
                stream.write_all(&message).await?;
                // The receiver says nothing, and drops the stream when it has it all.
                stream.read_u8().await
            };
            if timeout(LARGE_MESSAGE_TIMEOUT, deliver).await.is_err() {
                tracing::warn!(%to, bytes = message.len(), "gave up a large message that was too slow");
            }
            drop(room);
        });
    }

    pub(super) fn receive_large(self: &Arc<Self>, from: Peer, mut stream: Stream) {
        let overlay = self.clone();
        let receive = async move {
            let bytes =
                stream.read_u32_le().await.ok().filter(|&n| n as usize <= MAX_VALUE_BYTES)?;
            let Ok(_room) = overlay.large_messages.try_acquire_many(bytes) else {
                tracing::warn!(%from, bytes, "dropped a large message, since too many are under way");
                return None;
            };
            let mut message = vec![0; bytes as usize];
            stream.read_exact(&mut message).await.ok()?;
            overlay.hand_over(Arrival::Message(from, message.into()));
            Some(())
        };
        self.spawn(async move {
            let _ = timeout(LARGE_MESSAGE_TIMEOUT, receive).await;
        });
    }
}
