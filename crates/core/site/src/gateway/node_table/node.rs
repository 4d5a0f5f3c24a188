//! One node's account: what it offers, and what has been placed on it.

use std::{collections::BTreeSet, time::Duration};

use gridspan_model::{Capacity, Chunk, JobId, Needs, Time, User};

use gridspan_protocol::{gang::GangId, message::Hello};

/// What a job asks of a node, and on whose behalf.
pub struct ResourceRequest {
    pub job: JobId,
    pub user: User,
    /// The MPI job whose cores it may use too.
    pub parent: Option<JobId>,
    pub needs: Needs,
    /// Whether `--sites` lets it run at this site.
    pub is_allowed_here: bool,
}

/// What one attempt holds of a node, or will once it starts.
#[derive(Clone, Copy)]
pub struct Task {
    pub job: JobId,
    pub chunk: Chunk,
    pub user: User,
    /// The MPI job whose cores it may use too.
    pub parent: Option<JobId>,
    pub demand: Capacity,
    /// What it counts for in fair shares.
    pub charge: u64,
}

/// Keeps a node for a job whose chunk does not fit yet, so that narrower chunks cannot starve it.
#[derive(Clone, Copy)]
pub struct Reservation {
    pub job: JobId,
    pub user: User,
    pub charge: u64,
    /// When the chunk is expected to fit. Other jobs' chunks that end by then may run meanwhile.
    pub fits_at: Time,
}

/// The ranks of an MPI job on one node.
#[derive(Clone, Copy)]
pub struct Ranks {
    pub gang: GangId,
    pub holds: Capacity,
    /// When this leader placed them, or heard of them.
    pub since: Time,
}

/// A node that has told this leader what it holds.
pub struct Node {
    pub hello: Hello,
    /// The jobs that it has heard of.
    pub jobs: BTreeSet<JobId>,
    pub ranks: Option<Ranks>,
    /// When its allocation ends, if it knows.
    pub leaves_at: Option<Time>,
    pub(super) reservation: Option<Reservation>,
    pub(super) running: Vec<Task>,
    /// They start in this order, as they come to fit.
    pub(super) queued: Vec<Task>,
    /// By the running tasks.
    pub(super) used: Capacity,
    pub(super) heard_at: Duration,
    /// Its key among the node table's vacancies.
    pub(super) vacancy: Option<u64>,
}

impl Node {
    pub(super) fn new(hello: Hello, jobs: BTreeSet<JobId>, heard_at: Duration) -> Self {
        let (ranks, reservation, running, queued, used, vacancy) = Default::default();
        Self {
            hello,
            jobs,
            ranks,
            leaves_at: None,
            reservation,
            running,
            queued,
            used,
            heard_at,
            vacancy,
        }
    }

    pub fn capacity(&self) -> Capacity {
        self.hello.resources.capacity
    }

    pub fn tasks(&self) -> impl Iterator<Item = &Task> {
        self.running.iter().chain(&self.queued)
    }

    pub fn running(&self) -> impl Iterator<Item = &Task> {
        self.running.iter()
    }

    pub fn queued(&self) -> impl ExactSizeIterator<Item = &Task> {
        self.queued.iter()
    }

    /// Since when its ranks have been waiting for the chunks of this job, among others, to end.
    pub fn ranks_waiting_since(&self, request: &ResourceRequest) -> Option<Time> {
        let ranks = self.ranks.filter(|ranks| Some(ranks.gang.job) != request.parent)?;
        let others = self.running().filter(|task| task.parent != Some(ranks.gang.job));
        let used = others.fold(Capacity::default(), |sum, task| sum + task.demand);
        (!(self.capacity() - ranks.holds).holds(used)).then_some(ranks.since)
    }

    /// What one of the job's chunks takes of this node.
    pub fn demand(&self, request: &ResourceRequest) -> Capacity {
        request.needs.on(self.capacity())
    }

    /// A chunk's dominant resource, in cores: half of the memory counts as half of the cores.
    pub fn charge(&self, request: &ResourceRequest) -> u64 {
        let (whole, part) = (self.capacity(), self.demand(request));
        let in_cores = |part: u64, of: u64| {
            (u128::from(part.min(of)) * u128::from(whole.cores) / u128::from(of.max(1))) as u64
        };
        let by_gpus = in_cores(part.gpu_parts.into(), whole.gpu_parts.into());
        by_gpus.max(in_cores(part.memory_bytes, whole.memory_bytes)).max(part.cores.into())
    }

    /// Whether it could run the job's chunks if it had nothing else.
    pub fn fits(&self, request: &ResourceRequest) -> bool {
        request.is_allowed_here && self.hello.resources.slots(&request.needs) > 0
    }

    /// How many of the job's chunks it can run at once.
    pub fn slots(&self, request: &ResourceRequest) -> u32 {
        self.slots_beside(request, Capacity::default())
    }

    pub fn free_slots(&self, request: &ResourceRequest) -> u32 {
        self.slots_beside(request, self.used)
    }

    /// The slots that would be free if the running tasks gave back so much.
    pub fn slots_after(&self, request: &ResourceRequest, freed: Capacity) -> u32 {
        self.slots_beside(request, self.used - freed)
    }

    fn slots_beside(&self, request: &ResourceRequest, used: Capacity) -> u32 {
        if !self.fits(request) {
            return 0;
        }
        let ranks = self.ranks.filter(|ranks| Some(ranks.gang.job) != request.parent);
        let open = self.capacity() - ranks.map(|ranks| ranks.holds).unwrap_or_default();
        (open - used).fits(self.demand(request))
    }

    /// Asserts that it is not overbooked.
    pub fn check(&self) {
        let used = self.running.iter().fold(Capacity::default(), |sum, task| sum + task.demand);
        assert!(used == self.used && self.capacity().holds(used), "a node is overbooked");
        assert_eq!(self.vacancy.is_some(), self.has_room(), "a vacancy is out of date");
    }

    pub(super) fn has_room(&self) -> bool {
        self.used.cores < self.capacity().cores
    }

    /// Mirrors the worker: each queued task starts if it fits. Returns those that do.
    pub(super) fn start_queued(&mut self) -> &[Task] {
        let (capacity, before) = (self.capacity(), self.running.len());
        let starting = self.queued.extract_if(.., |task| {
            let fits = (capacity - self.used).holds(task.demand);
            self.used = if fits { self.used + task.demand } else { self.used };
            fits
        });
        self.running.extend(starting);
        &self.running[before..]
    }
}
