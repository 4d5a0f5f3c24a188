//! A problem as a flow network, in whole chunks.

use std::collections::{BTreeMap, BTreeSet};

use gridspan_model::{Rate, Site};
use pathfinding::{directed::edmonds_karp::edmonds_karp_dense, prelude::bfs};

use crate::{Bottleneck, Flow, Limit, Problem};

/// More chunks than any job has, and small enough that sums of it do not overflow.
const UNLIMITED: i64 = 1 << 50;
/// Besides its round trip, a chunk that is asked for now spends about this long in queues.
const FETCH_DELAY_S: f64 = 0.1;

/// Sites are numbered, because the solver hashes vertices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Vertex {
    Start,
    Files(usize),
    /// The far side of the site's uplink, for arriving traffic.
    In(usize),
    Gateway(usize),
    Out(usize),
    Nodes(usize),
    End,
}

type Edge = (Vertex, Vertex);

pub struct Graph<'a> {
    problem: &'a Problem<'a>,
    sites: Vec<Site>,
    vertices: Vec<Vertex>,
}

pub struct MaxFlow {
    pub chunks: i64,
    edges: Vec<(Edge, i64)>,
    cut: Vec<(Edge, i64)>,
}

impl<'a> Graph<'a> {
    pub fn new(problem: &'a Problem) -> Self {
        let linked = problem.network.links.iter().flat_map(|link| [link.from, link.to]);
        let named = problem.supply.keys().chain(problem.crews.keys()).copied();
        let sites: Vec<Site> = linked.chain(named).collect::<BTreeSet<_>>().into_iter().collect();
        let mut graph = Self { problem, sites, vertices: vec![Vertex::Start, Vertex::End] };
        let edges = graph.capacities_by(1.0);
        let ends: BTreeSet<Vertex> = edges.into_iter().flat_map(|((a, b), _)| [a, b]).collect();
        graph
            .vertices
            .extend(ends.into_iter().filter(|v| !matches!(v, Vertex::Start | Vertex::End)));
        graph
    }

    /// Edmonds and Karp fill the shortest routes first, so chunks stay where they are if they can,
    /// and are relayed only when the direct link is full.
    pub fn flow_by(&self, finish_s: f64) -> MaxFlow {
        let capacities = self.capacities_by(finish_s);
        let (edges, chunks, cut) =
            edmonds_karp_dense(&self.vertices, &Vertex::Start, &Vertex::End, capacities);
        MaxFlow { chunks, edges, cut }
    }

    fn number(&self, site: Site) -> usize {
        self.sites.binary_search(&site).expect("every site of the problem is listed")
    }

    fn capacities_by(&self, finish_s: f64) -> Vec<(Edge, i64)> {
        use Vertex::*;
        let Problem { network, supply, crews, .. } = self.problem;
        let mut edges = Vec::new();
        for (&site, &chunks) in supply {
            let n = self.number(site);
            edges.extend([((Start, Files(n)), chunks as i64), ((Files(n), Gateway(n)), UNLIMITED)]);
        }
        for (&site, crew) in crews {
            let n = self.number(site);
            edges.push(((Gateway(n), Nodes(n)), UNLIMITED));
            edges.push(((Nodes(n), End), whole(crew.starts_by(finish_s))));
            for (&source, &chunks) in crew.buffered.iter().filter(|(s, _)| supply.contains_key(s)) {
                edges.push(((Files(self.number(source)), Nodes(n)), chunks as i64));
            }
        }
        for (n, &site) in self.sites.iter().enumerate() {
            let uplink = network.uplinks.get(&site).copied().unwrap_or_default();
            let open_s = self.last_arrival_s(site, finish_s);
            let limit = |rate: Option<Rate>| rate.map_or(UNLIMITED, |r| self.carried(r, open_s));
            edges.push(((In(n), Gateway(n)), limit(uplink.inbound)));
            edges.push(((Gateway(n), Out(n)), limit(uplink.outbound)));
        }
        for link in &network.links {
            let delay_s = link.round_trip.as_secs_f64() + FETCH_DELAY_S;
            let open_s = self.last_arrival_s(link.to, finish_s) - delay_s;
            let edge = (Out(self.number(link.from)), In(self.number(link.to)));
            edges.push((edge, self.carried(link.capacity, open_s)));
        }
        edges
    }

    /// A chunk that reaches `site` any later cannot be computed there in time.
    fn last_arrival_s(&self, site: Site, finish_s: f64) -> f64 {
        finish_s - self.problem.crews.get(&site).map_or(0.0, |crew| crew.tail.as_secs_f64())
    }

    fn carried(&self, rate: Rate, seconds: f64) -> i64 {
        let bytes = rate.bytes_per_second * self.problem.link_share * seconds;
        whole(bytes / self.problem.chunk_bytes as f64)
    }

    /// Takes a flow apart into routes, the shortest first.
    pub fn routes(&self, flow: &MaxFlow) -> Vec<Flow> {
        let mut left: BTreeMap<Edge, i64> = flow.edges.iter().copied().collect();
        let mut routes = Vec::new();
        loop {
            let onward = |&from: &Vertex| -> Vec<Vertex> {
                let edges = left.range((from, Vertex::Start)..=(from, Vertex::End));
                edges.filter(|(_, chunks)| **chunks > 0).map(|(&(_, to), _)| to).collect()
            };
            let Some(path) = bfs(&Vertex::Start, onward, |&vertex| vertex == Vertex::End) else {
                return routes;
            };
            let edges = || path.windows(2).map(|pair| (pair[0], pair[1]));
            let chunks = edges().map(|edge| left[&edge]).min().expect("a path has edges");
            edges().for_each(|edge| *left.entry(edge).or_default() -= chunks);
            routes.push(self.route(&path, chunks as u64));
        }
    }

    fn route(&self, path: &[Vertex], chunks: u64) -> Flow {
        let [_, Vertex::Files(from), middle @ .., Vertex::Nodes(to), _] = path else {
            unreachable!("every path leads from files to nodes");
        };
        let via = middle.iter().filter_map(|vertex| match vertex {
            Vertex::Gateway(n) if n != from && n != to => Some(self.sites[*n]),
            _ => None,
        });
        Flow { from: self.sites[*from], to: self.sites[*to], via: via.collect(), chunks }
    }

    pub fn bottleneck(&self, flow: &MaxFlow) -> Bottleneck {
        let limits = flow.cut.iter().filter_map(|&(edge, _)| match edge {
            (Vertex::Nodes(n), _) => Some(Limit::Nodes(self.sites[n])),
            (Vertex::Out(a), Vertex::In(b)) => Some(Limit::Link(self.sites[a], self.sites[b])),
            (Vertex::In(n), _) | (_, Vertex::Out(n)) => Some(Limit::Uplink(self.sites[n])),
            _ => None,
        });
        Bottleneck(limits.collect())
    }
}

fn whole(chunks: f64) -> i64 {
    (chunks as i64).clamp(0, UNLIMITED)
}
