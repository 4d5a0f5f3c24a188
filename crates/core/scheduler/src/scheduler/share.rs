//! One site's part in one job: what the site has said and shown. The ledger has its chunks.

use std::{collections::BTreeMap, time::Duration};

use gridspan_model::{Chunk, ChunkSet, Time, cost::Pace};
use gridspan_planner::ChunkQueue;
use gridspan_protocol::message::{Clearance, JobReport, Outputs};

/// One site's part in one job.
#[derive(Default)]
pub struct Share {
    /// Its chunks at the last plan, in order.
    pub queue: ChunkQueue,
    /// The site's latest report; until its first, a guess.
    pub report: JobReport,
    pub reported_at: Time,
    pub has_reported: bool,
    pub present: bool,
    /// When it could last be both heard and told.
    pub present_at: Time,
    /// When it was last able to compute a chunk.
    pub able_at: Option<Time>,
    /// The chunks credited to the site.
    pub computed: ChunkSet,
    /// How long one chunk's partial takes from the site to the reducers.
    pub saving_time: Duration,
    pub saving_interval: Duration,
    pub least_early_chunks: u64,
    /// Since when every plan has wanted to take chunks from it.
    pub late_since: Option<Time>,
    /// Its pace at each of the plans, thinned.
    pub paces: Vec<Pace>,
    /// How long each of its chunks took, in a job of few.
    pub times: BTreeMap<Chunk, Duration>,
    /// How old each of its stragglers was last seen to be, in such a job.
    pub ages: BTreeMap<Chunk, Duration>,
    /// As last reported, by this leader or an earlier one.
    pub outputs: Option<Outputs>,
    /// When it was first given chunks that it could compute.
    pub first_chunks_at: Option<Time>,
    /// When its kernels last used the processor, while it had given no output.
    pub computing_at: Option<Time>,
    /// Until it has given an output: whether any chunk waits there.
    pub has_waiting: bool,
    /// Why its outputs are wrong, if the other sites have outvoted it. It then gets no more chunks.
    pub odd: Option<String>,
    pub clearance: Clearance,
    /// Its work may have been combined with other sites'.
    pub is_released: bool,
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

    /// Takes up what a new report says of the site's outputs. Work that it is to discard is struck
    /// from the report.
    pub fn note_outputs(&mut self, report: &mut JobReport) {
        self.is_released |= report.is_released;
        match self.odd {
            Some(_) => strike_work(report),
            None => self.outputs = report.outputs.clone().or(self.outputs.take()),
        }
    }

    /// Whether some of its work has been released, or is about to be.
    pub fn may_have_released(&self) -> bool {
        self.is_released
            || match self.clearance {
                Clearance::Released => true,
                Clearance::IfSlowerThan(least) => {
                    self.outputs.as_ref().is_some_and(|it| !it.are_empty && it.mean >= least)
                }
                _ => false,
            }
    }

    /// Forgets the site's work, and how fast it seemed.
    pub fn drop_work(&mut self) {
        (self.outputs, self.computed, self.paces) = Default::default();
        self.times.clear();
        strike_work(&mut self.report);
    }
}

fn strike_work(report: &mut JobReport) {
    (report.started, report.computed, report.pace, report.early_pace) = Default::default();
    (report.slots, report.idle_slots, report.dispatched) = (0, 0, 0);
}
