//! What daemons ask of the log for jobs that read what other jobs have made.

use std::{collections::BTreeSet, sync::Arc};

use gridspan_model::{JobId, Site, job::Divisible};
use serde::{Deserialize, Serialize};

/// A daemon's request about a chain. No user may make one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ChainRequest {
    /// Answered, however much later, with a waiting job whose earlier jobs have all ended, and that
    /// is not one of these.
    NextDue(BTreeSet<JobId>),
    /// Answered with `Confirmed` once the step has been taken, or no longer applies.
    Take(ChainStep),
}

/// An entry of the log that moves a chain on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ChainStep {
    /// A waiting job's finished description, or why it must fail.
    Describe(JobId, Result<Arc<Divisible>, String>),
    /// The `reader` cannot get one of the outputs that the job `lost` has kept at `site`.
    ComputeAgain { lost: JobId, site: Site, reader: JobId },
    /// An output that this job needs has been computed again, and is not what it was.
    StartAgain(JobId),
}
