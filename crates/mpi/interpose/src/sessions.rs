//! MPI-4's sessions. The collectives and the tunnel need `MPI_Init` and `MPI_Finalize`, so this
//! library makes those calls for a program that begins with a session.

use std::{
    ffi::c_int,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
};

use crate::{
    Word,
    calls::{finishing, is_in_mpi, starting},
};

static OPEN: AtomicUsize = AtomicUsize::new(0);

/// This library has initialized MPI, and the program has not.
static IS_IMPLICIT: AtomicBool = AtomicBool::new(false);

/// Makes the vendor's `MPI_Session_init`. A session may ask for `MPI_THREAD_MULTIPLE`, whose value
/// is `most_threads`.
pub fn opening(most_threads: c_int, call: impl FnOnce() -> c_int) -> c_int {
    type Init = unsafe extern "C" fn(Word, Word, c_int, *mut c_int) -> c_int;
    if OPEN.fetch_add(1, SeqCst) == 0 && !is_in_mpi() {
        // SAFETY: the signature is the C function's, which needs no arguments of `main`.
        match starting(|| unsafe { next!("PMPI_Init_thread", Init)(0, 0, most_threads, &mut 0) }) {
            0 => IS_IMPLICIT.store(true, SeqCst),
            error => return error,
        }
    }
    call()
}

/// Makes the vendor's `MPI_Session_finalize`.
pub fn closing(call: impl FnOnce() -> c_int) -> c_int {
    let is_last = OPEN.fetch_sub(1, SeqCst) == 1;
    if is_last && !is_in_mpi() {
        // The program has called `MPI_Finalize`, and the vendor has put its work off until now.
        return crate::ucx::finalizing(|| crate::waiting(call));
    }
    let code = call();
    if code != 0 || !is_last || !IS_IMPLICIT.swap(false, SeqCst) {
        return code;
    }
    // SAFETY: the signature is the C function's.
    finishing(|| unsafe { next!("PMPI_Finalize", unsafe extern "C" fn() -> c_int)() })
}

/// Makes the vendor's `MPI_Init` or `MPI_Init_thread`, unless a session has done so.
///
/// # Safety
/// `provided` is null, or the place for the level of threads.
pub(crate) unsafe fn initializing(provided: *mut c_int, call: impl FnOnce() -> c_int) -> c_int {
    if !IS_IMPLICIT.swap(false, SeqCst) {
        return starting(call);
    }
    type Query = unsafe extern "C" fn(*mut c_int) -> c_int;
    // SAFETY: the signature is the C function's, and the place is promised by the caller.
    if provided.is_null() { 0 } else { unsafe { next!("PMPI_Query_thread", Query)(provided) } }
}

/// Whether MPI is initialized only for a session's sake. The program must then still call `MPI_Init`.
pub fn is_implicit() -> bool {
    IS_IMPLICIT.load(SeqCst)
}
