//! Values on a byte stream: a little-endian `u32` length, then the value as [`codec`] writes it.

use std::io;

use bytes::Bytes;
use gridspan_model::codec;
use serde::{Serialize, de::DeserializeOwned};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// The longest value. Bulk bytes follow a value on the stream instead of riding inside it.
pub const MAX_VALUE_BYTES: usize = 16 << 20;

/// A peer must send bytes before it can make us allocate more than this.
const FIRST_ALLOCATION_BYTES: usize = 64 << 10;

const LENGTH_BYTES: usize = size_of::<u32>();

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    codec::encode(value).into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    Ok(codec::decode(bytes)?)
}

/// Writes the value and flushes the stream.
pub async fn write<T: Serialize + ?Sized>(
    stream: &mut (impl AsyncWrite + Unpin + ?Sized),
    value: &T,
) -> io::Result<()> {
    let mut frame = codec::try_append(value, vec![0; LENGTH_BYTES])?;
    let length = checked(frame.len() - LENGTH_BYTES)? as u32;
    frame[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    stream.write_all(&frame).await?;
    stream.flush().await
}

/// Reads one value and not a byte more. The stream's end is `UnexpectedEof`. Not cancel safe.
pub async fn read<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin + ?Sized),
) -> io::Result<T> {
    let length = checked(stream.read_u32_le().await? as usize)?;
    let mut body = Vec::with_capacity(length.min(FIRST_ALLOCATION_BYTES));
    if stream.take(length as u64).read_to_end(&mut body).await? < length {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    decode(&body)
}

pub(crate) fn checked(length: usize) -> io::Result<usize> {
    if length > MAX_VALUE_BYTES {
        let reason = format!("a value of {length} bytes is over the limit of {MAX_VALUE_BYTES}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
    }
    Ok(length)
}

#[cfg(test)]
mod tests {
    use std::{ffi::OsStr, os::unix::ffi::OsStrExt, path::Path};

    #[tokio::test]
    async fn a_path_that_is_not_utf8_fails_the_write_and_not_the_process() {
        let mut stream = Vec::new();
        let written = super::write(&mut stream, Path::new(OsStr::from_bytes(b"\xff"))).await;
        assert!(written.unwrap_err().to_string().contains("UTF-8"));
        assert!(stream.is_empty());
    }
}
