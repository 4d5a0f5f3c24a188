//! Reads a blob, checking each block before it is handed on.

use std::{fs::File, io, ops::Range, os::unix::fs::FileExt, path::Path};

use gridspan_model::job::Blob;

use super::BLOCK_BYTES;

pub(super) const CHECKSUM_BYTES: u64 = size_of::<u32>() as u64;

/// Where a blob's file has its hash, after the bytes and their checksums.
pub(super) fn digest_offset(blob: Blob) -> u64 {
    blob.bytes.saturating_add(blob.bytes.div_ceil(BLOCK_BYTES) * CHECKSUM_BYTES)
}

pub(super) fn file_bytes(blob: Blob) -> u64 {
    digest_offset(blob).saturating_add(blob.digest.0.len() as u64)
}

/// An open blob, which can be read from any offset.
pub struct BlobReader {
    pub(super) file: File,
    pub(super) blob: Blob,
}

impl BlobReader {
    pub(super) fn open(path: &Path, blob: Blob) -> io::Result<Self> {
        let file = File::open(path)?;
        let mut digest = [0; 32];
        file.read_exact_at(&mut digest, digest_offset(blob))?;
        require(digest == blob.digest.0)?;
        Ok(Self { file, blob })
    }

    /// The start of `range`, as far as the end of one block. `range` is in the blob, and not empty.
    pub fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let block = range.start / BLOCK_BYTES;
        let start = block * BLOCK_BYTES;
        let mut bytes = vec![0; BLOCK_BYTES.min(self.blob.bytes - start) as usize];
        self.file.read_exact_at(&mut bytes, start)?;
        let mut checksum = [0; CHECKSUM_BYTES as usize];
        self.file.read_exact_at(&mut checksum, self.blob.bytes + block * CHECKSUM_BYTES)?;
        require(crc32fast::hash(&bytes) == u32::from_le_bytes(checksum))?;
        bytes.truncate((range.end - start) as usize);
        bytes.drain(..(range.start - start) as usize);
        Ok(bytes)
    }

    pub(super) fn verify(&self) -> io::Result<()> {
        let mut hasher = blake3::Hasher::new();
        while hasher.count() < self.blob.bytes {
            hasher.update(&self.read(hasher.count()..self.blob.bytes)?);
        }
        require(hasher.finalize() == self.blob.digest.0)
    }
}

pub(super) fn require(sound: bool) -> io::Result<()> {
    let damaged = || io::Error::new(io::ErrorKind::InvalidData, "the copy fails its checksum");
    sound.then_some(()).ok_or_else(damaged)
}
