//! One cache folder: a file for each object, named by its digest, and the log of the index.
//!
//! Everything here blocks. One process has the folder at a time, under a lock.

use std::{
    collections::BTreeSet,
    fs::{self, DirBuilder, File},
    io::{self, Read, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use gridspan_daemon::{claims, health};
use gridspan_model::Digest;
use gridspan_protocol::cache::{
    Change, DatasetId, DiskUsage, FileKey, Key, Kind, NewEntry, Version,
};
use gridspan_recorder::{Purpose, count_written};
use gridspan_site::cache::Index;
use tempfile::NamedTempFile;
use tokio::runtime::Handle;

use super::{
    log::{self, Log},
    place::Place,
};

pub const OBJECTS: &str = "objects";
pub const LOG: &str = "index";
const KEPT_LOG: &str = ".gridspan-kept";
const LOCK: &str = "lock";

/// With no quota from the operator, the cache takes this part of the room that it finds.
const PARTS_OF_FREE_DISK: u64 = 10;

/// Whatever its quota, it evicts entries once no more than this part of the disk, or these bytes,
/// are free.
const RESERVE_ONE_PART_IN: u64 = 20;
const RESERVE_BYTES: u64 = 4 << 30;

/// The bytes that are read and hashed at a time.
const STEP_BYTES: u64 = 1 << 20;

/// An open cache folder.
pub struct Disk {
    folder: PathBuf,
    place: Place,
    lock: File,
    state: Mutex<(Index, Option<Log>)>,
    /// A kept output is synced here before the index has it. This lock comes before `state`'s.
    kept_log: Mutex<Option<Log>>,
    /// The object that is being entered in `kept_log`, and so must stay although no entry has it.
    arriving: Mutex<Option<Digest>>,
    /// Kept outputs whose last read failed. They stay, but are not listed, so they are copied again.
    doubted: Mutex<BTreeSet<Key>>,
}

/// An object that is being written, with room set aside for it.
pub struct Writer {
    disk: Arc<Disk>,
    put: NewEntry,
    file: Option<NamedTempFile>,
    hasher: blake3::Hasher,
}

/// An object that is being read, and checked against its digest.
pub struct Reader {
    file: File,
    digest: Digest,
    bytes: u64,
    hasher: blake3::Hasher,
}

fn replay(folder: &Path, index: &mut Index) -> io::Result<()> {
    let mut apply = |change| {
        index.apply(change);
        index.take_changes();
    };
    Log::read(&folder.join(LOG), &mut apply)?;
    Log::read_kept(&folder.join(KEPT_LOG), &mut apply)
}

/// Whether the folder is a cache with stages or kept outputs, or may be. It changes nothing.
pub fn keeps_outputs(folder: &Path) -> bool {
    let mut index = Index::new(u64::MAX, usize::MAX);
    folder.join(OBJECTS).is_dir()
        && (replay(folder, &mut index).is_err() || index.kept_datasets().next().is_some())
}

impl Disk {
    /// Fails with `WouldBlock` if another process has the folder.
    pub fn open(folder: &Path, quota_bytes: Option<u64>, most_entries: usize) -> io::Result<Self> {
        let create = |path: &Path| DirBuilder::new().recursive(true).mode(0o700).create(path);
        create(folder)?;
        claims::claim(folder, claims::CACHE)?;
        create(&folder.join(OBJECTS))?;
        let lock = File::options().create(true).append(true).open(folder.join(LOCK))?;
        lock.try_lock()?;
        gridspan_daemon::private::keep_from_jobs(folder);
        let mut index = Index::new(u64::MAX, most_entries);
        replay(folder, &mut index)?;
        let found = remove_strays(&folder.join(OBJECTS), &index)?;
        index.lose(|digest| !found.contains(&digest));
        let room = health::free_bytes(folder).unwrap_or(0).saturating_add(index.used_bytes());
        index.set_quota(quota_bytes.unwrap_or(room / PARTS_OF_FREE_DISK));
        let disk = Self {
            folder: folder.into(),
            place: Place::of(folder),
            lock,
            state: Mutex::new((index, None)),
            kept_log: Mutex::default(),
            arriving: Mutex::default(),
            doubted: Mutex::default(),
        };
        disk.maintain();
        Ok(disk)
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub fn place(&self) -> &Place {
        &self.place
    }

    pub fn kept_datasets(&self) -> BTreeSet<DatasetId> {
        self.with(|index| index.kept_datasets().collect())
    }

    /// False once the folder has been removed or replaced.
    pub fn is_in_place(&self) -> bool {
        let (ours, there) = (self.lock.metadata(), self.folder.join(LOCK).metadata());
        self.folder.join(OBJECTS).is_dir()
            && matches!((ours, there), (Ok(ours), Ok(there)) if ours.ino() == there.ino())
    }

    /// Evicts entries if the disk is nearly full, and keeps the log short.
    pub fn maintain(&self) {
        let lacking = self.lacking_bytes(0);
        self.with(|index| index.shrink_to(index.used_bytes().saturating_sub(lacking)));
        if let Ok(mut kept_log) = self.kept_log.try_lock() {
            drop(self.sound_kept_log(&mut kept_log));
        }
        let (index, log) = &mut *self.state.lock().unwrap();
        if log.as_ref().is_none_or(Log::is_due_for_rewriting) {
            let (path, drafts) = (self.folder.join(LOG), self.folder.join(OBJECTS));
            *log = Log::create(&path, &drafts, index.history()).ok();
        }
    }

    /// The log of kept outputs, written afresh if it may lack one.
    fn sound_kept_log<'a>(&self, log: &'a mut Option<Log>) -> io::Result<&'a mut Log> {
        let sound = match log.take().filter(|log| !log.is_due_for_rewriting()) {
            Some(sound) => sound,
            None => {
                let kept = self.with(|index| Vec::from_iter(index.history().filter(log::is_kept)));
                let drafts = self.folder.join(OBJECTS);
                Log::create(&self.folder.join(KEPT_LOG), &drafts, kept.into_iter())?
            }
        };
        Ok(log.insert(sound))
    }

    /// Enters a kept output once it would outlast a power cut. Whoever finds it may then rely on it.
    fn keep(&self, file: NamedTempFile, digest: Digest, put: &NewEntry) -> io::Result<()> {
        file.as_file().sync_data()?;
        let mut kept_log = self.kept_log.lock().unwrap();
        let log = self.sound_kept_log(&mut kept_log)?;
        self.with(|_| *self.arriving.lock().unwrap() = Some(digest));
        let outcome = (file.persist(self.path(digest)).map_err(io::Error::from))
            .and_then(|_| File::open(self.folder.join(OBJECTS))?.sync_all())
            .and_then(|()| log.append_synced(put.entry(digest)));
        self.with(|index| {
            *self.arriving.lock().unwrap() = None;
            if outcome.is_ok() {
                index.apply(put.entry(digest));
                self.doubted.lock().unwrap().remove(&put.key);
            }
        });
        outcome
    }

    /// The entries of these files, or of all, but for those that could not be read.
    pub fn list(&self, files: Option<&[FileKey]>) -> Vec<(Key, Version)> {
        let mut entries = self.with(|index| index.list(files));
        let doubted = self.doubted.lock().unwrap();
        entries.retain(|(key, _)| !doubted.contains(key));
        entries
    }

    /// How far into its reserve the disk would be, with that many more bytes on it.
    fn lacking_bytes(&self, more: u64) -> u64 {
        health::disk(&self.folder).filter(|disk| disk.bytes > 0).map_or(0, |disk| {
            let reserve = RESERVE_BYTES.min(disk.bytes / RESERVE_ONE_PART_IN);
            reserve.saturating_add(more).saturating_sub(disk.free_bytes)
        })
    }

    /// Acts on the index, and makes the folder follow it.
    pub fn with<T>(&self, act: impl FnOnce(&mut Index) -> T) -> T {
        let (index, log) = &mut *self.state.lock().unwrap();
        let outcome = act(index);
        let (changes, mut orphans) = index.take_changes();
        orphans.retain(|&digest| *self.arriving.lock().unwrap() != Some(digest));
        log.iter_mut().zip([changes]).for_each(|(log, changes)| log.append(changes));
        // What cannot be removed now is a stray at the next start.
        orphans.into_iter().for_each(|digest| drop(fs::remove_file(self.path(digest))));
        outcome
    }

    pub fn usage(&self) -> DiskUsage {
        self.with(|index| DiskUsage {
            host: health::host_name(),
            folder: self.folder.clone(),
            quota_bytes: index.quota_bytes(),
            used_bytes: index.used_bytes(),
            datasets: index.usage(),
            exports: index.exports(),
        })
    }

    /// `None` if there is no room.
    pub fn begin(self: &Arc<Self>, put: &NewEntry) -> Option<Writer> {
        self.with(|index| index.reserve(put.key, put.bytes, &put.placement.in_use)).then_some(())?;
        let (disk, hasher) = (self.clone(), blake3::Hasher::new());
        let mut writer = Writer { disk, put: put.clone(), file: None, hasher };
        (self.lacking_bytes(put.bytes) == 0).then_some(())?;
        writer.file = Some(NamedTempFile::new_in(self.folder.join(OBJECTS)).ok()?);
        Some(writer)
    }

    pub fn read(&self, digest: Digest) -> io::Result<Reader> {
        let file = File::open(self.path(digest))?;
        Ok(Reader { bytes: file.metadata()?.len(), file, digest, hasher: blake3::Hasher::new() })
    }

    /// Fails unless the object is sound.
    pub fn read_through(&self, digest: Digest) -> io::Result<()> {
        let mut reader = self.read(digest)?;
        let mut step = Vec::new();
        while !reader.step(&mut step)? {}
        Ok(())
    }

    /// The entry's version, if all of it reads back sound. If not, the entry goes, unless it is a kept
    /// output and the failure says nothing of its bytes: that is the error.
    pub fn check(&self, key: Key) -> io::Result<Option<Version>> {
        let found = self.with(|index| Some((index.get(key)?.version, index.is_kept(key))));
        let Some((version, is_kept)) = found else { return Ok(None) };
        let path = self.path(version.digest);
        let inode = || path.metadata().ok().map(|metadata| metadata.ino());
        let checked = inode();
        let read = self.read_through(version.digest);
        self.doubted.lock().unwrap().remove(&key);
        let Err(error) = read else { return Ok(Some(version)) };
        let is_lost = matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::NotFound);
        if is_kept && !is_lost {
            tracing::warn!(folder = ?self.folder, %error, "a kept output cannot be read");
            self.doubted.lock().unwrap().insert(key);
            return Err(error);
        }
        tracing::warn!(folder = ?self.folder, %error, "a cached entry is lost");
        self.with(|index| match is_kept && inode() != checked {
            // A sound copy has taken its place meanwhile.
            true => Err(error),
            false => {
                index.apply(Change::Remove(key));
                Ok(None)
            }
        })
    }

    fn path(&self, digest: Digest) -> PathBuf {
        self.folder.join(OBJECTS).join(blake3::Hash::from(digest.0).to_hex().as_str())
    }
}

