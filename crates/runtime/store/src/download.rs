//! Fills a blob with the blocks of one of a job's files, as a [`Fetcher`] decides.
//!
//! Holders tell each other what they have in *announcements*: lists of block numbers on a stream.
//! The first lists all that is held, and each later one what has arrived since.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::abortable, stream::FuturesUnordered};
use gridspan_blob::Blob;
use gridspan_daemon::get::{self, PATIENCE};
use gridspan_fetch::{Effect, Expectation, Fetcher, Holder, Provider, TICK};
use gridspan_model::{FileId, JobId, Peer, Time, blocks::Block};
use gridspan_protocol::get::{BlobName, Get};
use gridspan_site::gateway::SourceFault;
use gridspan_transport::{Stream, wire};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    sync::Notify,
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;

/// The pause after an announcement, so that blocks which arrive together share one.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(3);

/// One host's copy of one file, and the state of its fetching.
pub struct Download {
    pub job: JobId,
    pub file: FileId,
    pub blob: Arc<Blob>,
    /// Cancelled when the copy is given up. All that serves it then ends.
    pub closed: CancellationToken,
    /// On a compute host, once the leader has given them.
    pub directions: Mutex<Directions>,
    fetcher: Mutex<Fetcher>,
    news: Notify,
    started: Instant,
}

/// What the leader tells a host before its first announcement, so that no one machine of the site has
/// to send a large file several times.
#[derive(Default, Serialize, Deserialize)]
pub struct Directions {
    /// The gateways that stand in for the leader, block by block in turn. Empty if it serves all.
    pub rails: Vec<Peer>,
    /// The leader reads the file through this host, which therefore offers no block until it has all.
    pub is_source: bool,
}

/// Where a [`Download`] gets its blocks.
pub trait Providers {
    /// Those that may be asked just now.
    fn list(&self, now: Time, fetcher: &Fetcher) -> BTreeMap<Provider, Expectation>;

    /// The whole of the block. Only the source's fatal faults end the download.
    #[expect(async_fn_in_trait, reason = "every caller knows the concrete type")]
    async fn get(&self, provider: Provider, block: Block) -> Result<Bytes, SourceFault>;
}

/// Why a download cannot go on.
pub enum Stop {
    /// The file has changed, or may not be read.
    Fatal(String),
    Disk(io::Error),
}

impl Download {
    pub fn new(job: JobId, file: FileId, blob: Arc<Blob>) -> Arc<Self> {
        let mut fetcher = Fetcher::new(blob.blocks(), rand::random());
        blob.arrivals(0)
            .into_iter()
            .for_each(|block| fetcher.arrived(Time::default(), None, block));
        Arc::new(Self {
            job,
            file,
            blob,
            closed: CancellationToken::new(),
            directions: Mutex::default(),
            fetcher: Mutex::new(fetcher),
            news: Notify::new(),
            started: Instant::now(),
        })
    }

    /// Changes what the fetcher knows.
    pub fn tell<T>(&self, change: impl FnOnce(&mut Fetcher, Time) -> T) -> T {
        let outcome = change(&mut self.fetcher.lock().unwrap(), self.now());
        // Woken any earlier, `run` could find nothing to do and sleep for good.
        self.news.notify_one();
        outcome
    }

    fn now(&self) -> Time {
        Time(self.started.elapsed())
    }

    /// For how long blocks have been wanted and none has arrived.
    pub fn starved_for(&self) -> Duration {
        self.fetcher.lock().unwrap().starved_for(self.now())
    }

    /// The holder has every block, or fetches whichever it is asked for.
    pub fn assume_whole(&self, holder: Holder) {
        self.tell(|fetcher, _| fetcher.announced(holder, self.blob.blocks().all()));
    }

    /// Fetches these blocks after those that were wanted before, whether or not anybody waits.
    pub fn want(&self, blocks: impl IntoIterator<Item = Block>) {
        self.tell(|fetcher, now| {
            let lacking = self.note_lacking(fetcher, blocks);
            fetcher.want(now, lacking);
        });
    }

    /// As [`want`](Self::want), for blocks that somebody is waiting for. They go in the order in which
    /// they were first awaited, ahead of all others.
    pub fn want_early(&self, blocks: impl IntoIterator<Item = Block>) {
        self.tell(|fetcher, now| {
            let lacking = self.note_lacking(fetcher, blocks);
            fetcher.want_early(now, lacking);
        });
    }

