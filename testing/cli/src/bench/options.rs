//! The options that choose a night: its workload, its size and its seed.

use anyhow::Result;
use clap::{Args, value_parser};
use gridspan_bench::Night;
use gridspan_lab::Options;
use gridspan_model::{
    HostPart,
    workload::{Action, Event, Workload},
};

use crate::{input::or_exit_2, lab::HostOptions};

/// The options that name a workload and scale it.
#[derive(Args)]
pub struct WorkloadOptions {
    /// A workload file, or random:SEED
    #[arg(required = true)]
    workload: Option<String>,
    /// Divide every size and every time by this
    #[arg(long, value_name = "K", default_value_t = 1.0, value_parser = above_zero)]
    pub shrink: f64,
    /// Divide each site's nodes by this, and make nodes faster and chunks larger to match
    #[arg(long, value_name = "M", default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    pub thin: u32,
    /// Divide every size, and every link's and host's rate, by this
    #[arg(long, value_name = "L", default_value_t = 1.0, value_parser = above_zero)]
    pub scale: f64,
}

impl WorkloadOptions {
    pub fn name(&self) -> &str {
        self.workload.as_deref().unwrap_or_default()
    }

    pub fn load(&self) -> Workload {
        let workload = or_exit_2(gridspan_bench::load(self.name()));
        workload.shrink(self.shrink).thin(self.thin).scale(self.scale)
    }
}

/// The options that fix one run of a workload, for the steps that work without a lab.
#[derive(Args)]
pub struct NightOptions {
    #[command(flatten)]
    workload: WorkloadOptions,
    #[arg(long)]
    seed: u64,
    /// Which of the workload's runs. Each has the same survey and another model
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    run: u32,
}

impl NightOptions {
    pub fn load(&self) -> Night {
        Night { workload: self.workload.load(), seed: self.seed, run: self.run - 1 }
    }
}

/// The options of a benchmark that starts a lab of its own.
#[derive(Args)]
pub struct LabOptions {
    #[command(flatten)]
    pub workload: WorkloadOptions,
    #[command(flatten)]
    hosts: HostOptions,
    /// Decides the data, the chunks' costs and which nodes the events hit [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// One more event, such as '{ at_s = 9, do = "kill", what = "scheduler" }'. Its times are not shrunk
    #[arg(long)]
    event: Vec<String>,
}

impl LabOptions {
    pub fn load(&self) -> Result<(Night, Options)> {
        let mut workload = self.workload.load();
        for text in &self.event {
            workload.events.push(or_exit_2(Event::parse(text, &workload.topology)));
        }
        let mut options = self.hosts.options(workload.topology.clone())?;
        options.sick_disks |= workload.events.iter().any(|event| {
            matches!(event.action, Action::Sick { part: HostPart::Disk | HostPart::Mount, .. })
        });
        let seed = self.seed.unwrap_or_else(|| rand::random::<u32>().into());
        Ok((Night { workload, seed, run: 0 }, options))
    }
}

pub fn above_zero(text: &str) -> Result<f64, &'static str> {
    let number = text.parse().ok().filter(|number: &f64| number.is_finite() && *number > 0.0);
    number.ok_or("not a number above 0")
}
