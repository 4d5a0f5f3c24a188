//! Removes folders in which users' programs have written.
//!
//! The standard library takes a stack frame and a descriptor for each level, so a program that
//! nests folders deeply enough would end the process. It also stops at a folder without permissions.

use std::{
    ffi::CStr,
    io,
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
    path::{Path, PathBuf},
};

use rustix::{
    fs::{AtFlags, CWD, Dir, Mode, OFlags, chmod, open, openat, renameat, unlinkat},
    io::Errno,
    path::Arg,
};
use tempfile::TempDir;

/// What lies deeper is moved to the top, and removed from there.
const MOST_LEVELS: usize = 32;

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
    fn drop(&mut self) {
        let _ = remove_tree(&self.0);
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
