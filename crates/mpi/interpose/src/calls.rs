//! The MPI calls that go to the vendor unchanged, and only record whether the thread
//! may sleep in them.
//!
//! Each is exported as both `MPI_X` and `PMPI_X`, since the Fortran bindings call the latter. No
//! MPI call takes a floating-point argument, so a word stands for any argument in either ABI.

use std::{
    env,
    ffi::c_int,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use gridspan_model::mpi::Abi;
use gridspan_rank::protocol::Request;

use crate::{
    HOOKS, NODE, Word, abi, answer,
    checkpoint::counting,
    fail,
    sessions::initializing,
    ucx,
    waiting::{waiting, without_sleeping},
    windows::{self, on_window},
};

macro_rules! forward {
    ($around:expr; $($name:ident($($argument:ident)*))*) => {$(
        forward!(@one $around, "MPI_", $name, $($argument)*);
        forward!(@one $around, "PMPI_", $name, $($argument)*);
    )*};
    (@one $around:expr, $prefix:literal, $name:ident, $($argument:ident)*) => {
        const _: () = {
            #[unsafe(export_name = concat!($prefix, stringify!($name)))]
            unsafe extern "C" fn call($($argument: Word),*) -> c_int {
                type Call = unsafe extern "C" fn($($argument: Word),*) -> c_int;
                // SAFETY: the program's arguments go on unchanged, each in the register or stack
                // slot in which it came.
                ($around)(|| unsafe { next!(concat!("PMPI_", stringify!($name)), Call)($($argument),*) })
            }
        };
    };
}

forward! {
    |call| {
        // SAFETY: it has no place for the level of threads.
        unsafe { initializing(std::ptr::null_mut(), call) }
    };
    Init(a b)
}

forward! {
    |call| {
        // SAFETY: the last argument is that place.
        unsafe { initializing(d as *mut c_int, call) }
    };
    Init_thread(a b c d)
}

forward! { finishing; Finalize() }

forward! { counting; Isend(a b c d e f g) Issend(a b c d e f g) Irecv(a b c d e f g) }

forward! { exchanging;
    Send(a b c d e f) Ssend(a b c d e f) Rsend(a b c d e f) Recv(a b c d e f g) Mrecv(a b c d e)
    Sendrecv(a b c d e f g h i j k l) Sendrecv_replace(a b c d e f g h i)
}

forward! { waiting;
    Buffer_detach(a b) Probe(a b c d) Mprobe(a b c d e)
    Comm_dup(a b) Comm_dup_with_info(a b c) Intercomm_create(a b c d e f) Comm_disconnect(a)
    File_set_view(a b c d e f) File_set_size(a b) File_preallocate(a b) File_sync(a) File_close(a)
    File_set_info(a b) File_set_atomicity(a b) File_seek_shared(a b c)
    File_read_all(a b c d e) File_read_at_all(a b c d e f) File_read_ordered(a b c d e)
    File_write_all(a b c d e) File_write_at_all(a b c d e f) File_write_ordered(a b c d e)
    File_read_all_begin(a b c d) File_read_at_all_begin(a b c d e) File_read_ordered_begin(a b c d)
    File_write_all_begin(a b c d) File_write_at_all_begin(a b c d e) File_write_ordered_begin(a b c d)
    File_read_all_end(a b c) File_read_at_all_end(a b c) File_read_ordered_end(a b c)
    File_write_all_end(a b c) File_write_at_all_end(a b c) File_write_ordered_end(a b c)
}

forward! { on_window;
    Win_allocate(a b c d e f) Win_create_dynamic(a b c) Win_free(a)
    Win_fence(a b) Win_start(a b c) Win_complete(a) Win_wait(a)
    Win_lock(a b c d) Win_unlock(a b) Win_lock_all(a b) Win_unlock_all(a)
    Win_flush(a b) Win_flush_all(a) Win_flush_local(a b) Win_flush_local_all(a)
}

forward! { yielding;
    Iprobe(a b c d e) Improbe(a b c d e f) Win_test(a b)
}

/// The id of this process between `MPI_Init` and `MPI_Finalize`, and otherwise zero.
static IN_MPI: AtomicU32 = AtomicU32::new(0);

pub fn is_in_mpi() -> bool {
    IN_MPI.load(Relaxed) == std::process::id()
}

pub fn starting(call: impl FnOnce() -> c_int) -> c_int {
    abi::confirm();
    windows::choose_components();
    crate::checkpoint::prepare_to_follow();
    if let Some(node) = NODE.get() {
        answer(node.die_with_job());
        answer::<()>(node.ask(&Request::Process(std::process::id())));
        if let Some(build) = abi::build() {
            answer::<()>(node.ask(&Request::Loaded(build.clone())));
        }
        let server = if abi::is(Abi::Mpich, "") { "PMI_FD" } else { "PMIX_RANK" };
        if env::var_os(server).is_none() {
            // Each rank would silently be a world of one.
            fail(&format!(
                "the program's MPI has no ${server}: --mpi names another, or this node lacks libpmix"
            ));
        }
    }
    let code = ucx::initializing(|| waiting(call));
    if code == 0 && !abi::is(Abi::OpenMpi, "") && has_locks() {
        crate::errands::avoid_polls();
    }
    if let (0, Some(hooks)) = (code, HOOKS.get()) {
        crate::uncounted(hooks.started);
    }
    IN_MPI.store(if code == 0 { std::process::id() } else { 0 }, Relaxed);
    code
}

/// Makes a blocking call that sends or receives.
pub fn exchanging(call: impl FnOnce() -> c_int) -> c_int {
    counting(|| waiting(call))
}

/// Whether the program has asked for `MPI_THREAD_MULTIPLE`.
fn has_locks() -> bool {
    let mut level: c_int = 0;
    // SAFETY: the signature is the C function's, and MPI is initialized.
    unsafe { next!("PMPI_Query_thread", unsafe extern "C" fn(*mut c_int) -> c_int)(&mut level) };
    level >= 3
}

pub fn finishing(call: impl FnOnce() -> c_int) -> c_int {
    IN_MPI.store(0, Relaxed);
    if let Some(hooks) = HOOKS.get() {
        (hooks.finishing)();
    }
    if let Some(node) = NODE.get() {
        answer::<()>(node.ask(&Request::Leaving));
    }
    ucx::finalizing(|| waiting(call))
}

/// A program that tests in a loop may be waiting for a rank that needs this core.
pub fn yielding(call: impl FnOnce() -> c_int) -> c_int {
    crate::errands::serve();
    let code = without_sleeping(call);
    crate::waiting::offer_the_core();
    code
}
