//! The parts of a host that can be slow or hung while its daemon still answers.

use serde::{Deserialize, Serialize};

/// A part of a host on which its daemon's work depends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum HostPart {
    /// The disk with the daemon's own data.
    Disk,
    /// The file system that holds what the host exports.
    Mount,
    /// Its network interface.
    Cable,
    Processor,
    /// A gateway's way to its own site's nodes.
    NodeNetwork,
}
