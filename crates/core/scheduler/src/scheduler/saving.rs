//! The wait from a job's last chunk until its result is saved.

use gridspan_model::Time;

use crate::tuning::ABSENCE;

/// Whether the replicas are getting on with a job's result.
pub struct Saving {
    all_kept_since: Option<Time>,
    /// How far the replicas have got together. Only its changes mean anything.
    progress: u64,
    advanced_at: Time,
}

impl Saving {
    pub fn new(now: Time) -> Self {
        Self { all_kept_since: None, progress: 0, advanced_at: now }
    }

    pub fn note(&mut self, now: Time, is_all_kept: bool, progress: u64) {
        if std::mem::replace(&mut self.progress, progress) != progress {
            self.advanced_at = now;
        }
        self.all_kept_since = is_all_kept.then(|| self.all_kept_since.unwrap_or(now));
    }

    /// Since when every chunk has been on some replica.
    pub fn all_kept_since(&self) -> Option<Time> {
        self.all_kept_since
    }

    /// A save that is slow but advancing is not stuck: more reducers would only load its links.
    pub fn is_stuck(&self, now: Time, job_began: Time) -> bool {
        self.all_kept_since
            .map(|since| since.max(self.advanced_at))
            .is_some_and(|since| now - since > ABSENCE + (since - job_began) / 20)
    }
}
