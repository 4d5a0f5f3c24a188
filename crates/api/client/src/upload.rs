//! Sends files that no site exports to the replicas, where they are known by their digests.

use std::{fs::File, path::Path};

use gridspan_model::{
    Digest,
    job::{Blob, Kernel, SiteFile},
};
use gridspan_protocol::client_api::ApiRequest;
use gridspan_storage::input::FileSource;
use tokio::io::AsyncReadExt;

use crate::{Client, Error, gateways::STEP_BYTES};

impl Client {
    pub(crate) async fn upload_all(&self, bytes: &[u8]) -> Result<Blob, Error> {
        let blob = Blob { digest: Digest(blake3::hash(bytes).into()), bytes: bytes.len() as u64 };
        self.retry_from_start(|| self.upload_bytes(bytes, blob)).await.map(|()| blob)
    }

    async fn upload_bytes(&self, bytes: &[u8], blob: Blob) -> Result<(), Error> {
        let mut connection = self.gateways.open(&ApiRequest::Upload(blob)).await?;
        connection.answer::<()>().await?;
        for step in bytes.chunks(STEP_BYTES) {
            connection.send_bytes(step).await?;
        }
        connection.answer().await
    }

    pub(crate) async fn upload_path(&self, path: &Path) -> Result<Blob, Error> {
        let file = FileSource::unrestricted(self.site).describe(path.into());
        self.upload(file.map_err(Error::Invalid)?).await
    }

    pub(crate) async fn upload(&self, file: SiteFile) -> Result<Blob, Error> {
        let path = file.path.clone();
        let hashed = tokio::task::spawn_blocking(move || digest_of(&path)).await;
        let digest = hashed.expect("hashing does not panic");
        let digest = digest.map_err(|error| Error::in_file(&file.path, error))?;
        let blob = Blob { digest, bytes: file.bytes };
        self.retry_from_start(|| self.upload_once(&file, blob)).await?;
        Ok(blob)
    }

    async fn upload_once(&self, file: &SiteFile, blob: Blob) -> Result<(), Error> {
        let source = tokio::fs::File::open(&file.path).await;
        let mut source = source.map_err(|error| Error::in_file(&file.path, error))?;
        let mut sent = blake3::Hasher::new();
        let mut connection = self.gateways.open(&ApiRequest::Upload(blob)).await?;
        connection.answer::<()>().await?;
        let mut buffer = vec![0; STEP_BYTES];
        let mut left = blob.bytes;
        while left > 0 {
            let step = &mut buffer[..left.min(STEP_BYTES as u64) as usize];
            source.read_exact(step).await.map_err(|error| Error::in_file(&file.path, error))?;
            sent.update(step);
            connection.send_bytes(step).await?;
            left -= step.len() as u64;
        }
        // Two readings that agree show one state of the file. Its stamp would move with a new link too.
        if Digest(sent.finalize().into()) != blob.digest {
            return Err(Error::in_file(&file.path, "it has changed while it was being read"));
        }
        connection.answer().await
    }
}

/// The digest that the job's file of this name would have, if it were uploaded from `path` now.
pub(crate) async fn digest_as_sent(
    kernel: &Kernel,
    name: &str,
    path: &Path,
) -> Result<Digest, Error> {
    let is_software = kernel.software.is_some() && name == gridspan_model::software::FILE_NAME;
    let (is_folder, owned) = (kernel.folders.iter().any(|it| it == name), path.to_owned());
    let hashed = tokio::task::spawn_blocking(move || {
        let archive = match (is_software, is_folder) {
            (true, _) => gridspan_software::pack(&owned).map(|packed| packed.archive),
            (_, true) => gridspan_software::pack_folder(&owned).map(Some),
            _ => Ok(None),
        };
        let archive = archive.map_err(|error| std::io::Error::other(format!("{error:#}")))?;
        digest_of(archive.as_deref().unwrap_or(&owned))
    })
    .await;
    hashed.expect("hashing does not panic").map_err(|error| Error::in_file(path, error))
}

fn digest_of(path: &Path) -> std::io::Result<Digest> {
    Ok(Digest(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize().into()))
}
