//! The folders that a gateway's settings no longer name. They may have the only copy of a stage, so they
//! are still read for as long as they keep anything.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
};

use gridspan_model::config::CacheDisk;

use super::{disk::keeps_outputs, folder_of};
use crate::records;

/// In the data folder: a record for each folder that may keep outputs.
const NOTE: &str = ".gridspan-caches";

/// Also notes the present `disks`, for a later start.
pub fn former_folders(disks: &[CacheDisk], data: &Path) -> io::Result<Vec<PathBuf>> {
    let note = data.join(NOTE);
    let before = match fs::read(&note) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        bytes => bytes?,
    };
    let present = BTreeSet::from_iter(disks.iter().map(|disk| folder_of(disk, data)));
    // Release 0.5 kept no note.
    let usual = Some(data.join("cache")).filter(|folder| folder.exists());
    let mut former = BTreeSet::from_iter(records::read::<PathBuf>(&before).chain(usual));
    // One that is missing may only be unmounted.
    former
        .retain(|folder| !present.contains(folder) && (!folder.exists() || keeps_outputs(folder)));
    let after = Vec::from_iter(present.iter().chain(&former).flat_map(records::encode));
    if after != before
        && let Err(error) = records::replace(&note, &after)
    {
        // A full disk must not keep the gateway from starting.
        tracing::warn!(%error, "cannot note the cache's folders");
    }
    Ok(Vec::from_iter(former))
}
