//! Whether a failure is a site's fault or a chunk's. Each site's leader has ruled out its single
//! nodes.
//!
//! A site at which the kernel fails on every node is set aside: it is sent only chunks that are on
//! trial. A chunk is condemned only by failures at two sites that have finished other chunks of the
//! job, or at every site that can run it.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridspan_model::{Chunk, ChunkSet, Site, Time, planted::Bug};

use super::{cross_check::Standing, job::ScheduledJob, share::Share};
use crate::View;
use crate::tuning::{HUNG, LONG_WAIT, MAX_FAILURES, OUTLIER};
use gridspan_protocol::message::GivenUp;

/// What the scheduler remembers of one job's failures.
#[derive(Default)]
pub struct Failures {
    /// With the reason for each.
    pub set_aside: BTreeMap<Site, String>,
    pub condemned: ChunkSet,
    /// The job may use only one node or node set, and no other is expected back.
    pub has_one_node: bool,
    /// A trial of this job, or of one that it resumes, has waited for other nodes and none came.
    /// Later trials wait only for sites that have had the job's files.
    pub has_waited_in_vain: bool,
    /// The sites that have been able to run the job.
    able: BTreeSet<Site>,
    /// Since when a chunk's trial has been waiting for a site to come back.
    waiting_since: Option<Time>,
    /// When each chunk first did. Trials in between do not prolong its wait: a site whose nodes
    /// come and go tries it again and again.
    first_waits: BTreeMap<Chunk, Time>,
}

/// What is to be done about a chunk that some site has given up.
enum Verdict {
    TryAt(Vec<Site>),
    /// These sites have failed it, and have yet to say whether their nodes were to blame.
    Undecided(Vec<Site>),
    /// It has failed wherever it can be tried just now, but a site may come back.
    Wait,
    Condemn,
}

impl Share {
    /// Whether it computes the job's chunks, so that a failure there says something of the chunk.
    fn is_proven(&self) -> bool {
        !self.computed.is_empty() && self.report.site_fault.is_none()
    }

    /// The order of magnitude of the time that it would take to try a chunk. It grows while the
    /// site's kernels hang.
    fn slowness(&self) -> u32 {
        let report = &self.report;
        let pace = report.pace.map(|pace| pace.mean).unwrap_or_default();
        pace.max(report.running_for).max(report.stalled).as_secs().max(1).ilog10()
    }

    /// For how long, at least, it has been running the chunk. The age of most of its slots' chunks
    /// says nothing while most are idle.
    fn age_of(&self, chunk: Chunk) -> Duration {
        let report = &self.report;
        let late = report.stragglers.iter().find(|it| it.0 == chunk).map(|it| it.1);
        // A site that has timed chunks gives a multiple of the overrun, and any other the age.
        let late = late.map(|time| if report.pace.is_some() { time / OUTLIER } else { time });
        let late = late.filter(|_| !Bug::HangHiddenByIdleSlots.is_planted());
        let age = report.running_for.max(late.unwrap_or_default());
        if report.started.contains(chunk) { age } else { Duration::ZERO }
    }

    pub(super) fn can_try(&self) -> bool {
        let report = &self.report;
        let lacks_files = report.waiting_for.is_some() && !report.has_files;
        self.present && (report.slots > 0 || report.site_fault.is_some()) && !lacks_files
    }
}

impl ScheduledJob {
    /// Takes the shares of the sites that are at fault, and says so once others have done better.
    pub(super) fn set_sites_aside(&mut self, view: View) {
        let any_proven = self.shares.values().any(Share::is_proven);
        let mut notes = Vec::new();
        for (&site, share) in &mut self.shares {
            let is_odd = matches!(share.standing, Standing::Odd(_));
            if is_odd || view.draining.contains(&site) || !self.work.may_reach(view.network, site) {
                share.drain();
                self.failures.able.remove(&site);
                share.report.site_fault = None;
            } else if share.has_reported
                && share.can_try()
                && (share.report.has_files || !self.failures.has_waited_in_vain)
            {
                self.failures.able.insert(site);
            }
            let Some(why) = share.report.site_fault.clone() else {
                self.failures.set_aside.remove(&site);
                continue;
            };
            share.drain();
            if any_proven && !self.failures.set_aside.contains_key(&site) {
                let why = format!("the kernel works elsewhere and fails there, last on {why}");
                notes.push((site, format!("{site} is set aside for this job: {why}")));
                self.failures.set_aside.insert(site, why);
            }
        }
        notes.into_iter().for_each(|(site, text)| self.note_fault(view, Some(site), text));
    }

