//! The folder that an MPI job's ranks share, apart from any disk or link.
//!
//! One site's proxy, the sequencer, turns the ranks' [`Operation`]s into a log of [`Change`]s, and
//! holds the [`Locks`]. Every site applies that log to its own [`Mirror`]. The log says only where
//! bytes are: they stay on the node that wrote them until somebody reads or saves them.

mod arming;
mod change;
mod clock;
mod doubts;
mod joins;
mod locks;
mod mirror;
mod operation;
mod restart_files;
mod saving;
mod steps;
#[cfg(test)]
mod tests;
mod tree;

pub use arming::{Arming, Calls, Intent};
pub use change::*;
pub use clock::Clock;
pub use doubts::Doubt;
pub use joins::{Joins, MOST_SEPARATE_STORES, join};
pub use locks::{Lock, LockKind, LockOwner, Locks};
pub use mirror::Mirror;
pub use operation::{Operation, Refusal, TOO_LONG};
pub use restart_files::{RestartFiles, Role};
pub use saving::{Packed, Span};
pub use steps::{STEP_MARK, without_step_mark};
pub use tree::{Found, Freed, Inode, Tree, mount_points};

#[cfg(test)]
gridspan_schema::keep!(folder_checkpoint, Free: Tree, gridspan_model::folder::ChangeSet);
