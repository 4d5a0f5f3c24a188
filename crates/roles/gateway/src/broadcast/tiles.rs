//! Cropped files. A site fetches a chunk's tiles along with the chunk, and no others.
//!
//! The site that has the file reads it as it does any other, so that its digest is known and all
//! tiles are of one version. It cuts each tile from that copy when the tile is first asked for.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use gridspan_fetch::{Expectation, Fetcher, Holder, Provider};
use gridspan_model::{
    Chunk, FileId, Time,
    blocks::{Block, Blocks},
    job::{Boxes, Crop, Tiling},
};
use gridspan_site::gateway::SourceFault;
use gridspan_store::download::{Download, Providers};

use super::{Context, GatewayJob, source};

/// A block is read whole for each tile that has a row in it, so they are as small as a fetcher allows.
const ARRAY_BLOCKS: u64 = 16_384;
const LEAST_BLOCK_BYTES: u64 = 64 << 10;

/// A cropped file as the user has it, row by row. Only its source gives its blocks.
pub struct Array<'a> {
    pub context: &'a Context,
    pub job: &'a GatewayJob,
    pub tiling: &'a Tiling,
    pub download: Arc<Download>,
    pub source: source::Source,
}

impl Array<'_> {
    pub fn blocks(tiling: &Tiling) -> Blocks {
        Blocks::new(tiling.bytes(), tiling.bytes().div_ceil(ARRAY_BLOCKS).max(LEAST_BLOCK_BYTES))
    }

    pub async fn tile(&self, tile: Block) -> Bytes {
        let (tiling, blocks) = (self.tiling, self.download.blob.blocks());
        let mut bytes = vec![0; tiling.tile_bytes() as usize];
        let mut latest: Option<(Block, Bytes)> = None;
        for row in tiling.rows_of(tile as u64) {
            let wanted = row.from..row.from + row.bytes;
            for block in blocks.covering(&wanted).expect("a tile's rows are in its array") {
                let held = match latest.take().filter(|(number, _)| *number == block) {
                    Some((_, held)) => held,
                    None => self.download.read_first(block).await,
                };
                let start = blocks.range(block).start;
                let part = wanted.start.max(start)..wanted.end.min(start + held.len() as u64);
                let from = &held[(part.start - start) as usize..(part.end - start) as usize];
                bytes[(row.to + part.start - row.from) as usize..][..from.len()]
                    .copy_from_slice(from);
                latest = Some((block, held));
            }
        }
        bytes.into()
    }
}

impl Providers for Array<'_> {
    fn list(&self, _: Time, _: &Fetcher) -> BTreeMap<Provider, Expectation> {
        BTreeMap::from([(Holder::Source.into(), Expectation::SOURCE)])
    }

    async fn get(&self, _: Provider, block: Block) -> Result<Bytes, SourceFault> {
        let range = self.download.blob.blocks().range(block);
        source::get(self.context, self.job, self.download.file, range, &self.source).await
    }
}

/// Returns once this gateway has had all the tiles that the chunk reads. If it is short of room it
/// may have evicted some, which a node's request then fetches again.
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
            tiles.blob.first_arrival(tile).await;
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
