//! A result's file, which appears whole or not at all.

use std::{
    collections::BTreeSet,
    fs::{self, File, Permissions},
    io::{self, Seek, Write},
    os::{
        fd::{AsRawFd, FromRawFd, RawFd},
        unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown},
    },
    path::{Path, PathBuf},
};

use rustix::{
    fs::{Access, AtFlags, CWD, XattrFlags, accessat, fremovexattr, fsetxattr, getxattr},
    io::Errno,
};
use tempfile::{NamedTempFile, TempPath};

use crate::{Error, options::site_prefix};

/// As many as Linux follows in one path.
const MAX_LINKS: usize = 40;

/// A file that is written under a temporary name, and gets its real name from [`keep`](Self::keep).
/// Dropping it removes what was written, and leaves any older file at the path untouched.
pub struct OutputFile {
    path: PathBuf,
    draft: NamedTempFile,
    kind: Kind,
}

/// What an output's path leads to.
enum Kind {
    /// An ordinary file, which is replaced, or nothing yet.
    Ordinary,
    /// A pipe, a device, or a file that another process has open. It is opened and added to.
    Stream,
    /// A descriptor of this process, as `/dev/stdout` names one. Writing through it keeps the place
    /// in the file that the shell shares with other commands.
    Descriptor(File),
    /// Either of those, once it is written to without a draft.
    Open(File),
}

impl OutputFile {
    pub fn create(path: &Path) -> Result<Self, Error> {
        let failed = |reason: &dyn std::fmt::Display| {
            Error::in_file(path, format!("cannot write it: {reason}"))
        };
        Self::require_here(path)?;
        if path.is_dir() || path.as_os_str().as_encoded_bytes().ends_with(b"/") {
            return Err(failed(&"it is a folder"));
        }
        let (target, kind) = resolve(path).map_err(|error| failed(&error.kind()))?;
        // A rename would not ask the file's own mode.
        if matches!(kind, Kind::Ordinary)
            && accessat(CWD, &target, Access::WRITE_OK, AtFlags::EACCESS) == Err(Errno::ACCESS)
        {
            return Err(failed(&"it is write-protected: name another, or remove it first"));
        }
        let folder = target.parent().filter(|_| matches!(kind, Kind::Ordinary));
        let draft = new_draft(&target, folder).map_err(|error| failed(&error.kind()))?;
        let output = Self { path: target, draft, kind };
        output.inherit_rights();
        Ok(output)
    }

    pub(crate) fn draft(&self) -> &NamedTempFile {
        &self.draft
    }

    /// Absolute, and with its links followed.
    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    /// Gives up the draft's name, also one that was to outlast this process.
    pub(crate) fn into_unnamed(mut self) -> io::Result<File> {
        self.draft.disable_cleanup(false);
        self.reader()
    }

    /// Opens the draft itself, whatever has its name by now.
    pub(crate) fn reader(&self) -> io::Result<File> {
        File::open(format!("/proc/self/fd/{}", self.draft.as_raw_fd()))
    }

    /// Leaves the synced draft under a name that no other command uses. A rename goes by name, and
    /// the draft's may have been removed, or be another command's part file by now.
    fn secure_draft(&mut self) -> io::Result<()> {
        let own = self.draft.as_file().metadata()?;
        let is_own = |path: &Path| {
            let named = path.symlink_metadata();
            named.is_ok_and(|named| (named.dev(), named.ino()) == (own.dev(), own.ino()))
        };
        if self.draft.path() == self.part_path() && is_own(self.draft.path()) {
            let private = new_draft(&self.path, self.path.parent())?.into_temp_path();
            fs::rename(self.draft.path(), &private)?;
            self.draft = NamedTempFile::from_parts(self.draft.as_file().try_clone()?, private);
        }
        if is_own(self.draft.path()) {
            return Ok(());
        }
        let mut written = self.reader()?;
        self.draft = new_draft(&self.path, self.path.parent())?;
        self.inherit_rights();
        io::copy(&mut written, self.draft.as_file_mut())?;
        self.draft.as_file().sync_all()
    }

