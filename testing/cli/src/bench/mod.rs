//! `gridspan bench WORKLOAD`: one night on a lab of its own, checked and timed.

mod collectives;
mod options;
mod short_jobs;
mod steps;

use std::{collections::BTreeMap, path::PathBuf, process::ExitCode, time::Duration};

use anyhow::{Context, Error, Result};
use clap::Args;
use gridspan_bench::{Contender, Settings, Unfinished};
use gridspan_floor::{Run, floor, limit, warm_floor};
use gridspan_model::{Site, workload::Workload};
use gridspan_protocol::cache::charge;

pub use self::options::above_zero;
use self::{options::LabOptions, steps::Step};
use crate::input::or_exit_2;

/// The arguments of `gridspan bench`.
#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Command {
    #[command(subcommand)]
    step: Option<Step>,
    #[command(flatten)]
    lab: LabOptions,
    /// Time a plain master-worker program under the stock Open MPI instead, on the same links
    #[arg(long)]
    stock_mpi: bool,
    /// Stage the survey before the first run, untimed
    #[arg(long, conflicts_with = "stock_mpi")]
    stage: bool,
    /// Give each site a cache of this part of its share of the survey [default: in a series or with
    /// --stage, room for all of the survey]
    #[arg(long, value_name = "PART", value_parser = options::above_zero, conflicts_with = "cache_mib")]
    cache_size: Option<f64>,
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

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        let passed = match self.step {
            Some(step) => step.run()?,
            None => self.run_on_a_lab()?,
        };
        Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    fn run_on_a_lab(self) -> Result<bool> {
        let (workload, (mut night, mut options)) = (&self.lab.workload, self.lab.load()?);
        night.workload.survey.staged |= self.stage;
        let is_staged = night.workload.survey.staged;
        let name = workload.name();
        let floor_s = or_exit_2(floor(&night.workload).context(name.to_owned())).seconds;
        let quiet = Workload { events: Vec::new(), ..night.workload.clone() };
        let warm = or_exit_2(warm_floor(&quiet).context(name.to_owned()));
        if options.cache_mib.is_empty()
            && (is_staged || quiet.runs > 1 || self.cache_size.is_some())
        {
            options.cache_mib = cache_quotas(&quiet, &warm.shares, self.cache_size);
        }
        let hosted = night.workload.clone().with_topology(options.topology.clone());
        let limit_of = |run, floor_s| limit(&hosted, run, options.stores_each(), floor_s);
        let settings = Settings {
            workload: name.to_owned(),
            shrink: workload.shrink,
            thin: workload.thin,
            scale: workload.scale,
            contender: if self.stock_mpi { Contender::StockMpi } else { Contender::Gridspan },
            floor_s,
            warm_floor_s: warm.seconds,
            limit_s: limit_of(Run::First, floor_s)?,
            warm_limit_s: limit_of(Run::Later, warm.seconds)?,
            is_staged,
            timeout: self
                .timeout
                .map_or(default_timeout(floor_s), |it| Duration::from_secs(it.into())),
            logs: self.logs,
        };
        let report = gridspan_bench::run(&night, &settings, options);
        if let Some(unfinished) = report.as_ref().err().and_then(Error::downcast_ref::<Unfinished>)
        {
            unfinished.table.iter().for_each(|table| print!("{table}"));
            if self.json {
                println!("{}", serde_json::to_string(unfinished)?);
            }
        }
        let report = report?;
        println!("{report}");
        if self.json {
            println!("{}", serde_json::to_string(&report)?);
        }
        Ok(report.counts())
    }
}

/// In MiB, with room for the model too.
fn cache_quotas(
    workload: &Workload,
    shares: &BTreeMap<Site, f64>,
    size: Option<f64>,
) -> BTreeMap<Site, u64> {
    let quota = |site| {
        let part = size.map_or(1.0, |size| size * shares.get(&site).unwrap_or(&0.0));
        let chunks = (part * workload.survey.chunks() as f64).ceil() as u64;
        let model_bytes = workload.model_geometry().cells();
        (chunks * charge(workload.survey.chunk_bytes()) + model_bytes).div_ceil(1 << 20)
    };
    workload.topology.sites.iter().map(|site| (site.name, quota(site.name))).collect()
}

fn default_timeout(floor_s: f64) -> Duration {
    Duration::from_secs_f64(120.0 + 10.0 * floor_s)
}
