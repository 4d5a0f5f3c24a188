//! What a site does for a job now and then: count its slots, and find the attempts that run late.

use std::{cmp::Reverse, ops::RangeBounds, time::Duration};

use gridspan_catalog::tuning::{
    DEFAULT_WAIT, JITTER, LONG_WAIT, MAX_FAILURES, OUTLIER, SLICE, SLOW, SLOW_ROUND,
};
use gridspan_model::{Chunk, HostId, NodeId, Time, planted::Bug, status::NoteKind};
use gridspan_protocol::message::Straggler;

use super::{
    SiteJob,
    attempts::{Attempt, Attempts, Loss, Place, State, UsableNodes},
    describe_job,
};
use crate::gateway::{
    context::Context,
    node_table::{Node, NodeTable},
    pace::Ages,
    slices::{Budget, Slice, Walk},
};

/// Bounds a report, at about 8 kB.
const MOST_LAGGING: usize = 512;

/// The site's slots for one job, as last counted.
#[derive(Default)]
pub struct SlotCount {
    pub slots: u64,
    /// Those of the slots that no job is using.
    pub idle: u64,
    /// Those that the job can expect to use, beside the other jobs.
    pub due: u64,
    /// The charge of all the slots together.
    pub charge: u64,
    /// The most that the job may have to take at once: a chunk, or a host that it cannot share.
    pub grain: u64,
    /// How many chunks need a slot.
    pub waiting: u64,
    pub usable: UsableNodes,
    /// The nodes that fit are on more than one host.
    pub has_second_host: bool,
    /// Why there are no slots, if there are nodes that fit.
    pub shortage: Option<String>,
}

/// How far a job's review has come, and what the present stage has found.
#[derive(Default)]
pub enum ReviewStage {
    #[default]
    Due,
    Slots(Walk<HostId>, CountInProgress),
    Ages(Walk<Chunk>, Ages),
    Runs(Walk<NodeId>),
    Lagging(Walk<Chunk>, Vec<Straggler>),
    Hosts,
    Partials(Walk<Chunk>),
}

/// A [`SlotCount`] while the review is still counting.
#[derive(Default)]
pub struct CountInProgress {
    counts: SlotCount,
    first_fitting_host: Option<HostId>,
    last_host: Option<HostId>,
    fitting_nodes: usize,
    /// Of the nodes that fit: how many have time for a chunk, and when the last leaves.
    nodes_with_time: usize,
    last_leaves_at: Option<Time>,
    /// The usable slots of those that have time. Each node set needs one for its first node.
    slots_with_time: u64,
}

fn running(
    attempts: &Attempts,
    chunks: impl RangeBounds<Chunk>,
) -> impl Iterator<Item = (Chunk, &Attempt)> {
    attempts.live_within(chunks).filter(|(_, attempt)| attempt.state == State::Running)
}

impl SiteJob {
    /// Looks at every node, attempt and partial in turn, as far as the budget goes. Says whether
    /// it has come to the end.
    pub fn review(&mut self, cx: &mut Context, budget: &mut Budget) -> bool {
        while budget.0 > 0 {
            let stage = std::mem::take(&mut self.review);
            self.review = self.advance_review(cx, stage, budget);
            if matches!(self.review, ReviewStage::Due) {
                return true;
            }
        }
        false
    }

