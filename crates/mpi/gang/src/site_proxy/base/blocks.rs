//! Finds a block: in the spool, in the site's cache, or over a link. It reads ahead of the ranks.

use std::{
    collections::HashMap,
    path::Path,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use gridspan_collective::demand::Want;
use gridspan_model::{
    ChunkSet, Digest, Route,
    base::{Answer, BLOCK_BYTES, EXTENT_BLOCKS, Extent, Query, Question, Refusal, block_range},
    folder::RawPath,
};
use tokio::{sync::OnceCell, time::timeout};

use super::{
    super::{CachedBlock, spool::Key},
    Running,
};
use crate::{lock, protocol::BlockRead};

/// 32 MB, which is three round trips of a site with 600 Mb/s at 150 ms.
const MAX_BLOCKS_AHEAD: u64 = 128;

/// For a block that this site has claimed. Then the asking site turns to the origin.
const CLAIM_PATIENCE: Duration = Duration::from_secs(10);

/// A block that is on its way, for all who wait for it.
pub type Arrival = Shared<BoxFuture<'static, Result<Bytes, Refusal>>>;

/// The version of a file that ranks here have read. It outlasts a restart.
pub struct File {
    pub path: RawPath,
    pub stamp: u64,
    pub bytes: u64,
    /// False while it has only been fetched ahead.
    pub is_read: AtomicBool,
    extents: Mutex<HashMap<u64, Arc<OnceCell<Arc<Extent>>>>>,
}

/// Which blocks of a file ranks have asked for, and which have been fetched ahead of them.
#[derive(Default)]
pub struct Progress {
    read: ChunkSet,
    ahead: ChunkSet,
}

impl Running {
    pub async fn read(self: &Arc<Self>, read: BlockRead) -> Result<Bytes, Refusal> {
        let BlockRead { path, stamp, file_bytes: bytes, block } = read;
        let file = self.file(&path, stamp, bytes, true).ok_or(Refusal::Changed)?;
        let (digest, extent) = {
            // The rank's own question goes first.
            let mut asking = Box::pin(self.digest(&file, block));
            let known = futures::poll!(&mut asking);
            self.read_ahead_in_software(&file, block);
            if let Poll::Ready(known) = known { known? } else { asking.await? }
        };
        let arrival = self.arrival(&file, block, digest, &extent);
        let is_read_elsewhere = lock(&self.links.demand).is_claimed(digest);
        self.read_ahead(&file, block, is_read_elsewhere);
        arrival.await
    }

    /// `None` if ranks have read another version.
    pub fn file(&self, path: &Path, stamp: u64, bytes: u64, is_read: bool) -> Option<Arc<File>> {
        let (path, mut files) = (RawPath::new(path), lock(&self.files));
        let is_same = |file: &File| (file.stamp, file.bytes) == (stamp, bytes);
        if files.get(&path).is_none_or(|file| !is_same(file) && !file.is_read.load(Relaxed)) {
            let (is_read, extents) = Default::default();
            files.insert(
                path.clone(),
                Arc::new(File { path: path.clone(), stamp, bytes, is_read, extents }),
            );
        }
        let file = Some(&files[&path]).filter(|file| is_same(file))?;
        file.is_read.fetch_or(is_read, Relaxed);
        Some(file.clone())
    }

    /// Starts to fetch those of the blocks that nobody has asked for yet.
    pub fn fetch_ahead(self: &Arc<Self>, file: Arc<File>, mut blocks: Vec<u64>) {
        {
            let mut all = lock(&self.progress);
            let Progress { read, ahead } = all.entry(file.path.clone()).or_default();
            let end = file.bytes.div_ceil(BLOCK_BYTES);
            blocks.retain(|&it| it < end && !read.contains(it) && !ahead.contains(it));
            blocks.iter().for_each(|&it| ahead.insert(it..it + 1));
        }
        if blocks.is_empty() {
            return;
        }
        let base = self.clone();
        self.spawn(async move {
            for block in blocks {
                let Ok((digest, extent)) = base.digest(&file, block).await else { return };
                if !base.spool.has(Key::Original(digest)) {
                    drop(base.arrival(&file, block, digest, &extent));
                }
            }
        });
    }

    /// What another site asks for.
    pub async fn claimed(&self, digest: Digest) -> Option<Bytes> {
        let arrival = lock(&self.arriving).get(&digest).cloned();
        match arrival {
            Some(arrival) => timeout(CLAIM_PATIENCE, arrival).await.ok()?.ok(),
            None => self.spool.get(Key::Original(digest)).await,
        }
    }

    /// Runs ahead by a fifth of the stretch that has been read, which bounds what is fetched in
    /// vain. If another site reads the same, the whole file is probably wanted, and it runs further.
    fn read_ahead(self: &Arc<Self>, file: &Arc<File>, block: u64, is_read_elsewhere: bool) {
        let mut all = lock(&self.progress);
        let read = &mut all.entry(file.path.clone()).or_default().read;
        if read.contains(block) {
            return;
        }
        read.insert(block..block + 1);
        let behind = (0..block).rev().take(4 * MAX_BLOCKS_AHEAD as usize);
        let run = behind.take_while(|&it| read.contains(it)).count() as u64;
        let opening = if run > 0 && run == block { 4 } else { 0 };
        let window = opening + if is_read_elsewhere { run * 4 } else { run / 5 };
        let end = (block + 1 + window.min(MAX_BLOCKS_AHEAD)).min(file.bytes.div_ceil(BLOCK_BYTES));
        drop(all);
        self.fetch_ahead(file.clone(), (block + 1..end).collect());
        if window > 0 {
            // So that the next extent's digests are here before they are needed.
            let (base, file) = (self.clone(), file.clone());
            self.spawn(async move { base.digest(&file, end + window.min(EXTENT_BLOCKS)).await });
        }
    }

    /// The origin hashes the file again for every job, so no stale copy is ever used.
    async fn digest(&self, file: &File, block: u64) -> Result<(Digest, Arc<Extent>), Refusal> {
        if block_range(block, file.bytes).is_empty() {
            return Err(Refusal::Missing);
        }
        let extent = block / EXTENT_BLOCKS;
        let cell = lock(&file.extents).entry(extent).or_default().clone();
        let ask = async || {
            let wants_bytes =
                file.bytes <= BLOCK_BYTES && self.cache.digest(&file.path, 0).await.is_none();
            let what = Question::Extent { stamp: file.stamp, extent, wants_bytes };
            let query = Query { path: file.path.clone(), what };
            let reply = self.links.ask(&query, Route::Any, self.waiting(&file.path)).await;
            let Answer::Extent(extent, bytes) = reply? else { return Err(Refusal::Changed) };
            if let Some(bytes) = bytes.filter(|it| it.len() as u64 == file.bytes) {
                let block = file.block(0, Digest(blake3::hash(&bytes).into()), &extent);
                self.store(&block, &bytes, extent.may_keep).await;
            }
            Ok(Arc::new(extent))
        };
        let extent = cell.get_or_try_init(ask).await?;
        let digest = extent.digests.get((block % EXTENT_BLOCKS) as usize);
        Ok((*digest.ok_or(Refusal::Changed)?, extent.clone()))
    }

    /// Starts to find the block, unless it is on its way.
    fn arrival(
        self: &Arc<Self>,
        file: &File,
        block: u64,
        digest: Digest,
        extent: &Extent,
    ) -> Arrival {
        let mut arriving = lock(&self.arriving);
        let start = || {
            let (base, stamp, block) =
                (self.clone(), file.stamp, file.block(block, digest, extent));
            let (may_keep, may_relay) = (extent.may_keep, extent.may_relay);
            let task = self.spawn(async move {
                let outcome = base.obtain(&block, stamp, may_keep, may_relay).await;
                lock(&base.arriving).remove(&digest);
                outcome
            });
            let over = || Err(Refusal::Unavailable("the ranks have ended".into()));
            task.map(move |it| it.ok().flatten().unwrap_or_else(over)).boxed().shared()
        };
        arriving.entry(digest).or_insert_with(start).clone()
    }

    async fn obtain(
        &self,
        block: &CachedBlock,
        stamp: u64,
        may_keep: bool,
        may_relay: bool,
    ) -> Result<Bytes, Refusal> {
        let digest = block.digest;
        if let Some(bytes) = self.spool.get(Key::Original(digest)).await {
            return Ok(bytes);
        }
        let cached = if may_keep { self.cache.get(block).await } else { None };
        if let Some(bytes) = cached.filter(|it| blake3::hash(it) == digest.0) {
            self.store(block, &bytes, false).await;
            may_relay.then(|| self.links.claim(digest));
            return Ok(bytes);
        }
        let range = block_range(block.block, block.file_bytes);
        let want = Want { digest, bytes: range.end - range.start, may_relay };
        let what = Question::Block { stamp, block: block.block };
        let query = Query { path: block.path.clone(), what };
        let bytes = self.links.fetch(want, &query, self.waiting(&block.path)).await?;
        (bytes.len() as u64 == want.bytes).then_some(()).ok_or(Refusal::Changed)?;
        self.store(block, &bytes, may_keep).await;
        Ok(bytes)
    }

    async fn store(&self, block: &CachedBlock, bytes: &Bytes, is_for_cache: bool) {
        self.spool.put(Key::Original(block.digest), bytes.clone()).await;
        is_for_cache.then(|| self.cache.keep(block, bytes.clone()));
    }
}

impl File {
    /// Takes the first extent's digests, unless they are being asked for.
    pub fn learn(&self, extent: Extent) {
        let _ = lock(&self.extents).entry(0).or_default().set(Arc::new(extent));
    }

    fn block(&self, block: u64, digest: Digest, extent: &Extent) -> CachedBlock {
        let (path, export) = (self.path.clone(), extent.export.clone());
        CachedBlock { path, file_bytes: self.bytes, block, digest, export }
    }
}
