//! What a replica's decisions may look at.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridspan_model::{Cpus, JobId, Network, Peer, Site, policy::SitePolicy};
use gridspan_protocol::message::CoreLimit;

use crate::{catalog::Catalog, copies::Copies};

/// A replica's read-only view of the consortium at one instant.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub catalog: &'a Catalog,
    pub network: &'a Network,
    pub voters: &'a [Peer],
    /// Every enrolled host, even one that has never been in reach.
    pub members: &'a [Peer],
    pub copies: &'a Copies,
    /// Sites that finish what they have started, and get no more.
    pub draining: &'a BTreeSet<Site>,
    pub policies: &'a BTreeMap<Site, SitePolicy>,
    /// Since the Unix epoch. Only for the times that users are shown, and for the sites' hours.
    pub wall_clock: Duration,
}

impl View<'_> {
    /// Whether the replica is in reach, and is healthy or else needed for a majority.
    pub fn can_reduce(&self, replica: Peer) -> bool {
        let Network { reachable, sick, .. } = self.network;
        let is_healthy = |voter: &&Peer| reachable.contains(voter) && !sick.is_sick(**voter);
        let is_needed = || self.voters.iter().filter(is_healthy).count() <= self.voters.len() / 2;
        reachable.contains(&replica) && (!sick.is_sick(replica) || is_needed())
    }

    /// Whether the site takes no more of the job's work just now.
    pub fn is_closed(&self, site: Site, job: JobId) -> bool {
        self.draining.contains(&site)
            || self.has_evicted(site, job)
            || (self.policies.contains_key(&site) && self.permit(site, job).is_none())
    }

    pub fn has_evicted(&self, site: Site, job: JobId) -> bool {
        self.catalog.job(job).is_some_and(|entry| entry.evicted_from.contains(&site))
    }

    /// What the job's permit at the site allows, less what other jobs' ranks hold under it.
    pub fn core_limit(&self, site: Site, job: JobId) -> Option<CoreLimit> {
        let (permit, cores) = self.permit(site, job)?;
        let cores = cores?;
        let held = self.catalog.active_entries().filter_map(|(other, entry)| {
            let slots = entry.ranks_at(site);
            let is_alike = slots > 0 && other != job && self.permit(site, other)?.0 == permit;
            is_alike.then(|| match entry.spec.work.needs().cpus {
                Cpus::Count(each) => slots * u64::from(each.get()),
                Cpus::All => cores,
            })
        });
        Some(CoreLimit { permit, cores: held.fold(cores, u64::saturating_sub) })
    }

    fn permit(&self, site: Site, job: JobId) -> Option<(usize, Option<u64>)> {
        let user = self.catalog.job(job)?.spec.owner.user();
        let (place, permit) = self.policies.get(&site)?.permit(user, site, self.wall_clock)?;
        Some((place, permit.cores))
    }
}
