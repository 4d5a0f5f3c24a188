//! Who may be asked for a job's file, and what to expect of each before it has delivered anything.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use gridspan_model::{Network, Rate, Site, Time, graph};

use crate::Fetcher;

/// With no block for this long, a receiver also asks those whom it would rather spare.
pub const STARVED: Duration = Duration::from_secs(2);

/// Assumed of a link that has not been measured, and the least that is believed of one that has.
const UNKNOWN_MBIT: f64 = 20.0;
const UNKNOWN_ROUND_TRIP: Duration = Duration::from_millis(100);
const LEAST_MBIT: f64 = 0.1;

/// A smaller file passes through one gateway in less time than a round trip between sites.
const LEAST_STRIPED_BYTES: u64 = 4 << 20;

/// Somebody who has blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Holder {
    /// The user's own file, or the replicas for one that was uploaded.
    Source,
    Site(Site),
    /// The leader of the receiver's own site.
    Leader,
    /// Another host of the receiver's own site, by the address of the node that keeps its copy.
    Host(SocketAddr),
}

/// A way to a holder. Only another site can have several: one for each rail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Provider {
    pub holder: Holder,
    pub rail: usize,
}

/// What is assumed of a provider until its deliveries say otherwise.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Expectation {
    pub rate: Rate,
    pub round_trip: Duration,
    pub most_requests: usize,
    /// How many ways lead to its holder.
    pub rails: usize,
    /// It is asked only for blocks that no other healthy provider has.
    pub is_last_resort: bool,
}

impl From<Holder> for Provider {
    fn from(holder: Holder) -> Self {
        Self { holder, rail: 0 }
    }
}

impl Expectation {
    /// Of a machine in the same site. Each request under way takes a connection.
    pub const NEARBY: Self = Self {
        rate: Rate { bytes_per_second: 250e6 },
        round_trip: Duration::ZERO,
        most_requests: 8,
        rails: 1,
        is_last_resort: false,
    };

    /// Of a file's source, or of the leader as its other gateways see it. Other sites wait for these,
    /// and one connection may be slower than a site's links together.
    pub const SOURCE: Self = Self { most_requests: 16, ..Self::NEARBY };

    /// Of the leader, as the site's hosts see it. It has the other sites to serve too, and what a
    /// host has already asked of it cannot go to a neighbour that gets the block a moment later.
    pub const LEADER: Self = Self { is_last_resort: true, most_requests: 2, ..Self::NEARBY };
}

/// How long the leader waits before it tells a host of a block. `place` counts the hosts that were
/// sent for the job's files before this one.
///
/// The first host hears at once, and the others usually get the block from it, or from each other,
/// before they hear that the leader has it. So the leader sends little more than one copy, and yet
/// nobody depends on any one host.
pub fn announcement_delay(place: u32, file_bytes: u64) -> Duration {
    const STEP: Duration = Duration::from_millis(25);
    let whole_file = Expectation::NEARBY.rate.time_for(file_bytes) + 10 * STEP;
    STEP.saturating_mul(place.saturating_mul(place)).min(whole_file)
}

/// The places of the earlier hosts with which the host at this `place` trades blocks.
///
/// The first is its parent in a binary tree, so that a small file reaches all in a few steps. The
/// others are scattered, so that a large one keeps every host's interface busy.
pub fn neighbours(place: usize) -> Vec<usize> {
    let Some(previous) = place.checked_sub(1) else { return Vec::new() };
    let scattered = |salt| previous - crate::fetcher::mix(place as u64 * 2 + salt) as usize % place;
    let mut places = vec![previous / 2];
    for other in [previous, scattered(0), scattered(1)] {
        places.extend((!places.contains(&other)).then_some(other));
    }
    places
}

/// The sites among which one file spreads.
#[derive(Clone, Debug)]
pub struct Swarm {
    pub me: Site,
    /// The site that reads the file from its source, as others ask for its blocks.
    pub origin: Site,
    /// Those that may have it.
    pub sites: BTreeSet<Site>,
    pub bytes: u64,
    /// False if each site fetches only the blocks that its own chunks read.
    pub is_wanted_whole: bool,
}

impl Swarm {
    /// The other sites to ask just now.
    ///
    /// These are the ones with a direct link, since a block that is relayed takes two links' time and
    /// is kept at neither end of the first. All are asked if no chain of sites that fetch the file
    /// leads here from the origin, or if nothing is arriving.
    pub fn providers(
        &self,
        now: Time,
        network: &Network,
        fetcher: &Fetcher,
    ) -> BTreeMap<Provider, Expectation> {
        let passes_it_on = |site| self.is_wanted_whole && fetcher.knows(Holder::Site(site));
        let is_allowed = |site| site == self.me || passes_it_on(site);
        let has_chain = network.link(self.origin, self.me).is_some()
            || graph::widest_tree(network, self.origin, is_allowed).contains_key(&self.me);
        let asks_all = !has_chain || fetcher.starved_for(now) >= STARVED;
        let mut providers = BTreeMap::new();
        for &site in self.sites.iter().filter(|&&site| site != self.me && self.me != self.origin) {
            if !asks_all && network.link(site, self.me).is_none() {
                continue;
            }
            let link = graph::as_one_link(network, site, self.me);
            let mbit = link.map_or(UNKNOWN_MBIT, |link| link.capacity.mbit().max(LEAST_MBIT));
            let rails = self.rails_to(network, site);
            let expected = Expectation {
                rate: Rate::from_mbit(mbit / rails as f64),
                round_trip: link.map_or(UNKNOWN_ROUND_TRIP, |link| link.round_trip),
                most_requests: 128,
                rails,
                is_last_resort: false,
            };
            let holder = Holder::Site(site);
            providers.extend((0..rails).map(|rail| (Provider { holder, rail }, expected)));
        }
        providers
    }

    /// All the rails, if the links of either site outrun one of its gateways.
    pub fn rails_to(&self, network: &Network, other: Site) -> usize {
        let count = |site| network.rails.get(&site).map_or(1, |rails| rails.count().max(1));
        let is_striped = self.bytes >= LEAST_STRIPED_BYTES
            && (network.outruns_a_gateway(self.me) || network.outruns_a_gateway(other));
        if is_striped { count(self.me).max(count(other)) } else { 1 }
    }
}
