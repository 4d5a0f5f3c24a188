//! Remembers the hashes of an environment's files, so that an unchanged one is not read for every job.
//!
//! A hash is remembered only if any later write must move the file's stamp: its file system is one
//! that shows writes, nobody has it open or mapped for writing, and its last change is not recent.

use std::{
    collections::BTreeMap,
    fs::{self, File, Metadata},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Mutex,
    time::{Duration, SystemTime},
};

use gridspan_storage::exports::{has_writer, times_show_writes};

/// Two writes within one tick of a file system's clock leave the same stamp.
const LONGEST_TICK: Duration = Duration::from_secs(2);

/// The device, the inode, the length, and the times of the last write and of the last change.
type Stamp = ([u64; 3], [i64; 4]);
type Hashes = BTreeMap<Stamp, [u8; 32]>;

/// The hashes of one folder's files.
pub struct Digests {
    file: Option<PathBuf>,
    /// Files that were changed before this second have settled.
    settled_s: i64,
    earlier: Hashes,
    present: Mutex<Hashes>,
}

impl Digests {
    /// A `file` that is missing or damaged only costs time.
    pub fn load(file: Option<PathBuf>, now: SystemTime) -> Self {
        let read = |file: &PathBuf| {
            let bytes = fs::read(file).ok()?;
            let (sum, rest) = bytes.split_first_chunk()?;
            (blake3::hash(rest) == blake3::Hash::from(*sum))
                .then(|| postcard::from_bytes(rest).ok())?
        };
        let settled = now.duration_since(SystemTime::UNIX_EPOCH + LONGEST_TICK).unwrap_or_default();
        Self {
            settled_s: settled.as_secs() as i64,
            earlier: file.as_ref().and_then(read).unwrap_or_default(),
            present: Mutex::default(),
            file,
        }
    }

    pub fn hash(&self, path: &Path) -> io::Result<blake3::Hash> {
        let stamp = stamp_of(&path.metadata()?);
        if let Some(&hash) = self.earlier.get(&stamp) {
            self.present.lock().unwrap().insert(stamp, hash);
            return Ok(hash.into());
        }
        let file = File::open(path)?;
        let about = file.metadata()?;
        let is_watched = about.ctime() < self.settled_s
            && times_show_writes(&file)
            && has_writer(&file) == Some(false);
        let hash = blake3::Hasher::new().update_reader(&file)?.finalize();
        if is_watched {
            self.present.lock().unwrap().insert(stamp_of(&about), hash.into());
        }
        Ok(hash)
    }

    /// Keeps those that were asked for.
    pub fn save(self) -> io::Result<()> {
        let present = self.present.into_inner().unwrap();
        let Some(file) = self.file.filter(|_| present != self.earlier) else { return Ok(()) };
        let bytes = postcard::to_stdvec(&present).map_err(io::Error::other)?;
        fs::write(file, [blake3::hash(&bytes).as_bytes(), &bytes[..]].concat())
    }
}

fn stamp_of(file: &Metadata) -> Stamp {
    (
        [file.dev(), file.ino(), file.len()],
        [file.mtime(), file.mtime_nsec(), file.ctime(), file.ctime_nsec()],
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hash_is_remembered_only_while_every_change_would_show() {
        let folder = tempfile::tempdir().unwrap();
        let [path, memory] = ["solver.py", "digests"].map(|name| folder.path().join(name));
        let later = SystemTime::now() + Duration::from_secs(3600);
        let remembered_after = |now, text: &str| {
            let digests = Digests::load(Some(memory.clone()), now);
            assert_eq!(digests.hash(&path).unwrap(), blake3::hash(text.as_bytes()));
            digests.save().unwrap();
            Digests::load(Some(memory.clone()), now).earlier.len()
        };
        let began = SystemTime::now();
        fs::write(&path, "old").unwrap();
        let settled = usize::from(times_show_writes(&File::open(&path).unwrap()));
        assert_eq!(remembered_after(began, "old"), 0);

        // A mapping counts as such a writer.
        let writer = File::options().write(true).open(&path).unwrap();
        assert_eq!(remembered_after(later, "old"), 0);
        drop(writer);
        // A child that another test starts has the descriptor for a moment.
        while has_writer(&File::open(&path).unwrap()) == Some(true) {}
        assert_eq!(remembered_after(later, "old"), settled);

        let before = path.metadata().unwrap();
        while stamp_of(&path.metadata().unwrap()) == stamp_of(&before) {
            fs::write(&path, "new").unwrap();
            File::open(&path).unwrap().set_modified(before.modified().unwrap()).unwrap();
        }
        remembered_after(later, "new");

        let mut rotten = fs::read(&memory).unwrap_or_default();
        rotten.iter_mut().rev().take(1).for_each(|byte| *byte ^= 1);
        fs::write(&memory, rotten).unwrap();
        remembered_after(later, "new");
    }
}
