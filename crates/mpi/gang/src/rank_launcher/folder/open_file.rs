//! A file that ranks on this node have open: what they know of it, and what they have written to it.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    ops::Range,
    slice,
    sync::{Arc, OnceLock, atomic::AtomicU64},
    time::SystemTime,
};

use fuser::{Errno, INodeNo, Notifier};
use futures::{StreamExt, future::try_join_all, stream};
use gridspan_folder::{
    Change, Found, Freed, InodeId, Lock, LockKind, LockOwner, MOST_SEPARATE_STORES, PieceId,
    Refusal, Source, Store, Stretch, join,
};
use gridspan_model::{base, folder::Modified, mpi::Rank};
use rangemap::{RangeMap, RangeSet};
use tokio::sync::{Mutex, RwLock, watch};

use super::{Folder, Outcome, appends, handles::Handle};
use crate::{
    folder_protocol::{
        Attributes, BLOCK_BYTES, PAGE, Recall, Reply, Request, Submission, blocks_of, nanoseconds,
    },
    lock,
};

/// Nearly every file is in fewer stretches. The rest of a file's are asked for when it is read.
const FIRST_STRETCHES: usize = 256;

/// Blocks of a file that is about to be removed, on their way from other nodes.
const COPIED_AT_ONCE: usize = 16;

/// A file that keeps changing while its length is looked up is not guarded by the lock in hand.
const MOST_LOOKUPS: usize = 4;

/// More runs of stores than this are recalled as one, since every node is sent them.
const MOST_RECALLED_RUNS: usize = 4096;

const REMOVED: &str = "a file that is open here was removed on another node, and as on NFS it can \
                       no longer be read: close it on all ranks before one removes it";

type Layout = RangeMap<u64, Option<Source>>;

/// What all the descriptors of one file on one node share.
pub struct OpenFile {
    pub id: InodeId,
    state: Mutex<State>,
    /// Held by each read for Linux, which keeps a page locked meanwhile.
    pub reading: RwLock<()>,
    pub kernel: OnceLock<Notifier>,
    /// Held during a recall, which a second rank's sync must wait for too.
    recalling: Mutex<()>,
    /// How many of its requests wait for the sequencer's leave, perhaps with a page locked.
    held: watch::Sender<usize>,
    /// Held while the regular publishing waits for the end of an append.
    pub awaiting_append: Mutex<()>,
    /// How often it has been published between two writes.
    pub boundaries: AtomicU64,
}

#[derive(Default)]
struct State {
    /// As the site last gave them. `links` is 0 once the file is known to have no name.
    attributes: Option<Attributes>,
    /// These two include the drafts. The layout has gaps where the site has not been asked.
    bytes: u64,
    layout: Layout,
    /// The sources of the pages that Linux has been given, for a file that may be mapped.
    served: Layout,
    /// The stores through mappings of which other nodes may still have older pages.
    unrecalled: RangeSet<u64>,
    /// Encloses the same of what has been written by other means, but for appends.
    written: Option<Range<u64>>,
    /// What `write()` has changed since the last close, sync or lock. No other node need have seen it.
    unsynced: RangeSet<u64>,
    /// How many separate runs of bytes those stores have changed.
    stores: usize,
    drafts: BTreeMap<Rank, Draft>,
    /// When one of those was last written.
    drafted: Modified,
    /// The latest append may be only a part of one.
    may_go_on: bool,
    /// Linux surely knows that the file is at least this long.
    known_bytes: u64,
    /// Another node has cut it short, and Linux may not know.
    has_shrunk: bool,
}

/// A piece that is still being written.
struct Draft {
    piece: PieceId,
    file: File,
    bytes: u64,
    extents: RangeMap<u64, Source>,
    /// Its place in the file is then only a guess until the sequencer has given it one.
    is_append: bool,
}

impl OpenFile {
    pub fn new(id: InodeId) -> Self {
        let (state, reading, kernel, recalling, held) = Default::default();
        Self {
            id,
            state,
            reading,
            kernel,
            recalling,
            held,
            awaiting_append: Mutex::default(),
            boundaries: AtomicU64::new(0),
        }
    }

