//! A site's leader: what it knows of its nodes and its jobs, and how it learns that.
//!
//! An event touches one node and the jobs that have chunks ready. All that takes a look at every
//! node or attempt is left to the review, which takes one slice of the site at each event.

mod dispatch;
mod gangs;
mod leases;
mod occupancy;
mod preemption;
mod ranking;
mod review;
mod starvation;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridspan_catalog::{
    message::Message,
    tuning::{ANSWER_TIME, ROUND, SLICE},
};
use gridspan_model::{Chunk, Epoch, HostId, JobId, NodeId, Time, job::Work, planted::Bug};
use gridspan_protocol::{
    gang::GangId,
    lease::is_step,
    message::{Directive, FromNode, Hello, JobInventory, JobReport, Report, ToNode},
};
use leases::Leases;
use preemption::Preemption;
use ranking::Ranking;
use review::{Review, Totals};
use starvation::Starvation;

use super::{
    Effect, Event, FetchReason,
    context::{Context, SiteContext},
    job::SiteJob,
    node_table::{NodeTable, Ranks},
    slices::{Budget, Walk},
};

/// The decisions of the gateway that leads a site.
pub struct Leader {
    epoch: Epoch,
    settling_until: Option<Time>,
    last_tick: Time,
    last_review: Time,
    /// The least time from one review to the next.
    review_pause: Duration,
    is_review_wanted: bool,
    review: Option<Review>,
    node_table: NodeTable,
    /// As of the last review.
    totals: Option<Totals>,
    /// How far the nodes have been told of the jobs that have ended.
    forgetting: Option<Walk<HostId>>,
    /// For the jobs that are not known here yet, the nodes that have had them.
    holders: BTreeMap<JobId, BTreeSet<NodeId>>,
    ranking: Ranking,
    starvation: Starvation,
    leases: Leases,
    preemption: Option<Preemption>,
    jobs: BTreeMap<JobId, SiteJob>,
    /// The jobs that the present event has concerned.
    touched: BTreeSet<JobId>,
    open: BTreeSet<JobId>,
    next_job: JobId,
    /// No earlier leader of the site has had this job or any later one.
    pub first_own_job: Option<JobId>,
    /// The jobs that verify their input because it has been touched.
    pub touched_inputs: BTreeSet<JobId>,
    /// The chunks that these jobs' results lack, and that are to be hashed.
    pub left_out: BTreeMap<JobId, gridspan_model::ChunkSet>,
    /// The numbers of the closing checks that the scheduler wants of this site.
    pub closing_checks: BTreeMap<JobId, u64>,
}

