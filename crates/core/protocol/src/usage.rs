//! What jobs have used: nodes and gateways measure it, the log keeps it, and `gridspan usage` shows it.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use gridspan_model::{ChunkSet, JobId, Site, User};
use serde::{Deserialize, Serialize};

/// A stretch of wall-clock time, since the Unix epoch.
pub type Period = Range<Duration>;

/// How much of each resource was used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Amounts {
    /// For ranks, and for the first run of each chunk that succeeded.
    pub core_seconds: f64,
    pub gpu_seconds: f64,
    /// For the chunks' other runs.
    pub repeated_core_seconds: f64,
    pub repeated_gpu_seconds: f64,
    pub wide_area_bytes: f64,
}

/// What one daemon has measured since its last batch. It is sent until the log has it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    /// Drawn at random when the daemon starts.
    pub meter: u64,
    /// Counts from 1, so that the log takes no batch twice.
    pub number: u64,
    pub jobs: BTreeMap<JobId, Use>,
}

/// One job's part of a [`Batch`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Use {
    pub period: Period,
    pub amounts: Amounts,
    /// Those that succeeded. Only the log knows whether another node had computed them already.
    pub chunks: ChunkSet,
}

/// Asks what was used in a period.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Query {
    pub period: Period,
    /// Asks for each job's own lines, beginning with this job's.
    pub by_job_from: Option<JobId>,
}

/// The answer to a [`Query`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statement {
    pub lines: Vec<Line>,
    /// The first job that did not fit.
    pub next: Option<JobId>,
}

/// What one user, or one job, has used at one site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Line {
    pub user: User,
    pub site: Site,
    pub job: Option<String>,
    pub amounts: Amounts,
    /// On each replica, at the period's end. It is shown at the user's own site.
    pub stored_bytes: u64,
}

impl Amounts {
    /// With their names in JSON and in metrics.
    pub fn named(&self) -> [(&'static str, f64); 5] {
        [
            ("core_seconds", self.core_seconds),
            ("gpu_seconds", self.gpu_seconds),
            ("repeated_core_seconds", self.repeated_core_seconds),
            ("repeated_gpu_seconds", self.repeated_gpu_seconds),
            ("wide_area_bytes", self.wide_area_bytes),
        ]
    }

    pub fn add(&mut self, other: &Self, factor: f64) {
        self.core_seconds += other.core_seconds * factor;
        self.gpu_seconds += other.gpu_seconds * factor;
        self.repeated_core_seconds += other.repeated_core_seconds * factor;
        self.repeated_gpu_seconds += other.repeated_gpu_seconds * factor;
        self.wide_area_bytes += other.wide_area_bytes * factor;
    }

    /// Counts this part of the computing as repeated.
    pub fn repeat(&mut self, part: f64) {
        self.repeated_core_seconds += self.core_seconds * part;
        self.repeated_gpu_seconds += self.gpu_seconds * part;
        self.core_seconds *= 1.0 - part;
        self.gpu_seconds *= 1.0 - part;
    }
}
