//! Measures what each user's kernels and ranks take of this node, and tells all the site's gateways.
//!
//! A statement is kept until every gateway has it on disk, and is sent again in each new session.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex},
    time::{Duration, UNIX_EPOCH},
};

use gridspan_executor::{Stopwatch, Task};
use gridspan_model::{Capacity, JobId, PARTS_OF_A_GPU, Peer, User};
use gridspan_protocol::{
    message::FromNode,
    usage::{Amounts, Attempt, Quarter, REPORTING_INTERVAL, RunningAttempts, Statement},
};
use tokio::{sync::mpsc, time::sleep};

/// Half an hour of work. A gateway that is away for longer copies its partners' accounts.
const MOST_STATEMENTS: usize = 3600;

/// Enough for a clock that is set back by days.
const MOST_TOTALS: usize = 10_000;

/// Only so many of the latest statements keep their lists of attempts, which can be long.
const STATEMENTS_WITH_ATTEMPTS: usize = 60;

/// Keeps a statement within a frame's limit, however long the node has had no session.
const MOST_ATTEMPTS: usize = 20_000;

/// One node's measurements.
pub struct Meter {
    host: String,
    readings: Mutex<Readings>,
}

#[derive(Default)]
struct Readings {
    running: BTreeMap<u64, Running>,
    runs: u64,
    /// What has been measured since the last statement. Its number is that one's.
    open: Statement,
    unsaved: VecDeque<Statement>,
    /// All that has been stated for the latest quarters.
    totals: BTreeMap<(Quarter, User), Amounts>,
    /// The last statement that each gateway has on disk.
    saved: BTreeMap<Peer, u64>,
}

struct Running {
    user: User,
    held: Capacity,
    stopwatch: Stopwatch,
    booked: Duration,
    /// For an attempt at a chunk: its job, and the chunk's number.
    chunk: Option<(JobId, u64)>,
}

/// Cores and GPUs that a user holds for as long as the stopwatch runs. The rest is booked when this
/// is dropped, so a run that is abandoned counts too.
pub struct Run {
    meter: Arc<Meter>,
    number: u64,
    pub stopwatch: Stopwatch,
    /// For a chunk: what `gridspan chunks` is to show. Its host and its times are filled in here.
    pub attempt: Option<(JobId, Attempt)>,
    /// What the kernel has written. It is shown if the attempt succeeds.
    pub output_bytes: u64,
}

impl Meter {
    pub fn new(host: String) -> Arc<Self> {
        Arc::new(Self { host, readings: Mutex::default() })
    }

    pub fn start(self: &Arc<Self>, user: User, held: Capacity) -> Run {
        let stopwatch = Stopwatch::default();
        let mut readings = self.readings.lock().unwrap();
        readings.runs += 1;
        let number = readings.runs;
        let running = Running {
            user,
            held,
            stopwatch: stopwatch.clone(),
            booked: Duration::ZERO,
            chunk: None,
        };
        readings.running.insert(number, running);
        Run { meter: self.clone(), number, stopwatch, attempt: None, output_bytes: 0 }
    }

    /// Ends with the session.
    pub async fn report(
        self: Arc<Self>,
        gateway: Peer,
        session: mpsc::WeakSender<FromNode>,
    ) -> Option<()> {
        let mut sent = *self.readings.lock().unwrap().saved.entry(gateway).or_default();
        loop {
            let queue = session.upgrade()?;
            for statement in self.statements_after(sent) {
                sent = statement.number;
                queue.send(FromNode::Used(statement)).await.ok()?;
            }
            drop(queue);
            sleep(REPORTING_INTERVAL).await;
        }
    }

    pub fn note_saved(&self, gateway: Peer, number: u64) {
        let mut readings = self.readings.lock().unwrap();
        readings.saved.insert(gateway, number);
        let by_all = readings.saved.values().copied().min().unwrap_or(number);
        readings.unsaved.retain(|statement| statement.number > by_all);
    }

    fn statements_after(&self, sent: u64) -> Vec<Statement> {
        let Readings { running, open, unsaved, totals, .. } = &mut *self.readings.lock().unwrap();
        running.values_mut().for_each(|running| running.book(open));
        if !open.used.is_empty() || !open.attempts.is_empty() {
            for (&user, quarters) in &mut open.used {
                for (&quarter, amounts) in quarters {
                    let total = totals.entry((quarter, user)).or_default();
                    *total += *amounts;
                    *amounts = *total;
                }
            }
            while totals.len() > MOST_TOTALS {
                totals.pop_first();
            }
            open.number += 1;
            let begun = running.values().filter(|run| !run.booked.is_zero());
            let chunks =
                begun.filter_map(|run| run.chunk.map(|(job, chunk)| (job, chunk, run.booked)));
            open.running = RunningAttempts { host: self.host.clone(), chunks: chunks.collect() };
            // A gateway goes by the latest statement alone.
            unsaved.back_mut().into_iter().for_each(|last| last.running = Default::default());
            let next = Statement { number: open.number, ..Statement::default() };
            unsaved.push_back(std::mem::replace(open, next));
            unsaved.drain(..unsaved.len().saturating_sub(MOST_STATEMENTS));
            if let Some(old) = unsaved.iter_mut().nth_back(STATEMENTS_WITH_ATTEMPTS) {
                old.attempts = Vec::new();
            }
        }
        let first = unsaved.partition_point(|statement| statement.number <= sent);
        unsaved.range(first..).cloned().collect()
    }
}

impl Running {
    fn book(&mut self, statement: &mut Statement) {
        let time = self.stopwatch.elapsed().saturating_sub(self.booked);
        if time.is_zero() {
            return;
        }
        self.booked += time;
        let times = |count: u32| (time.as_micros() as u64).saturating_mul(count.into());
        let now = Quarter::at(UNIX_EPOCH.elapsed().unwrap_or_default());
        *statement.used.entry(self.user).or_default().entry(now).or_default() += Amounts {
            core_microseconds: times(self.held.cores),
            gpu_microseconds: times(self.held.gpu_parts) / u64::from(PARTS_OF_A_GPU),
            wide_area_bytes: 0,
        };
    }
}

impl Run {
    /// Times the task's kernel.
    pub fn follow(&mut self, task: &mut Task) {
        task.stopwatch = self.stopwatch.clone();
        let Some((job, attempt)) = &mut self.attempt else { return };
        attempt.chunk = task.number;
        let mut readings = self.meter.readings.lock().unwrap();
        readings.running.entry(self.number).and_modify(|run| run.chunk = Some((*job, task.number)));
    }

    pub fn succeed(&mut self, largest: Option<f64>) {
        if let Some((_, attempt)) = &mut self.attempt {
            attempt.output_bytes = Some(self.output_bytes);
            attempt.largest = largest;
        }
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        let Readings { running, open, .. } = &mut *self.meter.readings.lock().unwrap();
        let mut run = running.remove(&self.number).expect("only its own end removes a run");
        run.book(open);
        let is_listed = !run.booked.is_zero() && open.attempts.len() < MOST_ATTEMPTS;
        if let Some((job, attempt)) = self.attempt.take().filter(|_| is_listed) {
            let ended = UNIX_EPOCH.elapsed().unwrap_or_default();
            let host = self.meter.host.clone();
            open.attempts.push((job, Attempt { ended, host, took: run.booked, ..attempt }));
        }
    }
}
