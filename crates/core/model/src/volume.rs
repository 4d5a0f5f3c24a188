//! The storage behind a folder.

use serde::{Deserialize, Serialize};

use crate::Digest;

/// The storage behind an exported folder, as one host sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Volume {
    /// Equal for two hosts only if they see the same files in the folder.
    pub identity: Digest,
    pub mount_state: MountState,
    /// Whether it holds any file, be that only the [`MARKER`].
    pub has_files: bool,
    /// If it has none, this stands for its folders' times, which show that files have come and gone.
    pub stamp: u64,
    /// How many names the nearest mount point above it has. It falls if a disk goes that was mounted inside another.
    #[serde(default)]
    pub mount_depth: usize,
}

/// A file of this name tells an export that was emptied on purpose from one that has lost its files.
pub const MARKER: &str = crate::export::FILE_NAME;

impl Volume {
    /// Whether it has lost neither its disk nor all its files since it was `known`.
    pub fn has_kept(self, known: Self) -> bool {
        self.has_disk_of(known) && !self.has_lost_files(known)
    }

    pub fn has_disk_of(self, known: Self) -> bool {
        self.mount_state >= known.mount_state && self.mount_depth >= known.mount_depth
    }

    /// Whether it is empty, and has not been so ever since it was `known`.
    pub fn has_lost_files(self, known: Self) -> bool {
        let was_there = known.mount_state != MountState::Absent;
        !self.has_files && (known.has_files || was_there && self.stamp != known.stamp)
    }
}

/// Whether a folder exists, and is on a mounted file system. A folder whose state becomes an
/// earlier one of these has probably lost its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MountState {
    Absent,
    /// It lies on the root file system.
    Plain,
    Mounted,
}
