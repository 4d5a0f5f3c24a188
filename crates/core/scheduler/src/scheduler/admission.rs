//! Which jobs run at once.
//!
//! Each user has a queue of their own, so no number of one user's jobs keeps another's from
//! starting. Jobs are admitted from it until the user's running jobs could fill the consortium, or
//! their part of it if many users have jobs waiting. The jobs that an MPI job's ranks submit have a
//! queue too, since the user's other jobs may be waiting for those ranks' slots.
//!
//! All queues together start only what the slots can run, and take [turns](super::turns) at that.
//!
//! Of the jobs that are only rows in the catalog, a round looks at the first of each line.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, btree_set},
};

use gridspan_catalog::{
    Command, Entry, View,
    room::{self, Reservations},
    shares::Demand,
    tuning::{NEXT_IN_LINE, ROUNDS_IN_HAND},
};
use gridspan_model::{Capacity, JobId, Needs, Site, Time, User};
use gridspan_protocol::message::Entitlement;

use super::{
    fairness::OpenJob,
    gateway_room::GatewayRoom,
    loans::Lenders,
    turns::{InHand, RecentUse},
};

/// What a job that has not been admitted is waiting for.
pub(crate) const BEHIND_OTHERS: &str = "earlier jobs are still running";

/// Every running job keeps its files on every host. So a user has more running jobs than this…
const ALWAYS_RUNNING: usize = 32;
/// …only while their files are no larger than this together.
const MOST_FILE_BYTES: u64 = 4 << 30;
/// Every running job is in every directive and report. Stalled ones count only here.
const MOST_RUNNING: usize = 1024;
/// Queues with jobs waiting divide that number, but each keeps this many.
const LEAST_RUNNING: usize = 4;
/// So many queues may each run enough small jobs to fill the consortium. More divide that among them.
const FULL_QUEUES: f64 = 4.0;

/// What the choice of jobs remembers from one round to the next.
#[derive(Default)]
pub struct Admission {
    /// The queued jobs whose start has been proposed, until they run.
    starting: BTreeSet<JobId>,
    recent_use: RecentUse,
    /// The jobs whose turn has come and for which there is no room, each with the reason.
    short_of_room: BTreeMap<JobId, String>,
    /// Those of them for which it is the gateways that have none.
    pub(super) short_of_gateway_room: BTreeSet<JobId>,
    /// Ranks wait for one of those.
    pub(super) do_ranks_lack_room: bool,
}

/// The nodes for which jobs are admitted.
#[derive(Clone, Copy)]
pub struct Consortium<'a> {
    /// The cores of each site that is in touch.
    pub site_cores: &'a BTreeMap<Site, u64>,
    /// The disk budget of each site's leader.
    pub disks: &'a BTreeMap<Site, u64>,
    pub mean_node: Capacity,
}

/// What one queue may run.
struct Limits {
    all_cores: f64,
    small_cores: f64,
    jobs: usize,
}

/// One queue's running jobs, from the highest priority down to the present one.
#[derive(Default)]
struct Running<'a> {
    jobs: usize,
    stalled: usize,
    file_bytes: u64,
    /// Jobs with other needs may use other nodes, so they do not wait for each other.
    small: BTreeMap<&'a Needs, SmallJobs>,
    large: BTreeMap<(&'a Needs, i8), usize>,
}

#[derive(Default)]
struct SmallJobs {
    jobs: usize,
    cores: f64,
    running: f64,
}

