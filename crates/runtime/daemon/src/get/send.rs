//! The end of a request that holds the blob.

use std::{io, ops::Range};

use bytes::{BufMut, BytesMut};
use gridspan_blob::Blob;
use gridspan_protocol::{cache::Terms, get::Get};
use gridspan_scheduler::gateway::SourceFault;
use gridspan_transport::{Stream, wire};
use tokio::io::AsyncWriteExt;

use super::{Head, LENGTH_BYTES, PACKED, PATIENCE, Refusal, Response, out_of_reach};
use crate::transfer::{INTRA_SITE_STALL, STEP_BYTES, within};

/// Says that so many bytes follow.
pub async fn accept(stream: &mut Stream, bytes: u64, terms: Option<Terms>) -> io::Result<()> {
    within(PATIENCE, wire::write(stream, &Response::Ok(Head { bytes, terms }))).await
}

pub async fn refuse(stream: &mut Stream, refusal: Refusal) -> io::Result<()> {
    within(PATIENCE, wire::write(stream, &Response::Err(refusal))).await
}

/// Ends an answer short of its last byte.
pub async fn send_fault(stream: &mut Stream, fault: &SourceFault) -> io::Result<()> {
    within(PATIENCE, stream.write_u32_le(0)).await?;
    within(PATIENCE, wire::write(stream, fault)).await
}

/// Sends heartbeats in place of steps until the work is done.
pub async fn while_working<T>(stream: &mut Stream, work: impl Future<Output = T>) -> io::Result<T> {
    let mut work = std::pin::pin!(work);
    loop {
        if let Ok(outcome) = tokio::time::timeout(INTRA_SITE_STALL / 8, &mut work).await {
            return Ok(outcome);
        }
        within(PATIENCE, stream.write_u32_le(PACKED)).await?;
        within(PATIENCE, stream.flush()).await?;
    }
}

/// One step as it travels. `packed_from` is the true length of bytes that are compressed.
pub fn step_frame(bytes: &[u8], packed_from: Option<usize>) -> BytesMut {
    let mut frame = BytesMut::with_capacity(2 * LENGTH_BYTES + bytes.len());
    frame.put_u32_le(bytes.len() as u32 | packed_from.map_or(0, |_| PACKED));
    if let Some(length) = packed_from {
        frame.put_u32_le(length as u32);
    }
    frame.extend_from_slice(bytes);
    frame
}

/// Sends the next bytes of an answer, in steps for which the stream has room.
pub async fn send_step(stream: &mut Stream, bytes: &[u8]) -> io::Result<()> {
    send_pieces(stream, &[bytes]).await
}

/// The same for bytes that lie in many places. Short pieces share a step.
pub async fn send_pieces(stream: &mut Stream, pieces: &[&[u8]]) -> io::Result<()> {
    let mut left: usize = pieces.iter().map(|piece| piece.len()).sum();
    let (mut pieces, mut piece) = (pieces.iter(), &[][..]);
    while left > 0 {
        let room = within(PATIENCE, stream.room()).await? - LENGTH_BYTES;
        let length = left.min(room).min(STEP_BYTES as usize);
        let mut frame = BytesMut::with_capacity(LENGTH_BYTES + length);
        frame.put_u32_le(length as u32);
        while let lacking @ 1.. = LENGTH_BYTES + length - frame.len() {
            if piece.is_empty() {
                piece = pieces.next().expect("bytes are left");
            }
            let (taken, rest) = piece.split_at(piece.len().min(lacking));
            frame.extend_from_slice(taken);
            piece = rest;
        }
        within(PATIENCE, stream.put(frame)).await?;
        left -= length;
    }
    within(PATIENCE, stream.flush()).await
}

/// Answers from a blob in the store, if this host has it.
pub async fn send_blob(stream: &mut Stream, get: &Get, blob: Option<&Blob>) -> io::Result<()> {
    let found = blob.and_then(|blob| Some((blob, blob.blocks().covering(&get.range)?)));
    let Some((blob, blocks)) = found else { return refuse(stream, Refusal::Missing).await };
    accept(stream, get.range.end - get.range.start, None).await?;
    for block in blocks {
        match blob.read(block).await {
            Ok(bytes) => {
                let part = overlap(&get.range, blob.blocks().range(block));
                send_step(stream, &bytes[part]).await?
            }
            Err(error) => return send_fault(stream, &out_of_reach(&get.name, error)).await,
        }
    }
    Ok(())
}

/// The part of a block that is `wanted`, counted from the block's start.
fn overlap(wanted: &Range<u64>, block: Range<u64>) -> Range<usize> {
    let start = wanted.start.max(block.start) - block.start;
    let end = wanted.end.min(block.end) - block.start;
    start as usize..end as usize
}
