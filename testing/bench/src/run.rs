//! One benchmark run, from an empty lab to its report.

use std::{
    env, fs,
    path::{Path, PathBuf},
    process,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use gridspan_lab::{Folder, Lab, Lateness, LinkBytes, Options, ProcessReport};
use gridspan_model::{
    Site,
    workload::{Action, Victim, Workload},
};
use gridspan_paced::{SITE_PLACEHOLDER, now_s};
use gridspan_report::Table;
use nix::sys::{statfs, statvfs::statvfs};
use procfs::{Current, Meminfo};
use rayon::prelude::*;
use serde::Serialize;
use tempfile::TempDir;

use crate::{
    Client, JobStatus, Night, Part, Report, Tolerance, Unfinished, check, digest,
    events::{EventRunner, Firing},
    generate, job,
    progress::{NIGHT, Progress, records_file},
    stock,
};

const MEMORY_FOLDER: &str = "/dev/shm";
pub(crate) const RESULT_FILE: &str = "image.bin";
const REPORT_FILE: &str = "report.html";
/// For what follows the job: fetching its result, or asking why there is none.
const FETCH_TIMEOUT: Duration = Duration::from_secs(600);
const DIAGNOSTICS_TIMEOUT: Duration = Duration::from_secs(20);
/// Longer than a gateway waits for the daemons that it asks. Submitting gets at least as long, since
/// a job that was never accepted has no table.
pub const TABLE_TIMEOUT: Duration = Duration::from_secs(90);

/// The system that a benchmark times.
#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Contender {
    Gridspan,
    /// A plain master-worker program under Open MPI, on the open lab.
    StockMpi,
}

/// How one benchmark is run, beside its workload and its lab.
#[derive(Clone, Serialize)]
pub struct Settings {
    pub workload: String,
    pub shrink: f64,
    pub thin: u32,
    pub scale: f64,
    pub contender: Contender,
    #[serde(skip)]
    pub floor_s: f64,
    /// Of a run with no events, whose survey already lies wherever it is wanted.
    pub warm_floor_s: f64,
    #[serde(skip)]
    pub limit_s: f64,
    pub warm_limit_s: f64,
    #[serde(rename = "staged")]
    pub is_staged: bool,
    #[serde(skip)]
    pub timeout: Duration,
    /// Where to keep the job's report and the daemons' logs. Those of a run that fails are kept in
    /// any case.
    #[serde(skip)]
    pub logs: Option<PathBuf>,
}

impl Settings {
    pub(crate) fn floor_of(&self, night: &Night) -> f64 {
        if night.run > 0 { self.warm_floor_s } else { self.floor_s }
    }

    pub(crate) fn limit_of(&self, night: &Night) -> f64 {
        if night.run > 0 { self.warm_limit_s } else { self.limit_s }
    }
}

/// What was seen between submitting the job and its being saved.
pub(crate) struct Observation {
    pub(crate) started_s: f64,
    pub(crate) makespan: Duration,
    pub(crate) firings: Vec<Firing>,
    pub(crate) progress: Progress,
    /// Before and after.
    pub(crate) bytes: [Vec<LinkBytes>; 2],
    pub(crate) lateness: [Lateness; 2],
    pub(crate) processes: [Vec<ProcessReport>; 2],
    pub(crate) table: Option<Table>,
}

pub fn run(night: &Night, settings: &Settings, options: Options) -> Result<Report> {
    let stock = settings.contender == Contender::StockMpi;
    if stock { stock::can_run(&night.workload) } else { job::kernel().map(drop) }?;
    let options = Options { seed: night.seed, open: stock, bare: stock, ..options };
    let lab = Lab::start(choose_folder(&night.workload)?, options)?;
    let outcome = run_on(&lab, night, settings);
    let flawless = outcome.as_ref().is_ok_and(|report| report.counts() && report.crashes == 0);
    if settings.logs.is_some() || !flawless {
        let fresh = || TempDir::with_prefix("gridspan-logs-").map(TempDir::keep);
        let folder = settings.logs.clone().map_or_else(fresh, Ok)?;
        lab.save_logs(&folder)?;
        eprintln!("the logs are in {}", folder.display());
    }
    outcome
}

fn run_on(lab: &Lab, night: &Night, settings: &Settings) -> Result<Report> {
    if !lab.options().bare {
        lab.wait_until_whole()?;
    }
    let (mut report, survivor) = (None, survivor(&night.workload));
    for night in night.series() {
        let latest = run_once(lab, &night, settings, survivor)?;
        if night.run + 1 < night.workload.runs && settings.logs.is_some() {
            eprintln!("{latest}\n");
        }
        report = Some(latest.after(report));
    }
    Ok(report.expect("a workload has a run"))
}

