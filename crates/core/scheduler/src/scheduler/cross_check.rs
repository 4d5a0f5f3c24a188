//! Gives sites the evidence by which they find hosts whose kernels exit 0 without doing their work.
//!
//! Sites withhold their outputs until it is known what is usual. The slowest site with full outputs
//! is the *witness*, and one of its outputs is the *reference*. Each site judges its own hosts by
//! that. If a host's output differs from the reference, the other sites compute the chunk too, and
//! the table in `blame` says who is right.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridspan_model::{Site, Time};
use gridspan_protocol::message::{
    Check, Clearance, Findings, Outputs, Reference, Ruling, Specimen, TAINTED,
};

use super::{
    blame::{Comparison, ReferenceVerdict},
    job::ScheduledJob,
    share::Share,
};
use crate::View;
use crate::tuning::{DEFAULT_WAIT, FAR_SOONER, LONG_WAIT, SLOW_ROUND, is_far_sooner, least_usual};

/// About the time that it takes to start a script and find its program missing.
const AT_ONCE: Duration = Duration::from_millis(50);

/// What the scheduler knows of one job's outputs.
#[derive(Default)]
pub struct CrossCheck {
    /// The witness, and its output.
    reference: Option<(Site, Reference)>,
    /// Enough sites have given outputs to say what is usual.
    is_settled: bool,
    /// The comparison that is under way. A job has one at a time.
    inquiry: Option<Inquiry>,
    /// Why the job must fail: work was found wrong only after it had been released.
    taint: Option<String>,
    /// The sites whose first outputs the others are waiting for.
    awaited: Vec<Site>,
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
    fn timed_sites(&self) -> impl Iterator<Item = (Site, &Outputs)> {
        self.shares.iter().filter_map(|(&site, share)| Some((site, share.full_outputs()?)))
    }

