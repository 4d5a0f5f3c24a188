//! Copies a stopped job's partials from the other replicas.

use std::{
    fs::File,
    io,
    path::Path,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::{StreamExt, stream};
use gridspan_catalog::copies::is_saved;
use gridspan_daemon::{calls, health};
use gridspan_io::{
    tasks::blocking,
    transfer::{INTER_SITE_STALL, within},
};
use gridspan_model::{ChunkSet, JobId, PartialId, Peer, Priority, Tree};
use gridspan_protocol::{
    call::{Call, UnfinishedJob},
    client_api::PartialList,
};
use gridspan_scheduler::replica::{Event, Restock, Restocked, Stock};
use gridspan_storage::{
    create_synced_folder,
    partial::{self, Partials},
    sync_folder,
};
use gridspan_transport::heartbeat;
use tokio::{task::JoinSet, time::timeout};

use super::{
    Context, copies, partials,
    stores::{roster::Roster, spread},
};

/// A replica whose disk hangs sends heartbeats in place of its list, for ever.
const LISTING_TIMEOUT: Duration = Duration::from_secs(60);

/// Once enough chunks are here, a further list is worth only this wait.
const WAIT_WHEN_WHOLE: Duration = Duration::from_secs(1);

/// Enough to hide round trips when there are many small partials.
pub const COPIES_AT_ONCE: usize = 8;

/// Kept work can be computed again, so it leaves this much room for results, or half of a small disk.
pub const SPARE_BYTES: u64 = 1 << 30;

/// One attempt at a [`Restock`].
struct Attempt<'a> {
    context: &'a Arc<Context>,
    order: &'a Restock,
    partials: Partials,
    held: ChunkSet,
}

pub async fn restock(context: Arc<Context>, order: Restock) {
    let (job, folder) = (order.job, partials::folder_of(&context, order.job));
    let attempt = async {
        let work = &order.work;
        let unfinished = UnfinishedJob { job, chunks: work.chunks(), output: work.output.clone() };
        let opening = {
            let (folder, job, held) = (folder.clone(), unfinished.clone(), order.held.clone());
            move || {
                io::Result::Ok((
                    open(&folder, job.clone())?,
                    held.map_or_else(|| secure(&folder, job), Ok)?,
                ))
            }
        };
        let (partials, mut held) = blocking(opening).await?;
        if order.held.is_none() {
            held = held.with(&spread::kept_chunks(&context, unfinished).await);
        }
        let mut attempt = Attempt { context: &context, order: &order, partials, held };
        let stock = attempt.copy_from_all().await?;
        blocking(move || sync_folder(&folder)).await?;
        io::Result::Ok((Some(attempt.held), stock))
    };
    let (held, stock) = attempt.await.unwrap_or_else(|error| {
        tracing::warn!(%job, %error, "cannot keep a stopped job's work");
        (None, Stock::Short)
    });
    context.tell(Event::Restocked(Restocked { job, held, stock })).await;
}

pub fn open(
    folder: &Path,
    UnfinishedJob { job, chunks, output }: UnfinishedJob,
) -> io::Result<Partials> {
    (1..=Tree::MAX_CHUNKS).contains(&chunks).then_some(()).ok_or(io::ErrorKind::InvalidInput)?;
    Partials::new(folder.into(), job, Tree::new(chunks), output)
}

/// Returns the chunks that are sound and synced on this host.
pub fn secure(folder: &Path, job: UnfinishedJob) -> io::Result<ChunkSet> {
    let partials = open(folder, job.clone())?;
    create_synced_folder(folder)?;
    let mut held = ChunkSet::default();
    for id in partials.list()?.into_iter().filter(|&id| partials.check(id).is_ok()) {
        File::open(partials.path(id))?.sync_all()?;
        held.insert(Tree::new(job.chunks).span(id));
    }
    Ok(held)
}

/// Copies one partial to this host, and returns its size once it and its name are synced.
pub async fn copy(
    context: &Context,
    partials: Partials,
    job: JobId,
    id: PartialId,
    source: Peer,
    admit: impl FnOnce(u64) -> io::Result<u64>,
) -> Result<u64, partial::Error> {
    let priority = Priority::Background;
    let extent =
        partials::fetch(context, &partials, (job, id), source, priority, INTER_SITE_STALL, admit)
            .await?;
    let folder = partials::folder_of(context, job);
    blocking(move || File::open(partials.path(id))?.sync_all().and_then(|()| sync_folder(&folder)))
        .await?;
    Ok(extent.bytes)
}

