//! The one rule by which Gridspan knows that a file is unchanged.
//!
//! Whoever relies on a file notes its **stamp**, and compares that again before any work on the file
//! counts. [`Change::between`] gives one of three answers:
//!
//! - `None`: the file is as it was, if its stamp shows every write. Where [`times_show_writes`] or
//!   [`watch_mappings`] says that it may not, the file is treated as touched.
//! - `Touched`: only the bytes can tell, so they are compared with a digest of what was used.
//! - `Written`: it is another file, and work on the old one does not mix with work on it.

use std::{
    fs::{File, Metadata},
    io::{self, ErrorKind},
    os::{fd::AsRawFd, unix::fs::MetadataExt},
};

/// What has happened to a file, as far as its stamp shows.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    None,
    /// Its inode has changed, but not its length or its time of modification. `chmod` and `ln` do
    /// that, and so does a write whose time has been put back.
    Touched,
    Written,
}

impl Change {
    pub fn between(earlier: u64, now: u64) -> Self {
        match earlier as u32 == now as u32 {
            true if earlier == now => Self::None,
            true => Self::Touched,
            false => Self::Written,
        }
    }
}

/// Changes whenever the file does, and is the same on every host that sees the file. The inode
/// tells apart two files that were written within one tick of the clock.
///
/// The lower half leaves out the time of the inode's last change, and so outlasts a touch.
pub fn of(metadata: &Metadata) -> u64 {
    let hash = |fields: &[i64]| {
        let bytes = Vec::from_iter(fields.iter().flat_map(|it| it.to_le_bytes()));
        u64::from(u32::from_le_bytes(blake3::hash(&bytes).as_bytes().as_chunks().0[0]))
    };
    let (inode, bytes) = (metadata.ino() as i64, metadata.len() as i64);
    let written = [inode, bytes, metadata.mtime(), metadata.mtime_nsec()];
    let changed = [metadata.ctime(), metadata.ctime_nsec()];
    hash(&[&written[..], &changed].concat()) << 32 | hash(&written)
}

/// Whether a write to a file on this file system changes its times at once, if its pages are clean.
/// That is not so in memory, beneath an overlay, or where other hosts write too.
pub fn times_show_writes(file: &File) -> bool {
    use nix::sys::statfs::{BTRFS_SUPER_MAGIC, EXT4_SUPER_MAGIC, FsType, fstatfs};
    const XFS_SUPER_MAGIC: FsType = FsType(0x5846_5342);
    let local = [EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC];
    fstatfs(file).is_ok_and(|it| local.contains(&it.filesystem_type()))
}

/// Makes the next write through any open mapping of the file change its stamp. Returns false if
/// somebody is known to have it open for writing, since a write that is under way changes none.
///
/// Only the first write to a clean page changes a file's times, so the dirty pages are sent to the
/// disk. A file system in memory never cleans a page, and another host's pages are out of reach.
pub fn watch_mappings(file: &File) -> bool {
    const F_SETSIG: libc::c_int = 10;
    let descriptor = file.as_raw_fd();
    // SAFETY: the descriptor is open, and these calls take numbers and touch no memory.
    unsafe {
        // A read lease is granted only if nobody has the file open for writing, which spares a
        // survey that has just been written the wait for the disk. If the lease is broken, Linux
        // sends SIGURG, which is ignored.
        let has_no_writer = libc::fcntl(descriptor, F_SETSIG, libc::SIGURG) == 0
            && libc::fcntl(descriptor, libc::F_SETLEASE, libc::F_RDLCK) == 0;
        let has_writer =
            !has_no_writer && io::Error::last_os_error().kind() == ErrorKind::WouldBlock;
        match has_no_writer {
            true => libc::fcntl(descriptor, libc::F_SETLEASE, libc::F_UNLCK),
            false => {
                let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE;
                libc::sync_file_range(descriptor, 0, 0, flags)
            }
        };
        !has_writer
    }
}
