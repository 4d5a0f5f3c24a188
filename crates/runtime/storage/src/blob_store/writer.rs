//! Writes a blob as fast as it can be made: the job is not done until this is.
//!
//! The caller's thread only cuts blocks. One thread hashes them, and another writes them and starts
//! their way to the disk at once, so that the last sync has little left to do.

use std::{
    fs::File,
    io::{self, Write},
    sync::{
        Arc,
        mpsc::{Receiver, SyncSender, sync_channel},
    },
    thread::{self, JoinHandle},
};

use gridspan_model::{Digest, job::Blob, stores::hash_block};
use gridspan_recorder::{Purpose, count_written};
use tempfile::NamedTempFile;

use super::{
    BLOCK_BYTES, BlobStore,
    reader::{digest_of_blocks, trailer},
};
use crate::{room::Claim, start_write_back};

/// Lets each thread ride out another's pause, in a few megabytes.
const QUEUED_BLOCKS: usize = 8;

type Block = Arc<Vec<u8>>;

/// A blob that is being written. It leaves nothing behind unless it is finished.
pub struct BlobWriter {
    blob_store: BlobStore,
    draft: NamedTempFile,
    claim: Claim,
    handed_bytes: u64,
    block: Vec<u8>,
    hashing: Stage<(Blob, Vec<u8>)>,
    writing: Stage<io::Result<()>>,
}

struct Stage<T> {
    blocks: SyncSender<Block>,
    thread: JoinHandle<T>,
}

impl BlobWriter {
    pub(super) fn new(blob_store: BlobStore) -> io::Result<Self> {
        let draft = NamedTempFile::new_in(&blob_store.folder)?;
        let file = draft.as_file().try_clone()?;
        let claim = blob_store.room.claim(&file, 0)?;
        let (hashing, writing) = (Stage::start(hash)?, Stage::start(|blocks| write(file, blocks))?);
        Ok(Self { blob_store, draft, claim, handed_bytes: 0, block: Vec::new(), hashing, writing })
    }

    /// Reserves room for a blob of this length at once, and not block by block.
    pub fn reserve(self, bytes: u64) -> io::Result<Self> {
        self.claim.raise_to(bytes).map(|()| self)
    }

    /// Returns once the blob and its name are synced. `InvalidData` if it is not the one expected.
    pub fn finish(mut self, expected: Option<Blob>) -> io::Result<Blob> {
        if !self.block.is_empty() {
            self.hand_over()?;
        }
        let (blob, trailer) = self.hashing.end();
        self.writing.end()?;
        if expected.is_some_and(|expected| expected != blob) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the bytes have another hash"));
        }
        self.draft.write_all(&trailer)?;
        self.blob_store.keep(self.draft, blob)
    }

    fn hand_over(&mut self) -> io::Result<()> {
        self.claim.raise_to(self.handed_bytes + self.block.len() as u64)?;
        self.handed_bytes += self.block.len() as u64;
        let block = Arc::new(std::mem::take(&mut self.block));
        for blocks in [&self.hashing.blocks, &self.writing.blocks] {
            blocks.send(block.clone()).map_err(|_| io::Error::other("the disk refused a write"))?;
        }
        Ok(())
    }
}

impl Write for BlobWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let room = BLOCK_BYTES as usize - self.block.len();
        let taken = bytes.len().min(room);
        self.block.reserve_exact(room);
        self.block.extend_from_slice(&bytes[..taken]);
        if taken == room {
            self.hand_over()?;
        }
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl<T: Send + 'static> Stage<T> {
    fn start(work: impl FnOnce(Receiver<Block>) -> T + Send + 'static) -> io::Result<Self> {
        let (blocks, receiver) = sync_channel(QUEUED_BLOCKS);
        Ok(Self { blocks, thread: thread::Builder::new().spawn(|| work(receiver))? })
    }

    fn end(self) -> T {
        drop(self.blocks);
        self.thread.join().expect("a panic stops the whole process")
    }
}

/// The blob's name, and what follows its bytes in the file.
fn hash(blocks: Receiver<Block>) -> (Blob, Vec<u8>) {
    let mut checksums = Vec::new();
    let mut hashes = Vec::new();
    let mut bytes = 0;
    let mut last_block = Block::default();
    for block in blocks {
        checksums.push(crc32fast::hash(&block));
        hashes.push(hash_block(bytes, &block));
        bytes += block.len() as u64;
        last_block = block;
    }
    let digest = digest_of_blocks(bytes, &hashes);
    let digest = digest.unwrap_or_else(|| Digest(blake3::hash(&last_block).into()));
    (Blob { digest, bytes }, trailer(0, digest, &checksums, &hashes))
}

fn write(mut file: File, blocks: Receiver<Block>) -> io::Result<()> {
    for (block, offset) in blocks.iter().zip((0..).step_by(BLOCK_BYTES as usize)) {
        file.write_all(&block)?;
        count_written(Purpose::Results, block.len() as u64);
        start_write_back(&file, offset..offset + BLOCK_BYTES);
    }
    Ok(())
}
