//! Which of a site's hosts has which of one job's chunks, and where the next one should go.

use std::collections::BTreeMap;

use gridspan_model::{Chunk, ChunkSet};

use gridspan_protocol::cache::{Host, Room, Version, charge};

/// A gateway takes at most this much more of one job's data than another that has room. The nodes
/// read the cache through all the gateways' cables, and one cable carries this in a fifth of a second.
const GREATEST_LEAD_BYTES: u64 = 256 << 20;

/// The site leader's view of the cache, for one job. It may be wrong, which costs only time.
#[derive(Default)]
pub struct Directory {
    hosts: BTreeMap<Host, Holding>,
    /// What other jobs have cached on hosts that are not known yet. Their lists may be too old to show it.
    unlisted: BTreeMap<Host, ChunkSet>,
}

#[derive(Default)]
struct Holding {
    room: Room,
    placed_bytes: u64,
    chunks: ChunkSet,
    /// The versions of the chunks that the host listed, and that have not been used since.
    versions: BTreeMap<Chunk, Version>,
}

/// Where a chunk should be.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Lookup {
    pub host: Host,
    /// `None` if the host must check its copy first: it is new, or a node may have failed to load
    /// it.
    pub version: Option<Version>,
}

impl Directory {
    pub fn knows(&self, host: Host) -> bool {
        self.hosts.contains_key(&host)
    }

    pub fn add_host(&mut self, host: Host, room: Room, versions: BTreeMap<Chunk, Version>) {
        let mut chunks = self.unlisted.remove(&host).unwrap_or_default();
        chunks.extend(versions.keys().map(|&chunk| chunk..chunk + 1));
        self.hosts.insert(host, Holding { room, placed_bytes: 0, chunks, versions });
    }

    /// The host seems to have these chunks too, under another survey's name.
    pub fn adopt(&mut self, host: Host, room: Room, versions: BTreeMap<Chunk, Version>) {
        let Some(holding) = self.hosts.get_mut(&host) else { return };
        holding.chunks.extend(versions.keys().map(|&chunk| chunk..chunk + 1));
        holding.versions.extend(versions);
        holding.room = room;
    }

    pub fn retain_hosts(&mut self, is_up: impl Fn(Host) -> bool) {
        self.hosts.retain(|&host, _| is_up(host));
    }

    pub fn chunks(&self) -> ChunkSet {
        self.hosts.values().flat_map(|it| it.chunks.ranges()).collect()
    }

    pub fn room_bytes(&self) -> u64 {
        let Room { free_bytes, evictable_bytes } = self.hosts.values().map(|it| it.room).sum();
        free_bytes.saturating_add(evictable_bytes)
    }

    pub fn look_up(&self, chunk: Chunk) -> Option<Lookup> {
        let (&host, holding) = self.hosts.iter().find(|(_, it)| it.chunks.contains(chunk))?;
        Some(Lookup { host, version: holding.versions.get(&chunk).copied() })
    }

    /// If the chunk is wanted again, that may be because a node could not load it.
    pub fn note_use(&mut self, chunk: Chunk, host: Host) {
        self.hosts.entry(host).and_modify(|it| _ = it.versions.remove(&chunk));
    }

    /// A disk that has lost one entry has often lost more, so the others are checked before use.
    pub fn note_damage(&mut self, chunk: Chunk, host: Host, bytes: u64) {
        self.hosts.entry(host).and_modify(|it| it.versions.clear());
        self.remove(chunk, host, bytes);
    }

    pub fn insert(&mut self, chunk: Chunk, host: Host) {
        let chunks = match self.hosts.get_mut(&host) {
            Some(holding) => &mut holding.chunks,
            None => self.unlisted.entry(host).or_default(),
        };
        chunks.insert(chunk..chunk + 1);
    }

    /// The host's copy is stale, damaged or gone, so its space can take the new one.
    pub fn remove(&mut self, chunk: Chunk, host: Host, bytes: u64) {
        self.note_use(chunk, host);
        self.hosts.entry(host).and_modify(|it| it.chunks.remove(chunk..chunk + 1));
        self.refund(host, bytes);
    }

