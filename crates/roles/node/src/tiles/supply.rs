//! Brings one cropped file's tiles to this host, and passes them on to the hosts below it.
//!
//! The host's keeper does both, for all its nodes. Another node fetches tiles only if the keeper fails
//! it. [`gridspan_fetch::trees`] says which host asks which.

use std::{
    collections::{HashMap, VecDeque},
    io,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use gridspan_daemon::{backoff::Backoff, get};
use gridspan_fetch::{
    providers::STARVED,
    trees::{STRIPES, stripe_of},
};
use gridspan_io::{
    tasks::SMALL_BYTES,
    transfer::{INTRA_SITE_STALL, TransferError},
};
use gridspan_model::{FileId, JobId, Priority, Rate, blocks::Block};
use gridspan_protocol::{
    call::{Call, Machine},
    get::{BlobName, Get},
    message::ChunkFault,
    tiles::TileList,
};
use gridspan_transport::Stream;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use super::{
    sources::{Source, Sources},
    store::TileStore,
};
use crate::{Context, compute::own_fault};

/// Keeps a request small, and lets a tile that is wanted later follow soon.
const TILES_A_REQUEST: usize = 256;

/// A host that gives one stripe more slowly than this is passed over.
const LEAST_RATE: Rate = Rate { bytes_per_second: 1e6 };

/// A host waits this much longer for its parent than the parent waits for its own. So only the
/// children of a host that has stopped look further up, and not all who are below it.
const PATIENCE_A_LEVEL: Duration = Duration::from_millis(500);

/// A chunk gives its slot up once no tile has come for this long. It is then fetched again, which would only
/// add to the load of a gateway that is merely slow.
const LONGEST_SILENCE: Duration = Duration::from_secs(30);

/// The pause before a disk that has refused a tile is tried again.
const DISK_RETRY: Duration = Duration::from_secs(1);

/// A node's part in one cropped file of one job.
pub struct Supply {
    job: JobId,
    pub file: FileId,
    tile_count: usize,
    store: Arc<TileStore>,
    sources: Arc<Sources>,
    state: Mutex<State>,
    /// Cancelled when the job ends here.
    closed: CancellationToken,
}

#[derive(Default)]
struct State {
    /// The tiles that are on their way. Each token is cancelled when its tile has been stored.
    awaited: HashMap<Block, CancellationToken>,
    /// The same by stripe, in the order of need. A task runs for each stripe that has any.
    queues: [VecDeque<Block>; STRIPES],
    stored_count: u64,
    /// Why the disk last refused a tile.
    trouble: Option<String>,
}

impl Supply {
    pub fn new(
        (job, file): (JobId, FileId),
        tile_count: usize,
        store: TileStore,
        sources: Arc<Sources>,
        closed: CancellationToken,
    ) -> Arc<Self> {
        let store = Arc::new(store);
        Arc::new(Self { job, file, tile_count, store, sources, state: Mutex::default(), closed })
    }

    /// Returns once the host has had all these tiles. Fails if none arrives for a while.
    pub async fn obtain(
        self: &Arc<Self>,
        context: &Arc<Context>,
        tiles: Vec<Block>,
    ) -> Result<(), ChunkFault> {
        let mut lacking = self.store.lacking(tiles);
        if !lacking.is_empty()
            && let Some(keeper) = self.sources.keeper(context).await
        {
            lacking = self.leave_to_keeper(context, keeper, lacking).await;
        }
        let mut progressed = Instant::now();
        let mut stored_count = self.state.lock().unwrap().stored_count;
        for arrival in self.want(context, &lacking) {
            while timeout(INTRA_SITE_STALL, arrival.cancelled()).await.is_err() {
                let mut state = self.state.lock().unwrap();
                if std::mem::replace(&mut stored_count, state.stored_count) != state.stored_count {
                    progressed = Instant::now();
                } else if let Some(trouble) = state.trouble.take() {
                    return Err(own_fault(trouble));
                } else if progressed.elapsed() >= LONGEST_SILENCE {
                    return Err(ChunkFault::Input);
                }
            }
        }
        Ok(())
    }

    /// Returns the tiles that this node has to fetch after all.
    async fn leave_to_keeper(
        &self,
        context: &Context,
        keeper: SocketAddr,
        mut lacking: Vec<Block>,
    ) -> Vec<Block> {
        let keeper = Machine::Node(keeper);
        let mut progressed = Instant::now();
        while !lacking.is_empty() {
            let asked = Vec::from_iter(lacking.iter().copied().take(TILES_A_REQUEST * STRIPES));
            let call = Call::HoldTiles(self.list(asked));
            let answer = context.connections.ask::<bool>(keeper, &call).await;
            let before = lacking.len();
            lacking = self.store.lacking(lacking);
            if lacking.len() < before {
                progressed = Instant::now();
            } else if !matches!(answer, Ok(false)) || progressed.elapsed() > 2 * INTRA_SITE_STALL {
                self.sources.note_failure(keeper);
                break;
            }
        }
        lacking
    }

    /// One tile, which is fetched again if it has been evicted or damaged. It blocks.
    pub fn read(self: &Arc<Self>, context: &Arc<Context>, tile: Block) -> io::Result<Vec<u8>> {
        loop {
            if let Some(bytes) = self.store.read(tile)? {
                return Ok(bytes);
            }
            let obtaining = self.closed.run_until_cancelled(self.obtain(context, vec![tile]));
            context.work.block_on(obtaining).and_then(Result::ok).ok_or(io::ErrorKind::NotFound)?;
        }
    }

    /// Answers [`Call::HoldTiles`].
    pub async fn hold(
        self: &Arc<Self>,
        context: &Arc<Context>,
        tiles: &[Block],
    ) -> io::Result<bool> {
        let arrivals = self.want(context, &self.lacking_for_peer(tiles)?);
        let all = async {
            for arrival in arrivals {
                arrival.cancelled().await;
            }
        };
        Ok(timeout(STARVED, all).await.is_ok())
    }

    /// Answers a request for tiles. It is accepted at once, which tells a host that is waiting for its
    /// own parent from one that has stopped.
    pub async fn send(
        self: &Arc<Self>,
        context: &Arc<Context>,
        tiles: &[Block],
        stream: &mut Stream,
    ) -> io::Result<()> {
        self.want(context, &self.lacking_for_peer(tiles)?);
        get::accept(stream, self.bytes_of(tiles.len()), None).await?;
        for &tile in tiles {
            let reading = async {
                loop {
                    if let Some(bytes) =
                        self.on_disk(context, move |store| store.read(tile)).await?
                    {
                        return io::Result::Ok(bytes);
                    }
                    for arrival in self.want(context, &self.store.lacking([tile])) {
                        arrival.cancelled().await;
                    }
                }
            };
            get::send_step(stream, &timeout(INTRA_SITE_STALL, reading).await??).await?;
        }
        Ok(())
    }

    fn lacking_for_peer(&self, tiles: &[Block]) -> io::Result<Vec<Block>> {
        match tiles.iter().all(|&tile| tile < self.tile_count) {
            true => Ok(self.store.lacking(tiles.iter().copied())),
            false => Err(io::ErrorKind::InvalidInput.into()),
        }
    }

    /// Has this node fetch the tiles, whether or not anybody waits. Returns their arrivals.
    fn want(self: &Arc<Self>, context: &Arc<Context>, tiles: &[Block]) -> Vec<CancellationToken> {
        let State { awaited, queues, .. } = &mut *self.state.lock().unwrap();
        let mut enqueue = |tile| {
            let stripe = stripe_of(tile);
            if queues[stripe].is_empty() {
                let fetching = self.clone().drain(context.clone(), stripe);
                context.work.spawn(self.closed.clone().run_until_cancelled_owned(fetching));
            }
            queues[stripe].push_back(tile);
            CancellationToken::new()
        };
        tiles
            .iter()
            .map(|&tile| awaited.entry(tile).or_insert_with(|| enqueue(tile)).clone())
            .collect()
    }

    /// Fetches one stripe's queue, one request at a time, until it is empty.
    async fn drain(self: Arc<Self>, context: Arc<Context>, stripe: usize) {
        let mut backoff = Backoff::default();
        loop {
            let Some(source) = self.sources.of_stripe(&context, stripe).await else {
                backoff.pause().await;
                continue;
            };
            match self.fetch(&context, stripe, source).await {
                Ok(Queue::Empty) => return,
                Ok(Queue::Waiting) => backoff = Backoff::default(),
                Err(TransferError::Source(error)) => {
                    tracing::info!(job = %self.job, ?source, %error, "tiles have not come");
                    self.sources.note_failure(source.machine);
                    if matches!(source.machine, Machine::Gateway(_)) {
                        backoff.pause().await;
                    }
                }
                Err(TransferError::Sink(error)) => {
                    let why = format!("cannot keep a cropped file's tiles: {error}");
                    self.state.lock().unwrap().trouble = Some(why);
                    sleep(DISK_RETRY).await;
                }
            }
        }
    }

    /// Asks the source for the front of the stripe's queue, and stores each tile as it comes.
    async fn fetch(
        &self,
        context: &Context,
        stripe: usize,
        source: Source,
    ) -> Result<Queue, TransferError> {
        let tiles = {
            let queue = &self.state.lock().unwrap().queues[stripe];
            Vec::from_iter(queue.iter().copied().take(TILES_A_REQUEST))
        };
        let get =
            Get::new(BlobName::Tiles(self.list(tiles.clone())), 0..self.bytes_of(tiles.len()));
        let asking = context.connections.get(source.machine, Priority::Urgent, get);
        // Nobody is above the gateways, so they are held only to the limits of any transfer.
        let answer = match source.machine {
            Machine::Node(_) => timeout(STARVED, asking).await.map_err(of_source)?,
            Machine::Gateway(_) => asking.await,
        };
        let mut answer = answer.map_err(of_source)?;
        let mut due = Instant::now() + STARVED + PATIENCE_A_LEVEL * source.depth;
        let mut queue = Queue::Waiting;
        for tile in tiles {
            due += LEAST_RATE.time_for(self.bytes_of(1));
            let taking = answer.take(self.bytes_of(1));
            let bytes = match source.machine {
                Machine::Node(_) => timeout_at(due, taking).await.map_err(of_source)?,
                Machine::Gateway(_) => taking.await,
            };
            let bytes = bytes.map_err(of_source)?;
            let writing = self.on_disk(context, move |store| store.write(tile, &bytes));
            writing.await.map_err(TransferError::Sink)?;
            queue = self.note_arrival(stripe, tile);
        }
        Ok(queue)
    }

    fn note_arrival(&self, stripe: usize, tile: Block) -> Queue {
        let mut state = self.state.lock().unwrap();
        assert_eq!(state.queues[stripe].pop_front(), Some(tile), "one task fetches a stripe");
        state.awaited.remove(&tile).expect("a queued tile is awaited").cancel();
        state.stored_count += 1;
        if state.queues[stripe].is_empty() { Queue::Empty } else { Queue::Waiting }
    }

    /// Work on a large tile goes to the store's threads: those for blocking work may all be cutting
    /// boxes that wait for it.
    async fn on_disk<T: Send + 'static>(
        &self,
        context: &Context,
        work: impl FnOnce(&TileStore) -> T + Send + 'static,
    ) -> T {
        if self.bytes_of(1) <= SMALL_BYTES {
            return work(&self.store);
        }
        let store = self.store.clone();
        context.store.io(move || work(&store)).await
    }

    fn list(&self, tiles: Vec<Block>) -> TileList {
        TileList { job: self.job, file: self.file, tiles }
    }

    fn bytes_of(&self, tile_count: usize) -> u64 {
        tile_count as u64 * self.store.tile_bytes as u64
    }
}

/// What a stripe's queue was when its latest tile left it. Whoever then adds to an empty one starts a new
/// task.
enum Queue {
    Empty,
    Waiting,
}

fn of_source(error: impl Into<io::Error>) -> TransferError {
    TransferError::Source(error.into())
}
