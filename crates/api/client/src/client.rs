//! The client's handle, and the simple requests that it makes of the scheduler.

use std::{
    collections::BTreeSet,
    env, io,
    path::{Path, PathBuf},
    sync::Mutex,
    sync::atomic::{AtomicBool, AtomicUsize},
    thread,
    time::Duration,
};

use futures::{StreamExt, stream};
use gridspan_model::{Role, Site, job::Blob, status::Outcome};
use gridspan_protocol::{
    activity::Activity,
    carried::Carried,
    client_api::ApiRequest,
    request::{ClusterStatus, JobStatus, Request, Response},
};
use gridspan_transport::Home;
use tokio::sync::{SetOnce, watch};

use crate::{
    Error,
    gateways::Gateways,
    identities::{Identities, LatestProposal},
    retry::reject_errors,
};

/// Each removal holds a connection.
const REMOVALS_AT_ONCE: usize = 32;

/// A user's handle on the consortium. It holds no connection, so it may be kept for any time and
/// shared between tasks.
///
/// To it an id means the job that it has submitted or resumed under that id, or else the first that
/// it has heard of. Calls fail once the id has passed to another job.
pub struct Client {
    pub(crate) gateways: Gateways,
    pub(crate) site: Site,
    /// In the topology's order.
    pub(crate) sites: Vec<Site>,
    /// None inside a rank.
    pub(crate) home: Option<PathBuf>,
    pub(crate) identities: Identities,
    pub(crate) proposal: LatestProposal,
    /// A change that has surely not been made is not tried again.
    pub(crate) is_stopping: AtomicBool,
    /// The small result that came with the end of the job that was last waited for.
    pub(crate) last_result: Mutex<Carried>,
}