    /// Takes in what other nodes have published.
    pub async fn refresh(&self, folder: &Folder) -> Outcome<Attributes> {
        let mut state = self.state.lock().await;
        state.refresh(folder, self.id).await?;
        state.attributes()
    }

    /// Its length, as this node last knew it.
    pub async fn bytes(&self) -> u64 {
        self.state.lock().await.bytes
    }

    pub async fn last_write(&self) -> Modified {
        self.state.lock().await.drafted
    }

    /// The stamp of the user's file that this began as, unless the job has changed its contents.
    pub async fn original_stamp(&self, folder: &Folder) -> Outcome<u64> {
        let mut state = self.state.lock().await;
        state.refresh(folder, self.id).await?;
        let Attributes { found, version, .. } = state.attributes()?;
        let unchanged = found.filter(|_| version == 0 && state.drafts.is_empty());
        Ok(unchanged.ok_or(Errno::ENODATA)?.original.stamp)
    }

    /// Saves asking the site again about a file that has just been made.
    pub fn begin_with(
        &self,
        attributes: Attributes,
        stretches: Vec<Stretch>,
    ) -> Option<Attributes> {
        let mut state = self.state.try_lock().ok().filter(|it| it.attributes.is_none())?;
        state.adopt(attributes, stretches);
        state.attributes().ok()
    }

    /// Short at the file's end. The rank has read from `run_start` on without a jump.
    pub async fn read(
        &self,
        folder: &Folder,
        range: Range<u64>,
        run_start: u64,
        fills_pages: bool,
    ) -> Outcome<Vec<u8>> {
        loop {
            let mut state = self.state.lock().await;
            let (pages, range) =
                (range.clone(), range.start..range.end.min(state.bytes).max(range.start));
            let stretches = state.stretches(folder, self.id, range.clone()).await?;
            if fills_pages && !pages.is_empty() && folder.compares_pages_of(self.id) {
                state.served.insert(pages, None);
                state.served.extend(stretches.iter().cloned());
            }
            let Attributes { found, version, .. } = state.attributes()?;
            drop(state);
            if let Some(bytes) =
                self.load(folder, found.as_deref(), &stretches, run_start..range.end).await?
            {
                return Ok(bytes);
            }
            // Those bytes have been overwritten, or the file is gone.
            if self.refresh(folder).await?.version != version {
                continue;
            }
            // The site that freed them may be further on in the log than this one.
            self.catch_up(folder).await;
            if self.refresh(folder).await?.version == version {
                return Err(folder.refuse(Errno::ESTALE, REMOVED));
            }
        }
    }

    /// Returns once this site has all that is in the log now. The sequencer's answers follow the
    /// log, so any question will do.
    async fn catch_up(&self, folder: &Folder) {
        let owner = LockOwner { node: folder.first_rank(), id: 0, is_flock: false };
        let lock = Lock { inode: self.id, owner, range: 0..1, kind: Some(LockKind::Shared) };
        let _ = folder.proxy.ask(Request::Submit(0, Submission::TestLock(lock))).await;
    }

    /// With no offset, it appends. `None` if it would have to wait, and nothing was written.
    pub fn write_now(
        &self,
        folder: &Folder,
        handle: &Handle,
        offset: Option<u64>,
        bytes: &[u8],
    ) -> Option<io::Result<()>> {
        Some(self.state.try_lock().ok()?.write_through(folder, handle, offset, bytes))
    }

    /// For a file that no rank has open.
    pub async fn fill(
        &self,
        folder: &Folder,
        rank: Rank,
        offset: u64,
        bytes: &[u8],
    ) -> io::Result<()> {
        self.state.lock().await.write(folder, self.id, rank, Some(offset), bytes, false)
    }

    pub async fn write(
        &self,
        folder: &Folder,
        handle: &Handle,
        offset: Option<u64>,
        bytes: &[u8],
    ) -> io::Result<()> {
        self.state.lock().await.write_through(folder, handle, offset, bytes)
    }

