//! What passes between a sandbox's owner and its subreaper.
//!
//! For each program the owner sends a new socket over the control socket, with the program's
//! descriptors. On the new one it writes a [`Request`], and reads a [`Started`] and an [`Ending`].
//! To close it is to kill the program.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    io::{self, IoSlice, IoSliceMut, Read},
    mem::MaybeUninit,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd, RawFd},
        unix::{net::UnixStream, process::ExitStatusExt},
    },
    process::ExitStatus,
};

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recv, recvmsg, sendmsg,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::io::AsyncReadExt;

use super::Excess;

const CONTROL_BYTES: usize = rustix::cmsg_space!(ScmRights(8));

/// A program to start in a sandbox. It inherits nothing of the owner's environment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Command {
    /// Without a slash, it is looked up in the `PATH` of `environment`.
    pub program: OsString,
    /// Including `argv[0]`.
    pub arguments: Vec<OsString>,
    pub environment: BTreeMap<OsString, OsString>,
    pub directory: OsString,
    /// The processors to which it is pinned, if any.
    pub processors: Vec<usize>,
    /// Without one, it has the owner's.
    #[serde(default)]
    pub umask: Option<u32>,
    /// Its limit on the stack is raised to this, as far as the hard limit allows.
    #[serde(default)]
    pub stack_bytes: Option<u64>,
    /// It does not begin with `SIGUSR1` ignored even if other programs do, since a shell could not trap it.
    pub takes_usr1: bool,
}

impl Command {
    pub fn new(program: impl Into<OsString>, directory: impl Into<OsString>) -> Self {
        let (program, directory) = (program.into(), directory.into());
        Self { arguments: vec![program.clone()], program, directory, ..Self::default() }
    }

    pub fn env(&mut self, name: impl Into<OsString>, value: impl Into<OsString>) -> &mut Self {
        self.environment.insert(name.into(), value.into());
        self
    }

    pub fn envs(
        &mut self,
        variables: impl IntoIterator<Item = (impl Into<OsString>, impl Into<OsString>)>,
    ) -> &mut Self {
        self.environment.extend(variables.into_iter().map(|(name, it)| (name.into(), it.into())));
        self
    }
}

/// A command, and the numbers that its descriptors are to have.
pub(super) type Request<C> = (C, Vec<RawFd>);

/// The process's id as the owner sees it and as the sandbox does, or an `errno`.
pub(super) type Started = Result<(i32, i32), i32>;

/// How a program ended. If it was the sandbox's last, nothing that it started is still running.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ending {
    pub(super) wait_status: i32,
    /// Why the subreaper killed it.
    pub excess: Option<Excess>,
    /// Whether the sandbox's own `/dev/shm` holds more than it did at first.
    pub left_shared_memory: bool,
    pub(super) cleared: super::leftovers::Cleared,
}

impl Ending {
    pub fn status(&self) -> ExitStatus {
        ExitStatus::from_raw(self.wait_status)
    }

    /// Whether the process that knows itself by this id was left running, and killed for that.
    pub fn has_cleared(&self, id: u32) -> bool {
        self.cleared.includes(id as i32)
    }
}

pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut frame = postcard::to_extend(value, vec![0; 4]).expect("a vector takes any value");
    let length = frame.len() as u32 - 4;
    frame[..4].copy_from_slice(&length.to_le_bytes());
    frame
}

pub(super) async fn read<T: DeserializeOwned>(
    socket: &mut tokio::net::UnixStream,
) -> io::Result<T> {
    let mut bytes = vec![0; socket.read_u32_le().await? as usize];
    socket.read_exact(&mut bytes).await?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}

pub(super) fn read_blocking<T: DeserializeOwned>(mut socket: &UnixStream) -> io::Result<T> {
    let mut length = [0; 4];
    socket.read_exact(&mut length)?;
    let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
    socket.read_exact(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}

/// Whether the other end is open and has said nothing new.
pub(super) fn is_silent(socket: impl AsFd) -> bool {
    recv(socket, &mut [0], RecvFlags::PEEK | RecvFlags::DONTWAIT) == Err(rustix::io::Errno::AGAIN)
}

/// For the subreaper. An owner that has gone needs no answer.
pub(super) fn report(socket: &UnixStream, value: &impl Serialize) {
    let _ = rustix::net::send(socket, &encode(value), SendFlags::NOSIGNAL);
}

pub(super) fn send_descriptors(control: &UnixStream, all: &[BorrowedFd]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
    let mut ancillary = SendAncillaryBuffer::new(&mut space);
    assert!(ancillary.push(SendAncillaryMessage::ScmRights(all)), "too many descriptors");
    sendmsg(control, &[IoSlice::new(&[0])], &mut ancillary, SendFlags::NOSIGNAL)?;
    Ok(())
}

/// `None` once the owner has gone.
pub(super) fn receive_descriptors(control: &UnixStream) -> Option<Vec<OwnedFd>> {
    let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
    let mut ancillary = RecvAncillaryBuffer::new(&mut space);
    let mut byte = [0];
    let bytes = &mut [IoSliceMut::new(&mut byte)];
    recvmsg(control, bytes, &mut ancillary, RecvFlags::CMSG_CLOEXEC).ok()?;
    match ancillary.drain().next()? {
        RecvAncillaryMessage::ScmRights(descriptors) => Some(descriptors.collect()),
        _ => None,
    }
}
