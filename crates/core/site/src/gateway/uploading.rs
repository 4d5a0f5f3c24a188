//! When a partial is worth sending to the replicas, and to which.

use std::{ops::Range, time::Duration};

use gridspan_catalog::tuning::{LOADING_TIME, LONGEST_UNSAVED_S, SLOW_ROUND};
use gridspan_model::{Chunk, Peer, Rate};
use gridspan_protocol::{estimate::Estimate, message::LARGE_BYTES};

use super::context::SiteContext;

/// What copying a partial to another node is taken to cost, in a slot's time.
const MIRRORING_RATE: Rate = Rate { bytes_per_second: 2e9 };

/// The mean size of a job's outputs at one site. The least would not do: a survey's edges clip a few
/// outputs, and beside those every other one would look like a long sum.
#[derive(Default)]
pub struct OutputSize {
    /// Only the partials of this level count, which is the lowest seen. A new leader finds sums at
    /// first, and learns the leaves' size from the next chunk.
    level: u8,
    count: u64,
    total_bytes: u128,
}

/// The most that two neighbouring partials have both written, which is sent twice if they leave apart.
/// Along a line that is less than one output. Where lines lie side by side it is a whole line's boxes.
#[derive(Default)]
pub struct Overlap {
    pub bytes: u64,
}

impl Overlap {
    pub fn note_sum(&mut self, parts_bytes: &[u64], sum_bytes: u64) {
        let all = parts_bytes.iter().copied().fold(0, u64::saturating_add);
        let seams = parts_bytes.len().saturating_sub(1) as u64;
        self.bytes = self.bytes.max(all.saturating_sub(sum_bytes).checked_div(seams).unwrap_or(0));
    }
}

impl OutputSize {
    pub fn note(&mut self, level: u8, bytes: u64) {
        if self.count == 0 || level < self.level {
            *self = Self { level, ..Self::default() };
        }
        if level == self.level {
            self.count += 1;
            self.total_bytes += u128::from(bytes);
        }
    }

    pub fn bytes(&self) -> u64 {
        (self.total_bytes / u128::from(self.count.max(1))) as u64
    }
}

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
    /// The slot's time that is expected to be lost with an ordinary chunk's output, for each second
    /// that only one node has it.
    pub loss_rate: f64,
    /// The fewest chunks that a mirror may have.
    pub least_mirrored: u64,
    /// The leaves are ordered by place, so siblings are patches that overlap along a whole side.
    pub is_on_map: bool,
    /// A new leader hears what its nodes hold before the scheduler tells it which chunks are coming.
    pub knows_coming: bool,
}

impl UploadPolicy<'_> {
    /// Whether a partial should leave although its sibling is coming. The site needs `wait_s` for
    /// that, or twice as long if it works on something else too, and a straggler a quarter as long again
    /// as it has so far. All that time the work is at risk.
    pub fn is_due(&self, chunks: Range<Chunk>, bytes: u64, age: Duration, wait_s: f64) -> bool {
        // A sample is the first chunk of a block. If it left alone, the rest of that block could
        // not be combined into one partial.
        let is_sample = chunks.end == chunks.start + 1 && self.estimate.is_early(chunks.start);
        let is_small =
            chunks.end - chunks.start < self.least_chunks && age.as_secs_f64() < LONGEST_UNSAVED_S;
        let work_s = self.work_s([chunks]);
        // A small partial costs so little that it need not count on a sibling that is nearly done.
        let wait_s = if bytes < LARGE_BYTES { work_s } else { work_s.min(2.0 * wait_s) };
        let half_s = self.saving_interval.max(SLOW_ROUND).as_secs_f64() / 2.0;
        !is_sample && !is_small && work_s * (wait_s + age.as_secs_f64() / 4.0) >= half_s * half_s
    }

    /// Whether a partial should leave so that the job's end has less to send. That is so if its
    /// sibling will take half of the time that is left, and if most of it lies beyond the
    /// `overlap_bytes` that the sibling may write too.
    pub fn shortens_end(&self, bytes: u64, overlap_bytes: u64, wait_s: f64) -> bool {
        !self.is_on_map
            && bytes / 2 > overlap_bytes.max(LARGE_BYTES / 8)
            && 2.0 * wait_s > self.finish_in.as_secs_f64()
    }

    /// Whether a second node should have a partial that waits for its sibling.
    pub fn deserves_mirror(&self, chunks: Range<Chunk>, bytes: u64, exposed_s: f64) -> bool {
        let copying = LOADING_TIME.saturating_add(MIRRORING_RATE.time_for(bytes));
        self.loss_rate * self.estimate.costs.total([chunks]) * exposed_s > copying.as_secs_f64()
    }

    /// The whole site's time for these chunks.
    pub fn work_s(&self, chunks: impl IntoIterator<Item = Range<Chunk>>) -> f64 {
        self.chunk_s.unwrap_or(0.0) * self.estimate.costs.total(chunks)
    }
}

/// Which replica should get a partial first.
#[derive(Clone, Copy, PartialEq)]
pub enum Destination {
    /// The one that can pass it on soonest, since all the others copy it.
    Reducer,
    /// It stays where it is sent, so any replica at this site, or else a near one.
    Nearest,
    /// A reducer at another site. This site's replica comes next, for a second copy that is free.
    Home,
}

/// The reducers in reach, in the order in which to try them. That is the scheduler's order, with
/// the reserve last, but for what the `destination` puts first.
pub fn upload_targets(site: &SiteContext, destination: Destination) -> Vec<Peer> {
    let mut reducers = site.reducers.needed.clone();
    reducers.extend(site.reducers.reserve);
    let is_here = |replica: &&Peer| replica.site == site.me.site;
    let own = reducers
        .iter()
        .chain(&site.reducers.able)
        .find(is_here)
        .or(site.reducers.able.first())
        .copied();
    let mut elsewhere = reducers.iter().filter(|reducer| !is_here(reducer));
    let home = elsewhere.find(|reducer| site.network.reachable.contains(reducer)).copied();
    let own = own.filter(|_| destination != Destination::Reducer);
    for first in own.into_iter().chain(home.filter(|_| destination == Destination::Home)) {
        reducers.retain(|&reducer| reducer != first);
        reducers.insert(0, first);
    }
    reducers.retain(|reducer| site.network.reachable.contains(reducer));
    reducers
}
