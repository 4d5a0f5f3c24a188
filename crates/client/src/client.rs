//! A user's connection to the consortium, and the questions that it can put to the scheduler.

use std::{env, path::Path, sync::atomic::AtomicUsize, time::Duration};

use gridspan_fabric::Home;
use gridspan_model::{Role, Site, job::Blob, status::Outcome};
use gridspan_schedule::{
    desk::Ask,
    request::{ClusterStatus, JobStatus, Request, Response},
};
use tokio::time::{Instant, sleep, timeout_at};

use crate::{Error, gateways::Gateways};

/// Outlasts the death of every leader at once (6 s), and still gives a refusal within 10 s.
pub(crate) const PATIENCE: Duration = Duration::from_secs(8);

/// Between attempts, so that a dead gateway is not hammered.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Holds no connection, so it may be kept for any time and shared between tasks.
pub struct Client {
    pub(crate) gateways: Gateways,
    pub(crate) site: Site,
    /// In the topology's order.
    pub(crate) sites: Vec<Site>,
}

impl Client {
    /// The user of `$GRIDSPAN_HOME`, or, inside a rank of `gridspan mpirun`, the owner of its job.
    pub fn from_environment() -> Result<Self, Error> {
        if let Some(node) = gridspan_rank::Node::from_environment() {
            let silent = |error| Error::Unavailable(format!("this rank's node is silent: {error}"));
            let world = node.world().map_err(silent)?;
            let site = world.sites[usize::from(world.site_of[world.rank as usize])];
            return Ok(Self { gateways: Gateways::Relayed(node), site, sites: world.sites });
        }
        let advice = "set GRIDSPAN_HOME to the folder with your gridspan.toml and certificate";
        let home = env::var_os("GRIDSPAN_HOME").ok_or(Error::Invalid(advice.into()))?;
        Self::from_home(home.as_ref())
    }

    pub fn from_home(folder: &Path) -> Result<Self, Error> {
        let home = Home::load(folder).map_err(|error| Error::Invalid(error.to_string()))?;
        let user = home.credentials.peer();
        if user.role != Role::User {
            let why = format!("{}: the certificate names {user}, not a user", folder.display());
            return Err(Error::Forbidden(why));
        }
        let gateways = home.config.site(user.site).into_iter().flat_map(|site| &site.gateways);
        let addresses: Vec<_> = gateways.map(|gateway| gateway.inside.clone()).collect();
        if addresses.is_empty() {
            return Err(Error::in_file(folder, format!("no gateway is listed for {}", user.site)));
        }
        let (credentials, preferred) = (Box::new(home.credentials), AtomicUsize::new(0));
        Ok(Self {
            gateways: Gateways::Dialled { credentials, addresses, preferred },
            site: user.site,
            sites: home.config.sites.iter().map(|site| site.name).collect(),
        })
    }

    pub fn site(&self) -> Site {
        self.site
    }

    pub async fn cluster(&self) -> Result<ClusterStatus, Error> {
        match self.read(Request::Cluster).await? {
            Response::Cluster(cluster) => Ok(*cluster),
            other => Err(unexpected(other)),
        }
    }

    pub async fn status(&self, id: &str) -> Result<JobStatus, Error> {
        job_in(self.read(Request::Status(id.into())).await?, id)
    }

    /// The job's status, with its history and its kernels' messages.
    pub async fn story(&self, id: &str) -> Result<JobStatus, Error> {
        job_in(self.read(Request::Story(id.into())).await?, id)
    }

    /// Returns how the job ended, which may have been before it could be cancelled.
    pub async fn cancel(&self, id: &str) -> Result<JobStatus, Error> {
        self.confirm().await?;
        job_in(self.change(Request::Cancel(id.into())).await?, id)
    }

    /// Forgets a job that has ended, and drops its result.
    pub async fn remove(&self, id: &str) -> Result<(), Error> {
        self.status(id).await?;
        // No such job now means that an earlier attempt has removed it.
        match self.change(Request::Remove(id.into())).await? {
            Response::Removed | Response::NoSuchJob => Ok(()),
            other => Err(unexpected(other)),
        }
    }

    /// Returns when the job has ended in any way, however many leaders die in the meantime. Until
    /// then `observe` is given its status a few times a second, or why there is none.
    pub async fn watch(
        &self,
        id: &str,
        mut observe: impl FnMut(Result<&JobStatus, &Error>),
    ) -> Result<JobStatus, Error> {
        loop {
            match self.watch_once(id, &mut observe).await {
                Err(error) if error.is_passing() => observe(Err(&error)),
                other => return other,
            }
            self.step_back().await;
        }
    }

