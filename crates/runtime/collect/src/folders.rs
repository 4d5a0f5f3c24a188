//! Opens what lies in a folder without following a link, since others have chosen those names.

use std::{
    ffi::{OsStr, OsString},
    fs::File,
    os::{fd::AsFd, unix::ffi::OsStrExt},
};

use rustix::{
    fs::{AtFlags, Dir, FileType, Mode, OFlags, Stat, openat, statat},
    io::Result,
};

pub fn open_folder(parent: impl AsFd, name: &OsStr) -> Result<File> {
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    openat(parent, name, flags, Mode::empty()).map(File::from)
}

/// It does not wait if a pipe has taken the file's place.
pub fn open_file(parent: impl AsFd, name: &OsStr) -> Result<File> {
    let flags = OFlags::NONBLOCK | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    openat(parent, name, flags, Mode::empty()).map(File::from)
}

pub fn describe(parent: impl AsFd, name: &OsStr) -> Result<(FileType, Stat)> {
    let about = statat(parent, name, AtFlags::SYMLINK_NOFOLLOW)?;
    Ok((FileType::from_raw_mode(about.st_mode), about))
}

/// In the file system's own order.
pub fn names_in(folder: &File) -> Result<impl Iterator<Item = Result<OsString>> + use<>> {
    let names = Dir::read_from(folder)?
        .map(|entry| Ok(OsStr::from_bytes(entry?.file_name().to_bytes()).to_owned()));
    Ok(names.filter(|name| !name.as_ref().is_ok_and(|name| name == "." || name == "..")))
}
