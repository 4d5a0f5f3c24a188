//! Bugs for the checkers to catch, in test builds only.

use gridspan_model::mpi::Rank;

use super::RankLauncher;

/// Rank 1's restart files are those of its first checkpoint, whatever the others' are.
pub fn keeps_first_snapshot(launcher: &RankLauncher, rank: Rank) -> bool {
    let plant = ("GRIDSPAN_PLANT".into(), "mixed-checkpoint".into());
    rank == 1 && launcher.spec.work.environment.contains(&plant)
}

/// A checkpoint lacks what its rank has written to files that are still open.
pub fn forgets_open_files(launcher: &RankLauncher) -> bool {
    launcher.spec.work.environment.contains(&("GRIDSPAN_PLANT".into(), "open-files".into()))
}
