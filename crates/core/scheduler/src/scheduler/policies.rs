//! What the scheduler makes of the sites' policies. The sites' leaders enforce them.

use std::{collections::BTreeMap, sync::Arc};

use gridspan_model::{Capacity, JobId, Needs, Site, Time, User, policy::Terms};

use crate::{
    catalog::{Catalog, Command},
    tuning::SLOW_ROUND,
};

/// The terms that each site's leader has last reported.
#[derive(Default)]
pub struct Policies {
    terms: BTreeMap<Site, Arc<Terms>>,
    proposed_at: Option<Time>,
}

impl Policies {
    pub fn hear(&mut self, site: Site, terms: &Arc<Terms>) {
        self.terms.insert(site, terms.clone());
    }

    /// The log must know each policy's last edition, since a gateway that was away may have nobody else to ask.
    pub fn unlogged(&mut self, now: Time, catalog: &Catalog) -> Option<Command> {
        let editions =
            self.terms.iter().filter_map(|(&site, terms)| Some((site, terms.edition()?)));
        let sites = BTreeMap::from_iter(
            editions.filter(|&(site, edition)| Some(edition) > catalog.policy_edition(site)),
        );
        let is_due = self.proposed_at.is_none_or(|at| now - at >= SLOW_ROUND);
        (is_due && !sites.is_empty()).then(|| {
            self.proposed_at = Some(now);
            Command::NotePolicies(sites)
        })
    }

    /// Why the job may run nowhere, if no site in touch that has nodes, or can get some, allows it one chunk.
    pub fn bar(
        &self,
        site_cores: &BTreeMap<Site, u64>,
        job: JobId,
        user: User,
        needs: &Needs,
    ) -> Option<String> {
        let least = needs.on(Capacity::default());
        let mut reasons = Vec::new();
        for (&site, &cores) in site_cores.iter().filter(|(site, _)| needs.allows_site(**site)) {
            let terms = self.terms.get(&site)?;
            if cores > 0 || !terms.on_demand.is_empty() {
                terms.limit(job, user).filter(|limit| limit.fits(least) < needs.nodes.get())?;
                reasons.push(terms.explain(site, job, user));
            }
        }
        (!reasons.is_empty()).then(|| reasons.join("; "))
    }
}

#[cfg(test)]
mod tests {
    use gridspan_model::{Cpus, policy::Permit};

    use super::*;

    #[test]
    fn a_job_whose_chunks_are_wider_than_its_cap_is_barred() {
        let (site, user) = ("oslo".parse().unwrap(), "ada@perth".parse().unwrap());
        let permits = vec![Permit { cores: Some(4), ..Permit::default() }];
        let mut policies = Policies::default();
        policies.hear(site, &Arc::new(Terms { permits, ..Terms::default() }));
        let is_barred = |[cpus, nodes]: [u32; 2]| {
            let (cpus, nodes) = (Cpus::Count(cpus.try_into().unwrap()), nodes.try_into().unwrap());
            let needs = Needs { cpus, nodes, ..Needs::default() };
            policies.bar(&[(site, 64)].into(), JobId(1), user, &needs).is_some()
        };
        assert_eq!([[4, 1], [2, 2], [5, 1], [2, 3]].map(is_barred), [false, false, true, true]);
    }
}
