//! Which replica combines each tile.
//!
//! Each replica works this out from what all have said, so they soon agree. Until then a tile may have
//! two owners or none, which costs only bytes or time.

use std::cmp::Reverse;

use gridspan_model::{Peer, tiles::Tile};
use gridspan_protocol::message::HeldTiles;

use super::recipe::Recipe;

/// The one of the `makers` that could soonest have all the tile's slices.
///
/// Under that rule a dense result would all go to whoever had the first partial. So it is shared out
/// in proportion to the makers' links, unless one has all that there will be of the tile.
pub fn owner(
    tile: Tile,
    recipe: &Recipe,
    makers: &[(Peer, &HeldTiles)],
    is_dense: bool,
) -> Option<Peer> {
    let parts = || recipe.tiles[tile].parts.iter().map(|&place| &recipe.parts[place]);
    let times = makers.iter().map(|&(maker, held)| {
        let foreign = parts().filter(|part| !part.holders.contains(&maker)).count();
        let lacking = foreign.saturating_sub(held.tiles[tile].slices);
        (maker, lacking as f64 / weight(held), Reverse(held.inbound_mbit))
    });
    let soonest = || times.min_by(|one, other| one.1.total_cmp(&other.1).then(one.2.cmp(&other.2)));
    if (!is_dense || recipe.is_complete)
        && let Some((soonest, time, _)) = soonest()
        && (!is_dense || time == 0.0)
    {
        return Some(soonest);
    }
    let total: f64 = makers.iter().map(|(_, held)| weight(held)).sum();
    let mut ahead = total * (tile as f64 + 0.5) / recipe.tiles.len() as f64;
    makers.iter().find_map(|&(maker, held)| {
        ahead -= weight(held);
        (ahead < 0.0).then_some(maker)
    })
}

fn weight(held: &HeldTiles) -> f64 {
    f64::from(held.inbound_mbit.max(1))
}
