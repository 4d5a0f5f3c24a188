//! Which node gets a job's next chunk, and which chunk that is.

use std::{collections::BTreeSet, time::Duration};

use gridspan_catalog::tuning::{
    CHECKPOINT_NOTICE, JITTER, LEAST_HANDOVER, LOADING_TIME, OVERHEAD, SLICE, SLOW,
};
use gridspan_model::{Chunk, NodeId, Time, planted::Bug};
use gridspan_protocol::message::ToNode;

use super::{SiteJob, run_lengths::LONGEST_RUN};
use crate::gateway::{
    context::Context,
    node_table::{Access, Node, NodeTable},
};

/// The nodes that a job has yet to turn down, best first.
///
/// A node is looked at once when it gains room and once a review, so the work for an event does
/// not grow with the number of nodes.
#[derive(Default)]
pub struct Candidates {
    nodes: BTreeSet<Candidate>,
    /// The nodes that may be able to go on with their own runs.
    pub(super) owners: BTreeSet<NodeId>,
    /// How far the node table's vacancies have been read.
    cursor: u64,
}

/// Ordered by its fields.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    must_wait: bool,
    is_suspect: bool,
    /// It would have to give that up.
    has_run: bool,
    /// Its time for a chunk, in hundredths of an ordinary slot's.
    slowness: u32,
    node: NodeId,
}

/// Whether an attempt is a chunk's first. Retries and speculative attempts avoid some nodes, so
/// each kind has its own candidates.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    Repeat,
    First,
}

/// What a job got when it was offered a slot.
pub enum Placed {
    Chunk(NodeId),
    Reservation,
}

impl SiteJob {
    /// Whether a chunk is at the gateway and waits for a slot.
    pub fn has_work_ready(&self) -> bool {
        (self.first_ready().is_some() || !self.repeats.is_empty()) && self.is_dispatching()
    }

    /// The same, leaving out speculative attempts.
    pub fn has_unstarted_ready(&self) -> bool {
        let is_retry = |&chunk: &Chunk| !self.attempts.live_chunks().contains(chunk);
        (self.first_ready().is_some() || self.repeats.iter().any(is_retry)) && self.is_dispatching()
    }

    /// Whether `place` might find a node and a chunk.
    pub fn may_place(&self, node_table: &NodeTable) -> bool {
        let has_any = |kind: Kind| {
            let candidates = &self.candidates[kind as usize];
            (!candidates.nodes.is_empty() || node_table.has_vacancies_since(candidates.cursor))
                && self.sample(kind).is_some()
        };
        let Candidates { owners, cursor, .. } = &self.candidates[Kind::First as usize];
        let has_owner =
            !owners.is_empty() || self.runs.count() > 0 && node_table.has_vacancies_since(*cursor);
        (has_owner || has_any(Kind::First) || has_any(Kind::Repeat)) && self.is_dispatching()
    }

    fn is_dispatching(&self) -> bool {
        self.hosts.any_ready() && !self.status.has_failed()
    }

    /// A chunk that is at the gateway and waits for its first attempt, if only on a particular node.
    pub(super) fn first_ready(&self) -> Option<Chunk> {
        let kept = || self.runs.ready().ranges().next().map(|run| run.start);
        self.prefetcher.ready_in_order().next().or_else(kept)
    }

    /// The chunk for a node that has none kept for it. Where the links bind, some nodes are always idle,
    /// and would take the next chunk of every long run as it arrives. So those are left until the end.
    fn first_open(&self) -> Option<Chunk> {
        let may_take_any = self.long_runs.is_none() || self.unplaced.is_empty();
        let from_a_run = || self.runs.to_give_away().filter(|_| may_take_any);
        self.prefetcher.ready_in_order().next().or_else(from_a_run)
    }

    fn next_for(&self, now: Time, node: NodeId) -> Option<Chunk> {
        self.runs
            .peek(node)
            .or_else(|| self.may_change_run(now, node).then(|| self.first_open())?)
    }

    fn sample(&self, kind: Kind) -> Option<Chunk> {
        match kind {
            Kind::Repeat => self.repeats.first().copied(),
            Kind::First => self.first_open(),
        }
    }

