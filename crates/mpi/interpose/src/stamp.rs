//! Tells whether a file has been written between two moments.

use std::{
    ffi::{CString, c_int},
    fs::File,
    hash::{DefaultHasher, Hasher},
    mem::{ManuallyDrop, MaybeUninit},
    os::{
        fd::FromRawFd,
        unix::{ffi::OsStrExt, fs::FileExt},
    },
    path::Path,
    thread,
    time::{Duration, UNIX_EPOCH},
};

/// A file that is written again within one tick of Linux's clock keeps its time.
const TICK: Duration = Duration::from_millis(20);

/// The same, on a file system that keeps whole seconds.
const COARSE_TICK: Duration = Duration::from_millis(1020);

/// tmpfs, ramfs and hugetlbfs, and overlayfs, which may lie on one of them.
const IN_MEMORY: [u32; 4] = [0x0102_1994, 0x8584_58f6, 0x9584_58f6, 0x794c_7630];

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

/// A digest of an open file, if it is in memory. A write through a mapping does not change the time
/// of such a file.
pub fn digest_if_times_miss_writes(descriptor: c_int) -> Option<u64> {
    let mut found = MaybeUninit::<libc::statfs>::uninit();
    // SAFETY: the call fills `found` if it succeeds.
    let found = unsafe {
        (libc::fstatfs(descriptor, found.as_mut_ptr()) == 0).then(|| found.assume_init())
    };
    found.filter(|it| IN_MEMORY.contains(&(it.f_type as u32)))?;
    // SAFETY: the descriptor is open, and is not closed here.
    let file = ManuallyDrop::new(unsafe { File::from_raw_fd(descriptor) });
    let (mut hasher, mut buffer, mut offset) = (DefaultHasher::new(), vec![0; 64 << 10], 0);
    loop {
        match file.read_at(&mut buffer, offset).ok()? {
            0 => return Some(hasher.finish()),
            bytes => {
                hasher.write(&buffer[..bytes]);
                offset += bytes as u64;
            }
        }
    }
}
