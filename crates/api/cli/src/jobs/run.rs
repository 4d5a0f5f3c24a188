//! `run`, `submit`, `resume` and `wait`.

use std::{
    convert::Infallible,
    fs::File,
    io,
    num::NonZeroU32,
    path::Path,
    time::{Duration, Instant},
};

use gridspan_client::{
    Client, Delivery, Destination, Error, JobStatus, ResultFiles, ResumeOptions, Submitted,
    ValidJob,
    local::{self, LocalJob},
};
use gridspan_model::job::Output;
use gridspan_model::status::Progress;
use indicatif::DecimalBytes;
use tokio::time::sleep;

use super::{CommonOptions, collected, json, progress::Display, text};
use crate::terminal;

const QUICK_SUBMISSION: Duration = Duration::from_secs(1);
const LOCAL_REFRESH: Duration = Duration::from_millis(250);

pub async fn submit(job: ValidJob, common: &CommonOptions) -> Result<(), Error> {
    report_submission(&job.id, submit_or_attach(&common.client()?, &job).await, common)
}

pub async fn resume(id: &str, options: ResumeOptions, common: &CommonOptions) -> Result<(), Error> {
    let outcome = common.client()?.resume(id, options).await;
    if let Ok(Submitted { attached: true, status, .. }) = &outcome {
        eprintln!(
            "Job {id} is {} already.",
            json::state(status.outcome.as_ref(), &status.job_record.progress)
        );
    }
    for warning in outcome.iter().flat_map(|it| &it.warnings) {
        eprintln!("warning: {warning}");
    }
    report_submission(id, outcome, common)
}

fn report_submission(
    id: &str,
    outcome: Result<Submitted, Error>,
    common: &CommonOptions,
) -> Result<(), Error> {
    let line = || format!("{id}\n");
    match &outcome {
        Ok(submitted) => common.report(json::submitted(submitted), line),
        Err(Error::Unknown(_)) => common.report(json::unknown(id), line),
        Err(_) => {}
    }
    outcome.map(drop)
}

/// As [`run`], but a signal cancels the job. Returns the exit code.
pub async fn until_signalled(job: ValidJob, common: &CommonOptions) -> Result<u8, Error> {
    let id = job.id.clone();
    let client = common.client()?;
    let run = async { run_and_say(&client, job, common, "is cancelled").await.map(|()| 0) };
    super::mpirun::cancel_on_signal(&client, &id, run).await
}

pub async fn run(job: ValidJob, common: &CommonOptions) -> Result<(), Error> {
    run_and_say(&common.client()?, job, common, "carries on").await
}

/// `fate` is what happens to the job if this command is stopped.
async fn run_and_say(
    client: &Client,
    job: ValidJob,
    common: &CommonOptions,
    fate: &str,
) -> Result<(), Error> {
    // The output is only tested now, and created later, so that a killed client leaves no temporary
    // file behind.
    let destination = Destination::of_new(&job);
    let is_special = match &destination {
        Some(destination) => destination.open()?.is_special() || destination.shows_printed(),
        None => open_output(&job)?.is_some_and(|output| output.is_special()),
    };
    let submitted = submit_or_attach(client, &job).await;
    if !(job.is_named || common.json || is_special)
        && matches!(submitted, Ok(_) | Err(Error::Unknown(_)))
    {
        terminal::print(&format!("{}\n", job.id));
    }
    submitted?;
    eprintln!("Job {} is running, and {fate} if this command is stopped.", job.id);
    let (status, delivery) = follow(client, &job.id).await?;
    delivery?;
    if job.chain.keeping.is_some() {
        report_end(&status, common);
        return Client::result_of(&status).map(drop);
    }
    Client::output_of(&status).inspect_err(|_| report_end(&status, common))?;
    if let Some(destination) = &destination {
        let files = client.fetch_archive(&status, destination).await;
        let delivery = files.and_then(|files| collected::deliver(files, &job.id, common));
        let delivery = delivery.map_err(|error| collected::not_delivered(&job.id, error))?;
        report_end(&status, common);
        return Client::result_of(&status).and(delivery);
    }
    let written = write_output(client, &job, &status).await;
    written.map_err(|error| not_written(&job.id, error))?;
    if let Some(path) = &job.output_path {
        warn_of_segy_headers(path, &job.output, status.job_record.progress.chunks);
    }
    report_end(&status, common);
    Client::result_of(&status).map(drop)
}