    /// Writes back whole pages of a mapping. Ranks elsewhere may have written other bytes of them,
    /// so only the bytes count that differ from what Linux was given, until those are too many.
    pub async fn write_pages(
        &self,
        folder: &Folder,
        rank: Rank,
        offset: u64,
        pages: &[u8],
    ) -> Outcome<io::Result<()>> {
        let (mut state, range) = (self.state.lock().await, offset..offset + pages.len() as u64);
        state.known_bytes = state.known_bytes.max(range.end);
        let mut changed = vec![range.clone()];
        let mut joined = Vec::new();
        if !folder.is_alone {
            let mut given =
                Layout::from_iter(state.stretches(folder, self.id, range.clone()).await?);
            given.extend(clipped(&state.served, range));
            let found = state.attributes()?.found;
            changed.clear();
            for (range, source) in given.into_iter().flat_map(by_block) {
                let (stretch, run) = ([(range.clone(), source)], range.end..range.end);
                // What has been freed was overwritten by another rank, and so not by this one.
                let Some(old) = self.load(folder, found.as_deref(), &stretch, run).await? else {
                    drop(folder.proxy.ask(Request::Submit(rank, Submission::Skip(self.id, range))));
                    continue;
                };
                let runs =
                    differences(range.start, &old, &pages[(range.start - offset) as usize..]);
                state.stores += runs.len();
                if state.stores <= MOST_SEPARATE_STORES {
                    changed.extend(runs);
                } else {
                    joined.extend(join(runs).into_iter().map(|run| (run, source)));
                }
            }
            let all = changed.iter().chain(joined.iter().map(|(run, _)| run));
            state.unrecalled.extend(all.cloned());
            if state.unrecalled.len() > MOST_RECALLED_RUNS {
                state.unrecalled = hull(state.unrecalled.iter().cloned()).into_iter().collect();
            }
        }
        let write = |state: &mut State, run: &Range<u64>| {
            let bytes = &pages[(run.start - offset) as usize..(run.end - offset) as usize];
            state.write(folder, self.id, rank, Some(run.start), bytes, true)
        };
        let written = changed.iter().try_for_each(|run| write(&mut state, run));
        Ok(written.and_then(|()| {
            joined.chunks(PAGE).try_for_each(|read| {
                state.publish(folder, self.id, None);
                read.iter().try_for_each(|(run, _)| write(&mut state, run))?;
                state.publish_joined(folder, self.id, rank, read);
                Ok(())
            })
        }))
    }

    /// Returns once no other node has a page that is older than what has been written here.
    pub async fn recall_stores(&self, folder: &Folder) {
        let _in_turn = self.recalling.lock().await;
        let mut state = self.state.lock().await;
        let stored = Vec::from_iter(std::mem::take(&mut state.unrecalled));
        let stored = (!stored.is_empty()).then_some(Recall::Pages(self.id, stored));
        let written = state.written.take().filter(|_| !folder.is_alone);
        let written = written.map(|range| Recall::Written(self.id, range));
        state.stores = 0;
        state.unsynced.clear();
        drop(state);
        for recall in [stored, written].into_iter().flatten() {
            self.publish(folder, None).await;
            let _ = folder.proxy.recall(recall).await;
        }
    }

    pub async fn has_unrecalled_stores(&self) -> bool {
        !self.state.lock().await.unrecalled.is_empty()
    }

    /// Whoever takes a lock next will see all that has been written.
    pub async fn note_unlock(&self) {
        self.state.lock().await.unsynced.clear();
    }

    /// Whether another node has stored to bytes of which it could not know that they were written here.
    pub async fn has_unsynced_writes(&self, stores: &[Range<u64>]) -> bool {
        let state = self.state.lock().await;
        stores.iter().any(|run| state.unsynced.overlaps(run))
    }

    /// Changes the length, the mode or the time, after all that has been written.
    pub async fn set(
        &self,
        folder: &Folder,
        rank: Rank,
        bytes: Option<u64>,
        mode: Option<u32>,
        modified: Option<Modified>,
    ) -> Outcome<Attributes> {
        let mut state = self.state.lock().await;
        state.publish(folder, self.id, None);
        if let Some(bytes) = bytes {
            state.put(bytes..u64::MAX, None);
            state.note_written(Some(bytes..i64::MAX as u64));
            state.bytes = bytes;
            state.known_bytes = bytes;
        }
        folder.record(rank, Change::Set { inode: self.id, bytes, mode, modified });
        state.refresh(folder, self.id).await?;
        state.attributes()
    }

