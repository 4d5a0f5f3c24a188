//! Makes pseudo-terminals.

use std::{
    io,
    os::fd::{AsRawFd, FromRawFd, OwnedFd},
};

use rustix::fs::{self, Mode, OFlags};

/// Both ends of a new one, the master first, in this `/dev/pts` or else in the host's.
pub(super) fn open(folder: Option<&OwnedFd>) -> io::Result<(OwnedFd, OwnedFd)> {
    let flags = OFlags::RDWR | OFlags::NOCTTY | OFlags::CLOEXEC;
    let master = match folder {
        Some(folder) => fs::openat(folder, "ptmx", flags, Mode::empty())?,
        None => fs::open("/dev/ptmx", flags, Mode::empty())?,
    };
    // SAFETY: neither call takes a pointer. The descriptor is new and has been checked, so nothing
    // else owns it.
    unsafe {
        libc::unlockpt(master.as_raw_fd());
        match libc::ioctl(master.as_raw_fd(), libc::TIOCGPTPEER, flags.bits()) {
            ..0 => Err(io::Error::last_os_error()),
            peer => Ok((master, OwnedFd::from_raw_fd(peer))),
        }
    }
}