    async fn watch_once(
        &self,
        id: &str,
        observe: &mut impl FnMut(Result<&JobStatus, &Error>),
    ) -> Result<JobStatus, Error> {
        let mut line = self.gateways.connect().await?;
        line.send(&Ask::Scheduler(Request::Wait(id.into()))).await?;
        loop {
            let status = job_in(settled(line.answer().await?)?, id)?;
            if status.outcome.is_some() {
                return Ok(status);
            }
            observe(Ok(&status));
        }
    }

    /// Returns the job's result once it is saved.
    pub async fn wait(&self, id: &str) -> Result<Blob, Error> {
        Self::result_of(&self.watch(id, |_| {}).await?)
    }

    /// The saved result, or why there is none.
    pub fn result_of(status: &JobStatus) -> Result<Blob, Error> {
        let id = &status.spec.name;
        match &status.outcome {
            Some(Outcome::Saved(result)) => Ok(*result),
            Some(Outcome::Failed(why)) => Err(Error::Failed(format!("job {id} failed: {why}"))),
            Some(Outcome::Cancelled) => Err(Error::Failed(format!("job {id} was cancelled"))),
            None => {
                Err(Error::Invalid(format!("job {id} has not ended; `gridspan wait {id}` first")))
            }
        }
    }

    pub(crate) async fn confirm(&self) -> Result<(), Error> {
        self.read(Request::Confirm).await.map(drop)
    }

    pub(crate) async fn read(&self, request: Request) -> Result<Response, Error> {
        self.insist(|| self.request(request.clone())).await.map_err(|error| match error {
            Error::Unavailable(why) | Error::Unknown(why) => refused(&why),
            other => other,
        })
    }

    /// Once one attempt may have been proposed, no later refusal can say that nothing changed.
    pub(crate) async fn change(&self, request: Request) -> Result<Response, Error> {
        let mut deadline = Instant::now() + PATIENCE;
        let mut may_have_left = false;
        loop {
            let attempt = timeout_at(deadline + PATIENCE, self.request(request.clone())).await;
            let error = match attempt.unwrap_or(Err(Error::Unknown("no answer came".into()))) {
                Ok(response) => return Ok(response),
                Err(error) => error,
            };
            if !may_have_left && matches!(error, Error::Unknown(_)) {
                (may_have_left, deadline) = (true, deadline + PATIENCE);
            }
            if !error.is_passing() || Instant::now() >= deadline {
                return Err(match error {
                    _ if may_have_left => {
                        Error::Unknown(format!("the outcome is unknown: {error}"))
                    }
                    Error::Unavailable(why) => refused(&why),
                    other => other,
                });
            }
            self.step_back().await;
            if !may_have_left {
                let confirmed = timeout_at(deadline, self.confirm()).await;
                confirmed.unwrap_or_else(|_| Err(refused(&error.to_string())))?;
            }
        }
    }

    /// Repeats an attempt that changes nothing, and gives up in time even on one that hangs.
    async fn insist<T, F>(&self, attempt: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let deadline = Instant::now() + PATIENCE;
        let mut last = Error::Unavailable("the scheduler does not answer".into());
        while let Ok(outcome) = timeout_at(deadline, attempt()).await {
            match outcome {
                Err(error) if error.is_passing() => last = error,
                other => return other,
            }
            self.step_back().await;
        }
        Err(last)
    }

    /// Repeats long work that changes nothing, until it has been failing for too long.
    pub(crate) async fn persist<T, F>(&self, attempt: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let mut first_failure = None;
        loop {
            match attempt().await {
                Err(Error::Unavailable(why) | Error::Unknown(why)) => {
                    if first_failure.get_or_insert_with(Instant::now).elapsed() >= PATIENCE {
                        return Err(Error::Unavailable(why));
                    }
                }
                other => return other,
            }
            self.step_back().await;
        }
    }

    pub(crate) async fn step_back(&self) {
        self.gateways.rotate();
        sleep(RETRY_PAUSE).await;
    }

    async fn request(&self, request: Request) -> Result<Response, Error> {
        settled(self.gateways.ask(&Ask::Scheduler(request)).await?)
    }
}

fn settled(response: Response) -> Result<Response, Error> {
    match response {
        Response::Unavailable { why, .. } => Err(Error::Unavailable(why)),
        Response::Unknown => Err(Error::Unknown("the scheduler stopped answering".into())),
        Response::Rejected(why) => Err(Error::Invalid(why)),
        response => Ok(response),
    }
}

pub(crate) fn job_in(response: Response, id: &str) -> Result<JobStatus, Error> {
    match response {
        Response::Job(status) => Ok(*status),
        Response::NoSuchJob => Err(Error::Invalid(format!("you have no job with the id {id}"))),
        other => Err(unexpected(other)),
    }
}

fn refused(why: &str) -> Error {
    Error::Unavailable(format!(
        "refused, for want of a majority of the scheduler's replicas: {why}"
    ))
}

fn unexpected(response: Response) -> Error {
    Error::Unknown(format!("the scheduler gave an answer that does not fit: {response:?}"))
}
