//! Blobs on one replica's disk, each named by its hash. Everything here blocks.
//!
//! A file holds the blob's bytes, a CRC for each block of them, the hash, and a hash of each block.
//! So a reader can start anywhere and never hand on a bad byte, and another replica can take over in
//! mid-stream.

mod draft;
mod labels;
mod mender;
mod reader;
mod writer;

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

pub use draft::BlobDraft;
use gridspan_model::job::Blob;
pub use labels::ShareStore;
pub use mender::BlobMender;
pub use reader::BlobReader;
use tempfile::NamedTempFile;
pub use writer::BlobWriter;

use crate::{create_synced_folder, room::Room};

/// The unit of checking and of handing between threads. A 2 GB result has 72 KB of their sums.
pub const BLOCK_BYTES: u64 = gridspan_model::tiles::BLOCK_BYTES;

/// A blob cannot be removed for this long after it was written or verified. Whoever ordered the
/// removal may not have heard of that yet, and the blob may be counted as saved.
pub const REMOVAL_GRACE: Duration = Duration::from_secs(5);

/// A folder of blobs on a replica's disk.
#[derive(Clone, Debug)]
pub struct BlobStore {
    folder: PathBuf,
    room: Room,
    /// On a store host, whose files are shares of blobs.
    has_shares: bool,
    protected: Arc<Mutex<BTreeMap<Blob, Instant>>>,
}

impl BlobStore {
    /// Also removes what an earlier process left half written.
    pub fn open(folder: &Path) -> io::Result<Self> {
        create_synced_folder(folder)?;
        for entry in fs::read_dir(folder)?.flatten().filter(|entry| name_of(entry).is_none()) {
            let _ = fs::remove_file(entry.path());
        }
        Ok(Self {
            folder: folder.into(),
            room: Room::of(folder),
            has_shares: false,
            protected: Arc::default(),
        })
    }

    /// The names in the folder. None has been checked.
    pub fn list(&self) -> io::Result<Vec<Blob>> {
        let names = fs::read_dir(&self.folder)?.map(|entry| Ok(name_of(&entry?)));
        names.filter_map(Result::transpose).collect()
    }

    /// That of the whole disk, from which the replica's partials take theirs too.
    pub fn room(&self) -> &Room {
        &self.room
    }

    pub fn writer(&self) -> io::Result<BlobWriter> {
        BlobWriter::new(self.clone())
    }

    /// `StorageFull` if there is no room for it now.
    pub fn draft(&self, bytes: u64) -> io::Result<BlobDraft> {
        if !self.has_shares {
            self.room.require(bytes)?;
        }
        BlobDraft::new(self.clone(), 0..bytes)
    }

    /// A draft of just these bytes of a blob, with room reserved for them.
    pub fn draft_of_piece(&self, bytes: Range<u64>) -> io::Result<BlobDraft> {
        if bytes.is_empty() || !bytes.start.is_multiple_of(BLOCK_BYTES) {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        let draft = BlobDraft::new(self.clone(), bytes)?;
        draft.reserve_rest().map(|()| draft)
    }

    /// Whether there is a file of that name, sound or not.
    pub fn has(&self, blob: Blob) -> bool {
        self.path(blob).exists()
    }

    /// `NotFound` if it is missing. Any other error, here or later, means that the copy is damaged.
    pub fn reader(&self, blob: Blob) -> io::Result<BlobReader> {
        BlobReader::open(&self.path(blob), blob)
    }

    /// Fails if the copy is missing, or has been cut short.
    pub fn mender(&self, blob: Blob) -> io::Result<BlobMender> {
        BlobMender::open(self.clone(), blob)
    }

    /// Reads all of it, against its hash.
    pub fn verify(&self, blob: Blob) -> io::Result<()> {
        self.reader(blob)?.verify()
    }

    /// Verifies it, and syncs it again: the process that wrote it may have died before it could.
    pub fn verify_and_sync(&self, blob: Blob) -> io::Result<()> {
        self.verify(blob)?;
        self.sync_name(blob)
    }

    fn sync_name(&self, blob: Blob) -> io::Result<()> {
        crate::sync_folder(&self.folder)?;
        self.protect(blob);
        fs::metadata(self.path(blob)).map(drop)
    }

    /// Returns `false`, and leaves it, within [`REMOVAL_GRACE`] of its being written or synced.
    pub fn remove(&self, blob: Blob) -> bool {
        self.remove_with(blob, || {})
    }

    /// The same, with a step that removes the blob's pieces on other hosts.
    pub fn remove_with(&self, blob: Blob, remove_pieces: impl FnOnce()) -> bool {
        // The blocks are freed when this closes, which is slow, and after the lock is released.
        let _handle = File::open(self.path(blob));
        let protected = self.lately_protected();
        let may = !protected.contains_key(&blob);
        if may {
            // What cannot be removed now is found again at the next start.
            let _ = fs::remove_file(self.path(blob));
            remove_pieces();
        }
        may
    }

    /// Syncs a file that has been written whole, and then its name.
    fn keep(&self, file: NamedTempFile, blob: Blob) -> io::Result<Blob> {
        file.as_file().sync_all()?;
        self.protect(blob);
        file.persist(self.path(blob))?;
        crate::sync_folder(&self.folder)?;
        self.protect(blob);
        Ok(blob)
    }

    /// Begins the blob's [`REMOVAL_GRACE`].
    pub fn protect(&self, blob: Blob) {
        self.lately_protected().insert(blob, Instant::now());
    }

    fn lately_protected(&self) -> MutexGuard<'_, BTreeMap<Blob, Instant>> {
        let mut protected = self.protected.lock().expect("a panic stops the whole process");
        protected.retain(|_, at| at.elapsed() < REMOVAL_GRACE);
        protected
    }

    fn path(&self, blob: Blob) -> PathBuf {
        self.folder.join(file_name(blob))
    }
}

fn file_name(blob: Blob) -> String {
    format!("{}-{}", blob.digest, blob.bytes)
}

fn name_of(entry: &fs::DirEntry) -> Option<Blob> {
    let name = entry.file_name();
    let (digest, bytes) = name.to_str()?.split_once('-')?;
    Some(Blob { digest: digest.parse().ok()?, bytes: bytes.parse().ok()? })
}
