//! A site's cache of other sites' chunks and of jobs' files.
//!
//! It lies on the disks of any of the site's gateways and nodes.
//!
//! Nothing in it is trusted. Before each use, the site that exports a chunk says what its digest is
//! now ([`Version::is_confirmed_by_stamp`]), and the cached bytes are checked against that digest as they are
//! read. So a stale chunk is never computed, and the cache needs neither consensus nor syncs.

mod staging;

use std::{collections::BTreeSet, path::PathBuf, sync::Arc};

use gridspan_model::{
    Chunk, ChunkSet, Digest, Site, User,
    export::Access,
    job::{Blob, ChunkLocation, SiteFile, Survey},
    planted::Bug,
};
use serde::{Deserialize, Serialize};

pub use self::staging::{Assignment, Offer, Outcome, Staged, Staging};

/// Asking whether a smaller chunk has changed would cost about as much as fetching it.
pub const LEAST_BYTES: u64 = 4096;

/// A machine with cache disks.
pub type Host = crate::get::Machine;

/// Names a cached file: a hash of its site, path and header length, or an uploaded file's digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileKey(pub [u8; 24]);

/// Names a cache entry by where its bytes came from. It only finds the entry: the digest tells
/// whether the bytes are still right.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    pub file: FileKey,
    pub start: u64,
    pub end: u64,
}

/// The bytes that a key stood for when they were cached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub digest: Digest,
    /// The file's stamp, if its export was immutable.
    pub stamp: Option<u64>,
}

/// An exported folder or one within it, under its real name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Export {
    pub site: Site,
    pub folder: PathBuf,
}

/// An export's rules on caching, which its site tells a site that reads from it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    pub export: Export,
    pub may_keep: bool,
    pub is_immutable: bool,
}

/// One cached chunk or file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub version: Version,
    pub bytes: u64,
    /// `None` for a file that was uploaded.
    pub export: Option<Arc<Export>>,
    /// Its number in its dataset.
    pub chunk: Chunk,
}

/// A chunk of a cached survey, for comparison with a new survey that may be a copy of that one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CachedChunk {
    pub chunk: Chunk,
    pub key: Key,
    pub digest: Digest,
}

/// Names a [`Dataset`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DatasetId(pub u64);

/// Entries that are used together, and so are evicted together: a survey, or one of a job's files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dataset {
    pub id: DatasetId,
    pub kind: Kind,
    /// How many chunks and bytes it has when whole.
    pub size: (u64, u64),
    /// Shown to users.
    pub name: String,
    /// Whose job used it last.
    pub user: User,
}

/// What a [`Dataset`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    Survey,
    File,
    /// The outputs of an intermediate job or a stage. They are synced, and are never evicted.
    Kept,
}

/// Where something that is being fetched is to be kept.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Placement {
    pub host: Host,
    pub dataset: Arc<Dataset>,
    /// Its number in the dataset.
    pub chunk: Chunk,
    /// The datasets of the site's running jobs, none of which is evicted to make room.
    pub in_use: Vec<DatasetId>,
}

/// The space that is left in a host's cache.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Room {
    pub free_bytes: u64,
    /// Held by datasets that are not in use.
    pub evictable_bytes: u64,
}

/// The chunks of a survey that a site should have cached, and fetches while no job runs.
#[derive(Clone, Debug, PartialEq)]
pub struct Warming {
    pub survey: Survey,
    pub access: Access,
    pub chunks: ChunkSet,
}

/// A selection of cache entries to clear.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Filter {
    /// All but kept outputs, of which there may be no other copy.
    All,
    /// Those that this user's jobs used last, but for kept outputs.
    User(User),
    /// Those that came from under this folder.
    Export(Export),
    Dataset(DatasetId),
    /// Those that came from just these.
    Folders(BTreeSet<Export>),
}

/// What one site's cache holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteUsage {
    pub disks: Vec<DiskUsage>,
    /// Gateways, and nodes in touch with one, that did not answer.
    pub silent_hosts: u64,
}

/// What one disk holds, for `gridspan cache`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DiskUsage {
    pub host: String,
    pub folder: PathBuf,
    pub quota_bytes: u64,
    pub used_bytes: u64,
    pub datasets: Vec<DatasetUsage>,
    /// Where its entries came from.
    pub exports: BTreeSet<Export>,
}

/// What one disk holds of a dataset.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DatasetUsage {
    pub dataset: Dataset,
    pub entries: u64,
    pub bytes: u64,
}

/// What one host of a site asks of another's cache.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered with a [`Room`], and then with `Vec<(Key, Version)>` until one is empty: the entries
    /// of these files, or of all.
    List { files: Option<Vec<FileKey>>, in_use: Vec<DatasetId> },
    /// Answered with the versions of the cached files of this length, and their keys.
    Files { bytes: u64 },
    /// A job is about to use these entries, so they now belong to its dataset, under these numbers.
    /// Answered with `()`.
    Use(Dataset, Vec<(Key, Chunk)>),
    /// Answered with the latest other surveys of this one's size, each with a few [`CachedChunk`]s.
    Similar(Dataset),
    /// Answered with `Vec<CachedChunk>` until one is empty: all the entries of these surveys.
    Members(Vec<DatasetId>),
    /// The bytes to be put have been found to equal this entry's, which they replace. Answered with `()`.
    Rename(CachedChunk, NewEntry),
    /// Another host of the site has these entries too. Answered with `()`.
    Remove(Vec<Key>),
    /// Answered, after heartbeats, with the entry's version if its bytes have just been found sound,
    /// or with why the host cannot tell.
    Check(Key),
    /// Answered with a `Vec<DiskUsage>`, after clearing if there is a filter.
    Usage { clear: Option<Filter> },
    /// Answered with `Vec<Blob>` until one is empty: what is kept of one job, even if it is in doubt.
    Outputs(FileKey),
}

