//! Sends files that no site exports to the replicas, where they are known by their digests.

use std::{cell::RefCell, fs::File, path::Path, sync::atomic::Ordering::Relaxed, time::Duration};

use gridspan_model::{
    Digest,
    job::{Blob, Divisible, SiteFile},
};
use gridspan_protocol::{
    carried::Carried,
    client_api::ApiRequest,
    request::{MOST_KEPT_UPLOADS, Request},
};
use gridspan_storage::input::FileSource;
use tokio::io::AsyncReadExt;

use crate::{Client, Error, gateways::STEP_BYTES};

/// The replicas keep an upload for 15 minutes, so many renewals in a row may fail.
const RENEW_EVERY: Duration = Duration::from_secs(60);

/// A smaller file is sent again in no time, which also has the replicas check their copies.
const LEAST_SPARED_BYTES: u64 = 1 << 20;

tokio::task_local! {
    /// What has been sent, or is being sent, for the job that is being prepared.
    static UPLOADS: RefCell<Vec<Blob>>;
    /// What is to go with the submission itself.
    static CARRIED: RefCell<Carried>;
    /// The most that this may come to.
    static ROOM_BYTES: u64;
    /// What the job calls the file that is being sent.
    pub(crate) static NAME_IN_JOB: String;
}

/// Runs `work`, and returns its small uploads in place of sending them.
pub(crate) async fn carrying_small_files<T>(
    room_bytes: u64,
    work: impl Future<Output = T>,
) -> (T, Carried) {
    let work = ROOM_BYTES.scope(room_bytes, work);
    CARRIED.scope(RefCell::default(), async { (work.await, CARRIED.with(RefCell::take)) }).await
}

fn can_carry(bytes: u64) -> bool {
    let room = CARRIED.try_with(|carried| ROOM_BYTES.get() - carried.borrow().bytes());
    room.is_ok_and(|room| (1..=room).contains(&bytes))
}

fn note_upload(blob: Blob) {
    let _ = UPLOADS.try_with(|uploads| uploads.borrow_mut().push(blob));
}

/// Runs `work`, and now and then has all that it has uploaded renewed.
async fn renewing<T, F: Future>(
    every: Duration,
    work: impl Future<Output = T>,
    renew: impl Fn(Vec<Blob>) -> F,
) -> T {
    let renewals = async {
        loop {
            tokio::time::sleep(every).await;
            let uploads = UPLOADS.with(|uploads| uploads.borrow().clone());
            for blobs in uploads.chunks(MOST_KEPT_UPLOADS) {
                renew(blobs.to_vec()).await;
            }
        }
    };
    // The work is a large future, which would be copied on the stack at each level.
    let work = Box::pin(work);
    let both = async {
        tokio::select! {
            outcome = work => outcome,
            () = renewals => unreachable!("the renewals never end"),
        }
    };
    UPLOADS.scope(RefCell::default(), both).await
}

impl Client {
    /// Has the replicas keep what `work` uploads for as long as it runs. If that fails, the scheduler
    /// refuses the job.
    pub(crate) fn keeping_uploads<T>(
        &self,
        work: impl Future<Output = T>,
    ) -> impl Future<Output = T> {
        renewing(RENEW_EVERY, work, |blobs| self.read(Request::KeepUploads(blobs)))
    }

    pub(crate) async fn upload_all(&self, bytes: &[u8]) -> Result<Blob, Error> {
        if can_carry(bytes.len() as u64) {
            return Ok(CARRIED.with(|carried| carried.borrow_mut().insert(bytes.to_vec().into())));
        }
        let blob = Blob { digest: Digest(blake3::hash(bytes).into()), bytes: bytes.len() as u64 };
        note_upload(blob);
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
        self.upload_known(path, None).await
    }

    /// A file whose digest is known is read only if it must be sent.
    pub(crate) async fn upload_known(
        &self,
        path: &Path,
        digest: Option<Digest>,
    ) -> Result<Blob, Error> {
        let file = FileSource::unrestricted(self.site).describe(path.into());
        let file = file.map_err(Error::Invalid)?;
        match digest {
            Some(digest) => self.upload_as(file, digest).await,
            None => self.upload(file).await,
        }
    }

