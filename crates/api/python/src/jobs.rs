//! The calls that submit jobs and fetch their results.

use std::{
    ffi::CString,
    path::PathBuf,
    sync::{Arc, Mutex},
};

use gridspan_client::{
    Delivered, Destination, Divisible, Error, JobOptions, JobStatus, Outcome, Progress,
    ResumeOptions, ValidJob, local, output_kind,
};
use pyo3::{exceptions::PyRuntimeWarning, prelude::*};
use tempfile::TempDir;
use tokio::sync::{Notify, watch};

use crate::{
    calls::{block_on, raise},
    lease::Software,
    sink::{Place, ResultFile, Sink, cell_of},
    survey::Survey,
};

/// What a result lacks: in words, and the chunks' numbers.
type Shortfall = Option<(String, Vec<u64>)>;
/// A job's results, and what they lack.
pub type Output = (Vec<ResultFile>, Shortfall);
/// The chunks that are computed, all chunks, and why the job is waiting, if it is.
pub type Snapshot = (u64, u64, Option<String>);

/// A job, as Python hands it over.
#[derive(FromPyObject)]
pub struct Description {
    options: Vec<String>,
    /// The names of its files that are deleted after the submission.
    temporary: Vec<String>,
    /// The id and the handle of each future that it reads.
    futures: Vec<(String, Py<Client>)>,
    is_swapped: bool,
    /// Its input, if that has been indexed.
    survey: Option<Py<Survey>>,
    /// Its software, if a lease has fixed that.
    software: Option<Py<Software>>,
}

impl Description {
    pub fn check(self, py: Python) -> PyResult<ValidJob> {
        let mut job = ValidJob { temporary_files: self.temporary, ..job(self.options)? };
        job.chain.is_swapped = self.is_swapped;
        job.indexed = self.survey.map(|survey| survey.get().indexed.clone());
        job.fixed_software = self.software.map(|software| software.get().fixed.clone());
        // What is in the way of its files is refused before the job runs.
        Destination::of_new(&job).map(|place| place.open().map(drop)).transpose().map_err(raise)?;
        for (id, handle) in &self.futures {
            let reader = &mut job;
            block_on(py, async move || handle.get().client.pin(id, reader).await)?;
        }
        Ok(job)
    }
}

/// A user's handle on the consortium. Each future has its own.
#[pyclass(frozen, weakref)]
pub struct Client {
    pub client: gridspan_client::Client,
    /// Of the job that `result` is waiting for.
    latest: Mutex<Snapshot>,
    /// Why the consortium is gone for good, as a closed lab is.
    gone: watch::Sender<Option<String>>,
}

#[pymethods]
impl Client {
    #[new]
    fn new(home: Option<PathBuf>, gateways: Vec<String>) -> PyResult<Self> {
        use gridspan_client::Client;
        let client = home.as_deref().map_or_else(Client::from_environment, Client::from_home);
        Ok(Self {
            client: client.map_err(raise)?.through(gateways),
            latest: Mutex::default(),
            gone: watch::Sender::new(None),
        })
    }

    fn submit(&self, py: Python, job: Description) -> PyResult<String> {
        let job = job.check(py)?;
        pass_on(py, block_on(py, async || self.client.submit(&job).await)?.warnings)?;
        Ok(job.id)
    }

    /// How many chunks have been computed, and how many there are.
    fn progress(&self, py: Python, id: &str) -> PyResult<(u64, u64)> {
        let progress = block_on(py, async || self.client.status(id).await)?.job_record.progress;
        Ok((progress.computed, progress.chunks))
    }

    /// What `result` last heard. It asks nobody.
    fn latest(&self) -> Snapshot {
        self.latest.lock().expect("no holder panics").clone()
    }

    fn resume(&self, py: Python, id: &str, options: Vec<String>) -> PyResult<()> {
        block_on(py, async || {
            self.client.resume(id, ResumeOptions::from_words(options.clone())?).await.map(drop)
        })
    }

