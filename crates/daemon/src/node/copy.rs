//! A host's copy of a job's files, which no kernel may use once it has changed.
//!
//! Its maker checks a whole copy against its checksums, and seals it with a fixed time of
//! modification. Any write moves that time, so every node can check the seal around every chunk.

use std::{
    fs::{self, File, Permissions},
    io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, UNIX_EPOCH},
};

use futures::{StreamExt, stream::FuturesUnordered};

use super::job::Job;
use crate::{arriving::Arriving, tasks::blocking};

/// Since the Unix epoch. In 2001: long past, and not so long that archivers refuse it.
const SEALED_AT: Duration = Duration::from_secs(1_000_000_000);

pub struct HostCopy {
    pub folder: PathBuf,
    pub files: Vec<Arriving>,
    paths: Vec<PathBuf>,
    sealed: AtomicBool,
}

impl HostCopy {
    /// The copy that this process has begun, if it is still sound, or else an empty one.
    pub fn resume(job: &Job) -> io::Result<Arc<Self>> {
        let mut slot = job.copy.lock().unwrap();
        let is_sound = |copy: &Arc<Self>| match copy.sealed.load(Ordering::Relaxed) {
            true => is_intact(job, &copy.folder),
            false => copy.paths.iter().all(|path| path.exists()),
        };
        if let Some(copy) = slot.clone().filter(is_sound) {
            return Ok(copy);
        }
        let folder = job.on_host.new_copy()?;
        let paths: Vec<_> = job.paths_in(&folder).collect();
        let files = paths.iter().zip(&job.work.files);
        let files: io::Result<_> =
            files.map(|(path, file)| create(path, file.origin.bytes())).collect();
        let files = files.inspect_err(|_| drop(fs::remove_dir_all(&folder)))?;
        Ok(slot.insert(Arc::new(Self { folder, files, paths, sealed: false.into() })).clone())
    }

    /// For a whole copy. It is checked after it is sealed, so that no write can fall between.
    pub async fn seal(self: &Arc<Self>) -> io::Result<()> {
        let copy = self.clone();
        blocking(move || copy.seal_and_verify().inspect_err(|_| copy.remove())).await
    }

    fn seal_and_verify(&self) -> io::Result<()> {
        if !self.sealed.swap(true, Ordering::Relaxed) {
            let seal = |path| File::open(path)?.set_modified(UNIX_EPOCH + SEALED_AT);
            self.paths.iter().try_for_each(seal)?;
        }
        self.files.iter().try_for_each(Arriving::verify)
    }

    /// Waits until passing a piece on shows damage that the seal cannot, such as a rotting disk's.
    pub async fn remove_once_damaged(&self) -> io::Error {
        let mut damages: FuturesUnordered<_> = self.files.iter().map(Arriving::damaged).collect();
        if damages.next().await.is_none() {
            return std::future::pending().await;
        }
        self.remove();
        io::Error::new(io::ErrorKind::InvalidData, "they are damaged on the disk")
    }

    fn remove(&self) {
        // What cannot be removed now goes with the job's folder.
        let _ = fs::remove_dir_all(&self.folder);
    }
}

/// Whether the copy in this folder is still as it was sealed.
pub fn is_intact(job: &Job, folder: &Path) -> bool {
    job.paths_in(folder).zip(&job.work.files).all(|(path, file)| {
        path.metadata().is_ok_and(|about| {
            about.len() == file.origin.bytes()
                && about.modified().is_ok_and(|at| at == UNIX_EPOCH + SEALED_AT)
        })
    })
}

/// Any of them may be a program, and none is for a kernel to change.
fn create(path: &Path, bytes: u64) -> io::Result<Arriving> {
    path.parent().map_or(Ok(()), fs::create_dir)?;
    let file = Arriving::create(path, bytes)?;
    fs::set_permissions(path, Permissions::from_mode(0o500))?;
    Ok(file)
}
