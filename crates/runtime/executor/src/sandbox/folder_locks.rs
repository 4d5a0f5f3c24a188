//! Finds the calls of `flock` that would lock a served folder on this node alone.
//!
//! Linux tells a FUSE mount nothing of a lock on a folder. The ranks' preloaded library does, and marks
//! its own calls with a third argument, which Linux ignores. A static program lacks that library.

use std::fs;

use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};

use super::seccomp::Call;

/// Whether this call of `flock` takes a lock on a folder of a served mount.
pub(super) fn locks_served_folder(call: &Call) -> bool {
    let [descriptor, operation, ..] = call.arguments.map(|argument| argument as libc::c_int);
    let process = format!("/proc/{}", call.thread.as_raw_nonzero());
    // The thread that answers calls must not wait for the mount.
    let (path, flags) = (format!("{process}/fd/{descriptor}"), AtFlags::STATX_DONT_SYNC);
    let Ok(about) = statx(CWD, path, flags, StatxFlags::TYPE) else { return false };
    let device = format!("{}:{}", about.stx_dev_major, about.stx_dev_minor);
    let is_served = |mount: &str| {
        mount.split(' ').nth(2) == Some(&device) && mount.contains(" - fuse gridspan ")
    };
    let mounts = || fs::read(format!("{process}/mountinfo")).unwrap_or_default();
    operation & libc::LOCK_UN == 0
        && FileType::from_raw_mode(about.stx_mode.into()).is_dir()
        && String::from_utf8_lossy(&mounts()).lines().any(is_served)
}
