//! How a process ended whose parent is another. Linux tells that only from version 6.15 on.

use std::{
    io, mem,
    os::fd::{AsRawFd, OwnedFd},
};

use libc::c_int;
use rustix::process::{Pid, PidfdFlags, pidfd_open};

/// One of a program's descendants.
pub struct Descendant(OwnedFd);

impl Descendant {
    pub fn follow(id: libc::pid_t) -> Option<Self> {
        pidfd_open(Pid::from_raw(id)?, PidfdFlags::empty()).ok().map(Self)
    }

    pub fn was_killed(&self) -> bool {
        let is_kill = |status| libc::WIFSIGNALED(status) && libc::WTERMSIG(status) == libc::SIGKILL;
        reaped_status(&self.0).is_ok_and(|status| status.is_some_and(is_kill))
    }
}

/// `None` until its parent has taken it.
pub(super) fn reaped_status(process: &OwnedFd) -> io::Result<Option<c_int>> {
    // SAFETY: all zeros is a valid request, which outlives the call and is of the type it takes.
    let about = unsafe {
        let mut about: libc::pidfd_info = mem::zeroed();
        about.mask = libc::PIDFD_INFO_EXIT.into();
        if libc::ioctl(process.as_raw_fd(), libc::PIDFD_GET_INFO, &mut about) != 0 {
            return Err(io::Error::last_os_error());
        }
        about
    };
    Ok((about.mask & u64::from(libc::PIDFD_INFO_EXIT) != 0).then_some(about.exit_code))
}
