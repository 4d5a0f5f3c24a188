//! Where a job's time went. Nothing is decided by it.
//!
//! [`kernels`] sums up a site's attempts at its gateway. The client puts those summaries, the daemons'
//! counters and the job's own record into one [`Table`], which [`sections`] lays out for people.

pub mod against;
pub mod kernels;
pub mod losses;
mod roles;
pub mod sections;
mod table;

pub use self::{
    roles::{DaemonLoad, RoleLoad},
    table::Table,
};

/// The least value that so large a part of the values does not exceed. They must be sorted.
fn quantile(sorted: &[f64], part: f64) -> Option<f64> {
    let count = (part * sorted.len() as f64).ceil() as usize;
    sorted.get(count.saturating_sub(1)).copied()
}

fn sorted(values: impl IntoIterator<Item = f64>) -> Vec<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values
}

/// Zero if there is no whole.
fn share(part: f64, whole: f64) -> f64 {
    if whole > 0.0 { part / whole } else { 0.0 }
}
