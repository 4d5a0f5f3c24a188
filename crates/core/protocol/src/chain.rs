//! What daemons ask of the log for jobs that read what other jobs have made.

use std::{collections::BTreeSet, sync::Arc};

use gridspan_model::{
    JobId, Site, User,
    export::Rules,
    job::{Blob, Divisible, JobSpec, Keeping},
    status::Outcome,
};
use serde::{Deserialize, Serialize};

/// Ends a gateway's refusal to a client, which may ask again once that job has ended.
pub const COMPUTED_AGAIN: &str = "so its lost outputs are being computed again";

/// A daemon's request about a chain. No user may make one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ChainRequest {
    /// Answered, however much later, with a waiting job whose earlier jobs have all ended, and that
    /// is not one of these.
    NextDue(BTreeSet<JobId>),
    /// Answered with `Confirmed` once the step has been taken, or no longer applies.
    Take(ChainStep),
    /// Answered with the user's job of this id, even if that user has been revoked.
    Find(User, String),
    /// Answered with a named stage that is not one of the `known`, or with `NoSuchJob`.
    NextStage { holder: Option<Site>, known: BTreeSet<JobId> },
}

/// What its holders need to know of a named stage.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NamedStage {
    pub job: JobId,
    pub user: User,
    pub keeping: Keeping,
    /// `None` until it has been made.
    pub receipts: Option<Blob>,
}

impl NamedStage {
    /// `None` for any other job.
    pub fn of(job: JobId, spec: &JobSpec, outcome: Option<&Outcome>) -> Option<Self> {
        let receipts = if let Some(&Outcome::Saved(blob)) = outcome { Some(blob) } else { None };
        let keeping = spec.work.divisible()?.chain.keeping.as_ref();
        let keeping = keeping.filter(|keeping| keeping.stage.is_some())?.clone();
        Some(Self { job, user: spec.owner.user(), keeping, receipts })
    }

    pub fn is_made(&self) -> bool {
        self.receipts.is_some()
    }

    pub fn has_passed_over(&self, site: Site) -> bool {
        self.keeping.stage.as_ref().is_some_and(|stage| stage.passed_over.contains(&site))
    }

    pub fn may_be_on_nodes_at(&self, site: Site) -> bool {
        self.keeping.stage.as_ref().is_some_and(|stage| stage.may_be_on_nodes_at(site))
    }
}

/// An entry of the log that moves a chain on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ChainStep {
    /// A waiting job's finished description, or why it must fail.
    Describe(JobId, Result<Arc<Divisible>, String>),
    /// As `Repair`, but the job gives up its ending at once. Only release 0.5 wrote this.
    ComputeAgain { lost: JobId, site: Site, reader: JobId },
    /// An output that this job needs has been computed again, and is not what it was.
    StartAgain(JobId),
    /// The `reader` cannot get one of the outputs that the job `lost` has kept at `site`.
    /// With no reader, it is a client that cannot.
    Repair { lost: JobId, site: Site, reader: Option<JobId> },
    /// What the exports at this site now allow of a kept job's files.
    Hear { job: JobId, exporter: Site, rules: Rules },
    /// The site's gateways have had all of a stage that release 0.5 made.
    LeaveNodes { job: JobId, site: Site },
    /// A stage's reserve lacks the room for it, so the next one is to hold it.
    PassOver { job: JobId, site: Site },
}
