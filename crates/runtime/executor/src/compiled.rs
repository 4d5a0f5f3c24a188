//! Folders in which kernels keep what they compile, from one chunk to the next.
//!
//! A folder serves one kernel at a time, and is thrown away unless its attempt counts. So no kernel
//! meets another's half-written library, or the lock of one that was killed.
//!
//! A kernel that finds its table in the folder no longer reads what that was made from. So a folder
//! remembers the reads of the attempts that filled it, and they count for that command's later ones,
//! and for any other command that uses a file which they have made. A job's own files are not traced,
//! so a job with other files finds only the compilers' caches, which know their entries' sources.
//! So does any job that follows one whose kernels have used their view.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use gridspan_model::{job::Kernel, software::Software};

use crate::{
    ScratchFolder, Standing, Task, remove_tree,
    sandbox::{Command, FolderServer, Found, Policy, Reach, Sighted, Sightings},
};

/// A fuller folder is thrown away, since it is read before and after each chunk.
const MOST_BYTES: u64 = 32 << 20;

/// Bounds a folder's memory. A command that is forgotten would use its entries unchecked, so the
/// folder is emptied instead.
const MOST_COMMANDS: usize = 16;

/// A command that has written to a folder, or has used what another had.
struct Source {
    kernel: Kernel,
    /// What it had read outside its job.
    reads: HashSet<(Sighted, Found)>,
    made: BTreeSet<PathBuf>,
}

type Sources = Vec<Source>;

/// Whose work a folder holds.
#[derive(Default)]
struct Makers {
    /// The digest of the last job's own files.
    own_files: Option<blake3::Hash>,
    /// The [mark](FolderServer::mark) of a server from whose files it may have been filled.
    served: Option<u64>,
    /// Of the last attempt that wrote to it.
    standing: Standing,
}

/// Every name in a folder, with a file's digest. Empty if it holds only empty folders.
type Contents = BTreeMap<PathBuf, Option<blake3::Hash>>;

/// The variables by which compilers are told where their caches are, each with a name that no kernel
/// would give a folder of its own.
const VARIABLES: [(&str, &str); 7] = [
    ("GRIDSPAN_CACHE", ""),
    ("XDG_CACHE_HOME", ""),
    ("NUMBA_CACHE_DIR", NUMBA),
    ("CUDA_CACHE_PATH", ".gridspan-cuda"),
    ("CUPY_CACHE_DIR", ".gridspan-cupy"),
    ("TRITON_CACHE_DIR", ".gridspan-triton"),
    ("TORCHINDUCTOR_CACHE_DIR", ".gridspan-torch"),
];

/// Numba knows only a function's own file, and not those of the constants and helpers that it uses.
const NUMBA: &str = ".gridspan-numba";

/// Devito has no such variable. It uses these in `$TMPDIR`, followed by the account's number.
const IN_TEMPORARY: [&str; 2] = ["devito-jitcache-uid", "devito-codepy-uid"];

/// One user's folders on one node, which no kernel is using.
pub struct CompiledCode {
    parent: PathBuf,
    /// Each with the digest of what its last kernel left, since a disk may rot.
    idle: Mutex<Vec<(ScratchFolder, Contents, Sources, Makers)>>,
}

/// A folder that one sandbox has.
pub(crate) struct Lease {
    owner: Arc<CompiledCode>,
    folder: Option<ScratchFolder>,
    /// `None` while a kernel has it.
    digest: Option<Contents>,
    /// As that kernel found it.
    opened_with: Option<Contents>,
    sources: Sources,
    makers: Makers,
    /// Of the sandbox that has it.
    server: Option<Arc<dyn FolderServer>>,
    /// Of the attempt that has it.
    standing: Standing,
}

impl CompiledCode {
    /// The folders are made in `parent`.
    pub fn new(parent: PathBuf) -> Arc<Self> {
        Arc::new(Self { parent, idle: Mutex::default() })
    }

    pub(crate) fn lease(self: &Arc<Self>) -> io::Result<Lease> {
        let idle = self.idle.lock().unwrap().pop();
        let (folder, digest, sources, makers) = match idle {
            Some((folder, digest, sources, makers)) => (folder, Some(digest), sources, makers),
            None => (
                ScratchFolder::new("compiled-", &self.parent.canonicalize()?)?,
                None,
                Sources::new(),
                Makers::default(),
            ),
        };
        Ok(Lease {
            owner: self.clone(),
            folder: Some(folder),
            digest,
            opened_with: None,
            sources,
            makers,
            server: None,
            standing: Standing::default(),
        })
    }
}