    /// Whether the node can take the job's chunks, or can once the job's files have reached it.
    pub(super) fn is_usable(&self, now: Time, node: &Node) -> bool {
        !self.health.is_backed_off(now, node.hello.node)
            && !self.hosts.is_backed_off(node.hello.host)
            && (self.can_lead(now, node) || self.can_help(now, node))
    }

    /// Whether the node has time to compute an ordinary chunk and hand over its partial.
    pub(super) fn can_lead(&self, now: Time, node: &Node) -> bool {
        self.can_finish(now, node, || self.pace.pace().map(|pace| pace.mean))
    }

    /// A node set's helper is left with no partial, so it needs time only for a slow chunk.
    fn can_help(&self, now: Time, node: &Node) -> bool {
        self.node_set_size() > 1
            && self.pace.pace().zip(node.leaves_at).is_some_and(|(it, end)| end - now > it.slow)
            && !Bug::HelpersNeedHandover.is_planted()
    }

    /// Whether a chunk that is `expected` to take so long would leave the node time to hand over
    /// its partials, before its allocation ends.
    pub(super) fn can_finish(
        &self,
        now: Time,
        node: &Node,
        expected: impl Fn() -> Option<Duration>,
    ) -> bool {
        node.leaves_at.is_none_or(|end| end - now > self.time_needed(expected()))
    }

    pub(super) fn time_needed(&self, expected: Option<Duration>) -> Duration {
        // Such a chunk need not end on the node, which must only get somewhere with it.
        if self.work.kernel.checkpointing.is_some() {
            return CHECKPOINT_NOTICE + LEAST_HANDOVER;
        }
        if self.margins.are_waived {
            return expected.unwrap_or_default();
        }
        let margin = self.pace.pace().map_or(1.0, |it| it.slow.div_duration_f64(it.mean));
        let bound = expected.map(|it| it.mul_f64(margin)).unwrap_or_default();
        bound.saturating_add(self.partials.handover_time())
    }

    pub(super) fn access(&self, cx: &Context, node: &Node) -> Access {
        match self.hosts.is_ready(node.hello.host) && self.is_usable(cx.site.now, node) {
            true if cx
                .node_table
                .may_backfill(node, &self.request, || self.latest_end(cx.site.now, node)) =>
            {
                Access::Now
            }
            true => cx.node_table.access(node, &self.request),
            false => Access::No,
        }
    }

    /// When the node would have finished the job's next chunk, even if that were a slow one. A
    /// chunk on several nodes may have to wait for the others, so nobody can tell.
    fn latest_end(&self, now: Time, node: &Node) -> Option<Time> {
        (self.node_set_size() == 1).then_some(())?;
        let id = node.hello.node;
        let chunks = self.next_for(now, id).into_iter();
        let expected =
            chunks.chain(self.repeats.first().copied()).map(|it| self.pace.expected(id, it));
        Some(now + expected.max()??.mul_f64(SLOW))
    }

    /// Dispatches one chunk, or else reserves a node for one if `may_reserve(charge)`.
    pub fn place(&mut self, cx: &mut Context, may_reserve: impl Fn(u64) -> bool) -> Option<Placed> {
        if self.node_set_size() > 1 {
            return self.place_node_set(cx, may_reserve);
        }
        let mut reservable = None;
        for kind in [Kind::Repeat, Kind::First] {
            match self.best_node(cx, kind) {
                Some((node, Access::Later(charge))) => reservable = Some((node, charge)),
                Some((node, _)) => {
                    return self.dispatch(cx, kind, node).then_some(Placed::Chunk(node));
                }
                None => {}
            }
        }
        let (node, charge) = reservable.filter(|&(_, charge)| may_reserve(charge))?;
        let has_chunk_for_it =
            cx.node_table.reserved_for(cx.job).count() < self.ready_count().min(SLICE);
        has_chunk_for_it.then(|| cx.node_table.reserve(node, &self.request, charge))?;
        Some(Placed::Reservation)
    }

    pub fn ready_count(&self) -> usize {
        (self.prefetcher.ready().count() + self.runs.ready().count()) as usize + self.repeats.len()
    }

