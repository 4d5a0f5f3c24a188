//! Whose a saved file is. To know its digest must not be enough to have it given to a job.

use std::collections::BTreeSet;

use gridspan_model::{Digest, Peer};
use gridspan_protocol::request::{NOT_SENT, Response};

use crate::catalog::Catalog;

/// A file that no job names is let through. It has just been uploaded, perhaps through a gateway that
/// has since restarted and cannot vouch for it.
pub fn may_name(catalog: &Catalog, user: Peer, files: &[Digest]) -> Response {
    let asked = BTreeSet::from_iter(files);
    let (mut own, mut others) = (BTreeSet::new(), BTreeSet::new());
    for (_, entry) in catalog.jobs() {
        let result = entry.ending.as_ref().and_then(|ending| ending.outcome.result());
        let blobs = entry.spec.work.uploads().into_iter().chain(entry.gang.saved()).chain(result);
        let named = blobs.map(|blob| blob.digest).filter(|digest| asked.contains(digest));
        if entry.spec.owner == user { own.extend(named) } else { others.extend(named) }
    }
    match others.is_subset(&own) {
        true => Response::Confirmed,
        false => Response::Rejected(NOT_SENT.into()),
    }
}
