//! The commands with which users run divisible jobs, and look after any job.

mod chunks;
mod collected;
mod dashboard;
mod json;
pub mod launcher_options;
pub mod mpirun;
mod part;
mod plan;
mod progress;
mod report;
mod run;
mod stage;
mod text;

use std::{io::Write, num::NonZeroU32, path::PathBuf, process::ExitCode, time::Duration};

use gridspan_client::{
    Client, Error, JobOptions, ResultFiles, ResumeOptions, output_kind, shape_of,
};
use gridspan_model::job::Work;
use tokio::signal::unix::{SignalKind, signal};

use crate::terminal;

const EXAMPLES: &str = "\
Examples:
  Migrate a survey, one shot a chunk, and add up the images:
    gridspan run --input survey.sgy --split segy:fldr --broadcast model=velocity.bin \\
        --reduce sum:f32 --cells 500000000 --output image.bin -- ./migrate vfile={model}
  Run an unchanged SU filter over files at two sites:
    gridspan run -i 'oslo:line*.su' -i 'bergen:line*.su' --split su:fldr --reduce sum:su \\
        -o image.su -- ./sumigrate
  Compute a gradient and a misfit together from some of the shots, into step/gradient and step/misfit:
    gridspan run -i survey.sgy --split segy:fldr --chunks 0-9,40 \\
        --result gradient=sum:f32:401x101 --result misfit=sum:f64 -o step -- ./gradient
  Run a Slurm array's script, and bring home the files that it writes:
    gridspan run --array 0-999 --collect 'results/*' -- ./array.sh
  Try a job file on this machine first, then leave it running under a name:
    gridspan run night.toml --local
    gridspan submit night.toml --id monday

Exit codes:
  0  done
  1  the job failed or was cancelled
  2  bad arguments or input; nothing was submitted
  3  refused, for want of a majority or of permission; this call submitted nothing
  4  outcome unknown; retry with the same --id
  5  the output was written, but chunks are missing from it, and standard error says which";

/// The commands that submit, follow and manage jobs.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a job, show its progress, and write its result
    #[command(after_help = EXAMPLES)]
    Run(SubmitArguments),
    /// Start a job, print its id, and return
    #[command(after_help = EXAMPLES)]
    Submit(SubmitArguments),
    /// Show each site's share, the routes, the forecast and the bottleneck, without running the job
    #[command(after_help = plan::EXAMPLES)]
    Plan(plan::PlanArguments),
    /// Put a survey in the sites' caches ahead of its job
    #[command(after_help = stage::EXAMPLES)]
    Stage(stage::Stage),
    /// Show a job, or else the consortium and your jobs
    Status {
        id: Option<String>,
        #[command(flatten)]
        common: CommonOptions,
    },
    /// Wait until a job's result is saved
    Wait(JobArguments),
    /// Write a finished job's result to a file; named results, collected files or an MPI job's go to a folder
    #[command(
        after_help = "Example:\n  gridspan wait monday && gridspan fetch monday -o image.bin"
    )]
    Fetch {
        #[command(flatten)]
        job: JobArguments,
        /// Where to write it. The file appears once it is whole and checked. Collected files go to the
        /// current folder by default
        #[arg(short, long, value_name = "PATH")]
        output: Option<PathBuf>,
        /// For a job that has no result, write what has been saved so far, and exit with 5
        #[arg(long)]
        partial: bool,
        #[command(flatten)]
        part: part::Part,
    },
    /// Carry on a job that failed or was cancelled, keeping the work whose input is unchanged
    #[command(
        after_help = "Example, after repairing a bad shot:\n  gridspan resume monday && gridspan wait monday"
    )]
    Resume {
        #[command(flatten)]
        job: JobArguments,
        #[command(flatten)]
        options: ResumeOptions,
    },
    /// Print a job's faults, and what its ranks printed or its kernels wrote to standard error
    Logs {
        #[command(flatten)]
        job: JobArguments,
        /// Print what this one chunk has written to standard error so far, in each of its attempts
        #[arg(long, value_name = "N")]
        chunk: Option<u64>,
    },
    /// List every chunk of a job: where it ran, for how long, and its largest cell
    #[command(after_help = chunks::EXAMPLES)]
    Chunks(chunks::Chunks),
    /// Bring one chunk of a job to this machine, with all that it needs and a script that runs it
    #[command(after_help = "Example:\n  gridspan debug monday 137 -o shot && shot/run gdb")]
    Debug {
        #[command(flatten)]
        job: JobArguments,
        /// The chunk's number
        chunk: u64,
        /// The folder to make
        #[arg(short, long, value_name = "DIR")]
        output: PathBuf,
    },
    /// Serve a live page of your jobs: the image, the chunks, links, slots, memory, caches and faults
    #[command(
        after_help = "From another machine, forward the port:\n  ssh -L 7480:localhost:7480 login"
    )]
    Dashboard(dashboard::DashboardArguments),
    /// Show where a job's time went: as one HTML file, as a table, or against another job
    #[command(
        after_help = "Examples:\n  gridspan report monday                      # writes monday.html\n  gridspan report monday --table\n  gridspan report tuesday --against monday"
    )]
    Report(report::Arguments),
    /// Let colleagues read a job, which they name as YOU@SITE/ID, and list who may
    #[command(
        after_help = "Example:\n  gridspan share monday bob@perth     # he can then: gridspan fetch ada@oslo/monday -o image.bin"
    )]
    Share {
        #[command(flatten)]
        job: JobArguments,
        /// As in bob@perth, or bob for one of your own site
        users: Vec<gridspan_model::UserName>,
        /// They may read it no longer
        #[arg(long, requires = "users")]
        undo: bool,
    },
    /// Stop a job
    Cancel(JobArguments),
    /// Forget jobs that have ended: free their ids, and drop their results or the work that is kept
    Remove {
        /// The jobs' ids. If one cannot be removed, the others still are
        #[arg(required = true, value_name = "ID")]
        ids: Vec<String>,
        #[command(flatten)]
        common: CommonOptions,
    },
}

