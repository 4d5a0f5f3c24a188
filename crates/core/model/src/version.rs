//! Versions of the protocol, and the types with which a message or a file says which one it needs.
//!
//! `docs/design/changing-the-protocol.md` says how to use them.

use std::{
    fmt,
    ops::{Deref, DerefMut},
};

use serde::{Deserialize, Serialize, Serializer};

use crate::codec;

/// A version of all messages and files together. Release 0.N.x introduces version N.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProtocolVersion(pub u8);

impl ProtocolVersion {
    /// The first whose records can grow. Nothing of release 0.1.0 can be read.
    pub const FIRST: Self = Self(2);

    /// The oldest with which this build can talk. Release 0.6 changed the messages, so it reads
    /// only what earlier releases left on disk.
    pub const OLDEST_PEER: Self = Self(6);

    /// The newest that this build understands.
    pub const NEWEST: Self = match u8::from_str_radix(env!("CARGO_PKG_VERSION_MINOR"), 10) {
        Ok(minor) if minor >= Self::OLDEST_PEER.0 => Self(minor),
        _ => panic!("the release's number does not give a version of the protocol"),
    };

    /// Those that this build offers a peer, newest first: its own, and the previous release's.
    pub fn offered() -> impl Iterator<Item = Self> {
        (Self::OLDEST_PEER.0.max(Self::NEWEST.0 - 1)..=Self::NEWEST.0).rev().map(Self)
    }
}

impl fmt::Display for ProtocolVersion {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The consortium's version as the log holds it. Whatever contains it needs that version, so a
/// build that is too old can neither receive the log nor read it from a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct InForce(pub ProtocolVersion);

/// A new consortium begins at the version of the build that founds it.
impl Default for InForce {
    fn default() -> Self {
        Self(ProtocolVersion::NEWEST)
    }
}

impl Serialize for InForce {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        codec::require(self.0);
        serializer.serialize_newtype_struct("InForce", &self.0)
    }
}

/// A field that was added in `VERSION`, and that an older build must not ignore. While it has its
/// default value, older builds read the record; otherwise they refuse it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub struct Since<const VERSION: u8, T>(pub T);

/// A new field of the log that older builds may drop, such as a figure for a report.
pub type Ignorable<T> = Since<{ ProtocolVersion::FIRST.0 }, T>;

impl<const VERSION: u8, T: Serialize + Default + PartialEq> Serialize for Since<VERSION, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.0 != T::default() {
            codec::require(ProtocolVersion(VERSION));
        }
        serializer.serialize_newtype_struct("Since", &self.0)
    }
}

impl<const VERSION: u8, T> Deref for Since<VERSION, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<const VERSION: u8, T> DerefMut for Since<VERSION, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

/// Part of a variant that was added in `VERSION`. It takes no bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub struct Requires<const VERSION: u8>;

impl<const VERSION: u8> Serialize for Requires<VERSION> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        codec::require(ProtocolVersion(VERSION));
        serializer.serialize_unit_struct("Requires")
    }
}
