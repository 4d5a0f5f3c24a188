//! Submits a job. The majority is confirmed while the job's files are being inspected and sent.

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

use gridspan_model::{
    InputDigest, Peer, Role, SubmissionId,
    job::{Glob, Globs, JobSpec, NamedFile, OrderedBy, Origin, Work},
    status::Outcome,
};
use gridspan_protocol::{
    carried::{Carried, MOST_CARRIED_BYTES},
    request::{JobStatus, Request, Response, different_job, is_different_job},
    series::Reuse,
};
use gridspan_transport::wire;
use rand::{TryRngCore, rngs::OsRng};
use tokio::time::Instant;

use crate::{
    Client, Error, ValidJob,
    client::job_in,
    describe::Described,
    identities::Proposal,
    installations::{Comparison, OwnPrograms, Purpose, unconfirmed},
    options::WantedOrder,
    upload::carrying_small_files,
};

/// An older confirmation is repeated, or a partition during a long upload would make the outcome
/// unknown where it could have been a plain refusal.
const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(1);

/// A larger description would not fit in a message, so the scheduler could not even reject it.
const MAX_DESCRIPTION_BYTES: usize = wire::MAX_VALUE_BYTES / 2;

/// The answer to a submission: the job's status, and whether the job is new.
#[derive(Clone, Debug)]
pub struct Submitted {
    pub status: JobStatus,
    /// The job was there before this call.
    pub attached: bool,
    /// For the user to read.
    pub warnings: Vec<String>,
}

impl Submitted {
    pub(crate) fn new(status: JobStatus, attached: bool) -> Self {
        Self { status, attached, warnings: Vec::new() }
    }
}

/// Repeats a submission, with its uploads, if no gateway can vouch for one of them.
pub(crate) async fn again_if_files_are_wanted<T, F: Future<Output = Result<T, Error>>>(
    submit: impl Fn() -> F,
) -> Result<T, Error> {
    // A submission is a large future, which would be copied on the stack at each level.
    match Box::pin(submit()).await {
        Err(first) if first.wants_files_again() => {
            let may_have_committed = matches!(first, Error::Unknown(_));
            Box::pin(submit())
                .await
                .map_err(|second| if may_have_committed { first } else { second })
        }
        outcome => outcome,
    }
}

impl Client {
    /// Returns once the job is committed. If the same job has this id already, it is returned
    /// instead, and if another has, this one is refused.
    pub async fn submit(&self, job: &ValidJob) -> Result<Submitted, Error> {
        self.again_after_repairs(|| self.link_and_submit(job)).await
    }

    async fn link_and_submit(&self, job: &ValidJob) -> Result<Submitted, Error> {
        let mut job = Box::pin(self.linked(job)).await?;
        if self.continues_unstated_order(&job).await? {
            job.order = WantedOrder::default();
        }
        match self.submit_linked(&job).await {
            Err(Error::Invalid(why))
                if is_different_job(&why)
                    && job.order.may_give_way()
                    && self.has_unstated_order(&job.id).await? =>
            {
                job.order = WantedOrder::default();
                self.submit_linked(&job).await
            }
            outcome => outcome,
        }
    }

    /// Whether the job of this id has its order from a release that knew only the survey's.
    async fn has_unstated_order(&self, id: &str) -> Result<bool, Error> {
        let existing = self.find(id).await?;
        let work = existing.as_ref().and_then(|status| status.spec.work.divisible());
        Ok(work.is_some_and(|work| work.survey.order.by == OrderedBy::Unstated))
    }

    async fn submit_linked(&self, job: &ValidJob) -> Result<Submitted, Error> {
        let submit = || again_if_files_are_wanted(|| self.submit_once(job));
        match submit().await {
            // Another job may have matched a file that came after this one's listing.
            Err(Error::Invalid(why)) if why.ends_with(Glob::ADVICE) => submit().await,
            outcome => outcome,
        }
    }

