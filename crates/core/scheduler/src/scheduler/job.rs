//! One divisible job at the scheduler: who has which chunks, and which are saved.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gridspan_catalog::{
    View,
    homes::Homes,
    tuning::{ABSENCE, SLICE},
};
use gridspan_model::{
    Capacity, Chunk, ChunkSet, InputDigest, JobId, Peer, Site, Time, Tree,
    cost::{Costs, Measurements},
    job::{Divisible, JobSpec, Source},
    mpi::IncarnationRecord,
    status::JobRecord,
};
use gridspan_planner::{
    Learner, Patches, Plan,
    tuning::{INPUT_PER_SAMPLE, SAMPLES},
};
use gridspan_protocol::{
    estimate::Estimate,
    message::{Entitlement, JobDirective, JobReport, Preempted},
};
use gridspan_reduce::reducer::{Inventory, first_nan};

use super::{
    closing::Closing,
    failing_fast::FailureCount,
    failures::Failures,
    fairness::{FairShare, OpenJob},
    inheritance::Inherited,
    job_history::JobHistory,
    lease::Lease,
    ledger::Ledger,
    planning::{Answer, Question},
    reducers::{self, ReducerSelection},
    share::Share,
    skips::Skips,
    small::Reach,
    stalls::Stall,
    thrashing::FruitlessMoves,
    verify::Verifier,
    withdrawal::Withdrawal,
};

/// All that the scheduler knows of one open divisible job.
pub struct ScheduledJob {
    job: JobId,
    pub(super) spec: Arc<JobSpec>,
    pub(super) work: Arc<Divisible>,
    pub(super) tree: Tree,
    pub(super) sources: Vec<Source>,
    /// How the plan sees them, if their chunks lie mixed on the map.
    pub(super) patches: Option<Patches>,
    pub(super) chunk_bytes: u64,

    /// What the last job on this survey found out, as far as it holds for this one.
    pub(super) earlier: Option<Measurements>,
    pub(super) learner: Learner,
    /// What a chunk is taken to last at least, until one has been timed.
    pub(super) least_guess: Duration,
    /// The learner's estimate as the sites get it, with its version.
    estimate: (u64, Arc<Estimate>),
    pub(super) shares: BTreeMap<Site, Share>,
    pub(super) ledger: Ledger,
    pub(super) reach: Reach,
    pub(super) lease: Option<Lease>,
    pub(super) plan: Plan,
    pub(super) planned_at: Time,
    /// A plan that is not stale is kept for at least this long.
    pub(super) plan_pause: Duration,
    /// When the question was asked that the planner has yet to answer.
    asked_at: Option<Time>,
    /// How many subtrees of chunks have moved from one site to another.
    pub(super) moved_blocks: u64,
    /// Most sites take long to send one chunk's output, even if it is not large.
    pub(super) has_slow_partials: bool,
    /// A site has been absent and has come back, so its work lies in pieces among the others'.
    pub(super) has_regained_site: bool,
    pub(super) fruitless_moves: Option<FruitlessMoves>,
    /// Some open job has a lower priority.
    pub(super) may_preempt: bool,
    /// For how long the job had run without a timing when a chunk was last copied to get one.
    pub(super) waited_for_timing: Duration,
    /// Something has happened that the plan did not foresee.
    pub(super) plan_is_stale: bool,
    pub(super) job_history: JobHistory,
    pub(super) failures: Failures,
    pub(super) failure_count: FailureCount,
    pub(super) verifier: Verifier,
    pub(super) closing: Closing,
    preempted: Preempted,

    /// The MPI jobs whose ranks depend on it, although they may not have submitted it.
    pub(super) lenders: BTreeSet<JobId>,
    pub(super) stall: Stall,
    pub(super) skips: Skips,
    pub(super) inherited: Inherited,
    /// What each site should have cached for the next job, once that has been worked out.
    pub(super) best_caches: Option<BTreeMap<Site, ChunkSet>>,
    pub(super) entitlement: Option<Entitlement>,
    pub(super) withdrawal: Withdrawal,
    /// Taken over from an earlier scheduler, and not all its shares heard yet.
    pub(super) learning: bool,
    pub(super) failure: Option<String>,
    pub(super) began: Time,
    pub(super) disk_trouble: Option<String>,
    /// The result is ready, and this site has yet to verify its input.
    pub(super) unverified: Option<Site>,
    /// The chunks that the result lacks, once their holders are to hash them.
    pub(super) left_out: ChunkSet,
    pub(super) first_nan: Option<Chunk>,
    pub(super) inputs: Option<InputDigest>,
    pub(super) all_kept_since: Option<Time>,
    /// The chunks whose two copies are on a node and at their partial's home.
    at_home: ChunkSet,
    /// How far the replicas have got together, and when that last changed.
    copies: (u64, Time),
    pub(super) ending_at: Option<Time>,
}

