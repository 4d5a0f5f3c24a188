//! A site's part in one divisible job.
//!
//! A chunk of the site's share is fetched (`prefetcher`), perhaps kept for a node beside its
//! neighbours (`runs`, `run_lengths`), placed (`placement`), attempted until it succeeds or is given up
//! (`attempts`, `outcomes`, `health`), compared with a second output if the user asks for that
//! (`verify`), and then combined and uploaded (`partials`).

mod attempts;
mod failed_attempts;
mod health;
mod idle_kernels;
mod margins;
mod node_sets;
mod outcomes;
mod oversized;
mod placement;
mod review;
mod run_lengths;
mod runs;
mod terms;
#[cfg(test)]
mod tests;
mod verify;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use attempts::Attempts;
pub use attempts::{Loss, Place, State};
use gridspan_catalog::{homes::Homes, tuning::SLICE};
use gridspan_model::{
    Chunk, ChunkSet, Extent, JobId, NodeId, PartialId, Rate, Time, Tree,
    job::{Divisible, Growth, JobSpec},
    planted::Bug,
    status::NoteKind,
};
use gridspan_protocol::message::{
    CombineFault, Entitlement, Hello, JobDirective, JobInventory, JobReport, Straggler, ToNode,
};
use health::Health;
use margins::Margins;
use node_sets::NodeSets;
use oversized::Oversized;
pub use placement::Placed;
use placement::{Candidates, Kind};
use review::{ReviewStage, SlotCount};
use run_lengths::RunLengths;
use runs::Runs;
use verify::Unverified;

use super::{
    FetchReason, SourceFault, UploadFault,
    context::{Context, SiteContext},
    hosts::Hosts,
    node_table::{ResourceRequest, Task},
    pace::PaceMeter,
    partials::Partials,
    prefetcher::{Prefetcher, SlotDemand},
    status_log::StatusLog,
    uploading::UploadPolicy,
};

/// All that a site leader knows of one job.
pub struct SiteJob {
    pub request: ResourceRequest,
    pub tenant: gridspan_protocol::site::Tenant,
    pub entitlement: Entitlement,
    pub attempts: Attempts,
    pub node_sets: NodeSets,
    pub counts: SlotCount,
    pub pace: PaceMeter,
    /// The cores that it was running on at the last review. A report often follows the end of a chunk,
    /// so that moment would be a biased sample.
    pub running: u64,
    /// Its part of the gateway's room for chunks.
    pub buffer_bytes: u64,
    /// Something has happened that `refresh` must take account of.
    pub is_stale: bool,
    /// Its first review is over. Before that its slots have not been counted, so it is left out of
    /// reports.
    pub is_reviewed: bool,
    review: ReviewStage,
    work: Arc<Divisible>,
    tree: Tree,
    /// What a node is told before anything else about the job.
    description: ToNode,
    chunk_bytes: u64,
    share: ChunkSet,
    /// A scheduler has told this leader the share.
    knows_share: bool,
    /// It has ended without a result, and only its finished work is still wanted.
    is_stopped: bool,
    saved: ChunkSet,
    /// How long the plan gives the whole job.
    finish_in: Duration,
    saving_interval: Duration,
    least_early_chunks: u64,
    /// In cores.
    fair_share: f64,
    /// What needs a slot and is in no run: the share, less what is saved, held, under way or given
    /// up, and with the stragglers.
    unplaced: ChunkSet,
    /// What is kept for a node, under way or held. Each of those is in as many pieces as there are
    /// slots, but together they make a few ranges.
    started: ChunkSet,
    /// Whether no chunk was waiting after the last event.
    is_dry: bool,
    /// Second attempts have kept other chunks from every slot. None begins until those have had one.
    is_crowded: bool,
    /// Chunks have been taken from the share. Their new site gets them only after this one's next
    /// report, so that report is sent early.
    has_lost_chunks: bool,
    /// The retries and speculative attempts whose input is at the gateway.
    repeats: BTreeSet<Chunk>,
    runs: Runs,
    /// `None` unless runs may last for several rounds.
    long_runs: Option<RunLengths>,
    candidates: [Candidates; 2],
    /// The node that got the latest first attempt.
    last_node: Option<NodeId>,
    last_success: Time,
    loading_time: Duration,
    lagging: Vec<Straggler>,
    /// The unsaved chunks that this site holds or will compute. It shows whether a partial's
    /// sibling is coming.
    coming: ChunkSet,
    /// It has been worked out from a share.
    knows_coming: bool,
    /// Its nodes had the job before this leader knew them, so its pace may have been lost.
    is_inherited: bool,
    /// It has had a share. Until then the job's files are not brought to this site.
    needs_files: bool,
    /// How many of the job's chunks have been condemned.
    condemned: u64,
    margins: Margins,
    health: Health,
    failure_tally: failed_attempts::FailureTally,
    pub idle_kernels: idle_kernels::IdleKernels,
    oversized: Oversized,
    unverified: Unverified,
    prefetcher: Prefetcher,
    hosts: Hosts,
    partials: Partials,
    status: StatusLog,
}