    fn best_node(&mut self, cx: &Context, kind: Kind) -> Option<(NodeId, Access)> {
        let sample = self.sample(kind);
        let typical = sample.or(self.first_ready().filter(|_| kind == Kind::First));
        if typical.is_some() || kind == Kind::First && self.runs.count() > 0 {
            self.read_vacancies(cx, kind, typical.unwrap_or_default());
        }
        if kind == Kind::First
            && let Some(node) = self.best_owner(cx)
        {
            return Some((node, Access::Now));
        }
        let sample = sample?;
        // Chunks that arrive one by one stay together while their node has room.
        if let Some(node) = self.last_node.and_then(|node| cx.node_table.get(node))
            && kind == Kind::First
            && self.attempts.get(sample.wrapping_sub(1), node.hello.node).is_some()
            && self.consider(cx, kind, node) == Access::Now
        {
            return Some((node.hello.node, Access::Now));
        }
        let mut nodes = std::mem::take(&mut self.candidates[kind as usize].nodes);
        let mut best = None;
        while best.is_none()
            && let Some(first) = nodes.pop_first()
        {
            let node = cx.node_table.get(first.node);
            let access = node.map_or(Access::No, |node| self.consider(cx, kind, node));
            let must_wait = matches!(access, Access::Later(_));
            if access != Access::No {
                nodes.insert(Candidate { must_wait, ..first });
                best = (first.must_wait || !must_wait).then_some((first.node, access));
            }
        }
        self.candidates[kind as usize].nodes = nodes;
        best
    }

    fn read_vacancies(&mut self, cx: &Context, kind: Kind, sample: Chunk) {
        let mut candidates = std::mem::take(&mut self.candidates[kind as usize]);
        for node in cx.node_table.vacancies_since(&mut candidates.cursor).take(SLICE) {
            let candidate = self.candidate(node, sample);
            let is_owner = kind == Kind::First && candidate.has_run;
            candidates.owners.extend(is_owner.then_some(candidate.node));
            candidates.nodes.insert(candidate);
        }
        self.candidates[kind as usize] = candidates;
    }

    /// A node that can start the next chunk of its own run. One that lacks only the chunk has it hurried.
    fn best_owner(&mut self, cx: &Context) -> Option<NodeId> {
        loop {
            let id = self.candidates[Kind::First as usize].owners.pop_first()?;
            let Some(node) = cx.node_table.get(id) else { continue };
            if node.free_slots(&self.request) == 0 {
                continue;
            }
            if self.runs.peek(id).is_none() {
                self.runs.stall(cx.site.now, id);
                self.book_run(cx.site.now, node);
            } else if self.consider(cx, Kind::First, node) == Access::Now {
                self.candidates[Kind::First as usize].owners.insert(id);
                return Some(id);
            }
        }
    }

    fn candidate(&self, node: &Node, sample: Chunk) -> Candidate {
        let node = node.hello.node;
        let times = self.pace.expected(node, sample).zip(self.pace.typical(sample));
        let slowness = times.map_or(1.0, |(here, typical)| here.div_duration_f64(typical));
        let is_suspect = self.health.suspects(node);
        let has_run = self.runs.of(node).is_some();
        Candidate {
            must_wait: false,
            is_suspect,
            has_run,
            slowness: (100.0 * slowness) as u32,
            node,
        }
    }

    fn consider(&self, cx: &Context, kind: Kind, node: &Node) -> Access {
        let access = self.access(cx, node);
        let has_chunk = || self.chunk_for(cx.site.now, kind, node).is_some();
        if access != Access::No && has_chunk() { access } else { Access::No }
    }

    pub(super) fn chunk_for(&self, now: Time, kind: Kind, node: &Node) -> Option<Chunk> {
        let id = node.hello.node;
        let is_in_time = |&chunk: &Chunk| {
            !self.is_too_slow(now, id, chunk)
                && self.can_finish(now, node, || self.pace.expected(id, chunk))
        };
        match kind {
            Kind::First => self.next_for(now, id).filter(is_in_time),
            Kind::Repeat => self.repeats.iter().copied().filter(is_in_time).find(|&chunk| {
                let wait = (now, self.retry_wait());
                let usable = self.counts.usable;
                self.is_repeat(chunk)
                    && !self.unverified.is_on(chunk, node.hello.host)
                    && self.attempts.allows(wait, chunk, &node.hello, &self.health, usable)
            }),
        }
    }

