//! The writing half of a session between a node and a gateway.

use std::io;

use gridspan_fabric::wire;
use serde::Serialize;
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    sync::mpsc,
};

/// Far beyond any burst of orders or answers. A peer that lets this many wait is frozen, and its
/// session is ended, since the other side may not miss a message.
pub const QUEUED_MESSAGES: usize = 16_384;

/// Written at once, so that a burst costs one system call and wakes the peer once.
const BATCH_MESSAGES: usize = 64;

/// Ends when the queue's sender is dropped.
pub async fn write_all<T: Serialize>(
    mut stream: impl AsyncWrite + Unpin,
    mut queue: mpsc::Receiver<T>,
) -> io::Result<()> {
    let (mut batch, mut bytes) = (Vec::new(), Vec::new());
    while queue.recv_many(&mut batch, BATCH_MESSAGES).await > 0 {
        for message in batch.drain(..) {
            wire::write(&mut bytes, &message).await?;
        }
        stream.write_all(&std::mem::take(&mut bytes)).await?;
        stream.flush().await?;
    }
    Ok(())
}
