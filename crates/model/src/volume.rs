//! The storage behind a folder.

use serde::{Deserialize, Serialize};

use crate::Digest;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Volume {
    /// Equal for two hosts only if they see the same files in the folder.
    pub identity: Digest,
    pub footing: Footing,
}

/// A folder that falls in this order has probably lost its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Footing {
    Absent,
    /// It lies on the root file system.
    Plain,
    Mounted,
}
