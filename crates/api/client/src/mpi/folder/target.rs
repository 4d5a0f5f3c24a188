//! The folder that a job's changes go to. Ranks choose the names, and are not trusted: no name
//! leads out of it, through a link or to a key.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, ErrorKind},
    os::{
        fd::AsRawFd,
        unix::fs::{MetadataExt, OpenOptionsExt},
    },
    path::{Component, Path, PathBuf},
    time::Duration,
};

use gridspan_model::folder::Share;
use gridspan_storage::base::{STATE_PREFIX, Secrets, Working, is_state};

use crate::Error;

const DELIVERED: &str = "delivered";

const LOCK_POLL: Duration = Duration::from_millis(100);

/// A folder under its real name, and one job's state folder inside it.
pub struct Target {
    pub root: PathBuf,
    pub state: PathBuf,
    /// What else the job may write. Changes name those by absolute paths.
    pub shares: Vec<Share>,
    secrets: Secrets,
    lock: Option<File>,
}

/// A name in an open folder. It stays in that folder, whatever is renamed meanwhile.
pub struct Place {
    pub path: PathBuf,
    _folder: File,
}

impl Target {
    pub fn new(root: &Path, id: &str, secrets: Secrets) -> Self {
        let state = Working::of(root, Some(&format!("{STATE_PREFIX}{id}"))).state;
        Self { root: root.into(), state, shares: Vec::new(), secrets, lock: None }
    }

    /// All has been delivered. The job's marker moves into the state folder, where it tells a later
    /// command that the rest may go, if this one is killed meanwhile.
    pub fn finish(&self, marker: Option<&Path>) {
        match marker.is_some_and(|marker| fs::rename(marker, self.state.join(DELIVERED)).is_ok()) {
            true => self.tidy_up(),
            false => _ = (marker.map(fs::remove_file), fs::remove_dir_all(&self.state)),
        }
    }

    /// Removes the state of a delivery that is known to have finished.
    pub fn tidy_up(&self) {
        let delivered = self.state.join(DELIVERED);
        if delivered.is_symlink() {
            let paths =
                fs::read_dir(&self.state).into_iter().flatten().flatten().map(|it| it.path());
            for path in paths.filter(|path| *path != delivered) {
                let _ = fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path));
            }
            let _ = fs::remove_file(delivered);
        }
        let _ = fs::remove_dir(&self.state);
    }

    pub fn has_state(&self) -> bool {
        self.state.exists()
    }

    /// Makes the state folder, and waits until no other command writes this job's files here.
    pub async fn lock(&mut self) -> Result<(), Error> {
        while self.lock.is_none() {
            let locked =
                fs::create_dir_all(&self.state).and_then(|()| try_lock(&self.state.join("lock")));
            // The last holder may just have removed the state folder.
            let locked = locked
                .or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(None) } else { Err(it) });
            self.lock = locked.map_err(|error| Error::in_file(&self.root, error))?;
            if self.lock.is_none() {
                tokio::time::sleep(LOCK_POLL).await;
            }
        }
        Ok(())
    }

    /// Runs `work` while no other job's files are being written here. Blocks.
    pub fn alone<T>(&self, work: impl FnOnce() -> T) -> io::Result<T> {
        // In one order, so that two commands never wait for each other.
        let folders =
            BTreeSet::from_iter(self.shares.iter().map(Share::folder).chain([&*self.root]));
        let mut held = Vec::new();
        for path in folders.into_iter().map(|folder| folder.join(format!("{STATE_PREFIX}+lock"))) {
            let lock = loop {
                match try_lock(&path).transpose() {
                    Some(lock) => break lock,
                    None => std::thread::sleep(LOCK_POLL / 10),
                }
            };
            match lock {
                // A share may be one that the user can only read.
                Err(_) if !path.starts_with(&self.root) => {}
                lock => held.push((path, lock?)),
            }
        }
        let outcome = work();
        held.iter().try_for_each(|(path, _)| fs::remove_file(path)).map(|()| outcome)
    }

    /// Where the change of this number waits until all are whole.
    pub fn draft(&self, change: usize) -> PathBuf {
        self.state.join(format!("draft-{change}"))
    }

    pub fn remove_drafts(&self) {
        let found = fs::read_dir(&self.state).into_iter().flatten().flatten();
        let drafts = found.filter(|it| it.file_name().as_encoded_bytes().starts_with(b"draft-"));
        drafts.for_each(|it| drop(fs::remove_file(it.path())));
    }

    /// Whether a job may write at this path, which is relative or in a share.
    pub fn allows(&self, path: &Path) -> bool {
        let is_plain = |part| matches!(part, Component::Normal(name) if !is_state(name));
        let share = self.shares.iter().find(|share| path.starts_with(&share.path));
        let root = share.map_or(&*self.root, Share::folder);
        let inside = share.and_then(|_| path.strip_prefix(root).ok()).unwrap_or(path);
        let real = root.join(inside);
        inside.file_name().is_some()
            && inside.components().all(is_plain)
            && !self.secrets.covers(root, &real, real.symlink_metadata().ok().as_ref())
    }

    /// Fails with `NotFound` unless every part of the way to `path` is a real folder.
    pub fn place(&self, path: &Path) -> io::Result<Place> {
        let (Some(parent), Some(name), true) = (path.parent(), path.file_name(), self.allows(path))
        else {
            return Err(io::Error::new(ErrorKind::PermissionDenied, "a job may not write there"));
        };
        let real: PathBuf = self.root.join(parent).components().collect();
        let opened =
            File::options().read(true).custom_flags(libc::O_PATH | libc::O_DIRECTORY).open(&real);
        let by_handle =
            |folder: &File| PathBuf::from(format!("/proc/self/fd/{}", folder.as_raw_fd()));
        match opened {
            Ok(folder) if by_handle(&folder).read_link()? == real => {
                Ok(Place { path: by_handle(&folder).join(name), _folder: folder })
            }
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Err(error),
            _ => Err(io::Error::new(ErrorKind::NotFound, "its folder is gone, or is a link")),
        }
    }
}

/// A file system that has no locks is used without. A holder removes the file before it lets go.
fn try_lock(path: &Path) -> io::Result<Option<File>> {
    let file = File::options().create(true).append(true).open(path)?;
    let is_held = !matches!(file.try_lock(), Err(fs::TryLockError::WouldBlock))
        && path.metadata().ok().map(|it| it.ino()) == Some(file.metadata()?.ino());
    Ok(is_held.then_some(file))
}
