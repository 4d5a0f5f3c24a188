//! The library that `gridspan mpirun` preloads into every rank. It replaces the collectives,
//! and leaves the rest of MPI to the vendor.
//!
//! A call enters at `exports`, is described by `arguments`, and is sent one way or the other by
//! `dispatch`. Each of `collectives` then works in two tiers: `intra_site`, the vendor's
//! point-to-point messages within a site, and `inter_site`, the fabric's streams between the sites'
//! leading ranks.
//!
//! A non-blocking or persistent call runs the same code on a thread of its own, from `requests`.

mod arguments;
mod buffer;
mod call;
mod collectives;
mod communicator;
mod constructors;
mod dispatch;
mod exports;
mod inter_site;
mod intra_site;
mod log;
mod operator;
mod process;
mod requests;
#[cfg(large_counts)]
mod sessions;
mod vendor;

// In a rank, the program brings the MPI. The schema's test only has to link.
#[cfg(test)]
#[link(name = "mpi")]
#[link(name = "mpich")]
unsafe extern "C" {}
