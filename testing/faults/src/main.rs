use std::{
    env, fs,
    path::{self, PathBuf},
    process::{self, ExitCode},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser, Subcommand};
use gridspan_faults::{
    Record, Records, User,
    campaign::{self, count_calls},
    load::{self, Size},
    measure, random, scenarios,
};
use gridspan_lab::{IoFault, inject_io_fault};
use gridspan_model::workload::Event;
use gridspan_nemesis::{Counts, Fault};
use serde::Deserialize;

/// Faults on real processes under load. Exits with 0 only if every promise was kept
#[derive(Parser)]
struct Arguments {
    /// The program under test [default: the gridspan beside this program]
    #[arg(long, global = true)]
    gridspan: Option<PathBuf>,
    /// How many labs run at once
    #[arg(long, global = true, default_value_t = 1)]
    side_by_side: usize,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Runs the scripted scenarios whose names contain this, each on a lab of its own
    Scenarios { part: Option<String> },
    /// Runs random schedules of faults, each on a lab of its own
    Random {
        count: u64,
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
    },
    #[command(flatten)]
    Measure(measure::Command),
    /// Keeps the cluster of $GRIDSPAN_HOME busy, and records every call
    Record {
        #[command(flatten)]
        user: UserOptions,
        #[arg(long)]
        seconds: u64,
        /// How many jobs are followed at once
        #[arg(long, default_value_t = 2)]
        users: u64,
        #[command(flatten)]
        size: Size,
    },
    /// Once the faults are over, waits for every job of these records, and fetches its result
    Audit {
        #[command(flatten)]
        user: UserOptions,
        #[arg(required = true)]
        records: Vec<PathBuf>,
    },
    /// Checks records against promises 1, 2 and 4
    Check(Check),
    /// Makes syncs hang or fail on hosts of a lab whose daemons have fault_injection.c preloaded
    Syncs {
        #[arg(value_parser = ["hang", "fail"])]
        how: String,
        for_s: f64,
        /// The names of their control files, in $GRIDSPAN_FAULT_INJECTION
        #[arg(required = true)]
        hosts: Vec<String>,
    },
    /// Counts faults by kind. Each line of these files is a workload's event, or the name of a kind
    Count { files: Vec<PathBuf> },
    /// Prints the name of every kind of fault
    Kinds,
}

#[derive(Args)]
struct UserOptions {
    /// The site of the user of $GRIDSPAN_HOME
    #[arg(long)]
    site: String,
    /// The record to append to
    #[arg(long)]
    record: PathBuf,
    /// For the jobs' inputs: a folder that the site exports
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    /// What to add to this machine's clock to get the one that the faults are timed by
    #[arg(long, default_value_t = 0.0, allow_hyphen_values = true)]
    clock_offset_s: f64,
}

#[derive(Args)]
struct Check {
    /// The site of each replica
    #[arg(long, value_delimiter = ',', required = true)]
    replicas: Vec<String>,
    /// One JSON object a line, as in docs/results/proof.md. Every two sites are taken to have a link
    #[arg(long)]
    faults: Option<PathBuf>,
    #[arg(required = true)]
    records: Vec<PathBuf>,
}

fn main() -> Result<ExitCode> {
    let Arguments { gridspan, side_by_side, command } = Arguments::parse();
    let binary =
        path::absolute(gridspan.unwrap_or(env::current_exe()?.with_file_name("gridspan")))?;
    let passed = match command {
        Command::Scenarios { part } => {
            let names =
                scenarios::names().filter(|name| name.contains(part.as_deref().unwrap_or("")));
            campaign::run(names, side_by_side, |name| scenarios::run(&binary, name))
        }
        Command::Random { count, first_seed } => {
            campaign::run(first_seed..first_seed + count, side_by_side, |&seed| {
                random::run(&binary, seed)
            })
        }
        Command::Measure(command) => command.run(&binary)?,
        Command::Record { user, seconds, users, size } => {
            record(&user.open(binary)?, Duration::from_secs(seconds), users, size).map(|()| true)?
        }
        Command::Audit { user, records } => {
            let (specs, user) = (Records::read(&records)?.specs, user.open(binary)?);
            specs.iter().try_for_each(|spec| user.settle(&spec.id)).map(|()| true)?
        }
        Command::Check(check) => check.run()?,
        Command::Syncs { how, for_s, hosts } => {
            let fault = if how == "hang" { IoFault::HangSyncs } else { IoFault::FailSyncs };
            inject_io_fault(&hosts, fault, for_s).map(|()| true)?
        }
        Command::Count { files } => count(&files).map(|()| true)?,
        Command::Kinds => {
            Fault::all().iter().for_each(|fault| println!("{fault}"));
            true
        }
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn count(files: &[PathBuf]) -> Result<()> {
    let mut counts = Counts::default();
    for file in files {
        for line in fs::read_to_string(file).with_context(|| file.display().to_string())?.lines() {
            if let Some(fault) = Fault::named(line) {
                counts.add(fault);
                continue;
            }
            let event = toml::de::ValueDeserializer::parse(line).and_then(Event::deserialize);
            counts.add_action(&event.with_context(|| format!("`{line}` is not a fault"))?.action);
        }
    }
    print!("{counts}");
    Ok(())
}

impl UserOptions {
    fn open(self, binary: PathBuf) -> Result<User> {
        fs::create_dir_all(&self.dir)?;
        let record = Arc::new(Record::append_to(&self.record, self.clock_offset_s)?);
        let (folder, current) = (self.dir.canonicalize()?, self.dir);
        let gridspan = Box::new(move || {
            let mut command = process::Command::new(&binary);
            command.current_dir(&current);
            command
        });
        Ok(User { site: self.site, gridspan, folder, record })
    }
}

fn record(user: &User, time: Duration, users: u64, size: Size) -> Result<()> {
    let stop = &AtomicBool::new(false);
    thread::scope(|scope| {
        let users = Vec::from_iter((0..users).map(|_| {
            let seed = u64::from(rand::random::<u32>());
            scope.spawn(move || {
                load::work(user, &format!("{}-{seed:x}", user.site), size, seed, stop)
            })
        }));
        thread::sleep(time);
        stop.store(true, Relaxed);
        users.into_iter().try_for_each(|user| user.join().unwrap())
    })
}

impl Check {
    fn run(self) -> Result<bool> {
        let records = Records::read(&self.records)?;
        ensure!(!records.calls.is_empty(), "the records hold no call");
        let faults = self.faults.map(fs::read_to_string).transpose().context("--faults")?;
        let faults = serde_json::Deserializer::from_str(faults.as_deref().unwrap_or(""));
        let faults = faults.into_iter().collect::<Result<_, _>>().context("--faults")?;
        let callers = records.calls.iter().map(|call| &call.site);
        let sites = std::collections::BTreeSet::from_iter(callers.chain(&self.replicas));
        let links =
            sites.iter().flat_map(|&one| sites.iter().map(|&other| [one.clone(), other.clone()]));
        let breaches = records.judge(self.replicas.clone(), links.collect(), faults);
        let mut counts = Counts::default();
        count_calls(&mut counts, &records);
        breaches.iter().for_each(|breach| println!("{breach}"));
        println!("{counts}{} breaches, {} torn lines", breaches.len(), records.torn_lines);
        Ok(breaches.is_empty())
    }
}
