//! Whether a job can afford its margins for nodes whose allocations end.
//!
//! A node gets a chunk only if it has time for a slow one, and then for handing over its partials.
//! Short allocations, or a node set's that end at different times, may seldom or never leave that
//! much. The margins only guard against doing work again, so the job then does without them.

use std::time::Duration;

use gridspan_catalog::tuning::OUTLIER;
use gridspan_model::Time;

/// What the margins have cost one job at one site.
pub struct Margins {
    /// The time for which they have kept the site idle, less the time for which they have let it work.
    cost: Duration,
    reviewed_at: Time,
    /// For the rest of the job.
    pub are_waived: bool,
}

impl Margins {
    pub fn new(now: Time) -> Self {
        Self { cost: Duration::ZERO, reviewed_at: now, are_waived: false }
    }

    /// Nodes that lack the time `needed` are all gone within that time. So a cost well above it
    /// means that their successors have not helped.
    pub fn review(&mut self, now: Time, needed: Duration, is_held_back: bool, is_working: bool) {
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        if is_working {
            self.cost = self.cost.saturating_sub(elapsed);
        } else if is_held_back {
            self.cost += elapsed;
        }
        self.are_waived |= self.cost > needed.saturating_mul(OUTLIER);
    }
}