/// The arguments of `gridspan run` and `gridspan submit`.
#[derive(clap::Args)]
pub struct SubmitArguments {
    #[command(flatten)]
    options: JobOptions,
    /// Run on this machine alone: no cluster, and the same bits
    #[arg(long)]
    local: bool,
    /// With `run`: cancel the job if this command is interrupted or terminated, as cron and Snakemake expect
    #[arg(long)]
    cancel_on_signal: bool,
    /// With --local: how many kernels run at once [default: as many as fit]
    #[arg(short = 'j', long, value_name = "N", requires = "local")]
    jobs: Option<NonZeroU32>,
    #[command(flatten)]
    common: CommonOptions,
}

/// The arguments of a command that acts on one existing job.
#[derive(clap::Args)]
pub struct JobArguments {
    /// The job's id
    id: String,
    #[command(flatten)]
    common: CommonOptions,
}

/// The options that all job commands share.
#[derive(clap::Args, Clone)]
pub struct CommonOptions {
    /// The folder with gridspan.toml and your key and certificates
    #[arg(long, env = "GRIDSPAN_HOME", value_name = "DIR")]
    home: Option<PathBuf>,
    /// Report as JSON, on standard output
    #[arg(long)]
    pub json: bool,
}

impl CommonOptions {
    pub fn client(&self) -> Result<Client, Error> {
        self.home.as_deref().map_or_else(Client::from_environment, Client::from_home)
    }

    fn report(&self, mut json: serde_json::Value, text: impl FnOnce() -> String) {
        json.sort_all_objects();
        terminal::print(&if self.json { format!("{json}\n") } else { text() });
    }
}

