//! Asks a running kernel for checkpoints, and takes those that it declares whole.

mod declarations;
mod folder;

use std::{
    convert::Infallible,
    fs::File,
    io,
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use gridspan_model::job::Checkpointing;

pub(crate) use self::folder::Folder;
use crate::{
    Error, Runner, Task,
    compiled::Lease,
    sandbox::{Sandbox, Sightings},
    with_stderr,
};

/// How often a kernel's folder is looked at.
const POLL: Duration = Duration::from_millis(20);

/// How often a kernel that is to be signalled is searched for a handler.
const HANDLER_POLL: Duration = Duration::from_millis(250);

/// Without notice, so many times as long is left between two checkpoints as one took to pack.
const PAUSE_PER_COST: u32 = 4;

/// A kernel that runs on under notice is asked again after this time, and then ever more rarely.
const LEAST_NOTICE_PAUSE: Duration = Duration::from_secs(1);

/// What passes between one attempt and the node that keeps its checkpoints.
#[derive(Default)]
pub struct Checkpoints {
    /// The archive of the state with which the attempt begins.
    pub restored: Option<File>,
    /// Set by the node.
    pub has_notice: AtomicBool,
    /// The last that the kernel has declared, until the node takes it.
    pub latest: Mutex<Option<Snapshot>>,
    /// The kernel was signalled, and has ended without saying that it is done.
    pub was_cut_short: AtomicBool,
}

/// A state that a kernel has declared whole.
pub struct Snapshot {
    pub archive: File,
    /// For how long the attempt had run.
    pub after: Duration,
    pub is_after_notice: bool,
    /// What the kernel had used by then, which counts for every attempt that goes on from here.
    pub seen: Sightings,
}

/// One attempt's checkpoints, while its kernel runs.
struct Taker<'a> {
    runner: &'a Runner,
    task: &'a Task,
    sandbox: &'a Sandbox,
    compiled: &'a mut Lease,
    folder: &'a Folder,
    asked: Checkpointing,
    began: Instant,
    is_signalled: bool,
    /// The number of the last declaration that has been dealt with.
    taken: Option<u64>,
}

impl Runner {
    /// `None` unless the job has asked for checkpoints.
    pub(crate) async fn checkpoint_folder(
        &self,
        task: &Task,
        sandbox: &Sandbox,
    ) -> io::Result<Option<Folder>> {
        if self.setup.kernel.checkpointing.is_none() {
            return Ok(None);
        }
        let scratch = self.setup.policy.scratch.clone();
        let home = sandbox.home();
        let checkpoints = task.checkpoints.clone().unwrap_or_default();
        let create = move || Folder::create(&scratch, &home, checkpoints.restored.as_ref());
        tokio::task::spawn_blocking(create).await?.map(Some)
    }

    /// Runs the `chunk`. Its kernel is signalled only if somebody keeps the task's checkpoints.
    pub(crate) async fn take_checkpoints(
        &self,
        (task, folder): (&Task, Option<Folder>),
        (sandbox, compiled): (&Sandbox, &mut Lease),
        chunk: impl Future<Output = Result<String, Error>>,
    ) -> Result<String, Error> {
        let (Some(folder), Some(checkpoints), Some(asked)) =
            (&folder, &task.checkpoints, self.setup.kernel.checkpointing)
        else {
            return chunk.await;
        };
        if let Some(error) = folder.why_unwatched() {
            task.printed
                .note(&format!("no checkpoint can be taken on this node: inotify: {error}"));
        }
        let began = Instant::now();
        let mut taker = Taker {
            runner: self,
            task,
            sandbox,
            compiled,
            folder,
            asked,
            began,
            is_signalled: false,
            taken: None,
        };
        let outcome = tokio::select! {
            outcome = chunk => outcome,
            never = taker.ask_and_take(checkpoints), if folder.why_unwatched().is_none() => match never {},
        };
        let is_signalled = taker.is_signalled || sandbox.was_signalled(self.setup.takes_usr1());
        let is_cut_short = is_signalled && !folder.is_done();
        checkpoints.was_cut_short.store(is_cut_short, Relaxed);
        if is_cut_short || outcome.is_err() {
            // Many programs raise the signal again once they have saved their state.
            taker.take(checkpoints, outcome.is_err().then_some(asked.signal)).await;
        }
        let why = "the kernel was asked for a checkpoint, and exited without a new one and without \
                   leaving $GRIDSPAN_CHECKPOINT/done";
        match outcome {
            Ok(stderr) if is_cut_short => Err(Error::Kernel(with_stderr(why, &stderr))),
            outcome => outcome,
        }
    }
}