    /// Makes a hole, to whose end the file grows.
    pub async fn punch(&self, folder: &Folder, rank: Rank, hole: Range<u64>) {
        let mut state = self.state.lock().await;
        state.publish(folder, self.id, None);
        state.put(hole.clone(), None);
        state.note_written(Some(hole.clone()));
        if hole.end > state.bytes {
            state.bytes = hole.end;
            state.known_bytes = hole.end;
        }
        folder.record(rank, Change::Write { inode: self.id, stretches: vec![(hole, None)] });
        folder.proxy.all_recorded().await;
    }

    /// The first offset from this one on that is in a hole, or that is not.
    pub async fn seek(&self, folder: &Folder, offset: u64, to_hole: bool) -> Outcome<u64> {
        let mut state = self.state.lock().await;
        let rest = Some(offset..state.bytes).filter(|it| !it.is_empty()).ok_or(Errno::ENXIO)?;
        // Linux may hold stores through a mapping, in what is still a hole here.
        if lock(&folder.handles).mappers(self.id).next().is_some() {
            return Ok(if to_hole { rest.end } else { offset });
        }
        let stretches = state.stretches(folder, self.id, rest.clone()).await?;
        let found = stretches.iter().find(|(_, source)| source.is_none() == to_hole);
        found.map(|(range, _)| range.start).or(to_hole.then_some(rest.end)).ok_or(Errno::ENXIO)
    }

    /// Returns once the site has what this rank has written, or with `None` what every rank here has.
    pub async fn publish(&self, folder: &Folder, rank: Option<Rank>) {
        self.state.lock().await.publish(folder, self.id, rank);
        folder.proxy.all_recorded().await;
    }

    /// Nobody else can read a file that has no name, so its draft is written over in place.
    /// Returns false if an append may be under way, into which another node's could then cut.
    pub async fn publish_if_named(&self, folder: &Folder) -> bool {
        let mut state = self.state.lock().await;
        if state.is_named() && !state.drafts.is_empty() {
            if state.may_go_on {
                return false;
            }
            state.publish(folder, self.id, None);
        }
        true
    }

    /// Does a `removal` that takes the file's last name. The site then forgets where its bytes are,
    /// and other nodes free theirs, so this node first learns the one and copies the other.
    pub async fn outlast<T>(
        &self,
        folder: &Arc<Folder>,
        rank: Rank,
        removal: impl Future<Output = Outcome<T>>,
    ) -> Outcome<T> {
        let mut state = self.state.lock().await;
        // If another node has removed it first, the removal says so.
        let _ = self.gather(folder, rank, &mut state).await;
        removal.await
    }

    async fn gather(&self, folder: &Arc<Folder>, rank: Rank, state: &mut State) -> Outcome<()> {
        state.refresh(folder, self.id).await?;
        let mut foreign = state.stretches(folder, self.id, 0..state.bytes).await?;
        foreign.retain(|(_, source)| {
            matches!(source, Some(Source { store: Store::Piece(piece), .. })
                if !folder.ranks.contains(&piece.rank))
        });
        if foreign.is_empty() {
            return Ok(());
        }
        let (piece, file) = match folder.pieces.create(rank) {
            Ok(made) => made,
            Err(error) => folder.halt(error, true).await,
        };
        let parts = Vec::from_iter(foreign.into_iter().flat_map(|(range, source)| {
            let starts = range.clone().step_by(BLOCK_BYTES as usize);
            starts.map(move |start| (start..range.end.min(start + BLOCK_BYTES), source))
        }));
        let load = |part: Stretch| async move {
            let bytes = self.load(folder, None, slice::from_ref(&part), 0..part.0.end).await;
            (part, bytes)
        };
        let (mut loaded, mut position) =
            (stream::iter(parts).map(load).buffered(COPIED_AT_ONCE), 0);
        while let Some(((range, old), bytes)) = loaded.next().await {
            // Another rank has just overwritten these.
            let Ok(Some(bytes)) = bytes else { continue };
            if let Err(error) = folder.pieces.write(piece, &file, position, &bytes) {
                return folder.halt(error, true).await;
            }
            let copy = Some(Source::new(Store::Piece(piece), range.start, position));
            let served = clipped(&state.served, range.clone()).filter(|it| it.1 == old);
            let served = Vec::from_iter(served.map(|(part, _)| (part, copy)));
            state.served.extend(served);
            state.layout.insert(range, copy);
            position += bytes.len() as u64;
        }
        folder.free(vec![Freed { piece, range: 0..position, removed: Some(self.id) }]);
        Ok(())
    }

