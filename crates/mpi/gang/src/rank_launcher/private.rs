//! The folders in which ranks may write but which go with the job, and what they have left there.
//!
//! What a program puts in `$TMPDIR`, under a name with a dot in `/tmp`, or in a well-known cache in
//! `$HOME`, can go. On one cluster, the user would find any other file when the job has ended.

use std::{
    collections::{BTreeMap, BTreeSet},
    os::unix::fs::FileTypeExt,
    path::{Path, PathBuf},
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use anyhow::{Result, ensure};
use gridspan_collect::is_cache;
use gridspan_executor::sandbox::{Sandbox, View};
use gridspan_protocol::gang::{Contents, Loss};
use walkdir::{DirEntry, WalkDir};

use super::RankLauncher;
use crate::lock;

/// A rank launcher names no more of the files that it would drop, since the list goes into the log.
const MAX_LOST: usize = 32;

/// No more names are looked at in one scratch folder, since a rank waits for that at each checkpoint.
const MAX_SIZED: usize = 4096;

/// Nor are more looked at for all the files that ranks remove. Later ones are taken to have been moved.
const MAX_SEARCHED: usize = 1 << 20;

/// The ranks' own `/tmp` is their `/var/tmp` too.
const TEMPORARY: &str = "[/var]/tmp";

/// Where one rank launcher's ranks may leave a file that would be lost.
pub struct PrivateFolders {
    /// Each with the name that the user knows it by. The longest that encloses a file names it.
    folders: Vec<(PathBuf, PathBuf)>,
    /// All that goes with the job, but for the ranks' copies of the user's folder.
    scratch: BTreeSet<PathBuf>,
    home: PathBuf,
    temporary: PathBuf,
    exempt: BTreeSet<PathBuf>,
    /// The links in the home that lead to shared paths, with their targets.
    links: BTreeMap<PathBuf, PathBuf>,
    /// The sizes of the user's files that may have been moved to `scratch`.
    moved: Mutex<BTreeSet<u64>>,
    searched: AtomicUsize,
}

impl PrivateFolders {
    /// Must be called before any rank has started.
    pub fn new(launcher: &RankLauncher, sandbox: &Sandbox) -> Self {
        let (scratch, home) = (&launcher.scratch, sandbox.home());
        let checkpoints = launcher
            .spec
            .ranks
            .keys()
            .flat_map(|&rank| [scratch.checkpoint(rank), scratch.directory(rank)]);
        let mut exempt: BTreeSet<_> =
            checkpoints.chain([scratch.temporary(), scratch.mpi()]).collect();
        let mut folders =
            vec![(scratch.root().to_owned(), "..".into()), (home.clone(), "~".into())];
        let temporary = sandbox.view().temporary().to_owned();
        // Files are there already if others are mounted on them, and links if they lead to shares.
        let entries = WalkDir::new(&temporary).into_iter().chain(WalkDir::new(&home)).flatten();
        exempt.extend(entries.filter(|it| !it.file_type().is_dir()).map(DirEntry::into_path));
        folders.extend(in_temporary(sandbox.view(), &launcher.spec.work.directory));
        folders.push((temporary.clone(), TEMPORARY.into()));
        let in_home = exempt.iter().filter(|it| it.starts_with(&home));
        let links = in_home.filter_map(|it| Some((it.clone(), it.read_link().ok()?))).collect();
        let own = launcher.spec.ranks.keys().map(|&rank| scratch.checkpoint(rank));
        let common = [scratch.temporary(), home.clone(), temporary.clone()];
        let scratch = own.chain(common).chain(sandbox.shared_memory()).collect();
        let (moved, searched) = Default::default();
        Self { folders, scratch, home, temporary, exempt, links, moved, searched }
    }

    /// A rank is removing a file of the user's that it has read. If that ends a move, the copy is
    /// known by its size now, and may not be once it has been changed. It blocks.
    pub fn note_removal(&self, bytes: u64, original_bytes: u64) {
        let may_be_copy = |(place, size)| {
            self.searched.fetch_add(1, Relaxed) >= MAX_SEARCHED
                || place == MAX_SIZED
                || size == Some(bytes)
        };
        if self.scratch.iter().any(|it| self.sizes_in(it).enumerate().any(may_be_copy)) {
            lock(&self.moved).insert(original_bytes);
        }
    }

    /// The sizes of the files that go with the job, and those that they may have had as the user's.
    /// The `saved` folders are left out. It blocks.
    fn sizes(&self, saved: &[PathBuf]) -> BTreeSet<u64> {
        let sizes = self
            .scratch
            .iter()
            .filter(|it| !saved.contains(it))
            .flat_map(|it| self.sizes_in(it).take(MAX_SIZED).flatten());
        let mut sizes = BTreeSet::from_iter(sizes);
        sizes.extend(&*lock(&self.moved));
        sizes
    }

    /// The same when the ranks have ended. A rank that has emptied these folders has itself removed its copies.
    pub fn sizes_left(&self) -> BTreeSet<u64> {
        let may_hold_one =
            |(place, size): (usize, Option<u64>)| place == MAX_SIZED || size.is_some();
        let is_used = |folder: &PathBuf| self.sizes_in(folder).enumerate().any(may_hold_one);
        if self.scratch.iter().any(is_used) { self.sizes(&[]) } else { BTreeSet::new() }
    }

    /// For each name in a folder, its size if it is a file with any bytes. A restored one counts too.
    fn sizes_in(&self, folder: &Path) -> impl Iterator<Item = Option<u64>> {
        WalkDir::new(folder).follow_root_links(false).into_iter().map(|entry| {
            let found = entry.ok()?.metadata().ok()?;
            (found.is_file() && found.len() > 0).then_some(found.len())
        })
    }

    /// Each file's name and path. Any link counts, and so does a folder that is unreadable.
    pub fn files(&self) -> impl Iterator<Item = (PathBuf, PathBuf)> {
        self.folders.iter().flat_map(move |(folder, name)| {
            let is_wanted = |entry: &DirEntry| {
                let is_another = self.folders.iter().any(|(other, _)| other == entry.path());
                entry.depth() == 0 || !(is_another || self.is_harmless(entry))
            };
            let entries = WalkDir::new(folder).sort_by_file_name().into_iter();
            entries.filter_entry(is_wanted).filter_map(move |entry| {
                let path = match entry {
                    Ok(entry) if entry.file_type().is_dir() => return None,
                    Ok(entry) => entry.into_path(),
                    Err(error) => error.path().filter(|it| it.exists())?.to_owned(),
                };
                Some((name.join(path.strip_prefix(folder).ok()?), path))
            })
        })
    }

    fn is_harmless(&self, entry: &DirEntry) -> bool {
        // What a rank has put in the place of such a link was meant for the user, whatever its name.
        let is_replaced = |(link, target): (&PathBuf, &PathBuf)| {
            link.symlink_metadata().is_ok() && link.read_link().ok().as_ref() != Some(target)
        };
        if self.links.iter().filter(|(link, _)| link.starts_with(entry.path())).any(is_replaced) {
            return false;
        }
        let is_scratch =
            entry.path().parent() == Some(&self.temporary) && is_hidden(entry.file_name().as_ref());
        let is_cache = entry.path().strip_prefix(&self.home).is_ok_and(is_cache);
        // Python makes its own again whenever they are missing.
        let is_compiled = entry.file_name() == "__pycache__";
        is_scratch || is_cache || is_compiled || self.exempt.contains(entry.path())
    }

    /// What it means to drop this file. Under a dot in the home, nobody can tell a program's
    /// settings from its results, unless they have taken the place of a share.
    fn loss(&self, name: &Path, path: &Path) -> Loss {
        let may_be_setting = path.strip_prefix(&self.home).is_ok_and(is_hidden)
            && !self.links.keys().any(|link| path.starts_with(link));
        if may_be_setting || name.starts_with(TEMPORARY) {
            Loss::Temporary
        } else {
            Loss::Uncollected
        }
    }
}

fn is_hidden(name: &Path) -> bool {
    name.as_os_str().as_encoded_bytes().starts_with(b".")
}

/// A user who works in `/tmp/project/run` does not take `/tmp/project` for scratch.
fn in_temporary(view: &View, directory: &Path) -> Option<(PathBuf, PathBuf)> {
    directory.ancestors().find_map(|name| {
        let folder = view.resolve(name).ok()?;
        (folder.parent() == Some(view.temporary())).then(|| (folder, name.to_owned()))
    })
}

/// A call that finds the sizes by which a file of the user's that goes with the job is known.
/// A checkpoint lists the ranks' `$GRIDSPAN_CHECKPOINT` itself.
pub fn sizer(launcher: &RankLauncher) -> impl FnOnce() -> BTreeSet<u64> + use<> {
    let private = launcher.private.get().cloned();
    let ranks = launcher.spec.ranks.keys();
    let saved = Vec::from_iter(ranks.map(|&rank| launcher.scratch.checkpoint(rank)));
    move || private.map(|it| it.sizes(&saved)).unwrap_or_default()
}

/// The ranks' files here that no checkpoint or result holds.
pub fn unsaved(launcher: &RankLauncher) -> Result<Contents> {
    ensure!(
        launcher.software.get().is_none_or(|it| it.is_intact()),
        "the job's software is damaged on this disk"
    );
    let mut contents = Contents::default();
    let fetched = launcher.fetched.get().map_or(&[][..], Vec::as_slice);
    // A file may go while it is looked at.
    let is_lost = |path: &PathBuf| {
        path.symlink_metadata()
            .is_ok_and(|it| !it.file_type().is_fifo() && !it.file_type().is_socket())
    };
    let made = launcher.private.get().into_iter().flat_map(|private| {
        private.files().map(|(name, path)| (private.loss(&name, &path), name, path))
    });
    let made = made.filter(|(.., path)| is_lost(path) && fetched.iter().all(|it| it.path != *path));
    // An empty file in /tmp or under a dot is a lock or a flag.
    let has_bytes =
        |path: &Path| path.symlink_metadata().is_ok_and(|it| it.is_file() && it.len() > 0);
    let made = made.filter(|(loss, _, path)| loss.is_fatal() || has_bytes(path));
    let rewritten = fetched.iter().filter(|it| it.is_rewritten());
    let rewritten = rewritten.map(|it| (Loss::Uncollected, it.place.clone()));
    // Those that fail the job sort first, and so are never crowded out.
    for lost in made.map(|(loss, name, _)| (loss, name)).chain(rewritten) {
        contents.lose([lost]);
        if contents.lost.len() > MAX_LOST {
            contents.lost.pop_last();
        }
    }
    Ok(contents)
}
