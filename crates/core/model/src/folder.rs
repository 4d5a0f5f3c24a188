//! The folder that an MPI job's ranks share: the user's files under it, and the job's changes to it.

use std::{
    ffi::OsStr,
    fmt,
    ops::Deref,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use crate::{Blob, Digest, Site};

/// The submitter's files that a job's ranks see, besides its working directory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SharedFolder {
    /// Ranks may read these, at the same paths. Only the working directory can be written.
    pub exports: Vec<PathBuf>,
    /// Where the job was submitted.
    pub site: Site,
    /// The working directory's, by which a host tells it from another of the same path.
    pub inode: u64,
    /// The user's own programs and libraries. Ranks may read these folders too.
    #[serde(default)]
    pub software: Vec<PathBuf>,
    /// What `--share` adds. Ranks may write these, like the working directory.
    #[serde(default)]
    pub shares: Vec<Share>,
    /// The user's home. A rank's own has links to whatever is shared from there.
    #[serde(default)]
    pub home: Option<PathBuf>,
    /// With `--no-shared-folder` each rank gets a copy of the working directory, without these
    /// files. They are where `mpirun`'s own output goes.
    #[serde(default)]
    pub copied_without: Option<Vec<PathBuf>>,
}

/// A file or a folder besides the working directory that ranks share.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    pub path: PathBuf,
    pub is_file: bool,
}

impl Share {
    /// Only a folder can be mounted. That of a shared file shows nothing else.
    pub fn folder(&self) -> &Path {
        self.path.parent().filter(|_| self.is_file).unwrap_or(&self.path)
    }
}

impl SharedFolder {
    /// The folders that ranks see besides the working directory.
    pub fn others(&self) -> Vec<PathBuf> {
        let shares = self.shares.iter().map(|share| share.folder().into());
        self.exports.iter().chain(&self.software).cloned().chain(shares).collect()
    }

    pub fn shared_paths(&self) -> Vec<PathBuf> {
        self.shares.iter().map(|share| share.path.clone()).collect()
    }

    pub fn is_copied(&self) -> bool {
        self.copied_without.is_some()
    }
}

/// A path or a file's name, which need not be UTF-8.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RawPath(#[serde(with = "serde_bytes")] Vec<u8>);

/// Python keeps bytecode here, and uses it only while its source is unchanged.
pub const BYTECODE_FOLDER: &str = "__pycache__";

/// A file's time of writing, in nanoseconds since the Unix epoch.
pub type Modified = i64;

/// One of the user's files, folders or links, as the job first found it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Original {
    pub kind: Kind,
    /// The permission bits.
    pub mode: u32,
    pub bytes: u64,
    pub modified: Modified,
    /// Differs whenever a file's contents may.
    pub stamp: u64,
    /// A file that has other names too. A job would see each as a file of its own.
    pub is_linked: bool,
}

/// What a name stands for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    File,
    Directory,
    /// A symbolic link, with its target.
    Link(RawPath),
}

/// The blobs that hold a job's changes, in a checkpoint or in its result.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SavedChanges {
    /// An encoded [`ChangeSet`]. An earlier build's checkpoint has none if it rests on the user's files.
    pub manifest: Option<Blob>,
    /// In a checkpoint, the folder from which ranks restart. A result has it only in place of a manifest.
    pub tree: Option<Blob>,
    /// The blobs that those name. Each holds parts of many files.
    pub packs: std::collections::BTreeSet<Blob>,
}

/// What a job has done to the working directory. It needs none of the user's files.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChangeSet {
    /// Each path once, a folder before what is or was in it. A removed folder's entries are listed.
    pub changes: Vec<Change>,
    /// The user's files that ranks have read, by their whole paths.
    #[serde(default)]
    pub inputs: Vec<(RawPath, Original)>,
    /// Those that they have looked for in vain.
    #[serde(default)]
    pub missed: Vec<RawPath>,
    #[serde(default)]
    pub browsed: Vec<Browsed>,
    /// All that they have found by name, and not read. `None` for a job of an earlier release.
    #[serde(default)]
    pub seen: Option<Vec<(RawPath, Original)>>,
    #[serde(default)]
    pub consulted: Vec<Consulted>,
}

