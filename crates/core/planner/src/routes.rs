//! Flows through the links, as routes between sites.

use std::{borrow::Cow, collections::BTreeMap};

use gridspan_model::{Network, Site, job::Source};
use pathfinding::prelude::bfs;

use crate::{Flow, Problem, Quotas, supply::Supply};

/// Less of a chunk than this is the solver's rounding.
const EPSILON: f64 = 1e-3;

/// A solved program's variables, in chunks.
pub(crate) struct Traffic {
    /// By group: read from its source.
    pub sent: Vec<f64>,
    /// By group: taken from a site's own copies.
    pub held: Vec<BTreeMap<Site, f64>>,
    /// By class and link.
    pub carried: Vec<Vec<f64>>,
    /// By class.
    pub computed: Vec<BTreeMap<Site, f64>>,
}

impl Traffic {
    /// Takes the flows apart into routes, the shortest first.
    pub fn routes(mut self, problem: &Problem, supply: &Supply) -> (Vec<Flow>, Quotas) {
        let mut total = vec![BTreeMap::new(); supply.kinds.len()];
        let mut unsent = vec![0.0; supply.kinds.len()];
        let mut routes: BTreeMap<Vec<Site>, f64> = BTreeMap::new();
        for ((group, held), sent) in supply.groups.iter().zip(&self.held).zip(&self.sent) {
            unsent[group.kind] += sent;
            for (&site, &chunks) in held {
                *self.computed[supply.kinds[group.kind].class].entry(site).or_default() -= chunks;
                *total[group.kind].entry(site).or_default() += chunks;
                *routes.entry(vec![site]).or_default() += chunks;
            }
        }
        let links = &problem.network.links;
        loop {
            let kinds =
                supply.kinds.iter().enumerate().filter(|&(index, _)| unsent[index] > EPSILON);
            let paths = kinds.filter_map(|(index, kind)| {
                let onward = |&site: &Site| {
                    let used = links.iter().zip(&self.carried[kind.class]);
                    used.filter(move |it| it.0.from == site && *it.1 > EPSILON).map(|it| it.0.to)
                };
                let wants = |site: &Site| self.computed[kind.class].get(site) > Some(&EPSILON);
                Some((index, kind.class, bfs(&kind.source, onward, wants)?))
            });
            let Some((kind, class, path)) = paths.min_by_key(|it| it.2.len()) else { break };
            let (carried, site) = (&mut self.carried[class], path[path.len() - 1]);
            let hop = |pair: &[Site]| {
                (0..links.len())
                    .find(|&at| [links[at].from, links[at].to] == pair && carried[at] > EPSILON)
            };
            let hops: Vec<usize> = path.windows(2).filter_map(hop).collect();
            let wanted = self.computed[class].entry(site).or_default();
            let chunks =
                hops.iter().map(|&at| carried[at]).fold(unsent[kind].min(*wanted), f64::min);
            hops.iter().for_each(|&at| carried[at] -= chunks);
            (unsent[kind], *wanted) = (unsent[kind] - chunks, *wanted - chunks);
            *total[kind].entry(site).or_default() += chunks;
            *routes.entry(path).or_default() += chunks;
        }
        (flows(routes), Quotas { total, held: self.held })
    }
}

/// In whole chunks, rounded so that their sum stays.
fn flows(routes: BTreeMap<Vec<Site>, f64>) -> Vec<Flow> {
    let mut sum = 0.0_f64;
    let flows = routes.into_iter().map(|(path, chunks)| {
        let before = sum.round();
        sum += chunks;
        let via = path.get(1..path.len() - 1).unwrap_or_default().to_vec();
        Flow { from: path[0], to: path[path.len() - 1], via, chunks: (sum.round() - before) as u64 }
    });
    flows.filter(|flow| flow.chunks > 0).collect()
}

/// The links that a job's input may take. Unless it may be relayed, those are its holders' own.
pub fn open_links<'a>(
    network: &'a Network,
    sources: &[Source],
    may_relay: bool,
) -> Cow<'a, Network> {
    let mut open = Cow::Borrowed(network);
    if !may_relay {
        open.to_mut().links.retain(|link| sources.iter().any(|source| source.site == link.from));
    }
    open
}
