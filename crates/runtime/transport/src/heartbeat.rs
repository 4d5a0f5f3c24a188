//! Answers that may take any time, from a peer that may be frozen.
//!
//! Until it has the answer the peer keeps writing `None`, so that slow work is not mistaken for a
//! failure.

use std::{
    io,
    pin::pin,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    time::timeout,
};
use tokio_util::io::InspectReader;

use crate::wire;

const BEAT: Duration = Duration::from_millis(250);

/// Eight missed beats: more than a loaded machine or a rerouted stream stalls.
pub const SILENCE: Duration = Duration::from_secs(2);

/// The largest bulk answer is a list of some millions of files, at about 25 bytes each.
const MAX_BULK_BYTES: u64 = 512 << 20;

/// A bulk answer is costly to ask for again, so it may outlast a change of route.
const BULK_STALL: Duration = Duration::from_secs(10);

/// Does the work, and writes its outcome. The work is dropped if the caller goes away.
pub async fn answer<T: Serialize>(
    stream: &mut (impl AsyncWrite + Unpin + ?Sized),
    work: impl Future<Output = T>,
) -> io::Result<()> {
    let outcome = during(stream, work).await?;
    wire::write(stream, &Some(outcome)).await
}

/// Sends heartbeats until the work is done, and leaves the answer, a `Some`, to the caller.
pub async fn during<T>(
    stream: &mut (impl AsyncWrite + Unpin + ?Sized),
    work: impl Future<Output = T>,
) -> io::Result<T> {
    let mut work = pin!(work);
    loop {
        match timeout(BEAT, &mut work).await {
            Ok(outcome) => return Ok(outcome),
            Err(_) => wire::write(stream, &None::<()>).await?,
        }
    }
}

/// Waits for the answer for as long as the peer sends heartbeats.
pub async fn listen<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin + ?Sized),
) -> io::Result<T> {
    loop {
        if let Some(answer) = read_unless_silent(stream, SILENCE).await? {
            return Ok(answer);
        }
    }
}

/// As [`answer`], for an outcome of any size: its length is the answer, and its bytes follow.
pub async fn answer_in_bulk<T: Serialize>(
    stream: &mut (impl AsyncWrite + Unpin + ?Sized),
    work: impl Future<Output = T>,
) -> io::Result<()> {
    let bytes = gridspan_model::codec::try_append(&during(stream, work).await?, Vec::new())?;
    wire::write(stream, &Some(bytes.len() as u64)).await?;
    stream.write_all(&bytes).await?;
    stream.flush().await
}

/// Waits for what [`answer_in_bulk`] writes.
pub async fn listen_in_bulk<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin + ?Sized),
) -> io::Result<T> {
    let length: u64 = listen(stream).await?;
    let (mut rest, mut bytes) = (stream.take(length.min(MAX_BULK_BYTES)), Vec::new());
    while timeout(BULK_STALL, rest.read_buf(&mut bytes)).await?? > 0 {}
    wire::decode(&bytes)
}

/// A large value may take any time on a slow link, as long as some of it keeps coming.
pub async fn read_unless_silent<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin + ?Sized),
    silence: Duration,
) -> io::Result<T> {
    let heard = AtomicBool::new(false);
    let mut stream = InspectReader::new(stream, |_| heard.store(true, Relaxed));
    let mut reading = pin!(wire::read(&mut stream));
    loop {
        match timeout(silence, &mut reading).await {
            Err(_) if heard.swap(false, Relaxed) => {}
            outcome => return outcome?,
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncWriteExt, duplex},
        time::sleep,
    };

    use super::*;

    /// Listens to a peer that sends the first `bytes` of its answer, one at each beat.
    async fn listen_to_trickle(answer: &str, bytes: usize) -> io::Result<String> {
        let ((mut local, mut remote), mut value) = (duplex(1024), Vec::new());
        wire::write(&mut value, &Some(answer)).await?;
        let trickle = async {
            for &byte in value.iter().take(bytes) {
                remote.write_u8(byte).await.unwrap();
                sleep(BEAT).await;
            }
        };
        tokio::join!(trickle, listen(&mut local)).1
    }

    #[tokio::test]
    async fn a_long_answer_on_a_slow_link_is_not_silence_unless_it_stops() {
        assert_eq!(listen_to_trickle("slowly", usize::MAX).await.unwrap(), "slowly");
        let stopped = listen_to_trickle("slowly", 7).await;
        assert_eq!(stopped.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
}
