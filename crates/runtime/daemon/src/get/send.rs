//! The end of a request that holds the blob.

use std::{io, ops::Range};

use bytes::{Buf, BufMut, BytesMut};
use gridspan_blob::Blob;
use gridspan_io::transfer::{STEP_BYTES, within};
use gridspan_protocol::{cache::Terms, get::Get};
use gridspan_site::gateway::SourceFault;
use gridspan_transport::{Stream, wire};
use tokio::io::AsyncWriteExt;

use super::{Head, LENGTH_BYTES, PACKED, PATIENCE, Refusal, Response, out_of_reach};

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
pub async fn send_step(stream: &mut Stream, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        let room = within(PATIENCE, stream.room()).await? - LENGTH_BYTES;
        let (step, rest) = bytes.split_at(bytes.len().min(room).min(STEP_BYTES as usize));
        let length = (step.len() as u32).to_le_bytes();
        within(PATIENCE, stream.write_all_buf(&mut Buf::chain(&length[..], step))).await?;
        bytes = rest;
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
pub fn overlap(wanted: &Range<u64>, block: Range<u64>) -> Range<usize> {
    let start = wanted.start.max(block.start) - block.start;
    let end = wanted.end.min(block.end) - block.start;
    start as usize..end as usize
}
