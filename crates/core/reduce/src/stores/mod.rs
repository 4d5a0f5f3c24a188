//! What a replica's log host decides for its store hosts.
//!
//! The reducer and the scrubber see one replica. Below them, [`Placement`] deals the partials and
//! tiles of large jobs to hosts, and [`Shares`] knows which hosts have which pieces of each blob.
//! Neither is stored: a store host tells what it has whenever it joins, and all that it has said
//! lapses when it leaves.

mod placement;
mod rooms;
mod shares;
#[cfg(test)]
mod tests;

pub use placement::{Output, Placement, Sought};
pub use shares::Shares;
