//! Times MPI's collectives on a lab, under Gridspan and under the stock Open MPI.

mod bound;
pub mod every_call;
mod flows;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use gridspan_lab::{Folder, Lab, Options, RankOrder};
use gridspan_model::{Site, mpi::Abi};
use rayon::prelude::*;
use tempfile::TempDir;

use crate::{Contender, inflow::Inflow, stock::compile};

const SOURCE: &str = include_str!("../../../../examples/collectives/timed.c");
/// Below this, the consortium's own chatter is much of what enters a site.
const COUNTED_BYTES: u64 = 1 << 20;

/// A call's name without `MPI_`, and the size of the largest buffer at any rank.
#[derive(Clone, Debug)]
pub struct Case {
    pub call: String,
    pub bytes: u64,
}

/// Some cases, each timed beside its bound. It prints as a table.
pub struct Sweep<'a> {
    rows: Vec<Row<'a>>,
}

struct Row<'a> {
    case: &'a Case,
    bound_seconds: f64,
    ours: Runs,
    stock: Option<Runs>,
}

/// The calls of one case that a job has timed, in order.
#[derive(Default)]
struct Runs {
    /// From the launcher's start until all ranks have made their first, untimed call.
    ready_after: Duration,
    /// Each rank's site. The stock MPI's ranks do not know it.
    placement: Vec<Site>,
    seconds: Vec<f64>,
    /// What entered each site in each run, from its start until the slowest rank returned.
    bytes_in_call: Vec<BTreeMap<Site, u64>>,
}

/// Rank 0, the root, is at the topology's first site. Every result is checked. `runs` are
/// Gridspan's and the stock MPI's, which may be none.
pub fn time<'a>(
    options: Options,
    mpi: Abi,
    order: RankOrder,
    cases: &'a [Case],
    [runs, stock_runs]: [u32; 2],
) -> Result<Sweep<'a>> {
    let under = |contender, mpi, runs| {
        let (_root, lab, program) = start(options.clone(), contender, mpi)?;
        measure(&lab, launcher(&lab, contender, order, &program)?, cases, runs, "b")
    };
    let ours = under(Contender::Gridspan, mpi, runs)?;
    let stock = (stock_runs > 0).then(|| under(Contender::StockMpi, Abi::OpenMpi, stock_runs));
    let mut stock = stock.transpose()?.into_iter().flatten();
    let bound = |(case, ours): (_, &Runs)| bound::seconds(&options.topology, &ours.placement, case);
    let bounds: Vec<f64> = cases.par_iter().zip(&ours).map(bound).collect();
    let row =
        |((case, ours), bound_seconds)| Row { case, bound_seconds, ours, stock: stock.next() };
    Ok(Sweep { rows: cases.iter().zip(ours).zip(bounds).map(row).collect() })
}

/// The lab, in a folder that must outlive it, and the timing program.
fn start(options: Options, contender: Contender, mpi: Abi) -> Result<(TempDir, Lab, PathBuf)> {
    let (root, stock) = (tempfile::tempdir()?, contender == Contender::StockMpi);
    let program = compile(root.path(), SOURCE, mpi)?;
    let options = Options { open: stock, bare: stock, ..options };
    let lab = Lab::start(Folder::new(root.path().join("lab"))?, options)?;
    if !stock {
        lab.wait_until_whole()?;
    }
    Ok((root, lab, program))
}

/// Times all the cases in one job. `forms` are the letters that `timed.c` explains.
fn measure(
    lab: &Lab,
    mut mpirun: Command,
    cases: &[Case],
    runs: u32,
    forms: &str,
) -> Result<Vec<Runs>> {
    let calls = Vec::from_iter(cases.iter().map(|case| case.call.clone())).join(",");
    let sizes = Vec::from_iter(cases.iter().map(|case| case.bytes.to_string())).join(",");
    mpirun.args([&calls, &sizes, &runs.to_string(), forms]);
    let launched = SystemTime::now();
    let (lines, inflow) = Inflow::during(lab, || lines_of(mpirun))?;
    let lines = lines.with_context(|| calls.clone())?;
    let each = runs as usize * forms.len();
    ensure!(each > 0 && lines.len() == 1 + each * cases.len(), "{calls} did not make its runs");
    let (ready_at, ready) = &lines[0];
    let ready_after = ready_at.duration_since(launched)?;
    let placement = ready.split_whitespace().skip(1).map(str::parse);
    let placement = placement.collect::<Result<Vec<Site>, _>>()?;
    let runs_of = |lines: &[(SystemTime, String)]| {
        let mut runs = Runs { ready_after, placement: placement.clone(), ..Runs::default() };
        for (_, line) in lines {
            let (start, took) = span_in(line).with_context(|| format!("MPI said `{line}`"))?;
            runs.seconds.push(took.as_secs_f64());
            runs.bytes_in_call.push(inflow.entered(start..start + took)?);
        }
        Ok(runs)
    };
    lines[1..].chunks(each).map(runs_of).collect()
}

