//! Joins two byte streams.

use std::io;

use bytes::Bytes;
use gridspan_folder::Clock;
use gridspan_transport::wire;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::watch,
};

use crate::site_proxy::Folder;

/// A buffer starts small, since most of a large job's tunnels carry next to nothing.
const FIRST_BUFFER_BYTES: usize = 2 << 10;
const LARGEST_BUFFER_BYTES: usize = 256 << 10;

/// Copies both ways until both have ended. Trouble on the `local` side means that a rank has closed
/// or exited, and is passed on as an orderly end. Trouble on the `remote` side is returned, and is
/// not passed on: the rank must not conclude from a broken path that its peer has closed.
///
/// Between two sites that share a `folder`, bytes go in frames, and
/// a frame carries the sender's clock if that has moved. The other site takes it up before a rank
/// sees the bytes.
pub async fn pump(
    local: &mut (impl AsyncRead + AsyncWrite + Unpin),
    remote: &mut (impl AsyncRead + AsyncWrite + Unpin),
    folder: Option<&Folder>,
) -> io::Result<()> {
    let (mut from_local, mut to_local) = tokio::io::split(local);
    let (mut from_remote, mut to_remote) = tokio::io::split(remote);
    let outwards = async {
        let (mut buffer, mut clock) = (Vec::new(), folder.map(|it| it.known.subscribe()));
        clock.iter_mut().for_each(watch::Receiver::mark_changed);
        while let Ok(true) = refill(&mut from_local, &mut buffer).await {
            let framed = clock.as_mut().map(|clock| frame(clock, &buffer));
            to_remote.write_all(framed.as_ref().unwrap_or(&buffer)).await?;
        }
        to_remote.shutdown().await
    };
    let inwards = async {
        let (mut buffer, mut left, mut is_open) = (Vec::new(), 0, true);
        while match folder {
            Some(folder) => {
                refill_from_frames(&mut from_remote, &mut buffer, &mut left, folder).await?
            }
            None => refill(&mut from_remote, &mut buffer).await?,
        } {
            is_open = is_open && to_local.write_all(&buffer).await.is_ok();
        }
        let _ = to_local.shutdown().await;
        Ok(())
    };
    tokio::try_join!(outwards, inwards).map(drop)
}

/// One buffer, so that a small message stays one packet.
fn frame(clock: &mut watch::Receiver<Clock>, bytes: &[u8]) -> Vec<u8> {
    let has_moved = clock.has_changed().unwrap_or(false);
    let stamp = if has_moved { wire::encode(&*clock.borrow_and_update()) } else { Bytes::new() };
    let lengths = [stamp.len(), bytes.len()].map(|it| (it as u32).to_le_bytes());
    [lengths.as_flattened(), &stamp, bytes].concat()
}

/// `left` counts the unread bytes of the current frame. False at the stream's end.
async fn refill_from_frames(
    source: &mut (impl AsyncRead + Unpin),
    buffer: &mut Vec<u8>,
    left: &mut u64,
    folder: &Folder,
) -> io::Result<bool> {
    while *left == 0 {
        let Some(bytes) = read_frame_header(source, folder).await? else { return Ok(false) };
        *left = bytes;
    }
    buffer.clear();
    buffer.reserve_exact(LARGEST_BUFFER_BYTES.min(*left as usize));
    let read = source.take(*left).read_buf(buffer).await?;
    *left -= read as u64;
    if read == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(true) }
}

/// Takes up the frame's clock, and returns the length of its bytes. `None` at the stream's end.
async fn read_frame_header(
    source: &mut (impl AsyncRead + Unpin),
    folder: &Folder,
) -> io::Result<Option<u64>> {
    let mut header = [0; 8];
    let first = source.read(&mut header).await?;
    if first == 0 {
        return Ok(None);
    }
    source.read_exact(&mut header[first..]).await?;
    let (header, mut stamp) = (u64::from_le_bytes(header), Vec::new());
    if source.take(header & u64::from(u32::MAX)).read_to_end(&mut stamp).await? > 0 {
        folder.hear_of(&wire::decode(&stamp)?).await;
    }
    Ok(Some(header >> 32))
}

async fn refill(source: &mut (impl AsyncRead + Unpin), buffer: &mut Vec<u8>) -> io::Result<bool> {
    let wanted = (buffer.len() * 2).clamp(FIRST_BUFFER_BYTES, LARGEST_BUFFER_BYTES);
    buffer.clear();
    buffer.reserve_exact(wanted);
    Ok(source.read_buf(buffer).await? > 0)
}
