//! How a gateway's memory bound is divided.
//!
//! The parts here come to at most seven sixteenths.

/// What no part counts, and a small bound does not shrink: the program, its connections, the bytes in
/// flight on a few Gb/s of links, and the little that each stream keeps when its part is used up.
const FIXED_BYTES: u64 = 96 << 20;

/// A gateway's memory bound, and the parts into which it is divided.
#[derive(Clone, Copy)]
pub struct Memory {
    pub bytes: u64,
}

impl Memory {
    /// Chunks that wait for this site's nodes. Those beyond it wait on disk.
    /// Reading ahead fills whatever it is given, and what the nodes are about to load needs little.
    pub fn chunks_bytes(self) -> u64 {
        let others = self.sending_bytes() + self.receiving_bytes() + self.relaying_bytes();
        (self.bytes / 8).min(self.bytes.saturating_sub(others + FIXED_BYTES))
    }

    /// Written to streams, and not yet acknowledged.
    pub fn sending_bytes(self) -> u64 {
        self.bytes / 8
    }

    /// Arrived on streams, and not yet read.
    pub fn receiving_bytes(self) -> u64 {
        self.bytes / 16
    }

    /// Queued for the links, on their way from one neighbour to another.
    pub fn relaying_bytes(self) -> u64 {
        self.bytes / 8
    }
}