impl SiteJob {
    pub fn new(site: &SiteContext, job: JobId, work: &Arc<Divisible>, spec: &JobSpec) -> Self {
        let (now, owner, needs) = (site.now, spec.owner.user(), work.needs.clone());
        let is_allowed_here = needs.allows_site(site.me.site);
        Self {
            request: ResourceRequest {
                job,
                user: owner,
                parent: spec.parent,
                needs,
                is_allowed_here,
            },
            tenant: super::tenants::of_chunks(job, spec, &work.kernel),
            entitlement: Entitlement::default(),
            attempts: Attempts::default(),
            node_sets: NodeSets::default(),
            counts: SlotCount::default(),
            pace: PaceMeter::new(work.chunks()),
            running: 0,
            buffer_bytes: 0,
            is_stale: false,
            is_reviewed: false,
            review: ReviewStage::Due,
            work: work.clone(),
            tree: work.tree(),
            description: ToNode::Describe { job, work: work.clone(), chunks: work.chunks(), owner },
            chunk_bytes: work.mean_chunk_bytes(),
            share: ChunkSet::default(),
            knows_share: false,
            is_stopped: false,
            saved: ChunkSet::default(),
            finish_in: Duration::MAX,
            saving_interval: Duration::ZERO,
            least_early_chunks: 0,
            fair_share: 0.0,
            unplaced: ChunkSet::default(),
            started: ChunkSet::default(),
            is_dry: true,
            is_crowded: false,
            has_lost_chunks: false,
            repeats: BTreeSet::new(),
            runs: Runs::default(),
            long_runs: None,
            candidates: Default::default(),
            last_node: None,
            last_success: now,
            loading_time: Duration::ZERO,
            lagging: Vec::new(),
            coming: ChunkSet::default(),
            knows_coming: false,
            is_inherited: false,
            needs_files: false,
            condemned: 0,
            margins: Margins::new(now),
            health: Health::default(),
            failure_tally: Default::default(),
            idle_kernels: Default::default(),
            oversized: Oversized::default(),
            unverified: Unverified::new(work.acceptance.verify),
            prefetcher: Prefetcher::new(&work.survey, site.me.site),
            hosts: Hosts::default(),
            partials: Partials::new(
                work.tree(),
                work.output.sections().map(|it| it.bytes()),
                Growth::of(work),
            )
            .with_homes(Homes::of(work)),
            status: StatusLog::new(now),
        }
    }

    /// Takes effect at the `refresh` that follows.
    pub fn apply_directive(&mut self, directive: JobDirective) {
        (self.entitlement, self.is_stale) = (directive.entitlement, true);
        self.is_stopped |= directive.is_stopped;
        self.status.computed.extend(directive.computed.ranges().take(SLICE));
        self.attempts.preempted.merge(&directive.preempted);
        if let Some(share) = directive.share {
            if let Some((version, estimate)) = directive.estimate {
                self.pace.set_estimate(version, estimate);
            }
            let lost = self.share.clone().without(&share).without(&directive.saved);
            self.has_lost_chunks = !lost.is_empty();
            (self.share, self.saved, self.finish_in) =
                (share, directive.saved, directive.finish_in);
            (self.knows_share, self.unverified.comparisons) = (true, directive.comparisons);
            self.partials.delivered = directive.delivered;
            self.prefetcher.finale = directive.finale;
            self.prefetcher.deferred = directive.deferred;
            self.attempts.set_backups(directive.backups);
            self.saving_interval = directive.saving_interval;
            self.least_early_chunks = directive.least_early_chunks;
        }
        if std::mem::replace(&mut self.condemned, directive.condemned.count()) != self.condemned {
            for range in directive.condemned.ranges() {
                self.oversized.settle(range.clone());
                self.attempts.forget_failures(range);
            }
            self.health.clear_suspicion();
        }
    }

