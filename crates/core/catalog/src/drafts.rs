//! Short jobs, whose register the leader keeps as a draft and writes together with their end.
//!
//! Such a job's outputs count before the log has what their kernels read. So the log says from the start
//! that it has a draft, and none of its work outlasts a leader that has not entered that draft.

use std::{sync::Arc, time::Duration};

use gridspan_model::{
    JobId, Site,
    job::{Divisible, JobSpec, Kernel},
};
use gridspan_protocol::{reads::Report, recovery::Record};

use super::{Catalog, Class, Entry, Reopening};

/// A job that lasts longer has its draft entered. So a change of leader undoes no more than this of
/// what the job had done by then.
pub const DRAFT_TIME: Duration = Duration::from_secs(2);

/// A user's last job to end lies behind no more open ones than this.
const MOST_OPEN_BETWEEN: usize = 128;

impl Catalog {
    /// Whether the last of its owner's jobs to end had the same kernel, and was short.
    pub fn expects_short(&self, spec: &JobSpec) -> bool {
        let Some(work) = spec.work.divisible() else { return false };
        // The log has filled in the earlier job's view, and has yet to fill in this one's.
        let has_same_kernel = |earlier: &Arc<Divisible>| {
            earlier.kernel == Kernel { view: earlier.kernel.view.clone(), ..work.kernel.clone() }
        };
        let mut latest = self.of_class(Class::Of(spec.owner)).rev().take(MOST_OPEN_BETWEEN);
        let was_short = |(_, last): (_, &Entry)| {
            let took_s = last.ending.as_ref().map(|ending| ending.job_record.progress.elapsed_s);
            last.is_whole()
                && took_s < Some(DRAFT_TIME.as_secs_f64())
                && !last.kept.reads.sites.is_empty()
                && last.divisible().is_some_and(has_same_kernel)
        };
        !spec.is_lease
            && spec.parent.is_none()
            && work.chain.keeping.is_none()
            && !work.chain.is_waiting
            && latest.find(|(_, entry)| entry.ending.is_some()).is_some_and(was_short)
    }

    pub fn has_draft(&self, job: JobId) -> bool {
        self.job(job).is_some_and(|entry| entry.has_draft)
    }

    pub(super) fn submit_short(&mut self, spec: Arc<JobSpec>) {
        if self.named(spec.owner, &spec.name).is_none() {
            let job = self.next_job();
            self.admit(spec, Record::default());
            self.change(job, |entry| entry.has_draft = true);
        }
    }

    /// The leader has found that the reports fit each other.
    pub(super) fn enter_draft(&mut self, job: JobId, reports: Vec<(Site, Report)>) {
        if let Some(entry) = self.open_mut(job).filter(|entry| entry.has_draft) {
            entry.has_draft = false;
            reports.into_iter().for_each(|(site, report)| entry.kept.reads.add(site, report));
        }
    }

    pub(super) fn lose_draft(&mut self, job: JobId) {
        if self.has_draft(job) {
            self.reopen(job, Reopening::Overrule(Vec::new()));
        }
    }
}
