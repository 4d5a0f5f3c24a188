//! Bounds the traffic that moving chunks causes.
//!
//! Each block that moves ends in a partial of its own. When the sites' paces swing, as on overloaded
//! hosts, each plan undoes the last in small blocks. So a job has a budget of such partials, and beyond
//! it they become dearer to the plan, which then makes only its largest and most useful moves.
//!
//! Chunks might also move for ever without arriving anywhere. A site that waits for a chunk looks later
//! the longer it waits, and the plan gives no credit for a transfer that is half done.

use std::time::Duration;

use gridspan_model::{Time, planted::Bug};
use gridspan_planner::Move;
use gridspan_protocol::message::LARGE_BYTES;

use super::job::ScheduledJob;
use crate::tuning::{INPUT_PER_PARTIAL, MOVES_PER_SITE, ROUND};

/// The price doubles so many times before a job has spent twice its budget.
const DOUBLINGS: f64 = 16.0;

/// The moves that have taken chunks from sites that were waiting for them, since one last started.
#[derive(Clone, Copy)]
pub struct FruitlessMoves {
    unstarted: u64,
    first_at: Time,
    last_at: Time,
}

impl ScheduledJob {
    /// See [`Problem::move_price`](gridspan_planner::Problem::move_price). Half of the budget is released
    /// only as the job progresses, so that some is left for the end.
    pub(super) fn move_price(&self) -> f64 {
        let chunks = self.tree.chunks() as f64;
        let for_bytes = chunks * self.chunk_bytes as f64
            / (INPUT_PER_PARTIAL * self.costly_output_bytes() as f64);
        let whole = for_bytes.max(MOVES_PER_SITE * self.shares.len() as f64);
        let budget = whole * (1.0 - 0.5 * self.ledger.unstarted().count() as f64 / chunks);
        let excess = (self.moved_blocks as f64 / budget.max(1.0) - 1.0).clamp(0.0, 1.0);
        (DOUBLINGS * excess).exp2()
    }

    /// The sites' reports are of different moments, so a site may look late for just one plan. If
    /// partials are large, chunks are taken from it only once every site has reported twice more.
    pub(super) fn confirm_moves(&mut self, now: Time, moves: &mut Vec<Move>) {
        if self.output_bytes() < LARGE_BYTES {
            return;
        }
        for (&site, share) in &mut self.shares {
            let is_late = moves.iter().any(|it| it.from == Some(site));
            share.late_since = is_late.then(|| share.late_since.unwrap_or(now));
            if share.late_since.is_some_and(|since| now - since < 2 * ROUND) {
                moves.retain(|it| it.from != Some(site));
            }
        }
    }

    /// Drops fruitless moves until as long has passed as all the earlier ones took. The pause doubles, so
    /// it soon outlasts a transfer. It stays within `longest`.
    pub(super) fn back_off_moves(&mut self, now: Time, longest: Duration, moves: &mut Vec<Move>) {
        let unstarted = self.ledger.unstarted().count();
        self.fruitless_moves.take_if(|it| it.unstarted != unstarted);
        let is_fruitless = |it: &Move| {
            it.from.and_then(|site| self.shares.get(&site)).is_some_and(|share| {
                let report = &share.report;
                share.present && report.has_files && report.idle_slots > 0 && report.dispatched == 0
            })
        };
        if !moves.iter().any(is_fruitless) || Bug::ChunksMoveForEver.is_planted() {
            return;
        }
        let first = FruitlessMoves { unstarted, first_at: now, last_at: now };
        let earlier = self.fruitless_moves.get_or_insert(first);
        if now - earlier.last_at < longest.min(earlier.last_at - earlier.first_at) {
            moves.retain(|it| !is_fruitless(it));
        } else {
            earlier.last_at = now;
        }
    }
}
