//! Streams a saved result back, resuming wherever a stream breaks.

use std::{io::Write, path::Path, sync::Mutex};

use gridspan_model::{
    job::{Blob, Work},
    status::list_chunks,
    version::Requires,
};
use gridspan_protocol::{
    client_api::{ApiRequest, Preview},
    thumbnail::Grid,
};

use crate::{
    Client, Error, JobStatus, OutputFile, Splitter, find_result, gateways::require_sound,
    output::Digesting, results::Replaced,
};

impl Client {
    /// Writes a finished job's result to `sink`, or all its named ones end to end. Unless this succeeds or is
    /// [`Incomplete`](Error::Incomplete), discard what was written.
    pub async fn fetch(&self, id: &str, sink: &mut impl Write) -> Result<Blob, Error> {
        let status = self.status(id).await?;
        self.download(id, Self::output_of(&status)?, sink, false).await?;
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
            Ok((connection.answer().await?, connection))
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

    /// Refuses a `path` for the job's result that is at another site, or is one of its inputs.
    pub async fn check_output_path(&self, status: &JobStatus, path: &Path) -> Result<(), Error> {
        OutputFile::require_here(path)?;
        let Work::Divisible(work) = &status.spec.work else { return Ok(()) };
        let replaced = Replaced::by(path, &work.output, self.site);
        // A result must stay fetchable when the list of its inputs is no longer kept.
        if !replaced.is_empty()
            && let Ok((listing, _)) = self.manifest(&status.spec.name, work).await
        {
            listing.segments().try_for_each(|segment| replaced.spare(&segment?.input.file))?;
        }
        Ok(())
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
        self.download(id, result, sink, true).await
    }

    /// Goes on over a new connection wherever one breaks. A patient download never gives up.
    async fn download(
        &self,
        id: &str,
        result: Blob,
        sink: &mut impl Write,
        is_patient: bool,
    ) -> Result<(), Error> {
        let written = Mutex::new(Digesting::new(sink));
        let offset = || written.lock().unwrap().bytes();
        let resume = || async {
            let request = ApiRequest::Download { job: id.into(), offset: offset() };
            let mut connection = self.gateways.open(&request).await?;
            connection.answer::<()>().await?;
            let take =
                |step: &[u8]| written.lock().unwrap().write_all(step).map_err(Error::unwritable);
            connection.receive_bytes(result.bytes - offset(), take).await
        };
        while offset() < result.bytes {
            match self.retry_while_changing(resume, offset).await {
                Err(Error::Unavailable(why)) if !is_patient => {
                    return Err(Error::Unavailable(format!("cannot fetch job {id}: {why}")));
                }
                Err(error) if !error.is_transient() => return Err(error),
                _ => {}
            }
        }
        require_sound(
            written.into_inner().unwrap().digest(),
            result,
            format!("the result of job {id}"),
        )
    }
}
