//! What sites and the scheduler tell each other about the costs of a job's chunks.

use std::ops::Range;

use gridspan_model::{Chunk, ChunkSet, cost::Costs};
use serde::{Deserialize, Serialize};

/// A job keeps the timings of at most this many chunks, which bounds the size of a report.
const MOST_TIMINGS: u64 = 8192;

/// The scheduler's estimate of each chunk's cost, and which chunks to run first as samples.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Estimate {
    pub costs: Costs,
    /// Every chunk whose number is a multiple of this runs first.
    pub stride: Option<u64>,
    /// The other chunks whose costs are in doubt.
    pub uncertain: ChunkSet,
    /// `costs` has every chunk's own cost, so one timing shows a slot's speed.
    pub has_each_cost: bool,
}

/// The measured cost of one chunk, relative to an ordinary one on the same slot.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Timing {
    pub chunk: Chunk,
    pub cost: f32,
    /// Whether its cost was in doubt.
    pub is_sample: bool,
    /// The chunk has not finished, so `cost` is a lower bound.
    pub is_running: bool,
}

impl Estimate {
    /// Whether the chunk is one of those that run first.
    pub fn is_early(&self, chunk: Chunk) -> bool {
        self.stride.is_some_and(|stride| chunk.checked_rem(stride) == Some(0))
    }

    pub fn is_sample(&self, chunk: Chunk) -> bool {
        self.is_early(chunk) || self.uncertain.contains(chunk)
    }

    /// The chunks of `range` that run first.
    pub fn early(&self, range: Range<Chunk>) -> impl Iterator<Item = Chunk> + use<> {
        let stride = self.stride.filter(|&stride| stride > 0).into_iter();
        let each = move |stride| {
            (range.start.div_ceil(stride)..range.end.div_ceil(stride)).map(move |n| n * stride)
        };
        stride.flat_map(each).take(MOST_TIMINGS as usize)
    }
}

impl Timing {
    /// Only the chunks at multiples of this are reported, however many a job has.
    pub fn spacing(chunks: u64) -> u64 {
        chunks.div_ceil(MOST_TIMINGS).next_power_of_two()
    }
}
