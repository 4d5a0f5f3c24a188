//! How values become bytes, in messages and in files.
//!
//! One byte gives the oldest [`ProtocolVersion`] that may read the value, and postbag's Slim format
//! follows. There a record states how many fields and bytes it has, so a reader skips the fields
//! that it does not know, and gives those that are missing their defaults.
//!
//! Bulk bytes never pass through here: they follow a value on its stream.

use std::io;

use bytes::Bytes;
use postbag::cfg::Slim;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::version::ProtocolVersion;

const FORMAT: Slim = Slim::new().with_header(false).with_version(postbag::cfg::Version::Postbag1);

/// Why bytes cannot be read.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Error {
    #[error(
        "it needs version {0} of the protocol, and Gridspan {release} knows only up to {newest}",
        release = env!("CARGO_PKG_VERSION"),
        newest = ProtocolVersion::NEWEST
    )]
    Newer(ProtocolVersion),
    #[error("it is malformed: {0}")]
    Malformed(String),
}

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        match error {
            Error::Newer(_) => Self::new(io::ErrorKind::Unsupported, error),
            Error::Malformed(_) => Self::new(io::ErrorKind::InvalidData, error),
        }
    }
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    append(value, Vec::new())
}

/// The bytes do not depend on the release, so they may be hashed.
pub fn append<T: Serialize + ?Sized>(value: &T, buffer: Vec<u8>) -> Vec<u8> {
    append_for(ProtocolVersion::FIRST, value, buffer)
}

/// As [`append`], for a value that may hold a path from outside: one that is not UTF-8 has no encoding.
pub fn try_append<T: Serialize + ?Sized>(value: &T, buffer: Vec<u8>) -> io::Result<Vec<u8>> {
    try_append_for(ProtocolVersion::FIRST, value, buffer)
}

/// For a daemon's disk. An earlier release refuses the value, and so never drops a part of it.
pub fn append_stamped<T: Serialize + ?Sized>(value: &T, buffer: Vec<u8>) -> Vec<u8> {
    append_for(ProtocolVersion::NEWEST, value, buffer)
}

fn append_for<T: Serialize + ?Sized>(
    oldest: ProtocolVersion,
    value: &T,
    buffer: Vec<u8>,
) -> Vec<u8> {
    try_append_for(oldest, value, buffer).expect("Gridspan's own types can be encoded")
}

fn try_append_for<T: Serialize + ?Sized>(
    oldest: ProtocolVersion,
    value: &T,
    mut buffer: Vec<u8>,
) -> io::Result<Vec<u8>> {
    buffer.push(oldest.0);
    postbag::serialize(FORMAT, &mut buffer, value)
        .map_err(|error| io::Error::new(io::ErrorKind::InvalidInput, error.to_string()))?;
    Ok(buffer)
}

pub fn decode<T: DeserializeOwned>(mut bytes: &[u8]) -> Result<T, Error> {
    take(&mut bytes)
}

/// Reads the first of several values that lie end to end, and leaves the rest.
pub fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, Error> {
    check_version(bytes)?;
    *bytes = &bytes[1..];
    let length = Some(bytes.len());
    postbag::deserialize_buf_read(FORMAT, bytes, length)
        .map_err(|error| Error::Malformed(error.to_string()))
}

/// Whether this build may read the value with which these bytes begin.
pub fn check_version(bytes: &[u8]) -> Result<(), Error> {
    match bytes.first().copied().map(ProtocolVersion) {
        Some(version) if version > ProtocolVersion::NEWEST => Err(Error::Newer(version)),
        Some(version) if version >= ProtocolVersion::FIRST => Ok(()),
        _ => Err(Error::Malformed("it has no version".into())),
    }
}

/// A value that is already encoded, or nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Encoded(pub Bytes);

impl Encoded {
    pub fn of<T: Serialize + ?Sized>(value: &T) -> Self {
        Self(encode(value).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Old {
        chunk: u64,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Grown {
        chunk: u64,
        #[serde(default)]
        figure: u64,
    }

    #[test]
    fn a_grown_record_leaves_its_neighbours_alone_in_both_directions() {
        let grown = |chunk, figure| Grown { chunk, figure };
        let (old, new) = (vec![Old { chunk: 1 }, Old { chunk: 2 }], vec![grown(1, 8), grown(2, 9)]);
        assert_eq!(decode(&encode(&(&old, 7u8))), Ok((vec![grown(1, 0), grown(2, 0)], 7u8)));
        assert_eq!(decode(&encode(&(&new, 7u8))), Ok((old, 7u8)));
    }

    #[test]
    fn what_a_later_release_has_stamped_is_refused() {
        let mut bytes = append_stamped(&7u8, Vec::new());
        assert_eq!(decode(&bytes), Ok(7u8));
        bytes[0] += 1;
        assert_eq!(decode::<u8>(&bytes), Err(Error::Newer(ProtocolVersion(bytes[0]))));
    }

    #[test]
    fn an_unknown_variant_is_an_error() {
        assert!(matches!(decode::<Result<(), ()>>(&encode(&2u32)), Err(Error::Malformed(_))));
    }

    #[test]
    fn values_can_lie_end_to_end() {
        let bytes = append(&Some(()), encode(&Old { chunk: 300 }));
        assert_eq!(bytes, [2, 1, 2, 0xac, 2, 2, 1]);
        let mut rest = &bytes[..];
        assert_eq!((take(&mut rest), take(&mut rest)), (Ok(Old { chunk: 300 }), Ok(Some(()))));
        assert!(rest.is_empty());
    }
}
