//! `mpirun`'s standard input: kept for each restart, and compared with what rank 0 was given.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    pin::pin,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use bytes::{Bytes, BytesMut};
use gridspan_protocol::gang::Receipt;
use tokio::{
    io::{AsyncRead, AsyncReadExt},
    sync::Mutex,
    time::{sleep, timeout},
};

/// One step of standard input takes a round trip.
const STEP_BYTES: usize = 1 << 20;

/// How often input is tried that has been left in non-blocking mode. The mode is shared with other
/// processes, so it is not changed.
const RETRY: Duration = Duration::from_millis(10);

/// A comparison that has waited for this long says what for.
const EXPLAIN_AFTER: Duration = Duration::from_secs(3);

/// Standard input, and all that has been read of it: each incarnation gets it from the start.
pub struct Input<R> {
    /// Held while waiting for more. What is in `copy` can be read meanwhile.
    source: Mutex<Source<R>>,
    copy: File,
    bytes: AtomicU64,
    /// The input is a terminal, whose user is not made to retype what an earlier command gave the
    /// job.
    is_terminal: bool,
}

enum Source<R> {
    Open(R),
    Ended,
    /// Some of it is lost, so rank 0 must be given neither more nor its end.
    Broken,
}

impl<R: AsyncRead + Unpin> Input<R> {
    pub fn new(source: R, is_terminal: bool) -> io::Result<Self> {
        let (source, copy) = (Mutex::new(Source::Open(source)), tempfile::tempfile()?);
        Ok(Self { source, copy, bytes: AtomicU64::new(0), is_terminal })
    }

    /// No bytes at the end, and `None` once it has broken off.
    pub async fn read_at(&self, offset: u64) -> Option<Bytes> {
        while offset >= self.bytes.load(Relaxed) {
            let source = &mut *self.source.lock().await;
            match source {
                _ if offset < self.bytes.load(Relaxed) => {}
                Source::Ended => return Some(Bytes::new()),
                Source::Broken => return None,
                Source::Open(reader) => match self.read_more(reader).await {
                    Ok(0) => *source = Source::Ended,
                    Ok(_) => {}
                    Err(error) => *source = broken(&error),
                },
            }
        }
        let mut bytes =
            vec![0; (self.bytes.load(Relaxed) - offset).min(STEP_BYTES as u64) as usize];
        if let Err(error) = self.copy.read_exact_at(&mut bytes, offset) {
            *self.source.lock().await = broken(&error);
            return None;
        }
        Some(bytes.into())
    }

    async fn read_more(&self, reader: &mut R) -> io::Result<usize> {
        let (mut bytes, end) = (BytesMut::with_capacity(STEP_BYTES), self.bytes.load(Relaxed));
        while let Err(error) = reader.read_buf(&mut bytes).await {
            match error.kind() {
                io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted => sleep(RETRY).await,
                // Input that fails on its first read counts as empty, since most programs read none.
                _ if end == 0 => break,
                _ => return Err(error),
            }
        }
        self.copy.write_all_at(&bytes, end)?;
        self.bytes.fetch_add(bytes.len() as u64, Relaxed);
        Ok(bytes.len())
    }

    /// Whether this input has what rank 0 was given, at the same place.
    pub async fn matches(&self, receipt: Receipt) -> bool {
        let mut comparison = pin!(self.compare(receipt));
        if let Ok(is_same) = timeout(EXPLAIN_AFTER, &mut comparison).await {
            return is_same;
        }
        say("waiting for standard input, to compare it with what the job was given");
        comparison.await
    }

    async fn compare(&self, Receipt { offset, blob }: Receipt) -> bool {
        let (end, known) = (offset.saturating_add(blob.bytes), self.bytes.load(Relaxed));
        if blob.bytes == 0 {
            let is_last = || async { self.read_at(end).await.is_some_and(|it| it.is_empty()) };
            return (self.is_terminal || is_last().await) && self.bytes.load(Relaxed) == end;
        } else if self.is_terminal && known < end {
            return false;
        }
        let mut hasher = blake3::Hasher::new();
        while let left @ 1.. = blob.bytes - hasher.count() {
            match self.read_at(end - left).await.filter(|it| !it.is_empty()) {
                Some(bytes) => hasher.update(&bytes[..left.min(bytes.len() as u64) as usize]),
                None => return false,
            };
        }
        hasher.finalize() == blob.digest.0
    }
}

fn broken<R>(error: &io::Error) -> Source<R> {
    say(&format!("standard input broke off: {error}"));
    Source::Broken
}

/// `eprintln!` would abort the program if its standard error cannot be written.
fn say(text: &str) {
    let _ = io::Write::write_all(&mut io::stderr(), format!("gridspan: {text}\n").as_bytes());
}

#[cfg(test)]
mod tests {
    use std::{io::Write, os::fd::OwnedFd, os::unix::net::UnixStream};

    use super::*;

    #[tokio::test]
    async fn non_blocking_input_that_has_nothing_yet_has_not_ended() {
        let (mut writer, reader) = UnixStream::pair().unwrap();
        reader.set_nonblocking(true).unwrap();
        // A file reads as standard input does.
        let reader = tokio::fs::File::from(File::from(OwnedFd::from(reader)));
        let input = Input::new(reader, false).unwrap();
        let mut first = pin!(input.read_at(0));
        assert!(timeout(RETRY * 20, &mut first).await.is_err(), "nothing has been written");
        writer.write_all(b"late").unwrap();
        assert_eq!(first.await.unwrap(), "late");
        drop(writer);
        assert_eq!(input.read_at(4).await.unwrap(), "");
    }
}
