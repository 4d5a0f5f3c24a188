//! Chunks that have run for far longer than any cost could explain.
//!
//! Such a chunk is named in the job's status. It is condemned only if its kernel has also done nothing
//! for that long: one that uses the processor may be sound, and merely costly.

use std::{collections::BTreeMap, time::Duration};

use gridspan_catalog::tuning::{HUNG, LEAST_OVERDUE};
use gridspan_model::{Chunk, Site, cost::scaled};
use gridspan_protocol::message::{FailureCause, GivenUp, Straggler};

use super::job::ScheduledJob;

/// A sound kernel may wait for minutes, as for a licence or a tape. One that has failed somewhere gets
/// less patience.
const LONGEST_SOUND_WAIT: Duration = Duration::from_secs(15 * 60);

/// One chunk's attempts, by site.
type Attempts<'a> = BTreeMap<Site, &'a Straggler>;

fn names<'a>(sites: impl Iterator<Item = &'a Site>) -> String {
    Vec::from_iter(sites.map(Site::to_string)).join(", ")
}

impl ScheduledJob {
    /// Returns the chunks that are condemned now, and why.
    pub(super) fn judge_overdue(&mut self) -> Vec<(Chunk, String)> {
        let old = self.old_attempts().into_iter();
        let hung =
            old.filter_map(|(chunk, attempts)| Some((chunk, self.why_hung(chunk, &attempts)?)));
        let hung = Vec::from_iter(hung);
        self.failures.condemned.extend(hung.iter().map(|&(chunk, _)| chunk..chunk + 1));
        hung
    }

    /// Tells of a chunk that is overdue at several sites, or that does nothing.
    pub(super) fn overdue_chunk(&self) -> Option<String> {
        self.old_attempts().into_iter().find_map(|(chunk, attempts)| {
            let limit = self.due_within(chunk)?;
            let is_overdue = attempts.values().filter(|attempt| attempt.age > limit).count() > 1;
            let is_idle = attempts.values().all(|attempt| attempt.idle_for > limit);
            let state = if is_idle { "does nothing" } else { "is far overdue" };
            let number = self.work.survey.number_of(chunk);
            let sites = names(attempts.keys());
            (is_overdue || is_idle).then(|| {
                format!(
                    "chunk {number} {state} at {sites}: the kernel may hang; see --chunk-timeout"
                )
            })
        })
    }

    /// Judged only by finished chunks and by the user's own costs. The sites' paces and the learnt costs
    /// rise with the age of the very chunk that hangs.
    fn due_within(&self, chunk: Chunk) -> Option<Duration> {
        let at_best_site = self.shares.values().filter_map(|share| share.slowest).min()?;
        let cost = self.work.costs.as_ref().map_or(1.0, |costs| costs.of(chunk).max(1.0));
        Some(scaled(at_best_site, HUNG * cost))
    }

    fn old_attempts(&self) -> BTreeMap<Chunk, Attempts<'_>> {
        let mut all = BTreeMap::<Chunk, Attempts>::new();
        for (site, share) in self.present() {
            for attempt in
                share.report.stragglers.iter().filter(|attempt| attempt.age > LEAST_OVERDUE)
            {
                all.entry(attempt.chunk).or_default().insert(site, attempt);
            }
        }
        all.retain(|&chunk, _| {
            !self.ledger.is_kept(chunk) && !self.failures.condemned.contains(chunk)
        });
        all
    }

    /// It takes two sites, at each of which the chunk has long been idle or has failed, and none may be
    /// at work on it. While no chunk has been timed, it must have failed at two. The user's own timeout
    /// replaces this rule.
    fn why_hung(&self, chunk: Chunk, attempts: &Attempts) -> Option<String> {
        if self.work.kernel.timeout.is_some() {
            return None;
        }
        let has_failed =
            self.present().any(|(_, share)| share.report.given_up.contains_key(&chunk));
        let least = if has_failed { LEAST_OVERDUE } else { LONGEST_SOUND_WAIT };
        let longest = self.due_within(chunk);
        let limit = longest.unwrap_or_default().max(least);
        let is_idle =
            |site: &Site| attempts.get(site).is_some_and(|attempt| attempt.idle_for > limit);
        let idle = Vec::from_iter(attempts.keys().copied().filter(is_idle));
        let is_its_own =
            |given_up: &&GivenUp| given_up.is_conclusive && given_up.cause == FailureCause::Kernel;
        let failed =
            self.present().filter(|(site, _)| !is_idle(site)).filter_map(|(site, share)| {
                Some((site, share.report.given_up.get(&chunk).filter(is_its_own)?))
            });
        let failed: BTreeMap<Site, &GivenUp> = failed.collect();
        let is_at_work = |site: &Site| {
            let is_busy = |attempt: &&Straggler| attempt.idle_for == Duration::ZERO;
            let has_started = self.shares[site].report.started.contains(chunk);
            has_started && !failed.contains_key(site) && attempts.get(site).is_none_or(is_busy)
        };
        let is_proven = |site: &&Site| !self.shares[site].computed.is_empty();
        let witnesses = match longest {
            Some(_) => idle.iter().chain(failed.keys()).filter(is_proven).count(),
            None => failed.len(),
        };
        if idle.is_empty() || witnesses < 2 || self.present().any(|(site, _)| is_at_work(&site)) {
            return None;
        }
        let number = self.work.survey.number_of(chunk);
        let failure = failed.iter().find_map(|(site, given_up)| {
            Some(format!(". It has failed at {site}, last on {}", given_up.last.as_ref()?))
        });
        Some(format!(
            "chunk {number} hangs: its kernel has done nothing for over {} s at {}{}",
            limit.as_secs(),
            names(idle.iter()),
            failure.unwrap_or_default()
        ))
    }
}