    async fn submit_once(&self, job: &ValidJob) -> Result<Submitted, Error> {
        let wanted = job.wanted_input(self.site);
        let described = async {
            let describing = Box::pin(self.describe_with(job, &wanted));
            let (described, carried) = match job.series {
                None => carrying_small_files(MOST_CARRIED_BYTES, describing).await,
                Some(_) => (describing.await, Carried::default()),
            };
            let described = described?;
            Ok((self.reuse(job, &described).await?, carried, described))
        };
        let ((reuse, carried, Described { work, warnings, own_files, programs, .. }), confirmed) =
            self.prepare(described).await?;
        let keeps_nothing = reuse.as_ref().is_some_and(|reuse| reuse.keys.is_none());
        let matched = wanted.globs.into_inner().unwrap();
        if let Some(home) = self.home.as_ref().filter(|_| !job.accepts_lost_files)
            && let Err(lost) = matched.iter().try_for_each(|glob| glob.require_no_loss(home))
            // A retry attaches to its job, whatever later jobs have matched.
            && self.find(&job.id).await?.is_none()
        {
            return Err(lost);
        }
        let all = matched.iter().map(|glob| glob.summary(matched.len())).collect();
        let globs =
            Globs { all, may_have_lost_files: job.accepts_lost_files, may_look_closer: false };
        let propose = |work, may_look_closer| {
            let about =
                (own_files.clone(), Globs { may_look_closer, ..globs.clone() }, programs.clone());
            let prepared = (Work::Divisible(work), confirmed);
            self.propose(
                &job.id,
                (job.priority, job.keep),
                about,
                (reuse.clone(), carried.clone()),
                prepared,
            )
        };
        let work = Arc::new(work);
        let mut outcome = propose(work.clone(), !matched.is_empty()).await;
        if matches!(&outcome, Err(Error::Invalid(why)) if why == Glob::DOUBT) {
            self.require_no_hidden_loss(&matched).await?;
            outcome = propose(work.clone(), false).await;
        }
        let mut submitted = match outcome {
            Err(Error::Invalid(why)) if is_different_job(&why) => {
                match self.with_earlier_folders(&job.id, &work).await? {
                    Some(work) => propose(Arc::new(work), false).await,
                    None => Err(self.different(&job.id, why).await),
                }
            }
            outcome => outcome,
        }?;
        submitted.warnings.extend(warnings);
        if keeps_nothing {
            let why = "--incremental has no effect, since an export's rules let nothing of this job be kept";
            submitted.warnings.push(why.into());
        }
        if submitted.attached {
            // Until this has passed, the job may be another one.
            self.proposal.send_replace(Proposal::None);
            self.require_same_bytes(job, &submitted.status, &programs).await?;
            self.proposal.send_replace(Proposal::Accepted);
        } else if let Some(home) = &self.home {
            matched.iter().for_each(|glob| _ = glob.record(home));
        }
        Ok(submitted)
    }

    /// Release 0.3 made its files' stamps in another way, so they may only seem to have changed.
    async fn different(&self, id: &str, why: String) -> Error {
        let earlier = self.find(id).await.ok().flatten();
        Error::Invalid(match earlier.is_some_and(|status| status.spec.submission.is_none()) {
            true => format!(
                "{why}. It is from before an upgrade: `gridspan fetch {id}` gives its result"
            ),
            false => why,
        })
    }

    /// Checks that an existing job had the same bytes. The scheduler has compared only the files'
    /// stamps, which miss a write through a memory mapping.
    async fn require_same_bytes(
        &self,
        job: &ValidJob,
        status: &JobStatus,
        programs: &OwnPrograms,
    ) -> Result<(), Error> {
        let Work::Divisible(work) = &status.spec.work else { return Ok(()) };
        let differs =
            |what: &str| Error::Invalid(different_job(&job.id, &format!("{what} has changed")));
        let is_done =
            matches!(status.outcome, Some(Outcome::Saved(_) | Outcome::Incomplete { .. }));
        match self.compare_installations(status, programs, Purpose::Attach).await? {
            Comparison::Changed(what) => return Err(differs(&what)),
            Comparison::Unknown(why) if is_done => return Err(unconfirmed(&job.id, &why)),
            Comparison::Same | Comparison::Unknown(_) => {}
        }
        for &(id, digest) in &status.file_digests {
            if let Some(NamedFile { name, origin: Origin::Exported(file), .. }) =
                work.files.get(id.0)
                && self.inspect_again(file).await?.1 != digest
            {
                return Err(differs(&format!("the file `{name}`")));
            }
        }
        let (Some(Outcome::Saved(_)), Some(inputs), true) =
            (&status.outcome, status.job_record.progress.inputs, work.survey.is_exported())
        else {
            return Ok(());
        };
        let digests = self
            .list(&job.wanted_input(self.site), crate::resume::can_be_hashed(work))
            .await?
            .unwrap_or_default()
            .digests;
        let digests = work.survey.order.arrange(digests);
        if digests.len() as u64 == work.chunks() && InputDigest::of_all(&digests) != inputs {
            return Err(differs("an input file"));
        }
        Ok(())
    }

