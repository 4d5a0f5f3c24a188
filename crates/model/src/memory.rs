//! How a gateway's memory bound is divided.
//!
//! The parts here come to thirteen sixteenths. The rest is for the program itself, its sessions, the
//! little that each open stream keeps when its part is used up, and the allocator's slack.

#[derive(Clone, Copy)]
pub struct Memory {
    pub bytes: u64,
}

impl Memory {
    /// Chunks that wait for this site's nodes. Those beyond it wait on disk.
    pub fn chunks_bytes(self) -> u64 {
        self.bytes / 2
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
