//! Feeds the gateway's state machine its events, and carries out its effects. It never waits.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use futures::FutureExt;
use gridspan_catalog::message::Message;
use gridspan_io::tasks::{Tasks, ticks};
use gridspan_model::{
    Chunk, ChunkSet, FileId, HostId, JobId, NodeId, PartialId, Peer, Role, Time, status::MemoryUse,
};
use gridspan_protocol::{
    lease::is_step,
    message::{FromNode, ToNode},
};
use gridspan_site::gateway::{Effect, Event, Gateway, TICK};
use gridspan_transport::wire;
use tokio::{
    sync::{mpsc, watch},
    time::Instant,
};

use super::{
    Context, broadcast, cache,
    fetch::{self, Ends},
    job::GatewayJob,
    notification::{Notification, SessionId},
    upload::{self, Upload},
    verification::verify_input,
};

/// The task that owns the gateway's state machine.
pub struct Driver {
    context: Arc<Context>,
    gateway: Gateway,
    started: Instant,
    /// A session whose queue has overflowed has lost it, and is about to end.
    sessions: HashMap<NodeId, (SessionId, Option<mpsc::Sender<ToNode>>)>,
    /// The memory of each node's host.
    memory: HashMap<NodeId, (HostId, MemoryUse)>,
    tasks: Tasks<(JobId, Task), Event>,
    warming: Tasks<(), Event>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Task {
    Cache,
    Verify,
    Broadcast(FileId),
    Fetch(Chunk),
    Upload(PartialId),
}

impl Driver {
    pub fn new(context: Arc<Context>, gateway: Gateway) -> Self {
        let (sessions, tasks, warming) = Default::default();
        Self {
            context,
            gateway,
            started: Instant::now(),
            sessions,
            memory: HashMap::new(),
            tasks,
            warming,
        }
    }

    pub async fn run(
        mut self,
        mut notifications: mpsc::Receiver<Notification>,
        mut messages: mpsc::Receiver<(Peer, Bytes)>,
    ) {
        let (mut ticks, cleared) = (ticks(TICK), self.context.cache.here.cleared.clone());
        self.follow_terms();
        loop {
            let mut is_tick_due = false;
            tokio::select! {
                Some(event) = self.tasks.next() => self.handle(event),
                Some(event) = self.warming.next() => self.handle(event),
                () = cleared.notified() => self.handle(Event::CacheCleared),
                Some(notifications) = notifications.recv() => self.hear(notifications),
                Some((from, bytes)) = messages.recv() => self.receive(from, &bytes),
                _ = ticks.tick() => is_tick_due = true,
            }
            self.catch_up(&mut notifications, &mut messages);
            if is_tick_due {
                self.tick();
            }
        }
    }

    /// Takes all that waits. Tokio would end the driver's turn after 128 events, and its next turn
    /// comes after that of every other task. On a busy gateway each node's session adds a message
    /// meanwhile, so the driver of a large site would fall ever further behind.
    fn catch_up(
        &mut self,
        notifications: &mut mpsc::Receiver<Notification>,
        messages: &mut mpsc::Receiver<(Peer, Bytes)>,
    ) {
        for (from, bytes) in take_waiting(messages) {
            self.receive(from, &bytes);
        }
        for notification in take_waiting(notifications) {
            self.hear(notification);
        }
        for _ in 0..self.tasks.count() {
            let Some(event) = self.tasks.try_next() else { break };
            self.handle(event);
        }
    }

    fn tick(&mut self) {
        self.follow_terms();
        // An MPI broadcast is to bring little more than its size into a site, and padding counts.
        self.context.fabric.ration_probes(self.context.site_proxies.any_runs());
        let jobs = self.context.jobs.borrow();
        let parts = jobs.iter().filter_map(|(&id, job)| Some((id, job.compression_ratio()?)));
        self.gateway.set_compression(parts.collect());
        for (&id, job) in jobs.iter() {
            job.set_time_left(self.gateway.time_left(id));
            if self.gateway.is_input_touched(id) {
                job.manifest.is_verified.send_replace(true);
            }
            if let Some(chunks) = self.gateway.left_out(id) {
                publish(&job.left_out, chunks.clone());
            }
        }
        drop(jobs);
        self.gateway.set_disk_budget(self.context.store.disk.total_bytes());
        self.handle(Event::Tick(self.context.fabric.network()));
        publish(&self.context.is_site_busy, self.gateway.is_site_busy());
    }

    fn follow_terms(&mut self) {
        self.context.governor.expect_policy(self.gateway.policy_edition());
        let terms = self.context.governor.terms();
        if self.gateway.set_terms(&terms) {
            for node in Vec::from_iter(self.sessions.keys().copied()) {
                self.carry_out(Effect::Tell(node, ToNode::Terms(terms.clone())));
            }
        }
    }

