//! Short marks for the paths outside a job that its kernels have written. A site's gateways keep
//! them, so that a change is still known to be the job's own once the node that made it has left.

use std::path::Path;

use gridspan_executor::sandbox::Change;
use gridspan_protocol::reads::{Depth, Use};

pub fn mark(change: Change, path: &Path) -> u64 {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&[change as u8]).update(path.as_os_str().as_encoded_bytes());
    u64::from_le_bytes(hasher.finalize().as_bytes().as_chunks().0[0])
}

/// Any of these says that the job's kernels have changed what is at the path.
pub fn marks_over(used: &Use) -> impl Iterator<Item = u64> {
    let filled = can_be_filled(used).then(|| mark(Change::Filled, used.path()));
    used.path().ancestors().map(|it| mark(Change::Written, it)).chain(filled)
}

/// A file that a kernel makes through a link does not change where that link leads.
pub fn can_be_filled(used: &Use) -> bool {
    used.depth != Depth::Followed
}
