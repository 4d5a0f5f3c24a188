//! Copies of the objects that have been scanned, from which their chunks are then read.

use std::{
    collections::HashMap,
    fs::File,
    io::{self, Read, Seek, SeekFrom, Write},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use gridspan_blob::{Budget, Reservation};
use gridspan_model::job::SiteFile;
use gridspan_objects::Reader;
use tempfile::{NamedTempFile, TempPath};

/// Copies take at most one in so many bytes of the budget. The rest is for chunks that are read
/// ahead, and for jobs' files.
const PARTS_OF_BUDGET: u64 = 4;

/// Long enough for a job to wait for a few others.
const LONGEST_IDLENESS: Duration = Duration::from_secs(600);

/// The objects that a gateway has on its disk, within a budget.
pub struct Copies {
    folder: PathBuf,
    disk: Budget,
    /// What they take, with those that are being made or have been dropped under a reader.
    own: Budget,
    /// Each is of one version.
    kept: Mutex<HashMap<SiteFile, Kept>>,
}

struct Kept {
    copy: Arc<Copy>,
    used_at: Instant,
    /// A job has begun to read it. Before that it makes way for no other, or a survey that is larger
    /// than the room would all be written to the disk in vain.
    has_served: bool,
}

/// It is open only while it is read, since a survey may have a million objects.
struct Copy {
    path: TempPath,
    _room: [Reservation; 2],
}

/// An open copy, whose room stays taken meanwhile.
pub struct CopyReader {
    pub file: File,
    _copy: Arc<Copy>,
}

impl Copies {
    pub fn new(folder: &Path, disk: Budget) -> Self {
        let own = Budget::new(disk.total_bytes() / PARTS_OF_BUDGET);
        Self { folder: folder.into(), disk, own, kept: Mutex::default() }
    }

    pub fn has(&self, file: &SiteFile) -> bool {
        self.kept.lock().unwrap().contains_key(file)
    }

    /// For a job's chunk.
    pub fn take(&self, file: &SiteFile) -> Option<CopyReader> {
        self.look_up(file, true)
    }

    /// `None` if there is no room. `reader` is at the object's start, and is then left there.
    pub fn make(&self, file: &SiteFile, reader: &mut Reader) -> io::Result<Option<CopyReader>> {
        if let Some(copy) = self.look_up(file, false) {
            return Ok(Some(copy));
        }
        let Some(room) = self.make_room(file.bytes) else { return Ok(None) };
        let Ok(mut draft) = NamedTempFile::with_prefix_in("object-", &self.folder) else {
            return Ok(None);
        };
        while let bytes = reader.next_bytes(usize::MAX)?
            && !bytes.is_empty()
        {
            if draft.write_all(&bytes).is_err() {
                return reader.rewind().map(|()| None);
            }
        }
        let copy = Arc::new(Copy { path: draft.into_temp_path(), _room: room });
        let kept = Kept { copy: copy.clone(), used_at: Instant::now(), has_served: false };
        self.kept.lock().unwrap().insert(file.clone(), kept);
        Ok(Some(CopyReader { file: File::open(&copy.path)?, _copy: copy }))
    }

    pub fn drop_idle(&self) {
        self.kept.lock().unwrap().retain(|_, kept| kept.used_at.elapsed() < LONGEST_IDLENESS);
    }

    fn look_up(&self, file: &SiteFile, is_for_a_job: bool) -> Option<CopyReader> {
        let mut all = self.kept.lock().unwrap();
        let kept = all.get_mut(file)?;
        kept.used_at = Instant::now();
        kept.has_served |= is_for_a_job;
        Some(CopyReader { file: File::open(&kept.copy.path).ok()?, _copy: kept.copy.clone() })
    }

    fn make_room(&self, bytes: u64) -> Option<[Reservation; 2]> {
        let mut all = self.kept.lock().unwrap();
        while bytes <= self.own.total_bytes() {
            if let (Ok(own), Ok(disk)) = (self.own.reserve(bytes), self.disk.reserve(bytes)) {
                return Some([own, disk]);
            }
            let served = all.iter().filter(|(_, kept)| kept.has_served);
            let oldest = served.min_by_key(|(_, kept)| kept.used_at)?.0.clone();
            all.remove(&oldest);
        }
        None
    }
}

impl Read for CopyReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read(buffer)
    }
}

impl Seek for CopyReader {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.file.seek(to)
    }
}
