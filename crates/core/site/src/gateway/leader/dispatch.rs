//! Free slots go to the jobs that are furthest below their shares.

use gridspan_catalog::tuning::SLICE;
use gridspan_model::{Capacity, JobId, NodeId, Time};

use super::Leader;
use crate::gateway::{
    context::{Context, SiteContext},
    job::{Placed, SiteJob},
    node_table::{Task, Usage},
};

impl Leader {
    /// `finished` is the job and the node of an attempt that has just ended.
    pub(super) fn dispatch(&mut self, site: &mut SiteContext, finished: Option<(JobId, NodeId)>) {
        let may_place = self.jobs.iter().filter(|(_, job)| job.may_place(&self.node_table));
        let mut contenders: Vec<JobId> = may_place.map(|(&id, _)| id).collect();
        let mut served = Vec::from_iter(finished);
        // One event dispatches a bounded number of chunks. The nodes' answers are further events,
        // which dispatch the rest.
        while served.len() < SLICE
            && self.node_table.loads.have_room(site.now)
            && let Some(id) = self.best_of(&contenders)
        {
            if self.would_take_held_cores(&self.jobs[&id]) {
                contenders.retain(|&other| other != id);
                continue;
            }
            let usage = self.node_table.usage_of_job(id);
            let may_reserve = |charge| self.ranking.deserves(id, usage, charge as f64);
            let job = self.jobs.get_mut(&id).expect("it contends");
            match job.place(
                &mut Context { job: id, site, node_table: &mut self.node_table },
                may_reserve,
            ) {
                Some(Placed::Chunk(node)) => served.push((id, node)),
                Some(Placed::Reservation) => {}
                None => {
                    let may_place = |other: &JobId| self.jobs[other].may_place(&self.node_table);
                    contenders.retain(|other| *other != id && may_place(other));
                }
            }
        }
        self.note_starts(site.now);
        for (id, node) in served {
            self.starvation.note_running(id, self.node_table.usage_of_job(id).running);
            if self.may_keep_slots(id) && !self.would_queue_on_kept_cores(id, node) {
                self.with_job(site, id, |job, cx| job.queue_ahead(cx, node));
            }
            self.touched.insert(id);
        }
    }

    /// Whether one more chunk would leave too few cores for the jobs of higher priority that have
    /// won cores by preemption, and are not using them just now.
    fn would_take_held_cores(&self, job: &SiteJob) -> bool {
        let outranks = |id: &JobId| {
            self.jobs.get(id).is_some_and(|it| it.entitlement.priority > job.entitlement.priority)
        };
        let unused = |id| {
            let held = self.starvation.held_for(id).min(self.ranking.share(id).round() as u64);
            held.saturating_sub(self.node_table.usage_of_job(id).running)
        };
        let unused: u64 = self.starvation.holders().filter(outranks).map(unused).sum();
        let unused = unused + self.cores_kept_from(job);
        unused > 0
            && self.node_table.running() + job.mean_charge() as u64 + unused
                > self.cores_for_chunks()
    }

    fn best_of(&self, contenders: &[JobId]) -> Option<JobId> {
        let ranked =
            contenders.iter().map(|id| (self.ranking.rank(&self.jobs[id], &self.node_table), id));
        ranked.min_by(|a, b| a.0.order(b.0)).map(|(_, &id)| id)
    }

    /// A queued chunk takes the next slot without a ranking, so a job over its share queues none.
    fn may_keep_slots(&self, id: JobId) -> bool {
        let has_rival =
            || self.jobs.iter().any(|(&other, job)| other != id && job.has_work_ready());
        self.jobs
            .get(&id)
            .is_some_and(|job| !self.ranking.is_over(job, &self.node_table, 0) || !has_rival())
    }

    /// Frees the nodes that are kept for chunks which a job no longer has, or no longer deserves.
    pub(super) fn review_reservations(&mut self, now: Time) {
        for (&id, job) in &self.jobs {
            let reserved: Vec<_> = self.node_table.reserved_for(id).collect();
            for (place, node_set) in reserved.chunks(job.node_set_size()).enumerate() {
                let usage = self.node_table.usage_of_job(id);
                let charge: u64 = node_set.iter().map(|(_, charge)| charge).sum();
                let without = Usage { reserved: usage.reserved - charge, ..usage };
                if place >= job.ready_count() || !self.ranking.deserves(id, without, 0.0) {
                    node_set.iter().for_each(|&(node, _)| self.node_table.unreserve(node));
                    continue;
                }
                for &(node, _) in node_set {
                    self.node_table.expect_fit(node, self.fits_at(now, job, node).unwrap_or(now));
                }
            }
        }
    }

    /// When enough of the node's running chunks should have ended for one of the job's to fit.
    fn fits_at(&self, now: Time, job: &SiteJob, id: NodeId) -> Option<Time> {
        let node = self.node_table.get(id).filter(|node| node.free_slots(&job.request) == 0)?;
        let end = |task: &Task| {
            let owner = self.jobs.get(&task.job)?;
            let since = owner.attempts.get(task.chunk, id)?.since;
            // A chunk of a job that has finished none is taken to last as long again.
            Some(owner.pace.expected(id, task.chunk).map_or(now + (now - since), |it| since + it))
        };
        let mut ends: Vec<_> = node.running().map(|task| (end(task), task.demand)).collect();
        ends.sort_by_key(|&(end, _)| end);
        let mut freed = Capacity::default();
        ends.into_iter().find_map(|(end, demand)| {
            freed = freed + demand;
            (node.slots_after(&job.request, freed) > 0).then_some(end)
        })?
    }
}