    /// Makes Linux learn the length that other nodes have given the file, from which it takes the
    /// position after an append. A lookup does that without touching a page that ranks may store to.
    pub async fn correct_length(&self, folder: &Folder) -> Outcome<()> {
        for _ in 0..MOST_LOOKUPS {
            let state = self.state.lock().await;
            let may_differ = state.has_shrunk || state.bytes > state.known_bytes;
            if !may_differ || folder.is_alone || state.attributes()?.version == 0 {
                return Ok(());
            }
            if !state.has_shrunk && !folder.compares_pages_of(self.id) {
                break;
            }
            drop(state);
            let Some(bytes) = folder.length_after_lookup(self.id).await else { break };
            let mut state = self.state.lock().await;
            // Linux ignores the answer if the file was written or its pages were dropped meanwhile.
            if bytes == state.bytes {
                (state.known_bytes, state.has_shrunk) = (bytes, false);
            }
        }
        self.push_length(folder).await
    }

    /// Makes Linux learn that the file has grown. Linux asks for the length before a read, but
    /// ignores the answer if pages are dropped meanwhile, and then ends the read early. Storing the
    /// last byte in its cache always sets the length.
    pub async fn push_length(&self, folder: &Folder) -> Outcome<()> {
        let state = self.state.lock().await;
        let (bytes, has_grown) = (state.bytes, state.bytes > state.known_bytes);
        let is_due = has_grown && !folder.is_alone && state.attributes()?.version > 0;
        drop(state);
        let Some(kernel) = self.kernel.get().cloned().filter(|_| is_due) else { return Ok(()) };
        // That would undo a store to the byte since it was read. So it is fetched first, and read
        // again once stores have been written back, which may itself show that Linux knows the length.
        let read_last = || self.read(folder, bytes - 1..bytes, bytes, false);
        read_last().await?;
        self.drop_pages().await;
        if self.state.lock().await.known_bytes >= bytes {
            return Ok(());
        }
        let (last, id) = (read_last().await?, self.id.0);
        let store = move || kernel.store(INodeNo(id), bytes - 1, &last);
        let _ = tokio::task::spawn_blocking(store).await;
        self.drop_pages().await;
        let mut state = self.state.lock().await;
        state.known_bytes = bytes.min(state.bytes);
        Ok(())
    }

    /// Has Linux write back the pages of mappings, and forget all that it has cached.
    pub async fn drop_pages(&self) {
        self.drop_pages_in(None).await
    }

    /// Runs a wait that may last until a cut has been made.
    pub async fn hold<T>(&self, wait: impl Future<Output = T>) -> T {
        self.held.send_modify(|held| *held += 1);
        let outcome = wait.await;
        self.held.send_modify(|held| *held -= 1);
        outcome
    }

    /// For a cut, which would otherwise wait for a request that waits for it.
    pub async fn drop_pages_unless_held(&self) {
        let mut held = self.held.subscribe();
        tokio::select! {
            biased;
            _ = held.wait_for(|&held| held > 0) => {}
            () = self.drop_pages() => {}
        }
    }

    /// As `drop_pages`, for the pages that hold a range.
    pub async fn drop_pages_in(&self, range: Option<Range<u64>>) {
        let (start, bytes) = range.map_or((0, 0), |it| (it.start, it.end.saturating_sub(it.start)));
        // Linux waits for locked pages, and a thread that waits so cannot be killed.
        drop(self.reading.write().await);
        let (Some(kernel), id) = (self.kernel.get().cloned(), INodeNo(self.id.0)) else { return };
        let _ =
            tokio::task::spawn_blocking(move || kernel.inval_inode(id, start as i64, bytes as i64))
                .await;
    }