/// Removes drafts, and objects that the index does not have. Returns the others.
fn remove_strays(objects: &Path, index: &Index) -> io::Result<BTreeSet<Digest>> {
    let mut found = BTreeSet::new();
    for entry in fs::read_dir(objects)?.flatten() {
        let name = entry.file_name();
        match blake3::Hash::from_hex(name.as_encoded_bytes()).map(|hash| Digest(hash.into())) {
            Ok(digest) if index.has_object(digest) => drop(found.insert(digest)),
            Err(_) if !name.as_encoded_bytes().starts_with(b".tmp") => {}
            _ => drop(fs::remove_file(entry.path())),
        }
    }
    Ok(found)
}

impl Writer {
    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hasher.update(bytes);
        count_written(Purpose::Input, bytes.len() as u64);
        self.file.as_mut().expect("it is taken only at the end").write_all(bytes)
    }

    pub fn finish(mut self) -> io::Result<()> {
        let file = self.file.take().filter(|_| self.hasher.count() == self.put.bytes);
        let file = file.ok_or(io::ErrorKind::UnexpectedEof)?;
        let (put, disk, digest) = (&self.put, &self.disk, Digest(self.hasher.finalize().into()));
        if put.placement.dataset.kind == Kind::Kept {
            let outcome = disk.keep(file, digest, put);
            disk.with(|index| index.release(put.bytes));
            self.put.bytes = 0;
            return outcome;
        }
        let outcome = disk.with(|index| {
            index.release(put.bytes);
            // It may replace a kept output with the same bytes.
            let is_arriving = *disk.arriving.lock().unwrap() == Some(digest);
            if is_arriving || index.has_object(digest) && index.has_kept() {
                file.as_file().sync_data()?;
            }
            file.persist(disk.path(digest))?;
            index.apply(put.entry(digest));
            Ok(())
        });
        self.put.bytes = 0;
        outcome
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        let (disk, file, bytes) = (self.disk.clone(), self.file.take(), self.put.bytes);
        // Both the file and the index's lock may wait for the disk.
        if let Ok(runtime) = Handle::try_current() {
            runtime.spawn_blocking(move || {
                drop(file);
                disk.with(|index| index.release(bytes));
            });
        }
    }
}

impl Reader {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Reads the next bytes, and says whether they were the last. Those fail unless all were sound.
    pub fn step(&mut self, step: &mut Vec<u8>) -> io::Result<bool> {
        step.resize(STEP_BYTES.min(self.bytes - self.hasher.count()) as usize, 0);
        self.file.read_exact(step)?;
        let is_last = self.hasher.update(step).count() == self.bytes;
        if is_last && self.hasher.finalize() != self.digest.0 {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "it does not match its digest"));
        }
        Ok(is_last)
    }
}

#[cfg(test)]
mod tests;
