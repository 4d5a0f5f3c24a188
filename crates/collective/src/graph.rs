//! Questions about the measured links.

use std::collections::{BTreeMap, BTreeSet};

use gridspan_model::{Link, Network, Site};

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

/// The widest path between two sites, seen as one link.
pub fn widest_path(network: &Network, from: Site, to: Site) -> Option<Link> {
    let tree = widest_tree(network, from, |_| true);
    let mut path = *tree.get(&to)?;
    while let Some(before) = tree.get(&path.from) {
        path.from = before.from;
        path.round_trip += before.round_trip;
        if before.capacity < path.capacity {
            path.capacity = before.capacity;
        }
    }
    Some(path)
}
