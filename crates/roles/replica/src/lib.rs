//! The replica: a copy of the log, a reducer of partials and results, and perhaps the scheduler.

mod blobs;
mod borrowing;
mod chains;
mod consortium;
mod copies;
mod disk;
mod driver;
mod heartbeats;
mod kept_work;
mod large_messages;
mod messages;
mod partials;
mod process;
mod reducer_io;
mod samples;
mod save_log;
mod serve;
pub mod stores;
mod tiles;
mod unfinished;

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{Arc, Mutex, atomic::AtomicU64},
    time::{Duration, Instant},
};

use anyhow::Context as _;
pub use disk::{found, has_log, refound};
use gridspan_catalog::{Ticket, copies::Report};
use gridspan_daemon::{
    calls,
    claims::{self, ClaimedFolder},
    metrics,
    vitals::Vitals,
};
use gridspan_io::tasks::{blocking, ticks};
use gridspan_model::{
    HostPart, JobId, Peer, Role, SickHost, SickPart, job::Blob, membership::Membership,
};
use gridspan_protocol::request::{Request, Response};
use gridspan_reduce::reducer;
use gridspan_scheduler::replica::{Event, SiteAtStart, Start, gateways_beside, scrubber};
use gridspan_storage::{
    blob_store::BlobStore,
    partial::{Elsewhere, Partials, TiledResult},
};
use gridspan_transport::{Fabric, Home};
use tokio::sync::{RwLock, mpsc, oneshot, watch};

pub use self::process::main;
use self::{driver::Driver, stores::Stores};

/// What may arrive during one of the scheduler's rounds. Beyond it the senders wait.
const QUEUED_INPUTS: usize = 1024;

/// A listener that is this far behind loses some progress reports. One place is kept for the last.
const QUEUED_RESPONSES: usize = 8;

/// Short enough that a user who removes a result can submit again at once.
const ROOM_INTERVAL: Duration = Duration::from_secs(1);

/// A disk that has misread is sick for so long. It then gets partials again, which shows whether it is well.
const FAULTY_FOR: Duration = Duration::from_secs(30);

/// A replica's settings from its command line.
pub struct Options {
    pub data: PathBuf,
    pub trust_disk: bool,
}

/// What the loop shares with the tasks that it starts.
struct Context {
    fabric: Fabric,
    data: ClaimedFolder,
    /// `None` on a store host.
    metrics: Option<metrics::ReplicaMetrics>,
    blob_store: BlobStore,
    stores: Stores,
    other_hosts: Arc<dyn Elsewhere>,
    jobs: watch::Sender<BTreeMap<JobId, Partials>>,
    tiled: Mutex<BTreeMap<JobId, Arc<TiledResult>>>,
    /// The blobs that the log holds itself, and that the store may still lack.
    carried: Mutex<gridspan_protocol::carried::Carried>,
    /// How many results are being made.
    finishing: watch::Sender<usize>,
    tickets: AtomicU64,
    /// When the disk last failed to give back a partial that had just been written to it.
    misread_at: Mutex<Option<Instant>>,
    /// When a repair last failed, and why.
    obstacle: Mutex<Option<(Instant, String)>>,
    /// Shared while a claim to have a blob may yet be taken back, so that no count falls between.
    claiming: RwLock<()>,
    /// Why this replica takes no part in the log yet.
    waiting: watch::Sender<Option<String>>,
    inputs: mpsc::Sender<Input>,
    mailbox: messages::Mailbox,
}

enum Input {
    Event(Event),
    /// Asks what the replica has, once all before this has been handled.
    Count(oneshot::Sender<Option<Report>>),
    Request {
        ticket: Ticket,
        user: Peer,
        request: Request,
        responses: mpsc::Sender<Response>,
    },
}

