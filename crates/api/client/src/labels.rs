//! Adds the file and the gather to the chunks that a job's status mentions by number alone.
//!
//! A node labels what its kernels print, and their failures. The scheduler knows only numbers, so for
//! its messages the client reads the first trace of each chunk.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{Cursor, Write},
    ops::Range,
    path::PathBuf,
    time::Duration,
};

use futures::future::join_all;
use gridspan_model::{
    Chunk,
    job::Divisible,
    status::{NoteKind, Outcome, Progress},
};
use gridspan_protocol::client_api::ApiRequest;
use gridspan_storage::input::Label;
use tokio::time::timeout;

use crate::{Client, Error, JobStatus};

/// Each label takes a connection, and the start of a chunk over the links.
const MOST_LABELS: usize = 24;

/// A file's headers and its first trace are shorter.
const START_BYTES: u64 = 256 << 10;

/// A site that does not answer costs only its labels.
const PATIENCE: Duration = Duration::from_secs(2);

impl Client {
    /// The same status, with labels for as many of its chunks as can be read.
    pub async fn labelled(&self, mut status: JobStatus) -> JobStatus {
        let Some(work) = status.spec.work.divisible().cloned() else { return status };
        let record = &mut status.job_record;
        let notes = record.notes.iter_mut().filter(|note| note.kind != NoteKind::Output);
        let mut texts = Vec::from_iter(notes.map(|note| &mut note.text));
        if let Some(Outcome::Failed(why)) = &mut status.outcome {
            texts.insert(0, why);
        }
        let progress = &mut record.progress;
        let mentioned = texts.iter().flat_map(|text| mentions(text)).map(|(_, number)| number);
        let numbers = progress.first_nan.into_iter().chain(progress.skipped.ranges().flatten());
        let numbers = numbers.chain(mentioned).take(MOST_LABELS).collect();
        progress.labels = self.labels(&status.spec.name, &work, numbers).await;
        for text in texts {
            for (place, number) in mentions(text).into_iter().rev() {
                text.replace_range(place, &progress.name_of(number));
            }
        }
        status
    }

    /// What to call one chunk of a job: its number, and its label if that can be read.
    pub async fn name_of(&self, id: &str, number: u64) -> Result<String, Error> {
        let labels = match self.status(id).await?.spec.work.divisible() {
            Some(work) => self.labels(id, work, [number].into()).await,
            None => BTreeMap::new(),
        };
        Ok(Progress { labels, ..Progress::default() }.name_of(number))
    }

    /// Those of these chunks that can be read, by their numbers.
    pub async fn labels(
        &self,
        id: &str,
        work: &Divisible,
        numbers: BTreeSet<u64>,
    ) -> BTreeMap<u64, String> {
        let label = async |number| {
            let chunk =
                work.survey.chunk_numbered(number).filter(|_| !*work.survey.has_no_input)?;
            let label = timeout(PATIENCE, self.label(id, work, chunk)).await.ok()?;
            Some((number, label.inspect_err(|error| tracing::debug!(%error, "no label")).ok()?))
        };
        join_all(numbers.into_iter().map(label)).await.into_iter().flatten().collect()
    }

    /// Such as `line.su, fldr 14`. It fails if the chunk's file has changed, or may not be read here.
    async fn label(&self, id: &str, work: &Divisible, chunk: Chunk) -> Result<String, Error> {
        let mut connection =
            self.gateways.open(&ApiRequest::Chunk { job: id.into(), chunk }).await?;
        let (path, bytes): (PathBuf, u64) = connection.answer().await?;
        let mut start = Vec::new();
        let wanted = if work.survey.gathers.is_some() { bytes.min(START_BYTES) } else { 0 };
        connection
            .receive_bytes(wanted, |step| start.write_all(step).map_err(Error::unwritable))
            .await?;
        Ok(Label::read(work, &path, Cursor::new(start)).to_string())
    }
}

/// Where the text says `chunk N`, unless a node's label follows.
fn mentions(text: &str) -> Vec<(Range<usize>, u64)> {
    let mention = |(start, word): (usize, &str)| {
        let rest = &text[start + word.len()..];
        let after = rest.trim_start_matches(|letter: char| letter.is_ascii_digit());
        let number = rest[..rest.len() - after.len()].parse().ok()?;
        let is_labelled = after.starts_with(':') || after.starts_with(" failed on");
        (!is_labelled).then_some((start..text.len() - after.len(), number))
    };
    text.match_indices("chunk ").filter_map(mention).collect()
}
