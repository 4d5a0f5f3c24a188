//! Where each of a job's chunks lies in its input.

use std::{ops::Range, sync::Arc};

use super::{Divisible, Input, Run};
use crate::Chunk;

/// Finds a chunk's bytes in logarithmic time.
pub struct ChunkIndex {
    job: Arc<Divisible>,
    runs: Vec<PlacedRun>,
}

struct PlacedRun {
    first_chunk: Chunk,
    input: usize,
    offset: u64,
    run: Run,
}

impl ChunkIndex {
    pub fn new(job: Arc<Divisible>) -> Self {
        let mut runs = Vec::new();
        let mut first_chunk = 0;
        for (input, entry) in job.inputs.iter().enumerate() {
            let mut offset = entry.header_bytes;
            for &run in &entry.runs {
                runs.push(PlacedRun { first_chunk, input, offset, run });
                first_chunk += run.repeat;
                offset += run.bytes * run.repeat;
            }
        }
        Self { job, runs }
    }

    /// The chunk's input, and its bytes in that file.
    pub fn locate(&self, chunk: Chunk) -> Option<(&Input, Range<u64>)> {
        let after = self.runs.partition_point(|placed| placed.first_chunk <= chunk);
        let placed = &self.runs[after.checked_sub(1)?];
        let position = Some(chunk - placed.first_chunk).filter(|&n| n < placed.run.repeat)?;
        let start = placed.offset + position * placed.run.bytes;
        Some((&self.job.inputs[placed.input], start..start + placed.run.bytes))
    }
}
