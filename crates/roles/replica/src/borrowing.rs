//! Borrows, for one preview, the partials whose homes are other replicas.
//!
//! A wide partial is never borrowed: it may be as large as the result, and would delay the job.

use std::{fs::File, io, os::unix::fs::FileExt, path::PathBuf, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use gridspan_io::{
    tasks::blocking,
    transfer::{INTER_SITE_STALL, within},
};
use gridspan_model::{ChunkSet, JobId, PartialId, Peer, Priority, Tree};
use gridspan_protocol::{
    call::UnfinishedJob,
    message::{LARGE_BYTES, is_tiled},
};
use gridspan_storage::partial::{Elsewhere, Partials, RemoteFile, list_folder};
use tempfile::TempDir;

use super::{Context, kept_work, partials, tiles};

/// A replica whose disk hangs would send heartbeats in place of its list, for ever.
const LISTING_TIMEOUT: Duration = Duration::from_secs(5);

/// A partial may be combined between its listing and its fetching. The next list has its ancestor.
const ROUNDS: usize = 2;

/// Copies of other replicas' partials, beside those on this replica's store hosts. The reducer never
/// hears of the copies, and they go when this is dropped.
#[derive(Debug)]
struct Borrowed {
    folder: TempDir,
    other_hosts: Arc<dyn Elsewhere>,
}

/// Lets `own` read the narrow partials that only other replicas have. What cannot be fetched is left
/// out, and the preview names its chunks as missing.
pub async fn with_borrowed(
    context: &Arc<Context>,
    job: &UnfinishedJob,
    own: Partials,
) -> io::Result<Partials> {
    let Some(result_bytes) = own.result_bytes().filter(|&bytes| bytes >= LARGE_BYTES) else {
        return Ok(own);
    };
    let tree = Tree::new(job.chunks);
    let listed = own.clone();
    let listed = blocking(move || listed.inventory()).await?;
    let mut held: ChunkSet = listed.iter().map(|&(id, _)| tree.span(id)).collect();
    if held.count() == job.chunks {
        return Ok(own);
    }
    let (shared, unfinished) = (context.clone(), job.clone());
    let make_folder = move || {
        // That folder is emptied at each start, so a crash leaves no copies behind.
        let parent = shared.data.entry(tiles::SLICES);
        std::fs::create_dir_all(&parent)?;
        gridspan_daemon::private::keep_from_accounts(&parent);
        let folder = TempDir::new_in(parent)?;
        io::Result::Ok((kept_work::open(folder.path(), unfinished)?, folder))
    };
    let Ok((copies, folder)) = blocking(make_folder).await else { return Ok(own) };
    // The room for the job's own result stays free.
    let admit = |bytes| match is_tiled(bytes, Some(result_bytes)) {
        true => Err(io::Error::other("a wide partial is not borrowed")),
        false => Ok(result_bytes),
    };
    for _ in 0..ROUNDS {
        let wanted = lacking(tree, held.clone(), offers(context, job).await);
        let fetch = |(id, source)| {
            let (context, copies, job) = (context.clone(), copies.clone(), job.job);
            async move {
                let fetching = partials::fetch(
                    &context,
                    &copies,
                    (job, id),
                    source,
                    Priority::Normal,
                    INTER_SITE_STALL,
                    admit,
                );
                fetching.await.ok().map(|_| id)
            }
        };
        let fetches = stream::iter(wanted).map(fetch).buffer_unordered(kept_work::COPIES_AT_ONCE);
        let fetched: Vec<_> = fetches.collect().await;
        fetched.iter().flatten().for_each(|&id| held.insert(tree.span(id)));
        if fetched.iter().all(Option::is_some) {
            break;
        }
    }
    let other_hosts = context.other_hosts.clone();
    let borrowed: Arc<dyn Elsewhere> = Arc::new(Borrowed { folder, other_hosts });
    Ok(own.beside(&borrowed))
}

/// The partials of the other replicas that answer.
async fn offers(context: &Arc<Context>, job: &UnfinishedJob) -> Vec<(PartialId, Peer)> {
    let fabric = &context.fabric;
    let mut others = Vec::from_iter(fabric.config().replicas());
    others.retain(|other| *other != fabric.peer() && fabric.network().reachable.contains(other));
    let ask = |other| within(LISTING_TIMEOUT, kept_work::list(context.clone(), other, job.clone()));
    let lists = join_all(others.into_iter().map(ask)).await.into_iter().flatten();
    let offered =
        lists.flat_map(|(source, list)| list.partials.into_iter().map(move |(id, _)| (id, source)));
    offered.collect()
}

/// The fewest of the offers that add all of their chunks to those `held`.
fn lacking(
    tree: Tree,
    mut held: ChunkSet,
    mut offers: Vec<(PartialId, Peer)>,
) -> Vec<(PartialId, Peer)> {
    offers.sort_by_key(|(id, _)| std::cmp::Reverse(id.level));
    offers.retain(|&(id, _)| {
        let is_lacking = tree.has(id) && !held.covers(&tree.span(id));
        if is_lacking {
            held.insert(tree.span(id));
        }
        is_lacking
    });
    offers
}

impl Borrowed {
    fn path(&self, id: PartialId) -> PathBuf {
        self.folder.path().join(id.to_string())
    }
}

impl Elsewhere for Borrowed {
    fn list(&self, job: JobId) -> Vec<PartialId> {
        [list_folder(self.folder.path()).unwrap_or_default(), self.other_hosts.list(job)].concat()
    }

    fn open(&self, job: JobId, id: PartialId) -> io::Result<Box<dyn RemoteFile>> {
        let Ok(file) = File::open(self.path(id)) else { return self.other_hosts.open(job, id) };
        Ok(Box::new(BorrowedFile { bytes: file.metadata()?.len(), file }))
    }
}

struct BorrowedFile {
    file: File,
    bytes: u64,
}

impl RemoteFile for BorrowedFile {
    fn bytes(&self) -> u64 {
        self.bytes
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }
}