fn run_once(lab: &Lab, night: &Night, settings: &Settings, survivor: Site) -> Result<Report> {
    let sites = Vec::from_iter(lab.options().sites());
    sites.par_iter().try_for_each(|&site| generate(night, site, Part::WHOLE, &lab.dir(site)))?;
    if night.run == 0 {
        lab.snapshot()?;
        eprintln!("the lab is up and the data made; the floor is {:.2} s", settings.floor_s);
    }
    let (observation, result, status, tolerance) = match settings.contender {
        Contender::Gridspan => {
            let (observation, result, status) = run_job(lab, night, settings, survivor)?;
            (observation, result, Some(status), Tolerance::EveryBit)
        }
        Contender::StockMpi => {
            let result = lab.dir(night.workload.model.at).join(RESULT_FILE);
            (stock::run(lab, night, settings.timeout)?, result, None, Tolerance::AnyOrder)
        }
    };
    let (verdict, digest) = (check(night, &result, Part::WHOLE, tolerance)?, digest(&result)?);
    if let Some(JobStatus { result_digest: reported, .. }) = &status {
        ensure!(
            *reported == digest,
            "the saved result's digest is {reported}, the fetched one's {digest}"
        );
    }
    Report::new(lab, night, settings, observation, status, (verdict, digest))
}

fn run_job(
    lab: &Lab,
    night: &Night,
    settings: &Settings,
    survivor: Site,
) -> Result<(Observation, PathBuf, JobStatus)> {
    let timeout = settings.timeout;
    let id = format!("bench-{}-{}", night.seed, night.run + 1);
    let (at_home, at_survivor) =
        (|| lab.gridspan(night.workload.model.at), || lab.gridspan(survivor));
    let client = |gridspan, time| Client { gridspan, id: &id, deadline: Instant::now() + time };
    let folder = lab.folder().export(SITE_PLACEHOLDER).display().to_string();
    if settings.is_staged && night.run == 0 {
        let began = Instant::now();
        let staged = client(&at_home, timeout).stage(night, &folder)?;
        eprintln!("{staged}the survey was staged in {:.2} s", began.elapsed().as_secs_f64());
    }
    let observation = observe(lab, &night.workload, || {
        let records = records_file(lab, NIGHT, SITE_PLACEHOLDER).display().to_string();
        client(&at_home, timeout.max(TABLE_TIMEOUT)).submit(night, &folder, Some(records))?;
        client(&at_survivor, timeout).wait()
    });
    let table = client(&at_survivor, TABLE_TIMEOUT).table();
    let observation = match observation {
        Ok(observation) => Observation { table, ..observation },
        Err(error) => {
            eprint!("{}", client(&at_survivor, DIAGNOSTICS_TIMEOUT).diagnostics());
            return Err(error.context(Unfinished::new(
                settings.floor_of(night),
                settings.limit_of(night),
                table,
            )));
        }
    };
    let (client, result) =
        (client(&at_survivor, FETCH_TIMEOUT), lab.dir(survivor).join(RESULT_FILE));
    client.fetch(&result)?;
    if let Some(logs) = &settings.logs {
        let report = lab.dir(survivor).join(REPORT_FILE);
        client.report(&report)?;
        fs::create_dir_all(logs)?;
        fs::copy(report, logs.join(REPORT_FILE))?;
    }
    Ok((observation, result, client.status()?))
}

/// Times `job`, and fires the workload's events meanwhile.
pub(crate) fn observe(
    lab: &Lab,
    workload: &Workload,
    job: impl FnOnce() -> Result<()>,
) -> Result<Observation> {
    let (mut progress, processes, bytes) = (Progress::new(lab)?, lab.processes()?, lab.bytes()?);
    let (lateness, started_s) = (lab.lateness()?, now_s());
    let (makespan, firings) = EventRunner::new(lab, workload)?.run_beside(&mut progress, job)?;
    let (bytes, processes) = ([bytes, lab.bytes()?], [processes, lab.processes()?]);
    let lateness = [lateness, lab.lateness()?];
    progress.catch_up()?;
    Ok(Observation {
        started_s,
        makespan,
        firings,
        progress,
        bytes,
        lateness,
        processes,
        table: None,
    })
}

/// Where to wait for the job: at the submitter's site, unless an event takes that away.
fn survivor(workload: &Workload) -> Site {
    let is_lost = |name: Site| {
        workload.events.iter().any(|event| match &event.action {
            Action::Kill { what, site, .. } | Action::Pause { what, site, .. } => {
                (*what, *site) == (Victim::Site, Some(name))
            }
            Action::Partition { sites, .. } => event.for_s.is_none() && sites.contains(&name),
            _ => false,
        })
    };
    let others = workload.topology.sites.iter().map(|site| site.name);
    let home = workload.model.at;
    [home].into_iter().chain(others).find(|&site| !is_lost(site)).unwrap_or(home)
}

/// Dozens of emulated disks would share one real one, so memory serves them better if there is room.
pub(crate) fn choose_folder(workload: &Workload) -> Result<Folder> {
    // The caches hold most of the survey again. A site's hosts each keep the model, and its
    // partials come to a few images.
    let copies = (workload.topology.sites.len() * 8) as f64;
    let needed =
        1e9 * (2.5 * workload.survey.gb + copies * (workload.model.gb + workload.image.gb));
    let room =
        statvfs(MEMORY_FOLDER).map_or(0, |memory| memory.blocks_available() * memory.block_size());
    let fits = room.min(Meminfo::current()?.mem_available.unwrap_or(0)) as f64 > needed;
    let parent = if fits { MEMORY_FOLDER.into() } else { env::temp_dir() };
    let own = || parent.join(format!("gridspan-bench-{}", process::id()));
    Folder::new(Folder::chosen().unwrap_or_else(own))
}

pub(crate) fn is_in_memory(folder: &Path) -> bool {
    statfs::statfs(folder).is_ok_and(|system| system.filesystem_type() == statfs::TMPFS_MAGIC)
}