    /// Works out afresh which chunks wait. It looks at ranges of chunks, and at no nodes.
    pub fn refresh(&mut self, cx: &mut Context) {
        self.review_unverified(cx);
        if self.is_stopped {
            self.share = ChunkSet::default();
            let live = self.attempts.live_within(..).map(|(chunk, _)| chunk).take(SLICE);
            self.recall_within(cx, 0..live.last().map_or(0, |chunk| chunk + 1));
        }
        self.recall_broken_node_sets(cx);
        for range in self.partials.at_home().with(&self.saved).ranges() {
            self.recall_beaten(cx, range.clone());
            if self.attempts.settle(range.clone()) {
                self.health.note_success_elsewhere();
            }
            self.oversized.settle(range.clone());
            self.attempts.preempted.forget(range);
        }
        if Bug::FailuresForgotten.is_planted() {
            let gone = ChunkSet::from(0..self.tree.chunks()).without(&self.share);
            gone.ranges().for_each(|range| self.attempts.forget_failures(range));
        }
        let single = |chunk| chunk..chunk + 1;
        let exhausted: ChunkSet =
            self.attempts.exhausted(cx.site.now, &self.health).map(single).collect();
        let exhausted = exhausted.with(&self.oversized.chunks());
        // A node that held a delivered partial may have gone, and one copy is enough.
        let share = self.share.clone().without(&self.saved).without(&self.partials.delivered);
        for gone in self.started.clone().without(&share).with(&exhausted).ranges() {
            self.runs.dissolve_within(&gone);
        }
        self.update_started();
        self.unplaced = share.clone().without(&self.started);
        self.unplaced.extend(self.attempts.stragglers().map(single));
        let to_repeat = self.unverified.to_repeat().without(self.attempts.live_chunks());
        self.unplaced = std::mem::take(&mut self.unplaced).with(&to_repeat).without(&exhausted);
        self.coming = share.without(&exhausted).with(&self.started).without(&self.saved);
        self.knows_coming = self.knows_share || self.is_stopped;
        self.counts.waiting = self.unplaced.count() + self.runs.count();

        let expected = |chunk| self.attempts.live_chunks().contains(chunk);
        cx.site.cached.get(&cx.job).inspect(|cached| self.prefetcher.note_cached(cached));
        if let Some(pace) = self.pace.finished_pace() {
            let each = Rate { bytes_per_second: self.chunk_bytes as f64 / pace.mean.as_secs_f64() };
            self.prefetcher.open_fronts(cx.site.me.site, &self.unplaced, self.counts.due, each);
        }
        let to_run = self.coming.clone().with(&self.unplaced);
        let waiting = (&self.unplaced, &self.unverified.comparisons.open);
        let in_runs = self.runs.chunks();
        let absent = self.runs.absent();
        self.prefetcher.order(&to_run, waiting, &absent, self.pace.estimate(), self.counts.due);
        let room = self.buffer_bytes / self.chunk_bytes;
        self.prefetcher.review(cx, (&self.unplaced, in_runs), expected, room);
        self.prefetcher.review_bookings(cx.site.now, &absent);
        self.review_run_lengths(cx);
        self.repeats = self
            .attempts
            .repeats()
            .chain(to_repeat.ranges().flatten())
            .filter(|&it| self.prefetcher.ready().contains(it))
            .collect();
        self.repeats.iter().for_each(|&chunk| self.prefetcher.claim(single(chunk)));
        self.is_stale = self.is_stopped && self.attempts.live_count() > 0;
    }

