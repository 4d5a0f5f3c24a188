//! The room that a job's files take on a site's leader.

use gridspan_model::{FileId, Site, job::Divisible};

/// A file of up to this size may lie in memory.
const SMALL_BYTES: u64 = 1 << 20;

/// Follows a gateway's name, and comes before a file's, while the file does not fit there.
pub const NO_ROOM: &str = "has no room for `";

pub fn origin(work: &Divisible, file: FileId) -> Site {
    work.origin_of(work.file(file))
}

/// The sizes of the files that a site keeps whole: those that begin there, and the others.
pub struct WholeFiles {
    pub own_bytes: u64,
    pub fetched_bytes: u64,
}

impl WholeFiles {
    pub fn are_large(work: &Divisible) -> bool {
        work.files.iter().any(|file| file.origin.bytes() > SMALL_BYTES)
    }

    pub fn at(site: Site, work: &Divisible) -> Self {
        let (mut own_bytes, mut fetched_bytes) = (0u64, 0u64);
        for (place, file) in work.files.iter().enumerate() {
            let sum = match origin(work, FileId(place)) == site {
                _ if file.origin.bytes() <= SMALL_BYTES => continue,
                true => &mut own_bytes,
                false if work.crop_of(&file.name).is_some() => continue,
                false => &mut fetched_bytes,
            };
            *sum = sum.saturating_add(file.origin.bytes());
        }
        Self { own_bytes, fetched_bytes }
    }

    pub fn bytes(&self) -> u64 {
        self.own_bytes.saturating_add(self.fetched_bytes)
    }
}
