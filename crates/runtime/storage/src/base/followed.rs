//! Files that the client copies into the user's folder while their job still runs, so that a log
//! can be followed. The job must go on seeing what was there before, also after a restart.
//!
//! The job's state folder has a record for each, named by the hash of its path. What was there
//! before is kept beside it as a hard link. That changes its stamp, so its name has the old one.
//! If folders on its way hide it from others, that name is a folder as closed as the first of them.
//! In it, each further one and at last the file have the name `inner`.
//!
//! A crash can come between a write and its record. So the client also signs what it writes, in the
//! nanoseconds of the file's modification time. Not every file system keeps those.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use gridspan_model::{
    codec,
    folder::{Original, RawPath},
};

use super::original;
use crate::exports;

const FOLDER: &str = "followed";

const INNER: &str = "inner";

const NANOSECONDS: u32 = 1_000_000_000;

/// The records as they were when they were loaded.
#[derive(Default, PartialEq)]
pub struct Followed {
    folder: PathBuf,
    /// By the hash of each path, the stamp of what was there before.
    stamps: HashMap<String, Option<u64>>,
}

impl Followed {
    pub fn load(state: &Path) -> Self {
        let (folder, mut stamps) = (state.join(FOLDER), HashMap::new());
        for found in fs::read_dir(&folder).into_iter().flatten().flatten() {
            let name = found.file_name().to_string_lossy().into_owned();
            let (hash, stamp) = name.split_once('.').unwrap_or((&name, ""));
            // The folders that hide a file are made before it is kept.
            if found.file_type().is_ok_and(|it| it.is_dir())
                && (innermost(found.path()).symlink_metadata())
                    .is_err_and(|it| it.kind() == io::ErrorKind::NotFound)
            {
                continue;
            }
            let known: &mut Option<u64> = stamps.entry(hash.to_owned()).or_default();
            *known = known.or(stamp.parse().ok());
        }
        Self { folder, stamps }
    }

    /// `None` if the path, which is relative to the working directory, is not followed. Otherwise
    /// where the file that was there is kept, if there was one, and its stamp then.
    pub fn before(&self, path: &Path) -> Option<Option<(PathBuf, u64)>> {
        let hash = Some(path).filter(|_| !self.stamps.is_empty()).map(hash)?;
        Some(
            self.stamps
                .get(&hash)?
                .map(|it| (innermost(self.folder.join(format!("{hash}.{it}"))), it)),
        )
    }

    /// What the job sees in place of `found`.
    pub fn original(&self, path: &Path, found: Option<Original>) -> Option<Original> {
        let Some(before) = self.before(path) else { return found };
        // The link that keeps it is none of the user's.
        before.and_then(|(kept, former)| {
            let kept = original(&kept).ok()??;
            Some(Original { stamp: stamp_of_kept(former, kept.stamp), is_linked: false, ..kept })
        })
    }

    /// Comes before anything is written at `place`, which is where `path` leads.
    pub fn begin(&mut self, path: &Path, place: &Path) -> io::Result<()> {
        self.begin_hidden(path, place, std::iter::empty::<fn(&Path) -> _>())
    }

    /// As [`begin`](Self::begin). The file is kept below the folders that `makers` make.
    pub fn begin_hidden(
        &mut self,
        path: &Path,
        place: &Path,
        makers: impl Iterator<Item = impl FnOnce(&Path) -> io::Result<()>>,
    ) -> io::Result<()> {
        fs::create_dir_all(&self.folder)?;
        let stamp = place.symlink_metadata().ok().map(|it| exports::stamp(&it));
        if let Some(stamp) = stamp {
            let mut kept = self.folder.join(format!("{}.{stamp}", hash(path)));
            for make in makers {
                make(&kept)?;
                kept.push(INNER);
            }
            fs::hard_link(place, &kept)?;
            let mut hiding = kept.ancestors().skip(1).take_while(|it| *it != self.folder);
            hiding.try_for_each(|it| File::open(it)?.sync_all())?;
        }
        self.stamps.insert(hash(path), stamp);
        self.note_written(path, place)?;
        // This folder, the job's state folder and the working directory.
        self.folder.ancestors().take(3).try_for_each(|it| File::open(it)?.sync_all())
    }

    /// Follows each write to the copy of `path`.
    pub fn sign(&self, path: &Path, copy: &File) -> io::Result<()> {
        let seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        copy.set_modified(UNIX_EPOCH + Duration::new(seconds, self.signature(path)))
    }

    /// Records that what is at `place` now is the client's own work.
    pub fn note_written(&self, path: &Path, place: &Path) -> io::Result<()> {
        let record = (RawPath::new(path), original(place).ok().flatten().map(|it| it.stamp));
        let draft = self.folder.with_extension("draft");
        let mut file = File::create(&draft)?;
        file.write_all(&codec::encode(&record)).and_then(|()| file.sync_data())?;
        fs::rename(draft, self.folder.join(hash(path)))
    }

    /// Whether the path is followed, and the user has not touched what was `found` there.
    pub fn is_untouched(&self, path: &Path, found: Option<&Original>) -> bool {
        let written = self.before(path).and_then(|_| self.record(&hash(path)));
        let is_signed =
            |it: &Original| it.modified % NANOSECONDS as i64 == self.signature(path) as i64;
        written.is_some_and(|(_, stamp)| {
            stamp == found.map(|it| it.stamp) || found.is_some_and(is_signed)
        })
    }

    /// A folder comes before what is in it.
    pub fn paths(&self) -> Vec<RawPath> {
        let mut all = Vec::from_iter(self.stamps.keys().flat_map(|it| Some(self.record(it)?.0)));
        all.sort();
        all
    }

    /// Never a whole second, which is what a file system without nanoseconds would show. Another
    /// job that follows the same path has another.
    fn signature(&self, path: &Path) -> u32 {
        let signed = self.folder.join(path);
        let [a, b, c, d, ..] = *blake3::hash(signed.as_os_str().as_encoded_bytes()).as_bytes();
        (u32::from_le_bytes([a, b, c, d]) % NANOSECONDS) | 1
    }

    fn record(&self, hash: &str) -> Option<(RawPath, Option<u64>)> {
        codec::decode(&fs::read(self.folder.join(hash)).ok()?).ok()
    }
}

/// A kept file goes by its `former` stamp only while nobody has written to it, as a process can
/// that had it open. A stamp's lower half is the part that making a link does not change.
pub(super) fn stamp_of_kept(former: u64, now: u64) -> u64 {
    if former as u32 == now as u32 { former } else { now }
}

fn innermost(mut kept: PathBuf) -> PathBuf {
    while kept.symlink_metadata().is_ok_and(|it| it.is_dir()) {
        kept.push(INNER);
    }
    kept
}

fn hash(path: &Path) -> String {
    blake3::hash(path.as_os_str().as_encoded_bytes()).to_hex().to_string()
}
