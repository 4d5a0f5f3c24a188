//! A small job goes whole to one site, without a plan, and the other sites do not hear of it.
//!
//! That is only a schedule. A job that meets any trouble there, or lasts, is from then on planned as
//! every other is. Among more jobs than the slots can run, a plan seldom finds a better place, so long
//! chunks count as small too, and a job is left where it is for longer.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridspan_catalog::{
    View,
    tuning::{DEFAULT_WAIT, LONG_WAIT, SLOW_ROUND},
};
use gridspan_model::{Site, Time};

use super::{job::ScheduledJob, sites::Sites};

/// More input than this is worth sending by the best routes, or taking from the caches.
const MOST_INPUT_BYTES: u64 = 256 << 10;

/// Sites whose queues of small jobs differ by less than this part of their slots count as equal.
const STEPS_A_ROUND: u64 = 8;

/// Whether a job is kept to one site.
#[derive(PartialEq)]
pub enum Reach {
    Undecided,
    OneSite {
        site: Site,
        since: Time,
        /// That site, and those that serve the job's input and files.
        told: BTreeSet<Site>,
    },
    Planned,
}

/// How much each site has been given to do, in chunks. It lasts for one round.
#[derive(Default)]
pub struct Loads {
    of_sites: BTreeMap<Site, Load>,
    /// Many jobs have started, and more than there are cores.
    is_crowded: bool,
    /// From each site at which a small job has been submitted.
    round_trips: BTreeMap<Site, BTreeMap<Site, Duration>>,
}

#[derive(Clone, Copy, Default)]
struct Load {
    all: u64,
    small: u64,
}

impl Loads {
    pub fn of<'a>(jobs: impl Iterator<Item = &'a ScheduledJob> + Clone, cores: u64) -> Self {
        let is_crowded = jobs.clone().count() as u64 > cores.max(super::FEW_JOBS as u64);
        let mut loads = Self { is_crowded, ..Self::default() };
        for run in jobs {
            for (site, _) in run.present() {
                loads.add(run, site, run.ledger.share(site).without(&run.ledger.kept()).count());
            }
        }
        loads
    }

    fn add(&mut self, run: &ScheduledJob, site: Site, chunks: u64) {
        let load = self.of_sites.entry(site).or_default();
        load.all += chunks;
        load.small += if run.reach == Reach::Planned { 0 } else { chunks };
    }
}

impl ScheduledJob {
    pub(super) fn is_at_one_site(&self) -> bool {
        matches!(self.reach, Reach::OneSite { .. })
    }

    pub(super) fn is_known_at(&self, site: Site) -> bool {
        match &self.reach {
            Reach::OneSite { told, .. } => {
                told.contains(&site) || self.closing.question_for(site).is_some()
            }
            Reach::Undecided | Reach::Planned => true,
        }
    }

    /// A job may stay at its site for `patience`.
    pub(super) fn revise_reach(
        &mut self,
        now: Time,
        view: View,
        (sites, site_cores): (&Sites, &BTreeMap<Site, u64>),
        loads: &mut Loads,
        patience: Duration,
    ) {
        match &self.reach {
            Reach::Undecided => {
                let chosen = self.choose_site(view, (sites, site_cores), loads);
                self.reach = Reach::Planned;
                let Some(site) = chosen else { return };
                let told = self.serving_sites().chain([site]).collect();
                self.reach = Reach::OneSite { site, since: now, told };
                self.ledger.assign(&self.ledger.unassigned(), site);
                loads.add(self, site, self.tree.chunks());
            }
            Reach::OneSite { site, since, told } => {
                let is_in_touch = told.iter().all(|site| site_cores.contains_key(site));
                let patience = match (loads.is_crowded, self.ledger.unstarted().is_empty()) {
                    (true, true) => LONG_WAIT,
                    (true, false) => patience.max(DEFAULT_WAIT),
                    (false, _) => patience,
                };
                if now - *since > patience || !is_in_touch || self.has_trouble_at(*site) {
                    self.reach = Reach::Planned;
                }
            }
            Reach::Planned => {}
        }
    }

    fn has_trouble_at(&self, site: Site) -> bool {
        self.shares.get(&site).is_none_or(|share| {
            let report = &share.report;
            report.slots == 0 || !report.given_up.is_empty() || report.site_fault.is_some()
        })
    }

    fn serving_sites(&self) -> impl Iterator<Item = Site> {
        let survey = &self.work.survey;
        let inputs = survey.stretches.iter().filter(|_| !survey.has_no_input);
        let files = self.work.files.iter().map(|file| self.work.origin_of(file));
        inputs.map(|stretch| stretch.site).chain(files)
    }

    fn is_small(&self, is_crowded: bool) -> bool {
        let paces = self.earlier.iter().flat_map(|earlier| earlier.paces.values());
        let quickest = paces.map(|pace| pace.mean).min();
        !self.learning
            && !self.spec.is_lease
            && self.work.survey.bytes() <= MOST_INPUT_BYTES
            && self.ledger.unassigned().count() == self.tree.chunks()
            && self.spec.parent.is_none()
            && self.work.acceptance.verify.is_none()
            && self.work.needs.nodes.get() == 1
            && (is_crowded || quickest.is_none_or(|quickest| quickest < SLOW_ROUND))
    }

    /// Of the sites that could start all its chunks at once, the nearest that has room. If none has,
    /// the one with least of other small jobs, since large jobs make way and those do not.
    fn choose_site(
        &self,
        view: View,
        (sites, site_cores): (&Sites, &BTreeMap<Site, u64>),
        loads: &mut Loads,
    ) -> Option<Site> {
        let is_served = self.serving_sites().all(|site| site_cores.contains_key(&site));
        let is_small = self.is_small(loads.is_crowded);
        let home = self.sources.first().filter(|_| is_served && is_small)?.site;
        let round_trips =
            loads.round_trips.entry(home).or_insert_with(|| view.network.round_trips(home));
        let needs = &self.work.needs;
        let chunks = self.tree.chunks();
        let rank = |(&site, &cores): (&Site, &u64)| {
            let kinds = sites.node_kinds(site)?.iter().filter(|kind| kind.slots(needs) > 0);
            let charge = kinds.map(|kind| kind.capacity.cores / kind.slots(needs)).max()?;
            let slots = cores / u64::from(charge.max(1));
            let is_fit =
                chunks <= slots && needs.allows_site(site) && !view.draining.contains(&site);
            let load = is_fit.then(|| loads.of_sites.get(&site).copied().unwrap_or_default())?;
            let wait = (load.all + chunks > slots).then(|| load.small * STEPS_A_ROUND / slots);
            Some((wait, *round_trips.get(&site)?, site))
        };
        site_cores.iter().filter_map(rank).min().map(|(_, _, site)| site)
    }
}
