//! Removes results once their `--keep` has passed.
//!
//! A wall clock that jumps must not destroy results. So the log has a clock of its own, which each
//! leader moves on by the time that it has led. That clock can be late, and never early.

use std::time::Duration;

use gridspan_model::JobId;

use super::{Catalog, Class, Command};

/// The most that the clock loses when a leader goes.
const LONGEST_STEP: Duration = Duration::from_secs(300);

/// Keeps an entry of the log small. The rest are dated by the next.
const DATED_AT_ONCE: usize = 4096;

impl Catalog {
    pub fn clock(&self) -> Duration {
        self.clock
    }

    /// The entry that moves the clock to this reading, if some result needs that.
    pub fn passage_to(&self, clock: Duration) -> Option<Command> {
        let is_due = |(expiry, _)| expiry <= clock || self.clock + LONGEST_STEP <= clock;
        let ended = Vec::from_iter(self.jobs.of_class(Class::Undated).take(DATED_AT_ONCE));
        let is_needed = !ended.is_empty() || self.jobs.expiries().next().is_some_and(is_due);
        is_needed.then_some(Command::PassTimeAfter(clock, ended))
    }

    /// Dates the results that `had_ended` when the clock was read. One whose end was in the log by then,
    /// but not yet committed, would lose the time that the commit took.
    pub(super) fn pass_time(&mut self, clock: Duration, had_ended: impl Fn(&JobId) -> bool) {
        if clock <= self.clock {
            return;
        }
        self.clock = clock;
        let expired = self.jobs.expiries().take_while(|&(expiry, _)| expiry <= clock);
        let expired = Vec::from_iter(expired.map(|(_, job)| job));
        for job in Vec::from_iter(self.jobs.of_class(Class::Undated).filter(had_ended)) {
            self.change(job, |entry| {
                entry.expiry = entry.spec.keep.map(|keep| clock.saturating_add(keep))
            });
        }
        expired.into_iter().for_each(|job| self.remove(job));
    }
}