async fn write_output(client: &Client, job: &ValidJob, status: &JobStatus) -> Result<(), Error> {
    let Some(path) = &job.output_path else { return Ok(()) };
    client.check_output_against_reads(status, path).await?;
    let mut output = ResultFiles::with_shape(path, &job.output, job.shape.as_deref())?;
    let result = Client::output_of(status)?;
    eprintln!("Fetching {}.", DecimalBytes(result.bytes));
    client.collect_files(&job.id, result, &mut output).await?;
    keep_whole(output, &status.job_record.progress)
}

/// For files that hold all of a job's result.
pub fn keep_whole(files: ResultFiles, progress: &Progress) -> Result<(), Error> {
    let warning = files.overflow_warning(progress);
    files.keep()?;
    warning.into_iter().for_each(|warning| eprintln!("warning: {warning}"));
    Ok(())
}

/// Exit codes 2 and 3 would say that nothing was submitted, and 5 that there is an output to read.
fn not_written(id: &str, error: Error) -> Error {
    Error::Failed(format!(
        "job {id} is done, but its result was not written here: {error}. \
         `gridspan fetch {id} --output PATH` gets it"
    ))
}

pub async fn wait(id: &str, common: &CommonOptions) -> Result<(), Error> {
    let client = common.client()?;
    let (status, delivery) = follow(&client, id).await?;
    report_end(&status, common);
    let result = Client::result_of(&status).map(drop);
    if Client::output_of(&status).is_ok() && collected::destination(&status, None).is_some() {
        eprintln!("`gridspan fetch {id}` brings its files, and shows what it has printed.");
    }
    match delivery {
        Err(error) if result.is_ok() => return Err(error),
        Err(error) => _ = super::report_error(&error),
        Ok(Delivery::Made) => {}
        Ok(Delivery::Earlier) => eprintln!(
            "An earlier command is taken to have brought the job's files into its folder: \
             `gridspan fetch {id} --output FOLDER` writes them again."
        ),
        Ok(Delivery::NotHere) => eprint!("{}", text::where_files_are(&status)),
    }
    result
}

pub async fn locally(
    mut job: ValidJob,
    at_once: Option<NonZeroU32>,
    common: &CommonOptions,
) -> Result<(), Error> {
    let started = Instant::now();
    let destination = Destination::of_new(&job);
    let mut collected = destination.as_ref().map(Destination::open).transpose()?;
    let mut output = if collected.is_none() { open_output(&job)? } else { None };
    let _results = local::fetch_results(&mut job, || common.client()).await?;
    let local = LocalJob::new(&job)?;
    let progress = || {
        let (chunks, computed) = (local.chunks(), local.computed());
        let elapsed_s = started.elapsed().as_secs_f64();
        let forecast_s = (computed > 0).then(|| elapsed_s * chunks as f64 / computed as f64);
        let (first_nan, skipped) = (local.first_nan(), local.skipped());
        Progress {
            chunks,
            computed,
            elapsed_s,
            forecast_s,
            first_nan,
            skipped,
            dropped_file: local.dropped_file(),
            ..Progress::default()
        }
    };
    let work = async {
        match collected.as_mut().map(|files| &mut files.archive).or(output.as_mut()) {
            Some(output) => local.run(at_once, output).await,
            None => local.run(at_once, &mut io::sink()).await,
        }
    };
    let result = tokio::select! {
     result = work => result?,
     never = show_forever(progress) => match never {},
    };
    output.map(|files| keep_whole(files, &progress())).transpose()?;
    let delivery = match collected {
        Some(files) => collected::deliver(files, &job.id, common)?,
        None => Ok(()),
    };
    if let Some(path) = &job.output_path {
        warn_of_segy_headers(path, &job.output, local.chunks());
    }
    eprintln!("{}", text::done(&progress(), result));
    common.report(json::local(&job.id, &progress(), result), String::new);
    local.require_whole(&job.id).and(delivery)
}

