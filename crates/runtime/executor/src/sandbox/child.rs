//! A program that runs in a sandbox, as the sandbox's owner sees it.

use std::{
    io,
    os::{
        fd::{AsFd, OwnedFd, RawFd},
        unix::net,
    },
};

use rustix::net::{Shutdown, shutdown};
use tokio::{io::AsyncWriteExt, net::UnixStream};

use super::{
    Cgroup,
    protocol::{self, Command, Ending, Request, Started},
};

/// A program that has been started in a sandbox. Dropping it kills the program.
pub struct Child {
    socket: UnixStream,
    id: i32,
    inner_id: i32,
    ending: Option<Ending>,
    cgroup: Option<Cgroup>,
}

/// Why a program did not start.
#[derive(Debug, thiserror::Error)]
pub enum SpawnError {
    /// It is missing, or is no program for this machine.
    #[error(transparent)]
    Program(io::Error),
    /// A fault of this machine, such as a lack of memory.
    #[error(transparent)]
    System(#[from] io::Error),
}

impl Child {
    pub(super) async fn spawn(
        control: &net::UnixStream,
        cgroup: Option<Cgroup>,
        command: &Command,
        descriptors: &[(RawFd, OwnedFd)],
    ) -> Result<Self, SpawnError> {
        let (ours, theirs) = net::UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        let request: Request<_> = (command, descriptors.iter().map(|&(it, _)| it).collect());
        let request = protocol::encode(&request);
        // Most requests fit at once, and the subreaper then never waits for them.
        let written = rustix::io::write(&ours, &request).map_err(io::Error::from)?;
        let mut all = vec![theirs.as_fd()];
        all.extend(descriptors.iter().map(|(_, descriptor)| descriptor.as_fd()));
        protocol::send_descriptors(control, &all)?;
        drop(theirs);
        let mut socket = UnixStream::from_std(ours)?;
        socket.write_all(&request[written..]).await?;
        match protocol::read::<Started>(&mut socket).await? {
            Ok((id, inner_id)) => Ok(Self { socket, id, inner_id, ending: None, cgroup }),
            Err(code @ (libc::EAGAIN | libc::ENOMEM | libc::EMFILE | libc::ENFILE)) => {
                Err(SpawnError::System(io::Error::from_raw_os_error(code)))
            }
            Err(code) => Err(SpawnError::Program(io::Error::from_raw_os_error(code))),
        }
    }

    /// The process id as seen from outside the sandbox. The program leads a process group, and
    /// adopts its orphans.
    pub fn id(&self) -> i32 {
        self.id
    }

    /// The process id as seen from inside.
    pub fn inner_id(&self) -> i32 {
        self.inner_id
    }

    /// Cancel safe, since the subreaper writes an ending in one piece. Fails if the subreaper was
    /// killed, and with namespaces the program then has been too.
    pub async fn wait(&mut self) -> io::Result<Ending> {
        if let Some(ending) = self.ending {
            return Ok(ending);
        }
        let reported = protocol::read(&mut self.socket).await.ok();
        // Linux kills the subreaper too when a cgroup is out of memory, and not always first.
        let ending = match self.cgroup.as_ref().and_then(Cgroup::excess) {
            None => reported.ok_or_else(|| io::Error::other("its sandbox was killed"))?,
            excess => Ending {
                wait_status: libc::SIGKILL,
                excess,
                left_shared_memory: true,
                cleared: Default::default(),
            },
        };
        Ok(*self.ending.insert(ending))
    }

    /// Whether [`Self::wait`] would return at once.
    pub fn has_ended(&self) -> bool {
        self.ending.is_some() || !protocol::is_silent(&self.socket)
    }

    pub fn kill(&self) {
        let _ = shutdown(&self.socket, Shutdown::Write);
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        self.kill();
    }
}
