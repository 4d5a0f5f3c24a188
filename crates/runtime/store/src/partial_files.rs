//! Files of partials and results, to and from streams.
//!
//! The disk is used on another thread, since it may stall, and the runtime's own threads carry the
//! heartbeats. It works on one block while the stream carries another.

use std::{
    fs::File,
    io::{self, Read, Write},
    mem,
    time::Duration,
};

use gridspan_io::{
    tasks::blocking,
    transfer::{TransferError, within},
};
use gridspan_storage::blob_store::BLOCK_BYTES;
use gridspan_transport::{Stream, wire};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};

/// Sends the length of a file that has just been opened, or that there is none, and then its bytes.
/// It waits for as long as the reader does.
pub async fn send(stream: &mut Stream, file: Option<File>) -> io::Result<()> {
    let measure = move || file.map(|file| Ok((file.metadata()?.len(), file))).transpose();
    let measured: io::Result<_> = blocking(measure).await;
    let (bytes, file) = measured?.unzip();
    wire::write(stream, &bytes).await?;
    let Some((bytes, mut file)) = bytes.zip(file) else { return Ok(()) };
    let mut buffer = Vec::new();
    let mut ready = Vec::new();
    for start in (0..bytes).step_by(BLOCK_BYTES as usize) {
        buffer.resize(BLOCK_BYTES.min(bytes - start) as usize, 0);
        let reading = blocking(move || file.read_exact(&mut buffer).map(|()| (file, buffer)));
        let (read, sent) = tokio::join!(reading, stream.write_all(&ready));
        (file, buffer) = sent.and(read)?;
        mem::swap(&mut buffer, &mut ready);
    }
    stream.write_all(&ready).await?;
    // The file may have been removed meanwhile, and closing it then frees its blocks.
    tokio::task::spawn_blocking(|| drop(file));
    stream.flush().await
}

pub async fn receive_into<W: Write + Send + 'static>(
    stream: &mut (impl AsyncRead + Unpin),
    mut sink: W,
    bytes: u64,
    stall: Duration,
) -> Result<W, TransferError> {
    let mut buffer = Vec::new();
    let mut ready = vec![0; BLOCK_BYTES.min(bytes) as usize];
    within(stall, stream.read_exact(&mut ready)).await.map_err(TransferError::Source)?;
    let mut left_bytes = bytes;
    while left_bytes > 0 {
        left_bytes -= ready.len() as u64;
        buffer.resize(BLOCK_BYTES.min(left_bytes) as usize, 0);
        let writing = blocking(move || sink.write_all(&ready).map(|()| (sink, ready)));
        let (written, received) =
            tokio::join!(writing, within(stall, stream.read_exact(&mut buffer)));
        (sink, ready) = written.map_err(TransferError::Sink)?;
        received.map_err(TransferError::Source)?;
        mem::swap(&mut buffer, &mut ready);
    }
    Ok(sink)
}
