//! Bulk bytes on a stream. Every wait here takes a limit, since a peer may be frozen.
//!
//! A file travels as an `Option<u64>`, which is its length if the sender has it, and then its
//! bytes.

use std::{
    fs::File,
    io::{self, Write},
    ops::Range,
    os::unix::fs::FileExt,
    time::Duration,
};

use bytes::BytesMut;
use futures::FutureExt;
use gridspan_protocol::message::CombineFault;
use gridspan_storage::partial;
use gridspan_transport::{Stream, heartbeat, wire};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::tasks::in_place;

/// How long a transfer inside a site may stand still. A loaded machine stalls for a second or so.
pub const INTRA_SITE_STALL: Duration = Duration::from_secs(5);

/// The same between sites, where a stream may wait behind others for a full link.
pub const INTER_SITE_STALL: Duration = Duration::from_secs(60);

/// No limit, for finished work on a stream of the fabric, which fails when its peer is lost. A full link
/// serves the oldest stream first, so behind a long queue any limit would end each as its turn came.
pub const UNTIL_LOST: Duration = Duration::MAX;

/// Moved in one step: few system calls, and still within a core's cache.
pub const STEP_BYTES: u64 = 256 << 10;

/// A limit is waited out in so many parts. More would wake a gateway's thousands of tasks too often.
const PARTS_OF_A_LIMIT: u32 = 10;

/// Fails if the peer has not done its part within the limit. Each part of the limit begins only once
/// this task has run again. So a process that is itself paused or overloaded does not blame its peers.
pub async fn within<T>(
    limit: Duration,
    step: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let until_late = async {
        for _ in 0..PARTS_OF_A_LIMIT {
            tokio::time::sleep(limit / PARTS_OF_A_LIMIT).await;
        }
    };
    tokio::select! {
        biased;
        outcome = step => outcome,
        () = until_late => Err(io::Error::new(io::ErrorKind::TimedOut, "deadline has elapsed")),
    }
}

/// Whether the error shows only that one end was slow: this one gave up, or the other gave up on the
/// handshake. It then says nothing of what was asked for.
pub fn is_lateness(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::TimedOut | io::ErrorKind::ConnectionAborted)
}

/// Does what must come before a transfer, which may take any time. The receiver, in
/// [`wait_until_ready`], hears heartbeats meanwhile. It fails if `hopeless` ends first.
pub async fn get_ready<T>(
    stream: &mut (impl AsyncWrite + Unpin),
    work: impl Future<Output = T>,
    hopeless: impl Future<Output = ()>,
) -> io::Result<T> {
    let ready = tokio::select! {
        ready = heartbeat::during(stream, work) => ready?,
        () = hopeless => return Err(io::ErrorKind::TimedOut.into()),
    };
    within(INTRA_SITE_STALL, wire::write(stream, &Some(()))).await.map(|()| ready)
}

pub async fn wait_until_ready(
    stream: &mut (impl AsyncRead + Unpin),
    stall: Duration,
) -> io::Result<()> {
    while within(stall, wire::read::<Option<()>>(stream)).await?.is_none() {}
    Ok(())
}

/// `NotFound` if the sender has no such file.
pub async fn receive_length(
    stream: &mut (impl AsyncRead + Unpin),
    stall: Duration,
) -> io::Result<u64> {
    let bytes: Option<u64> = within(stall, wire::read(stream)).await?;
    bytes.ok_or(io::ErrorKind::NotFound.into())
}

/// Sends a range of a local scratch file, with no length in front.
pub async fn send_range(
    stream: &mut (impl AsyncWrite + Unpin),
    file: &File,
    range: Range<u64>,
    stall: Duration,
) -> io::Result<()> {
    let mut buffer = vec![0; STEP_BYTES.min(range.end.saturating_sub(range.start)) as usize];
    for step in steps(range) {
        let buffer = &mut buffer[..(step.end - step.start) as usize];
        in_place(|| file.read_exact_at(buffer, step.start))?;
        within(stall, stream.write_all(buffer)).await?;
    }
    within(stall, stream.flush()).await
}

