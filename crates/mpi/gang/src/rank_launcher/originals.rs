//! The files that were in the user's folders when ranks began to work there in place.

use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use walkdir::WalkDir;

use super::colleagues::MOST_SEARCHED;

/// Those that had any bytes. `None` if there were too many to list.
pub struct Originals(Option<Vec<(PathBuf, Likeness)>>);

/// What tells a file from another that has taken its name.
struct Likeness {
    /// Its inode and birth time, which it keeps when it is written to. Inodes alone are used again.
    identity: Option<(u64, i64, u32)>,
    /// Its length and date, which it keeps when it is moved to another file system and back.
    version: (u64, i64, u32),
}

impl Originals {
    /// Must be called before any rank of the job has started. It blocks.
    pub fn list(folders: &[PathBuf]) -> Self {
        let entries = folders.iter().flat_map(WalkDir::new).flatten();
        let files = entries.filter(|entry| entry.file_type().is_file());
        let files = files.filter_map(|file| {
            Likeness::of(file.path(), AtFlags::empty()).map(|was| (file.into_path(), was))
        });
        let files = Vec::from_iter(files.take(MOST_SEARCHED + 1));
        Self((files.len() <= MOST_SEARCHED).then_some(files))
    }

    /// Whether each of those paths still leads to its own file, with some bytes. It blocks.
    pub fn are_all_there(&self) -> bool {
        let is_there = |(path, was): &(PathBuf, Likeness)| {
            // The file server is asked, since another node may have removed the file a moment ago.
            Likeness::of(path, AtFlags::STATX_FORCE_SYNC).is_some_and(|is| {
                is.version == was.version || is.identity.is_some() && is.identity == was.identity
            })
        };
        self.0.as_ref().is_some_and(|files| files.iter().all(is_there))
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
