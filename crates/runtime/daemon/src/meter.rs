//! Measures what jobs use at this daemon, and hands that to the log exactly once.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::{Duration, SystemTime},
};

use gridspan_executor::Stopwatch;
use gridspan_model::{Capacity, Chunk, ChunkSet, JobId, PARTS_OF_A_GPU};
use gridspan_protocol::usage::{Amounts, Batch, Use};
use tokio::{sync::Notify, time::timeout};

use crate::retry::retry;

/// What a daemon has measured, and not yet put in a batch.
#[derive(Default)]
pub struct Meter {
    jobs: Mutex<BTreeMap<JobId, Use>>,
    has_news: Notify,
    job_ended: Notify,
}

/// Cores and GPUs that a job is using. They are booked when this is dropped, so a run that is
/// abandoned counts too.
pub struct Run {
    meter: Arc<Meter>,
    job: JobId,
    held: Capacity,
    stopwatch: Stopwatch,
    has_succeeded: bool,
    chunk: Option<Chunk>,
}

impl Meter {
    pub fn start(self: &Arc<Self>, job: JobId, held: Capacity, stopwatch: Stopwatch) -> Run {
        Run { meter: self.clone(), job, held, stopwatch, has_succeeded: false, chunk: None }
    }

    /// Books ranks' cores as they go, since they may run for days, until this is dropped.
    pub async fn hold(self: Arc<Self>, job: JobId, held: Capacity) {
        loop {
            let mut run = self.start(job, held, Stopwatch::default());
            run.has_succeeded = true;
            run.stopwatch.time(tokio::time::sleep(Duration::from_secs(1))).await;
        }
    }

    pub fn count_wide_area(&self, job: JobId, bytes: u64) {
        let amounts = Amounts { wide_area_bytes: bytes as f64, ..Amounts::default() };
        self.book(job, Duration::ZERO, amounts, None);
    }

    /// Has the next batch sent without the usual pause, since a user may now ask.
    pub fn job_ended(&self) {
        self.job_ended.notify_one();
    }

    fn book(&self, job: JobId, took: Duration, mut amounts: Amounts, chunk: Option<Chunk>) {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let period = now.saturating_sub(took)..now;
        let empty = || Use {
            period: period.clone(),
            amounts: Amounts::default(),
            chunks: ChunkSet::default(),
        };
        let mut jobs = self.jobs.lock().unwrap();
        let used = jobs.entry(job).or_insert_with(empty);
        amounts.repeat(chunk.is_some_and(|chunk| used.chunks.contains(chunk)).into());
        used.chunks.extend(chunk.map(|chunk| chunk..chunk + 1));
        used.period = used.period.start.min(period.start)..now;
        used.amounts.add(&amounts, 1.0);
        self.has_news.notify_one();
    }

    /// `send` returns once the log has the batch, with how long to wait before the next.
    pub async fn deliver<F: Future<Output = std::io::Result<Duration>>>(
        &self,
        send: impl Fn(Batch) -> F,
    ) {
        let meter = rand::random();
        for number in 1.. {
            self.has_news.notified().await;
            let batch =
                Batch { meter, number, jobs: std::mem::take(&mut self.jobs.lock().unwrap()) };
            if !batch.jobs.is_empty() {
                let _ =
                    timeout(retry(|| send(batch.clone())).await, self.job_ended.notified()).await;
            }
        }
    }
}

impl Run {
    /// A run that does not succeed counts as repeated work.
    pub fn end(mut self, has_succeeded: bool, chunk: Option<Chunk>) {
        self.has_succeeded = has_succeeded;
        self.chunk = chunk.filter(|_| has_succeeded);
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        let took = self.stopwatch.elapsed();
        let mut amounts = Amounts {
            core_seconds: took.as_secs_f64() * f64::from(self.held.cores),
            gpu_seconds: took.as_secs_f64() * f64::from(self.held.gpu_parts)
                / f64::from(PARTS_OF_A_GPU),
            ..Amounts::default()
        };
        amounts.repeat((!self.has_succeeded).into());
        self.meter.book(self.job, took, amounts, self.chunk);
    }
}
