//! At a file's origin, the leader reads it from the site's exports or from the replicas' blob
//! store.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{StreamExt, TryStreamExt, stream};
use gridspan_collective::broadcast::{Piece, Pieces};
use gridspan_model::{
    Digest, FileId, JobId, Priority, Route,
    job::{Blob, ChunkLocation, Origin, SiteFile},
};
use gridspan_protocol::{cache::Terms, call::Read, recovery::CHANGED_UNSEEN, request::Request};
use gridspan_scheduler::gateway::SourceFault;
use tokio::{
    io::AsyncReadExt,
    sync::mpsc,
    task::{block_in_place, yield_now},
    time::sleep,
};

use super::{Context, GatewayJob, RETRY, SwarmEvent, no_room, report_fault};
use crate::{
    arriving::IncomingFile,
    blob_store,
    gateway::{relay, verification},
    get::Answer,
    reading::OpenRange,
    transfer::{INTER_SITE_STALL, within},
};

/// A copy blocks its thread for this long at a time, and then sees whether the job has ended.
const TIME_SLICE: Duration = Duration::from_millis(50);

/// A file that another host has is read in blocks, several at once: one connection may be slower
/// than the site's links together, and they compete with dozens that read the first chunks.
const BLOCK_BYTES: usize = 2 << 20;
const BLOCKS_AT_ONCE: usize = 12;

struct SourceReader<'a> {
    context: &'a Context,
    job: &'a GatewayJob,
    file_id: FileId,
    file: &'a IncomingFile,
    lacking: VecDeque<(Piece, Range<u64>)>,
    /// The hash of what has been read so far.
    hasher: blake3::Hasher,
    terms: Option<Terms>,
    /// What an earlier reading found, if the file's stamp is not to be trusted.
    expected: Option<Digest>,
}

/// Fails only for a fatal fault.
pub async fn fill(
    context: &Arc<Context>,
    job: &GatewayJob,
    file_id: FileId,
    file: &IncomingFile,
) -> Result<(), SourceFault> {
    let origin = &job.work.file(file_id).origin;
    let (pieces, began) = (Pieces::of(origin.bytes()), Instant::now());
    let lacking = pieces.all().filter_map(|piece| Some((piece, pieces.range(piece)?))).collect();
    let mut expected = None;
    if let (Origin::Exported(exported), true) = (origin, job.work.needs.verifies_input) {
        let digest = verification::hash_file(context, job, exported).await;
        let digest = *expected.insert(digest.map_err(SourceFault::Fatal)?);
        // No piece leaves before this, so that the log shows if a later leader finds other bytes.
        record_digest(context.clone(), job.id, file_id, digest).await;
    }
    let mut filling = SourceReader {
        expected,
        context,
        job,
        file_id,
        file,
        lacking,
        hasher: blake3::Hasher::new(),
        terms: None,
    };
    while let Some((_, Range { start, .. })) = filling.lacking.front() {
        let outcome = match origin {
            Origin::Exported(exported) => filling.read_export(exported, *start).await,
            Origin::Uploaded(blob) => filling.read_blob_store(*blob, *start).await,
        };
        if let Err(fault @ SourceFault::OutOfReach(_)) = outcome {
            report_fault(context, job, fault);
            sleep(RETRY).await;
        } else {
            outcome?;
        }
    }
    if let Some(terms) = filling.terms {
        let digest = Digest(filling.hasher.finalize().into());
        job.digests.send_modify(|all| drop(all.insert(file_id, (digest, terms))));
        tokio::spawn(record_digest(context.clone(), job.id, file_id, digest));
    }
    tracing::info!(job = %job.id, file = job.work.file(file_id).name, seconds = began.elapsed().as_secs_f64(), "a file has been read");
    Ok(())
}

/// Tasks need nothing else of the site that submitted them. If it is lost before their uploaded files
/// have spread, each other site reads those from the replicas.
pub(super) async fn stand_in(
    context: &Arc<Context>,
    job: &GatewayJob,
    file_id: FileId,
    file: &IncomingFile,
    swarm: mpsc::Sender<SwarmEvent>,
) -> Result<(), SourceFault> {
    let (me, origin) = (context.fabric.peer(), super::origin(&job.work, file_id));
    let is_uploaded = matches!(job.work.file(file_id).origin, Origin::Uploaded(_));
    while is_uploaded && *job.work.survey.has_no_input && !file.is_whole() {
        if context
            .fabric
            .network()
            .reachable
            .iter()
            .any(|peer| context.leader_of(origin) == Some(*peer))
        {
            sleep(RETRY).await;
            continue;
        }
        fill(context, job, file_id, file).await?;
        for piece in file.reader().held() {
            let _ = swarm.send(SwarmEvent::Arrived((me.site, me), piece)).await;
        }
    }
    Ok(())
}

