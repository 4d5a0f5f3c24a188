//! Cropped files. A site fetches a chunk's tiles along with the chunk, and no others.
//!
//! The site that has the file reads it as it does any other, so that its digest is known and all
//! tiles are of one version. It cuts each tile from that copy when the tile is first asked for.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream};
use gridspan_fetch::{Expectation, Fetcher, Holder, Provider};
use gridspan_model::{
    Chunk, FileId, Time,
    blocks::{Block, Blocks},
    job::{Boxes, Crop, Row, Tiling},
};
use gridspan_protocol::cache::Terms;
use gridspan_scheduler::gateway::SourceFault;

use super::{
    Context, GatewayJob,
    source::{self, CONCURRENT_READS},
};
use crate::download::{Download, Providers};

/// A block of the array is read whole, and holds rows of many tiles. So tiles are cut in groups of
/// this size, for which each block is read once.
const GROUP_BYTES: u64 = 16 << 20;

/// A cropped file as the user has it, row by row. Only its source gives its blocks.
pub struct Array<'a> {
    pub context: &'a Context,
    pub job: &'a GatewayJob,
    pub tiling: &'a Tiling,
    pub download: Arc<Download>,
    pub terms: OnceLock<Terms>,
    /// Held while a group of tiles is cut, which bounds the memory.
    pub cutting: tokio::sync::Mutex<()>,
}

impl Array<'_> {
    pub fn blocks(tiling: &Tiling) -> Blocks {
        Blocks::new(tiling.bytes(), tiling.tile_bytes())
    }

    /// Cuts a tile. The others of its group are put straight among the `tiles`.
    pub async fn tile(&self, tile: Block, tiles: &Download) -> Bytes {
        let group = self.tiling.group_of(tile as u64, GROUP_BYTES / self.tiling.tile_bytes());
        if group.end - group.start == 1 {
            return self.cut(&[tile]).await.remove(0).into();
        }
        let _alone = self.cutting.lock().await;
        if let Ok(bytes) = tiles.blob.read(tile).await {
            return bytes;
        }
        let others = group.map(|it| it as Block).filter(|&it| it != tile && !tiles.blob.has(it));
        let wanted = Vec::from_iter(others.chain([tile]));
        let mut cut = self.cut(&wanted).await;
        let own = cut.pop().expect("it is the last");
        // One that the disk refuses is cut again when it is asked for, and the refusal is then reported.
        let keeping = wanted.iter().zip(cut).map(|(&it, bytes)| tiles.keep(None, it, bytes.into()));
        join_all(keeping).await;
        own.into()
    }

    async fn cut(&self, tiles: &[Block]) -> Vec<Vec<u8>> {
        let (tiling, blocks) = (self.tiling, self.download.blob.blocks());
        let mut rows_by_block = BTreeMap::<Block, Vec<(usize, Row)>>::new();
        for (place, &tile) in tiles.iter().enumerate() {
            for row in tiling.rows_of(tile as u64) {
                let covering = blocks.covering(&(row.from..row.from + row.bytes));
                for block in covering.expect("a tile's rows are in its array") {
                    rows_by_block.entry(block).or_default().push((place, row));
                }
            }
        }
        let mut cut = vec![vec![0; tiling.tile_bytes() as usize]; tiles.len()];
        let read =
            |(block, rows)| async move { (block, rows, self.download.read_first(block).await) };
        let mut reads = stream::iter(rows_by_block).map(read).buffer_unordered(CONCURRENT_READS);
        while let Some((block, rows, held)) = reads.next().await {
            let start = blocks.range(block).start;
            for (place, row) in rows {
                let part =
                    row.from.max(start)..(row.from + row.bytes).min(start + held.len() as u64);
                let from = &held[(part.start - start) as usize..(part.end - start) as usize];
                cut[place][(row.to + part.start - row.from) as usize..][..from.len()]
                    .copy_from_slice(from);
            }
        }
        cut
    }
}

impl Providers for Array<'_> {
    fn list(&self, _: Time, _: &Fetcher) -> BTreeMap<Provider, Expectation> {
        BTreeMap::from([(Holder::Source.into(), Expectation::SOURCE)])
    }

    async fn get(&self, _: Provider, block: Block) -> Result<Bytes, SourceFault> {
        let range = self.download.blob.blocks().range(block);
        source::get(self.context, self.job, self.download.file, range, &self.terms).await
    }
}

/// Returns once this gateway has all the tiles that the chunk reads.
pub async fn fetch_tiles(job: &GatewayJob, chunk: Chunk) -> Result<(), SourceFault> {
    if job.work.crops.is_empty() {
        return Ok(());
    }
    let all = job.boxes.get_or_try_init(|| read_boxes(job)).await?;
    let mut wanted = Vec::new();
    for (crop, boxes) in job.work.crops.iter().zip(all) {
        let tiles = copy_of(job, &crop.name).await;
        let region = boxes.of(job.work.survey.number_of(chunk));
        let lacking =
            Vec::from_iter(crop.tiling.blocks_of(region).filter(|&it| !tiles.blob.has(it)));
        tiles.want(lacking.iter().copied());
        wanted.push((tiles, lacking));
    }
    for (tiles, lacking) in wanted {
        for tile in lacking {
            tiles.blob.arrival(tile).await;
        }
    }
    Ok(())
}

async fn read_boxes(job: &GatewayJob) -> Result<Vec<Boxes>, SourceFault> {
    // A new leader would otherwise not fetch files that the site's hosts have already.
    job.wants_files.cancel();
    let mut all = Vec::new();
    for crop in &job.work.crops {
        let (list, mut text) = (copy_of(job, &Crop::boxes_file(&crop.name)).await, Vec::new());
        for block in list.blob.blocks().all() {
            text.extend(list.read(block).await);
        }
        let boxes = Boxes::parse(&text, &crop.tiling.shape, job.work.survey.input_chunks());
        all.push(boxes.map_err(|why| SourceFault::Fatal(format!("--crop {}: {why}", crop.name)))?);
    }
    Ok(all)
}

async fn copy_of(job: &GatewayJob, name: &str) -> Arc<Download> {
    let file: FileId = job.work.file_named(name).expect("the scheduler has checked the job");
    let mut files = job.files.subscribe();
    let is_open = |copy: &super::SharedFile| !copy.download.closed.is_cancelled();
    let found = files.wait_for(|files| files.get(&file).is_some_and(is_open)).await;
    found.expect("the job outlives this")[&file].download.clone()
}