/// Describes bytes that are to be cached. The host that takes them works out their digest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewEntry {
    pub key: Key,
    pub bytes: u64,
    pub stamp: Option<u64>,
    pub export: Option<Arc<Export>>,
    pub placement: Placement,
}

/// Rises whenever a chunk's seismic headers are corrected in another way, so that no cache gives
/// out those that an earlier release made.
const HEADERS_REVISION: u8 = 1;

impl Key {
    pub fn of(read: &ChunkLocation) -> Self {
        let ChunkLocation { file, header_bytes, range } = read;
        let mut hash = blake3::Hasher::new();
        hash.update(&header_bytes.to_le_bytes()).update(file.site.0.as_str().as_bytes());
        hash.update(&[0]).update(file.path.as_os_str().as_encoded_bytes());
        if *header_bytes > 0 {
            hash.update(&[0, HEADERS_REVISION]);
        }
        let file = FileKey(hash.finalize().as_bytes().as_chunks().0[0]);
        Self { file, start: range.start, end: range.end }
    }

    /// A whole file with its stamp, so that the cache may keep several versions of one model.
    pub fn of_file(file: &SiteFile) -> Self {
        let key =
            Self::of(&ChunkLocation { file: file.clone(), header_bytes: 0, range: 0..file.bytes });
        let hash =
            blake3::Hasher::new().update(&key.file.0).update(&file.stamp.to_le_bytes()).finalize();
        Self { file: FileKey(hash.as_bytes().as_chunks().0[0]), ..key }
    }

    pub fn of_blob(blob: Blob) -> Self {
        Self { file: FileKey(blob.digest.0.as_chunks().0[0]), start: 0, end: blob.bytes }
    }
}

impl FileKey {
    pub fn keys(self) -> std::ops::RangeInclusive<Key> {
        Key { file: self, start: 0, end: 0 }..=Key { file: self, start: u64::MAX, end: u64::MAX }
    }
}

impl Version {
    /// For asking a site for a digest without telling it that of somebody else's chunk.
    pub const UNKNOWN: Self = Self { digest: Digest([0; 32]), stamp: None };

    fn stamp_to_keep(stamp: u64, is_immutable: bool) -> Option<u64> {
        (is_immutable || Bug::StaleCache.is_planted()).then_some(stamp)
    }

    /// Whether the site that exports the file may confirm this version without hashing it again.
    /// A stamp misses writes through an open mapping, so it counts only in an immutable export.
    pub fn is_confirmed_by_stamp(self, stamp: u64, is_immutable: bool) -> bool {
        self.stamp.is_some() && self.stamp == Self::stamp_to_keep(stamp, is_immutable)
    }
}

impl DatasetId {
    pub fn of(digest: Digest) -> Self {
        Self(u64::from_le_bytes(digest.0.as_chunks().0[0]))
    }

    pub fn of_file(key: Key) -> Self {
        Self(u64::from_le_bytes(key.file.0.as_chunks().0[0]))
    }
}

impl NewEntry {
    /// The entry for its bytes, which have this digest.
    pub fn entry(&self, digest: Digest) -> Change {
        let Self { key, bytes, stamp, ref export, ref placement } = *self;
        let version = Version { digest, stamp };
        let entry = Entry { version, bytes, export: export.clone(), chunk: placement.chunk };
        Change::Add(key, entry, (*placement.dataset).clone())
    }

    /// `None` if the export's owner allows no copies, or the bytes are too few to be worth one.
    pub fn of(read: &ChunkLocation, terms: Terms, placement: Placement) -> Option<Self> {
        let bytes = read.bytes();
        (terms.may_keep && bytes >= LEAST_BYTES).then(|| Self {
            key: Key::of(read),
            bytes,
            stamp: Version::stamp_to_keep(read.file.stamp, terms.is_immutable),
            export: Some(Arc::new(terms.export)),
            placement,
        })
    }
}

impl std::iter::Sum for Room {
    fn sum<I: Iterator<Item = Self>>(rooms: I) -> Self {
        rooms.fold(Self::default(), |sum, room| Self {
            free_bytes: sum.free_bytes.saturating_add(room.free_bytes),
            evictable_bytes: sum.evictable_bytes.saturating_add(room.evictable_bytes),
        })
    }
}

/// What an entry takes of a quota: whole blocks of a file system.
pub fn charge(bytes: u64) -> u64 {
    bytes.div_ceil(LEAST_BYTES).saturating_mul(LEAST_BYTES)
}

/// One record of a cache index's log. Replayed in order, the records rebuild the index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    Add(Key, Entry, Dataset),
    Use(Dataset, Vec<(Key, Chunk)>),
    Remove(Key),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chunk_with_headers_has_another_key_than_earlier_releases_gave_it() {
        let file =
            SiteFile { site: "a".parse().unwrap(), path: "/s".into(), bytes: 9000, stamp: 0 };
        for header_bytes in [0u64, 3600] {
            let earlier = blake3::hash(&[&header_bytes.to_le_bytes()[..], b"a\0/s"].concat());
            let key =
                Key::of(&ChunkLocation { file: file.clone(), header_bytes, range: 3600..9000 });
            assert_eq!(earlier.as_bytes().starts_with(&key.file.0), header_bytes == 0);
        }
    }
}
