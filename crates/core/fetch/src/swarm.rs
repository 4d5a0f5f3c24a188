//! Which other sites a site asks for a job's file.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridspan_model::{Network, Rate, Site, Time, graph};

use crate::{Expectation, Fetcher, Holder, Provider, providers::STARVED};

/// Assumed of a link that has not been measured, and the least that is believed of one that has.
const UNKNOWN_MBIT: f64 = 20.0;
const UNKNOWN_ROUND_TRIP: Duration = Duration::from_millis(100);
const LEAST_MBIT: f64 = 0.1;

/// A smaller file passes through one gateway in less time than a round trip between sites.
const LEAST_STRIPED_BYTES: u64 = 4 << 20;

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

    /// All the rails, if the links of either site could take more than half of what one of its
    /// gateways moves. Otherwise striping gains nothing, and puts more flows on thin links.
    pub fn rails_to(&self, network: &Network, other: Site) -> usize {
        let count = |site| network.rails.get(&site).map_or(1, |rails| rails.count().max(1));
        let outruns_a_gateway = |site| {
            let all = network.uplinks.get(&site).and_then(|uplink| uplink.gateways_out);
            let half_of_one = all.map(|all| all.bytes_per_second / count(site) as f64 / 2.0);
            half_of_one.is_some_and(|half| network.outbound(site).bytes_per_second > half)
        };
        let is_striped = self.bytes >= LEAST_STRIPED_BYTES
            && (outruns_a_gateway(self.me) || outruns_a_gateway(other));
        if is_striped { count(self.me).max(count(other)) } else { 1 }
    }
}
