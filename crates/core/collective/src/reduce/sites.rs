//! The combine tree over a communicator's sites, whose nodes may be computed at any site.

use std::{collections::BTreeMap, ops::Range};

use gridspan_model::{ChunkSet, Tree};

use super::Stage;

/// The first site of a run's right half. `None` for one site.
pub fn split_of(sites: &Range<usize>) -> Option<usize> {
    Some(sites.start + (1 << (sites.len() - 1).checked_ilog2()?))
}

/// The nodes of the combine tree over so many sites, each before its halves. No two have the same
/// [`split_of`].
pub fn runs_of_sites(sites: usize) -> Vec<Range<usize>> {
    let mut runs = Vec::from_iter(std::iter::once(0..sites));
    let mut next = 0;
    while let Some(run) = runs.get(next).cloned() {
        runs.extend(
            split_of(&run).into_iter().flat_map(|split| [run.start..split, split..run.end]),
        );
        next += 1;
    }
    runs
}

/// How the values of two runs of sites are merged.
///
/// Each [`Stage`] combines only subtrees that are siblings in the tree over the ranks, and passes
/// the others on side by side. So the bits are that tree's, wherever the ranks are now.
#[derive(Clone, Debug)]
pub struct Merges {
    /// By split.
    stages: BTreeMap<usize, Stage>,
    /// By the start and the end of each run but the one of all sites.
    widths: BTreeMap<(usize, usize), usize>,
}

impl Merges {
    /// Takes each site's leaves. The rest is as for [`Stage::with_gaps`].
    pub fn new(tree: Tree, sites: &[ChunkSet], gaps: &ChunkSet) -> Self {
        Self::of_runs(tree, sites, gaps, runs_of_sites(sites.len()))
    }

    /// Only the merges that make these runs. Within a site, each rank stands for a site.
    pub fn of_runs(
        tree: Tree,
        sites: &[ChunkSet],
        gaps: &ChunkSet,
        runs: impl IntoIterator<Item = Range<usize>>,
    ) -> Self {
        let mut merges = Self { stages: BTreeMap::new(), widths: BTreeMap::new() };
        for run in runs {
            let Some(split) = split_of(&run) else { continue };
            let halves = [(run.start, split), (split, run.end)];
            let leaves = halves
                .map(|(start, end)| sites[start..end].iter().flat_map(ChunkSet::ranges).collect());
            let stage = Stage::with_gaps(tree, &leaves, gaps);
            merges.widths.extend(halves.into_iter().zip(stage.widths()));
            merges.stages.insert(split, stage);
        }
        merges
    }

    /// How many values one of the [`runs_of_sites`] has for each element.
    pub fn width(&self, sites: Range<usize>) -> usize {
        self.widths.get(&(sites.start, sites.end)).copied().unwrap_or(1)
    }

    /// Merges the halves of the run that has this split.
    pub fn stage(&self, split: usize) -> &Stage {
        &self.stages[&split]
    }
}
