//! Which site owns which stripe.

use std::collections::BTreeMap;

use gridspan_model::{Network, Rate, Site, graph};
use microlp::{ComparisonOp, OptimizationDirection, Problem};

/// A site's part in a reduction, in multiples of the result's size.
#[derive(Clone, Copy, Debug)]
pub struct Member {
    pub site: Site,
    pub brings: f64,
    pub takes: f64,
}

/// A link, or the side of a shared uplink whose other end is `None`.
type Bottleneck = (Option<Site>, Option<Site>);

/// The share of the stripes that each member should own, so that the busiest link ends soonest.
/// Equal shares if nothing is known of the links.
pub fn shares(network: &Network, members: &[Member]) -> Vec<f64> {
    let loads = loads(network, members);
    let mut problem = Problem::new(OptimizationDirection::Minimize);
    let time = problem.add_var(1.0, (0.0, f64::INFINITY));
    let shares: Vec<_> = members.iter().map(|_| problem.add_var(0.0, (0.0, 1.0))).collect();
    problem.add_constraint(shares.iter().map(|&share| (share, 1.0)), ComparisonOp::Eq, 1.0);
    for (capacity, load) in loads.values() {
        let terms = shares.iter().copied().zip(load.iter().copied());
        let gigabits = capacity.mbit().max(0.001) / 1000.0;
        problem.add_constraint(terms.chain([(time, -gigabits)]), ComparisonOp::Le, 0.0);
    }
    match problem.solve().ok().and_then(|outcome| outcome.into_solution().ok()) {
        Some(solution) if !loads.is_empty() => {
            shares.iter().map(|&share| solution.var_value(share)).collect()
        }
        _ => vec![1.0 / members.len() as f64; members.len()],
    }
}

/// Each bottleneck's capacity, and what it would carry if each member in turn owned everything.
fn loads(network: &Network, members: &[Member]) -> BTreeMap<Bottleneck, (Rate, Vec<f64>)> {
    let mut loads = BTreeMap::new();
    let uplink = |site| network.uplinks.get(&site).copied().unwrap_or_default();
    for (sender, from) in members.iter().enumerate() {
        for (receiver, to) in members.iter().enumerate().filter(|&(other, _)| other != sender) {
            for link in graph::route(network, from.site, to.site) {
                for (bottleneck, capacity) in [
                    ((Some(link.from), Some(link.to)), Some(link.capacity)),
                    ((Some(link.from), None), uplink(link.from).outbound),
                    ((None, Some(link.to)), uplink(link.to).inbound),
                ] {
                    let Some(capacity) = capacity else { continue };
                    let unloaded = || (capacity, vec![0.0; members.len()]);
                    let (_, load) = loads.entry(bottleneck).or_insert_with(unloaded);
                    load[receiver] += from.brings;
                    load[sender] += to.takes;
                }
            }
        }
    }
    loads
}

/// Assigns stripes to their owners by weighted round robin, so that all links are busy throughout.
#[derive(Debug, Default)]
pub struct OwnerPicker {
    owed: Vec<f64>,
}

impl OwnerPicker {
    /// The index of the next stripe's owner.
    pub fn assign(&mut self, shares: &[f64]) -> usize {
        self.owed.resize(shares.len(), 0.0);
        self.owed.iter_mut().zip(shares).for_each(|(owed, share)| *owed += share);
        let most = (0..shares.len()).max_by(|&a, &b| self.owed[a].total_cmp(&self.owed[b]));
        let owner = most.expect("a reduction has a member");
        self.owed[owner] -= 1.0;
        owner
    }
}
