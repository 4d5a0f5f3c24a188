//! The replica's process.

use gridspan_daemon::process::{WORKER_THREADS, many_threads, until_replaced, until_stopped};
use gridspan_transport::Home;

use crate::Options;

/// Runs the replica until a signal stops it. It blocks, so that the role is compiled in this crate.
pub fn main(home: Home, options: Options) -> anyhow::Result<()> {
    until_stopped(
        many_threads(WORKER_THREADS),
        until_replaced(home.credentials.clone(), crate::run(home, options)),
    )
}
