//! Finds what a sandbox must hide in the folders that it is shown. The search has no bound, and a
//! folder that it cannot finish counts as a secret.
//!
//! A search is never out of date. It lists again each folder that Linux has reported as changed, and
//! compares the stamp of each that is not watched.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    fs,
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::UNIX_EPOCH,
};

use gridspan_model::export;

use super::{
    secrets::{CREDENTIALS, is_secret, test_for},
    watcher::{Change, Exhausted, Watch, Watcher},
};
use crate::{
    exports::stamp,
    hidden::{MARKER, is_private},
};

/// Nothing could be mounted over a key whose path is near Linux's limit of 4,096 bytes.
const LONGEST_PATH_BYTES: usize = 3072;

/// Each takes one of the 100,000 mounts that Linux allows a sandbox.
const MOST_SECRETS: usize = 10_000;

/// A folder that has changed more lately than this may change again and keep its stamp.
const STAMP_STEP_SECONDS: i64 = 2;

/// A network's file system may fail once for a folder that is being replaced.
const ATTEMPTS: usize = 3;

/// So many stamps take under a millisecond, which is not worth one of the account's few watchers.
const FEW_FOLDERS: usize = 256;

/// A folder's real path, which is kept once. A node forks for each sandbox, and that takes longer the
/// more memory it has.
type Folder = Arc<Path>;

/// What a search has found, by real paths.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Finds {
    pub secrets: BTreeSet<PathBuf>,
    /// The folders that have a file of rules. Any may be an export that only another host lists.
    pub ruled: BTreeSet<PathBuf>,
}

/// Remembers the folders that it has listed, so that a later search lists only those that have changed.
#[derive(Default)]
pub struct Search {
    trees: HashMap<PathBuf, Tree>,
    looks: u64,
}

/// What is known of all that lies below one top.
#[derive(Default)]
struct Tree {
    /// The top's real path, and the real paths that are left out.
    scope: (PathBuf, Vec<PathBuf>),
    /// Its device and inode.
    top_identity: Option<(u64, u64)>,
    listings: HashMap<Folder, Listing>,
    /// The folders whose listings may add to the finds.
    notable: HashSet<Folder>,
    unwatched: HashSet<Folder>,
    watcher: Option<Watcher>,
    /// Whether it should get a watcher once it is large.
    wants_watcher: bool,
    looks: u64,
}

/// Those of a folder's entries that matter.
#[derive(Default)]
struct Listing {
    /// `None` if a change might not show in it.
    stamp: Option<u64>,
    watch: Option<Watch>,
    /// One that met an error is tried again at each search, though no change may be reported.
    is_whole: bool,
    folders: Box<[Folder]>,
    /// Other entries that may be secrets, by their names.
    suspects: Box<[PathBuf]>,
    has_rules: bool,
    is_secret: bool,
}

/// A secret that this folder holds or lies in.
pub fn find_secret(folder: &Path) -> Option<PathBuf> {
    let scope = (folder.canonicalize().ok()?, Vec::new());
    Tree { scope, ..Tree::default() }.search().secrets.pop_first()
}

impl Search {
    /// Searches all of `top` but the real paths in `skipped`.
    pub fn run(&mut self, top: &Path, skipped: &[PathBuf]) -> Finds {
        let earlier = self.trees.remove(top);
        let Ok(real) = top.canonicalize() else { return Finds::default() };
        let within = skipped.iter().filter(|path| path.starts_with(&real)).cloned().collect();
        let scope = (real, within);
        let earlier = earlier.filter(|tree| tree.scope == scope);
        let mut tree = earlier.unwrap_or(Tree { scope, wants_watcher: true, ..Tree::default() });
        let finds = tree.search();
        self.looks += std::mem::take(&mut tree.looks);
        self.trees.insert(top.into(), tree);
        finds
    }

    /// How often it has listed a folder, or compared its stamp.
    pub fn looks(&self) -> u64 {
        self.looks
    }

