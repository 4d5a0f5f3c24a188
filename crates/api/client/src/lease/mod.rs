//! Keeps slots for a loop of short jobs.

mod step;

use std::{
    collections::HashSet,
    sync::Arc,
    sync::Mutex,
    time::{Duration, Instant},
};

use gridspan_model::{
    JobId,
    job::{JobSpec, Work},
};
use gridspan_protocol::{
    lease::{Grant, LEASE_TIME},
    request::{Request, Response},
};
pub use step::Step;
use tokio::{sync::watch, time::sleep};

use crate::{
    Client, Error, ValidJob,
    client::{job_in, unexpected},
};

/// Also how soon steps follow a change of the lease's slots.
const RENEW_EVERY: Duration = Duration::from_secs(1);

/// While the sites have yet to say what they can give.
const ASK_EVERY: Duration = Duration::from_millis(50);

/// Slots that stay the user's for as long as [`Client::hold`] runs.
pub struct Lease {
    pub id: String,
    job: JobId,
    /// As the log has filled it in. Steps do not pass through the log.
    view: Option<gridspan_model::job::ViewedExports>,
    /// Where its slots are and when that was last confirmed, or why it has ended.
    state: watch::Sender<Result<(Grant, Instant), Error>>,
    /// What only one site has read in a step, and a job's closing check has since confirmed.
    confirmed: Mutex<HashSet<(u128, u128)>>,
    /// The longest that one of its unsaved steps has taken to compute.
    longest_step: Mutex<Duration>,
}

impl Lease {
    /// Where its slots are. It refuses once the lease has ended, or while it cannot be renewed.
    pub fn grant(&self) -> Result<Grant, Error> {
        let (grant, renewed_at) = self.state.borrow().clone()?;
        let lapsed =
            || Error::Unavailable("the lease cannot be renewed, for want of a majority".into());
        (renewed_at.elapsed() < LEASE_TIME).then_some(grant).ok_or_else(lapsed)
    }

    fn end(&self) {
        let _ = self.state.send_replace(Err(Error::Forbidden("the lease has ended".into())));
    }
}

impl Client {
    /// Takes a slot for each of the job's chunks, or as many as are within the user's fair share.
    /// The job's kernel is never run.
    pub async fn lease(&self, job: &ValidJob) -> Result<Lease, Error> {
        let (work, ()) = tokio::try_join!(Box::pin(self.describe(job)), self.confirm())?;
        let spec = self.plain_spec(&job.id, Work::Divisible(Arc::new(work)));
        let spec = JobSpec { is_lease: true, priority: job.priority, ..spec };
        let status = job_in(self.change(Request::Submit(spec.into())).await?, &job.id)?;
        let state = watch::Sender::new(Ok((Grant::new(), Instant::now())));
        let lease = Lease {
            id: job.id.clone(),
            job: status.job,
            view: status.spec.work.divisible().and_then(|work| work.kernel.view.clone()),
            state,
            confirmed: Mutex::default(),
            longest_step: Mutex::default(),
        };
        while !self.renew(&lease).await? {
            sleep(ASK_EVERY).await;
        }
        Ok(lease)
    }

    /// Renews the lease until it has ended.
    pub async fn hold(&self, lease: &Lease) {
        let renewals = async {
            loop {
                sleep(RENEW_EVERY).await;
                let _ = self.renew(lease).await;
            }
        };
        let mut state = lease.state.subscribe();
        tokio::select! {
            _ = state.wait_for(Result::is_err) => {}
            () = renewals => {}
        }
    }

    /// Gives the slots back, and leaves no record of the lease.
    pub async fn release(&self, lease: &Lease) -> Result<(), Error> {
        lease.end();
        self.change(Request::CancelJob(lease.id.clone(), lease.job)).await?;
        self.change(Request::RemoveJob(lease.id.clone(), lease.job)).await.map(drop)
    }

    /// Returns whether the scheduler knows where the slots are.
    async fn renew(&self, lease: &Lease) -> Result<bool, Error> {
        let asked_at = Instant::now();
        let latest = match self.read(Request::Renew(lease.job)).await {
            Ok(Response::Grant(grant)) => grant,
            Ok(other) => return Err(unexpected(other)),
            Err(error) if error.is_transient() => return Err(error),
            Err(_) => {
                lease.end();
                None
            }
        };
        lease.state.send_modify(|state| {
            if let Ok((grant, renewed_at)) = state {
                latest.iter().for_each(|latest| grant.clone_from(latest));
                *renewed_at = asked_at;
            }
        });
        lease.grant().map(|_| latest.is_some())
    }
}
