//! Finds a site whose kernel exits 0 without doing its work, before that work is combined.
//!
//! A site keeps its outputs until they are released. They are *doubted* if they are empty, or come
//! far sooner than another site's. The site then computes a chunk that a *witness* has done, and
//! the table in `blame` says what its answer means.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridspan_model::{Site, Time};
use gridspan_protocol::message::{Check, Clearance, Outputs, Specimen, TAINTED};

use super::{
    blame::{Comparison, SiteVerdict},
    job::ScheduledJob,
    share::Share,
};
use crate::View;
use crate::tuning::{DEFAULT_WAIT, FAR_SOONER, JITTER, LONG_WAIT, SLOW_ROUND};

/// What is known of one site's outputs.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Standing {
    #[default]
    Unchecked,
    /// They were doubted, and a check has shown them to be right.
    Confirmed,
    /// They were doubted, and the site has not answered. It discards them, and begins again.
    Unproven,
    /// They are wrong, for this reason. The site discards them, and gets no more chunks.
    Odd(String),
}

/// The comparison that is under way for a job. It has one at a time.
pub struct Inquiry {
    check: Check,
    began: Time,
    comparison: Comparison,
    /// The sites that are to compute the chunk.
    asked: BTreeSet<Site>,
}

/// Whether the difference is beyond what slots' speeds and a busy machine's delays explain.
pub fn is_far_sooner(one: Duration, other: Duration) -> bool {
    one.saturating_mul(FAR_SOONER).saturating_add(JITTER) < other
}

impl Share {
    /// For how long it has had chunks to compute, if it has yet to give an output.
    fn awaited_for(&self, now: Time) -> Option<Duration> {
        let has_chunks = self.report.dispatched > 0 || self.can_try() && self.has_waiting;
        let is_awaited = self.present && self.outputs.is_none() && has_chunks;
        is_awaited.then(|| now - self.first_chunks_at.unwrap_or(now))
    }

    fn specimen(&self) -> Option<Specimen> {
        Some(self.outputs?.specimen).filter(|specimen| !specimen.fingerprint.is_empty())
    }

    /// Whether its nodes hold outputs of which neither its leader nor this scheduler has seen one.
    fn holds_unseen_outputs(&self) -> bool {
        // By its own account, since another site may have been credited with the same chunks.
        let held = self.report.computed.shared_with(&self.report.started);
        self.outputs.is_none() && !self.is_released && !held.is_empty()
    }
}

impl ScheduledJob {
    /// The site with full outputs that takes longest over them.
    fn witness(&self) -> Option<(Site, Outputs)> {
        let full = self.shares.iter().filter(|(_, share)| share.specimen().is_some());
        full.filter_map(|(&site, it)| Some((site, it.outputs?))).max_by_key(|(_, it)| it.mean)
    }

    /// The sites whose outputs need a check. A job is not done while there is one.
    pub(super) fn doubted_sites(&self) -> impl Iterator<Item = Site> {
        let longest = self.witness().map(|(_, outputs)| outputs.mean).unwrap_or_default();
        let is_odd =
            move |outputs: Outputs| outputs.are_empty || is_far_sooner(outputs.mean, longest);
        let unchecked = self.shares.iter().filter(|(_, it)| it.standing == Standing::Unchecked);
        unchecked
            .filter(move |(_, it)| it.outputs.is_some_and(is_odd) || it.holds_unseen_outputs())
            .map(|(&site, _)| site)
    }

    pub(super) fn cross_check(&mut self, now: Time, view: View) {
        let doubted: BTreeSet<Site> = self.doubted_sites().collect();
        if self.witness().is_none() && !doubted.is_empty() {
            self.seek_full_output(now, &doubted);
        } else if doubted.is_empty() {
            self.inquiry = None;
        } else {
            self.compare(now, view, &doubted);
        }
        for (&site, share) in self.shares.iter_mut().filter(|(_, it)| it.outputs.is_none()) {
            share.has_waiting = !self.ledger.waiting(site).is_empty();
        }
        let sites: Vec<Site> = self.shares.keys().copied().collect();
        let doubted: BTreeSet<Site> = self.doubted_sites().collect();
        for site in sites {
            let clearance = self.clearance(now, site, &doubted);
            let share = self.shares.get_mut(&site).expect("it was just listed");
            share.is_released |= clearance == Clearance::Released;
            share.clearance = clearance;
            share.first_chunks_at = share.first_chunks_at.or(share.awaited_for(now).map(|_| now));
        }
    }

