//! Scans: the values of all ranks before each rank.
//!
//! A group of ranks, such as a site or a subtree within one, consists of runs of neighbouring
//! ranks. It brings the value of each run, and takes the prefix before each. So with ranks in site
//! order, one value leaves each site and one enters it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use gridspan_model::{ChunkSet, Tree};

/// How a scan's operations may be grouped. Either way the left operand has the lower ranks.
#[derive(Clone, Debug)]
pub enum Grouping {
    /// A run is one value, and runs are combined from left to right. The order within a run
    /// depends on where its ranks are.
    ByRuns,
    /// The ranks are cut into stretches, which begin at 0 and at each of these. A stretch, or the
    /// start of one, follows the combine tree over its ranks, and stretches are combined from left
    /// to right. The order does not depend on the runs, so a run may be several values.
    ByTrees(Arc<[u64]>),
}

/// The stretch that has this rank. The last one never ends.
fn stretch_of(cuts: &[u64], rank: u64) -> Range<u64> {
    let next = cuts.partition_point(|&cut| cut <= rank);
    cuts[..next].last().copied().unwrap_or(0)..cuts.get(next).copied().unwrap_or(u64::MAX)
}

/// The fewest subtrees of the stretches' trees that hold these of a scan's `ranks`.
fn subtrees(cuts: &[u64], ranks: u64, mut run: Range<u64>) -> Vec<Range<u64>> {
    let mut found = Vec::new();
    while !run.is_empty() {
        let Range { start, end } = stretch_of(cuts, run.start);
        let tree = Tree::new(end.min(ranks) - start);
        let part = ChunkSet::from(run.start - start..run.end.min(end) - start);
        let spans = tree.subtrees(&part).into_iter().map(|id| tree.span(id));
        found.extend(spans.map(|span| start + span.start..start + span.end));
        run.start = end;
    }
    found
}

/// The ranges of ranks whose values a group brings and takes.
#[derive(Clone, Debug)]
pub struct Segments {
    pub brings: Vec<Range<u64>>,
    pub takes: Vec<Range<u64>>,
}

impl Segments {
    /// `ranks` is the size of the whole scan.
    pub fn of(group: &ChunkSet, ranks: u64, grouping: &Grouping) -> Self {
        let cut = |run: Range<u64>| match grouping {
            _ if run.is_empty() => Vec::new(),
            Grouping::ByRuns => vec![run],
            Grouping::ByTrees(cuts) => subtrees(cuts, ranks, run),
        };
        let before = group.ranges().flat_map(|run| {
            // All whole stretches before the run are one value.
            let whole = match grouping {
                Grouping::ByRuns => 0,
                Grouping::ByTrees(cuts) => stretch_of(cuts, run.start).start,
            };
            (whole > 0).then_some(0..whole).into_iter().chain(cut(whole..run.start))
        });
        let takes = BTreeSet::from_iter(before.map(|range| (range.end, range.start)));
        Self {
            // No prefix before any rank includes the last.
            brings: group.ranges().flat_map(cut).filter(|range| range.end < ranks).collect(),
            takes: takes.into_iter().map(|(end, start)| start..end).collect(),
        }
    }
}

/// The values that are known for ranges of ranks, and those that follow from them.
pub struct Prefixes<T> {
    grouping: Grouping,
    /// By end, and then by start.
    known: BTreeMap<(u64, u64), T>,
}

impl<T: Clone> Prefixes<T> {
    pub fn new(grouping: Grouping) -> Self {
        Self { grouping, known: BTreeMap::new() }
    }

    pub fn insert(&mut self, ranks: Range<u64>, value: T) {
        self.known.insert((ranks.end, ranks.start), value);
    }

    /// `None` if the known ranges do not tile this one. `operator` takes the left value first.
    pub fn value(&mut self, ranks: Range<u64>, operator: &impl Fn(T, T) -> T) -> Option<T> {
        let Range { start, end } = ranks;
        let longest = self.known.range((end, start)..(end + 1, 0)).next();
        let middle = match (longest, &self.grouping) {
            (Some((&(_, from), value)), _) if from == start => return Some(value.clone()),
            (longest, Grouping::ByRuns) => longest?.0.1,
            (_, Grouping::ByTrees(cuts)) => match stretch_of(cuts, end.checked_sub(1)?).start {
                last if last > start => last,
                _ => start + (1 << (end - start).checked_sub(1)?.checked_ilog2()?),
            },
        };
        let left = self.value(start..middle, operator)?;
        let value = operator(left, self.value(middle..end, operator)?);
        self.insert(ranks, value.clone());
        Some(value)
    }
}
