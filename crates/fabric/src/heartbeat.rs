//! Answers that may take any time, from a peer that may be frozen.
//!
//! Until it has the answer the peer keeps writing `None`, so silence means trouble and slow work
//! does not.

use std::{io, pin::pin, time::Duration};

use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    time::timeout,
};

use crate::wire;

const BEAT: Duration = Duration::from_millis(250);

/// Eight missed beats: more than a loaded machine or a rerouted stream stalls.
pub const SILENCE: Duration = Duration::from_secs(2);

/// Does the work, and writes its outcome. The work is dropped if the asker goes away.
pub async fn answer<T: Serialize>(
    stream: &mut (impl AsyncWrite + Unpin + ?Sized),
    work: impl Future<Output = T>,
) -> io::Result<()> {
    let outcome = during(stream, work).await?;
    wire::write(stream, &Some(outcome)).await
}

/// Beats until the work is done, and leaves the answer, a `Some`, to the caller.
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

/// Waits for the answer for as long as the peer's heart beats.
pub async fn listen<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin + ?Sized),
) -> io::Result<T> {
    loop {
        if let Some(answer) = timeout(SILENCE, wire::read(stream)).await?? {
            return Ok(answer);
        }
    }
}
