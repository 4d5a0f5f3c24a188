//! Reads a blob, checking each block before it is handed on.

use std::{fs::File, io, ops::Range, os::unix::fs::FileExt, path::Path};

use gridspan_model::{
    Digest,
    job::Blob,
    stores::{Piece, digest_of, hash_block},
};

use super::BLOCK_BYTES;

pub(super) const CHECKSUM_BYTES: u64 = size_of::<u32>() as u64;
const HASH_BYTES: u64 = size_of::<Digest>() as u64;

/// Begins the table of the blocks' hashes, which a file of 0.6 or earlier lacks. Eight bytes follow
/// that say where in its blob the file begins.
const TABLE_MARK: [u8; 8] = *b"blockmap";
const TABLE_HEADER_BYTES: u64 = 16;

/// Where a blob's file has its hash, after the bytes and their checksums.
pub(super) fn digest_offset(blob: Blob) -> u64 {
    blob.bytes.saturating_add(blob.bytes.div_ceil(BLOCK_BYTES) * CHECKSUM_BYTES)
}

fn table_offset(blob: Blob) -> u64 {
    digest_offset(blob).saturating_add(HASH_BYTES)
}

/// Where a blob's file has the hash of the block with this number.
pub(super) fn hash_offset(blob: Blob, block: u64) -> u64 {
    table_offset(blob).saturating_add(TABLE_HEADER_BYTES + block * HASH_BYTES)
}

/// What follows the bytes in a file that begins at `origin` in its blob.
pub(super) fn trailer(
    origin: u64,
    digest: Digest,
    checksums: &[u32],
    hashes: &[Digest],
) -> Vec<u8> {
    let checksums = checksums.iter().flat_map(|checksum| checksum.to_le_bytes());
    let table_header = TABLE_MARK.into_iter().chain(origin.to_le_bytes());
    let hashes = hashes.iter().flat_map(|hash| hash.0);
    checksums.chain(digest.0).chain(table_header).chain(hashes).collect()
}

/// The digest of a blob from its blocks' hashes. `None` if it has one block or none, whose bytes
/// must then be hashed as a whole.
pub(super) fn digest_of_blocks(bytes: u64, hashes: &[Digest]) -> Option<Digest> {
    (hashes.len() > 1).then(|| digest_of(bytes, [&Piece::of(0..bytes, hashes)]))?
}

/// `None` if the file has no table.
fn origin_in_table(file: &File, blob: Blob) -> Option<u64> {
    let mut header = [0; TABLE_HEADER_BYTES as usize];
    file.read_exact_at(&mut header, table_offset(blob)).ok()?;
    Some(u64::from_le_bytes(header.strip_prefix(&TABLE_MARK)?.try_into().ok()?))
}

/// How long the file is if it is whole, without a store host's spare label.
pub(super) fn file_bytes(file: &File, blob: Blob) -> u64 {
    match origin_in_table(file, blob) {
        Some(_) => hash_offset(blob, blob.bytes.div_ceil(BLOCK_BYTES)),
        None => table_offset(blob),
    }
}

/// An open blob, which can be read from any offset.
pub struct BlobReader {
    pub(super) file: File,
    pub(super) blob: Blob,
    /// Where in its blob the file begins, if it has a table of hashes.
    pub(super) origin: Option<u64>,
}

impl BlobReader {
    pub(super) fn open(path: &Path, blob: Blob) -> io::Result<Self> {
        let file = File::open(path)?;
        let mut digest = [0; 32];
        file.read_exact_at(&mut digest, digest_offset(blob))?;
        require(digest == blob.digest.0)?;
        Ok(Self::of(file, blob))
    }

    pub(super) fn of(file: File, blob: Blob) -> Self {
        Self { origin: origin_in_table(&file, blob), file, blob }
    }

    /// The start of `range`, as far as the end of one block. `range` is in the blob, and not empty.
    pub fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let block = range.start / BLOCK_BYTES;
        let start = block * BLOCK_BYTES;
        let (mut bytes, _) = self.read_and_hash(block, self.origin.unwrap_or(0))?;
        bytes.truncate((range.end - start) as usize);
        bytes.drain(..(range.start - start) as usize);
        Ok(bytes)
    }

    /// Checks only the block's CRC, which is enough for a reader that hashes the whole blob.
    pub fn read_block(&self, block: u64) -> io::Result<Vec<u8>> {
        let start = block * BLOCK_BYTES;
        let mut bytes = vec![0; BLOCK_BYTES.min(self.blob.bytes - start) as usize];
        self.file.read_exact_at(&mut bytes, start)?;
        let mut checksum = [0; CHECKSUM_BYTES as usize];
        self.file.read_exact_at(&mut checksum, self.blob.bytes + block * CHECKSUM_BYTES)?;
        require(crc32fast::hash(&bytes) == u32::from_le_bytes(checksum)).map(|()| bytes)
    }

    /// The file is taken to begin at `origin` in its blob.
    pub(super) fn read_and_hash(&self, block: u64, origin: u64) -> io::Result<(Vec<u8>, Digest)> {
        let fits =
            origin.is_multiple_of(BLOCK_BYTES) && origin.checked_add(self.blob.bytes).is_some();
        require(fits && self.origin.is_none_or(|noted| noted == origin))?;
        let bytes = self.read_block(block)?;
        let hash = hash_block(origin + block * BLOCK_BYTES, &bytes);
        if self.origin.is_some() {
            let mut noted = [0; HASH_BYTES as usize];
            self.file.read_exact_at(&mut noted, hash_offset(self.blob, block))?;
            require(noted == hash.0)?;
        }
        Ok((bytes, hash))
    }

    pub(super) fn verify(&self) -> io::Result<()> {
        let mut hashes = Vec::new();
        let mut last_block = Vec::new();
        for block in 0..self.blob.bytes.div_ceil(BLOCK_BYTES) {
            let (bytes, hash) = self.read_and_hash(block, 0)?;
            hashes.push(hash);
            last_block = bytes;
        }
        let digest = digest_of_blocks(self.blob.bytes, &hashes);
        require(
            digest.unwrap_or_else(|| Digest(blake3::hash(&last_block).into())) == self.blob.digest,
        )
    }
}

pub(super) fn require(sound: bool) -> io::Result<()> {
    let damaged = || io::Error::new(io::ErrorKind::InvalidData, "the copy fails its checksum");
    sound.then_some(()).ok_or_else(damaged)
}
