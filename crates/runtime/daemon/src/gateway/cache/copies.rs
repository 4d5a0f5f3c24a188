//! Recognises a cached survey under another name: one that has been renamed, moved or copied.
//!
//! A cached survey with as many chunks and bytes is a candidate. If a few of its chunks have the
//! digests of this survey's chunks of the same numbers, the rest are taken to have them too. That
//! is only a guess at where to look, since every chunk is confirmed by its digest before it is
//! used.

use std::collections::BTreeMap;

use futures::future::join_all;
use gridspan_model::{Chunk, ChunkSet, Digest, Priority, Route};
use gridspan_protocol::cache::{Dataset, Host, Listed, Listing, Selection, Version};
use gridspan_scheduler::cache::samples;

use super::{Context, PATIENCE, ask_each, list};
use crate::{gateway::manifest::ManifestReader, reading, transfer::INTER_SITE_STALL};

/// The cached surveys that these hosts have, and that seem to equal `dataset` in the `wanted`
/// chunks.
pub async fn recognise(
    context: &Context,
    manifest: &ManifestReader,
    (dataset, wanted): (&Dataset, &ChunkSet),
    hosts: Vec<Host>,
) -> Vec<Dataset> {
    let ask = |host| list(context, host, Vec::new(), Selection::Alike(dataset.clone()));
    let found: Listing = ask_each(hosts, PATIENCE, ask).await.into_iter().map(|it| it.1).sum();
    let candidates = BTreeMap::from_iter(found.datasets.into_iter().map(|it| (it.id, it)));
    let test = async |other: Dataset| {
        let members = found.entries.iter().filter(|it| it.dataset == other.id);
        let members = Vec::from_iter(members.copied().filter(|it| wanted.contains(it.chunk)));
        let is_equal =
            async |it: Listed| digest(context, manifest, it.chunk).await == Some(it.version.digest);
        let answers = join_all(Vec::from_iter(samples(members.into_iter()).map(is_equal))).await;
        (2 * answers.iter().filter(|&&it| it).count() > answers.len()).then_some(other)
    };
    join_all(Vec::from_iter(candidates.into_values().map(test)))
        .await
        .into_iter()
        .flatten()
        .collect()
}

/// What the site that exports the chunk says of it now.
async fn digest(context: &Context, manifest: &ManifestReader, chunk: Chunk) -> Option<Digest> {
    let read = manifest.locate(&context.fabric, chunk).await.ok()?;
    let from = context.leader_of(read.file.site)?;
    let stream = context.fabric.open(from, Priority::Interactive, Route::Any);
    let asking = reading::ask_digest(stream, read, Version::UNKNOWN);
    let (terms, digest) = tokio::time::timeout(INTER_SITE_STALL, asking).await.ok()?.ok()?;
    terms.may_keep.then_some(digest)
}