    /// As [`submit`](Self::submit), for any kind of work. It is described again if its files must be
    /// sent again.
    pub async fn submit_work<F: Future<Output = Result<Work, Error>>>(
        &self,
        id: &str,
        priority: i8,
        describe: impl Fn() -> F,
    ) -> Result<Submitted, Error> {
        let submitted = again_if_files_are_wanted(|| async {
            self.propose(
                id,
                (priority, None),
                Default::default(),
                Default::default(),
                self.prepare(describe()).await?,
            )
            .await
        })
        .await?;
        if submitted.attached {
            self.require_same_inputs(&submitted.status).await?;
        }
        Ok(submitted)
    }

    pub(crate) async fn find(&self, id: &str) -> Result<Option<JobStatus>, Error> {
        match self.read(Request::Status(id.into())).await? {
            Response::NoSuchJob => Ok(None),
            found => job_in(found, id).map(Some),
        }
    }

    /// The work, and when the majority was confirmed.
    async fn prepare<T>(
        &self,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<(T, Instant), Error> {
        let work = self.keeping_uploads(work);
        tokio::try_join!(work, async { self.confirm().await.map(|()| Instant::now()) })
    }

    pub(crate) fn plain_spec(&self, id: &str, work: Work) -> JobSpec {
        // The gateway puts in the owner that the certificate names.
        let owner = Peer { site: self.site, role: Role::User, name: self.site.0 };
        let submitted_at = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        // A generator in this process would give each of its forks the same numbers.
        let submission = SubmissionId(OsRng.try_next_u64().expect("Linux has random numbers"));
        JobSpec {
            name: id.into(),
            owner,
            priority: 0,
            submitted_at,
            parent: None,
            work,
            uploaded_from: Vec::new(),
            submission: Some(submission),
            globs: Default::default(),
            programs: OwnPrograms::new(),
            keep: None,
            is_lease: false,
            owner_revoked_before: <_>::default(),
            step_of: None,
        }
    }

    async fn propose(
        &self,
        id: &str,
        (priority, keep): (i8, Option<Duration>),
        (uploaded_from, globs, programs): (Vec<(String, PathBuf)>, Globs, OwnPrograms),
        (reuse, carried): (Option<Reuse>, Carried),
        (work, confirmed): (Work, Instant),
    ) -> Result<Submitted, Error> {
        let spec =
            JobSpec { priority, uploaded_from, globs, programs, keep, ..self.plain_spec(id, work) };
        let submitted_at = spec.submitted_at;
        let submission = spec.submission.expect("it has just been drawn");
        if wire::encode(&spec).len() > MAX_DESCRIPTION_BYTES {
            let why = "the arguments and environment are too long: put them in a file";
            return Err(Error::Invalid(why.into()));
        }
        if confirmed.elapsed() > CONFIRMATION_LIFETIME {
            self.confirm().await?;
        }
        let request = match reuse {
            Some(reuse) => Request::SubmitToSeries(Arc::new(spec), reuse),
            None if carried.is_empty() => Request::Submit(Arc::new(spec)),
            None => Request::SubmitWithFiles(Arc::new(spec), carried),
        };
        self.proposal.send_replace(Proposal::UnderWay);
        let response = self.change(request).await;
        self.proposal.send_replace(match response {
            Ok(_) => Proposal::Accepted,
            Err(Error::Unknown(_)) => Proposal::Unknown(submission),
            Err(_) => Proposal::None,
        });
        let response = response.map_err(|error| match error {
            Error::Unknown(why) => Error::Unknown(format!("{why}; retry with --id {id}")),
            other => other,
        })?;
        let status = job_in(response, id)?;
        self.identities.adopt(&status);
        let attached = status.spec.submitted_at != submitted_at;
        Ok(Submitted::new(status, attached))
    }
}
