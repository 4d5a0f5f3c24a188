//! Carries out the reducer's effects, in the folders of the open jobs.

#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use gridspan_catalog::Collection;
use gridspan_daemon::health;
use gridspan_io::{
    tasks::{blocking, ticks},
    transfer::combine_fault,
};
use gridspan_model::{
    ChunkSet, InputDigest, JobId, PartialId, Peer, Priority,
    job::{Blob, Divisible},
};
use gridspan_protocol::{message::CombineFault, recovery::Inheritance};
use gridspan_reduce::reducer::{Effect, Event};
use gridspan_scheduler::replica::Restock;
use gridspan_storage::partial::Partials;
use tokio::{sync::mpsc, task::AbortHandle};

use super::{
    Context, blobs, kept_work,
    partials::{check, partials_of, pull, sync_later},
    tiles::TileIo,
};

/// With less room than this, a replica drops the partials that it keeps only for a series.
const ROOM_BEFORE_REUSE_BYTES: u64 = 1 << 30;

/// How often a folder is tried again that the disk has refused.
const REOPEN_EVERY: Duration = Duration::from_secs(1);

/// Work for the task that manages the partials on the disk.
pub enum ReducerCommand {
    Collect(Collection),
    Reducer(Effect),
    /// An effect that has been placed on this host.
    Here(Effect),
    Restock(Restock),
}

/// Carries out commands in order. There are no more of them than there are partials.
pub fn start(context: Arc<Context>) -> mpsc::UnboundedSender<ReducerCommand> {
    let (commands, mut waiting) = mpsc::unbounded_channel();
    context.stores.send_own_orders_to(&commands);
    let folder = context.data.entry("partials");
    let mut finishing = context.finishing.subscribe();
    let mut reducer_io = {
        let (pulls, tiles, restock, unopened, sweep_all_but) = Default::default();
        ReducerIo { context, folder, pulls, tiles, restock, unopened, sweep_all_but }
    };
    tokio::spawn(async move {
        let mut retries = ticks(REOPEN_EVERY);
        loop {
            let none_finishing = async { drop(finishing.wait_for(|&results| results == 0).await) };
            tokio::select! {
                command = waiting.recv() => match command {
                    Some(ReducerCommand::Collect(jobs)) => reducer_io.collect(jobs).await,
                    Some(ReducerCommand::Reducer(effect)) => reducer_io.place(effect).await,
                    Some(ReducerCommand::Here(effect)) => reducer_io.carry_out(effect).await,
                    Some(ReducerCommand::Restock(order)) => reducer_io.restock(order),
                    None => return,
                },
                _ = retries.tick(), if reducer_io.unopened.is_some() => reducer_io.reopen().await,
                () = none_finishing, if reducer_io.sweep_all_but.is_some() => reducer_io.sweep().await,
            }
        }
    });
    commands
}

struct ReducerIo {
    context: Arc<Context>,
    folder: PathBuf,
    pulls: BTreeMap<(JobId, PartialId), AbortHandle>,
    tiles: TileIo,
    restock: Option<(JobId, AbortHandle)>,
    /// The latest collection, if the disk has refused one of its folders.
    unopened: Option<Collection>,
    /// The jobs to keep, while the others' folders wait for the results that are being made of
    /// them.
    sweep_all_but: Option<Collection>,
}

