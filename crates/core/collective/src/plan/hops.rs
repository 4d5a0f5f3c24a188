//! The ways from one member's leader to another's.
//!
//! Only a site with ranks can copy or add. The gateways of the others only pass bytes on, so a path
//! through them counts as one hop.

use std::{collections::BTreeMap, time::Duration};

use gridspan_model::{Link, Network, Rate, Site};
use pathfinding::prelude::{bfs_reach, dijkstra};

use super::Measurements;

/// What one leader can send, and what it can receive, through its node and its gateway.
const LEADER_MBIT: f64 = 4000.0;
/// Assumed between members that no measured path joins.
const UNKNOWN_MBIT: f64 = 20.0;
const UNKNOWN_DELAY_SECONDS: f64 = 0.05;
/// The paths between two members that are looked for, beside their link.
const MOST_RELAYED_PATHS: usize = 6;
/// Two members that have a link use relays only if those add this part to what the members' own
/// links carry out of one or into the other.
const LEAST_RELAYED_GAIN: f64 = 0.25;

/// One way from a member to another, by their indices.
#[derive(Clone, Debug)]
pub(super) struct Hop {
    pub from: usize,
    pub to: usize,
    pub delay_seconds: f64,
    /// Of its narrowest link.
    pub bytes_per_second: f64,
    /// The links and the ends that its bytes keep busy.
    pub resources: Vec<usize>,
    /// Whether any hop between these two leads through another site.
    pub has_relays: bool,
}

/// The wide area as a communicator's sites can use it.
#[derive(Clone, Debug)]
pub struct Hops {
    members: Vec<Site>,
    /// In bytes a second, by resource: the measured links, and then each member's two directions.
    pub(super) capacities: Vec<f64>,
    pub(super) all: Vec<Hop>,
    /// By member.
    pub(super) leaving: Vec<Vec<usize>>,
    pub(super) entering: Vec<Vec<usize>>,
}

/// A path of measured links, and the rate that earlier paths between its ends have left it.
type Path = (Vec<usize>, f64);

impl Hops {
    pub fn new(measurements: &Measurements, members: &[Site]) -> Self {
        let rate = |kbit: u32| f64::from(kbit) * 125.0;
        let place = |&name: &Site| measurements.sites.iter().position(|site| site.name == name);
        let places = Vec::from_iter(members.iter().map(place));
        let mut capacities = Vec::from_iter(measurements.links.iter().map(|link| rate(link.kbit)));
        for place in &places {
            let caps = place.map_or([None; 2], |place| measurements.sites[place].uplink_kbit);
            let leader = Rate::from_mbit(LEADER_MBIT).bytes_per_second;
            capacities.extend(caps.map(|cap| cap.map_or(leader, rate).min(leader)));
        }
        let no_hops = vec![Vec::new(); members.len()];
        let mut hops = Self {
            members: members.to_vec(),
            capacities,
            all: Vec::new(),
            leaving: no_hops.clone(),
            entering: no_hops,
        };
        let finder = PathFinder::new(measurements, &places);
        for (from, to) in pairs(members.len()) {
            let ends = places[from].zip(places[to]);
            let paths = ends.map(|(from, to)| finder.paths(from, to)).unwrap_or_default();
            let has_relays = paths.iter().any(|(links, _)| links.len() > 1);
            for (resources, bytes_per_second) in paths {
                let round_trips = resources.iter().map(|&link| finder.round_trip(link));
                let delay_seconds = round_trips.sum::<u64>() as f64 / 2e6;
                let hop = Hop { from, to, delay_seconds, bytes_per_second, resources, has_relays };
                hops.add(hop, measurements.links.len());
            }
        }
        hops.join_the_rest(measurements.links.len());
        hops
    }

    /// How many sites have ranks.
    pub fn members(&self) -> usize {
        self.members.len()
    }

    /// Whether bytes from one member to another should be free to pass through other sites.
    pub fn has_relays(&self, from: usize, to: usize) -> bool {
        let mut leaving = self.leaving[from].iter().map(|&hop| &self.all[hop]);
        leaving.find(|hop| hop.to == to).is_none_or(|hop| hop.has_relays)
    }

    /// All hops between two members as one link.
    pub fn as_network(&self) -> Network {
        let mut links = BTreeMap::new();
        for hop in &self.all {
            let link = links.entry((hop.from, hop.to)).or_insert(Link {
                from: self.members[hop.from],
                to: self.members[hop.to],
                capacity: Rate::default(),
                used: Rate::default(),
                round_trip: Duration::ZERO,
            });
            link.capacity.bytes_per_second += hop.bytes_per_second;
            link.round_trip = link.round_trip.max(Duration::from_secs_f64(2.0 * hop.delay_seconds));
        }
        Network { links: links.into_values().collect(), ..Network::default() }
    }

