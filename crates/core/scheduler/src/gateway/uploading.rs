//! When a partial is worth sending to the replicas, and to which.

use std::{ops::Range, time::Duration};

use gridspan_model::{Chunk, Peer};
use gridspan_protocol::{estimate::Estimate, message::LARGE_BYTES};

use super::context::SiteContext;
use crate::tuning::{LONGEST_UNSAVED_S, SLOW_ROUND};

/// What a site stands to lose by keeping a partial, against the cost of saving it.
pub struct UploadPolicy<'a> {
    /// The whole site's seconds for an ordinary chunk, once they are known.
    pub chunk_s: Option<f64>,
    pub estimate: &'a Estimate,
    /// How much of the site's time a partial should hold to be worth an upload of its own.
    pub saving_interval: Duration,
    /// How many chunks it should hold too, since an overloaded site's times overstate the work.
    pub least_chunks: u64,
    /// How long the plan gives the whole job.
    pub finish_in: Duration,
}

impl UploadPolicy<'_> {
    /// Whether a partial should leave although its sibling is coming. The sibling takes about as
    /// long as the partial did, and a straggler a quarter as long again as it has so far. All that
    /// time the work is at risk.
    pub fn is_due(&self, chunks: Range<Chunk>, age: Duration) -> bool {
        // A sample is the first chunk of a block. If it left alone, the rest of that block could
        // not be combined into one partial.
        let is_sample = chunks.end == chunks.start + 1 && self.estimate.is_early(chunks.start);
        let is_small =
            chunks.end - chunks.start < self.least_chunks && age.as_secs_f64() < LONGEST_UNSAVED_S;
        let work_s = self.work_s(chunks);
        let half_s = self.saving_interval.max(SLOW_ROUND).as_secs_f64() / 2.0;
        !is_sample && !is_small && work_s * (work_s + age.as_secs_f64() / 4.0) >= half_s * half_s
    }

    /// Whether a partial should leave so that the job's end has less to send. That is so if its
    /// sibling will take half of the time that is left, and if most of it lies beyond what one
    /// chunk writes, which is all that the sibling may overlap.
    pub fn shortens_end(&self, chunks: Range<Chunk>, bytes: u64, output_bytes: u64) -> bool {
        bytes / 2 > output_bytes.max(LARGE_BYTES / 8)
            && 2.0 * self.work_s(chunks) > self.finish_in.as_secs_f64()
    }

    fn work_s(&self, chunks: Range<Chunk>) -> f64 {
        self.chunk_s.unwrap_or(0.0) * self.estimate.costs.total([chunks])
    }
}

/// The reducers in reach, in the scheduler's order and with the reserve last. The others copy from
/// whichever one is sent a partial. A tiled job's partials stay where they are sent, so any
/// replica at this site comes first.
pub fn upload_targets(site: &SiteContext, is_tiled: bool) -> Vec<Peer> {
    let mut reducers = site.reducers.needed.clone();
    reducers.extend(site.reducers.reserve);
    let is_here = |replica: &&Peer| replica.site == site.me.site;
    let own = reducers.iter().chain(&site.reducers.able).find(is_here).copied();
    if let Some(own) = own.filter(|_| is_tiled) {
        reducers.retain(|&reducer| reducer != own);
        reducers.insert(0, own);
    }
    reducers.retain(|reducer| site.network.reachable.contains(reducer));
    reducers
}
