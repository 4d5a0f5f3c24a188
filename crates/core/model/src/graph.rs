//! Questions about the measured links.

use std::collections::{BTreeMap, BinaryHeap};

use crate::{Link, Network, Site, network::links_by_origin};

/// The tree from `root` with the widest paths, through the sites that are `allowed`: the link that
/// leads into each site that can be reached.
pub fn widest_tree(
    network: &Network,
    root: Site,
    allowed: impl Fn(Site) -> bool,
) -> BTreeMap<Site, Link> {
    let leaving = links_by_origin(network);
    // The bits of floats that are not negative are in the order of their values.
    let by_width =
        |&index: &usize| (network.links[index].capacity.bytes_per_second.to_bits(), index);
    let onward = |site| leaving.get(&site).into_iter().flatten().map(by_width);
    let mut frontier = BinaryHeap::from_iter(onward(root));
    let mut tree = BTreeMap::new();
    while let Some((_, index)) = frontier.pop() {
        let link = &network.links[index];
        if link.to != root && !tree.contains_key(&link.to) && allowed(link.to) {
            tree.insert(link.to, *link);
            frontier.extend(onward(link.to));
        }
    }
    tree
}

/// The direct link if there is one, or else the widest path, last link first. Empty without either.
pub fn route(network: &Network, from: Site, to: Site) -> Vec<Link> {
    if let Some(&direct) = network.link(from, to) {
        return vec![direct];
    }
    let tree = widest_tree(network, from, |_| true);
    std::iter::successors(tree.get(&to), |link| tree.get(&link.from)).copied().collect()
}

/// The [`route`] between two sites, seen as one link.
pub fn as_one_link(network: &Network, from: Site, to: Site) -> Option<Link> {
    route(network, from, to).into_iter().reduce(|rest, before| Link {
        from: before.from,
        round_trip: before.round_trip + rest.round_trip,
        capacity: if before.capacity < rest.capacity { before.capacity } else { rest.capacity },
        ..rest
    })
}
