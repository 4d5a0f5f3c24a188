//! Which results a replica spreads over its store hosts.

use crate::tiles::BLOCK_BYTES;

/// One interface of 10 Gb/s takes in a smaller result within four seconds, so spreading it would
/// gain less than the further round trips cost.
pub const SPREAD_BYTES: u64 = 4 << 30;

/// A result stays on the log host only if that has room for so many like it.
const RESULTS_OF_ROOM: u64 = 16;

/// Smaller things always stay on the log host, so nobody need ask where to send them.
pub const LEAST_SPREAD_BYTES: u64 = 2 * BLOCK_BYTES;

/// The size from which on a result is spread, if the log host has so much room left.
pub fn spread_bytes(free_bytes: u64) -> u64 {
    (free_bytes / RESULTS_OF_ROOM).clamp(LEAST_SPREAD_BYTES, SPREAD_BYTES)
}