pub async fn receive_bytes(
    stream: &mut (impl AsyncRead + Unpin),
    sink: &mut impl Write,
    bytes: u64,
    stall: Duration,
) -> Result<(), TransferError> {
    let mut buffer = vec![0; STEP_BYTES.min(bytes) as usize];
    for step in steps(0..bytes) {
        let buffer = &mut buffer[..(step.end - step.start) as usize];
        within(stall, stream.read_exact(buffer)).await.map_err(TransferError::Source)?;
        in_place(|| sink.write_all(buffer)).map_err(TransferError::Sink)?;
    }
    Ok(())
}

/// Passes bytes on until `from` ends in good order.
pub async fn relay(
    (from, from_stall): (&mut Stream, Duration),
    (to, to_stall): (&mut Stream, Duration),
) -> io::Result<u64> {
    let mut bytes = 0;
    loop {
        let mut block = BytesMut::with_capacity(within(to_stall, to.room()).await?);
        within(from_stall, from.read_buf(&mut block)).await?;
        while block.len() < block.capacity()
            && from.read_buf(&mut block).now_or_never().transpose()?.is_some_and(|read| read > 0)
        {
        }
        if block.is_empty() {
            return Ok(bytes);
        } else if block.len() < block.capacity() / 2 {
            // A mostly empty block is copied: the stream counts only its length against the memory
            // bound, but would keep all of its capacity.
            block = BytesMut::from(&block[..]);
        }
        bytes += block.len() as u64;
        within(to_stall, to.put(block)).await?;
    }
}

/// Sends back a short burst.
pub async fn echo(stream: Stream) -> io::Result<()> {
    let (reader, mut writer) = tokio::io::split(stream);
    let mut reader = tokio::io::BufReader::with_capacity(STEP_BYTES as usize, reader);
    within(INTRA_SITE_STALL, tokio::io::copy_buf(&mut reader, &mut writer)).await?;
    within(INTRA_SITE_STALL, writer.shutdown()).await
}

/// Which end of a transfer failed.
#[derive(Debug, thiserror::Error)]
pub enum TransferError {
    #[error(transparent)]
    Source(io::Error),
    #[error(transparent)]
    Sink(io::Error),
}

impl From<TransferError> for io::Error {
    fn from((TransferError::Source(error) | TransferError::Sink(error)): TransferError) -> Self {
        error
    }
}

pub fn steps(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let end = range.end;
    range.step_by(STEP_BYTES as usize).map(move |at| at..end.min(at.saturating_add(STEP_BYTES)))
}

pub fn combine_fault(error: partial::Error) -> CombineFault {
    match error {
        partial::Error::Unreadable(id) => CombineFault::Unreadable(id),
        partial::Error::Disk(error) => CombineFault::Disk(error.to_string()),
        other => CombineFault::Mismatch(other.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::{io::duplex, join, time::sleep};

    use super::*;

    #[tokio::test]
    async fn a_sender_may_take_longer_to_get_ready_than_a_transfer_may_stall() {
        let (mut sender, mut receiver) = duplex(1024);
        let slow = get_ready(&mut sender, sleep(INTRA_SITE_STALL.mul_f64(1.2)), pending());
        let (sent, heard) = join!(slow, wait_until_ready(&mut receiver, INTRA_SITE_STALL));
        sent.and(heard).unwrap();
    }

    #[tokio::test]
    async fn a_pause_of_this_process_is_not_counted_against_its_peer() {
        let limit = Duration::from_secs(1);
        let answer_after_a_pause = async {
            sleep(limit / 20).await;
            std::thread::sleep(2 * limit);
            sleep(limit / 20).await;
            Ok(())
        };
        within(limit, answer_after_a_pause).await.unwrap();
        assert!(is_lateness(&within::<()>(limit / 20, pending()).await.unwrap_err()));
    }

    #[tokio::test]
    async fn a_sender_that_will_never_be_ready_is_not_awaited() {
        let (mut sender, mut receiver) = duplex(1024);
        assert!(get_ready(&mut sender, pending::<()>(), async {}).await.is_err());
        drop(sender);
        assert!(wait_until_ready(&mut receiver, INTRA_SITE_STALL).await.is_err());
    }
}
