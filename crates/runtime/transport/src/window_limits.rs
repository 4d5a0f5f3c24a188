//! The most that a fast link can have in flight, by each of the host's settings that bound it.

use std::fs;

use gridspan_model::memory::Memory;

use crate::{measure::MOST_WINDOW_BYTES, router::MAX_LANES};

/// A source keeps what is in flight, so all the links that are sending share this.
pub fn by_memory(memory: Memory) -> u64 {
    (memory.sending_bytes() + memory.relaying_bytes()).max(MOST_WINDOW_BYTES)
}

/// A send buffer also holds unsent bytes and the kernel's own records. None if Linux does not say.
pub fn by_tcp_send_buffers() -> Option<u64> {
    Some(buffers_of_all_lanes("tcp_wmem")? / 4 * 3)
}

/// Linux may offer as little as half of a receive buffer as the window. None if it does not say.
pub fn by_tcp_receive_buffers() -> Option<u64> {
    Some(buffers_of_all_lanes("tcp_rmem")? / 2)
}

/// The setting has three sizes, and the last is the one to which a busy connection's buffer grows.
fn buffers_of_all_lanes(setting: &str) -> Option<u64> {
    let sizes = fs::read_to_string(format!("/proc/sys/net/ipv4/{setting}")).ok()?;
    let largest_bytes: u64 = sizes.split_whitespace().last()?.parse().ok()?;
    Some(largest_bytes * MAX_LANES as u64)
}
