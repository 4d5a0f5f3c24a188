//! A cropped file at its origin, where all the gateways read it and cut its tiles.
//!
//! The file is dealt to the gateways in **bands**: stretches of it that hold whole tiles. A gateway keeps
//! a copy of its bands, so that all tiles are of one version, and cuts a tile when it is asked for.
//! The dealing only spreads the work: any of them reads any band if it has to.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use gridspan_blob::Blob;
use gridspan_fetch::{Expectation, Fetcher, Holder, Provider};
use gridspan_model::{
    Digest, FileId, JobId, Peer, Priority, Site, Time,
    blocks::{Block, Blocks},
    job::{Origin, Tiling},
};
use gridspan_protocol::{
    call::Machine,
    get::{BlobName, Get},
    tiles::{ArraySource, TileList},
};
use gridspan_site::gateway::SourceFault;
use gridspan_store::download::{Download, Providers};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::{Context, providers::source_of, source, source::Source};

/// A block is read whole for each tile that has a row in it, so they are as small as a fetcher allows.
const ARRAY_BLOCKS: u64 = 16_384;
const LEAST_BLOCK_BYTES: u64 = 64 << 10;

/// Each block costs three round trips in its site. Long rows, of which a block holds few, can afford
/// larger ones, as long as there are enough to deal to the gateways.
const ROWS_A_BLOCK: u64 = 4;
const ENOUGH_BLOCKS: u64 = 1024;

/// So many blocks may be on their way from the file, if they are no larger than this together.
const WINDOW: (u64, u64) = (64, 16 << 20);

/// A block that lies in two bands is read by two gateways.
const LEAST_BLOCKS_A_BAND: u64 = 16;

/// A gateway that is in service and yet gives nothing for this long is passed over. One that has
/// stopped loses its rail sooner, and the first tile of a large array may take seconds.
const PATIENCE: Duration = Duration::from_secs(10);
const PASSED_OVER_FOR: Duration = Duration::from_secs(30);

/// Which of the origin's gateways to ask for each tile.
pub struct Bands {
    origin: Site,
    tiling: Tiling,
    band_bytes: u64,
    failed_at: Mutex<BTreeMap<Peer, Instant>>,
}

/// One gateway's copy of a cropped file as the user has it, row by row.
pub struct Array {
    context: Arc<Context>,
    leader: Peer,
    source: ArraySource,
    pub bands: Bands,
    pub download: Arc<Download>,
    is_to_be_read: CancellationToken,
}

impl Bands {
    fn new(origin: Site, tiling: Tiling) -> Self {
        let whole = Vec::from_iter(tiling.shape.iter().map(|&side| 0..side));
        let slab_bytes = tiling.bytes_of(&tiling.slabs(&whole)[0]);
        let least_bytes = LEAST_BLOCKS_A_BAND * Array::blocks(&tiling).block_bytes();
        let band_bytes = least_bytes.next_multiple_of(slab_bytes);
        Self { origin, tiling, band_bytes, failed_at: Mutex::default() }
    }

    /// The gateway whose band has the tile, unless that has lately failed the download of the `tiles`.
    pub fn cutter(&self, context: &Context, tiles: &Download, tile: Block) -> Option<Peer> {
        let first_row = self.tiling.rows_of(tile as u64).next()?;
        let gateway = self.gateway_at(context, first_row.from)?;
        if tiles.starved_for() >= PATIENCE {
            self.note_failure(gateway);
        }
        let failed_at = self.failed_at.lock().unwrap();
        failed_at
            .get(&gateway)
            .is_none_or(|when| when.elapsed() > PASSED_OVER_FOR)
            .then_some(gateway)
    }

    pub fn note_failure(&self, gateway: Peer) {
        self.failed_at.lock().unwrap().insert(gateway, Instant::now());
    }

    fn gateway_at(&self, context: &Context, offset: u64) -> Option<Peer> {
        let band = (offset / self.band_bytes) as usize;
        context.fabric.network().rails.get(&self.origin)?.gateway(band)
    }
}

impl Array {
    /// The size of a block is a power of two, so that the blocks' hashes make the file's digest.
    pub fn blocks(tiling: &Tiling) -> Blocks {
        let row_bytes = tiling.rows_of(0).next().map_or(0, |row| row.bytes.min(LEAST_BLOCK_BYTES));
        let least_bytes =
            (ROWS_A_BLOCK * row_bytes).min(tiling.bytes() / ENOUGH_BLOCKS).max(LEAST_BLOCK_BYTES);
        let block_bytes = tiling.bytes().div_ceil(ARRAY_BLOCKS).max(least_bytes);
        Blocks::new(tiling.bytes(), block_bytes.next_power_of_two())
    }

    pub fn new(
        context: &Arc<Context>,
        (leader, job, file): (Peer, JobId, FileId),
        source: ArraySource,
        blob: Arc<Blob>,
    ) -> Arc<Self> {
        let download = Download::new(job, file, blob);
        download.assume_whole(Holder::Source);
        let bands = Bands::new(source.site, source.tiling.clone());
        let is_to_be_read = CancellationToken::new();
        Arc::new(Self { context: context.clone(), leader, source, bands, download, is_to_be_read })
    }

