//! What a node's ranks have written, in one file on its disk for each piece.

use std::{
    collections::HashMap,
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, RwLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use gridspan_folder::PieceId;
use gridspan_model::mpi::Rank;
use rangemap::RangeSet;
use rustix::fs::{FallocateFlags, SeekFrom, fallocate, seek};

use crate::{
    folder_protocol::{BLOCK_BYTES, blocks_of},
    lock,
};

const UNPOISONED: &str = "a panic ends the process";

/// A checksum covers this much, which a small read or a write over earlier bytes must read whole.
const SUMMED_BYTES: u64 = 16 << 10;

/// One rank launcher's pieces. A block goes back to the disk once all of it has been freed.
pub struct Pieces {
    folder: PathBuf,
    made: AtomicU64,
    held: Mutex<HashMap<PieceId, Arc<RwLock<Piece>>>>,
}

/// What is known of a piece apart from the disk, which may lie.
#[derive(Default)]
struct Piece {
    bytes: u64,
    sums: Vec<u32>,
    freed: RangeSet<u64>,
    /// Its file has other names, and must stay whole.
    is_adopted: bool,
}

impl Pieces {
    pub fn new(folder: PathBuf) -> io::Result<Self> {
        fs::create_dir(&folder)?;
        Ok(Self { folder, made: AtomicU64::new(0), held: Mutex::default() })
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub fn create(&self, rank: Rank) -> io::Result<(PieceId, File)> {
        let id = PieceId { rank, number: self.made.fetch_add(1, Relaxed) };
        let file = File::create_new(self.path(id))?;
        lock(&self.held).insert(id, Arc::default());
        Ok((id, file))
    }

    /// Makes a piece of the `file` at `path`, which nobody will write again, and takes no room for it.
    /// Also returns the blocks that are not holes.
    pub fn adopt(
        &self,
        rank: Rank,
        path: &Path,
        file: &File,
        bytes: u64,
    ) -> io::Result<(PieceId, RangeSet<u64>)> {
        let id = PieceId { rank, number: self.made.fetch_add(1, Relaxed) };
        fs::hard_link(path, self.path(id))?;
        // A rank may have put a link anywhere in the path.
        let identity = |it: fs::Metadata| (it.dev(), it.ino());
        if identity(self.path(id).symlink_metadata()?) != identity(file.metadata()?) {
            fs::remove_file(self.path(id))?;
            return Err(io::ErrorKind::NotFound.into());
        }
        let mut piece = Piece { bytes, is_adopted: true, ..Piece::default() };
        let mut data = RangeSet::new();
        let mut end = 0;
        while end < bytes {
            let start = match seek(file, SeekFrom::Data(end)) {
                Err(rustix::io::Errno::NXIO) => break,
                Ok(start) if start >= bytes => break,
                start => start? / BLOCK_BYTES * BLOCK_BYTES,
            };
            end = bytes.min(start + BLOCK_BYTES);
            let mut block = vec![0; (end - start) as usize];
            file.read_exact_at(&mut block, start)?;
            piece.sums.resize((start / SUMMED_BYTES) as usize, 0);
            piece.sums.extend(block.chunks(SUMMED_BYTES as usize).map(crc32fast::hash));
            data.insert(start..end);
        }
        piece.sums.resize(bytes.div_ceil(SUMMED_BYTES) as usize, 0);
        lock(&self.held).insert(id, Arc::new(RwLock::new(piece)));
        Ok((id, data))
    }

    /// `position` is within the piece, or at its end.
    pub fn write(&self, id: PieceId, file: &File, position: u64, bytes: &[u8]) -> io::Result<()> {
        let piece = self.get(id).ok_or(io::ErrorKind::NotFound)?;
        let (mut piece, end) = (piece.write().expect(UNPOISONED), position + bytes.len() as u64);
        for index in position / SUMMED_BYTES..end.div_ceil(SUMMED_BYTES) {
            let start = index * SUMMED_BYTES;
            let part = position.max(start)..end.min(start + SUMMED_BYTES);
            let new = &bytes[(part.start - position) as usize..(part.end - position) as usize];
            let old = start..piece.bytes.clamp(start, start + SUMMED_BYTES);
            let mut sum = crc32fast::Hasher::new();
            if part.start == old.end && !old.is_empty() {
                sum = crc32fast::Hasher::new_with_initial(piece.sums[index as usize]);
                sum.update(new);
            } else if part.start == start && part.end >= old.end {
                sum.update(new);
            } else {
                let old = piece.load(file, old)?;
                let after = old.get((part.end - start) as usize..).unwrap_or_default();
                [&old[..(part.start - start) as usize], new, after]
                    .iter()
                    .for_each(|it| sum.update(it));
            }
            match piece.sums.get_mut(index as usize) {
                Some(known) => *known = sum.finalize(),
                None => piece.sums.push(sum.finalize()),
            }
        }
        piece.bytes = piece.bytes.max(end);
        file.write_all_at(bytes, position)
    }

    /// Short at the piece's end, and `None` if the bytes have been freed.
    pub fn read(&self, id: PieceId, range: Range<u64>) -> io::Result<Option<Bytes>> {
        let Some(piece) = self.get(id) else { return Ok(None) };
        let piece = piece.read().expect(UNPOISONED);
        let range = range.start.min(piece.bytes)..range.end.min(piece.bytes);
        if piece.is_gone() || blocks_of(range.clone()).any(|(it, _)| is_freed(&piece.freed, it)) {
            return Ok(None);
        }
        let start = range.start / SUMMED_BYTES * SUMMED_BYTES;
        let whole = start..range.end.next_multiple_of(SUMMED_BYTES).min(piece.bytes);
        let bytes = Bytes::from(piece.load(&File::open(self.path(id))?, whole)?);
        Ok(Some(bytes.slice((range.start - start) as usize..(range.end - start) as usize)))
    }

    pub fn block(&self, id: PieceId, block: u64) -> io::Result<Option<Bytes>> {
        let start = block.saturating_mul(BLOCK_BYTES);
        self.read(id, start..start.saturating_add(BLOCK_BYTES))
    }

    pub fn free(&self, id: PieceId, range: Range<u64>) {
        let Some(piece) = self.get(id).filter(|_| !range.is_empty()) else { return };
        let (around, is_gone) = {
            let mut piece = piece.write().expect(UNPOISONED);
            piece.freed.insert(range.clone());
            (piece.freed.get(&range.start).cloned().expect("it is freed"), piece.is_gone())
        };
        if is_gone {
            lock(&self.held).remove(&id);
            return drop(fs::remove_file(self.path(id)));
        }
        let down = |at: u64| at / BLOCK_BYTES * BLOCK_BYTES;
        let start = around.start.next_multiple_of(BLOCK_BYTES).max(down(range.start));
        let end = down(around.end).min(range.end.next_multiple_of(BLOCK_BYTES));
        if start < end
            && !piece.read().expect(UNPOISONED).is_adopted
            && let Ok(file) = File::options().write(true).open(self.path(id))
        {
            // A file system that cannot do this keeps the bytes until the whole piece goes.
            let how = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            let _ = fallocate(file, how, start, end - start);
        }
    }

    fn get(&self, id: PieceId) -> Option<Arc<RwLock<Piece>>> {
        lock(&self.held).get(&id).cloned()
    }

    fn path(&self, id: PieceId) -> PathBuf {
        self.folder.join(id.number.to_string())
    }
}

impl Piece {
    fn is_gone(&self) -> bool {
        self.freed.get(&0).is_some_and(|it| it.end >= self.bytes)
    }

    /// The range is what some checksums cover.
    fn load(&self, file: &File, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        file.read_exact_at(&mut bytes, range.start)?;
        let sums = &self.sums[(range.start / SUMMED_BYTES) as usize..];
        let mut parts = bytes.chunks(SUMMED_BYTES as usize).zip(sums);
        match parts.all(|(part, &sum)| crc32fast::hash(part) == sum) {
            true => Ok(bytes),
            false => Err(io::Error::other("what a rank wrote is damaged on its node's disk")),
        }
    }
}

fn is_freed(freed: &RangeSet<u64>, block: u64) -> bool {
    freed.get(&(block * BLOCK_BYTES)).is_some_and(|it| it.end >= (block + 1) * BLOCK_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn freed_bytes_go_back_to_the_disk_and_are_never_read_as_zeros() {
        let folder = tempfile::tempdir().unwrap();
        let pieces = Pieces::new(folder.path().join("pieces")).unwrap();
        let ((piece, file), end) = (pieces.create(0).unwrap(), 3 * BLOCK_BYTES);
        pieces.write(piece, &file, 0, &vec![7; end as usize]).unwrap();
        let kept =
            || [0, 1, 2].map(|it| pieces.block(piece, it).unwrap().map(|it| !it.contains(&0)));
        pieces.free(piece, 1..BLOCK_BYTES + 1);
        assert_eq!(kept(), [Some(true); 3]);
        pieces.free(piece, BLOCK_BYTES + 1..end - 1);
        assert_eq!(kept(), [Some(true), None, Some(true)]);
        pieces.free(piece, 0..1);
        pieces.free(piece, end - 1..end);
        assert_eq!((kept(), pieces.path(piece).exists()), ([None; 3], false));
    }

    #[test]
    fn what_is_read_is_what_was_last_written_or_an_error() {
        let folder = tempfile::tempdir().unwrap();
        let pieces = Pieces::new(folder.path().join("pieces")).unwrap();
        let ((piece, file), mut model) = (pieces.create(0).unwrap(), Vec::new());
        for step in 1..200usize {
            let position = if step % 3 == 0 { step * 7919 % model.len() } else { model.len() };
            let bytes = vec![step as u8; [1, 100, 16 << 10, 40_000][step % 4]];
            pieces.write(piece, &file, position as u64, &bytes).unwrap();
            model.splice(position..model.len().min(position + bytes.len()), bytes);
        }
        assert!(pieces.read(piece, 5..u64::MAX).unwrap().unwrap() == model[5..]);
        file.write_all_at(&[0], 20_000).unwrap();
        assert!(pieces.read(piece, 20_000..20_001).is_err());
        assert!(pieces.write(piece, &file, 20_001, &[1]).is_err());
    }
}
