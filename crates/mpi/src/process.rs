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
use procfs::{FromRead, process::Stat};
use tokio::{
    net::unix::pipe,
    process::{Child, Command},
};

pub struct Process {
    pub child: Child,
    /// Its standard output and its standard error.
    pub outputs: Option<[pipe::Receiver; 2]>,
    /// It leads a process group of this number. Not a session, since Linux may share the cores among
    /// sessions first: every rank would then count for as much as all the rest of its machine.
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
                libc::setpgid(0, 0);
                leave_terminal();
                // Its orphans stay in its family.
                libc::prctl(libc::PR_SET_CHILD_SUBREAPER, 1);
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

    pub fn family(&self) -> Family {
        Family(self.group)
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
        stat_of(self.group).is_some_and(|stat| stat.state == 'T')
    }
}

/// A rank's process and its descendants.
#[derive(Clone, Copy)]
pub struct Family(libc::pid_t);

impl Family {
    pub fn includes(self, process: libc::pid_t) -> bool {
        let mut lineage = std::iter::successors(Some(process), |&it| Some(stat_of(it)?.ppid));
        // The first test saves reading the parent of a rank that has no wrapper.
        process == self.0 || lineage.any(|ancestor| ancestor == self.0)
    }
}

fn stat_of(process: libc::pid_t) -> Option<Stat> {
    Stat::from_file(format!("/proc/{process}/stat")).ok()
}

/// The node may have been started from one. Only system calls are made.
fn leave_terminal() {
    if let Ok(terminal) = open(c"/dev/tty", OFlag::O_RDWR | OFlag::O_CLOEXEC, Mode::empty()) {
        // SAFETY: the request takes no argument.
        unsafe { libc::ioctl(terminal.as_raw_fd(), libc::TIOCNOTTY) };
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
