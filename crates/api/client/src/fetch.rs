//! Streams a saved result back, resuming wherever a stream breaks.

use std::{
    io::{self, Write},
    ops::Range,
    time::Duration,
};

use gridspan_model::{
    job::{Blob, Work},
    status::list_chunks,
};
use gridspan_protocol::{
    client_api::{ApiRequest, Preview},
    thumbnail::Grid,
};
use tokio::time::Instant;

use crate::{
    Client, Error, ResultFiles, find_result,
    gateways::{Connection, require_sound},
    retry::RETRY_TIMEOUT,
    stripes::LEAST_STRIPED_BYTES,
};

/// A preview is made and sent anew after each break, so it may never get further than the last.
const MOST_PREVIEW_BREAKS: u32 = 5;

/// A result that is known to be saved is worth this long a wait for a gateway and a scheduler.
const OUTAGE_PATIENCE: Duration = Duration::from_secs(45);

/// A download in progress, which can go on over a new connection.
struct Download<'a, W> {
    id: &'a str,
    result: Blob,
    left: Range<u64>,
    sink: &'a mut W,
}

/// Hashes what it passes on.
struct Hashing<W>(W, blake3::Hasher);

impl<W: Write> Write for Hashing<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes).inspect(|&taken| _ = self.1.update(&bytes[..taken]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl Client {
    /// Writes a finished job's result to `sink`, or all its named ones end to end. Unless this succeeds or is
    /// [`Incomplete`](Error::Incomplete), discard what was written.
    pub async fn fetch(&self, id: &str, sink: &mut impl Write) -> Result<Blob, Error> {
        let status = self.status(id).await?;
        let result = Self::output_of(&status)?;
        self.download(id, result, 0..result.bytes, sink, RETRY_TIMEOUT).await?;
        Self::result_of(&status)
    }

    /// As [`fetch`](Self::fetch), for one of a job's named results.
    pub async fn fetch_named(&self, id: &str, name: &str, sink: impl Write) -> Result<(), Error> {
        let status = self.status(id).await?;
        self.fetch_range(&status, find_result(&status, name)?, sink).await
    }

    /// As [`fetch`](Self::fetch), for bytes that [`find_range`](crate::find_range) has given. Their
    /// holder checks them block by block, since only a whole result has a digest.
    pub async fn fetch_range(
        &self,
        status: &crate::JobStatus,
        bytes: Range<u64>,
        mut sink: impl Write,
    ) -> Result<(), Error> {
        let result = Self::output_of(status)?;
        self.download(&status.spec.name, result, bytes, &mut sink, RETRY_TIMEOUT).await?;
        Self::result_of(status).map(drop)
    }

    /// Writes these bytes of a result to files. If they are many, a call that fails or is killed
    /// leaves what it has fetched for the next, and a pipe gets them as they come.
    pub async fn fetch_files(
        &self,
        id: &str,
        result: Blob,
        bytes: Range<u64>,
        files: &mut ResultFiles,
    ) -> Result<(), Error> {
        self.download_files(id, result, bytes, files, RETRY_TIMEOUT).await
    }

    /// The same for a whole result, outlasting any partition.
    pub async fn collect_files(
        &self,
        id: &str,
        result: Blob,
        files: &mut ResultFiles,
    ) -> Result<(), Error> {
        match result.bytes >= LEAST_STRIPED_BYTES {
            true => self.download_files(id, result, 0..result.bytes, files, Duration::MAX).await,
            false => self.collect(id, result, files).await,
        }
    }

    async fn download_files(
        &self,
        id: &str,
        result: Blob,
        bytes: Range<u64>,
        files: &mut ResultFiles,
        patience: Duration,
    ) -> Result<(), Error> {
        if bytes.end - bytes.start >= LEAST_STRIPED_BYTES {
            if files.takes_any_order() {
                return self.download_stripes(id, result, bytes, files, patience).await;
            }
            files.expect(bytes.end - bytes.start)?;
            files.write_through()?;
        }
        self.download(id, result, bytes, files, patience).await
    }

    /// As [`fetch`](Self::fetch), but for a job that has no result it writes what has been saved so
    /// far, and is then always [`Incomplete`](Error::Incomplete).
    pub async fn fetch_partial(&self, id: &str, sink: &mut impl Write) -> Result<Blob, Error> {
        let status = self.salvaged(id).await?;
        Self::require_result(&status)?;
        if Self::output_of(&status).is_err() {
            self.require_one_version(&status).await?;
        }
        let request = ApiRequest::Preview { job: id.into() };
        let begin = || async {
            let mut connection = self.gateways.open(&request).await?;
            let preview = connection.answer().await?;
            self.require_same_job(id).await?;
            Ok((preview, connection))
        };
        let (mut written, mut breaks) = (blake3::Hasher::new(), 0);
        let missing = loop {
            let (Preview { result, missing }, connection) = match self.retry_from_start(begin).await
            {
                Err(Error::Invalid(_)) if Self::output_of(&self.status(id).await?).is_ok() => {
                    return match written.count() {
                        0 => self.fetch(id, sink).await,
                        _ => Err(outdated_preview(id)),
                    };
                }
                begun => begun?,
            };
            match receive_preview(connection, result, &mut written, sink).await {
                Ok(true) => {
                    require_sound(&written, result, format!("the preview of job {id}"))?;
                    break missing;
                }
                Ok(false) => return Err(outdated_preview(id)),
                Err(error) if error.is_transient() && breaks < MOST_PREVIEW_BREAKS => breaks += 1,
                Err(error) => return Err(error),
            }
            self.back_off().await;
        };
        let missing = match &status.spec.work {
            Work::Divisible(work) => work.survey.numbers_of(&missing),
            Work::Mpi(_) => missing,
        };
        let (count, chunks) = (missing.count(), status.job_record.progress.chunks);
        let why = match count {
            0 => format!("this preview has every chunk, but job {id} has not saved a result"),
            _ => format!(
                "this preview of job {id} lacks {count} of {chunks} chunks: {}",
                list_chunks(&missing)
            ),
        };
        Err(Error::Incomplete { why, missing })
    }

    /// A few cells of a job's result, or of what has been saved of it so far.
    pub async fn thumbnail(&self, id: &str, grid: Grid) -> Result<Vec<u8>, Error> {
        let request = ApiRequest::Thumbnail { job: id.into(), grid };
        self.gateways.call_in_bulk(&request).await
    }

    /// As [`fetch`](Self::fetch) for a result that is known, outlasting any partition.
    pub async fn collect(
        &self,
        id: &str,
        result: Blob,
        sink: &mut impl Write,
    ) -> Result<(), Error> {
        let at_hand = self.last_result.lock().unwrap().get(&result).cloned();
        match at_hand {
            Some(bytes) => sink.write_all(&bytes).map_err(Error::unwritable),
            None => self.download(id, result, 0..result.bytes, sink, Duration::MAX).await,
        }
    }

    async fn download(
        &self,
        id: &str,
        result: Blob,
        bytes: Range<u64>,
        sink: &mut impl Write,
        patience: Duration,
    ) -> Result<(), Error> {
        if bytes != (0..result.bytes) {
            return self.download_range(id, result, bytes, sink, patience).await;
        }
        let mut sink = Hashing(sink, blake3::Hasher::new());
        self.download_range(id, result, bytes, &mut sink, patience).await?;
        require_sound(&sink.1, result, format!("the result of job {id}"))
    }

    pub(crate) async fn download_range(
        &self,
        id: &str,
        result: Blob,
        left: Range<u64>,
        sink: &mut impl Write,
        patience: Duration,
    ) -> Result<(), Error> {
        let mut download = Download { id, result, left, sink };
        let mut failing_since = None;
        while !download.left.is_empty() {
            let received_bytes = download.left.start;
            let (error, patience) = match download.ask(self).await {
                Err(error) => (error, patience.max(OUTAGE_PATIENCE)),
                Ok(connection) => match download.receive(connection).await {
                    Err(error) => (error, patience),
                    Ok(()) => break,
                },
            };
            if download.left.start > received_bytes {
                failing_since = None;
            }
            let failing_for = failing_since.get_or_insert_with(Instant::now).elapsed();
            match error {
                error if !error.is_transient() => return Err(error),
                _ if failing_for < patience => self.back_off().await,
                error => return Err(Error::Unavailable(format!("cannot fetch job {id}: {error}"))),
            }
        }
        Ok(())
    }
}

impl<W: Write> Download<'_, W> {
    async fn ask(&mut self, client: &Client) -> Result<Connection, Error> {
        let request = ApiRequest::Download {
            job: self.id.into(),
            bytes: self.left.clone(),
            expected: Some(self.result),
        };
        let mut connection = client.gateways.open(&request).await?;
        connection.answer::<()>().await.map(|()| connection)
    }

    async fn receive(&mut self, mut connection: Connection) -> Result<(), Error> {
        connection
            .receive_bytes(self.left.end - self.left.start, |step| {
                self.sink.write_all(step).map_err(Error::unwritable)?;
                self.left.start += step.len() as u64;
                Ok(())
            })
            .await
    }
}

/// Passes over what is `written` already, and writes the rest. Returns false, with nothing written, if
/// this preview begins with other bytes.
async fn receive_preview(
    mut connection: Connection,
    preview: Blob,
    written: &mut blake3::Hasher,
    sink: &mut impl Write,
) -> Result<bool, Error> {
    let Some(rest) = preview.bytes.checked_sub(written.count()) else { return Ok(false) };
    let mut again = blake3::Hasher::new();
    connection.receive_bytes(written.count(), |step| Ok(_ = again.update(step))).await?;
    if again.finalize() != written.finalize() {
        return Ok(false);
    }
    let take = |step: &[u8]| {
        sink.write_all(step).map(|()| _ = written.update(step)).map_err(Error::unwritable)
    };
    connection.receive_bytes(rest, take).await.map(|()| true)
}

fn outdated_preview(id: &str) -> Error {
    Error::Unknown(format!(
        "the preview of job {id} broke off, and the job has saved other work since: fetch it again"
    ))
}
