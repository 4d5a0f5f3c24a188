//! The folder that a job's changes go to. Ranks choose the names, and are not trusted: no name
//! leads out of it, through a link or to a key.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, ErrorKind},
    os::{
        fd::AsRawFd,
        unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt},
    },
    path::{Component, Path, PathBuf},
    time::Duration,
};

use gridspan_model::{JobId, folder::Share};
use gridspan_storage::base::{STATE_PREFIX, Secrets, Working, is_state};

use crate::Error;

const LOCK_POLL: Duration = Duration::from_millis(100);

pub const DRAFT_PREFIX: &str = "draft-";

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
    _folder: Option<File>,
}

/// A path in the state folder, which ranks cannot reach.
impl From<PathBuf> for Place {
    fn from(path: PathBuf) -> Self {
        Self { path, _folder: None }
    }
}

impl Target {
    pub fn new(root: &Path, id: &str, secrets: Secrets) -> Self {
        let state = Working::of(root, Some(&format!("{STATE_PREFIX}{id}"))).state;
        Self { root: root.into(), state, shares: Vec::new(), secrets, lock: None }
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

    /// After the state folder has been removed, with the lock in it.
    pub fn unlock(&mut self) {
        self.lock = None;
    }

    /// The job whose state this is. An id can be used again, so the folder's name does not tell.
    pub fn owner(&self) -> Option<JobId> {
        fs::read_to_string(self.state.join("job")).ok()?.parse().ok().map(JobId)
    }

    pub fn set_owner(&self, job: JobId) -> io::Result<()> {
        fs::write(self.state.join("job"), job.0.to_string())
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

    /// Where files wait that are on their way into the folder, or out of it. The site's hosts read
    /// the state folder, but only the user may enter this one.
    pub fn shelf(&self) -> PathBuf {
        self.state.join("shelf")
    }

    pub fn make_shelf(&self) -> io::Result<()> {
        fs::create_dir_all(&self.state).and_then(|()| make_private_folder(&self.shelf()))
    }

    /// Where the change of this number waits until all are whole.
    pub fn draft(&self, change: usize) -> PathBuf {
        self.shelf().join(format!("{DRAFT_PREFIX}{change}"))
    }

    pub fn remove_drafts(&self) {
        remove_drafts_in(&self.shelf());
    }

    /// The folders that lead to `path`, from the working directory or the share's folder down.
    pub fn folders_above<'a>(&self, path: &'a Path) -> Vec<&'a Path> {
        let share = self.shares.iter().find(|share| path.starts_with(&share.path));
        let top = share.map_or(Path::new(""), Share::folder);
        let mut folders =
            Vec::from_iter(path.ancestors().skip(1).take_while(|it| it.starts_with(top)));
        folders.reverse();
        folders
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
        let folder = self.folder(parent)?;
        Ok(Place { path: folder.path.join(name), ..folder })
    }

    /// The folder itself. Fails with `NotFound` unless it and the way to it are real folders.
    pub fn folder(&self, folder: &Path) -> io::Result<Place> {
        step();
        let real: PathBuf = self.root.join(folder).components().collect();
        let opened =
            File::options().read(true).custom_flags(libc::O_PATH | libc::O_DIRECTORY).open(&real);
        let by_handle =
            |folder: &File| PathBuf::from(format!("/proc/self/fd/{}", folder.as_raw_fd()));
        match opened {
            Ok(folder) if by_handle(&folder).read_link()? == real => {
                Ok(Place { path: by_handle(&folder), _folder: Some(folder) })
            }
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Err(error),
            _ => Err(io::Error::new(ErrorKind::NotFound, "its folder is gone, or is a link")),
        }
    }
}

/// Fails if something other than a folder has the name.
pub fn make_private_folder(path: &Path) -> io::Result<()> {
    let made = fs::DirBuilder::new().mode(0o700).create(path);
    made.or_else(|error| {
        path.symlink_metadata().ok().filter(|it| it.is_dir()).map(drop).ok_or(error)
    })
}

pub fn remove_drafts_in(shelf: &Path) {
    let found = fs::read_dir(shelf).into_iter().flatten().flatten();
    let drafts =
        found.filter(|it| it.file_name().as_encoded_bytes().starts_with(DRAFT_PREFIX.as_bytes()));
    drafts.for_each(|it| drop(fs::remove_file(it.path())));
}

/// Marks a moment between two steps of a delivery, at which tests kill it or act as the user.
pub fn step() {
    #[cfg(test)]
    super::commit::tests::at_step();
}

/// A file system that has no locks is used without. A holder removes the file before it lets go.
fn try_lock(path: &Path) -> io::Result<Option<File>> {
    let file = File::options().create(true).append(true).open(path)?;
    let is_held = !matches!(file.try_lock(), Err(fs::TryLockError::WouldBlock))
        && path.metadata().ok().map(|it| it.ino()) == Some(file.metadata()?.ino());
    Ok(is_held.then_some(file))
}