impl ScheduledJob {
    pub fn new(
        now: Time,
        job: JobId,
        spec: &Arc<JobSpec>,
        work: &Arc<Divisible>,
        earlier: Option<&Measurements>,
        inherited: bool,
    ) -> Self {
        let earlier = earlier.map(|earlier| earlier.for_job(work));
        let costs = work.first_costs(earlier.as_ref());
        let has_each_cost =
            work.costs.is_some() || earlier.as_ref().is_some_and(|it| it.has_each_cost);
        // Samples split the blocks that move, which is not worth a second look at known costs if
        // partials are large.
        let is_costly = |it: &Measurements| it.output_bytes > work.mean_chunk_bytes();
        let is_sampling =
            !has_each_cost && !earlier.as_ref().is_some_and(is_costly) && !has_large_boxes(work);
        let prior = Estimate { costs: costs.clone(), has_each_cost, ..Estimate::default() };
        let learner =
            Learner::new(work.chunks(), prior, is_sampling).with_order(work.survey.order.clone());
        Self {
            work: work.clone(),
            earlier,
            estimate: versioned(learner.estimate()),
            learner,
            least_guess: Duration::ZERO,
            plan_is_stale: true,
            job,
            spec: spec.clone(),
            tree: work.tree(),
            sources: work.sources(),
            patches: None,
            chunk_bytes: work.mean_chunk_bytes(),

            shares: BTreeMap::new(),
            ledger: Ledger::new(work.chunks()),
            reach: Reach::Undecided,
            lease: spec.is_lease.then(|| Lease::new(now)),
            plan: Plan::default(),
            planned_at: now,
            plan_pause: Duration::ZERO,
            asked_at: None,
            moved_blocks: 0,
            has_slow_partials: false,
            has_regained_site: false,
            waited_for_timing: Duration::ZERO,
            fruitless_moves: None,
            may_preempt: false,
            job_history: JobHistory::new(work.chunks(), inherited),
            failures: Failures::default(),
            failure_count: FailureCount::default(),
            verifier: Verifier::default(),
            closing: Closing::default(),
            preempted: Preempted::default(),

            lenders: BTreeSet::new(),
            stall: Stall::default(),
            skips: Skips::default(),
            inherited: Inherited::default(),
            best_caches: None,
            entitlement: None,
            withdrawal: Withdrawal::default(),
            learning: inherited,
            failure: None,
            began: now,
            disk_trouble: None,
            unverified: None,
            left_out: ChunkSet::default(),
            first_nan: None,
            inputs: None,
            all_kept_since: None,
            at_home: ChunkSet::default(),
            copies: (0, now),
            ending_at: None,
        }
    }

    pub fn job(&self) -> JobId {
        self.job
    }

    pub(super) fn publish_estimate(&mut self) {
        self.estimate = versioned(self.learner.estimate());
    }

    pub fn job_record(&self) -> &JobRecord {
        self.job_history.job_record()
    }

    pub fn is_admitted(&self) -> bool {
        self.entitlement.is_some()
    }

    pub fn has_work_left(&self) -> bool {
        !self.spec.is_lease && !self.ledger.unstarted().is_empty()
    }

    pub fn has_unsaved_chunks(&self, site: Site) -> bool {
        let started = self.shares.get(&site).filter(|it| it.present).map(|it| &it.report.started);
        !started
            .into_iter()
            .fold(self.ledger.share(site), ChunkSet::with)
            .without(&self.ledger.saved())
            .is_empty()
    }

    /// How many inherited chunks the replicas hold, and no site has had to compute.
    pub(super) fn reused(&self) -> u64 {
        let held = self.inherited.all.shared_with(&self.ledger.kept());
        self.shares.values().fold(held, |left, share| left.without(&share.computed)).count()
    }

    /// All the chunks that the site has computed, or is likely to.
    pub fn expected_of(&self, site: Site) -> u64 {
        let so_far = |share: &Share| share.computed.count() + share.dispatched();
        self.shares.get(&site).map_or(0, so_far) + self.plan.share(site)
    }

