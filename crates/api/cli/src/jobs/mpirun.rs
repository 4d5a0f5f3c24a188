//! `mpirun`. Standard output is the ranks' alone.

use std::{io::IsTerminal, path::PathBuf, pin::pin, time::Duration};

use gridspan_client::{Client, Error, JobStatus, MpiOptions, Outcome, ValidJob};
use gridspan_model::{job::Work, mpi::Trigger};
use tokio::{
    io::AsyncRead,
    signal::unix::{SignalKind, signal},
};

use super::report_error;

const EXAMPLES: &str = "\
Examples:
  Run a program that was built for one cluster on 3,000 nodes of all sites:
    gridspan mpirun -n 3000 ./solver input.txt
  Let LAMMPS's own restart files carry it over the loss of a site:
    gridspan mpirun -n 60 --checkpoint-on 'restart.*' ./run-lammps.sh

The exit code is that of the first rank to fail, or else as for `gridspan run`.";

/// `timeout` sends its signal twice: to the command, and then to its group.
const SAME_SIGNAL_WITHIN: Duration = Duration::from_secs(1);

/// The arguments of `gridspan mpirun`.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Command {
    /// The job's name. Giving the same name again attaches to the same job
    #[arg(long, value_name = "NAME")]
    id: Option<String>,
    /// Jobs of a higher priority start first
    #[arg(long, default_value_t = 0, allow_negative_numbers = true)]
    priority: i8,
    /// The folder with gridspan.toml and your key and certificates
    #[arg(long, env = "GRIDSPAN_HOME", value_name = "DIR")]
    home: Option<PathBuf>,
    #[command(flatten)]
    options: MpiOptions,
}

impl Command {
    pub fn run(self) -> anyhow::Result<std::process::ExitCode> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let code = runtime.block_on(self.until_signalled());
        // A read of standard input cannot be interrupted.
        runtime.shutdown_background();
        Ok(code.unwrap_or_else(|error| report_error(&error)).into())
    }

    /// Unlike other jobs, this one ends with its command.
    async fn until_signalled(self) -> Result<u8, Error> {
        let client =
            self.home.as_deref().map_or_else(Client::from_environment, Client::from_home)?;
        let id = self.id.as_deref().map_or_else(|| Ok(ValidJob::new_id()), ValidJob::checked_id)?;
        cancel_on_signal(&client, &id, self.execute(&client, &id)).await
    }

    async fn execute(&self, client: &Client, id: &str) -> Result<u8, Error> {
        if let withheld @ [_, ..] = &self.options.withheld()[..] {
            let names = withheld.join(", ");
            eprintln!(
                "gridspan: these variables look secret, so ranks get them only by -x: {names}"
            );
        }
        for line in client.clear_leftovers(id).await? {
            eprintln!("gridspan: an earlier job {id} was never delivered: {line}");
        }
        let mark = tokio::sync::Mutex::new(client.mark_directory(id)?);
        let describe =
            || async { client.describe_mpi(id, &self.options, &mut *mark.lock().await).await };
        let submitted = client.submit_work(id, self.priority, describe).await;
        let mut mark = mark.into_inner();
        mark.is_in_use |= matches!(submitted, Ok(_) | Err(Error::Unknown(_)));
        let submitted = submitted?;
        if mark.is_new() && submitted.status.outcome.is_some() {
            // An earlier command has delivered the job's changes, so they are no conflict now.
            mark.remove();
        }
        if submitted.attached {
            eprintln!("gridspan: job {id} exists already: attached to it");
        }
        let mut reporter = WaitReporter::default();
        let is_terminal = std::io::stdin().is_terminal();
        let (status, printed) = client
            .attach_console(&submitted, input(), is_terminal, |update| reporter.observe(id, update))
            .await?;
        if let Some(advice) =
            status.job_record.progress.mpi.as_ref().and_then(|mpi| mpi.advice.as_ref())
        {
            eprintln!("gridspan: {advice}");
        }
        if has_restarted_from_a_file(&status) {
            eprintln!(
                "gridspan: job {id} went on from a restart file. What the ranks had printed \
                 after that file may be in the output twice"
            );
        }
        let comparison = client.require_own_versions(&status).await;
        let delivery = client.deliver(&status).await;
        mark.is_in_use = delivery.is_err();
        let mut exit_code = 0;
        for error in [delivery, printed, comparison].into_iter().filter_map(Result::err) {
            exit_code = report_error(&error);
        }
        if let Err(error) = Client::result_of(&status) {
            let own = status.job_record.progress.mpi.as_ref().and_then(|mpi| mpi.exit_code);
            let code = report_error(&error);
            return Ok(own
                .filter(|_| matches!(status.outcome, Some(Outcome::Failed(_))))
                .unwrap_or(code));
        }
        Ok(exit_code)
    }
}

