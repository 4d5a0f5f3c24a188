//! Measured rates in; shares, routes and a forecast out.
//!
//! This is divisible-load scheduling in its steady-state form. For a given finishing time, each link
//! can carry so many chunks and each site can start so many, and whether all the remaining chunks fit
//! is a maximum-flow problem. Bisection finds the earliest time at which they do. The flow at that
//! time is the shares and their routes, and the minimum cut just before it is the bottleneck.

mod bottleneck;
mod graph;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, time::Duration};

pub use bottleneck::{Bottleneck, Limit};
use graph::Graph;
use gridspan_model::{Network, Rate, Site};
use serde::Serialize;

/// The search for the finishing time runs from a millisecond to three years.
const HORIZON_S: [f64; 2] = [1e-3, 1e8];
/// Halvings of that range, on a logarithmic scale, that leave an error of 0.04%.
const HALVINGS: usize = 16;

/// What is left of a job, and what there is to do it with.
#[derive(Clone, Debug)]
pub struct Problem<'a> {
    pub network: &'a Network,
    /// The part of each link that the job can count on.
    pub link_share: f64,
    pub chunk_bytes: u64,
    /// The chunks that nobody has started, by the site whose files they are in.
    pub supply: BTreeMap<Site, u64>,
    pub crews: BTreeMap<Site, Crew>,
}

/// One site's nodes.
#[derive(Clone, Debug, Default)]
pub struct Crew {
    /// May be a fraction, when jobs share the site.
    pub nodes: f64,
    /// Chunks that the nodes have in hand.
    pub granted: u64,
    pub chunk_time: Duration,
    /// Until it can start a chunk. Negative when these figures are that old.
    pub ready_in_s: f64,
    /// From the start of its last chunk until that chunk's output is on the replicas.
    pub tail: Duration,
    /// Unstarted chunks that are here already, by the site that they came from.
    pub buffered: BTreeMap<Site, u64>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Plan {
    /// From now until the last output is on the replicas.
    pub finish_s: f64,
    pub flows: Vec<Flow>,
    pub bottleneck: Bottleneck,
    /// Sites with chunks that no node can reach.
    pub stranded: Vec<Site>,
}

/// Chunks that take one route, from the site that holds them to the site that computes them.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Flow {
    pub from: Site,
    pub to: Site,
    /// The relays on the way.
    pub via: Vec<Site>,
    pub chunks: u64,
}

impl Crew {
    /// How many more chunks it can start, and still be done after `finish_s`.
    fn starts_by(&self, finish_s: f64) -> f64 {
        let open_s = finish_s - self.ready_in_s - self.tail.as_secs_f64();
        if open_s < 0.0 {
            return 0.0;
        }
        let rounds = open_s / self.chunk_time.as_secs_f64().max(1e-6);
        let busy = self.nodes.min(self.granted as f64);
        let (idle, queued) = (self.nodes - busy, self.granted as f64 - busy);
        // A busy node is anywhere in its chunk; an idle one starts now, and again in a whole round.
        busy * rounds + idle * (rounds + 0.5).max(1.0) - queued
    }
}

impl Problem<'_> {
    pub fn solve(&self) -> Plan {
        let graph = Graph::new(self);
        let [mut low_s, mut high_s] = HORIZON_S;
        let mut enough = graph.flow_by(high_s);
        let mut short = None;
        for _ in 0..HALVINGS {
            if enough.chunks == 0 {
                high_s = 0.0;
                break;
            }
            let middle_s = (low_s * high_s).sqrt();
            let flow = graph.flow_by(middle_s);
            if flow.chunks == enough.chunks {
                (high_s, enough) = (middle_s, flow);
            } else {
                (low_s, short) = (middle_s, Some(flow));
            }
        }
        let flows = graph.routes(&enough);
        let placed = |site| flows.iter().filter(|f| f.from == site).map(|f| f.chunks).sum::<u64>();
        let stranded = self.supply.iter().filter(|&(&site, &chunks)| placed(site) < chunks);
        Plan {
            finish_s: high_s,
            bottleneck: short.map(|flow| graph.bottleneck(&flow)).unwrap_or_default(),
            stranded: stranded.map(|(&site, _)| site).collect(),
            flows,
        }
    }
}

/// The most that one site can send to another, over all routes at once.
pub fn max_flow(network: &Network, from: Site, to: Site) -> Rate {
    // Single bytes for nodes that take no time, and for so long that delays do not count.
    let (seconds, plenty) = (1e3, 1 << 50);
    let crews = [(to, Crew { nodes: plenty as f64, ..Crew::default() })].into();
    let supply = [(from, plenty)].into();
    let problem = Problem { network, link_share: 1.0, chunk_bytes: 1, supply, crews };
    Rate { bytes_per_second: Graph::new(&problem).flow_by(seconds).chunks as f64 / seconds }
}

impl Plan {
    /// All the chunks that `site` should yet start.
    pub fn share(&self, site: Site) -> u64 {
        self.flows.iter().filter(|flow| flow.to == site).map(|flow| flow.chunks).sum()
    }

    /// Those of them that lie at `source`.
    pub fn share_from(&self, site: Site, source: Site) -> u64 {
        let between = self.flows.iter().filter(|flow| flow.to == site && flow.from == source);
        between.map(|flow| flow.chunks).sum()
    }
}