    /// `mean_node` stands for the nodes of a job that takes all of each one's cores.
    pub fn open_job(&self, view: View, mean_node: Capacity) -> OpenJob<'_> {
        OpenJob {
            job: self.job,
            user: self.spec.owner.user(),
            parent: self.running_parent(view).map(|(parent, _)| parent),
            user_weight: view.catalog.allowance(self.spec.owner).weight,
            priority: view.catalog.priority(&self.spec),
            needs: &self.work.needs,
            cores: self.unkept_count() as f64 * f64::from(self.work.needs.on(mean_node).cores),
            running: self.present().map(|(_, share)| share.report.charge as f64).sum(),
            chunk_time: self.present().filter_map(|(_, it)| Some(it.report.pace?.mean)).max(),
            file_bytes: self.work.file_bytes(),
            admitted: self.withdrawal.at.is_none()
                && (self.is_admitted() || !self.shares.is_empty() || self.spec.is_lease),
            has_work_left: self.has_work_left() && !self.stall.is_parked(),
            is_stalled: self.stall.is_parked(),
            is_blocked: self.stall.is_lasting,
            needs_room_again: self.stall.has_left_room && !self.stall.is_parked(),
            lacks_a_site: self.stall.lost_source.is_some(),
        }
    }

    /// The running MPI job that lends it nodes. Its parent is read from the log, where it may change.
    pub(super) fn running_parent<'a>(
        &self,
        view: View<'a>,
    ) -> Option<(JobId, &'a IncarnationRecord)> {
        self.running_lenders(view).next()
    }

    /// The same for one site, which knows of one lender a job.
    pub(super) fn lender_at(&self, view: View, site: Site) -> Option<JobId> {
        let mut all = self.running_lenders(view);
        let here = all.find(|(_, ranks)| ranks.parts.iter().any(|part| part.gateway.site == site));
        here.or_else(|| self.running_parent(view)).map(|(lender, _)| lender)
    }

    pub(super) fn running_lenders<'a>(
        &self,
        view: View<'a>,
    ) -> impl Iterator<Item = (JobId, &'a IncarnationRecord)> {
        let parent = view.catalog.job(self.job).and_then(|entry| entry.spec.parent);
        let all = parent.into_iter().chain(self.lenders.iter().copied());
        all.filter_map(move |lender| Some((lender, view.catalog.running_ranks(lender)?)))
    }

    pub(super) fn present(&self) -> impl Iterator<Item = (Site, &Share)> {
        self.shares.iter().filter(|(_, share)| share.present).map(|(&site, share)| (site, share))
    }

    fn unkept_count(&self) -> u64 {
        self.tree.chunks() - self.ledger.kept().count()
    }

    /// Returns whether some site waits for the next round: this one has just run out of chunks while
    /// some are in nobody's share, has given up chunks that are moving, or has outputs to compare.
    pub fn handle_report(
        &mut self,
        now: Time,
        view: View,
        site: Site,
        mut report: JobReport,
    ) -> bool {
        if self.withdrawal.at.is_some() {
            return false;
        }
        let all = ChunkSet::from(0..self.tree.chunks());
        report.started = report.started.shared_with(&all);
        report.computed = report.computed.shared_with(&all);
        report.timings.drain(..).for_each(|timing| self.learner.hear(timing));
        report.given_up.retain(|&chunk, _| all.contains(chunk));
        self.preempted.merge(&report.preempted);
        let slowest = report.slowest.iter().map(|(chunk, _)| chunk.took).max();
        self.job_history.handle_report(self.elapsed_s(view), site, &mut report);
        self.failure = self.failure.take().or(report.failure.take());
        self.count_failures(site, &report.failed_attempts);

        let mut share = self.shares.remove(&site).unwrap_or_default();
        share.slowest = share.slowest.max(slowest);
        let has_news = share.report.unverified != report.unverified;
        share.times.extend(
            report.times.drain(..).filter(|&(chunk, took)| all.contains(chunk) && !took.is_zero()),
        );
        let stragglers =
            report.stragglers.iter().filter(|_| self.tree.chunks() <= Costs::MAX_STEPS as u64);
        share.ages.extend(stragglers.map(|it| (it.chunk, it.age)));
        if self.learning && !share.has_reported {
            self.ledger.assign(&self.ledger.unassigned().shared_with(&report.share), site);
        }
        let news =
            |report: &JobReport| (report.pace.is_some(), report.has_files, report.slots == 0);
        self.plan_is_stale |=
            !(share.has_reported && share.present) || news(&share.report) != news(&report);
        self.has_regained_site |= share.has_reported && !share.present;
        let had_chunks = !self.ledger.waiting(site).is_empty();
        let has_given_up = self.ledger.note_report(site, &report.started, &report.share);
        // It is about to drop what has moved away, and moving that back would only fetch it again.
        // But a site that has been absent gets back what it has copies of.
        if share.present {
            report.buffered = report.buffered.shared_with(&self.ledger.share(site));
        }
        self.credit(&mut share, &report.computed);
        (share.report, share.reported_at, share.has_reported, share.present) =
            (report, now, true, true);
        let has_run_dry = had_chunks && self.ledger.waiting(site).is_empty();
        self.shares.insert(site, share);
        self.plan_is_stale |= has_run_dry;
        has_news || has_given_up || has_run_dry && !self.ledger.unassigned().is_empty()
    }

    pub fn note_saved(&mut self, now: Time, inventories: &[(Peer, &Inventory)]) {
        let (anywhere, at_two_sites) = reducers::coverage(inventories);
        self.ledger.note_replicas(&anywhere, &at_two_sites);
        self.at_home = self.chunks_at_home(inventories);
        self.ledger.saved().ranges().for_each(|range| self.preempted.forget(range));
        self.plan_is_stale |=
            self.inherited.gives_up(now, &anywhere) && self.ledger.stop_awaiting();
        let whole = inventories
            .iter()
            .find(|(_, inventory)| inventory.chunks.count() == self.tree.chunks());
        self.inputs = whole.map(|(_, inventory)| inventory.holding.inputs);
        self.first_nan = first_nan(self.first_nan, inventories);
        let copies = inventories.iter().map(|(_, inventory)| inventory.progress());
        let copies = copies.fold(0, u64::wrapping_add);
        if copies != self.copies.0 {
            self.copies = (copies, now);
        }
        self.all_kept_since =
            (self.unkept_count() == 0).then(|| self.all_kept_since.unwrap_or(now));
    }

    /// The chunks that a site's nodes hold, and a replica at another site too as their home.
    fn chunks_at_home(&self, inventories: &[(Peer, &Inventory)]) -> ChunkSet {
        let homes = Homes::of(&self.work);
        let mut at_home = ChunkSet::default();
        for (replica, inventory) in inventories {
            let there = ChunkSet::from_iter(inventory.chunks_at_home(self.tree, homes));
            let others =
                self.present().filter(|(site, _)| *site != replica.site && !there.is_empty());
            for (_, share) in others {
                at_home.extend(share.report.started.shared_with(&there).ranges());
            }
        }
        at_home
    }

    /// The chunks that would survive the loss of any one site.
    pub(super) fn safe_chunks(&self) -> ChunkSet {
        self.ledger.saved().with(&self.at_home)
    }

    /// A save that is slow but advancing is not stuck: more reducers would only load its links.
    pub fn is_stuck_saving(&self, now: Time) -> bool {
        self.all_kept_since
            .map(|since| since.max(self.copies.1))
            .is_some_and(|since| now - since > ABSENCE + (since - self.began) / 20)
    }

    /// `site_cores` has the number of cores at each site that is in touch. Returns what the job
    /// wants to know of the planner.
    pub(super) fn revise(
        &mut self,
        now: Time,
        view: View,
        site_cores: &BTreeMap<Site, u64>,
        selection: &ReducerSelection,
        fair_share: FairShare,
        learnt: bool,
    ) -> Option<Question> {
        self.entitlement = Some(fair_share.entitlement);
        self.withdrawal.at = None;
        self.update_presence(now, view, site_cores);
        self.note_saving_times(view, selection);
        self.learning &= !learnt && self.present().any(|(_, share)| !share.has_reported);
        if self.learning || self.reach != Reach::Planned {
            return None;
        }
        self.set_sites_aside(view);
        if self.spec.is_lease {
            self.revise_lease(now, view);
            return None;
        }
        self.follow_up(now, view);
        let is_pausing = !self.plan_is_stale && now - self.planned_at < self.plan_pause;
        if self.asked_at.is_some() || is_pausing {
            return None;
        }
        let question = self
            .ask_for_caches(view)
            .or_else(|| self.ask_for_plan(now, view, fair_share.fraction))?;
        self.asked_at = Some(now);
        Some(question)
    }

    /// Returns whether the sites should be told at once.
    pub(super) fn handle_answer(&mut self, now: Time, view: View, answer: Answer) -> bool {
        let asked_at = self.asked_at.take().expect("only questions are answered");
        let has_news = match answer {
            Answer::Shares { plan, is_listed } => {
                self.follow_plan(now, view, asked_at, plan, is_listed)
            }
            Answer::Caches(caches) => self.best_caches.replace(caches).is_none(),
        };
        if has_news {
            self.follow_up(now, view);
        }
        has_news
    }

    /// Places the single chunks that no plan does: copies, trials and second outputs. It follows each plan,
    /// which may have moved them.
    fn follow_up(&mut self, now: Time, view: View) {
        self.back_up_lagging(now, view.network);
        self.note_first_chunks(now);
        self.resample();
        self.compare_outputs();
        self.judge_first_round();
        for (chunk, why) in [self.judge_failures(now), self.judge_overdue()].concat() {
            self.note_fault(view, None, why.clone());
            self.skips.condemn(chunk, why);
        }
    }

    fn update_presence(&mut self, now: Time, view: View, site_cores: &BTreeMap<Site, u64>) {
        for (&site, &cores) in site_cores {
            if !self.is_known_at(site) {
                continue;
            }
            let share = self.shares.entry(site).or_insert_with(|| Share {
                reported_at: now,
                present: true,
                ..Share::default()
            });
            if !share.has_reported {
                share.report.slots = if self.work.needs.allows_site(site) { cores } else { 0 };
            }
        }
        let elapsed_s = self.elapsed_s(view);
        for (&site, share) in &mut self.shares {
            let present = site_cores.contains_key(&site) && now - share.reported_at < ABSENCE;
            if share.present && !present {
                share.left_with = self.ledger.share(site);
                self.ledger.lose(site);
            }
            self.plan_is_stale |= std::mem::replace(&mut share.present, present) != present;
            self.job_history.note_presence(elapsed_s, site, share.present);
        }
    }

    /// The chunks that absent sites may be computing. The others run them last, so that this work
    /// still counts if those sites return.
    pub(super) fn deferred(&self) -> ChunkSet {
        let absent = self.shares.values().filter(|share| !share.present);
        absent.flat_map(|share| share.left_with.ranges()).collect()
    }

    pub fn directive_for(&self, site: Site, with_spec: bool) -> JobDirective {
        let share = self.shares.get(&site);
        let version = share.map(|share| share.report.estimate_version);
        JobDirective {
            job: self.job,
            is_stopped: false,
            is_input_touched: false,
            parent: None,
            closing_check: self.closing.question_for(site),
            left_out: self.left_out.clone(),
            spec: with_spec.then(|| self.spec.clone()),
            leased_slots: self.lease.as_ref().map(|lease| lease.slots_at(site)),
            entitlement: self.entitlement.unwrap_or_default(),
            preempted: self.preempted.clone(),
            comparisons: self.comparisons_for(site),
            condemned: self.failures.condemned.clone(),
            to_cache: self.to_cache(site),
            backups: self.ledger.backups(site),
            share: share.filter(|_| !self.learning).map(|_| self.ledger.directed(site)),
            estimate: (version != Some(self.estimate.0)).then(|| self.estimate.clone()),
            saving_interval: share.map(|share| share.saving_interval).unwrap_or_default(),
            least_early_chunks: share.map_or(0, |share| share.least_early_chunks),
            finale: share.map(|share| share.finale.clone().into()).unwrap_or_default(),
            deferred: self.deferred(),
            finish_in: Duration::from_secs_f64(self.plan.finish_s),
            saved: self.ledger.saved(),
            delivered: share
                .map(|it| it.report.started.shared_with(&self.ledger.kept()))
                .unwrap_or_default(),
            computed: share
                .map(|it| it.computed.ranges().take(SLICE).collect())
                .unwrap_or_default(),
        }
    }
}

/// Each sample needs a box that its site may have no other use for.
fn has_large_boxes(work: &Divisible) -> bool {
    SAMPLES * work.box_bytes() as f64 > work.survey.bytes() as f64 / INPUT_PER_SAMPLE
}

/// The version stands for the contents, so that it outlives a change of scheduler.
fn versioned(estimate: &Estimate) -> (u64, Arc<Estimate>) {
    let bytes = postcard::to_stdvec(estimate).expect("Gridspan's own types can all be encoded");
    let version = u64::from_le_bytes(blake3::hash(&bytes).as_bytes().as_chunks().0[0]);
    (version, Arc::new(estimate.clone()))
}
