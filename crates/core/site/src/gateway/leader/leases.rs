//! Leases at a site: the cores that stay free for their users, and their unsaved steps.
//!
//! A step is a job of the site like any other, but its client stands in for the scheduler. Nobody here
//! judges a failure, so a step that meets one is given up, and its client submits it as a job.

use std::{collections::BTreeMap, time::Duration};

use gridspan_catalog::{
    shares::{self, Demand},
    tuning::{LONGEST_UNSAVED_S, SLOW_ROUND},
};
use gridspan_model::{JobId, NodeId, Time, User};
use gridspan_protocol::{
    lease::{LEASE_TIME, Part},
    message::JobDirective,
};

use super::Leader;
use crate::gateway::{Effect, context::SiteContext, job::SiteJob};

/// Further steps become jobs, which can wait in the queue.
const MOST_STEPS_A_LEASE: usize = 32;

const EVICTED: &str = "the site's operator has evicted the lease";

/// What a site's leader knows of leases.
#[derive(Default)]
pub struct Leases {
    open: BTreeMap<JobId, Lease>,
    /// Each step's lease.
    steps: BTreeMap<JobId, JobId>,
    /// In cores, and never more than the user's fair share.
    kept: BTreeMap<User, u64>,
}

#[derive(Default)]
struct Lease {
    slots: u64,
    leasable_slots: u64,
    named_at: Time,
}

impl Leases {
    pub fn follow(&mut self, now: Time, directive: &JobDirective) {
        if let Some(slots) = directive.leased_slots {
            let lease = self.open.entry(directive.job).or_default();
            lease.slots = slots;
            lease.named_at = now;
        }
    }

    pub fn leasable_slots(&self, job: JobId) -> u64 {
        self.open.get(&job).map_or(0, |lease| lease.leasable_slots)
    }

    pub fn kept_slots(&self, job: JobId) -> u64 {
        self.open.get(&job).map_or(0, |lease| lease.slots.min(lease.leasable_slots))
    }

    pub fn has_step(&self, job: JobId) -> bool {
        self.steps.contains_key(&job)
    }
}

impl Leader {
    pub(super) fn begin_step(&mut self, site: &mut SiteContext, part: Part) {
        let id = part.job();
        let owner = part.spec.owner;
        let lease = self.jobs.get(&part.lease).filter(|lease| {
            lease.request.user == owner.user() && self.leases.open.contains_key(&part.lease)
        });
        let Some((lease, work)) = lease.zip(part.spec.work.divisible()) else {
            return site.emit(Effect::GiveUpStep(id, "the site does not know the lease".into()));
        };
        if site.tenancy.terms.evicted.contains(&part.lease) {
            return site.emit(Effect::GiveUpStep(id, EVICTED.into()));
        }
        let steps = self.leases.steps.values().filter(|&&lease| lease == part.lease);
        if steps.count() >= MOST_STEPS_A_LEASE {
            return site.emit(Effect::GiveUpStep(id, "the lease has too many steps".into()));
        }
        let mut job = SiteJob::new(site, id, work, &part.spec);
        // The site's operator sees a step as its lease, and evicts that.
        job.tenant.job = part.lease;
        job.tenant.name.clone_from(&lease.tenant.name);
        job.apply_directive(JobDirective {
            entitlement: lease.entitlement,
            share: Some(part.share.within(0..work.chunks()).collect()),
            saving_interval: Duration::from_secs_f64(LONGEST_UNSAVED_S),
            finish_in: SLOW_ROUND,
            ..JobDirective::default()
        });
        site.emit(Effect::Open { job: id, work: work.clone(), owner });
        assert!(self.jobs.insert(id, job).is_none(), "the driver begins no step twice");
        self.leases.steps.insert(id, part.lease);
        self.review_pause = Duration::ZERO;
        self.is_review_wanted = true;
    }

    pub(super) fn end_step(&mut self, site: &mut SiteContext, job: JobId) {
        if self.leases.steps.remove(&job).is_some() {
            self.forget_ended_jobs(site);
        }
    }