impl Attempt<'_> {
    async fn copy_from_all(&mut self) -> io::Result<Stock> {
        let Restock { job, work, sources, .. } = self.order;
        let job = UnfinishedJob { job: *job, chunks: work.chunks(), output: work.output.clone() };
        // It may have the only copy itself, on a store host that is leaving.
        let own = Roster::now(self.context).is_handing_over().then(|| self.context.fabric.peer());
        let sources = Vec::from_iter(own.into_iter().chain(sources.iter().copied()));
        let ask = |&source| list(self.context.clone(), source, job.clone());
        let mut lists = JoinSet::from_iter(sources.iter().map(ask));
        let (mut offers, mut exhausted) = (Vec::new(), 0);
        let mut lasting = Vec::new();
        let mut are_hosts_away = false;
        let mut room =
            self.room().await.map(|(room, spare)| Room::new(room.saturating_sub(spare)))?;
        loop {
            let wait = if self.is_whole() { WAIT_WHEN_WHOLE } else { Duration::MAX };
            let Ok(Some(listed)) = timeout(wait, lists.join_next()).await else { break };
            if let Ok(Ok((source, list))) = listed {
                let mut offered = Vec::from_iter(list.partials.iter().map(|&(id, _)| id));
                offered.retain(|&id| work.tree().has(id));
                are_hosts_away |= !list.absent_hosts.is_empty();
                lasting.extend((!list.is_handing_over).then(|| (source, offered.clone())));
                exhausted += usize::from(self.copy_from(source, offered.clone(), &room).await);
                offers.push((source, offered));
            }
        }
        let mut elsewhere = ChunkSet::default();
        if room.has_run_out() {
            // Only what is not safe without this replica is worth the room that is kept for results.
            (elsewhere, exhausted) = (self.saved_in(&lasting), 0);
            room = self.room().await.map(|(room, _)| Room::new(room))?;
            for (source, mut offered) in offers {
                offered.retain(|&id| !elsewhere.covers(&work.tree().span(id)));
                exhausted += usize::from(self.copy_from(source, offered, &room).await);
            }
            let (job, is_safe) = (job.job, !room.has_run_out());
            tracing::warn!(%job, is_safe, "there is no room here for all of a stopped job's work");
            if !is_safe {
                copies::note_obstacle(self.context, "there is no room for a stopped job's work");
            }
        }
        Ok(match exhausted == sources.len() && !are_hosts_away {
            _ if self.is_whole() => Stock::Whole,
            _ if self.is_whole_with(&elsewhere) => Stock::Crowded,
            true => Stock::Exhausted,
            false => Stock::Short,
        })
    }

    /// The room beyond that for the results which are lacking, and how much of it to leave for later ones.
    async fn room(&self) -> io::Result<(u64, u64)> {
        let (context, lacking_bytes) = (self.context.clone(), self.order.lacking_bytes);
        blocking(move || {
            let half = health::disk(context.data.top()).map_or(u64::MAX, |disk| disk.bytes / 2);
            Ok((
                context.blob_store.room().free_bytes()?.saturating_sub(lacking_bytes),
                SPARE_BYTES.min(half),
            ))
        })
        .await
    }

    /// The chunks that the others have as safely as a result.
    fn saved_in(&self, offers: &[(Peer, Vec<PartialId>)]) -> ChunkSet {
        let tree = self.order.work.tree();
        let spans = |(source, ids): &(Peer, Vec<PartialId>)| {
            let mut chunks = ChunkSet::default();
            ids.iter().for_each(|&id| chunks.insert(tree.span(id)));
            (*source, chunks)
        };
        let (holdings, mut saved) = (Vec::from_iter(offers.iter().map(spans)), ChunkSet::default());
        for span in offers.iter().flat_map(|(_, ids)| ids).map(|&id| tree.span(id)) {
            let holders = holdings.iter().filter(|(_, chunks)| chunks.covers(&span));
            if is_saved(holders.map(|&(source, _)| source), &self.order.voters) {
                saved.insert(span);
            }
        }
        saved
    }

    fn is_whole(&self) -> bool {
        self.is_whole_with(&ChunkSet::default())
    }

    fn is_whole_with(&self, more: &ChunkSet) -> bool {
        self.held.clone().with(more).with(&self.order.skipped).count() >= self.order.chunks
    }

    /// Returns whether the source has nothing more to give. A damaged partial is nothing.
    async fn copy_from(&mut self, source: Peer, mut offered: Vec<PartialId>, room: &Room) -> bool {
        let (context, job, tree) = (self.context, self.order.job, self.order.work.tree());
        offered.retain(|&id| !self.held.covers(&tree.span(id)));
        let copy = |id| {
            let (context, partials) = (context.clone(), self.partials.clone());
            let work = self.order.work.clone();
            async move {
                if spread::keep_work(&context, job, &work, id, source).await.is_ok() {
                    return Ok(id);
                }
                room.take(0)?;
                let admit = |bytes| room.take(bytes).map(|()| 0);
                copy(&context, partials, job, id, source, admit).await?;
                Ok::<_, partial::Error>(id)
            }
        };
        let mut copies = stream::iter(offered).map(copy).buffer_unordered(COPIES_AT_ONCE);
        let mut has_given_all = true;
        while let Some(copied) = copies.next().await {
            match copied {
                Ok(id) => self.held.insert(tree.span(id)),
                Err(partial::Error::Disk(error)) if error.kind() == io::ErrorKind::StorageFull => {
                    room.run_out();
                    has_given_all = false;
                }
                Err(partial::Error::Disk(error)) => {
                    tracing::warn!(%job, %source, %error, "cannot copy a stopped job's work");
                    return false;
                }
                Err(_) => {}
            }
        }
        has_given_all
    }
}

/// The bytes that copies may still take, or `None` once one has not fitted.
struct Room(Mutex<Option<u64>>);

impl Room {
    fn new(bytes: u64) -> Self {
        Self(Mutex::new(Some(bytes)))
    }

    fn take(&self, bytes: u64) -> io::Result<()> {
        let mut left = self.0.lock().unwrap();
        *left = left.and_then(|left| left.checked_sub(bytes));
        left.map(drop).ok_or_else(|| io::ErrorKind::StorageFull.into())
    }

    fn run_out(&self) {
        *self.0.lock().unwrap() = None;
    }

    fn has_run_out(&self) -> bool {
        self.0.lock().unwrap().is_none()
    }
}

pub async fn list(
    context: Arc<Context>,
    source: Peer,
    job: UnfinishedJob,
) -> io::Result<(Peer, PartialList)> {
    let asking = async {
        let call = Call::ListPartials(job);
        let stream = calls::call_member(&context.fabric, source, Priority::Interactive, &call);
        heartbeat::listen_in_bulk(&mut stream.await?).await
    };
    Ok((source, within(LISTING_TIMEOUT, asking).await?))
}
