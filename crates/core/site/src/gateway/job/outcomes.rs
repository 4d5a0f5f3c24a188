//! How attempts begin and end, and what follows from each end.

use std::{ops::Range, time::Duration};

use gridspan_catalog::tuning::{LOADING_INERTIA, MAX_FAILURES};
use gridspan_model::{
    Chunk, NodeId,
    status::{NoteKind, SlowChunk},
};
use gridspan_protocol::message::{ChunkFault, Computed, Hello, ToNode};
use gridspan_protocol::reads::is_exclusion;

use super::{
    SiteJob,
    attempts::{Attempt, State},
};
use crate::gateway::context::Context;

impl SiteJob {
    pub(super) fn begin_attempt(&mut self, cx: &mut Context, node: NodeId, chunk: Chunk) {
        let hello = &cx.node_table.get(node).expect("only known nodes get chunks").hello;
        self.attempts.begin(cx.site.now, chunk, hello);
        cx.node_table.assign(node, &self.request, chunk);
        self.stop_waiting(chunk..chunk + 1);
    }

    /// These chunks need no slot any more.
    pub(super) fn stop_waiting(&mut self, chunks: Range<Chunk>) {
        self.is_stale |= self.runs.dissolve_within(&chunks);
        self.repeats.extract_if(chunks.clone(), |_| true).for_each(drop);
        self.unplaced.remove(chunks.clone());
        self.started.insert(chunks.clone());
        self.prefetcher.claim(chunks);
    }

    fn end_attempt(&mut self, cx: &mut Context, node: NodeId, chunk: Chunk) -> Option<Attempt> {
        self.dismiss_helpers(cx, chunk, node);
        self.attempts.end(chunk, node).inspect(|_| cx.node_table.end(node, cx.job, chunk))
    }

    /// Stops an attempt, which is nobody's fault. The chunk waits again unless it is not needed.
    pub fn recall(&mut self, cx: &mut Context, node: NodeId, chunk: Chunk) {
        if let Some(attempt) = self.end_attempt(cx, node, chunk) {
            if attempt.state == State::Running && !attempt.is_speculative {
                self.pace.record_stop(chunk, cx.site.now - attempt.since);
            }
            cx.tell(node, ToNode::Abandon { job: cx.job, chunk });
            self.is_stale = true;
        }
    }

    /// Stops the attempts at chunks that another attempt has ended.
    pub(super) fn recall_beaten(&mut self, cx: &mut Context, chunks: Range<Chunk>) {
        for (chunk, attempt) in self.attempts.live_within(chunks.clone()) {
            if attempt.state == State::Running {
                self.pace.record_defeat(attempt.node, chunk, cx.site.now - attempt.since);
            }
        }
        self.recall_within(cx, chunks);
    }

    pub(super) fn recall_within(&mut self, cx: &mut Context, chunks: Range<Chunk>) {
        let needless = self.attempts.live_within(chunks).map(|(chunk, it)| (it.node, chunk));
        for (node, chunk) in needless.collect::<Vec<_>>() {
            self.recall(cx, node, chunk);
        }
    }

    /// Stops an attempt to make room for another job.
    pub fn preempt(&mut self, cx: &mut Context, node: NodeId, chunk: Chunk) {
        let attempt = self.attempts.get(chunk, node);
        if attempt.is_some_and(|it| it.state == State::Running && !it.is_expendable()) {
            self.attempts.preempted.count(chunk);
            let number = self.work.survey.number_of(chunk);
            let text = format!("chunk {number} made way for a job of higher priority");
            self.status.note(NoteKind::Move, text);
        }
        self.recall(cx, node, chunk);
    }

    /// The gateway keeps the input of a queued attempt, which may yet be recalled.
    pub fn loaded(&mut self, cx: &mut Context, node: NodeId, chunk: Chunk) {
        let Some(attempt) = self.attempts.get(chunk, node) else { return };
        cx.node_table.loads.complete(cx.site.now, node, cx.job, chunk);
        if attempt.state == State::Running {
            let took = cx.site.now - attempt.since;
            self.loading_time = took.min(self.loading_time + took / LOADING_INERTIA);
            if self.attempts.live_at(chunk).count() == 1 && !self.unplaced.contains(chunk) {
                self.prefetcher.release(cx, chunk);
            }
        }
    }

    pub fn lose_chunk(&mut self, cx: &mut Context, chunk: Chunk) {
        self.prefetcher.release(cx, chunk);
        self.runs.lose(chunk);
    }

