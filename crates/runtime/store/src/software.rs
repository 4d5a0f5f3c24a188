//! Which of a job's files is its software.

use gridspan_model::{
    Digest, FileId,
    job::{Divisible, Origin},
    software::{FILE_NAME, Software},
};

/// The job's file that a host needs only if it has not unpacked it yet.
pub fn archive_of(work: &Divisible) -> Option<(FileId, Digest)> {
    work.kernel.software.filter(|&kind| kind != Software::Image)?;
    let file = work.file_ids().find(|&file| work.file(file).name == FILE_NAME)?;
    match work.file(file).origin {
        Origin::Uploaded(blob) => Some((file, blob.digest)),
        Origin::Exported(_) => None,
    }
}
