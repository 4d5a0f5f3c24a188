//! Packs the file or folder in which a kernel has saved its state, while that kernel runs on.

use std::{
    ffi::OsStr,
    fs::{File, Metadata},
    io::{self, BufWriter, Read, Seek, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use tar::{Archive, Builder, EntryType, Header};

use crate::{
    folders::{names_in, open_file},
    is_plain,
};

/// Seconds and nanoseconds, by the file system's clock.
pub type FileTime = (i64, i64);

/// A saved state, which stays readable if a later one takes its name.
pub struct State {
    name: PathBuf,
    top: File,
}

impl State {
    /// It follows no link.
    pub fn open(folder: &File, name: &OsStr) -> io::Result<Self> {
        Ok(Self { name: name.into(), top: open_file(folder, name)? })
    }

    /// Of its file, or its topmost folder.
    pub fn metadata(&self) -> io::Result<Metadata> {
        self.top.metadata()
    }

    /// Writes it as a tar archive with no dates, so that equal states give equal bytes. Returns when it
    /// was last changed, or `None` if that happened meanwhile. It blocks.
    pub fn pack(&self, sink: impl Write) -> io::Result<Option<FileTime>> {
        let before = self.stamps()?;
        let mut archive = Builder::new(BufWriter::with_capacity(256 << 10, sink));
        walk(&self.name, &self.top, &mut |path, file, about| {
            let bytes = if about.is_dir() { 0 } else { about.len() };
            let mut header = Header::new_gnu();
            header.set_entry_type(if about.is_dir() {
                EntryType::Directory
            } else {
                EntryType::Regular
            });
            header.set_mode(if about.is_dir() || about.mode() & 0o100 != 0 {
                0o755
            } else {
                0o644
            });
            header.set_size(bytes);
            archive.append_data(&mut header, path, file.take(bytes))
        })?;
        archive.into_inner()?.flush()?;
        let latest = before.iter().map(|&(_, _, changed)| changed).max();
        Ok(latest.filter(|_| self.stamps().is_ok_and(|after| after == before)))
    }

    /// Each entry's path, length and last change. To rename or replace the whole is no change.
    fn stamps(&self) -> io::Result<Vec<(PathBuf, u64, FileTime)>> {
        let mut stamps = Vec::new();
        walk(&self.name, &self.top, &mut |path, _, about| {
            let changed = match path == self.name {
                true => (about.mtime(), about.mtime_nsec()),
                false => (about.ctime(), about.ctime_nsec()),
            };
            stamps.push((path.into(), about.len(), changed));
            Ok(())
        })?;
        Ok(stamps)
    }

    /// Makes in the `folder` what [`pack`](Self::pack) has written. It blocks.
    pub fn unpack(mut archive: &File, folder: &Path) -> io::Result<()> {
        archive.rewind()?;
        let mut archive = Archive::new(io::BufReader::with_capacity(256 << 10, archive));
        archive.set_preserve_mtime(false);
        archive.unpack(folder)
    }
}

/// Visits a file, or a folder and then all that it holds, by name.
fn walk(
    path: &Path,
    file: &File,
    visit: &mut impl FnMut(&Path, &File, &Metadata) -> io::Result<()>,
) -> io::Result<()> {
    let about = file.metadata()?;
    if !is_plain(path) || !(about.is_file() || about.is_dir()) {
        return Err(io::Error::other(format!("{path:?} is too deep, or is no file or folder")));
    }
    visit(path, file, &about)?;
    if about.is_dir() {
        let mut names = names_in(file)?.collect::<Result<Vec<_>, _>>()?;
        names.sort();
        for name in names {
            walk(&path.join(&name), &open_file(file, &name)?, visit)?;
        }
    }
    Ok(())
}
