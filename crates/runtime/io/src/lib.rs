//! What the daemons and the MPI gangs both need of the runtime.

pub mod retry;
pub mod tasks;
pub mod transfer;
