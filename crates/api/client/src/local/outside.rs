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
    /// For each file that an attempt has found to be older than the job.
    first: HashMap<Arc<Path>, (Found, Option<blake3::Hash>)>,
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
        // An attempt that has read a newer one may have ended first.
        if matches!(then, Found::File { stamp, .. } if stamp.changed_at < self.began_at) {
            self.first
                .entry(sighted.path.clone())
                .or_insert_with(|| (then, digest_of(sighted, then)));
        }
        let Some((found, digest)) = self.first.get_mut(&sighted.path) else { return true };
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
            let real_folder = |file: &Path| file.parent()?.canonicalize().ok();
            let folder = real_folder(path);
            self.written.iter().any(|written| {
                let is_beside = written.parent() == path.parent()
                    || folder.is_some() && real_folder(written) == folder;
                is_beside && (!is_code || written.file_name() == path.file_name())
            })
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

#[cfg(test)]
mod tests {
    use std::fs;

    use gridspan_executor::sandbox::Reach;

    use super::*;

    #[test]
    fn a_replacement_is_noticed_though_the_reader_of_the_new_file_has_ended_first() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("table");
        let sighted =
            Sighted { path: path.as_path().into(), sight: Sight::Opened, reach: Reach::Readable };
        fs::write(&path, "old").unwrap();
        let old = sighted.find();
        let changed_at = |found| match found {
            Found::File { stamp, .. } => stamp.changed_at,
            _ => unreachable!(),
        };
        while changed_at(sighted.find()) == changed_at(old) {
            fs::write(&path, "newer").unwrap();
        }
        let new = sighted.find();
        let mut reads = OutsideReads { began_at: changed_at(new), ..OutsideReads::new(Vec::new()) };
        assert!(reads.is_as_at_first(&sighted, new));
        assert!(!reads.is_as_at_first(&sighted, old));
    }
}
