//! Finds what a sandbox must hide in the folders that it is shown. The search has no bound, and a
//! folder that it cannot finish counts as a secret.

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    fs,
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::UNIX_EPOCH,
};

use gridspan_model::export;

use super::secrets::{CREDENTIALS, is_secret, test_for};
use crate::{exports::stamp, hidden::is_private};

/// Nothing could be mounted over a key whose path is near Linux's limit of 4,096 bytes.
const LONGEST_PATH_BYTES: usize = 3072;

/// Each takes one of the 100,000 mounts that Linux allows a sandbox.
const MOST_SECRETS: usize = 10_000;

/// A folder that has changed more lately than this may change again and keep its stamp.
const STAMP_STEP_SECONDS: i64 = 2;

/// A network's file system may fail once for a folder that is being replaced.
const ATTEMPTS: usize = 3;

/// What a search has found, by real paths.
#[derive(Clone, Default, PartialEq)]
pub struct Finds {
    pub secrets: BTreeSet<PathBuf>,
    /// The folders that have a file of rules. Any may be an export that only another host lists.
    pub ruled: BTreeSet<PathBuf>,
}

/// Remembers the folders that it has listed, so that a later search lists only those that have changed.
#[derive(Default)]
pub struct Search(Mutex<HashMap<PathBuf, Arc<Listing>>>);

/// Those of a folder's entries that matter.
#[derive(Default)]
struct Listing {
    /// `None` if a change might not show in it.
    stamp: Option<u64>,
    folders: Vec<PathBuf>,
    /// Other entries that may be secrets, by their names.
    suspects: Vec<PathBuf>,
    has_rules: bool,
    is_secret: bool,
}

/// A secret that this folder holds or lies in.
pub fn find_secret(folder: &Path) -> Option<PathBuf> {
    Search::default().run(folder, &[]).secrets.pop_first()
}

impl Search {
    /// Searches all of `top` but the real paths in `skipped`.
    pub fn run(&self, top: &Path, skipped: &[PathBuf]) -> Finds {
        let mut finds = Finds::default();
        let mut pending = VecDeque::from_iter(top.canonicalize());
        while let Some(folder) = pending.pop_front() {
            if skipped.contains(&folder) {
                continue;
            }
            let listing = self.listing(&folder);
            finds.secrets.extend(listing.suspects.iter().filter(|path| is_secret(path)).cloned());
            finds.secrets.extend(listing.is_secret.then(|| folder.clone()));
            finds.ruled.extend(listing.has_rules.then_some(folder));
            pending.extend(listing.folders.iter().cloned());
        }
        while finds.secrets.len() > MOST_SECRETS {
            cover_a_crowd(&mut finds.secrets);
        }
        finds
    }

    fn listing(&self, folder: &Path) -> Arc<Listing> {
        let earlier = self.0.lock().unwrap().get(folder).cloned().unwrap_or_default();
        let is_unchanged = |then| folder.symlink_metadata().is_ok_and(|now| stamp(&now) == then);
        if earlier.stamp.is_some_and(is_unchanged) {
            return earlier;
        }
        let listing =
            (0..ATTEMPTS).find_map(|_| list(folder).or_else(|error| unlisted(folder, error)).ok());
        let listing =
            Arc::new(listing.unwrap_or(Listing { is_secret: true, ..Listing::default() }));
        let mut known = self.0.lock().unwrap();
        let has_gone = |inner: &&PathBuf| listing.folders.binary_search(inner).is_err();
        let mut gone = Vec::from_iter(earlier.folders.iter().filter(has_gone).cloned());
        while let Some(inner) = gone.pop() {
            gone.extend(known.remove(&inner).iter().flat_map(|listing| listing.folders.clone()));
        }
        known.insert(folder.into(), listing.clone());
        listing
    }
}

fn list(folder: &Path) -> io::Result<Listing> {
    let about = folder.symlink_metadata()?;
    let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64;
    let mut listing = Listing {
        stamp: ((now - about.ctime()).abs() > STAMP_STEP_SECONDS).then(|| stamp(&about)),
        is_secret: is_secret(folder)
            || is_private(folder)
            || folder.as_os_str().len() > LONGEST_PATH_BYTES,
        ..Listing::default()
    };
    if listing.is_secret || !about.is_dir() {
        return Ok(listing);
    }
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let name = entry.file_name();
        listing.has_rules |= name == export::FILE_NAME;
        // One whose kind cannot be told is judged when its own turn comes.
        if !entry.file_type().is_ok_and(|kind| !kind.is_dir()) {
            listing.folders.push(entry.path());
        } else if test_for(&name).is_some() {
            listing.suspects.push(entry.path());
        }
    }
    listing.folders.sort();
    Ok(listing)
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