    fn part_path(&self) -> PathBuf {
        self.path.with_added_extension("gridspan-part")
    }

    /// Changes the empty draft for `PATH.gridspan-part`, which outlasts this process and may have an
    /// earlier one's bytes. It does nothing if that file is in use, or is not this account's own.
    pub(crate) fn make_resumable(&mut self) {
        let path = self.part_path();
        let open = || {
            let fresh = self.draft.as_file().metadata().ok().filter(|_| !self.is_special())?;
            let mut options = File::options();
            options.read(true).write(true).create(true).mode(fresh.mode());
            let file = options.custom_flags(libc::O_NOFOLLOW).open(&path).ok()?;
            file.try_lock().ok()?;
            let (found, named) = file.metadata().ok().zip(path.symlink_metadata().ok())?;
            let is_own = found.is_file() && found.nlink() == 1 && found.ino() == named.ino();
            let owners = [fresh.uid(), rustix::process::geteuid().as_raw()];
            (is_own && owners.contains(&found.uid())).then_some(file)
        };
        if let Some(file) = open() {
            self.draft = NamedTempFile::from_parts(
                file,
                TempPath::try_from_path(path).expect("it is absolute"),
            );
            self.draft.disable_cleanup(true);
            self.inherit_rights();
        }
    }

    /// Whether `path` leads to something that is written to, and never replaced.
    pub(crate) fn is_stream(path: &Path) -> bool {
        !path.is_dir() && resolve(path).is_ok_and(|(_, kind)| !matches!(kind, Kind::Ordinary))
    }

    /// Where writing to `path` would really go.
    pub(crate) fn real_path(path: &Path) -> Option<PathBuf> {
        resolve(path).ok().map(|(real, _)| real)
    }

    /// Refuses `SITE:PATH`, which would otherwise make a file of that name on this machine.
    pub fn require_here(path: &Path) -> Result<(), Error> {
        if gridspan_model::job::is_object(path) {
            return Err(Error::in_file(
                path,
                "only a result of bytes or cells can go to a store: name a path on this machine",
            ));
        }
        let Some((site, _)) = path.to_str().and_then(site_prefix) else { return Ok(()) };
        let why = format!(
            "an output is written on this machine, and cannot be sent to {site}: run `gridspan \
             fetch` there, or begin with ./ if the colon is part of a name"
        );
        Err(Error::in_file(path, why))
    }

    pub fn is_special(&self) -> bool {
        !matches!(self.kind, Kind::Ordinary)
    }

    /// Syncs the file and gives it its name.
    pub fn keep(self) -> Result<(), Error> {
        Self::keep_together(vec![self])
    }

    /// As [`keep`](Self::keep), for files that belong together. No rename replaces several files at
    /// once, so the old ones go before the first new one appears, and only when all the new ones
    /// are on the disk. A kill can then leave some missing, but never old beside new.
    pub(crate) fn keep_together(mut outputs: Vec<Self>) -> Result<(), Error> {
        for output in outputs.iter_mut().filter(|output| !output.is_special()) {
            output.inherit_rights();
            let secured = output.draft.as_file().sync_all().and_then(|()| output.secure_draft());
            secured.map_err(|error| Error::in_file(&output.path, error))?;
        }
        let ordinary = || outputs.iter().filter(|output| !output.is_special());
        let folders = ordinary().filter_map(|output| output.path.parent().map(Path::to_owned));
        let folders = BTreeSet::from_iter(folders);
        let sync_folders = || {
            folders.iter().try_for_each(|folder| {
                let synced = File::open(folder).and_then(|it| it.sync_all());
                synced.map_err(|error| Error::in_file(folder, error))
            })
        };
        let old = Vec::from_iter(ordinary().map(|it| &it.path).filter(|path| path.exists()));
        if ordinary().count() > 1 && !old.is_empty() {
            for path in old {
                fs::remove_file(path).map_err(|error| Error::in_file(path, error))?;
            }
            sync_folders()?;
        }
        for output in outputs {
            let path = output.path.clone();
            output.publish().map_err(|error| Error::in_file(&path, error))?;
        }
        sync_folders()
    }