    /// How many folders every search must look at, since Linux does not report their changes.
    pub fn unwatched(&self) -> usize {
        self.trees.values().map(|tree| tree.unwatched.len()).sum()
    }
}

impl Tree {
    fn search(&mut self) -> Finds {
        let mut pending = self.changed_folders();
        // A folder comes before those in it, which may have gone with it.
        while let Some(folder) = pending.pop_first() {
            if self.is_to_be_searched(&folder) {
                pending.extend(self.list_again(folder));
            }
            if self.wants_watcher && self.listings.len() > FEW_FOLDERS {
                self.wants_watcher = false;
                self.watcher = Watcher::new().ok();
                pending.extend(self.listings.keys().cloned());
            }
        }
        let mut finds = Finds::default();
        for folder in &self.notable {
            let listing = &self.listings[folder];
            finds.secrets.extend(listing.suspects.iter().filter(|path| is_secret(path)).cloned());
            finds.secrets.extend(listing.is_secret.then(|| folder.to_path_buf()));
            finds.ruled.extend(listing.has_rules.then(|| folder.to_path_buf()));
        }
        while finds.secrets.len() > MOST_SECRETS {
            cover_a_crowd(&mut finds.secrets);
        }
        finds
    }

    fn is_to_be_searched(&self, folder: &Folder) -> bool {
        let (top, skipped) = &self.scope;
        let around = folder.parent().and_then(|parent| self.listings.get(parent));
        let is_listed = around.is_some_and(|around| around.folders.binary_search(folder).is_ok());
        (**folder == **top || is_listed) && !skipped.iter().any(|path| **path == **folder)
    }

    fn changed_folders(&mut self) -> BTreeSet<Folder> {
        let top = Folder::from(&*self.scope.0);
        let mut changed = BTreeSet::new();
        let mut replaced = BTreeSet::new();
        for change in self.watcher.iter_mut().flat_map(Watcher::take_changes) {
            match change {
                Change::File(folder, name) => {
                    if test_for(&name).is_some() || *name == *export::FILE_NAME || *name == *MARKER
                    {
                        changed.insert(folder);
                    }
                }
                Change::Folder(folder) => {
                    changed.extend(folder.parent().map(Folder::from));
                    changed.insert(folder.clone());
                    replaced.insert(folder);
                }
                Change::Unknown => _ = replaced.insert(top.clone()),
            }
        }
        // No watch reports that a folder above the top has been replaced.
        let identity = top.symlink_metadata().ok().map(|about| (about.dev(), about.ino()));
        if std::mem::replace(&mut self.top_identity, identity) != identity {
            changed.insert(top.clone());
            replaced.insert(top.clone());
        }
        let doubted = self.folders_within(replaced);
        let watched = doubted.iter().filter(|folder| !self.unwatched.contains(*folder));
        for folder in self.unwatched.iter().chain(watched) {
            self.looks += 1;
            let is_same = |then| folder.symlink_metadata().is_ok_and(|now| stamp(&now) == then);
            if !self.listings[folder].stamp.is_some_and(is_same) {
                changed.insert(folder.clone());
            }
        }
        changed
    }

    /// The known folders that are among these, or lie below one.
    fn folders_within(&self, outer: impl IntoIterator<Item = Folder>) -> HashSet<Folder> {
        let mut found = HashSet::new();
        let mut pending = Vec::from_iter(outer);
        while let Some(folder) = pending.pop() {
            if let Some(listing) = self.listings.get(&folder)
                && found.insert(folder)
            {
                pending.extend(listing.folders.iter().cloned());
            }
        }
        found
    }