impl ReducerIo {
    async fn collect(&mut self, collection: Collection) {
        self.context.stores.placement(|placement| placement.collect(&collection));
        let jobs = &collection.open;
        self.context.jobs.send_modify(|open| open.retain(|job, _| jobs.contains_key(job)));
        self.pulls
            .extract_if(.., |(job, _), _| !jobs.contains_key(job))
            .for_each(|(_, p)| p.abort());
        self.tiles.retain(&self.context, |job| jobs.contains_key(&job));
        let is_stopped = |job: &_| collection.stopped.as_ref().is_some_and(|it| it.contains(job));
        self.restock.take_if(|(job, _)| !is_stopped(job)).inspect(|(_, task)| task.abort());
        let mut to_keep = collection.clone();
        self.unopened = None;
        for (&job, work) in jobs {
            if !self.context.jobs.borrow().contains_key(&job) {
                let inheritance = collection.inheritances.get(&job).cloned();
                let is_kept = inheritance.as_ref().is_some_and(|it| is_stopped(&it.from));
                let from = inheritance.as_ref().map(|it| it.from);
                if let Err(error) = self.open(job, work.clone(), inheritance, is_kept).await {
                    tracing::error!(%job, %error, "cannot keep the job's partials yet");
                    self.unopened.get_or_insert_with(|| collection.clone());
                    // What it has yet to inherit must not be swept away.
                    to_keep.stopped.iter_mut().for_each(|stopped| stopped.extend(from));
                }
            }
        }
        self.sweep_all_but = Some(to_keep).filter(|it| it.stopped.is_some());
    }

    async fn reopen(&mut self) {
        if let Some(collection) = self.unopened.take() {
            self.collect(collection).await;
        }
    }

    fn restock(&mut self, order: Restock) {
        let job = order.job;
        let task = tokio::spawn(kept_work::restock(self.context.clone(), order));
        self.restock = Some((job, task.abort_handle()));
    }

    /// The folders are renamed at once, since a job may be opened again. They are deleted in the
    /// background.
    async fn sweep(&mut self) {
        let (folder, Some(mut open)) = (self.folder.clone(), self.sweep_all_but.take()) else {
            return;
        };
        let sweep = move || {
            if health::free_bytes(&folder).is_some_and(|free| free < ROOM_BEFORE_REUSE_BYTES) {
                open.reusable.clear();
            }
            rename_ended(&folder, &open)
        };
        let ended = blocking(sweep).await;
        tokio::task::spawn_blocking(|| {
            ended.into_iter().for_each(|it| drop(fs::remove_dir_all(it)))
        });
    }

    /// An inheritance `is_kept` by its own job if that may still be previewed and resumed.
    async fn open(
        &self,
        job: JobId,
        work: Arc<Divisible>,
        inheritance: Option<Arc<Inheritance>>,
        is_kept: bool,
    ) -> io::Result<()> {
        let (root, blob_store) = (self.folder.clone(), self.context.blob_store.clone());
        let other_hosts = self.context.other_hosts.clone();
        let opened = blocking(move || {
            let partials =
                Partials::new(root.join(job.to_string()), job, work.tree(), work.output.clone())?
                    .within(blob_store.room())
                    .beside(&other_hosts);
            if let Some(Inheritance { from, partials: wanted }) = inheritance.as_deref() {
                let folder = root.join(from.to_string());
                match is_kept {
                    true => partials.inherit_copies(&folder, *from, wanted),
                    false => partials.inherit(&folder, *from, wanted),
                }
            }
            partials.list().map(|found| (partials, found))
        });
        let (partials, found) = opened.await?;
        self.context.jobs.send_modify(|open| drop(open.insert(job, partials.clone())));
        let context = self.context.clone();
        tokio::spawn(async move {
            for partial in found {
                if let Some(extent) = check(&partials, partial).await {
                    context.tell_reducer(Event::Stored { job, partial, extent }).await;
                    tokio::spawn(sync_later(partials.path(partial)));
                }
            }
        });
        Ok(())
    }

    async fn place(&mut self, effect: Effect) {
        if let Some(own) = self.context.stores.placement(|placement| placement.route(effect)) {
            self.carry_out(own).await;
        }
    }

