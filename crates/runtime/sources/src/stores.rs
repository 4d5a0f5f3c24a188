//! The places where Zarr arrays lie: disks and buckets.

use std::{
    cell::{OnceCell, RefCell},
    collections::HashMap,
    fs::File,
    io::{self, ErrorKind, Read},
    path::{Path, PathBuf},
};

use gridspan_objects::Bucket;
use gridspan_storage::exports;
use gridspan_zarr::{Bytes, MOST_SLAB_BYTES, Store};

/// The files that this function opens.
pub struct DiskStore<F>(pub F);

impl<F: Fn(&Path) -> io::Result<File>> DiskStore<F> {
    fn each<T>(
        &self,
        paths: &[PathBuf],
        read: impl Fn(File) -> io::Result<T>,
    ) -> io::Result<Vec<Option<T>>> {
        let one = |path: &PathBuf| match self.0(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                require_absent(path, error).map(|()| None)
            }
            opened => read(opened?).map(Some),
        };
        paths.iter().map(one).collect()
    }
}

/// A file that was not found is absent only if a folder that can be reached lacks the next name on its
/// way. A link to nothing may lead to a disk that is not mounted, or to a file that was not fetched.
fn require_absent(path: &Path, not_found: io::Error) -> io::Result<()> {
    for step in path.ancestors() {
        match step.symlink_metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(error),
            Ok(found) if found.is_symlink() && !step.try_exists()? => {
                let why = format!(
                    "the link {} leads nowhere: mount its folder, or remove it",
                    step.display()
                );
                return Err(io::Error::new(ErrorKind::InvalidData, why));
            }
            Ok(_) if step == path => return Err(not_found),
            Ok(_) => break,
        }
    }
    Ok(())
}

impl<F: Fn(&Path) -> io::Result<File>> Store for DiskStore<F> {
    fn stamps(&self, paths: &[PathBuf]) -> io::Result<Vec<Option<u64>>> {
        self.each(paths, |file| {
            let stamp = exports::stamp(&file.metadata()?);
            exports::watch_mappings(&file);
            Ok(stamp)
        })
    }

    fn read(&self, paths: &[PathBuf]) -> io::Result<Vec<Option<(u64, Bytes)>>> {
        self.each(paths, |mut file| {
            if file.metadata()?.len() > 2 * MOST_SLAB_BYTES {
                return Err(io::Error::new(
                    ErrorKind::InvalidData,
                    "one of its files is too large",
                ));
            }
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            // Taken afterwards, so that it shows a write during the reading.
            Ok((exports::stamp(&file.metadata()?), bytes.into()))
        })
    }
}

/// A bucket, of which each file is asked for by itself.
pub struct BucketStore<'a>(pub &'a Bucket);

impl Store for BucketStore<'_> {
    fn stamps(&self, paths: &[PathBuf]) -> io::Result<Vec<Option<u64>>> {
        Ok(self.0.describe(paths)?.into_iter().map(|object| Some(object?.stamp)).collect())
    }

    fn read(&self, paths: &[PathBuf]) -> io::Result<Vec<Option<(u64, Bytes)>>> {
        let found = self.0.read_whole(paths)?.into_iter();
        Ok(found.map(|read| read.map(|(object, bytes)| (object.stamp, bytes))).collect())
    }
}

/// A bucket whose blocks' stamps come from one listing of their array, which takes a request for each thousand.
pub struct ListedStore<'a> {
    bucket: &'a Bucket,
    /// That of the metadata that was read last.
    array: RefCell<PathBuf>,
    stamps: OnceCell<HashMap<PathBuf, u64>>,
}

impl<'a> ListedStore<'a> {
    pub fn new(bucket: &'a Bucket) -> Self {
        Self { bucket, array: RefCell::default(), stamps: OnceCell::new() }
    }
}

impl Store for ListedStore<'_> {
    fn stamps(&self, paths: &[PathBuf]) -> io::Result<Vec<Option<u64>>> {
        if self.stamps.get().is_none() {
            let all = self.bucket.all_in(&self.array.borrow())?.into_iter();
            self.stamps.get_or_init(|| all.map(|object| (object.path, object.stamp)).collect());
        }
        let stamps = self.stamps.get().expect("it has just been set");
        Ok(paths.iter().map(|path| stamps.get(path).copied()).collect())
    }

    fn read(&self, paths: &[PathBuf]) -> io::Result<Vec<Option<(u64, Bytes)>>> {
        if let Some(folder) = paths.first().and_then(|path| path.parent()) {
            self.array.replace(folder.into());
        }
        BucketStore(self.bucket).read(paths)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_to_a_page_that_was_dirty_already_moves_a_blocks_stamp() {
        let block = tempfile::NamedTempFile::new().unwrap();
        block.as_file().set_len(1).unwrap();
        // SAFETY: nothing else writes to the file, or shortens it.
        let mut cells = unsafe { memmap2::MmapMut::map_mut(block.as_file()) }.unwrap();
        cells[0] = 1;
        block.as_file().set_modified(std::time::UNIX_EPOCH).unwrap();
        let store = DiskStore(|path: &Path| File::open(path));
        let stamps = || store.stamps(&[block.path().into()]).unwrap();
        let listed = stamps();
        cells[0] = 2;
        // On other file systems the job hashes its input instead.
        assert!(stamps() != listed || !exports::times_show_writes(block.as_file()));
    }
}