    fn result(&self, py: Python, id: &str, place: Place) -> PyResult<Output> {
        use gridspan_client::Client;
        let first_failure = Mutex::new(gridspan_client::FirstFailure::default());
        let observe = |update: Result<&JobStatus, &Error>| {
            let mut first_failure = first_failure.lock().expect("no holder panics");
            if let Some(news) = update.ok().and_then(|status| first_failure.news(status)) {
                let _ = std::io::Write::write_all(
                    &mut std::io::stderr(),
                    format!("{news}\n").as_bytes(),
                );
            }
            self.observe(update)
        };
        let status = block_on(py, async || self.unless_gone(self.client.watch(id, observe)).await)?;
        self.observe(Ok(&status));
        if status.job_record.progress.is_kept {
            return Client::result_of(&status).map(|_| (Vec::new(), None)).map_err(raise);
        }
        let saved = Client::output_of(&status).map_err(raise)?;
        warn(py, id, status.job_record.progress.warning())?;
        let (sink, lack) = block_on(py, async || {
            if let Some(path) = &place.output {
                self.client.check_result_path(&status, path).await?;
            }
            let mut sink = Sink::create(&place, work_of(&status))?;
            self.unless_gone(sink.collect(&self.client, id, saved)).await?;
            Ok((sink, shortfall(Client::result_of(&status))?))
        })?;
        hand_over(py, id, (sink, lack), &status.job_record.progress)
    }

    fn partial(&self, py: Python, id: &str) -> PyResult<Output> {
        block_on(py, async || {
            let status = self.client.status(id).await?;
            let mut sink = Sink::create(&Place::OF_PREVIEW, work_of(&status))?;
            let lack = shortfall(self.client.fetch_partial(id, &mut sink).await)?;
            Ok((sink.finish(id)?.0, lack))
        })
    }

    /// Some bytes of the result of this name, or else of the whole, and the type of its cells.
    fn part(
        &self,
        py: Python,
        id: &str,
        name: Option<&str>,
        start: u64,
        end: Option<u64>,
    ) -> PyResult<(Vec<u8>, Option<String>)> {
        block_on(py, async || {
            let status = self.client.status(id).await?;
            let range = gridspan_client::find_range(&status, name, start, end)?;
            let mut bytes = Vec::new();
            bytes.try_reserve_exact((range.end - range.start) as usize).map_err(|_| {
                Error::Invalid(format!("the bytes {range:?} do not fit in memory: fetch fewer"))
            })?;
            self.client.fetch_range(&status, range, &mut bytes).await?;
            Ok((bytes, cell_of(output_kind(&status), name)))
        })
    }

    /// False if the job had ended in another way.
    fn cancel(&self, py: Python, id: &str) -> PyResult<bool> {
        let status = block_on(py, async || self.client.cancel(id).await)?;
        Ok(status.outcome == Some(Outcome::Cancelled))
    }

    /// Makes `result` fail with this message, where it would outlast any outage.
    fn abandon(&self, why: String) {
        self.gone.send_replace(Some(why));
    }

    fn remove(&self, py: Python, ids: Vec<String>) -> PyResult<()> {
        block_on(py, async || self.client.remove_all(&ids).await)
    }
}

impl Client {
    pub async fn unless_gone<T>(
        &self,
        call: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let mut gone = self.gone.subscribe();
        tokio::select! {
            outcome = call => outcome,
            Ok(why) = gone.wait_for(Option::is_some) => Err(Error::Failed(why.clone().unwrap_or_default())),
        }
    }

    fn observe(&self, update: Result<&JobStatus, &Error>) {
        let mut latest = self.latest.lock().expect("no holder panics");
        match update.map(|status| &status.job_record.progress) {
            Ok(it) => {
                let stall = it.stall.as_ref().map(|stall| stall.why.clone());
                let failure =
                    it.first_failure.as_ref().and_then(|first| first.trim_end().lines().last());
                let failure = failure
                    .map(|line| format!("{} failed, first with: {line}", it.failed_attempts));
                *latest = (
                    it.computed,
                    it.chunks,
                    stall.or(it.waiting_for.clone()).or(it.arrival()).or(failure),
                );
            }
            Err(error) => latest.2 = Some(error.to_string()),
        }
    }
}

/// A job that runs on this machine alone, whose inputs have been found and divided.
#[pyclass(frozen)]
pub struct LocalJob {
    id: String,
    /// The job and the results that it broadcasts. Dropping them frees their scratch space, which
    /// must not wait for Python to let go of the future.
    work: Mutex<Option<(Arc<local::LocalJob>, TempDir)>>,
    /// The progress with which it ended.
    ended: Mutex<Snapshot>,
    cancelled: Notify,
}

