//! `gridspan bench …`

use std::{
    env, fs,
    num::NonZeroUsize,
    path::PathBuf,
    process::{self, ExitCode},
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use clap::{Args, Subcommand, value_parser};
use gridspan_bench::{
    Client, Contender, Night, Part, Settings, Standard,
    load::{self, Queue},
};
use gridspan_floor::{floor, floor_without_relays};
use gridspan_lab::Options;
use gridspan_model::{Site, workload::Workload};
use serde_json::json;

use crate::lab::{Hosts, or_exit_2};

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Command {
    #[command(subcommand)]
    step: Option<Step>,
    #[command(flatten)]
    workload: Choice,
    #[command(flatten)]
    hosts: Hosts,
    /// Decides the data, the chunks' costs and which nodes the events hit [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// Time a plain master-worker program under the stock Open MPI instead, on the same links
    #[arg(long)]
    stock_mpi: bool,
    /// Give up after this many seconds [default: 2 minutes and 10 floors]
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u32>,
    /// Keep the job's report and the daemons' logs in this folder
    #[arg(long, value_name = "DIR")]
    logs: Option<PathBuf>,
    /// End with all the figures as one line of JSON
    #[arg(long)]
    json: bool,
}

/// The benchmark's steps, one at a time, for a cluster that is not a lab. Give each of them the same
/// workload, sizes and seed.
#[derive(Subcommand)]
enum Step {
    /// Writes the files that one site holds at the start
    Generate {
        #[command(flatten)]
        night: SeededChoice,
        /// [default: the model's site]
        #[arg(long)]
        site: Option<Site>,
        /// Only part K (from 0) of N of the survey; the model goes with part 0
        #[arg(long, value_name = "K/N", default_value = "0/1")]
        part: Part,
        #[arg(long)]
        dir: PathBuf,
    },
    /// Submits the job to the cluster of $GRIDSPAN_HOME, times it and fetches its result
    Job {
        #[command(flatten)]
        night: SeededChoice,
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
    },
    /// Checks every bit of a result; needs neither the survey nor the model
    Check {
        #[command(flatten)]
        night: SeededChoice,
        #[arg(long)]
        result: PathBuf,
        /// Only part K (from 0) of N of the cells
        #[arg(long, value_name = "K/N", default_value = "0/1")]
        part: Part,
    },
    /// Times MPI's collectives on a lab of its own, and prints a table
    Collectives(crate::bench_collectives::Command),
    /// Times many jobs that are queued at once on a lab of its own, then small jobs behind a night
    Queue {
        #[command(flatten)]
        lab: OwnLab,
        #[arg(long, default_value = "20")]
        jobs: NonZeroUsize,
        /// They sit at the sites in turn, and the last has a higher priority
        #[arg(long, default_value = "4")]
        users: NonZeroUsize,
        /// Each job is this part of the night
        #[arg(long, default_value_t = 0.1, value_parser = above_zero)]
        part: f64,
    },
    /// Runs night after night on a lab of its own, with one fault in each, and shows what leaks
    Soak {
        #[command(flatten)]
        lab: OwnLab,
        #[arg(long, default_value_t = 30)]
        nights: usize,
    },
    /// Measures an idle lab of its own, also after all nodes have reconnected and after a night
    Idle(OwnLab),
    /// Prints the time below which no schedule can finish
    Floor(Choice),
    /// Writes the workload, as shrunk and thinned, to workload.toml and topology.toml
    Write {
        #[command(flatten)]
        workload: Choice,
        #[arg(long)]
        dir: PathBuf,
    },
}

#[derive(Args)]
struct Choice {
    /// A workload file, or random:SEED
    #[arg(required = true)]
    workload: Option<String>,
    /// Divide every size and every time by this
    #[arg(long, value_name = "K", default_value_t = 1.0, value_parser = above_zero)]
    shrink: f64,
    /// Divide each site's nodes by this, and make nodes faster and chunks larger to match
    #[arg(long, value_name = "M", default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    thin: u32,
}

#[derive(Args)]
struct SeededChoice {
    #[command(flatten)]
    workload: Choice,
    #[arg(long)]
    seed: u64,
}

#[derive(Args)]
struct OwnLab {
    #[command(flatten)]
    workload: Choice,
    #[command(flatten)]
    hosts: Hosts,
    /// [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
}

impl OwnLab {
    fn load(&self) -> Result<(Night, Options)> {
        let workload = self.workload.load();
        let options = self.hosts.options(workload.topology.clone())?;
        Ok((Night { workload, seed: self.seed.unwrap_or_else(new_seed) }, options))
    }
}

fn new_seed() -> u64 {
    rand::random::<u32>().into()
}

fn above_zero(text: &str) -> Result<f64, &'static str> {
    let number = text.parse().ok().filter(|number: &f64| number.is_finite() && *number > 0.0);
    number.ok_or("not a number above 0")
}

