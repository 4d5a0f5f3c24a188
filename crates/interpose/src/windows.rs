//! One-sided calls in programs that ask Open MPI for `MPI_THREAD_MULTIPLE`, as mpi4py always does.
//!
//! Its only one-sided component for TCP refuses them all, since it has races between threads. Most
//! have one thread in MPI, so the refusal is put off until a second one appears.

use std::{
    ffi::c_int,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use crate::{fail, patience, waiting};

static IS_REFUSAL_PUT_OFF: AtomicBool = AtomicBool::new(false);

#[unsafe(no_mangle)]
unsafe extern "C" fn ompi_osc_base_find_available(progress_thread: bool, threads: bool) -> c_int {
    type Find = unsafe extern "C" fn(bool, bool) -> c_int;
    IS_REFUSAL_PUT_OFF.store(threads, Relaxed);
    unsafe { next!("ompi_osc_base_find_available", Find)(progress_thread, false) }
}

pub fn on_window(call: impl FnOnce() -> c_int) -> c_int {
    waiting(|| {
        if IS_REFUSAL_PUT_OFF.load(Relaxed) && patience::is_threaded() {
            fail("Open MPI has no one-sided calls over TCP when several threads call MPI");
        }
        call()
    })
}
