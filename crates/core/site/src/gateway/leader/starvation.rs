//! How long each job has been kept from its share, and the slots that it has since won by
//! preemption.
//!
//! Both outlast the moments in which the job has no chunk at the site. The scheduler moves chunks
//! away from a site that does not start them, and assigns a new job's chunks a few at a time.

use std::{collections::BTreeMap, time::Duration};

use gridspan_catalog::tuning::STARVATION;
use gridspan_model::{JobId, Time};

/// The waits and the holds of one site's jobs.
#[derive(Default)]
pub struct Starvation {
    /// With chunks ready, since the job last had its share.
    waited: BTreeMap<JobId, Duration>,
    holds: BTreeMap<JobId, Hold>,
}

/// The most cores that a job which has preempted has used at once, in this period and the last.
///
/// Jobs of lower priority leave so many to it. Otherwise their chunks would start again in its
/// first pause, be preempted again, and from then on keep the slots for as long as they liked.
struct Hold {
    peak: u64,
    earlier_peak: u64,
    period_began: Time,
}

impl Starvation {
    pub fn is_starved(&self, job: JobId) -> bool {
        self.waited.get(&job).is_some_and(|&waited| waited >= STARVATION)
    }

    /// `short` has the jobs that lack their share, each with whether it has chunks ready.
    pub fn review(&mut self, elapsed: Duration, short: impl Iterator<Item = (JobId, bool)>) {
        let waited = short.filter_map(|(job, is_ready)| match (self.waited.get(&job), is_ready) {
            (Some(&waited), true) => Some((job, waited + elapsed)),
            (Some(&waited), false) => Some((job, waited)),
            (None, _) => is_ready.then_some((job, Duration::ZERO)),
        });
        self.waited = waited.collect();
    }

    pub fn begin_hold(&mut self, now: Time, job: JobId) {
        self.holds.entry(job).or_insert(Hold { peak: 0, earlier_peak: 0, period_began: now });
    }

    pub fn note_running(&mut self, job: JobId, cores: u64) {
        self.holds.entry(job).and_modify(|hold| hold.peak = hold.peak.max(cores));
    }

    /// Shrinks each hold to what its job has lately used. `running` is `None` if it has ended.
    pub fn review_holds(&mut self, now: Time, running: impl Fn(JobId) -> Option<u64>) {
        self.holds.retain(|&job, hold| {
            let Some(peak) = running(job) else { return false };
            if now - hold.period_began >= STARVATION {
                *hold = Hold { peak, earlier_peak: hold.peak, period_began: now };
            }
            hold.cores() > 0
        });
    }

    /// In cores.
    pub fn held_for(&self, job: JobId) -> u64 {
        self.holds.get(&job).map_or(0, Hold::cores)
    }

    pub fn holders(&self) -> impl Iterator<Item = JobId> {
        self.holds.keys().copied()
    }
}

impl Hold {
    fn cores(&self) -> u64 {
        self.peak.max(self.earlier_peak)
    }
}
