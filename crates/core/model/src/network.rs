//! The wide area as it has been measured.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use pathfinding::prelude::dijkstra_all;
use serde::{Deserialize, Serialize};

use crate::{Peer, Rate, SickParts, Site};

/// A link is congested above this part of its capacity. It is low enough that a link stays
/// congested once compression has cut its traffic by a quarter.
const CONGESTED: f64 = 0.6;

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

/// What one gateway has sent to another site since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkTraffic {
    /// Acknowledged by the other end, each byte once.
    pub delivered_bytes: u64,
    /// Lost on the way, and so sent again.
    pub resent_bytes: u64,
    /// The other way: what has come from there only to measure the link.
    pub padding_received_bytes: u64,
    /// And what has come from there in streams, for this site or beyond it, without any header.
    pub payload_received_bytes: u64,
    /// How often a gateway there has been taken for silent.
    pub silences: u64,
    /// TCP is carrying bulk, where QUIC would if UDP got through.
    pub uses_tcp: bool,
    /// And the host does not let it use BBR.
    pub lacks_bbr: bool,
}

/// The caps that all of a site's links share, where they have been found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Uplink {
    pub inbound: Option<Rate>,
    pub outbound: Option<Rate>,
    /// What the machines of the site's live gateways can take in together.
    pub gateways_in: Option<Rate>,
    /// What they can send together.
    pub gateways_out: Option<Rate>,
}

/// What one gateway's machine has been seen to move, over all of its connections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Throughput {
    pub inbound: Rate,
    pub outbound: Rate,
}

/// Which of a site's gateways serves each rail. Bulk between two sites is striped over *rails*:
/// rail `k` joins the `k`th gateway of every site, wrapping around at a site that has fewer. A
/// stream keeps to its rail, relays included, so its bytes pass through one machine at each site.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rails(Vec<Peer>);

impl Rails {
    /// `gateways` are all of the site's, in order. The rail of one that is down goes to the next that
    /// is up, and the other rails stay as they are.
    pub fn new(gateways: &[Peer], is_up: impl Fn(&Peer) -> bool) -> Self {
        let from = |rail| gateways[rail..].iter().chain(gateways).copied().find(&is_up);
        Self((0..gateways.len()).filter_map(from).collect())
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn gateway(&self, rail: usize) -> Option<Peer> {
        self.0.get(rail.checked_rem(self.0.len())?).copied()
    }

    /// The rail that the gateway serves. If it has taken over others, the one with the highest
    /// number.
    pub fn rail_of(&self, gateway: Peer) -> Option<usize> {
        self.0.iter().rposition(|&other| other == gateway)
    }

    /// The distinct pairs of gateways that carry bulk between this site and another.
    pub fn pairs(&self, other: &Self) -> Vec<(Peer, Peer)> {
        let rails = 0..self.0.len().max(other.0.len());
        let mut pairs = Vec::new();
        for pair in rails.filter_map(|rail| self.gateway(rail).zip(other.gateway(rail))) {
            pairs.extend((!pairs.contains(&pair)).then_some(pair));
        }
        pairs
    }
}

/// The measured links between the sites, and the peers that they reach.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Network {
    pub links: Vec<Link>,
    pub uplinks: BTreeMap<Site, Uplink>,
    /// The gateways and replicas to which some route leads, this one included.
    pub reachable: BTreeSet<Peer>,
    /// Of each site that has a gateway in reach.
    pub rails: BTreeMap<Site, Rails>,
    /// Whether the first probe of every link has ended.
    pub measured: bool,
    /// As the members in reach have found them.
    #[serde(default)]
    pub sick: SickParts,
    /// How long control messages have lately waited between two sites, where that is unusually long.
    #[serde(skip)]
    pub queues: BTreeMap<(Site, Site), Duration>,
}

impl Network {
    /// Whether the gateway is in reach, and is not left aside for a healthier one.
    pub fn is_in_service(&self, gateway: Peer) -> bool {
        self.reachable.contains(&gateway)
            && !self.sick.passes_over(gateway, self.reachable.iter().copied())
    }

    pub fn link(&self, from: Site, to: Site) -> Option<&Link> {
        self.links.iter().find(|link| link.from == from && link.to == to)
    }

