//! Keeps copies of partials and results off the links that the chunks need.

use std::time::Duration;

use gridspan_model::{Link, Network, Route, Site};
use gridspan_protocol::message::LARGE_BYTES;

use crate::tuning::{BUSY_LINKS, SLOW};

/// Whether the site's outgoing links have little to spare, so that copies would delay its chunks.
pub fn has_busy_links(network: &Network, site: Site) -> bool {
    let links = network.links.iter().filter(|link| link.from == site);
    let used: f64 = links.map(|link| link.used.bytes_per_second).sum();
    used > BUSY_LINKS * network.outbound(site).bytes_per_second
}

/// The route for so many bytes of a partial or a result. Relays would double the traffic, which is
/// not worth it if the direct link takes under a second, and the wider ones are all busy.
pub fn route_for(network: &Network, from: Site, to: Site, bytes: u64) -> Route {
    let is_enough = |direct: &Link| {
        let is_wider =
            |link: &&Link| link.capacity.bytes_per_second > direct.capacity.bytes_per_second * SLOW;
        let mut wider = network.links.iter().filter(|link| link.to == to).filter(is_wider);
        direct.capacity.time_for(bytes) < Duration::from_secs(1)
            && wider.all(|link| has_busy_links(network, link.from))
    };
    let is_direct = bytes >= LARGE_BYTES && network.link(from, to).is_some_and(is_enough);
    if is_direct { Route::Direct } else { Route::Any }
}
