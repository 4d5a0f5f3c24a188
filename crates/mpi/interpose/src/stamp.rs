//! Tells whether a file has been written between two moments.

use std::{
    ffi::CString,
    mem::MaybeUninit,
    os::unix::ffi::OsStrExt,
    path::Path,
    thread,
    time::{Duration, UNIX_EPOCH},
};

/// A file that is written again within one tick of Linux's clock keeps its time.
const TICK: Duration = Duration::from_millis(20);

/// The same, on a file system that keeps whole seconds.
const COARSE_TICK: Duration = Duration::from_millis(1020);

/// Differs once the file has been written.
#[derive(Clone, Copy, PartialEq)]
pub struct Stamp {
    inode: u64,
    pub bytes: u64,
    modified: Duration,
}

impl Stamp {
    /// Asks the file system itself, and not Linux's cache of it.
    pub fn of(path: &Path) -> Option<Self> {
        let name = CString::new(path.as_os_str().as_bytes()).ok()?;
        let mut found = MaybeUninit::<libc::statx>::uninit();
        let (fresh, wanted) = (libc::AT_STATX_FORCE_SYNC, libc::STATX_BASIC_STATS);
        // SAFETY: the name is a C string, and the call fills `found` if it succeeds.
        let found = unsafe {
            (libc::statx(libc::AT_FDCWD, name.as_ptr(), fresh, wanted, found.as_mut_ptr()) == 0)
                .then(|| found.assume_init())
        }?;
        let modified = Duration::new(found.stx_mtime.tv_sec.max(0) as u64, found.stx_mtime.tv_nsec);
        Some(Self { inode: found.stx_ino, bytes: found.stx_size, modified })
    }

    /// Returns once any further write is sure to change the stamp.
    pub fn settled(path: &Path) -> Option<Self> {
        let stamp = Self::of(path)?;
        let tick = if stamp.modified.subsec_nanos() == 0 { COARSE_TICK } else { TICK };
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        thread::sleep(tick.saturating_sub(now.abs_diff(stamp.modified)));
        Some(stamp)
    }
}
