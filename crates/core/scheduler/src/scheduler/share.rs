//! One site's part in one job: what the site has said and shown. The ledger has its chunks.

use std::{collections::BTreeMap, time::Duration};

use gridspan_model::{Chunk, ChunkSet, Time, cost::Costs};
use gridspan_planner::ChunkQueue;
use gridspan_protocol::message::{Clearance, JobReport, Outputs};

use super::cross_check::Standing;
use crate::tuning::AVERAGING_ROUNDS;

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
    /// The chunks credited to the site.
    pub computed: ChunkSet,
    /// How long one chunk's partial takes from the site to the reducers.
    pub saving_time: Duration,
    pub saving_interval: Duration,
    pub least_early_chunks: u64,
    /// Since when every plan has wanted to take chunks from it.
    pub late_since: Option<Time>,
    /// While it is out of reach: the chunks that it had started or fetched, which no other site gets yet.
    pub awaited: ChunkSet,
    /// How long each of its chunks took, in a job of few.
    pub times: BTreeMap<Chunk, Duration>,
    /// How old each of its stragglers was last seen to be, in such a job.
    pub ages: BTreeMap<Chunk, Duration>,
    /// As last reported, by this leader or an earlier one.
    pub outputs: Option<Outputs>,
    /// When it was first given chunks that it could compute.
    pub first_chunks_at: Option<Time>,
    /// Until it has given an output: whether any chunk waits there.
    pub has_waiting: bool,
    pub standing: Standing,
    pub clearance: Clearance,
    /// Its work may have been combined with other sites'.
    pub is_released: bool,
}

impl Share {
    /// How many chunks its nodes are running or have queued. An absent site's count as lost.
    pub fn dispatched(&self) -> u64 {
        if self.present { self.report.dispatched } else { 0 }
    }

    /// A site that is cut off goes on computing, and the other sites lose nothing by doing other chunks
    /// first. So it is awaited until it has been away for as long as the job has left, or until its
    /// costliest chunk would fall into the job's last rounds.
    pub fn is_worth_awaiting(&self, now: Time, time_left: Duration, costs: &Costs) -> bool {
        let stretches = self.awaited.ranges().flat_map(|range| costs.within(range));
        let cost = stretches.map(|(_, cost)| cost).fold(0.0, f64::max);
        let last_rounds = self.report.pace.map(|pace| pace.scaled(cost).slow * AVERAGING_ROUNDS);
        last_rounds.is_some_and(|time| time.max(now - self.reported_at) < time_left)
    }

    /// Leaves the plan no slots to count on.
    pub fn drain(&mut self) {
        (self.report.slots, self.report.idle_slots, self.report.dispatched) = (0, 0, 0);
    }

    /// Takes up what a new report says of the site's outputs. Work that it is to discard is struck
    /// from the report.
    pub fn note_outputs(&mut self, report: &mut JobReport) {
        self.is_released |= report.is_released;
        let has_discarded = report.outputs.is_none() && report.computed.is_empty();
        if self.standing == Standing::Unproven && (has_discarded || self.is_released) {
            self.standing = Standing::Unchecked;
        }
        match self.standing {
            Standing::Unproven | Standing::Odd(_) => strike_work(report),
            _ => self.outputs = report.outputs.or(self.outputs),
        }
    }

    /// Forgets the site's work, and how fast it seemed.
    pub fn drop_work(&mut self) {
        (self.outputs, self.computed) = Default::default();
        self.times.clear();
        strike_work(&mut self.report);
    }
}

fn strike_work(report: &mut JobReport) {
    (report.started, report.computed, report.pace, report.early_pace) = Default::default();
    (report.slots, report.idle_slots, report.dispatched) = (0, 0, 0);
}