    /// The fetcher may not know that a block has been evicted or damaged.
    fn note_lacking(
        &self,
        fetcher: &mut Fetcher,
        blocks: impl IntoIterator<Item = Block>,
    ) -> Vec<Block> {
        let lacking = Vec::from_iter(blocks.into_iter().filter(|&block| !self.blob.has(block)));
        lacking.iter().for_each(|&block| fetcher.lose(block));
        lacking
    }

    /// Waits for a block. One that has rotted is fetched again.
    pub async fn read(&self, block: Block) -> Bytes {
        loop {
            self.want([block]);
            self.blob.arrival(block).await;
            if let Ok(bytes) = self.blob.read(block).await {
                return bytes;
            }
            // Its file could not be opened just now.
            if self.blob.has(block) {
                tokio::time::sleep(gridspan_catalog::tuning::RETRY_DELAY).await;
            }
        }
    }

    /// As [`read`](Self::read), ahead of all that nobody is waiting for.
    pub async fn read_first(&self, block: Block) -> Bytes {
        if let Ok(bytes) = self.blob.read(block).await {
            return bytes;
        }
        self.want_early([block]);
        self.read(block).await
    }

    /// The request for one block. A gateway that is given `from` fetches it there.
    pub fn request(&self, block: Block, from: Option<Peer>) -> Get {
        let name = BlobName::File { job: self.job, file: self.file, from };
        Get::new(name, self.blob.blocks().range(block))
    }

    /// Answers a request for these blocks, one after another, and passes each on as it arrives.
    pub async fn fetch_and_send_each(
        &self,
        wanted: &[Block],
        stream: &mut Stream,
    ) -> io::Result<()> {
        self.require_blocks(wanted)?;
        if wanted.iter().any(|&block| !self.blob.has(block)) {
            self.want_early(wanted.iter().copied());
        }
        self.send_each(wanted, stream, |block| self.read_first(block)).await
    }

    /// As [`fetch_and_send_each`](Self::fetch_and_send_each), but a block that is not here comes from
    /// `make`, and is not kept. It needs no room in a window, so it can answer a peer for whom all this
    /// download's requests are waiting.
    pub async fn make_and_send_each<F: Future<Output = Bytes>>(
        &self,
        wanted: &[Block],
        stream: &mut Stream,
        make: impl Fn(Block) -> F,
    ) -> io::Result<()> {
        self.require_blocks(wanted)?;
        let make = &make;
        let obtain = |block| async move {
            match self.blob.read(block).await {
                Ok(bytes) => bytes,
                Err(_) => make(block).await,
            }
        };
        self.send_each(wanted, stream, obtain).await
    }

    fn require_blocks(&self, wanted: &[Block]) -> io::Result<()> {
        let are_known = wanted.iter().all(|&block| block < self.blob.blocks().count());
        are_known.then_some(()).ok_or(io::ErrorKind::InvalidInput.into())
    }

    async fn send_each<F: Future<Output = Bytes>>(
        &self,
        wanted: &[Block],
        stream: &mut Stream,
        obtain: impl Fn(Block) -> F,
    ) -> io::Result<()> {
        let blocks = self.blob.blocks();
        let ranges = wanted.iter().map(|&block| blocks.range(block));
        get::accept(stream, ranges.map(|range| range.end - range.start).sum(), None).await?;
        self.until_closed(async {
            for &block in wanted {
                let bytes = tokio::time::timeout(PATIENCE, obtain(block)).await?;
                get::send_step(stream, &bytes).await?;
            }
            Ok(())
        })
        .await
    }

    /// Stores a block that has come from a provider, or else by some other way.
    pub async fn keep(&self, from: Option<Provider>, block: Block, bytes: Bytes) -> io::Result<()> {
        self.blob.write(block, bytes).await?;
        self.tell(|fetcher, now| {
            fetcher.arrived(now, from, block);
            // A reader may have found it damaged already, and be waiting for it again.
            if !self.blob.has(block) {
                fetcher.lose(block);
                fetcher.want_first(now, block);
            }
        });
        Ok(())
    }

