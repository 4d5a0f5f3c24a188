//! A replica's part of the replicated log, in one checksummed file.
//!
//! The file begins with a seal, which says how many bytes of records follow and what their checksum
//! is. An append syncs its records and only then moves the seal. So a write that a power cut tore
//! lies beyond the seal and is ignored, while damage to anything that was ever confirmed, a
//! truncation included, shows as damage. Without that, a torn tail and a rolled-back disk would
//! look alike, and one power cut could seem to roll back every replica at once.
//!
//! A log of another release is not damage. It is an error, and is left as it is.

mod mark;

use std::{
    fmt::Display,
    fs::{self, File},
    io::{self, Read},
    ops::Range,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::SystemTime,
};

use gridspan_consensus::{ClocksAtStart, Durable, Readings, Summary, Write};
use gridspan_model::codec;
use gridspan_recorder::{Purpose, count_written};
use gridspan_storage::{create_synced_folder, sync_folder};

use self::mark::{Mark, Seal};

/// The digit is that of the file's layout. Each record has its own version.
const MAGIC: [u8; 8] = *b"gridlog2";

/// A later layout must put the checksum of its magic here. Otherwise a damaged digit would pass for
/// a newer release, and keep the replica from starting.
const MAGIC_CHECKSUM: Range<usize> = 20..24;

/// The seal has a block to itself, so that appending never rewrites it by the way. It lies within
/// one sector, which a disk writes whole or not at all.
const RECORDS_START: usize = 4096;

/// The log's [`Summary`] lies here, with its length and checksum, in the same sector as the seal.
const SUMMARY_START: usize = 32;

const FILE_NAME: &str = "log";

/// The write-ahead log's file, locked for this process.
pub struct LogFile {
    folder: PathBuf,
    /// `None` until the first `Write::Replace`, with which every process begins.
    file: Option<File>,
    bytes: u64,
    checksum: crc32fast::Hasher,
    mark: Option<Mark>,
    /// What the file holds, if the mark shows that too.
    marked: Option<Seal>,
    readings: Readings,
    summary: Option<Summary>,
    /// Keeps a second process out of the folder.
    _lock: File,
}

/// What the file held when it was opened.
#[derive(Debug, PartialEq)]
pub enum Found {
    Empty,
    /// It has been set aside as `log.damaged`, and counts as empty.
    Damaged,
    Sound(Box<Durable>),
}

impl LogFile {
    pub fn is_in(folder: &Path) -> io::Result<bool> {
        folder.join(FILE_NAME).try_exists()
    }