impl Admission {
    /// Those of the `started` jobs that may run, each with its demand, and the entry that starts
    /// the queued jobs whose turn has come.
    pub fn admit<'a>(
        &mut self,
        now: Time,
        view: View<'a>,
        consortium: Consortium,
        started: impl Iterator<Item = OpenJob<'a>>,
        lenders: &Lenders,
    ) -> (Vec<(OpenJob<'a>, Demand)>, Option<Command>) {
        let queued = |job: JobId, line| {
            let open = queued_job(view, consortium, job);
            let parent = open.parent.or(lenders.get(&job).and_then(BTreeSet::first).copied());
            (OpenJob { parent, ..open }, Some(line))
        };
        let first_of = |mut line: btree_set::Iter<'a, JobId>| Some(queued(*line.next()?, line));
        // The jobs ahead of these in their lines may be waiting for the ranks' slots.
        let is_in_line = |entry: &Entry| entry.is_queued && entry.waiting().is_none();
        let lent = lenders.keys().filter(|&&job| view.catalog.job(job).is_some_and(is_in_line));
        let lent = lent.map(|&job| queued(job, btree_set::Iter::default()));
        let firsts = view.catalog.lines().filter_map(|line| first_of(line.iter()));
        let started = Vec::from_iter(started);
        self.recent_use.revise(now, started.iter());
        let unadmitted = started.iter().filter(|job| !job.admitted);
        let unadmitted = BTreeSet::from_iter(unadmitted.map(|job| job.job));
        self.starting.retain(|job| {
            unadmitted.contains(job) || view.catalog.job(*job).is_some_and(|entry| entry.is_queued)
        });
        let all = started.into_iter().map(|job| (job, None)).chain(lent).chain(firsts);
        let mut candidates =
            BTreeMap::from_iter(all.map(|(job, line)| (self.place_of(&job), (job, line))));
        let waiting = candidates.values().map(|(job, _)| job).filter(|job| !job.admitted);
        let contenders = BTreeSet::from_iter(waiting.map(|job| job.user)).len();
        let limits = Limits::new(consortium, contenders);
        let spec_of = |job: &OpenJob| view.catalog.job(job.job).map(|entry| &*entry.spec);
        let admitted = candidates.values().map(|(job, _)| job).filter(|job| job.admitted);
        let room_bytes = room::of_majority(view.voters, view.rooms);
        let running = admitted.clone().filter(|job| !job.is_stalled && !job.needs_room_again);
        let mut replicas = Reservations::new(room_bytes, running.filter_map(spec_of));
        // One that only lacks slots keeps its files at the gateways.
        let with_files = admitted.filter(|job| !job.is_blocked).filter_map(spec_of);
        let mut gateways = GatewayRoom::new(
            consortium,
            with_files.filter_map(|spec| spec.work.divisible().map(|work| &**work)),
        );
        self.short_of_room.clear();
        self.short_of_gateway_room.clear();
        self.do_ranks_lack_room = false;

        let mut queues: BTreeMap<(User, Option<JobId>), Running> = BTreeMap::new();
        let mut admitted = Vec::new();
        let mut due = Vec::new();
        let open = candidates.values().map(|(job, _)| job);
        let mut in_hand = InHand::new(limits.all_cores, consortium.mean_node, open);
        while let Some((place, (job, line))) = candidates.pop_first() {
            // Another of its user's jobs has had the turn.
            if self.place_of(&job) > place {
                candidates.insert(self.place_of(&job), (job, line));
                continue;
            }
            let is_new = !self.has_had_turn(&job);
            if is_new && !in_hand.has_place_for(&job) {
                continue;
            }
            let queue = queues.entry((job.user, job.parent)).or_default();
            let reserve = || {
                let shortage = spec_of(&job).and_then(|spec| {
                    let for_files = || {
                        spec.work
                            .divisible()
                            .filter(|_| !job.admitted)
                            .map_or(Ok(()), |work| gateways.reserve(work))
                            .inspect_err(|_| _ = self.short_of_gateway_room.insert(job.job))
                    };
                    replicas.reserve(view.catalog, spec, for_files).err()
                });
                self.do_ranks_lack_room |= shortage.is_some() && job.parent.is_some();
                shortage.map(|why| self.short_of_room.insert(job.job, why)).is_none()
            };
            let Some(weight) = queue.admit(&job, &limits, reserve) else { continue };
            in_hand.add(&job);
            if is_new {
                self.recent_use.note_start(job.user);
            }
            if let Some(line) = line {
                due.extend(self.starting.insert(job.job).then_some(job.job));
                let next = first_of(line);
                candidates.extend(next.map(|(job, line)| (self.place_of(&job), (job, line))));
            } else {
                let demand = demand(&job, weight);
                admitted.push((job, demand));
            }
        }
        (admitted, (!due.is_empty()).then_some(Command::Start(due)))
    }

    fn has_had_turn(&self, job: &OpenJob) -> bool {
        job.admitted || self.starting.contains(&job.job)
    }

    /// The order in which a round looks at jobs. Within a priority, those that run come first.
    fn place_of(&self, job: &OpenJob) -> (Reverse<i8>, u64, JobId) {
        let turn = if self.has_had_turn(job) { 0 } else { self.recent_use.turn(job) };
        (Reverse(job.priority), turn, job.job)
    }
}

