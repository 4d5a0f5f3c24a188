//! The inputs of the jobs that ranks submit are inputs of their MPI job too, though no rank reads them.

use std::{collections::BTreeSet, path::PathBuf};

use gridspan_model::{
    Digest, Site, codec,
    folder::{Consulted, RawPath},
    job::Listing,
};
use gridspan_protocol::request::different_job;
use gridspan_rank::protocol::Request;
use gridspan_storage::input::FileSource;
use tokio::task::spawn_blocking;

use crate::{Client, Error, gateways::Gateways, installations::unconfirmed, rank_view};

impl Client {
    /// In a rank, has the MPI job record what a pattern has matched at a site.
    pub(crate) async fn note_consulted(
        &self,
        site: Site,
        pattern: PathBuf,
        listing: &Listing,
    ) -> Result<(), Error> {
        let Gateways::Relayed(node) = &self.gateways else { return Ok(()) };
        let (node, digest) = (node.clone(), digest_of(listing)?);
        let note = move || {
            if rank_view::is_in_folder(site, &pattern) {
                // The job may yet change these itself. The folder records a look through it.
                let _ = FileSource::unrestricted(site).find(&pattern);
                return Ok(());
            }
            let pattern = RawPath::new(pattern);
            node.ask(&Request::Consulted(Consulted { site, pattern, digest }))
        };
        let noted = spawn_blocking(note).await.expect("it does not panic");
        noted.map_err(|error| Error::Unavailable(format!("this rank's node is gone: {error}")))
    }

    pub(super) async fn require_same_consulted(
        &self,
        id: &str,
        all: &[Consulted],
    ) -> Result<(), Error> {
        for Consulted { site, pattern, digest } in all {
            let input = format!("{site}:{}, the input of a job of its ranks,", pattern.display());
            let now = self.inspect_whole(*site, pattern, false).await;
            let now =
                now.map_err(|why| unconfirmed(id, &format!("{input} is out of reach: {why}")))?;
            if digest_of(&now.listing)? != *digest {
                return Err(Error::Invalid(different_job(id, &format!("{input} has changed"))));
            }
        }
        Ok(())
    }
}

/// The same however the files are split.
fn digest_of(listing: &Listing) -> Result<Digest, Error> {
    let mut files = BTreeSet::new();
    for segment in listing.segments() {
        let file = segment?.input.file;
        files.extend((file.bytes > 0).then(|| (RawPath::new(file.path), file.bytes, file.stamp)));
    }
    Ok(Digest(blake3::hash(&codec::encode(&files)).into()))
}
