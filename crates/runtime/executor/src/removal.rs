//! Removes folders in which users' programs have written.
//!
//! The standard library takes a stack frame and a descriptor for each level, so a program that
//! nests folders deeply enough would end the process. It also stops at a folder without permissions.

use std::{
    ffi::CStr,
    io,
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use rustix::{
    fs::{AtFlags, CWD, Dir, Mode, OFlags, chmod, open, openat, renameat, unlinkat},
    io::Errno,
    path::Arg,
};
use tempfile::TempDir;

/// What lies deeper is moved to the top, and removed from there.
const MOST_LEVELS: usize = 32;

/// The pause before each further try doubles, so that these span about an hour.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const MOST_PAUSES: u32 = 18;

/// A new folder for users' programs, which goes when this is dropped.
pub struct ScratchFolder(PathBuf);

impl ScratchFolder {
    pub fn new(prefix: &str, parent: &Path) -> io::Result<Self> {
        Ok(Self(TempDir::with_prefix_in(prefix, parent)?.keep()))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }
}

impl Drop for ScratchFolder {
    /// Programs that are being killed may still make files in it, and nobody waits for their death.
    fn drop(&mut self) {
        let folder = std::mem::take(&mut self.0);
        let is_gone = |folder: &Path| remove_tree(folder).is_ok() || !folder.exists();
        if is_gone(&folder) {
            return;
        }
        let _ = thread::Builder::new().spawn(move || {
            let is_gone_later = |pauses| {
                thread::sleep(FIRST_PAUSE * 2u32.pow(pauses));
                is_gone(&folder)
            };
            if !(0..MOST_PAUSES).any(is_gone_later) {
                tracing::warn!(?folder, "cannot remove a job's folder");
            }
        });
    }
}

/// Removes a file, or a folder with all that it holds. It follows no link. It blocks.
pub fn remove_tree(path: &Path) -> io::Result<()> {
    let top = match enter(CWD, path) {
        Err(Errno::NOTDIR | Errno::LOOP) => return std::fs::remove_file(path),
        top => top?,
    };
    let mut raised = Vec::new();
    empty(&top, &top, 0, &mut raised)?;
    while let Some(name) = raised.pop() {
        remove(&top, &top, &name.into_c_str()?, 0, &mut raised)?;
    }
    std::fs::remove_dir(path)
}

fn empty(
    top: &OwnedFd,
    folder: &OwnedFd,
    level: usize,
    raised: &mut Vec<String>,
) -> rustix::io::Result<()> {
    let mut outcome = Ok(());
    for entry in Dir::read_from(folder)? {
        let entry = entry?;
        if ![c".", c".."].contains(&entry.file_name()) {
            outcome = outcome.and(remove(top, folder, entry.file_name(), level, raised));
        }
    }
    outcome
}

fn remove(
    top: &OwnedFd,
    parent: &OwnedFd,
    name: &CStr,
    level: usize,
    raised: &mut Vec<String>,
) -> rustix::io::Result<()> {
    let mut remove_folder = || {
        let folder = enter(parent.as_fd(), name)?;
        if level == MOST_LEVELS {
            let new_name = format!("{:032x}", rand::random::<u128>());
            return renameat(parent, name, top, &new_name).map(|()| raised.push(new_name));
        }
        empty(top, &folder, level + 1, raised)?;
        unlinkat(parent, name, AtFlags::REMOVEDIR)
    };
    let removed = match unlinkat(parent, name, AtFlags::empty()) {
        Err(Errno::ISDIR) => remove_folder(),
        other => other,
    };
    // Another thread may be removing a part of the same folder.
    if removed == Err(Errno::NOENT) { Ok(()) } else { removed }
}

/// Opens a folder, and restores the permissions that a program may have taken from it.
fn enter(parent: BorrowedFd, name: impl Arg) -> rustix::io::Result<OwnedFd> {
    let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
    let handle = openat(parent, name, flags | OFlags::PATH | OFlags::NOFOLLOW, Mode::empty())?;
    let path = format!("/proc/self/fd/{}", handle.as_raw_fd());
    let _ = chmod(&path, Mode::RWXU);
    open(path, flags, Mode::empty())
}

#[cfg(test)]
mod tests {
    use std::{
        fs,
        sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    };

    use super::*;

    #[test]
    fn a_folder_goes_although_a_program_made_files_in_it_while_it_was_being_removed() {
        let parent = tempfile::tempdir().unwrap();
        // The first try succeeds only if no writer runs during it, which all the rounds will not see.
        for _ in 0..5 {
            let folder = ScratchFolder::new("job-1-", parent.path()).unwrap();
            let (path, made) = (folder.path().to_owned(), AtomicU64::new(0));
            let is_killed = AtomicBool::new(false);
            thread::scope(|scope| {
                scope.spawn(|| {
                    while !is_killed.load(Relaxed) {
                        let _ = fs::File::create(path.join(made.fetch_add(1, Relaxed).to_string()));
                    }
                });
                while made.load(Relaxed) < 1000 {
                    thread::yield_now();
                }
                drop(folder);
                is_killed.store(true, Relaxed);
            });
        }
        let left = || Vec::from_iter(fs::read_dir(parent.path()).unwrap().flatten());
        let mut looks = (0..3000).inspect(|_| thread::sleep(FIRST_PAUSE));
        assert!(looks.any(|_| left().is_empty()), "{:?}", left());
    }
}