    async fn carry_out(&mut self, effect: Effect) {
        let context = self.context.clone();
        match effect {
            Effect::Pull { job, partial, from, priority } => {
                self.pulls.retain(|_, pull| !pull.is_finished());
                let pull = tokio::spawn(pull(context, job, partial, from, priority)).abort_handle();
                self.pulls.insert((job, partial), pull).inspect(AbortHandle::abort);
            }
            Effect::Combine { job, target, parts } => {
                tokio::spawn(combine(context, job, target, parts));
            }
            Effect::Finish { job, parts, left_out } => {
                context.finishing.send_modify(|results| *results += 1);
                tokio::spawn(finish(context, job, parts, left_out));
            }
            Effect::Copy { job, result, inputs, from } => {
                drop(tokio::spawn(copy(context, job, result, inputs, from)))
            }
            Effect::Tiles { job, order } => self.tiles.carry_out(context, job, order).await,
            Effect::Discard { job, partial } => {
                self.pulls.remove(&(job, partial)).inspect(AbortHandle::abort);
                if let Ok(partials) = partials_of(&context, job) {
                    // The file is unlinked at once. Its blocks are freed in the background, with
                    // the last handle.
                    let unlink =
                        move || (File::open(partials.path(partial)), partials.remove(partial));
                    let handle = blocking(unlink).await;
                    tokio::task::spawn_blocking(|| drop(handle));
                }
            }
        }
    }
}

/// Returns their new names. One that cannot be renamed, as on a full disk, is removed at once.
fn rename_ended(folder: &Path, collection: &Collection) -> Vec<PathBuf> {
    let job_of = |entry: &fs::DirEntry| entry.file_name().to_str()?.parse().ok().map(JobId);
    let is_open = |entry: &fs::DirEntry| job_of(entry).is_some_and(|job| collection.keeps(job));
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let ended: Vec<_> = entries.filter(|entry| !is_open(entry)).map(|entry| entry.path()).collect();
    let rename = |path: &PathBuf| {
        let renamed = folder.join(format!("ended-{:016x}", rand::random::<u64>()));
        fs::rename(path, &renamed)
            .inspect_err(|_| drop(fs::remove_dir_all(path)))
            .ok()
            .map(|()| renamed)
    };
    ended.iter().filter_map(rename).collect()
}

async fn combine(context: Arc<Context>, job: JobId, target: PartialId, parts: Vec<PartialId>) {
    let partials = partials_of(&context, job);
    let path = partials.as_ref().ok().map(|partials| partials.path(target));
    let outcome = blocking(move || partials?.combine(target, &parts)).await.map_err(combine_fault);
    context.tell_reducer(Event::Combined { job, target, outcome }).await;
    if let Some(path) = path {
        sync_later(path).await;
    }
}

/// Carries on if the job ends meanwhile: every replica is to have the result.
async fn finish(context: Arc<Context>, job: JobId, parts: Vec<PartialId>, left_out: ChunkSet) {
    let partials = partials_of(&context, job);
    let partial_bytes = context.stores.placement(|placement| placement.partial_bytes(job));
    let shared = context.clone();
    let started = Instant::now();
    let outcome = blocking(move || {
        let partials = partials?;
        let mut writer =
            blobs::Writer::new(&shared, partials.result_bytes().unwrap_or(partial_bytes))?;
        let (_, inputs) = partials.finish_without(&parts, &left_out, &mut writer)?;
        Ok((writer.finish(None)?, inputs))
    });
    let outcome = outcome.await.map_err(combine_fault);
    match &outcome {
        Ok((result, _)) => {
            tracing::info!(%job, took_s = started.elapsed().as_secs_f64(), "made the result");
            blobs::offer(&context, *result).await;
        }
        Err(fault) => tracing::warn!(%job, ?fault, "cannot make the result"),
    }
    context.tell_reducer(Event::Finished { job, outcome }).await;
    context.finishing.send_modify(|results| *results -= 1);
}

async fn copy(context: Arc<Context>, job: JobId, result: Blob, inputs: InputDigest, from: Peer) {
    let copied = blobs::copy(&context, result, &[from], Priority::Urgent).await;
    let outcome =
        copied.map(|()| (result, inputs)).map_err(|error| CombineFault::Disk(error.to_string()));
    context.tell_reducer(Event::Finished { job, outcome }).await;
}
