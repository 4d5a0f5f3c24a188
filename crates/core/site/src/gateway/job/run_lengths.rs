//! How many neighbouring chunks a node is given at a time.
//!
//! One partial crosses between nodes for each run, so a job with large outputs wants long ones. But
//! pieces of runs are too small to move to another site. So a run lasts for a part of the time that
//! the site's share will take, and runs shrink towards the job's end. See `journal/long-runs.md`.

use std::ops::Range;

use gridspan_catalog::tuning::{
    HARMLESS_PARTIAL_RATE, LAST_ROUNDS, LEAST_OUTPUT_FOR_RUNS, LONG_WAIT, MOST_RUN_ROUNDS,
    RUN_PART, RUN_PATIENCE,
};
use gridspan_model::{Chunk, NodeId, Time, cost::scaled};

use super::SiteJob;
use crate::gateway::{context::Context, node_table::Node, prefetcher::RunShape, slices::Slice};

/// Bounds the chunks that are kept for one node, and those that are queued on it.
pub(super) const LONGEST_RUN: u64 = 64;

/// How long runs may be, as of the last review.
#[derive(Clone, Copy)]
pub(super) struct RunLengths {
    /// How many ordinary chunks may be kept for each slot of a node.
    rounds: f64,
    /// The same for chunks of any cost, so that no run is needlessly long and all fit the gateway.
    most_rounds: f64,
}

impl RunLengths {
    /// A power of two, for a node with so many slots and for chunks of this cost.
    fn of(self, slots: f64, cost: f64) -> u64 {
        whole_subtree((slots * self.most_rounds.min(self.rounds / cost)) as u64)
    }
}

fn whole_subtree(chunks: u64) -> u64 {
    1 << chunks.clamp(1, LONGEST_RUN).ilog2()
}

impl SiteJob {
    pub(super) fn review_run_lengths(&mut self, cx: &Context) {
        let slots = self.counts.slots.max(1) as f64;
        let output_bytes = self.partials.summand_bytes().unwrap_or(0);
        let enough_rounds = self.pace.pace().map_or(f64::INFINITY, |pace| {
            HARMLESS_PARTIAL_RATE.time_for(output_bytes).div_duration_f64(pace.mean)
        });
        let most_rounds =
            MOST_RUN_ROUNDS.min(enough_rounds).min(self.prefetcher.room() as f64 / slots);
        let is_worth_it = output_bytes >= LEAST_OUTPUT_FOR_RUNS
            && most_rounds >= 2.0
            && self.is_result_quick_to_send(cx)
            // A costly stretch that is found later would have to move in pieces.
            && self.pace.estimate().stride.is_none()
            && self.node_set_size() == 1
            && self.work.acceptance.verify.is_none();
        self.long_runs = is_worth_it.then(|| {
            let waiting = self.unplaced.ranges().chain(self.runs.chunks().ranges());
            let work =
                self.pace.estimate().costs.total(waiting) + self.attempts.live_count() as f64;
            RunLengths { rounds: RUN_PART * work / slots, most_rounds }
        });
        let slots = self.counts.slots as f64 / self.counts.usable.nodes.max(1) as f64;
        self.prefetcher.expect_runs(|first| {
            let cost = self.pace.estimate().costs.of(first);
            let length = self.long_runs.map_or(1, |lengths| lengths.of(slots, cost));
            RunShape { length, width: (slots.ceil() as u64).clamp(1, length) }
        });
    }

    /// Long runs leave the links idle at first, since nothing can be sent until they end.
    fn is_result_quick_to_send(&self, cx: &Context) -> bool {
        let result_bytes = self.work.output.sections().map_or(0, |sections| sections.bytes());
        let rate = cx.site.network.outbound(cx.site.me.site);
        let is_alone = rate.bytes_per_second == 0.0;
        is_alone || rate.time_for(result_bytes) < self.finish_in / LAST_ROUNDS
    }

    /// Takes runs back from nodes that do not get on with them. Shortens those whose chunks have
    /// turned out to take long, since costly chunks must start early.
    pub(super) fn review_runs(&mut self, cx: &Context, nodes: Slice<NodeId>) {
        for (id, run, taken_at) in Vec::from_iter(self.runs.of_nodes(nodes)) {
            match cx.node_table.get(id) {
                Some(node) if !self.is_held_up(cx, node, run.start, taken_at) => {
                    if self.is_too_long(node, run) {
                        self.runs.shorten(id);
                    }
                }
                _ => self.runs.dissolve(id),
            }
        }
    }

