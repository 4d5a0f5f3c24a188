//! Turns a job's paths into files that the sites can read: found where they lie, or sent.

use std::{fs::File, path::Path};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use gridspan_model::{
    Digest,
    job::{Blob, Divisible, Input, NamedFile, Origin, SiteFile, Split},
};
use gridspan_schedule::desk::{Ask, Inspection};
use gridspan_store::input::Shelf;
use tokio::io::AsyncReadExt;

use crate::{Client, Error, Job, Location, gateways::STEP_BYTES};

/// Each holds a connection. A shell's glob can make thousands of `--input`s.
const INSPECTIONS_AT_ONCE: usize = 32;

impl Client {
    /// What the scheduler would be told. Files that the site cannot see are uploaded.
    pub async fn describe(&self, job: &Job) -> Result<Divisible, Error> {
        let files = job.files.iter().map(|(name, location)| async move {
            Ok(NamedFile { name: name.clone(), origin: self.place(location).await? })
        });
        let (inputs, files) = tokio::try_join!(self.inputs(job), try_join_all(files))?;
        job.divisible(inputs, files)
    }

    /// The job's input files and their chunks.
    async fn inputs(&self, job: &Job) -> Result<Vec<Input>, Error> {
        let each: Vec<_> =
            job.inputs.iter().map(|it| self.inspect(it, &job.split, false)).collect();
        stream::iter(each).buffered(INSPECTIONS_AT_ONCE).try_concat().await
    }

    /// Makes one file available to every node: in place if its site exports it, and else by upload.
    async fn place(&self, location: &Location) -> Result<Origin, Error> {
        if location.site.is_some() {
            return self.exported(location, false).await.map(Origin::Exported);
        }
        let here = Shelf::unrestricted(self.site).describe(location.path.clone());
        // The same path may lead to another file on this machine, and then the user means this one.
        match (self.exported(location, here.is_ok()).await, here) {
            (Ok(there), Ok(here)) if there == here => Ok(Origin::Exported(there)),
            (Ok(there), Err(_)) => Ok(Origin::Exported(there)),
            (Ok(_) | Err(Error::Invalid(_)), Ok(here)) => {
                self.upload(here).await.map(Origin::Uploaded)
            }
            (Err(Error::Invalid(_)), Err(why)) => Err(Error::Invalid(why)),
            (Err(error), _) => Err(error),
        }
    }

    async fn exported(&self, location: &Location, is_optional: bool) -> Result<SiteFile, Error> {
        Ok(only(self.inspect(location, &Split::File, is_optional).await?, location)?.file)
    }

    async fn inspect(
        &self,
        location: &Location,
        split: &Split,
        skips_silent_hosts: bool,
    ) -> Result<Vec<Input>, Error> {
        let site = location.site.unwrap_or(self.site);
        let pattern = location.path.clone();
        let ask =
            Ask::Inspect(Inspection { site, pattern, split: split.clone(), skips_silent_hosts });
        self.redo(|| self.gateways.ask(&ask)).await
    }

    pub(crate) async fn upload(&self, file: SiteFile) -> Result<Blob, Error> {
        let path = file.path.clone();
        let hashed = tokio::task::spawn_blocking(move || digest_of(&path)).await;
        let digest = hashed.expect("hashing does not panic");
        let digest = digest.map_err(|error| Error::in_file(&file.path, error))?;
        let blob = Blob { digest, bytes: file.bytes };
        self.redo(|| self.upload_once(&file, blob)).await?;
        Ok(blob)
    }

    async fn upload_once(&self, file: &SiteFile, blob: Blob) -> Result<(), Error> {
        let shelf = Shelf::unrestricted(self.site);
        let mut source = tokio::fs::File::from_std(shelf.open(file).map_err(Error::Invalid)?);
        let mut line = self.gateways.connect().await?;
        line.send(&Ask::Upload(blob)).await?;
        let mut buffer = vec![0; STEP_BYTES];
        let mut left = blob.bytes;
        while left > 0 {
            let step = &mut buffer[..left.min(STEP_BYTES as u64) as usize];
            source.read_exact(step).await.map_err(|error| Error::in_file(&file.path, error))?;
            line.send_bytes(step).await?;
            left -= step.len() as u64;
        }
        shelf.open(file).map_err(Error::Invalid)?;
        line.answer().await
    }
}

pub(crate) fn only<T>(mut found: Vec<T>, location: &Location) -> Result<T, Error> {
    let many = Error::in_file(&location.path, format!("it names {} files, not one", found.len()));
    found.pop().filter(|_| found.is_empty()).ok_or(many)
}

fn digest_of(path: &Path) -> std::io::Result<Digest> {
    Ok(Digest(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize().into()))
}
