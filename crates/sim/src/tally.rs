//! What a run has cost, counted outside the system.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use gridspan_model::{ChunkSet, JobId, Priority};

use crate::process::Pid;

pub struct Tally {
    pub sites: Vec<SiteTally>,
    /// With their number.
    pub computed: BTreeMap<JobId, (ChunkSet, u64)>,
    /// Once for each link that they crossed.
    pub wide_bytes: BTreeMap<Priority, f64>,
    pub longest_takeover: Option<Duration>,
    /// Real time, for gateways and replicas. Nothing simulated depends on it.
    pub thinking: BTreeMap<Pid, Thinking>,
}

#[derive(Clone, Default)]
pub struct SiteTally {
    /// Those not yet seen on another site's replica. Only a run with one job can use it.
    pub computed: ChunkSet,

    pub most_unsaved: u64,
    pub leaderless_since: Option<Duration>,
    pub chunks: u64,
    /// Those that had been computed before, here or elsewhere.
    pub repeated: u64,
    pub busy: Duration,
    pub first_start: Option<Duration>,
    pub last_end: Duration,
}

#[derive(Clone, Copy, Default)]
pub struct Thinking {
    pub total: Duration,
    pub longest: Duration,
}

impl Tally {
    pub fn new(sites: usize) -> Self {
        Self {
            sites: vec![SiteTally::default(); sites],
            computed: BTreeMap::new(),
            wide_bytes: BTreeMap::new(),
            longest_takeover: None,
            thinking: BTreeMap::new(),
        }
    }

    pub fn thought(&mut self, pid: Pid, since: Instant) {
        let (thinking, took) = (self.thinking.entry(pid).or_default(), since.elapsed());
        *thinking = Thinking { total: thinking.total + took, longest: thinking.longest.max(took) };
    }
}
