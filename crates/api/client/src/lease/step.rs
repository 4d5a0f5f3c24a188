//! An unsaved step. The client divides it among the lease's sites, and combines their partials by the
//! job's own tree, so the bits are those of a saved job.
//!
//! It judges no failure. A step that meets any trouble is run again as an ordinary job, under all the
//! rules that those have, and that job is removed once its result is here.

use std::{
    collections::BTreeMap,
    io::Write,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::{TryStreamExt, future::try_join_all, stream::FuturesUnordered};
use gridspan_model::{
    Chunk, ChunkSet, PartialId, Site,
    job::{Blob, Divisible, JobSpec, Origin, Work},
    status::{Outcome, Progress},
};
use gridspan_protocol::{
    carried::{Carried, MOST_CARRIED_BYTES},
    client_api::ApiRequest,
    lease::{Compared, Grant, MOST_STEP_BYTES, News, Part, can_be_step},
    request::{Request, Response},
};
use gridspan_storage::partial::Partials;
use tempfile::TempDir;
use tokio::time::{Instant, timeout};

use super::Lease;
use crate::{
    Client, Error, JobStatus, ValidJob,
    client::job_in,
    describe::Described,
    gateways::{Connection, STEP_BYTES},
    replaced::Replaced,
    upload::carrying_small_files,
};

/// The first site gets so many times as long as the lease's longest step, and the others so many times as
/// long as the first, but none less than the least. A kernel that takes longer may hang, and only the
/// scheduler repeats such a chunk elsewhere.
const PATIENCE_TIMES: u32 = 8;
const LEAST_PATIENCE: Duration = Duration::from_secs(30);

/// The result of a step that has become a job goes after this long, if its client dies first.
const KEEP: Duration = Duration::from_secs(3600);

/// A job that has been described, and whose result is to be saved nowhere.
pub struct Step {
    spec: Arc<JobSpec>,
    work: Arc<Divisible>,
    /// Its files that no replica has.
    carried: Carried,
    /// For the user to read.
    pub warnings: Vec<String>,
    progress: Mutex<Progress>,
    may_be_a_job: Mutex<bool>,
    replaced: Replaced,
}

/// What the sites have sent so far.
struct Harvest {
    partials: Partials,
    arrived: Mutex<BTreeMap<Chunk, PartialId>>,
    /// What only one of several sites has read. Only a job's closing check can compare that.
    unconfirmed: Vec<(u128, u128)>,
    _folder: TempDir,
}

impl Step {
    pub fn id(&self) -> &str {
        &self.spec.name
    }

    pub fn work(&self) -> &Divisible {
        &self.work
    }

    pub fn progress(&self) -> Progress {
        self.progress.lock().unwrap().clone()
    }

    fn carried_bytes(&self, origin: &Origin) -> Option<&[u8]> {
        let Origin::Uploaded(blob) = origin else { return None };
        self.carried.get(blob).map(|bytes| &bytes[..])
    }

    /// Each site's share. One that only serves files to the others has an empty one.
    fn shares(&self, mut grant: Grant) -> Result<BTreeMap<Site, ChunkSet>, Error> {
        grant.retain(|&(site, _)| self.work.needs.allows_site(site));
        if grant.is_empty() || !can_be_step(&self.work) {
            return Err(Error::Unavailable("the step needs the scheduler".into()));
        }
        let served =
            self.work.files.iter().filter(|file| self.carried_bytes(&file.origin).is_none());
        let servers = served.map(|file| (self.work.origin_of(file), ChunkSet::default()));
        Ok(servers.chain(divide(self.work.chunks(), &grant)).collect())
    }
}

impl Harvest {
    fn finish(self, step: &Step, sink: &mut impl Write) -> Result<(), Error> {
        let parts = Vec::from_iter(self.arrived.lock().unwrap().values().copied());
        let failed = |error| Error::Failed(format!("job {} failed: {error}", step.id()));
        self.partials.finish(&parts, sink).map(drop).map_err(failed)
    }
}

impl Lease {
    fn note_step(&self, began: Instant) {
        let longest = &mut *self.longest_step.lock().unwrap();
        *longest = began.elapsed().max(*longest);
    }
}

fn patience_after(time: Duration) -> Duration {
    LEAST_PATIENCE.max(time * PATIENCE_TIMES)
}

/// The nearest sites that can compute the chunks in the fewest rounds.
fn divide(chunks: u64, grant: &Grant) -> impl Iterator<Item = (Site, ChunkSet)> {
    let rounds = chunks.div_ceil(grant.iter().map(|(_, slots)| slots).sum::<u64>().max(1));
    grant.iter().scan(0, move |next, &(site, slots)| {
        let first = std::mem::replace(next, chunks.min(*next + rounds * slots));
        (first < chunks).then(|| (site, (first..*next).into()))
    })
}

impl Client {
    /// Reads all that the job needs of this machine.
    pub async fn prepare_step(&self, lease: &Lease, job: &ValidJob) -> Result<Step, Error> {
        lease.grant()?;
        let job = &Box::pin(self.linked(job)).await?;
        let wanted = job.wanted_input(self.site);
        let describing = self.keeping_uploads(self.describe_with(job, &wanted));
        let (described, all) = carrying_small_files(MOST_STEP_BYTES, describing).await;
        let Described { mut work, warnings, programs, .. } = described?;
        if work.kernel.view.is_some() {
            work.kernel.view = lease.view.clone().or(work.kernel.view);
        }
        // A step is never resumed, so its files are not counted again.
        work.chain.division.take_if(|_| work.survey.earlier.is_empty());
        let matched = wanted.globs.into_inner().unwrap();
        if !job.accepts_lost_files {
            if let Some(home) = &self.home {
                matched.iter().try_for_each(|glob| glob.require_no_loss(home))?;
            }
            self.require_no_hidden_loss(&matched).await?;
        }
        if let Some(home) = &self.home {
            matched.iter().for_each(|glob| _ = glob.record(home));
        }
        // Gateways read a long list of inputs from the replicas.
        self.upload_carried(&all, work.survey.manifest.stored()).await?;
        let work = Arc::new(work);
        let spec = self.plain_spec(&job.id, Work::Divisible(work.clone()));
        let spec = Arc::new(JobSpec {
            programs,
            priority: job.priority,
            keep: Some(KEEP),
            step_of: Some(lease.job),
            ..spec
        });
        let progress = Progress { chunks: work.chunks(), ..Progress::default() }.into();
        Ok(Step {
            spec,
            work,
            carried: all,
            warnings,
            progress,
            may_be_a_job: false.into(),
            replaced: wanted.replaced,
        })
    }

    /// Writes the step's result to `sink`. Unless this succeeds or is
    /// [`Incomplete`](Error::Incomplete), discard what was written. If the future is dropped, call
    /// [`abandon_step`](Self::abandon_step).
    pub async fn run_step(
        &self,
        lease: &Lease,
        step: &Step,
        sink: &mut impl Write,
    ) -> Result<(), Error> {
        let patience = patience_after(*lease.longest_step.lock().unwrap());
        let began = Instant::now();
        let unconfirmed = match self.harvest(lease, step, patience).await {
            Ok(harvest) if harvest.unconfirmed.is_empty() => return harvest.finish(step, sink),
            other => other.ok().map(|harvest| harvest.unconfirmed),
        };
        let may_be_only_long = unconfirmed.is_none() && began.elapsed() >= patience;
        self.renew(lease).await?;
        match self.submit_as_job(step).await {
            Ok(()) => self.follow_as_job(lease, step, unconfirmed.unwrap_or_default(), sink).await,
            // A job needs room on the replicas, and a step does not.
            Err(refusal @ Error::Invalid(_)) if may_be_only_long => {
                step.progress.lock().unwrap().computed = 0;
                let harvest = self.harvest(lease, step, Duration::MAX).await.ok();
                harvest
                    .filter(|harvest| harvest.unconfirmed.is_empty())
                    .ok_or(refusal)?
                    .finish(step, sink)
            }
            Err(error) => Err(error),
        }
    }

    /// Stops and removes the job that the step has become, if it has.
    pub async fn abandon_step(&self, step: &Step) {
        if *step.may_be_a_job.lock().unwrap() && self.cancel(step.id()).await.is_ok() {
            let _ = self.remove(step.id()).await;
        }
    }

    async fn harvest(
        &self,
        lease: &Lease,
        step: &Step,
        mut patience: Duration,
    ) -> Result<Harvest, Error> {
        let shares = step.shares(lease.grant()?)?;
        let has_one_site = shares.values().filter(|share| !share.is_empty()).count() == 1;
        let work = &step.work;
        let carried =
            work.file_ids().filter(|&id| step.carried_bytes(&work.file(id).origin).is_some());
        let blank = Part {
            lease: lease.job,
            nonce: step.spec.submission.expect("every new job has one").0,
            spec: step.spec.clone(),
            share: ChunkSet::default(),
            carried: carried.collect(),
        };
        let folder = TempDir::with_prefix("gridspan-").map_err(Error::in_scratch)?;
        let partials =
            Partials::new(folder.path().into(), blank.job(), work.tree(), work.output.clone());
        let partials = partials.map_err(Error::in_scratch)?;
        let harvest = Harvest {
            partials,
            arrived: Mutex::default(),
            unconfirmed: Vec::new(),
            _folder: folder,
        };
        let run =
            |(site, share)| self.run_part(site, Part { share, ..blank.clone() }, step, &harvest);
        let mut parts = FuturesUnordered::from_iter(shares.into_iter().map(run));

        let began = Instant::now();
        let mut register = Compared::default();
        // A site drops the step's files when its connection closes.
        let mut connections = Vec::new();
        let late = |_| Error::Unavailable("a site is late".into());
        while let Some((compared, connection)) =
            timeout(patience, parts.try_next()).await.map_err(late)??
        {
            if step.replaced.paths().iter().any(|path| compared.has_opened(path)) {
                return Err(Error::Invalid("its output would replace a file that it reads".into()));
            }
            if !register.merge(compared) {
                return Err(Error::Unavailable(
                    "the sites have different versions of a file".into(),
                ));
            }
            connections.push(connection);
            if step.progress().computed > 0 && patience != Duration::MAX {
                patience = patience_after(began.elapsed());
            }
        }
        drop(parts);
        lease.note_step(began);
        let data = std::mem::take(&mut register.data);
        if self.has_other_version(&step.spec, data, std::mem::take(&mut register.pins)).await {
            return Err(Error::Unavailable("this machine has another version of a file".into()));
        }
        let confirmed = lease.confirmed.lock().unwrap();
        let unconfirmed =
            register.unconfirmed().filter(|entry| !has_one_site && !confirmed.contains(entry));
        Ok(Harvest { unconfirmed: unconfirmed.collect(), ..harvest })
    }

    async fn run_part(
        &self,
        site: Site,
        part: Part,
        step: &Step,
        harvest: &Harvest,
    ) -> Result<(Compared, Connection), Error> {
        let mut connection = self.gateways.open(&ApiRequest::Step(site, part)).await?;
        for bytes in step.work.files.iter().filter_map(|file| step.carried_bytes(&file.origin)) {
            for piece in bytes.chunks(STEP_BYTES) {
                connection.send_bytes(piece).await?;
            }
        }
        loop {
            let (id, bytes) = match connection.answer().await? {
                News::Partial(id, bytes) => (id, bytes),
                News::Done(compared) => return Ok((compared, connection)),
            };
            let mut file = harvest.partials.scratch().map_err(Error::in_scratch)?;
            connection
                .receive_bytes(bytes, |piece| file.write_all(piece).map_err(Error::in_scratch))
                .await?;
            let extent = harvest.partials.adopt(id, file);
            let extent = extent.map_err(|error| Error::Unavailable(error.to_string()))?;
            let span = step.work.tree().span(id);
            harvest.arrived.lock().unwrap().insert(span.start, id);
            let progress = &mut *step.progress.lock().unwrap();
            progress.computed += span.end - span.start;
            let survey = &step.work.survey;
            let known = progress.first_nan.and_then(|number| survey.chunk_numbered(number));
            let first_nan = known.into_iter().chain(extent.first_nan).min();
            progress.first_nan = first_nan.map(|chunk| survey.number_of(chunk));
        }
    }

    async fn submit_as_job(&self, step: &Step) -> Result<(), Error> {
        let mut room_bytes = MOST_CARRIED_BYTES;
        let fits = |blob: &Blob| {
            room_bytes.checked_sub(blob.bytes).map(|left| room_bytes = left).is_some()
        };
        let (small, large): (Vec<_>, Vec<_>) = step.carried.blobs().partition(fits);
        self.upload_carried(&step.carried, large).await?;
        *step.may_be_a_job.lock().unwrap() = true;
        let request = Request::SubmitWithFiles(step.spec.clone(), step.carried.only(small));
        job_in(self.change(request).await?, step.id()).map(drop)
    }

    /// A job that fails is kept, with its kernels' messages.
    async fn follow_as_job(
        &self,
        lease: &Lease,
        step: &Step,
        mut unconfirmed: Vec<(u128, u128)>,
        sink: &mut impl Write,
    ) -> Result<(), Error> {
        let began = Instant::now();
        let note = |status: &JobStatus| {
            step.progress.lock().unwrap().clone_from(&status.job_record.progress)
        };
        let status = self.watch(step.id(), |update| update.into_iter().for_each(note)).await?;
        note(&status);
        if status.outcome == Some(Outcome::Cancelled) {
            self.renew(lease).await?;
        }
        let result = Self::output_of(&status)?;
        lease.note_step(began);
        self.spare_reads(&status, &step.replaced).await?;
        self.collect(step.id(), result, sink).await?;
        if !unconfirmed.is_empty()
            && status.exclusions.is_empty()
            && let Ok(Response::Reads(_, reads)) = self.read(Request::Reads(step.id().into())).await
        {
            let checked = Compared::of(&reads);
            unconfirmed.retain(|&entry| !checked.contradicts(entry));
            lease.confirmed.lock().unwrap().extend(unconfirmed);
        }
        let _ = self.change(Request::remove(&status)).await;
        Self::result_of(&status).map(drop)
    }

    async fn upload_carried(
        &self,
        all: &Carried,
        blobs: impl IntoIterator<Item = Blob>,
    ) -> Result<(), Error> {
        let uploads = blobs.into_iter().filter_map(|blob| Some(self.upload_all(all.get(&blob)?)));
        try_join_all(Vec::from_iter(uploads)).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_takes_the_nearest_sites_that_give_it_the_fewest_rounds() {
        let grant = Vec::from(
            [("a", 4), ("b", 2), ("c", 2)].map(|(site, slots)| (site.parse().unwrap(), slots)),
        );
        let ends = |chunks| {
            Vec::from_iter(divide(chunks, &grant).flat_map(|(_, share)| {
                Vec::from_iter(share.ranges().flat_map(|range| [range.start, range.end]))
            }))
        };
        assert_eq!(ends(3), [0, 3]);
        assert_eq!(ends(7), [0, 4, 4, 6, 6, 7]);
        assert_eq!(ends(9), [0, 8, 8, 9]);
    }
}