    /// Every output so far is empty. They are right only if no site can do better, so each site
    /// that has no output computes one. A chunk may take hours, so those at work are awaited.
    fn seek_full_output(&mut self, now: Time, doubted: &BTreeSet<Site>) {
        let chunk = self.shares.values().find_map(|it| it.computed.ranges().next());
        let specimen = Specimen { chunk: chunk.map_or(0, |it| it.start), ..Specimen::default() };
        let witness = *doubted.first().expect("some site is doubted");
        self.inquiry.take_if(|it| !it.comparison.original.fingerprint.is_empty());
        let inquiry = self.inquiry.get_or_insert_with(|| Inquiry::new(now, witness, specimen));
        let is_awaited = |share: &Share| {
            let has_answered = share.report.answer.is_some_and(|it| it.check == inquiry.check);
            let is_in_time = share.report.dispatched > 0 || now - inquiry.began < LONG_WAIT;
            share.outputs.is_none() && share.can_try() && !has_answered && is_in_time
        };
        inquiry.asked = self.shares.iter().filter(|it| is_awaited(it.1)).map(|it| *it.0).collect();
        if inquiry.asked.is_empty() {
            self.inquiry = None;
            for (_, share) in self.shares.iter_mut().filter(|(site, _)| doubted.contains(site)) {
                share.standing = Standing::Confirmed;
            }
        }
    }

    fn compare(&mut self, now: Time, view: View, doubted: &BTreeSet<Site>) {
        let (witness, outputs) = self.witness().expect("some output is full");
        let earlier =
            self.inquiry.take().filter(|it| !it.comparison.original.fingerprint.is_empty());
        let mut inquiry = earlier.unwrap_or_else(|| Inquiry::new(now, witness, outputs.specimen));
        let answers = self.shares.iter().filter_map(|(&site, share)| {
            Some((site, share.report.answer.filter(|it| it.check == inquiry.check)?.specimen))
        });
        inquiry.comparison.answers.extend(answers);
        // A site may have to finish a chunk before it has a slot for this one, on a slow node.
        let limit = LONG_WAIT + inquiry.comparison.original.took.saturating_mul(FAR_SOONER);
        let able = self.present().filter(|(_, it)| it.can_try() && now - inquiry.began < limit);
        let able = able.map(|(site, _)| site).collect();
        let mut verdicts = BTreeMap::new();
        inquiry.asked.clear();
        for &site in doubted {
            match inquiry.comparison.verdict(site, &able) {
                SiteVerdict::Ask(sites) => inquiry.asked.extend(sites),
                SiteVerdict::Outvotes(sites) => {
                    verdicts.extend(sites.into_iter().map(|odd| (odd, SiteVerdict::Odd)));
                    verdicts.insert(site, SiteVerdict::Right);
                }
                verdict => _ = verdicts.insert(site, verdict),
            }
        }
        for (site, verdict) in verdicts {
            self.apply_verdict(view, &inquiry, site, verdict);
        }
        self.inquiry = Some(inquiry).filter(|inquiry| !inquiry.asked.is_empty());
    }