    /// `None` if some of the bytes have been freed.
    async fn load(
        &self,
        folder: &Folder,
        found: Option<&Found>,
        stretches: &[Stretch],
        run: Range<u64>,
    ) -> Outcome<Option<Vec<u8>>> {
        let length = |range: &Range<u64>| (range.end - range.start) as usize;
        let mut bytes = vec![0; stretches.iter().map(|(range, _)| length(range)).sum()];
        let (mut rest, mut loads) = (&mut bytes[..], Vec::new());
        for (range, source) in stretches {
            let part = rest.split_off_mut(..length(range)).expect("there is room for all");
            if let Some(it) = source {
                loads.push(self.load_part(
                    folder,
                    found,
                    it.store,
                    it.locate(range),
                    part,
                    run.clone(),
                ));
            }
        }
        let is_whole = try_join_all(loads).await?.into_iter().all(|is_kept| is_kept);
        Ok(is_whole.then_some(bytes))
    }

    async fn load_part(
        &self,
        folder: &Folder,
        found: Option<&Found>,
        store: Store,
        range: Range<u64>,
        mut to: &mut [u8],
        run: Range<u64>,
    ) -> Outcome<bool> {
        match store {
            Store::Original(id) => {
                let found @ Found { path, original } = found.ok_or(Errno::EIO)?;
                folder.note_input(id, found);
                match folder.base.read(path, original, range).await {
                    Ok(bytes) if bytes.len() == to.len() => to.copy_from_slice(&bytes),
                    Err(base::Refusal::Denied(_)) => return Err(Errno::EACCES),
                    _ => return Err(Errno::EIO),
                }
            }
            Store::Piece(piece) if folder.ranks.contains(&piece.rank) => {
                return match folder.pieces.read(piece, range) {
                    Ok(bytes) => Ok(bytes.map(|it| to.copy_from_slice(&it)).is_some()),
                    Err(error) => folder.halt(error, true).await,
                };
            }
            Store::Piece(_) | Store::Pack(_) => {
                for (block, part) in blocks_of(range) {
                    let bytes = match folder.proxy.block(store, block, self.id, run.clone()).await {
                        Ok(Some(bytes)) => bytes,
                        Ok(None) => return Ok(false),
                        Err(error) => folder.halt(error, false).await,
                    };
                    let next =
                        to.split_off_mut(..part.len()).expect("the parts add up to the range");
                    match bytes.get(part) {
                        Some(bytes) => next.copy_from_slice(bytes),
                        None => folder.halt(io::ErrorKind::UnexpectedEof.into(), false).await,
                    }
                }
            }
        }
        Ok(true)
    }
}

pub fn hull(ranges: impl Iterator<Item = Range<u64>>) -> Option<Range<u64>> {
    ranges.reduce(|all, range| all.start.min(range.start)..all.end.max(range.end))
}

impl State {
    fn note_written(&mut self, range: Option<Range<u64>>) {
        self.written = hull(range.into_iter().chain(self.written.take()));
    }

    fn is_named(&self) -> bool {
        self.attributes.as_ref().is_some_and(|it| it.links > 0)
    }

    fn attributes(&self) -> Outcome<Attributes> {
        let known = self.attributes.clone().ok_or(Errno::ESTALE)?;
        let stored_bytes =
            known.stored_bytes + self.drafts.values().map(|it| it.bytes).sum::<u64>();
        let modified = if self.drafts.is_empty() { known.modified } else { self.drafted };
        Ok(Attributes {
            modified,
            bytes: self.bytes,
            stored_bytes: stored_bytes.min(self.bytes),
            ..known
        })
    }

    async fn refresh(&mut self, folder: &Folder, inode: InodeId) -> Outcome<()> {
        match folder
            .proxy
            .ask(Request::Describe { inode, from: 0, stretches: FIRST_STRETCHES })
            .await
        {
            Ok(Reply::Inode(attributes, stretches)) => self.adopt(attributes, stretches),
            _ => self.attributes.as_mut().ok_or(Errno::ESTALE)?.links = 0,
        }
        Ok(())
    }

