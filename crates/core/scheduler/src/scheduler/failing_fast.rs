//! Stops a job whose kernel has a bug, before retries have used the consortium for many chunks' time.

use std::collections::BTreeMap;

use gridspan_catalog::tuning::{CHEAP_FAILURE, MAX_FAILURES};
use gridspan_model::{ChunkSet, Site};
use gridspan_protocol::message::{FailedAttempts, FailedRound};

use super::job::ScheduledJob;

/// The failed attempts at one job's chunks, at all sites.
#[derive(Default)]
pub struct FailureCount {
    pub total: u64,
    /// Which chunk failed first, where and why.
    pub first: Option<String>,
    /// Each site's own count in its last report.
    reported: BTreeMap<Site, u64>,
}

impl ScheduledJob {
    pub(super) fn count_failures(&mut self, site: Site, failed: &FailedAttempts) {
        let counted = &mut self.failure_count;
        let before = counted.reported.insert(site, failed.count).unwrap_or(0);
        // A site's new leader counts from nothing.
        counted.total += failed.count.checked_sub(before).unwrap_or(failed.count);
        counted.first = counted.first.take().or_else(|| failed.first.clone());
        if let Some(most) = self.work.max_failures.filter(|most| counted.total >= most.get()) {
            let first = counted.first.as_deref().unwrap_or("see `gridspan logs`");
            self.failure
                .get_or_insert_with(|| format!("--max-failures {most} is reached: {first}"));
        }
    }

    /// Fails the job if no chunk has succeeded, and the first attempts have failed at every site that
    /// has been able to run it. A site that has had nothing to try is given one of the failed chunks.
    pub(super) fn judge_first_round(&mut self) {
        let rounds = self.present().filter_map(|(site, share)| {
            Some((site, share.report.failed_attempts.first_round.as_ref()?))
        });
        let rounds: BTreeMap<Site, &FailedRound> = rounds.collect();
        let chunks =
            rounds.values().fold(ChunkSet::default(), |all, round| all.with(&round.chunks));
        let Some(sample) = chunks.ranges().next().map(|range| range.start) else { return };
        let least_chunks = (MAX_FAILURES as u64).min(self.tree.chunks());
        if chunks.count() < least_chunks
            || chunks.count() <= self.work.skip_failed
            || rounds.values().all(|round| round.longest < CHEAP_FAILURE)
            || self.shares.values().any(|share| !share.computed.is_empty())
        {
            return;
        }
        let nodes: u64 = rounds.values().map(|round| round.nodes).sum();
        let sites = Vec::from_iter(rounds.keys().map(Site::to_string)).join(", ");
        let untried = self.witnesses().filter(|site| !rounds.contains_key(site));
        let untried = Vec::from_iter(untried);
        // A few failures may all be their nodes' own.
        let is_enough = nodes >= MAX_FAILURES as u64
            || chunks.count() >= MAX_FAILURES as u64 && (nodes > 1 || self.failures.has_one_node);
        if let Some(first) =
            self.failure_count.first.as_ref().filter(|_| untried.is_empty() && is_enough)
        {
            let plural = if nodes == 1 { "" } else { "s" };
            self.failure.get_or_insert(format!(
                "the kernel has failed on {nodes} node{plural} at {sites}, and has worked on none: {first}"
            ));
        }
        for site in untried {
            let is_free = self.shares.get(&site).is_some_and(|share| share.can_try());
            if is_free && self.ledger.share(site).is_empty() {
                self.ledger.speculate(sample, site);
            }
        }
    }
}
