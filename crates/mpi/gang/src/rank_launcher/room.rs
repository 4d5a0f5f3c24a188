//! Notices that a node's disk has been full, also if it has room again when it is next needed.
//!
//! A write that fails for lack of room leaves a short file, and many programs do not check. Ranks
//! write `$GRIDSPAN_CHECKPOINT` and their copies of the folder straight to that disk, and Linux
//! tells nobody else of such a failure. So the ranks' library reports the failures that it sees, and
//! the node looks at the disk for the rest, such as a static program's.

use std::{
    io,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use gridspan_executor::is_disk_full;

/// A look takes a few microseconds. A disk that is full for less than this may go unnoticed.
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// Watches one disk until it is dropped.
pub struct RoomWatch {
    has_been_full: Arc<AtomicBool>,
    device: u64,
}

impl RoomWatch {
    pub fn start(folder: &Path) -> io::Result<Self> {
        let has_been_full = Arc::new(AtomicBool::new(false));
        let watched = Arc::downgrade(&has_been_full);
        let device = folder.metadata()?.dev();
        let folder = folder.to_owned();
        thread::Builder::new().name("room".into()).spawn(move || {
            while let Some(has_been_full) = watched.upgrade() {
                if is_disk_full(&folder) {
                    return has_been_full.store(true, Relaxed);
                }
                thread::sleep(LOOK_EVERY);
            }
        })?;
        Ok(Self { has_been_full, device })
    }

    pub fn note_failed_write(&self, device: u64) {
        self.has_been_full.fetch_or(device == self.device, Relaxed);
    }

    pub fn has_been_full(&self) -> bool {
        self.has_been_full.load(Relaxed)
    }
}
