//! Files of partials and results, to and from streams.
//!
//! The disk is used on another thread, since it may stall, and the runtime's own threads carry the
//! heartbeats.

use std::{
    fs::File,
    io::{self, Read, Write},
    time::Duration,
};

use gridspan_storage::blob_store::BLOCK_BYTES;
use gridspan_transport::{Stream, wire};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};

use crate::{
    tasks::blocking,
    transfer::{INTER_SITE_STALL, TransferError, within},
};

/// Sends the length of a file that has just been opened, or that there is none, and then its bytes.
pub async fn send(stream: &mut Stream, file: Option<File>) -> io::Result<()> {
    let measure = move || file.map(|file| Ok((file.metadata()?.len(), file))).transpose();
    let measured: io::Result<_> = blocking(measure).await;
    let (bytes, file) = measured?.unzip();
    within(INTER_SITE_STALL, wire::write(stream, &bytes)).await?;
    let Some((bytes, mut file)) = bytes.zip(file) else { return Ok(()) };
    let mut buffer = Vec::new();
    for start in (0..bytes).step_by(BLOCK_BYTES as usize) {
        buffer.resize(BLOCK_BYTES.min(bytes - start) as usize, 0);
        let read = move || file.read_exact(&mut buffer).map(|()| (file, buffer));
        (file, buffer) = blocking(read).await?;
        within(INTER_SITE_STALL, stream.write_all(&buffer)).await?;
    }
    // The file may have been removed meanwhile, and closing it then frees its blocks.
    tokio::task::spawn_blocking(|| drop(file));
    within(INTER_SITE_STALL, stream.flush()).await
}

pub async fn receive_into<W: Write + Send + 'static>(
    stream: &mut (impl AsyncRead + Unpin),
    mut sink: W,
    bytes: u64,
    stall: Duration,
) -> Result<W, TransferError> {
    let mut buffer = Vec::new();
    for start in (0..bytes).step_by(BLOCK_BYTES as usize) {
        buffer.resize(BLOCK_BYTES.min(bytes - start) as usize, 0);
        within(stall, stream.read_exact(&mut buffer)).await.map_err(TransferError::Source)?;
        let write = move || sink.write_all(&buffer).map(|()| (sink, buffer));
        (sink, buffer) = blocking(write).await.map_err(TransferError::Sink)?;
    }
    Ok(sink)
}
