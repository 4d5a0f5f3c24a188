//! The trees down which a cropped file's tiles pass among a site's hosts.
//!
//! The tiles are dealt into stripes, and each stripe has a tree of all the hosts, in an order of its
//! own. A host asks its parent for the tiles that it lacks, and the root asks a gateway. So the
//! gateways send each tile once, and a host sends it at most [`FAN_OUT`] times, however large the site.
//! Most hosts are leaves in most trees, so on average a host sends as much as it receives.
//!
//! A host's rank in a tree depends on nothing but the host and the stripe, and its parent always has
//! a lower one. So no request goes round in a circle, even while hosts disagree about who is present.

use std::net::SocketAddr;

use gridspan_model::{HostId, blocks::Block};

use crate::providers::mix;

/// As many as a large site has gateways. A host keeps one connection to its parent in each.
pub const STRIPES: usize = 8;

/// A thousand hosts are then six deep. With two they would be nine deep, and with more the hosts that
/// happen to be parents in many trees would send several times what the others do.
pub const FAN_OUT: usize = 3;

/// Scattered, since the tiles of a box have regular gaps between their numbers.
pub fn stripe_of(tile: Block) -> usize {
    mix(tile as u64) as usize % STRIPES
}

/// The hosts that work on one job, in the order of each stripe's tree.
#[derive(Default)]
pub struct Trees {
    /// Each host's rank and keeper, ascending. The children of place `n` begin at `n * FAN_OUT + 1`.
    orders: [Vec<(u64, SocketAddr)>; STRIPES],
}

impl Trees {
    /// From each host, with the address of the node that keeps its tiles.
    pub fn new(keepers: &[(HostId, SocketAddr)]) -> Self {
        let order = |stripe| {
            let ranked = keepers.iter().map(|&(host, keeper)| (rank(host, stripe), keeper));
            let mut ranked = Vec::from_iter(ranked);
            ranked.sort_unstable();
            ranked
        };
        Self { orders: std::array::from_fn(order) }
    }

    pub fn keeper(&self, host: HostId) -> Option<SocketAddr> {
        let &(found, keeper) = self.orders[0].get(self.place(host, 0))?;
        (found == rank(host, 0)).then_some(keeper)
    }

    /// The keepers between the host and the gateways, its parent first. A host that is not in the trees
    /// gets those that it would have.
    pub fn ancestors(&self, host: HostId, stripe: usize) -> Vec<SocketAddr> {
        let parent = |place: &usize| Some(place.checked_sub(1)? / FAN_OUT);
        let places = std::iter::successors(parent(&self.place(host, stripe)), parent);
        places.map(|place| self.orders[stripe][place].1).collect()
    }

    fn place(&self, host: HostId, stripe: usize) -> usize {
        let own = rank(host, stripe);
        self.orders[stripe].partition_point(|&(other, _)| other < own)
    }
}

fn rank(host: HostId, stripe: usize) -> u64 {
    mix(mix(host.0).wrapping_add(stripe as u64))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn keepers(count: u16) -> Vec<(HostId, SocketAddr)> {
        (0..count).map(|number| (HostId(number.into()), ([10, 0, 0, 1], number).into())).collect()
    }

    #[test]
    fn no_host_has_more_children_at_a_large_site_and_one_host_asks_the_gateways() {
        for count in [1, 2, 9, 75, 750, 3000] {
            let keepers = keepers(count);
            let trees = Trees::new(&keepers);
            for stripe in 0..STRIPES {
                let mut children = BTreeMap::<_, usize>::new();
                for &(host, keeper) in &keepers {
                    let ancestors = trees.ancestors(host, stripe);
                    assert!(ancestors.len() <= 7 && !ancestors.contains(&keeper));
                    assert_eq!(trees.keeper(host), Some(keeper));
                    *children.entry(ancestors.first().copied()).or_default() += 1;
                }
                assert_eq!(children[&None], 1);
                assert!(children.values().all(|&count| count <= FAN_OUT));
            }
        }
    }

    #[test]
    fn two_hosts_never_wait_for_each_other_whatever_each_knows_of_the_site() {
        let all = keepers(40);
        let views = [&all[..], &all[..25], &all[10..], &all[5..8]].map(Trees::new);
        for stripe in 0..STRIPES {
            let may_ask = |host, keeper| {
                views.iter().any(|view| view.ancestors(host, stripe).contains(&keeper))
            };
            for &(one, ones_keeper) in &all {
                for &(other, others_keeper) in &all {
                    assert!(!(may_ask(one, others_keeper) && may_ask(other, ones_keeper)));
                }
            }
        }
        assert_eq!(views[3].keeper(all[0].0), None);
    }
}
