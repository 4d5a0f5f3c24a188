//! Gives a job's new files and folders what they would have got had they been made in the user's
//! folder: its default access list, and its setgid bit. Ranks see neither.

use std::{
    os::unix::fs::{MetadataExt, chown},
    path::Path,
};

use gridspan_model::folder::{Change, ChangeSet, Content, Kind};
use rustix::{
    fs::{Mode, OFlags, XattrFlags},
    process::getegid,
};

use super::{
    Target,
    files::{MAX_ATTRIBUTE_BYTES, Pinned},
};

const ACCESS: &str = "system.posix_acl_access";
const DEFAULT: &str = "system.posix_acl_default";

/// The tags of a list's entries for the owner, the group, the mask and all others.
const OWNER: u16 = 0x01;
const GROUP: u16 = 0x04;
const MASK: u16 = 0x10;
const OTHERS: u16 = 0x20;

/// A folder's default access list, as Linux stores it: a version, and entries of eight bytes.
pub struct DefaultList(Vec<u8>);

impl DefaultList {
    /// That of the nearest folder above `path` that exists. New folders pass it on.
    pub fn above(target: &Target, path: &Path) -> Option<Self> {
        read_list(&target.nearest_folder(path)?.path, DEFAULT).map(Self)
    }

    /// The most that a new file's mode can have.
    pub fn mode(&self) -> u32 {
        let entries = self.0.get(4..).unwrap_or_default().as_chunks::<8>().0;
        let rights = |tag: u16| {
            entries.iter().find(|it| it[..2] == tag.to_le_bytes()).map(|it| u32::from(it[2] & 7))
        };
        let classes = [rights(OWNER), rights(MASK).or(rights(GROUP)), rights(OTHERS)];
        classes.into_iter().fold(0, |mode, rights| mode << 3 | rights.unwrap_or(0))
    }

    /// This changes the file's mode.
    pub fn pass_to(&self, file: &Path) {
        let _ = rustix::fs::lsetxattr(file, ACCESS, &self.0, XattrFlags::empty());
    }
}

/// Whom a file or a folder admits, besides what its mode says.
#[derive(PartialEq)]
pub struct Admission {
    group: u32,
    /// Its own access list, and its default one.
    lists: [Option<Vec<u8>>; 2],
}

impl Admission {
    pub fn of(path: &Path) -> Option<Self> {
        let file = Pinned::open(path).ok()?;
        let lists = [ACCESS, DEFAULT].map(|name| read_list(&file.path, name));
        Some(Self { group: file.found.gid(), lists })
    }

    /// That of a folder which is made at `path`.
    pub fn of_new_folder(target: &Target, path: &Path) -> Option<Self> {
        let above = target.nearest_folder(path)?;
        let (found, list) = (above.path.metadata().ok()?, read_list(&above.path, DEFAULT));
        let is_passed_on = found.mode() & libc::S_ISGID != 0;
        let group = if is_passed_on { found.gid() } else { getegid().as_raw() };
        Some(Self { group, lists: [list.clone(), list] })
    }

    /// As far as the user's rights and the file system allow. The mode stays.
    pub fn impose_on(&self, path: &Path) {
        let differs = Self::of(path).as_ref() != Some(self);
        let Some(file) = Pinned::open(path).ok().filter(|_| differs) else { return };
        let _ = chown(&file.path, None, Some(self.group));
        for (name, list) in [ACCESS, DEFAULT].into_iter().zip(&self.lists) {
            let _ = match list {
                Some(list) => rustix::fs::setxattr(&file.path, name, list, XattrFlags::empty()),
                None => rustix::fs::removexattr(&file.path, name),
            };
        }
        let _ = Pinned::open(path).and_then(|it| it.set_mode(file.found.mode() & 0o7777));
    }
}

fn read_list(path: &Path, name: &str) -> Option<Vec<u8>> {
    let mut list = vec![0; MAX_ATTRIBUTE_BYTES];
    let bytes = rustix::fs::getxattr(path, name, &mut list[..]).ok()?;
    Some(list[..bytes].to_vec())
}

/// What is new in a moved folder inherits from it, although it is not at its new path yet. Nothing
/// inherits from a replaced one, although that is still there.
pub fn note_folders(target: &mut Target, changes: &ChangeSet) {
    for change in &changes.changes {
        let path = || change.path.to_path_buf();
        if change.now.as_ref().is_none_or(|it| it.content != Content::Directory) {
            continue;
        }
        match &change.origin {
            Some(origin) if origin.path != change.path && target.allows(&origin.path) => {
                target.moved.insert(path(), origin.path.to_path_buf());
            }
            None if is_new(target, change) => _ = target.made.insert(path()),
            _ => continue,
        }
        let was_folder = change.was.as_ref().is_some_and(|it| it.kind == Kind::Directory);
        target.replaced.extend(was_folder.then(path));
    }
}

/// Whether the job has made what the change leaves, as far as can be told.
pub fn is_new(target: &Target, change: &Change) -> bool {
    // A copy returns every changed file as a new one, but a folder only if it was replaced.
    let is_folder = change.now.as_ref().is_some_and(|now| now.content == Content::Directory);
    let is_certain = !target.was_copied || is_folder || target.is_in_replaced(&change.path);
    change.origin.is_none() && (change.was.is_none() || is_certain)
}

/// Under a default list, that takes the place of the ranks' `umask`. A mode that was set, or is not
/// just what the `umask` leaves, is the program's choice, and stays. So may one be that admits only the owner.
pub fn adapt_modes(target: &Target, changes: &mut ChangeSet, umask: u32) {
    for change in changes.changes.iter_mut().filter(|it| is_new(target, it)) {
        let Some(entry) = &mut change.now else { continue };
        if !matches!(entry.content, Content::File { .. } | Content::Directory) {
            continue;
        }
        let rights = entry.mode & 0o777;
        let asked = [0o666, 0o777].into_iter().find(|it| it & !umask == rights);
        if let Some(asked) = asked.filter(|_| rights & 0o077 != 0 && !change.is_mode_chosen)
            && let Some(list) = DefaultList::above(target, &change.path)
        {
            entry.mode = entry.mode & !0o777 | asked & list.mode();
        }
        if entry.content == Content::Directory {
            let above = target.nearest_folder(&change.path).and_then(|it| it.path.metadata().ok());
            entry.mode |= above.map_or(0, |it| it.mode() & libc::S_ISGID);
        }
    }
}

/// Sets a folder's setgid bit ahead of its mode, so that the folders made in it get its group.
pub fn pass_group_on(folder: &Path) -> rustix::io::Result<()> {
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let folder = rustix::fs::open(folder, flags, Mode::empty())?;
    let mode = Mode::from_raw_mode(rustix::fs::fstat(&folder)?.st_mode);
    rustix::fs::fchmod(&folder, mode | Mode::SGID)
}
