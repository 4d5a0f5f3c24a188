//! Blocks that sites fetch on demand: which link brings which block into one site.
//!
//! Cost: a block enters only the sites that want it, once each. Where all want the same blocks, a
//! site fills every link into it, as in a broadcast.
//!
//! A site **claims** a block when it asks somebody for it, and tells the others. They may then ask
//! that site, which answers once it has the block. A site only waits for an earlier claim, so no
//! waits form a circle.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use gridspan_model::{Digest, Network, Rate, Site, graph};

/// Queued beyond one round trip, so that neither a busy host nor a low estimate idles the link.
const WINDOW_SLACK: Duration = Duration::from_millis(40);

/// Assumed of a link that has not been measured, and the least that is believed of one that has.
const UNKNOWN_MBIT: f64 = 20.0;
const LEAST_MBIT: f64 = 0.1;

/// Assumed of an origin at this very site.
const INTRA_SITE_MBIT: f64 = 2000.0;

/// How far down the queue a link looks for a block.
const LOOKAHEAD: usize = 256;

/// 128 GB of blocks. Forgetting claims only sends more requests to the origin.
const MAX_CLAIMS: usize = 1 << 19;

/// A block that this site lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Want {
    pub digest: Digest,
    pub bytes: u64,
    /// False if only the origin may be asked.
    pub may_relay: bool,
}

/// One site's queue of wanted blocks, each with a tag of the driver's.
pub struct Demand<T> {
    me: Site,
    origin: Site,
    /// This site's place among the members, and their number.
    turn: (u64, u64),
    /// In the order in which they were wanted.
    queue: Vec<(Want, T)>,
    claims: HashMap<u64, Vec<Site>>,
    /// The bytes under way from each source.
    flights: BTreeMap<Site, u64>,
}

/// A link into this site, as it is just now.
struct Source {
    site: Site,
    rate: Rate,
    /// Until a further byte would arrive.
    wait: Duration,
    has_room: bool,
}

impl<T> Demand<T> {
    pub fn new(me: Site, origin: Site, members: &[Site]) -> Self {
        let readers = || members.iter().filter(|&&it| it != origin);
        let turn = (readers().filter(|&&it| it < me).count() as u64, readers().count() as u64);
        let peers = members.iter().filter(|&&it| it != me && me != origin);
        let flights = peers.chain([&origin]).map(|&site| (site, 0)).collect();
        Self { me, origin, turn, queue: Vec::new(), claims: HashMap::new(), flights }
    }

    pub fn want(&mut self, want: Want, tag: T) {
        self.queue.push((want, tag));
    }

    pub fn hear_claim(&mut self, from: Site, digest: Digest) {
        if self.claims.len() >= MAX_CLAIMS {
            self.claims.clear();
        }
        self.claims.entry(short(digest)).or_default().push(from);
    }

    pub fn is_claimed(&self, digest: Digest) -> bool {
        self.claims.contains_key(&short(digest))
    }

    /// A request that [`next`](Self::next) gave has ended, in whatever way.
    pub fn finish(&mut self, source: Site, want: Want) {
        self.flights.entry(source).and_modify(|bytes| *bytes -= want.bytes);
    }

    /// The next request to make, on the link with room that would deliver soonest.
    pub fn next(&mut self, network: &Network) -> Option<(Site, Want, T)> {
        self.queue.first()?;
        let mut sources: Vec<_> =
            self.flights.keys().flat_map(|&it| self.source(network, it)).collect();
        sources.sort_by_key(|it| it.wait);
        let mut open = sources.iter().enumerate().filter(|(_, it)| it.has_room);
        let (site, at) =
            open.find_map(|(n, it)| Some((it.site, self.choose(it, &sources[..n])?)))?;
        let (want, tag) = self.queue.remove(at);
        *self.flights.entry(site).or_default() += want.bytes;
        Some((site, want, tag))
    }

    fn source(&self, network: &Network, site: Site) -> Option<Source> {
        let link = match site == self.origin {
            true => graph::as_one_link(network, site, self.me),
            false => Some(*network.link(site, self.me)?),
        };
        let unmeasured = if site == self.me { INTRA_SITE_MBIT } else { UNKNOWN_MBIT };
        let rate =
            Rate::from_mbit(link.map_or(unmeasured, |it| it.capacity.mbit().max(LEAST_MBIT)));
        let round_trip = link.map_or(Duration::ZERO, |it| it.round_trip);
        let queue = rate.time_for(self.flights[&site]);
        let block = rate.time_for(gridspan_model::base::BLOCK_BYTES);
        let has_room = queue < round_trip.mul_f64(1.25) + WINDOW_SLACK + block;
        Some(Source { site, rate, wait: queue.max(round_trip) + block, has_room })
    }

    /// Leaves to the `faster` links what they will have brought by then. Of the blocks that nobody
    /// has claimed, each site takes its own share first, so that few leave the origin twice.
    fn choose(&self, source: &Source, faster: &[Source]) -> Option<usize> {
        let lead = |it: &Source| (source.wait - it.wait).as_secs_f64() * it.rate.bytes_per_second;
        let mut leads: Vec<f64> = faster.iter().map(lead).collect();
        let mut first = None;
        for (at, (want, _)) in self.queue.iter().enumerate().take(LOOKAHEAD) {
            let claims = self.claims.get(&short(want.digest)).filter(|_| want.may_relay);
            let has = |site| site == self.origin || claims.is_some_and(|it| it.contains(&site));
            let mut sooner = faster.iter().zip(&mut leads);
            if let Some((_, lead)) = sooner.find(|(it, lead)| **lead > 0.0 && has(it.site)) {
                *lead -= want.bytes as f64;
            } else if has(source.site) {
                let is_own = short(want.digest) % self.turn.1.max(1) == self.turn.0;
                if claims.is_some() && first.is_none() || claims.is_none() && is_own {
                    return Some(at);
                }
                first.get_or_insert(at);
            }
        }
        first
    }
}

fn short(digest: Digest) -> u64 {
    u64::from_le_bytes(digest.0.as_chunks().0[0])
}

#[cfg(test)]
mod tests {
    use gridspan_model::{Link, base::BLOCK_BYTES};

    use super::*;

    #[test]
    fn a_site_asks_its_neighbours_only_for_what_they_have_claimed_and_may_relay() {
        let [origin, near, far] = ["origin", "near", "far"].map(|it| it.parse::<Site>().unwrap());
        let link = |from| Link {
            from,
            to: far,
            capacity: Rate::from_mbit(50.0),
            used: Rate::from_mbit(0.0),
            round_trip: Duration::from_millis(150),
        };
        let network = Network { links: vec![link(origin), link(near)], ..Network::default() };
        let sources = |is_claimed: bool, may_relay| {
            let mut demand = Demand::new(far, origin, &[origin, near, far]);
            for digest in (0..100).map(|number| Digest([number; 32])) {
                is_claimed.then(|| demand.hear_claim(near, digest));
                demand.want(Want { digest, bytes: BLOCK_BYTES, may_relay }, ());
            }
            let asked = Vec::from_iter(std::iter::from_fn(|| demand.next(&network)));
            [origin, near].map(|site| asked.iter().filter(|it| it.0 == site).count())
        };
        assert_eq!(sources(true, true), [7, 7], "both links are full, and no more");
        assert_eq!([sources(false, true), sources(true, false)], [[7, 0]; 2]);
    }
}
