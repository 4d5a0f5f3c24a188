//! Remembers one job's answers about the exports, so that each question goes upstream once.

use std::{
    collections::HashMap,
    hash::Hash,
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use futures::future::BoxFuture;
use gridspan_blob::{Spool, Store};
use gridspan_io::tasks::blocking;
use gridspan_model::{
    Digest,
    base::{Answer, EXTENT_BLOCKS, Extent, Listing, Query, Question, Refusal, Reply},
    folder::RawPath,
};
use tokio::sync::OnceCell;

/// Bounds a job's memory here, in names or in digests, at about 100 MB of each.
const MOST_REMEMBERED: usize = 1_000_000;

/// One job's blocks take at most half of the room [beside the budget](Store::beside_budget).
const PARTS_OF_BUDGET: u64 = 2;

/// 24 MiB, which fills 1 Gb/s at 200 ms, and leaves room for other questions on a stream.
const MOST_BLOCKS_AHEAD: u64 = 96;

/// Whoever is nearer to the exports: a gateway, or the hosts that have them.
pub trait Upstream: Send + Sync {
    /// Makes one attempt, and gives [`Refusal::Unavailable`] if that has failed.
    fn ask(&self, query: Query) -> BoxFuture<'_, Reply>;
}

/// What a node or a gateway knows of the exports, for one job. Nothing here waits for an absent site.
pub struct Cache {
    upstream: Box<dyn Upstream>,
    listings: Memory<RawPath, Listing>,
    /// By the file's path and stamp, and the extent's number.
    extents: Memory<(RawPath, u64, u64), Extent>,
    /// The blocks that are on their way.
    arriving: Mutex<HashMap<Digest, Arc<OnceCell<Bytes>>>>,
    spool: Spool<Digest>,
}

type Outcome<T> = Result<T, Refusal>;

/// Answers that last, each asked for by one task at a time.
struct Memory<K, T>(Mutex<Remembered<K, T>>);

struct Remembered<K, T> {
    answers: HashMap<K, Arc<OnceCell<Outcome<Arc<T>>>>>,
    size: usize,
}

impl<K: Eq + Hash, T> Memory<K, T> {
    fn new() -> Self {
        Self(Mutex::new(Remembered { answers: HashMap::new(), size: 0 }))
    }

    /// `asking` gives the answer and its size.
    async fn get(
        &self,
        key: K,
        asking: impl Future<Output = Outcome<(T, usize)>>,
    ) -> Outcome<Arc<T>> {
        let cell = {
            let all = &mut *self.0.lock().unwrap();
            if all.size + all.answers.len() > MOST_REMEMBERED {
                all.answers.clear();
                all.size = 0;
            }
            all.answers.entry(key).or_default().clone()
        };
        let ask = || async {
            match asking.await {
                Err(passing @ Refusal::Unavailable(_)) => Err(passing),
                Err(lasting) => Ok(Err(lasting)),
                Ok((answer, size)) => {
                    self.0.lock().unwrap().size += size;
                    Ok(Ok(Arc::new(answer)))
                }
            }
        };
        cell.get_or_try_init(ask).await?.clone()
    }
}

impl Cache {
    pub fn new(upstream: impl Upstream + 'static, store: &Store) -> Arc<Self> {
        Arc::new(Self {
            upstream: Box::new(upstream),
            listings: Memory::new(),
            extents: Memory::new(),
            arriving: Mutex::default(),
            spool: Spool::new(&store.beside_budget(), PARTS_OF_BUDGET),
        })
    }

    /// For a cache that is further from the exports.
    pub async fn answer(self: Arc<Self>, query: Query) -> Reply {
        let path = &query.path;
        match query.what {
            Question::List => Ok(Answer::Listing(Listing::clone(&*self.listing(path).await?))),
            Question::Extent { stamp, extent: number, wants_bytes } => {
                let extent = self.extent(path, stamp, number).await?;
                let bytes = match extent.digests[..] {
                    [only] if wants_bytes && number == 0 => self.spooled(only).await,
                    _ => None,
                };
                Ok(Answer::Extent(Extent::clone(&extent), bytes))
            }
            Question::Block { stamp, block } => {
                let extent = self.extent(path, stamp, block / EXTENT_BLOCKS).await?;
                self.block(path, stamp, &extent, block).await.map(Answer::Block)
            }
            Question::Check { .. } | Question::CheckEmpty => self.upstream.ask(query).await,
        }
    }

    /// Why one of the folders that have been listed may no longer be read, if the origin says so.
    pub async fn withdrawal(&self) -> Option<String> {
        let listed = {
            let all = self.listings.0.lock().unwrap();
            let open = all.answers.iter().filter(|(_, cell)| matches!(cell.get(), Some(Ok(_))));
            Vec::from_iter(open.map(|(folder, _)| folder.clone()))
        };
        const AT_ONCE: usize = 32;
        for folders in listed.chunks(AT_ONCE) {
            let check = |folder: &RawPath| {
                self.upstream.ask(Query { path: folder.clone(), what: Question::CheckEmpty })
            };
            for reply in futures::future::join_all(folders.iter().map(check)).await {
                if let Err(Refusal::Denied(why)) = reply {
                    return Some(why);
                }
            }
        }
        None
    }

    pub(crate) async fn listing(&self, folder: &Path) -> Outcome<Arc<Listing>> {
        let asking = async {
            let query = Query { path: RawPath::new(folder), what: Question::List };
            let Answer::Listing(mut listing) = self.upstream.ask(query).await? else {
                return Err(Refusal::Changed);
            };
            listing.retain(|(name, _)| name.file_name() == Some(name.as_os_str()));
            let size = listing.len();
            Ok((listing, size))
        };
        self.listings.get(RawPath::new(folder), asking).await
    }

    /// A file of one block comes with its digest, which saves a round trip.
    pub(crate) async fn extent(
        &self,
        file: &Path,
        stamp: u64,
        number: u64,
    ) -> Outcome<Arc<Extent>> {
        let asking = async {
            let what = Question::Extent { stamp, extent: number, wants_bytes: true };
            let reply = self.upstream.ask(Query { path: RawPath::new(file), what }).await?;
            let Answer::Extent(extent, bytes) = reply else { return Err(Refusal::Changed) };
            if let Some((&digest, bytes)) = extent.digests.first().zip(bytes) {
                // One that does not match is asked for again when it is read.
                drop(self.keep(digest, bytes).await);
            }
            let size = extent.digests.len();
            Ok((extent, size))
        };
        self.extents.get((RawPath::new(file), stamp, number), asking).await
    }

    /// The bytes whose digest `extent` has for this block of the file.
    pub(crate) async fn block(
        self: &Arc<Self>,
        file: &Path,
        stamp: u64,
        extent: &Extent,
        block: u64,
    ) -> Outcome<Bytes> {
        let place = (block % EXTENT_BLOCKS) as usize;
        let digest = *extent.digests.get(place).ok_or(Refusal::Changed)?;
        let before = &extent.digests[..place];
        let run = before.iter().rev().take_while(|&&earlier| self.may_have(earlier)).count();
        // One that has read all of its extent so far has probably read the earlier ones too.
        let run = if run == place && run > 0 { block } else { run as u64 };
        if run > 0 {
            let further = block + 1..block + 1 + run.min(MOST_BLOCKS_AHEAD);
            tokio::spawn(self.clone().read_ahead(file.into(), stamp, further));
        }
        self.fetch(file, stamp, block, digest).await
    }

    /// Stops at the file's end. A failure here is met again by whoever really reads that far.
    async fn read_ahead(
        self: Arc<Self>,
        file: PathBuf,
        stamp: u64,
        blocks: Range<u64>,
    ) -> Option<()> {
        for block in blocks {
            let extent = self.extent(&file, stamp, block / EXTENT_BLOCKS).await.ok()?;
            let digest = *extent.digests.get((block % EXTENT_BLOCKS) as usize)?;
            if !self.may_have(digest) {
                let cache = self.clone();
                let file = file.clone();
                tokio::spawn(async move { cache.fetch(&file, stamp, block, digest).await });
            }
        }
        Some(())
    }

    fn may_have(&self, digest: Digest) -> bool {
        self.spool.has(digest) || self.arriving.lock().unwrap().contains_key(&digest)
    }

    /// The spool's own check is only a CRC.
    async fn spooled(&self, digest: Digest) -> Option<Bytes> {
        matching(digest, self.spool.get(digest).await?).await
    }

    async fn keep(&self, digest: Digest, bytes: Bytes) -> Outcome<Bytes> {
        // A write through a mapping may leave the file's stamp as it was.
        let bytes = matching(digest, bytes).await.ok_or(Refusal::Changed)?;
        self.spool.put(digest, bytes.clone()).await;
        Ok(bytes)
    }

    async fn fetch(&self, file: &Path, stamp: u64, block: u64, digest: Digest) -> Outcome<Bytes> {
        let obtain = || async {
            if let Some(bytes) = self.spooled(digest).await {
                return Ok(bytes);
            }
            let query = Query { path: RawPath::new(file), what: Question::Block { stamp, block } };
            let Answer::Block(bytes) = self.upstream.ask(query).await? else {
                return Err(Refusal::Changed);
            };
            self.keep(digest, bytes).await
        };
        let arrival = self.arriving.lock().unwrap().entry(digest).or_default().clone();
        let outcome = arrival.get_or_try_init(obtain).await.cloned();
        self.arriving.lock().unwrap().remove(&digest);
        outcome
    }
}

async fn matching(digest: Digest, bytes: Bytes) -> Option<Bytes> {
    blocking(move || (blake3::hash(&bytes) == digest.0).then_some(bytes)).await
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::{View, first_broken, view::Failure};

    /// Gives one reply to every question.
    struct Always(Reply);

    impl Upstream for Always {
        fn ask(&self, _: Query) -> BoxFuture<'_, Reply> {
            std::future::ready(self.0.clone()).boxed()
        }
    }

    fn store() -> Store {
        Store::new(&std::env::temp_dir(), 0, 100).unwrap()
    }

    #[tokio::test]
    async fn a_spooled_block_that_has_its_checksum_but_not_its_digest_is_fetched_again() {
        let cache = Cache::new(Always(Ok(Answer::Block("right".into()))), &store());
        let digest = Digest(blake3::hash(b"right").into());
        cache.spool.put(digest, "wrong".into()).await;
        assert!(cache.spool.has(digest));
        assert_eq!(cache.fetch("table".as_ref(), 0, 0, digest).await.unwrap(), "right");
    }

    #[tokio::test]
    async fn views_leave_the_whole_budget_to_an_output_and_share_a_limit_of_their_own() {
        let store = store();
        let caches = [(); 8].map(|()| Cache::new(Always(Err(Refusal::Missing)), &store));
        let mut kept_bytes = 0;
        for cache in &caches {
            let digests = Vec::from_iter((0..20).map(|byte| Digest([byte; 32])));
            for &digest in &digests {
                cache.spool.put(digest, vec![0; 5].into()).await;
            }
            kept_bytes += 5 * digests.iter().filter(|&&digest| cache.spool.has(digest)).count();
        }
        assert_eq!(store.disk.free_bytes(), 100);
        assert!((25..=50).contains(&kept_bytes), "{kept_bytes}");
    }

    #[tokio::test]
    async fn a_folder_that_may_only_be_entered_fails_the_job_for_a_lookup_and_not_for_a_walk() {
        let cache = Cache::new(Always(Err(Refusal::Unlistable("theirs".into()))), &store());
        let view = View::new(cache.clone());
        assert!(matches!(view.names("/theirs".as_ref()).await, Err(Failure::Denied)));
        assert_eq!((view.fault(), view.unsaved_pins().len()), (None, 1));
        assert_eq!(first_broken(&cache, &view.unsaved_pins()).await, Ok(None));
        assert!(matches!(view.entry("/theirs/gain".as_ref()).await, Err(Failure::Broken)));
        assert_eq!(view.fault().unwrap(), "your site cannot serve theirs");
    }
}
