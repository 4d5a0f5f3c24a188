//! The subcommands of `gridspan bench`.

use std::{
    fs,
    num::NonZeroUsize,
    path::PathBuf,
    process,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use clap::Subcommand;
use gridspan_bench::{
    Client, Night, Part, TABLE_TIMEOUT, Tolerance, Unfinished,
    load::{self, Queue},
};
use gridspan_floor::{Run, floor, floor_without_relays, limit, warm_floor};
use gridspan_model::{Site, workload::Workload};
use serde_json::json;

use super::{
    collectives, default_timeout,
    options::{LabOptions, NightOptions, WorkloadOptions, above_zero},
    short_jobs,
};
use crate::input::or_exit_2;

/// `generate`, `job` and `check` are the benchmark's steps, for a cluster that is not a lab. Give
/// each of them the same workload, sizes and seed.
#[derive(Subcommand)]
pub enum Step {
    /// Writes the files that one site holds at the start
    Generate {
        #[command(flatten)]
        night: NightOptions,
        /// [default: the model's site]
        #[arg(long)]
        site: Option<Site>,
        /// Only part K (from 0) of N of the survey; the model goes with part 0
        #[arg(long, value_name = "K/N", default_value = "0/1")]
        part: Part,
        #[arg(long)]
        dir: PathBuf,
    },
    /// Submits the job to the cluster of $GRIDSPAN_HOME, times it, says where the time went, and fetches its result
    Job {
        #[command(flatten)]
        night: NightOptions,
        /// Where the files were generated; %site stands for each holder's name
        #[arg(long)]
        dir: PathBuf,
        #[arg(long)]
        output: PathBuf,
        /// [default: a new one]
        #[arg(long)]
        id: Option<String>,
        /// A file on each node, to which kernels add a line: chunk, start, end, cost
        #[arg(long, value_name = "FILE")]
        records: Option<String>,
        /// Give up after this many seconds [default: 2 minutes and 10 floors]
        #[arg(long, value_name = "SECONDS")]
        timeout: Option<u32>,
    },
    /// Stages the survey on the cluster of $GRIDSPAN_HOME
    Stage {
        #[command(flatten)]
        night: NightOptions,
        /// Where the files were generated; %site stands for each holder's name
        #[arg(long)]
        dir: PathBuf,
    },
    /// Checks every bit of a result; needs neither the survey nor the model
    Check {
        #[command(flatten)]
        night: NightOptions,
        #[arg(long)]
        result: PathBuf,
        /// Only part K (from 0) of N of the cells
        #[arg(long, value_name = "K/N", default_value = "0/1")]
        part: Part,
    },
    /// Times MPI's collectives on a lab of its own, and prints a table
    Collectives(collectives::Command),
    /// Times many jobs that are queued at once on a lab of its own, then small jobs behind a night
    Queue {
        #[command(flatten)]
        lab: LabOptions,
        #[arg(long, default_value = "20")]
        jobs: NonZeroUsize,
        /// They sit at the sites in turn, and the last has a higher priority
        #[arg(long, default_value = "4")]
        users: NonZeroUsize,
        /// Each job is this part of the night
        #[arg(long, default_value_t = 0.1, value_parser = above_zero)]
        part: f64,
    },
    /// Times many short jobs on a lab of its own: six sites of eight slots, 40 ms apart
    #[command(subcommand)]
    Jobs(short_jobs::Command),
    /// Runs night after night on a lab of its own, with one fault in each, and shows what leaks
    Soak {
        #[command(flatten)]
        lab: LabOptions,
        #[arg(long, default_value_t = 30)]
        nights: usize,
        /// Give each night new data and this fault, for 3 s at a random place and time, and show its
        /// time over the floor. `gridspan-faults kinds` lists the names, such as 'link: blips'
        #[arg(long, value_name = "NAME")]
        fault: Option<String>,
    },
    /// Measures an idle lab of its own, also after all nodes have reconnected and after a night
    Idle(LabOptions),
    /// Prints the time below which no schedule can finish
    Floor(WorkloadOptions),
    /// Writes the workload, as shrunk and thinned, to workload.toml and topology.toml
    Write {
        #[command(flatten)]
        workload: WorkloadOptions,
        #[arg(long)]
        dir: PathBuf,
    },
}

impl Step {
    /// False if a check found a wrong result.
    pub fn run(self) -> Result<bool> {
        match self {
            Self::Generate { night, site, part, dir } => {
                let night = night.load();
                let site = site.unwrap_or(night.workload.model.at);
                let known = night.workload.topology.site(site);
                or_exit_2(known.with_context(|| format!("--site: the workload has no `{site}`")));
                gridspan_bench::generate(&night, site, part, &dir)?;
            }
            Self::Job { night, dir, output, id, records, timeout } => {
                let id = id.unwrap_or(format!("bench-{}", UNIX_EPOCH.elapsed()?.as_millis()));
                let timeout = timeout.map(|seconds| Duration::from_secs(seconds.into()));
                time_job(&night.load(), &id, std::path::absolute(dir)?, records, output, timeout)?;
            }
            Self::Stage { night, dir } => {
                let (night, binary) = (night.load(), crate::product()?);
                let deadline = Instant::now() + default_timeout(floor(&night.workload)?.seconds);
                let client =
                    Client { gridspan: &|| process::Command::new(&binary), id: "", deadline };
                print!("{}", client.stage(&night, &std::path::absolute(dir)?.to_string_lossy())?);
            }
            Self::Check { night, result, part } => {
                let verdict =
                    gridspan_bench::check(&night.load(), &result, part, Tolerance::EveryBit)?;
                let (correct, digest) = (verdict.is_correct(), gridspan_bench::digest(&result)?);
                println!("{verdict}\n{}", json!({ "correct": correct, "result_digest": digest }));
                return Ok(correct);
            }
            Self::Collectives(command) => command.run()?,
            Self::Jobs(command) => command.run()?,
            Self::Queue { lab, jobs, users, part } => {
                let (night, options) = lab.load()?;
                let queue = Queue { jobs: jobs.get(), users: users.min(jobs).get(), part };
                load::queue(&night, queue, options)?;
            }
            Self::Soak { lab, nights, fault } => {
                let (night, options) = lab.load()?;
                match fault {
                    Some(name) => load::nights_with(&name, night, nights, options)?,
                    None => load::soak(night, nights, options)?,
                }
            }
            Self::Idle(lab) => {
                lab.load().and_then(|(night, options)| load::idle(night, options))?
            }
            Self::Floor(workload) => print_floor(&workload.load())?,
            Self::Write { workload, dir } => {
                let workload = workload.load();
                fs::create_dir_all(&dir)?;
                fs::write(dir.join("topology.toml"), toml::to_string(&workload.topology)?)?;
                let workload = workload.with_topology("topology.toml");
                fs::write(dir.join("workload.toml"), toml::to_string(&workload)?)?;
            }
        }
        Ok(true)
    }
}

fn time_job(
    night: &Night,
    id: &str,
    dir: PathBuf,
    records: Option<String>,
    output: PathBuf,
    timeout: Option<Duration>,
) -> Result<()> {
    let binary = crate::product()?;
    let floor_s = if night.run > 0 { warm_floor } else { floor }(&night.workload)?.seconds;
    let limit_s = stated_limit(
        &night.workload,
        if night.run > 0 { Run::Later } else { Run::First },
        floor_s,
    )?;
    let gridspan = || process::Command::new(&binary);
    let client = |time| Client { gridspan: &gridspan, id, deadline: Instant::now() + time };
    let start = Instant::now();
    let timed = client(timeout.unwrap_or(default_timeout(floor_s)));
    timed.submit(night, &dir.to_string_lossy(), records)?;
    eprintln!("{id} was submitted after {:.2} s", start.elapsed().as_secs_f64());
    let saved = timed.wait();
    let makespan_s = start.elapsed().as_secs_f64();
    let table = client(TABLE_TIMEOUT).table();
    table.iter().for_each(|table| eprint!("{table}"));
    if saved.is_err() {
        println!("{}", json!(Unfinished::new(floor_s, limit_s, table)));
        return saved;
    }
    eprintln!(
        "{id} was saved after {makespan_s:.2} s; the floor is {floor_s:.2} s, and the limit {limit_s:.2}"
    );
    let client = client(default_timeout(floor_s));
    client.fetch(&output)?;
    let (status, ratio) = (client.status()?, makespan_s / floor_s);
    let (digest, sites) = (status.result_digest, status.sites);
    let report = json!({
        "id": id, "makespan_s": makespan_s, "floor_s": floor_s, "ratio": ratio, "paced": true,
        "result_digest": digest, "sites": sites, "limit_s": limit_s, "where": table,
    });
    println!("{report}");
    Ok(())
}

/// With the gateways that the workload states, and the store hosts that a lab gives it.
fn stated_limit(workload: &Workload, run: Run, floor_s: f64) -> Result<f64> {
    Ok(limit(workload, run, workload.topology.gateways.count, floor_s)?)
}

fn print_floor(workload: &Workload) -> Result<()> {
    let (best, direct) = (floor(workload)?, floor_without_relays(workload).ok());
    let report = json!({
        "floor_s": best.seconds,
        "limit_s": stated_limit(workload, Run::First, best.seconds)?,
        "floor_without_relays_s": direct.map(|floor| floor.seconds),
        "one_best_split": best.shares,
    });
    println!("{report}");
    Ok(())
}
