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
use tokio::{io::AsyncReadExt, time::timeout};

use crate::{
    Client, Error, OutputFile,
    fetch::{STALL, STEP_BYTES},
    gateways::Line,
};

impl Client {
    /// Each file appears in `folder` once it is whole and checked.
    pub async fn fetch_folder(&self, id: &str, folder: &Path) -> Result<(), Error> {
        fs::create_dir_all(folder).map_err(|error| Error::in_file(folder, error))?;
        let done = AtomicUsize::new(0);
        self.persist(|| async {
            let (mut line, skip) = (self.gateways.connect().await?, done.load(Relaxed));
            line.send(&Ask::Outputs { job: id.into(), skip }).await?;
            for (name, file) in line.answer::<Folder>().await?.into_iter().skip(skip) {
                if !stays_inside(&name) {
                    return Err(Error::in_file(
                        &name,
                        "the result names a file outside its folder",
                    ));
                }
                receive(&mut line, file, &folder.join(name)).await?;
                done.fetch_add(1, Relaxed);
            }
            Ok(())
        })
        .await
    }
}

async fn receive(line: &mut Line, file: File, path: &Path) -> Result<(), Error> {
    let unwritable = |error| Error::in_file(path, error);
    path.parent().map_or(Ok(()), fs::create_dir_all).map_err(unwritable)?;
    let (mut output, mut hasher) = (OutputFile::create(path)?, blake3::Hasher::new());
    let mut buffer = vec![0; STEP_BYTES];
    while let left @ 1.. = file.blob.bytes - hasher.count() {
        let step = &mut buffer[..left.min(STEP_BYTES as u64) as usize];
        let read = timeout(STALL, line.stream.read_exact(step)).await;
        read.unwrap_or_else(|late| Err(late.into())).map_err(|error| line.broken(error))?;
        output.write_all(step).map_err(unwritable)?;
        hasher.update(step);
    }
    if Digest(hasher.finalize().into()) != file.blob.digest {
        return Err(Error::Unknown(format!("{} arrived damaged", path.display())));
    }
    output.keep()?;
    match file.executable {
        true => fs::set_permissions(path, fs::Permissions::from_mode(0o755)).map_err(unwritable),
        false => Ok(()),
    }
}
