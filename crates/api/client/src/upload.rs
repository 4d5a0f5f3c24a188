//! Sends files that no site exports to the replicas, where they are known by their digests.

use std::path::Path;

use gridspan_model::{
    Digest,
    job::{Blob, Kernel, SiteFile},
};
use gridspan_protocol::client_api::ApiRequest;
use gridspan_storage::input::FileSource;
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::{Client, Error, blocking, gateways::STEP_BYTES};

impl Client {
    pub(crate) async fn upload_all(&self, bytes: &[u8]) -> Result<Blob, Error> {
        let blob = Blob { digest: Digest(blake3::hash(bytes).into()), bytes: bytes.len() as u64 };
        self.retry_from_start(|| self.send(bytes, blob)).await.map(|()| blob)
    }

    pub(crate) async fn upload_path(&self, path: &Path) -> Result<Blob, Error> {
        let file = FileSource::unrestricted(self.site).describe(path.into());
        self.upload(file.map_err(Error::Invalid)?).await
    }

    pub(crate) async fn upload(&self, file: SiteFile) -> Result<Blob, Error> {
        let (source, listed) = (FileSource::unrestricted(self.site), file.clone());
        let digest = blocking(move || source.hash(&listed)).await.map_err(Error::Invalid)?;
        let blob = Blob { digest, bytes: file.bytes };
        let send = || async {
            let source = tokio::fs::File::open(&file.path).await;
            self.send(source.map_err(unreadable)?, blob).await
        };
        match self.retry_from_start(send).await {
            Err(Error::Invalid(why)) => Err(Error::in_file(&file.path, why)),
            sent => sent.map(|()| blob),
        }
    }

    /// The gateway refuses bytes that do not have the blob's digest, so a file cannot change unseen.
    async fn send(&self, mut source: impl AsyncRead + Unpin, blob: Blob) -> Result<(), Error> {
        let mut connection = self.gateways.open(&ApiRequest::Upload(blob)).await?;
        connection.answer::<()>().await?;
        let mut buffer = vec![0; STEP_BYTES];
        for start in (0..blob.bytes).step_by(STEP_BYTES) {
            let step = &mut buffer[..(blob.bytes - start).min(STEP_BYTES as u64) as usize];
            source.read_exact(step).await.map_err(unreadable)?;
            connection.send_bytes(step).await?;
        }
        connection.answer().await
    }
}

/// The digest that the job's file of this name would have, if it were uploaded from `path` now.
pub(crate) async fn digest_as_sent(
    source: FileSource,
    kernel: &Kernel,
    name: &str,
    path: &Path,
) -> Result<Digest, Error> {
    let is_software = kernel.software.is_some() && name == gridspan_model::software::FILE_NAME;
    let is_folder = kernel.folders.iter().any(|it| it == name);
    let path = path.to_owned();
    blocking(move || {
        let archive = match (is_software, is_folder) {
            (true, _) => gridspan_software::pack(&path).map(|packed| packed.archive),
            (_, true) => gridspan_software::pack_folder(&path).map(Some),
            _ => Ok(None),
        };
        let archive = archive.map_err(|error| Error::in_file(&path, format!("{error:#}")))?;
        let file = source.describe(archive.as_deref().unwrap_or(&path).into());
        file.and_then(|file| source.hash(&file)).map_err(Error::Invalid)
    })
    .await
}

fn unreadable(error: std::io::Error) -> Error {
    Error::Invalid(error.to_string())
}