    /// Follows every event that concerns the job.
    pub fn advance(&mut self, cx: &mut Context) {
        self.update_started();
        cx.site.has_news |= std::mem::take(&mut self.has_lost_chunks);
        let is_dry = self.unplaced.is_empty() && self.runs.chunks().is_empty();
        if !std::mem::replace(&mut self.is_dry, is_dry) && is_dry {
            cx.site.has_news |= self.share.count() + self.saved.count() < self.tree.chunks();
        }
        let (slots, chunk_time) = (self.counts.due, self.pace.pace().map(|pace| pace.mean));
        let busy = self.attempts.live_count().max(slots / 2).max(1);
        let policy = UploadPolicy {
            chunk_s: chunk_time.map(|time| time.as_secs_f64() / busy as f64),
            estimate: self.pace.estimate(),
            saving_interval: self.saving_interval,
            least_chunks: self.least_early_chunks,
            finish_in: self.finish_in,
            loss_rate: cx.site.losses.rate(cx.site.now)
                * chunk_time.unwrap_or_default().as_secs_f64(),
            // A new leader would take a single output's mirror for an output that has no digest.
            least_mirrored: if self.work.acceptance.verify.is_some() { 2 } else { 1 },
            is_on_map: !self.work.survey.order.is_plain(),
            knows_coming: self.knows_coming,
        };
        self.partials.advance(cx, &self.coming, &policy);
        let demand = SlotDemand {
            slots: slots.max(self.counts.slots.min(1)),
            idle_slots: slots.saturating_sub(self.attempts.live_count()),
            in_long_runs: self.long_runs.map_or(0, |_| self.runs.count()),
            chunk_time,
            chunk_bytes: self.chunk_bytes,
            has_files: self.hosts.any_ready(),
        };
        self.prefetcher.fetch(cx, &self.unplaced, demand);
    }

    pub fn chunks(&self) -> u64 {
        self.tree.chunks()
    }

    /// Why the site may not finish its share without the scheduler's help. It uses up a report.
    pub fn trouble(&mut self, now: Time) -> Option<String> {
        let report = self.report(now);
        let lacks_slots = self.is_reviewed && report.slots == 0 && !self.share.is_empty();
        (report.failure.or(report.waiting_for))
            .or((self.attempts.any_failed() || !report.given_up.is_empty())
                .then(|| "a chunk has failed".into()))
            .or(lacks_slots.then(|| "the site has no slot for it".into()))
    }

    pub fn has_unsaved_chunks(&self) -> bool {
        let mut own = self.share.ranges().chain(self.started.ranges());
        own.any(|range| !self.saved.covers(&range))
    }

    pub fn keepers(&self) -> impl Iterator<Item = NodeId> {
        self.hosts.keepers()
    }

    /// The scheduler's forecast, or zero once every chunk is saved.
    pub fn time_left(&self) -> Duration {
        if self.saved.covers(&(0..self.tree.chunks())) { Duration::ZERO } else { self.finish_in }
    }

    /// Removes from `started` the chunks whose run, attempt, output or partial has gone, unless they
    /// still have another of those.
    fn update_started(&mut self) {
        let ended = self.attempts.ended.drain(..).chain(self.unverified.removed.drain(..));
        let ended = ended.map(|chunk| chunk..chunk + 1);
        let gone: Vec<_> = ended
            .chain(self.runs.dissolved.drain(..))
            .chain(self.partials.removed.drain(..))
            .collect();
        for range in gone.into_iter().filter(|range| !self.partials.covered().covers(range)) {
            self.started.remove(range.clone());
            let held = [self.unverified.chunks(), self.partials.covered()];
            for set in [self.runs.chunks(), self.attempts.live_chunks()].into_iter().chain(held) {
                self.started.extend(set.within(range.clone()));
            }
        }
    }

    /// Asserts that the indexes agree. Returns how many places on nodes the job holds.
    pub fn check(&mut self) -> usize {
        self.update_started();
        let started = self.partials.covered().clone().with(self.attempts.live_chunks());
        assert_eq!(self.started, started.with(self.runs.chunks()).with(self.unverified.chunks()));
        assert_eq!(&self.prefetcher.kept().shared_with(self.runs.chunks()), self.runs.ready());
        self.attempts.check() + self.node_sets.helper_count()
    }