    /// Gives the draft the owner, group, mode and access list of the file that it replaces, as far as this
    /// account and the file system allow.
    fn inherit_rights(&self) {
        let (Kind::Ordinary, Ok(old)) = (&self.kind, self.path.metadata()) else { return };
        let draft = self.draft.as_file();
        let _ = fchown(draft, None, Some(old.gid()));
        let mut mode = old.mode() & 0o777;
        let is_same_group = draft.metadata().is_ok_and(|new| new.gid() == old.gid());
        if !is_same_group || copy_access_list(&self.path, draft).is_err() {
            // These bits were another group's, or a list's mask. It must get no more than everybody had.
            mode &= 0o707 | (mode & 0o007) << 3;
        }
        let _ = draft.set_permissions(Permissions::from_mode(mode));
        let _ = fchown(draft, Some(old.uid()), None);
    }

    /// Gives a stream what has been written so far, and from now on each byte as it comes. That
    /// cannot be taken back. It does nothing to an ordinary file.
    pub(crate) fn write_through(&mut self) -> Result<(), Error> {
        self.open_stream().map_err(|error| Error::in_file(&self.path, error))
    }

    fn open_stream(&mut self) -> io::Result<()> {
        let mut target = match &self.kind {
            Kind::Ordinary | Kind::Open(_) => return Ok(()),
            Kind::Stream => {
                File::options().write(true).append(self.path.is_file()).open(&self.path)?
            }
            Kind::Descriptor(file) => file.try_clone()?,
        };
        self.draft.rewind()?;
        io::copy(&mut self.draft, &mut target)?;
        self.kind = Kind::Open(target);
        Ok(())
    }

    fn publish(mut self) -> io::Result<()> {
        match self.kind {
            Kind::Ordinary => Ok(self.draft.persist(&self.path).map(drop)?),
            _ => self.open_stream(),
        }
    }
}

/// An empty file with a random name, in `folder` or else among the temporary files.
fn new_draft(target: &Path, folder: Option<&Path>) -> io::Result<NamedTempFile> {
    // The draft of a private file must be private too.
    let mode = if target.exists() { 0o600 } else { 0o666 };
    tempfile::Builder::new()
        .prefix(".gridspan-")
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(folder.map_or_else(std::env::temp_dir, Path::to_owned))
}

/// Gives `new` the access control list of `old`, or none if that has none.
fn copy_access_list(old: &Path, new: &File) -> rustix::io::Result<()> {
    const NAME: &str = "system.posix_acl_access";
    const MOST_BYTES: usize = 1 << 16;
    let mut list = vec![0; MOST_BYTES];
    let copied = match getxattr(old, NAME, &mut list[..]) {
        Ok(bytes) => return fsetxattr(new, NAME, &list[..bytes], XattrFlags::empty()),
        // The folder may have given it one.
        Err(Errno::NODATA) => fremovexattr(new, NAME),
        Err(error) => Err(error),
    };
    if matches!(copied, Err(Errno::NODATA | Errno::NOTSUP)) { Ok(()) } else { copied }
}

