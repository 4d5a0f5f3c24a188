//! Puts what the site's daemons have measured in the log, many batches to an entry.

use std::{io, sync::Arc, time::Duration};

use gridspan_protocol::{request::Request, usage::Batch};
use tokio::sync::{mpsc, oneshot};

use super::{Context, relay};
use crate::transfer::{INTRA_SITE_STALL, within};

/// Bounds an entry's size, and with `ENTRY_PAUSE` the log's growth.
pub const BATCHES_AN_ENTRY: usize = 256;
const ENTRY_PAUSE: Duration = Duration::from_millis(400);

/// A daemon that dies loses what it has measured in one pause. Large sites' pauses are longer, so that
/// no site sends more than a hundred batches a second.
const LEAST_PAUSE: Duration = Duration::from_secs(2);
const PAUSE_A_HOST: Duration = Duration::from_millis(10);

/// A batch, and whom to tell once the log has it.
pub type Waiting = (Batch, oneshot::Sender<()>);

/// Returns how long its daemon is to wait before the next.
pub async fn record(context: &Context, batch: Batch) -> io::Result<Duration> {
    let (sender, recorded) = oneshot::channel();
    let recording = async {
        context.usage.send((batch, sender)).await.map_err(io::Error::other)?;
        recorded.await.map_err(io::Error::other)
    };
    within(INTRA_SITE_STALL, recording).await?;
    Ok(LEAST_PAUSE.max(PAUSE_A_HOST * context.hosts.addresses().len() as u32))
}

pub async fn keep_recording(context: Arc<Context>, mut waiting: mpsc::Receiver<Waiting>) {
    let of_all = async {
        let mut next = Vec::new();
        while waiting.recv_many(&mut next, BATCHES_AN_ENTRY).await > 0 {
            // Whoever has stopped waiting sends the batch again.
            let awaited = next.drain(..).filter(|(_, sender)| !sender.is_closed());
            let (batches, senders): (Vec<_>, Vec<_>) = awaited.unzip();
            if !batches.is_empty() && relay::record(&context, Request::RecordUsage(batches)).await {
                senders.into_iter().for_each(|sender| _ = sender.send(()));
                tokio::time::sleep(ENTRY_PAUSE).await;
            }
        }
    };
    tokio::join!(of_all, context.meter.deliver(|batch| record(&context, batch)));
}
