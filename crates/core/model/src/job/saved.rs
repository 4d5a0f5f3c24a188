//! A job's saved result as the input of another, which reads it from the replicas.

use std::{
    ops::Range,
    path::{Path, PathBuf},
};

use super::{Blob, SiteFile};
use crate::Site;

/// All or part of a blob on the replicas. A manifest lists it like a file, at a path that says
/// where its bytes are. That path is relative, and the path of a real file never is.
#[derive(Clone, Debug, PartialEq)]
pub struct SavedInput {
    pub blob: Blob,
    /// One of a job's named results is only a part of what the job has saved.
    pub range: Range<u64>,
}

const PREFIX: &str = "saved:";

impl SavedInput {
    /// `name` is `ID` or `ID/RESULT`. Kernels and messages know the file by its last part.
    pub fn path(&self, name: &Path) -> PathBuf {
        let Self { blob: Blob { digest, bytes }, range: Range { start, end } } = self;
        format!("{PREFIX}{digest}-{bytes}-{start}-{end}/{}", name.display()).into()
    }

    /// The reverse of [`path`](Self::path).
    pub fn at(path: &Path) -> Option<Self> {
        let (place, _name) = path.to_str()?.strip_prefix(PREFIX)?.split_once('/')?;
        let [digest, bytes, start, end] = Vec::from_iter(place.split('-')).try_into().ok()?;
        let blob = Blob { digest: digest.parse().ok()?, bytes: bytes.parse().ok()? };
        let range = start.parse().ok()?..end.parse().ok()?;
        (range.start <= range.end && range.end <= blob.bytes).then_some(Self { blob, range })
    }

    /// How it is listed at this `path`, which stands for its bytes and so gives it its stamp.
    pub fn file(&self, site: Site, path: PathBuf) -> SiteFile {
        let hash = blake3::hash(path.as_os_str().as_encoded_bytes());
        let stamp = u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]);
        SiteFile { site, path, bytes: self.range.end - self.range.start, stamp }
    }
}
