//! A rank's process, with whatever it starts. None of them outlives the node.

use std::{
    fs::File,
    io,
    os::fd::{OwnedFd, RawFd},
};

use anyhow::Result;
use gridspan_executor::sandbox::{Child, Command, Sandbox};
use gridspan_model::mpi::Rank;
use gridspan_rank::protocol::OUTPUT_PIPE_VARIABLE;
use nix::{
    fcntl::{FcntlArg, OFlag, fcntl},
    sys::termios,
};
use procfs::{
    FromRead,
    process::{Stat, Status},
};
use tokio::net::unix::pipe;

/// Scripts take the low numbers for their own files.
pub(crate) const PMI_DESCRIPTOR: RawFd = 19;

/// A running rank. Dropping it kills the rank.
pub struct Process {
    pub child: Child,
    /// Its standard input, if it is rank 0.
    pub input: Option<pipe::Sender>,
    /// Its standard output and its standard error.
    pub outputs: Option<[pipe::Receiver; 2]>,
}

impl Process {
    pub(crate) async fn start(
        rank: Rank,
        sandbox: &Sandbox,
        mut command: Command,
        pmi: Option<(RawFd, OwnedFd)>,
        wants_pipe: bool,
    ) -> Result<Self> {
        let (input, from_input) = if rank == 0 {
            let (theirs, ours) = io::pipe()?;
            (Some(pipe::Sender::from_owned_fd(ours.into())?), theirs.into())
        } else {
            (None, File::open("/dev/null")?.into())
        };
        let on_terminal = (!wants_pipe).then(|| terminal(sandbox).ok()).flatten();
        let (stdout, to_stdout) = match on_terminal {
            Some(ends) => ends,
            None => {
                let (ours, theirs) = plain_pipe()?;
                command
                    .env(OUTPUT_PIPE_VARIABLE, nix::sys::stat::fstat(&theirs)?.st_ino.to_string());
                (ours, theirs)
            }
        };
        let (stderr, to_stderr) = plain_pipe()?;
        let mut descriptors = vec![(0, from_input), (1, to_stdout), (2, to_stderr)];
        descriptors.extend(pmi);
        let child = sandbox.spawn(&command, &descriptors).await?;
        Ok(Self { child, input, outputs: Some([stdout, stderr]) })
    }

    pub fn tree(&self) -> ProcessTree {
        ProcessTree(self.child.id())
    }

    /// Whether a signal has stopped it, or that `descendant`, which is named by the id that it sees.
    /// A program may stop any other process of its own.
    pub fn is_paused(&self, descendant: Option<u32>) -> bool {
        let is_stopped = |id| stat_of(id).is_some_and(|stat| stat.state == 'T');
        descendant.and_then(|id| self.tree().find(id)).is_some_and(is_stopped)
            || is_stopped(self.child.id())
    }
}

fn children_of(process: libc::pid_t) -> Vec<libc::pid_t> {
    let threads = procfs::process::Process::new(process).and_then(|it| it.tasks());
    let children = threads.into_iter().flatten().flatten().flat_map(|thread| thread.children());
    children.flatten().map(|id| id as libc::pid_t).collect()
}

/// Its id in its own namespace.
fn own_id_of(process: libc::pid_t) -> Option<u32> {
    let status = Status::from_file(format!("/proc/{process}/status")).ok()?;
    Some(status.nspid.and_then(|ids| ids.last().copied()).unwrap_or(process) as u32)
}

/// A rank's process and its descendants.
#[derive(Clone, Copy)]
pub struct ProcessTree(libc::pid_t);

impl ProcessTree {
    /// The descendant that knows itself by this id.
    pub fn find(self, own_id: u32) -> Option<libc::pid_t> {
        let mut unvisited = vec![self.0];
        while let Some(id) = unvisited.pop() {
            if own_id_of(id) == Some(own_id) {
                return (id != self.0).then_some(id);
            }
            unvisited.extend(children_of(id));
        }
        None
    }

    pub fn includes(self, process: libc::pid_t) -> bool {
        let mut lineage = std::iter::successors(Some(process), |&it| Some(stat_of(it)?.ppid));
        // The first test saves reading the parent of a rank that has no wrapper.
        process == self.0 || lineage.any(|ancestor| ancestor == self.0)
    }
}

fn stat_of(process: libc::pid_t) -> Option<Stat> {
    Stat::from_file(format!("/proc/{process}/stat")).ok()
}

/// A pseudo-terminal, since programs flush each line only when they write to one.
fn terminal(sandbox: &Sandbox) -> io::Result<(pipe::Receiver, OwnedFd)> {
    let (ours, theirs) = sandbox.open_terminal()?;
    fcntl(&ours, FcntlArg::F_SETFL(OFlag::O_NONBLOCK))?;
    let mut settings = termios::tcgetattr(&theirs)?;
    termios::cfmakeraw(&mut settings);
    termios::tcsetattr(&theirs, termios::SetArg::TCSANOW, &settings)?;
    Ok((pipe::Receiver::from_owned_fd_unchecked(ours)?, theirs))
}

pub(crate) fn plain_pipe() -> io::Result<(pipe::Receiver, OwnedFd)> {
    let (ours, theirs) = io::pipe()?;
    Ok((pipe::Receiver::from_owned_fd(ours.into())?, theirs.into()))
}
