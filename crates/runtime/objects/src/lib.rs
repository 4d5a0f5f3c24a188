//! Objects in an S3-compatible store. Every call blocks, and may be made inside a runtime or outside.
//!
//! The endpoint and the credentials are always given. None is looked for on the machine or its network.
//!
//! An error of the kind `Other` may pass. Asking again does not help with any other.

mod account;
mod bucket;
mod listing;
mod reader;
mod upload;

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use gridspan_model::job::bucket_and_key;
use gridspan_storage::passing::STORE_IS_AWAY;
use object_store::path::Path as Key;

pub use self::{
    account::Account,
    bucket::Bucket,
    reader::Reader,
    upload::{Puts, Upload},
};

/// One version of an object.
#[derive(Clone, Debug, PartialEq)]
pub struct Object {
    /// As in `s3://BUCKET/KEY`.
    pub path: PathBuf,
    pub bytes: u64,
    /// Stands for its key and its entity tag, which changes with its bytes.
    pub stamp: u64,
}

/// Parsed and not converted, since a conversion would escape `%` and so name another object.
fn key_of(path: &Path) -> io::Result<Key> {
    let key = bucket_and_key(path).map(|(_, key)| key);
    let key = key.filter(|key| !key.is_empty() && !key.ends_with('/') && !key.starts_with('/'));
    Key::parse(key.ok_or_else(|| invalid("name an object, as in s3://BUCKET/KEY"))?)
        .map_err(invalid)
}

fn invalid(why: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why.to_string())
}

fn changed() -> io::Error {
    invalid("it has changed since the job was submitted")
}

/// The library gives most failures one kind, so the store's own words are read too.
fn explain(error: object_store::Error) -> io::Error {
    use object_store::Error::{
        AlreadyExists, InvalidPath, NotFound, PermissionDenied, Precondition, Unauthenticated,
    };
    let text = error.to_string();
    let has = |words: &[&str]| words.iter().any(|word| text.contains(word));
    match error {
        _ if has(&["NoSuchBucket"]) => invalid("the store has no such bucket"),
        PermissionDenied { .. } | Unauthenticated { .. } => invalid(REFUSED),
        _ if has(&["403 Forbidden", "401 Unauthorized"]) => invalid(REFUSED),
        NotFound { .. } => invalid("the store has no such bucket or object"),
        AlreadyExists { .. } | Precondition { .. } => ErrorKind::AlreadyExists.into(),
        _ if has(&["edirect"]) => {
            invalid("the store redirects elsewhere: give the endpoint and region of the bucket")
        }
        InvalidPath { .. } => invalid(text),
        _ if has(&["400 Bad Request", "405 Method", "501 Not Implemented"]) => invalid(text),
        _ => io::Error::other(format!("{text}{STORE_IS_AWAY}")),
    }
}

const REFUSED: &str = "the store refuses the credentials";
