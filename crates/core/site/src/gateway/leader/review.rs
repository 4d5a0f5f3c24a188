//! The leader's look at all its nodes and jobs, for what time alone has made due.
//!
//! A review of a large site is spread over many events, each of which takes one slice of it.

use std::{sync::Arc, time::Duration};

use gridspan_catalog::tuning::{REVIEW_PAUSE_EACH, SLICE};
use gridspan_model::{HostId, JobId, Resources, Time};

use super::Leader;
use crate::gateway::{
    context::SiteContext,
    job::SiteJob,
    node_table::Node,
    slices::{Budget, Walk},
};

/// Counting a node's slots for one job costs about this much less than reviewing an attempt.
const COUNTS_PER_ATTEMPT: usize = 8;

/// What a site's nodes have between them.
#[derive(Default)]
pub struct Totals {
    pub cores: u64,
    /// Those that no ranks hold.
    pub cores_for_chunks: u64,
    /// Leaving out any kind that another can stand in for.
    pub node_kinds: Vec<Arc<Resources>>,
}

/// A review that is under way. It takes the nodes first, and then each job.
pub struct Review {
    /// Since the one before it began.
    elapsed: Duration,
    hosts: Walk<HostId>,
    totals: Totals,
    next_job: JobId,
}

impl Totals {
    fn add(&mut self, node: &Node) {
        let capacity = node.capacity();
        let held = node.ranks.map(|ranks| ranks.holds).unwrap_or_default();
        self.cores += u64::from(capacity.cores);
        self.cores_for_chunks += u64::from((capacity - held).cores);
    }

    fn add_kind(&mut self, resources: &Arc<Resources>) {
        if !self.node_kinds.iter().any(|kind| kind.can_stand_in_for(resources)) {
            self.node_kinds.retain(|kind| !resources.can_stand_in_for(kind));
            self.node_kinds.push(resources.clone());
        }
    }
}

impl Leader {
    pub(super) fn begin_review(&mut self, now: Time) -> Review {
        self.is_review_wanted = false;
        let elapsed = now - std::mem::replace(&mut self.last_review, now);
        Review { elapsed, hosts: Walk::default(), totals: Totals::default(), next_job: JobId(0) }
    }

    /// Takes one slice, and returns the review unless that was its last.
    pub(super) fn advance_review(
        &mut self,
        site: &mut SiteContext,
        mut review: Review,
    ) -> Option<Review> {
        let mut budget = Budget(SLICE);
        if let Some(hosts) = self.node_table.next_hosts(&mut review.hosts, &mut budget) {
            for hello in self.node_table.silent(hosts) {
                self.request_inventory(site, hello);
            }
            for node in self.node_table.on_hosts(hosts) {
                node.check();
                review.totals.add(node);
            }
        }
        let buffer_bytes = site.buffer_bytes / self.jobs.len().max(1) as u64;
        while budget.0 > 0 {
            let Some((&id, _)) = self.jobs.range(review.next_job..).next() else {
                for group in self.node_table.groups() {
                    review.totals.add_kind(&group.resources);
                }
                self.totals = Some(review.totals);
                self.conclude_review(site, review.elapsed);
                return None;
            };
            self.with_job(site, id, |job, cx| {
                job.buffer_bytes = buffer_bytes;
                let is_done = job.review(cx, &mut budget);
                review.next_job = JobId(id.0.saturating_add(is_done.into()));
            });
        }
        Some(review)
    }

    fn conclude_review(&mut self, site: &mut SiteContext, elapsed: Duration) {
        let running = |id| self.jobs.get(&id).map(|_| self.node_table.usage_of_job(id).running);
        self.starvation.review_holds(site.now, running);
        self.ranking.divide(
            self.cores_for_chunks(),
            &mut self.jobs,
            &self.node_table,
            &self.starvation,
        );
        self.review_leases(site);
        self.review_reservations(site.now);
        self.dispatch(site, None);
        for (&id, job) in &mut self.jobs {
            job.running = self.node_table.usage_of_job(id).running;
        }
        self.ranking.review(elapsed, &self.jobs, &self.node_table);
        let short =
            self.jobs.iter().filter(|(_, job)| self.ranking.is_short(job, &self.node_table));
        self.starvation.review(elapsed, short.map(|(&id, job)| (id, job.has_unstarted_ready())));
        // While loads are behind, a slot that was freed could not be filled.
        if self.jobs.len() > 1 && self.node_table.loads.have_room(site.now) {
            self.begin_preemption();
        }

        let nodes = self.node_table.count() as usize;
        let attempts: usize =
            self.jobs.values().map(|job| job.attempts.live_count() as usize).sum();
        let counts = nodes * self.jobs.len() / COUNTS_PER_ATTEMPT;
        self.review_pause = REVIEW_PAUSE_EACH.mul_f64((attempts + counts) as f64);
        // Totals agree only at one instant, so they are checked only where one slice covers them.
        if nodes + attempts <= SLICE && self.forgetting.is_none() {
            let tasks = self.jobs.values_mut().map(SiteJob::check);
            let tasks: usize = tasks.sum();
            assert_eq!(tasks, self.node_table.check(), "every attempt holds one place on a node");
        }
    }

    pub(super) fn cores_for_chunks(&self) -> u64 {
        self.totals.as_ref().map_or(0, |totals| totals.cores_for_chunks)
    }
}
