//! Puts what an MPI job's ranks read through the same checks as a kernel's reads.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
};

use futures::{FutureExt, future::BoxFuture};
use gridspan_executor::sandbox::Sightings;
use gridspan_gang::rank_launcher::{Misread, Register};
use gridspan_model::JobId;

use super::{Context, reads::Watcher};

/// A node has the ranks of one job at a time.
const MOST_DISTURBED: usize = 64;

/// The latest jobs whose ranks the tracing may have disturbed here. They start again without it.
#[derive(Default)]
pub struct DisturbedJobs(Mutex<BTreeSet<JobId>>);

impl DisturbedJobs {
    pub fn contains(&self, job: JobId) -> bool {
        self.0.lock().unwrap().contains(&job)
    }
}

/// The register, for one start of one job's ranks on this node.
pub struct RankReads {
    pub context: Arc<Context>,
    pub job: JobId,
    pub watcher: Arc<Watcher>,
}

impl Register for RankReads {
    fn named(&self) -> BoxFuture<'_, Sightings> {
        self.watcher.named(&self.context, Vec::new()).boxed()
    }

    fn admit(&self, sightings: Sightings) -> BoxFuture<'_, Result<(), Misread>> {
        self.watcher.admit(&self.context, sightings).boxed()
    }

    fn stop_tracing(&self) {
        let jobs = &mut *self.context.disturbed.0.lock().unwrap();
        if jobs.len() >= MOST_DISTURBED {
            jobs.pop_first();
        }
        jobs.insert(self.job);
    }
}
