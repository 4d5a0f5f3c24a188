//! Answers the site's gateways and other nodes.

use std::{io, sync::Arc};

use gridspan_daemon::{calls, get, health, vitals};
use gridspan_inputs::reading::{self, OpenRange};
use gridspan_io::transfer::{self, INTRA_SITE_STALL, within};
use gridspan_model::{FileId, JobId, Peer};
use gridspan_protocol::{
    call::Call,
    get::{BlobName, Get},
    health::Examination,
    put::Put,
};
use gridspan_store::download::Download;
use gridspan_transport::{Stream, heartbeat, wire};
use tokio::io::AsyncWriteExt;

use super::{Context, parts, prepare, tiles};

/// Runs on the control thread, so that a node can say that its disk hangs.
pub async fn answer(context: Arc<Context>, caller: Peer, mut stream: Stream) -> io::Result<()> {
    match calls::accept(&mut stream, caller, context.fabric.peer()).await? {
        Call::Examine => {
            let sick = context.vitals.examine().await;
            vitals::answer(&mut stream, Examination { sick, ..<_>::default() }).await
        }
        Call::Activity(_, query) => {
            calls::reply_in_bulk(stream, async { crate::activity::load(&context, &query) }).await
        }
        call => context.work.spawn(work(context.clone(), caller, call, stream)).await?,
    }
}

async fn work(
    context: Arc<Context>,
    caller: Peer,
    mut call: Call,
    mut stream: Stream,
) -> io::Result<()> {
    // A connection carries one request after another.
    loop {
        match call {
            Call::Cache(request) => context.cache.serve(request, &mut stream).await?,
            Call::Get(get) => give(&context, get, &mut stream).await?,
            Call::Put(Put::Entry(entry)) => stream = context.cache.take(entry, stream).await?,
            Call::Hash(request, cached) => {
                let hashing = OpenRange::hash(&context.home, &request, cached);
                heartbeat::answer(&mut stream, hashing).await?
            }
            Call::HoldTiles(list) => {
                let supply = tiles::supply_of(&context, &list).await?;
                let has_all = supply.hold(&context, &list.tiles).await?;
                within(INTRA_SITE_STALL, wire::write(&mut stream, &has_all)).await?
            }
            _ => break,
        }
        call = calls::accept(&mut stream, caller, context.fabric.peer()).await?;
    }
    match call {
        Call::Partial { job, partial } => {
            parts::send(&context, &mut stream, caller.role, job, partial).await?;
            stream.shutdown().await
        }
        Call::Holdings { job, file, host: Some(host) } => {
            let download = find_file(&context, job, file).ok_or(io::ErrorKind::NotFound)?;
            prepare::trade(&download, host.address, stream).await
        }
        Call::NodeSet { attempt, rank } => context.node_sets.answer((attempt, rank), stream).await,
        Call::FolderBlocks(key) => context.folder_readers.serve(key, stream).await,
        Call::GreatestBudget => {
            let size =
                |folder| health::disk(folder).map(|disk| disk.bytes).filter(|&bytes| bytes > 0);
            let on_disk = size(&context.options.host_data).unwrap_or(u64::MAX);
            calls::reply(stream, &on_disk.max(size(&context.options.host_memory).unwrap_or(0)))
                .await
        }
        Call::Echo => transfer::echo(stream).await,
        Call::HostQuery(question) => context.file_lister.serve(question, &mut stream).await,
        Call::Present(user, kernel, uses) => {
            calls::reply_after(stream, super::reads::present(context, user, kernel, uses)).await
        }
        Call::Compare(comparison) => {
            calls::reply_after(stream, super::reads::differences(context, *comparison)).await
        }
        Call::Health => {
            let mut health = health::of(&context.fabric, &context.scratch).await;
            health.unenforced = context.isolation.gaps().into_iter().map(String::from).collect();
            health.cgroup = Some(context.cgroups.clone().map(drop));
            let (scratch, isolation) = (context.scratch.to_path_buf(), context.isolation);
            let probe = move || gridspan_executor::sandbox::why_none_is_served(&scratch, isolation);
            health.mount_failure = tokio::task::spawn_blocking(probe).await?;
            calls::reply(stream, &health).await
        }
        _ => Err(io::ErrorKind::Unsupported.into()),
    }
}

async fn give(context: &Arc<Context>, get: Get, stream: &mut Stream) -> io::Result<()> {
    if let Some(request) = get.as_read() {
        return reading::serve_here(&context.home, &request, get.is_packed, stream).await;
    }
    match get.name {
        BlobName::File { job, file, .. } => {
            let blob = find_file(context, job, file).map(|download| download.blob.clone());
            get::send_blob(stream, &get, blob.as_deref()).await
        }
        BlobName::Tiles(list) => {
            tiles::supply_of(context, &list).await?.send(context, &list.tiles, stream).await
        }
        BlobName::Cached(digest) => context.cache.send(digest, stream).await,
        _ => Err(io::ErrorKind::Unsupported.into()),
    }
}

fn find_file(context: &Context, job: JobId, file: FileId) -> Option<Arc<Download>> {
    context.job(job)?.files.own_copy()?.files.iter().find(|copy| copy.file == file).cloned()
}
