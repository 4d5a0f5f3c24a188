//! The simulator's command line.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use clap::{Args, Parser};
use gridspan_floor::{Run, StoredFloor, Unevenness, limit};
use gridspan_model::workload::{Event, Workload};
use gridspan_simulator::{
    Caching, Campaign, Hardware, Night, Ratios, Trace, Verdict, load_workload,
};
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
        /// Workload files, numbers of random workloads, of uneven ones such as u7, of dense ones such as d7, or of leagues such as l7
        #[arg(required = true)]
        workloads: Vec<String>,
        #[command(flatten)]
        scale: Scale,
        /// Print the job's log as well
        #[arg(long)]
        notes: bool,
        /// Print the workload, and how busy the slots and links were as time went on
        #[arg(long)]
        timeline: bool,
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
        /// Long shots, costly stretches, mixed slots, large outputs and repeated runs
        #[arg(long)]
        uneven: bool,
        /// Leagues of 16 to 40 sites, with faults
        #[arg(long, conflicts_with = "uneven")]
        leagues: bool,
        #[command(flatten)]
        scale: Scale,
    },
    /// Solve for these workloads' floors, and store them in floors.json for the next build
    Floors {
        #[arg(required = true)]
        names: Vec<String>,
        #[arg(long, default_value = "workloads")]
        folder: PathBuf,
    },
    /// Time the workloads in ratios.txt
    Ratios {
        /// Only these
        names: Vec<String>,
        #[arg(long, default_value = "workloads")]
        folder: PathBuf,
        /// Take the mean of this many seeds
        #[arg(long, default_value_t = Ratios::SEEDS)]
        seeds: u64,
        #[arg(long, default_value_t = 0)]
        first: u64,
        /// Write the new values into ratios.txt
        #[arg(long, conflicts_with_all = ["names", "seeds", "first"])]
        record: bool,
    },
}

#[derive(Args)]
struct Scale {
    /// One more event, whose times are not shrunk
    #[arg(long)]
    event: Vec<String>,
    /// Divide every size and time by this
    #[arg(long, default_value_t = 1.0)]
    shrink: f64,
    /// Divide the nodes by this, and make each as much faster
    #[arg(long, default_value_t = 1)]
    thin: u32,
    /// Divide every size and every rate by this
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many gateways a site has
    #[arg(long, value_name = "N")]
    gateways: Option<u32>,
    /// Each gateway's interface, each way
    #[arg(long, value_name = "M")]
    gateway_mbit: Option<f64>,
    /// Also measure the processor time that the gateways and replicas take to decide
    #[arg(long)]
    cpu: bool,
    #[command(flatten)]
    caching: Caching,
    #[command(flatten)]
    hardware: Hardware,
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
        Command::Night { workloads, scale, notes, timeline, trace } => {
            let nights: Vec<_> =
                workloads.par_iter().map(|name| scale.simulate(name, trace)).collect();
            for (name, runs) in workloads.iter().zip(nights) {
                if timeline {
                    println!("{}", toml::to_string(&scale.workload(name)?)?);
                }
                let workload = scale.workload(name)?;
                let runs = runs.map_err(|error| error.context(name.clone()))?;
                for (number, night) in runs.into_iter().enumerate() {
                    println!("{name}: {night}");
                    if !scale.caching.has_rough_floor {
                        let mut workload = workload.clone();
                        workload.survey.staged |= scale.caching.is_staged;
                        let run = if number == 0 { Run::First } else { Run::Later };
                        let stores = workload.topology.gateways.count;
                        let limit_s = limit(&workload, run, stores, night.floor_s)?;
                        println!("limit {limit_s:.2} s, ratio {:.3}", night.makespan_s / limit_s);
                    }
                    println!();
                    if timeline {
                        println!("{}\n", night.timeline);
                    }
                    for note in night.notes.iter().filter(|_| notes) {
                        println!("{:9.2} {:?} {}", note.at_s, note.site, note.text);
                    }
                }
            }
            Ok(())
        }
        Command::Random { count, first, uneven, leagues, scale } => random(
            first,
            count,
            if uneven {
                "u"
            } else if leagues {
                "l"
            } else {
                ""
            },
            scale,
        ),
        Command::Floors { names, folder } => store_floors(names, &folder),
        Command::Ratios { names, folder, seeds, first, record } => {
            let mut all = Ratios::recorded(&folder)?;
            all.retain(|it| names.is_empty() || names.contains(&it.workload));
            let all = all.par_iter().map(|it| it.measure(&folder, first..first + seeds));
            let table = Ratios::table(&all.collect::<Result<Vec<_>, _>>()?);
            print!("{table}");
            if record {
                fs::write(folder.join("ratios.txt"), table)?;
            }
            Ok(())
        }
    }
}