fn median(values: impl IntoIterator<Item = f64>) -> f64 {
    let mut sorted = Vec::from_iter(values);
    sorted.sort_by(f64::total_cmp);
    sorted[sorted.len() / 2]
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

/// What it prints, and when.
fn lines_of(mut mpirun: Command) -> Result<Vec<(SystemTime, String)>> {
    let mut mpirun = mpirun.stdout(Stdio::piped()).spawn()?;
    let lines = BufReader::new(mpirun.stdout.take().expect("piped")).lines();
    let lines = lines.map(|line| Ok((SystemTime::now(), line?))).collect();
    ensure!(mpirun.wait()?.success(), "the MPI job failed");
    lines
}

fn span_in(line: &str) -> Option<(SystemTime, Duration)> {
    let seconds = |text: &str| Duration::try_from_secs_f64(text.parse().ok()?).ok();
    let (start, took) = line.split_once(' ')?;
    Some((SystemTime::UNIX_EPOCH + seconds(start)?, seconds(took)?))
}

impl Runs {
    fn median_seconds(&self) -> f64 {
        median(self.seconds.iter().copied())
    }
}

impl Row<'_> {
    /// A call within one site has no bound.
    fn over_bound(&self) -> Option<f64> {
        (self.bound_seconds > 0.0).then(|| self.ours.median_seconds() / self.bound_seconds)
    }

    fn over_stock(&self) -> Option<f64> {
        Some(self.ours.median_seconds() / self.stock.as_ref()?.median_seconds())
    }

    /// The most of a broadcast that entered one site, over its size.
    fn copies(&self) -> Option<f64> {
        let most = self.ours.bytes_in_call.iter().flat_map(BTreeMap::values).max()?;
        (self.case.call == "Bcast" && self.case.bytes >= COUNTED_BYTES)
            .then(|| *most as f64 / self.case.bytes as f64)
    }
}

impl fmt::Display for Sweep<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(
            "| call | bytes | bound s | median s | slowest run s | over the bound | stock Open MPI s | most into a site, over the size |\n\
             | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |\n",
        )?;
        for row in &self.rows {
            write!(f, "| {} | {} |", row.case.call, row.case.bytes)?;
            let slowest = row.ours.seconds.iter().copied().reduce(f64::max);
            let times = [Some(row.bound_seconds), Some(row.ours.median_seconds()), slowest];
            let stock = row.stock.as_ref().map(Runs::median_seconds);
            write_cells(f, times.into_iter().chain([row.over_bound(), stock, row.copies()]))?;
            writeln!(f)?;
        }
        if let Some(Runs { placement, ready_after, .. }) = self.rows.first().map(|row| &row.ours) {
            let sites = BTreeSet::from_iter(placement).len();
            write!(
                f,
                "\n{} ranks at {sites} sites were ready after {ready_after:.1?}",
                placement.len()
            )?;
        }
        let over_bound = Vec::from_iter(self.rows.iter().filter_map(Row::over_bound));
        let over_stock = Vec::from_iter(self.rows.iter().filter_map(Row::over_stock));
        for (name, ratios) in [("the bound", over_bound), ("the stock Open MPI", over_stock)] {
            if let Some(worst) = ratios.iter().copied().reduce(f64::max) {
                write!(
                    f,
                    "\nover {name}: {worst:.2} at worst, {:.2} at the median",
                    median(ratios)
                )?;
            }
        }
        Ok(())
    }
}

fn write_cells(
    f: &mut fmt::Formatter,
    mut cells: impl Iterator<Item = Option<f64>>,
) -> fmt::Result {
    cells.try_for_each(|cell| match cell {
        Some(number) => write!(f, " {number:.3} |"),
        None => f.write_str(" |"),
    })
}
