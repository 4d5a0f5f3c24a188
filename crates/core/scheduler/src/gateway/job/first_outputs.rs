//! While a job has outputs from only one site, that site's hosts are compared with each other. So the
//! first outputs wait for other hosts' first, as they would for other sites'.

use std::collections::BTreeSet;

use gridspan_model::{HostId, NodeId, Time};
use gridspan_protocol::message::Findings;

use super::SiteJob;
use crate::gateway::context::Context;
use crate::patience::{Heard, Silent};
use crate::tuning::{DEFAULT_WAIT, SLICE, SLOW_ROUND};

/// What a site's leader knows of the hosts that have yet to give an output.
#[derive(Default)]
pub struct FirstOutputs {
    pub has_stderr: bool,
    /// When the first output came.
    since: Option<Time>,
    /// When one of those hosts last used the processor for the job.
    computing_at: Option<Time>,
    /// No host is awaited any more.
    is_settled: bool,
}

impl FirstOutputs {
    pub fn note(&mut self, now: Time) {
        self.since.get_or_insert(now);
    }
}

impl SiteJob {
    /// The job's kernels on the node are using the processor.
    pub fn note_computing(&mut self, cx: &mut Context, node: NodeId) {
        if cx.node_table.get(node).is_some_and(|it| !self.evidence.has_heard(it.hello.host)) {
            self.first_outputs.computing_at = Some(cx.site.now);
        }
    }

    fn is_comparing_hosts(&self) -> bool {
        self.is_alone && !self.is_stopped && !self.first_outputs.is_settled
    }

    /// Whether the host's attempts must run on although another host has computed their chunks,
    /// because only they can show what the kernel should write.
    pub(super) fn is_awaited(&self, host: HostId) -> bool {
        self.is_comparing_hosts() && !self.evidence.has_heard(host)
    }

    /// Whether the host is so quick that it would take the last chunks before others have the files.
    pub(super) fn must_leave_chunks(&self, now: Time, host: HostId) -> bool {
        self.is_comparing_hosts()
            && self.hosts.is_one_ahead()
            && self.evidence.has_heard(host)
            && self.evidence.mean() < SLOW_ROUND
            && self.first_outputs.since.is_some_and(|since| now - since < DEFAULT_WAIT)
            && self.unplaced.count() + self.runs.count() <= self.counts.slots
    }

    fn awaits_hosts(&self, now: Time) -> bool {
        let FirstOutputs { since, computing_at, has_stderr, .. } = self.first_outputs;
        let Some(since) = since.filter(|_| self.is_comparing_hosts()) else { return false };
        let heard =
            Heard { count: self.evidence.hosts_heard(), longest: self.evidence.mean(), has_stderr };
        // A host that has yet to get its first chunk will be at it in a moment.
        if heard.count == 1 && self.counts.usable.hosts > 1 && self.is_about_to_begin(now) {
            return true;
        }
        let hosts = self.attempts.live_within(..).take(SLICE).map(|(_, it)| it.host);
        let silent = Silent {
            count: BTreeSet::from_iter(hosts.filter(|&host| self.is_awaited(host))).len(),
            age: now - since,
            idle_for: now - computing_at.unwrap_or(since).max(since),
        };
        let is_usual = heard.count > 1 && heard.longest > SLOW_ROUND;
        silent.count >= heard.count && !is_usual && !heard.outweigh(&silent)
    }

    fn is_about_to_begin(&self, now: Time) -> bool {
        !(self.unplaced.is_empty() && self.runs.chunks().is_empty())
            && self.first_outputs.since.is_some_and(|since| now - since < DEFAULT_WAIT)
    }

    pub(super) fn review_first_outputs(&mut self, now: Time) {
        let has_full_output = self.first_outputs.since.is_some() && !self.evidence.are_all_empty();
        self.first_outputs.is_settled |= has_full_output && !self.awaits_hosts(now);
    }

    pub(super) fn report_first_outputs(&self, now: Time, findings: &mut Findings) {
        let FirstOutputs { computing_at, has_stderr, .. } = self.first_outputs;
        findings.awaits_hosts = self.awaits_hosts(now);
        findings.is_computing = computing_at.is_some_and(|at| now - at < DEFAULT_WAIT);
        findings.has_stderr = has_stderr;
    }
}