impl Leader {
    pub fn new<'a>(
        site: &mut SiteContext,
        epoch: Epoch,
        sessions: impl Iterator<Item = &'a Hello>,
    ) -> Self {
        let mut leader = Self {
            epoch,
            settling_until: Some(site.now + ANSWER_TIME),
            last_tick: site.now,
            last_review: site.now,
            review_pause: Duration::ZERO,
            is_review_wanted: true,
            node_table: NodeTable::default(),
            review: None,
            totals: None,
            forgetting: None,
            holders: BTreeMap::new(),
            ranking: Ranking::default(),
            starvation: Starvation::default(),
            leases: Leases::default(),
            preemption: None,
            jobs: BTreeMap::new(),
            touched: BTreeSet::new(),
            open: BTreeSet::new(),
            next_job: JobId(0),
            first_own_job: None,
            touched_inputs: BTreeSet::new(),
            left_out: BTreeMap::new(),
            closing_checks: BTreeMap::new(),
        };
        sessions.for_each(|hello| leader.request_inventory(site, hello.clone()));
        leader
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn keepers(&self, job: JobId) -> impl Iterator<Item = &Hello> {
        let keepers = self.jobs.get(&job).into_iter().flat_map(SiteJob::keepers);
        keepers.filter_map(|node| Some(&self.node_table.get(node)?.hello))
    }

    pub fn time_left(&self, job: JobId) -> Option<Duration> {
        self.jobs.get(&job).map(SiteJob::time_left)
    }

    pub fn reason_to_fetch(&self, job: JobId, chunk: Chunk) -> Option<FetchReason> {
        Some(self.jobs.get(&job)?.reason_to_fetch(chunk))
    }

    /// Whether the site has chunks that are not saved. `None` until its nodes have said what they hold.
    pub fn has_unsaved_chunks(&self) -> Option<bool> {
        let has_any =
            !self.holders.is_empty() || self.jobs.values().any(SiteJob::has_unsaved_chunks);
        self.settling_until.is_none().then_some(has_any)
    }

    /// The nodes keep what they have, for the next leader.
    pub fn resign(self, site: &mut SiteContext) {
        self.jobs.into_keys().for_each(|job| site.emit(Effect::Close(job)));
    }

    pub fn handle(&mut self, site: &mut SiteContext, event: Event) {
        if matches!(event, Event::Tick(_)) {
            self.node_table.pass_time(site.now - std::mem::replace(&mut self.last_tick, site.now));
        }
        self.node_table.quotas.tenancy.clone_from(&site.tenancy);
        let is_periodic = matches!(event, Event::Tick(_) | Event::Message { .. });
        let finished = match event {
            Event::NodeSaid(node, FromNode::Computed { job, .. }) => Some((job, node)),
            _ => None,
        };
        self.apply_event(site, event);
        self.advance_forgetting(site);
        self.settling_until.take_if(|until| site.now >= *until || self.node_table.all_answered());
        if self.settling_until.is_none() {
            self.advance(site, is_periodic, finished);
        }
    }

    fn apply_event(&mut self, site: &mut SiteContext, event: Event) {
        match event {
            Event::Message { message: Message::Directive(directive), .. } => {
                self.apply_directive(site, directive)
            }
            Event::Tick(_)
            | Event::Message { .. }
            | Event::Gang(..)
            | Event::Cached { .. }
            | Event::Confirmed { .. } => {}
            Event::Deferred(_) | Event::Warmed | Event::CacheCleared => {}
            Event::Step(part) => self.begin_step(site, part),
            Event::StepEnded(job) => self.end_step(site, job),
            Event::NodeJoined(hello) => self.request_inventory(site, hello),
            Event::NodeLeft(node) => {
                if self.node_table.get(node).is_some_and(|gone| gone.running().next().is_some()) {
                    site.losses.note(site.now, self.node_table.count());
                }
                self.lose(node);
            }
            Event::NodeSaid(node, FromNode::Inventory(inventories, time_left)) => {
                self.admit(site, node, inventories);
                self.node_table.set_time_left(site.now, node, time_left);
            }
            Event::NodeSaid(node, message) => self.handle_node_message(site, node, message),
            Event::Fetched { job, chunk, outcome } => {
                self.with_job(site, job, |job, cx| job.fetched(cx, chunk, outcome));
            }
            Event::BroadcastFailed { job, fault } => {
                self.with_job(site, job, |job, cx| job.source_failed(cx.site.now, fault));
            }
            Event::Uploaded { job, partial, outcome } => {
                self.with_job(site, job, |job, cx| job.uploaded(cx, partial, outcome));
            }
        }
    }

    /// Nodes that are connected and slow to answer a site's first leader. No earlier one has counted
    /// them, so it does while it settles, or a job that needs them would be refused.
    fn count_late_nodes(&self, now: Time) -> u64 {
        let are_late = self.settling_until.is_some_and(|until| now + ANSWER_TIME / 2 >= until);
        let counts = are_late && self.epoch == Epoch(1) && !Bug::PausedNodeUncounted.is_planted();
        if counts { self.node_table.count_unanswered() } else { 0 }
    }

    pub fn report(
        &mut self,
        site: &SiteContext,
        report: &mut Report,
        only: Option<&BTreeSet<JobId>>,
    ) {
        report.nodes = self.node_table.count() + self.count_late_nodes(site.now);
        if let Some(totals) = &self.totals {
            (report.cores, report.node_kinds) = (totals.cores, Some(totals.node_kinds.clone()));
            report.gangs.availability = Some(self.availability(site));
            let is_wanted = |id: &JobId| !is_step(*id) && only.is_none_or(|only| only.contains(id));
            let jobs =
                self.jobs.iter_mut().filter(|(id, job)| job.is_reviewed && is_wanted(id)).map(
                    |(&id, job)| {
                        let leasable_slots = self.leases.leasable_slots(id);
                        (id, JobReport { leasable_slots, ..job.report(site.now) })
                    },
                );
            report.jobs = jobs.collect();
        }
    }

    /// The gateway that was fetching or keeping the chunk is gone.
    pub fn lose_chunk(&mut self, site: &mut SiteContext, job: JobId, chunk: Chunk) {
        self.with_job(site, job, |job, cx| job.lose_chunk(cx, chunk));
    }

    fn with_job(
        &mut self,
        site: &mut SiteContext,
        id: JobId,
        act: impl FnOnce(&mut SiteJob, &mut Context),
    ) {
        if let Some(job) = self.jobs.get_mut(&id) {
            act(job, &mut Context { job: id, site, node_table: &mut self.node_table });
            self.touched.insert(id);
            self.note_starts(site.now);
        }
    }

    fn each_job(&mut self, site: &mut SiteContext, act: impl Fn(&mut SiteJob, &mut Context)) {
        for id in self.jobs.keys().copied().collect::<Vec<_>>() {
            self.with_job(site, id, &act);
        }
    }

    /// One job's attempt may start because another's has ended.
    fn note_starts(&mut self, now: Time) {
        for (node, task) in self.node_table.take_started() {
            self.jobs.entry(task.job).and_modify(|job| job.attempts.start(now, task.chunk, node));
        }
    }

    fn apply_directive(&mut self, site: &mut SiteContext, directive: Directive) {
        self.first_own_job.get_or_insert(directive.next_job);
        let open = &BTreeSet::from_iter(directive.open) - &BTreeSet::from_iter(directive.withdrawn);
        if (&self.open, self.next_job) != (&open, directive.next_job) {
            (self.open, self.next_job) = (open, directive.next_job);
            self.forget_ended_jobs(site);
        }
        self.touched_inputs =
            directive.jobs.iter().filter(|it| it.is_input_touched).map(|it| it.job).collect();
        let incomplete = directive.jobs.iter().filter(|it| !it.left_out.is_empty());
        self.left_out = incomplete.map(|it| (it.job, it.left_out.clone())).collect();
        self.closing_checks =
            directive.jobs.iter().filter_map(|job| Some((job.job, job.closing_check?))).collect();
        for job_directive in directive.jobs {
            let id = job_directive.job;
            self.leases.follow(site.now, &job_directive);
            if let Some(spec) = job_directive.spec.as_ref().filter(|_| !self.jobs.contains_key(&id))
                && let Work::Divisible(work) = &spec.work
                && !self.has_ended(id)
            {
                site.emit(Effect::Open { job: id, work: work.clone(), owner: spec.owner });
                self.jobs.insert(id, SiteJob::new(site, id, work, spec));
                // What these nodes hold of the job was passed over while it was unknown here.
                for node in self.holders.remove(&id).unwrap_or_default() {
                    if let Some(node) = self.node_table.get(node) {
                        self.request_inventory(site, node.hello.clone());
                    }
                }
                // It is not reported on before its slots have been counted.
                self.review_pause = Duration::ZERO;
            }
            if let Some(parent) = job_directive.parent {
                self.lend_ranks_nodes(id, parent);
            }
            self.with_job(site, id, |job, _| job.apply_directive(job_directive));
        }
        self.is_review_wanted = true;
    }

    fn has_ended(&self, job: JobId) -> bool {
        has_ended(job, (self.next_job, &self.open), &self.leases)
    }

    fn forget_ended_jobs(&mut self, site: &mut SiteContext) {
        let ended: Vec<JobId> =
            self.jobs.keys().copied().filter(|&job| self.has_ended(job)).collect();
        for job in ended {
            self.jobs.remove(&job);
            self.preemption = None;
            site.emit(Effect::Close(job));
        }
        self.holders.retain(|job, _| *job >= self.next_job || self.open.contains(job));
        self.forgetting = Some(Walk::default());
        self.advance_forgetting(site);
    }

    fn advance_forgetting(&mut self, site: &mut SiteContext) {
        let Some(walk) = &mut self.forgetting else { return };
        let hosts = self.node_table.next_hosts(walk, &mut Budget(SLICE));
        self.forgetting.take_if(|walk| walk.is_over());
        let nodes = hosts.into_iter().flat_map(|hosts| self.node_table.on_hosts(hosts));
        for node in nodes.map(|node| node.hello.node).collect::<Vec<_>>() {
            self.forget_ended_jobs_on(site, node);
        }
    }

    /// Has the node forget the jobs that have ended.
    fn forget_ended_jobs_on(&mut self, site: &mut SiteContext, node: NodeId) {
        for job in self
            .node_table
            .forget(node, |job| has_ended(job, (self.next_job, &self.open), &self.leases))
        {
            site.emit(Effect::Tell(node, ToNode::Forget(job)));
        }
        self.note_starts(site.now);
    }

    /// Until it answers, the node counts as lost. So a frozen node costs nothing to wait for, and
    /// when it wakes its work is taken up again.
    fn request_inventory(&mut self, site: &mut SiteContext, hello: Hello) {
        self.lose(hello.node);
        site.emit(Effect::Tell(hello.node, ToNode::Lead(self.epoch)));
        self.node_table.request_inventory(hello);
    }

    fn lose(&mut self, node: NodeId) -> Option<Hello> {
        let was_admitted = self.node_table.get(node).is_some();
        let (hello, tasks) = self.node_table.remove(node)?;
        self.jobs.values_mut().filter(|_| was_admitted).for_each(|job| job.lose(&hello, &tasks));
        Some(hello)
    }

    fn admit(
        &mut self,
        site: &mut SiteContext,
        node: NodeId,
        inventories: BTreeMap<JobId, JobInventory>,
    ) {
        let Some(hello) = self.lose(node) else { return };
        self.node_table.admit(hello.clone(), inventories.keys().copied().collect());
        let ranks = inventories.iter().find_map(|(&job, inventory)| {
            let (incarnation, holds) = inventory.ranks?;
            Some(Ranks { gang: GangId { job, incarnation }, holds, since: site.now })
        });
        self.node_table.set_ranks(node, ranks);
        self.jobs.values_mut().for_each(|job| job.node_joined(node));
        self.forget_ended_jobs_on(site, node);
        for (job, inventory) in inventories {
            if !self.jobs.contains_key(&job) && !self.has_ended(job) {
                self.holders.entry(job).or_default().insert(node);
            }
            self.with_job(site, job, |job, cx| job.apply_inventory(cx, &hello, inventory));
        }
    }

    fn handle_node_message(&mut self, site: &mut SiteContext, node: NodeId, message: FromNode) {
        if !self.node_table.note_alive(node) {
            return;
        }
        match message {
            FromNode::Inventory(..) | FromNode::Usage(_) | FromNode::Used(_) => {}
            FromNode::Idle { job, chunk, idle_for } => {
                if let Some(job) = self.jobs.get_mut(&job) {
                    job.idle_kernels.note(site.now, chunk, node, idle_for);
                }
            }
            FromNode::Heartbeat(time_left) => {
                self.node_table.set_time_left(site.now, node, time_left)
            }
            FromNode::RanksEnded(gang) => self.release(node, gang),
            FromNode::Loaded { job, chunk } => {
                self.with_job(site, job, |job, cx| job.loaded(cx, node, chunk));
            }
            FromNode::Prepared { job, outcome } => {
                self.with_job(site, job, |job, cx| job.prepared(cx, node, outcome));
            }
            FromNode::Computed { job, chunk, outcome } => {
                self.with_job(site, job, |job, cx| job.computed(cx, node, chunk, outcome));
            }
            FromNode::Combined { job, target, outcome } => {
                self.with_job(site, job, |job, cx| job.combined(cx, node, target, outcome));
            }
        }
    }

    fn advance(
        &mut self,
        site: &mut SiteContext,
        is_periodic: bool,
        finished: Option<(JobId, NodeId)>,
    ) {
        let interval = if self.is_review_wanted { Duration::ZERO } else { ROUND };
        let is_due = site.now - self.last_review >= interval.max(self.review_pause);
        if let Some(review) =
            self.review.take().or_else(|| is_due.then(|| self.begin_review(site.now)))
        {
            self.review = self.advance_review(site, review);
        }
        self.advance_preemption(site);
        if is_periodic {
            self.each_job(site, |job, cx| _ = job.is_stale.then(|| job.refresh(cx)));
        }
        if !self.touched.is_empty() {
            self.dispatch(site, finished);
        }
        self.note_starts(site.now);
        for id in std::mem::take(&mut self.touched) {
            if let Some(job) = self.jobs.get_mut(&id) {
                job.advance(&mut Context { job: id, site, node_table: &mut self.node_table });
            }
        }
    }
}

/// A step ends with the leader that began it.
fn has_ended(job: JobId, (next_job, open): (JobId, &BTreeSet<JobId>), leases: &Leases) -> bool {
    if is_step(job) { !leases.has_step(job) } else { job < next_job && !open.contains(&job) }
}
