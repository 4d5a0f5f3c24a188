//! A gateway's index of its site's surveys: what scans of their trace headers have found.
//!
//! The index decides nothing. Each use of an entry is put to a host that sees the file, which either
//! vouches that the file is unwritten since, or reads it again. So a lost or damaged entry only costs time.

use std::{
    collections::{BTreeSet, HashMap},
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::SystemTime,
};

use bytes::Bytes;
use gridspan_io::tasks::blocking;
use gridspan_model::codec;
use gridspan_protocol::scans::{Scan, Scanned, Voucher};
use serde::de::DeserializeOwned;

/// Enough for a million files of one shot each.
const MOST_MEMORY_BYTES: u64 = 256 << 20;
/// What an entry takes of the memory, beside what its scan found.
const ENTRY_BYTES: u64 = 160;

const MOST_DISK_BYTES: u64 = 1 << 30;
/// What a small entry takes of the disk.
const BLOCK_BYTES: u64 = 4096;
/// A smaller file is scanned again about as soon as its entry would be read from the disk.
const LEAST_SAVED_FILE_BYTES: u64 = 4 << 20;

/// Users ask for a survey's geometry a few words at a time, so one scan sums up all of these.
const USUAL_WORDS: [&str; 14] = [
    "cdp", "cdpx", "cdpy", "ep", "fldr", "gelev", "gx", "gy", "iline", "offset", "sdepth", "sx",
    "sy", "xline",
];
/// In a file of more chunks than this, those words would take too much room.
const MOST_CHUNKS_WITH_USUAL_WORDS: u64 = 1 << 16;

/// What to scan a file of so many chunks for, so that later questions find their words too.
pub fn words_to_scan(wanted: &[String], chunks: u64) -> Vec<String> {
    let usual = USUAL_WORDS.into_iter().filter(|_| chunks <= MOST_CHUNKS_WITH_USUAL_WORDS);
    Vec::from_iter(BTreeSet::from_iter(usual.map(String::from).chain(wanted.iter().cloned())))
}

/// The entries that were used last, in memory and in a folder.
pub struct SurveyIndex {
    folder: PathBuf,
    memory: Mutex<Memory>,
    /// Jobs that come together for one file wait for one scan.
    turns: Mutex<HashMap<Slot, Weak<tokio::sync::Mutex<()>>>>,
    /// The folder is trimmed whenever this has grown by a quarter of its bound.
    saved_bytes: AtomicU64,
}

/// Names a question about a path, whatever the file's state. So a file's new entry replaces its old one.
type Slot = blake3::Hash;

#[derive(Clone)]
struct Entry {
    /// Of the whole scan, which has the file's length and stamp.
    digest: [u8; 32],
    voucher: Voucher,
    found: Bytes,
}

/// When the newer generation has half of the room, the older one is dropped.
#[derive(Default)]
struct Memory {
    newer: HashMap<Slot, Entry>,
    older: HashMap<Slot, Entry>,
    newer_bytes: u64,
}

impl SurveyIndex {
    /// The folder is made when it is first needed.
    pub fn open(folder: PathBuf) -> Self {
        let saved_bytes = AtomicU64::new(MOST_DISK_BYTES);
        Self { folder, memory: Mutex::default(), turns: Mutex::default(), saved_bytes }
    }

    /// What the scan finds. `ask` puts it to a host, with the voucher of the entry that is here. The
    /// inner error is for an answer that makes no sense.
    pub async fn find<T: DeserializeOwned, Trouble, Asking>(
        &self,
        scan: &Scan,
        ask: impl FnOnce(Option<Voucher>) -> Asking,
    ) -> Result<Result<T, String>, Trouble>
    where
        Asking: Future<Output = Result<Scanned, Trouble>>,
    {
        let slot = slot_of(scan);
        let digest = *blake3::hash(&codec::encode(scan)).as_bytes();
        let is_saved = scan.file().bytes >= LEAST_SAVED_FILE_BYTES;
        let turn = self.turn_at(slot);
        let _turn = turn.lock().await;
        let mut held = self.memory.lock().unwrap().take(slot);
        if held.is_none() && is_saved {
            let path = self.path_of(slot);
            held = blocking(move || load(&path)).await;
        }
        let held = held.filter(|entry| entry.digest == digest);
        if let Some(entry) = &held {
            self.memory.lock().unwrap().put(slot, entry.clone());
        }
        let found = match (ask(held.as_ref().map(|entry| entry.voucher)).await?, held) {
            (Scanned::Unchanged, Some(entry)) => entry.found,
            (Scanned::Unchanged, None) => return Ok(Err("a host has vouched for nothing".into())),
            (Scanned::Read { found, voucher }, held) => {
                let found = Bytes::from(found);
                let entry = voucher.map(|voucher| Entry { digest, voucher, found: found.clone() });
                if is_saved && (entry.is_some() || held.is_some()) {
                    self.replace_saved(slot, entry.clone()).await;
                }
                let mut memory = self.memory.lock().unwrap();
                memory.take(slot);
                entry.into_iter().for_each(|entry| memory.put(slot, entry));
                found
            }
        };
        Ok(codec::decode(&found).map_err(|error| error.to_string()))
    }

