//! Streams a saved result back, resuming wherever a stream breaks.

use std::{io::Write, time::Duration};

use gridspan_model::{Digest, job::Blob};
use gridspan_schedule::desk::Ask;
use tokio::time::Instant;

use crate::{Client, Error, retry::PATIENCE};

struct Download<'a, W> {
    id: &'a str,
    result: Blob,
    sink: &'a mut W,
    hasher: blake3::Hasher,
    moved: Instant,
}

impl Client {
    /// Writes a finished job's result to `sink`. Unless this succeeds, discard what was written.
    pub async fn fetch(&self, id: &str, sink: &mut impl Write) -> Result<Blob, Error> {
        let result = Self::result_of(&self.status(id).await?)?;
        self.download(id, result, sink, PATIENCE).await?;
        Ok(result)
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
                error if !error.is_passing() => return Err(error),
                _ if failing_since.elapsed() < patience => self.step_back().await,
                error => return Err(Error::Unavailable(format!("cannot fetch job {id}: {error}"))),
            }
        }
        if Digest(download.hasher.finalize().into()) != result.digest {
            let why = format!("the result of job {id} arrived damaged; fetch it again");
            return Err(Error::Unknown(why));
        }
        Ok(())
    }
}

impl<W: Write> Download<'_, W> {
    async fn resume(&mut self, client: &Client) -> Result<(), Error> {
        let mut line = client.gateways.connect().await?;
        line.send(&Ask::Download { job: self.id.into(), offset: self.hasher.count() }).await?;
        line.answer::<()>().await?;
        line.receive_bytes(self.result.bytes - self.hasher.count(), |step| {
            self.sink.write_all(step).map_err(|error| Error::Invalid(error.to_string()))?;
            self.hasher.update(step);
            self.moved = Instant::now();
            Ok(())
        })
        .await
    }
}
