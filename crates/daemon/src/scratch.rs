//! Where a gateway or a node keeps what can be fetched or computed again.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::Context;

/// Starts empty: a disk may have been rolled back or damaged since the process last ran.
pub fn wipe(data: &Path) -> anyhow::Result<PathBuf> {
    let scratch = data.join("scratch");
    let removed = fs::remove_dir_all(&scratch);
    removed
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
        .and_then(|()| fs::create_dir_all(&scratch))
        .and_then(|()| scratch.canonicalize())
        .with_context(|| format!("cannot prepare {}", scratch.display()))
}