#[pymethods]
impl LocalJob {
    /// `client` is needed only to read the result of a job that ran on the consortium.
    #[new]
    fn new(py: Python, job: Description, client: Option<&Client>) -> PyResult<Self> {
        let mut job = job.check(py)?;
        block_on(py, async move || {
            let connect = || {
                let why = "job:ID and stage:NAME need a home: set GRIDSPAN_HOME, or pass home=";
                client.map(|it| &it.client).ok_or_else(|| Error::Invalid(why.into()))
            };
            let results = local::fetch_results(&mut job, connect).await?;
            let work = Mutex::new(Some((local::LocalJob::new(&job)?, results)));
            Ok(Self { id: job.id, work, ended: Mutex::default(), cancelled: Notify::new() })
        })
    }

    fn latest(&self) -> Snapshot {
        match &*self.work.lock().expect("no holder panics") {
            Some((job, _)) => (job.computed(), job.chunks(), None),
            None => self.ended.lock().expect("no holder panics").clone(),
        }
    }

    /// Runs the job, once.
    fn run(&self, py: Python, place: Place) -> PyResult<Output> {
        let job = self.work.lock().expect("no holder panics").as_ref().map(|it| it.0.clone());
        let job = job.ok_or_else(|| raise(Error::Invalid("the job has run already".into())))?;
        let outcome = block_on(py, async || {
            let mut sink = Sink::create(&place, Some(job.work()))?;
            tokio::select! {
                outcome = job.run(None, &mut sink) => outcome?,
                () = self.cancelled.notified() => return Err(Error::Failed("cancelled".into())),
            };
            Ok((sink, shortfall(job.require_whole(&self.id))?))
        });
        let dropped_file = job.dropped_file();
        let (first_nan, ended) = (job.first_nan(), self.latest());
        *self.ended.lock().expect("no holder panics") = ended;
        let work = self.work.lock().expect("no holder panics").take();
        py.detach(|| drop((job, work)));
        let (sink, lack) = outcome?;
        let progress = Progress { first_nan, dropped_file, ..Progress::default() };
        warn(py, &self.id, progress.warning())?;
        hand_over(py, &self.id, (sink, lack), &progress)
    }

    /// Makes `run` kill its kernels and fail.
    fn cancel(&self) {
        self.cancelled.notify_one();
    }
}

pub fn pass_on(py: Python, warnings: Vec<String>) -> PyResult<()> {
    let kind = py.get_type::<PyRuntimeWarning>();
    warnings.into_iter().try_for_each(|warning| PyErr::warn(py, &kind, &CString::new(warning)?, 1))
}

/// For a sink that has been given a whole result.
pub fn hand_over(
    py: Python,
    id: &str,
    (sink, lack): (Sink, Shortfall),
    progress: &Progress,
) -> PyResult<Output> {
    warn(py, id, sink.overflow_warning(progress))?;
    let (files, delivered) = py.detach(|| sink.finish(id)).map_err(raise)?;
    let Some(Delivered { warnings, shortfall, .. }) = delivered else { return Ok((files, lack)) };
    warnings.into_iter().try_for_each(|warning| warn(py, id, Some(warning)))?;
    Ok((files, lack.or(shortfall.map(|why| (why.to_string(), Vec::new())))))
}

fn work_of(status: &JobStatus) -> Option<&Divisible> {
    status.spec.work.divisible().map(Arc::as_ref)
}

/// Python shows each text only once, so it names the job.
pub fn warn(py: Python, id: &str, warning: Option<String>) -> PyResult<()> {
    let Some(text) = warning else { return Ok(()) };
    PyErr::warn(
        py,
        &py.get_type::<PyRuntimeWarning>(),
        &CString::new(format!("job {id}: {text}"))?,
        1,
    )
}

pub fn shortfall<T>(outcome: Result<T, Error>) -> Result<Shortfall, Error> {
    match outcome {
        Err(Error::Incomplete { why, missing }) => {
            Ok(Some((why, missing.ranges().flatten().collect())))
        }
        other => other.map(|_| None),
    }
}

pub fn job(options: Vec<String>) -> PyResult<ValidJob> {
    JobOptions::from_words(options).and_then(JobOptions::check).map_err(raise)
}
