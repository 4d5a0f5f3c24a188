//! What a run has cost, counted outside the system.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    time::Duration,
};

use gridspan_model::{Chunk, ChunkSet, JobId, Priority};

use nix::time::{ClockId, clock_gettime};

use crate::{process::Pid, timeline::Timeline};

/// The work and traffic of one run, counted by the simulator itself.
pub struct Totals {
    pub sites: Vec<SiteTotals>,
    /// With their number.
    pub computed: BTreeMap<JobId, (ChunkSet, u64)>,
    /// The name of each job in `computed`.
    pub names: BTreeMap<JobId, String>,
    /// Each job's name, with each site that has finished a chunk of it.
    pub proven: BTreeSet<(String, usize)>,
    /// Once for each link that they crossed.
    pub wide_bytes: BTreeMap<Priority, f64>,
    /// Of the partials that nodes have fetched from each other.
    pub bytes_between_nodes: u64,
    /// What all replicas have written of partials and slices, and of tiles and results.
    pub partial_bytes_written: u64,
    pub result_bytes_written: u64,
    pub uploads: Transfers,
    pub last_upload: Duration,
    pub copies: Transfers,
    pub slices: Transfers,
    pub tiles: Transfers,
    pub longest_takeover: Option<Duration>,
    /// Real processor time, for gateways and replicas, if wanted. Nothing simulated depends on it.
    pub cpu_time: Option<BTreeMap<Pid, CpuTime>>,
    /// The most memory that a gateway has allocated for one event, as a count of its work.
    #[cfg(test)]
    pub most_bytes_an_event: u64,
    /// Every run of a kernel, if wanted.
    pub kernels: Option<BTreeMap<u64, KernelRun>>,
    /// The real processor time of the plans, if `cpu_time` is measured.
    pub planning: Option<CpuTime>,
    pub timeline: Timeline,
}

/// The partials, slices or tiles that have arrived whole at replicas.
#[derive(Clone, Copy, Default)]
pub struct Transfers {
    pub count: u64,
    pub bytes: u64,
}

impl Transfers {
    pub fn add(&mut self, bytes: u64) {
        self.count += 1;
        self.bytes += bytes;
    }
}

impl fmt::Display for Transfers {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} ({:.2} GB)", self.count, self.bytes as f64 / 1e9)
    }
}

/// One run of a kernel, to its end or until it was stopped.
#[cfg_attr(not(test), expect(dead_code, reason = "only tests ask for them"))]
pub struct KernelRun {
    pub job: String,
    pub chunk: Chunk,
    pub node: Pid,
    pub began: Duration,
    pub ended: Option<Duration>,
}

/// One site's part of the [`Totals`].
#[derive(Clone, Default)]
pub struct SiteTotals {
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

/// The real processor time that one state machine has taken.
#[derive(Clone, Copy, Default)]
pub struct CpuTime {
    pub total: Duration,
    pub longest: Duration,
}

impl CpuTime {
    fn add(&mut self, took: Duration) {
        self.total += took;
        self.longest = self.longest.max(took);
    }
}

impl Totals {
    pub fn new(sites: usize) -> Self {
        Self {
            sites: vec![SiteTotals::default(); sites],
            computed: BTreeMap::new(),
            names: BTreeMap::new(),
            proven: BTreeSet::new(),
            wide_bytes: BTreeMap::new(),
            bytes_between_nodes: 0,
            partial_bytes_written: 0,
            result_bytes_written: 0,
            uploads: Transfers::default(),
            copies: Transfers::default(),
            slices: Transfers::default(),
            tiles: Transfers::default(),
            last_upload: Duration::ZERO,
            longest_takeover: None,
            cpu_time: None,
            planning: None,
            #[cfg(test)]
            most_bytes_an_event: 0,
            kernels: None,
            timeline: Timeline::default(),
        }
    }

    pub fn end_kernel(&mut self, number: u64, now: Duration) {
        if let Some(run) = self.kernels.as_mut().and_then(|kernels| kernels.get_mut(&number)) {
            run.ended = Some(now);
        }
    }

    pub fn stopwatch(&self) -> Option<Duration> {
        self.cpu_time.as_ref()?;
        clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).ok().map(Duration::from)
    }

    pub fn count_cpu_time(&mut self, pid: Pid, since: Option<Duration>) {
        if let (Some(began), Some(now), Some(all)) = (since, self.stopwatch(), &mut self.cpu_time) {
            all.entry(pid).or_default().add(now - began);
        }
    }

    pub fn count_planning_time(&mut self, since: Option<Duration>) {
        if let Some((began, now)) = since.zip(self.stopwatch()) {
            self.planning.get_or_insert_default().add(now - began);
        }
    }
}
