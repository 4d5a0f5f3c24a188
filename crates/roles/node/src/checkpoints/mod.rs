//! One attempt's checkpoints: it begins from the chunk's furthest, and hands its own to a gateway.
//!
//! A checkpoint becomes part of another attempt's output. So it is kept only if it passes the checks of the
//! job's input, files and reads that an output must pass.

mod gateways;

use std::{
    collections::BTreeSet,
    convert::Infallible,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use gridspan_catalog::tuning::CHECKPOINT_NOTICE;
use gridspan_executor::{Checkpoints, Error, Printed, Runner, Snapshot, Task};
use gridspan_io::tasks::blocking;
use gridspan_model::{Chunk, Digest, Peer, codec};
use gridspan_protocol::{
    checkpoint::{Checkpoint, Name},
    message::{ChunkFault, Computed},
};
use tokio::time::sleep;

use super::{
    Context, allocation,
    compute::{self, own_fault},
    input::Input,
    job::NodeJob,
    notice::{self, Notice},
    unpacked::Unpacked,
};

/// How often the node looks for a new checkpoint, and at the time that it has left.
const POLL: Duration = Duration::from_millis(20);

/// Without notice, so many times as long is left between two checkpoints as one took to hand over.
const PAUSE_PER_COST: u32 = 4;

/// What a running attempt's checkpoints are checked against.
pub struct Attempt<'a> {
    pub input: &'a Input,
    pub task: &'a Task,
    pub files: &'a Arc<Unpacked>,
    pub runner: &'a Runner,
}

/// Keeps one attempt's checkpoints.
pub struct Keeper {
    context: Arc<Context>,
    job: Arc<NodeJob>,
    name: Name,
    pub checkpoints: Arc<Checkpoints>,
    /// That with which the attempt began.
    restored: Option<Checkpoint>,
    /// The gateways that have any of the chunk's.
    holders: BTreeSet<Peer>,
    /// A gateway has taken a state that differs from the restored one.
    has_advanced: bool,
}

impl Keeper {
    /// `None` unless the job has asked for checkpoints. One that cannot be had is passed over.
    pub async fn begin(
        context: &Arc<Context>,
        job: &Arc<NodeJob>,
        (chunk, input): (Chunk, Digest),
        verifies: bool,
        printed: &Printed,
    ) -> Option<Self> {
        let work = &job.work;
        work.kernel.checkpointing?;
        // Two outputs that are to be compared must share no checkpoint, and each stands for one site.
        let witness = work.acceptance.verify.map(|_| (context.fabric.peer().site, verifies));
        let identity = codec::encode(&(job.owner, &work.kernel, &work.files, input, witness));
        let name = Name { job: job.id, chunk, work: Digest(blake3::hash(&identity).into()) };
        let found = gateways::find(context, name, &work.needs).await.unwrap_or_default();
        let mut restored = None;
        for &held in &found {
            match gateways::fetch(context, job, held).await {
                Ok(archive) => {
                    let seconds = held.checkpoint.worked.as_secs_f64();
                    printed
                        .note(&format!("it goes on from a checkpoint of {seconds:.1} s of work"));
                    restored = Some((held.checkpoint, archive));
                    break;
                }
                Err(error) => {
                    printed.note(&format!("{}'s checkpoint is passed over: {error}", held.holder))
                }
            }
        }
        let (restored, archive) = restored.unzip();
        Some(Self {
            context: context.clone(),
            job: job.clone(),
            name,
            checkpoints: Arc::new(Checkpoints { restored: archive, ..Checkpoints::default() }),
            restored,
            holders: found.iter().map(|held| held.holder).collect(),
            has_advanced: false,
        })
    }

    fn worked_before(&self) -> Duration {
        self.restored.map(|checkpoint| checkpoint.worked).unwrap_or_default()
    }