/// The files that one site's ranks wrote to, when a cancelled job could not be saved as a whole. It
/// tells of no removal or move, so its delivery takes nothing from the user.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SiteFiles {
    /// By their paths, as in a [`Change`].
    pub whole: Vec<(RawPath, Entry)>,
    /// Those that have holes in place of the bytes of other sites' ranks, or of the user's.
    pub partial: Vec<(RawPath, Entry)>,
}

/// What a rank has found at a site, for a job that it submits.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Consulted {
    pub site: crate::Site,
    pub pattern: RawPath,
    /// Of the paths, lengths and stamps of the files that matched.
    pub digest: crate::Digest,
}

/// One of the user's folders that ranks have listed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Browsed {
    pub path: RawPath,
    /// What it held before the job changed it.
    pub names: std::collections::BTreeSet<RawPath>,
}

/// One path that differs from what the job found.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    /// Relative to the working directory, or absolute for what `--share` has added.
    pub path: RawPath,
    /// `None` if there was nothing.
    pub was: Option<Original>,
    /// `None` if it was removed.
    pub now: Option<Entry>,
    /// The user's file or folder that is now here, if the job did not make a new one.
    #[serde(default)]
    pub origin: Option<Origin>,
    /// Of the file that `was` here, by which a copy of it is known in another folder. It is made
    /// from the digests of the file's blocks. Large files have none.
    #[serde(default)]
    pub digest: Option<Digest>,
    /// The mode is from a `chmod`, and not just what the `umask` has left.
    #[serde(default)]
    pub is_mode_chosen: bool,
    /// For a [`Content::Patch`] of a file that has stayed at its path.
    #[serde(default)]
    pub rest: Option<Rest>,
}

/// What makes a whole file of a patch, where the user's original is at hand.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rest {
    pub original: Original,
    /// The length of the whole.
    pub bytes: u64,
    /// Where it has the original's bytes. What neither these nor the patch cover is a hole.
    pub kept: Vec<std::ops::Range<u64>>,
}

/// What an [`Entry`] began as. It has a group and other names, which the job does not see.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    /// As in a [`Change`].
    pub path: RawPath,
    pub original: Original,
    /// The job has only moved or linked it, and not written to it.
    pub is_intact: bool,
}

/// What a job has left at one path.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub mode: u32,
    pub modified: Modified,
    pub content: Content,
}

/// The contents of an [`Entry`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Content {
    /// The original file or folder. Only its mode or its time has changed.
    Unchanged,
    Directory,
    Link(RawPath),
    /// The extents ascend, and what lies between them is a hole.
    File {
        bytes: u64,
        extents: Vec<Extent>,
    },
    /// The same file as at this path, which is earlier in the change set.
    HardLink(RawPath),
    /// Only what the job wrote to a file, whose other bytes changed before they could be saved. It
    /// begins at the file's offset `start`, and is delivered beside the file.
    Patch {
        start: u64,
        bytes: u64,
        extents: Vec<Extent>,
    },
}

/// A stretch of a file, and where in which pack its bytes are.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub bytes: u64,
    pub pack: Blob,
    pub pack_offset: u64,
}

impl SavedChanges {
    /// The blob that says what has changed.
    pub fn list(&self) -> Option<Blob> {
        self.manifest.or(self.tree)
    }

    pub fn blobs(&self) -> impl Iterator<Item = Blob> {
        self.manifest.iter().chain(&self.tree).chain(&self.packs).copied()
    }

    pub fn extend(&mut self, other: Self) {
        self.manifest = self.manifest.or(other.manifest);
        self.tree = self.tree.or(other.tree);
        self.packs.extend(other.packs);
    }
}

impl Change {
    pub fn new(path: RawPath, was: Option<Original>, now: Option<Entry>) -> Self {
        Self { path, was, now, origin: None, digest: None, is_mode_chosen: false, rest: None }
    }
}

impl RawPath {
    pub fn new(path: impl AsRef<OsStr>) -> Self {
        Self(path.as_ref().as_bytes().to_vec())
    }
}

impl Deref for RawPath {
    type Target = Path;

    fn deref(&self) -> &Path {
        Path::new(OsStr::from_bytes(&self.0))
    }
}

impl fmt::Debug for RawPath {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.deref().fmt(f)
    }
}