    fn adopt(&mut self, attributes: Attributes, stretches: Vec<Stretch>) {
        let earlier_bytes = self.bytes;
        if self.attributes.as_ref().is_none_or(|it| it.version != attributes.version) {
            (self.bytes, self.layout) = (attributes.bytes, Layout::from_iter(stretches));
            for draft in self.drafts.values_mut() {
                if draft.is_append {
                    let source = Source::new(Store::Piece(draft.piece), self.bytes, 0);
                    draft.extents =
                        RangeMap::from_iter([(self.bytes..self.bytes + draft.bytes, source)]);
                }
                for (range, &source) in draft.extents.iter() {
                    self.layout.insert(range.clone(), Some(source));
                    self.bytes = self.bytes.max(range.end);
                }
            }
        }
        self.known_bytes = self.known_bytes.min(self.bytes);
        self.has_shrunk |= self.bytes < earlier_bytes;
        self.attributes = Some(attributes);
    }

    /// The stretches that cover a range, in order.
    async fn stretches(
        &mut self,
        folder: &Folder,
        inode: InodeId,
        range: Range<u64>,
    ) -> Outcome<Vec<Stretch>> {
        while let Some(gap) = self.layout.gaps(&range).next().filter(|it| !it.is_empty()) {
            match folder
                .proxy
                .ask(Request::Describe { inode, from: gap.start, stretches: PAGE })
                .await
            {
                Ok(Reply::Inode(_, stretches)) => {
                    let mut layout = Layout::from_iter(stretches);
                    let asked = gap.start..layout.last_range_value().map_or(gap.end, |it| it.0.end);
                    layout.extend(clipped(&self.layout, asked));
                    self.layout.extend(layout);
                }
                Ok(_) | Err(Refusal::Stale) => return Err(folder.refuse(Errno::ESTALE, REMOVED)),
                Err(refusal) => return Err(folder.errno(refusal)),
            }
        }
        Ok(clipped(&self.layout, range).collect())
    }

    fn write_through(
        &mut self,
        folder: &Folder,
        handle: &Handle,
        offset: Option<u64>,
        bytes: &[u8],
    ) -> io::Result<()> {
        let range = offset.map(|start| start..start + bytes.len() as u64);
        self.note_written(range.clone());
        if !folder.is_alone && !handle.is_uncached() {
            self.unsynced.extend(range.filter(|range| !range.is_empty()));
        }
        self.may_go_on = offset.is_none() && !folder.is_alone && !appends::is_whole(bytes);
        let is_in_pages = !folder.bypasses_cache(handle.flags);
        self.write(folder, handle.file.id, handle.rank, offset, bytes, is_in_pages)
    }

    /// Unless the write `is_in_pages`, a mapped page keeps the old bytes, which are then no store.
    fn write(
        &mut self,
        folder: &Folder,
        inode: InodeId,
        rank: Rank,
        offset: Option<u64>,
        bytes: &[u8],
        is_in_pages: bool,
    ) -> io::Result<()> {
        let (start, is_append) = (offset.unwrap_or(self.bytes), offset.is_none());
        let range = start..start + bytes.len() as u64;
        if range.is_empty() {
            return Ok(());
        }
        // Drafts are published in any order, so none may depend on another.
        let must_precede = |(&writer, draft): (&Rank, &Draft)| match writer == rank {
            true => (draft.is_append != is_append).then_some(writer),
            false => {
                (is_append || draft.is_append || draft.extents.overlaps(&range)).then_some(writer)
            }
        };
        for writer in Vec::from_iter(self.drafts.iter().filter_map(must_precede)) {
            self.publish(folder, inode, Some(writer));
        }
        let mut draft = match self.drafts.remove(&rank) {
            Some(draft) => draft,
            None => {
                let (piece, file) = folder.pieces.create(rank)?;
                Draft { piece, file, bytes: 0, extents: RangeMap::new(), is_append }
            }
        };
        for gap in Vec::from_iter(draft.extents.gaps(&range)) {
            let source = Source::new(Store::Piece(draft.piece), gap.start, draft.bytes);
            draft.bytes += gap.end - gap.start;
            draft.extents.insert(gap, source);
        }
        let may_be_mapped = folder.compares_pages_of(inode);
        for (part, source) in clipped(&draft.extents, range.clone()) {
            let bytes = &bytes[(part.start - start) as usize..(part.end - start) as usize];
            folder.pieces.write(draft.piece, &draft.file, source.locate(&part).start, bytes)?;
            // Linux keeps what is written through its cache, and may map those pages later.
            if is_in_pages && (may_be_mapped || !self.served.is_empty()) {
                self.served.insert(part.clone(), Some(source));
            }
            self.layout.insert(part, Some(source));
        }
        self.bytes = self.bytes.max(range.end);
        self.known_bytes = self.known_bytes.max(if is_append { 0 } else { range.end });
        self.drafts.insert(rank, draft);
        self.drafted = nanoseconds(SystemTime::now());
        Ok(())
    }

