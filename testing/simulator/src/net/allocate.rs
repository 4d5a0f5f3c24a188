//! Shares the links among the flows, as a fluid.
//!
//! Priorities are strict. Within one, all flows grow alike, each on its cheapest path with room,
//! until a link or an uplink is full; those that used it then look for a detour that beats waiting.
//! Like the fabric this is greedy, and may fall short of the maximum flow.

use std::{collections::BTreeMap, time::Duration};

use gridspan_model::{Priority, Route};

use super::{INTRA_SITE_DELAY, Net};
use crate::{process::Pid, world::SiteIndex};

/// Bytes a second below which a link counts as full.
const EPSILON: f64 = 1.0;

/// The network interface of a replica's log host, or of its store host of this number.
type Interface = (Pid, Option<usize>);

/// One flow that has bytes to send.
pub struct Demand {
    pub from: SiteIndex,
    pub to: SiteIndex,
    pub rail: usize,
    /// Of the sender and the receiver, where those are replicas.
    pub interfaces: [Option<Interface>; 2],
    pub priority: Priority,
    pub route: Route,
    pub waiting_bytes: f64,
    /// What the cables at its ends allow.
    pub most_bytes_per_second: f64,
}

/// The rate and the links that one flow is given.
#[derive(Clone, Default)]
pub struct Allotment {
    pub bytes_per_second: f64,
    /// Of the slowest path in use.
    pub delay: Duration,
    /// Each lane that it crosses, with its rate there.
    pub lanes: Vec<(usize, f64)>,
}

struct Path {
    lanes: Vec<usize>,
    cost_s: f64,
}

/// What has room: the lanes; each site's way out, its way in, and its inside; and, if they can bind,
/// each gateway's way out and way in. Last come the ways out and in of the replicas' hosts.
struct Residual<'a> {
    net: &'a Net,
    left: Vec<f64>,
    interfaces: BTreeMap<Interface, usize>,
}

struct Growing {
    demand: usize,
    path: Path,
    /// Places in `Residual::left`.
    uses: Vec<usize>,
}

/// `demands` are in order of priority. None gets more than would empty it in `step`.
pub fn allocate(net: &Net, demands: &[Demand], step: Duration) -> Vec<Allotment> {
    let lanes = net.lanes.iter().map(|lane| lane.rate.bytes_per_second);
    let caps = net.uplinks.iter().map(|cap| cap.map_or(f64::INFINITY, |cap| cap.bytes_per_second));
    let sites = caps.flat_map(|cap| [cap, cap, net.cable.bytes_per_second]);
    let (count, rate) = net.gateways;
    let gateways = rate.map(|rate| vec![rate.bytes_per_second; 2 * count * net.uplinks.len()]);
    let mut left = Vec::from_iter(lanes.chain(sites).chain(gateways.unwrap_or_default()));
    let mut interfaces = BTreeMap::new();
    for interface in demands.iter().flat_map(|demand| demand.interfaces).flatten() {
        interfaces.entry(interface).or_insert_with(|| {
            left.extend([net.cable.bytes_per_second; 2]);
            left.len() - 2
        });
    }
    let mut room = Residual { net, left, interfaces };
    let mut allotments = Vec::new();
    for class in demands.chunk_by(|a, b| a.priority == b.priority) {
        allotments.extend(room.fill(class, step));
    }
    allotments
}

