//! Which sites a job takes, and how many ranks go to each.

use std::{collections::BTreeMap, time::Duration};

use gridspan_model::{
    Network, Peer, Site,
    mpi::{MapBy, Part},
};

/// Every step of a program waits for its longest round trip. Beside that, each further site and the
/// way to the user's files count for this much: enough to decide between sets that are about as near.
const TIE_BREAK: f64 = 0.1;

/// The round trip that is assumed where none has been measured.
const UNKNOWN_S: f64 = 1.0;

/// The round trips from some sites to all others, in seconds.
pub struct RoundTrips(BTreeMap<Site, BTreeMap<Site, Duration>>);

impl RoundTrips {
    pub fn from(sites: impl Iterator<Item = Site>, network: &Network) -> Self {
        Self(sites.map(|site| (site, network.round_trips(site))).collect())
    }

    pub fn between(&self, from: Site, to: Site) -> f64 {
        self.0[&from].get(&to).map_or(UNKNOWN_S, Duration::as_secs_f64)
    }

    pub fn longest(&self, sites: &[Site]) -> f64 {
        let each =
            sites.iter().flat_map(|&from| sites.iter().map(move |&to| self.between(from, to)));
        each.fold(0.0, f64::max)
    }
}

/// Those of the `offers` that hold the ranks at the least cost, or all if they are too few. One site
/// costs nothing between ranks, so it wins whenever the job fits, and the user's own before any.
pub fn nearest(
    ranks: u32,
    offers: &[(Peer, u32)],
    origin: Option<Site>,
    network: &Network,
) -> Vec<(Peer, u32)> {
    let round_trips = RoundTrips::from(offers.iter().map(|(gateway, _)| gateway.site), network);
    let cost = |set: &[(Peer, u32)]| {
        let sites = Vec::from_iter(set.iter().map(|(gateway, _)| gateway.site));
        let longest = round_trips.longest(&sites);
        let to_user = origin.and_then(|to| {
            sites.iter().map(|&from| round_trips.between(from, to)).reduce(f64::min)
        });
        longest * (1.0 + TIE_BREAK * set.len() as f64) + TIE_BREAK * to_user.unwrap_or(0.0)
    };
    let slots = |set: &[(Peer, u32)]| set.iter().map(|&(_, slots)| u64::from(slots)).sum::<u64>();
    // From each site in turn, a set grows by the site that costs it least.
    let grow = |&first: &(Peer, u32)| {
        let mut set = vec![first];
        while slots(&set) < ranks.into() {
            let others = offers.iter().filter(|offer| offer.1 > 0 && !set.contains(offer));
            let larger = others.map(|&offer| [&set[..], &[offer]].concat());
            set = larger.min_by(|one, other| cost(one).total_cmp(&cost(other)))?;
        }
        // A large site that came last may have made small ones needless.
        set.sort_by_key(|&(_, slots)| slots);
        while set.len() > 1 && slots(&set[1..]) >= ranks.into() {
            set.remove(0);
        }
        Some(set)
    };
    let sets = offers.iter().filter_map(grow);
    let best = sets.min_by(|one, other| {
        (one.len() > 1).cmp(&(other.len() > 1)).then(cost(one).total_cmp(&cost(other)))
    });
    let is_chosen = |offer: &(Peer, u32)| best.as_ref().is_none_or(|set| set.contains(offer));
    offers.iter().copied().filter(is_chosen).collect()
}

/// `offers` are the sites' leaders and their slots, in the order in which to fill them. Ranks share
/// slots only if there are too few, and then as evenly as can be.
pub fn place(ranks: u32, map_by: MapBy, offers: &[(Peer, u32)]) -> Vec<Part> {
    let slots: u32 = offers.iter().map(|(_, slots)| slots).sum();
    let Some(to_every_slot) = ranks.checked_div(slots) else { return Vec::new() };
    let one_each = offers.iter().map(|&(gateway, slots)| Part { gateway, slots, ranks: slots });
    let mut parts: Vec<Part> = one_each.collect();
    let counts = map_by.assign(&parts);
    parts.iter_mut().for_each(|part| part.ranks = part.slots * to_every_slot);
    for &site in &counts[..(ranks % slots) as usize] {
        parts[usize::from(site)].ranks += 1;
    }
    parts.retain(|part| part.ranks > 0);
    parts.iter_mut().for_each(|part| part.slots = part.slots.min(part.ranks));
    parts
}

#[cfg(test)]
mod tests {
    use gridspan_model::{Link, Role};

    use super::*;

    #[test]
    fn a_job_takes_one_site_if_it_fits_and_else_the_nearest_set() {
        // Each site's slots, and its place on a line in milliseconds.
        let sites = [("a", 8, 0u64), ("b", 16, 10), ("c", 16, 100), ("d", 2, 150), ("e", 20, 105)];
        let site = |name: &str| name.parse::<Site>().unwrap();
        let gateway = |name| Peer { site: site(name), role: Role::Gateway, name: site(name).0 };
        let offers = sites.map(|(name, slots, _)| (gateway(name), slots));
        let mut network = Network::default();
        for (from, to) in sites.iter().flat_map(|from| sites.map(|to| (from, to))) {
            let (capacity, used) = Default::default();
            let round_trip = Duration::from_millis(from.2.abs_diff(to.2));
            network.links.push(Link {
                from: site(from.0),
                to: site(to.0),
                capacity,
                used,
                round_trip,
            });
        }
        let chosen = |ranks, origin| {
            let set = nearest(ranks, &offers, Some(site(origin)), &network);
            String::from_iter(set.iter().map(|(gateway, _)| gateway.site.to_string()))
        };
        let asked = [(2, "d"), (15, "a"), (20, "a"), (24, "a"), (30, "a"), (38, "a"), (99, "a")];
        let expected = ["d", "b", "e", "ab", "ce", "cde", "abcde"];
        assert_eq!(asked.map(|(ranks, origin)| chosen(ranks, origin)), expected);
    }
}
