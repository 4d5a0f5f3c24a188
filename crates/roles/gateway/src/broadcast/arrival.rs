//! What a site tells users while none of its hosts has a job's files.

use gridspan_blob::Blob;
use gridspan_model::transfer::Transfer;

use crate::job::GatewayJob;

/// A smaller file takes no time worth telling of.
const LEAST_TOLD_BYTES: u64 = 1 << 20;

/// The largest of the files that the site still lacks a part of, or else the largest of all.
pub fn awaited_file(job: &GatewayJob) -> Option<Transfer> {
    let files = job.files.borrow();
    let named = files.iter().map(|(&id, file)| (&job.work.file(id).name, &file.download.blob));
    // A site needs only some tiles of a cropped file, and no host waits for those.
    let whole = named.filter(|(name, blob)| {
        job.work.crop_of(name).is_none() && blob.blocks().bytes() >= LEAST_TOLD_BYTES
    });
    let (name, blob) =
        whole.max_by_key(|(name, blob)| (!blob.is_whole(), blob.blocks().bytes(), *name))?;
    let mut speedometer = job.speedometer.lock().unwrap();
    Some(speedometer.look(job.opened.elapsed(), name, bytes_here(blob), blob.blocks().bytes()))
}

fn bytes_here(blob: &Blob) -> u64 {
    let ranges = blob.arrivals(0).into_iter().map(|block| blob.blocks().range(block));
    ranges.map(|range| range.end - range.start).sum::<u64>().min(blob.blocks().bytes())
}
