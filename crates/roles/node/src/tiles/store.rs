//! A host's tiles of one cropped file: a file each, in the job's folders, which all its nodes read.
//!
//! A tile appears whole, by a rename, and ends with a checksum that also covers which tile of which
//! array it is. So no node need trust or wait for another, and any of them may add or remove a tile.

use std::{
    collections::VecDeque,
    fs::{self, File},
    io::{self, Read, Write},
    path::{Path, PathBuf},
    sync::Mutex,
};

use gridspan_model::{
    FileId,
    blocks::Block,
    job::{Crop, Divisible},
};
use gridspan_recorder::{Purpose, count_written};
use gridspan_transport::wire;
use tempfile::NamedTempFile;

use crate::host::HostJob;

const CHECKSUM_BYTES: usize = size_of::<u32>();

/// Tiles lie in memory only if it has room for so many boxes. With less, those that chunks are about to
/// read would evict each other.
const LEAST_BOXES_IN_MEMORY: u64 = 4;

/// The most that a job's tiles may take of a host.
#[derive(Clone, Copy)]
pub struct Room {
    pub memory_bytes: u64,
    pub disk_bytes: u64,
}

/// One cropped file's tiles on this host. All its methods may wait for the disk.
pub struct TileStore {
    on_host: HostJob,
    file: FileId,
    pub tile_bytes: usize,
    /// Has taken in what tells this array from any other.
    checksum: crc32fast::Hasher,
    room: Room,
    written: Mutex<Written>,
}

/// The tiles that this process has written and not yet evicted.
struct Written {
    is_in_memory: bool,
    /// The oldest first.
    tiles: VecDeque<Block>,
}

impl TileStore {
    pub fn new(
        on_host: HostJob,
        work: &Divisible,
        (file, crop): (FileId, &Crop),
        room: Room,
    ) -> Self {
        let mut checksum = crc32fast::Hasher::new();
        checksum.update(&wire::encode(&(&work.file(file).origin, &crop.tiling)));
        let boxes_bytes = crop.box_bytes.saturating_mul(LEAST_BOXES_IN_MEMORY);
        let is_in_memory = room.memory_bytes >= boxes_bytes.min(crop.tiling.blocks().bytes());
        Self {
            on_host,
            file,
            tile_bytes: crop.tiling.tile_bytes() as usize,
            checksum,
            room,
            written: Mutex::new(Written { is_in_memory, tiles: VecDeque::new() }),
        }
    }

    /// Those of the tiles that the host does not have.
    pub fn lacking(&self, tiles: impl IntoIterator<Item = Block>) -> Vec<Block> {
        let folders = Vec::from_iter(self.on_host.folders());
        let is_here = |tile| folders.iter().any(|folder| self.path(folder, tile).exists());
        tiles.into_iter().filter(|&tile| !is_here(tile)).collect()
    }

    /// `None` if the host lacks the tile. One that is damaged is removed.
    pub fn read(&self, tile: Block) -> io::Result<Option<Vec<u8>>> {
        for path in self.on_host.folders().map(|folder| self.path(folder, tile)) {
            let file = match File::open(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                opened => opened?,
            };
            let length = self.tile_bytes + CHECKSUM_BYTES;
            let mut bytes = Vec::with_capacity(length);
            let read = file.take(length as u64).read_to_end(&mut bytes);
            if read.is_ok_and(|read| read == length) {
                let stored = bytes.split_off(self.tile_bytes);
                if stored == self.checksum_of(tile, &bytes) {
                    return Ok(Some(bytes));
                }
            }
            tracing::error!(path = %path.display(), "a tile is damaged on the disk");
            let _ = fs::remove_file(path);
        }
        Ok(None)
    }

    /// Makes room by evicting the oldest tiles. Once the memory has failed, tiles go to the disk.
    pub fn write(&self, tile: Block, bytes: &[u8]) -> io::Result<()> {
        let mut written = self.written.lock().unwrap();
        loop {
            let memory = self.on_host.folder_in_memory().filter(|_| written.is_in_memory);
            let room_bytes = memory.map_or(self.room.disk_bytes, |_| self.room.memory_bytes);
            let most_tiles = (room_bytes / self.tile_bytes as u64).max(1) as usize;
            self.evict(&mut written, most_tiles - 1);
            let folder = memory.map_or_else(|| self.on_host.folder_on_disk(), Ok);
            match folder.and_then(|folder| self.write_in(folder, tile, bytes)) {
                Ok(()) => {
                    written.tiles.push_back(tile);
                    return Ok(());
                }
                Err(error) if memory.is_none() && written.tiles.is_empty() => return Err(error),
                Err(error) => {
                    tracing::warn!(%error, "cannot keep a tile beside the others");
                    let kept = if memory.is_some() { 0 } else { written.tiles.len() / 2 };
                    self.evict(&mut written, kept);
                    written.is_in_memory = false;
                }
            }
        }
    }

    fn write_in(&self, folder: &Path, tile: Block, bytes: &[u8]) -> io::Result<()> {
        let mut draft = NamedTempFile::new_in(folder)?;
        draft.write_all(bytes)?;
        count_written(Purpose::Files, bytes.len() as u64);
        draft.write_all(&self.checksum_of(tile, bytes))?;
        draft.persist(self.path(folder, tile))?;
        Ok(())
    }

    fn evict(&self, written: &mut Written, kept: usize) {
        let excess = written.tiles.len().saturating_sub(kept);
        for tile in written.tiles.drain(..excess) {
            self.on_host.folders().for_each(|folder| _ = fs::remove_file(self.path(folder, tile)));
        }
    }

    fn path(&self, folder: &Path, tile: Block) -> PathBuf {
        folder.join(format!("tile-{}-{tile}", self.file.0))
    }

    fn checksum_of(&self, tile: Block, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let mut checksum = self.checksum.clone();
        checksum.update(&tile.to_le_bytes());
        checksum.update(bytes);
        checksum.finalize().to_le_bytes()
    }
}
