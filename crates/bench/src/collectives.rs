//! Times MPI's collectives on a lab, under Gridspan and under the stock Open MPI.

use std::{
    collections::BTreeMap,
    fmt,
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use gridspan_lab::{Folder, Lab, Options, RankOrder};
use gridspan_model::{Site, mpi::Abi};

use crate::{Contender, stock::compile};

const SOURCE: &str = include_str!("../../../examples/collectives/timed.c");

/// A call's name without `MPI_`, and its size in all.
#[derive(Clone, Debug)]
pub struct Case {
    pub call: String,
    pub bytes: u64,
}

/// One case under one contender, in one order of ranks. It prints as a row under [`Row::HEADING`].
pub struct Row<'a> {
    case: &'a Case,
    contender: Contender,
    order: RankOrder,
    /// From the launcher's start until all ranks have made their first, untimed call.
    ready_after: Duration,
    seconds: Vec<f64>,
    /// By the lab's own counters, in each run.
    most_bytes_into_a_site: Vec<u64>,
}

/// Rank 0, the root, is at the topology's first site. Every result is checked.
pub fn time(
    options: Options,
    contender: Contender,
    mpi: Abi,
    cases: &[Case],
    runs: u32,
    mut report: impl FnMut(Row),
) -> Result<()> {
    let (root, stock) = (tempfile::tempdir()?, contender == Contender::StockMpi);
    let program = compile(root.path(), SOURCE, mpi)?;
    let options = Options { open: stock, bare: stock, ..options };
    let lab = Lab::start(Folder::new(root.path().join("lab"))?, options)?;
    if !stock {
        lab.wait_until_whole()?;
    }
    for case in cases {
        for order in [RankOrder::Site, RankOrder::RoundRobin] {
            let mut mpirun = launcher(&lab, contender, order, &program)?;
            mpirun.args([case.call.clone(), case.bytes.to_string(), runs.to_string()]);
            let mut row = Row {
                case,
                contender,
                order,
                ready_after: Duration::ZERO,
                seconds: Vec::new(),
                most_bytes_into_a_site: Vec::new(),
            };
            row.fill(&lab, mpirun)?;
            report(row);
        }
    }
    Ok(())
}

fn launcher(lab: &Lab, contender: Contender, order: RankOrder, program: &Path) -> Result<Command> {
    let ranks = lab.options().ranks(order);
    if contender == Contender::StockMpi {
        return lab.stock_mpirun(&ranks, &[], program.as_os_str());
    }
    let mut mpirun = lab.gridspan(ranks[0].site);
    mpirun
        .args(["mpirun", "-n", &ranks.len().to_string(), "--map-by", name_of(order)])
        .arg(program);
    Ok(mpirun)
}

fn name_of(order: RankOrder) -> &'static str {
    match order {
        RankOrder::Site => "site",
        RankOrder::RoundRobin => "round-robin",
    }
}

fn bytes_into_sites(lab: &Lab) -> Result<BTreeMap<Site, u64>> {
    let mut sums = BTreeMap::new();
    lab.bytes()?.iter().for_each(|link| *sums.entry(link.to).or_default() += link.bytes);
    Ok(sums)
}

impl Row<'_> {
    pub const HEADING: &'static str = "\
        | call | bytes | under | order | ready after s | median s | all runs | most into a site, over the size |\n\
        | --- | ---: | --- | --- | ---: | ---: | --- | ---: |";

    fn fill(&mut self, lab: &Lab, mut mpirun: Command) -> Result<()> {
        let (launched, mut mpirun) = (Instant::now(), mpirun.stdout(Stdio::piped()).spawn()?);
        let mut before = BTreeMap::new();
        for line in BufReader::new(mpirun.stdout.take().expect("piped")).lines() {
            let (line, after) = (line?, bytes_into_sites(lab)?);
            if line == "ready" {
                self.ready_after = launched.elapsed();
            } else {
                self.seconds.push(line.parse().with_context(|| format!("MPI said `{line}`"))?);
                let entered = before.iter().map(|(site, bytes)| after[site] - bytes);
                self.most_bytes_into_a_site.extend(entered.max());
            }
            before = after;
        }
        ensure!(mpirun.wait()?.success() && !self.seconds.is_empty(), "{} failed", self.case.call);
        Ok(())
    }
}

impl fmt::Display for Row<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Case { call, bytes } = self.case;
        let under = if self.contender == Contender::StockMpi { "Open MPI" } else { "Gridspan" };
        let mut sorted = self.seconds.clone();
        sorted.sort_by(f64::total_cmp);
        let (order, median) = (name_of(self.order), sorted[sorted.len() / 2]);
        let runs = Vec::from_iter(self.seconds.iter().map(|run| format!("{run:.3}"))).join(", ");
        let ready = self.ready_after.as_secs_f64();
        write!(f, "| {call} | {bytes} | {under} | {order} | {ready:.1} | {median:.3} | {runs} | ")?;
        match call.as_str() {
            "Bcast" => {
                let copies = self.most_bytes_into_a_site.iter().map(|&n| n as f64 / *bytes as f64);
                write!(f, "{} |", Vec::from_iter(copies.map(|it| format!("{it:.3}"))).join(", "))
            }
            _ => write!(f, "|"),
        }
    }
}
