//! Gathers the evidence about chunks that sites have given up, and carries out `blame`'s verdicts.
//!
//! A site at which the kernel fails on every node is set aside: it is sent only chunks that are on
//! trial.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridspan_catalog::{
    View,
    tuning::{HUNG, LONG_WAIT},
};
use gridspan_model::{Chunk, ChunkSet, Site, Time, planted::Bug};
use gridspan_protocol::message::FailureCause;

use super::{
    blame::{ChunkVerdict, Reach, Record, Testimony, Trial, judge_chunk},
    job::ScheduledJob,
    share::Share,
    sites::Sites,
    thrashing::TrialSites,
};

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
    /// The sites whose nodes could run it, but that ranks have.
    lent: BTreeSet<Site>,
    trial_sites: TrialSites,
    /// When the chunks that wait for other nodes are condemned. It stands for as long as any chunk
    /// is on trial: a site whose nodes come and go tries a chunk again and again, and must not
    /// prolong the wait by that.
    deadline: Option<Time>,
}

impl Share {
    fn record(&self) -> Record {
        match self.report.site_fault {
            Some(_) => Record::Faulty,
            None if self.computed.is_empty() => Record::Unproven,
            None => Record::Proven,
        }
    }

    /// The order of magnitude of the time that it would take to try a chunk. It grows while the
    /// site's kernels hang.
    fn slowness(&self) -> u32 {
        let report = &self.report;
        let pace = report.pace.map(|pace| pace.mean).unwrap_or_default();
        pace.max(report.running_for).max(report.stalled).as_secs().max(1).ilog10()
    }

    /// For how long, at least, it has been running the chunk.
    fn age_of(&self, chunk: Chunk) -> Duration {
        let report = &self.report;
        let straggler = report.stragglers.iter().find(|it| it.chunk == chunk);
        let age = straggler.filter(|_| !Bug::HangHiddenByIdleSlots.is_planted()).map(|it| it.age);
        let most_slots = Some(report.running_for).filter(|_| report.started.contains(chunk));
        age.or(most_slots).unwrap_or_default()
    }

    pub(super) fn can_try(&self) -> bool {
        let report = &self.report;
        let lacks_files = report.waiting_for.is_some() && !report.has_files;
        self.present && (report.slots > 0 || report.site_fault.is_some()) && !lacks_files
    }
}

impl ScheduledJob {
    /// Finds the sites that must have their say about a chunk, although this scheduler has not seen them
    /// able to run the job. If the job `is_inherited`, an earlier one may have.
    pub(super) fn note_absent_witnesses(&mut self, view: View, sites: &Sites, is_inherited: bool) {
        let may_run = || {
            let able = sites.able(view, &self.work.needs);
            able.filter(|&site| self.work.may_reach(view.network, site))
        };
        if is_inherited && !self.is_admitted() {
            self.failures.able = may_run().collect();
        }
        let is_lent = |site: Site| {
            // Ranks may be waiting for their own job.
            self.running_parent(view).is_none()
                && sites.has_ranks(site)
                && self.shares.get(&site).is_some_and(|share| share.present && !share.can_try())
        };
        self.failures.lent = match self.shares.keys().any(|&site| is_lent(site)) {
            true => may_run().filter(|&site| is_lent(site)).collect(),
            false => BTreeSet::new(),
        };
        // Their nodes are counted again a moment after the ranks have ended.
        if self.failures.deadline.is_some() {
            self.failures.able.extend(&self.failures.lent);
        }
    }

    /// The sites that can run the job, or have been able to and may come back. One may be named twice.
    pub(super) fn witnesses(&self) -> impl Iterator<Item = Site> {
        let able_now = self.present().filter(|(_, share)| share.can_try()).map(|(site, _)| site);
        able_now.chain(self.failures.able.union(&self.failures.lent).copied())
    }

