//! A site's side of `--verify`: an output that must be agreed on stays on its node until it is.
//!
//! That is the output of each chosen chunk, and every output until two different ones of the site's have
//! been agreed on. Whatever is combined or uploaded therefore counts, whoever fails afterwards.

use std::collections::BTreeMap;

use gridspan_model::{Chunk, ChunkSet, Digest, Extent, HostId, NodeId, PartialId, job::Percentage};
use gridspan_protocol::message::{Comparisons, Hello, OutputDigest, ToNode};

use super::SiteJob;
use crate::gateway::context::Context;

/// A report asks for this many comparisons beyond two for each slot. The rest follow as those end.
const SPARE_COMPARISONS: usize = 64;

/// The outputs on a site's nodes that do not count yet. Without `--verify` there are none.
#[derive(Default)]
pub struct Unverified {
    chosen: Option<Percentage>,
    pub comparisons: Comparisons,
    /// A chunk has at most one on each host.
    outputs: BTreeMap<Chunk, Vec<Output>>,
    /// The keys of `outputs`.
    chunks: ChunkSet,
    /// The chunks whose last output has gone from here, until that is taken note of.
    pub removed: Vec<Chunk>,
}

struct Output {
    node: NodeId,
    extent: Extent,
    written: OutputDigest,
}

impl Unverified {
    pub fn new(chosen: Option<Percentage>) -> Self {
        Self { chosen, ..Self::default() }
    }

    pub fn chunks(&self) -> &ChunkSet {
        &self.chunks
    }

    pub fn is_on(&self, chunk: Chunk, host: HostId) -> bool {
        self.outputs.get(&chunk).into_iter().flatten().any(|output| output.written.host == host)
    }

    /// The chunks that a second of this site's hosts has yet to compute.
    pub fn to_repeat(&self) -> ChunkSet {
        let wanted = self.comparisons.on_another_host.shared_with(&self.chunks);
        let single = wanted.ranges().flatten().filter(|chunk| self.outputs[chunk].len() == 1);
        single.map(|chunk| chunk..chunk + 1).collect()
    }

    fn is_chosen(&self, chunk: Chunk) -> bool {
        self.chosen.is_some_and(|part| part.includes(chunk))
    }

    fn counts(&self, chunk: Chunk, digest: Digest) -> bool {
        let Comparisons { open, agreed, is_site_verified, .. } = &self.comparisons;
        match agreed.get(&chunk) {
            Some(agreed) => *agreed == digest,
            None => *is_site_verified && !self.is_chosen(chunk) && !open.contains(chunk),
        }
    }

    pub fn lose(&mut self, node: NodeId) {
        self.extract(|_, output| output.node == node);
    }

    fn extract(&mut self, is_taken: impl Fn(Chunk, &Output) -> bool) -> Vec<(Chunk, Output)> {
        let mut taken = Vec::new();
        self.outputs.retain(|&chunk, outputs| {
            let these = outputs.extract_if(.., |output| is_taken(chunk, output));
            taken.extend(these.map(|output| (chunk, output)));
            if outputs.is_empty() {
                self.chunks.remove(chunk..chunk + 1);
                self.removed.push(chunk);
            }
            !outputs.is_empty()
        });
        taken
    }

    /// The outputs that are to be compared. A site that is not verified yet offers one that is
    /// unlike what it has agreed on.
    pub fn report(&self, slots: u64) -> BTreeMap<Chunk, Vec<OutputDigest>> {
        let open = self.comparisons.open.shared_with(&self.chunks);
        let room = (2 * slots as usize + SPARE_COMPARISONS).saturating_sub(open.count() as usize);
        let others = self.outputs.keys().copied().filter(|&chunk| !open.contains(chunk));
        let Comparisons { is_site_verified, only_output, .. } = self.comparisons;
        let is_novel = |chunk: &Chunk| {
            self.outputs[chunk].iter().any(|output| Some(output.written.digest) != only_output)
        };
        // With nothing else to show, a site can only have each of its outputs compared.
        let offers_all = !is_site_verified && !self.outputs.keys().any(is_novel);
        let chosen = others.filter(|&chunk| offers_all || self.is_chosen(chunk)).take(room);
        let mut chunks = Vec::from_iter(open.ranges().flatten().chain(chosen));
        if !is_site_verified && !chunks.iter().any(is_novel) {
            chunks.extend(self.outputs.keys().copied().find(is_novel));
        }
        let digests = |chunk| self.outputs[&chunk].iter().map(|output| output.written).collect();
        chunks.into_iter().map(|chunk| (chunk, digests(chunk))).collect()
    }
}

impl SiteJob {
    /// Enters the output that a node has of one chunk. `digest` is given under `--verify`.
    pub(super) fn hold_output(
        &mut self,
        cx: &mut Context,
        hello: &Hello,
        (chunk, extent): (Chunk, Extent),
        digest: Option<Digest>,
    ) {
        let (node, leaf) = (hello.node, PartialId::leaf(chunk));
        if self.unverified.chosen.is_none()
            || self.partials.covered().contains(chunk)
            || digest.is_some_and(|digest| self.unverified.counts(chunk, digest))
        {
            return self.hold(cx, node, leaf, extent);
        }
        self.is_stale = true;
        // A second output on one node has taken the first one's place.
        if let Some(outputs) = self.unverified.outputs.get_mut(&chunk) {
            outputs.retain(|output| output.node != node);
        }
        let Some(digest) = digest.filter(|_| !self.unverified.is_on(chunk, hello.host)) else {
            self.unverified.extract(|_, _| false);
            return cx.tell(node, ToNode::Discard { job: cx.job, partial: leaf });
        };
        let written = OutputDigest { digest, host: hello.host, address: hello.address.ip() };
        self.unverified.outputs.entry(chunk).or_default().push(Output { node, extent, written });
        self.unverified.chunks.insert(chunk..chunk + 1);
        self.stop_waiting(chunk..chunk + 1);
        self.recall_within(cx, chunk..chunk + 1);
    }

    /// Passes on the outputs that have come to count, and drops those that are no longer wanted.
    /// A site with no share yet is waiting for a new scheduler to learn it.
    pub(super) fn review_unverified(&mut self, cx: &mut Context) {
        let is_needless = |chunk| {
            self.is_stopped
                || self.saved.contains(chunk)
                || self.partials.covered().contains(chunk)
                || self.knows_share && !self.share.contains(chunk)
        };
        for (chunk, output) in self.unverified.extract(|chunk, _| is_needless(chunk)) {
            cx.tell(output.node, ToNode::Discard { job: cx.job, partial: PartialId::leaf(chunk) });
        }
        let unverified = &self.unverified;
        let counting = unverified.outputs.iter().filter(|(chunk, outputs)| {
            outputs.iter().all(|output| unverified.counts(**chunk, output.written.digest))
        });
        let counting: ChunkSet = counting.map(|(&chunk, _)| chunk..chunk + 1).collect();
        for (chunk, output) in self.unverified.extract(|chunk, _| counting.contains(chunk)) {
            self.hold(cx, output.node, PartialId::leaf(chunk), output.extent);
        }
    }
}