    /// One of the `tiles`, from the gateway whose band it is in, or else cut here.
    pub async fn tile(&self, tiles: &Download, tile: Block) -> Bytes {
        let me = self.context.fabric.peer();
        let cutter = self.bands.cutter(&self.context, tiles, tile);
        if let Some(cutter) = cutter.filter(|&cutter| cutter.site == me.site && cutter != me) {
            match self.ask(cutter, vec![tile]).await {
                Ok(bytes) => return bytes,
                Err(_) => self.bands.note_failure(cutter),
            }
        }
        self.cut(tile).await
    }

    async fn ask(&self, gateway: Peer, tiles: Vec<Block>) -> Result<Bytes, SourceFault> {
        let range = 0..tiles.len() as u64 * self.source.tiling.tile_bytes();
        let list = TileList { job: self.download.job, file: self.download.file, tiles };
        let get = Get::new(BlobName::Tiles(list), range);
        self.context.connections.get_all(Machine::Gateway(gateway), Priority::Urgent, get).await
    }

    /// One tile, cut here whichever band it is in.
    pub async fn cut(&self, tile: Block) -> Bytes {
        let (tiling, blocks) = (&self.source.tiling, self.download.blob.blocks());
        let covering = |from: u64, bytes: u64| {
            blocks.covering(&(from..from + bytes)).expect("a tile's rows are in its array")
        };
        let rows = || tiling.rows_of(tile as u64);
        let needed = BTreeSet::from_iter(rows().flat_map(|row| covering(row.from, row.bytes)));
        self.download.want_early(needed);
        let mut bytes = vec![0; tiling.tile_bytes() as usize];
        let mut latest: Option<(Block, Bytes)> = None;
        for row in rows() {
            for block in covering(row.from, row.bytes) {
                let held = match latest.take().filter(|(number, _)| *number == block) {
                    Some((_, held)) => held,
                    None => self.download.read_first(block).await,
                };
                let start = blocks.range(block).start;
                let end = start + held.len() as u64;
                let part = row.from.max(start)..end.min(row.from + row.bytes);
                let from = &held[(part.start - start) as usize..(part.end - start) as usize];
                bytes[(row.to + part.start - row.from) as usize..][..from.len()]
                    .copy_from_slice(from);
                latest = Some((block, held));
            }
        }
        bytes.into()
    }

    fn expectation(&self) -> Expectation {
        let blocks = self.download.blob.blocks();
        let (usual, window) = (source_of(blocks), WINDOW.0.min(WINDOW.1 / blocks.block_bytes()));
        Expectation { most_requests: usual.most_requests.max(window as usize), ..usual }
    }

    /// Has this gateway read its bands, as [`Self::read_own_bands`] does.
    pub fn begin_reading(&self) {
        self.is_to_be_read.cancel();
    }

    /// Reads this gateway's bands in order once it has been told to, and then waits for ever.
    pub async fn read_own_bands(&self) {
        self.is_to_be_read.cancelled().await;
        let (me, blocks) = (self.context.fabric.peer(), self.download.blob.blocks());
        let is_own = |&block: &Block| {
            let gateway = self.bands.gateway_at(&self.context, blocks.range(block).start);
            gateway.is_none_or(|gateway| gateway == me)
        };
        self.read_ahead(&Vec::from_iter(blocks.all().filter(is_own))).await;
        std::future::pending().await
    }

    /// A few at a time, so that a block which a tile needs finds little under way before it.
    async fn read_ahead(&self, blocks: &[Block]) {
        let window = self.expectation().most_requests;
        for some in blocks.chunks(window / 2) {
            self.download.want(some.iter().copied());
            for &block in some {
                self.download.blob.first_arrival(block).await;
            }
        }
    }

    /// Has every gateway read its bands, and returns the file's digest. The leader reads what the others
    /// leave undone.
    pub async fn read_everywhere(&self, source: &Source) -> Digest {
        let exported = match self.source.origin {
            Origin::Exported(_) => source.digest_once_read(),
            // The replicas keep it, so it is read only as far as it is needed.
            Origin::Uploaded(blob) => return blob.digest,
        };
        self.begin_reading();
        let partners = self.context.partners().into_iter();
        let starting = join_all(partners.map(|partner| self.ask(partner, Vec::new())));
        let standing_in = async {
            let mut before = usize::MAX;
            loop {
                let unread = source.unread();
                if std::mem::replace(&mut before, unread.len()) == unread.len() {
                    self.read_ahead(&unread).await;
                }
                sleep(PATIENCE).await;
            }
        };
        tokio::select! {
            digest = exported => digest,
            (_, never) = futures::future::join(starting, standing_in) => never,
        }
    }
}

impl Providers for Array {
    fn list(&self, _: Time, _: &Fetcher) -> BTreeMap<Provider, Expectation> {
        BTreeMap::from([(Holder::Source.into(), self.expectation())])
    }

    async fn get(&self, _: Provider, block: Block) -> Result<Bytes, SourceFault> {
        let ArraySource { origin, access, .. } = &self.source;
        source::get_for(&self.context, self.leader, &self.download, (origin, access), block).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_array_with_long_rows_is_read_in_larger_blocks() {
        let block_bytes =
            |shape: &[u64]| Array::blocks(&Tiling::new(4, shape.into())).block_bytes();
        assert_eq!(block_bytes(&[100_000_000]), 256 << 10);
        assert_eq!(block_bytes(&[1_000_000]), 64 << 10);
        assert_eq!(block_bytes(&[500, 500, 400]), 64 << 10);
    }
}
