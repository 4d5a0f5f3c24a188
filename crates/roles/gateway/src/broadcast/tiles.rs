//! Cropped files. A site fetches a chunk's tiles along with the chunk, and no others.

use std::sync::Arc;

use gridspan_model::{
    Chunk, FileId, Priority,
    job::{Boxes, Crop},
};
use gridspan_site::gateway::SourceFault;
use gridspan_store::download::Download;

use super::GatewayJob;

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
    let arriving = async {
        for (tiles, lacking) in &wanted {
            for &tile in lacking {
                tiles.blob.first_arrival(tile).await;
            }
        }
    };
    let hurrying = async {
        until_needed(job, chunk).await;
        wanted.iter().for_each(|(tiles, lacking)| tiles.want_early(lacking.iter().copied()));
        std::future::pending().await
    };
    tokio::select! {
        biased;
        () = arriving => Ok(()),
        never = hurrying => never,
    }
}

/// Returns once the chunk is no longer only being read ahead.
async fn until_needed(job: &GatewayJob, chunk: Chunk) {
    let priority = job.chunks.lock().unwrap().get(&chunk).map(|chunk| chunk.priority.subscribe());
    if let Some(mut priority) = priority {
        let _ = priority.wait_for(|&priority| priority != Priority::Background).await;
    }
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