    /// Takes room for `bytes` on some host. Free space is used up before anything is evicted;
    /// `preferred`, where the bytes arrive, comes before the others unless it is far ahead of another
    /// gateway; and the others fill evenly, to be read at once.
    pub fn place(&mut self, preferred: Host, bytes: u64) -> Option<Host> {
        let bytes = charge(bytes);
        let placed = self.hosts.get(&preferred).map_or(0, |holding| holding.placed_bytes);
        let behind = self.hosts.iter().filter(|(host, holding)| {
            matches!(host, Host::Gateway(_))
                && holding.room.free_bytes >= bytes
                && placed.saturating_sub(holding.placed_bytes) > GREATEST_LEAD_BYTES
        });
        let behind = behind.min_by_key(|(_, holding)| holding.placed_bytes);
        let preferred = behind.map_or(preferred, |(&host, _)| host);
        let total = |room: Room| room.free_bytes.saturating_add(room.evictable_bytes);
        let fitting = self.hosts.iter_mut().filter(|(_, it)| total(it.room) >= bytes);
        let (&host, Holding { room, placed_bytes, .. }) = fitting.max_by_key(|(host, it)| {
            (it.room.free_bytes >= bytes, **host == preferred, total(it.room))
        })?;
        *placed_bytes = placed_bytes.saturating_add(bytes);
        room.evictable_bytes -= bytes.saturating_sub(room.free_bytes);
        room.free_bytes = room.free_bytes.saturating_sub(bytes);
        Some(host)
    }

    /// Undoes a `place` whose bytes never came.
    pub fn refund(&mut self, host: Host, bytes: u64) {
        let refund = |it: &mut Holding| {
            it.room.free_bytes = it.room.free_bytes.saturating_add(charge(bytes))
        };
        self.hosts.entry(host).and_modify(refund);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridspan_protocol::cache::LEAST_BYTES;

    #[test]
    fn the_preferred_host_fills_first_then_others_evenly_and_only_then_is_anything_evicted() {
        let host = |port| Host::Node(([10, 0, 0, 1], port).into());
        let mut directory = Directory::default();
        for (port, free, evictable) in [(0, 2, 1), (1, 2, 0), (2, 2, 0)] {
            let room =
                Room { free_bytes: free * LEAST_BYTES, evictable_bytes: evictable * LEAST_BYTES };
            directory.add_host(host(port), room, BTreeMap::new());
        }
        let placed = std::iter::from_fn(|| directory.place(host(0), 1));
        assert_eq!(Vec::from_iter(placed), [0, 0, 2, 1, 2, 1, 0].map(host));
    }

    #[test]
    fn a_chunk_that_is_cached_while_its_host_is_being_listed_is_found() {
        let host = Host::Node(([10, 0, 0, 1], 1).into());
        let mut directory = Directory::default();
        directory.insert(7, host);
        directory.add_host(host, Room::default(), BTreeMap::new());
        assert_eq!(directory.look_up(7), Some(Lookup { host, version: None }));
    }

    #[test]
    fn a_large_survey_that_arrives_at_one_gateway_is_spread_over_all() {
        let site = "oslo".parse().unwrap();
        let role = gridspan_model::Role::Gateway;
        let host = |name: &str| {
            Host::Gateway(gridspan_model::Peer { site, role, name: name.parse().unwrap() })
        };
        let gateways = ["a", "b", "c"].map(host);
        let mut directory = Directory::default();
        for gateway in gateways {
            let room = Room { free_bytes: 1 << 40, evictable_bytes: 0 };
            directory.add_host(gateway, room, BTreeMap::new());
        }
        let placed =
            Vec::from_iter((0..900).filter_map(|_| directory.place(gateways[0], 16 << 20)));
        let counts = gateways.map(|gateway| placed.iter().filter(|&&host| host == gateway).count());
        assert!(counts.iter().all(|count| (280..320).contains(count)), "{counts:?}");
    }
}
