//! Keeps chunks from moving between sites for ever, without arriving at any.
//!
//! A site that waits for a chunk looks later the longer it waits, and the plan gives no credit for
//! a transfer that is half done, or a slot that is about to be free. So the plan may always prefer
//! a site that has yet to begin waiting. So may the choice of a site for a failed chunk's trial.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridspan_catalog::tuning::{SLOW_ROUND, STARVATION};
use gridspan_model::{Chunk, Cpus, Site, Time, planted::Bug};
use gridspan_planner::Move;
use gridspan_protocol::message::JobReport;

use super::job::ScheduledJob;

/// The moves that have taken chunks from sites that were waiting for them, since one last started.
#[derive(Clone, Copy)]
pub struct FruitlessMoves {
    unstarted: u64,
    pauses: Pauses,
}

/// The site that has been chosen for each chunk that is on trial.
#[derive(Default)]
pub struct TrialSites(BTreeMap<Chunk, (Site, Pauses)>);

/// Each pause between two moves is as long as all the earlier ones, so one soon outlasts a transfer.
#[derive(Clone, Copy)]
struct Pauses {
    first_at: Time,
    last_at: Time,
}

impl Pauses {
    fn new(now: Time) -> Self {
        Self { first_at: now, last_at: now }
    }

    /// If the pause is over, or has lasted the `longest` time, the next one begins.
    fn allow_move(&mut self, now: Time, longest: Duration) -> bool {
        let is_over = now - self.last_at >= longest.min(self.last_at - self.first_at);
        if is_over {
            self.last_at = now;
        }
        is_over
    }
}

impl TrialSites {
    pub fn retain(&mut self, on_trial: &BTreeSet<Chunk>) {
        self.0.retain(|chunk, _| on_trial.contains(chunk));
    }

    /// The `best` site, unless the one that was chosen before `will_do` and its pause is not over.
    pub fn choose(
        &mut self,
        now: Time,
        chunk: Chunk,
        best: Site,
        will_do: impl Fn(Site) -> bool,
    ) -> Site {
        let (site, pauses) = self.0.entry(chunk).or_insert((best, Pauses::new(now)));
        let must_move = !will_do(*site) || Bug::TrialsMoveForEver.is_planted();
        if *site != best && (must_move || pauses.allow_move(now, Duration::MAX)) {
            *site = best;
        }
        *site
    }
}

impl ScheduledJob {
    /// Drops such moves during a pause. That stays within `longest`, unless the chunks wait for other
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
        let mut ends = moves.iter().flat_map(|it| it.from.into_iter().chain([it.to]));
        let are_all_full =
            ends.all(|site| self.shares.get(&site).is_some_and(|it| is_full(&it.report)));
        let first = FruitlessMoves { unstarted, pauses: Pauses::new(now) };
        let earlier = self.fruitless_moves.get_or_insert(first);
        // A site preempts for a job only once that has waited there, and not anywhere else.
        let is_too_soon = self.may_preempt
            && are_all_full
            && now - earlier.pauses.last_at < STARVATION + SLOW_ROUND;
        if is_too_soon || !earlier.pauses.allow_move(now, longest) {
            moves.retain(|it| !is_fruitless(it));
        }
    }
}
