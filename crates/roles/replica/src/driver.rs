//! Feeds the replica its events, and hands out its effects. All that can block is elsewhere.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use gridspan_catalog::Ticket;
use gridspan_io::tasks::{blocking, ticks};
use gridspan_model::{Peer, Time, job::Blob};
use gridspan_protocol::request::Response;
use gridspan_scheduler::{
    replica::{Effect, Event, HEARTBEAT, Replica, Start, WriteNumber, scrubber},
    scheduler::TICK,
};
use tokio::{sync::mpsc, task::JoinHandle};

use super::{
    Context, Input, QUEUED_INPUTS, blobs,
    disk::Writes,
    messages::MessageSender,
    reducer_io::{self, ReducerCommand},
    samples,
    save_log::SaveLog,
};

/// A replica that has no leader for this long says why, and again whenever the reason changes.
const QUIET_WAIT: Duration = Duration::from_secs(1);

pub(super) struct Driver {
    replica: Replica,
    started: Instant,
    now: Time,
    context: Arc<Context>,
    writes: Writes,
    reducer_io: mpsc::UnboundedSender<ReducerCommand>,
    sender: MessageSender,
    samples: std::sync::mpsc::Sender<samples::Change>,
    /// The last write that the log has been told is synced.
    synced: WriteNumber,
    listeners: BTreeMap<Ticket, mpsc::Sender<Response>>,
    /// Those that use spare capacity, and that an urgent one may replace.
    repairs: BTreeMap<Blob, JoinHandle<()>>,
    leader_status: LeaderStatus,
    save_log: SaveLog,
}

/// What has been logged of this replica's place in the cluster.
struct LeaderStatus {
    leader: Option<Peer>,
    since: Instant,
    reason: Option<String>,
}

impl Driver {
    pub fn new(context: Arc<Context>, start: Start, writes: Writes) -> Self {
        Self {
            replica: Replica::new(Time::default(), start),
            started: Instant::now(),
            now: Time::default(),
            writes,
            reducer_io: reducer_io::start(context.clone()),
            sender: MessageSender::new(context.fabric.clone()),
            samples: samples::start(&context.data),
            synced: WriteNumber::default(),
            listeners: BTreeMap::new(),
            repairs: BTreeMap::new(),
            leader_status: LeaderStatus { leader: None, since: Instant::now(), reason: None },
            save_log: SaveLog::default(),
            context,
        }
    }

    /// All waiting inputs are handled at one reading of the clock. The scheduler's round falls due
    /// by that clock, so a round that takes longer than its period would otherwise run again after
    /// every input.
    ///
    /// Raft's messages and writes come first, and once more before the scheduler has its turn.
    pub async fn run(mut self, mut inputs: mpsc::Receiver<Input>) -> ! {
        let (mut ticks, mut waiting) = (ticks(TICK), Vec::new());
        loop {
            let is_tick = tokio::select! {
                biased;
                _ = ticks.tick() => true,
                Ok(()) = self.writes.synced.changed() => false,
                () = self.context.mailbox.has_news.notified() => false,
                _ = inputs.recv_many(&mut waiting, QUEUED_INPUTS) => false,
            };
            self.sender.set_busy(true);
            waiting.extend((0..inputs.len()).map_while(|_| inputs.try_recv().ok()));
            self.now = Time(self.started.elapsed());
            // Taken before Raft's, so that none overtakes an entry that had come before it.
            let messages = self.context.mailbox.inbox.lock().unwrap().take_others();
            self.serve_raft();
            messages.into_iter().for_each(|message| self.handle(message));
            waiting.drain(..).for_each(|input| self.take(input));
            self.serve_raft();
            if is_tick {
                self.tick()
            } else {
                self.settle()
            }
            self.sender.set_busy(false);
            let took = Time(self.started.elapsed()) - self.now;
            if took > HEARTBEAT {
                tracing::info!(seconds = took.as_secs_f64(), "a turn of the loop held up the log");
            }
        }
    }

    fn serve_raft(&mut self) {
        let synced = *self.writes.synced.borrow_and_update();
        if std::mem::replace(&mut self.synced, synced) != synced {
            self.handle(Event::Persisted(synced));
        }
        let messages = self.context.mailbox.inbox.lock().unwrap().take_raft();
        messages.into_iter().for_each(|message| self.handle(message));
    }

