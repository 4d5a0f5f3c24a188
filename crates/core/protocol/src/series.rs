//! `--incremental`: a job takes over the partials of an earlier one wherever nothing differs.
//!
//! The chunks are grouped in aligned **blocks**. The log keeps a key for each block of a series'
//! latest job, and the replicas keep that job's partials. The next job's client works out the same
//! keys for its own chunks. It then inherits, as a resumed job does, each partial whose blocks all
//! have the same keys, and whose chunks have the same bytes.

use std::{collections::BTreeSet, sync::Arc};

use gridspan_model::{
    Chunk, ChunkSet, Digest, FileId, InputDigest, JobId, PartialId, Tree, job::Growth, planted::Bug,
};
use serde::{Deserialize, Serialize};

pub use crate::block_keys::{Key, Keys};
use crate::{block_keys::sum, recovery::Inheritance};

/// What comes with the submission of a job in a series.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reuse {
    /// `None` if its blocks may not be kept.
    pub keys: Option<Arc<Keys>>,
    pub inheritance: Option<Arc<Inheritance>>,
    /// What the exported files held when the keys were made. The job fails if it reads other bytes.
    pub file_digests: BTreeSet<(FileId, Digest)>,
}

/// The scheduler's answer about one of a user's series.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Series {
    /// Those whose partials the replicas keep, the latest first.
    pub jobs: Vec<Earlier>,
    /// Stands for the hosts that have been revoked. It is part of every key, since nobody records
    /// which node computed what: so no work from before a revocation is reused.
    pub revocations: Digest,
    /// An earlier release began it, so by default its jobs keep the survey's order, and their bits.
    pub has_unstated_order: bool,
}

/// A job of a series that has ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Earlier {
    pub job: JobId,
    pub name: String,
    pub keys: Arc<Keys>,
    pub skipped: ChunkSet,
}

/// Those of an earlier job's partials that fit a new one, provided that their input is unchanged.
pub struct Candidates {
    from: JobId,
    tree: Tree,
    partials: BTreeSet<(PartialId, InputDigest)>,
    /// The chunks that must be read to tell.
    pub in_doubt: ChunkSet,
}

impl Earlier {
    /// `kept` is what the replicas have of this job, and `chunks` has the key of each of the new one's.
    pub fn candidates(
        &self,
        mut kept: BTreeSet<(PartialId, InputDigest)>,
        chunks: &[Key],
        trusts_stamps: bool,
    ) -> Candidates {
        let (own_tree, tree) = (Tree::new(self.keys.chunks), Tree::new(chunks.len() as u64));
        let step = Growth::chunks_a_block(self.keys.chunks);
        let (mut fitting, mut unchanged) = (ChunkSet::default(), ChunkSet::default());
        for (number, then) in (0..).zip(&self.keys.blocks) {
            let span = number * step..self.keys.chunks.min((number + 1) * step);
            let Some(now) = chunks.get(span.start as usize..span.end as usize).map(sum) else {
                break;
            };
            if now.setting == then.setting || Bug::StaleBlockReused.is_planted() {
                fitting.insert(span.clone());
            }
            if now.stamp == then.stamp && trusts_stamps && self.keys.trusts_stamps {
                unchanged.insert(span);
            }
        }
        let fitting = fitting.without(&self.skipped);
        // The last partial of a survey that has grown has the name of one with more chunks.
        let is_the_same_node =
            |id| own_tree.has(id) && tree.has(id) && own_tree.span(id) == tree.span(id);
        kept.retain(|&(id, _)| is_the_same_node(id) && fitting.covers(&tree.span(id)));
        let spans = kept.iter().map(|&(id, _)| tree.span(id));
        let in_doubt = spans.filter(|span| !unchanged.covers(span)).collect();
        Candidates { from: self.job, tree, partials: kept, in_doubt }
    }
}

impl Candidates {
    /// The offer that has most chunks once their input is known, or the first of several such.
    /// `digest` gives the hash of each chunk that is in doubt.
    pub fn best(
        offers: Vec<Self>,
        digest: impl Fn(Chunk) -> Option<Digest>,
    ) -> Option<Inheritance> {
        let settle = |Self { from, tree, partials, in_doubt }| {
            let is_unchanged = |&(id, inputs): &(PartialId, InputDigest)| {
                !in_doubt.covers(&tree.span(id))
                    || InputDigest::of_span(tree.span(id), &digest) == Some(inputs)
            };
            let inheritance = Inheritance::of(from, partials.into_iter().filter(is_unchanged));
            (inheritance.chunks(tree).count(), inheritance)
        };
        let settled = offers.into_iter().rev().map(settle).filter(|&(chunks, _)| chunks > 0);
        settled.max_by_key(|&(chunks, _)| chunks).map(|(_, inheritance)| inheritance)
    }
}
