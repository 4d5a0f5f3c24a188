//! Folders in which kernels keep what they compile, from one chunk to the next.
//!
//! A folder serves one kernel at a time, and is thrown away unless that kernel succeeds. So no kernel
//! meets another's half-written library, or the lock of one that was killed.
//!
//! A kernel that finds its table in the folder no longer reads what that was made from. So a folder
//! remembers the reads of the attempts that filled it, and they count for that command's later ones.

use std::{
    collections::HashMap,
    fs::{self, File},
    io,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use gridspan_model::job::Kernel;

use crate::{
    ScratchFolder, remove_tree,
    sandbox::{Command, Found, Policy, Reach, Sighted, Sightings},
};

/// A fuller folder is thrown away, since it is read before and after each chunk.
const MOST_BYTES: u64 = 32 << 20;

/// Bounds a folder's memory. A command that is forgotten would use its entries unchecked, so the
/// folder is emptied instead.
const MOST_COMMANDS: usize = 16;

/// For each command that has written to a folder, what it had read outside its job.
type Sources = Vec<(Kernel, HashMap<Sighted, Found>)>;

/// The variables by which compilers are told where their caches are, each with a folder's name.
const VARIABLES: [(&str, &str); 7] = [
    ("GRIDSPAN_CACHE", ""),
    ("XDG_CACHE_HOME", ""),
    ("NUMBA_CACHE_DIR", "numba"),
    ("CUDA_CACHE_PATH", "cuda"),
    ("CUPY_CACHE_DIR", "cupy"),
    ("TRITON_CACHE_DIR", "triton"),
    ("TORCHINDUCTOR_CACHE_DIR", "torch"),
];

/// Devito has no such variable. It uses these in `$TMPDIR`, followed by the account's number.
const IN_TEMPORARY: [&str; 2] = ["devito-jitcache-uid", "devito-codepy-uid"];

/// One user's folders on one node, which no kernel is using.
pub struct CompiledCode {
    parent: PathBuf,
    /// Each with the digest of what its last kernel left, since a disk may rot.
    idle: Mutex<Vec<(ScratchFolder, blake3::Hash, Sources)>>,
}

/// A folder that one sandbox has.
pub(crate) struct Lease {
    owner: Arc<CompiledCode>,
    folder: Option<ScratchFolder>,
    /// `None` while a kernel has it.
    digest: Option<blake3::Hash>,
    /// As that kernel found it.
    opened_with: Option<blake3::Hash>,
    sources: Sources,
}

impl CompiledCode {
    /// The folders are made in `parent`.
    pub fn new(parent: PathBuf) -> Arc<Self> {
        Arc::new(Self { parent, idle: Mutex::default() })
    }

    pub(crate) fn lease(self: &Arc<Self>) -> io::Result<Lease> {
        let idle = self.idle.lock().unwrap().pop();
        let (folder, digest, sources) = match idle {
            Some((folder, digest, sources)) => (folder, Some(digest), sources),
            None => (
                ScratchFolder::new("compiled-", &self.parent.canonicalize()?)?,
                None,
                Sources::new(),
            ),
        };
        Ok(Lease { owner: self.clone(), folder: Some(folder), digest, opened_with: None, sources })
    }
}

impl Lease {
    pub(crate) fn path(&self) -> &Path {
        self.folder.as_ref().expect("it is there until the lease is dropped").path()
    }

    /// Gives the folder to the sandbox that will be made from this policy.
    pub(crate) fn add_to(&self, policy: &mut Policy) {
        policy.writable.push(self.path().into());
        policy.counted.push(self.path().into());
        policy.temporary_links.extend(self.linked_folders());
    }

    fn linked_folders(&self) -> [PathBuf; 2] {
        let account = rustix::process::getuid().as_raw();
        IN_TEMPORARY.map(|name| self.path().join(format!("{name}{account}")))
    }

    /// Readies the folder for a kernel, emptying it if it is not as the last one left it, or if what
    /// this command has filled it from has changed.
    pub(crate) async fn open(&mut self, kernel: &Kernel) -> io::Result<()> {
        let sources = self.sources_of(kernel);
        let is_stale = !sources.is_empty() && {
            let has_moved = move || sources.iter().any(|(path, found)| path.find() != *found);
            tokio::task::spawn_blocking(has_moved).await?
        };
        self.opened_with = self.digest.take();
        if let Some(expected) = self.opened_with
            && (is_stale
                || self.sources.len() > MOST_COMMANDS
                || digest(self.path()).await != Some(expected))
        {
            self.sources.clear();
            self.opened_with = None;
            for entry in fs::read_dir(self.path())?.flatten() {
                remove_tree(&entry.path())?;
            }
        }
        self.linked_folders().iter().try_for_each(fs::create_dir_all)
    }

    /// Keeps the user's own values.
    pub(crate) fn announce(&self, command: &mut Command) {
        for (variable, name) in VARIABLES {
            command.environment.entry(variable.into()).or_insert(self.path().join(name).into());
        }
    }

    /// What the folder's entries may have been made from, as far as this command has made them.
    pub(crate) fn sources_of(&self, kernel: &Kernel) -> Vec<(Sighted, Found)> {
        let own = self.sources.iter().filter(|(known, _)| known == kernel);
        own.flat_map(|(_, reads)| reads.clone()).collect()
    }

    /// Its kernel has succeeded, having `seen` these. Returns whether the folder can serve another.
    pub(crate) async fn close(&mut self, kernel: &Kernel, seen: &Mutex<Sightings>) -> bool {
        self.digest = digest(self.path()).await;
        if self.digest != self.opened_with && self.digest != Some(blake3::hash(&[])) {
            let seen = seen.lock().unwrap();
            let reads = seen.paths.iter().filter(|(path, _)| path.reach != Reach::Writable);
            let reads = reads.cloned().chain(self.sources_of(kernel)).collect();
            self.sources.retain(|(known, _)| known != kernel);
            self.sources.push((kernel.clone(), reads));
        }
        self.digest.is_some()
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let sources = std::mem::take(&mut self.sources);
        let kept =
            self.folder.take().zip(self.digest).map(|(folder, digest)| (folder, digest, sources));
        self.owner.idle.lock().unwrap().extend(kept);
    }
}

/// Of every name and byte in the folder. `None` if it is too full, or cannot be read.
async fn digest(folder: &Path) -> Option<blake3::Hash> {
    let is_empty = |it: fs::DirEntry| it.path().read_dir().is_ok_and(|mut it| it.next().is_none());
    if folder.read_dir().ok()?.flatten().all(is_empty) {
        return Some(blake3::hash(&[]));
    }
    let walk = walkdir::WalkDir::new(folder).sort_by_file_name();
    let hash = move || {
        let (mut hasher, mut room) = (blake3::Hasher::new(), MOST_BYTES);
        for entry in walk {
            let entry = entry.ok()?;
            room = room.checked_sub(entry.metadata().ok()?.len().max(4096))?;
            hasher.update(entry.path().as_os_str().as_bytes());
            if entry.file_type().is_file() {
                hasher.update_reader(File::open(entry.path()).ok()?).ok()?;
            }
        }
        Some(hasher.finalize())
    };
    tokio::task::spawn_blocking(hash).await.ok()?
}
