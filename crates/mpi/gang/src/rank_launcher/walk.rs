//! Walks a folder of the ranks' scratch, without what is mounted in it.
//!
//! The user's folder is mounted in the ranks' `/dev/shm` if it lies there, and this process serves it.
//! A thread that waits for its own process's mount cannot be killed. So no mount is asked anything,
//! which rules out `walkdir`: it opens a folder before it can be told to skip it.

use std::{
    fs::{Metadata, ReadDir},
    iter,
    path::{Path, PathBuf},
};

use gridspan_executor::sandbox::is_mount;

/// The folder and all that is in it, as far as it is read. No link is followed.
pub fn walk(folder: &Path) -> impl Iterator<Item = (PathBuf, Metadata)> + use<> {
    let (mut top, mut open) = (Some(folder.to_owned()), Vec::<ReadDir>::new());
    iter::from_fn(move || {
        loop {
            let path = match top.take() {
                Some(top) => top,
                None => match open.last_mut()?.next() {
                    Some(Ok(entry)) if is_mount(&entry.path()) => continue,
                    Some(Ok(entry)) => entry.path(),
                    Some(Err(_)) | None => {
                        open.pop();
                        continue;
                    }
                },
            };
            let Ok(about) = path.symlink_metadata() else { continue };
            open.extend(about.is_dir().then(|| path.read_dir().ok()).flatten());
            return Some((path, about));
        }
    })
}
