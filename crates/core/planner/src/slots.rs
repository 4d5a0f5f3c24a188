//! How many whole chunks one site's slots can compute by a given time.

use std::{f64::consts::PI, ops::Range, time::Duration};

use gridspan_model::{Chunk, ChunkSet, cost::Pace};

use crate::{
    ChunkQueue,
    program::{HORIZON_S, PRECISION},
};

/// Idle slots that wait for the links begin in this many groups.
const WAVES: u32 = 8;

/// One site's slots in a [`Problem`](crate::Problem): when they come free, and how fast they are.
#[derive(Clone, Debug)]
pub struct Slots {
    /// How many slots come free in how many seconds. They may be fractions, when jobs share the
    /// site, and the times are negative when the figures are that old.
    pub free: Vec<(f64, f64)>,
    /// How many of them have no chunk now.
    pub idle: f64,
    /// Chunks that have a slot, and wait behind another.
    pub queued: f64,
    pub pace: Pace,
    /// For how long its links will yet be busy with the job's files.
    pub files_s: f64,
    /// How long one partial takes from here to the replicas.
    pub return_s: f64,
    /// The same for its last partial, which has a whole round of chunks.
    pub last_return_s: f64,
    /// Unstarted chunks that need not cross a link to get here.
    pub held: ChunkSet,
    /// Its present share.
    pub assigned: ChunkQueue,
    /// The part of that which it runs last.
    pub finale: Range<Chunk>,
}

impl Slots {
    /// Adds idle slots, which can begin after `ready_in_s`. Those beyond the chunks `in_hand` begin
    /// as the links bring them one, every `interval`.
    pub fn add_idle(&mut self, count: f64, ready_in_s: f64, in_hand: u64, interval: Duration) {
        let at_once = count.min(in_hand as f64);
        let each = (count - at_once) / f64::from(WAVES);
        let wave =
            |n| (each, ready_in_s + (f64::from(n) * each + each.min(1.0)) * interval.as_secs_f64());
        let groups = (0..WAVES).map(wave).chain([(at_once, ready_in_s)]);
        self.free.extend(groups.filter(|&(count, _)| count > 0.0));
    }

    pub(crate) fn count(&self) -> f64 {
        self.free.iter().map(|(count, _)| count).sum()
    }

    pub(crate) fn chunk_s(&self, cost: f64) -> f64 {
        (self.pace.mean.as_secs_f64() * cost).max(1e-6)
    }

    /// From the start of its last chunk until that chunk's output is on the replicas.
    pub fn tail_s(&self, cost: f64) -> f64 {
        self.pace.slow.as_secs_f64() * cost + self.last_return_s
    }

    /// When it would be done with so many chunks of this cost.
    pub(crate) fn finish_s(&self, chunks: f64, cost: f64) -> f64 {
        let [mut low_s, mut high_s] = HORIZON_S;
        while high_s > low_s * (1.0 + PRECISION) {
            let middle_s = (low_s * high_s).sqrt();
            let fits = self.starts_by(middle_s, cost) >= chunks;
            *(if fits { &mut high_s } else { &mut low_s }) = middle_s;
        }
        low_s
    }

    /// How many chunks of this cost it can start, and still be done after `finish_s`.
    ///
    /// A slot starts a whole number of them. But chunk times vary, so after many rounds it is
    /// unknown when a slot's chunks start, and the count tends to the average: time divided by a
    /// chunk's time.
    pub(crate) fn starts_by(&self, finish_s: f64, cost: f64) -> f64 {
        let (chunk_s, last_start_s) = (self.chunk_s(cost), finish_s - self.tail_s(cost));
        let spread = self.pace.spread();
        let starts = self.free.iter().filter(|(_, free_s)| *free_s <= last_start_s);
        let starts = starts.map(|(count, free_s)| {
            let rounds = (last_start_s - free_s) / chunk_s;
            let (whole, fluid) = (rounds.floor() + 1.0, rounds + 0.5);
            let sharpness = (-2.0 * (PI * spread).powi(2) * whole).exp();
            count * (sharpness * whole + (1.0 - sharpness) * fluid).max(1.0)
        });
        (starts.sum::<f64>() - self.queued).max(0.0)
    }
}
