//! Keeps what the site's kernels have printed, in a file for each attempt, until the gateway restarts.

use std::{collections::BTreeMap, io, sync::Mutex, time::Duration};

use futures::future::join_all;
use gridspan_daemon::calls;
use gridspan_io::tasks::blocking;
use gridspan_model::{Chunk, JobId, Peer, codec};
use gridspan_protocol::call::{Call, ChunkLog, ChunkLogs};
use tempfile::{NamedTempFile, TempPath};

use super::Context;

/// Beyond this, the oldest jobs' logs are dropped. A file counts as whole blocks of the disk.
const MOST_BYTES: u64 = 512 << 20;
const DISK_BLOCK_BYTES: u64 = 4096;

/// One gateway's logs.
#[derive(Default)]
pub struct Kept(Mutex<Files>);

#[derive(Default)]
struct Files {
    /// Each attempt's file and its size.
    by_attempt: BTreeMap<(JobId, Chunk, Duration), (TempPath, u64)>,
    bytes: u64,
    /// The last chunk of which a log has been dropped.
    dropped_through: Option<(JobId, Chunk)>,
}

impl Files {
    fn insert(&mut self, attempt: (JobId, Chunk, Duration), path: TempPath, bytes: u64) {
        let bytes = bytes.next_multiple_of(DISK_BLOCK_BYTES);
        self.bytes += bytes;
        self.bytes -= self.by_attempt.insert(attempt, (path, bytes)).map_or(0, |(_, old)| old);
        while self.bytes > MOST_BYTES
            && let Some(((job, chunk, _), (_, bytes))) = self.by_attempt.pop_first()
        {
            self.bytes -= bytes;
            self.note_dropped(job, chunk);
        }
    }

    fn note_dropped(&mut self, job: JobId, chunk: Chunk) {
        self.dropped_through = self.dropped_through.max(Some((job, chunk)));
    }
}

pub async fn keep(context: &Context, (job, chunk): (JobId, Chunk), log: ChunkLog) {
    let (kept, folder) = (context.chunk_logs.clone(), context.data.clone());
    let write = move || {
        let bytes = codec::encode(&log);
        let written = NamedTempFile::with_prefix_in("log-", folder).and_then(|mut file| {
            io::Write::write_all(&mut file, &bytes).map(|()| file.into_temp_path())
        });
        let mut files = kept.0.lock().unwrap();
        match written {
            Ok(path) => files.insert((job, chunk, log.began), path, bytes.len() as u64),
            Err(error) => {
                tracing::warn!(%job, chunk, %error, "cannot keep a chunk's log");
                files.note_dropped(job, chunk);
            }
        }
    };
    blocking(write).await
}

pub async fn here(context: &Context, job: JobId, chunk: Chunk) -> ChunkLogs {
    let (kept, me) = (context.chunk_logs.clone(), context.fabric.peer());
    let read = move || {
        let files = kept.0.lock().unwrap();
        let own =
            files.by_attempt.range((job, chunk, Duration::ZERO)..=(job, chunk, Duration::MAX));
        let read = own.map(|(_, (path, _))| codec::decode(&std::fs::read(path).ok()?).ok());
        let read: Vec<Option<ChunkLog>> = read.collect();
        let is_whole =
            files.dropped_through < Some((job, chunk)) && read.iter().all(Option::is_some);
        let missing_at = if is_whole { Vec::new() } else { vec![me] };
        ChunkLogs { attempts: read.into_iter().flatten().collect(), missing_at }
    };
    blocking(read).await
}

pub async fn everywhere(context: &Context, jobs: &[JobId], chunk: Chunk) -> ChunkLogs {
    let fabric = &context.fabric;
    let ask = |(gateway, job): (Peer, JobId)| async move {
        let call = &Call::ChunkLogs { job, chunk };
        if gateway == fabric.peer() {
            return here(context, job, chunk).await;
        }
        let asking = async {
            fabric.network().reachable.contains(&gateway).then_some(())?;
            calls::ask_in_bulk(fabric, gateway, call).await.ok()
        };
        asking.await.unwrap_or(ChunkLogs { attempts: Vec::new(), missing_at: vec![gateway] })
    };
    let config = fabric.config();
    let asked =
        config.gateways().flat_map(|(gateway, _)| jobs.iter().map(move |&job| (gateway, job)));
    let asked = Vec::from_iter(asked);
    let mut all = ChunkLogs::default();
    for logs in join_all(asked.into_iter().map(ask)).await {
        all.attempts.extend(logs.attempts);
        all.missing_at.extend(logs.missing_at);
    }
    all.missing_at.dedup();
    all.attempts.sort_by_key(|attempt| attempt.began);
    all
}
