//! Blobs that are so small that they travel with requests, and in the log's entries.

use std::collections::BTreeMap;

use bytes::Bytes;
use gridspan_model::{Digest, job::Blob};
use serde::{Deserialize, Serialize};

/// The most that one job's files, or its result, may add to the log. An entry of this size still
/// goes by the control path.
pub const MOST_CARRIED_BYTES: u64 = 32 << 10;

/// Some blobs with their bytes. Only the bytes are sent, so nobody can claim another digest for them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<Bytes>", into = "Vec<Bytes>")]
pub struct Carried(BTreeMap<Blob, Bytes>);

impl Carried {
    pub fn insert(&mut self, bytes: Bytes) -> Blob {
        let blob = Blob { digest: Digest(blake3::hash(&bytes).into()), bytes: bytes.len() as u64 };
        self.0.insert(blob, bytes);
        blob
    }

    pub fn get(&self, blob: &Blob) -> Option<&Bytes> {
        self.0.get(blob)
    }

    pub fn has(&self, blob: &Blob) -> bool {
        self.0.contains_key(blob)
    }

    /// Those of `wanted` that are here.
    pub fn only(&self, wanted: impl IntoIterator<Item = Blob>) -> Self {
        Self(wanted.into_iter().filter_map(|blob| Some((blob, self.get(&blob)?.clone()))).collect())
    }

    pub fn blobs(&self) -> impl ExactSizeIterator<Item = Blob> {
        self.0.keys().copied()
    }

    pub fn bytes(&self) -> u64 {
        self.blobs().map(|blob| blob.bytes).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn extend(&mut self, more: Self) {
        self.0.extend(more.0);
    }

    pub fn retain(&mut self, keeps: impl Fn(&Blob) -> bool) {
        self.0.retain(|blob, _| keeps(blob));
    }
}

impl From<Vec<Bytes>> for Carried {
    fn from(all: Vec<Bytes>) -> Self {
        let mut carried = Self::default();
        all.into_iter().for_each(|bytes| _ = carried.insert(bytes));
        carried
    }
}

impl From<Carried> for Vec<Bytes> {
    fn from(carried: Carried) -> Self {
        carried.0.into_values().collect()
    }
}
