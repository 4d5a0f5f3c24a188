//! Feeds the worker its events, and carries out its effects.
//!
//! It runs on the control thread, and hands all that touches a job to the work thread, which begins
//! its tasks in the order in which they were handed over.

use std::{
    collections::{HashMap, HashSet},
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::FutureExt;
use gridspan_gang::rank_launcher;
use gridspan_io::tasks::{Tasks, ticks};
use gridspan_model::{Chunk, JobId, PartialId, Peer, User, job::Divisible};
use gridspan_protocol::{
    call::Location,
    message::{ChunkFault, FromNode, ToNode},
};
use gridspan_site::worker::{Effect, Event, TICK, Worker};
use tokio::sync::{mpsc, oneshot};

use super::{
    Context, allocation, combine, compute, job::NodeJob, load, notice::Notice, prepare,
    session::SessionEvent,
};

/// A node that is stopping waits so long for a leader to take its work. A change of leader takes less.
const LEADER_PATIENCE: Duration = Duration::from_secs(3);

/// The task that owns the node's state machine.
pub struct Driver {
    context: Arc<Context>,
    worker: Worker,
    sessions: HashMap<Peer, mpsc::Sender<FromNode>>,
    /// Kept apart from the open jobs, so that a job whose folders could not be made is tried again.
    described: HashMap<JobId, (Arc<Divisible>, u64, User)>,
    /// The chunk that each gateway has last named, and where it is.
    located: HashMap<Peer, ((JobId, Chunk), Location)>,
    /// The chunks that are about to be computed a second time for `--verify`.
    verifying: HashSet<(JobId, Chunk)>,
    tasks: Tasks<(JobId, Task), Event>,
    /// Lets the ranks of the latest rank launcher start.
    drained: Option<oneshot::Sender<()>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Task {
    LaunchRanks,
    Prepare,
    Chunk(Chunk),
    Combine(PartialId),
}

impl Driver {
    pub fn new(context: Arc<Context>) -> Self {
        Self {
            worker: Worker::new(&context.hello.resources),
            context,
            sessions: HashMap::new(),
            described: HashMap::new(),
            located: HashMap::new(),
            verifying: HashSet::new(),
            tasks: Tasks::default(),
            drained: None,
        }
    }

    /// Returns when the node's allocation ends or is to be given back, or when it has been stopped and
    /// has handed over its work.
    pub async fn run(
        mut self,
        mut events: mpsc::Receiver<SessionEvent>,
        mut news: mpsc::Receiver<Event>,
        end: allocation::End,
    ) {
        let mut ticks = ticks(TICK);
        let mut last_busy = Instant::now();
        let mut last_led = Instant::now();
        let mut notice = self.context.notice.clone();
        self.handle(Event::TimeLeft(allocation::promised_time(&self.context, &end)));
        while allocation::time_left(&end).is_none_or(|left| !left.is_zero()) {
            tokio::select! {
                Some(event) = self.tasks.next() => self.handle(event),
                Some(events) = events.recv() => self.hear(events),
                Some(event) = news.recv() => self.handle(event),
                Ok(()) = notice.changed() => self.tick(&end),
                _ = ticks.tick() => {
                    self.tick(&end);
                    if self.worker.is_idle() && let Some(why) = allocation::reason_to_leave(&self.context, last_busy.elapsed()) {
                        return tracing::info!("gives its allocation back, since {why}");
                    }
                }
            }
            if !self.worker.is_idle() {
                last_busy = Instant::now();
            }
            if self.worker.leader().is_some() {
                last_led = Instant::now();
            }
            if *notice.borrow() == Notice::Stopping && !self.has_work_to_hand_over(last_led) {
                return;
            }
        }
    }

    fn tick(&mut self, end: &allocation::End) {
        self.handle(Event::TimeLeft(allocation::promised_time(&self.context, end)));
        self.handle(Event::Tick);
    }

    /// A node with ranks does not stay. The signal may have made them stop early, and their job must
    /// restart in any case.
    fn has_work_to_hand_over(&self, last_led: Instant) -> bool {
        !self.worker.is_idle() && !self.worker.has_ranks() && last_led.elapsed() < LEADER_PATIENCE
    }

    fn hear(&mut self, events: SessionEvent) {
        match events {
            SessionEvent::Began(gateway, sender) => {
                tokio::spawn(self.context.meter.clone().report(gateway, sender.downgrade()));
                self.sessions.insert(gateway, sender);
                self.context.gateways.lock().unwrap().insert(gateway);
            }
            SessionEvent::Told(gateway, ToNode::Saved(number)) => {
                self.context.meter.note_saved(gateway, number)
            }
            SessionEvent::Told(gateway, ToNode::Terms(terms)) => {
                self.context.work.spawn(super::terms::obey(self.context.clone(), terms.clone()));
                self.handle(Event::Told(gateway, ToNode::Terms(terms)));
            }
            SessionEvent::Told(gateway, ToNode::ChunkIsAt { job, chunk, location }) => {
                self.located.insert(gateway, ((job, chunk), *location));
            }
            SessionEvent::Told(_, ToNode::Verifies { job, chunk }) => {
                self.verifying.insert((job, chunk));
            }
            SessionEvent::ShutOut => {
                self.handle(Event::ShutOut);
                let context = self.context.clone();
                self.context.work.spawn(async move { context.warm.stop_where(|_| true) });
            }
            SessionEvent::Told(gateway, order) => self.handle(Event::Told(gateway, order)),
            SessionEvent::Ended(gateway) => {
                self.sessions.remove(&gateway);
                self.context.gateways.lock().unwrap().remove(&gateway);
                self.handle(Event::SessionEnded(gateway));
            }
        }
    }

    fn handle(&mut self, event: Event) {
        tracing::debug!(?event);
        let work = self.context.work.clone();
        let _spawns_there = work.enter();
        if let Event::Prepared { job, outcome: Ok(()) } = event {
            self.context.file_arrivals.note(job);
            let task = self.job(job).then(prepare::watch);
            let task = task.map(move |why| Event::Prepared { job, outcome: Err(why) });
            self.tasks.start((job, Task::Prepare), task);
        }
        self.worker.handle(event);
        *self.context.leader.lock().unwrap() = self.worker.leader();
        while let Some(effect) = self.worker.poll() {
            self.carry_out(effect);
        }
    }

    fn carry_out(&mut self, effect: Effect) {
        let context = self.context.clone();
        match effect {
            Effect::Say(gateway, message) => self.say(gateway, message),
            Effect::Open { job, work, chunks, owner } => {
                drop(self.described.insert(job, (work, chunks, owner)))
            }
            Effect::Prepare { job, from } => {
                let task = self.job(job).then(move |job| prepare::prepare(context, job, from));
                let task = task.map(move |outcome| Event::Prepared { job, outcome });
                self.tasks.start((job, Task::Prepare), task);
            }
            Effect::Load { job, chunk, from } => {
                let located =
                    self.located.remove(&from).filter(|(named, _)| *named == (job, chunk));
                let location = located.map(|(_, location)| location);
                let task = self.job(job).then(move |job| load::load(context, job, chunk, location));
                let task = task.map(move |outcome| Event::Loaded { job, chunk, outcome });
                self.tasks.start((job, Task::Chunk(chunk)), task);
            }
            Effect::Run { job, chunk, node_set } => {
                let verifies = self.verifying.remove(&(job, chunk));
                let task = self.job(job).then(async move |job| {
                    let alarm = job.as_ref().map(|job| job.alarm.clone()).unwrap_or_default();
                    let computing = compute::compute(context, job, chunk, node_set, verifies);
                    alarm.guard(computing).await.unwrap_or(Err(ChunkFault::Input))
                });
                let task = task.map(move |outcome| Event::Ran { job, chunk, outcome });
                self.tasks.start((job, Task::Chunk(chunk)), task);
            }
            Effect::Abandon { job, chunk } => {
                self.tasks.stop((job, Task::Chunk(chunk)));
                tokio::spawn(
                    async move { drop(context.job(job).map(|job| job.inputs.take(chunk))) },
                );
            }
            Effect::Combine { job, target, parts } => {
                let task =
                    self.job(job).then(move |job| combine::combine(context, job, target, parts));
                let task = task.map(move |outcome| Event::Combined { job, target, outcome });
                self.tasks.start((job, Task::Combine(target)), task);
            }
            Effect::Discard { job, partial } => {
                tokio::spawn(async move {
                    if let Some(job) = context.job(job) {
                        job.discard(partial).await;
                    }
                });
            }
            Effect::LaunchRanks(gang, gateway) => {
                let (sender, drained) = oneshot::channel();
                self.drained = Some(sender);
                self.tasks.stop_all(|&(_, task)| task == Task::LaunchRanks);
                let alarm = context.exposures.alarm_for_new_ranks();
                let task = rank_launcher::take(
                    super::rank_services::describe(context),
                    gang,
                    gateway,
                    drained,
                    alarm.rung(),
                );
                self.tasks.start(
                    (gang.job, Task::LaunchRanks),
                    task.map(move |_| Event::RanksEnded(gang)),
                );
            }
            Effect::Drained => drop(self.drained.take().map(|drained| drained.send(()))),
            Effect::Close(job) => {
                self.tasks.stop_all(|&(owner, _)| owner == job);
                self.described.remove(&job);
                self.verifying.retain(|&(owner, _)| owner != job);
                tokio::spawn(async move {
                    let closed = context.jobs.lock().unwrap().remove(&job);
                    drop(closed);
                });
            }
        }
    }

    fn say(&mut self, gateway: Peer, message: FromNode) {
        if self.sessions.get(&gateway).is_some_and(|queue| queue.try_send(message).is_err()) {
            self.sessions.remove(&gateway);
        }
    }

    /// The job, whose folders are made when it is first wanted.
    fn job(&self, id: JobId) -> impl Future<Output = io::Result<Arc<NodeJob>>> + use<> {
        let (context, (work, chunks, owner)) = (self.context.clone(), self.described[&id].clone());
        async move {
            if let Some(job) = context.job(id) {
                return Ok(job);
            }
            let job = Arc::new(NodeJob::open(&context, id, owner, work, chunks)?);
            context.jobs.lock().unwrap().insert(id, job.clone());
            Ok(job)
        }
    }
}
