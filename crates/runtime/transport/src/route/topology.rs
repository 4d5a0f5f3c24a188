//! The overlay's graph, as the adverts describe it.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, OnceLock},
    time::Duration,
};

use foldhash::HashMap;
use gridspan_model::{Peer, Rails, Role, SickParts, Site, Throughput};

use super::shortest_paths::ShortestPaths;
use crate::frame::{Advert, Incarnation, Path};

/// This member's index.
pub const ME: usize = 0;

/// What passing through one more process costs a control message, with a margin that keeps routes
/// from following noise in the round trips.
const CONTROL_HOP_SECONDS: f64 = 0.001;

/// Outweighs any round trip, so that control messages pass through a sick member only if they must.
const SICK_HOP_SECONDS: f64 = 10.0;

/// Outweighs a detour and no sick member, so that a spare path shares as few healthy ones as it can.
const SHARED_HOP_SECONDS: f64 = 1.0;

/// Outweighs any delay, so that the path with the fewest wide-area hops wins.
const WIDE_HOP_SECONDS: f64 = 1000.0;

/// Outweighs any delay or queue, so that a path changes rail only if it must.
pub const RAIL_CHANGE_SECONDS: f64 = 100.0;

/// A peer may claim any round trip; sums of these must not overflow.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(10);

/// A gateway or a replica in the graph, with this member's paths to it.
pub struct Member {
    pub peer: Peer,
    pub incarnation: Incarnation,
    pub throughput: Option<Throughput>,
    pub edges: Range<usize>,
    /// The path of least delay, if any leads there.
    pub quickest: Option<Path>,
    /// Found when first asked for.
    spare: OnceLock<Option<Path>>,
    pub delay: Duration,
    /// The edges of the bulk path with the fewest wide-area hops.
    pub straightest: Option<Vec<usize>>,
}

/// One direction between two members that both hear each other.
#[derive(Clone, Copy)]
pub struct Edge {
    pub from: usize,
    pub to: usize,
    pub incarnations: (Incarnation, Incarnation),
    pub sites: (Site, Site),
    pub round_trip: Duration,
    generation: u64,
    is_wide: bool,
    /// True of every edge inside a site. Between sites, only the edges of the [`Rails`] carry bulk.
    pub carries_bulk: bool,
    /// One edge of each link between sites is its first, and is the one that probes it.
    pub is_first: bool,
    /// From one gateway of a site to another. Bytes that take it load two machines instead of one.
    pub changes_rail: bool,
}

impl Edge {
    pub fn is_wide(&self) -> bool {
        self.is_wide
    }

    pub fn delay(&self) -> Duration {
        self.round_trip / 2
    }
}

/// The graph of members and edges, as seen from this member.
pub struct Topology {
    pub members: Vec<Member>,
    pub edges: Vec<Edge>,
    /// Of each site that has a gateway in reach.
    pub rails: BTreeMap<Site, Rails>,
    pub sick: SickParts,
    /// The edges that carry bulk on each direction of each link.
    by_link: HashMap<(Site, Site), Vec<usize>>,
    by_incarnation: HashMap<Incarnation, usize>,
    by_peer: HashMap<Peer, usize>,
}

impl Topology {
    pub fn new(me: Peer, adverts: &BTreeMap<Peer, Arc<Advert>>) -> Self {
        let others = adverts.values().filter(|advert| advert.peer != me);
        let adverts: Vec<&Advert> =
            [&adverts[&me]].into_iter().chain(others).map(|a| &**a).collect();
        let mut topology = Self {
            members: Vec::new(),
            edges: Vec::new(),
            rails: BTreeMap::new(),
            sick: SickParts::default(),
            by_link: HashMap::default(),
            by_incarnation: adverts
                .iter()
                .zip(0..)
                .map(|(advert, index)| (advert.incarnation, index))
                .collect(),
            by_peer: adverts.iter().zip(0..).map(|(advert, index)| (advert.peer, index)).collect(),
        };
        (0..adverts.len()).for_each(|member| topology.add_member(member, &adverts));
        topology.find_quickest_paths();
        topology.collect_sick_parts(&adverts);
        topology.lay_rails();
        topology.choose_bulk_edges();
        topology.find_straightest_paths();
        topology
    }