    /// What the site has found by the present reference.
    fn findings<'a>(&self, share: &'a Share) -> Option<&'a Findings> {
        let (_, reference) = self.cross_check.reference.as_ref()?;
        Some(&share.report.findings).filter(|it| it.reference == Some(reference.number))
    }

    pub(super) fn cross_check(&mut self, now: Time, view: View) {
        self.shares.values_mut().filter(|it| it.can_try()).for_each(|it| it.able_at = Some(now));
        for (&site, share) in self.shares.iter_mut().filter(|(_, it)| it.outputs.is_none()) {
            share.has_waiting = !self.ledger.waiting(site).is_empty();
            share.first_chunks_at =
                share.first_chunks_at.or(share.is_at_first_chunks().then_some(now));
        }
        let has_builds =
            view.catalog.job(self.job()).is_some_and(|it| !it.kept.differing_builds().is_empty());
        let are_all_empty = match self.timed_sites().count() {
            0 => self.seek_full_output(now),
            _ => {
                self.choose_reference(now, view, has_builds);
                self.compare(now, view);
                false
            }
        };
        let sites: Vec<Site> = self.shares.keys().copied().collect();
        for site in sites {
            let clearance = self.clearance(now, site, are_all_empty, has_builds);
            self.shares.get_mut(&site).expect("it was just listed").clearance = clearance;
        }
        self.note_taint();
    }

    /// Every output so far is empty. They are right only if no site can do better, so each site
    /// that has no output computes one. A chunk may take hours, so those at work are awaited.
    /// Returns whether there are outputs, and nobody is awaited.
    fn seek_full_output(&mut self, now: Time) -> bool {
        self.cross_check.awaited.clear();
        let outputs = self.shares.values().find_map(|it| it.outputs.as_ref());
        let Some(Outputs { specimen, .. }) = outputs else { return false };
        let earlier = self.cross_check.inquiry.take().filter(|it| it.comparison.is_none());
        let mut inquiry = earlier.unwrap_or_else(|| Inquiry::new(now, specimen, None));
        let is_asked = |share: &Share| {
            let answer = share.report.answer.as_ref();
            let has_answered = answer.is_some_and(|it| it.check == inquiry.check);
            let is_in_time = share.report.dispatched > 0 || now - inquiry.began < LONG_WAIT;
            share.is_unheard() && share.can_try() && !has_answered && is_in_time
        };
        inquiry.asked = self.shares.iter().filter(|it| is_asked(it.1)).map(|it| *it.0).collect();
        let is_alone = self.is_alone();
        let absent = self.shares.iter().filter(|(_, it)| is_alone && it.has_just_left(now));
        self.cross_check.awaited = absent.map(|it| it.0).chain(&inquiry.asked).copied().collect();
        self.cross_check.inquiry = Some(inquiry);
        self.cross_check.awaited.is_empty()
    }

    /// Whether no two sites have given outputs.
    pub(super) fn is_alone(&self) -> bool {
        self.shares.values().filter(|it| it.outputs.is_some()).count() < 2
    }

    /// The sites that may yet show the others' outputs to be far too quick. A site that has finished
    /// nothing may be slow and right, or may hang. So it is given up only if other sites outweigh it.
    fn awaited_sites(&self, now: Time, has_builds: bool) -> Vec<Site> {
        let means = Vec::from_iter(self.timed_sites().map(|(_, it)| it.mean));
        let is_awaited =
            |it: &Share| it.is_at_first_chunks() || means.len() < 2 && it.has_just_left(now);
        let awaited = Vec::from_iter(self.shares.iter().filter(|(_, it)| is_awaited(it)));
        let longest = means.iter().copied().max().unwrap_or_default();
        let are_late = |patience: Duration| {
            let patience = patience + longest.saturating_mul(FAR_SOONER);
            awaited.iter().all(|(_, it)| it.first_chunks_at.is_some_and(|at| now - at > patience))
        };
        let is_outweighed = match means.len().cmp(&awaited.len()) {
            Ordering::Greater => are_late(DEFAULT_WAIT),
            Ordering::Equal => longest > AT_ONCE && are_late(LONG_WAIT),
            Ordering::Less => false,
        };
        // Two sites may skip their work alike, so short times do not vouch for each other.
        let is_usual = means.iter().filter(|&&it| it > SLOW_ROUND).count() > 1 && !has_builds;
        awaited.iter().filter(|_| !is_usual && !is_outweighed).map(|it| *it.0).collect()
    }

    fn choose_reference(&mut self, now: Time, view: View, has_builds: bool) {
        let awaited = match self.cross_check.is_settled {
            true => Vec::new(),
            false => self.awaited_sites(now, has_builds),
        };
        let is_worth_telling = |site: &Site| {
            self.shares[site].first_chunks_at.is_none_or(|at| now - at > DEFAULT_WAIT)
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
        let state = &mut self.cross_check;
        state.inquiry.take_if(|it| it.comparison.is_none());
        state.is_settled = awaited.is_empty();
        state.awaited = told;
        let least = least_usual(outputs.mean);
        match &mut state.reference {
            // A reference that has turned out to be far too quick may be rubbish.
            Some((_, old))
                if !is_far_sooner(old.specimen.took, outputs.mean.min(outputs.specimen.took)) =>
            {
                old.least = least
            }
            _ if state.is_settled => state.refer_to(now, site, outputs.specimen, least),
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
        let share = self.shares.get_mut(&site).expect("only sites with shares are judged");
        share.odd = Some(why);
        share.drop_work();
        self.ledger.lose(site);
        self.plan_is_stale = true;
        self.note_fault(view, Some(site), note);
    }

    fn note_taint(&mut self) {
        let taint = self.shares.iter().find_map(|(site, share)| {
            let findings = &share.report.findings;
            let of_host = findings.set_aside.as_ref().filter(|_| findings.is_tainted);
            let why = share.odd.as_ref().filter(|_| share.is_released).or(of_host)?;
            Some(format!(
                "{site} computes wrongly, and some of its work is combined already: {why}; {TAINTED}"
            ))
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
        let is_doubted = |site, share: &Share| match self.findings(share) {
            _ if share.report.findings.is_tainted => true,
            _ if site == *witness && self.cross_check.inquiry.is_some() => true,
            Some(findings) => findings.doubts_released,
            None => share.outputs.as_ref().is_some_and(looks_odd),
        };
        let mut released = self.present().filter(|(_, it)| it.is_released);
        released.find(|&(site, share)| is_doubted(site, share)).map(|(site, _)| site)
    }

    /// Whether a site that is quick, or has another build, may be about to differ from the reference.
    fn is_contested(&self, reference: &Reference, has_builds: bool) -> bool {
        let is_unlike = |it: &Outputs| {
            has_builds || it.mean < reference.least || it.specimen.build != reference.specimen.build
        };
        let is_open = |share: &Share| {
            share.full_outputs().is_some_and(is_unlike)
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

    /// How many outputs wait for evidence, once most sites have answered. They may be dropped, as by
    /// a cancel, so users are not told that their chunks are computed.
    pub(super) fn outputs_in_doubt(&self) -> u64 {
        let have_answered = self.cross_check.reference.is_some()
            || 2 * self.timed_sites().count() > self.present().count();
        let counts = self.present().map(|(_, it)| it.report.findings.withheld);
        if have_answered { counts.fold(0, u64::saturating_add) } else { 0 }
    }

    /// What the job's outputs are waiting for, in words.
    pub(super) fn awaited_evidence(&self) -> Option<String> {
        if let Some(site) = self.cross_check.awaited.first() {
            return Some(format!("the first output of {site}, to compare the other sites' with"));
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

    pub(super) fn reference(&self) -> Option<Reference> {
        self.cross_check.reference.as_ref().map(|(_, reference)| reference.clone())
    }

    pub(super) fn check_for(&self, site: Site) -> Option<Check> {
        self.cross_check.inquiry.as_ref().filter(|it| it.asked.contains(&site)).map(|it| it.check)
    }
}

impl CrossCheck {
    fn refer_to(&mut self, now: Time, witness: Site, specimen: Specimen, least: Duration) {
        let earlier = self.reference.as_ref().map_or(0, |(_, it)| it.number);
        let number = (now.0.as_nanos() as u64).max(earlier + 1);
        let reference = Reference { number, specimen, least, ruling: Ruling::Open };
        (self.reference, self.inquiry) = (Some((witness, reference)), None);
    }
}