    /// Takes the shares of the sites that are at fault, and says so once others have done better.
    pub(super) fn set_sites_aside(&mut self, view: View) {
        let any_proven = self.shares.values().any(|share| share.record() == Record::Proven);
        let mut notes = Vec::new();
        let ranks = self.running_parent(view).map_or(&[][..], |(_, ranks)| &ranks.parts);
        for (&site, share) in &mut self.shares {
            // A drain waits for the site's ranks, and they may be waiting for this job.
            let is_drained =
                view.draining.contains(&site) && ranks.iter().all(|part| part.gateway.site != site);
            if is_drained || !self.work.may_reach(view.network, site) {
                share.drain();
                self.ledger.drain(site);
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
            self.ledger.drain(site);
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
        chunks.retain(|&it| !self.ledger.is_kept(it) && !self.failures.condemned.contains(it));
        self.failures.deadline.take_if(|_| chunks.is_empty());
        chunks.extend(self.trial_for_sites_set_aside(&chunks));
        self.failures.trial_sites.retain(&chunks);
        let expects_other_nodes = !(self.failures.has_one_node || self.failures.has_waited_in_vain);
        let mut condemned = Vec::new();
        for (place, chunk) in chunks.into_iter().enumerate() {
            let sites = self.testimonies(chunk);
            match judge_chunk(&sites, expects_other_nodes) {
                ChunkVerdict::TryAtOne(untried) => {
                    let chosen = self.sites_for_trial(now, chunk, &sites, untried, place == 0);
                    self.pass_on(chunk, &chosen);
                    // With no timing, a late attempt has no deadline, nor have those whose slots it
                    // awaits. They may succeed, but the job must not depend on them alone.
                    let is_late = |site: &Site| {
                        sites[site].trial == Trial::Late
                            || sites[site].may_try()
                                && self.shares[site].report.running_for > LONG_WAIT
                    };
                    if place == 0 && sites.keys().any(is_late) && self.longest_time(chunk).is_none()
                    {
                        self.leave_where_it_failed(chunk);
                    }
                }
                ChunkVerdict::Undecided(deciding) => self.pass_on(chunk, &deciding),
                ChunkVerdict::Wait if self.may_wait(now, &sites) => {
                    self.leave_where_it_failed(chunk)
                }
                verdict => {
                    self.failures.has_waited_in_vain |= verdict == ChunkVerdict::Wait;
                    condemned.extend(self.condemn(chunk));
                }
            }
        }
        condemned
    }

    fn testimonies(&self, chunk: Chunk) -> BTreeMap<Site, Testimony> {
        let unheard =
            Testimony { trial: Trial::Untried, record: Record::Unproven, reach: Reach::Away };
        let mut sites = BTreeMap::from_iter(self.failures.able.iter().map(|&site| (site, unheard)));
        sites.extend(self.shares.keys().map(|&site| (site, self.testimony(site, chunk))));
        for site in self.awaited_lenders(&sites) {
            sites.entry(site).and_modify(|testimony| testimony.reach = Reach::Away);
        }
        sites
    }

    /// Ranks are awaited for as long as they run, as another job's chunks would be, unless the chunk has
    /// failed where others succeed.
    fn awaited_lenders(&self, sites: &BTreeMap<Site, Testimony>) -> Vec<Site> {
        let is_telling = sites.values().any(|it| it.has_failed() && it.record == Record::Proven);
        let lent = self.failures.lent.iter().copied();
        lent.filter(|site| !is_telling && !sites[site].has_failed()).collect()
    }

    fn testimony(&self, site: Site, chunk: Chunk) -> Testimony {
        let share = &self.shares[&site];
        let age = share.age_of(chunk);
        let trial = match share.report.given_up.get(&chunk) {
            Some(given_up) if given_up.is_conclusive => Trial::Failed(given_up.nodes),
            Some(given_up) => Trial::Undecided(given_up.nodes),
            None if age <= LONG_WAIT => Trial::Untried,
            None if self.longest_time(chunk).is_some_and(|limit| age > limit) => Trial::Hung,
            None => Trial::Late,
        };
        let reach = match (share.can_try(), self.failures.able.contains(&site)) {
            (true, _) => Reach::Able,
            (false, true) => Reach::Away,
            (false, false) => Reach::Never,
        };
        // That the site computes other chunks then says nothing against this one.
        let is_sites_own =
            share.report.given_up.get(&chunk).is_some_and(|it| it.cause != FailureCause::Kernel);
        let record = match share.record() {
            Record::Proven if is_sites_own => Record::Unproven,
            record => record,
        };
        Testimony { trial, record, reach }
    }

    /// No cost or speed could explain a longer attempt at the chunk.
    fn longest_time(&self, chunk: Chunk) -> Option<Duration> {
        let proven = self.shares.values().filter(|share| share.record() == Record::Proven);
        let fastest = proven.filter_map(|share| share.report.pace).min_by_key(|pace| pace.mean)?;
        Some(fastest.scaled(HUNG * self.learner.estimate().costs.of(chunk)).mean)
    }

    /// Which of the `untried` sites get the chunk. With none, it is assigned like any other.
    fn sites_for_trial(
        &mut self,
        now: Time,
        chunk: Chunk,
        sites: &BTreeMap<Site, Testimony>,
        untried: Vec<Site>,
        is_first: bool,
    ) -> Vec<Site> {
        // A kernel that has worked nowhere may fail everywhere, so all the sites try one chunk at once.
        if is_first && sites.values().all(|it| it.record != Record::Proven) {
            return untried;
        }
        let fitness = |site: Site| {
            let is_running = self.shares[&site].report.started.contains(chunk);
            (is_running, sites[&site].record != Record::Faulty)
        };
        let best = untried.iter().copied().max_by_key(|&site| {
            let (share, is_proven) = (&self.shares[&site], sites[&site].record == Record::Proven);
            (fitness(site), Reverse(share.slowness()), is_proven, share.report.slots)
        });
        let best = best.expect("some site can try it");
        let will_do = |site| untried.contains(&site) && fitness(site) == fitness(best);
        let best = self.failures.trial_sites.choose(now, chunk, best, will_do);
        let mut failed = sites.values().filter(|it| it.has_failed());
        if self.shares[&best].report.slots > 0 && failed.all(|it| it.record == Record::Faulty) {
            return Vec::new();
        }
        // It may hang there, and the sites that are undecided can settle the matter meanwhile.
        let helps = |it: &Testimony| {
            sites[&best].trial == Trial::Late && matches!(it.trial, Trial::Undecided(_))
        };
        sites.iter().filter(|(_, it)| helps(it)).map(|(&site, _)| site).chain([best]).collect()
    }

    /// Whether a chunk may go on waiting for other nodes. If it has failed only where no chunk
    /// succeeds, a site that has lately computed another is awaited beyond the deadline. So is an
    /// attempt at a site that has finished other chunks.
    fn may_wait(&mut self, now: Time, sites: &BTreeMap<Site, Testimony>) -> bool {
        let proven = || sites.iter().filter(|(_, it)| it.record == Record::Proven);
        let is_working = |(site, it): (&Site, &Testimony)| {
            let share = &self.shares[site];
            let is_recent = share.report.since_computed.is_some_and(|it| it < LONG_WAIT);
            share.present && is_recent && it.trial != Trial::Hung
        };
        let awaits_working_site = !proven().any(|(_, it)| it.has_failed())
            && proven().any(is_working)
            && !Bug::WorkingSiteNotAwaited.is_planted();
        // Only --chunk-timeout can tell a costly chunk from one that hangs.
        let may_yet_finish =
            proven().any(|(_, it)| (it.trial, it.reach) == (Trial::Hung, Reach::Able));
        if !self.awaited_lenders(sites).is_empty() {
            self.failures.deadline = None;
        }
        now < *self.failures.deadline.get_or_insert(now + LONG_WAIT)
            || awaits_working_site
            || may_yet_finish
    }

    /// With no other site left, those that are set aside get one chunk: they may have been fixed.
    fn trial_for_sites_set_aside(&self, given_up: &BTreeSet<Chunk>) -> Option<Chunk> {
        let mut faulty = self.present().filter(|(_, it)| it.record() == Record::Faulty).peekable();
        let is_due = faulty.peek().is_some()
            && faulty.all(|(_, share)| {
                share.report.started.clone().without(&self.ledger.kept()).is_empty()
            })
            && self.present().all(|(_, share)| share.report.slots == 0);
        is_due
            .then(|| self.ledger.unstarted().ranges().flatten().find(|it| !given_up.contains(it)))?
    }

    /// Whether every chunk that is yet to be started has failed, and waits for a site to come back.
    pub(super) fn awaits_trials_only(&self) -> bool {
        let has_failed =
            |chunk| self.shares.values().any(|it| it.report.given_up.contains_key(&chunk));
        self.failures.deadline.is_some()
            && self.ledger.unstarted().ranges().flatten().all(has_failed)
    }

    /// Tells of a site that is to try a failed chunk once its ranks have ended, if the kernel works at no
    /// other.
    pub(super) fn awaited_ranks(&self) -> Option<String> {
        let site = self.failures.lent.first().filter(|_| self.failures.deadline.is_some())?;
        if self.shares.values().any(|share| share.can_try() && share.record() == Record::Proven) {
            return None;
        }
        let mut given_up = self.shares.values().flat_map(|share| share.report.given_up.values());
        let last = given_up.find_map(|chunk| chunk.last.as_ref())?;
        Some(format!(
            "ranks have the nodes of {site}, and at the other sites the kernel has failed, last on {last}"
        ))
    }

    /// Tells of a chunk that has failed, and whose attempt at another site is taking long.
    pub(super) fn awaited_trial(&self) -> Option<String> {
        let mut failures = self.shares.iter().flat_map(|(site, share)| {
            share
                .report
                .given_up
                .iter()
                .filter_map(move |(chunk, it)| Some((site, *chunk, it.last.as_ref()?)))
        });
        failures.find_map(|(failed_at, chunk, last)| {
            let is_late = |share: &Share| {
                share.age_of(chunk) > LONG_WAIT && !share.report.given_up.contains_key(&chunk)
            };
            let (site, _) = self.present().find(|(_, share)| is_late(share))?;
            let number = self.work.survey.number_of(chunk);
            (!self.ledger.is_kept(chunk) && !self.failures.condemned.contains(chunk)).then(|| {
                format!(
                    "chunk {number} is still running at {site}, where it may hang: see \
                     --chunk-timeout. It has failed at {failed_at}, last on {last}"
                )
            })
        })
    }

    /// Waits until some site has reported the reason.
    fn condemn(&mut self, chunk: Chunk) -> Option<(Chunk, String)> {
        let reports = self
            .shares
            .iter()
            .filter_map(|(site, it)| Some((site, it.report.given_up.get(&chunk)?)));
        let last = reports.clone().filter_map(|(_, it)| it.last.clone()).next_back()?;
        let fits_nowhere = reports.clone().all(|(_, it)| it.cause == FailureCause::TooLarge);
        let nodes: u64 = reports.clone().map(|(_, it)| it.nodes).sum();
        let sites = Vec::from_iter(reports.map(|(site, _)| site.to_string())).join(", ");
        let plural = if nodes == 1 { "" } else { "s" };
        self.failures.condemned.insert(chunk..chunk + 1);
        let number = self.work.survey.number_of(chunk);
        let why = match fits_nowhere {
            true => format!("chunk {number} fits no gateway at {sites}: {last}"),
            false => {
                format!("chunk {number} failed on {nodes} node{plural} at {sites}, last on {last}")
            }
        };
        Some((chunk, why))
    }

    /// Those sites try it again now and then, since their nodes may have been mended.
    fn leave_where_it_failed(&mut self, chunk: Chunk) {
        for (&site, share) in &self.shares {
            if share.can_try() && share.report.given_up.contains_key(&chunk) {
                self.ledger.add(chunk, site);
            }
        }
    }

    /// A site that has started the chunk keeps it, and so does any that is to help that one.
    fn pass_on(&mut self, chunk: Chunk, sites: &[Site]) {
        let is_running = |site| self.shares[site].report.started.contains(chunk);
        let is_exclusive = !sites.is_empty()
            && (!sites.iter().any(is_running) || Bug::BackupTakenAway.is_planted());
        for (site, share) in self.shares.iter().filter(|(site, _)| !sites.contains(site)) {
            if is_exclusive || share.report.given_up.contains_key(&chunk) {
                self.ledger.withdraw(&(chunk..chunk + 1).into(), *site);
            }
        }
        sites.iter().for_each(|&site| self.ledger.add(chunk, site));
    }
}

#[cfg(test)]
mod tests {
    use gridspan_catalog::examples::spec;
    use gridspan_model::JobId;
    use gridspan_protocol::message::{GivenUp, JobReport};

    use super::*;

    #[test]
    fn sites_that_lack_a_chunks_file_do_not_condemn_it_before_a_third_has_tried() {
        let condemned = |cause| {
            let spec = spec("job", |_| {});
            let work = spec.work.divisible().unwrap();
            let now = Time::default();
            let mut job = ScheduledJob::new(now, JobId(1), &spec, work, None, false);
            for (site, has_failed) in [("a", false), ("b", true), ("c", true)] {
                let last = Some("it has failed".into());
                let failure = (0, GivenUp { nodes: 2, is_conclusive: true, cause, last });
                let given_up = has_failed.then_some(failure).into_iter().collect();
                let report = JobReport { slots: 2, given_up, ..JobReport::default() };
                let share =
                    Share { report, present: true, computed: (1..2).into(), ..Share::default() };
                job.shares.insert(site.parse().unwrap(), share);
            }
            job.judge_failures(now).len()
        };
        assert_eq!([FailureCause::Kernel, FailureCause::OtherFiles].map(condemned), [1, 0]);
    }
}
