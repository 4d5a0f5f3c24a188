//! Which replicas should add up a dense result, and how much of it each.
//!
//! A tile's owner is sent that tile of every partial, and sends on only their sum. So a region behind a
//! thin link adds up before that link, if the owners lie where most partials are made. The tiles are
//! dealt in stripes, each to the replica whose routes are then the least loaded.

use std::collections::{BTreeMap, BTreeSet};

use gridspan_model::{Network, Peer, Rate, Site};

const STRIPES: u32 = 48;

/// A byte's price grows with this power of the time for which its link is busy, so the busiest counts.
const STEEPNESS: i32 = 4;

/// The links and the sites' caps, with the partials and tiles that have been routed over them.
struct Loads {
    sites: Vec<Site>,
    /// Each link's ends, and the places in `busy` of all that its bytes pass.
    links: Vec<(usize, usize, Vec<usize>)>,
    /// How long one stripe takes there, and how many cross.
    busy: Vec<(f64, f64)>,
}

/// From each site to each: the cheapest route's price, and its first link.
type Routes = Vec<Vec<(f64, Option<usize>)>>;

/// How many stripes of the tiles each of the `able` replicas should own, if the sites make so many
/// `partials`, and the `needed` replicas must all have the result. It is empty if none can be reached.
pub fn deal_tiles(
    network: &Network,
    partials: &BTreeMap<Site, f64>,
    able: &[Peer],
    needed: &[Peer],
) -> BTreeMap<Peer, u32> {
    let mut loads = Loads::new(network);
    let place = |site: &Site| loads.sites.binary_search(site).ok();
    let senders =
        Vec::from_iter(partials.iter().filter_map(|(it, &count)| Some((place(it)?, count))));
    let takers = BTreeSet::from_iter(needed.iter().filter_map(|it| place(&it.site)));
    let owners = Vec::from_iter(able.iter().filter_map(|&it| Some((it, place(&it.site)?))));
    let traffic = |owner: usize| {
        let slices = senders.iter().map(move |&(from, count)| (from, owner, count));
        slices.chain(takers.iter().map(move |&to| (owner, to, 1.0)))
    };
    let mut stripes = BTreeMap::new();
    for _ in 0..STRIPES {
        let routes = loads.routes();
        let price =
            |owner| traffic(owner).map(|(from, to, count)| count * routes[from][to].0).sum();
        let offers = owners.iter().map(|&(peer, at)| (price(at), stripes.get(&peer), peer, at));
        let offers = offers.filter(|offer: &(f64, _, _, _)| offer.0.is_finite());
        let Some((.., peer, at)) = offers.min_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)))
        else {
            break;
        };
        *stripes.entry(peer).or_default() += 1;
        traffic(at).for_each(|(from, to, count)| loads.add(&routes, from, to, count));
    }
    stripes
}

impl Loads {
    fn new(network: &Network) -> Self {
        let ends = network.links.iter().flat_map(|link| [link.from, link.to]);
        let sites = Vec::from_iter(BTreeSet::from_iter(ends));
        let idle = |rate: Rate| (1e8 / rate.bytes_per_second.max(1.0), 0.0);
        let caps = sites.iter().flat_map(|&site| [network.outbound(site), network.inbound(site)]);
        let mut busy = Vec::from_iter(caps.map(idle));
        let links = Vec::from_iter(network.links.iter().map(|link| {
            let [from, to] = [link.from, link.to].map(|end| sites.partition_point(|&it| it < end));
            busy.push(idle(link.capacity));
            (from, to, vec![2 * from, 2 * to + 1, busy.len() - 1])
        }));
        Self { sites, links, busy }
    }

    /// By Floyd and Warshall's algorithm.
    fn routes(&self) -> Routes {
        let count = self.sites.len();
        let mut routes = vec![vec![(f64::INFINITY, None); count]; count];
        let price = |&at: &usize| {
            let (each, stripes) = self.busy[at];
            each * (each * (stripes + 1.0)).powi(STEEPNESS)
        };
        for (link, (from, to, passed)) in self.links.iter().enumerate() {
            routes[*from][*to] = (passed.iter().map(price).sum(), Some(link));
        }
        (0..count).for_each(|site| routes[site][site] = (0.0, None));
        for relay in 0..count {
            let onward = routes[relay].clone();
            for row in &mut routes {
                let (to_relay, first) = row[relay];
                for (best, (rest, _)) in row.iter_mut().zip(&onward) {
                    if to_relay + rest < best.0 {
                        *best = (to_relay + rest, first);
                    }
                }
            }
        }
        routes
    }

    fn add(&mut self, routes: &Routes, from: usize, to: usize, stripes: f64) {
        let next = |&link: &usize| routes[self.links[link].1][to].1;
        for link in std::iter::successors(routes[from][to].1, next).take(self.sites.len()) {
            self.links[link].2.iter().for_each(|&at| self.busy[at].1 += stripes);
        }
    }
}
