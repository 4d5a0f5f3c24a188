//! Remembers the hashes of an environment's files, so that an unchanged one is not read for every job.
//!
//! A hash is remembered only if any later write must move the file's stamp: its file system is one
//! that shows writes, nobody is known to have it open or mapped for writing, and its last change is not recent.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::fd::AsFd,
    path::{Path, PathBuf},
    sync::Mutex,
    time::SystemTime,
};

use gridspan_storage::input::vouchers::{has_settled, stamp_will_show_writes};
use rustix::fs::{AtFlags, CWD, StatxFlags, makedev, statx};
use serde::{Deserialize, Serialize};

/// The device, the inode and the length; and the times of the last write and of the last change.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp([u64; 3], [i64; 4]);

type Hashes = BTreeMap<Stamp, [u8; 32]>;

/// The hashes of one folder's files.
pub struct Digests {
    file: Option<PathBuf>,
    now: SystemTime,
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
        Self {
            now,
            earlier: file.as_ref().and_then(read).unwrap_or_default(),
            present: Mutex::default(),
            file,
        }
    }

    pub fn hash(&self, path: &Path) -> io::Result<blake3::Hash> {
        if let Ok(stamp) = Stamp::at(path)
            && let Some(&hash) = self.earlier.get(&stamp)
        {
            self.present.lock().unwrap().insert(stamp, hash);
            return Ok(hash.into());
        }
        let file = File::open(path)?;
        let stamp = Stamp::of_open(&file).ok();
        let stamp = stamp.filter(|_| has_settled(&file, self.now) && stamp_will_show_writes(&file));
        let hash = blake3::Hasher::new().update_reader(&file)?.finalize();
        self.present.lock().unwrap().extend(stamp.map(|stamp| (stamp, hash.into())));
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

impl Stamp {
    /// A network's file system is made to ask its server. It would otherwise answer for up to a minute
    /// with what it last heard.
    pub fn at(path: &Path) -> io::Result<Self> {
        Self::ask(CWD, path, AtFlags::STATX_FORCE_SYNC)
    }

    pub fn of_open(file: &File) -> io::Result<Self> {
        Self::ask(file, Path::new(""), AtFlags::EMPTY_PATH)
    }

    fn ask(from: impl AsFd, path: &Path, flags: AtFlags) -> io::Result<Self> {
        let about = statx(from, path, flags, StatxFlags::BASIC_STATS)?;
        let device = makedev(about.stx_dev_major, about.stx_dev_minor);
        let [written, changed] = [about.stx_mtime, about.stx_ctime];
        let times =
            [written.tv_sec, written.tv_nsec.into(), changed.tv_sec, changed.tv_nsec.into()];
        Ok(Self([device, about.stx_ino, about.stx_size], times))
    }

    /// The device and the inode.
    pub fn inode(self) -> [u64; 2] {
        [self.0[0], self.0[1]]
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use gridspan_storage::exports::{has_writer, times_show_writes};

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
        let stamp = Stamp::at(&path).unwrap();
        while Stamp::at(&path).unwrap() == stamp {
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