    /// A slow node gets no chunk that it would finish after the job's end, while others finish
    /// theirs.
    fn is_too_slow(&self, now: Time, node: NodeId, chunk: Chunk) -> bool {
        self.pace.time_if_slow(node, chunk).is_some_and(|here| {
            here > self.finish_in
                && self.attempts.live_count() > 0
                && now - self.last_success < here
        })
    }

    /// Whether the node could take a chunk of this job if it had room.
    pub fn would_take(&self, now: Time, node: &Node) -> bool {
        let has_chunk = |kind| self.chunk_for(now, kind, node).is_some();
        self.node_set_size() == 1
            && self.hosts.is_ready(node.hello.host)
            && self.is_usable(now, node)
            && node.slots(&self.request) > 0
            && (has_chunk(Kind::First) || has_chunk(Kind::Repeat))
    }

    /// Dispatches a chunk to a node on which room has just been made for it.
    pub fn place_on(&mut self, cx: &mut Context, node: NodeId) -> bool {
        cx.node_table.get(node).is_some_and(|node| self.access(cx, node) == Access::Now)
            && (self.dispatch(cx, Kind::Repeat, node) || self.dispatch(cx, Kind::First, node))
    }

    fn dispatch(&mut self, cx: &mut Context, kind: Kind, id: NodeId) -> bool {
        let (now, node) = (cx.site.now, cx.node_table.get(id).expect("it was just chosen"));
        let Some(chunk) = self.chunk_for(now, kind, node) else { return false };
        if kind == Kind::First {
            if self.runs.peek(id).is_none() {
                self.change_run(now, node, chunk);
            }
            self.runs.take(now, id);
            self.last_node = Some(id);
        }
        self.describe_job(cx, id);
        self.prefetcher.draw(chunk);
        self.begin_attempt(cx, id, chunk);
        cx.node_table.loads.begin(id, cx.job, chunk);
        if self.work.kernel.checkpointing.is_some() && self.unverified.chunks().contains(chunk) {
            cx.tell(id, ToNode::Verifies { job: cx.job, chunk });
        }
        cx.tell(id, ToNode::Compute { job: cx.job, chunk });
        self.book_run(now, cx.node_table.get(id).expect("it was just chosen"));
        true
    }

    /// Gives the node a run that begins with `first`. It gives up one whose next chunk has not come.
    fn change_run(&mut self, now: Time, node: &Node, first: Chunk) {
        let id = node.hello.node;
        match self.runs.chunks().contains(first) {
            true => self.runs.split_for(now, id, first),
            false => {
                self.runs.dissolve(id);
                self.begin_run(now, node, first);
            }
        }
    }

    /// Queues chunks on a node whose slots are full, so that none stands idle while one
    /// loads. Retries are not queued, so nothing is queued while one waits for a slot.
    pub fn queue_ahead(&mut self, cx: &mut Context, id: NodeId) {
        while self.node_set_size() == 1
            && self.is_dispatching()
            && self.repeats.is_empty()
            && let Some(node) = cx.node_table.get(id)
            && let Some(chunk) = match self.runs.of(id) {
                Some(_) => self.runs.peek(id),
                None => self.prefetcher.ready_in_order().next(),
            }
            && node.queued().len() < self.queue_depth(node, chunk)
            && self.health.trusts(id)
            && self.hosts.is_ready(node.hello.host)
            && cx.node_table.may_queue(node, &self.request)
            && self.dispatch(cx, Kind::First, id)
        {}
    }

    pub(super) fn queue_depth(&self, node: &Node, chunk: Chunk) -> usize {
        let loading = self.loading_time.max(LOADING_TIME);
        let is_worth_it = |&expected: &Duration| {
            // The last round stays free for whichever slots come free first, here or at another site.
            expected.mul_f64(OVERHEAD) < loading && self.counts.waiting >= self.counts.due
        };
        self.pace.expected(node.hello.node, chunk).filter(is_worth_it).map_or(0, |expected| {
            let slots = f64::from(node.slots(&self.request));
            // A deeper queue would wait for so long that the review would recall its chunks.
            (slots * loading.min(expected.max(JITTER)).div_duration_f64(expected))
                .ceil()
                .min(LONGEST_RUN as f64) as usize
        })
    }
}
