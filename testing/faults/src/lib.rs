//! The real backend of `gridspan-nemesis`: faults on real processes under load.
//! `docs/results/proof.md` is the guide.
//!
//! [`User`]s work through the `gridspan` command alone, on any cluster, and write down every call
//! in a [`Record`]. A trial does that on a lab while it injects faults, and passes
//! the record to the checkers.

pub mod campaign;
mod job;
pub mod load;
pub mod measure;
mod phase;
mod profile;
pub mod random;
mod record;
pub mod scenarios;
mod trial;
mod user;

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
pub use record::{Record, Records};
pub use user::User;

/// Only a hang takes this long, even on two busy cores.
const TIMEOUT: Duration = Duration::from_secs(120);

fn wait_until(what: &str, mut holds: impl FnMut() -> Result<bool>) -> Result<()> {
    let start = Instant::now();
    while !holds()? {
        ensure!(start.elapsed() < TIMEOUT, "waited {TIMEOUT:?} in vain until {what}");
        pause(0.02);
    }
    Ok(())
}

fn pause(seconds: f64) {
    thread::sleep(Duration::from_secs_f64(seconds));
}