    pub(crate) async fn upload(&self, file: SiteFile) -> Result<Blob, Error> {
        let path = file.path.clone();
        let hashed = tokio::task::spawn_blocking(move || digest_of(&path)).await;
        let digest = hashed.expect("hashing does not panic");
        let digest = digest.map_err(|error| Error::in_file(&file.path, error))?;
        self.upload_as(file, digest).await
    }

    async fn upload_as(&self, file: SiteFile, digest: Digest) -> Result<Blob, Error> {
        let blob = Blob { digest, bytes: file.bytes };
        // If a second reading differs, the upload says so.
        if can_carry(blob.bytes)
            && let Ok(bytes) = tokio::fs::read(&file.path).await
            && blake3::hash(&bytes) == digest.0
        {
            return self.upload_all(&bytes).await;
        }
        note_upload(blob);
        let was_sent = blob.bytes >= LEAST_SPARED_BYTES
            && self.gateways.call(&ApiRequest::WasSent(blob)).await.unwrap_or(false);
        if !was_sent {
            self.retry_from_start(|| self.upload_once(&file, blob)).await?;
        }
        Ok(blob)
    }

    async fn upload_once(&self, file: &SiteFile, blob: Blob) -> Result<(), Error> {
        let source = tokio::fs::File::open(&file.path).await;
        let mut source = source.map_err(|error| Error::in_file(&file.path, error))?;
        let own_name = |_| file.path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let name = NAME_IN_JOB.try_with(String::clone).unwrap_or_else(own_name);
        let (_doing, told_bytes) = self.preparation.sending(&name, blob.bytes);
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
            told_bytes.store(blob.bytes - left, Relaxed);
        }
        // Two readings that agree show one state of the file. Its stamp would move with a new link too.
        if Digest(sent.finalize().into()) != blob.digest {
            return Err(Error::in_file(&file.path, "it has changed while it was being read"));
        }
        connection.answer().await
    }
}

/// Whether the job's file of this name, which was `sent` from `path`, would be the same now.
/// A folder may also be known by the essence that was `recorded` of it.
pub(crate) async fn is_as_sent(
    work: &Divisible,
    name: &str,
    path: &Path,
    sent: Digest,
    recorded: Option<Digest>,
) -> Result<bool, Error> {
    let (kernel, essence) = (&work.kernel, work.software_essence);
    let is_software = kernel.software.is_some() && name == gridspan_model::software::FILE_NAME;
    let (is_folder, owned) = (kernel.folders.iter().any(|it| it == name), path.to_owned());
    let compared = tokio::task::spawn_blocking(move || {
        let archive = match (is_software, is_folder) {
            (true, _) => match gridspan_software::pack(&owned) {
                Ok(packed) if essence.is_some() && packed.essence == essence => return Ok(true),
                packed => packed.map(|packed| packed.archive),
            },
            (_, true) => match gridspan_software::pack_folder(&owned) {
                Ok(packed) if recorded.is_some() && packed.essence == recorded => return Ok(true),
                packed => packed.map(|packed| Some(packed.archive)),
            },
            _ => Ok(None),
        };
        let archive = archive.map_err(|error| std::io::Error::other(format!("{error:#}")))?;
        digest_of(archive.as_deref().unwrap_or(&owned)).map(|digest| digest == sent)
    })
    .await;
    compared.expect("hashing does not panic").map_err(|error| Error::in_file(path, error))
}

fn digest_of(path: &Path) -> std::io::Result<Digest> {
    Ok(Digest(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize().into()))
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn a_kernel_is_renewed_for_as_long_as_its_model_is_being_sent() {
        let [kernel, model] = [1, 2].map(|n| Blob { digest: Digest([n; 32]), bytes: 1 });
        let (renewals, mut renewed) = mpsc::channel(1);
        let work = async {
            note_upload(kernel);
            note_upload(model);
            for _ in 0..3 {
                assert_eq!(renewed.recv().await.unwrap(), [kernel, model]);
            }
        };
        renewing(Duration::from_millis(1), work, |blobs| renewals.send(blobs)).await;
    }
}