    pub fn computed(
        &mut self,
        cx: &mut Context,
        node: NodeId,
        chunk: Chunk,
        outcome: Result<Computed, ChunkFault>,
    ) {
        let Some(hello) = cx.node_table.get(node).map(|node| node.hello.clone()) else { return };
        if chunk >= self.tree.chunks() {
            return;
        }
        // An attempt that fails because its node set has lost a node is not counted as failed.
        self.recall_broken_node_sets(cx);
        let first = self.node_sets.first_node(chunk, node).unwrap_or(node);
        if outcome.is_ok() {
            let helpers = self.node_sets.helpers_of(chunk, node);
            helpers
                .iter()
                .filter_map(|&it| cx.node_table.get(it))
                .for_each(|it| self.health.succeed(&it.hello));
        }
        // The report may be of an earlier node set, while its first node has begun with another.
        if self.node_set_size() > 1 {
            cx.tell(first, ToNode::Abandon { job: cx.job, chunk });
        }
        let attempt = self.end_attempt(cx, first, chunk);
        let attempt = attempt.map(|attempt| Attempt { node, host: hello.host, ..attempt });
        self.is_stale |= outcome.is_err();
        match (outcome, attempt) {
            (Ok(computed), attempt) => {
                // An attempt's age includes its loading, so its time must too. On a node that is
                // slow to load, every attempt would otherwise seem late and be repeated.
                let held = attempt
                    .filter(|it| it.state == State::Running)
                    .map(|it| cx.site.now - it.since);
                let took = computed.took.max(held.unwrap_or_default());
                self.succeeded(cx, &hello, chunk, computed, took);
            }
            // It had been recalled.
            (Err(_), None) => {}
            (Err(ChunkFault::Interrupted), _) => {}
            (Err(ChunkFault::Kernel(why)), Some(attempt)) => {
                self.failed(cx, &hello, chunk, attempt, &why);
                // Retries go to trusted nodes. If only the node that reported the failure lost its
                // trust, the set's first node would be retried for ever.
                self.health.distrust(first);
            }
            (Err(ChunkFault::Input), _) => self.prefetcher.release(cx, chunk),
            (Err(ChunkFault::Unprepared), _) => self.hosts.invalidate(hello.host),
            (Err(ChunkFault::Node(why)), _) => {
                self.health.back_off(cx.site.now, node);
                self.partials.note_lack_of_room(cx.site.now);
                self.status.note(NoteKind::Fault, format!("node {}: {why}", hello.address));
            }
        }
    }

    fn succeeded(
        &mut self,
        cx: &mut Context,
        hello: &Hello,
        chunk: Chunk,
        computed: Computed,
        took: Duration,
    ) {
        self.pace.record(hello.node, chunk, took, self.attempts.is_backup(chunk));
        if self.health.was_at_fault() {
            // The site has been fixed, so the failures since its last success say nothing of their
            // chunks. Those before it stand, or a stretch of bad chunks would be tried for ever.
            self.attempts.forget_failures_since(self.last_success);
            self.is_stale = true;
        }
        self.health.succeed(hello);
        self.last_success = cx.site.now;
        if !computed.stderr.is_empty() {
            let number = self.work.survey.number_of(chunk);
            self.status.note(NoteKind::Output, format!("chunk {number}: {}", computed.stderr));
        }
        let timed = SlowChunk { chunk, node: hello.address, took };
        self.status.note_output(cx.site.now, timed, computed.extent.bytes);
        self.hold_output(cx, hello, (chunk, computed.extent), computed.digest);
    }

    fn failed(
        &mut self,
        cx: &mut Context,
        hello: &Hello,
        chunk: Chunk,
        attempt: Attempt,
        why: &str,
    ) {
        let (now, node) = (cx.site.now, hello.node);
        let last = format!("{} at {}: {why}", hello.address.ip(), cx.site.me.site);
        let number = self.work.survey.number_of(chunk);
        let text = format!("chunk {number} failed on {last}");
        self.failure_tally.count(now, &text);
        if !is_exclusion(why) {
            self.failure_tally.add_to_first_round(chunk, node, now - attempt.since);
        }
        self.status.note_failure(now, text);
        let was_trusted = self.health.trusts(node);
        if self.health.fail(now, node, chunk, &last) {
            let address = hello.address;
            let text =
                format!("node {address} is set aside: {MAX_FAILURES} chunks in a row failed there");
            self.status.note_failure(now, text);
        }
        self.attempts.fail(now, chunk, attempt, was_trusted, last);
    }
}
