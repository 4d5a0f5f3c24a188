//! Tells a user who follows a job of its first failed attempt, which may be hours before the job fails.

use crate::JobStatus;

/// Whether a job's first failure has been told.
#[derive(Default)]
pub struct FirstFailure {
    is_told: bool,
}

impl FirstFailure {
    /// What to print, once. A job that has ended says for itself what went wrong.
    pub fn news(&mut self, status: &JobStatus) -> Option<String> {
        let first = status.job_record.progress.first_failure.as_ref()?;
        let is_news = status.outcome.is_none() && !std::mem::replace(&mut self.is_told, true);
        is_news
            .then(|| format!("The first failure of job {}: {}", status.spec.name, first.trim_end()))
    }
}
