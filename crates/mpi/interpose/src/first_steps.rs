//! Tells a rank that has nothing to write at its first steps from one that reads its restart file.
//!
//! Both open the file for writing and leave it as it was. But the idle rank has read the file before,
//! and this time reads nothing.

use std::{
    fs::File,
    io::Read,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use crate::checkpoint::{collective_calls, uncounted};

static HAS_READ: AtomicBool = AtomicBool::new(false);
static CALLS_AT_READ: AtomicU64 = AtomicU64::new(0);
static HAS_ONLY_READ: AtomicBool = AtomicBool::new(false);
static HAS_WRITTEN: AtomicBool = AtomicBool::new(false);

/// How many calls to read a thread had made at some moment.
#[derive(Clone, Copy, PartialEq)]
pub struct Reads {
    thread: libc::pid_t,
    calls: u64,
}

impl Reads {
    /// `None` once the first steps are over, or if Linux does not count. It makes one such call itself.
    pub fn now() -> Option<Self> {
        if HAS_WRITTEN.load(Relaxed) {
            return None;
        }
        let mut text = [0; 512];
        let bytes = uncounted(|| File::open("/proc/thread-self/io")?.read(&mut text)).ok()?;
        let mut lines = str::from_utf8(&text[..bytes]).ok()?.lines();
        let calls = lines.find_map(|line| line.strip_prefix("syscr: "))?.parse().ok()?;
        // SAFETY: the call takes no arguments.
        Some(Self { thread: unsafe { libc::syscall(libc::SYS_gettid) } as libc::pid_t, calls })
    }

    /// Whether this is the same thread, and it has read nothing since.
    pub fn are_all(self) -> bool {
        Self::now() == Some(Self { calls: self.calls + 1, ..self })
    }
}

/// Whether it still matters that a matching file is opened for reading.
pub fn awaits_read() -> bool {
    !HAS_READ.load(Relaxed) && !HAS_WRITTEN.load(Relaxed)
}

pub fn note_read() {
    HAS_READ.store(true, Relaxed);
    CALLS_AT_READ.store(collective_calls(), Relaxed);
}

/// Whether all ranks have made a collective call since this one read its file, as most steps do.
pub fn has_met_since_read() -> bool {
    collective_calls() > CALLS_AT_READ.load(Relaxed)
}

/// The first reading is through a descriptor that cannot write, and so is no look.
pub fn note_read_only() {
    note_read();
    HAS_ONLY_READ.store(true, Relaxed);
}

/// Whether this is the first look after such a reading, and before any write.
pub fn reads_again() -> bool {
    HAS_ONLY_READ.swap(false, Relaxed) && !HAS_WRITTEN.load(Relaxed)
}

pub fn note_write() {
    HAS_WRITTEN.store(true, Relaxed);
}

/// Whether a look was a step with nothing to write.
pub fn was_idle(has_read_nothing: bool) -> bool {
    has_read_nothing && HAS_READ.load(Relaxed)
}
