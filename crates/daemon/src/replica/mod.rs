//! A replica's driver. Its loop only decides and hands out work: all that can block is elsewhere.

mod blobs;
mod disk;
mod messages;
mod operator;
mod partials;
mod serve;

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{Arc, atomic::AtomicU64},
    time::{Duration, Instant, SystemTime},
};

use anyhow::Context as _;
pub use disk::{found, refound};
use gridspan_fabric::{Fabric, Home};
use gridspan_model::{JobId, Peer, Time};
use gridspan_schedule::{
    keeper,
    replica::{Effect, Event, Replica, Start, Ticket, custodian},
    request::{Request, Response},
    scheduler::TICK,
};
use gridspan_store::{partial::Partials, vault::Vault};
pub use operator::set_retired;
use tokio::{
    sync::{mpsc, watch},
    time::MissedTickBehavior,
};

use crate::metrics;

/// The loop takes microseconds over each, so this fills only if the process is being starved.
const QUEUED_INPUTS: usize = 1024;

/// A listener that is this far behind loses some progress reports. One place is kept for the last.
const QUEUED_RESPONSES: usize = 8;

/// A replica that has no leader for this long says why, and again whenever the reason changes.
const QUIET_WAIT: Duration = Duration::from_secs(1);

pub struct Options {
    pub data: PathBuf,
    pub trust_disk: bool,
}

/// What the loop shares with the tasks that it starts.
struct Context {
    fabric: Fabric,
    data: PathBuf,
    metrics: metrics::OfReplica,
    vault: Vault,
    jobs: watch::Sender<BTreeMap<JobId, Partials>>,
    /// How many results are being made.
    finishing: watch::Sender<usize>,
    tickets: AtomicU64,
    inputs: mpsc::Sender<Input>,
}

enum Input {
    Event(Event),
    Request { ticket: Ticket, user: Peer, request: Request, responses: mpsc::Sender<Response> },
}

impl Context {
    async fn tell(&self, event: Event) {
        // The loop ends only with the process.
        let _ = self.inputs.send(Input::Event(event)).await;
    }

    async fn tell_keeper(&self, event: keeper::Event) {
        self.tell(Event::Keeper(event)).await;
    }

    async fn tell_custodian(&self, event: custodian::Event) {
        self.tell(Event::Vault(event)).await;
    }
}

pub async fn run(home: Home, options: Options) -> anyhow::Result<()> {
    let Options { data, trust_disk } = options;
    let (log, disk) = disk::open(&data)?;
    let vault = Vault::open(&data.join("vault")).with_context(|| data.display().to_string())?;
    let blobs = vault.list()?;
    let (fabric, inbox) = Fabric::start(&home).await?;
    gridspan_membership::keep_up(&fabric);
    let (me, listed) = (fabric.peer(), home.config.replicas().collect());
    let start = Start { me, listed, disk, trust_disk, seed: rand::random() };
    let (inputs, mut received) = mpsc::channel(QUEUED_INPUTS);
    let (jobs, finishing, tickets) = Default::default();
    let metrics = metrics::OfReplica::serve(&fabric, &data).await?;
    let context = Arc::new(Context {
        fabric,
        data: data.clone(),
        metrics,
        vault,
        jobs,
        finishing,
        tickets,
        inputs,
    });
    let (writes, disk_failure) = disk::start(log, context.inputs.clone());
    let mut driver = Driver {
        replica: Replica::new(Time::default(), start),
        started: Instant::now(),
        writes,
        partials: partials::start(context.clone(), data.join("partials")),
        courier: messages::Courier::new(context.fabric.clone()),
        listeners: BTreeMap::new(),
        standing: Standing { leader: None, since: Instant::now(), reason: None },
        context: context.clone(),
    };
    blobs.into_iter().for_each(|blob| driver.handle(Event::Vault(custodian::Event::Found(blob))));
    if let Err(error) = operator::listen(context.clone(), &data) {
        tracing::warn!(%error, "--retire and --admit will not work through this replica");
    }
    tokio::spawn(operator::obey_charter(context.clone()));
    tokio::spawn(messages::receive(context.clone(), inbox.messages));
    tokio::spawn(crate::transfer::answer_all(context, inbox.streams, serve::answer));
    let mut ticks = tokio::time::interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    tokio::pin!(disk_failure);
    loop {
        tokio::select! {
            Some(input) = received.recv() => driver.take(input),
            _ = ticks.tick() => driver.tick(),
            error = &mut disk_failure => {
                return Err(error?).with_context(|| format!("{}: cannot write the log", data.display()));
            }
        }
    }
}

struct Driver {
    replica: Replica,
    started: Instant,
    context: Arc<Context>,
    writes: disk::Writes,
    partials: mpsc::UnboundedSender<partials::Order>,
    courier: messages::Courier,
    listeners: BTreeMap<Ticket, mpsc::Sender<Response>>,
    standing: Standing,
}

/// What has been logged of this replica's place in the cluster.
struct Standing {
    leader: Option<Peer>,
    since: Instant,
    reason: Option<String>,
}

impl Driver {
    fn take(&mut self, input: Input) {
        match input {
            Input::Event(event) => self.handle(event),
            Input::Request { ticket, user, request, responses } => {
                self.listeners.insert(ticket, responses);
                self.handle(Event::Request { ticket, user, request });
            }
        }
    }

    fn tick(&mut self) {
        let wall_clock = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.handle(Event::Tick { network: self.context.fabric.network(), wall_clock });
        let gone = self.listeners.extract_if(.., |_, responses| responses.is_closed());
        for (ticket, _) in gone.collect::<Vec<_>>() {
            self.handle(Event::HungUp(ticket));
        }
        self.standing.log(&self.replica);
        self.context.metrics.observe(self.context.fabric.peer(), &self.replica);
    }

    fn handle(&mut self, event: Event) {
        self.replica.handle(Time(self.started.elapsed()), event);
        while let Some(effect) = self.replica.poll() {
            // Those who take these orders end only with the process.
            match effect {
                Effect::Send(to, message) => self.courier.send(to, &message),
                Effect::Persist(number, write) => drop(self.writes.send((number, write))),
                Effect::Respond { ticket, response, last } => self.respond(ticket, response, last),
                Effect::Collect(jobs) => drop(self.partials.send(partials::Order::Collect(jobs))),
                Effect::Keeper(effect) => drop(self.partials.send(partials::Order::Keeper(effect))),
                Effect::Vault(effect) => {
                    drop(tokio::spawn(blobs::tend(self.context.clone(), effect)))
                }
            }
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

impl Standing {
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

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(value) => value,
        // A panic aborts the process, so this is the runtime shutting down.
        Err(_) => std::future::pending().await,
    }
}
