//! A daemon's one store for the bulk bytes that can be fetched again: chunks, jobs' files and
//! spools.
//!
//! The store has one budget for memory, one for disk, and threads of its own for the disk. So a disk
//! that hangs stops only those who wait for it, and never a heartbeat. A [`Blob`] stays for as long
//! as somebody holds it. Nothing here is synced, and nothing outlives the process.

mod blob;
mod budget;
mod disk;
mod spool;

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
};

use gridspan_model::blocks::Blocks;

pub use self::{
    blob::Blob,
    budget::{Allotment, Budget, Reservation},
    disk::append_from,
    spool::Spool,
};
use self::{
    blob::{Backing, Charge, OnDisk},
    disk::DiskThreads,
};

/// Blobs that overflow the memory share files of about this size, so that tens of thousands of
/// chunks do not take as many descriptors.
const SHARED_FILE_BYTES: u64 = 256 << 20;

/// A handle on a daemon's store.
#[derive(Clone)]
pub struct Store {
    folder: Arc<Path>,
    pub memory: Budget,
    pub disk: Budget,
    /// See [`Self::beside_budget`].
    spare_disk: Budget,
    threads: Arc<DiskThreads>,
    /// The file to which blobs that do not fit in memory now go, and its length.
    overflow: Arc<tokio::sync::Mutex<(Weak<File>, u64)>>,
}

/// Where a new blob may lie.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Medium {
    /// Each block in memory if the budget has room when it comes, and otherwise in a shared file.
    Any,
    /// In a file that small blobs share.
    SharedFile,
    /// In a file of its own.
    Disk,
}

impl Store {
    /// Its files lie in `folder`, and have no names there.
    pub fn new(folder: &Path, memory_bytes: u64, disk_bytes: u64) -> io::Result<Self> {
        Ok(Self {
            folder: folder.into(),
            memory: Budget::new(memory_bytes),
            disk: Budget::new(disk_bytes),
            spare_disk: Budget::new(0),
            threads: Arc::new(DiskThreads::new()?),
            overflow: Arc::default(),
        })
    }

    /// The same store with a second budget for the disk, half as large, which all callers share. It
    /// is for what never makes way, since chunks and outputs are admitted against all of the first.
    pub fn beside_budget(&self) -> Self {
        self.spare_disk.raise_to(self.disk.total_bytes() / 2);
        Self { disk: self.spare_disk.clone(), ..self.clone() }
    }

    /// An empty blob. On the disk, each block is charged to the budget as it is written. But one that
    /// overflows from memory takes the room for all the rest at once.
    pub async fn create(&self, blocks: Blocks, medium: Medium) -> io::Result<Arc<Blob>> {
        match medium {
            Medium::Any => Ok(Blob::in_memory(self, blocks, self.memory.reserve(0)?, None)),
            _ => self.create_within(self.disk.allot(0), blocks, medium).await,
        }
    }

    /// The same, but the blocks are charged to a part of the disk's budget.
    pub async fn create_within(
        &self,
        allotment: Allotment,
        blocks: Blocks,
        medium: Medium,
    ) -> io::Result<Arc<Blob>> {
        let place = match medium {
            Medium::Any => {
                return Ok(Blob::in_memory(self, blocks, self.memory.reserve(0)?, Some(allotment)));
            }
            Medium::SharedFile => self.share_file(blocks.bytes()).await?,
            Medium::Disk => (self.new_file().await?, 0),
        };
        Ok(Blob::on_disk(self, blocks, OnDisk::unnamed(place, Charge::new(allotment, blocks))))
    }

    async fn new_file(&self) -> io::Result<Arc<File>> {
        let folder = self.folder.clone();
        self.io(move || tempfile::tempfile_in(folder)).await.map(Arc::new)
    }

    async fn share_file(&self, bytes: u64) -> io::Result<(Arc<File>, u64)> {
        let mut latest = self.overflow.lock().await;
        let (file, offset) = match latest.0.upgrade().filter(|_| latest.1 < SHARED_FILE_BYTES) {
            Some(file) => (file, latest.1),
            None => (self.new_file().await?, 0),
        };
        *latest = (Arc::downgrade(&file), offset.saturating_add(bytes));
        Ok((file, offset))
    }

    /// An empty blob in a new file, for programs to read. Whoever chose the folder accounts for its
    /// room, and removes the file. The file is closed for writing once the blob is whole, since
    /// Linux runs no program that is open for writing.
    pub async fn create_at(&self, path: PathBuf, blocks: Blocks) -> io::Result<Arc<Blob>> {
        let backing = Backing::Named(path.as_path().into());
        self.io(move || File::create(path).map(drop)).await?;
        let place = OnDisk { backing, is_closed: false.into(), offset: 0, charge: None };
        Ok(Blob::on_disk(self, blocks, place))
    }

    /// Runs work that waits for the disk, on the store's own threads.
    pub async fn io<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.threads.run(work).await
    }
}
