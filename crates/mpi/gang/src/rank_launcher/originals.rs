//! The files that were in the user's folders when ranks began to work there in place.

use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use walkdir::WalkDir;

use super::colleagues::MOST_SEARCHED;

/// Those that had any bytes. `None` if there were too many to list.
pub struct Originals(Option<Vec<PathBuf>>);

impl Originals {
    /// Must be called before any rank of the job has started. It blocks.
    pub fn list(folders: &[PathBuf]) -> Self {
        let entries = folders.iter().flat_map(WalkDir::new).flatten();
        let files = entries.filter(|entry| entry.file_type().is_file());
        let files = files.filter(|file| !file.metadata().is_ok_and(|about| about.len() == 0));
        let paths = Vec::from_iter(files.map(|file| file.into_path()).take(MOST_SEARCHED + 1));
        Self((paths.len() <= MOST_SEARCHED).then_some(paths))
    }

    /// Whether each of those paths still leads to a file with some bytes. It blocks.
    pub fn are_all_there(&self) -> bool {
        self.0.as_ref().is_some_and(|paths| paths.iter().all(|path| has_bytes(path)))
    }
}

/// Asks the file server, since another node may have removed the file a moment ago.
fn has_bytes(path: &Path) -> bool {
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_FORCE_SYNC;
    statx(CWD, path, flags, StatxFlags::TYPE | StatxFlags::SIZE).is_ok_and(|about| {
        about.stx_size > 0 && u32::from(about.stx_mode) & libc::S_IFMT == libc::S_IFREG
    })
}