impl Lease {
    pub(crate) fn path(&self) -> &Path {
        self.folder.as_ref().expect("it is there until the lease is dropped").path()
    }

    /// Gives the folder to the sandbox that will be made from this policy.
    pub(crate) fn add_to(&mut self, policy: &mut Policy) {
        self.server.clone_from(&policy.folder_server);
        policy.writable.push(self.path().into());
        policy.counted.push(self.path().into());
        policy.temporary_links.extend(self.linked_folders());
    }

    fn mark(&self) -> Option<u64> {
        self.server.as_ref()?.mark()
    }

    fn linked_folders(&self) -> [PathBuf; 2] {
        let account = rustix::process::getuid().as_raw();
        IN_TEMPORARY.map(|name| self.path().join(format!("{name}{account}")))
    }

    /// Whether it holds the work of another attempt, which has not counted so far.
    pub(crate) fn is_doubted_by(&self, task: &Task) -> bool {
        self.makers.standing.is_doubted_by(&task.standing)
    }

    /// Readies the folder for a kernel, emptying it if it is not as an attempt that counted has left
    /// it, or if what this command has filled it from has changed.
    pub(crate) async fn open(
        &mut self,
        kernel: &Kernel,
        own_files: Option<blake3::Hash>,
        task: &Task,
    ) -> io::Result<()> {
        let sources = self.sources_of(kernel);
        let is_stale = !sources.is_empty() && {
            let has_moved = move || sources.iter().any(|(path, found)| path.find() != *found);
            tokio::task::spawn_blocking(has_moved).await?
        };
        self.opened_with = self.digest.take();
        if let Some(expected) = &self.opened_with
            && (is_stale
                || self.is_doubted_by(task)
                || self.sources.len() > MOST_COMMANDS
                || digest(self.path()).await.as_ref() != Some(expected))
        {
            self.sources.clear();
            self.makers.standing = Standing::default();
            self.opened_with = None;
            for entry in fs::read_dir(self.path())?.flatten() {
                remove_tree(&entry.path())?;
            }
        }
        let is_of_another_view =
            self.makers.served.take().is_some_and(|mark| Some(mark) != self.mark());
        if std::mem::replace(&mut self.makers.own_files, own_files) != own_files
            || is_of_another_view
        {
            self.keep_only_compilers_caches()?;
        }
        self.standing = task.standing.clone();
        self.linked_folders().iter().try_for_each(fs::create_dir_all)
    }

    /// For a kernel that goes on to another job. False if something here may have been made of other
    /// files.
    pub(crate) fn pass_to(&mut self, own_files: Option<blake3::Hash>) -> bool {
        let is_fit = self.makers.own_files == own_files
            || self.beside_compilers_caches().is_ok_and(|all| all.is_empty())
                && self.keep_only_compilers_caches().is_ok();
        if is_fit {
            self.makers.own_files = own_files;
        }
        is_fit
    }

    fn beside_compilers_caches(&self) -> io::Result<Vec<PathBuf>> {
        let named = VARIABLES.iter().filter(|(_, name)| !name.is_empty());
        let kept = Vec::from_iter(
            named.map(|(_, name)| self.path().join(name)).chain(self.linked_folders()),
        );
        let paths = fs::read_dir(self.path())?.map(|entry| Ok(entry?.path()));
        paths.filter(|path| !path.as_ref().is_ok_and(|path| kept.contains(path))).collect()
    }

    fn keep_only_compilers_caches(&mut self) -> io::Result<()> {
        let numba = Some(self.path().join(NUMBA)).filter(|path| path.symlink_metadata().is_ok());
        for path in self.beside_compilers_caches()?.into_iter().chain(numba) {
            remove_tree(&path)?;
            for contents in self.opened_with.iter_mut().chain(&mut self.digest) {
                contents.retain(|known, _| !known.starts_with(&path));
            }
        }
        Ok(())
    }