impl Command {
    /// A signal stops the command, removes its half-written files and kills its local kernels. A
    /// submitted job carries on, unless the user has asked otherwise.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let code = runtime.block_on(async {
            if let Self::Run(job) = &self && job.cancel_on_signal && !job.local {
                let outcome = async { run::until_signalled(job.options.clone().check()?, &job.common).await };
                return Ok(outcome.await.unwrap_or_else(|error| report_error(&error)));
            }
            let (mut interrupt, mut terminate) =
                (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
            anyhow::Ok(tokio::select! {
                outcome = self.execute() => outcome.map_or_else(|error| report_error(&error), |()| 0),
                _ = interrupt.recv() => 128 + libc::SIGINT as u8,
                _ = terminate.recv() => 128 + libc::SIGTERM as u8,
            })
        });
        runtime.shutdown_timeout(Duration::from_secs(5));
        Ok(code?.into())
    }

    async fn execute(self) -> Result<(), Error> {
        match self {
            Self::Run(job) if job.local => {
                run::locally(job.options.check()?, job.jobs, &job.common).await
            }
            Self::Run(job) => run::run(job.options.check()?, &job.common).await,
            Self::Submit(job) if job.local => {
                Err(Error::Invalid("--local: a local job cannot be left running; use `run`".into()))
            }
            Self::Submit(job) if job.cancel_on_signal => Err(Error::Invalid(
                "--cancel-on-signal: `submit` returns at once; use `run`".into(),
            )),
            Self::Submit(job) => run::submit(job.options.check()?, &job.common).await,
            Self::Plan(arguments) => plan::run(arguments).await,
            Self::Stage(survey) => stage::run(survey).await,
            Self::Dashboard(arguments) => dashboard::serve(arguments).await,
            Self::Report(arguments) => arguments.run().await,
            Self::Status { id: Some(id), common } => status(&id, &common).await,
            Self::Status { id: None, common } => overview(&common).await,
            Self::Wait(job) => run::wait(&job.id, &job.common).await,
            Self::Fetch { job, output, part, .. } if part.is_given() => {
                part.fetch(&job, &required(output)?).await
            }
            Self::Fetch { job, output, partial: false, .. } => fetch(&job, output).await,
            Self::Fetch { job, output, partial: true, .. } => fetch_partial(&job, output).await,
            Self::Resume { job, options } => run::resume(&job.id, options, &job.common).await,
            Self::Logs { job, chunk: None } => logs(&job).await,
            Self::Logs { job, chunk: Some(chunk) } => chunk_logs(&job, chunk).await,
            Self::Chunks(arguments) => arguments.run().await,
            Self::Debug { job, chunk, output } => {
                for path in job.common.client()?.bring_chunk(&job.id, chunk, &output).await? {
                    eprintln!(
                        "warning: {} has been touched since the job read it, and may have changed",
                        path.display()
                    );
                }
                let script = output.join("run");
                let text = || format!("to run chunk {chunk}: {}\n", script.display());
                job.common.report(serde_json::json!({ "id": job.id, "run": script }), text);
                Ok(())
            }
            Self::Share { job, users, undo } => {
                let readers = job.common.client()?.share(&job.id, &users, !undo).await?;
                let readers = Vec::from_iter(readers.iter().map(ToString::to_string));
                let whom = if readers.is_empty() { "nobody".into() } else { readers.join(", ") };
                let text = || format!("job {} is shared with {whom}\n", job.id);
                job.common.report(serde_json::json!({ "id": job.id, "readers": readers }), text);
                Ok(())
            }
            Self::Cancel(job) => cancel(&job).await,
            Self::Remove { ids, common } => common.client()?.remove_all(&ids).await,
        }
    }
}

fn report_error(error: &Error) -> u8 {
    eprintln!("gridspan: {error}");
    error.exit_code()
}

async fn status(id: &str, common: &CommonOptions) -> Result<(), Error> {
    let client = common.client()?;
    let status = client.status(id).await?;
    let mut json = json::job(&status);
    let mut text = text::job(&status);
    if let Some(copies) = client.stage_copies(id, &status).await? {
        json["copies"] = copies.whole_copies().into();
        text += &format!("{copies}\n");
        if copies.is_lost {
            json["state"] = "lost".into();
            text = format!("{copies}\n");
        }
    }
    common.report(json, || text);
    Ok(())
}

async fn overview(common: &CommonOptions) -> Result<(), Error> {
    let cluster = common.client()?.cluster().await?;
    common.report(json::cluster(&cluster), || text::cluster(&cluster));
    Ok(())
}

fn required(output: Option<PathBuf>) -> Result<PathBuf, Error> {
    output
        .ok_or_else(|| Error::Invalid("--output is missing: say where to write the result".into()))
}

