//! Fetches the files that an MPI job left, resuming at the file where a stream broke.

use std::{
    fs,
    io::Write,
    os::unix::fs::PermissionsExt,
    path::Path,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use gridspan_model::{
    Digest,
    mpi::{File, Folder, stays_inside},
};
use gridspan_schedule::desk::Ask;

use crate::{Client, Error, OutputFile, gateways::Line};

impl Client {
    /// Each file appears in `folder` once it is whole and checked.
    pub async fn fetch_folder(&self, id: &str, folder: &Path) -> Result<(), Error> {
        fs::create_dir_all(folder).map_err(|error| Error::in_file(folder, error))?;
        let (done, mut done_before) = (AtomicUsize::new(0), 0);
        let got_more = |_| std::mem::replace(&mut done_before, done.load(Relaxed)) < done_before;
        self.persist(|| self.fetch_rest(id, folder, &done), got_more).await
    }

    /// Skips the files that are `done`, and counts the others as they come.
    async fn fetch_rest(&self, id: &str, folder: &Path, done: &AtomicUsize) -> Result<(), Error> {
        let (mut line, skip) = (self.gateways.connect().await?, done.load(Relaxed));
        line.send(&Ask::Outputs { job: id.into(), skip }).await?;
        for (name, file) in line.answer::<Folder>().await?.into_iter().skip(skip) {
            if !stays_inside(&name) {
                return Err(Error::in_file(&name, "the result names a file outside its folder"));
            }
            receive(&mut line, file, &folder.join(name)).await?;
            done.fetch_add(1, Relaxed);
        }
        Ok(())
    }
}

async fn receive(line: &mut Line, file: File, path: &Path) -> Result<(), Error> {
    let unwritable = |error| Error::in_file(path, error);
    path.parent().map_or(Ok(()), fs::create_dir_all).map_err(unwritable)?;
    let (mut output, mut hasher) = (OutputFile::create(path)?, blake3::Hasher::new());
    let take = |step: &[u8]| {
        hasher.update(step);
        output.write_all(step).map_err(unwritable)
    };
    line.receive_bytes(file.blob.bytes, take).await?;
    if Digest(hasher.finalize().into()) != file.blob.digest {
        return Err(Error::Unknown(format!("{} arrived damaged", path.display())));
    }
    output.keep()?;
    match file.executable {
        true => fs::set_permissions(path, fs::Permissions::from_mode(0o755)).map_err(unwritable),
        false => Ok(()),
    }
}