    fn add_member(&mut self, from: usize, adverts: &[&Advert]) {
        let (advert, first) = (adverts[from], self.edges.len());
        for adjacency in &advert.neighbours {
            let Some(&to) = self.by_incarnation.get(&adjacency.incarnation) else { continue };
            if adverts[to].neighbours.iter().any(|back| back.incarnation == advert.incarnation) {
                self.edges.push(Edge {
                    from,
                    to,
                    incarnations: (advert.incarnation, adjacency.incarnation),
                    sites: (advert.peer.site, adverts[to].peer.site),
                    round_trip: adjacency.round_trip.min(LONGEST_ROUND_TRIP),
                    generation: adjacency.generation,
                    is_wide: advert.peer.site != adverts[to].peer.site,
                    carries_bulk: false,
                    is_first: false,
                    changes_rail: advert.peer.site == adverts[to].peer.site
                        && [advert.peer.role, adverts[to].peer.role] == [Role::Gateway; 2],
                });
            }
        }
        self.members.push(Member {
            peer: advert.peer,
            incarnation: advert.incarnation,
            throughput: advert.throughput,
            edges: first..self.edges.len(),
            quickest: None,
            spare: OnceLock::new(),
            delay: Duration::ZERO,
            straightest: None,
        });
    }

    fn control_price(&self, edge: usize) -> f64 {
        let edge = &self.edges[edge];
        let is_sick = self.sick.is_sick(self.members[edge.to].peer);
        edge.delay().as_secs_f64() + if is_sick { SICK_HOP_SECONDS } else { CONTROL_HOP_SECONDS }
    }

    fn find_quickest_paths(&mut self) {
        let tree = ShortestPaths::find(self, |edge| self.control_price(edge));
        for member in 0..self.members.len() {
            if let Some(edges) = tree.edges_to(self, member) {
                self.members[member].quickest = Some(self.path(&edges));
                self.members[member].delay = edges.iter().map(|&e| self.edges[e].delay()).sum();
            }
        }
    }

    /// A member is believed only about its own site, and only while it is in reach.
    fn collect_sick_parts(&mut self, adverts: &[&Advert]) {
        for (member, advert) in self.members.iter().zip(adverts) {
            let believed = advert.sick.iter().filter(|sick| sick.host.site() == member.peer.site);
            self.sick.0.extend(believed.filter(|_| member.quickest.is_some()).cloned());
        }
        if !self.sick.0.is_empty() {
            self.find_quickest_paths();
        }
    }

    /// Adverts outlive their members, so all agree on a gateway's rail while others are down.
    fn lay_rails(&mut self) {
        let peers = self.members.iter().map(|member| member.peer);
        let mut gateways: Vec<Peer> = peers.filter(|peer| peer.role == Role::Gateway).collect();
        gateways.sort();
        for site in gateways.chunk_by(|a, b| a.site == b.site) {
            let rails = Rails::new(site, |&gateway| {
                let reachable = self.reachable().map(|member| member.peer);
                self.quickest_to(gateway).is_some() && !self.sick.passes_over(gateway, reachable)
            });
            self.rails.extend(rails.gateway(0).map(|first| (first.site, rails)));
        }
    }

    fn choose_bulk_edges(&mut self) {
        let mut links: BTreeMap<_, BTreeMap<_, usize>> = BTreeMap::new();
        for (index, edge) in self.edges.iter_mut().enumerate() {
            let (from, to) = (&self.members[edge.from], &self.members[edge.to]);
            edge.carries_bulk = from.quickest.is_some() && !edge.is_wide();
            if from.quickest.is_some() && edge.is_wide() {
                links.entry(edge.sites).or_default().insert((from.peer, to.peer), index);
            }
        }
        for ((from, to), edges) in links {
            let rails = self.rails.get(&from).zip(self.rails.get(&to));
            let pairs = rails.map(|(from, to)| from.pairs(to)).unwrap_or_default();
            let mut chosen: Vec<usize> =
                pairs.iter().filter_map(|it| edges.get(it)).copied().collect();
            // A firewall may let through only gateways that are on different rails.
            chosen.extend(edges.values().next().filter(|_| chosen.is_empty()));
            chosen.iter().for_each(|&index| self.edges[index].carries_bulk = true);
            self.edges[chosen[0]].is_first = true;
            self.by_link.insert((from, to), chosen);
        }
    }