    fn turn_at(&self, slot: Slot) -> Arc<tokio::sync::Mutex<()>> {
        let mut turns = self.turns.lock().unwrap();
        turns.retain(|_, turn| turn.strong_count() > 0);
        let turn = turns.get(&slot).and_then(Weak::upgrade).unwrap_or_default();
        turns.insert(slot, Arc::downgrade(&turn));
        turn
    }

    fn path_of(&self, slot: Slot) -> PathBuf {
        self.folder.join(slot.to_string())
    }

    async fn replace_saved(&self, slot: Slot, entry: Option<Entry>) {
        let bytes = entry.as_ref().map_or(0, |entry| entry.found.len() as u64 + BLOCK_BYTES);
        let is_due = self.saved_bytes.fetch_add(bytes, Relaxed) > MOST_DISK_BYTES / 4;
        if is_due {
            self.saved_bytes.store(0, Relaxed);
        }
        let folder = self.folder.clone();
        let path = self.path_of(slot);
        // A disk that is full only costs a scan after the next restart.
        let _ = blocking(move || {
            let _ = fs::remove_file(&path);
            if is_due {
                let _ = trim(&folder, MOST_DISK_BYTES / 4 * 3);
            }
            entry.map_or(Ok(()), |entry| save(&folder, &path, &entry))
        })
        .await;
    }
}

impl Memory {
    fn take(&mut self, slot: Slot) -> Option<Entry> {
        let newer = self.newer.remove(&slot);
        self.newer_bytes -= newer.as_ref().map_or(0, Entry::memory_bytes);
        newer.or_else(|| self.older.remove(&slot))
    }

    fn put(&mut self, slot: Slot, entry: Entry) {
        if self.newer_bytes + entry.memory_bytes() > MOST_MEMORY_BYTES / 2 {
            self.older = std::mem::take(&mut self.newer);
            self.newer_bytes = 0;
        }
        self.newer_bytes += entry.memory_bytes();
        self.newer.insert(slot, entry);
    }
}

impl Entry {
    fn memory_bytes(&self) -> u64 {
        ENTRY_BYTES + self.found.len() as u64
    }
}

/// Each release has its own slots, so what a scan finds may change its layout or its meaning.
fn slot_of(scan: &Scan) -> Slot {
    let question = match scan {
        Scan::Chunks(_, split) => (split, None),
        Scan::Headers(_, split, words) => (split, Some(words)),
    };
    let mut hasher = blake3::Hasher::new_derive_key(env!("CARGO_PKG_VERSION"));
    hasher.update(&codec::encode(&(scan.file().path.as_os_str(), question))).finalize()
}

/// An entry's file has a checksum of the rest, the digest and the voucher, and then what was found.
fn save(folder: &Path, path: &Path, entry: &Entry) -> io::Result<()> {
    std::os::unix::fs::DirBuilderExt::mode(fs::DirBuilder::new().recursive(true), 0o700)
        .create(folder)?;
    let mut bytes = codec::encode(&(entry.digest, entry.voucher));
    bytes.extend_from_slice(&entry.found);
    let mut file = File::create(path)?;
    file.write_all(blake3::hash(&bytes).as_bytes())?;
    file.write_all(&bytes)
}

fn load(path: &Path) -> Option<Entry> {
    let bytes = fs::read(path).ok()?;
    let (checksum, mut rest) = bytes.split_first_chunk()?;
    (blake3::hash(rest) == blake3::Hash::from(*checksum)).then_some(())?;
    let (digest, voucher) = codec::take(&mut rest).ok()?;
    let _ = File::open(path).and_then(|file| file.set_modified(SystemTime::now()));
    Some(Entry { digest, voucher, found: Bytes::copy_from_slice(rest) })
}

/// Removes the entries that were saved or loaded longest ago, until the rest fit.
fn trim(folder: &Path, mut room_bytes: u64) -> io::Result<()> {
    let describe = |entry: fs::DirEntry| {
        let about = entry.metadata().ok()?;
        Some((about.modified().ok()?, about.len().next_multiple_of(BLOCK_BYTES), entry.path()))
    };
    let mut entries = Vec::from_iter(fs::read_dir(folder)?.flatten().filter_map(describe));
    entries.sort_unstable();
    for (_, bytes, path) in entries.into_iter().rev() {
        match room_bytes.checked_sub(bytes) {
            Some(left) => room_bytes = left,
            None => fs::remove_file(path)?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests;