    /// Whether each of `sources` is `site` itself, or has a direct link to it.
    pub fn links_all(&self, sources: impl IntoIterator<Item = Site>, site: Site) -> bool {
        sources.into_iter().all(|source| source == site || self.link(source, site).is_some())
    }

    /// The most that `site` can receive over all of its links together.
    pub fn inbound(&self, site: Site) -> Rate {
        let uplink = self.uplinks.get(&site).copied().unwrap_or_default();
        self.total(|link| link.to == site, [uplink.inbound, uplink.gateways_in])
    }

    /// The most that `site` can send over all of its links together.
    pub fn outbound(&self, site: Site) -> Rate {
        let uplink = self.uplinks.get(&site).copied().unwrap_or_default();
        self.total(|link| link.from == site, [uplink.outbound, uplink.gateways_out])
    }

    /// Whether bytes from one site to another meet a link or a cap that is close to full.
    pub fn is_congested(&self, from: Site, to: Site) -> bool {
        let is_full = |used: f64, most: Rate| used >= CONGESTED * most.bytes_per_second;
        let used = |link: &Link| link.used.bytes_per_second;
        let inward = || self.links.iter().filter(|link| link.to == to);
        let outward = self.links.iter().filter(|link| link.from == from);
        from != to
            && (inward().any(|link| is_full(used(link), link.capacity))
                || is_full(inward().map(used).sum(), self.inbound(to))
                || is_full(outward.map(used).sum(), self.outbound(from)))
    }

    /// The quickest round trip to each site that can be reached, through others if need be.
    pub fn round_trips(&self, from: Site) -> BTreeMap<Site, Duration> {
        let leaving = links_by_origin(self);
        let onward = |site: &Site| {
            let links = leaving.get(site).into_iter().flatten().map(|&index| &self.links[index]);
            links.map(|link| (link.to, link.round_trip.as_nanos()))
        };
        let others = dijkstra_all(&from, onward).into_iter().map(|(site, (_, nanoseconds))| {
            (site, Duration::from_nanos(nanoseconds.try_into().unwrap_or(u64::MAX)))
        });
        others.chain([(from, Duration::ZERO)]).collect()
    }

    fn total(&self, counts: impl Fn(&&Link) -> bool, caps: [Option<Rate>; 2]) -> Rate {
        let sum: f64 = self.links.iter().filter(counts).map(|l| l.capacity.bytes_per_second).sum();
        let caps = caps.into_iter().flatten().map(|cap| cap.bytes_per_second);
        Rate { bytes_per_second: caps.fold(sum, f64::min) }
    }
}

/// The traffic class of a stream, which decides what a full link sends first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Priority {
    /// Small, and somebody is waiting: takes the route of least delay and overtakes all bulk.
    Interactive,
    /// Nodes are stopped until it arrives: a model, a collective, a small partial.
    Urgent,
    /// Chunks that a site is about to compute, and large partials.
    Normal,
    /// Uses only what the others leave: reading ahead, and repairs.
    Background,
}

impl Priority {
    /// The time that a relay must save to be worth the extra crossing. It is less than what a site
    /// has requested from one source, or a site whose direct link is full could never read ahead.
    pub fn hop_penalty_s(self) -> f64 {
        match self {
            Self::Interactive => 0.001,
            Self::Urgent => 0.010,
            Self::Normal | Self::Background => 0.050,
        }
    }
}

/// Which links a stream's bytes may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Route {
    /// Whichever routes deliver soonest, several at once.
    Any,
    /// The direct link while there is one, for algorithms that do their own relaying.
    Direct,
    /// The direct link, and nothing while there is none: no third site may see the bytes.
    Unrelayed,
}

/// The links that leave each site, as indexes into the network's.
pub(crate) fn links_by_origin(network: &Network) -> BTreeMap<Site, Vec<usize>> {
    let mut leaving = BTreeMap::<Site, Vec<usize>>::new();
    let mut indexes = 0..;
    for run in network.links.chunk_by(|one, next| one.from == next.from) {
        leaving.entry(run[0].from).or_default().extend(indexes.by_ref().take(run.len()));
    }
    leaving
}
