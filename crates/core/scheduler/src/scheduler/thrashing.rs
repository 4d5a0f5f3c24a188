//! Keeps chunks from moving between sites for ever, without arriving at any.
//!
//! A site that waits for a chunk looks later the longer it waits, and the plan gives no credit for
//! a transfer that is half done, or a slot that is about to be free. So the plan may always prefer
//! a site that has yet to begin waiting.

use std::time::Duration;

use gridspan_model::{Cpus, Time, planted::Bug};
use gridspan_planner::Move;
use gridspan_protocol::message::JobReport;

use super::job::ScheduledJob;

/// The moves that have taken chunks from sites that were waiting for them, since one last started.
#[derive(Clone, Copy)]
pub struct FruitlessMoves {
    unstarted: u64,
    first_at: Time,
    last_at: Time,
}

impl ScheduledJob {
    /// Drops such moves until as long has passed as all the earlier ones took. The pause doubles, so
    /// it soon outlasts a transfer. It stays within `longest`, unless the chunks wait for other
    /// jobs' chunks, which may take any time.
    pub(super) fn back_off_moves(&mut self, now: Time, longest: Duration, moves: &mut Vec<Move>) {
        let unstarted = self.ledger.unstarted().count();
        self.fruitless_moves.take_if(|it| it.unstarted != unstarted);
        let needs = &self.work.needs;
        let is_wide =
            needs.nodes.get() > 1 || !matches!(needs.cpus, Cpus::Count(it) if it.get() == 1);
        let is_full = |report: &JobReport| report.slots > 0 && report.idle_slots == 0;
        let is_fruitless = |it: &Move| {
            let finds_room =
                !is_wide && self.shares.get(&it.to).is_some_and(|taker| !is_full(&taker.report));
            it.from.and_then(|site| self.shares.get(&site)).is_some_and(|share| {
                let report = &share.report;
                let is_waiting = report.idle_slots > 0 || is_full(report) && !finds_room;
                share.present && report.has_files && is_waiting && report.dispatched == 0
            })
        };
        if !moves.iter().any(is_fruitless) || Bug::ChunksMoveForEver.is_planted() {
            return;
        }
        let mut sources = moves.iter().filter_map(|it| self.shares.get(&it.from?));
        let longest = if sources.any(|it| is_full(&it.report)) { Duration::MAX } else { longest };
        let first = FruitlessMoves { unstarted, first_at: now, last_at: now };
        let earlier = self.fruitless_moves.get_or_insert(first);
        if now - earlier.last_at < longest.min(earlier.last_at - earlier.first_at) {
            moves.retain(|it| !is_fruitless(it));
        } else {
            earlier.last_at = now;
        }
    }
}