    fn add(&mut self, mut hop: Hop, links: usize) {
        hop.resources.extend([links + 2 * hop.from, links + 2 * hop.to + 1]);
        self.leaving[hop.from].push(self.all.len());
        self.entering[hop.to].push(self.all.len());
        self.all.push(hop);
    }

    /// Afterwards every member can reach every other, whatever has been measured.
    fn join_the_rest(&mut self, links: usize) {
        let onward = |&site: &usize| self.leaving[site].iter().map(|&hop| self.all[hop].to);
        let reach = |from| Vec::from_iter(bfs_reach(from, onward));
        let reached = Vec::from_iter((0..self.members()).map(reach));
        for (from, to) in pairs(self.members()).filter(|(from, to)| !reached[*from].contains(to)) {
            let bytes_per_second = Rate::from_mbit(UNKNOWN_MBIT).bytes_per_second;
            let hop = Hop {
                from,
                to,
                delay_seconds: UNKNOWN_DELAY_SECONDS,
                bytes_per_second,
                resources: vec![self.capacities.len()],
                has_relays: true,
            };
            self.capacities.push(bytes_per_second);
            self.add(hop, links);
        }
    }
}

fn pairs(count: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..count).flat_map(move |from| (0..count).map(move |to| (from, to))).filter(|(a, b)| a != b)
}

/// Finds paths between members. It names sites by their places in the measurements.
struct PathFinder<'a> {
    measurements: &'a Measurements,
    is_member: Vec<bool>,
    /// The links that leave each site.
    leaving: Vec<Vec<usize>>,
}

impl<'a> PathFinder<'a> {
    fn new(measurements: &'a Measurements, places: &[Option<usize>]) -> Self {
        let sites = measurements.sites.len();
        let mut leaving = vec![Vec::new(); sites];
        for (index, link) in measurements.links.iter().enumerate() {
            leaving[link.from].push(index);
        }
        let is_member = (0..sites).map(|site| places.contains(&Some(site))).collect();
        Self { measurements, is_member, leaving }
    }

    fn round_trip(&self, link: usize) -> u64 {
        self.measurements.links[link].round_trip_microseconds.into()
    }

    /// The direct link, and the paths through sites without ranks that are worth using.
    fn paths(&self, from: usize, to: usize) -> Vec<Path> {
        let links = &self.measurements.links;
        let direct = self.leaving[from].iter().copied().find(|&link| links[link].to == to);
        let mut spare_kbit = Vec::from_iter(links.iter().map(|link| link.kbit));
        direct.inspect(|&link| spare_kbit[link] = 0);
        let next = || self.take_quickest(from, to, &mut spare_kbit);
        let mut relayed = Vec::from_iter(std::iter::from_fn(next).take(MOST_RELAYED_PATHS));
        let Some(direct) = direct else { return relayed };
        let rate = |link: &super::measurements::MeasuredLink| f64::from(link.kbit) * 125.0;
        let own = links.iter().filter(|link| self.is_member[link.from] && self.is_member[link.to]);
        let outwards: f64 = own.clone().filter(|link| link.from == from).map(rate).sum();
        let inwards: f64 = own.filter(|link| link.to == to).map(rate).sum();
        let gain: f64 = relayed.iter().map(|(_, rate)| rate).sum();
        if gain < LEAST_RELAYED_GAIN * outwards.min(inwards) {
            relayed.clear();
        }
        relayed.insert(0, (vec![direct], rate(&links[direct])));
        relayed
    }

    fn take_quickest(&self, from: usize, to: usize, spare_kbit: &mut [u32]) -> Option<Path> {
        let links = &self.measurements.links;
        let usable = |site: usize| {
            let leaving = self.leaving[site].iter().copied().filter(|&link| spare_kbit[link] > 0);
            leaving.filter(|&link| links[link].to == to || !self.is_member[links[link].to])
        };
        let onward =
            |&site: &usize| usable(site).map(|link| (links[link].to, self.round_trip(link)));
        let (sites, _) = dijkstra(&from, onward, |&site| site == to)?;
        let between = |two: &[usize]| usable(two[0]).find(|&link| links[link].to == two[1]);
        let path: Vec<usize> = sites.windows(2).map(between).collect::<Option<_>>()?;
        let kbit = path.iter().map(|&link| spare_kbit[link]).min()?;
        path.iter().for_each(|&link| spare_kbit[link] -= kbit);
        Some((path, f64::from(kbit) * 125.0))
    }
}
