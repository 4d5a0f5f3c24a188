//! Tells the site's leader what a kernel prints, while it runs. So its words outlast this node.

use std::time::{Duration, UNIX_EPOCH};

use gridspan_executor::Printed;
use gridspan_model::{Chunk, JobId};
use gridspan_protocol::call::{Call, ChunkLog, Machine};
use tokio::time::{sleep, timeout};

use super::Context;

/// How often news is sent, and for how long the last of it may hold up the chunk's report.
const INTERVAL: Duration = Duration::from_secs(2);

pub async fn send_during<T>(
    work: impl Future<Output = T>,
    context: &Context,
    (job, chunk): (JobId, Chunk),
    printed: &Printed,
) -> T {
    let (began, mut sent_bytes) = (UNIX_EPOCH.elapsed().unwrap_or_default(), 0);
    let mut send_news = async || {
        let Some((cut_bytes, end)) = printed.if_longer_than(sent_bytes) else { return };
        let Some(leader) = *context.leader.lock().unwrap() else { return };
        let text = String::from_utf8_lossy(&end).into();
        let log =
            ChunkLog { began, site: leader.site, node: context.hello.address, cut_bytes, text };
        let call = Call::KeepLog { job, chunk, log };
        match context.connections.ask::<()>(Machine::Gateway(leader), &call).await {
            Ok(()) => sent_bytes = cut_bytes + end.len() as u64,
            Err(error) => tracing::debug!(%job, chunk, %error, "cannot send a chunk's log"),
        }
    };
    let sending = async {
        loop {
            sleep(INTERVAL).await;
            send_news().await;
        }
    };
    let outcome = tokio::select! {
        outcome = work => outcome,
        never = sending => never,
    };
    let _ = timeout(INTERVAL, send_news()).await;
    outcome
}