    fn receive(&mut self, from: Peer, bytes: &[u8]) {
        match wire::decode(bytes) {
            Ok(message) => {
                if let (Message::Directive(directive), Role::Replica) = (&message, from.role) {
                    self.context.checkpoints.kept.forget_ended(directive.next_job, &directive.open);
                }
                self.handle(Event::Message { from, message })
            }
            Err(error) => tracing::warn!(%from, %error, "cannot read a message"),
        }
        for (&job, &number) in self.gateway.closing_checks() {
            self.context.job(job).inspect(|job| publish(&job.closing_check, Some(number)));
        }
        publish(&self.context.last_seen, self.gateway.seen());
        publish(&self.context.scheduler, self.gateway.scheduler());
        publish(&self.context.voters, self.gateway.voters().to_vec());
        let config = self.context.fabric.config();
        let sites = config.sites.iter().map(|site| site.name);
        let leaders = sites.filter_map(|site| Some((site, self.gateway.leader_of(site)?)));
        publish(&self.context.leaders, leaders.collect());
    }

    fn hear(&mut self, notifications: Notification) {
        match notifications {
            Notification::Joined(id, hello, queue) => {
                self.sessions.insert(id.node, (id, Some(queue)));
                self.memory.insert(id.node, (hello.host, MemoryUse::default()));
                self.handle(Event::NodeJoined(hello));
                self.carry_out(Effect::Tell(id.node, ToNode::Terms(self.context.governor.terms())));
            }
            Notification::Said(id, FromNode::Usage(usage)) => {
                let memory = MemoryUse { used_mib: usage.used_mib, total_mib: usage.total_mib };
                self.memory.entry(id.node).and_modify(|known| known.1 = memory);
            }
            Notification::Said(id, FromNode::Used(statement)) => {
                if let Some(number) = self.context.accounts.enter(id.node, statement) {
                    self.carry_out(Effect::Tell(id.node, ToNode::Saved(number)));
                }
            }
            Notification::Keepers(job, asker) => {
                let keepers = self.gateway.keepers(job).map(|hello| (hello.host, hello.address));
                drop(asker.send(keepers.collect()));
            }
            Notification::Occupancy(asker) => drop(asker.send(self.gateway.occupancy())),
            Notification::Said(id, message) if self.is_current(id) => {
                self.handle(Event::NodeSaid(id.node, message));
            }
            Notification::Left(id) if self.is_current(id) => {
                self.sessions.remove(&id.node);
                self.memory.remove(&id.node);
                self.context.accounts.forget(id.node);
                self.handle(Event::NodeLeft(id.node));
            }
            Notification::Cached(job, chunks) if self.context.job(job).is_some() => {
                self.handle(Event::Cached { job, chunks });
            }
            Notification::Said(..) | Notification::Left(_) | Notification::Cached(..) => {}
            Notification::Confirmed(job, chunks) => {
                if self.context.job(job).is_some() {
                    self.handle(Event::Confirmed { job, chunks })
                }
            }
            Notification::Step(part) => self.handle(Event::Step(part)),
            Notification::StepEnded(job) => self.handle(Event::StepEnded(job)),
            Notification::Deferred(warming) => self.handle(Event::Deferred(warming)),
            Notification::Gang(gang, status) => self.handle(Event::Gang(gang, status)),
            Notification::BroadcastFailed(job, fault) => {
                self.handle(Event::BroadcastFailed { job, fault })
            }
        }
    }

    /// Each host counts once, however many nodes it has.
    fn site_memory(&self) -> MemoryUse {
        let hosts: HashMap<_, _> = self.memory.values().copied().collect();
        hosts.values().fold(MemoryUse::default(), |sum, host| MemoryUse {
            used_mib: sum.used_mib.saturating_add(host.used_mib),
            total_mib: sum.total_mib.saturating_add(host.total_mib),
        })
    }

    fn is_current(&self, id: SessionId) -> bool {
        self.sessions.get(&id.node).is_some_and(|&(current, _)| current == id)
    }

    fn handle(&mut self, event: Event) {
        if !matches!(event, Event::Tick(_)) {
            tracing::debug!(?event);
        }
        self.context.metrics.count(&event, self.sessions.len());
        self.gateway.handle(Time(self.started.elapsed()), event);
        while let Some(effect) = self.gateway.poll() {
            tracing::debug!(?effect);
            self.carry_out(effect);
        }
    }

