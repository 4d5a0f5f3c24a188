//! A daemon's process: its threads, its heap and the signals that stop it.

use std::time::Duration;

use gridspan_transport::Credentials;
use tokio::{
    runtime::Builder,
    signal::unix::{SignalKind, signal},
};

/// Enough for several Gb/s.
pub const WORKER_THREADS: usize = 4;

/// Smaller blocks of memory come from the heap, which covers all that bulk passes through.
const MAPPED_FROM_BYTES: i32 = 8 << 20;

/// How often a gateway or a replica looks whether its home has been given another key.
const KEY_POLL: Duration = Duration::from_secs(2);

/// Bulk bytes are allocated on one thread and freed on another. With a heap for each thread, every
/// heap would grow to its own peak, and together they would break the gateway's memory bound.
pub fn share_one_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it only sets a parameter, and no other thread runs yet.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, if std::env::var("X_ARENA").is_ok() { 16 } else { 1 });
    }
}

/// By default the heap gives pages back as soon as a few blocks are free, and the next blocks pay for
/// having them cleared and mapped again.
pub fn keep_freed_memory(bytes: u64) {
    #[cfg(target_env = "gnu")]
    // SAFETY: they only set parameters, and no other thread runs yet.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, MAPPED_FROM_BYTES);
        libc::mallopt(libc::M_TRIM_THRESHOLD, bytes.try_into().unwrap_or(i32::MAX));
    }
}

pub fn many_threads(most: usize) -> Builder {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(std::env::var("X_THREADS").map_or(cores.clamp(2, most), |n| n.parse().unwrap()));
    builder
}

pub fn one_thread() -> Builder {
    Builder::new_current_thread()
}

/// A new key voids a gateway's or a replica's old one, so the daemon ends, for systemd to start again.
pub async fn until_replaced(
    credentials: Credentials,
    daemon: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let watch = async {
        loop {
            tokio::time::sleep(KEY_POLL).await;
            let credentials = credentials.clone();
            let is_replaced = tokio::task::spawn_blocking(move || credentials.has_been_replaced());
            anyhow::ensure!(!is_replaced.await?, "its home has a new key: start it again");
        }
    };
    tokio::select! {
        outcome = daemon => outcome,
        outcome = watch => outcome,
    }
}

/// Runs a daemon until a signal comes. That drops every task, and with them the sessions and the
/// kernels that they own.
pub fn until_stopped(
    mut builder: Builder,
    daemon: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let runtime = builder.enable_all().build()?;
    let outcome = runtime.block_on(async {
        tokio::spawn(crate::activity::record());
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            outcome = daemon => return outcome,
            _ = terminate.recv() => {}
            _ = tokio::signal::ctrl_c() => {}
        }
        tracing::info!("leaving");
        Ok(())
    });
    runtime.shutdown_timeout(Duration::from_secs(1));
    outcome
}