impl Scale {
    fn workload(&self, name: &str) -> anyhow::Result<Workload> {
        let digits = name.trim_start_matches(['u', 'l', 'd']);
        let workload = match (&name[..name.len() - digits.len()], digits.parse()) {
            ("", Ok(number)) => gridspan_floor::random_workload(number)?,
            ("u", Ok(number)) => gridspan_floor::uneven_workload(number)?,
            ("l", Ok(number)) => gridspan_floor::random_league(number),
            ("d", Ok(number)) => gridspan_floor::dense_workload(number)?,
            _ => load_workload(Path::new(name))?,
        };
        let knobs = [self.shrink, self.thin.into(), self.scale];
        let are_sound = knobs.iter().all(|knob| knob.is_finite() && *knob > 0.0);
        ensure!(are_sound, "--shrink, --thin and --scale must be above 0");
        let mut workload = workload.shrink(self.shrink).thin(self.thin).scale(self.scale);
        let topology = &mut workload.topology;
        topology.gateways = topology.gateways.with(self.gateways, self.gateway_mbit);
        topology.validate()?;
        for text in &self.event {
            workload.events.push(Event::parse(text, topology)?);
        }
        Ok(workload)
    }

    fn simulate(&self, name: &str, trace: bool) -> anyhow::Result<Vec<Night>> {
        let workload = self.workload(name)?;
        let trace = if trace { Trace::Print } else { Trace::Off };
        Night::simulate_on(self.hardware, &workload, self.seed, trace, self.cpu, self.caching)
    }
}

fn store_floors(names: Vec<String>, folder: &Path) -> anyhow::Result<()> {
    let solve = |name: String| {
        let workload = load_workload(&folder.join(&name).with_extension("toml"))?;
        let floor = StoredFloor::compute(&workload)?.with_context(|| {
            format!("{name}: a floor with whole chunks, blips or added nodes cannot be stored")
        })?;
        Ok((name, floor))
    };
    let solved = names.into_par_iter().map(solve).collect::<anyhow::Result<Vec<_>>>()?;
    let file = folder.join("floors.json");
    let mut all: BTreeMap<String, StoredFloor> = serde_json::from_slice(&fs::read(&file)?)?;
    all.extend(solved);
    Ok(fs::write(file, serde_json::to_string_pretty(&all)? + "\n")?)
}

/// Prints them from the best to the worst. Of a workload with several runs, the last counts.
fn random(first: u64, count: u64, prefix: &str, scale: Scale) -> anyhow::Result<()> {
    let name = |number: u64| format!("{prefix}{number}");
    let simulate = |number: u64| (number, scale.simulate(&name(number), false));
    let mut nights = Vec::new();
    for (number, runs) in (first..first + count).into_par_iter().map(simulate).collect::<Vec<_>>() {
        match runs {
            Ok(mut runs) => nights.extend(runs.pop().map(|night| (number, night))),
            Err(error) => println!("workload {}: {error}", name(number)),
        }
    }
    nights.sort_by(|a, b| a.1.ratio().total_cmp(&b.1.ratio()));
    println!("workload   ratio  over longest first  floor_s   tail_s  wide area");
    let mut kinds: BTreeMap<Option<Unevenness>, Vec<f64>> = BTreeMap::new();
    for (number, night) in &nights {
        let (ratio, tail_s) = (night.ratio(), night.makespan_s - night.last_chunk_s());
        let (name, floor_s, surveys) = (name(*number), night.floor_s, night.wide_surveys());
        let over_reference = night.ratio_to_reference();
        println!(
            "{name:>8}{ratio:8.3}{over_reference:20.3}{floor_s:9.1}{tail_s:9.2}{surveys:11.2}"
        );
        kinds.entry((prefix == "u").then(|| Unevenness::of(*number))).or_default().push(ratio);
    }
    for (kind, ratios) in kinds {
        let at = |part: f64| ratios[((ratios.len() - 1) as f64 * part).round() as usize];
        let mean = ratios.iter().sum::<f64>() / ratios.len() as f64;
        println!(
            "{}mean {mean:.3}, median {:.3}, nine in ten within {:.3}, worst {:.3}",
            kind.map(|kind| format!("{kind:?}: ")).unwrap_or_default(),
            at(0.5),
            at(0.9),
            at(1.0)
        );
    }
    ensure!(count > 0 && nights.len() as u64 == count, "not every workload gave a result");
    Ok(())
}
