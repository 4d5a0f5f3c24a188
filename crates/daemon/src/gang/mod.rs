//! Runs MPI jobs: a [`seat`] on each node, and a [`hub`] on one gateway of each site.
//!
//! ```text
//! rank ── seat ══ hub ═══ fabric ═══ hub ══ seat ── rank
//! ```
//!
//! A seat has one connection to its hub however many tunnels its ranks open, and that connection
//! belongs to one incarnation of one job. So nothing can pass between incarnations or jobs.

pub mod hub;
mod mux;
mod protocol;
mod pump;
pub mod seat;

use std::sync::{Mutex, MutexGuard};

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}