    fn carry_out(&mut self, effect: Effect) {
        let context = self.context.clone();
        match effect {
            Effect::Send(to, mut message) => {
                if let Message::Report(report) = &mut message
                    && !report.jobs.is_empty()
                {
                    let memory = self.site_memory();
                    for (&id, report) in &mut report.jobs {
                        report.memory = memory;
                        let waiting = context.job(id).filter(|_| !report.has_files);
                        report.arriving =
                            waiting.and_then(|job| super::broadcast::awaited_file(&job));
                        report.left_out = context
                            .job(id)
                            .and_then(|it| it.left_out_hashed.lock().unwrap().clone());
                    }
                }
                context.fabric.send(to, wire::encode(&message))
            }
            Effect::Tell(node, order) => {
                if let ToNode::Compute { job, chunk } | ToNode::Join { job, chunk, .. } = order
                    && let Some(location) = fetch::locate(&context, job, chunk).map(Box::new)
                {
                    self.carry_out(Effect::Tell(node, ToNode::ChunkIsAt { job, chunk, location }));
                }
                if let Some((_, queue)) = self.sessions.get_mut(&node) {
                    queue.take_if(|queue| queue.try_send(order).is_err());
                }
            }
            Effect::Leadership(epoch) => {
                tracing::info!(
                    ?epoch,
                    "{}",
                    if epoch.is_some() { "leading" } else { "standing by" }
                );
                context.metrics.leading.set(epoch.is_some().into());
            }
            Effect::Open { job: id, work, owner } => {
                let is_inherited = !self.gateway.is_first_leader_of(id);
                let job = Arc::new(GatewayJob::new(&context, id, work, owner, is_inherited));
                self.tasks.start((id, Task::Cache), follow_cache(context.clone(), job.clone()));
                let verify = futures::future::join(
                    verify_input(context.clone(), job.clone()),
                    super::verification::check_reads(context.clone(), job.clone()),
                );
                self.tasks.start((id, Task::Verify), verify.then(|_| std::future::pending()));
                context.jobs.send_modify(|jobs| drop(jobs.insert(id, job)));
                self.broadcast(id);
            }
            Effect::Gang(gang, effect) => {
                context.site_proxies.perform(context.clone(), gang, effect)
            }
            Effect::Broadcast(job) => self.job(job).wants_files.cancel(),
            Effect::Fetch { job, chunk, .. } if self.job(job).work.survey.has_no_input => {
                let fetched = Event::Fetched { job, chunk, outcome: Ok(()) };
                self.tasks.start((job, Task::Fetch(chunk)), async { fetched });
            }
            Effect::Fetch { job, chunk, via, from, priority } => {
                let reason = self.gateway.reason_to_fetch(job, chunk);
                let ends = Ends { via, from };
                let task = fetch::fetch(context, self.job(job), chunk, ends, priority, reason);
                let task = task.map(move |outcome| Event::Fetched { job, chunk, outcome });
                self.tasks.start((job, Task::Fetch(chunk)), task);
            }
            Effect::Raise { job, chunk, priority } => fetch::raise(&self.job(job), chunk, priority),
            Effect::Release { job, chunk } => {
                self.tasks.stop((job, Task::Fetch(chunk)));
                self.job(job).chunks.lock().unwrap().remove(&chunk);
            }
            Effect::GiveUpStep(job, why) => context.steps.tell(job, Err(why)),
            Effect::Upload { job, partial, from, .. } if is_step(job) => {
                context.steps.tell(job, Ok((partial, from)))
            }
            Effect::Upload { job, partial, via, from, to, bytes, priority } => {
                let user = self.job(job).owner.user();
                let upload = Upload { job, partial, from, to, bytes, priority, user };
                let task = upload::upload(context, upload, via);
                let task = task.map(move |outcome| Event::Uploaded { job, partial, outcome });
                self.tasks.start((job, Task::Upload(partial)), task);
            }
            Effect::Warm(None) => self.warming.stop(()),
            Effect::Warm(Some(warming)) => {
                self.warming.start((), cache::warm(context, warming).map(|()| Event::Warmed));
            }
            Effect::Close(job) => {
                context.steps.tell(job, Err("the site has another leader".into()));
                self.tasks.stop_all(|&(owner, _)| owner == job);
                context.jobs.send_modify(|jobs| drop(jobs.remove(&job)));
            }
        }
    }

    fn broadcast(&mut self, id: JobId) {
        let job = self.job(id);
        for file in job.work.file_ids() {
            let task = broadcast::run(self.context.clone(), job.clone(), file);
            let task = task.map(move |fault| Event::BroadcastFailed { job: id, fault });
            self.tasks.start((id, Task::Broadcast(file)), task);
        }
    }

    fn job(&self, id: JobId) -> Arc<GatewayJob> {
        self.context.job(id).expect("a job is opened before anything is done for it")
    }
}

async fn follow_cache(context: Arc<Context>, job: Arc<GatewayJob>) -> Event {
    let at_home = super::held::chunks_at_home(&context.fabric, &job.work.survey);
    let report = |chunks: ChunkSet| {
        context.notifications.send(Notification::Cached(job.id, chunks.with(&at_home))).map(drop)
    };
    tokio::join!(
        job.cache.follow(&context, &job.manifest, report),
        cache::confirm_ahead(&context, &job)
    )
    .0
}

/// What is in the queue now, but not what is added meanwhile.
fn take_waiting<T>(queue: &mut mpsc::Receiver<T>) -> impl Iterator<Item = T> {
    (0..queue.len()).map_while(|_| queue.try_recv().ok())
}

fn publish<T: PartialEq>(sender: &watch::Sender<T>, value: T) {
    if *sender.borrow() != value {
        sender.send_replace(value);
    }
}
