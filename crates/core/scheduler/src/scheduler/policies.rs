//! What the scheduler tells sites so that their policies hold. Their own gateways enforce them.

use std::collections::BTreeMap;

use gridspan_catalog::{Catalog, Command, tuning::SLOW_ROUND};
use gridspan_model::{Capacity, JobId, Peer, Site, Time, User, policy::Edition};
use gridspan_protocol::{
    message::{JobDirective, Report},
    site::PolicyFacts,
};

/// What the gateways have reported.
#[derive(Default)]
pub struct Policies {
    /// The latest that any gateway of each site has.
    editions: BTreeMap<Site, Edition>,
    proposed_at: Option<Time>,
    ranks: BTreeMap<Peer, BTreeMap<JobId, (User, Capacity)>>,
}

impl Policies {
    pub fn hear(&mut self, from: Peer, report: &Report) {
        if report.policy_edition > self.editions.get(&from.site).copied() {
            self.editions.extend(report.policy_edition.map(|edition| (from.site, edition)));
            self.proposed_at = None;
        }
        self.ranks.insert(from, report.ranks.clone());
    }

    /// The entry for the editions that the log lacks.
    pub fn unlogged(&mut self, now: Time, catalog: &Catalog) -> Option<Command> {
        let editions = self.editions.iter().map(|(&site, &edition)| (site, edition));
        let unlogged = BTreeMap::from_iter(
            editions.filter(|&(site, edition)| Some(edition) > catalog.policy_edition(site)),
        );
        let is_due = self.proposed_at.is_none_or(|at| now - at >= SLOW_ROUND);
        (is_due && !unlogged.is_empty()).then(|| {
            self.proposed_at = Some(now);
            Command::NotePolicies(unlogged)
        })
    }

    pub fn facts_for(
        &self,
        catalog: &Catalog,
        gateway: Peer,
        jobs: &[JobDirective],
    ) -> PolicyFacts {
        let mut facts =
            PolicyFacts { edition: catalog.policy_edition(gateway.site), ..PolicyFacts::default() };
        for &JobDirective { job, .. } in jobs {
            let Some(entry) = catalog.job(job) else { continue };
            facts.began_as.extend(entry.kept.began_as.map(|first| (job, first)));
            facts.leases.extend(entry.spec.step_of.map(|lease| (job, lease)));
        }
        let leads = catalog.leadership(gateway.site).is_some_and(|lead| lead.gateway == gateway);
        let is_partner = |other: &Peer| leads && other.site == gateway.site && *other != gateway;
        for (partner, ranks) in self.ranks.iter().filter(|(other, _)| is_partner(other)) {
            // Its last report may be old.
            let runs_there = |job: JobId| {
                let open = catalog.job(job).filter(|entry| entry.ending.is_none());
                let live = open.and_then(|entry| entry.gang.live());
                live.is_some_and(|(_, live)| live.parts.iter().any(|part| part.gateway == *partner))
            };
            facts.other_ranks.extend(ranks.iter().filter(|(job, _)| runs_there(**job)));
        }
        facts
    }
}
