//! This rank, from `MPI_Init` to `MPI_Finalize`.

use std::{
    ffi::{c_int, c_void},
    ptr::null_mut,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use gridspan_collective::plan::Measurements;
use gridspan_interpose::timing;
use gridspan_rank::protocol::Request;
use gridspan_rank::{Node, Rank, World};

use crate::{
    call::{Call, Kind, Signature, balance, within_site},
    collectives,
    communicator::{self, Communicator, CommunicatorId},
    inter_site::Transport,
    log::Log,
    vendor::*,
};

/// How old the measurements of the links may get.
const MEASUREMENTS_EVERY: Duration = Duration::from_millis(250);

static PROCESS: OnceLock<Process> = OnceLock::new();

#[used]
#[unsafe(link_section = ".init_array")]
static ON_LOAD: extern "C" fn() = {
    extern "C" fn register() {
        gridspan_interpose::HOOKS.get_or_init(|| gridspan_interpose::Hooks { started, finishing });
    }
    register
};

/// This rank's state, shared by all its communicators.
pub struct Process {
    pub node: Node,
    pub world: World,
    /// This site's ranks, in the world's order. All traffic within the site uses this communicator,
    /// where no receive of the program's can catch it.
    pub site: Handle,
    /// The world's rank of each rank of `site`.
    pub site_ranks: Vec<Rank>,
    pub tag_bound: c_int,
    /// The attribute under which a communicator keeps its [`Communicator`].
    pub key: c_int,
    pub log: Option<Log>,
    communicators_named: AtomicU64,
    /// Outlives the world's attributes, since the callback of one may still make a collective call.
    pub world_communicator: OnceLock<Arc<Communicator>>,
    transport: OnceLock<Transport>,
    /// With the time when they were asked for.
    measurements: Mutex<Option<(Instant, Arc<Measurements>)>>,
}

impl Process {
    /// `None` before `MPI_Init`, and in a program that `gridspan mpirun` did not start.
    pub fn get() -> Option<&'static Self> {
        PROCESS.get()
    }

    /// Starts its threads on first use, which is to deal with another site or for a non-blocking call.
    pub fn transport(&self) -> &Transport {
        self.transport.get_or_init(|| {
            Transport::start(self.node.clone(), &self.world)
                .unwrap_or_else(|error| stop(&format!("cannot listen to other sites: {error}")))
        })
    }

    /// The links as this site has lately measured them. Only speed depends on them, so a failed
    /// request gives none.
    pub fn measurements(&self) -> Arc<Measurements> {
        let mut latest = self.measurements.lock().expect("a panic aborts");
        latest.take_if(|(asked, _)| asked.elapsed() >= MEASUREMENTS_EVERY);
        let ask = || Arc::new(Measurements::of(&self.node.network().unwrap_or_default()));
        latest.get_or_insert_with(|| (Instant::now(), ask())).1.clone()
    }

    /// An id that no rank has given before, or will.
    pub fn name_communicator(&self) -> CommunicatorId {
        let serial = 1 + self.communicators_named.fetch_add(1, Ordering::Relaxed);
        CommunicatorId(serial * self.world.site_of.len() as u64 + u64::from(self.world.rank))
    }

    fn new(node: Node, world: World) -> Self {
        let here = world.site_of[world.rank as usize];
        let site_ranks: Vec<Rank> = (0..world.site_of.len() as Rank)
            .filter(|&rank| world.site_of[rank as usize] == here)
            .collect();
        // SAFETY: MPI is initialized, and the bound is an attribute that points to an integer.
        let (tag_bound, key) = unsafe {
            let mut bound: *mut c_void = null_mut();
            output(|found| PMPI_Comm_get_attr(MPI.world, MPI.tag_bound_key, &mut bound, found));
            let key = output(|key| {
                PMPI_Comm_create_keyval(
                    communicator::inherit,
                    communicator::forget,
                    key,
                    null_mut(),
                )
            });
            (*bound.cast::<c_int>(), key)
        };
        Self {
            site: communicator_of(&site_ranks),
            log: Log::from_environment(&world),
            node,
            world,
            site_ranks,
            tag_bound,
            key,
            communicators_named: AtomicU64::new(0),
            world_communicator: OnceLock::new(),
            transport: OnceLock::new(),
            measurements: Mutex::default(),
        }
    }
}