/// Logs the digest, for a job that resumes this one. This may outlast the job, which can fail
/// within a second.
async fn record_digest(context: Arc<Context>, job: JobId, file: FileId, digest: Digest) {
    relay::record(&context, Request::FileRead(job, file, digest)).await;
}

impl SourceReader<'_> {
    async fn read_export(&mut self, file: &SiteFile, start: u64) -> Result<(), SourceFault> {
        let chunk = ChunkLocation { file: file.clone(), header_bytes: 0, range: start..file.bytes };
        let request = Read { chunk, access: self.job.manifest.access.clone() };
        if let Ok(opened) = OpenRange::open(&self.context.home.config.exports, &request).await {
            self.terms = Some(opened.terms.clone());
            return self.copy(&opened).await;
        }
        let fabric = &self.context.fabric;
        let pieces: Vec<_> = self.lacking.iter().map(|(_, range)| range.clone()).collect();
        let pieces_a_block = BLOCK_BYTES.div_ceil(self.next_length().unwrap_or(1));
        let blocks = pieces.chunks(pieces_a_block).map(|it| it[0].start..it[it.len() - 1].end);
        let read = |range| {
            let request = request.with_range(range);
            async move {
                let stream = fabric.open(fabric.peer(), Priority::Urgent, Route::Any);
                let mut answer = Answer::ask(stream, request.clone().into()).await?;
                answer.take(request.bytes()).await.map(|bytes| (answer.terms().cloned(), bytes))
            }
        };
        let mut blocks =
            stream::iter(blocks.collect::<Vec<_>>()).map(read).buffered(BLOCKS_AT_ONCE);
        while let Some((terms, block)) = blocks.try_next().await? {
            self.terms = terms;
            let mut rest = &block[..];
            while let Some(piece) = self.next_length().and_then(|it| rest.split_off(..it)) {
                self.store(piece)?;
            }
        }
        Ok(())
    }

    /// Every site waits for this, so a file that this gateway sees does not go through a stream.
    async fn copy(&mut self, opened: &OpenRange) -> Result<(), SourceFault> {
        let mut bytes = Vec::new();
        while !self.lacking.is_empty() {
            block_in_place(|| {
                let began = Instant::now();
                while let Some(length) = self.next_length().filter(|_| began.elapsed() < TIME_SLICE)
                {
                    bytes.resize(length, 0);
                    opened.read_at(&mut bytes, self.lacking[0].1.start)?;
                    self.store(&bytes)?;
                }
                Ok(())
            })?;
            yield_now().await;
        }
        Ok(())
    }

    async fn read_blob_store(&mut self, blob: Blob, start: u64) -> Result<(), SourceFault> {
        let replicas: Vec<_> = self.context.fabric.config().replicas().collect();
        let source =
            blob_store::load(&self.context.fabric, &replicas, blob, start, Priority::Urgent);
        let (mut source, mut bytes) = (Box::pin(source), Vec::new());
        while let Some(length) = self.next_length() {
            bytes.resize(length, 0);
            within(INTER_SITE_STALL, source.read_exact(&mut bytes)).await.map_err(|error| {
                let name = &self.job.work.file(self.file_id).name;
                SourceFault::OutOfReach(format!("`{name}`, on the replicas: {error}"))
            })?;
            self.store(&bytes)?;
        }
        Ok(())
    }

    fn next_length(&self) -> Option<usize> {
        self.lacking.front().map(|(_, range)| (range.end - range.start) as usize)
    }

    fn store(&mut self, bytes: &[u8]) -> Result<(), SourceFault> {
        let differs = |expected: Digest| self.hasher.clone().update(bytes).finalize() != expected.0;
        if self.lacking.len() == 1 && self.expected.is_some_and(differs) {
            let name = &self.job.work.file(self.file_id).name;
            return Err(SourceFault::Fatal(format!("the file `{name}`: {CHANGED_UNSEEN}")));
        }
        let stored = self.file.store(self.lacking[0].0, bytes);
        stored.map_err(|error| no_room(self.context, self.job, self.file_id, error))?;
        self.hasher.update(bytes);
        self.lacking.pop_front();
        Ok(())
    }
}
