//! Bugs for the checkers to catch, in test builds only.

use std::sync::atomic::{AtomicBool, Ordering};

use gridspan_model::mpi::Rank;

use super::RankLauncher;

/// Rank 1's first checkpoint is not counted, so each later one is filed with the others' earlier
/// one.
pub fn misses_checkpoint(launcher: &RankLauncher, rank: Rank) -> bool {
    static MISSED: AtomicBool = AtomicBool::new(false);
    let plant = ("GRIDSPAN_PLANT".into(), "mixed-checkpoint".into());
    let is_armed = rank == 1 && launcher.spec.work.environment.contains(&plant);
    is_armed && !MISSED.swap(true, Ordering::Relaxed)
}

/// A checkpoint lacks what its rank has written to files that are still open.
pub fn forgets_open_files(launcher: &RankLauncher) -> bool {
    launcher.spec.work.environment.contains(&("GRIDSPAN_PLANT".into(), "open-files".into()))
}
