//! A partial as the answer to a request: a description with its length in front, and then its body.
//!
//! The disk is used on other threads, since it may stall.

use std::{
    io::{self, Write},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use gridspan_model::PartialId;
use gridspan_protocol::get::BlobName;
use gridspan_scheduler::gateway::SourceFault;
use gridspan_storage::partial::{self, Incoming, Partial, Partials};
use gridspan_transport::Stream;
use tokio::{sync::watch, time::timeout};

use super::{Answer, LENGTH_BYTES, accept, out_of_reach, send_fault, send_pieces, send_step};
use crate::tasks::{BackgroundDrop, blocking};

/// Read or written at once. It takes far longer than handing the work to another thread.
const BATCH_BYTES: u64 = 1 << 20;

/// A partial in a file, and how much of its body is there. Once the sender of that is gone, no more
/// will come.
#[derive(Clone)]
pub struct Source {
    pub partial: Arc<Partial>,
    pub present_bytes: watch::Receiver<u64>,
}

/// Why a partial has not arrived.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Transfer(io::Error),
    /// Its bytes are not what its index says, or this host's disk has refused them.
    #[error(transparent)]
    Here(#[from] partial::Error),
}

impl From<SourceFault> for Failure {
    fn from(fault: SourceFault) -> Self {
        Self::Transfer(fault.into())
    }
}

impl From<Partial> for Source {
    fn from(partial: Partial) -> Self {
        Self { present_bytes: watch::channel(partial.body_bytes()).1, partial: partial.into() }
    }
}

/// Answers with a partial that is in memory.
pub async fn send_from_memory(
    stream: &mut Stream,
    description: &[u8],
    body: Vec<&[u8]>,
) -> io::Result<()> {
    let body_bytes = body.iter().map(|piece| piece.len() as u64).sum();
    begin(stream, description, body_bytes).await?;
    send_pieces(stream, &body).await
}

/// Answers with a partial in a file, as fast as its blocks arrive there. Returns false if it has
/// proved damaged.
pub async fn send_file(stream: &mut Stream, name: &BlobName, source: Source) -> io::Result<bool> {
    let Source { partial, mut present_bytes } = source;
    // The file may be removed meanwhile, and closing it then frees its blocks.
    let partial = BackgroundDrop::new(partial);
    let file = Arc::clone(&partial);
    let Ok(index) = blocking(move || file.encoded_index()).await else {
        return super::refuse(stream, super::Refusal::Missing).await.map(|()| false);
    };
    begin(stream, &index, partial.body_bytes()).await?;
    let (mut start, mut batch) = (0, Vec::new());
    while start < partial.body_bytes() {
        let Ok(present) = present_bytes.wait_for(|&bytes| bytes > start).await.map(|it| *it) else {
            let fault = out_of_reach(name, "the rest is not arriving here");
            return send_fault(stream, &fault).await.map(|()| true);
        };
        let (file, range) = (Arc::clone(&partial), start..present.min(start + BATCH_BYTES));
        start = range.end;
        batch.clear();
        let read = move || file.read(range, |bytes| batch.write_all(bytes)).map(|()| batch);
        batch = match blocking(read).await {
            Ok(batch) => batch,
            Err(error) => {
                // The holder must hear of the damage even if the caller has gone.
                let _ = send_fault(stream, &out_of_reach(name, error)).await;
                return Ok(false);
            }
        };
        send_step(stream, &batch).await?;
    }
    Ok(true)
}

async fn begin(stream: &mut Stream, description: &[u8], body_bytes: u64) -> io::Result<()> {
    let length = u32::try_from(description.len()).map_err(io::Error::other)?;
    accept(stream, (LENGTH_BYTES + description.len()) as u64 + body_bytes, None).await?;
    send_pieces(stream, &[&length.to_le_bytes(), description]).await
}

/// The description with which the answer begins, and the length of the body that follows.
pub async fn description(answer: &mut Answer) -> Result<(Bytes, u64), SourceFault> {
    let length = answer.take(LENGTH_BYTES as u64).await?;
    let length = u64::from(u32::from_le_bytes(length.as_chunks().0[0]));
    let body_bytes = answer.bytes().checked_sub(LENGTH_BYTES as u64 + length);
    let too_long = || SourceFault::OutOfReach("a partial is shorter than its description".into());
    let body_bytes = body_bytes.ok_or_else(too_long)?;
    Ok((answer.take(length).await?, body_bytes))
}

/// Receives a partial's index, and makes its file.
pub async fn begin_file(
    answer: &mut Answer,
    partials: &Partials,
    id: PartialId,
) -> Result<Incoming, Failure> {
    let ((index, body_bytes), partials) = (description(answer).await?, partials.clone());
    Ok(blocking(move || partials.receive(id, &index, body_bytes)).await?)
}

/// Receives the body. `progress` is told how much has been checked, and `None` whenever nothing has
/// come for `patience`.
pub async fn fill_file(
    answer: &mut Answer,
    mut incoming: Incoming,
    patience: Duration,
    mut progress: impl FnMut(Option<u64>) -> Result<(), SourceFault>,
) -> Result<Incoming, Failure> {
    let mut left = incoming.partial().body_bytes();
    while left > 0 {
        let (mut steps, until) = (Vec::new(), left.saturating_sub(BATCH_BYTES));
        while left > until {
            let mut next = std::pin::pin!(answer.up_to(left as usize));
            let step = loop {
                match timeout(patience, &mut next).await {
                    Ok(step) => break step?,
                    Err(_) => progress(None)?,
                }
            };
            left -= step.len() as u64;
            steps.push(step);
        }
        let write = move || steps.iter().try_for_each(|it| incoming.append(it)).map(|()| incoming);
        incoming = blocking(write).await?;
        progress(Some(incoming.checked_bytes()))?;
    }
    Ok(incoming)
}