impl Choice {
    fn name(&self) -> &str {
        self.workload.as_deref().unwrap_or_default()
    }

    fn load(&self) -> Workload {
        or_exit_2(gridspan_bench::load(self.name())).shrink(self.shrink).thin(self.thin)
    }
}

impl SeededChoice {
    fn load(&self) -> Night {
        Night { workload: self.workload.load(), seed: self.seed }
    }
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        let passed = match self.step {
            Some(step) => step.run()?,
            None => self.run_on_a_lab()?,
        };
        Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    fn run_on_a_lab(self) -> Result<bool> {
        let (name, workload) = (self.workload.name(), self.workload.load());
        let floor_s = or_exit_2(floor(&workload).context(name.to_owned())).seconds;
        let settings = Settings {
            workload: name.to_owned(),
            shrink: self.workload.shrink,
            thin: self.workload.thin,
            contender: if self.stock_mpi { Contender::StockMpi } else { Contender::Gridspan },
            floor_s,
            timeout: self.timeout.map_or(patience(floor_s), |it| Duration::from_secs(it.into())),
            logs: self.logs,
        };
        let options = self.hosts.options(workload.topology.clone())?;
        let night = Night { workload, seed: self.seed.unwrap_or_else(new_seed) };
        let report = gridspan_bench::run(&night, &settings, options)?;
        println!("{report}");
        if self.json {
            println!("{}", serde_json::to_string(&report)?);
        }
        Ok(report.counts())
    }
}

fn patience(floor_s: f64) -> Duration {
    Duration::from_secs_f64(120.0 + 10.0 * floor_s)
}

impl Step {
    /// False if a check found a wrong result.
    fn run(self) -> Result<bool> {
        match self {
            Self::Generate { night, site, part, dir } => {
                let night = night.load();
                let site = site.unwrap_or(night.workload.model.at);
                let known = night.workload.topology.site(site);
                or_exit_2(known.with_context(|| format!("--site: the workload has no `{site}`")));
                gridspan_bench::generate(&night, site, part, &dir)?;
            }
            Self::Job { night, dir, output, id, records } => {
                let id = id.unwrap_or(format!("bench-{}", UNIX_EPOCH.elapsed()?.as_millis()));
                time_job(&night.load(), &id, std::path::absolute(dir)?, records, output)?;
            }
            Self::Check { night, result, part } => {
                let verdict =
                    gridspan_bench::check(&night.load(), &result, part, Standard::EveryBit)?;
                let (correct, digest) = (verdict.is_correct(), gridspan_bench::digest(&result)?);
                println!("{verdict}\n{}", json!({ "correct": correct, "result_digest": digest }));
                return Ok(correct);
            }
            Self::Collectives(command) => command.run()?,
            Self::Queue { lab, jobs, users, part } => {
                let (night, options) = lab.load()?;
                let queue = Queue { jobs: jobs.get(), users: users.min(jobs).get(), part };
                load::queue(&night, queue, options)?;
            }
            Self::Soak { lab, nights } => {
                lab.load().and_then(|(night, options)| load::soak(night, nights, options))?;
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
) -> Result<()> {
    let (binary, floor_s) = (env::current_exe()?, floor(&night.workload)?.seconds);
    let (gridspan, start) = (|| process::Command::new(&binary), Instant::now());
    let client = Client { gridspan: &gridspan, id, deadline: start + patience(floor_s) };
    client.submit(night, &dir.to_string_lossy(), records)?;
    eprintln!("{id} was submitted after {:.2} s", start.elapsed().as_secs_f64());
    client.wait()?;
    let makespan_s = start.elapsed().as_secs_f64();
    eprintln!("{id} was saved after {makespan_s:.2} s");
    client.fetch(&output)?;
    let (status, ratio) = (client.status()?, makespan_s / floor_s);
    let (digest, sites) = (status.result_digest, status.sites);
    let report = json!({
        "id": id, "makespan_s": makespan_s, "floor_s": floor_s, "ratio": ratio, "paced": true,
        "result_digest": digest, "sites": sites,
    });
    println!("{report}");
    Ok(())
}

fn print_floor(workload: &Workload) -> Result<()> {
    let (best, direct) = (floor(workload)?, floor_without_relays(workload).ok());
    let report = json!({
        "floor_s": best.seconds,
        "floor_without_relays_s": direct.map(|floor| floor.seconds),
        "one_best_split": best.shares,
    });
    println!("{report}");
    Ok(())
}