/// Makes a communicator of these ranks. Only they take part, so nothing crosses the wide area.
fn communicator_of(ranks: &[Rank]) -> Handle {
    let ranks: Vec<c_int> = ranks.iter().map(|&rank| rank as c_int).collect();
    // SAFETY: MPI is initialized, and the program has posted no receive yet.
    unsafe {
        let mut all = output(|group| PMPI_Comm_group(MPI.world, group));
        let mut some =
            output(|new| PMPI_Group_incl(all, ranks.len() as c_int, ranks.as_ptr(), new));
        let made = output(|new| PMPI_Comm_create_group(MPI.world, some, 0, new));
        must(PMPI_Group_free(&mut some));
        must(PMPI_Group_free(&mut all));
        made
    }
}

fn started() {
    let Some(node) = Node::from_environment() else { return };
    let world = node.world().unwrap_or_else(|error| node.abort(&format!("no layout: {error}")));
    // SAFETY: MPI is initialized.
    let size = output(|size| unsafe { PMPI_Comm_size(MPI.world, size) });
    if size as usize != world.site_of.len() {
        return;
    }
    let process = PROCESS.get_or_init(|| Process::new(node, world));
    // A duplicate takes its name from its parent's attribute, so that must be there before any is made.
    // SAFETY: the world lives until MPI is finalized.
    if let Some(world) = unsafe { Communicator::of(process, MPI.world) } {
        process.world_communicator.get_or_init(|| world.clone());
    }
    // `MPI_Finalize` first deletes the attributes of `MPI_COMM_SELF`, latest first. So the ending
    // follows the program's own callbacks, which may still send messages or make collective calls.
    // SAFETY: MPI is initialized, and neither callback looks at the attribute's value.
    unsafe {
        let key = output(|key| PMPI_Comm_create_keyval(copy_nothing, end, key, null_mut()));
        must(PMPI_Comm_set_attr(MPI.alone, key, null_mut()));
    }
    if process.world.sites.len() > 1 {
        timing::start();
    }
}

fn finishing() {
    if let Some((process, (waited, elapsed))) = Process::get().zip(timing::so_far()) {
        // SAFETY: zeros are a valid `rusage`, which the call fills in.
        let most_kib = unsafe {
            let mut usage = std::mem::zeroed::<libc::rusage>();
            libc::getrusage(libc::RUSAGE_SELF, &mut usage);
            usage.ru_maxrss
        };
        let most_memory_bytes = most_kib as u64 * 1024;
        // Only advice and later jobs' placing depend on it.
        let _ = process.node.ask::<()>(&Request::Finalizing { waited, elapsed, most_memory_bytes });
    }
}

/// # Safety
/// `is_copied` is a place to write.
unsafe extern "C" fn copy_nothing(
    _: Handle,
    _: c_int,
    _: usize,
    _: *mut c_void,
    _: *mut *mut c_void,
    is_copied: *mut c_int,
) -> c_int {
    // SAFETY: promised by the caller.
    unsafe { *is_copied = 0 };
    SUCCESS
}

/// Ending counts as a collective, so a rank that has skipped the last one is caught.
extern "C" fn end(_: Handle, _: c_int, _: *mut c_void, _: *mut c_void) -> c_int {
    let world = Process::get().and_then(|process| process.world_communicator.get());
    if let Some(world) = world.filter(|world| world.spans_sites()) {
        let signature = Signature { kind: Kind::Finalize, root: None, bytes: None, counts: 0 };
        collectives::barrier(&Call::open(world, world.next_own_call(), signature));
    }
    world.inspect(|world| within_site::finish(world));
    world.inspect(|world| balance::finish(world));
    SUCCESS
}

/// Fails the job, as the program's own fault.
pub fn stop(message: &str) -> ! {
    match Node::from_environment() {
        Some(node) => node.abort(message),
        None => panic!("{message}"),
    }
}
