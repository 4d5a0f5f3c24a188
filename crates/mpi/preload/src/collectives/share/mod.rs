//! The data movement of broadcast and all-gather: from some sites' leaders to every rank.
//!
//! Cost: the least predicted of three. Short parts may go straight to every site, in one wide-area
//! step. Stripes may be pushed down the trees of [`gridspan_collective::plan`], or pieces pulled as in
//! [`gridspan_collective::broadcast`]. Either go down the site's tree as they come.

mod descending;
mod pipelined;
mod pushed;
mod ring;

use std::ops::Range;

use bytes::Bytes;
use gridspan_collective::{
    descent::Descent,
    plan::{Algorithm, Allowed},
};

pub use self::ring::Ring;
use self::{descending::Descending, pipelined::PipelinedBroadcast};
use super::plans::Plan;
use crate::{
    call::Call,
    inter_site::{InterSite, Lane, Topic},
};

/// A leader may have to hold a copy of all that is pushed, and of the call before it.
const MOST_PUSHED_BYTES: usize = 128 << 20;

/// A range of the payload, and the site whose leader holds it at first.
pub struct Part {
    pub site_index: usize,
    pub range: Range<usize>,
}

/// The bytes that every rank has when the call ends.
pub enum Payload<'a> {
    /// This rank has them all already. A root's buffer may be read-only.
    Known(&'a [u8]),
    /// They are filled in as they arrive.
    Growing(&'a mut [u8]),
}

/// A message down the tree: ranges of the payload, each with its offset.
type Batch<'a> = Vec<(usize, &'a serde_bytes::Bytes)>;

impl Payload<'_> {
    fn bytes(&self) -> &[u8] {
        match self {
            Self::Known(bytes) => bytes,
            Self::Growing(bytes) => bytes,
        }
    }

    fn store(&mut self, call: &Call, range: Range<usize>, arrived: &[u8]) {
        if range.len() != arrived.len() || range.end > self.bytes().len() {
            call.claim.garbled();
        }
        if let Self::Growing(bytes) = self {
            bytes[range].copy_from_slice(arrived);
        }
    }

    fn batch(&self, ranges: impl IntoIterator<Item = Range<usize>>) -> Bytes {
        let with_offset = |range: Range<usize>| (range.start, self.bytes()[range].into());
        let batch: Batch = ranges.into_iter().map(with_offset).collect();
        postcard::to_stdvec(&batch).expect("a batch is plain data").into()
    }
}

/// The parts cover the payload. A leader has all of its site's part but the blocks of the ring.
pub fn share(call: &Call, mut payload: Payload, parts: &[Part], mut ring: Ring) {
    let Some(inter_site) = &call.inter_site else { return follow(call, payload, &ring) };
    let bytes = payload.bytes().len();
    let stripes = pushed::stripes(parts, bytes);
    let allowed = Allowed {
        // A part that goes at once is not passed down the site's tree until all of it has come.
        at_once: stripes.len() == parts.iter().filter(|part| !part.range.is_empty()).count(),
        on_trees: bytes <= MOST_PUSHED_BYTES,
        pulled: true,
    };
    let plan = Plan::is_needed(call, bytes).then(|| {
        let measurements = inter_site.agreed_measurements(bytes);
        Plan::of(call, measurements, None, || (pushed::traffic(&stripes), allowed))
    });
    let descending = Descending::new(call, &payload, parts, ring.range());
    let algorithm = plan.as_deref().map(|plan| (plan, &plan.algorithm));
    if let Some((plan, Algorithm::OnTrees(trees))) = algorithm {
        return pushed::run(call, inter_site, (plan, trees), (payload, ring), &stripes, descending);
    }
    ring.collect(call, &mut payload, usize::MAX);
    match algorithm {
        Some((_, Algorithm::Pulled)) => {
            PipelinedBroadcast::new(call, inter_site, payload, parts, descending).run();
        }
        _ => lead_at_once(call, inter_site, payload, parts, descending),
    }
}

fn follow(call: &Call, mut payload: Payload, ring: &Ring) {
    ring.circulate(call, &mut payload);
    let mut missing = payload.bytes().len() - ring.range().len();
    let descent = Descent::new(call.intra_site.size, missing);
    while missing > 0 {
        let message = call.intra_site.receive_down(descent);
        let batch: Batch = postcard::from_bytes(&message).unwrap_or_else(|_| call.claim.garbled());
        for (offset, bytes) in batch {
            payload.store(call, offset..offset.saturating_add(bytes.len()), bytes);
            missing = missing.saturating_sub(bytes.len());
        }
    }
}

fn lead_at_once(
    call: &Call,
    inter_site: &InterSite,
    mut payload: Payload,
    parts: &[Part],
    mut descending: Descending,
) {
    let parts = || parts.iter().filter(|part| !part.range.is_empty());
    for mine in parts().filter(|part| part.site_index == inter_site.me) {
        let body = Bytes::copy_from_slice(&payload.bytes()[mine.range.clone()]);
        let lane = Lane::for_bytes(body.len());
        inter_site
            .others()
            .for_each(|site_index| inter_site.send(site_index, lane, Topic::Whole, body.clone()));
    }
    for theirs in parts().filter(|part| part.site_index != inter_site.me) {
        let frame = inter_site.receive(|header| header.site_index == theirs.site_index);
        payload.store(call, theirs.range.clone(), &frame.body);
        descending.add(theirs.range.clone());
    }
    descending.finish(&payload);
}
