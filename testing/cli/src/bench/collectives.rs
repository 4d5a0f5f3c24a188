//! `gridspan bench collectives`

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Args, value_parser};
use gridspan_bench::{
    Contender,
    collectives::{self, Case, Row, every_call},
};
use gridspan_model::mpi::Abi;

use crate::{
    input::{or_exit_2, read_topology},
    lab::HostOptions,
};

const MAIN_CASES: &str =
    "Bcast:200e6 Reduce:200e6 Allreduce:200e6 Scatter:200e6 Gather:200e6 Allreduce:8 Barrier:0";

/// The arguments of `gridspan bench collectives`.
#[derive(Args)]
pub struct Command {
    topology: PathBuf,
    /// Each is CALL:BYTES. By default the five main collectives at 200 MB, and two small calls
    #[arg(value_parser = case)]
    cases: Vec<Case>,
    /// Time each call's non-blocking and persistent forms too, beside its bound, in site order only.
    /// By default every call, at three sizes
    #[arg(long)]
    every_call: bool,
    /// With --every-call, time only the blocking forms
    #[arg(long, requires = "every_call")]
    blocking: bool,
    /// Divide each site's nodes, and so its ranks, by this
    #[arg(long, value_name = "M", default_value_t = 50, value_parser = value_parser!(u32).range(1..))]
    thin: u32,
    #[command(flatten)]
    hosts: HostOptions,
    /// Of each case, in each order of ranks
    #[arg(long, default_value_t = 3)]
    runs: u32,
    /// Run MPICH under Gridspan, and not Open MPI
    #[arg(long)]
    mpich: bool,
    /// Then time the stock Open MPI on the same links, with this many runs
    #[arg(long, value_name = "RUNS", default_value_t = 0)]
    stock_mpi: u32,
}

fn case(text: &str) -> Result<Case> {
    let (call, bytes) = text.split_once(':').context("not CALL:BYTES")?;
    Ok(Case { call: call.to_owned(), bytes: bytes.parse::<f64>()? as u64 })
}

impl Command {
    pub fn run(self) -> Result<()> {
        let topology = or_exit_2(read_topology(&self.topology)).thin(self.thin);
        let ours = if self.mpich { Abi::Mpich } else { Abi::OpenMpi };
        let cases = match (self.cases.is_empty(), self.every_call) {
            (false, _) => self.cases,
            (true, true) => every_call::cases(),
            (true, false) => MAIN_CASES.split(' ').map(case).collect::<Result<_>>()?,
        };
        if self.every_call {
            println!("{}", every_call::Row::HEADING);
            let (options, runs) = (self.hosts.options(topology)?, [self.runs, self.stock_mpi]);
            let forms = if self.blocking { "b" } else { "bnpc" };
            return every_call::time(options, ours, &cases, runs, forms, |row| println!("{row}"));
        }
        println!("{}", Row::HEADING);
        for (contender, mpi, runs) in [
            (Contender::Gridspan, ours, self.runs),
            (Contender::StockMpi, Abi::OpenMpi, self.stock_mpi),
        ] {
            if runs > 0 {
                let options = self.hosts.options(topology.clone())?;
                let print = |row: Row| println!("{row}");
                collectives::time(options, contender, mpi, &cases, runs, print)?;
            }
        }
        Ok(())
    }
}
