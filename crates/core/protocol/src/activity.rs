//! What daemons and kernels did while a job ran. `gridspan report` asks for it, and nothing is sent
//! unless somebody asks.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use gridspan_model::{JobId, Peer, Site, counters::Counts};
use serde::{Deserialize, Serialize};

/// Names a job, and the time for which it ran.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Query {
    pub job: JobId,
    /// Since the Unix epoch. Times in the answers are seconds since its start.
    pub period: Range<Duration>,
}

/// What a daemon is asked about.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Subject {
    /// Answered in bulk with its own [`Load`].
    Daemon,
    /// A gateway answers in bulk with [`NodeLoads`].
    Nodes,
    /// A gateway answers in bulk with its site's [`Kernels`].
    Kernels,
}

/// What the daemons of one role on one host did in the period, for any job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Load {
    pub peer: Peer,
    pub host: String,
    pub daemons: u32,
    pub counts: Counts,
    /// Of the largest daemon.
    pub peak_memory_bytes: u64,
    /// When the host first had the job's files.
    pub has_files_s: Option<f64>,
}

/// A [`Load`] for each of a site's compute hosts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeLoads {
    pub hosts: Vec<Load>,
    pub silent_nodes: u64,
}

/// A summary of a job's attempts at one site, with those that still run or were lost with a node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Kernels {
    /// How long kernels ran in each of some equal parts of the period, summed over the slots.
    pub running_s: Vec<f64>,
    /// The part of that whose output was not used: it failed, was stopped or lost, or was made again
    /// at this site.
    pub repeated_s: Vec<f64>,
    /// What half of the attempts that succeeded took at most, and what 99 in 100 did.
    pub median_s: f64,
    pub slowest_percent_s: f64,
    pub hosts: Vec<HostKernels>,
}

/// One host's part of [`Kernels`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HostKernels {
    pub host: String,
    pub attempts: u64,
    /// Summed over the attempts whose output was used.
    pub useful_s: f64,
    /// Of its attempts that succeeded.
    pub median_s: Option<f64>,
    pub first_start_s: f64,
    /// Of its last attempt whose output was used: its end, its time, and whether the site had begun that chunk before.
    pub last_end_s: f64,
    pub last_took_s: f64,
    pub is_last_a_retry: bool,
}

/// The answer to `gridspan report`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Activity {
    pub loads: Vec<Load>,
    pub kernels: BTreeMap<Site, Kernels>,
    /// Gateways, replicas and store hosts that did not answer.
    pub silent: Vec<Peer>,
    pub silent_nodes: u64,
}
