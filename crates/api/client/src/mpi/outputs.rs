//! Fetches the files that an MPI job of release 0.3 left in its `--output-dir`, resuming at the file where a stream broke.

use std::{
    fs,
    io::Write,
    os::unix::fs::PermissionsExt,
    path::Path,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use gridspan_model::mpi::{File, Folder, stays_inside};
use gridspan_protocol::client_api::ApiRequest;
use gridspan_storage::create_synced_folder;

use crate::{Client, Error, OutputFile, gateways::Connection};

impl Client {
    /// Each file appears in `folder` once it is whole and checked.
    pub async fn fetch_folder(&self, id: &str, folder: &Path) -> Result<(), Error> {
        create_synced_folder(folder).map_err(|error| Error::in_file(folder, error))?;
        let done = AtomicUsize::new(0);
        self.retry_while_changing(|| self.fetch_rest(id, folder, &done), || done.load(Relaxed))
            .await
    }

    /// Skips the files that are `done`, and counts the others as they come.
    async fn fetch_rest(&self, id: &str, folder: &Path, done: &AtomicUsize) -> Result<(), Error> {
        let skip = done.load(Relaxed);
        let mut connection =
            self.gateways.open(&ApiRequest::Outputs { job: id.into(), skip }).await?;
        for (name, file) in connection.answer::<Folder>().await?.into_iter().skip(skip) {
            if !stays_inside(&name) {
                return Err(Error::in_file(&name, "the result names a file outside its folder"));
            }
            let path = folder.join(&name);
            receive(&mut connection, file, &path).await?;
            done.fetch_add(1, Relaxed);
        }
        Ok(())
    }
}

async fn receive(connection: &mut Connection, file: File, path: &Path) -> Result<(), Error> {
    let unwritable = |error| Error::in_file(path, error);
    path.parent()
        .filter(|folder| !folder.is_dir())
        .map_or(Ok(()), create_synced_folder)
        .map_err(unwritable)?;
    let mut output = OutputFile::create(path)?;
    let take = |_, step: &[u8]| output.write_all(step).map_err(Error::unwritable);
    connection.receive_blob(file.blob, path.display(), take).await?;
    output.keep()?;
    match file.executable {
        true => fs::set_permissions(path, fs::Permissions::from_mode(0o755)).map_err(unwritable),
        false => Ok(()),
    }
}
