//! MPI jobs, whose ranks must all run at once: a gang.
//!
//! The log holds each incarnation, its halt and its checkpoints
//! ([`Record`](gridspan_protocol::gang::Record)). The scheduler places, halts and commits
//! ([`GangScheduler`]). At each site one gateway places the ranks on nodes, and stops them by
//! itself when it no longer hears from a scheduler ([`SiteAgent`]).

mod availability;
mod gang_scheduler;
mod grant;
mod incarnation;
mod job;
mod placement;
mod site_agent;
#[cfg(test)]
mod tests;

use std::sync::Arc;

pub use gang_scheduler::GangScheduler;
use gridspan_model::NodeId;
use gridspan_protocol::gang::{GangCommand, Launch};
pub use site_agent::SiteAgent;

/// What a gateway's driver does for a gang.
#[derive(Clone, Debug)]
pub enum GangEffect {
    /// These nodes are about to join. Each is named once for each of its slots that the gang has.
    Begin(Arc<Launch>, Vec<NodeId>),
    Run(GangCommand),
    /// The job has been cancelled: wait no more for the submitter's files.
    Cancel,
    /// End the ranks and the tunnels.
    End,
}