impl Client {
    /// The user of `$GRIDSPAN_HOME`, or, inside a rank of `gridspan mpirun`, the owner of its job.
    pub fn from_environment() -> Result<Self, Error> {
        if let Some(node) = gridspan_rank::Node::from_environment() {
            let silent = |error| Error::Unavailable(format!("this rank's node is silent: {error}"));
            let world = node.world().map_err(silent)?;
            let site = world.sites[usize::from(world.site_of[world.rank as usize])];
            return Ok(Self {
                gateways: Gateways::Relayed(node),
                site,
                sites: world.sites,
                home: None,
                identities: <_>::default(),
                proposal: <_>::default(),
                is_stopping: <_>::default(),
                last_result: <_>::default(),
            });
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
        let site = local_site(&home).map_err(|error| Error::Invalid(error.to_string()))?;
        let gateways = home.config.site(site).into_iter().flat_map(|site| &site.gateways);
        let addresses: Vec<_> = gateways.map(|gateway| gateway.inside.clone()).collect();
        if addresses.is_empty() {
            return Err(Error::in_file(folder, format!("no gateway is listed for {site}")));
        }
        let (credentials, preferred) = (Box::new(home.credentials), AtomicUsize::new(0));
        Ok(Self {
            gateways: Gateways::Dialled {
                credentials,
                addresses: Mutex::new(addresses),
                site: Some(site),
                preferred,
                renewal_tried: <_>::default(),
            },
            site,
            sites: home.config.sites.iter().map(|site| site.name).collect(),
            home: Some(folder.into()),
            identities: <_>::default(),
            proposal: <_>::default(),
            is_stopping: <_>::default(),
            last_result: <_>::default(),
        })
    }

    /// Dials these addresses in place of the site's gateways. Each must lead to one of them, as a
    /// forwarded port does.
    pub fn through(mut self, forwarded: Vec<String>) -> Self {
        if let Gateways::Dialled { addresses, site, .. } = &mut self.gateways
            && !forwarded.is_empty()
        {
            *addresses = Mutex::new(forwarded);
            *site = None;
        }
        self
    }

    /// None inside a rank, whose node speaks for the user.
    pub fn credentials(&self) -> Option<&gridspan_transport::Credentials> {
        match &self.gateways {
            Gateways::Dialled { credentials, .. } => Some(credentials),
            Gateways::Relayed(_) => None,
        }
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
        self.identities.require_same(job_in(self.read(Request::Status(id.into())).await?, id)?)
    }

    /// The job's status, with its history and its kernels' messages.
    pub async fn job_record(&self, id: &str) -> Result<JobStatus, Error> {
        self.identities.require_same(job_in(self.read(Request::JobRecord(id.into())).await?, id)?)
    }

    /// What daemons and kernels did in the job's first so many seconds. Every daemon is asked.
    pub async fn activity(&self, id: &str, elapsed_s: f64) -> Result<Activity, Error> {
        let elapsed = Duration::try_from_secs_f64(elapsed_s).unwrap_or_default();
        let request = ApiRequest::Activity { job: id.into(), elapsed };
        self.retry_from_start(|| self.gateways.call_in_bulk(&request)).await
    }

    /// Returns how the job ended, which may have been before it could be cancelled.
    pub async fn cancel(&self, id: &str) -> Result<JobStatus, Error> {
        let meant = self.identities.require_same_run(self.status(id).await?)?;
        match job_in(self.change(Request::cancel(&meant)).await?, id)? {
            JobStatus { began_as, .. } if began_as != meant.began_as => {
                Err(Error::Invalid(format!(
                    "job {id} has ended, and has been started again since: cancel it again to stop that"
                )))
            }
            // What its ranks have written is being saved, which may need files that only this
            // machine has.
            saving @ JobStatus { outcome: None, .. } => tokio::select! {
                ended = self.watch_status(id, |_| {}) => ended,
                never = self.serve_folder(&saving) => match never {},
            },
            ended => Ok(ended),
        }
    }

    /// Forgets a job that has ended, and drops its result.
    pub async fn remove(&self, id: &str) -> Result<(), Error> {
        let meant = self.status(id).await?;
        // No such job now means that an earlier attempt has removed it.
        match self.change(Request::remove(&meant)).await? {
            Response::Removed | Response::NoSuchJob => {}
            other => return Err(unexpected(other)),
        }
        // The scheduler leaves a job alone that has another number, as a resumed one has.
        let is_resumption = |now: &JobStatus| {
            meant.spec.submission.is_some() && now.spec.submission == meant.spec.submission
        };
        match self.find(id).await {
            Ok(Some(now)) if is_resumption(&now) => Err(Error::Failed(format!(
                "job {id} has been resumed meanwhile, and is not removed"
            ))),
            _ => Ok(()),
        }
    }

    /// Removes all that can be, and then fails as the first of the others did.
    pub async fn remove_all(&self, ids: &[String]) -> Result<(), Error> {
        let removals = BTreeSet::from_iter(ids).into_iter().map(|id| self.remove(id));
        let mut outcomes = stream::iter(Vec::from_iter(removals)).buffered(REMOVALS_AT_ONCE);
        let mut first = Ok(());
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                // Each of the rest would take as long to fail.
                Err(error) if error.is_transient() => return Err(error),
                outcome => first = first.and(outcome),
            }
        }
        first
    }

    /// Returns when the job has ended in any way, however many leaders die in the meantime. Until
    /// then `observe` is given its status a few times a second, or why there is none.
    ///
    /// If it is an MPI job whose folder is on this machine, this serves the folder, and at the end
    /// [delivers](Self::deliver) the job's changes unless another command has.
    pub async fn watch(
        &self,
        id: &str,
        observe: impl FnMut(Result<&JobStatus, &Error>),
    ) -> Result<JobStatus, Error> {
        let (status, delivery) = self.watch_and_deliver(id, observe).await?;
        match (delivery, Self::result_of(&status)) {
            (Ok(_), _) => Ok(status),
            (Err(error), Ok(_)) => Err(error),
            (Err(error), Err(Error::Failed(why))) => {
                Err(Error::Failed(format!("{why}. Also, {error}")))
            }
            (Err(error), Err(why)) => Err(Error::incomplete(format!("{why}. Also, {error}"))),
        }
    }

    /// As [`watch`](Self::watch), and tells what became of an MPI job's changes.
    pub async fn watch_and_deliver(
        &self,
        id: &str,
        observe: impl FnMut(Result<&JobStatus, &Error>),
    ) -> Result<(JobStatus, Result<crate::Delivery, Error>), Error> {
        let status = self.watch_and_serve(id, observe).await?;
        // A delivery may replace what is compared, and is made in any case.
        let comparison = self.require_own_versions(&status).await;
        let delivery = self.deliver_once(&status).await;
        comparison?;
        Ok((status, delivery))
    }

    pub(crate) async fn watch_and_serve(
        &self,
        id: &str,
        mut observe: impl FnMut(Result<&JobStatus, &Error>),
    ) -> Result<JobStatus, Error> {
        let (first, live) = (SetOnce::new(), watch::Sender::new(None));
        let note = |status: &&JobStatus| {
            (!first.initialized()).then(|| first.set(JobStatus::clone(status)).is_ok());
            let now = crate::mpi::folder::live(status);
            live.send_if_modified(|known| std::mem::replace(known, now) != now);
        };
        let serve = async {
            let job = first.wait().await;
            tokio::join!(self.serve_folder(job), self.follow_logs(job, live.subscribe())).0
        };
        tokio::select! {
            ended = self.watch_status(id, |update| observe(update.inspect(note))) => ended,
            never = serve => match never {},
        }
    }

    async fn watch_status(
        &self,
        id: &str,
        mut observe: impl FnMut(Result<&JobStatus, &Error>),
    ) -> Result<JobStatus, Error> {
        loop {
            match self.watch_once(id, &mut observe).await {
                Err(error) if error.is_transient() => observe(Err(&error)),
                other => return other,
            }
            self.back_off().await;
        }
    }

    async fn watch_once(
        &self,
        id: &str,
        observe: &mut impl FnMut(Result<&JobStatus, &Error>),
    ) -> Result<JobStatus, Error> {
        let mut connection =
            self.gateways.open(&ApiRequest::Scheduler(Request::Wait(id.into()))).await?;
        loop {
            let status = match reject_errors(connection.answer().await?)? {
                Response::NoSuchJob if self.identities.knows(id) => {
                    return Err(Error::Failed(format!("job {id} has been removed")));
                }
                response => self.identities.require_same_run(job_in(response, id)?)?,
            };
            if status.outcome.is_some() {
                *self.last_result.lock().unwrap() = status.carried.clone();
                return Ok(status);
            }
            observe(Ok(&status));
        }
    }

    /// Returns the job's result once it is saved.
    pub async fn wait(&self, id: &str) -> Result<Blob, Error> {
        Self::result_of(&self.watch(id, |_| {}).await?)
    }

    /// What is saved, even if it lacks skipped chunks. Once that is written, report
    /// [`result_of`](Self::result_of).
    pub fn output_of(status: &JobStatus) -> Result<Blob, Error> {
        if matches!(status.outcome, Some(Outcome::Saved(_))) {
            Self::require_result(status)?;
        }
        status
            .outcome
            .as_ref()
            .and_then(Outcome::result)
            .map_or_else(|| Self::result_of(status), Ok)
    }

    /// Refuses a job whose outputs stay at the sites.
    pub(crate) fn require_result(status: &JobStatus) -> Result<(), Error> {
        match status.spec.work.divisible().is_some_and(|work| work.chain.keeping.is_some()) {
            true => Err(Error::Invalid(format!(
                "job {} saves no result: its outputs are kept at the sites, as an --input for other jobs",
                status.spec.name
            ))),
            false => Ok(()),
        }
    }

    /// What is missing from an MPI job's files, or in doubt.
    pub fn shortfall_of(status: &JobStatus) -> Option<String> {
        crate::mpi::folder::shortfall(status)
    }

    /// The whole saved result, or why there is none.
    pub fn result_of(status: &JobStatus) -> Result<Blob, Error> {
        let id = &status.spec.name;
        let shortfall = Self::shortfall_of(status);
        match &status.outcome {
            Some(Outcome::Saved(result)) => shortfall.map_or(Ok(*result), |why| {
                Err(Error::incomplete(format!("job {id} is done, but {why}")))
            }),
            Some(Outcome::Incomplete { skipped, .. }) => {
                Err(Error::skipped(id, status.job_record.progress.chunks, skipped.clone()))
            }
            Some(Outcome::Failed(why)) => Err(Error::Failed(format!("job {id} failed: {why}"))),
            Some(Outcome::Cancelled) => {
                let lost = shortfall.map(|why| format!(", and {why}")).unwrap_or_default();
                Err(Error::Failed(format!("job {id} was cancelled{lost}")))
            }
            None => {
                Err(Error::Invalid(format!("job {id} has not ended; `gridspan wait {id}` first")))
            }
        }
    }
}

pub(crate) fn job_in(response: Response, id: &str) -> Result<JobStatus, Error> {
    match response {
        Response::Job(status) => Ok(*status),
        Response::NoSuchJob => Err(Error::Invalid(format!("you have no job with the id {id}"))),
        other => Err(unexpected(other)),
    }
}

pub(crate) fn unexpected(response: Response) -> Error {
    Error::Unknown(format!("the scheduler gave an unexpected answer: {response:?}"))
}

/// On a thread of its own, since the caller may or may not be in a runtime.
fn local_site(home: &Home) -> io::Result<Site> {
    let search = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let site =
            runtime.block_on(gridspan_identity::local_site(&home.credentials, &home.config.sites));
        runtime.shutdown_background();
        site
    };
    thread::scope(|scope| scope.spawn(search).join().expect("the search does not panic"))
}
