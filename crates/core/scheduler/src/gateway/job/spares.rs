//! The inputs of running chunks that the gateway keeps, in case an attempt runs late.
//!
//! A second attempt needs its input before it can have a slot, and the first often ends meanwhile.
//! Without a spare, that chunk would have crossed the links again for nothing. Attempts are repeated
//! mostly at a job's end, when its part of the buffer has little else to hold.

use gridspan_model::Chunk;

use super::SiteJob;
use crate::{gateway::context::Context, tuning::SLICE};

/// Spares are kept while all that the job has left here would fill no more than one part in this many
/// of its buffer. Chunks differ in size, and outputs that other jobs read need room too.
const BUFFER_PER_SPARES: u64 = 4;

impl SiteJob {
    /// The node of the chunk's only attempt has its input.
    pub(super) fn spare_or_release(&mut self, cx: &mut Context, chunk: Chunk) {
        if self.has_room_for_spares() && self.spares.len() < SLICE {
            self.spares.insert(chunk);
        } else {
            self.prefetcher.release(cx, chunk);
        }
    }

    /// Lets go of the chunk's spare, unless another attempt waits for it.
    pub(super) fn release_spare(&mut self, cx: &mut Context, chunk: Chunk) {
        if self.spares.remove(&chunk) && !self.unplaced.contains(chunk) {
            self.prefetcher.release(cx, chunk);
        }
    }

    pub(super) fn review_spares(&mut self, cx: &mut Context) {
        self.spares.retain(|&chunk| self.attempts.live_chunks().contains(chunk));
        if !self.has_room_for_spares() {
            self.spares.clone().into_iter().for_each(|chunk| self.release_spare(cx, chunk));
        }
    }

    fn has_room_for_spares(&self) -> bool {
        let left = self.unplaced.count() + self.runs.count() + self.attempts.live_count();
        left <= self.buffer_bytes / BUFFER_PER_SPARES / self.chunk_bytes
    }
}
