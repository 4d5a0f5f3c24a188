//! The gateway's process.

use std::path::PathBuf;

use gridspan_daemon::process::{
    WORKER_THREADS, keep_freed_memory, many_threads, share_one_heap, until_replaced, until_stopped,
};
use gridspan_transport::Home;

/// A gateway gets one thread for each so much of its memory bound, since higher rates need both.
const MEMORY_BYTES_A_THREAD: u64 = 128 << 20;

/// The heap keeps free memory up to this part of the gateway's bound.
const KEEPS_PARTS: u64 = 32;

/// A busy gateway has dozens of threads, and their TLS records would not fit a smaller bound.
const KEEPS_RECORDS_FROM_BYTES: u64 = 512 << 20;

/// Runs the gateway until a signal stops it. It blocks, so that the role is compiled in this crate.
pub fn main(home: Home, data: PathBuf) -> anyhow::Result<()> {
    let memory_bytes = home.config.memory().bytes;
    share_one_heap();
    if memory_bytes >= KEEPS_RECORDS_FROM_BYTES && std::env::var("X_NOCACHE").is_err() {
        gridspan_daemon::heap::keep_records();
    }
    keep_freed_memory(memory_bytes / KEEPS_PARTS);
    until_stopped(
        many_threads(WORKER_THREADS.max((memory_bytes / MEMORY_BYTES_A_THREAD) as usize)),
        until_replaced(home.credentials.clone(), crate::run(home, data)),
    )
}