    fn advance_review(
        &mut self,
        cx: &mut Context,
        stage: ReviewStage,
        budget: &mut Budget,
    ) -> ReviewStage {
        let now = cx.site.now;
        match stage {
            ReviewStage::Due => {
                self.obey_terms(cx);
                self.idle_kernels.review(now, &self.attempts);
                self.partials.release(cx, &self.saved);
                if self.attempts.any_failed() && !Bug::TrustedWithoutFiles.is_planted() {
                    self.health.trust_only_on(|host| self.hosts.is_ready(host));
                }
                let trials =
                    running(&self.attempts, ..).filter(|it| !self.attempts.has_failed(it.0));
                self.health.review(trials.map(|(_, attempt)| (attempt.node, attempt.since)));
                ReviewStage::Slots(Walk::default(), CountInProgress::default())
            }
            ReviewStage::Slots(mut walk, mut count) => {
                let Some(hosts) = cx.node_table.next_hosts(&mut walk, budget) else {
                    self.conclude_count(now, count);
                    self.limit_count(cx);
                    return ReviewStage::Ages(
                        Walk::default(),
                        Ages::new(self.attempts.live_count()),
                    );
                };
                cx.node_table
                    .on_hosts(hosts)
                    .for_each(|it| self.count(now, cx.node_table, it, &mut count));
                ReviewStage::Slots(walk, count)
            }
            ReviewStage::Ages(mut walk, mut ages) => {
                let Some(chunks) = self.attempts.next_chunks(&mut walk, budget) else {
                    self.pace.settle(now, self.counts.due, ages);
                    return ReviewStage::Runs(Walk::default());
                };
                for (chunk, it) in running(&self.attempts, chunks).filter(|it| !it.1.is_speculative)
                {
                    self.pace.note_age(&mut ages, it.node, chunk, now - it.since);
                }
                ReviewStage::Ages(walk, ages)
            }
            ReviewStage::Runs(mut walk) => {
                let Some(nodes) = self.runs.next_nodes(&mut walk, budget) else {
                    return ReviewStage::Lagging(Walk::default(), Vec::new());
                };
                self.review_runs(cx, nodes);
                ReviewStage::Runs(walk)
            }
            ReviewStage::Lagging(mut walk, mut lagging) => {
                let Some(chunks) = self.attempts.next_chunks(&mut walk, budget) else {
                    self.conclude_review(cx, lagging);
                    return ReviewStage::Hosts;
                };
                self.recall_held_up(cx, chunks);
                self.make_way_for_ranks(cx, chunks);
                self.find_lagging(now, chunks, &mut lagging);
                ReviewStage::Lagging(walk, lagging)
            }
            ReviewStage::Hosts => {
                let describe = |cx: &mut Context, node| describe_job(cx, node, &self.description);
                match !self.needs_files || self.hosts.review(cx, &self.request, budget, describe) {
                    true => ReviewStage::Partials(Walk::default()),
                    false => ReviewStage::Hosts,
                }
            }
            ReviewStage::Partials(mut walk) => {
                self.partials.review(cx, &mut walk, budget);
                if walk.is_over() { ReviewStage::Due } else { ReviewStage::Partials(walk) }
            }
        }
    }

    fn conclude_review(&mut self, cx: &mut Context, mut lagging: Vec<Straggler>) {
        lagging.retain(|it| self.attempts.live_chunks().contains(it.chunk));
        let late = lagging.iter().filter(|it| self.is_long(it.chunk, it.left.unwrap_or(it.age)));
        let late: Vec<Chunk> = late.map(|it| it.chunk).collect();
        self.make_way_for_first_attempts(cx);
        self.recall_for_idle_slots(cx);
        let may_repeat = self.counts.usable.nodes > 1 && !self.is_crowded;
        self.attempts.set_stragglers(late.into_iter().filter(|_| may_repeat));
        self.lagging = lagging;

        self.refresh(cx);
        self.candidates = Default::default();
        self.needs_files |= !self.share.is_empty();

        self.status.review(cx.site.now, self.attempts.live_count() > 0, self.counts.waiting > 0);
        self.is_reviewed = true;
    }

    /// Second attempts at a chunk that hangs come to fill every slot. A chunk that needs one after
    /// that, as when its output is lost, would wait for ever. So the latest of them is stopped.
    fn make_way_for_first_attempts(&mut self, cx: &mut Context) {
        let is_waiting = self.first_ready().is_some();
        self.is_crowded &= is_waiting;
        let latest = self.attempts.cheapest_first(None).next();
        let Some(Place { loss: Loss::Speculation, since, chunk, node }) = latest else { return };
        let quiet = cx.site.now - since.0.max(self.last_success);
        let is_late = quiet > SLOW_ROUND && self.is_long(chunk, quiet / OUTLIER);
        if is_waiting
            && is_late
            && self.counts.idle == 0
            && self.attempts.live_at(chunk).count() > 1
        {
            self.is_crowded = true;
            self.recall(cx, node, chunk);
        }
    }

    /// A chunk that waits on a busy node would start sooner in a slot that has nothing left to do.
    fn recall_for_idle_slots(&mut self, cx: &mut Context) {
        let wanted = self.counts.idle.saturating_sub(self.counts.waiting).min(SLICE as u64);
        let queued = self.attempts.latest_queued().take(wanted as usize);
        for Place { node, chunk, .. } in Vec::from_iter(queued) {
            self.recall(cx, node, chunk);
        }
    }

