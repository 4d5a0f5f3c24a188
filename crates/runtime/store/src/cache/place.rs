//! Where a cache folder lies.

use std::path::{Path, PathBuf};

use gridspan_model::config::CacheDisk;
use gridspan_storage::volumes::mount_point_of;
use serde::{Deserialize, Serialize};

/// A folder on one disk. The same path names another while that disk is not mounted.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub folder: PathBuf,
    pub mount_point: PathBuf,
}

impl Place {
    pub fn of(folder: &Path) -> Self {
        Self { folder: folder.into(), mount_point: mount_point_of(folder).unwrap_or_default() }
    }

    pub fn covers(&self, other: &Self) -> bool {
        self != other
            && self.folder == other.folder
            && self.mount_point.starts_with(&other.mount_point)
    }

    pub fn is_mounted(&self) -> bool {
        *self == Self::of(&self.folder)
    }
}

/// A disk that names no folder lies in `data`.
pub fn folder_of(disk: &CacheDisk, data: &Path) -> PathBuf {
    disk.folder.clone().unwrap_or_else(|| data.join("cache"))
}