    /// Fetches whatever is wanted, now or later. It may be dropped, and run again.
    pub async fn run(&self, providers: &impl Providers) -> Stop {
        let (mut requests, mut handles) = (FuturesUnordered::new(), HashMap::new());
        self.tell(|fetcher, _| fetcher.set_providers(&BTreeMap::new()));
        let mut next_listing = Time::default();
        loop {
            let (effects, is_idle) = {
                let (mut fetcher, now) = (self.fetcher.lock().unwrap(), self.now());
                if now >= next_listing || requests.is_empty() {
                    let listed = providers.list(now, &fetcher);
                    fetcher.set_providers(&listed);
                    next_listing = now + TICK;
                }
                fetcher.advance(now);
                (Vec::from_iter(std::iter::from_fn(|| fetcher.poll())), fetcher.is_idle())
            };
            for effect in effects {
                match effect {
                    Effect::Request(provider, block) => {
                        let (request, handle) = abortable(self.fetch(providers, provider, block));
                        requests.push(request.map(move |outcome| (provider, block, outcome)));
                        handles.insert((provider, block), handle);
                    }
                    Effect::Cancel(provider, block) => {
                        handles.remove(&(provider, block)).inspect(|handle| handle.abort());
                    }
                }
            }
            tokio::select! {
                Some((provider, block, outcome)) = requests.next() => match outcome {
                    Ok(Ok(())) => drop(handles.remove(&(provider, block))),
                    Ok(Err(stop)) => return stop,
                    Err(_cancelled) => {}
                },
                () = self.news.notified() => {}
                () = sleep(TICK), if !is_idle => {}
            }
        }
    }

    async fn fetch(
        &self,
        providers: &impl Providers,
        provider: Provider,
        block: Block,
    ) -> Result<(), Stop> {
        match providers.get(provider, block).await {
            Ok(bytes) => self.keep(Some(provider), block, bytes).await.map_err(Stop::Disk),
            Err(SourceFault::Fatal(why)) if provider.holder == Holder::Source => {
                Err(Stop::Fatal(why))
            }
            Err(fault) => {
                tracing::debug!(job = %self.job, ?provider, block, ?fault, "a block has not come");
                self.tell(|fetcher, now| fetcher.failed(now, provider, block));
                Ok(())
            }
        }
    }

    /// Tells of each block at least `delay` after it has arrived, until it has told of all.
    pub async fn announce(
        &self,
        stream: &mut (impl AsyncWrite + Unpin),
        delay: Duration,
    ) -> io::Result<()> {
        let mut known = 0;
        self.until_closed(async {
            loop {
                if self.directions.lock().unwrap().is_source {
                    self.blob.whole().await;
                }
                // In this order, so that no block can arrive unannounced between the two.
                let is_last = self.blob.is_whole();
                let arrivals = self.blob.arrivals(known);
                known += arrivals.len();
                if !delay.is_zero() {
                    sleep(delay).await;
                }
                wire::write(stream, &arrivals).await?;
                if is_last {
                    return stream.shutdown().await;
                }
                sleep(ANNOUNCEMENT_INTERVAL).await;
                self.blob.grown(known).await;
            }
        })
        .await
    }

    /// Hears a holder's announcements, until it has told of every block.
    pub async fn follow(
        &self,
        stream: &mut (impl AsyncRead + Unpin),
        holder: Holder,
    ) -> io::Result<()> {
        self.until_closed(async {
            let first: Vec<Block> = wire::read(stream).await?;
            let mut is_whole = self.tell(|fetcher, _| {
                fetcher.forget(holder);
                fetcher.announced(holder, first)
            });
            while !is_whole {
                let more: Vec<Block> = wire::read(stream).await?;
                is_whole = self.tell(|fetcher, _| fetcher.announced(holder, more));
            }
            Ok(())
        })
        .await
    }

    async fn until_closed(&self, work: impl Future<Output = io::Result<()>>) -> io::Result<()> {
        let outcome = self.closed.run_until_cancelled(work).await;
        outcome.unwrap_or_else(|| Err(io::Error::other("the copy has been given up")))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use gridspan_blob::Store;
    use gridspan_model::blocks::Blocks;

    use super::*;

    #[tokio::test]
    async fn the_fetching_task_is_woken_only_once_it_can_see_the_change() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::new(folder.path(), 1 << 20, 1 << 20).unwrap();
        let blob = store.create_at(folder.path().join("model"), Blocks::of(1)).await.unwrap();
        let download = Download::new(JobId(1), FileId(0), blob);
        let is_woken = || download.news.notified().now_or_never().is_some();
        download.tell(|_, _| assert!(!is_woken()));
        assert!(is_woken());
    }
}