async fn submit_or_attach(client: &Client, job: &ValidJob) -> Result<Submitted, Error> {
    let submitted = tokio::select! {
        submitted = client.submit(job) => submitted?,
        never = show_preparation(client) => match never {},
    };
    if submitted.attached {
        eprintln!("Job {} exists already: attached to it.", job.id);
    }
    submitted.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    Ok(submitted)
}

/// Plain `concat` is right for pieces of one SEG-Y file, and wrong for whole files. Only the user
/// knows which the kernel writes.
pub fn warn_of_segy_headers(path: &Path, output: &Output, chunks: u64) {
    let is_joined = *output == Output::Concat && chunks > 1 && path.is_file();
    if is_joined && File::open(path).is_ok_and(gridspan_seismic::begins_as_segy) {
        eprintln!(
            "warning: {} begins as a SEG-Y file. If each chunk wrote one, their file headers now \
             lie among the traces: use --reduce concat:segy to get one valid file",
            path.display()
        );
    }
}

async fn follow(client: &Client, id: &str) -> Result<(JobStatus, Result<Delivery, Error>), Error> {
    let mut display = Display::new();
    let mut first_failure = gridspan_client::FirstFailure::default();
    let observe = |update: Result<&JobStatus, &Error>| match update {
        Ok(status) => {
            first_failure.news(status).inspect(|news| display.print(news));
            display.show(&status.job_record.progress)
        }
        Err(error) => display.explain(format!("still waiting: {error}")),
    };
    let (status, delivery) = client.watch_and_deliver(id, observe).await?;
    client
        .wait_for_copies(id, &status, |why| display.explain(format!("still waiting: {why}")))
        .await?;
    Ok((status, delivery))
}

/// A quick submission shows nothing.
async fn show_preparation(client: &Client) -> Infallible {
    sleep(QUICK_SUBMISSION).await;
    let mut display = Display::without_bars();
    loop {
        client
            .preparing(matches!(display, Display::Lines(_)))
            .into_iter()
            .for_each(|step| display.explain(format!("preparing: {step}")));
        sleep(LOCAL_REFRESH).await;
    }
}

async fn show_forever(progress: impl Fn() -> Progress) -> Infallible {
    let mut display = Display::new();
    loop {
        sleep(LOCAL_REFRESH).await;
        display.show(&progress());
    }
}

fn open_output(job: &ValidJob) -> Result<Option<ResultFiles>, Error> {
    job.output_path
        .as_deref()
        .map(|path| ResultFiles::with_shape(path, &job.output, job.shape.as_deref()))
        .transpose()
}

fn report_end(status: &JobStatus, common: &CommonOptions) {
    let (id, progress) = (&status.spec.name, &status.job_record.progress);
    eprint!("{}", text::left_out(status));
    if let Ok(result) = Client::output_of(status) {
        eprintln!("{}{}", text::sites(progress), text::done(progress, result));
    } else if Client::result_of(status).is_ok() {
        eprintln!(
            "{}The {} outputs of {id} are kept for later jobs, until `gridspan remove {id}`.",
            text::sites(progress),
            progress.chunks
        );
    } else if progress.computed > 0 {
        eprintln!(
            "Finished chunks are kept: see `gridspan resume {id}` and `gridspan fetch {id} --partial`."
        );
    }
    common.report(json::job(status), String::new);
}