impl Taker<'_> {
    async fn ask_and_take(&mut self, checkpoints: &Checkpoints) -> Infallible {
        let mut asked_at = self.began;
        let mut noticed_at = None::<Instant>;
        let mut answered_at = None::<Instant>;
        let mut signal_at = None::<Instant>;
        let mut take_at = self.began;
        loop {
            tokio::time::sleep(POLL).await;
            let now = Instant::now();
            let is_news = noticed_at.is_none() && checkpoints.has_notice.load(Relaxed);
            noticed_at = noticed_at.or(is_news.then_some(now));
            let is_due_again = |(noticed, answered): (Instant, Instant)| {
                let cost = answered - asked_at;
                now - answered > LEAST_NOTICE_PAUSE.max(cost).max((now - noticed) / 4)
            };
            if is_news
                || noticed_at.zip(answered_at).is_some_and(is_due_again)
                || self.asked.every.is_some_and(|every| now - asked_at >= every)
            {
                self.folder.leave_notice();
                asked_at = now;
                answered_at = None;
                // A batch system that signals all of a node's processes has done this already.
                let has_come = is_news && self.sandbox.has_had(self.asked.signal);
                signal_at = (!has_come).then_some(now);
            }
            if signal_at.is_some_and(|due| now >= due) {
                let is_sent = self.sandbox.signal_handlers(self.asked.signal);
                self.is_signalled |= is_sent;
                signal_at = (!is_sent).then_some(now + HANDLER_POLL);
            }
            let is_declared =
                self.folder.declaration().is_some_and(|last| Some(last.number) != self.taken);
            if is_declared && (now >= take_at || noticed_at.is_some()) {
                self.take(checkpoints, None).await;
                answered_at = answered_at.or(Some(Instant::now()));
                take_at = Instant::now() + now.elapsed() * PAUSE_PER_COST;
            }
        }
    }

    /// Takes a state that is new, unless something has happened by which the attempt would not count.
    /// A process may have died of the `excused` signal.
    async fn take(&mut self, checkpoints: &Checkpoints, excused: Option<i32>) {
        let Some(declaration) =
            self.folder.declaration().filter(|last| Some(last.number) != self.taken)
        else {
            return;
        };
        let after = self.began.elapsed();
        let is_after_notice = checkpoints.has_notice.load(Relaxed);
        let packed = self.folder.pack(declaration).await;
        let seen = self.sightings().await;
        self.taken = Some(declaration.number);
        let why = match (packed, self.runner.mishap_so_far(self.sandbox, excused)) {
            (Err(error), _) => error.to_string(),
            (_, Some(mishap)) => mishap,
            _ if self.sandbox.was_signalled_other_than(self.asked.signal) => {
                "its node's processes have been signalled".into()
            }
            (Ok(None), _) => "it was changed or replaced before it could be read".into(),
            (Ok(Some(archive)), None) => {
                let snapshot = Snapshot { archive, after, is_after_notice, seen };
                *checkpoints.latest.lock().unwrap() = Some(snapshot);
                return;
            }
        };
        self.task.printed.note(&format!("a checkpoint is not kept: {why}"));
    }

    async fn sightings(&mut self) -> Sightings {
        let kernel = &self.runner.setup.kernel;
        if let Some(trace) = &self.sandbox.trace {
            self.compiled.adopt(kernel, &trace.take_used_of_cache());
            trace.inherit(self.compiled.sources_of(kernel));
        }
        let seen = self.sandbox.sightings().await;
        let named = self.task.sightings.lock().unwrap();
        let mut all = Sightings::untraced(named.paths.clone());
        all.is_complete = named.is_complete || self.runner.traces_paths();
        seen.into_iter().for_each(|seen| all.add(seen));
        all
    }
}
