//! Non-blocking and persistent collectives.
//!
//! The program gets a real request of the vendor's, which is complete as soon as it starts. The calls in
//! `completion` hide it from the vendor until the collective has ended. So the vendor still keeps
//! all of MPI's rules about requests, and Fortran's handles need nothing more.

pub mod background;
mod completion;
mod gathered;
mod held;

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::c_int,
    ptr::null_mut,
    sync::{
        Arc, Condvar, Mutex, MutexGuard,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
};

use gridspan_interpose::errands;

use self::{gathered::Gathered, held::Held};
use crate::{
    buffer::Buffer,
    call::{Call, Signature},
    collectives::Task,
    communicator::Communicator,
    process::Process,
    vendor::*,
};

static REQUESTS: Mutex<BTreeMap<Handle, Request>> = Mutex::new(BTreeMap::new());
/// The length of [`REQUESTS`], so that a program without any takes no lock.
static COUNT: AtomicUsize = AtomicUsize::new(0);
static ENDED: Condvar = Condvar::new();

/// The two forms of a collective that make a request.
#[derive(Clone, Copy, PartialEq)]
pub enum Form {
    NonBlocking,
    /// With the program's hints.
    Persistent(Handle),
}

/// A collective that the program has not yet seen end, or a persistent one.
struct Request {
    form: Form,
    job: Job,
    /// If the vendor moves its data.
    gathered: Option<Gathered>,
    /// While it is active: whether its thread has ended, if it has one.
    ended: Option<Arc<AtomicBool>>,
    /// The program's buffers that are not their own packed form, each with a packed copy for the
    /// thread: those that it reads, and those that it writes.
    staged: [Vec<(Buffer, Buffer, Vec<u8>)>; 2],
    _held: Vec<Held>,
}

/// What a background thread needs.
#[derive(Clone)]
struct Job {
    communicator: Arc<Communicator>,
    signature: Signature,
    task: Task,
}

// SAFETY: MPI forbids the program to touch an active request's buffers, and a communicator is shared
// between threads anyway.
unsafe impl Send for Job {}
// SAFETY: its other pointers are to the same buffers and to its own memory, and one thread at a time
// has it, by taking it out of `REQUESTS`.
unsafe impl Send for Request {}

fn requests() -> MutexGuard<'static, BTreeMap<Handle, Request>> {
    REQUESTS.lock().expect("a panic aborts")
}

/// Wakes the threads that wait for requests, so that they look for errands.
pub fn wake() {
    let _requests = requests();
    ENDED.notify_all();
}

fn keep(handle: Handle, request: Request) {
    requests().insert(handle, request);
    COUNT.fetch_add(1, Ordering::Relaxed);
}

fn take(handle: Handle) -> Option<Request> {
    requests().remove(&handle).inspect(|_| _ = COUNT.fetch_sub(1, Ordering::Relaxed))
}

/// The program's handle for the task, which is started unless it is persistent.
pub fn make(
    (handle, on): (Handle, &Arc<Communicator>),
    signature: Signature,
    mut task: Task,
    form: Form,
) -> Handle {
    let mut handles = BTreeSet::new();
    if let Task::Reduce(reduction) = &task {
        handles.extend([reduction.operator.handle, reduction.operator.datatype.handle]);
    }
    let staged = task.buffers(signature.root == Some(on.me)).map(|buffers| {
        let scattered = buffers.into_iter().filter(|it| !it.datatype.dense && it.bytes() > 0);
        let stage = |buffer: &mut Buffer| {
            let (own, mut memory) = (*buffer, vec![0; buffer.bytes()]);
            // SAFETY: the request keeps the memory.
            *buffer = unsafe { own.packed_in(&mut memory) };
            handles.insert(own.datatype.handle);
            (own, *buffer, memory)
        };
        scattered.map(stage).collect()
    });
    // Ranks may start persistent requests in different orders, so each numbers its own calls.
    let communicator =
        if form == Form::NonBlocking { on.clone() } else { Arc::new(on.duplicate()) };
    let (job, _held) =
        (Job { communicator, signature, task }, handles.into_iter().map(Held::new).collect());
    let mut request =
        Request { form, gathered: Gathered::of(&job), job, ended: None, staged, _held };
    if form == Form::NonBlocking {
        request.start();
    }
    let handle = match (&mut request.gathered, form) {
        (Some(gathered), _) => gathered.request(&request.job, handle, form),
        (None, Form::NonBlocking) => complete_request(),
        // SAFETY: an empty receive touches no memory.
        (None, Form::Persistent(_)) => output(|handle| unsafe {
            let (me, site) = place_at_site();
            PMPI_Recv_init(null_mut(), 0, MPI.byte, me, 0, site, handle)
        }),
    };
    keep(handle, request);
    handle
}

impl Request {
    fn start(&mut self) {
        self.staged[0].iter().for_each(|(own, packed, _)| packed.write(&own.read()));
        let ended = self.ended.insert(Arc::default()).clone();
        if let Some(gathered) = &mut self.gathered {
            return gathered.start(&self.job);
        }
        let job = self.job.clone();
        let numbers = job.communicator.next_call();
        let has_errands = matches!(&job.task, Task::Reduce(it) if !it.operator.is_built_in());
        let expected = has_errands.then(errands::expect);
        job.communicator.queue.clone().push(move || {
            job.run(numbers);
            drop(expected);
            let _requests = requests();
            ended.store(true, Ordering::Release);
            ENDED.notify_all();
        });
    }

    fn has_ended(&self) -> Option<bool> {
        self.ended.as_ref().map(|ended| ended.load(Ordering::Acquire))
    }

    fn finish(&mut self) {
        self.gathered.iter().for_each(|gathered| gathered.finish(&self.job));
        self.staged[1].iter().for_each(|(own, packed, _)| own.write(&packed.read()));
        self.ended = None;
    }
}

impl Job {
    fn run(self, (number, logged): (u64, u64)) {
        let Self { communicator, signature, task } = &self;
        let run = || task.run(&Call::open(communicator, number, *signature));
        match &communicator.process.log {
            Some(log) => log.record(communicator, (logged, *signature), task, run),
            None => run(),
        }
    }
}

/// Completes the vendor's side of one persistent request that has just been started. That is a
/// receive from this rank itself: MPICH 4.0 never reports one from no rank as complete, and reports
/// a persistent collective of its own again and again.
fn send_to_persistent_request() {
    let (me, site) = place_at_site();
    // SAFETY: an empty message touches no memory.
    must(unsafe { PMPI_Send(null_mut(), 0, MPI.byte, me, 0, site) });
}

fn place_at_site() -> (c_int, Handle) {
    let site = Process::get().expect("requests are made after MPI_Init").site;
    // SAFETY: the communicator lives until MPI is finalized.
    (output(|rank| unsafe { PMPI_Comm_rank(site, rank) }), site)
}

/// A generalized request, which has a handle of its own even though it is complete.
fn complete_request() -> Handle {
    unsafe extern "C" fn query(_: usize, status: *mut Status) -> c_int {
        // SAFETY: MPI passes a status to fill in.
        unsafe {
            PMPI_Status_set_cancelled(status, 0) | PMPI_Status_set_elements(status, MPI.byte, 0)
        }
    }
    extern "C" fn nothing() -> c_int {
        SUCCESS
    }
    // SAFETY: a C function may ignore its arguments.
    unsafe {
        let (query, nothing) = (query as *const _, nothing as *const _);
        let handle = output(|handle| PMPI_Grequest_start(query, nothing, nothing, 0, handle));
        must(PMPI_Grequest_complete(handle));
        handle
    }
}
