//! The most that one site can send to another, over all routes at once.
//!
//! The scheduler asks this for every site on the log's thread. So the links are indexed once, each
//! answer is kept, and Dinitz's algorithm fills all routes of one length in a single pass.

use std::{
    cell::RefCell,
    collections::{BTreeMap, VecDeque},
};

use gridspan_model::{Network, Rate, Site};

/// In bytes a second: more than any link, and small enough that sums do not overflow.
const UNLIMITED: f64 = 1e12;

/// The maximum flows of one network.
pub struct Flows {
    /// Each site is two vertices: this one, where its links arrive, and the next, where they leave.
    vertices: BTreeMap<Site, usize>,
    /// By vertex: the cap on all that arrives, or all that leaves.
    caps: Vec<u64>,
    /// By vertex: the edges that leave it, and where each leads. Edge `e ^ 1` is the reverse of `e`.
    edges: Vec<Vec<(usize, usize)>>,
    /// By edge.
    capacities: Vec<u64>,
    known: RefCell<BTreeMap<(usize, usize), u64>>,
}

/// What is left of the edges, while routes of one length are being filled.
struct Residual<'a> {
    edges: &'a [Vec<(usize, usize)>],
    left: Vec<u64>,
    /// From the source, by vertex. `None` for a vertex that leads nowhere.
    hops: Vec<Option<u32>>,
}

/// For one question. Use [`Flows`] for several about the same network.
pub fn max_flow(network: &Network, from: Site, to: Site) -> Rate {
    Flows::of(network).between(from, to)
}

fn whole(rate: Rate) -> u64 {
    rate.bytes_per_second.clamp(0.0, UNLIMITED) as u64
}

impl Flows {
    pub fn of(network: &Network) -> Self {
        let (vertices, caps, edges, capacities, known) = Default::default();
        let mut flows = Self { vertices, caps, edges, capacities, known };
        for link in &network.links {
            let [from, to] = [link.from, link.to].map(|site| flows.vertex(network, site));
            flows.join(from + 1, to, whole(link.capacity));
        }
        flows
    }

    fn vertex(&mut self, network: &Network, site: Site) -> usize {
        let vertex = *self.vertices.entry(site).or_insert(self.edges.len());
        if vertex == self.edges.len() {
            let uplink = network.uplinks.get(&site).copied().unwrap_or_default();
            let caps =
                [[uplink.inbound, uplink.gateways_in], [uplink.outbound, uplink.gateways_out]];
            let [inward, outward] = caps
                .map(|caps| caps.into_iter().flatten().map(whole).fold(UNLIMITED as u64, u64::min));
            self.caps.extend([inward, outward]);
            self.edges.resize(vertex + 2, Vec::new());
            self.join(vertex, vertex + 1, inward.min(outward));
        }
        vertex
    }

    fn join(&mut self, from: usize, to: usize, capacity: u64) {
        let edge = self.capacities.len();
        self.edges[from].push((edge, to));
        self.edges[to].push((edge ^ 1, from));
        self.capacities.extend([capacity, 0]);
    }

    pub fn between(&self, from: Site, to: Site) -> Rate {
        let bytes_per_second = match self.vertices.get(&from).zip(self.vertices.get(&to)) {
            _ if from == to => UNLIMITED,
            Some((&from, &to)) => {
                let mut known = self.known.borrow_mut();
                *known.entry((from, to)).or_insert_with(|| self.solve(from + 1, to)) as f64
            }
            None => 0.0,
        };
        Rate { bytes_per_second }
    }

    fn solve(&self, source: usize, sink: usize) -> u64 {
        // The narrowest cut is mostly at one end, and knowing that spares the search for longer routes.
        let leaving: u64 = self.edges[source].iter().map(|&(edge, _)| self.capacities[edge]).sum();
        let arriving = self.edges[sink].iter().map(|&(edge, _)| self.capacities[edge ^ 1]).sum();
        let most = self.caps[source].min(self.caps[sink]).min(leaving).min(arriving);
        let mut residual =
            Residual { edges: &self.edges, left: self.capacities.clone(), hops: Vec::new() };
        let mut sent = 0;
        while sent < most && residual.count_hops(source, sink) {
            sent += residual.push(source, sink, most - sent);
        }
        sent
    }
}

impl Residual<'_> {
    /// Returns whether the sink can be reached.
    fn count_hops(&mut self, source: usize, sink: usize) -> bool {
        self.hops = vec![None; self.edges.len()];
        self.hops[source] = Some(0);
        let mut queue = VecDeque::from([(source, 0)]);
        while let Some((vertex, hops)) = queue.pop_front().filter(|_| self.hops[sink].is_none()) {
            for &(edge, next) in &self.edges[vertex] {
                if self.left[edge] > 0 && self.hops[next].is_none() {
                    self.hops[next] = Some(hops + 1);
                    queue.push_back((next, hops + 1));
                }
            }
        }
        self.hops[sink].is_some()
    }

    /// Sends up to `most` along the shortest routes, and returns how much that was.
    fn push(&mut self, vertex: usize, sink: usize, most: u64) -> u64 {
        if vertex == sink {
            return most;
        }
        let onward = self.hops[vertex].map(|hops| hops + 1);
        let mut sent = 0;
        for &(edge, next) in &self.edges[vertex] {
            if self.left[edge] > 0 && self.hops[next] == onward {
                let more = self.push(next, sink, self.left[edge].min(most - sent));
                self.left[edge] -= more;
                self.left[edge ^ 1] += more;
                sent += more;
                if sent == most {
                    return sent;
                }
            }
        }
        self.hops[vertex] = None;
        sent
    }
}

#[cfg(test)]
mod tests {
    use gridspan_model::{Link, Uplink};
    use proptest::prelude::*;

    use super::*;

    const SITES: usize = 6;

    proptest! {
        /// A relay's cap is cut by putting its way in on one side, and its way out on the other.
        #[test]
        fn the_flow_is_the_narrowest_cut(
            links in prop::collection::btree_map((0..SITES, 0..SITES), 0..50_u32, 0..25),
            caps in prop::collection::vec(prop::array::uniform2(1..150_u32), SITES),
        ) {
            let site = |index: usize| format!("s{index}").parse::<Site>().unwrap();
            let rate = |bytes: u32| Rate { bytes_per_second: bytes.into() };
            let mut network = Network::default();
            for (&(from, to), &bytes) in &links {
                let (used, round_trip) = Default::default();
                let capacity = rate(bytes);
                network.links.push(Link { from: site(from), to: site(to), capacity, used, round_trip });
            }
            for (index, caps) in caps.iter().enumerate() {
                let [inbound, gateways_out] = caps.map(|cap| Some(rate(cap)));
                network.uplinks.insert(site(index), Uplink { inbound, gateways_out, ..Uplink::default() });
            }
            let cuts = (0..1_u32 << (2 * SITES)).filter(|near| near & 0b1111 == 0b0011).map(|near| {
                let is_cut = |from: usize, to: usize| near >> from & 1 > near >> to & 1;
                let links = links.iter().filter(|((from, to), _)| is_cut(2 * from + 1, 2 * to));
                let relays = (0..SITES).filter(|relay| is_cut(2 * relay, 2 * relay + 1));
                let relays = relays.map(|relay| caps[relay][0].min(caps[relay][1]));
                links.map(|(_, &bytes)| bytes).chain(relays).sum()
            });
            let narrowest = cuts.chain([caps[0][1], caps[1][0]]).min().unwrap();
            prop_assert_eq!(max_flow(&network, site(0), site(1)), rate(narrowest));
        }
    }
}
