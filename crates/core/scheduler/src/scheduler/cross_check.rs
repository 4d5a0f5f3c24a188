//! Gives sites the evidence by which they find hosts whose kernels exit 0 without doing their work.
//!
//! Sites withhold their outputs until it is known what is usual. The slowest site with full outputs
//! is the *witness*, and one of its outputs is the *reference*. Each site judges its own hosts by
//! that. If a host's output differs from the reference, the other sites compute the chunk too, and
//! the table in `blame` says who is right.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridspan_model::{Site, Time};
use gridspan_planner::max_flow;
use gridspan_protocol::message::{
    Answer, Check, Clearance, Findings, Outputs, Reference, Ruling, Specimen, TAINTED,
};

use super::{
    blame::{Comparison, ReferenceVerdict},
    job::ScheduledJob,
    precedent::{falls_short, shows_up},
    share::Share,
};
use crate::View;
use crate::patience::{Heard, Silent};
use crate::tuning::{DEFAULT_WAIT, FAR_SOONER, LONG_WAIT, SLOW_ROUND, is_far_sooner, least_usual};

/// What the scheduler knows of one job's outputs.
#[derive(Default)]
pub struct CrossCheck {
    /// The witness, and its output.
    reference: Option<(Site, Reference)>,
    /// It is the log's, and no host has been seen to do as well since.
    is_recalled: bool,
    /// Enough sites have given outputs to say what is usual.
    is_settled: bool,
    /// The comparison that is under way. A job has one at a time.
    inquiry: Option<Inquiry>,
    /// Why the job must fail: work was found wrong only after it had been released.
    taint: Option<String>,
    /// The sites whose first outputs the others are waiting for.
    awaited: Vec<Site>,
    /// The only site with outputs, if it has long been waiting for more of its hosts to give any.
    awaits_hosts: Option<Site>,
}

/// A chunk that sites compute only for their outputs to be compared.
struct Inquiry {
    check: Check,
    began: Time,
    /// `None` while any full output is sought.
    comparison: Option<Comparison>,
    /// The sites that are to compute the chunk.
    asked: BTreeSet<Site>,
}

impl Inquiry {
    fn new(now: Time, specimen: &Specimen, comparison: Option<Comparison>) -> Self {
        let check = Check { number: now.0.as_nanos() as u64, chunk: specimen.chunk };
        Self { check, began: now, comparison, asked: BTreeSet::new() }
    }
}

impl Share {
    /// Whether it is computing its first chunks, or is about to.
    fn is_at_first_chunks(&self) -> bool {
        let has_chunks = self.report.dispatched > 0 || self.can_try() && self.has_waiting;
        self.present && self.is_unheard() && has_chunks
    }

    fn is_unheard(&self) -> bool {
        self.outputs.is_none() && self.odd.is_none()
    }

    /// Whether it could have given an output, and has gone out of reach so lately that it may be back.
    fn has_just_left(&self, now: Time) -> bool {
        !self.present
            && self.is_unheard()
            && self.report.slots > 0
            && now - self.present_at < LONG_WAIT
    }

    /// Whether its gateway is of an earlier build, which will never say what it has found.
    fn gives_no_findings(&self) -> bool {
        self.outputs.is_some() && self.report.outputs.is_some() && !self.report.findings.is_given
    }

    fn full_outputs(&self) -> Option<&Outputs> {
        self.outputs.as_ref().filter(|it| !it.specimen.fingerprint.is_empty())
    }

    /// Why the site computes nothing for the job, if that is for its outputs.
    pub(super) fn why_set_aside(&self) -> Option<&String> {
        let of_hosts = self.report.findings.set_aside.as_ref().filter(|_| self.report.slots == 0);
        self.odd.as_ref().or(of_hosts)
    }
}

impl ScheduledJob {
    pub(super) fn timed_sites(&self) -> impl Iterator<Item = (Site, &Outputs)> {
        self.shares.iter().filter_map(|(&site, share)| Some((site, share.full_outputs()?)))
    }

