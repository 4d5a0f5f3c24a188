//! The night as an ordinary job, through the ordinary client.

use std::{
    env,
    io::Read,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use gridspan_model::Site;
use gridspan_paced::{CHUNKS_VARIABLE, SITE_PLACEHOLDER};
use gridspan_report::Table;
use serde::{Deserialize, Serialize};

use crate::{
    Night,
    night::{BOXES_FILE, MODEL_FILE},
};

const KERNEL: &str = "gridspan-paced";
/// The client's exit codes for "refused" and "outcome unknown", after which it may be asked again.
const WORTH_RETRYING: [i32; 2] = [3, 4];
const INCOMPLETE: i32 = 5;
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// A way to run `gridspan` as a user, for one job.
pub struct Client<'a> {
    pub gridspan: &'a (dyn Fn() -> Command + Sync),
    pub id: &'a str,
    pub deadline: Instant,
}

/// The part of `gridspan status ID --json` that the benchmark reads.
#[derive(Debug, Serialize, Deserialize)]
pub struct JobStatus {
    pub result_digest: String,
    pub sites: Vec<SiteStatus>,
}

/// One site's part of a [`JobStatus`].
#[derive(Debug, Serialize, Deserialize)]
pub struct SiteStatus {
    pub site: Site,
    pub chunks: u64,
    pub finished_s: Option<f64>,
}

impl Client<'_> {
    /// `folder` holds the generated files; `%site` in it stands for each holder's name.
    pub fn submit(&self, night: &Night, folder: &str, records: Option<String>) -> Result<()> {
        self.submit_at_priority(night, folder, records, 0)
    }

    pub(crate) fn submit_at_priority(
        &self,
        night: &Night,
        folder: &str,
        records: Option<String>,
        priority: i8,
    ) -> Result<()> {
        let (workload, arguments) = (&night.workload, night.kernel_arguments("{model}", records));
        let at = |site: Site| folder.replace(SITE_PLACEHOLDER, &site.to_string());
        let mut words = vec!["submit".to_owned(), format!("--id={}", self.id)];
        words.extend(survey_options(night, folder));
        words.extend([
            format!("--priority={priority}"),
            format!("--broadcast=model={}/{MODEL_FILE}", at(workload.model.at)),
            format!("--reduce=sum:{}", workload.image.dtype.as_str()),
            format!("--cells={}", workload.image_geometry().cells()),
        ]);
        words.extend(crop_option(night, folder));
        words.extend((!workload.is_ordered_by_place()).then(|| "--order=survey".to_owned()));
        if let Some(batch) = night.batch() {
            let ranges = batch.ranges().map(|range| format!("{}-{}", range.start, range.end - 1));
            words.push(format!("--chunks={}", Vec::from_iter(ranges).join(",")));
        }
        if workload.model.edit.is_some() {
            words.push(format!("--incremental=bench-{}", night.seed));
            words.push(format!("--env={CHUNKS_VARIABLE}={}", workload.survey.chunks()));
        }
        words.extend(workload.image_geometry().is_cropped().then(|| "--windows".to_owned()));
        words.extend(["--".to_owned(), kernel()?.display().to_string()]);
        words.extend(arguments.to_words());
        self.call(&words).map(drop)
    }

    /// Returns what the command printed. Caches that are too small for the survey are no failure.
    pub fn stage(&self, night: &Night, folder: &str) -> Result<String> {
        let mut words = [vec!["stage".to_owned()], survey_options(night, folder)].concat();
        words.extend(crop_option(night, folder).filter(|_| night.workload.is_ordered_by_place()));
        self.call(&words)
    }

    /// Returns when the result is saved.
    pub fn wait(&self) -> Result<()> {
        self.call(&["wait", self.id]).map(drop)
    }

    pub fn fetch(&self, output: &Path) -> Result<()> {
        self.call(&["fetch", self.id, "--output", &output.to_string_lossy()]).map(drop)
    }

    pub(crate) fn report(&self, output: &Path) -> Result<()> {
        self.call(&["report", self.id, "--output", &output.to_string_lossy()]).map(drop)
    }

    /// Where the job's time has gone so far. A run counts without it, so a failure is only printed.
    pub fn table(&self) -> Option<Table> {
        #[derive(Deserialize)]
        struct Answer {
            r#where: Table,
        }
        let json = self.call(&["report", self.id, "--table", "--json"]);
        let answer = json.and_then(|json| Ok(serde_json::from_str::<Answer>(&json)?));
        let answer = answer.inspect_err(|error| eprintln!("there is no table: {error:#}"));
        Some(answer.ok()?.r#where)
    }

    pub fn status(&self) -> Result<JobStatus> {
        let json = self.call(&["status", self.id, "--json"])?;
        serde_json::from_str(&json).context("cannot read `gridspan status ID --json`")
    }

    /// What Gridspan has to say about the job, for a run that went wrong.
    pub(crate) fn diagnostics(&self) -> String {
        let ask =
            |command| self.call(&[command, self.id]).unwrap_or_else(|error| format!("{error}\n"));
        ask("status") + &ask("logs")
    }

    fn call(&self, words: &[impl AsRef<str>]) -> Result<String> {
        let name = words[0].as_ref();
        loop {
            let mut command = (self.gridspan)();
            command.args(words.iter().map(AsRef::as_ref));
            let (code, stdout, stderr) = run_until(command, self.deadline)
                .with_context(|| format!("`gridspan {name}` did not end"))?;
            match code {
                Some(0) => return Ok(stdout),
                Some(INCOMPLETE) if name == "stage" => return Ok(stdout + &stderr),
                Some(code) if WORTH_RETRYING.contains(&code) && Instant::now() < self.deadline => {
                    eprintln!("`gridspan {name}` is tried again: {}", stderr.trim());
                    thread::sleep(RETRY_DELAY);
                }
                _ => bail!("`gridspan {name}` failed: {}", stderr.trim()),
            }
        }
    }
}