impl Residual<'_> {
    fn fill(&mut self, demands: &[Demand], step: Duration) -> Vec<Allotment> {
        let mut allotments = vec![Allotment::default(); demands.len()];
        let wanted = |demand: &Demand| {
            (demand.waiting_bytes / step.as_secs_f64()).min(demand.most_bytes_per_second) + EPSILON
        };
        let mut lacking: Vec<f64> = demands.iter().map(wanted).collect();
        let worth_s: Vec<f64> = demands.iter().map(|demand| self.cost_of_waiting(demand)).collect();
        let mut growing: Vec<Growing> = Vec::new();
        let mut unrouted: Vec<usize> = (0..demands.len()).collect();
        loop {
            growing.extend(
                unrouted.drain(..).filter_map(|at| self.place(at, &demands[at], worth_s[at])),
            );
            let mut users = vec![0.0; self.left.len()];
            growing.iter().flat_map(|flow| &flow.uses).for_each(|&place| users[place] += 1.0);
            let shares =
                growing.iter().flat_map(|flow| &flow.uses).map(|&at| self.left[at] / users[at]);
            let Some(growth) =
                shares.chain(growing.iter().map(|f| lacking[f.demand])).reduce(f64::min)
            else {
                return allotments;
            };
            for flow in &growing {
                flow.uses.iter().for_each(|&place| self.left[place] -= growth);
                lacking[flow.demand] -= growth;
                allotments[flow.demand].grow(self.net, &flow.path, growth);
            }
            growing.retain(|flow| lacking[flow.demand] > 0.0);
            let blocked = |flow: &mut Growing| flow.uses.iter().any(|&at| self.left[at] < EPSILON);
            unrouted.extend(growing.extract_if(.., blocked).map(|flow| flow.demand));
        }
    }

    /// What a detour must cost less than. Like the fabric, it reckons with a link's whole capacity,
    /// whatever higher priorities take of it.
    fn cost_of_waiting(&self, demand: &Demand) -> f64 {
        let Some(best) = self.cheapest(demand, |_| true) else { return 0.0 };
        let rates =
            best.lanes.iter().map(|&lane| self.net.lanes[lane].rate.bytes_per_second.max(EPSILON));
        let draining_s = demand.waiting_bytes / rates.fold(f64::INFINITY, f64::min);
        best.cost_s + if demand.route == Route::Any { draining_s } else { 0.0 }
    }

    fn place(&self, at: usize, demand: &Demand, worth_s: f64) -> Option<Growing> {
        let has_room = |place: &usize| self.left[*place] >= EPSILON;
        let path =
            self.cheapest(demand, |lane| self.uses(lane, demand.rail).all(|it| has_room(&it)))?;
        let uses = path.lanes.iter().flat_map(|&lane| self.uses(lane, demand.rail));
        let mut uses: Vec<usize> = uses.collect();
        // What comes to a gateway also leaves it, for a node or a replica, and the reverse.
        let ends =
            [(demand.to, 0), (demand.from, 1)].into_iter().filter(|_| !path.lanes.is_empty());
        uses.extend(ends.filter_map(|(site, way)| Some(self.of_gateway(site, demand.rail)? + way)));
        let ways = demand.interfaces.iter().zip(0..);
        uses.extend(ways.clone().filter_map(|(end, way)| Some(self.interfaces[&(*end)?] + way)));
        if path.lanes.is_empty() {
            // Between a gateway and a replica's host there are only their two interfaces.
            let way = ways.filter_map(|(end, way)| end.and(Some(1 - way))).next();
            let gateway = self.of_gateway(demand.from, demand.rail).zip(way);
            uses.push(gateway.map_or(self.of_site(demand.from) + 2, |(place, way)| place + way));
        }
        (path.cost_s <= worth_s && uses.iter().all(has_room)).then_some(Growing {
            demand: at,
            path,
            uses,
        })
    }

    fn of_site(&self, site: SiteIndex) -> usize {
        self.net.lanes.len() + 3 * site
    }

    fn of_gateway(&self, site: SiteIndex, rail: usize) -> Option<usize> {
        let count = self.net.gateways.1.and(Some(self.net.gateways.0))?;
        let places = &self.net.gateway_places[site];
        let place = places[rail.checked_rem(places.len())?];
        Some(self.of_site(self.net.uplinks.len()) + 2 * (site * count + place))
    }

    fn uses(&self, lane: usize, rail: usize) -> impl Iterator<Item = usize> {
        let (from, to) = (self.net.lanes[lane].from, self.net.lanes[lane].to);
        let gateways = [self.of_gateway(from, rail), self.of_gateway(to, rail).map(|out| out + 1)];
        [lane, self.of_site(from), self.of_site(to) + 1]
            .into_iter()
            .chain(gateways.into_iter().flatten())
    }

    fn cheapest(&self, demand: &Demand, has_room: impl Fn(usize) -> bool) -> Option<Path> {
        let (lanes, penalty_s) = (&self.net.lanes, demand.priority.hop_penalty_s());
        let price_s = |lane: usize| lanes[lane].spec.rtt_ms / 2e3 + penalty_s;
        let direct = || {
            lanes
                .iter()
                .position(|l| (l.from, l.to, l.carries_bulk) == (demand.from, demand.to, true))
        };
        if demand.from == demand.to {
            return Some(Path { lanes: Vec::new(), cost_s: 0.0 });
        } else if demand.route == Route::Direct
            && let Some(lane) = direct()
        {
            return has_room(lane).then(|| Path { lanes: vec![lane], cost_s: price_s(lane) });
        }
        let mut best = vec![(f64::INFINITY, 0); self.net.uplinks.len()];
        best[demand.from].0 = 0.0;
        let mut improved = true;
        while std::mem::take(&mut improved) {
            for (index, lane) in lanes.iter().enumerate().filter(|(_, lane)| lane.carries_bulk) {
                let cost_s = best[lane.from].0 + price_s(index);
                if cost_s < best[lane.to].0.min(best[demand.to].0) && has_room(index) {
                    (best[lane.to], improved) = ((cost_s, index), true);
                }
            }
        }
        let cost_s = Some(best[demand.to].0).filter(|cost_s| cost_s.is_finite())?;
        let into = |site: SiteIndex| (site != demand.from).then(|| best[site].1);
        let path = std::iter::successors(into(demand.to), |&lane| into(lanes[lane].from));
        Some(Path { lanes: path.collect(), cost_s })
    }
}

impl Allotment {
    fn grow(&mut self, net: &Net, path: &Path, growth: f64) {
        let delay: Duration = path.lanes.iter().map(|&lane| net.lanes[lane].delay()).sum();
        self.delay = self.delay.max(delay + INTRA_SITE_DELAY);
        self.bytes_per_second += growth;
        for &lane in &path.lanes {
            match self.lanes.iter_mut().find(|(known, _)| *known == lane) {
                Some((_, rate)) => *rate += growth,
                None => self.lanes.push((lane, growth)),
            }
        }
    }
}
