//! What a delivery does to single files, where the standard library has no call for it.

use std::{
    cell::OnceCell,
    collections::HashSet,
    fs::{self, File, Metadata, Permissions},
    io::{self, ErrorKind, Read},
    ops::Range,
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt, lchown},
    },
    path::{Path, PathBuf},
};

use gridspan_model::folder::Entry;
use gridspan_storage::exports;
use rustix::{
    fs::{
        Access, Advice, AtFlags, CWD, FallocateFlags, RenameFlags, SeekFrom, Timespec, Timestamps,
        UTIME_OMIT, XattrFlags,
    },
    io::Errno,
};

/// Linux's limit for the value of an extended attribute, and for the list of their names.
pub const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;

/// A file's device and inode.
pub type Identity = (u64, u64);

pub fn identity(found: &Metadata) -> Identity {
    (found.dev(), found.ino())
}

pub fn identity_at(path: &Path) -> Option<Identity> {
    path.symlink_metadata().ok().as_ref().map(identity)
}

/// Whether this is a file or a folder that the user may not write, nor make writable.
pub fn is_protected(path: &Path) -> bool {
    let is_own = |it: Metadata| it.uid() == rustix::process::geteuid().as_raw();
    match rustix::fs::accessat(CWD, path, Access::WRITE_OK, AtFlags::EACCESS) {
        Err(Errno::ACCESS) => !path.metadata().is_ok_and(is_own),
        outcome => outcome == Err(Errno::ROFS),
    }
}

/// A handle that needs no permission, and stays with its file whatever is renamed.
pub struct Pinned {
    pub path: PathBuf,
    pub found: Metadata,
    _handle: File,
}

impl Pinned {
    /// Fails with `NotFound` for what is neither a file nor a folder.
    pub fn open(path: &Path) -> io::Result<Self> {
        let handle =
            File::options().read(true).custom_flags(libc::O_PATH | libc::O_NOFOLLOW).open(path)?;
        let found = handle.metadata()?;
        if !found.is_file() && !found.is_dir() {
            return Err(ErrorKind::NotFound.into());
        }
        Ok(Self {
            path: format!("/proc/self/fd/{}", handle.as_raw_fd()).into(),
            found,
            _handle: handle,
        })
    }

    /// Gives a file no setuid or setgid bit, with which a job could gain the user's identity.
    pub fn set_mode(&self, mode: u32) -> io::Result<()> {
        let allowed = if self.found.is_dir() { 0o3777 } else { 0o777 };
        if self.found.mode() & 0o7777 != mode {
            fs::set_permissions(&self.path, Permissions::from_mode(mode & allowed))?;
        }
        Ok(())
    }

    pub fn set_attributes(&self, entry: &Entry) -> io::Result<()> {
        self.set_mode(entry.mode)?;
        let (seconds, nanoseconds) =
            (entry.modified.div_euclid(1_000_000_000), entry.modified.rem_euclid(1_000_000_000));
        if (self.found.mtime(), self.found.mtime_nsec()) != (seconds, nanoseconds) {
            let times = Timestamps {
                last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT },
                last_modification: Timespec { tv_sec: seconds, tv_nsec: nanoseconds },
            };
            rustix::fs::utimensat(CWD, &self.path, &times, AtFlags::empty())?;
        }
        Ok(())
    }
}

/// What a job cannot see of a file or a folder: its group, and its extended attributes.
pub struct Heritage {
    group: u32,
    attributes: Vec<(Vec<u8>, Vec<u8>)>,
}

impl Heritage {
    pub fn of(path: &Path) -> Option<Self> {
        let group = path.symlink_metadata().ok()?.gid();
        let (mut names, mut value) = (vec![0; MAX_ATTRIBUTE_BYTES], vec![0; MAX_ATTRIBUTE_BYTES]);
        let listed = rustix::fs::llistxattr(path, &mut names[..]).unwrap_or(0);
        // A write would clear a program's capabilities too.
        let names = names[..listed].split(|&it| it == 0).filter(|it| *it != b"security.capability");
        let attributes = names.filter_map(|name| {
            let bytes = rustix::fs::lgetxattr(path, name, &mut value[..]).ok()?;
            Some((name.to_vec(), value[..bytes].to_vec()))
        });
        Some(Self { group, attributes: attributes.collect() })
    }

    /// As far as the user's rights and the file system allow, as `mv` does it between disks.
    pub fn pass_to(&self, path: &Path) {
        let _ = lchown(path, None, Some(self.group));
        for (name, value) in &self.attributes {
            let _ = rustix::fs::lsetxattr(path, &name[..], value, XattrFlags::empty());
        }
    }
}

