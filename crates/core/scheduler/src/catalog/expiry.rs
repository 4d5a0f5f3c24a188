//! Which jobs expire, and when.

use std::time::Duration;

use gridspan_model::JobId;

use super::{Catalog, Entry, JOBS_AT_ONCE};

/// How long a stopped job's partials are kept for `resume`, unless its user says otherwise.
const STOPPED_JOBS_LAST: Duration = Duration::from_secs(30 * 24 * 3600);

/// An expired result that another job is reading is looked at again after this long.
const REPRIEVE: Duration = Duration::from_secs(5);

impl Entry {
    /// How long it is kept now that it has ended. A saved result expires only if its user has asked.
    pub(super) fn lifetime(&self) -> Option<Duration> {
        self.ending.as_ref()?;
        let lifetime = self.keep_for.or(self.resumable().map(|_| STOPPED_JOBS_LAST));
        lifetime.filter(|&lifetime| lifetime != Duration::MAX)
    }
}

impl Catalog {
    pub(crate) fn clock(&self) -> Duration {
        self.clock
    }

    /// How far the clock must move before [`Self::move_clock`] has anything to do.
    pub(crate) fn time_to_next_expiry(&self) -> Option<Duration> {
        let first = self.index.expiries.first();
        first.map(|(time, _)| time.unwrap_or_default().saturating_sub(self.clock))
    }

    /// A lifetime begins at the first move after the job's end, because that move counts time from before it.
    pub(super) fn move_clock(&mut self, time: Duration, wall_clock: Duration) {
        self.clock = self.clock.max(time);
        let due = self.index.expiries.range(..=(Some(self.clock), JobId(u64::MAX)));
        for (date, job) in Vec::from_iter(due.take(JOBS_AT_ONCE).copied()) {
            let entry = &self.jobs[&job];
            let result = entry.ending.as_ref().and_then(|ending| ending.outcome.result());
            let is_read = result.is_some_and(|result| self.index.readers.contains_key(&result));
            let left = if date.is_none() { entry.lifetime() } else { is_read.then_some(REPRIEVE) };
            match left.map(|left| self.clock.saturating_add(left)) {
                Some(date) => self.edit(job, |entry| entry.expires_at = Some(date)),
                None => drop(self.remove(job, wall_clock)),
            }
        }
    }
}
