//! A blob whose blocks are written in any order, and again if they change.
//!
//! BLAKE3 is a tree, in which each block is a subtree. So a block is hashed when it is written, and
//! finishing the blob reads nothing.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::SystemTime,
};

use gridspan_model::{
    Digest,
    job::Blob,
    stores::{Piece, Share, digest_of, hash_block},
};
use gridspan_recorder::{Purpose, count_written};
use nix::fcntl::{PosixFadviseAdvice::POSIX_FADV_DONTNEED, posix_fadvise};
use tempfile::NamedTempFile;

use super::{BLOCK_BYTES, BlobStore, reader::trailer};
use crate::{room::Claim, start_write_back};

/// No block of zeros has this checksum, so a hole cannot be read.
const HOLE: (u32, Digest) = (0, Digest([0; 32]));

/// A blob of known length that is being written. It leaves nothing behind unless it is finished.
pub struct BlobDraft {
    blob_store: BlobStore,
    file: NamedTempFile,
    /// Where in the blob the file begins. Blocks are numbered from there.
    origin: u64,
    bytes: u64,
    /// It grows with the blocks, so that a draft takes no room from partials before it must.
    claim: Claim,
    begun_bytes: AtomicU64,
    /// Those that have been written whole.
    blocks: Mutex<BTreeMap<u64, Block>>,
}

#[derive(Clone, Copy)]
struct Block {
    checksum: u32,
    hash: Digest,
    /// The blob's digest, if this is its only block.
    digest: Option<Digest>,
}

impl BlobDraft {
    pub(super) fn new(blob_store: BlobStore, bytes: Range<u64>) -> io::Result<Self> {
        let file = NamedTempFile::new_in(&blob_store.folder)?;
        Ok(Self {
            claim: blob_store.room.claim(file.as_file(), 0)?,
            blob_store,
            file,
            origin: bytes.start,
            bytes: bytes.end - bytes.start,
            begun_bytes: 0.into(),
            blocks: Mutex::default(),
        })
    }

    /// Reserves room for all the blocks that have yet to be written.
    pub fn reserve_rest(&self) -> io::Result<()> {
        self.claim.raise_to(self.bytes)
    }

    /// Several threads may call this at once, for different blocks.
    pub fn write_block(&self, number: u64, block: &[u8]) -> io::Result<()> {
        let offset = number * BLOCK_BYTES;
        assert_eq!(block.len() as u64, BLOCK_BYTES.min(self.bytes - offset));
        if self.blocks.lock().unwrap().remove(&number).is_none() {
            let length = block.len() as u64;
            self.claim.raise_to(self.begun_bytes.fetch_add(length, Relaxed) + length)?;
        }
        self.file.as_file().write_all_at(block, offset)?;
        count_written(Purpose::Results, block.len() as u64);
        start_write_back(self.file.as_file(), offset..offset + BLOCK_BYTES);
        let written = Block {
            checksum: crc32fast::hash(block),
            hash: hash_block(self.origin + offset, block),
            digest: (self.bytes <= BLOCK_BYTES).then(|| Digest(blake3::hash(block).into())),
        };
        self.blocks.lock().unwrap().insert(number, written);
        Ok(())
    }

    /// After an error the draft must be dropped: Linux reports a lost write only once.
    pub fn sync(&self) -> io::Result<()> {
        self.file.as_file().sync_data()
    }

    /// Drops a synced block from the page cache, so that the next read is of the disk.
    pub fn forget_block(&self, number: u64) {
        let [offset, length] = [number * BLOCK_BYTES, BLOCK_BYTES].map(|bytes| bytes as i64);
        let _ = posix_fadvise(self.file.as_file(), offset, length, POSIX_FADV_DONTNEED);
    }

    /// Reads a block back, against the checksum that it had when it was written.
    pub fn read_block(&self, number: u64) -> io::Result<Vec<u8>> {
        let offset = number * BLOCK_BYTES;
        let mut bytes = vec![0; BLOCK_BYTES.min(self.bytes - offset) as usize];
        self.file.as_file().read_exact_at(&mut bytes, offset)?;
        let written = self.blocks.lock().unwrap().get(&number).copied();
        if written.is_none_or(|block| block.checksum != crc32fast::hash(&bytes)) {
            let why = format!("block {number} of the draft has changed on the disk");
            return Err(io::Error::new(io::ErrorKind::InvalidData, why));
        }
        Ok(bytes)
    }

    /// Returns once the blob and its name are synced. Every block must have been written.
    pub fn finish(self) -> io::Result<Blob> {
        assert!(!self.blob_store.has_shares, "a store host keeps only shares");
        let all = self.piece(0..self.bytes);
        let digest = match all.hashes[..] {
            [] => Digest(blake3::hash(&[]).into()),
            [_] => self.blocks.lock().unwrap()[&0].digest.expect("it is the only block"),
            _ => digest_of(self.bytes, [&all]).expect("the piece covers the blob"),
        };
        self.keep_as(digest)
    }

    /// The same on a store host, which has written only these pieces of the blob.
    pub fn finish_share(self, pieces: impl IntoIterator<Item = Range<u64>>) -> io::Result<Share> {
        assert!(self.blob_store.has_shares, "only a store host keeps shares");
        let pieces = pieces.into_iter().map(|bytes| self.piece(bytes)).collect();
        let unique = format!("{:?} {:?}", self.file.path(), SystemTime::now());
        let name = Digest(blake3::hash(unique.as_bytes()).into());
        Ok(Share { origin: self.origin, file: self.keep_as(name)?, pieces })
    }

    fn piece(&self, bytes: Range<u64>) -> Piece {
        let [start, end] =
            [bytes.start, bytes.end].map(|at| (at - self.origin).div_ceil(BLOCK_BYTES));
        let blocks = self.blocks.lock().unwrap();
        Piece::of(bytes, &Vec::from_iter(blocks.range(start..end).map(|(_, block)| block.hash)))
    }

    fn keep_as(self, digest: Digest) -> io::Result<Blob> {
        let blocks = self.blocks.into_inner().unwrap();
        let all = (0..self.bytes.div_ceil(BLOCK_BYTES)).map(|number| blocks.get(&number));
        let sums = all.map(|block| block.map_or(HOLE, |block| (block.checksum, block.hash)));
        let (checksums, hashes): (Vec<_>, Vec<_>) = sums.unzip();
        let trailer = trailer(self.origin, digest, &checksums, &hashes);
        self.file.as_file().write_all_at(&trailer, self.bytes)?;
        self.blob_store.keep(self.file, Blob { digest, bytes: self.bytes })
    }
}
