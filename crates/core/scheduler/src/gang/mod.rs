//! MPI jobs, whose ranks must all run at once: a gang.
//!
//! The log holds each incarnation, its halt and its checkpoints
//! ([`Record`](gridspan_protocol::gang::Record)). The scheduler places, halts and commits
//! ([`GangScheduler`]). At each site one gateway places the ranks on nodes, and stops them by
//! itself when it no longer hears from a scheduler (`gridspan_site::gang`).

mod advice;
mod availability;
mod balance;
mod gang_scheduler;
mod grant;
mod incarnation;
mod job;
mod leftovers;
mod pace;
mod placement;
#[cfg(test)]
mod speed_tests;
#[cfg(test)]
mod tests;

pub use gang_scheduler::GangScheduler;
