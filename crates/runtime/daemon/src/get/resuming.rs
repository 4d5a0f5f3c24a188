//! A range that any of several holders can give.

use std::{io, time::Duration};

use bytes::Bytes;
use gridspan_protocol::get::Get;
use gridspan_transport::Stream;
use tokio::io::AsyncRead;
use tokio_util::io::StreamReader;

use super::Answer;
use crate::transfer::within;

/// A holder that is silent for this long may be frozen, so the next is asked. If all are silent the
/// links may only be full, so each round of them is given four times as long as the one before.
pub const FIRST_PATIENCE: Duration = Duration::from_secs(2);
const ROUNDS: u32 = 3;

/// Reads from the first of the `holders`. When one fails or falls silent, the next takes over where
/// it stopped, so the name must stand for the same bytes at all of them. `open` is given a holder,
/// and the number of bytes that are left.
pub fn from_any<H: Copy + Send>(
    get: Get,
    holders: Vec<H>,
    open: impl Fn(H, u64) -> io::Result<Stream> + Send,
) -> impl AsyncRead + Send + Unpin {
    let resuming = Resuming { left: get, holders, open, answer: None, turn: 0 };
    StreamReader::new(Box::pin(futures::stream::try_unfold(resuming, |mut resuming| async {
        io::Result::Ok(resuming.next().await?.map(|bytes| (bytes, resuming)))
    })))
}

struct Resuming<H, Open> {
    left: Get,
    holders: Vec<H>,
    open: Open,
    answer: Option<Answer>,
    turn: usize,
}

impl<H: Copy, Open: Fn(H, u64) -> io::Result<Stream>> Resuming<H, Open> {
    async fn next(&mut self) -> io::Result<Option<Bytes>> {
        if self.left.range.is_empty() {
            return Ok(None);
        }
        let mut trouble = io::Error::from(io::ErrorKind::NotFound);
        for round in 0..ROUNDS {
            for _ in 0..self.holders.len() {
                match within(FIRST_PATIENCE * 4u32.pow(round), self.read()).await {
                    Ok(bytes) => {
                        self.left.range.start += bytes.len() as u64;
                        return Ok(Some(bytes));
                    }
                    Err(error) => trouble = error,
                }
                self.answer = None;
                self.turn = (self.turn + 1) % self.holders.len();
            }
        }
        Err(io::Error::other(format!("no replica in reach has a sound copy ({trouble})")))
    }

    async fn read(&mut self) -> io::Result<Bytes> {
        let answer = match &mut self.answer {
            Some(answer) => answer,
            None => {
                let left_bytes = self.left.range.end - self.left.range.start;
                let stream = (self.open)(self.holders[self.turn], left_bytes);
                self.answer.insert(Answer::ask(stream, self.left.clone()).await?)
            }
        };
        answer.next().await?.ok_or(io::ErrorKind::UnexpectedEof.into())
    }
}