/// Frees the blocks of `draft` that are holes in `origin`, and hold only zeros.
pub fn copy_holes(origin: &Path, draft: &Path) -> io::Result<()> {
    let origin = File::options().read(true).custom_flags(libc::O_NOFOLLOW).open(origin)?;
    let draft = File::options().read(true).write(true).open(draft)?;
    let (mut at, end) = (0, origin.metadata()?.len().min(draft.metadata()?.len()));
    let mut buffer = vec![0; 64 << 10];
    while at < end {
        at = rustix::fs::seek(&origin, SeekFrom::Hole(at))?;
        let hole_end = rustix::fs::seek(&origin, SeekFrom::Data(at)).map_or(end, |it| it.min(end));
        while at < hole_end {
            let bytes = (hole_end - at).min(buffer.len() as u64);
            draft.read_exact_at(&mut buffer[..bytes as usize], at)?;
            if buffer[..bytes as usize].iter().all(|&it| it == 0) {
                let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                rustix::fs::fallocate(&draft, flags, at, bytes)?;
            }
            at += bytes;
        }
        // Past the first byte of data, so that the search ends even if the origin is changing.
        at += 1;
    }
    Ok(())
}

/// Makes a new file with the same bytes and holes.
pub fn copy_with_holes(from: &Path, to: &Path) -> io::Result<()> {
    let from = File::options().read(true).custom_flags(libc::O_NOFOLLOW).open(from)?;
    let to = File::options().write(true).create_new(true).mode(0o600).open(to)?;
    copy_ranges(&from, &to, &data_of(&from)?)?;
    to.set_len(from.metadata()?.len())
}

/// The parts of a file that are no holes.
pub fn data_of(file: &File) -> io::Result<Vec<Range<u64>>> {
    let (mut ranges, mut at) = (Vec::new(), 0);
    loop {
        let start = match rustix::fs::seek(file, SeekFrom::Data(at)) {
            Err(Errno::NXIO) => return Ok(ranges),
            start => start?,
        };
        at = rustix::fs::seek(file, SeekFrom::Hole(start))?;
        ranges.push(start..at);
    }
}

/// Each to the same place, as far as `from` reaches.
pub fn copy_ranges(from: &File, mut to: &File, ranges: &[Range<u64>]) -> io::Result<()> {
    for range in ranges {
        rustix::fs::seek(from, SeekFrom::Start(range.start))?;
        rustix::fs::seek(to, SeekFrom::Start(range.start))?;
        io::copy(&mut from.take(range.end.saturating_sub(range.start)), &mut to)?;
    }
    Ok(())
}

pub fn begins_with(long: &Path, short: &Path, length: u64) -> bool {
    let hash = |path| {
        let start = File::open(path).map(|it| it.take(length));
        start.and_then(|it| Ok(blake3::Hasher::new().update_reader(it)?.finalize())).ok()
    };
    hash(long).is_some_and(|it| Some(it) == hash(short))
}

/// Writes a file out and drops it from memory, so that the next read shows what the disk has. Linux
/// reports a failed write only to the first sync, and goes on showing the lost bytes as if they were saved.
pub fn sync_and_evict(file: &File) -> io::Result<()> {
    file.sync_all()?;
    Ok(rustix::fs::fadvise(file, 0, None, Advice::DontNeed)?)
}

/// Fails with `AlreadyExists` instead of replacing anything.
pub fn rename_to_new(from: &Path, to: &Path) -> io::Result<()> {
    match rustix::fs::renameat_with(CWD, from, CWD, to, RenameFlags::NOREPLACE) {
        // NFS takes no flags, but a link replaces nothing either. What is left cannot be linked.
        Err(Errno::INVAL | Errno::NOSYS | Errno::OPNOTSUPP) => match fs::hard_link(from, to) {
            Ok(()) => fs::remove_file(from),
            Err(_) if to.symlink_metadata().is_ok() => Err(ErrorKind::AlreadyExists.into()),
            Err(_) => fs::rename(from, to),
        },
        outcome => Ok(outcome?),
    }
}

/// Tells which files a process on this machine has open for writing.
#[derive(Default)]
pub struct Writers(OnceCell<HashSet<Identity>>);

impl Writers {
    /// Another account's file takes no lease, and that account's processes cannot be looked into.
    pub fn may_have(&self, path: &Path) -> bool {
        let is_unknown = |file: Pinned| {
            file.found.is_file()
                && file.found.uid() != rustix::process::geteuid().as_raw()
                && File::open(&file.path).ok().and_then(|file| exports::has_writer(&file)).is_none()
        };
        Pinned::open(path).is_ok_and(is_unknown) || self.have(path)
    }

    pub fn have(&self, path: &Path) -> bool {
        let Some(file) = Pinned::open(path).ok().filter(|it| it.found.is_file()) else {
            return false;
        };
        let by_lease = File::open(&file.path).ok().and_then(|it| exports::has_writer(&it));
        by_lease
            .unwrap_or_else(|| self.0.get_or_init(written_files).contains(&identity(&file.found)))
    }
}

/// The files that are open for writing in the processes that the user may look into.
fn written_files() -> HashSet<Identity> {
    let list = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
    let links = list("/proc".as_ref())
        .filter(|it| it.file_name().as_encoded_bytes().iter().all(u8::is_ascii_digit))
        .flat_map(|process| list(&process.path().join("fd")));
    // A link's own mode tells how its file was opened.
    let writable = links.filter(|link| link.metadata().is_ok_and(|it| it.mode() & 0o200 != 0));
    writable.flat_map(|link| link.path().metadata()).map(|it| identity(&it)).collect()
}
