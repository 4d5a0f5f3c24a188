//! One table of every call in every form, beside its bound and the stock Open MPI.

use std::{collections::BTreeMap, fmt, slice::from_ref};

use anyhow::Result;
use gridspan_lab::{Options, RankOrder};
use gridspan_model::{Site, mpi::Abi};

use super::{COUNTED_BYTES, Case, Runs, bound, launcher, measure, median, start, write_cells};
use crate::Contender;

const COLLECTIVES: &str = "Bcast Reduce Allreduce Scan Exscan Reduce_scatter Reduce_scatter_block \
    Scatter Scatterv Gather Gatherv Allgather Allgatherv Alltoall Alltoallv Alltoallw";
const SIZES: [u64; 3] = [8, 64 << 10, 8_000_000];
/// The calls that have only a blocking form.
const OTHERS: [&str; 5] = ["Comm_split", "Comm_dup", "Cart_create", "Window", "Send"];

/// One case in all its forms. It prints as a row under [`Row::HEADING`].
pub struct Row<'a> {
    case: &'a Case,
    bound_seconds: f64,
    ours: Runs,
    stock: Option<Runs>,
}

/// Every call, and at three sizes if it has one.
pub fn cases() -> Vec<Case> {
    let case = |call: &str, bytes| Case { call: call.to_owned(), bytes };
    let (without_size, with_size) = OTHERS.split_at(3);
    let sized = COLLECTIVES.split_whitespace().chain(with_size.iter().copied());
    let bare = ["Barrier"].iter().chain(without_size).map(|call| case(call, 0));
    sized.flat_map(|call| SIZES.map(|bytes| case(call, bytes))).chain(bare).collect()
}

/// With ranks in site order. `runs` are Gridspan's and the stock MPI's, which may be none.
pub fn time(
    options: Options,
    mpi: Abi,
    cases: &[Case],
    [runs, stock_runs]: [u32; 2],
    mut report: impl FnMut(Row),
) -> Result<()> {
    let mut stock = Vec::new();
    if stock_runs > 0 {
        let (_root, lab, program) = start(options.clone(), Contender::StockMpi, Abi::OpenMpi)?;
        for case in cases {
            let mpirun = launcher(&lab, Contender::StockMpi, RankOrder::Site, &program)?;
            stock.extend(measure(&lab, mpirun, from_ref(case), stock_runs, forms(case, "bn"))?);
        }
    }
    let (_root, lab, program) = start(options, Contender::Gridspan, mpi)?;
    let mut stock = stock.into_iter();
    for case in cases {
        let mpirun = launcher(&lab, Contender::Gridspan, RankOrder::Site, &program)?;
        let ours = measure(&lab, mpirun, from_ref(case), runs, forms(case, "bnpc"))?.remove(0);
        let bound_seconds = bound::seconds(&lab.options().topology, &ours.placement, case);
        report(Row { case, bound_seconds, ours, stock: stock.next() });
    }
    Ok(())
}

fn forms<'a>(case: &Case, of_a_collective: &'a str) -> &'a str {
    if OTHERS.contains(&&*case.call) { "b" } else { of_a_collective }
}

/// The entries of one form, given the letters of all.
fn of_form<'a, T>(
    all: &'a [T],
    forms: &str,
    form: char,
) -> Option<impl Iterator<Item = &'a T> + use<'a, T>> {
    Some(all.iter().skip(forms.find(form)?).step_by(forms.len()))
}

impl Row<'_> {
    pub const HEADING: &'static str = "\
        | call | bytes | bound s | blocking s | non-blocking s | persistent s | slowest run s | hidden behind computing | bytes into a site, over the blocking call's | stock blocking s | stock non-blocking s |\n\
        | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |";

    /// The median.
    fn seconds(&self, runs: Option<&Runs>, all: &str, form: char) -> Option<f64> {
        Some(median(of_form(&runs?.seconds, forms(self.case, all), form)?.copied()))
    }

    /// The worst site's and form's median.
    fn bytes_over_blocking(&self) -> Option<f64> {
        let entered = |form| -> Option<BTreeMap<Site, f64>> {
            let runs =
                Vec::from_iter(of_form(&self.ours.bytes_in_call, forms(self.case, "bnpc"), form)?);
            let into = |site: &Site| (*site, median(runs.iter().map(|run| run[site] as f64)));
            Some(runs[0].keys().map(into).collect())
        };
        let (blocking, others) = (entered('b')?, [entered('n')?, entered('p')?]);
        let counted = blocking.iter().filter(|(_, bytes)| **bytes >= COUNTED_BYTES as f64);
        counted.map(|(site, bytes)| others[0][site].max(others[1][site]) / bytes).reduce(f64::max)
    }
}

impl fmt::Display for Row<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let ours = |form| self.seconds(Some(&self.ours), "bnpc", form);
        let stock = |form| self.seconds(self.stock.as_ref(), "bn", form);
        let hidden = ours('c').zip(ours('n')).map(|(left, alone)| 1.0 - left / alone);
        let slowest = self.ours.seconds.iter().copied().reduce(f64::max);
        write!(f, "| {} | {} |", self.case.call, self.case.bytes)?;
        let times = [Some(self.bound_seconds), ours('b'), ours('n'), ours('p'), slowest];
        let rest = [hidden, self.bytes_over_blocking(), stock('b'), stock('n')];
        write_cells(f, times.into_iter().chain(rest))
    }
}
