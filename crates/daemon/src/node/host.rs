//! The folder that a host's nodes share, with one copy of each job's files.
//!
//! A job has a folder there, which every node that works on it holds under a shared lock; the last
//! to leave removes it. One node makes a copy in it, and then points the link `ready` at that copy.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{MetadataExt, symlink},
    path::{Path, PathBuf},
};

use gridspan_model::{HostId, JobId};
use tempfile::NamedTempFile;

pub struct Host {
    pub id: HostId,
    jobs: PathBuf,
}

pub struct HostJob {
    folder: PathBuf,
    lock: File,
}

impl Host {
    pub fn open(folder: &Path) -> io::Result<Self> {
        fs::create_dir_all(folder.join("jobs"))?;
        let host = Self { id: identify(folder)?, jobs: folder.join("jobs").canonicalize()? };
        fs::read_dir(&host.jobs)?.flatten().for_each(|entry| remove_if_unused(&entry.path()));
        Ok(host)
    }

    pub fn join(&self, job: JobId) -> io::Result<HostJob> {
        let folder = self.jobs.join(job.to_string());
        loop {
            fs::create_dir_all(&folder)?;
            let lock = File::open(&folder)?;
            lock.lock_shared()?;
            if is_still_at(&lock, &folder) {
                return Ok(HostJob { folder, lock });
            }
        }
    }
}

impl HostJob {
    pub fn new_copy(&self) -> io::Result<PathBuf> {
        let copy = self.folder.join(format!("copy-{:016x}", rand::random::<u64>()));
        fs::create_dir_all(&copy).map(|()| copy)
    }

    /// An earlier copy stays until the job ends, since kernels may be reading it.
    pub fn publish(&self, copy: &Path) -> io::Result<()> {
        let draft = copy.with_extension("link");
        symlink(copy, &draft)?;
        fs::rename(draft, self.folder.join("ready"))
    }

    pub fn ready_copy(&self) -> Option<PathBuf> {
        fs::read_link(self.folder.join("ready")).ok()
    }
}

impl Drop for HostJob {
    fn drop(&mut self) {
        // Closing would not unlock while a child that is just being started shares the descriptor.
        let _ = self.lock.unlock();
        remove_if_unused(&self.folder);
    }
}

fn remove_if_unused(folder: &Path) {
    if let Ok(lock) = File::open(folder)
        && lock.try_lock().is_ok()
        && is_still_at(&lock, folder)
    {
        let _ = fs::remove_dir_all(folder);
    }
}

fn is_still_at(lock: &File, folder: &Path) -> bool {
    matches!((lock.metadata(), folder.metadata()), (Ok(ours), Ok(there)) if ours.ino() == there.ino())
}

/// From a random file that the first node writes. The host's name tells cloned disks apart.
fn identify(folder: &Path) -> io::Result<HostId> {
    let path = folder.join("identity");
    if !path.exists() {
        let mut draft = NamedTempFile::new_in(folder)?;
        writeln!(draft, "{:032x}", rand::random::<u128>())?;
        // Another node may have been first.
        let _ = draft.persist_noclobber(&path);
    }
    let name = fs::read("/proc/sys/kernel/hostname").unwrap_or_default();
    let hash = blake3::hash(&[fs::read(path)?, name].concat());
    Ok(HostId(u64::from_le_bytes(hash.as_bytes().as_chunks().0[0])))
}
