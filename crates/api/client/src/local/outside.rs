//! Keeps a local job from mixing two versions of a file that its kernels read outside it.
//!
//! A file counts if it is older than the job. Kernels may keep their own files anywhere on this machine, so
//! data beside what they write does not count, and nor does a program that they write themselves.

use std::{
    collections::{BTreeSet, HashMap},
    fs::File,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::UNIX_EPOCH,
};

use gridspan_executor::sandbox::{Found, Sight, Sighted, Sightings, is_software, is_systems};

use crate::Error;

/// A smaller file is hashed, so that it does no harm to touch it, or to replace it by a copy.
const MOST_HASHED_BYTES: u64 = 16 << 20;

/// What a local job's kernels have read, and where they have written.
pub struct OutsideReads {
    began_at: (i64, i64),
    /// These have their own checks.
    own: Vec<PathBuf>,
    /// `None` for a file that is newer than the job.
    first: HashMap<Arc<Path>, Option<(Found, Option<blake3::Hash>)>>,
    changed: BTreeSet<Arc<Path>>,
    written: BTreeSet<Arc<Path>>,
}

impl OutsideReads {
    pub fn new(own: Vec<PathBuf>) -> Self {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        let began_at = (now.as_secs() as i64, now.subsec_nanos().into());
        let (first, changed, written) = Default::default();
        Self { began_at, own, first, changed, written }
    }

    /// For an attempt that has just ended. It blocks.
    pub fn note(&mut self, seen: &Sightings) {
        self.written.extend(seen.written.iter().cloned());
        for (sighted, then) in &seen.paths {
            let is_own = || self.own.iter().any(|own| sighted.path.starts_with(own));
            if sighted.sight == Sight::Opened && !is_own() && !self.is_as_at_first(sighted, *then) {
                self.changed.insert(sighted.path.clone());
            }
        }
    }

    fn is_as_at_first(&mut self, sighted: &Sighted, then: Found) -> bool {
        let first = self.first.entry(sighted.path.clone()).or_insert_with(|| {
            let Found::File { stamp, .. } = then else { return None };
            (stamp.changed_at < self.began_at).then(|| (then, digest_of(sighted, then)))
        });
        let Some((found, digest)) = first else { return true };
        let now = sighted.find();
        // What has gone was a lock, or is missed loudly.
        if [then, now].iter().all(|&it| it == Found::Nothing || it.is_unwritten_since(*found)) {
            return true;
        }
        let is_copy = digest.is_some() && digest_of(sighted, now) == *digest;
        *found = if is_copy { now } else { *found };
        is_copy
    }

    /// For the job's end, when all that its kernels have written is known.
    pub fn require_one_version(&self) -> Result<(), Error> {
        let is_kernels = |path: &Path| {
            let is_code =
                is_software(path) || path.metadata().is_ok_and(|it| it.mode() & 0o100 != 0);
            self.written
                .iter()
                .any(|written| **written == *path || !is_code && written.parent() == path.parent())
        };
        match self.changed.iter().find(|path| !is_kernels(path)) {
            None => Ok(()),
            Some(path) => Err(Error::Failed(format!(
                "{}, which the kernel uses, has changed since the job began: run the job again",
                path.display()
            ))),
        }
    }
}

/// `None` unless the file is still as it was `found`.
fn digest_of(sighted: &Sighted, found: Found) -> Option<blake3::Hash> {
    let is_small = matches!(found, Found::File { bytes, .. } if bytes <= MOST_HASHED_BYTES);
    (is_small && !is_systems(&sighted.path)).then_some(())?;
    let digest =
        blake3::Hasher::new().update_reader(File::open(&sighted.path).ok()?).ok()?.finalize();
    sighted.find().is_unwritten_since(found).then_some(digest)
}