    /// Keeps the user's own values.
    pub(crate) fn announce(&self, kernel: &Kernel, command: &mut Command) {
        // An image's wrapper shows the kernel only its own folder and the job's files.
        if kernel.software == Some(Software::Image) {
            return;
        }
        // Any library may write there, and a warm kernel would then be replaced for each new model.
        let is_given =
            |(variable, _): &(&str, &str)| !(kernel.warm && *variable == "XDG_CACHE_HOME");
        for (variable, name) in VARIABLES.into_iter().filter(is_given) {
            command.environment.entry(variable.into()).or_insert(self.path().join(name).into());
        }
    }

    /// What the folder's entries may have been made from, as far as this command has made them.
    pub(crate) fn sources_of(&self, kernel: &Kernel) -> Vec<(Sighted, Found)> {
        let own = self.sources.iter().filter(|source| source.kernel == *kernel);
        own.flat_map(|source| source.reads.clone()).collect()
    }

    /// The command has used these files, and so all that their makers had read. False if that is nothing.
    pub(crate) fn adopt(&mut self, kernel: &Kernel, used: &BTreeSet<PathBuf>) -> bool {
        let makers = self
            .sources
            .iter()
            .filter(|source| source.kernel != *kernel && !source.made.is_disjoint(used));
        let reads = Vec::from_iter(makers.flat_map(|source| source.reads.clone()));
        let has_any = !reads.is_empty();
        if has_any {
            self.source_for(kernel).reads.extend(reads);
        }
        has_any
    }

    fn source_for(&mut self, kernel: &Kernel) -> &mut Source {
        let place = self.sources.iter().position(|source| source.kernel == *kernel);
        let place = place.unwrap_or_else(|| {
            self.sources.push(Source {
                kernel: kernel.clone(),
                reads: HashSet::new(),
                made: BTreeSet::new(),
            });
            self.sources.len() - 1
        });
        &mut self.sources[place]
    }

    /// Its kernel has succeeded, having `seen` these. Returns whether the folder can serve another.
    pub(crate) async fn close(&mut self, kernel: &Kernel, seen: &Mutex<Sightings>) -> bool {
        self.digest = digest(self.path()).await;
        self.makers.served = self.mark();
        let before = self.opened_with.take().unwrap_or_default();
        let made =
            self.digest.iter().flatten().filter(|&(path, now)| before.get(path) != Some(now));
        let made = Vec::from_iter(made.map(|(path, _)| path.clone()));
        if !made.is_empty() {
            self.makers.standing = self.standing.clone();
            let (seen, source) = (seen.lock().unwrap(), self.source_for(kernel));
            source.reads.extend(
                seen.paths.iter().filter(|(path, _)| path.reach != Reach::Writable).cloned(),
            );
            source.made.extend(made);
        }
        // A command that has made nothing adopts the same again, so it need not count for the limit.
        self.sources.retain(|source| source.kernel == *kernel || !source.made.is_empty());
        self.digest.is_some()
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let sources = std::mem::take(&mut self.sources);
        let makers = std::mem::take(&mut self.makers);
        let kept = self
            .folder
            .take()
            .zip(self.digest.take())
            .map(|(folder, digest)| (folder, digest, sources, makers));
        self.owner.idle.lock().unwrap().extend(kept);
    }
}

/// `None` if it is too full, or cannot be read.
async fn digest(folder: &Path) -> Option<Contents> {
    let is_empty = |it: fs::DirEntry| it.path().read_dir().is_ok_and(|mut it| it.next().is_none());
    if folder.read_dir().ok()?.flatten().all(is_empty) {
        return Some(Contents::new());
    }
    let walk = walkdir::WalkDir::new(folder).sort_by_file_name();
    let hash = move || {
        let mut room = MOST_BYTES;
        let mut contents = Contents::new();
        for entry in walk {
            let entry = entry.ok()?;
            room = room.checked_sub(entry.metadata().ok()?.len().max(4096))?;
            let digest = match entry.file_type().is_file() {
                true => Some(
                    blake3::Hasher::new()
                        .update_reader(File::open(entry.path()).ok()?)
                        .ok()?
                        .finalize(),
                ),
                false => None,
            };
            contents.insert(entry.into_path(), digest);
        }
        Some(contents)
    };
    tokio::task::spawn_blocking(hash).await.ok()?
}
