//! Questions about the measured links.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Link, Network, Site};

/// The tree from `root` with the widest paths, through the sites that are `allowed`: the link that
/// leads into each site that can be reached.
pub fn widest_tree(
    network: &Network,
    root: Site,
    allowed: impl Fn(Site) -> bool,
) -> BTreeMap<Site, Link> {
    let mut inside = BTreeSet::from([root]);
    let mut tree = BTreeMap::new();
    while let Some(link) = (network.links.iter())
        .filter(|link| inside.contains(&link.from) && !inside.contains(&link.to))
        .filter(|link| allowed(link.to))
        .max_by(|a, b| a.capacity.bytes_per_second.total_cmp(&b.capacity.bytes_per_second))
    {
        inside.insert(link.to);
        tree.insert(link.to, *link);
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