fn survey_options(night: &Night, folder: &str) -> Vec<String> {
    let inputs = night.holders().into_iter().enumerate().map(|(share, site)| {
        let folder = folder.replace(SITE_PLACEHOLDER, &site.to_string());
        format!("--input={site}:{folder}/{}", Night::survey_files(share))
    });
    inputs.chain([format!("--split=bytes:{}", night.workload.survey.chunk_bytes())]).collect()
}

fn crop_option(night: &Night, folder: &str) -> Option<String> {
    let model = night.workload.model_geometry();
    let shape = Vec::from_iter(model.shape().iter().map(u64::to_string)).join("x");
    let folder = folder.replace(SITE_PLACEHOLDER, &night.workload.model.at.to_string());
    model.is_cropped().then(|| format!("--crop=model=u8:{shape}:{folder}/{BOXES_FILE}"))
}

pub(crate) fn kernel() -> Result<PathBuf> {
    let kernel = env::current_exe()?.with_file_name(KERNEL);
    ensure!(kernel.exists(), "{} is missing: run `make build`", kernel.display());
    Ok(kernel)
}

/// The exit code, the standard output and the standard error.
fn run_until(mut command: Command, deadline: Instant) -> Result<(Option<i32>, String, String)> {
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let stdout = read_in_background(child.stdout.take().expect("piped"));
    let stderr = read_in_background(child.stderr.take().expect("piped"));
    let Ok(stdout) = stdout.recv_timeout(deadline - Instant::now()) else {
        child.kill().and_then(|()| child.wait())?;
        bail!("the time allowed has passed (see --timeout)");
    };
    Ok((child.wait()?.code(), stdout, stderr.recv()?))
}

fn read_in_background(mut pipe: impl Read + Send + 'static) -> mpsc::Receiver<String> {
    let (sender, text) = mpsc::channel();
    thread::spawn(move || {
        let mut bytes = Vec::new();
        let _ = pipe.read_to_end(&mut bytes);
        sender.send(String::from_utf8_lossy(&bytes).into_owned())
    });
    text
}