    pub(super) fn review_leases(&mut self, site: &mut SiteContext) {
        let now = site.now;
        let Leases { open, steps, .. } = &mut self.leases;
        open.retain(|job, lease| self.jobs.contains_key(job) && now - lease.named_at < LEASE_TIME);
        let mut given_up = Vec::new();
        for (&step, lease) in &*steps {
            let job = self.jobs.get_mut(&step).expect("every step is a job");
            let lapse = (!open.contains_key(lease)).then(|| "the lease has ended".into());
            let eviction = site.tenancy.terms.evicted.contains(lease).then(|| EVICTED.into());
            if let Some(why) = lapse.or(eviction).or_else(|| job.trouble(now)) {
                site.emit(Effect::GiveUpStep(step, why));
                given_up.push(step);
            }
        }
        given_up.into_iter().for_each(|step| self.end_step(site, step));
        self.leases.kept.clear();
        if !self.leases.open.is_empty() {
            self.keep_cores();
        }
    }

    /// A user's fair share is what they would have if their leases were jobs that filled them.
    fn keep_cores(&mut self) {
        let demand = |(id, job): (&JobId, &SiteJob)| {
            let chunks =
                if self.leases.open.contains_key(id) { job.chunks() } else { job.counts.waiting };
            let cores = (job.running as f64 + chunks as f64 * job.mean_charge())
                .min(job.counts.charge as f64);
            Demand { user: job.request.user, entitlement: job.entitlement, cores }
        };
        let demands = Vec::from_iter(self.jobs.iter().map(demand));
        let mut fair: BTreeMap<User, f64> = BTreeMap::new();
        for (demand, share) in
            demands.iter().zip(shares::divide(self.cores_for_chunks() as f64, &demands))
        {
            *fair.entry(demand.user).or_default() += share;
        }
        let mut limited_slots = Vec::new();
        for (id, lease) in &mut self.leases.open {
            let job = &self.jobs[id];
            // Shares are found by bisection, and so are never quite whole.
            let cores = (fair[&job.request.user] * 1e3).round() / 1e3;
            lease.leasable_slots = job.counts.slots.min((cores / job.mean_charge()).ceil() as u64);
            // The leases under one permit keep no more than its limit between them, the oldest first.
            let quotas = &self.node_table.quotas;
            let node = self.node_table.by_host().next();
            if let Some((limit, node)) = quotas.limit(&job.request).zip(node) {
                let (user, slot) = (job.request.user, node.demand(&job.request));
                let left = limit - quotas.tenancy.terms.taken(user, limited_slots.iter().copied());
                lease.leasable_slots = lease.leasable_slots.min(left.fits(slot).into());
                let count = lease.slots.min(lease.leasable_slots) as usize;
                limited_slots.extend(std::iter::repeat_n((user, slot), count));
            }
            let wanted = lease.slots.min(lease.leasable_slots) as f64 * job.mean_charge();
            let kept = self.leases.kept.entry(job.request.user).or_default();
            *kept = (*kept as f64 + wanted).min(cores) as u64;
        }
    }

    /// A queued chunk takes any slot of its node as soon as that is free.
    pub(super) fn would_queue_on_kept_cores(&self, job: JobId, node: NodeId) -> bool {
        self.jobs.get(&job).zip(self.node_table.get(node)).is_some_and(|(job, node)| {
            let kept = self.cores_kept_from(job);
            kept > 0
                && (node.free_slots(&job.request) > 0
                    || self.node_table.running() + kept > self.cores_for_chunks())
        })
    }

    /// The cores that other users' leases keep and are not using. A user who runs nothing may take
    /// them, or chunks that are wider than the rest of the site would never start.
    pub(super) fn cores_kept_from(&self, job: &SiteJob) -> u64 {
        let others = self.leases.kept.iter().filter(|(user, _)| **user != job.request.user);
        let kept: u64 = others.clone().map(|(_, cores)| cores).sum();
        if kept + job.mean_charge() as u64 > self.cores_for_chunks()
            && self.node_table.usage_of_user(job.request.user).running == 0
        {
            return 0;
        }
        let unused = |(&user, cores): (&User, &u64)| {
            cores.saturating_sub(self.node_table.usage_of_user(user).running)
        };
        others.map(unused).sum()
    }
}
