//! The number by which a release is known to its peers, and in what it stores.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A version of all messages and files together. Release 0.N.x has version N.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProtocolVersion(pub u8);

impl ProtocolVersion {
    /// The first whose records can grow. Nothing of release 0.1.0 can be read.
    pub const FIRST: Self = Self(2);

    /// This build's: the only one with which it talks, and the newest whose files it reads.
    pub const NEWEST: Self = match u8::from_str_radix(env!("CARGO_PKG_VERSION_MINOR"), 10) {
        Ok(minor) if minor >= Self::FIRST.0 => Self(minor),
        _ => panic!("the release's number does not give a version of the protocol"),
    };
}

impl fmt::Display for ProtocolVersion {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}
