//! Whose a saved file is. To know its digest must not be enough to have it given to a job.

use std::collections::BTreeSet;

use gridspan_catalog::{Catalog, Class};
use gridspan_model::{Digest, Peer};
use gridspan_protocol::request::{NOT_SENT, Response};

/// For files that no gateway remembers the user to have sent. If they are refused, the client sends them again.
pub fn may_name(catalog: &Catalog, user: Peer, files: &[Digest]) -> Response {
    let mut unproven = BTreeSet::from_iter(files);
    for (_, entry) in catalog.of_class(Class::Of(user)) {
        let result = entry.ending.as_ref().and_then(|ending| ending.outcome.result());
        for blob in entry.spec.work.uploads().into_iter().chain(entry.blobs()).chain(result) {
            unproven.remove(&blob.digest);
        }
    }
    match unproven.is_empty() {
        true => Response::Confirmed,
        false => Response::Rejected(NOT_SENT.into()),
    }
}