    fn find_straightest_paths(&mut self) {
        let tree = ShortestPaths::find(self, |index| match &self.edges[index] {
            edge if !edge.carries_bulk => f64::INFINITY,
            edge if edge.is_wide() => self.control_price(index) + WIDE_HOP_SECONDS,
            edge if edge.changes_rail => self.control_price(index) + RAIL_CHANGE_SECONDS,
            _ => self.control_price(index),
        });
        for member in 0..self.members.len() {
            self.members[member].straightest = tree.edges_to(self, member);
        }
    }

    pub fn path(&self, edges: &[usize]) -> Path {
        let rest = edges.iter().map(|&edge| self.edges[edge].incarnations.1);
        [self.members[ME].incarnation].into_iter().chain(rest).collect()
    }

    pub fn wide_hops(&self, edges: &[usize]) -> usize {
        edges.iter().filter(|&&edge| self.edges[edge].is_wide()).count()
    }

    pub fn index_of(&self, peer: Peer) -> Option<usize> {
        self.by_peer.get(&peer).copied()
    }

    pub fn living(&self, incarnation: Incarnation) -> Option<&Member> {
        self.by_incarnation.get(&incarnation).map(|&index| &self.members[index])
    }

    pub fn quickest_to(&self, peer: Peer) -> Option<Path> {
        self.members[self.index_of(peer)?].quickest.clone()
    }

    /// A second path, which avoids the gateways of the quickest wherever there are others.
    pub fn spare_to(&self, peer: Peer) -> Option<Path> {
        let target = self.index_of(peer)?;
        let quickest = self.members[target].quickest.as_ref()?;
        let price = |edge: usize| {
            let is_shared = quickest.contains(&self.edges[edge].incarnations.1);
            self.control_price(edge) + if is_shared { SHARED_HOP_SECONDS } else { 0.0 }
        };
        let find = || {
            let edges = ShortestPaths::find(self, price).edges_to(self, target)?;
            Some(self.path(&edges)).filter(|path| path != quickest)
        };
        self.members[target].spare.get_or_init(find).clone()
    }

    pub fn reachable(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.quickest.is_some())
    }

    /// The edges that carry bulk between sites: for each direction of a link, one for each rail.
    pub fn links(&self) -> impl Iterator<Item = &Edge> {
        self.edges.iter().filter(|edge| edge.carries_bulk && edge.is_wide())
    }

    /// Those of [`Self::links`] that lead from this member.
    pub fn own_links(&self) -> impl Iterator<Item = &Edge> {
        let own = self.edges[self.members[ME].edges.clone()].iter();
        own.filter(|edge| edge.carries_bulk && edge.is_wide())
    }

    /// Those of [`Self::links`] that lead from one site to another.
    pub fn pairs(&self, sites: (Site, Site)) -> impl Iterator<Item = &Edge> + Clone {
        self.by_link.get(&sites).into_iter().flatten().map(|&index| &self.edges[index])
    }

    /// One edge for each direction of each working link between sites.
    pub fn first_edges(&self) -> impl Iterator<Item = &Edge> {
        self.edges.iter().filter(|edge| edge.is_first)
    }

    /// The edges of an earlier graph on which frames may have been lost since.
    pub fn broken_since(&self, earlier: &Self) -> Vec<(Incarnation, Incarnation)> {
        let intact = |old: &Edge| {
            let from = self.living(old.incarnations.0).filter(|member| member.quickest.is_some());
            let edges = from.map_or(&[][..], |member| &self.edges[member.edges.clone()]);
            edges
                .iter()
                .any(|new| (new.incarnations, new.generation) == (old.incarnations, old.generation))
        };
        let in_use = |edge: &&Edge| earlier.members[edge.from].quickest.is_some();
        earlier.edges.iter().filter(in_use).filter(|e| !intact(e)).map(|e| e.incarnations).collect()
    }
}
