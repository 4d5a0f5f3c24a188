//! What the sites' leaders have lately said about their nodes.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridspan_catalog::View;
use gridspan_model::{JobId, Needs, Peer, Role, Site, Time, mpi::Mpi};
use gridspan_protocol::gang::Availability;

use super::{balance::Offer, grant::Grant};
use crate::scheduler::fit;

/// A gateway that has missed ten reports is taken to be out of reach.
pub const FRESHNESS: Duration = Duration::from_millis(1500);

/// Each gateway's latest count of its nodes, with when it arrived.
#[derive(Default)]
pub struct AvailabilityTable(BTreeMap<Peer, (Time, Availability)>);

/// The slots on which one job could start.
#[derive(Default)]
pub struct FreeSlots {
    /// Each site's leader and its slots that are free or are the job's own, in the job's order.
    pub offers: Vec<(Peer, u32)>,
    pub free: u32,
    /// All the slots that fit the job, whether or not other jobs hold them.
    pub slots: u32,
    /// The same, site by site.
    pub capacities: Vec<Offer>,
    /// A site that is within reach has no count yet, or has nodes that are about to be free.
    pub is_changing: bool,
    /// Further slots, which a site's policy withholds or which it has yet to get from its batch system.
    pub promised: u32,
    /// Which of those it is, at one such site.
    pub promise: Option<String>,
}

impl FreeSlots {
    /// Those that have slots for the job.
    pub fn sites(&self) -> Vec<Site> {
        let with_slots = self.capacities.iter().filter(|offer| offer.slots > 0);
        with_slots.map(|offer| offer.gateway.site).collect()
    }

    /// `offers`, with the memory of their slots.
    pub fn free_offers(&self) -> Vec<Offer> {
        let free = |&(gateway, slots): &(Peer, u32)| {
            Some(Offer { slots, ..*self.capacities.iter().find(|it| it.gateway == gateway)? })
        };
        self.offers.iter().filter_map(free).collect()
    }
}

impl AvailabilityTable {
    pub fn handle_report(&mut self, now: Time, gateway: Peer, availability: Option<Availability>) {
        match availability {
            Some(availability) => self.0.insert(gateway, (now, availability)),
            None => self.0.remove(&gateway),
        };
    }

    /// Nodes leave their slots at once when their gateway dies, and stay while it is only silent.
    pub fn has_died(&self, now: Time, view: View, job: JobId, gateway: Peer) -> bool {
        self.availability(now, view, gateway.site).is_some_and(|(leader, availability)| {
            leader != gateway
                && availability.groups.iter().any(|group| group.held_by.is_none())
                && availability.holders().all(|holder| holder != job)
        })
    }

    /// An empty list of sites stands for all.
    pub fn free_slots(
        &self,
        now: Time,
        view: View,
        (job, owner): (JobId, Peer),
        work: &Mpi,
    ) -> FreeSlots {
        let Mpi { sites, needs, .. } = work;
        let gateways = view.network.reachable.iter().filter(|peer| peer.role == Role::Gateway);
        let mut reachable: Vec<Site> = gateways.map(|gateway| gateway.site).collect();
        reachable.dedup();
        reachable.retain(|site| !view.draining.contains(site));
        let has_ended = |job: JobId| view.catalog.job(job).is_none_or(|it| it.ending.is_some());
        let mut found = FreeSlots::default();
        for &site in if sites.is_empty() { &reachable } else { sites } {
            let Some((leader, availability)) = self.availability(now, view, site) else {
                found.is_changing |= reachable.contains(&site);
                continue;
            };
            let free = availability.slots(needs, |holder| holder.is_none_or(|it| it == job));
            // Blind hosts are taken to be free, so the leader surely finds this many on others.
            let blind = work.in_place.as_ref().map_or(0, |terms| terms.blind.slots);
            let free = free.saturating_sub(blind);
            let present = availability.slots(needs, |_| true).saturating_sub(blind);
            if view.draining.contains(&site) {
                found.promised += present;
                found.promise.get_or_insert_with(|| format!("{site} is drained"));
                continue;
            }
            let grant = Grant::of(site, availability, job, owner.user(), needs);
            found.offers.extend(reachable.contains(&site).then_some((leader, free.min(grant.now))));
            let slots = present.min(grant.alone);
            found.slots += slots;
            let memories = availability.groups.iter().filter_map(|group| {
                let node = &group.resources;
                node.capacity.memory_bytes.checked_div(node.slots(needs).into())
            });
            let slot_memory_bytes = memories.min().unwrap_or(0);
            found.capacities.push(Offer { gateway: leader, slots, slot_memory_bytes });
            if let Some((slots, why)) = grant.promise(present) {
                found.promised += slots;
                found.promise.get_or_insert(why);
            }
            found.is_changing |= availability.holders().any(has_ended);
        }
        found.free = found.offers.iter().map(|(_, free)| free).sum();
        found
    }

    /// The most slots that the job could have, if every site and node that is away came back.
    /// `None` if that is not known.
    pub fn most_slots(&self, view: View, work: &Mpi) -> Option<u64> {
        let mut sites = BTreeSet::from_iter(work.sites.iter().copied());
        if sites.is_empty() {
            let peers = view.site_leaders().chain(view.network.reachable.iter().copied());
            sites.extend(peers.filter(|peer| peer.role == Role::Gateway).map(|peer| peer.site));
            sites.retain(|site| !view.draining.contains(site));
        }
        sites.retain(|&site| !view.is_dismissed(site));
        sites.into_iter().try_fold(0, |sum: u64, site| {
            let latest = self.latest(view.catalog.leadership(site)?.gateway)?;
            let nodes = latest.groups.iter().map(|group| u64::from(group.nodes)).sum();
            let largest =
                latest.groups.iter().map(|group| group.resources.slots(&work.needs)).max();
            let away = match view.catalog.most_nodes(site).saturating_sub(nodes) {
                0 => 0,
                nodes => nodes.saturating_mul(largest?.into()),
            };
            Some(
                sum.saturating_add(away).saturating_add(latest.slots(&work.needs, |_| true).into()),
            )
        })
    }

    /// Why the job's ranks fit on none of the nodes that are known, if that is so. A submission is
    /// refused for this, but not while any site's nodes are unknown.
    pub fn shortfall(&self, view: View, work: &Mpi) -> Option<String> {
        let kinds = view.site_leaders().filter_map(|leader| {
            let groups = self.latest(leader)?.groups.iter();
            let kinds = Vec::from_iter(groups.map(|group| group.resources.clone()));
            Some((leader.site, kinds))
        });
        let kinds = BTreeMap::from_iter(kinds);
        let sites = kinds.iter().map(|(site, kinds)| (*site, Some(&kinds[..])));
        let sites = sites.filter(|(site, _)| work.sites.is_empty() || work.sites.contains(site));
        let needs = Needs { sites: BTreeSet::new(), ..work.needs.clone() };
        fit::refusal(&needs, &sites.collect(), |site| view.catalog.most_nodes(site))
    }

    /// What the gateway last said, however long ago.
    pub fn latest(&self, gateway: Peer) -> Option<&Availability> {
        self.0.get(&gateway).map(|(_, availability)| availability)
    }

    fn availability(&self, now: Time, view: View, site: Site) -> Option<(Peer, &Availability)> {
        let leader = view.catalog.leadership(site)?.gateway;
        let (at, availability) = self.0.get(&leader)?;
        (now - *at < FRESHNESS).then_some((leader, availability))
    }
}