    /// Returns the folders in it that are new.
    fn list_again(&mut self, folder: Folder) -> Vec<Folder> {
        self.looks += 1;
        // The watch comes first, so that no change falls between it and the listing.
        let watch = self.watch(&folder);
        let listing = (0..ATTEMPTS)
            .find_map(|_| list(&folder).or_else(|error| unlisted(&folder, error)).ok());
        let listing = listing.unwrap_or(Listing { is_secret: true, ..Listing::default() });
        let earlier = self.forget(&folder).folders.into_iter();
        let gone = earlier.filter(|inner| listing.folders.binary_search(inner).is_err());
        for inner in self.folders_within(gone) {
            self.forget(&inner);
        }
        let new = listing.folders.iter().filter(|inner| !self.listings.contains_key(*inner));
        let new = new.cloned().collect();
        if listing.is_secret || listing.has_rules || !listing.suspects.is_empty() {
            self.notable.insert(folder.clone());
        }
        if watch.is_none() || !listing.is_whole {
            self.unwatched.insert(folder.clone());
        }
        self.listings.insert(folder, Listing { watch, ..listing });
        new
    }

    fn watch(&mut self, folder: &Folder) -> Option<Watch> {
        self.watcher.as_mut()?.watch(folder).unwrap_or_else(|Exhausted| {
            // All are given back, since the account's other programs would get none.
            self.watcher = None;
            self.unwatched.extend(self.listings.keys().cloned());
            None
        })
    }

    fn forget(&mut self, folder: &Path) -> Listing {
        let listing = self.listings.remove(folder).unwrap_or_default();
        self.notable.remove(folder);
        self.unwatched.remove(folder);
        if let Some((watcher, watch)) = self.watcher.as_mut().zip(listing.watch) {
            watcher.release(watch, folder);
        }
        listing
    }
}

fn list(folder: &Path) -> io::Result<Listing> {
    let about = folder.symlink_metadata()?;
    let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64;
    let mut listing = Listing {
        stamp: ((now - about.ctime()).abs() > STAMP_STEP_SECONDS).then(|| stamp(&about)),
        is_whole: true,
        is_secret: is_secret(folder)
            || is_private(folder)
            || folder.as_os_str().len() > LONGEST_PATH_BYTES,
        ..Listing::default()
    };
    if listing.is_secret || !about.is_dir() {
        return Ok(listing);
    }
    let mut folders = Vec::<Folder>::new();
    let mut suspects = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let name = entry.file_name();
        listing.has_rules |= name == export::FILE_NAME;
        // One whose kind cannot be told is judged when its own turn comes.
        if !entry.file_type().is_ok_and(|kind| !kind.is_dir()) {
            folders.push(entry.path().into());
        } else if test_for(&name).is_some() {
            suspects.push(entry.path());
        }
    }
    folders.sort();
    Ok(Listing { folders: folders.into(), suspects: suspects.into(), ..listing })
}

/// Programs can still try the usual names in a folder that may be entered and not listed.
fn unlisted(folder: &Path, error: io::Error) -> io::Result<Listing> {
    let is_there = |path: &PathBuf| path.symlink_metadata().is_ok();
    match error.kind() {
        ErrorKind::NotFound | ErrorKind::NotADirectory => Ok(Listing::default()),
        ErrorKind::PermissionDenied => Ok(Listing {
            suspects: CREDENTIALS.iter().map(|name| folder.join(name)).filter(is_there).collect(),
            has_rules: is_there(&folder.join(export::FILE_NAME)),
            ..Listing::default()
        }),
        _ => Err(error),
    }
}

/// Puts the deepest folder that holds very many of the secrets in their place.
fn cover_a_crowd(secrets: &mut BTreeSet<PathBuf>) {
    let pairs = secrets.iter().zip(secrets.iter().skip(MOST_SECRETS / 2));
    let around =
        pairs.filter_map(|(first, last)| first.ancestors().find(|above| last.starts_with(above)));
    let folder = around.max_by_key(|folder| folder.components().count());
    let folder = folder.expect("all lie below the top").to_owned();
    secrets.retain(|secret| !secret.starts_with(&folder));
    secrets.insert(folder);
}
