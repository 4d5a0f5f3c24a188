//! `gridspan bench collectives`

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use gridspan_bench::collectives::{self, Case, every_call};
use gridspan_lab::RankOrder;
use gridspan_model::mpi::Abi;

use crate::{
    input::{or_exit_2, read_topology},
    lab::HostOptions,
};

const CALLS: &str =
    "Bcast Reduce Allreduce Scatter Gather Allgather Alltoall Alltoallv Reduce_scatter Send";
const SIZES: [u64; 5] = [8, 64_000, 1_000_000, 16_000_000, 200_000_000];

/// The arguments of `gridspan bench collectives`.
#[derive(Args)]
pub struct Command {
    topology: PathBuf,
    /// Each is CALL:BYTES. By default ten calls, each at five sizes from 8 bytes to 200 MB
    #[arg(value_parser = case)]
    cases: Vec<Case>,
    /// Time each call's non-blocking and persistent forms too, beside its bound, in site order only.
    /// By default every call, at three sizes
    #[arg(long)]
    every_call: bool,
    /// Leave out the cases of more bytes than this
    #[arg(long, value_name = "BYTES", value_parser = bytes)]
    up_to: Option<u64>,
    /// Deal the ranks to the sites in turn
    #[arg(long, conflicts_with = "every_call")]
    round_robin: bool,
    /// Divide the rates of the links between sites by this, and of no host's cable
    #[arg(long, value_name = "L", default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    slow_links: u32,
    /// Divide each site's nodes, and so its ranks, by this
    #[arg(long, value_name = "M", default_value_t = 50, value_parser = value_parser!(u32).range(1..))]
    thin: u32,
    #[command(flatten)]
    hosts: HostOptions,
    /// Of each case
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u32).range(1..))]
    runs: u32,
    /// Run MPICH under Gridspan, and not Open MPI
    #[arg(long)]
    mpich: bool,
    /// Then time the stock Open MPI on the same links, with this many runs
    #[arg(long, value_name = "RUNS", default_value_t = 0)]
    stock_mpi: u32,
}

fn bytes(text: &str) -> Result<u64> {
    Ok(text.parse::<f64>()? as u64)
}

fn case(text: &str) -> Result<Case> {
    let (call, size) = text.split_once(':').context("not CALL:BYTES")?;
    Ok(Case { call: call.to_owned(), bytes: bytes(size)? })
}

impl Command {
    pub fn run(self) -> Result<()> {
        let mut topology = or_exit_2(read_topology(&self.topology)).thin(self.thin);
        // With more slots than ranks, the job would leave sites out.
        topology.sites.iter_mut().for_each(|site| site.slots = 1);
        for link in &mut topology.links {
            let rates = std::iter::once(&mut link.mbit).chain(&mut link.mbit_back);
            rates.for_each(|mbit| *mbit /= f64::from(self.slow_links));
        }
        let ours = if self.mpich { Abi::Mpich } else { Abi::OpenMpi };
        let sizes_of =
            |call: &'static str| SIZES.map(|bytes| Case { call: call.to_owned(), bytes });
        let mut cases = match (self.cases.is_empty(), self.every_call) {
            (false, _) => self.cases,
            (true, true) => every_call::cases(),
            (true, false) => CALLS.split(' ').flat_map(sizes_of).collect(),
        };
        cases.retain(|case| self.up_to.is_none_or(|most| case.bytes <= most));
        ensure!(!cases.is_empty(), "--up-to leaves no case");
        let options = self.hosts.options(topology)?;
        let runs = [self.runs, self.stock_mpi];
        if self.every_call {
            println!("{}", every_call::Row::HEADING);
            return every_call::time(options, ours, &cases, runs, |row| println!("{row}"));
        }
        let order = if self.round_robin { RankOrder::RoundRobin } else { RankOrder::Site };
        println!("{}", collectives::time(options, ours, order, &cases, runs)?);
        Ok(())
    }
}
