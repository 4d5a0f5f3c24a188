//! Keeps in the log what the cross-check has shown, since a scheduler and a site's leader forget it.
//!
//! After a restart or a resume, outputs are judged afresh. The log's reference is taken up only if
//! they are poorer than that, as in an outage of something that the kernel needs. The log's
//! warrants say whether a host that is found wrong may have work in the result. No output waits for
//! these entries.

use std::{cmp::Ordering, time::Duration};

use gridspan_model::{ChunkSet, Site, Time};
use gridspan_protocol::message::{Outputs, Precedent, Reference, Ruling, Specimen, Warrant};

use super::job::ScheduledJob;
use crate::tuning::{DEFAULT_WAIT, OUTLIER, SLOW_ROUND, is_far_sooner, least_usual};
use crate::{View, catalog::Command};

/// One job's precedent, as the log is to have it.
#[derive(Default)]
pub struct Memory {
    precedent: Precedent,
    /// What was last proposed, and when.
    proposed: Option<(Precedent, Time)>,
}

impl Memory {
    pub fn of(logged: &Precedent) -> Self {
        Self { precedent: logged.clone(), proposed: None }
    }

    /// The site's leader knows nothing of any work that has been released there.
    pub fn note_new_leader(&mut self, site: Site) {
        self.precedent.warrants.entry(site).and_modify(|it| it.is_forgotten = true);
    }

    /// The job's earlier reference, if it shows up the `best` outputs of today. With none, all are
    /// empty.
    pub fn better_reference(&self, best: Option<&Outputs>) -> Option<(Site, Reference)> {
        let earlier = self.precedent.reference.clone();
        earlier.filter(|(_, reference)| best.is_none_or(|best| shows_up(reference, best)))
    }

    /// The warrant for work that the site's leader knows nothing of.
    pub fn forgotten_work(&self, site: Site) -> Option<&Warrant> {
        self.precedent.warrants.get(&site).filter(|it| it.is_forgotten)
    }

    /// Its least time moves with every output, which is worth an entry only when it has moved far.
    fn note_reference(&mut self, witness: Site, new: Reference) {
        let is_same = self.precedent.reference.as_ref().is_some_and(|(_, old)| {
            (&old.specimen, old.ruling) == (&new.specimen, new.ruling)
                && old.least.max(new.least) / OUTLIER <= old.least.min(new.least)
        });
        if !is_same {
            self.precedent.reference = Some((witness, new));
        }
    }
}

/// Whether the outputs may lack the work that the reference has. A slow start or a busy machine can
/// add some seconds to either, so short times decide nothing without the lengths.
pub fn shows_up(reference: &Reference, outputs: &Outputs) -> bool {
    let [old, new] = [&reference.specimen, &outputs.specimen].map(|it| it.fingerprint.length());
    match new.cmp(&old) {
        Ordering::Less => !is_far_sooner(reference.specimen.took, outputs.mean),
        Ordering::Equal if reference.least < least_usual(DEFAULT_WAIT) => false,
        _ => outputs.mean < reference.least,
    }
}

/// Whether work with this warrant would be withheld today.
pub fn falls_short(warrant: &Warrant, reference: &Reference) -> bool {
    warrant.took.is_none_or(|took| is_far_sooner(took, reference.specimen.took))
        || warrant.is_alone && warrant.build != reference.specimen.build
}

fn time_if_full(specimen: &Specimen) -> Option<Duration> {
    (!specimen.fingerprint.is_empty()).then_some(specimen.took)
}

impl ScheduledJob {
    pub(super) fn update_precedent(&mut self) {
        let reference = self.witnessed_reference().cloned();
        if let Some((witness, reference)) = reference.clone().or_else(|| self.first_released()) {
            self.memory.note_reference(witness, reference);
        }
        let is_releasing = |site: &&Site| self.shares[site].may_have_released();
        let releasing = Vec::from_iter(self.shares.keys().filter(is_releasing).copied());
        let is_alone = releasing.len() < 2;
        for site in releasing {
            let share = &self.shares[&site];
            let Some(Outputs { specimen, .. }) = &share.outputs else { continue };
            let is_cleared = self.findings(share).is_some_and(|it| {
                share.report.is_released && !it.has_doubts && it.set_aside.is_none()
            });
            let warrant = self.memory.precedent.warrants.entry(site).or_insert(Warrant {
                took: time_if_full(specimen),
                build: specimen.build,
                is_alone,
                is_forgotten: false,
            });
            let Some((_, reference)) = reference.as_ref().filter(|_| is_cleared) else { continue };
            warrant.is_alone &= is_alone;
            if !warrant.is_forgotten && falls_short(warrant, reference) {
                warrant.took = time_if_full(&reference.specimen);
                warrant.build = reference.specimen.build;
            }
        }
    }

    /// Outputs that take an earlier job's time are released before this one has a reference.
    fn first_released(&self) -> Option<(Site, Reference)> {
        let mut sites = self.timed_sites().filter(|_| self.memory.precedent.reference.is_none());
        let (site, outputs) = sites.find(|(site, _)| self.shares[site].may_have_released())?;
        let (specimen, least) = (outputs.specimen.clone(), least_usual(outputs.mean));
        Some((site, Reference { number: 0, specimen, least, ruling: Ruling::Open }))
    }

    /// The first reference and a site's first work are proposed at once, and the rest now and then.
    pub(super) fn unlogged_precedent(&mut self, now: Time, view: View) -> Option<Command> {
        let job = self.job();
        let Memory { precedent, proposed } = &mut self.memory;
        let extent = |it: &Precedent| (it.reference.is_some(), it.warrants.len());
        let is_due = proposed
            .as_ref()
            .is_none_or(|(last, at)| extent(last) != extent(precedent) || now - *at >= SLOW_ROUND);
        if !is_due || *precedent == view.catalog.job(job)?.kept.precedent {
            return None;
        }
        *proposed = Some((precedent.clone(), now));
        Some(Command::Skip { job, chunks: ChunkSet::default(), precedent: Some(precedent.clone()) })
    }
}
