//! Replaces just the damaged blocks of a blob, in its own file.
//!
//! That takes no room for a second copy, and the other replicas need not have the blocks that are
//! sound here. A write that is torn spoils only what was bad already.

use std::{fs::File, io, ops::Range, os::unix::fs::FileExt};

use gridspan_model::{job::Blob, stores::hash_block};

use super::{
    BLOCK_BYTES, BlobReader, BlobStore,
    reader::{CHECKSUM_BYTES, digest_offset, file_bytes, hash_offset, require},
};

/// A damaged copy that is being repaired.
pub struct BlobMender {
    blob_store: BlobStore,
    copy: BlobReader,
}

impl BlobMender {
    pub(super) fn open(blob_store: BlobStore, blob: Blob) -> io::Result<Self> {
        let file = File::options().read(true).write(true).open(blob_store.path(blob))?;
        require(file.metadata()?.len() == file_bytes(&file, blob))?;
        let copy = BlobReader::of(file, blob);
        require(copy.origin.is_none_or(|origin| origin == 0))?;
        Ok(Self { blob_store, copy })
    }

    /// The runs of blocks that fail their checksums, or cannot be read.
    pub fn damage(&self) -> Vec<Range<u64>> {
        let end = self.copy.blob.bytes;
        let starts = (0..end).step_by(BLOCK_BYTES as usize);
        let blocks = starts.map(|start| start..end.min(start + BLOCK_BYTES));
        let bad = blocks.filter(|block| self.copy.read(block.clone()).is_err());
        gridspan_model::ChunkSet::from_iter(bad).ranges().collect()
    }

    /// Returns once the block that begins at `start` is synced.
    pub fn replace(&self, start: u64, block: &[u8]) -> io::Result<()> {
        let checksum_at = self.copy.blob.bytes + start / BLOCK_BYTES * CHECKSUM_BYTES;
        self.copy.file.write_all_at(block, start)?;
        if self.copy.origin.is_some() {
            let hash_at = hash_offset(self.copy.blob, start / BLOCK_BYTES);
            self.copy.file.write_all_at(&hash_block(start, block).0, hash_at)?;
        }
        self.write_and_sync(&crc32fast::hash(block).to_le_bytes(), checksum_at)
    }

    /// Fails unless the copy now has the blob's hash.
    pub fn finish(&self) -> io::Result<()> {
        let blob = self.copy.blob;
        self.copy.verify()?;
        self.write_and_sync(&blob.digest.0, digest_offset(blob))?;
        self.blob_store.sync_name(blob)
    }

    /// Writes a checksum or a hash. After a failed sync the page cache still has the right bytes, and
    /// the next reader would take them for the disk's. So the sum is then spoilt again.
    fn write_and_sync(&self, sum: &[u8], offset: u64) -> io::Result<()> {
        let file = &self.copy.file;
        file.write_all_at(sum, offset)?;
        file.sync_data().inspect_err(|_| {
            let _ = file.write_all_at(&[!sum[0]], offset);
        })
    }
}