    pub fn open(folder: &Path) -> io::Result<(Self, Found)> {
        create_synced_folder(folder)?;
        let lock = File::open(folder)?;
        lock.try_lock().map_err(|error| match error {
            fs::TryLockError::WouldBlock => io::Error::other("another replica is using the folder"),
            fs::TryLockError::Error(error) => io::Error::other(format!(
                "its file system cannot lock the folder with flock ({error}): use a local disk"
            )),
        })?;
        let path = folder.join(FILE_NAME);
        let (found, seal) = match fs::read(&path) {
            Ok(bytes) => (read(&bytes)?, sealed_records(&bytes).map(seal_of)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => (Found::Empty, None),
            Err(error) => return Err(error),
        };
        if found == Found::Damaged {
            fs::rename(&path, path.with_extension("damaged"))?;
        }
        let checksum = crc32fast::Hasher::new();
        let mark = Mark::open(folder);
        let now = SystemTime::now();
        let shown = seal.and_then(|seal| Some((seal, mark.as_ref()?.read(seal, now)?)));
        let (marked, readings) = shown.unzip();
        let (folder, readings) = (folder.into(), readings.unwrap_or_default());
        let log = Self {
            folder,
            file: None,
            bytes: 0,
            checksum,
            mark,
            marked,
            readings,
            summary: None,
            _lock: lock,
        };
        Ok((log, found))
    }

    /// Whether the file is just as a process on this machine last left it, and vouched for it.
    pub fn is_current(&self) -> bool {
        self.marked.is_some()
    }

    /// What is left of the last log that was set aside as damaged.
    pub fn damaged(&self) -> Option<Summary> {
        let file = File::open(self.folder.join(FILE_NAME).with_extension("damaged")).ok()?;
        let mut head = Vec::new();
        file.take(RECORDS_START as u64).read_to_end(&mut head).ok()?;
        let (&length, rest) = head.get(SUMMARY_START..)?.split_first()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let summary = rest.get(..length.into())?;
        (crc32fast::hash(summary) == u32::from_le_bytes(*checksum)).then_some(())?;
        codec::decode(summary).ok()
    }

    pub fn clocks(&self) -> ClocksAtStart {
        ClocksAtStart { own: mark::read_clock(), noted: self.readings.clone() }
    }

    /// They go into the mark when it is next set.
    pub fn note(&mut self, readings: &Readings) {
        self.readings.clone_from(readings);
    }

    /// A file stays current only for a minute after the last write, or the last call of this.
    pub fn renew_mark(&mut self) {
        if self.mark.as_ref().is_some_and(Mark::is_removed) {
            self.mark = Mark::open(&self.folder);
        }
        self.mark.iter().for_each(|mark| mark.set([self.marked, None], &self.readings));
    }

    /// Makes the writes durable. After an error the disk's state is unknown: stop the process.
    pub fn write(&mut self, writes: &[Write]) -> io::Result<()> {
        self.write_and_mark(writes, false)
    }

    /// As [`write`](Self::write). If the replica `vouches` for the last of the writes, the next process
    /// finds that the file [is current](Self::is_current).
    pub fn write_and_mark(&mut self, writes: &[Write], vouches: bool) -> io::Result<()> {
        let replacement = writes.iter().rposition(|write| matches!(write, Write::Replace(_)));
        let mut records = Vec::new();
        for write in &writes[replacement.unwrap_or(0)..] {
            records = codec::append_stamped(write, records);
            self.summary = Summary::after(self.summary, write);
        }
        let (bytes, mut checksum) = match replacement {
            Some(_) => Default::default(),
            None => (self.bytes, self.checksum.clone()),
        };
        checksum.update(&records);
        let next = vouches.then(|| (bytes + records.len() as u64, checksum.finalize()));
        self.mark.iter().for_each(|mark| mark.set([self.marked, next], &self.readings));
        match replacement {
            Some(_) => self.replace(&records)?,
            None => self.append(&records)?,
        }
        self.marked = next;
        self.renew_mark();
        Ok(())
    }

    fn replace(&mut self, records: &[u8]) -> io::Result<()> {
        let path = self.folder.join(FILE_NAME);
        let draft = path.with_extension("new");
        // It holds all users' commands and variables.
        let file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        (self.bytes, self.checksum) = (0, crc32fast::Hasher::new());
        let seal = self.extend(&file, records)?;
        file.write_all_at(&seal, 0)?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        self.file = Some(file);
        sync_folder(&self.folder)
    }

    fn append(&mut self, records: &[u8]) -> io::Result<()> {
        let file = self.file.take().expect("a process replaces the log before it appends");
        let seal = self.extend(&file, records)?;
        file.sync_data()?;
        file.write_all_at(&seal, 0)?;
        self.file.insert(file).sync_data()
    }

    /// Writes records after the last, and returns the seal that would take them in.
    fn extend(&mut self, file: &File, records: &[u8]) -> io::Result<Vec<u8>> {
        file.write_all_at(records, RECORDS_START as u64 + self.bytes)?;
        count_written(Purpose::Control, records.len() as u64);
        self.bytes += records.len() as u64;
        self.checksum.update(records);
        let mut head = seal(self.bytes, self.checksum.clone().finalize());
        let summary = self.summary.as_ref().map(codec::encode).unwrap_or_default();
        head.resize(SUMMARY_START, 0);
        head.push(summary.len() as u8);
        head.extend(crc32fast::hash(&summary).to_le_bytes());
        head.extend(summary);
        Ok(head)
    }
}

fn seal(bytes: u64, checksum: u32) -> Vec<u8> {
    [&MAGIC[..], &bytes.to_le_bytes(), &checksum.to_le_bytes()].concat()
}

fn seal_of(records: &[u8]) -> Seal {
    (records.len() as u64, crc32fast::hash(records))
}

fn read(file: &[u8]) -> io::Result<Found> {
    let Some(magic @ &[.., digit]) = file.first_chunk::<8>() else { return Ok(Found::Damaged) };
    let is_vouched_for = file.get(MAGIC_CHECKSUM) == Some(&crc32fast::hash(magic).to_le_bytes());
    if is_vouched_for && *magic != MAGIC {
        return Err(from_newer_release(format_args!("its layout is number {}", char::from(digit))));
    }
    match (magic, sealed_records(file).map(decode)) {
        // The checksum is right, so a record that cannot be read is just as it was written.
        (&MAGIC, Some(found)) => found.map_err(from_newer_release),
        (b"gridlog1", Some(Err(_))) => Err(refusal(
            "the log is from Gridspan 0.1.0, which later releases cannot read. Nothing has been \
             changed. Fetch the results with 0.1.0, then start the replicas in empty folders",
        )),
        _ => Ok(Found::Damaged),
    }
}

fn decode(mut records: &[u8]) -> Result<Found, codec::Error> {
    let mut disk = None;
    while !records.is_empty() {
        codec::take::<Write>(&mut records)?.apply_to(&mut disk);
    }
    Ok(disk.map_or(Found::Damaged, |durable| Found::Sound(durable.into())))
}

fn from_newer_release(why: impl Display) -> io::Error {
    refusal(&format!(
        "the log is from a newer release of Gridspan: {why}. Nothing has been changed. Install the \
         release that the other replicas run"
    ))
}

fn refusal(text: &str) -> io::Error {
    io::Error::new(io::ErrorKind::Unsupported, text)
}

/// `None` if they are damaged.
fn sealed_records(file: &[u8]) -> Option<&[u8]> {
    let bytes = u64::from_le_bytes(*file.get(MAGIC.len()..)?.first_chunk()?);
    let records = file.get(RECORDS_START..)?.get(..usize::try_from(bytes).ok()?)?;
    file[MAGIC.len()..]
        .starts_with(&seal(bytes, crc32fast::hash(records))[MAGIC.len()..])
        .then_some(records)
}
