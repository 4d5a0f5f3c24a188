//! Carries the files that kernels leave to the user's folder, as a job's ordinary result.
//!
//! Each chunk's output is a piece of a tar archive, with no end marker, so that `concat` joins the
//! pieces into one archive. A piece holds, in this order:
//!
//! | entry | content |
//! | --- | --- |
//! | `.gridspan/N.out` | what chunk N has written to its standard output |
//! | `.gridspan/N.left` | only if it has left a file that is not collected: that file's name |
//! | its files and folders | sorted by name, with no owner, no date, and a mode of at least 600 and at most 755 |
//!
//! The bytes thus depend only on what the kernel wrote, wherever it ran.

mod caches;
mod folders;
mod globs;
mod harvest;
mod placing;
mod staging;
mod state;
#[cfg(test)]
mod tests;

use std::{
    io,
    path::{Component, Path},
};

pub use caches::is_cache;
pub use globs::Globs;
pub use harvest::{Harvest, WorkingFolder};
pub use placing::Replaced;
pub use staging::{Staged, Uncollected};
pub use state::{FileTime, State};

/// The archive's own entries lie in this folder, and the client's drafts begin with its name. So no
/// name at the top of a working folder that begins with it is collected.
const RESERVED: &str = ".gridspan";
const PRINTED_EXTENSION: &str = "out";
const UNCOLLECTED_EXTENSION: &str = "left";

/// Half of what Linux allows, which leaves the rest to the path of the user's folder.
const MOST_PATH_BYTES: usize = 2048;

/// A walk holds a descriptor and a stack frame for each level.
const MOST_LEVELS: usize = 64;

/// Why files could not be packed or unpacked.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The files themselves are at fault, or what is in their way.
    #[error("{0}")]
    Refused(String),
    #[error(transparent)]
    Disk(#[from] io::Error),
}

/// Whether this path leads only downwards from a folder, and not too far.
pub fn is_plain(path: &Path) -> bool {
    path.components().all(|part| matches!(part, Component::Normal(_)))
        && (1..=MOST_PATH_BYTES).contains(&path.as_os_str().len())
        && path.components().count() <= MOST_LEVELS
}

/// Names the file in an error of the disk.
fn at<E: Into<io::Error>>(path: &Path) -> impl Fn(E) -> Error {
    move |error| {
        let error = error.into();
        io::Error::new(error.kind(), format!("{path:?}: {error}")).into()
    }
}
