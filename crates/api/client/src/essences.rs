//! Recognises a broadcast folder into which Python has written bytecode since it was sent.
//!
//! A job knows a folder only by the digest of its archive, which holds the bytecode so that kernels
//! start quickly. The user's home has the essence of each archive that was sent from there.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use gridspan_model::{
    Digest,
    job::{Blob, Divisible, NamedFile, Origin},
};

use crate::{Client, Error, ValidJob};

/// In the user's home.
const FOLDER: &str = "essences";

/// Each state of each folder has a record. A job whose record is gone is known by its archive.
const MOST_RECORDS: usize = 1000;

impl Client {
    /// A home goes without if it cannot be written to, or lies in one of the job's `own_files`,
    /// which the record would change.
    pub(crate) fn record_essences(
        &self,
        job: &ValidJob,
        files: &[NamedFile],
        own_files: &[(String, PathBuf)],
    ) {
        let home = self.home.as_ref().filter(|_| !job.folder_essences.is_empty());
        let Some(home) = home.and_then(|it| it.canonicalize().ok()) else { return };
        if own_files
            .iter()
            .any(|(_, path)| path.canonicalize().is_ok_and(|it| home.starts_with(it)))
        {
            return;
        }
        for file in files.iter().filter(|it| !job.temporary_files.contains(&it.name)) {
            if let Origin::Uploaded(blob) = &file.origin
                && let Some((_, essence)) = job.folder_essences.iter().find(|it| it.0 == file.name)
            {
                let _ = record(&home.join(FOLDER), blob, essence);
            }
        }
    }

    pub(crate) fn essence_of(&self, archive: &Blob) -> Option<Digest> {
        let bytes = fs::read(self.home.as_ref()?.join(FOLDER).join(name_of(archive))).ok()?;
        bytes.try_into().ok().map(Digest)
    }

    /// The work with those archives of the existing job `id` that differ from its own only in their
    /// bytecode, if there are any.
    pub(crate) async fn with_earlier_folders(
        &self,
        id: &str,
        now: &Divisible,
    ) -> Result<Option<Divisible>, Error> {
        let essence = |file: &NamedFile| match &file.origin {
            Origin::Uploaded(blob) => self.essence_of(blob),
            Origin::Exported(_) => None,
        };
        if !now.files.iter().any(|file| essence(file).is_some()) {
            return Ok(None);
        }
        let status = self.find(id).await?;
        let Some(earlier) = status.as_ref().and_then(|it| it.spec.work.divisible()) else {
            return Ok(None);
        };
        let mut work = now.clone();
        for (file, was) in work.files.iter_mut().zip(&earlier.files) {
            if essence(file).is_some_and(|it| essence(was) == Some(it)) {
                file.origin = was.origin.clone();
            }
        }
        Ok((work.files != now.files).then_some(work))
    }
}

fn record(folder: &Path, archive: &Blob, essence: &Digest) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    let draft = tempfile::NamedTempFile::new_in(folder)?;
    fs::write(&draft, essence.0)?;
    draft.persist(folder.join(name_of(archive)))?;
    let mut all = Vec::from_iter(fs::read_dir(folder)?.flatten().map(|entry| entry.path()));
    if all.len() > MOST_RECORDS {
        all.sort_by_cached_key(|path| path.metadata().and_then(|it| it.modified()).ok());
    }
    all.iter().rev().skip(MOST_RECORDS).try_for_each(fs::remove_file)
}

fn name_of(archive: &Blob) -> String {
    blake3::Hash::from(archive.digest.0).to_string()
}
