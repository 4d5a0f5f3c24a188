//! How far the partials of an `--incremental` job may be combined.
//!
//! A later job can reuse a partial only if all of its chunks are unchanged, so small ones save the
//! most computing. But each must cross the links and lie on the replicas, and neighbours' outputs
//! overlap. So partials grow until their bytes, over the whole job, fit an allowance.

use super::{Divisible, Output};
use crate::PartialId;

/// The log keeps a key of 32 bytes for each, and a result is made from all their partials at once.
const MOST_BLOCKS: u64 = 512;

/// Partials may take this part of the survey's bytes, or so many results, or these bytes: whichever
/// is most. A night then sends about as much back as it does anyway.
const PARTS_OF_SURVEY: u64 = 50;
const RESULTS: u64 = 2;
const LEAST_ALLOWANCE_BYTES: u64 = 128 << 20;

/// The limit on one job's partials.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Growth {
    least_chunks: u64,
    bytes_a_chunk: u64,
}

impl Growth {
    /// The limit of a job that is in no series.
    pub const UNLIMITED: Self = Self { least_chunks: u64::MAX, bytes_a_chunk: 0 };

    pub fn of(work: &Divisible) -> Self {
        if work.series.is_none() {
            return Self::UNLIMITED;
        }
        let result_bytes = work.output.sections().map_or(0, |sections| sections.bytes());
        let allowance = (work.survey.bytes() / PARTS_OF_SURVEY).max(RESULTS * result_bytes);
        let bytes_a_chunk = match work.output {
            // Putting these together saves no bytes.
            Output::Concat | Output::ConcatTraces(_) | Output::SortedTraces(..) => u64::MAX,
            _ => allowance.max(LEAST_ALLOWANCE_BYTES) / work.chunks(),
        };
        Self { least_chunks: Self::chunks_a_block(work.chunks()), bytes_a_chunk }
    }

    /// Whether `target` may be made from parts of which the largest has these bytes. It may if its
    /// halves, which are no smaller than that, would exceed their allowance.
    pub fn allows(self, target: PartialId, largest_part_bytes: u64) -> bool {
        let chunks: u64 = 1 << target.level;
        chunks <= self.least_chunks
            || largest_part_bytes > (chunks / 2).saturating_mul(self.bytes_a_chunk)
    }

    /// Of the blocks that have keys, in a job of so many chunks.
    pub fn chunks_a_block(chunks: u64) -> u64 {
        chunks.div_ceil(MOST_BLOCKS).next_power_of_two()
    }
}
