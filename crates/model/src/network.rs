//! The wide area as it has been measured.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use pathfinding::prelude::dijkstra_all;
use serde::{Deserialize, Serialize};

use crate::{Peer, Rate, Site};

/// One direction of a working link between two sites.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Link {
    pub from: Site,
    pub to: Site,
    /// What it carried when it last had more to send than it could take.
    pub capacity: Rate,
    /// What it has carried in the last second or so.
    pub used: Rate,
    /// With empty queues.
    pub round_trip: Duration,
}

/// A cap that all of a site's links share, where one has been found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Uplink {
    pub inbound: Option<Rate>,
    pub outbound: Option<Rate>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Network {
    pub links: Vec<Link>,
    pub uplinks: BTreeMap<Site, Uplink>,
    /// The gateways and replicas to which some route leads, this one included.
    pub reachable: BTreeSet<Peer>,
    /// Whether the first probe of every link has ended.
    pub measured: bool,
}

impl Network {
    pub fn link(&self, from: Site, to: Site) -> Option<&Link> {
        self.links.iter().find(|link| link.from == from && link.to == to)
    }

    /// The most that `site` can receive over all of its links together.
    pub fn inbound(&self, site: Site) -> Rate {
        self.total(|link| link.to == site, self.uplinks.get(&site).and_then(|up| up.inbound))
    }

    /// The most that `site` can send over all of its links together.
    pub fn outbound(&self, site: Site) -> Rate {
        self.total(|link| link.from == site, self.uplinks.get(&site).and_then(|up| up.outbound))
    }

    /// The quickest round trip to each site that can be reached, through others if need be.
    pub fn round_trips(&self, from: Site) -> BTreeMap<Site, Duration> {
        let onward = |&site: &Site| {
            let links = self.links.iter().filter(move |link| link.from == site);
            links.map(|link| (link.to, link.round_trip.as_nanos()))
        };
        let others = dijkstra_all(&from, onward).into_iter().map(|(site, (_, nanoseconds))| {
            (site, Duration::from_nanos(nanoseconds.try_into().unwrap_or(u64::MAX)))
        });
        others.chain([(from, Duration::ZERO)]).collect()
    }

    fn total(&self, counts: impl Fn(&&Link) -> bool, uplink: Option<Rate>) -> Rate {
        let sum: f64 = self.links.iter().filter(counts).map(|l| l.capacity.bytes_per_second).sum();
        Rate { bytes_per_second: uplink.map_or(sum, |uplink| sum.min(uplink.bytes_per_second)) }
    }
}

/// Which bytes a full link sends first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Priority {
    /// Small, and somebody is waiting: takes the route of least delay and overtakes all bulk.
    Interactive,
    /// Nodes are stopped until it arrives: a model, a collective, a partial on its way to be saved.
    Urgent,
    /// Chunks that a site is about to compute.
    Feed,
    /// Uses only what the others leave: reading ahead, and repairs.
    Spare,
}

/// Which links a stream's bytes may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Route {
    /// Whichever routes deliver soonest, several at once.
    Any,
    /// The direct link while there is one, for algorithms that do their own relaying.
    Direct,
}
