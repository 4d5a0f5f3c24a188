//! Which job each id means to a client. An id is free again once its job is removed, and a client
//! that was cut off or paused meanwhile must not take the next job of that id for its own.

use std::{
    collections::BTreeMap,
    sync::{Mutex, atomic::Ordering::Relaxed},
};

use gridspan_model::{JobId, SubmissionId};
use tokio::sync::watch;

use crate::{Client, Error, JobStatus, ValidJob};

/// The job that each id meant when the client submitted it, resumed it or first heard of it.
#[derive(Default)]
pub struct Identities {
    jobs: Mutex<BTreeMap<String, Identity>>,
    /// Every id means whichever job has it now.
    are_ignored: bool,
}

#[derive(Clone, Copy)]
struct Identity {
    job: JobId,
    /// It outlasts a resumption, which the number does not.
    submission: Option<SubmissionId>,
}

/// How far a client's latest submission has got.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Proposal {
    /// Nothing has left, or it was refused.
    #[default]
    None,
    UnderWay,
    Accepted,
    Unknown(SubmissionId),
}

/// What a client needs in order to take its latest submission back.
pub type LatestProposal = watch::Sender<Proposal>;

impl Identity {
    fn of(status: &JobStatus) -> Self {
        Self { job: status.began_as, submission: status.spec.submission }
    }
}

impl Identities {
    /// From now on the id means this job.
    pub fn adopt(&self, status: &JobStatus) {
        self.jobs.lock().unwrap().insert(status.spec.name.clone(), Identity::of(status));
    }

    pub fn knows(&self, id: &str) -> bool {
        !self.are_ignored && self.jobs.lock().unwrap().contains_key(id)
    }

    /// Refuses a job that is neither the one that is meant nor a resumption of it.
    pub fn require_same(&self, status: JobStatus) -> Result<JobStatus, Error> {
        let meant = self.meant(&status);
        let is_resumed = meant.submission.is_some() && meant.submission == status.spec.submission;
        if meant.job == status.began_as || is_resumed {
            return Ok(status);
        }
        Err(Error::Failed(taken_id(&status.spec.name)))
    }

    /// Refuses a resumption too.
    pub fn require_same_run(&self, status: JobStatus) -> Result<JobStatus, Error> {
        let status = self.require_same(status)?;
        if self.meant(&status).job == status.began_as {
            return Ok(status);
        }
        let id = &status.spec.name;
        Err(Error::Failed(format!(
            "job {id} failed or was cancelled, and has been resumed since: `gridspan wait {id}` \
             follows that"
        )))
    }

    fn meant(&self, status: &JobStatus) -> Identity {
        let found = Identity::of(status);
        match self.are_ignored {
            true => found,
            false => *self.jobs.lock().unwrap().entry(status.spec.name.clone()).or_insert(found),
        }
    }
}

pub fn taken_id(id: &str) -> String {
    format!("job {id} has been removed, and another job has its id now")
}

impl Client {
    /// Has the new job refused unless `id` leads it to the very job that this client means.
    pub async fn pin(&self, id: &str, reader: &mut ValidJob) -> Result<(), Error> {
        let known = self.identities.jobs.lock().unwrap().get(id).copied();
        let submission = match known {
            Some(known) => known.submission,
            None => match self.find(id).await? {
                Some(found) => self.identities.require_same(found)?.spec.submission,
                None => return Ok(()),
            },
        };
        reader.meant.push((id.into(), submission));
        Ok(())
    }

    /// Makes each id mean whichever job has it at the time, as a page of all the user's jobs needs.
    pub fn by_name(mut self) -> Self {
        self.identities.are_ignored = true;
        self
    }

    /// For after a gateway has answered about the job of this id. No identity is used twice, so if
    /// the id meant one job before and means it still, the answer was about that job.
    pub(crate) async fn require_same_job(&self, id: &str) -> Result<(), Error> {
        match self.identities.knows(id) {
            true => self.status(id).await.map(drop),
            false => Ok(()),
        }
    }

    /// Returns once no submission is on its way. One that may have reached the log is followed up,
    /// so it must still be polled, and any other is given up.
    pub async fn stop_submitting(&self) {
        self.is_stopping.store(true, Relaxed);
        let _ = self.proposal.subscribe().wait_for(|it| *it != Proposal::UnderWay).await;
    }

    /// Cancels the job that this client's latest submission has made or attached to, and never
    /// another of that id. False if there is none. It follows [`stop_submitting`](Self::stop_submitting).
    pub async fn cancel_submitted(&self, id: &str) -> Result<bool, Error> {
        let proposal = *self.proposal.borrow();
        let unknown = || Error::Unknown(format!("job {id} may yet start: `gridspan cancel {id}`"));
        match proposal {
            Proposal::None => return Ok(false),
            Proposal::UnderWay => return Err(unknown()),
            Proposal::Accepted => {}
            Proposal::Unknown(submission) => {
                let found = self.find(id).await.ok().flatten();
                let own = found.filter(|it| it.spec.submission == Some(submission));
                self.identities.adopt(&own.ok_or_else(unknown)?);
            }
        }
        self.is_stopping.store(false, Relaxed);
        self.cancel(id).await.map(|_| true)
    }
}
