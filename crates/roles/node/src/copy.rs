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

use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use gridspan_blob::{Blob, Store};
use gridspan_io::tasks::{BackgroundDrop, blocking};
use gridspan_model::{FileId, JobId, blocks::Blocks, job::Divisible};
use gridspan_software::{Seal, Unpacked};
use gridspan_store::{download::Download, software::archive_of};

use super::{Context, host::HostJob};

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
    pub files: Vec<Arc<Download>>,
    paths: Vec<PathBuf>,
    /// Stands in for its archive, which is then not among the `files`.
    _software: BackgroundDrop<Option<Arc<Unpacked>>>,
}

impl JobFiles {
    pub fn new(work: Arc<Divisible>, on_host: HostJob) -> Self {
        Self { work, own: Mutex::default(), on_host: BackgroundDrop::new(on_host) }
    }

    pub fn own_copy(&self) -> Option<Arc<HostCopy>> {
        self.own.lock().unwrap().clone()
    }

    /// Where the job's files lie in a copy.
    pub fn paths_in(&self, copy: &Path) -> impl Iterator<Item = PathBuf> {
        let files = self.work.files.iter().enumerate();
        files.map(move |(place, file)| copy.join(place.to_string()).join(file.given_as()))
    }

    /// The copy that this process has begun, if it is still sound, or else an empty one.
    pub async fn resume_copy(&self, context: &Context, job: JobId) -> io::Result<Arc<HostCopy>> {
        let memory_bytes = context.hello.resources.spare_memory_bytes(&self.work.needs);
        let is_sound = |copy: &Arc<HostCopy>| {
            copy.folder.exists() && copy.paths.iter().all(|path| path.exists())
        };
        if let Some(copy) = self.own_copy().filter(is_sound) {
            return Ok(copy);
        }
        let (spared, software) = self.unpacked_software(context).await.unzip();
        let folder = self.on_host.new_copy(&self.work, memory_bytes)?;
        let all = self.work.file_ids().zip(self.paths_in(&folder));
        let (ids, paths): (Vec<_>, Vec<_>) = all.filter(|&(id, _)| Some(id) != spared).unzip();
        let files = ids.into_iter().zip(paths.clone()).map(|(id, path)| async move {
            let blob =
                create(&context.store, path, self.work.copied_bytes(self.work.file(id))).await?;
            io::Result::Ok(Download::new(job, id, blob))
        });
        let files = try_join_all(Vec::from_iter(files)).await;
        let files = files.inspect_err(|_| drop(fs::remove_dir_all(&folder)))?;
        let copy = HostCopy { folder, files, paths, _software: BackgroundDrop::new(software) };
        Ok(self.own.lock().unwrap().insert(Arc::new(copy)).clone())
    }

    async fn unpacked_software(&self, context: &Context) -> Option<(FileId, Arc<Unpacked>)> {
        let (file, digest) = archive_of(&self.work)?;
        let open = context.open_software.clone();
        let store = context.software();
        Some((file, blocking(move || open.find(&store, digest)).await?))
    }
}

impl HostCopy {
    /// For a whole copy.
    pub async fn seal(self: &Arc<Self>) -> io::Result<()> {
        let copy = self.clone();
        let seal = move || {
            let is_right = |path: &Path, checksum| {
                let mut files = copy.paths.iter().zip(&copy.files);
                files.any(|(known, file)| known == path && file.blob.checksum().1 == checksum)
            };
            let sealed = match Seal::exists(&copy.folder) {
                true => Seal::open(&copy.folder),
                false => Seal::create(&copy.folder, &copy.paths, is_right),
            };
            sealed.map(BackgroundDrop::new).inspect_err(|_| Seal::remove(&copy.folder))
        };
        blocking(seal).await.map(drop)
    }

    /// Waits until passing a block on shows damage.
    pub async fn remove_once_damaged(&self) -> io::Error {
        let mut damages: FuturesUnordered<_> =
            self.files.iter().map(|file| file.blob.damaged()).collect();
        if damages.next().await.is_none() {
            std::future::pending().await
        }
        Seal::remove(&self.folder);
        io::Error::new(io::ErrorKind::InvalidData, "they are damaged on the disk")
    }
}

impl Drop for HostCopy {
    fn drop(&mut self) {
        self.files.iter().for_each(|file| file.closed.cancel());
    }
}

/// The file is executable, since it may be a program. Sandboxes and the seal guard it, and not its
/// mode: `cp` would pass that on to a copy which the kernel means to change.
async fn create(store: &Store, path: PathBuf, bytes: u64) -> io::Result<Arc<Blob>> {
    path.parent().map_or(Ok(()), fs::create_dir)?;
    let blob = store.create_at(path.clone(), Blocks::of(bytes)).await?;
    fs::set_permissions(path, Permissions::from_mode(0o700))?;
    Ok(blob)
}
