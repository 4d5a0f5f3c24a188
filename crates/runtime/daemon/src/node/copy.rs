//! A host's copy of a job's files, which no kernel may use once it has changed.
//!
//! The node that makes a copy checks it against its checksums, and puts a [`Seal`] on it. Every node
//! looks at that seal after each chunk, before the chunk's output counts.

use std::{
    fs::{self, Permissions},
    io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use futures::{StreamExt, stream::FuturesUnordered};
use gridspan_model::job::{Divisible, Origin};
use gridspan_software::Seal;

use super::host::HostJob;
use crate::{
    arriving::IncomingFile,
    tasks::{BackgroundDrop, blocking},
};

/// One job's files on this host, whichever of its nodes has made the copy.
pub struct JobFiles {
    pub work: Arc<Divisible>,
    /// The copy that this process makes, if it has been asked to.
    own: Mutex<Option<Arc<HostCopy>>>,
    pub on_host: BackgroundDrop<HostJob>,
}

/// The copy that this process makes.
pub struct HostCopy {
    pub folder: PathBuf,
    pub files: Vec<IncomingFile>,
    paths: Vec<PathBuf>,
}

impl JobFiles {
    pub fn new(work: Arc<Divisible>, on_host: HostJob) -> Self {
        Self { work, own: Mutex::default(), on_host: BackgroundDrop::new(on_host) }
    }

    pub fn own_copy(&self) -> Option<Arc<HostCopy>> {
        self.own.lock().unwrap().clone()
    }

    /// Where the job's files lie in a copy. Each keeps its name, since programs go by extensions.
    pub fn paths_in(&self, copy: &Path) -> impl Iterator<Item = PathBuf> {
        self.work.files.iter().enumerate().map(move |(place, file)| {
            let original = match &file.origin {
                Origin::Exported(exported) => &exported.path,
                Origin::Uploaded(_) => Path::new(&file.name),
            };
            copy.join(place.to_string()).join(original.file_name().unwrap_or("file".as_ref()))
        })
    }

    /// The copy that this process has begun, if it is still sound, or else an empty one.
    pub fn resume_copy(&self, memory_bytes: u64) -> io::Result<Arc<HostCopy>> {
        let mut slot = self.own.lock().unwrap();
        let is_sound = |copy: &Arc<HostCopy>| {
            copy.folder.exists() && copy.paths.iter().all(|path| path.exists())
        };
        if let Some(copy) = slot.clone().filter(is_sound) {
            return Ok(copy);
        }
        let folder = self.on_host.new_copy(&self.work, memory_bytes)?;
        let paths: Vec<_> = self.paths_in(&folder).collect();
        let files = paths.iter().zip(&self.work.files);
        let files: io::Result<_> =
            files.map(|(path, file)| create(path, file.origin.bytes())).collect();
        let files = files.inspect_err(|_| drop(fs::remove_dir_all(&folder)))?;
        Ok(slot.insert(Arc::new(HostCopy { folder, files, paths })).clone())
    }
}

impl HostCopy {
    /// For a whole copy.
    pub async fn seal(self: &Arc<Self>) -> io::Result<()> {
        let copy = self.clone();
        let seal = move || {
            let is_right = |path: &Path, checksum| {
                let mut files = copy.paths.iter().zip(&copy.files);
                files.any(|(known, file)| known == path && file.checksum().1 == checksum)
            };
            let sealed = match Seal::exists(&copy.folder) {
                true => Seal::open(&copy.folder),
                false => Seal::create(&copy.folder, is_right),
            };
            sealed.map(BackgroundDrop::new).inspect_err(|_| Seal::remove(&copy.folder))
        };
        blocking(seal).await.map(drop)
    }

    /// Waits until passing a piece on shows damage.
    pub async fn remove_once_damaged(&self) -> io::Error {
        let mut damages: FuturesUnordered<_> =
            self.files.iter().map(IncomingFile::damaged).collect();
        if damages.next().await.is_none() {
            std::future::pending().await
        }
        Seal::remove(&self.folder);
        io::Error::new(io::ErrorKind::InvalidData, "they are damaged on the disk")
    }
}

/// The file is executable, since it may be a program, and read-only.
fn create(path: &Path, bytes: u64) -> io::Result<IncomingFile> {
    path.parent().map_or(Ok(()), fs::create_dir)?;
    let file = IncomingFile::create(path, bytes)?;
    fs::set_permissions(path, Permissions::from_mode(0o500))?;
    Ok(file)
}
