//! The room that a job's files take on a leader's disk.

use std::time::Duration;

use gridspan_blob::{Allotment, Blob};
use gridspan_catalog::files::WholeFiles;
use gridspan_io::tasks::SMALL_BYTES;
use gridspan_model::{FileId, job::Divisible};
use tokio::time::sleep;

use super::{Context, GatewayJob, origin};

/// Lets those who wait for the tiles that have just come take them.
const PAUSE_BEFORE_EVICTING: Duration = Duration::from_millis(100);

/// The room of the files that a site keeps whole. Those that begin here have their own, since a site
/// that computes nothing never fetches the others.
pub struct Allotments {
    own: Allotment,
    fetched: Allotment,
}

impl Allotments {
    pub fn new(context: &Context, work: &Divisible) -> Self {
        let WholeFiles { own_bytes, fetched_bytes } =
            WholeFiles::at(context.fabric.peer().site, work);
        let budget = &context.store.disk;
        Self { own: budget.allot(own_bytes), fetched: budget.allot(fetched_bytes) }
    }
}

fn begins_here(context: &Context, work: &Divisible, file: FileId) -> bool {
    origin(work, file) == context.fabric.peer().site
}

/// For a copy of the file as the user has it. Tiles are charged one by one.
pub fn allotment(context: &Context, job: &GatewayJob, file: FileId) -> Allotment {
    let named = job.work.file(file);
    match begins_here(context, &job.work, file) {
        _ if named.origin.bytes() <= SMALL_BYTES => context.store.disk.allot(0),
        true => job.allotments.own.clone(),
        false if job.work.crop_of(&named.name).is_some() => context.store.disk.allot(0),
        false => job.allotments.fetched.clone(),
    }
}

/// Returns whether the job had any. A tile is cut or fetched again whenever it is asked for.
pub async fn evict_tiles(job: &GatewayJob) -> bool {
    let mut has_evicted = false;
    for file in job.work.crops.iter().filter_map(|crop| job.work.file_named(&crop.name)) {
        let tiles = job.files.borrow().get(&file).map(|it| it.download.blob.clone());
        if let Some(tiles) = tiles {
            has_evicted |= evict_older_half(&tiles).await;
        }
    }
    has_evicted
}

/// Returns whether the copy had any blocks on the disk.
pub async fn evict_older_half(copy: &Blob) -> bool {
    sleep(PAUSE_BEFORE_EVICTING).await;
    copy.evict_older_half().await
}
