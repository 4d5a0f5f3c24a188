//! Lets a node read what a rank has closed to its owner in its copy of the folder.

use std::{
    fs::{self, Permissions},
    io,
    os::{fd::AsRawFd, unix::fs::PermissionsExt},
    path::{Path, PathBuf},
};

use gridspan_model::folder::{Kind, Original};
use rustix::fs::{Mode, OFlags, open};

/// Files and folders that have been opened up. They get their modes back when this is dropped.
#[derive(Default)]
pub struct Unlocked(Vec<(PathBuf, u32)>);

impl Unlocked {
    /// A folder must come before what is in it.
    pub fn add(&mut self, path: &Path, found: &Original) -> io::Result<()> {
        let needed = if found.kind == Kind::Directory { 0o500 } else { 0o400 };
        if found.mode & needed != needed {
            set_mode(path, found.mode | needed)?;
            self.0.push((path.into(), found.mode));
        }
        Ok(())
    }

    /// Leaves them open for good.
    pub fn keep(&mut self) {
        self.0.clear();
    }
}

impl Drop for Unlocked {
    fn drop(&mut self) {
        self.0.iter().rev().for_each(|(path, mode)| drop(set_mode(path, *mode)));
    }
}

/// Follows no link, since a rank may have put one anywhere in the path.
fn set_mode(path: &Path, mode: u32) -> io::Result<()> {
    let handle = open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    let by_handle = format!("/proc/self/fd/{}", handle.as_raw_fd());
    if fs::read_link(&by_handle)? != path {
        return Err(io::ErrorKind::NotFound.into());
    }
    fs::set_permissions(by_handle, Permissions::from_mode(mode))
}