    /// What the site has found by the present reference.
    pub(super) fn findings<'a>(&self, share: &'a Share) -> Option<&'a Findings> {
        let (_, reference) = self.cross_check.reference.as_ref()?;
        Some(&share.report.findings).filter(|it| it.reference == Some(reference.number))
    }

    pub(super) fn cross_check(&mut self, now: Time, view: View) {
        self.shares.values_mut().filter(|it| it.can_try()).for_each(|it| it.able_at = Some(now));
        for (&site, share) in self.shares.iter_mut().filter(|(_, it)| it.outputs.is_none()) {
            share.has_waiting = !self.ledger.waiting(site).is_empty();
            share.first_chunks_at =
                share.first_chunks_at.or(share.is_at_first_chunks().then_some(now));
            share.computing_at =
                share.computing_at.max(share.report.findings.is_computing.then_some(now));
        }
        let has_builds =
            view.catalog.job(self.job()).is_some_and(|it| !it.kept.differing_builds().is_empty());
        let are_all_empty = match self.timed_sites().count() {
            0 => self.seek_full_output(now, view),
            _ => {
                self.choose_reference(now, view, has_builds);
                self.compare(now, view);
                self.set_aside_unjudged(view);
                false
            }
        };
        if are_all_empty
            && self.cross_check.reference.is_none()
            && let Some(earlier) = self.memory.better_reference(None)
        {
            self.cross_check.recall(now, earlier);
        }
        self.cross_check.awaits_hosts =
            self.site_awaiting_hosts().filter(|_| now - self.began > DEFAULT_WAIT);
        let sites: Vec<Site> = self.shares.keys().copied().collect();
        for site in sites {
            let clearance = self.clearance(now, site, are_all_empty, has_builds);
            self.shares.get_mut(&site).expect("it was just listed").clearance = clearance;
        }
        self.update_precedent();
        self.note_taint();
    }

    /// Every output so far is empty. They are right only if no site can do better, so each site
    /// that has no output computes one. A chunk may take hours, so those at work are awaited.
    /// Returns whether there are outputs, and nobody is awaited.
    fn seek_full_output(&mut self, now: Time, view: View) -> bool {
        let mut awaited = self.sites_out_of_reach(now, view);
        awaited.extend(self.ask_for_outputs(now, |_, _| true));
        let has_outputs = self.shares.values().any(|it| it.outputs.is_some());
        self.cross_check.awaited = if has_outputs { awaited } else { Vec::new() };
        has_outputs && self.cross_check.awaited.is_empty() && self.site_awaiting_hosts().is_none()
    }

    /// Has the `chosen` among the sites without an output compute a chunk that another has.
    /// Returns those that are still to do so.
    fn ask_for_outputs(
        &mut self,
        now: Time,
        is_chosen: impl Fn(&Self, Site) -> bool,
    ) -> BTreeSet<Site> {
        let outputs = self.shares.values().find_map(|it| it.outputs.as_ref());
        let Some(Outputs { specimen, .. }) = outputs else { return BTreeSet::new() };
        let earlier = self.cross_check.inquiry.take().filter(|it| it.comparison.is_none());
        let inquiry = earlier.unwrap_or_else(|| Inquiry::new(now, specimen, None));
        let is_asked = |&(&site, share): &(&Site, &Share)| {
            let answer = share.report.answer.as_ref();
            let has_answered = answer.is_some_and(|it| it.check == inquiry.check);
            let is_in_time = share.report.dispatched > 0 || now - inquiry.began < LONG_WAIT;
            let is_open = share.is_unheard() && share.can_try() && !has_answered && is_in_time;
            is_open && (inquiry.asked.contains(&site) || is_chosen(self, site))
        };
        let asked = BTreeSet::from_iter(self.shares.iter().filter(is_asked).map(|it| *it.0));
        self.cross_check.inquiry = Some(Inquiry { asked: asked.clone(), ..inquiry });
        asked
    }

    /// While only one site has given outputs: those that may be about to come back with others. A
    /// scheduler that has just taken the job up cannot know whether an absent site had chunks.
    fn sites_out_of_reach(&self, now: Time, view: View) -> Vec<Site> {
        let may_have_missed = self.is_taken_over
            && now - self.began < LONG_WAIT
            && !self.shares.values().any(|it| it.is_released);
        let is_missed = |site: &Site| match self.shares.get(site) {
            Some(share) if share.has_reported || share.present => share.has_just_left(now),
            share => {
                may_have_missed && self.work.needs.allows_site(*site)
                    || share.is_some_and(|it| it.has_just_left(now))
            }
        };
        let sites = view.members.iter().map(|it| it.site).chain(self.shares.keys().copied());
        let sites = BTreeSet::from_iter(sites.filter(|_| self.timed_sites().count() < 2));
        sites.into_iter().filter(is_missed).collect()
    }

    /// The only site with outputs, if those come from too few of its hosts.
    fn site_awaiting_hosts(&self) -> Option<Site> {
        let mut sites = self.present().filter(|_| self.is_alone() && !self.cross_check.is_settled);
        sites.find(|(_, it)| it.report.findings.awaits_hosts).map(|(site, _)| site)
    }

    /// Whether no two sites have given outputs.
    pub(super) fn is_alone(&self) -> bool {
        self.shares.values().filter(|it| it.outputs.is_some()).count() < 2
    }

    /// Whether the site was given chunks, which another finished before it could begin, and could
    /// compute one at little cost. So it is if it got none for a pace that nothing vouches for.
    fn was_overtaken(&self, view: View, site: Site) -> bool {
        let (share, mut timed) = (&self.shares[&site], self.timed_sites());
        let report = &share.report;
        let fetching = self.sources.iter().filter(|it| it.site != site);
        let mut fetching =
            fetching.map(|it| max_flow(view.network, it.site, site).time_for(self.chunk_bytes));
        timed.next().is_some_and(|(_, it)| it.mean < SLOW_ROUND)
            && timed.next().is_none()
            && (share.first_chunks_at.is_some() || self.is_planned_on_trust())
            && !share.is_at_first_chunks()
            && (report.idle_slots > 0 || !share.has_reported)
            && report.given_up.is_empty()
            && self.files_time(view.network, site, share) < DEFAULT_WAIT
            && fetching.all(|time| time < DEFAULT_WAIT)
    }

    /// Whether the site has a free slot, and has long had only copies of other sites' chunks. Those
    /// may hang wherever they run, so it might never give an output unasked.
    fn has_only_late_copies(&self, now: Time, site: Site) -> bool {
        let share = &self.shares[&site];
        let (copies, mut timed) = (self.ledger.backups(site), self.timed_sites());
        let waited = now - share.first_chunks_at.unwrap_or(now);
        timed.next().is_some_and(|(_, it)| waited > DEFAULT_WAIT.saturating_add(it.mean))
            && share.report.idle_slots > 0
            && !copies.is_empty()
            && copies == share.report.started
    }

    /// The sites that may yet show the others' outputs to be far too quick.
    fn awaited_sites(&mut self, now: Time, view: View, has_builds: bool) -> Vec<Site> {
        let mut awaited = self.ask_for_outputs(now, |job, site| {
            job.was_overtaken(view, site) || job.has_only_late_copies(now, site)
        });
        awaited.extend(self.present().filter(|it| it.1.is_at_first_chunks()).map(|it| it.0));
        let absent = self.sites_out_of_reach(now, view);
        let means = Vec::from_iter(self.timed_sites().map(|(_, it)| it.mean));
        let heard = Heard {
            count: means.len(),
            longest: means.iter().copied().max().unwrap_or_default(),
            has_stderr: self.shares.values().any(|it| it.report.findings.has_stderr),
        };
        let since = |time_of: fn(&Share) -> Option<Time>| {
            let times = awaited.iter().map(|site| time_of(&self.shares[site]).unwrap_or(now));
            now - times.max().unwrap_or(now)
        };
        let silent = Silent {
            count: awaited.len(),
            age: since(|it| it.first_chunks_at),
            idle_for: since(|it| it.first_chunks_at.max(it.computing_at)),
        };
        // Two sites may skip their work alike, so short times do not vouch for each other.
        let is_usual = means.iter().filter(|&&it| it > SLOW_ROUND).count() > 1 && !has_builds;
        let is_over = is_usual || heard.outweigh(&silent);
        awaited.into_iter().filter(|_| !is_over).chain(absent).collect()
    }

    fn choose_reference(&mut self, now: Time, view: View, has_builds: bool) {
        let awaited = match self.cross_check.is_settled {
            true => Vec::new(),
            false => self.awaited_sites(now, view, has_builds),
        };
        let is_settled = awaited.is_empty() && self.site_awaiting_hosts().is_none();
        let is_worth_telling = |site: &Site| {
            self.shares
                .get(site)
                .and_then(|it| it.first_chunks_at)
                .is_none_or(|at| now - at > DEFAULT_WAIT)
        };
        let told = awaited.iter().copied().filter(is_worth_telling).collect();
        if awaited.is_empty() && self.is_alone() {
            for site in std::mem::take(&mut self.cross_check.awaited) {
                let text =
                    format!("{site} has given no output, so the other's are not compared with any");
                self.note_fault(view, Some(site), text);
            }
        }
        let slowest = self.timed_sites().max_by_key(|(_, it)| it.mean);
        let (site, outputs) = slowest.map(|(site, it)| (site, it.clone())).expect("one is timed");
        let has_passed =
            self.shares.values().any(|it| self.findings(it).is_some_and(|it| it.has_passed));
        let is_disputed = self.shares[&site].why_set_aside().is_some()
            || self.cross_check.inquiry.as_ref().is_some_and(|it| it.comparison.is_some());
        let state = &mut self.cross_check;
        state.inquiry.take_if(|it| it.comparison.is_none() && is_settled);
        state.is_settled = is_settled;
        state.awaited = told;
        let least = least_usual(outputs.mean);
        match &mut state.reference {
            // A reference that has turned out to be far too quick may be rubbish.
            Some((_, old))
                if !is_far_sooner(old.specimen.took, outputs.mean.min(outputs.specimen.took)) =>
            {
                state.is_recalled &= shows_up(old, &outputs) && !has_passed;
                // Outputs that are in doubt must not become usual by their number.
                let is_held = state.is_recalled || is_disputed;
                old.least = if is_held { old.least.max(least) } else { least };
            }
            None if is_settled && let Some(it) = self.memory.better_reference(Some(&outputs)) => {
                state.recall(now, it)
            }
            _ if is_settled => state.refer_to(now, site, outputs.specimen, least),
            _ => {}
        }
    }

    /// Has the sites compute the reference's chunk, if some host's output differs from it.
    fn compare(&mut self, now: Time, view: View) {
        let Some((witness, reference)) = self.cross_check.reference.clone() else { return };
        let dissents = self.present().filter(|(_, it)| it.odd.is_none());
        let dissents =
            dissents.filter_map(|(site, it)| Some((site, self.findings(it)?.dissent.clone()?)));
        let dissents = BTreeMap::from_iter(dissents);
        let earlier = self.cross_check.inquiry.take();
        if reference.ruling != Ruling::Open || dissents.is_empty() && earlier.is_none() {
            return;
        }
        let mut inquiry = earlier.unwrap_or_else(|| Inquiry::new(now, &reference.specimen, None));
        let comparison = inquiry.comparison.get_or_insert_with(|| Comparison {
            witness,
            original: reference.specimen.clone(),
            dissents: BTreeMap::new(),
            answers: BTreeMap::new(),
        });
        comparison.dissents.extend(dissents);
        comparison.answers.extend(self.shares.iter().filter_map(|(&site, share)| {
            let answer = share.report.answer.as_ref().filter(|it| it.check == inquiry.check)?;
            Some((site, answer.specimen.clone()))
        }));
        // A site may have to finish a chunk before it has a slot for this one, on a slow node.
        let limit = LONG_WAIT + reference.specimen.took.saturating_mul(FAR_SOONER);
        let able = match now - inquiry.began < limit {
            true => self.sites_that_may_answer(now, view),
            false => BTreeSet::new(),
        };
        let number = self.work.survey.number_of(reference.specimen.chunk);
        let ruling = match comparison.verdict(&able) {
            ReferenceVerdict::Ask(asked) => {
                self.cross_check.inquiry = Some(Inquiry { asked, ..inquiry });
                return;
            }
            ReferenceVerdict::Upheld => Ruling::Upheld,
            ReferenceVerdict::Random { length } => Ruling::Random { length },
            ReferenceVerdict::Overturned(site, specimen) => {
                let why = format!("its output for chunk {number} differs from most sites'");
                if self.memory.forgotten_work(witness).is_some() {
                    self.cross_check.taint.get_or_insert(combined_already(witness, &why));
                }
                self.set_site_aside(view, witness, why);
                self.cross_check.refer_to(now, site, specimen, reference.least);
                Ruling::Upheld
            }
            ReferenceVerdict::Undecidable => {
                let site = comparison.dissents.keys().next().expect("a dissent began it");
                self.cross_check.taint.get_or_insert(format!(
                    "hosts at {site} and {witness} give different outputs for chunk {number}, and \
                     no majority of sites says which is right: {TAINTED}"
                ));
                return;
            }
        };
        self.cross_check.reference.iter_mut().for_each(|(_, it)| it.ruling = ruling);
    }

    /// A gateway of an earlier build judges no hosts, but computes a chunk when it is asked to. If
    /// that is full, it stops saying that its outputs are empty.
    fn check_of_unjudged(&self, share: &Share) -> Option<Check> {
        let (_, reference) = self.cross_check.reference.as_ref()?;
        let are_empty = share.outputs.iter().any(|it| it.are_empty);
        (share.gives_no_findings() && share.is_released && are_empty)
            .then_some(Check { number: reference.number, chunk: reference.specimen.chunk })
    }

    /// Its answer to that check, which has no output if the kernel refuses a repeat.
    fn answer_of_unjudged<'a>(&self, share: &'a Share) -> Option<&'a Answer> {
        share.report.answer.as_ref().filter(|it| Some(it.check) == self.check_of_unjudged(share))
    }

    /// A gateway of an earlier build would withhold quick or empty outputs for ever.
    fn set_aside_unjudged(&mut self, view: View) {
        let Some((witness, reference)) = &self.cross_check.reference else { return };
        let is_stuck = |&(site, share): &(Site, &Share)| {
            let looks_odd = |it: &Outputs| it.are_empty || it.mean < reference.least;
            site != *witness
                && share.gives_no_findings()
                && !share.is_released
                && share.outputs.as_ref().is_some_and(looks_odd)
        };
        for site in Vec::from_iter(self.present().filter(is_stuck).map(|(site, _)| site)) {
            let why = "its outputs are empty or quick, and cannot be checked until it is upgraded";
            self.set_site_aside(view, site, why.into());
        }
        let has_failed = |(_, share): &(Site, &Share)| {
            let output = self.answer_of_unjudged(share).and_then(|it| it.specimen.as_ref());
            output.is_some_and(|it| it.fingerprint.is_empty())
        };
        for site in Vec::from_iter(self.present().filter(has_failed).map(|(site, _)| site)) {
            let why = "its output for a chunk is empty, and another site's is not";
            self.set_site_aside(view, site, why.into());
        }
    }

    /// Those that can compute a chunk, or lately could: they may be silent, or changing leaders. A
    /// scheduler that has just taken the job up also counts on those that it has yet to hear.
    fn sites_that_may_answer(&self, now: Time, view: View) -> BTreeSet<Site> {
        let may_answer = |site: &Site| match self.shares.get(site).filter(|it| it.has_reported) {
            Some(share) if share.why_set_aside().is_some() => false,
            Some(share) => share.able_at.is_some_and(|at| now - at < LONG_WAIT),
            None => self.work.needs.allows_site(*site) && now - self.began < LONG_WAIT,
        };
        let enrolled = view.members.iter().map(|it| it.site);
        enrolled.chain(self.shares.keys().copied()).filter(may_answer).collect()
    }

    fn set_site_aside(&mut self, view: View, site: Site, why: String) {
        let note = format!("{site} is set aside, and its work is dropped: {why}");
        let share = self.shares.entry(site).or_default();
        share.odd = Some(why);
        share.drop_work();
        self.ledger.lose(site);
        self.plan_is_stale = true;
        self.note_fault(view, Some(site), note);
    }

    /// Whether the site has forgotten work that would be withheld today.
    fn has_poor_work(&self, site: Site) -> bool {
        let work = self.memory.forgotten_work(site).zip(self.witnessed_reference());
        work.is_some_and(|(warrant, (_, reference))| {
            falls_short(warrant, reference) && !self.was_cheap_elsewhere(site, reference)
        })
    }

    /// Whether its forgotten work is full, and was about as quick at another site, which takes the
    /// usual time today. Those chunks were then cheaper than the reference's.
    fn was_cheap_elsewhere(&self, site: Site, reference: &Reference) -> bool {
        let time_at = |site| self.memory.forgotten_work(site).filter(|it| !it.is_alone)?.took;
        let Some(own) = time_at(site) else { return false };
        self.timed_sites().any(|(other, outputs)| {
            other != site
                && outputs.mean >= reference.least
                && self.shares[&other].report.findings.set_aside.is_none()
                && time_at(other).is_some_and(|took| !is_far_sooner(own, took))
        })
    }

    /// Whether it has forgotten work that it did alone, and another site now says what is right.
    fn has_lone_work(&self, site: Site) -> bool {
        let work = self.memory.forgotten_work(site).zip(self.witnessed_reference());
        work.is_some_and(|(warrant, (witness, _))| warrant.is_alone && *witness != site)
    }

    fn note_taint(&mut self) {
        let taint = self.shares.iter().find_map(|(&site, share)| {
            let findings = &share.report.findings;
            let of_site = share.odd.as_ref().filter(|_| share.is_released);
            let of_host = findings.set_aside.as_ref();
            let of_host = of_host.filter(|_| findings.is_tainted || self.has_poor_work(site));
            let of_all_hosts = share.why_set_aside().filter(|_| self.has_lone_work(site));
            Some(combined_already(site, of_site.or(of_host).or(of_all_hosts)?))
        });
        self.cross_check.taint = self.cross_check.taint.take().or(taint);
    }

    pub(super) fn taint(&self) -> Option<String> {
        self.cross_check.taint.clone()
    }

    /// A site whose released work may yet be found wrong. A job is not done while there is one.
    pub(super) fn site_doubted_late(&self) -> Option<Site> {
        let (witness, reference) = self.cross_check.reference.as_ref()?;
        let looks_odd = |it: &Outputs| it.are_empty || it.mean < reference.least;
        let is_uncompared = |site| self.has_poor_work(site) || self.has_lone_work(site);
        let is_doubted = |site, share: &Share| match self.findings(share) {
            _ if share.report.findings.is_tainted => true,
            _ if site == *witness && self.cross_check.inquiry.is_some() => true,
            Some(findings) => {
                findings.doubts_released || is_uncompared(site) && findings.has_doubts
            }
            // It has released its outputs because they took the usual time.
            None if share.gives_no_findings() => {
                share.outputs.iter().any(|it| it.are_empty)
                    && self.answer_of_unjudged(share).is_none()
            }
            None => share.outputs.as_ref().is_some_and(looks_odd),
        };
        let mut released =
            self.present().filter(|&(site, it)| it.is_released || is_uncompared(site));
        released.find(|&(site, share)| is_doubted(site, share)).map(|(site, _)| site)
    }

    /// Whether a site that is quick, or has another build, may be about to differ from the reference.
    fn is_contested(&self, reference: &Reference, has_builds: bool) -> bool {
        let is_unlike = |it: &Outputs| {
            has_builds || it.mean < reference.least || it.specimen.build != reference.specimen.build
        };
        let is_open = |share: &Share| {
            share.full_outputs().is_some_and(is_unlike)
                && !share.gives_no_findings()
                && self.findings(share).is_none_or(|it| it.has_doubts)
        };
        let has_passed = |share: &Share| self.findings(share).is_some_and(|it| it.has_passed);
        reference.ruling == Ruling::Open
            && self.present().any(|(_, it)| is_open(it))
            && !self.shares.values().any(has_passed)
    }

    fn clearance(&self, now: Time, site: Site, are_all_empty: bool, has_builds: bool) -> Clearance {
        let share = &self.shares[&site];
        let Some((witness, reference)) = &self.cross_check.reference else {
            let earlier = self.earlier.as_ref().and_then(|it| it.paces.get(&site));
            let awaited =
                self.present().filter(|&(other, it)| other != site && it.is_at_first_chunks());
            let age = awaited.filter_map(|(_, it)| Some(now - it.first_chunks_at?)).max();
            return match earlier.filter(|it| it.mean > SLOW_ROUND && !has_builds) {
                _ if are_all_empty => Clearance::Released,
                Some(pace) => {
                    Clearance::IfSlowerThan(least_usual(pace.mean.max(age.unwrap_or_default())))
                }
                None => Clearance::Undecided,
            };
        };
        // The reference may be the wrong one, and so may all the work of its build.
        let may_be_wrong = site == *witness || has_builds;
        let is_disputed = self.cross_check.inquiry.is_some()
            || !share.is_released && self.is_contested(reference, has_builds);
        match share.odd {
            Some(_) => Clearance::Discard,
            None if may_be_wrong && is_disputed => Clearance::Doubted,
            None => Clearance::IfSlowerThan(reference.least),
        }
    }

    /// How many outputs wait for evidence. They may be dropped, as by a cancel, so users are not
    /// told that their chunks are computed.
    pub(super) fn outputs_in_doubt(&self) -> u64 {
        self.present().map(|(_, it)| it.report.findings.withheld).fold(0, u64::saturating_add)
    }

    /// What the job's outputs are waiting for, in words.
    pub(super) fn awaited_evidence(&self) -> Option<String> {
        if let Some(site) = self.cross_check.awaited.first() {
            return Some(format!("the first output of {site}, to compare the other sites' with"));
        }
        if let Some(site) = self.cross_check.awaits_hosts {
            return Some(format!("the first outputs of other hosts at {site}, for a comparison"));
        }
        // Doubts about work that has been released hold up only the job's end.
        let holds_up = |it: &Findings| it.withheld > 0 || self.all_kept_since.is_some();
        let has_doubts =
            |it: &Share| self.findings(it).is_some_and(|it| it.has_doubts && holds_up(it));
        if let Some((site, _)) = self.present().find(|(_, it)| has_doubts(it)) {
            return Some(format!(
                "outputs of {site} are empty, quick or of another build, and are being compared"
            ));
        }
        let has_no_slot = self.present().all(|(_, it)| it.report.slots == 0);
        let why = self.present().find_map(|(_, it)| it.why_set_aside()).filter(|_| has_no_slot)?;
        Some(format!(
            "a host that computes rightly, or a cancel and a resume once this is mended: {why}"
        ))
    }

    pub(super) fn witnessed_reference(&self) -> Option<&(Site, Reference)> {
        self.cross_check.reference.as_ref()
    }

    pub(super) fn reference(&self) -> Option<Reference> {
        self.cross_check.reference.as_ref().map(|(_, reference)| reference.clone())
    }

    pub(super) fn check_for(&self, site: Site) -> Option<Check> {
        let inquiry = self.cross_check.inquiry.as_ref().filter(|it| it.asked.contains(&site));
        let check = inquiry.map(|it| it.check).or_else(|| self.check_for_unseen_outputs(site));
        check.or_else(|| self.check_of_unjudged(self.shares.get(&site)?))
    }

    /// A gateway of an earlier build keeps the outputs that it finds on its nodes after a restart. It
    /// releases them only once it has timed one itself, and may have no chunk left for that.
    fn check_for_unseen_outputs(&self, site: Site) -> Option<Check> {
        let report = &self.shares.get(&site)?.report;
        if report.findings.is_given || report.is_released || report.outputs.is_some() {
            return None;
        }
        let held = report.computed.shared_with(&report.started).without(&self.ledger.kept());
        let first_held = held.ranges().next()?.start;
        let chunk = self.witnessed_reference().map_or(first_held, |(_, it)| it.specimen.chunk);
        Some(Check { number: 0, chunk })
    }
}

fn combined_already(site: Site, why: &str) -> String {
    format!("{site} computes wrongly, and some of its work is combined already: {why}; {TAINTED}")
}

impl CrossCheck {
    fn recall(&mut self, now: Time, (witness, earlier): (Site, Reference)) {
        self.refer_to(now, witness, earlier.specimen, earlier.least);
        self.reference.iter_mut().for_each(|(_, it)| it.ruling = earlier.ruling);
        self.is_recalled = true;
    }

    fn refer_to(&mut self, now: Time, witness: Site, specimen: Specimen, least: Duration) {
        let earlier = self.reference.as_ref().map_or(0, |(_, it)| it.number);
        let number = (now.0.as_nanos() as u64).max(earlier + 1);
        let reference = Reference { number, specimen, least, ruling: Ruling::Open };
        (self.reference, self.inquiry) = (Some((witness, reference)), None);
        self.is_recalled = false;
    }
}
