//! A rank's process, with whatever it starts. None of them outlives the node.

use std::{
    io::{self, PipeWriter},
    os::fd::{AsRawFd, OwnedFd},
};

use nix::{
    fcntl::{OFlag, open},
    pty,
    sys::{stat::Mode, termios},
};
use tokio::{
    net::unix::pipe,
    process::{Child, Command},
};

pub struct Process {
    pub child: Child,
    /// Its standard output and its standard error.
    pub outputs: Option<[pipe::Receiver; 2]>,
    /// It leads a session and a process group of this number.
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
            command.pre_exec(move || {
                libc::setsid();
                gridspan_rank::kill_on_close(held_number, -libc::getpid());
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
        let [(stdout, to_stdout), (stderr, to_stderr)] =
            [terminal().or_else(|_| plain())?, plain()?];
        let child = command.stdout(to_stdout).stderr(to_stderr).spawn()?;
        let group = child.id().expect("it has not been waited for") as libc::pid_t;
        Ok(Self { child, outputs: Some([stdout, stderr]), group, _lifeline: lifeline })
    }

    pub fn session(&self) -> libc::pid_t {
        self.group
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

/// A program prints each line as it comes only to a terminal.
fn terminal() -> io::Result<(pipe::Receiver, OwnedFd)> {
    let flags = OFlag::O_RDWR | OFlag::O_NOCTTY | OFlag::O_CLOEXEC;
    let ours = pty::posix_openpt(flags | OFlag::O_NONBLOCK)?;
    pty::unlockpt(&ours)?;
    let theirs = open(&*pty::ptsname_r(&ours)?, flags, Mode::empty())?;
    let mut settings = termios::tcgetattr(&theirs)?;
    termios::cfmakeraw(&mut settings);
    termios::tcsetattr(&theirs, termios::SetArg::TCSANOW, &settings)?;
    Ok((pipe::Receiver::from_owned_fd_unchecked(ours.into())?, theirs))
}

fn plain() -> io::Result<(pipe::Receiver, OwnedFd)> {
    let (ours, theirs) = io::pipe()?;
    Ok((pipe::Receiver::from_owned_fd(ours.into())?, theirs.into()))
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}
