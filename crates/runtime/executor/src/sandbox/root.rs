//! Builds a folder in memory from mounts, and makes it a sandbox's root.
//!
//! A folder that is read-only, such as a root file system that a user has sent, lacks places for the
//! sandbox's own mounts. So its entries are mounted one by one, beside those.

use std::{
    fs::{self, File},
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use rustix::{
    mount::{self, MountFlags, MountPropagationFlags, UnmountFlags},
    process::{chdir, pivot_root},
};

use super::mounts::set_read_only;

/// Every host has this folder, and nothing in it is needed while a copy is being built.
const STAGE: &str = "/proc/fs";

/// An empty folder in memory. It lies aside, or each mount on it would bring along those before.
pub(super) fn stage() -> Result<&'static Path> {
    mount::mount("tmpfs", STAGE, "tmpfs", MountFlags::NOSUID | MountFlags::NODEV, c"mode=755")?;
    mount::mount_change(STAGE, MountPropagationFlags::UNBINDABLE)?;
    Ok(Path::new(STAGE))
}

/// Covers a folder with one in memory that shows the same entries, and also has the folder `place`.
pub(super) fn with_place(folder: &Path, place: &Path) -> Result<()> {
    let stage = stage()?;
    let staged = stage.join(place.strip_prefix(folder)?);
    fs::create_dir_all(&staged)?;
    mirror(folder, stage, &[staged])?;
    mount::mount_change(stage, MountPropagationFlags::PRIVATE)?;
    set_read_only(stage, true)?;
    Ok(mount::mount_move(stage, folder)?)
}

pub(super) fn enter(stage: &Path) -> Result<()> {
    mount::mount_change(stage, MountPropagationFlags::PRIVATE)?;
    chdir(stage)?;
    pivot_root(".", ".").context("cannot enter the root file system")?;
    mount::unmount(".", UnmountFlags::DETACH)?;
    Ok(chdir("/")?)
}

/// Shows the entries of `from` in `to`, apart from those that are `taken`. No link is followed.
pub(super) fn mirror(from: &Path, to: &Path, taken: &[PathBuf]) -> Result<()> {
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (place, kind) = (to.join(entry.file_name()), entry.file_type()?);
        if taken.iter().any(|path| path.starts_with(&place)) {
            if kind.is_dir() && !taken.contains(&place) {
                mirror(&entry.path(), &place, taken)?;
            }
        } else if kind.is_symlink() {
            symlink(entry.path().read_link()?, place)?;
        } else {
            attach(&entry.path(), &place)?;
        }
    }
    Ok(())
}

/// Mounts `source` at `place`, which is made if need be.
pub(super) fn attach(source: &Path, place: &Path) -> Result<()> {
    fs::create_dir_all(if source.is_dir() { place } else { place.parent().unwrap_or(place) })?;
    if !place.exists() {
        File::create(place)?;
    }
    mount::mount_bind_recursive(source, place).with_context(|| format!("cannot mount {source:?}"))
}
