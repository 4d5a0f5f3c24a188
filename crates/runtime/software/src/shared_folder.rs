//! Folders that a host's nodes share. Each user holds a shared lock on the folder itself, and
//! whoever gets the exclusive lock may remove it.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
};

/// Takes a shared lock on the folder, which is made if it is missing or has just been removed.
pub fn join(folder: &Path) -> io::Result<File> {
    loop {
        fs::create_dir_all(folder)?;
        let lock = match File::open(folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            opened => opened?,
        };
        lock.lock_shared()?;
        if is_still_at(&lock, folder) {
            return Ok(lock);
        }
    }
}

/// The exclusive lock, unless somebody is using the folder.
pub fn lock_if_unused(folder: &Path) -> Option<File> {
    File::open(folder).ok().filter(|lock| lock.try_lock().is_ok() && is_still_at(lock, folder))
}

pub fn is_in_memory(folder: &Path) -> bool {
    rustix::fs::statfs(folder).is_ok_and(|system| system.f_type == libc::TMPFS_MAGIC)
}

pub fn is_still_at(lock: &File, folder: &Path) -> bool {
    matches!((lock.metadata(), folder.metadata()), (Ok(ours), Ok(there)) if ours.ino() == there.ino())
}
