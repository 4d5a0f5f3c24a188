//! The blocks that have entered the site for a job's ranks. They stay in the gateway's store, so each
//! enters once even if the site's cache is full, or may not keep it.

use gridspan_folder as folder;
use gridspan_model::Digest;

/// A job's blocks take at most half of the disk's budget. Chunks need the rest.
pub const PARTS_OF_BUDGET: u64 = 2;

/// The blocks that a site proxy keeps for its ranks.
pub type Spool = gridspan_blob::Spool<Key>;

/// Names a block.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Key {
    /// Of one of the user's files.
    Original(Digest),
    /// Of what ranks have written.
    Written(folder::Store, u64),
}