    fn count(&self, now: Time, node_table: &NodeTable, node: &Node, count: &mut CountInProgress) {
        let (slots, charge) = (u64::from(node.slots(&self.request)), node.charge(&self.request));
        if slots == 0 {
            return;
        }
        let has_time = self.can_lead(now, node);
        let host = node.hello.host;
        count.counts.has_second_host |= *count.first_fitting_host.get_or_insert(host) != host;
        count.fitting_nodes += 1;
        count.nodes_with_time += usize::from(has_time);
        count.last_leaves_at = count.last_leaves_at.max(node.leaves_at);
        if !self.is_usable(now, node) || node_table.is_barred_by_ranks(node, &self.request) {
            return;
        }
        count.slots_with_time += if has_time { slots } else { 0 };
        let counts = &mut count.counts;
        counts.slots += slots;
        counts.charge += slots * charge;
        if node_table.foreign_tasks(node, &self.request).next().is_none() {
            counts.idle += u64::from(node.free_slots(&self.request));
        }
        counts.usable.nodes += 1;
        if count.last_host.replace(host) != Some(host) {
            counts.usable.hosts += 1;
            let is_isolated = node.hello.resources.isolates_users;
            counts.grain =
                counts.grain.max(if is_isolated { charge } else { node_table.cores_shared(node) });
        }
    }

    fn conclude_count(&mut self, now: Time, count: CountInProgress) {
        let mut counts = SlotCount { waiting: self.counts.waiting, ..count.counts };
        let node_set = self.node_set_size() as u64;
        let most = if (counts.usable.nodes as u64) < node_set { 0 } else { count.slots_with_time };
        let node_sets = |slots: u64| most.min(slots / node_set);
        (counts.slots, counts.idle) = (node_sets(counts.slots), node_sets(counts.idle));
        counts.charge = if counts.slots == 0 { 0 } else { counts.charge };
        counts.grain *= node_set;
        counts.shortage = count
            .last_leaves_at
            .filter(|_| count.nodes_with_time == 0)
            .map(|end| self.shortage(end - now));
        let lacks_time =
            (count.nodes_with_time + 1..=count.fitting_nodes).contains(&self.node_set_size());
        let needed = self.time_needed(self.pace.pace().map(|pace| pace.mean));
        self.margins.review(
            now,
            needed,
            lacks_time && counts.waiting > 0,
            self.attempts.live_count() > 0,
        );
        self.counts = counts;
        self.expect_share(self.fair_share);
    }

    /// What to say if the nodes all leave too soon for a chunk.
    fn shortage(&self, left: Duration) -> String {
        let needed = self.time_needed(self.pace.pace().map(|pace| pace.mean));
        format!(
            "a longer allocation is needed: a chunk takes {} s with its margins, and no node has \
             more than {} s left",
            needed.as_secs(),
            left.as_secs()
        )
    }

    /// The job's fair share of the site is so many cores.
    pub fn expect_share(&mut self, cores: f64) {
        let fair = (cores / self.mean_charge()).ceil() as u64;
        let unopposed = self.attempts.live_count() + self.counts.idle;
        (self.fair_share, self.counts.due) = (cores, fair.max(unopposed).min(self.counts.slots));
    }

    /// What one of the job's chunks counts for in fair shares.
    pub fn mean_charge(&self) -> f64 {
        (self.counts.charge as f64 / self.counts.slots.max(1) as f64).max(1.0)
    }

    /// For how long a chunk waits for a particular node.
    pub(super) fn retry_wait(&self) -> Duration {
        self.pace.pace().map_or(DEFAULT_WAIT, |pace| DEFAULT_WAIT.max(2 * pace.slow))
    }

    /// For how long a chunk stays queued on a node, or kept for it, before it is taken back.
    pub(super) fn longest_hold_up(&self) -> Duration {
        self.pace.finished_pace().map_or(DEFAULT_WAIT, |pace| 2 * pace.slow + JITTER)
    }

    fn recall_held_up(&mut self, cx: &mut Context, chunks: Slice<Chunk>) {
        let (now, limit) = (cx.site.now, self.longest_hold_up());
        let live = self.attempts.live_within(chunks);
        let stuck = live.filter(|(_, it)| it.state == State::Queued && now - it.since > limit);
        let stuck: Vec<(NodeId, Chunk)> = stuck.map(|(chunk, it)| (it.node, chunk)).collect();
        stuck.into_iter().for_each(|(node, chunk)| self.recall(cx, node, chunk));
    }

