//! The time below which no schedule can finish a workload: the yardstick for every speed figure.
//!
//! The method is that of `workloads/floor.py`, and `workloads/README.md` says what it leaves out.
//! It shares nothing with the runtime's planner, which it judges.

mod ground;
mod league;
mod limit;
mod program;
mod random;
mod schedule;
mod stored;
#[cfg(test)]
mod tests;
mod timeline;
mod uneven;

use std::collections::BTreeMap;

use gridspan_model::{
    Site,
    workload::{Model, Workload},
};
pub use league::random_league;
pub use limit::{Run, limit};
pub use random::{dense_workload, random_workload};
use schedule::{Routes, Schedules};
use serde::{Deserialize, Serialize};
pub use stored::StoredFloor;
pub use uneven::{Unevenness, uneven_workload};

/// Four months: a workload that takes longer has a site or a survey that nothing reaches.
const NEVER_S: f64 = 1e7;
const PRECISION: f64 = 1e-4;

/// A lower bound on a workload's makespan, and the schedule's shares that give it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Floor {
    pub seconds: f64,
    /// Each site's part of the survey in one best schedule.
    pub shares: BTreeMap<Site, f64>,
}

/// Why a workload has no floor.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("no schedule finishes this workload")]
    Endless,
    #[error("cannot solve for the floor: {0}")]
    Solver(String),
}

/// Of the first run.
pub fn floor(workload: &Workload) -> Result<Floor, Error> {
    StoredFloor::find(workload).map_or_else(|| solve_floor(workload), Ok)
}

/// The floor if the model and the outputs took no time. It is a little lower, and is found in seconds
/// where the floor of many sites takes minutes.
pub fn rough_floor(workload: &Workload) -> Result<Floor, Error> {
    let mut weightless = workload.clone();
    weightless.model.gb = 0.0;
    weightless.image.gb = 0.0;
    solve_floor(&weightless)
}

fn solve_floor(workload: &Workload) -> Result<Floor, Error> {
    search(&Schedules::of_first_run(&one_run(workload), Routes::Relayed)?)
}

/// If the survey could only travel over direct links from its holders.
pub fn floor_without_relays(workload: &Workload) -> Result<Floor, Error> {
    search(&Schedules::of_first_run(&one_run(workload), Routes::Direct)?)
}

/// The floor of a later run, for which the survey already lies wherever it is wanted. After an
/// edit of the model, it computes only the chunks that read the edited stretch.
pub fn warm_floor(workload: &Workload) -> Result<Floor, Error> {
    search(&Schedules::new(&later_run(workload), Routes::Free, &[])?)
}

fn later_run(workload: &Workload) -> Workload {
    let mut edited = one_run(workload);
    let Model { edit, aperture, .. } = workload.model;
    if let Some(edit) = edit.filter(|_| aperture < 1.0) {
        let (first, last) = ((edit.from - aperture) / (1.0 - aperture), edit.to / (1.0 - aperture));
        edited.survey.gb *= last.min(1.0) - first.max(0.0);
        // The sites may have kept the rest of the model.
        edited.model.gb = 0.0;
    }
    edited
}

/// A random batch is taken to have its even share of each holder's chunks and each hot stretch.
fn one_run(workload: &Workload) -> Workload {
    Workload { survey: workload.survey.part_of_a_run(), ..workload.clone() }
}

fn search(schedules: &Schedules) -> Result<Floor, Error> {
    let finishing = |deadline| {
        let shares = schedules.shares_done_by(deadline)?;
        Ok((shares.values().sum::<f64>() >= schedules.required() - 1e-6).then_some(shares))
    };
    let (mut low, mut high) = (0.0, 64.0);
    let mut shares = loop {
        match finishing(high)? {
            Some(shares) => break shares,
            None if high > NEVER_S => return Err(Error::Endless),
            None => (low, high) = (high, 2.0 * high),
        }
    };
    while high - low > high * PRECISION {
        let middle = (low + high) / 2.0;
        match finishing(middle)? {
            Some(better) => (high, shares) = (middle, better),
            None => low = middle,
        }
    }
    Ok(Floor { seconds: low, shares })
}
