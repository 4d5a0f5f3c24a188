//! The files that were in the user's folders when ranks began to work there in place, and those that
//! came later and that a rank has removed. Linux holds up each removal until the file is listed here.

use std::{
    collections::HashSet,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use gridspan_executor::sandbox::{Policy, RemovalObserver};
use gridspan_model::mpi::InPlace;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use walkdir::WalkDir;

use super::colleagues::MOST_SEARCHED;
use crate::{lock, tasks::blocking};

/// The files that the user must still have at the job's end, if its scratch is to be discarded.
#[derive(Debug)]
pub struct Originals {
    /// The real paths of the user's folders.
    folders: Vec<PathBuf>,
    /// Those that had any bytes. `None` if there were too many, or if one may have been missed.
    files: Mutex<Option<HashSet<(PathBuf, Likeness)>>>,
}

/// What tells a file from another that has taken its name.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Likeness {
    /// Its inode and birth time, which it keeps when it is written to. Inodes alone are used again.
    identity: Option<(u64, i64, u32)>,
    /// Its length and date, which it keeps when it is moved to another file system and back.
    version: (u64, i64, u32),
}

impl Originals {
    /// Lists the files, and has a sandbox with this policy report those that its ranks remove. Must be
    /// called before any rank of the job has started.
    pub async fn watch(terms: &InPlace, policy: &mut Policy) -> Arc<Self> {
        let folders = terms.writable.clone();
        let originals = Arc::new(blocking(move || Self::list(&folders)).await);
        policy.removal_observer = Some(originals.clone());
        if !policy.reports_removals() {
            originals.before_unseen_removal();
        }
        originals
    }

    fn list(folders: &[PathBuf]) -> Self {
        let real = |folder: &PathBuf| folder.canonicalize().unwrap_or_else(|_| folder.clone());
        let folders = folders.iter().map(real).collect();
        let originals = Self { folders, files: Mutex::new(Some(HashSet::new())) };
        originals.folders.iter().for_each(|folder| originals.add(folder));
        originals
    }

    /// Lists the file at `path`, or all those below it.
    fn add(&self, path: &Path) {
        let entries = WalkDir::new(path).follow_root_links(false).into_iter().flatten();
        let found = entries.filter(|entry| entry.file_type().is_file()).filter_map(|file| {
            Likeness::of(file.path(), AtFlags::empty()).map(|was| (file.into_path(), was))
        });
        let mut listed = lock(&self.files);
        let Some(files) = listed.as_mut() else { return };
        files.extend(found.take(MOST_SEARCHED + 1));
        listed.take_if(|files| files.len() > MOST_SEARCHED);
    }

    fn is_users(&self, path: &Path) -> bool {
        self.folders.iter().any(|folder| path.starts_with(folder))
    }

    /// Whether each of those paths still leads to its own file, with some bytes. It blocks.
    pub fn are_all_there(&self) -> bool {
        let is_there = |(path, was): &(PathBuf, Likeness)| {
            // The file server is asked, since another node may have removed the file a moment ago.
            Likeness::of(path, AtFlags::STATX_FORCE_SYNC).is_some_and(|is| {
                is.version == was.version || is.identity.is_some() && is.identity == was.identity
            })
        };
        lock(&self.files).as_ref().is_some_and(|files| files.iter().all(is_there))
    }
}

impl RemovalObserver for Originals {
    fn before_removal(&self, path: &Path, moved_to: Option<&Path>) {
        if self.is_users(path) && !moved_to.is_some_and(|to| self.is_users(to)) {
            self.add(path);
        }
    }

    fn before_unseen_removal(&self) {
        *lock(&self.files) = None;
    }
}

impl Likeness {
    /// `None` unless it is a file with some bytes.
    fn of(path: &Path, flags: AtFlags) -> Option<Self> {
        let wanted = StatxFlags::BASIC_STATS | StatxFlags::BTIME;
        let about = statx(CWD, path, flags | AtFlags::SYMLINK_NOFOLLOW, wanted).ok()?;
        let is_file = u32::from(about.stx_mode) & libc::S_IFMT == libc::S_IFREG;
        let has_birth = about.stx_mask & StatxFlags::BTIME.bits() != 0;
        let identity = (about.stx_ino, about.stx_btime.tv_sec, about.stx_btime.tv_nsec);
        (is_file && about.stx_size > 0).then_some(Self {
            identity: has_birth.then_some(identity),
            version: (about.stx_size, about.stx_mtime.tv_sec, about.stx_mtime.tv_nsec),
        })
    }
}