    /// Linux has made the same change to its pages.
    fn put(&mut self, range: Range<u64>, source: Option<Source>) {
        if !range.is_empty() {
            self.layout.insert(range.clone(), source);
            if !self.served.is_empty() {
                self.served.insert(range, source);
            }
        }
    }

    /// The rank's draft holds nothing but joined stores, in place of what was `read`.
    fn publish_joined(&mut self, folder: &Folder, inode: InodeId, rank: Rank, read: &[Stretch]) {
        let draft = self.drafts.remove(&rank).expect("the stores have just been written");
        let stretches = draft.extents.into_iter().map(|(range, source)| (range, Some(source)));
        let change = Change::Write { inode, stretches: stretches.collect() };
        drop(
            folder.proxy.ask(Request::Submit(rank, Submission::RecordJoined(change, read.into()))),
        );
    }

    fn publish(&mut self, folder: &Folder, inode: InodeId, rank: Option<Rank>) {
        for (rank, draft) in self.drafts.extract_if(.., |&it, _| rank.is_none_or(|rank| rank == it))
        {
            let Draft { piece, bytes, extents, is_append, .. } = draft;
            let record = |change| {
                let held = Submission::RecordHeld(change, self.drafted);
                drop(folder.proxy.ask(Request::Submit(rank, held)));
            };
            if is_append {
                record(Change::Append { inode, piece, bytes });
                continue;
            }
            let stretches =
                Vec::from_iter(extents.into_iter().map(|(range, it)| (range, Some(it))));
            for page in stretches.chunks(PAGE) {
                record(Change::Write { inode, stretches: page.to_vec() });
            }
        }
    }
}

/// The parts of a map's entries that are in a range.
fn clipped<T: Copy + Eq>(
    map: &RangeMap<u64, T>,
    range: Range<u64>,
) -> impl Iterator<Item = (Range<u64>, T)> {
    let Range { start, end } = range;
    let parts = map
        .overlapping(range)
        .map(move |(it, &value)| (it.start.max(start)..it.end.min(end), value));
    parts.filter(|(part, _)| !part.is_empty())
}

/// Cuts a stretch where its store's blocks end, since each block is freed by itself.
fn by_block((range, source): Stretch) -> Vec<Stretch> {
    let Some(stored) = source.map(|it| it.locate(&range)) else { return vec![(range, source)] };
    let mut end = range.start;
    let cut = |(_, part): (u64, Range<usize>)| {
        let start = end;
        end += part.len() as u64;
        (start..end, source)
    };
    blocks_of(stored).map(cut).collect()
}

/// Where the bytes that begin at this offset differ.
fn differences(mut offset: u64, old: &[u8], new: &[u8]) -> Vec<Range<u64>> {
    let mut runs = Vec::<Range<u64>>::new();
    for (old, new) in old.iter().zip(new) {
        match runs.last_mut() {
            _ if old == new => {}
            Some(run) if run.end == offset => run.end += 1,
            _ => runs.push(offset..offset + 1),
        }
        offset += 1;
    }
    runs
}
