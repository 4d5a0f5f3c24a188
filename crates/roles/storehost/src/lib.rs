//! The store host, which keeps part of its replica's large partials and results.
//!
//! It runs the replica's drivers without the replica's state machine, so those are in that crate.

use gridspan_daemon::process::{WORKER_THREADS, many_threads, until_replaced, until_stopped};
use gridspan_replica::stores;
pub use gridspan_replica::stores::Options;
use gridspan_transport::Home;

/// Runs the store host until a signal stops it. It blocks, so that the role is compiled in this crate.
pub fn main(home: Home, options: Options) -> anyhow::Result<()> {
    until_stopped(
        many_threads(WORKER_THREADS),
        until_replaced(home.credentials.clone(), stores::run(home, options)),
    )
}