    pub fn report(&mut self, now: Time) -> JobReport {
        self.update_started();
        let mut buffered = self.prefetcher.ready().clone();
        buffered.extend(self.repeats.iter().map(|&chunk| chunk..chunk + 1));
        self.lagging.retain(|it| self.attempts.live_chunks().contains(it.chunk));
        // The plan must still count on the links for these, and may move them.
        let absent = self.runs.absent();
        let mut report = JobReport {
            share: self.share.clone(),
            started: self.started.clone().without(&absent),
            buffered,
            stragglers: match Bug::StragglersHidden.is_planted()
                && self.counts.waiting > self.counts.slots / 4
            {
                true => Vec::new(),
                false => self.lagging.clone(),
            },
            overlap_bytes: self.partials.overlap.bytes,
            slots: self.counts.slots,
            dispatched: self.attempts.live_count() + self.runs.count() - absent.count(),
            charge: self.running,
            idle_slots: self.counts.idle,
            has_second_host: self.counts.has_second_host,
            shortage: self.counts.shortage.clone(),
            has_files: self.hosts.any_ready(),
            given_up: self.attempts.given_up(&self.health),
            site_fault: self.health.site_fault().map(String::from),
            failed_attempts: self
                .failure_tally
                .report(now, self.status.computed.is_empty() && !self.health.may_succeed()),
            preempted: self.attempts.preempted.clone(),
            unverified: self.unverified.report(self.counts.slots),
            ..self.status.report(now)
        };
        report.given_up.extend(self.oversized.given_up());
        self.pace.report(now, &mut report);
        report
    }

    fn describe_job(&self, cx: &mut Context, node: NodeId) {
        describe_job(cx, node, &self.description);
    }

    /// A node has joined, perhaps on a new host.
    pub fn node_joined(&mut self, node: NodeId) {
        // What the site's only node gave up says nothing of the chunks, and this one should try them.
        if self.health.knows_only_one_bad_node(node) {
            self.attempts.forget_failures_on_one_node();
            self.health.clear_suspicion();
            self.is_stale = true;
        }
        self.hosts.mark_stale();
    }

    /// The node has gone, so its chunks need a slot again. `tasks` are those of all the jobs.
    pub fn lose(&mut self, hello: &Hello, tasks: &[Task]) {
        let node = hello.node;
        for task in tasks.iter().filter(|task| task.job == self.request.job) {
            if !self.node_sets.lose(task.chunk, node) {
                self.attempts.end(task.chunk, node).expect("every task has its attempt");
            }
        }
        self.unverified.lose(node);
        self.partials.lose(node);
        self.health.lose(node);
        self.pace.lose(node);
        self.hosts.lose(hello);
        self.is_stale = true;
    }

    pub fn apply_inventory(&mut self, cx: &mut Context, hello: &Hello, inventory: JobInventory) {
        self.is_inherited = true;
        let tree = self.tree;
        if inventory.prepared {
            self.hosts.ready(hello);
            cx.node_table.announce_host(hello.host);
        }
        for chunk in inventory.dispatched {
            if chunk < self.tree.chunks() && self.attempts.get(chunk, hello.node).is_none() {
                self.begin_attempt(cx, hello.node, chunk);
            }
        }
        for (partial, extent) in inventory.partials.into_iter().filter(|it| tree.has(it.0)) {
            let chunk = partial.first_chunk();
            match tree.span(partial).end == chunk + 1 {
                true => {
                    let digest = inventory.digests.get(&chunk).copied();
                    self.hold_output(cx, hello, (chunk, extent), digest)
                }
                false => self.hold(cx, hello.node, partial, extent),
            }
        }
    }