    fn is_held_up(&self, cx: &Context, node: &Node, next: Chunk, taken_at: Time) -> bool {
        let waited = cx.site.now - taken_at;
        let is_at_work = || node.running().any(|task| task.job == cx.job);
        let is_on_time = || {
            let cost = self.pace.estimate().costs.of(next);
            self.pace.finished_pace().is_none() || waited <= scaled(self.longest_hold_up(), cost)
        };
        waited > self.longest_hold_up()
            && !(self.long_runs.is_some() && is_at_work() && is_on_time())
    }

    fn is_too_long(&self, node: &Node, run: Range<Chunk>) -> bool {
        let slots = f64::from(node.slots(&self.request));
        let count = (run.end - run.start) as f64;
        count > slots + self.queue_depth(node, run.start) as f64
            && self.long_runs.is_none_or(|lengths| {
                count > slots * lengths.most_rounds
                    || self.pace.estimate().costs.total([run]) > slots * lengths.rounds
            })
    }

    /// Whether the node has no run, or has waited so long for its next chunk that it should take another.
    pub(super) fn may_change_run(&self, now: Time, node: NodeId) -> bool {
        self.runs.of(node).is_none_or(|run| {
            let patience =
                self.pace.expected(node, run.start).unwrap_or(LONG_WAIT).mul_f64(RUN_PATIENCE);
            self.runs.stalled_since(node).is_some_and(|since| now - since >= patience)
        })
    }

    /// Keeps for the node the rest of the aligned block around `first`.
    pub(super) fn begin_run(&mut self, now: Time, node: &Node, first: Chunk) {
        let end_of = |length| (first / length + 1) * length;
        let short = first..end_of(self.one_round(node, first));
        let arrived = self.prefetcher.ready().within(short).next().expect("`first` is ready");
        let long = arrived.end..end_of(self.several_rounds(node, first));
        let is_open = |&chunk: &Chunk| self.unplaced.contains(chunk) && !self.is_repeat(chunk);
        let run = first..arrived.end + long.take_while(is_open).count() as u64;
        self.prefetcher.claim(run.clone());
        self.unplaced.remove(run.clone());
        self.started.insert(run.clone());
        self.runs.begin(now, node.hello.node, run, self.prefetcher.kept());
    }

    /// What the node can start or queue at once. Any job's runs may be this long.
    fn one_round(&self, node: &Node, first: Chunk) -> u64 {
        let slots = f64::from(node.slots(&self.request));
        let expected = self.pace.expected(node.hello.node, first);
        let in_time = expected
            .map_or(0.0, |time| slots * (self.finish_in / LAST_ROUNDS).div_duration_f64(time));
        let in_one_round = slots + self.queue_depth(node, first) as f64;
        whole_subtree((in_time.min(in_one_round) as u64).max(node.free_slots(&self.request).into()))
    }

    fn several_rounds(&self, node: &Node, first: Chunk) -> u64 {
        let id = node.hello.node;
        let is_doubtful = self.pace.slow_node(id).is_some() || self.health.suspects(id);
        let slots = f64::from(node.slots(&self.request));
        let lengths = self.long_runs.filter(|_| !is_doubtful);
        lengths.map_or(1, |lengths| lengths.of(slots, self.pace.estimate().costs.of(first)))
    }

    /// Has the rest of the node's run fetched in time for its slots.
    pub(super) fn book_run(&mut self, now: Time, node: &Node) {
        let id = node.hello.node;
        let Some(run) = self.runs.of(id).filter(|run| !self.runs.ready().covers(run)) else {
            return;
        };
        let round = self.pace.expected(id, run.start).unwrap_or(LONG_WAIT);
        let interval = round / node.slots(&self.request).max(1);
        for (place, chunk) in (1u32..).zip(run) {
            let turns = place.saturating_sub(node.free_slots(&self.request));
            self.prefetcher.book(chunk, now + interval.saturating_mul(turns));
        }
    }
}