    fn apply_verdict(&mut self, view: View, inquiry: &Inquiry, site: Site, verdict: SiteVerdict) {
        let number = self.work.survey.number_of(inquiry.check.chunk);
        let Comparison { witness, answers, .. } = &inquiry.comparison;
        let is_empty =
            answers.get(&site).is_some_and(|it| it.is_some_and(|it| it.fingerprint.is_empty()));
        let why = match is_empty {
            true => format!("its output for chunk {number} is empty, and that of {witness} is not"),
            false => format!("its output for chunk {number} differs from most sites'"),
        };
        let share = self.shares.get_mut(&site).expect("only sites with shares are judged");
        share.standing = match verdict {
            SiteVerdict::Odd => Standing::Odd(why),
            SiteVerdict::Silent if !share.is_released => Standing::Unproven,
            SiteVerdict::Undecidable => {
                let why = format!(
                    "{site} and {witness} give different outputs for chunk {number}, {site} far \
                     sooner, and no majority of sites says which is right: {TAINTED}"
                );
                self.failure.get_or_insert(why);
                return;
            }
            _ => Standing::Confirmed,
        };
        let note = match &share.standing {
            Standing::Odd(why) => format!("{site} is set aside, and its work is dropped: {why}"),
            Standing::Unproven => format!("the work of {site} is dropped: it could not be checked"),
            _ => return,
        };
        share.drop_work();
        self.ledger.lose(site);
        self.plan_is_stale = true;
        self.note_fault(view, Some(site), note);
    }

    /// Why the job must fail: a site was found to be odd only after its work had been released.
    pub(super) fn taint(&self) -> Option<String> {
        self.shares.iter().find_map(|(site, share)| match &share.standing {
            Standing::Odd(why) if share.is_released => Some(format!(
                "{site} computes wrongly, and some of its work is combined already: {why}; {TAINTED}"
            )),
            _ => None,
        })
    }

    fn clearance(&self, now: Time, site: Site, doubted: &BTreeSet<Site>) -> Clearance {
        let share = &self.shares[&site];
        // A witness's work waits too, since the witness may be the odd one.
        let is_witness = self.inquiry.as_ref().is_some_and(|it| it.comparison.witness == site);
        match share.standing {
            Standing::Odd(_) | Standing::Unproven => return Clearance::Discard,
            _ if share.is_released => return Clearance::Released,
            Standing::Confirmed => return Clearance::Released,
            _ if doubted.contains(&site) => return Clearance::Doubted,
            _ if is_witness => return Clearance::Undecided,
            Standing::Unchecked => {}
        }
        let others = || self.present().filter(|&(other, _)| other != site).map(|(_, it)| it);
        let timed = others().filter(|it| it.specimen().is_some()).filter_map(|it| it.outputs);
        let longest = timed.map(|it| it.mean).max();
        let earlier = self.earlier.as_ref().and_then(|earlier| earlier.paces.get(&site));
        // Two sites may skip their work alike, so a short time vouches for nobody.
        let known = earlier.map(|pace| pace.mean).max(longest.filter(|&it| it > SLOW_ROUND));
        let least = |time: Duration| time.saturating_sub(JITTER) / FAR_SOONER;
        let mean = share.outputs.map(|outputs| outputs.mean);
        // A site that has finished nothing may hang, so it holds the others up only for a while.
        let patience = if longest.is_some() { DEFAULT_WAIT } else { LONG_WAIT };
        let patience = patience + mean.unwrap_or_default().saturating_mul(FAR_SOONER);
        let awaited = others().filter_map(|it| it.awaited_for(now)).filter(|&it| it < patience);
        match (awaited.max(), known) {
            (None, _) if mean.is_some() => Clearance::Released,
            (Some(_), None) => Clearance::Undecided,
            (age, _) => {
                Clearance::IfSlowerThan(least(age.max(known).max(longest).unwrap_or_default()))
            }
        }
    }

    pub(super) fn check_for(&self, site: Site) -> Option<Check> {
        self.inquiry.as_ref().filter(|it| it.asked.contains(&site)).map(|inquiry| inquiry.check)
    }
}

impl Inquiry {
    fn new(now: Time, witness: Site, original: Specimen) -> Self {
        Self {
            check: Check { number: now.0.as_nanos() as u64, chunk: original.chunk },
            began: now,
            comparison: Comparison { witness, original, answers: BTreeMap::new() },
            asked: BTreeSet::new(),
        }
    }
}