    pub fn prepared(&mut self, cx: &mut Context, node: NodeId, outcome: Result<(), String>) {
        let Some(hello) = cx.node_table.get(node).map(|node| node.hello.clone()) else { return };
        match outcome {
            Ok(()) => {
                if !self.hosts.any_ready() {
                    self.status.end_stall();
                }
                self.hosts.ready(&hello);
                cx.node_table.announce_host(hello.host);
            }
            Err(why) => {
                self.hosts.back_off(cx.site.now, hello.host);
                let text = format!("{} cannot take the job's files: {why}", hello.address.ip());
                self.status.note_obstacle(cx.site.now, text.clone());
                self.status.note(NoteKind::Fault, text);
            }
        }
    }

    pub fn fetched(&mut self, cx: &mut Context, chunk: Chunk, outcome: Result<(), SourceFault>) {
        self.prefetcher.fetched(cx.site.now, chunk, outcome.is_ok(), self.unplaced.contains(chunk));
        if self.prefetcher.kept().contains(chunk)
            && let Some(node) = self.runs.arrive(chunk)
        {
            self.candidates[Kind::First as usize].owners.insert(node);
        }
        if self.is_repeat(chunk) && self.prefetcher.ready().contains(chunk) {
            self.prefetcher.claim(chunk..chunk + 1);
            self.repeats.insert(chunk);
            self.candidates = Default::default();
        }
        match outcome {
            Ok(()) => {}
            Err(SourceFault::TooLarge(why)) => {
                self.oversized.insert(chunk, why);
                self.is_stale = true;
            }
            Err(fault) => self.source_failed(cx.site.now, fault),
        }
    }

    /// Whether the chunk's next attempt has to avoid some nodes.
    fn is_repeat(&self, chunk: Chunk) -> bool {
        self.attempts.is_repeat(chunk) || self.unverified.chunks().contains(chunk)
    }

    pub fn reason_to_fetch(&self, chunk: Chunk) -> FetchReason {
        if self.attempts.live_chunks().contains(chunk) {
            FetchReason::LateAttempt
        } else if self.attempts.has_failed(chunk) {
            FetchReason::FailedAttempt
        } else if self.unverified.chunks().contains(chunk) {
            FetchReason::Verification
        } else {
            FetchReason::NoAttempt
        }
    }

    pub fn source_failed(&mut self, now: Time, fault: SourceFault) {
        match fault {
            SourceFault::OutOfReach(why) | SourceFault::TooLarge(why) => {
                self.status.note_obstacle(now, why)
            }
            SourceFault::Fatal(why) => self.status.fail(why),
        }
    }

    /// Enters a partial that a node has, and stops all work that it makes needless.
    fn hold(&mut self, cx: &mut Context, node: NodeId, id: PartialId, extent: Extent) {
        if !self.tree.has(id) {
            return;
        }
        let span = self.tree.span(id);
        if self.saved.covers(&span) {
            cx.tell(node, ToNode::Discard { job: cx.job, partial: id });
            return;
        }
        self.partials.accept(cx, node, id, extent);
        self.status.computed.insert(span.clone());
        self.coming.insert(span.clone());
        self.stop_waiting(span.clone());
        self.recall_beaten(cx, span.clone());
        self.attempts.settle(span);
    }

    pub fn combined(
        &mut self,
        cx: &mut Context,
        node: NodeId,
        target: PartialId,
        outcome: Result<Extent, CombineFault>,
    ) {
        match outcome {
            Ok(extent) => self.hold(cx, node, target, extent),
            Err(CombineFault::Mismatch(why)) => self.status.fail(why),
            Err(CombineFault::Late(part)) => self.partials.postpone(node, target, part),
            Err(CombineFault::Unreadable(part)) => {
                self.partials.abort(cx, node, target, Some(part))
            }
            Err(CombineFault::Disk(why)) => {
                self.health.back_off(cx.site.now, node);
                self.partials.note_lack_of_room(cx.site.now);
                self.partials.abort(cx, node, target, None);
                self.status.note(NoteKind::Fault, format!("a node cannot write a partial: {why}"));
            }
        }
    }

    pub fn uploaded(&mut self, cx: &mut Context, id: PartialId, outcome: Result<(), UploadFault>) {
        self.partials.uploaded(cx, id, outcome);
    }
}

fn describe_job(cx: &mut Context, node: NodeId, description: &ToNode) {
    if cx.node_table.describe_job(node, cx.job) {
        cx.tell(node, description.clone());
    }
}
