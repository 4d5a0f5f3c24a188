//! The scheduler's side of all gangs: their queue, and the gateways' directives.

use std::collections::{BTreeMap, BTreeSet};

use gridspan_catalog::{Catalog, Class, Command, View};
use gridspan_model::{JobId, Peer, Time, job::Work, mpi::Mpi, status::JobRecord};
use gridspan_protocol::{
    gang::{Availability, GangDirective, Report},
    request::Response,
};

use super::{
    availability::AvailabilityTable,
    balance::Balance,
    job::GangJob,
    leftovers::{self, LeftoverReports},
    pace,
};

/// Queues MPI jobs, places them on sites and supervises them.
#[derive(Default)]
pub struct GangScheduler {
    availabilities: AvailabilityTable,
    jobs: BTreeMap<JobId, GangJob>,
    leftovers: LeftoverReports,
    /// It has seen the catalog, so any further job was accepted in its time.
    has_followed: bool,
}

impl GangScheduler {
    pub fn handle_report(&mut self, now: Time, from: Peer, report: Report) {
        self.availabilities.handle_report(now, from, report.availability);
        for (gang, mut status) in report.gangs {
            if let Some(leftovers) = status.leftovers.take() {
                self.leftovers.note(gang, from, leftovers);
            }
            if let Some(job) = self.jobs.get_mut(&gang.job) {
                job.handle_report(now, from, gang.incarnation, status);
            }
        }
    }

    pub fn availability(&self, leader: Peer) -> Option<&Availability> {
        self.availabilities.latest(leader)
    }

    /// The gateways that should leave their sites' lead to others, for the sake of a restart.
    pub fn full_gateways(&self) -> BTreeSet<Peer> {
        self.jobs.values().flat_map(GangJob::full_gateways).collect()
    }

    pub fn job_record(&self, job: JobId) -> Option<&JobRecord> {
        self.jobs.get(&job).map(|job| &job.job_record)
    }

    /// Answers `-n auto`. Unless one job of the program has measured all the sites that this one may
    /// use, it gets a rank for each of their slots, and so measures them.
    pub fn suggest_ranks(&self, now: Time, view: View, user: Peer, work: &Mpi) -> Response {
        let found =
            self.availabilities.free_slots(now, view, (view.catalog.next_job(), user), work);
        let sites = found.sites();
        let pace = pace::recall(view, user, work, &sites);
        let pace = pace.filter(|pace| sites.iter().all(|site| pace.busy.contains_key(site)));
        let best =
            pace.and_then(|pace| Balance::new(work, &pace, &found.capacities, view.network).best());
        let count = best.map_or(found.slots, |best| best.ranks());
        Response::Ranks { count, are_counted: !found.is_changing }
    }

    /// To be called after [`advance`](Self::advance) has seen this catalog.
    pub fn directives(&self, catalog: &Catalog, gateway: Peer) -> Vec<GangDirective> {
        self.jobs
            .iter()
            .filter_map(|(&id, job)| job.directive(&catalog.job(id)?.gang, gateway))
            .chain(leftovers::directives(catalog, gateway))
            .collect()
    }

    /// Returns the commands to propose. `is_outranked` says whether a job of some priority must
    /// leave the free slots to divisible jobs.
    pub fn advance(
        &mut self,
        now: Time,
        view: View,
        is_outranked: impl Fn(i8) -> bool,
    ) -> Vec<Command> {
        self.follow(now, view);
        // Nodes cannot be counted while a gang is taking its slots.
        let mut may_start = !self.jobs.values().any(GangJob::is_taking_slots);
        let mut queue: Vec<&mut GangJob> = self.jobs.values_mut().collect();
        queue.sort_by_key(|job| job.rank_in_queue(view));
        let decide = |job: &mut GangJob| {
            let is_next = job.wants_turn()
                && std::mem::take(&mut may_start)
                && !is_outranked(job.priority(view));
            job.decide(now, view, &self.availabilities, is_next)
        };
        queue
            .into_iter()
            .filter_map(decide)
            .chain(self.leftovers.commands(now, view.catalog))
            .collect()
    }

    fn follow(&mut self, now: Time, view: View) {
        let is_inherited = !std::mem::replace(&mut self.has_followed, true);
        self.jobs.retain(|&id, _| view.catalog.job(id).is_some_and(|entry| entry.ending.is_none()));
        for (id, entry) in view.catalog.of_class(Class::Gang) {
            if let Work::Mpi(work) = &entry.spec.work {
                let new = || GangJob::new(now, id, entry.spec.clone(), work.clone(), is_inherited);
                self.jobs.entry(id).or_insert_with(new).follow(now, view.wall_clock, &entry.gang);
            }
        }
    }
}
