//! A rank's process, with whatever it starts. None of them outlives the node.

use std::{
    io::{self, PipeWriter},
    os::fd::{AsRawFd, OwnedFd},
};

use tokio::process::{Child, Command};

/// Chooses the signal that a descriptor sends to its owner. The `libc` crate lacks it.
const F_SETSIG: libc::c_int = 10;

pub struct Process {
    pub child: Child,
    group: libc::pid_t,
    /// When this closes, however the node has ended, the kernel kills the rank's process group.
    _lifeline: PipeWriter,
}

impl Process {
    pub(crate) fn start(mut command: Command, inherited: Option<OwnedFd>) -> io::Result<Self> {
        let (held, lifeline) = io::pipe()?;
        let (held_number, inherited_number) =
            (held.as_raw_fd(), inherited.as_ref().map(|d| d.as_raw_fd()));
        // SAFETY: only system calls are made between the fork and the exec.
        unsafe {
            command.process_group(0).pre_exec(move || {
                libc::fcntl(held_number, libc::F_SETOWN, -libc::getpid());
                libc::fcntl(held_number, F_SETSIG, libc::SIGKILL);
                libc::fcntl(held_number, libc::F_SETFL, libc::O_ASYNC);
                for number in [Some(held_number), inherited_number].into_iter().flatten() {
                    libc::fcntl(number, libc::F_SETFD, 0);
                }
                // For a program that closes the descriptors it inherits.
                libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
                let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
                libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit);
                libc::setrlimit(
                    libc::RLIMIT_NOFILE,
                    &libc::rlimit { rlim_cur: limit.rlim_max, ..limit },
                );
                Ok(())
            })
        };
        let child = command.spawn()?;
        let group = child.id().expect("it has not been waited for") as libc::pid_t;
        Ok(Self { child, group, _lifeline: lifeline })
    }

    pub fn kill(&self) {
        // The number may be another group's once the child has been waited for.
        if self.child.id().is_some() {
            // SAFETY: the group is the child's own.
            unsafe { libc::killpg(self.group, libc::SIGKILL) };
        }
    }

    /// Whether a signal has stopped it.
    pub fn is_paused(&self) -> bool {
        let status = std::fs::read_to_string(format!("/proc/{}/stat", self.group));
        status
            .is_ok_and(|text| text.rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with('T')))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}
