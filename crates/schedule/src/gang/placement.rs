//! How many ranks go to each site.

use gridspan_model::{
    Peer,
    mpi::{MapBy, Part},
};

/// `offers` are the sites' leaders and their nodes, in the order in which to fill them. Ranks share
/// nodes only if there are too few, and then as evenly as can be.
pub fn place(ranks: u32, map_by: MapBy, offers: &[(Peer, u32)]) -> Vec<Part> {
    let nodes: u32 = offers.iter().map(|(_, nodes)| nodes).sum();
    let Some(to_every_node) = ranks.checked_div(nodes) else { return Vec::new() };
    let one_each = offers.iter().map(|&(gateway, nodes)| Part { gateway, nodes, ranks: nodes });
    let mut parts: Vec<Part> = one_each.collect();
    let seats = map_by.deal(&parts);
    parts.iter_mut().for_each(|part| part.ranks = part.nodes * to_every_node);
    for &site in &seats[..(ranks % nodes) as usize] {
        parts[usize::from(site)].ranks += 1;
    }
    parts.retain(|part| part.ranks > 0);
    parts.iter_mut().for_each(|part| part.nodes = part.nodes.min(part.ranks));
    parts
}
