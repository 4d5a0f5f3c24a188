//! Recognises a cached survey under another name: one that has been renamed, moved or copied.
//!
//! A cached survey with as many chunks and bytes is a candidate. If a few of its chunks have the
//! digests of this survey's chunks of the same numbers, the rest are taken to have them too. That
//! is only a guess at where to look, since every chunk is confirmed by its digest before it is
//! used.

use std::{collections::BTreeMap, io};

use futures::future::join_all;
use gridspan_inputs::reading;
use gridspan_io::transfer::INTER_SITE_STALL;
use gridspan_model::{Chunk, ChunkSet, Digest, Priority, Route};
use gridspan_protocol::cache::{CachedChunk, Dataset, DatasetId, Host, Request, Version};
use gridspan_site::cache::samples;
use gridspan_store::cache::receive_list;

use super::{Context, PATIENCE, ask, ask_each, call};
use crate::manifest::ManifestReader;

/// The cached surveys that these hosts have, and that seem to equal `dataset` in the `wanted`
/// chunks.
pub async fn recognise(
    context: &Context,
    manifest: &ManifestReader,
    (dataset, wanted): (&Dataset, &ChunkSet),
    hosts: Vec<Host>,
) -> Vec<Dataset> {
    let ask = |host| {
        ask::<Vec<(Dataset, Vec<CachedChunk>)>>(context, host, Request::Similar(dataset.clone()))
    };
    let mut candidates = BTreeMap::<DatasetId, (Dataset, Vec<CachedChunk>)>::new();
    for (other, some) in ask_each(hosts, PATIENCE, ask).await.into_iter().flat_map(|it| it.1) {
        let (_, members) = candidates.entry(other.id).or_insert((other, Vec::new()));
        members.extend(some.into_iter().filter(|it| wanted.contains(it.chunk)));
    }
    let test = async |(other, members): (Dataset, Vec<CachedChunk>)| {
        let is_equal =
            async |it: CachedChunk| digest(context, manifest, it.chunk).await == Some(it.digest);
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

/// What the host has of these surveys.
pub async fn members(
    context: &Context,
    host: Host,
    of: &[Dataset],
) -> io::Result<Vec<CachedChunk>> {
    let request = Request::Members(of.iter().map(|it| it.id).collect());
    receive_list(&mut call(context, host, request).await?).await
}
