//! A host's unpacked software, which all its nodes and jobs share.
//!
//! Each archive has a folder named by its digest. Its users hold the folder under a shared lock,
//! and take turns to check or unpack it. It is sealed last.
//!
//! What fits is unpacked in memory, and the rest on a disk.

use std::{
    fs::{self, File},
    io::{
        self,
        ErrorKind::{QuotaExceeded, StorageFull},
    },
    path::{Path, PathBuf},
};

use gridspan_model::Digest;
use rustix::fs::{StatVfsMountFlags, statvfs};

use crate::{Seal, archive, fingerprint::hash, relocation, shared_folder};

/// Where the files lie in an archive's folder.
const TREE: &str = "tree";

/// So many unused environments are kept for later jobs: enough for the nightly job's and a few
/// users' trials.
const KEPT_UNUSED: usize = 4;

/// Only one is kept in memory, since the kernels have a better use for it.
const KEPT_IN_MEMORY: usize = 1;

/// A folder on a file system in memory, and how much of it one archive may fill.
#[derive(Clone)]
pub struct Memory {
    pub folder: PathBuf,
    pub limit_bytes: u64,
}

/// A folder in which a host keeps what it has unpacked.
#[derive(Clone)]
pub struct Store {
    folder: PathBuf,
    /// How many archives that no job uses stay unpacked.
    kept: usize,
    /// Where an archive goes instead if it fits.
    memory: Option<Memory>,
}

/// Software that stays where it is for as long as this is held.
pub struct Unpacked {
    pub seal: Seal,
    claim: Claim,
}

/// Keeps an archive's folder from being evicted.
struct Claim {
    entry: PathBuf,
    lock: File,
    store: Store,
}

impl Store {
    pub fn for_software(host_data: &Path, memory: Option<&Memory>) -> Self {
        Self::new(host_data, memory, "software", KEPT_UNUSED)
    }

    /// Broadcast folders may be large, and change from job to job.
    pub fn for_folders(host_data: &Path, memory: Option<&Memory>) -> Self {
        Self::new(host_data, memory, "folders", 0)
    }

    fn new(host_data: &Path, memory: Option<&Memory>, name: &str, kept: usize) -> Self {
        let memory = memory.map(|it| Memory { folder: it.folder.join(name), ..*it });
        Self { folder: host_data.join(name), kept, memory }
    }

    /// Unpacks `archive`, unless it is here and every byte of it is as it was unpacked.
    pub fn install(&self, archive: &Path) -> io::Result<Unpacked> {
        let name = &name_of(Digest(hash(archive)?.into()));
        if let Some(store) = self.in_memory(archive, name)
            && let Ok(unpacked) = store.install_as(archive, name)
        {
            return Ok(unpacked);
        }
        self.install_as(archive, name)
    }

    /// What the archive with this digest has been unpacked to, if every byte of it is as it was.
    pub fn find(&self, archive: Digest) -> Option<Unpacked> {
        let name = name_of(archive);
        let in_memory = self.memory.as_ref().map(|memory| self.part_in(memory.folder.clone()));
        let stores = in_memory.iter().chain([self]);
        stores.filter(|store| Seal::exists(&store.folder.join(&name).join(TREE))).find_map(
            |store| {
                let (claim, _turn) = store.enter(&name).ok()?;
                Some(Unpacked { seal: Seal::open(&claim.entry.join(TREE)).ok()?, claim })
            },
        )
    }

    fn part_in(&self, memory: PathBuf) -> Self {
        Self { folder: memory, kept: self.kept.min(KEPT_IN_MEMORY), memory: None }
    }

    /// The store in memory, if the archive is there already or fits there.
    fn in_memory(&self, archive: &Path, name: &str) -> Option<Self> {
        let Memory { folder, limit_bytes } = self.memory.clone()?;
        let system = statvfs(folder.parent()?).ok()?;
        let room_bytes = limit_bytes.min(system.f_bavail.saturating_mul(system.f_frsize) / 2);
        let is_suitable = !system.f_flag.contains(StatVfsMountFlags::NOEXEC)
            && (folder.join(name).exists() || archive::fits_in(archive, room_bytes).ok()?);
        is_suitable.then(|| self.part_in(folder))
    }

    fn install_as(&self, archive: &Path, name: &str) -> io::Result<Unpacked> {
        let (claim, _turn) = self.enter(name)?;
        let tree = claim.entry.join(TREE);
        let unpack = |_| {
            Seal::remove(&tree);
            let outcome = archive::unpack(archive, &tree).and_then(|made| {
                relocation::apply(&tree)?;
                Seal::create(&tree, &made, |_, _| true)
            });
            outcome.inspect_err(|error| {
                Seal::remove(&tree);
                // The next attempt then has room.
                if matches!(error.kind(), StorageFull | QuotaExceeded) {
                    self.evict(0);
                }
            })
        };
        Ok(Unpacked { seal: Seal::open(&tree).or_else(unpack)?, claim })
    }

    /// Removes what no job uses, but for the `kept` that were last asked for.
    pub fn evict(&self, kept: usize) {
        let unused = |entry: fs::DirEntry| {
            let lock = shared_folder::lock_if_unused(&entry.path())?;
            Some((lock.metadata().ok()?.modified().ok()?, entry.path(), lock))
        };
        let entries = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let mut unused: Vec<_> = entries.filter_map(unused).collect();
        // An archive that could not be unpacked must not take the place of one that was.
        let is_whole = |entry: &Path| entry.join(TREE).exists();
        unused.sort_by_cached_key(|(used, entry, _)| std::cmp::Reverse((is_whole(entry), *used)));
        unused.iter().skip(kept).for_each(|(_, path, _)| drop(fs::remove_dir_all(path)));
    }

    fn enter(&self, name: &str) -> io::Result<(Claim, File)> {
        let entry = self.folder.join(name);
        let lock = shared_folder::join(&entry)?;
        lock.set_modified(std::time::SystemTime::now())?;
        let turn = File::create(entry.join("turn"))?;
        turn.lock()?;
        Ok((Claim { entry: entry.canonicalize()?, lock, store: self.clone() }, turn))
    }
}

/// Short, since the path goes into scripts' first lines and into binaries.
fn name_of(archive: Digest) -> String {
    blake3::Hash::from(archive.0).to_hex()[..40].into()
}

impl Unpacked {
    pub fn path(&self) -> PathBuf {
        self.claim.entry.join(TREE)
    }

    /// It is not intact either if it was found damaged, and unpacked again, since this was taken.
    pub fn is_intact(&self) -> bool {
        self.seal.is_intact()
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        // Closing would not unlock while a process that is being started shares the descriptor.
        let _ = self.lock.unlock();
        self.store.evict(self.store.kept);
    }
}