/// Follows links as opening `path` would, but stops at one in `/proc` that stands for an open file.
fn resolve(path: &Path) -> io::Result<(PathBuf, Kind)> {
    let mut path = std::path::absolute(path)?;
    for _ in 0..MAX_LINKS {
        let (folder, name) = path.parent().zip(path.file_name()).ok_or(io::ErrorKind::NotFound)?;
        let folder = folder.canonicalize()?;
        let number = name.to_str().and_then(|name| name.parse::<RawFd>().ok());
        path = folder.join(name);
        if folder.starts_with("/proc") && folder.ends_with("fd") {
            let file_type = path.metadata()?.file_type();
            let is_own = folder.starts_with(fs::canonicalize("/proc/self")?);
            // A pipe or a terminal is opened anew, since another program may have made it non-blocking.
            let kind = match number {
                Some(number) if is_own && (file_type.is_file() || file_type.is_socket()) => {
                    Kind::Descriptor(duplicate(number)?)
                }
                _ => Kind::Stream,
            };
            return Ok((path, kind));
        }
        match path.read_link() {
            Ok(target) => path = folder.join(target),
            Err(_) if path.exists() && !path.is_file() => return Ok((path, Kind::Stream)),
            Err(_) => return Ok((path, Kind::Ordinary)),
        }
    }
    Err(io::Error::from_raw_os_error(libc::ELOOP))
}

fn duplicate(number: RawFd) -> io::Result<File> {
    // SAFETY: this request takes no pointer, and fails for a number that is not open.
    match unsafe { libc::fcntl(number, libc::F_DUPFD_CLOEXEC, 0) } {
        -1 => Err(io::Error::last_os_error()),
        // SAFETY: the descriptor is new, so nothing else owns it.
        copy => Ok(unsafe { File::from_raw_fd(copy) }),
    }
}

impl Write for OutputFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = match &mut self.kind {
            Kind::Open(stream) => stream.write(bytes),
            _ => self.draft.as_file_mut().write(bytes),
        };
        written.map_err(|error| {
            io::Error::new(error.kind(), format!("{}: {error}", self.path.display()))
        })
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_output_replaces_no_write_protected_file() {
        // Root ignores modes. This thread no longer does.
        let mut sets = rustix::thread::capabilities(None).unwrap();
        sets.effective = rustix::thread::CapabilitySet::empty();
        rustix::thread::set_capabilities(None, sets).unwrap();
        let old = NamedTempFile::new().unwrap();
        assert!(OutputFile::create(old.path()).is_ok());
        old.as_file().set_permissions(Permissions::from_mode(0o444)).unwrap();
        let refusal = OutputFile::create(old.path()).err().unwrap().to_string();
        assert!(refusal.contains("write-protected"), "{refusal}");
    }

    #[test]
    fn an_output_gets_its_own_bytes_though_another_has_taken_the_name_of_its_part_file() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("image");
        let begin = |text: &str| {
            let mut output = OutputFile::create(&path).unwrap();
            output.make_resumable();
            output.write_all(text.as_bytes()).unwrap();
            output
        };
        let first = begin("first");
        fs::remove_file(folder.path().join("image.gridspan-part")).unwrap();
        let second = begin("second");
        for (output, text) in [(first, "first"), (second, "second")] {
            output.keep().unwrap();
            assert_eq!(fs::read_to_string(&path).unwrap(), text);
        }
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
    }

    #[test]
    fn an_output_keeps_the_access_list_of_the_file_that_it_replaces() {
        const NAME: &str = "system.posix_acl_access";
        let old = NamedTempFile::new().unwrap();
        // As `setfacl -m u:UID:rw` leaves a private file: a version, then each entry's tag, rights and id.
        let user = rustix::process::getuid().as_raw();
        let entries = [(1, 6, !0), (2, 6, user), (4, 0, !0), (16, 6, !0), (32, 0, !0)];
        let words = entries.into_iter().flat_map(|(tag, rights, id)| [tag | rights << 16, id]);
        let list = Vec::from_iter([2].into_iter().chain(words).flat_map(u32::to_le_bytes));
        match fsetxattr(old.as_file(), NAME, &list, XattrFlags::empty()) {
            Err(Errno::NOTSUP) => return,
            set => set.unwrap(),
        }
        OutputFile::create(old.path()).unwrap().keep().unwrap();
        let mut kept = [0; 64];
        let bytes = getxattr(old.path(), NAME, &mut kept[..]).unwrap();
        assert_eq!(kept[..bytes], list);
    }
}
