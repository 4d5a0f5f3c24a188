//! Moves a job's unpacked files into the user's folder. It follows no link, and destroys no file.

use std::{
    collections::HashMap,
    ffi::OsStr,
    fs::{self, File},
    io::{self, BufRead, BufReader},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use rustix::{
    fs::{
        Access, AtFlags, CWD, FileType, Mode, RenameFlags, accessat, chmodat, mkdirat, renameat,
        renameat_with, syncfs,
    },
    io::Errno,
};
use tempfile::TempDir;

use crate::{
    Error, RESERVED, at,
    folders::{describe, names_in, open_file, open_folder},
};

/// The user's files whose names a job's files have taken, and which had other bytes.
#[derive(Clone, Debug, PartialEq)]
pub struct Replaced {
    pub files: u64,
    /// Has each under its old path.
    pub kept_in: PathBuf,
}

/// By the paths of files, the rights that their kernels have withheld from the group or from all others.
pub type Withheld = HashMap<PathBuf, u32>;

struct Placing<'a> {
    folder: &'a Path,
    withheld: &'a Withheld,
    syncs_singly: bool,
    replaced: Option<Replaced>,
}

pub fn place(
    draft: &File,
    folder: &Path,
    withheld: &Withheld,
    syncs_singly: bool,
) -> Result<Option<Replaced>, Error> {
    let target = File::open(folder).map_err(at(folder))?;
    require_free(draft, &target, folder)?;
    let sync_all = || syncfs(draft).map_err(at(folder));
    if syncs_singly { sync_tree(draft).map_err(at(folder)) } else { sync_all() }?;
    let mut placing = Placing { folder, withheld, syncs_singly, replaced: None };
    placing.merge(draft, &target, Path::new(""))?;
    if !syncs_singly || placing.replaced.is_some() {
        sync_all()?;
    }
    Ok(placing.replaced)
}

/// Finds whatever would stop a move, before the first is made. `path` is that of `target`.
fn require_free(draft: &File, target: &File, path: &Path) -> Result<(), Error> {
    let refusal = |path: &Path, why: &str| Err(Error::Refused(format!("{path:?} {why}")));
    if accessat(target, ".", Access::WRITE_OK, AtFlags::EACCESS).is_err() {
        return refusal(path, "is write-protected");
    }
    if draft.metadata()?.dev() != target.metadata()?.dev() {
        return refusal(path, "is on another file system than the folder that it lies in");
    }
    for name in names_in(draft).map_err(at(path))? {
        let name = name.map_err(at(path))?;
        let path = path.join(&name);
        let old = match describe(target, &name) {
            Err(Errno::NOENT) => continue,
            described => described.map_err(at(&path))?.0,
        };
        match (describe(draft, &name).map_err(at(&path))?.0, old) {
            (FileType::Directory, FileType::Directory) => {
                let inner = |parent| open_folder(parent, &name).map_err(at(&path));
                require_free(&inner(draft)?, &inner(target)?, &path)?;
            }
            (FileType::Directory, FileType::Symlink) => {
                return refusal(&path, "is a link, and a job's files are not written through one");
            }
            (FileType::Directory, _) => {
                return refusal(&path, "is in the way of a folder that the job has left");
            }
            (_, FileType::RegularFile | FileType::Symlink) => {}
            _ => return refusal(&path, "is in the way of a file that the job has left"),
        }
    }
    Ok(())
}

fn sync_tree(folder: &File) -> io::Result<()> {
    for name in names_in(folder)? {
        let entry = open_file(folder, &name?)?;
        if entry.metadata()?.is_dir() { sync_tree(&entry) } else { entry.sync_all() }?;
    }
    folder.sync_all()
}

impl Placing<'_> {
    /// `path` leads from the user's folder to `target`.
    fn merge(&mut self, draft: &File, target: &File, path: &Path) -> Result<(), Error> {
        // Some file systems skip names if others go while a folder is read, so it is read until it is empty.
        let mut is_empty = false;
        while !std::mem::replace(&mut is_empty, true) {
            for name in names_in(draft).map_err(at(path))? {
                let name = name.map_err(at(path))?;
                self.place_one(draft, target, &name, &path.join(&name))?;
                is_empty = false;
            }
        }
        if self.syncs_singly { target.sync_all().map_err(at(path)) } else { Ok(()) }
    }

    fn place_one(
        &mut self,
        draft: &File,
        target: &File,
        name: &OsStr,
        path: &Path,
    ) -> Result<(), Error> {
        // Most names are new. The rest of this also serves where the flag is not known, as on NFS.
        if renameat_with(draft, name, target, name, RenameFlags::NOREPLACE).is_ok() {
            return Ok(());
        }
        let (kind, new) = describe(draft, name).map_err(at(path))?;
        if kind != FileType::Directory {
            return self.replace(draft, target, name, path).map_err(at(path));
        }
        match mkdirat(target, name, Mode::from_raw_mode(new.st_mode & 0o777)) {
            Ok(()) | Err(Errno::EXIST) => {}
            Err(error) => return Err(at(path)(error)),
        }
        let inner = |parent| open_folder(parent, name).map_err(at(path));
        self.merge(&inner(draft)?, &inner(target)?, path)?;
        rustix::fs::unlinkat(draft, name, AtFlags::REMOVEDIR).map_err(at(path))
    }

    fn replace(
        &mut self,
        draft: &File,
        target: &File,
        name: &OsStr,
        path: &Path,
    ) -> io::Result<()> {
        match describe(target, name) {
            Err(Errno::NOENT) => {}
            Err(error) => return Err(error.into()),
            Ok((FileType::RegularFile, old)) => {
                let new = open_file(draft, name)?;
                let is_same = open_file(target, name).is_ok_and(|old| are_same(&old, &new));
                // It is private if either was, and a program can still be run.
                let withheld = self.withheld.get(path).copied().unwrap_or(0);
                let mode = old.st_mode & 0o777 & !withheld | new.metadata()?.mode() & 0o100;
                let _ = chmodat(draft, name, Mode::from_raw_mode(mode), AtFlags::empty());
                if !is_same {
                    self.keep_aside(target, name, path)?;
                }
            }
            Ok(_) => self.keep_aside(target, name, path)?,
        }
        Ok(renameat(draft, name, target, name)?)
    }

    fn keep_aside(&mut self, target: &File, name: &OsStr, path: &Path) -> io::Result<()> {
        let replaced = match &mut self.replaced {
            Some(replaced) => replaced,
            none => {
                let made = TempDir::with_prefix_in(format!("{RESERVED}-replaced-"), self.folder)?;
                none.insert(Replaced { files: 0, kept_in: made.keep() })
            }
        };
        let kept = replaced.kept_in.join(path);
        fs::create_dir_all(kept.parent().expect("it lies in a folder"))?;
        renameat(target, name, CWD, kept)?;
        replaced.files += 1;
        Ok(())
    }
}

/// False too if either cannot be read.
fn are_same(old: &File, new: &File) -> bool {
    let compare = || {
        let mut old = BufReader::new(old);
        let mut new = BufReader::new(new);
        loop {
            let (left, right) = (old.fill_buf()?, new.fill_buf()?);
            let length = left.len().min(right.len());
            if length == 0 || left[..length] != right[..length] {
                return io::Result::Ok(left.is_empty() && right.is_empty());
            }
            old.consume(length);
            new.consume(length);
        }
    };
    compare().unwrap_or(false)
}