/// A program that calls for its checkpoints has chosen their moments. One that writes files has not.
fn has_restarted_from_a_file(status: &JobStatus) -> bool {
    let mut incarnations = status.job_record.progress.mpi.iter().flat_map(|mpi| &mpi.incarnations);
    matches!(&status.spec.work, Work::Mpi(work) if work.trigger != Trigger::Call)
        && incarnations.any(|it| it.from_checkpoint > 0)
}

/// Runs `job` for its exit code. A signal cancels what it has submitted through `client`, and a
/// second does not wait for that.
pub(super) async fn cancel_on_signal(
    client: &Client,
    id: &str,
    job: impl Future<Output = Result<u8, Error>>,
) -> Result<u8, Error> {
    let mut job = pin!(job);
    let signal = tokio::select! {
        code = &mut job => return code,
        signal = next_signal() => signal,
    };
    let cancel = async {
        // A submission that has not left yet is dropped with `job`.
        let has_returned = tokio::select! {
            biased;
            () = client.stop_submitting() => false,
            _ = &mut job => true,
        };
        // A cancelled job still saves its files, for which it needs the folder that `job` serves.
        let mut rest = pin!(async {
            if !has_returned {
                drop(job.await);
            }
        });
        let mut cancelling = pin!(client.cancel_submitted(id));
        let cancelled = tokio::select! {
            biased;
            cancelled = &mut cancelling => cancelled,
            () = &mut rest => cancelling.await.map(|_| false),
        };
        match cancelled {
            Ok(true) => rest.await,
            Ok(false) => {}
            Err(error) => _ = report_error(&error),
        }
    };
    let second_signal = async {
        tokio::time::sleep(SAME_SIGNAL_WITHIN).await;
        next_signal().await
    };
    tokio::select! {
        () = cancel => {}
        _ = second_signal => eprintln!("gridspan: job {id} may still be running"),
    }
    Ok(128 + signal as u8)
}

pub async fn next_signal() -> i32 {
    let listen = |number| async move {
        match signal(SignalKind::from_raw(number)) {
            Ok(mut signals) => signals.recv().await.map_or(number, |()| number),
            Err(_) => std::future::pending().await,
        }
    };
    tokio::select! {
        number = listen(libc::SIGINT) => number,
        number = listen(libc::SIGTERM) => number,
    }
}

/// Standard input, or nothing if this command is in the background, where reading the terminal
/// would stop it.
fn input() -> Box<dyn AsyncRead + Unpin> {
    // SAFETY: neither call touches memory.
    let is_behind = unsafe { libc::tcgetpgrp(libc::STDIN_FILENO) != libc::getpgrp() };
    match std::io::stdin().is_terminal() && is_behind {
        true => Box::new(tokio::io::empty()),
        false => Box::new(tokio::io::stdin()),
    }
}

/// Reports an MPI job's restarts, and any wait that lasts more than a moment.
#[derive(Default)]
struct WaitReporter {
    halts: usize,
    wait: Option<String>,
    repeats: u32,
}

impl WaitReporter {
    /// About three seconds of the scheduler's updates.
    const REPEATS_BEFORE_REPORT: u32 = 12;

    fn observe(&mut self, id: &str, update: Result<&JobStatus, &Error>) {
        let wait = update.map_or_else(
            |error| Some(error.to_string()),
            |it| it.job_record.progress.waiting_for.clone(),
        );
        self.repeats = if wait == self.wait { self.repeats + 1 } else { 0 };
        self.wait = wait;
        if let Some(wait) =
            self.wait.as_ref().filter(|_| self.repeats == Self::REPEATS_BEFORE_REPORT)
        {
            eprintln!("gridspan: job {id} is waiting: {wait}");
        }
        let Some(mpi) = update.ok().and_then(|status| status.job_record.progress.mpi.as_ref())
        else {
            return;
        };
        for why in mpi
            .incarnations
            .iter()
            .filter(|incarnation| !incarnation.has_asked_for_rerun())
            .filter_map(|incarnation| incarnation.halted.as_ref())
            .skip(self.halts)
        {
            eprintln!("gridspan: job {id} is halted at checkpoint {}: {why}", mpi.checkpoint);
            self.halts += 1;
        }
    }
}
