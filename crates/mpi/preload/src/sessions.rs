//! The calls that begin and end a session, for the MPIs that have them.

use std::ffi::c_int;

use gridspan_interpose::sessions::{closing, is_implicit, opening};

use crate::vendor::{MPI, SUCCESS, export, original};

export!("Session_init", (info: usize, handler: usize, session: usize), |vendor| {
    opening(MPI.most_threads, vendor)
});
export!("Session_finalize", (session: usize), |vendor| closing(vendor));

/// The profiling name stays the vendor's, whose own code asks it whether MPI may be used.
///
/// # Safety
/// As for the C function of this name.
#[unsafe(export_name = "MPI_Initialized")]
unsafe extern "C" fn initialized(flag: *mut c_int) -> c_int {
    // SAFETY: the signature is the C function's, which has written the flag if it succeeds.
    unsafe {
        let code = original!("Initialized", (*mut c_int))(flag);
        if code == SUCCESS && is_implicit() {
            *flag = 0;
        }
        code
    }
}
