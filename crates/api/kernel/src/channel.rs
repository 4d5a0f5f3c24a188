//! Between a node and a long-lived kernel, whose standard input is a Unix socket.
//!
//! The node sends a chunk's number as a little-endian `u64`, with the descriptors of its input and
//! its output. The kernel answers with one byte. No chunk's bytes pass through the socket. If the
//! chunk has variables of its own, a third descriptor holds them, as `NAME=VALUE` and a zero byte each.
//!
//! To a kernel that is kept warm, a number with no descriptors says that a new job has so many chunks,
//! and that its files are in place of the last one's. The kernel answers that with one byte too.

use std::{
    fs::File,
    io::{self, IoSlice, IoSliceMut, Seek, Write},
    mem::MaybeUninit,
    os::fd::AsFd,
};

use rustix::{
    fs::{MemfdFlags, memfd_create},
    io::retry_on_intr,
    net::{
        RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer,
        SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
    },
};

/// Set in a long-lived kernel's environment.
pub const VARIABLE: &str = "GRIDSPAN_LONG_LIVED";

pub const DONE: u8 = 1;

const CONTROL_BYTES: usize = rustix::cmsg_space!(ScmRights(3));

/// Never waits, since the socket holds at most this one message.
pub fn send(
    socket: impl AsFd,
    number: u64,
    files: [&File; 2],
    variables: &[(String, String)],
) -> io::Result<()> {
    let mut listed = None;
    for (name, value) in variables {
        let file = match &mut listed {
            Some(file) => file,
            none => none.insert(File::from(memfd_create("variables", MemfdFlags::CLOEXEC)?)),
        };
        file.write_all(format!("{name}={value}\0").as_bytes())?;
    }
    let descriptors = Vec::from_iter(files.into_iter().chain(&listed).map(File::as_fd));
    let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
    let mut control = SendAncillaryBuffer::new(&mut space);
    assert!(control.push(SendAncillaryMessage::ScmRights(&descriptors)));
    sendmsg(socket, &[IoSlice::new(&number.to_le_bytes())], &mut control, SendFlags::NOSIGNAL)?;
    Ok(())
}

pub fn send_next_job(socket: impl AsFd, chunks: u64) -> io::Result<()> {
    Ok(rustix::net::send(socket, &chunks.to_le_bytes(), SendFlags::NOSIGNAL).map(drop)?)
}

/// What the node says.
pub(crate) enum Message {
    Chunk(u64, [File; 2], Vec<(String, String)>),
    NextJob { chunks: u64 },
    Closed,
}

pub(crate) fn receive(socket: &impl AsFd) -> io::Result<Message> {
    let mut number = [0; 8];
    let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let received = retry_on_intr(|| {
        recvmsg(socket, &mut [IoSliceMut::new(&mut number)], &mut control, RecvFlags::CMSG_CLOEXEC)
    })?;
    if received.bytes == 0 {
        return Ok(Message::Closed);
    }
    let number = u64::from_le_bytes(number);
    let mut files: Vec<_> = match control.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(descriptors)) => descriptors.map(File::from).collect(),
        _ if received.flags.contains(ReturnFlags::CTRUNC) => Vec::new(),
        _ => return Ok(Message::NextJob { chunks: number }),
    };
    let mut listed = String::new();
    if let Some(mut file) = (files.len() > 2).then(|| files.remove(2)) {
        file.rewind()?;
        listed = io::read_to_string(file)?;
    }
    let variables = listed.split('\0').filter_map(|entry| entry.split_once('='));
    let variables = variables.map(|(name, value)| (name.into(), value.into())).collect();
    let files = files.try_into().map_err(|_| io::Error::other("a chunk came without its files"))?;
    Ok(Message::Chunk(number, files, variables))
}