    /// Keeps the checkpoints of the kernel that is `running`. A fault ends the attempt.
    pub async fn during(
        &mut self,
        attempt: Attempt<'_>,
        running: impl Future<Output = Result<String, Error>>,
    ) -> Result<Result<String, Error>, ChunkFault> {
        let began = Instant::now();
        let context = self.context.clone();
        let checkpoints = self.checkpoints.clone();
        let has_ended = AtomicBool::new(false);
        let ran = {
            let mut keeping = pin!(self.keep_all(&attempt, &has_ended));
            let ran = tokio::select! {
                ran = running => ran,
                Err(fault) = &mut keeping => return Err(fault),
                never = pass_on_notice(&context, &checkpoints) => match never {},
            };
            if ran.is_ok() {
                return Ok(ran);
            }
            has_ended.store(true, Relaxed);
            keeping.await.map(|()| ran)?
        };
        // Without the timeout, a kernel that takes checkpoints and never ends would go on for ever.
        let worked = self.worked_before().saturating_add(began.elapsed());
        let is_in_time = self.job.work.kernel.timeout.is_none_or(|timeout| worked < timeout);
        let goes_on = checkpoints.has_notice.load(Relaxed) || self.has_advanced && is_in_time;
        match checkpoints.was_cut_short.load(Relaxed) && goes_on {
            true => Err(ChunkFault::Interrupted),
            false => Ok(ran),
        }
    }

    /// Returns once the kernel `has_ended` and its last checkpoint is dealt with.
    async fn keep_all(
        &mut self,
        attempt: &Attempt<'_>,
        has_ended: &AtomicBool,
    ) -> Result<(), ChunkFault> {
        let mut due = Instant::now();
        loop {
            let is_last = has_ended.load(Relaxed);
            let is_due =
                is_last || self.checkpoints.has_notice.load(Relaxed) || Instant::now() >= due;
            let snapshot = self.checkpoints.latest.lock().unwrap().take_if(|_| is_due);
            if let Some(snapshot) = snapshot {
                let began = Instant::now();
                let is_after_notice = snapshot.is_after_notice;
                // The chunk goes on elsewhere at once, with nothing lost, and this node can leave.
                if self.keep(attempt, snapshot).await?
                    && is_after_notice
                    && is_leaving(&self.context)
                {
                    return Err(ChunkFault::Interrupted);
                }
                due = Instant::now() + began.elapsed() * PAUSE_PER_COST;
            }
            if is_last {
                return Ok(());
            }
            sleep(POLL).await;
        }
    }

    /// Says whether a gateway has taken it.
    async fn keep(
        &mut self,
        attempt: &Attempt<'_>,
        snapshot: Snapshot,
    ) -> Result<bool, ChunkFault> {
        let Attempt { input, task, files, runner } = *attempt;
        let boxes = task.clone();
        if !input.is_intact().await || !blocking(move || boxes.is_intact()).await {
            // The attempt's own end says whose fault that is.
            return Ok(false);
        }
        compute::judge(&self.context, &self.job, files, runner, snapshot.seen, Ok(String::new()))
            .await?;
        let (file, archive) = gateways::describe(snapshot.archive).await.map_err(own_fault)?;
        let worked = self.worked_before().saturating_add(snapshot.after);
        let checkpoint = Checkpoint { name: self.name, archive, worked };
        let kept = gateways::keep(&self.context, checkpoint, &self.job.work.needs, &file).await;
        match &kept {
            Ok(holder) => {
                self.holders.insert(*holder);
                self.has_advanced |=
                    self.restored.is_none_or(|restored| restored.archive != archive);
                tracing::info!(job = %self.job.id, chunk = self.name.chunk, ?worked, archive.bytes, "a checkpoint is kept");
            }
            Err(why) => task.printed.note(&format!("a checkpoint is not kept: {why}")),
        }
        Ok(kept.is_ok())
    }

    /// Removes the checkpoints of a chunk that is computed. So it does if the attempt has failed and got
    /// no further: the state itself may be at fault, and must not get a sound chunk condemned.
    pub async fn conclude(
        self,
        mut outcome: Result<Computed, ChunkFault>,
    ) -> Result<Computed, ChunkFault> {
        let is_spent = match &mut outcome {
            Ok(computed) => {
                // The site learns what a whole chunk costs.
                computed.took = computed.took.saturating_add(self.worked_before());
                true
            }
            Err(ChunkFault::Kernel(_)) => self.restored.is_some() && !self.has_advanced,
            Err(_) => false,
        };
        if is_spent && !self.holders.is_empty() {
            let _ = gateways::remove(&self.context, self.name, self.holders).await;
        }
        outcome
    }
}

fn is_leaving(context: &Context) -> bool {
    *context.notice.borrow() == Notice::Stopping
        || allocation::time_left(&context.end).is_some_and(|left| left <= CHECKPOINT_NOTICE)
}

async fn pass_on_notice(context: &Context, checkpoints: &Checkpoints) -> Infallible {
    while !notice::is_given(context) && !is_leaving(context) {
        sleep(POLL).await;
    }
    checkpoints.has_notice.store(true, Relaxed);
    std::future::pending().await
}