impl Context {
    fn new(
        fabric: Fabric,
        data: ClaimedFolder,
        metrics: Option<metrics::ReplicaMetrics>,
        blob_store: BlobStore,
        stores: Stores,
    ) -> (Arc<Self>, mpsc::Receiver<Input>) {
        let (inputs, received) = mpsc::channel(QUEUED_INPUTS);
        let context = Arc::new_cyclic(|context| Self {
            fabric,
            data,
            metrics,
            blob_store,
            stores,
            other_hosts: stores::other_hosts(context),
            jobs: watch::Sender::default(),
            tiled: Mutex::default(),
            carried: Mutex::default(),
            finishing: watch::Sender::default(),
            tickets: AtomicU64::default(),
            misread_at: Mutex::default(),
            obstacle: Mutex::default(),
            claiming: RwLock::default(),
            waiting: watch::Sender::new(Some("it has just started".into())),
            inputs,
            mailbox: <_>::default(),
        });
        (context, received)
    }

    /// What the probes cannot find, since they only write.
    fn faults(&self) -> Vec<SickPart> {
        let misread = self.misread_at.lock().unwrap().filter(|at| at.elapsed() < FAULTY_FOR);
        let (host, part) = (SickHost::Member(self.fabric.peer()), HostPart::Disk);
        Vec::from_iter(misread.map(|_| SickPart { host, part, is_hung: true, is_faulty: true }))
    }

    async fn tell(&self, event: Event) {
        let Some(blob) = blob_claimed_by(&event) else { return self.send(event).await };
        let _claiming = self.claiming.read().await;
        self.send(event).await;
        // A store host may have left since the claim was true, and that news may have overtaken it.
        if blobs::is_broken(self, blob).await {
            self.send(Event::BlobStore(scrubber::Event::Lost(blob))).await;
        }
    }

    async fn send(&self, event: Event) {
        let lost = match event {
            Event::BlobStore(scrubber::Event::Lost(blob)) => Some(blob),
            _ => None,
        };
        // The loop ends only with the process, or with a store host's session.
        let _ = self.inputs.send(Input::Event(event)).await;
        lost.into_iter().for_each(|blob| self.stores.placement(|all| all.lose_result(blob)));
    }

    async fn tell_reducer(&self, event: reducer::Event) {
        if self.fabric.peer().role == Role::Replica {
            self.stores.placement(|placement| placement.note(self.fabric.peer(), &event));
        }
        self.tell(Event::Reducer(event)).await;
    }

    async fn tell_scrubber(&self, event: scrubber::Event) {
        self.tell(Event::BlobStore(event)).await;
    }
}

/// The blob of which the event says that this replica has all.
fn blob_claimed_by(event: &Event) -> Option<Blob> {
    use scrubber::Event::{Leased, Repaired};
    match *event {
        Event::BlobStore(Leased(blob, _) | Repaired { blob, sound: true })
        | Event::Reducer(reducer::Event::Finished { outcome: Ok((blob, _)), .. }) => Some(blob),
        _ => None,
    }
}

/// For a log host or a store host, which keeps users' data in the `private` folders.
fn prepare_folder(data: &ClaimedFolder, private: [&str; 2]) -> anyhow::Result<()> {
    // A result with chunks left out is made from many partials, all open at once.
    gridspan_daemon::scratch::allow_many_files()?;
    gridspan_daemon::private::keep_from_jobs(data.top());
    for name in private {
        gridspan_daemon::private::keep_from_accounts(&data.entry(name));
    }
    tiles::remove_old_slices(data);
    gridspan_storage::partial::remove_scratch(&data.entry("partials"));
    Ok(())
}