    /// Sends on the chunks that sites have given up. Returns those that are condemned, and why.
    pub(super) fn judge_failures(&mut self, now: Time) -> Vec<(Chunk, String)> {
        let given_up = self.shares.values().flat_map(|share| share.report.given_up.keys());
        let mut chunks: BTreeSet<Chunk> = given_up.copied().collect();
        chunks.retain(|&chunk| {
            !self.kept.contains(chunk) && !self.failures.condemned.contains(chunk)
        });
        chunks.extend(self.trial_for_sites_set_aside(&chunks));
        let waiting_since = self.failures.waiting_since.take();
        let since = waiting_since.unwrap_or(now);
        let Failures { first_waits, condemned, .. } = &mut self.failures;
        first_waits.retain(|&chunk, _| !self.kept.contains(chunk) && !condemned.contains(chunk));
        let mut condemned = Vec::new();
        for (place, chunk) in chunks.into_iter().enumerate() {
            let first_wait =
                self.failures.first_waits.get(&chunk).map_or(since, |&it| it.min(since));
            match self.verdict(chunk, place == 0) {
                Verdict::TryAt(sites) => self.pass_on(chunk, &sites),
                // A site is so for a moment after each failure, which must not prolong a wait.
                Verdict::Undecided(sites) => {
                    self.failures.waiting_since = self.failures.waiting_since.or(waiting_since);
                    self.pass_on(chunk, &sites);
                }
                Verdict::Wait
                    if now - first_wait < LONG_WAIT || self.awaits_working_site(chunk) =>
                {
                    self.failures.first_waits.insert(chunk, first_wait);
                    self.failures.waiting_since = Some(since);
                    self.leave_where_it_failed(chunk);
                }
                Verdict::Wait => {
                    self.failures.has_waited_in_vain = true;
                    condemned.extend(self.condemn(chunk));
                }
                Verdict::Condemn => condemned.extend(self.condemn(chunk)),
            }
        }
        condemned
    }

    /// With no other site left, those that are set aside get one chunk: they may have been fixed.
    fn trial_for_sites_set_aside(&self, given_up: &BTreeSet<Chunk>) -> Option<Chunk> {
        let mut faulty =
            self.present().filter(|(_, share)| share.report.site_fault.is_some()).peekable();
        let is_due = faulty.peek().is_some()
            && faulty.all(|(_, share)| share.report.started.clone().without(&self.kept).is_empty())
            && self.present().all(|(_, share)| share.report.slots == 0);
        is_due.then(|| self.unstarted().ranges().flatten().find(|it| !given_up.contains(it)))?
    }

    /// Whether every chunk that is yet to be started has failed, and waits for a site to come back.
    pub(super) fn awaits_trials_only(&self) -> bool {
        let has_failed = |chunk| self.failure_reports(chunk).next().is_some();
        self.failures.waiting_since.is_some() && self.unstarted().ranges().flatten().all(has_failed)
    }

    fn failure_reports(
        &self,
        chunk: Chunk,
    ) -> impl Iterator<Item = (Site, &Share, &GivenUp)> + Clone {
        let shares = self.shares.iter();
        shares.filter_map(move |(&site, it)| Some((site, it, it.report.given_up.get(&chunk)?)))
    }

    fn verdict(&self, chunk: Chunk, is_first: bool) -> Verdict {
        let failure_reports = self.failure_reports(chunk);
        let conclusive = failure_reports.clone().filter(|(.., given_up)| given_up.is_conclusive);
        let proven = conclusive.clone().filter(|(_, share, _)| share.is_proven()).count();
        let nodes = conclusive.clone().fold(0u64, |sum, (.., it)| sum.saturating_add(it.nodes));
        if proven >= 2 && nodes >= MAX_FAILURES as u64 || Bug::OneSiteCondemns.is_planted() {
            return Verdict::Condemn;
        }
        let has_tried = |share: &Share| share.report.given_up.contains_key(&chunk);
        let untried: Vec<_> = self
            .present()
            .filter(|(_, it)| it.can_try() && !has_tried(it) && !self.hangs_at(it, chunk))
            .collect();

        // A kernel that has worked nowhere may fail everywhere, so all the sites try one chunk at
        // once.
        let is_doubted = !self.shares.values().any(Share::is_proven);
        let best = untried.iter().max_by_key(|(_, share)| {
            let report = &share.report;
            let is_sound = report.site_fault.is_none();
            (
                report.started.contains(chunk),
                is_sound,
                Reverse(share.slowness()),
                share.is_proven(),
                report.slots,
            )
        });
        let undecided = failure_reports.filter(|(_, share, it)| share.present && !it.is_conclusive);
        let undecided: Vec<Site> = undecided.map(|(site, ..)| site).collect();
        let none_can_decide =
            !undecided.is_empty() && !undecided.iter().any(|site| self.shares[site].can_try());
        let is_missed = |site| self.shares.get(site).is_none_or(|share| !has_tried(share));
        let expects_other_nodes = !(self.failures.has_one_node || self.failures.has_waited_in_vain);
        match best {
            Some(_) if is_doubted && is_first => {
                Verdict::TryAt(untried.iter().map(|it| it.0).collect())
            }
            // If only sites that are set aside have failed it, it is assigned like any other chunk.
            Some((_, share))
                if share.report.slots > 0
                    && self
                        .failure_reports(chunk)
                        .all(|(_, it, _)| it.report.site_fault.is_some()) =>
            {
                Verdict::TryAt(Vec::new())
            }
            // It may hang there, and the sites that are undecided can settle the matter meanwhile.
            Some(&(site, share)) if share.age_of(chunk) > LONG_WAIT => {
                Verdict::TryAt([vec![site], undecided].concat())
            }
            Some(&(site, _)) => Verdict::TryAt(vec![site]),
            // A site that has lost the nodes with which to decide is awaited like one that is away.
            None if nodes > 0 && none_can_decide => Verdict::Wait,
            None if !undecided.is_empty() || nodes == 0 => Verdict::Undecided(undecided),
            None if proven >= 2 => Verdict::Condemn,
            None if nodes == 1 && expects_other_nodes => Verdict::Wait,
            None if self.failures.able.iter().any(is_missed) => Verdict::Wait,
            None => Verdict::Condemn,
        }
    }

