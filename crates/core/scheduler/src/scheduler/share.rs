//! One site's part in one job: what the site has said and shown. The ledger has its chunks.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use gridspan_model::{Chunk, ChunkSet, Time, cost::Pace};
use gridspan_planner::ChunkQueue;
use gridspan_protocol::message::JobReport;

/// One site's part in one job.
#[derive(Default)]
pub struct Share {
    /// Its chunks at the last plan, in order.
    pub queue: ChunkQueue,
    /// The block that it runs last.
    pub finale: Range<Chunk>,
    /// The site's latest report; until its first, a guess.
    pub report: JobReport,
    pub reported_at: Time,
    pub has_reported: bool,
    pub present: bool,
    /// Its chunks when it was last lost. A site that is only cut off goes on with them.
    pub left_with: ChunkSet,
    /// The chunks credited to the site.
    pub computed: ChunkSet,
    /// How long one chunk's partial takes from the site to the reducers.
    pub saving_time: Duration,
    pub saving_interval: Duration,
    pub least_early_chunks: u64,
    /// When its links will have sent the pieces that copies of its chunks have split its blocks into.
    pub pieces_sent_at: Time,
    /// Since when every plan has wanted to take chunks from it.
    pub late_since: Option<Time>,
    /// The longest that a finished chunk has taken there.
    pub slowest: Option<Duration>,
    /// Its pace at each of the plans, thinned.
    pub paces: Vec<Pace>,
    /// How long each of its chunks took, in a job of few.
    pub times: BTreeMap<Chunk, Duration>,
    /// How old each of its stragglers was last seen to be, in such a job.
    pub ages: BTreeMap<Chunk, Duration>,
    /// When it was first given chunks that it could compute.
    pub first_chunks_at: Option<Time>,
    /// Whether it had a short share and a first pace well behind the other sites', once that is known.
    pub began_slowly: Option<bool>,
    /// Those of its samples that another site is to time as well.
    pub resampled: BTreeSet<Chunk>,
}

impl Share {
    /// How many chunks its nodes are running or have queued. An absent site's count as lost.
    pub fn dispatched(&self) -> u64 {
        if self.present { self.report.dispatched } else { 0 }
    }

    /// Leaves the plan no slots to count on.
    pub fn drain(&mut self) {
        (self.report.slots, self.report.idle_slots, self.report.dispatched) = (0, 0, 0);
    }
}