async fn run(home: Home, options: Options) -> anyhow::Result<()> {
    let Options { data, trust_disk } = options;
    let (log, disk) = disk::open(&data)?;
    disk::require_own(&home, &data, disk.as_ref())?;
    let disk = disk.filter(|durable| !disk::is_second_founding(&home, durable));
    let data = ClaimedFolder::new(&data, claims::REPLICA)?;
    consortium::bind(&home, &data)?;
    let blob_store = BlobStore::open(&data.entry("blob_store"))
        .with_context(|| data.top().display().to_string())?;
    prepare_folder(&data, ["blob_store", "partials"])?;
    let blobs = blob_store.list()?;
    let (fabric, inbox) = Fabric::start(&home).await?;
    gridspan_identity::follow_membership(&fabric);
    let (me, listed) = (fabric.peer(), home.config.replicas().collect());
    let disk_current_at = std::time::UNIX_EPOCH.elapsed().ok().filter(|_| log.is_current());
    let metrics = metrics::ReplicaMetrics::serve(&fabric, data.top()).await?;
    let (stores, news) = Stores::new(me);
    let (context, received) = Context::new(fabric, data, Some(metrics), blob_store, stores);
    let (clocks, seed) = (log.clocks(), rand::random());
    let membership = home.credentials.membership();
    let gateways = membership.map(|known| gateways_beside(me, &known)).unwrap_or_default();
    let site = Some(SiteAtStart { machine: gridspan_daemon::health::machine(), gateways });
    let damaged = log.damaged();
    let start =
        Start { me, listed, disk, damaged, site, trust_disk, disk_current_at, clocks, seed };
    let (writes, disk_failure) = disk::start(log);
    let mut driver = Driver::new(context.clone(), start, writes);
    blobs
        .into_iter()
        .for_each(|blob| driver.handle(Event::BlobStore(scrubber::Event::Found(blob))));
    for (job, samples) in samples::read(&context.data) {
        driver.handle(Event::SamplesFound(job, samples));
    }
    let vitals = Vitals::new(context.data.top(), &home.config, me.role);
    let watched = context.clone();
    tokio::spawn(vitals.watch(context.fabric.clone(), move || watched.faults()));
    tokio::spawn(pass_on(news, context.clone()));
    tokio::spawn(stores::roster::follow(context.clone()));
    tokio::spawn(measure_room(context.clone()));
    tokio::spawn(chains::describe_due_jobs(context.clone()));
    tokio::spawn(follow_membership(context.clone()));
    tokio::spawn(messages::receive(context.clone(), inbox.messages));
    tokio::spawn(calls::answer_all(context.clone(), inbox.streams, serve::answer));
    tokio::select! {
        never = driver.run(received) => never,
        error = disk_failure => {
            Err(error?).with_context(|| format!("{}: cannot write the log", context.data.top().display()))
        }
    }
}

async fn pass_on(mut news: mpsc::UnboundedReceiver<Input>, context: Arc<Context>) {
    while let Some(input) = news.recv().await {
        match input {
            Input::Event(event) => context.tell(event).await,
            count => {
                let _no_claims = context.claiming.write().await;
                let _ = context.inputs.send(count).await;
            }
        }
    }
}

async fn measure_room(context: Arc<Context>) {
    let mut ticks = ticks(ROOM_INTERVAL);
    loop {
        ticks.tick().await;
        let blob_store = context.blob_store.clone();
        if let Ok(bytes) = blocking(move || blob_store.room().free_bytes()).await {
            let [of_all, of_one] = context.stores.placement(|placement| {
                placement.report_own_room(bytes);
                let [here, on_stores] = placement.working_bytes();
                [placement.free_bytes(), placement.greatest_free_bytes()]
                    .map(|free| bytes.saturating_add(here).max(free.saturating_add(on_stores)))
            });
            context.tell(Event::Room(of_all)).await;
            context.tell(Event::HostRoom(of_one)).await;
        }
    }
}

async fn follow_membership(context: Arc<Context>) {
    let mut memberships = context.fabric.credentials().memberships();
    memberships.mark_changed();
    while memberships.changed().await.is_ok() {
        let Some(signed) = memberships.borrow_and_update().clone() else { continue };
        context.tell(Event::Membership(Arc::new(Membership::clone(&signed)))).await;
    }
}
