//! The folder that a job's changes go to. Ranks choose the names, and are not trusted: no name
//! leads out of it, through a link or to a key.

use std::{
    collections::BTreeMap,
    collections::BTreeSet,
    fs::{self, File, Permissions},
    io::{self, ErrorKind},
    os::{
        fd::AsRawFd,
        unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt},
    },
    path::{Component, Path, PathBuf},
    time::Duration,
};

use gridspan_model::{JobId, folder::Share};
use gridspan_storage::base::{STATE_PREFIX, Secrets, Working, is_state};

use super::{files::is_protected, shelf::key};
use crate::Error;

const LOCK_POLL: Duration = Duration::from_millis(100);

/// For so long, the command that has made a lock may be yet to open it to other accounts.
const NEW_LOCK_TIME: Duration = Duration::from_secs(5);

pub const DRAFT_PREFIX: &str = "draft-";

/// A folder under its real name, and one job's state folder inside it.
pub struct Target {
    pub root: PathBuf,
    pub state: PathBuf,
    /// What else the job may write. Changes name those by absolute paths.
    pub shares: Vec<Share>,
    /// The ranks worked in copies, so a file that they wrote to looks like one that they replaced.
    pub was_copied: bool,
    /// The user's folders that the job has moved: each new path, and the old one.
    pub moved: BTreeMap<PathBuf, PathBuf>,
    /// The paths at which the job has put a folder in place of one of the user's.
    pub replaced: BTreeSet<PathBuf>,
    /// The folders that the job has made. One that is at such a path now may be the user's.
    pub made: BTreeSet<PathBuf>,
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

/// A job's id as part of a file's name. That of a colleague's job has a slash.
pub fn id_in_names(id: &str) -> String {
    id.replace('/', "+")
}

impl Target {
    pub fn new(root: &Path, id: &str, secrets: Secrets) -> Self {
        let id = id_in_names(id);
        let state = Working::of(root, Some(&format!("{STATE_PREFIX}{id}"))).state;
        Self {
            root: root.into(),
            state,
            shares: Vec::new(),
            moved: <_>::default(),
            replaced: <_>::default(),
            made: <_>::default(),
            was_copied: false,
            secrets,
            lock: None,
        }
    }

    /// If the user may not write in the folder, the state goes into a share in which they may.
    pub fn find_room_for_state(&mut self) {
        let mut folders = [&*self.root].into_iter().chain(self.shares.iter().map(Share::folder));
        if let Some((folder, name)) =
            folders.find(|it| it.is_dir() && !is_protected(it)).zip(self.state.file_name())
        {
            self.state = folder.join(name);
        }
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
                // Any other folder may be one that the user can only read.
                Err(_) if path.parent() != self.state.parent() => {}
                lock => held.push((path, lock?)),
            }
        }
        let outcome = work();
        // In a sticky folder, one that a colleague's killed command has left cannot be removed.
        held.iter().for_each(|(path, _)| drop(fs::remove_file(path)));
        Ok(outcome)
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

    /// A file that exists from before a followed log is touched until its copy is recorded.
    pub fn sign_of_copying(&self, path: &Path) -> PathBuf {
        self.state.join(format!("copying-{}", key(path)))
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

    /// Whether this is, or lies in, a folder that the job has moved.
    pub fn is_in_moved(&self, path: &Path) -> bool {
        path.ancestors().any(|it| self.moved.contains_key(it))
    }

    /// Whether this is, or lies in, a folder that takes the place of one of the user's.
    pub fn is_in_replaced(&self, path: &Path) -> bool {
        path.ancestors().any(|it| self.replaced.contains(it))
    }

    /// The last folder on the way to `path` that exists, and is not just a namesake of the job's.
    pub fn nearest_folder(&self, path: &Path) -> Option<Place> {
        let before_move = |folder: &Path| {
            let (new, old) = folder.ancestors().find_map(|it| self.moved.get_key_value(it))?;
            self.folder(&PathBuf::from_iter(old.iter().chain(folder.strip_prefix(new).ok()?))).ok()
        };
        let may_be_namesake = |folder: &Path| {
            self.made.contains(folder) && (self.is_in_replaced(folder) || self.is_in_moved(folder))
        };
        let mut above =
            self.folders_above(path).into_iter().rev().filter(|it| !may_be_namesake(it));
        above.find_map(|it| before_move(it).or_else(|| self.folder(it).ok()))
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
    let Some(file) = open_lock(path)? else { return Ok(None) };
    let is_held = !matches!(file.try_lock(), Err(fs::TryLockError::WouldBlock))
        && path.metadata().ok().map(|it| it.ino()) == Some(file.metadata()?.ino());
    Ok(is_held.then_some(file))
}

/// All who work in the folder must be able to take its lock, for which NFS wants it open for
/// writing. `None` asks for another try.
fn open_lock(path: &Path) -> io::Result<Option<File>> {
    match File::create_new(path) {
        Ok(file) => {
            let _ = file.set_permissions(Permissions::from_mode(0o666));
            return Ok(Some(file));
        }
        Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
        Err(_) => {}
    }
    let open = |write| {
        let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
        File::options().read(true).write(write).custom_flags(flags).open(path)
    };
    let age = || path.symlink_metadata().and_then(|it| it.modified()).ok()?.elapsed().ok();
    match open(true).or_else(|_| open(false)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(_) if age().is_some_and(|it| it < NEW_LOCK_TIME) => Ok(None),
        opened => opened.map(Some),
    }
}
