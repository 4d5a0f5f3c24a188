//! A blob whose blocks are written in any order, and again if they change.
//!
//! BLAKE3 is a tree, in which each block is a subtree. So a block is hashed when it is written, and
//! finishing the blob reads nothing.

use std::{
    io,
    os::unix::fs::FileExt,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use blake3::hazmat::{self, ChainingValue, HasherExt, Mode};
use gridspan_model::{Digest, job::Blob};
use tempfile::NamedTempFile;

use super::{BLOCK_BYTES, BlobStore, start_write_back};
use crate::room::Claim;

/// A blob of known length that is being written. It leaves nothing behind unless it is finished.
pub struct BlobDraft {
    blob_store: BlobStore,
    file: NamedTempFile,
    bytes: u64,
    /// It grows with the blocks, so that a draft takes no room from partials before it must.
    claim: Claim,
    begun_bytes: AtomicU64,
    /// `None` for a block that has not been written whole.
    blocks: Mutex<Vec<Option<Block>>>,
}

#[derive(Clone, Copy)]
struct Block {
    checksum: u32,
    /// For a blob's only block, this is the blob's digest.
    hash: ChainingValue,
}

impl BlobDraft {
    pub(super) fn new(blob_store: BlobStore, bytes: u64) -> io::Result<Self> {
        blob_store.room.require(bytes)?;
        let file = NamedTempFile::new_in(&blob_store.folder)?;
        let blocks = Mutex::new(vec![None; bytes.div_ceil(BLOCK_BYTES) as usize]);
        let claim = blob_store.room.claim(file.as_file(), 0)?;
        Ok(Self { blob_store, file, bytes, claim, begun_bytes: 0.into(), blocks })
    }

    /// Reserves room for all the blocks that have yet to be written.
    pub fn reserve_rest(&self) -> io::Result<()> {
        self.claim.raise_to(self.bytes)
    }

    /// Several threads may call this at once, for different blocks.
    pub fn write_block(&self, number: u64, block: &[u8]) -> io::Result<()> {
        let offset = number * BLOCK_BYTES;
        assert_eq!(block.len() as u64, BLOCK_BYTES.min(self.bytes - offset));
        if self.blocks.lock().unwrap()[number as usize].take().is_none() {
            let length = block.len() as u64;
            self.claim.raise_to(self.begun_bytes.fetch_add(length, Relaxed) + length)?;
        }
        self.file.as_file().write_all_at(block, offset)?;
        start_write_back(self.file.as_file(), offset);
        let hash = match self.bytes <= BLOCK_BYTES {
            true => blake3::hash(block).into(),
            false => {
                blake3::Hasher::new().set_input_offset(offset).update(block).finalize_non_root()
            }
        };
        let written = Block { checksum: crc32fast::hash(block), hash };
        self.blocks.lock().unwrap()[number as usize] = Some(written);
        Ok(())
    }

    /// After an error the draft must be dropped: Linux reports a lost write only once.
    pub fn sync(&self) -> io::Result<()> {
        self.file.as_file().sync_data()
    }

    /// Reads a block back, against the checksum that it had when it was written.
    pub fn read_block(&self, number: u64) -> io::Result<Vec<u8>> {
        let offset = number * BLOCK_BYTES;
        let mut bytes = vec![0; BLOCK_BYTES.min(self.bytes - offset) as usize];
        self.file.as_file().read_exact_at(&mut bytes, offset)?;
        let written = self.blocks.lock().unwrap()[number as usize];
        if written.is_none_or(|block| block.checksum != crc32fast::hash(&bytes)) {
            let why = format!("block {number} of the draft has changed on the disk");
            return Err(io::Error::new(io::ErrorKind::InvalidData, why));
        }
        Ok(bytes)
    }

    /// Returns once the blob and its name are synced. Every block must have been written.
    pub fn finish(self) -> io::Result<Blob> {
        let blocks: Option<Vec<Block>> = self.blocks.into_inner().unwrap().into_iter().collect();
        let blocks = blocks.expect("every block has been written");
        let digest = Digest(match &blocks[..] {
            [] => blake3::hash(&[]).into(),
            [only] => only.hash,
            all => {
                let [left, right] = hash_halves(all);
                hazmat::merge_subtrees_root(&left, &right, Mode::Hash).into()
            }
        });
        let checksums = blocks.iter().flat_map(|block| block.checksum.to_le_bytes());
        let trailer: Vec<u8> = checksums.chain(digest.0).collect();
        self.file.as_file().write_all_at(&trailer, self.bytes)?;
        self.blob_store.keep(self.file, Blob { digest, bytes: self.bytes })
    }
}

/// The hashes of the two children of the subtree that has these blocks, which are two or more.
fn hash_halves(blocks: &[Block]) -> [ChainingValue; 2] {
    let (left, right) = blocks.split_at(blocks.len().next_power_of_two() / 2);
    [left, right].map(|half| match half {
        [only] => only.hash,
        _ => {
            let [left, right] = hash_halves(half);
            hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    })
}
