//! The blocks that one cache has, in a file with no name. When it is full, the oldest are overwritten.

use std::{
    collections::{HashMap, VecDeque},
    fs::File,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{Mutex, OnceLock},
};

use bytes::Bytes;
use gridspan_model::Digest;

/// One job may take this part of the disk's free space, and at most so many bytes.
const PARTS_OF_FREE_SPACE: u64 = 8;
const MOST_BYTES: u64 = 64 << 30;

/// Every block is checked as it is read. So one that was overwritten, damaged or never written for
/// lack of room is only a miss. Its reads and writes block.
pub struct Spool {
    folder: PathBuf,
    /// With its greatest length. It is made when the first block comes.
    file: OnceLock<Option<(File, u64)>>,
    index: Mutex<Index>,
}

#[derive(Default)]
struct Index {
    /// Each block's position among all the bytes that have ever been written, and its length.
    places: HashMap<Digest, (u64, usize)>,
    oldest_first: VecDeque<Digest>,
    end: u64,
}

impl Spool {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, file: OnceLock::new(), index: Mutex::default() }
    }

    pub fn may_have(&self, digest: Digest) -> bool {
        self.index.lock().unwrap().places.contains_key(&digest)
    }

    pub fn get(&self, digest: Digest) -> Option<Bytes> {
        let (position, length) = *self.index.lock().unwrap().places.get(&digest)?;
        let (file, room) = self.file.get()?.as_ref()?;
        let mut bytes = vec![0; length];
        file.read_exact_at(&mut bytes, position % room).ok()?;
        (blake3::hash(&bytes) == digest.0).then(|| bytes.into())
    }

    pub fn put(&self, digest: Digest, bytes: &[u8]) {
        let Some((file, room)) = self.file.get_or_init(|| self.create()) else { return };
        let position = self.index.lock().unwrap().place(digest, bytes.len(), *room);
        let _ = file.write_all_at(bytes, position % room);
    }

    fn create(&self) -> Option<(File, u64)> {
        let file = tempfile::tempfile_in(&self.folder).ok()?;
        let disk = rustix::fs::fstatvfs(&file).ok()?;
        Some((file, (disk.f_bavail * disk.f_frsize / PARTS_OF_FREE_SPACE).clamp(1, MOST_BYTES)))
    }
}

impl Index {
    /// Forgets the blocks that this one will overwrite.
    fn place(&mut self, digest: Digest, length: usize, room: u64) -> u64 {
        if let Some(&(position, _)) = self.places.get(&digest) {
            return position;
        }
        let fits = self.end % room + length as u64 <= room;
        let position = if fits { self.end } else { self.end.next_multiple_of(room) };
        self.end = position + length as u64;
        while let Some(oldest) = self.oldest_first.front()
            && self.places[oldest].0 + room < self.end
        {
            self.places.remove(oldest);
            self.oldest_first.pop_front();
        }
        self.places.insert(digest, (position, length));
        self.oldest_first.push_back(digest);
        position
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_blocks_make_room_and_a_damaged_one_is_a_miss() {
        let spool = Spool::new(PathBuf::new());
        spool.file.set(Some((tempfile::tempfile().unwrap(), 25))).unwrap();
        let digest = |byte| Digest(blake3::hash(&[byte; 10]).into());
        let kept = || Vec::from_iter((0..5).filter(|&byte| spool.get(digest(byte)).is_some()));
        (0..5).for_each(|byte| spool.put(digest(byte), &[byte; 10]));
        assert_eq!(kept(), [3, 4]);
        assert!(!spool.may_have(digest(2)));
        spool.file.get().unwrap().as_ref().unwrap().0.write_all_at(&[9], 0).unwrap();
        assert_eq!(kept(), [3]);
        spool.put(digest(4), &[4; 10]);
        assert_eq!(kept(), [3, 4]);
    }
}