    fn take(&mut self, input: Input) {
        match input {
            Input::Event(event) => self.handle(event),
            Input::Count(answer) => _ = answer.send(self.replica.count_copies(self.now)),
            Input::Request { ticket, user, request, responses } => {
                self.listeners.insert(ticket, responses);
                self.handle(Event::Request { ticket, user, request });
            }
        }
    }

    fn tick(&mut self) {
        self.writes.readings.send_modify(|noted| noted.clone_from(self.replica.readings()));
        let wall_clock = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.handle(Event::Tick { network: self.context.fabric.network(), wall_clock });
        let gone = self.listeners.extract_if(.., |_, responses| responses.is_closed());
        for (ticket, _) in gone.collect::<Vec<_>>() {
            self.handle(Event::HungUp(ticket));
        }
        self.settle();
        self.leader_status.log(&self.replica);
        self.save_log.write();
        self.context.waiting.send_replace(self.replica.why_waiting());
        if let Some(metrics) = &self.context.metrics {
            metrics.observe(self.context.fabric.peer(), &self.replica);
        }
    }

    pub fn handle(&mut self, event: Event) {
        self.sender.note_event(&event);
        if let Event::Reducer(event) = &event {
            self.save_log.note_event(event);
        }
        self.replica.handle_one_of_many(self.now, event);
        self.hand_out_effects();
    }

    fn settle(&mut self) {
        self.replica.settle(self.now);
        self.hand_out_effects();
    }

    fn hand_out_effects(&mut self) {
        while let Some(effect) = self.replica.poll() {
            // The receivers of these queues end only with the process.
            match effect {
                Effect::Send(to, message) => self.sender.send(to, &message),
                Effect::Persist(number, write) => {
                    drop(self.writes.log.send((number, write, self.replica.vouches_for(number))))
                }
                Effect::Respond { ticket, response, last } => self.respond(ticket, response, last),
                Effect::Collect(jobs) => drop(self.reducer_io.send(ReducerCommand::Collect(jobs))),
                Effect::Reducer(effect) => {
                    self.save_log.note_effect(&effect);
                    drop(self.reducer_io.send(ReducerCommand::Reducer(effect)))
                }
                Effect::Restock(order) => {
                    drop(self.reducer_io.send(ReducerCommand::Restock(order)))
                }
                Effect::Plan(questions) => {
                    let context = self.context.clone();
                    tokio::spawn(async move {
                        context
                            .tell(Event::Planned(blocking(move || questions.answer()).await))
                            .await
                    });
                }
                Effect::StoreSamples(job, samples) => drop(self.samples.send((job, Some(samples)))),
                Effect::DropSamples(job) => drop(self.samples.send((job, None))),
                Effect::Carried(carried) => blobs::store_carried(&self.context, carried),
                Effect::BlobStore(effect) => self.serve_scrubber(effect),
            }
        }
    }

    fn serve_scrubber(&mut self, effect: scrubber::Effect) {
        self.repairs.retain(|_, task| !task.is_finished());
        let task = tokio::spawn(blobs::carry_out(self.context.clone(), effect));
        match effect {
            scrubber::Effect::Repair(blob) => drop(self.repairs.insert(blob, task)),
            scrubber::Effect::Rescue(blob) => {
                self.repairs.remove(&blob).iter().for_each(JoinHandle::abort)
            }
            scrubber::Effect::Scrub(_) | scrubber::Effect::Drop(_) => {}
        }
    }

    fn respond(&mut self, ticket: Ticket, response: Response, last: bool) {
        let listener = self.listeners.get(&ticket);
        if let Some(listener) = listener.filter(|listener| last || listener.capacity() > 1) {
            // If it has hung up, the next tick finds out.
            let _ = listener.try_send(response);
        }
        if last {
            self.listeners.remove(&ticket);
        }
    }
}

impl LeaderStatus {
    fn log(&mut self, replica: &Replica) {
        if replica.leader() != self.leader {
            *self = Self { leader: replica.leader(), since: Instant::now(), reason: None };
            match self.leader {
                Some(leader) => tracing::info!(%leader, "the replicas have a leader"),
                None => tracing::info!("lost the leading replica"),
            }
        }
        let waited = self.since.elapsed() > QUIET_WAIT;
        let reason = waited.then(|| replica.why_waiting()).flatten();
        if let Some(reason) = reason.filter(|reason| Some(reason) != self.reason.as_ref()) {
            tracing::warn!("this replica waits: {reason}");
            self.reason = Some(reason);
        }
    }
}
