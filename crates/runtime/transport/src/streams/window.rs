//! How far a stream may run ahead of its reader.
//!
//! Bytes on the wire take none of the receiver's memory, so a window can be lent to every stream of
//! a peer at once. What does pile up behind a slow reader shrinks all windows, and no more than the
//! links have in flight can follow it.

use gridspan_model::Peer;

use super::{FREE_MEMORY_PARTS, Streams};

/// What a sender assumes until it has heard from the receiver: 1 Gb/s for 150 ms, with queues.
pub const FIRST_WINDOW_BYTES: u64 = 32 << 20;

/// Each stream keeps this much when memory is short, so that none can block another.
const MIN_WINDOW_BYTES: u64 = 256 << 10;

/// A window covers its path this many times, for queues and for segments that overtake each other.
const PATHS_A_WINDOW: u64 = 2;

impl Streams {
    /// `path_bytes` is the rate from the peer times the round trip.
    pub fn note_path(&mut self, peer: Peer, path_bytes: u64) {
        self.peers.entry(peer).and_modify(|streams| streams.path_bytes = path_bytes);
    }

    /// `flying_bytes` is what this member's links are carrying: their rates times their round trips.
    pub fn note_links(&mut self, relayed_bytes: u64, flying_bytes: u64) {
        self.relayed_bytes = relayed_bytes;
        self.flying_bytes = flying_bytes;
    }

    /// A sender keeps what is in flight. The pool lends it that room, or a long link would leave its
    /// writers none for whole blocks.
    pub(super) fn sending_room_bytes(&self) -> u64 {
        let pool_bytes = self.pool_bytes.saturating_sub(self.receiving_bytes + self.relayed_bytes);
        let wanted_bytes = self.sending_budget_bytes + self.flying_bytes;
        wanted_bytes.min(pool_bytes).max(self.sending_budget_bytes)
    }

    /// The window on a path that holds little, from the memory that is set aside for receiving.
    pub(super) fn short_window_bytes(&self) -> u64 {
        let free_bytes = self.receiving_budget_bytes.saturating_sub(self.receiving_bytes);
        (free_bytes / FREE_MEMORY_PARTS).clamp(MIN_WINDOW_BYTES, FIRST_WINDOW_BYTES)
    }

    /// A path that holds more may have up to two thirds of what is free in the whole pool.
    pub(super) fn window_bytes_for(&self, peer: Peer) -> u64 {
        let used_bytes = self.sending_bytes + self.receiving_bytes + self.relayed_bytes;
        let lendable_bytes = self.pool_bytes.saturating_sub(used_bytes) / 3 * 2;
        let wanted_bytes = self.peers[&peer].path_bytes.saturating_mul(PATHS_A_WINDOW);
        self.short_window_bytes().max(wanted_bytes.min(lendable_bytes))
    }

    /// No window that this member offers is larger, and it uses none that is.
    pub(super) fn largest_window_bytes(&self) -> u64 {
        self.pool_bytes.max(FIRST_WINDOW_BYTES)
    }

    pub(super) fn usable_window_bytes(&self, offered_bytes: u64) -> u64 {
        offered_bytes.clamp(MIN_WINDOW_BYTES, self.largest_window_bytes())
    }
}
