//! Under `--in-place`, the ranks' library keeps the original of what they move to scratch, in a
//! hidden folder of the user's. When the ranks have ended, that is removed or given a plain name.

use std::{
    collections::HashSet,
    ffi::OsString,
    fs::{File, Metadata},
    io,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    time::SystemTime,
};

use rustix::fs::{Mode, OFlags, openat, renameat};
use walkdir::WalkDir;

/// What a move leaves unchanged of a file: its name, its length and its date.
pub type Likeness = (OsString, u64, SystemTime);

/// How the ranks here have ended.
#[derive(Clone, Copy, PartialEq)]
pub enum End {
    Unfinished,
    Succeeded { has_emptied_scratch: bool },
}

pub fn likeness(path: &Path, about: &Metadata) -> Option<Likeness> {
    Some((path.file_name()?.into(), about.len(), about.modified().ok()?))
}

pub fn hidden(name: &Path) -> String {
    format!(".{}", name.display())
}

/// Gives `name` to the hidden folder in `top`, unless it is needless. Returns what it then holds.
pub fn settle(top: &File, name: &Path, end: End) -> io::Result<HashSet<Likeness>> {
    let path_of = |folder: &File| PathBuf::from(format!("/proc/self/fd/{}", folder.as_raw_fd()));
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let kept = match openat(top, hidden(name), flags, Mode::empty()) {
        Err(rustix::io::Errno::NOENT) => return Ok(HashSet::new()),
        kept => File::from(kept?),
    };
    let (mut files, mut are_all_there) = (HashSet::new(), true);
    for entry in WalkDir::new(path_of(&kept)).min_depth(2) {
        let entry = entry?;
        let about = entry.metadata()?;
        let inside = entry.path().iter().skip(entry.path().iter().count() + 1 - entry.depth());
        let now = path_of(top).join(PathBuf::from_iter(inside)).symlink_metadata();
        // A job that ends well has finished whatever it has put in a file's place.
        are_all_there &= now.is_ok_and(|now| {
            about.is_dir()
                || now.ino() == about.ino()
                || end != End::Unfinished
                    && now.file_type() == about.file_type()
                    && (now.len() > 0 || about.len() == 0)
        });
        files.extend(likeness(entry.path(), &about));
    }
    // The node may have rights that the user lacks, so it removes only what ranks can have made.
    let is_ranks = kept.metadata()?.uid() == rustix::process::geteuid().as_raw();
    if is_ranks && (are_all_there || end == End::Succeeded { has_emptied_scratch: true }) {
        gridspan_executor::remove_tree(&path_of(top).join(hidden(name)))?;
        return Ok(HashSet::new());
    }
    renameat(top, hidden(name), top, name)?;
    Ok(files)
}
