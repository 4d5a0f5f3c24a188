//! The samples of the latest jobs that have ended, for their reports' charts.
//!
//! They would be most of the log's bytes, and nothing is decided by them. So the scheduler sends them
//! to the other replicas once, and each keeps them beside its log. One that misses them shows the job
//! without its charts if it comes to lead.

use std::{collections::VecDeque, sync::Arc};

use gridspan_catalog::message::Message;
use gridspan_model::{JobId, status::Sample};

use super::{Effect, Replica};

/// Of each kind, so that a burst of brief jobs does not push out a night's.
const KEPT_JOBS: usize = 64;

/// A job with fewer has lasted under two seconds. Only the scheduler keeps those, in its memory.
const LEAST_SHARED_SAMPLES: usize = 8;

/// A replica's samples of ended jobs, the oldest first.
#[derive(Default)]
pub struct KeptSamples {
    lasting: VecDeque<(JobId, Arc<[Sample]>)>,
    brief: VecDeque<(JobId, Arc<[Sample]>)>,
}

impl KeptSamples {
    pub fn of(&self, job: JobId) -> Option<&Arc<[Sample]>> {
        let mut all = self.lasting.iter().chain(&self.brief);
        all.find(|(kept, _)| *kept == job).map(|(_, samples)| samples)
    }
}

impl Replica {
    /// For a job that has ended under this scheduler.
    pub(super) fn share_samples(&mut self, job: JobId, samples: Arc<[Sample]>) {
        if samples.len() < LEAST_SHARED_SAMPLES {
            push(&mut self.samples.brief, job, samples);
        } else {
            self.tell_voters(Message::Samples(job, samples.clone()));
            self.store_samples(job, samples);
        }
    }

    pub(super) fn store_samples(&mut self, job: JobId, samples: Arc<[Sample]>) {
        if self.samples.of(job).is_none() {
            self.effects.push_back(Effect::StoreSamples(job, samples.clone()));
            self.keep_samples(job, samples);
        }
    }

    pub(super) fn keep_samples(&mut self, job: JobId, samples: Arc<[Sample]>) {
        let oldest = push(&mut self.samples.lasting, job, samples);
        self.effects.extend(oldest.map(Effect::DropSamples));
    }
}

/// Returns the job that has made way.
fn push(
    kept: &mut VecDeque<(JobId, Arc<[Sample]>)>,
    job: JobId,
    samples: Arc<[Sample]>,
) -> Option<JobId> {
    kept.push_back((job, samples));
    (kept.len() > KEPT_JOBS).then(|| kept.pop_front()).flatten().map(|(oldest, _)| oldest)
}