    /// Whether the chunk has failed only where no chunk succeeds, and a site that has lately
    /// computed another has yet to try it. Each such success prolongs the wait, so it still ends.
    fn awaits_working_site(&self, chunk: Chunk) -> bool {
        let is_working = |share: &Share| {
            share.is_proven() && share.report.since_computed.is_some_and(|it| it < LONG_WAIT)
        };
        let may_try = |share: &Share| {
            !share.report.given_up.contains_key(&chunk) && !self.hangs_at(share, chunk)
        };
        !self.failure_reports(chunk).any(|(_, share, _)| share.is_proven())
            && self.present().any(|(_, share)| is_working(share) && may_try(share))
            && !Bug::WorkingSiteNotAwaited.is_planted()
    }

    /// Whether the site has run the chunk for longer than any cost or speed could explain. It then
    /// cannot run the chunk, and is awaited like a site that is away.
    fn hangs_at(&self, share: &Share, chunk: Chunk) -> bool {
        let paces =
            self.shares.values().filter(|it| it.is_proven()).filter_map(|it| it.report.pace);
        let cost = self.learner.estimate().costs.of(chunk);
        let limit_s = paces.map(|pace| pace.mean).min().map(|it| HUNG * cost * it.as_secs_f64());
        let age = share.age_of(chunk);
        age > LONG_WAIT && limit_s.is_some_and(|limit_s| age.as_secs_f64() > limit_s)
    }

    /// Waits until some site has reported the reason.
    fn condemn(&mut self, chunk: Chunk) -> Option<(Chunk, String)> {
        let failure_reports = self.failure_reports(chunk);
        let last = failure_reports.clone().filter_map(|(.., it)| it.last.clone()).last()?;
        let nodes =
            failure_reports.clone().fold(0u64, |sum, (.., it)| sum.saturating_add(it.nodes));
        let sites: Vec<String> = failure_reports.map(|(site, ..)| site.to_string()).collect();
        let (sites, plural) = (sites.join(", "), if nodes == 1 { "" } else { "s" });
        self.failures.condemned.insert(chunk..chunk + 1);
        let number = self.work.survey.number_of(chunk);
        Some((
            chunk,
            format!("chunk {number} failed on {nodes} node{plural} at {sites}, last on {last}"),
        ))
    }

    /// Those sites try it again now and then, since their nodes may have been mended.
    fn leave_where_it_failed(&mut self, chunk: Chunk) {
        let has_failed = |it: &&mut Share| it.can_try() && it.report.given_up.contains_key(&chunk);
        let shares = self.shares.values_mut().filter(has_failed);
        shares.for_each(|share| share.chunks.insert(chunk..chunk + 1));
    }

    /// A site that has started the chunk keeps it, and so does any that helps that one.
    fn pass_on(&mut self, chunk: Chunk, sites: &[Site]) {
        let is_running = |site| self.shares[site].report.started.contains(chunk);
        let is_exclusive = !sites.is_empty()
            && (!sites.iter().any(is_running) || Bug::BackupTakenAway.is_planted());
        for (site, share) in &mut self.shares {
            if sites.contains(site) {
                share.chunks.insert(chunk..chunk + 1);
            } else if is_exclusive || share.report.given_up.contains_key(&chunk) {
                share.chunks.remove(chunk..chunk + 1);
            }
        }
    }
}
