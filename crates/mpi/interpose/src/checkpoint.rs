//! A rank's part in checkpoints: `gridspan_checkpoint()`, and emptying the program's buffers as it
//! finishes a restart file. The job's folder itself sees when that file is finished.

use std::{
    env,
    ffi::{CStr, CString, OsStr, c_char, c_int, c_uint},
    fs,
    os::unix::ffi::OsStrExt,
    path::Path,
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use gridspan_rank::{
    buffers,
    protocol::{EACH_VARIABLE, ON_VARIABLE, Request},
};

use crate::{NODE, Word, answer, files::world_communicator, full_disk, yielding};

static WATCH: OnceLock<Watch> = OnceLock::new();

static COLLECTIVE_CALLS: AtomicU64 = AtomicU64::new(0);
/// The sends and receives since the last of those.
static MESSAGES: AtomicU64 = AtomicU64::new(0);

/// The names that restart files may have.
struct Watch {
    /// The last part of the job's pattern. To flush for a namesake does no harm.
    pattern: CString,
    is_for_each: bool,
    /// The rank's process id. A forked child must not flush its copies of the parent's buffers.
    process: u32,
}

pub fn initialize() {
    let each = env::var(EACH_VARIABLE).ok();
    let is_for_each = each.is_some();
    let Some(pattern) = each.or(env::var(ON_VARIABLE).ok()) else { return };
    let Ok(pattern) = CString::new(pattern.rsplit('/').next().unwrap_or_default()) else { return };
    WATCH.get_or_init(|| Watch { pattern, is_for_each, process: std::process::id() });
}

/// Called in `MPI_Init`, by which time the program's streams exist. Under `--checkpoint-on`, ranks
/// other than 0 seldom write the restart file, and so would never flush.
pub fn prepare_to_follow() {
    let is_first = env::var_os("GRIDSPAN_RANK").is_none_or(|rank| rank == "0");
    if WATCH.get().is_some_and(|watch| !watch.is_for_each) && !is_first {
        buffers::stop_buffering();
    }
}

/// The program is making a blocking collective call on a communicator of all ranks.
pub fn count_collective_call() {
    COLLECTIVE_CALLS.fetch_add(1, Relaxed);
    MESSAGES.store(0, Relaxed);
}

/// Makes a call that sends or receives.
pub fn counting(call: impl FnOnce() -> c_int) -> c_int {
    MESSAGES.fetch_add(1, Relaxed);
    call()
}

/// Makes a call in which this library itself may send and receive, which not all ranks do alike.
pub fn uncounted<T>(call: impl FnOnce() -> T) -> T {
    let messages = MESSAGES.load(Relaxed);
    let outcome = call();
    MESSAGES.store(messages, Relaxed);
    outcome
}

fn watch() -> Option<&'static Watch> {
    WATCH.get().filter(|watch| watch.process == std::process::id())
}

impl Watch {
    fn matches(&self, path: &Path) -> bool {
        let name = path.file_name().and_then(|name| CString::new(name.as_bytes()).ok());
        // SAFETY: both are C strings.
        name.is_some_and(
            |name| unsafe { libc::fnmatch(self.pattern.as_ptr(), name.as_ptr(), libc::FNM_NOESCAPE) } == 0,
        )
    }

    fn is_written_through(&self, descriptor: c_int) -> bool {
        // SAFETY: only reads the descriptor's flags.
        let flags = unsafe { libc::fcntl(descriptor, libc::F_GETFL) };
        flags >= 0
            && flags & libc::O_ACCMODE != libc::O_RDONLY
            && fs::read_link(format!("/proc/self/fd/{descriptor}"))
                // `socket:[7]` may match, and this library itself closes those.
                .is_ok_and(|it| it.is_absolute() && self.matches(&it))
    }

    /// A restart goes on after this file, so rows that were still buffered would be in no output.
    fn prepare_to_finish(&self) {
        NODE.get().inspect(|node| answer(node.flush_buffers()));
        let collective = COLLECTIVE_CALLS.load(Relaxed);
        let messages = MESSAGES.load(Relaxed);
        if let Some(node) = NODE.get().filter(|_| self.is_for_each && collective + messages > 0) {
            answer::<()>(node.ask(&Request::Progress { collective, messages }));
        }
    }
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn close(descriptor: c_int) -> c_int {
    if let Some(watch) = watch().filter(|watch| watch.is_written_through(descriptor)) {
        watch.prepare_to_finish();
    }
    crate::locks::prepare_to_close(descriptor);
    // SAFETY: the signature is the C function's, and the argument is the caller's.
    unsafe { next!("close", unsafe extern "C" fn(c_int) -> c_int)(descriptor) }
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn fclose(file: *mut libc::FILE) -> c_int {
    // SAFETY: the caller passes an open stream, and the signature is the C function's.
    unsafe {
        // The program must still learn if this stream's own bytes cannot be written.
        let has_failed = !full_disk::flush(file);
        let watch = watch().filter(|watch| watch.is_written_through(libc::fileno(file)));
        watch.filter(|_| !has_failed).into_iter().for_each(Watch::prepare_to_finish);
        crate::streams::forget(libc::fileno(file));
        let code = next!("fclose", unsafe extern "C" fn(*mut libc::FILE) -> c_int)(file);
        if has_failed { libc::EOF } else { code }
    }
}

macro_rules! flush_before {
    ($($name:ident($($argument:ident: $kind:ty),*) names $to:ident;)*) => {$(
        /// # Safety
        /// As for the C function of this name.
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $kind),*) -> c_int {
            if !$to.is_null() {
                // SAFETY: the caller passes a C string.
                let new = Path::new(OsStr::from_bytes(unsafe { CStr::from_ptr($to) }.to_bytes()));
                if let Some(watch) = watch().filter(|watch| watch.matches(new)) {
                    watch.prepare_to_finish();
                }
            }
            // SAFETY: the signature is the C function's, and the arguments are the caller's.
            unsafe { next!(stringify!($name), unsafe extern "C" fn($($kind),*) -> c_int)($($argument),*) }
        }
    )*};
}

flush_before! {
    rename(from: *const c_char, to: *const c_char) names to;
    renameat(from_in: c_int, from: *const c_char, to_in: c_int, to: *const c_char) names to;
    renameat2(from_in: c_int, from: *const c_char, to_in: c_int, to: *const c_char, how: c_uint)
        names to;
}

/// Also found here, so that a program can declare it weak and need no library of Gridspan's.
#[unsafe(no_mangle)]
extern "C" fn gridspan_checkpoint() -> c_int {
    if let Some(node) = NODE.get() {
        answer(node.checkpoint());
    }
    0
}

/// Called while a rank waits in a checkpoint. Another may not get there before a message of this
/// one's has left, and the MPI sends only while it is called.
#[unsafe(no_mangle)]
extern "C" fn gridspan_make_progress() {
    type Query = unsafe extern "C" fn(*mut c_int) -> c_int;
    type Probe = unsafe extern "C" fn(c_int, c_int, Word, *mut c_int, *mut [u64; 8]) -> c_int;
    if !crate::calls::is_in_mpi() {
        return;
    }
    let (mut flag, mut status) = (0, [0; 8]);
    // SAFETY: MPI is initialized, the signatures are its own, and the array holds any ABI's status.
    unsafe {
        next!("PMPI_Is_thread_main", Query)(&mut flag);
        if flag != 0 {
            let probe = next!("PMPI_Iprobe", Probe);
            yielding(|| probe(0, 0, world_communicator(), &mut flag, &mut status));
        }
    }
}
