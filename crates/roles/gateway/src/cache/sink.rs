//! Writes something that has been fetched to one of the site's cache hosts.

use std::{io, sync::Arc};

use gridspan_daemon::get::put::Source;
use gridspan_io::transfer::INTER_SITE_STALL;
use gridspan_protocol::{
    cache::{Host, NewEntry},
    put::Put,
};
use tokio::task::{JoinHandle, block_in_place};

use super::Context;

/// Writes the entry at the host that its placement names. `StorageFull` if that does not take it.
pub async fn write(context: &Context, entry: NewEntry, source: &Source) -> io::Result<()> {
    let host = entry.placement.host;
    if host != Host::Gateway(context.fabric.peer()) {
        let put = Put::Entry(entry);
        let verdict = context.connections.put(host, &put, source, INTER_SITE_STALL).await?;
        return verdict.map_err(|_| io::ErrorKind::StorageFull.into());
    }
    let mut writer = context.cache.here.begin(entry).await.ok_or(io::ErrorKind::StorageFull)?;
    for block in source.blocks().all() {
        let bytes = source.read(block).await?;
        block_in_place(|| writer.append(&bytes))?;
    }
    block_in_place(|| writer.finish())
}

/// Caches a chunk beside the job, unless too many are waiting for the disks already. The task
/// says whether it has succeeded.
pub fn keep_later(
    context: &Arc<Context>,
    entry: NewEntry,
    source: Source,
) -> Option<JoinHandle<bool>> {
    let (cache, context) = (&context.cache, context.clone());
    let share = entry.bytes.min(cache.backlog_bytes.into()) as u32;
    let Ok(share) = cache.backlog.clone().try_acquire_many_owned(share) else {
        tracing::debug!("the cache's disks are behind, and miss a chunk");
        return None;
    };
    Some(tokio::spawn(async move {
        let outcome = write(&context, entry, &source).await;
        drop(share);
        outcome.inspect_err(|error| tracing::debug!(%error, "a chunk is not cached")).is_ok()
    }))
}
