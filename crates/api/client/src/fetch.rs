//! Streams a saved result back, resuming wherever a stream breaks.

use std::{io::Write, time::Duration};

use gridspan_model::{
    job::{Blob, Work},
    status::list_chunks,
    version::Requires,
};
use gridspan_protocol::{
    client_api::{ApiRequest, Preview},
    thumbnail::Grid,
};
use tokio::time::Instant;

use crate::{Client, Error, Splitter, find_result, gateways::require_sound, retry::RETRY_TIMEOUT};

/// A download in progress, which can go on over a new connection.
struct Download<'a, W> {
    id: &'a str,
    result: Blob,
    sink: &'a mut W,
    hasher: blake3::Hasher,
    moved: Instant,
}

impl Client {
    /// Writes a finished job's result to `sink`, or all its named ones end to end. Unless this succeeds or is
    /// [`Incomplete`](Error::Incomplete), discard what was written.
    pub async fn fetch(&self, id: &str, sink: &mut impl Write) -> Result<Blob, Error> {
        let status = self.status(id).await?;
        self.download(id, Self::output_of(&status)?, sink, RETRY_TIMEOUT).await?;
        Self::result_of(&status)
    }

    /// As [`fetch`](Self::fetch), for one of a job's named results.
    pub async fn fetch_named(&self, id: &str, name: &str, sink: impl Write) -> Result<(), Error> {
        let bytes = find_result(&self.status(id).await?, name)?;
        self.fetch(id, &mut Splitter::of(bytes, sink)).await.map(drop)
    }

    /// As [`fetch`](Self::fetch), but for a job that has no result it writes what has been saved so
    /// far, and is then always [`Incomplete`](Error::Incomplete).
    pub async fn fetch_partial(&self, id: &str, sink: &mut impl Write) -> Result<Blob, Error> {
        let status = self.salvaged(id).await?;
        let request = ApiRequest::Preview { job: id.into() };
        let begin = || async {
            let mut connection = self.gateways.open(&request).await?;
            let preview = connection.answer().await?;
            self.require_same_job(id).await?;
            Ok((preview, connection))
        };
        let (Preview { result, missing }, mut connection) = match self.retry_from_start(begin).await
        {
            Err(Error::Invalid(_)) if Self::output_of(&self.status(id).await?).is_ok() => {
                return self.fetch(id, sink).await;
            }
            begun => begun?,
        };
        let take = |_, step: &[u8]| sink.write_all(step).map_err(Error::unwritable);
        connection.receive_blob(result, format!("the preview of job {id}"), take).await?;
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
        let request = ApiRequest::Thumbnail { since: Requires, job: id.into(), grid };
        self.gateways.call_in_bulk(&request).await
    }

    /// As [`fetch`](Self::fetch) for a result that is known, outlasting any partition.
    pub async fn collect(
        &self,
        id: &str,
        result: Blob,
        sink: &mut impl Write,
    ) -> Result<(), Error> {
        self.download(id, result, sink, Duration::MAX).await
    }

    async fn download(
        &self,
        id: &str,
        result: Blob,
        sink: &mut impl Write,
        patience: Duration,
    ) -> Result<(), Error> {
        let mut download =
            Download { id, result, sink, hasher: <_>::default(), moved: Instant::now() };
        let mut failing_since = Instant::now();
        while download.hasher.count() < result.bytes {
            let started = Instant::now();
            let Err(error) = download.resume(self).await else { break };
            if download.moved > started {
                failing_since = Instant::now();
            }
            match error {
                error if !error.is_transient() => return Err(error),
                _ if failing_since.elapsed() < patience => self.back_off().await,
                error => return Err(Error::Unavailable(format!("cannot fetch job {id}: {error}"))),
            }
        }
        require_sound(&download.hasher, result, format!("the result of job {id}"))
    }
}

impl<W: Write> Download<'_, W> {
    async fn resume(&mut self, client: &Client) -> Result<(), Error> {
        let request = ApiRequest::Download {
            job: self.id.into(),
            offset: self.hasher.count(),
            expected: Some(self.result),
        };
        let mut connection = client.gateways.open(&request).await?;
        connection.answer::<()>().await?;
        connection
            .receive_bytes(self.result.bytes - self.hasher.count(), |step| {
                self.sink.write_all(step).map_err(Error::unwritable)?;
                self.hasher.update(step);
                self.moved = Instant::now();
                Ok(())
            })
            .await
    }
}
