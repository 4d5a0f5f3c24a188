//! From which replica, and by which links, a partial or a result should come.

use std::time::Duration;

use gridspan_model::{Link, Network, Peer, Route, Site};
use gridspan_protocol::message::LARGE_BYTES;

use crate::tuning::SLOW;

/// The route for so many bytes of a partial or a result. Relays would double the traffic, which is
/// not worth it if the direct link is about the widest there is and takes under a second.
pub fn route_for(network: &Network, from: Site, to: Site, bytes: u64) -> Route {
    let inward = network.links.iter().filter(|link| link.to == to);
    let widest = inward.map(|link| link.capacity.bytes_per_second).fold(0.0, f64::max);
    let is_enough = |link: &Link| {
        link.capacity.bytes_per_second * SLOW >= widest
            && link.capacity.time_for(bytes) < Duration::from_millis(if std::env::var_os("GRIDSPAN_TRY_RELAYS").is_some() { 200 } else { 1000 })
    };
    let is_direct = bytes >= LARGE_BYTES && network.link(from, to).is_some_and(is_enough);
    if is_direct { Route::Direct } else { Route::Any }
}

/// Those that are sick or out of reach come last.
pub fn nearest_first(network: &Network, here: Site, replicas: &[Peer]) -> Vec<Peer> {
    let round_trips = network.round_trips(here);
    let mut replicas = replicas.to_vec();
    replicas.sort_by_key(|peer| {
        let round_trip = round_trips.get(&peer.site).copied().unwrap_or(Duration::MAX);
        (!network.reachable.contains(peer), network.sick.is_sick(*peer), round_trip)
    });
    replicas
}
