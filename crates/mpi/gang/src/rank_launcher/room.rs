//! Notices that a node's disk has been full, also if it has room again when it is next needed.
//!
//! A write that fails for lack of room leaves a short file, and many programs do not check. Ranks
//! write `$GRIDSPAN_CHECKPOINT` and their copies of the folder straight to that disk, and Linux
//! tells nobody else of such a failure.

use std::{
    io,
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
pub struct RoomWatch(Arc<AtomicBool>);

impl RoomWatch {
    pub fn start(folder: &Path) -> io::Result<Self> {
        let has_been_full = Arc::new(AtomicBool::new(false));
        let watched = Arc::downgrade(&has_been_full);
        let folder = folder.to_owned();
        thread::Builder::new().name("room".into()).spawn(move || {
            while let Some(has_been_full) = watched.upgrade() {
                if is_disk_full(&folder) {
                    return has_been_full.store(true, Relaxed);
                }
                thread::sleep(LOOK_EVERY);
            }
        })?;
        Ok(Self(has_been_full))
    }

    pub fn has_been_full(&self) -> bool {
        self.0.load(Relaxed)
    }
}
