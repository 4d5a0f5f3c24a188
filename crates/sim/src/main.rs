//! The simulator's command line.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::ensure;
use clap::{Args, Parser};
use gridspan_model::workload::Workload;
use gridspan_sim::{Campaign, Night, Trace, Verdict};
use rayon::prelude::*;

/// Runs Gridspan's own decisions in virtual time. RAYON_NUM_THREADS bounds the cores that it uses.
#[derive(Parser)]
enum Command {
    /// Run many seeds of random faults, and check the promises
    Seeds {
        #[arg(default_value_t = 500)]
        count: u64,
        #[arg(long, default_value_t = 0)]
        first: u64,
    },
    /// Replay one seed
    Seed {
        seed: u64,
        /// Print every event
        #[arg(long)]
        trace: bool,
    },
    /// Time workloads against their floors
    Night {
        /// Workload files, or numbers of random workloads
        #[arg(required = true)]
        workloads: Vec<String>,
        #[command(flatten)]
        scale: Scale,
        /// Print the job's log as well
        #[arg(long)]
        notes: bool,
        /// Print every event
        #[arg(long)]
        trace: bool,
    },
    /// Time many random workloads
    Random {
        #[arg(default_value_t = 200)]
        count: u64,
        #[arg(long, default_value_t = 0)]
        first: u64,
        #[command(flatten)]
        scale: Scale,
    },
}

#[derive(Args, Clone, Copy)]
struct Scale {
    /// Divide every size and time by this
    #[arg(long, default_value_t = 1.0)]
    shrink: f64,
    /// Divide the nodes by this, and make each as much faster
    #[arg(long, default_value_t = 1)]
    thin: u32,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Also measure the processor time that the gateways and replicas take to decide
    #[arg(long)]
    cpu: bool,
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Seeds { count, first } => {
            let campaign = Campaign::run(first..first + count, |failure| println!("{failure}"));
            println!("{campaign}");
            ensure!(campaign.failures.is_empty(), "some seeds failed");
            Ok(())
        }
        Command::Seed { seed, trace } => {
            let verdict = Verdict::of_seed(seed, if trace { Trace::Print } else { Trace::Off });
            ensure!(verdict.passed(), "{verdict}");
            println!("{verdict}");
            Ok(())
        }
        Command::Night { workloads, scale, notes, trace } => {
            let nights: Vec<_> =
                workloads.par_iter().map(|name| scale.simulate(name, trace)).collect();
            for (name, night) in workloads.iter().zip(nights) {
                let night = night.map_err(|error| error.context(name.clone()))?;
                println!("{name}: {night}\n");
                for note in night.notes.iter().filter(|_| notes) {
                    println!("{:9.2} {:?} {}", note.at_s, note.site, note.text);
                }
            }
            Ok(())
        }
        Command::Random { count, first, scale } => random(first, count, scale),
    }
}

impl Scale {
    fn simulate(self, name: &str, trace: bool) -> anyhow::Result<Night> {
        let workload = match name.parse() {
            Ok(number) => gridspan_floor::random_workload(number)?,
            Err(_) => {
                let folder = Path::new(name).parent().map(PathBuf::from).unwrap_or_default();
                Workload::parse(name, &fs::read_to_string(name)?, |file| {
                    fs::read_to_string(folder.join(file))
                })?
            }
        };
        let trace = if trace { Trace::Print } else { Trace::Off };
        Night::simulate(&workload.shrink(self.shrink).thin(self.thin), self.seed, trace, self.cpu)
    }
}

/// Prints them from the best to the worst.
fn random(first: u64, count: u64, scale: Scale) -> anyhow::Result<()> {
    let simulate = |number: u64| (number, scale.simulate(&number.to_string(), false));
    let mut nights = Vec::new();
    for (number, night) in (first..first + count).into_par_iter().map(simulate).collect::<Vec<_>>()
    {
        match night {
            Ok(night) => nights.push((number, night)),
            Err(error) => println!("workload {number}: {error}"),
        }
    }
    nights.sort_by(|a, b| a.1.ratio().total_cmp(&b.1.ratio()));
    println!("workload   ratio  floor_s   tail_s  wide area");
    for (number, night) in &nights {
        let (ratio, tail_s) = (night.ratio(), night.makespan_s - night.last_chunk_s());
        println!(
            "{number:8}{ratio:8.3}{:9.1}{tail_s:9.2}{:11.2}",
            night.floor_s,
            night.wide_surveys()
        );
    }
    ensure!(count > 0 && nights.len() as u64 == count, "not every workload gave a result");
    let at = |part: f64| nights[((nights.len() - 1) as f64 * part).round() as usize].1.ratio();
    println!("median {:.3}, nine in ten within {:.3}, worst {:.3}", at(0.5), at(0.9), at(1.0));
    Ok(())
}