    /// Ranks keep their slots at every site while they wait for a chunk to end. If it hangs, there
    /// may be no slot left on which to repeat it. So unless it is known to be on time, it is stopped
    /// once they have waited long, and for longer than it had run before they came.
    fn make_way_for_ranks(&mut self, cx: &mut Context, chunks: Slice<Chunk>) {
        let now = cx.site.now;
        let is_in_the_way = |&(chunk, attempt): &(Chunk, &Attempt)| {
            let age = now - attempt.since;
            let nodes =
                || [attempt.node].into_iter().chain(self.node_sets.helpers_of(chunk, attempt.node));
            age > LONG_WAIT
                && self.pace.expected(attempt.node, chunk).is_none_or(|it| age / OUTLIER > it)
                && !self.attempts.preempted.twice.contains(chunk)
                && nodes()
                    .filter_map(|node| cx.node_table.get(node)?.ranks_waiting_since(&self.request))
                    .any(|since| now - since > LONG_WAIT.max(age / 2))
        };
        let found = running(&self.attempts, chunks).filter(is_in_the_way);
        for (chunk, node) in Vec::from_iter(found.map(|(chunk, it)| (chunk, it.node))) {
            self.attempts.preempted.count(chunk);
            let number = self.work.survey.number_of(chunk);
            self.status.note(
                NoteKind::Move,
                format!("chunk {number} may hang, and made way for an MPI job"),
            );
            self.recall(cx, node, chunk);
        }
    }

    /// The running chunks, those that should take longest yet first. Until little else waits, only
    /// those that are stuck and would outlast the job, since a costly one must be repeated early.
    fn find_lagging(&self, now: Time, chunks: Slice<Chunk>, lagging: &mut Vec<Straggler>) {
        let unstarted =
            self.counts.waiting.saturating_sub(self.attempts.stragglers().count() as u64);
        let is_ending = unstarted <= self.counts.slots / 4;
        let limit = self.pace.finished_pace().map_or(LONG_WAIT, |pace| pace.slow * OUTLIER);
        let is_watched = |attempt: &Attempt| is_ending || now - attempt.since > limit;
        let watched =
            running(&self.attempts, chunks).filter(|(_, it)| !it.is_speculative && is_watched(it));
        let found = watched.map(|(chunk, oldest)| {
            let left = |it: &Attempt| self.pace.time_left(it.node, chunk, now - it.since);
            let left = self.attempts.live_at(chunk).filter_map(left).min();
            Straggler {
                chunk,
                age: now - oldest.since,
                idle_for: self.idle_kernels.idle_for(chunk, &self.attempts),
                left: left.map(|it| it.saturating_sub(JITTER)),
            }
        });
        let mut found = found
            .filter(|it| match it.left {
                // Its repeat must begin in time even if it turns out to be a long one.
                Some(left) => is_ending || left.saturating_mul(OUTLIER) > self.finish_in,
                None => !Bug::UntimedNeverLate.is_planted(),
            })
            .peekable();
        while found.peek().is_some() {
            lagging.extend(found.by_ref().take(MOST_LAGGING));
            lagging.sort_unstable_by_key(|it| (Reverse(it.left.unwrap_or(it.age)), it.chunk));
            lagging.truncate(MOST_LAGGING);
        }
    }

    /// Whether an ordinary slot would compute the whole chunk well within this time. A new leader
    /// gets no timing from a job whose last chunk never ends, and has to guess. So does any leader
    /// of a job with so few chunks that all may be on nodes that have stopped.
    fn is_long(&self, chunk: Chunk, time: Duration) -> bool {
        let limit = self.pace.typical(chunk).map(|typical| typical.mul_f64(SLOW));
        // Not if attempts have failed: more attempts on the failing nodes could get a good chunk
        // condemned.
        let are_few =
            self.attempts.live_count() <= MAX_FAILURES as u64 && !self.attempts.any_failed();
        let guess = self.is_inherited.then_some(DEFAULT_WAIT).or(are_few.then_some(LONG_WAIT));
        limit.or(guess).is_some_and(|limit| time > limit)
    }
}
