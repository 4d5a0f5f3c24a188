//! The calls that begin and end a session, for the MPIs that have them.

use std::ffi::c_int;

use gridspan_interpose::sessions::{closing, opening};

use crate::vendor::{MPI, export};

export!("Session_init", (info: usize, handler: usize, session: usize), |vendor| {
    opening(MPI.most_threads, vendor)
});
export!("Session_finalize", (session: usize), |vendor| closing(vendor));
