//! One-sided calls over TCP, above all in programs that ask Open MPI 4 for `MPI_THREAD_MULTIPLE`, as
//! mpi4py always does.
//!
//! Its only one-sided component for TCP refuses them all, since it has races between threads. Most
//! have one thread in MPI, so the refusal is put off until a second one appears.

use std::{
    ffi::c_int,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use gridspan_model::mpi::Abi;
use gridspan_rank::protocol::NATIVE_VARIABLE;

use crate::{Word, abi, fail, waiting};

static IS_REFUSAL_PUT_OFF: AtomicBool = AtomicBool::new(false);

/// Names the one-sided components that work over TCP, unless the user has. They depend on Open MPI's
/// version, which the launcher cannot know.
pub fn choose_components() {
    const VARIABLE: &str = "OMPI_MCA_osc";
    if abi::is(Abi::OpenMpi, "") && may_need_tcp() && std::env::var_os(VARIABLE).is_none() {
        let components = match std::env::var("OMPI_MCA_pml").as_deref() {
            Ok("ucx") => "sm,ucx",
            _ if abi::is(Abi::OpenMpi, "4.") => "sm,pt2pt",
            _ => "sm,rdma",
        };
        // SAFETY: this is `MPI_Init`, in which Open MPI sets variables too, so no correct program
        // reads the environment on another thread meanwhile.
        unsafe { std::env::set_var(VARIABLE, components) };
    }
}

fn may_need_tcp() -> bool {
    std::env::var_os(NATIVE_VARIABLE).is_none()
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn ompi_osc_base_find_available(progress_thread: bool, threads: bool) -> c_int {
    type Find = unsafe extern "C" fn(bool, bool) -> c_int;
    let is_put_off = threads && may_need_tcp() && abi::is(Abi::OpenMpi, "4.");
    IS_REFUSAL_PUT_OFF.store(is_put_off, Relaxed);
    // SAFETY: the signature is the C function's, and any two flags are valid.
    unsafe { next!("ompi_osc_base_find_available", Find)(progress_thread, threads && !is_put_off) }
}

/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn MPI_Win_create(a: Word, b: Word, c: Word, d: Word, e: Word, f: Word) -> c_int {
    // SAFETY: the arguments are the caller's, for the same call.
    unsafe { PMPI_Win_create(a, b, c, d, e, f) }
}

/// MPICH 4.0 rounds a window's address down, so that other ranks silently read and write beside it.
///
/// # Safety
/// As for the C function of this name.
#[unsafe(no_mangle)]
unsafe extern "C" fn PMPI_Win_create(
    base: Word,
    bytes: Word,
    c: Word,
    d: Word,
    e: Word,
    f: Word,
) -> c_int {
    type Create = unsafe extern "C" fn(Word, Word, Word, Word, Word, Word) -> c_int;
    if abi::is(Abi::Mpich, "4.") && bytes > 0 && !base.is_multiple_of(16) {
        fail(
            "MPICH 4.0 misplaces a window whose address is not a multiple of 16: align it, or use MPI_Win_allocate",
        );
    }
    crate::sync_writes();
    // SAFETY: the arguments are the caller's, for the same call.
    on_window(|| unsafe { next!("PMPI_Win_create", Create)(base, bytes, c, d, e, f) })
}

pub fn on_window(call: impl FnOnce() -> c_int) -> c_int {
    waiting(|| {
        if IS_REFUSAL_PUT_OFF.load(Relaxed) && waiting::is_threaded() {
            fail("Open MPI has no one-sided calls over TCP when several threads call MPI");
        }
        call()
    })
}