impl Limits {
    /// `contenders` is the number of users who have jobs waiting.
    fn new(consortium: Consortium, contenders: usize) -> Self {
        let all_cores = consortium.site_cores.values().sum::<u64>().max(1) as f64;
        Self {
            all_cores,
            small_cores: all_cores * (FULL_QUEUES / contenders as f64).min(1.0),
            jobs: (MOST_RUNNING / contenders.max(1)).max(LEAST_RUNNING),
        }
    }
}

impl<'a> Running<'a> {
    /// The job's weight among its user's, if it runs.
    fn admit(
        &mut self,
        job: &OpenJob<'a>,
        limits: &Limits,
        reserve: impl FnOnce() -> bool,
    ) -> Option<f64> {
        let is_large = job.cores > limits.all_cores && job.has_work_left;
        let large = self.large.entry((job.needs, job.priority)).or_default();
        let small = self.small.entry(job.needs).or_default();
        let file_bytes = self.file_bytes.saturating_add(job.file_bytes);
        // A queue that gets more than its part, because others cannot use theirs, may grow.
        let most_cores =
            ROUNDS_IN_HAND * limits.small_cores.max(small.running.min(limits.all_cores));
        let is_wanted = match is_large {
            true => (*large as f64) < ROUNDS_IN_HAND,
            false => small.cores < most_cores && small.jobs < limits.jobs,
        };
        let fits = self.jobs + self.stalled < MOST_RUNNING
            && (self.jobs < ALWAYS_RUNNING || file_bytes <= MOST_FILE_BYTES);
        let may_run = match job.admitted {
            true => !job.needs_room_again || reserve(),
            false => is_wanted && fits && !job.lacks_a_site && reserve(),
        };
        if !may_run {
            return None;
        }
        let weight = if is_large && *large > 0 { NEXT_IN_LINE } else { 1.0 };
        self.file_bytes = file_bytes;
        if job.is_stalled {
            self.stalled += 1;
            return Some(weight);
        }
        self.jobs += 1;
        *large += usize::from(is_large);
        if job.cores <= limits.all_cores {
            small.jobs += 1;
            small.cores += job.cores;
            small.running += job.running;
        }
        Some(weight)
    }
}

fn demand(job: &OpenJob, weight: f64) -> Demand {
    let entitlement = Entitlement { user_weight: job.user_weight, priority: job.priority, weight };
    Demand { user: job.user, entitlement, cores: if job.is_stalled { 0.0 } else { job.cores } }
}

fn queued_job<'a>(view: View<'a>, consortium: Consortium, job: JobId) -> OpenJob<'a> {
    let spec = &view.catalog.job(job).expect("it is in a line").spec;
    let work = spec.work.divisible().expect("only divisible jobs are queued");
    let mut sources = work.survey.stretches.iter().map(|stretch| stretch.site);
    OpenJob {
        job,
        user: spec.owner.user(),
        parent: view.catalog.running_parent(spec).map(|(parent, _)| parent),
        user_weight: view.catalog.allowance(spec.owner).weight,
        priority: view.catalog.priority(spec),
        needs: &work.needs,
        cores: work.chunks() as f64 * f64::from(work.needs.on(consortium.mean_node).cores),
        running: 0.0,
        chunk_time: None,
        file_bytes: work.file_bytes(),
        admitted: false,
        has_work_left: true,
        is_stalled: false,
        needs_room_again: false,
        is_blocked: false,
        // If the site has been dismissed, the job starts so that it fails.
        lacks_a_site: work.survey.is_exported()
            && sources
                .any(|site| !consortium.site_cores.contains_key(&site) && !view.is_dismissed(site)),
    }
}

impl super::Scheduler {
    /// Why the job waits, if that is for room on replicas or gateways.
    pub(crate) fn shortage_of_room(&self, job: JobId) -> Option<String> {
        self.admission.short_of_room.get(&job).cloned()
    }
}
