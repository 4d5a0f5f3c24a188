//! Chooses among the store hosts, in proportion to the room that each has left.

use std::collections::BTreeMap;

use gridspan_model::Peer;

/// The store hosts that are in touch.
#[derive(Default)]
pub struct Rooms(BTreeMap<Peer, Room>);

#[derive(Default)]
struct Room {
    free_bytes: u64,
    /// What it has lately been given. That is its load, and may not yet show in its room.
    dealt_bytes: u64,
    /// For the tiles that it is to keep, and has not yet written.
    reserved_bytes: u64,
}

impl Rooms {
    pub fn report(&mut self, host: Peer, free_bytes: u64) {
        let room = self.0.entry(host).or_default();
        room.free_bytes = free_bytes;
        room.dealt_bytes -= room.dealt_bytes / 4;
    }

    pub fn remove(&mut self, host: Peer) {
        self.0.remove(&host);
    }

    pub fn hosts(&self) -> impl Iterator<Item = Peer> {
        self.0.keys().copied()
    }

    pub fn free_bytes(&self) -> u64 {
        self.0.values().map(|room| room.free_bytes).fold(0, u64::saturating_add)
    }

    pub fn greatest_free_bytes(&self) -> u64 {
        self.0.values().map(|room| room.free_bytes).max().unwrap_or(0)
    }

    pub fn has_room(&self, host: Peer, bytes: u64) -> bool {
        self.0.get(&host).is_some_and(|room| room.unreserved_bytes() >= bytes)
    }

    /// If no host has room it still names one, whose refusal then says so. `None` without hosts.
    pub fn deal(&mut self, bytes: u64) -> Option<Peer> {
        let strain = |room: &Room| strain(room.dealt_bytes, bytes, room.unreserved_bytes());
        let (&host, room) = self.0.iter_mut().min_by(|a, b| strain(a.1).total_cmp(&strain(b.1)))?;
        room.dealt_bytes = room.dealt_bytes.saturating_add(bytes);
        Some(host)
    }

    /// The same for a tile, whose room stays reserved until it is [released](Self::release).
    pub fn reserve(&mut self, bytes: u64, given: impl Fn(Peer) -> u64) -> Option<Peer> {
        let strain = |host: Peer, room: &Room| {
            let fits = room.unreserved_bytes() >= bytes;
            let whole_bytes = room.unreserved_bytes().saturating_add(given(host));
            strain(given(host), bytes, if fits { whole_bytes } else { room.unreserved_bytes() })
        };
        let hosts = self.0.iter_mut();
        let (&host, room) = hosts.min_by(|a, b| strain(*a.0, a.1).total_cmp(&strain(*b.0, b.1)))?;
        room.reserved_bytes += bytes;
        Some(host)
    }

    pub fn release(&mut self, host: Peer, bytes: u64) {
        self.0.entry(host).and_modify(|room| room.reserved_bytes -= bytes);
    }
}

impl Room {
    fn unreserved_bytes(&self) -> u64 {
        self.free_bytes.saturating_sub(self.reserved_bytes)
    }
}

/// What part of its room a host would have been given. One that cannot take `more` comes last.
fn strain(given: u64, more: u64, room: u64) -> f64 {
    let part = (given as f64 + more as f64) / room.max(1) as f64;
    if more > room { 1.0 + more as f64 / room.max(1) as f64 } else { part / (1.0 + part) }
}
