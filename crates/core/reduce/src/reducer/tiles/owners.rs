//! Which replica combines each tile, and by which way the others get it.
//!
//! Each replica works this out from what all have said, so they soon agree. Until then a tile may have
//! two owners or none, which costs only bytes or time.

use std::collections::BTreeMap;

use gridspan_model::{Peer, tiles::Tile};
use gridspan_protocol::message::{HeldTiles, is_tiled};

use super::{recipe::Recipe, transfers::Ways};

/// Its multiples are spread evenly over any stretch of tiles.
const GOLDEN_RATIO: f64 = 0.618_033_988_749_895;

/// Two replicas could wait for each other only if their views of a link differed by its square.
const PLAINLY_WIDER: f64 = 1.5;

/// The one of the `makers` to which sites have sent all of the tile's parts, or most of them if all
/// are narrow. Other tiles are dealt in proportion to the makers' links, so that a late wide partial
/// leaves by all of them at once. A dense result would all go to whoever had the first partial, so it
/// is dealt from the start, by the scheduler's `stripes`.
pub fn owner(
    tile: Tile,
    recipe: &Recipe,
    makers: &[(Peer, &HeldTiles)],
    is_dense: bool,
    stripes: &BTreeMap<Peer, u32>,
    result_bytes: u64,
) -> Option<Peer> {
    let parts = recipe.parts_of(tile);
    let sent_to = |maker| parts.clone().filter(|part| part.origin == Some(maker)).count();
    let most_sent = makers.iter().map(|&(maker, _)| (sent_to(maker), maker)).max();
    let are_narrow = parts.clone().all(|part| !is_tiled(part.partial.bytes, Some(result_bytes)));
    if (recipe.is_complete || !is_dense)
        && let Some((count @ 1.., home)) = most_sent
        && (are_narrow || count == parts.count())
    {
        return Some(home);
    }
    let is_striped = is_dense && makers.iter().any(|(maker, _)| stripes.contains_key(maker));
    let weight = |(maker, held): &(Peer, &HeldTiles)| match is_striped {
        true => f64::from(stripes.get(maker).copied().unwrap_or(0)),
        false => f64::from(held.inbound_mbit.max(1)),
    };
    let mut ahead = makers.iter().map(weight).sum::<f64>() * (tile as f64 * GOLDEN_RATIO).fract();
    let dealt = makers.iter().find(|maker| {
        ahead -= weight(maker);
        ahead < 0.0
    });
    dealt.or(makers.last()).map(|&(maker, _)| maker)
}

/// Whether one of the `takers` can get a tile from those `having` it, and pass it to `me`, over links
/// that are plainly wider than those from there to here. The tile then crosses a thin link only once.
pub fn has_better_way(ways: &Ways, me: Peer, having: &[Peer], takers: &[Peer]) -> bool {
    let widest =
        |to: Peer| having.iter().map(|from| ways.width(from.site, to.site)).fold(0.0, f64::max);
    let through = |relay: Peer| widest(relay).min(ways.width(relay.site, me.site));
    let mut relays = takers.iter().filter(|&taker| *taker != me && !having.contains(taker));
    relays.any(|&relay| through(relay) / PLAINLY_WIDER > widest(me))
}
