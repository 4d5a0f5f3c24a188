//! A [`Put`] on a stream.
//!
//! The taker first says whether it wants the bytes. They follow in the same steps as a `Get`'s, and
//! its verdict comes after any heartbeats. Both of its words are a `Result` with a `SourceFault`.

use std::{fs::File, io, sync::Arc, time::Duration};

use bytes::{Bytes, BytesMut};
use gridspan_blob::{Blob, append_from};
use gridspan_io::{
    tasks::in_place,
    transfer::{INTER_SITE_STALL, INTRA_SITE_STALL, STEP_BYTES, within},
};
use gridspan_model::blocks::{Block, Blocks};
use gridspan_protocol::{call::Call, put::Put};
use gridspan_site::gateway::SourceFault;
use gridspan_transport::{Stream, heartbeat, wire};
use serde::{Serialize, de::DeserializeOwned};

use super::{Answer, PATIENCE, send_step};
use crate::calls;

/// Where the bytes that are put lie.
pub enum Source {
    Stored(Arc<Blob>),
    /// With its length.
    File(File, u64),
    Memory(Bytes),
}

impl Source {
    pub fn blocks(&self) -> Blocks {
        match self {
            Self::Stored(blob) => blob.blocks(),
            Self::File(_, bytes) => Blocks::new(*bytes, STEP_BYTES),
            Self::Memory(bytes) => Blocks::new(bytes.len() as u64, STEP_BYTES),
        }
    }

    pub async fn read(&self, block: Block) -> io::Result<Bytes> {
        let range = self.blocks().range(block);
        match self {
            Self::Stored(blob) => blob.read(block).await,
            Self::File(file, _) => {
                let mut bytes = BytesMut::new();
                in_place(|| append_from(file, range, &mut bytes)).map(|()| bytes.freeze())
            }
            Self::Memory(bytes) => Ok(bytes.slice(range.start as usize..range.end as usize)),
        }
    }
}

/// Between sites the bytes do not wait for the taker's first word, which would cost a round trip.
fn is_sent_unasked(put: &Put) -> bool {
    matches!(put, Put::StageCopy { .. })
}

/// Hands the bytes over, and returns the taker's verdict. No block may take longer than `stall`.
pub async fn send<T: DeserializeOwned>(
    stream: &mut Stream,
    put: &Put,
    source: &Source,
    stall: Duration,
) -> io::Result<Result<T, SourceFault>> {
    let first_word_wait = if is_sent_unasked(put) { PATIENCE } else { INTRA_SITE_STALL };
    within(first_word_wait, calls::send(stream, &Call::Put(put.clone()))).await?;
    if is_sent_unasked(put) {
        send_blocks(stream, source, stall).await?;
    }
    if let Err::<(), _>(refusal) = within(first_word_wait, wire::read(stream)).await? {
        return Ok(Err(refusal));
    }
    if !is_sent_unasked(put) {
        send_blocks(stream, source, stall).await?;
    }
    // The bytes may still be queued, and a cache host sends no heartbeats while it syncs them.
    let wait = if matches!(put, Put::Entry(_)) { INTER_SITE_STALL } else { first_word_wait };
    match within(wait, wire::read(stream)).await? {
        Some(verdict) => Ok(verdict),
        None => heartbeat::listen(stream).await,
    }
}

async fn send_blocks(stream: &mut Stream, source: &Source, stall: Duration) -> io::Result<()> {
    for block in source.blocks().all() {
        let bytes = source.read(block).await?;
        within(stall, send_step(stream, &bytes)).await?;
    }
    Ok(())
}

/// Asks for the bytes.
pub async fn accept(mut stream: Stream, put: &Put) -> io::Result<Answer> {
    within(PATIENCE, wire::write(&mut stream, &Ok::<(), SourceFault>(()))).await?;
    Ok(Answer::of_put(stream, put))
}

/// Gives the verdict that `work` comes to once the bytes have been read, and the stream back.
pub async fn conclude<T: Serialize>(
    answer: Answer,
    work: impl Future<Output = Result<T, SourceFault>>,
) -> io::Result<Stream> {
    let mut stream = answer.into_stream();
    heartbeat::answer(&mut stream, work).await.map(|()| stream)
}

/// Gives the stream back, with nothing left to read on it.
pub async fn refuse(mut stream: Stream, put: &Put, why: SourceFault) -> io::Result<Stream> {
    if is_sent_unasked(put) {
        let mut unwanted = Answer::of_put(stream, put);
        while unwanted.next().await?.is_some() {}
        stream = unwanted.into_stream();
    }
    within(PATIENCE, wire::write(&mut stream, &Err::<(), _>(why))).await.map(|()| stream)
}
