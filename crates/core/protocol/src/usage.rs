//! What users' jobs have used: how nodes tell their gateways, and how those are asked.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use gridspan_model::{JobId, Peer, Site, User};
use serde::{Deserialize, Serialize};

/// How often a node that is at work tells its gateways what has been used.
pub const REPORTING_INTERVAL: Duration = Duration::from_millis(500);

/// A quarter of an hour, counted from the Unix epoch. Every time zone's days begin with one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Quarter(pub u32);

/// What one user has used at one site.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Amounts {
    pub core_microseconds: u64,
    pub gpu_microseconds: u64,
    pub wide_area_bytes: u64,
}

/// Amounts by user and time.
pub type Tally = BTreeMap<User, BTreeMap<Quarter, Amounts>>;

/// What a node has measured. It goes to each of the site's gateways.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statement {
    /// Counts up from 1.
    pub number: u64,
    /// The node's totals so far, for each user and quarter that has grown since its last statement.
    pub used: Tally,
    pub attempts: Vec<(JobId, Attempt)>,
    pub running: RunningAttempts,
}

/// A node's attempts that have not ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RunningAttempts {
    pub host: String,
    /// Each one's job, its chunk's number as users know it, and its time so far.
    pub chunks: Vec<(JobId, u64, Duration)>,
}

/// One run of a kernel on a chunk, which has ended.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Attempt {
    /// The number by which users know it.
    pub chunk: u64,
    /// Since the Unix epoch, by its node's clock.
    pub ended: Duration,
    pub host: String,
    pub took: Duration,
    /// The name of the chunk's file. A task has none.
    pub file: Option<String>,
    /// The value of its gather's key.
    pub key: Option<String>,
    /// `None` if it failed, or was stopped.
    pub output_bytes: Option<u64>,
    /// The largest absolute value of a cell, or NaN if there is one. `None` if it has no cells.
    pub largest: Option<f64>,
}

/// Asks a gateway what has been used at its site.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Query {
    pub period: Range<Quarter>,
    /// Without one, all the users whom the caller's operator may see.
    pub user: Option<User>,
}

/// The answer to `gridspan usage`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    pub sites: BTreeMap<Site, SiteTotals>,
    /// What each replica keeps for each user now, or why the scheduler does not say.
    pub stored_bytes: Result<BTreeMap<User, u64>, String>,
}

/// What has been used at one site.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SiteTotals {
    pub users: BTreeMap<User, Amounts>,
    /// Why that may not be all.
    pub gap: Option<String>,
}

/// The answer to `gridspan chunks`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Attempts {
    pub sites: BTreeMap<Site, Vec<Attempt>>,
    /// The gateways that do not answer, of the sites at which none does.
    pub silent: Vec<Peer>,
}

impl Quarter {
    pub const LENGTH: Duration = Duration::from_secs(15 * 60);

    /// The one in which this time since the Unix epoch falls.
    pub fn at(time: Duration) -> Self {
        Self((time.as_secs() / Self::LENGTH.as_secs()).try_into().unwrap_or(u32::MAX))
    }

    /// Days since the Unix epoch.
    pub fn day(self) -> u32 {
        self.0 / (24 * 4)
    }
}

impl Amounts {
    /// Applies `combine` to each amount of the two.
    pub fn zip(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        Self {
            core_microseconds: combine(self.core_microseconds, other.core_microseconds),
            gpu_microseconds: combine(self.gpu_microseconds, other.gpu_microseconds),
            wide_area_bytes: combine(self.wide_area_bytes, other.wide_area_bytes),
        }
    }
}

impl std::ops::AddAssign for Amounts {
    fn add_assign(&mut self, other: Self) {
        *self = self.zip(other, u64::saturating_add);
    }
}
