//! The folders that a job's files lie in, kept in bounded room so that their rules can be asked for again.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    time::Duration,
};

use serde::{Deserialize, Serialize};

/// Beyond so many folders of a site, the deepest are kept only as digests in those above them.
const MOST_FOLDERS: usize = 1024;

/// They take about as much room in a job's description as the folders that are named.
const MOST_DIGESTS: usize = 10_000;

/// A folder that a listing has found files in. For a job of release 0.5, a file as the user named it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ListedFolder {
    pub path: PathBuf,
    /// These tell it from another disk's folder of that path, and from a bare mount point.
    pub inode: Option<u64>,
    pub born: Option<Duration>,
    pub inner: Inner,
}

/// The listed folders that lie below another, and that there was no room to name.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Inner {
    /// Of each one's path, and of its inode and time of birth.
    digests: BTreeSet<(u32, u32)>,
    /// There was no room even for their digests, so any folder within `depth` may be one.
    is_open: bool,
    /// How many steps down the deepest lies.
    depth: usize,
}

impl ListedFolder {
    /// As far as both are known.
    pub fn is_same_as(&self, other: &Self) -> bool {
        self.path == other.path
            && self.inode.is_none_or(|inode| other.inode == Some(inode))
            && self.born.zip(other.born).is_none_or(|(own, others)| own == others)
    }

    fn digests(&self) -> (u32, u32) {
        (path_digest(&self.path), digest(&crate::codec::encode(&(self.inode, self.born))))
    }

    /// The folder above it, which remembers it.
    fn into_parent(self) -> Self {
        let (digests, mut inner) = (self.digests(), self.inner);
        inner.digests.insert(digests);
        inner.depth += 1;
        Self { inner, ..self.path.parent().unwrap_or(Path::new("")).to_owned().into() }
    }
}

impl From<PathBuf> for ListedFolder {
    fn from(path: PathBuf) -> Self {
        Self { path, inode: None, born: None, inner: Inner::default() }
    }
}

impl Inner {
    /// How many are known for certain.
    pub fn count(&self) -> usize {
        self.digests.len()
    }

    pub fn depth(&self) -> usize {
        self.depth
    }

    /// Whether the path may be that of one of them.
    pub fn may_have(&self, path: &Path) -> bool {
        let digest = path_digest(path);
        self.is_open || self.digests.range((digest, 0)..=(digest, u32::MAX)).next().is_some()
    }

    pub fn has(&self, folder: &ListedFolder) -> bool {
        self.digests.contains(&folder.digests())
    }

    fn include(&mut self, other: &Self) {
        self.digests.extend(&other.digests);
        self.is_open |= other.is_open;
        self.depth = self.depth.max(other.depth);
    }
}

fn path_digest(path: &Path) -> u32 {
    digest(path.as_os_str().as_encoded_bytes())
}

fn digest(bytes: &[u8]) -> u32 {
    u32::from_le_bytes(blake3::hash(bytes).as_bytes().as_chunks().0[0])
}

/// Stands for all of these folders, and takes bounded room.
pub(crate) fn bounded(folders: impl IntoIterator<Item = ListedFolder>) -> BTreeSet<ListedFolder> {
    let mut folders = merged(folders);
    while folders.len() > MOST_FOLDERS {
        let depth = |folder: &ListedFolder| folder.path.iter().count();
        let deepest = folders.iter().map(depth).max();
        let shorten = |folder: ListedFolder| match Some(depth(&folder)) == deepest {
            true => folder.into_parent(),
            false => folder,
        };
        folders = merged(folders.into_iter().map(shorten));
    }
    folders.sort_by_key(|folder| folder.inner.count());
    let mut total = 0;
    for Inner { digests, is_open, .. } in folders.iter_mut().map(|folder| &mut folder.inner) {
        total += digests.len();
        if total > MOST_DIGESTS {
            digests.clear();
            *is_open = true;
        }
    }
    folders.into_iter().collect()
}

/// Has each folder once. One whose inode is not known is taken for any other of its path.
fn merged(folders: impl IntoIterator<Item = ListedFolder>) -> Vec<ListedFolder> {
    let mut by_identity = BTreeMap::<_, ListedFolder>::new();
    for folder in folders {
        let known = by_identity.entry((folder.path.clone(), folder.inode, folder.born));
        known.and_modify(|known| known.inner.include(&folder.inner)).or_insert(folder);
    }
    let mut all = Vec::from_iter(by_identity.into_values().rev());
    all.dedup_by(|named, known| {
        let is_same = named.inode.is_none() && named.path == known.path;
        if is_same {
            known.inner.include(&named.inner);
        }
        is_same
    });
    all
}