async fn fetch(job: &JobArguments, path: Option<PathBuf>) -> Result<(), Error> {
    let client = job.common.client()?;
    let status = client.status(&job.id).await?;
    if let Some(destination) = collected::destination(&status, path.as_deref()) {
        let result = Client::output_of(&status)?;
        let files = client.fetch_archive(&status, &destination).await?;
        let delivery = collected::deliver(files, &job.id, &job.common);
        let delivery = delivery.map_err(|error| collected::not_delivered(&job.id, error))?;
        let skipped = &status.job_record.progress.skipped;
        job.common.report(json::fetched(&job.id, result, skipped), String::new);
        return Client::result_of(&status).and(delivery);
    }
    let path = required(path)?;
    client.check_result_path(&status, &path).await?;
    let shares_folder = matches!(&status.spec.work, Work::Mpi(work) if work.folder.is_some());
    // Also for a program that has failed.
    if shares_folder && status.outcome.is_some() {
        client.fetch_changes(&status, &path).await?;
    }
    let result = Client::output_of(&status)?;
    if matches!(status.spec.work, Work::Mpi(_)) {
        client.fetch_folder(&job.id, &path).await?;
    } else {
        let mut output = ResultFiles::with_shape(&path, output_kind(&status), shape_of(&status))?;
        client.fetch_files(&job.id, result, 0..result.bytes, &mut output).await?;
        run::keep_whole(output, &status.job_record.progress)?;
        run::warn_of_segy_headers(&path, output_kind(&status), status.job_record.progress.chunks);
    }
    eprint!("{}", text::warning(&status.job_record.progress));
    job.common
        .report(json::fetched(&job.id, result, &status.job_record.progress.skipped), String::new);
    Client::result_of(&status).map(drop)
}

async fn fetch_partial(job: &JobArguments, path: Option<PathBuf>) -> Result<(), Error> {
    let client = job.common.client()?;
    let status = client.status(&job.id).await?;
    if Client::output_of(&status).is_ok() {
        return fetch(job, path).await;
    }
    let outcome = if let Some(destination) = collected::destination(&status, path.as_deref()) {
        if let Some(path) = destination.printed() {
            client.check_result_path(&status, path).await?;
        }
        let (files, outcome) = preview(&client, &job.id, || destination.open()).await?;
        outcome.and(collected::deliver(files, &job.id, &job.common)?)
    } else {
        let path = required(path)?;
        client.check_result_path(&status, &path).await?;
        let create = || ResultFiles::with_shape(&path, output_kind(&status), shape_of(&status));
        let (output, outcome) = preview(&client, &job.id, create).await?;
        output.keep()?;
        outcome
    };
    job.common.report(json::previewed(&job.id, &outcome), String::new);
    outcome
}

/// What has been saved so far, and what that lacks. A running job's preview cannot be carried on where it
/// broke off, but a file can begin again.
async fn preview<W: Write>(
    client: &Client,
    id: &str,
    create: impl Fn() -> Result<W, Error>,
) -> Result<(W, Result<(), Error>), Error> {
    let mut restarts = 0..2;
    loop {
        let mut sink = create()?;
        match client.fetch_partial(id, &mut sink).await.map(drop) {
            Err(Error::Unknown(_)) if restarts.next().is_some() => {}
            outcome => {
                outcome.clone().or_else(Error::unless_incomplete)?;
                return Ok((sink, outcome));
            }
        }
    }
}

async fn logs(job: &JobArguments) -> Result<(), Error> {
    let client = job.common.client()?;
    let status = client.job_record(&job.id).await?;
    let mut json = json::logs(&status);
    if matches!(status.spec.work, Work::Mpi(_)) && job.common.json {
        let streams = std::cell::RefCell::new([Vec::new(), Vec::new()]);
        let keep = |printed: &gridspan_protocol::gang::Printed| {
            if let Some(stream) = streams.borrow_mut().get_mut(printed.kind as usize) {
                stream.extend(&printed.bytes);
            }
            Ok(())
        };
        client.printed(&job.id, keep).await?;
        for (name, bytes) in ["stdout", "stderr"].into_iter().zip(streams.take()) {
            json[name] = String::from_utf8_lossy(&bytes).into();
        }
    } else if matches!(status.spec.work, Work::Mpi(_)) {
        client.printed(&job.id, gridspan_client::echo).await?;
    }
    job.common.report(json, || text::logs(&status));
    Ok(())
}

async fn chunk_logs(job: &JobArguments, chunk: u64) -> Result<(), Error> {
    let logs = job.common.client()?.chunk_logs(&job.id, chunk).await?;
    job.common.report(serde_json::json!(logs), || text::chunk_logs(chunk, &logs));
    Ok(())
}

async fn cancel(job: &JobArguments) -> Result<(), Error> {
    let status = job.common.client()?.cancel(&job.id).await?;
    let state = json::state(status.outcome.as_ref(), &status.job_record.progress);
    job.common.report(json::job(&status), || match state {
        "cancelled" => {
            let lost = gridspan_client::Client::shortfall_of(&status);
            let lost = lost.map(|why| format!(", and {why}")).unwrap_or_default();
            format!("job {} is cancelled{lost}\n", job.id)
        }
        _ => format!("job {} had ended already: {state}\n", job.id),
    });
    Ok(())
}
