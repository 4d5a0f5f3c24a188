//! The node: it runs kernels, combines their outputs, and passes jobs' files on to its neighbours.

mod activity;
mod allocation;
mod checkpoints;
mod chunk_log;
mod classes;
mod combine;
mod compute;
mod containment;
mod copy;
mod covers;
mod driver;
pub(crate) mod full_disk;
mod host;
mod idleness;
mod input;
mod job;
mod keeping;
mod leave;
mod load;
mod memory;
mod meter;
mod node_set;
mod notice;
mod parts;
mod prepare;
mod process;
mod rank_reads;
mod rank_services;
mod reads;
mod referred;
mod relocated;
mod safety;
mod scope;
mod search;
mod serve;
mod session;
mod site_files;
pub(crate) mod software;
mod states;
mod terms;
mod tiles;
mod unpacked;
mod view;
mod warm;
mod writable;

use std::{
    cell::Cell,
    collections::HashMap,
    io,
    path::PathBuf,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::Context as _;
use gridspan_daemon::{calls, get::Connections, health, scratch, vitals::Vitals};
use gridspan_executor::{
    CompiledCode, Slots,
    host::Hardware,
    sandbox::{Cgroups, Isolation, huge_files},
};
use gridspan_gang::rank_launcher::{Doors, Readers};
use gridspan_inputs::file_lister::FileLister;
use gridspan_io::tasks::ControlThread;
use gridspan_launcher::Interconnect;
use gridspan_model::{JobId, NodeId, Peer, Priority, Resources, Role, User, config::NodeConfig};
use gridspan_protocol::{
    call::{Call, Machine},
    exports::Exports,
    message::Hello,
};
use gridspan_software::Store;
use gridspan_storage::partial::Pool;
use gridspan_store::cache::Cache;
use gridspan_transport::{Fabric, Home, Stream};
use tokio::{
    runtime::Handle,
    sync::{Semaphore, mpsc, watch},
    task::AbortHandle,
};

pub use self::process::main;
use self::{driver::Driver, host::Host, job::NodeJob};

/// At least two, so that a small combine need not wait for a large one. A kernel that only writes takes
/// twice as long over an output as a combine does.
fn concurrent_combines(cores: u32) -> usize {
    2 + cores as usize / 2
}

/// How many threads a node needs for work that blocks: its combines, beside them kernels'
/// outputs, and the loads that a hung mount may keep for ever.
pub fn blocking_threads(config: &NodeConfig) -> usize {
    2 * concurrent_combines(Hardware::discover(config).cores) + load::LOADS_AT_ONCE
}

/// A node's settings from its command line.
pub struct Options {
    pub home: PathBuf,
    pub data: PathBuf,
    pub host_data: PathBuf,
    pub host_memory: PathBuf,
    pub kernel_environment: Option<PathBuf>,
    /// When its allocation ends, from now. Otherwise Slurm is asked, if the node runs under it.
    pub time_limit: Option<Duration>,
    /// How long before that the node leaves.
    pub leave_early: Duration,
    /// The longest that it stays after `SIGTERM`, unless Slurm gives it more.
    pub grace: Duration,
}

/// What all of a node's tasks share.
pub struct Context {
    pub fabric: Fabric,
    pub home: Home,
    pub options: Options,
    pub interconnect: Interconnect,
    pub scratch: PathBuf,
    pub store: gridspan_blob::Store,
    pub hello: Hello,
    pub slots: Arc<Slots>,
    pub isolation: Isolation,
    /// Those for its sandboxes, or why it has none.
    cgroups: Result<Cgroups, String>,
    /// Set when its disk is full, so that it is given no work.
    pub is_cordoned: watch::Sender<bool>,
    pub folder_readers: Readers,
    pub doors: Doors,
    notice: watch::Receiver<notice::Notice>,
    end: allocation::End,
    file_lister: FileLister,
    /// As they were when the node started.
    exports: Exports,
    host: Host,
    vitals: Arc<Vitals>,
    meter: Arc<meter::Meter>,
    file_arrivals: activity::FileArrivals,
    /// Runs all that may wait for a disk. Sessions and the worker are on the control thread.
    work: Handle,
    cache: Cache,
    jobs: Mutex<HashMap<JobId, Arc<NodeJob>>>,
    warm: warm::WarmKernels,
    searches: search::Searches,
    exposures: covers::Exposures,
    open_software: Arc<software::OpenSoftware>,
    digests: states::Digests,
    disturbed: rank_reads::DisturbedJobs,
    /// By user, the latest first.
    compiled: Mutex<Vec<(User, Arc<CompiledCode>)>>,
    connections: Connections,
    loads: Semaphore,
    /// A read of this host's exports that was given up. Until it ends, chunks come from a gateway.
    late_read: Mutex<Option<AbortHandle>>,
    /// Those with which it has a session.
    gateways: Mutex<std::collections::BTreeSet<Peer>>,
    /// The gateway that leads the site, as far as this node knows.
    leader: Mutex<Option<Peer>>,
    /// For what a task has to tell before it ends.
    for_worker: mpsc::Sender<gridspan_site::worker::Event>,
    combines: Semaphore,
    node_sets: node_set::Expected,
    pool: Arc<Pool>,
}

/// `started_lister` is set once the node has started, for [`leave::withdraw_empty`] once it has stopped.
/// From when it `takes_work`, it leaves by itself after `SIGTERM`.
async fn run(
    home: Home,
    options: Options,
    started_lister: &mut Option<FileLister>,
    takes_work: &Cell<bool>,
) -> anyhow::Result<()> {
    Cache::check_formats(&home.config.cache_disks(Role::Node), &options.host_data)?;
    // This comes before any child is started, since the cgroup must hold no other process.
    let cgroups = Cgroups::claim().map_err(|why| why.to_string());
    let notice = notice::listen();
    let end = allocation::follow(&options, notice.clone()).await;
    let scratch = scratch::wipe(&options.data)?;
    // Each slot takes about ten descriptors.
    scratch::allow_many_files()?;
    let config = &home.config.node;
    let isolation = Isolation::best(&scratch, config.namespaces != Some(false));
    safety::require(config, isolation)?;
    // Landlock can let programs write to /dev/shm only if no job's files are there.
    let memory = Some(&*options.host_memory).filter(|_| isolation != Isolation::Landlock);
    let host = Host::open(&options.host_data, memory)
        .with_context(|| format!("cannot prepare {}", options.host_data.display()))?;
    let (control, own_home) = (ControlThread::start()?, home.clone());
    let starting = control.runtime.spawn(async move { Fabric::start(&own_home).await });
    let (fabric, inbox) = starting.await??;
    gridspan_identity::follow_membership(&fabric);
    let address = fabric.local_address().parse()?;
    let hardware = Hardware::discover(config);
    if let Some(asked) = config.gpus.filter(|&asked| asked as usize > hardware.gpus.len()) {
        anyhow::bail!(
            "this node is to offer {asked} GPUs, but it has {}. Chunks share a card when their job \
             asks for a part of one, as with `gridspan run --gpus 0.25`",
            hardware.gpus.len()
        );
    }
    let slots = Slots::new(hardware);
    let resources = Arc::new(Resources {
        capacity: slots.capacity(),
        scratch_bytes: health::free_bytes(&scratch).unwrap_or_default(),
        tags: config.tags.clone(),
        platform: unpacked::platform(config, isolation),
        isolates_users: isolation.isolates_users(),
        has_fuse: gridspan_executor::sandbox::why_none_is_served(&scratch, isolation).is_none(),
    });
    tracing::info!(?resources, ?isolation, ?cgroups, "offers");
    let hello = Hello { node: NodeId(rand::random()), host: host.id, address, resources };
    tracing::info!(node = %hello.node, host = %hello.host, %address, "started");
    if let Err(error) = huge_files::prepare() {
        tracing::info!(%error, "large outputs are slower without huge pages");
    }
    let combines = Semaphore::new(concurrent_combines(slots.capacity().cores));
    let file_lister = FileLister::new(&home, &fabric);
    *started_lister = Some(file_lister.clone());
    let disks = home.config.cache_disks(Role::Node);
    let (for_worker, news) = mpsc::channel(1);
    let context = Arc::new(Context {
        cache: Cache::start(&disks, None, &options.host_data, home.config.memory().bytes),
        vitals: Vitals::new(&scratch, &home.config, Role::Node),
        work: Handle::current(),
        meter: meter::Meter::new(health::host_name()),
        file_arrivals: activity::FileArrivals::default(),
        interconnect: Interconnect::find(&home.config.node.interconnect)?,
        connections: Connections::new(&fabric),
        store: scratch::open_store(&home.config, &scratch, 0)?,
        fabric,
        home,
        options,
        scratch,
        hello,
        slots,
        isolation,
        cgroups,
        is_cordoned: watch::Sender::new(false),
        exports: file_lister.offered().await?,
        file_lister,
        notice,
        end: end.clone(),
        host,
        jobs: Mutex::default(),
        warm: warm::WarmKernels::default(),
        searches: search::Searches::default(),
        exposures: covers::Exposures::default(),
        open_software: Arc::default(),
        digests: states::Digests::default(),
        disturbed: rank_reads::DisturbedJobs::default(),
        compiled: Mutex::default(),
        loads: Semaphore::new(load::LOADS_AT_ONCE),
        gateways: Mutex::default(),
        leader: Mutex::default(),
        for_worker,
        node_sets: node_set::Expected::default(),
        folder_readers: Readers::default(),
        doors: Doors::default(),
        late_read: Mutex::default(),
        combines,
        pool: Arc::default(),
    });
    control.runtime.spawn(calls::answer_all(context.clone(), inbox.streams, serve::answer));
    tokio::spawn(full_disk::return_when_fit(context.clone()));
    tokio::spawn(warm::expire(context.clone()));
    tokio::spawn(covers::follow(context.clone()));
    tokio::spawn(memory::give_back(context.clone()));
    search::begin(&context).await;
    let drive = async move {
        let events = session::keep_all(&context);
        Driver::new(context).run(events, news, end).await
    };
    takes_work.set(true);
    control.runtime.spawn(drive).await?;
    tracing::info!("leaving");
    Ok(())
}

impl Context {
    pub async fn call_gateway(&self, gateway: Peer, call: &Call) -> io::Result<Stream> {
        let stream = self.connections.dial(Machine::Gateway(gateway), Priority::Normal).await?;
        calls::make(stream, call).await
    }

    /// The host's unpacked software.
    pub fn software(&self) -> Store {
        let memory = self.host.for_unpacking(self.hello.resources.capacity.memory_bytes);
        Store::for_software(&self.options.host_data, memory.as_ref())
    }

    /// What this user's kernels have compiled here. The node keeps that of its latest few users.
    fn compiled_code_of(&self, user: User) -> Arc<CompiledCode> {
        const USERS: usize = 4;
        let mut all = self.compiled.lock().unwrap();
        let known = all.extract_if(.., |(known, _)| *known == user).next();
        let code = known.map_or_else(|| CompiledCode::new(self.scratch.clone()), |(_, code)| code);
        all.insert(0, (user, code.clone()));
        all.truncate(USERS);
        code
    }

    fn job(&self, job: JobId) -> Option<Arc<NodeJob>> {
        self.jobs.lock().unwrap().get(&job).cloned()
    }
}
