//! Sorts the unstarted chunks into the few groups that a plan tells apart.

use std::collections::{BTreeMap, BTreeSet};

use gridspan_model::{ChunkSet, Site};
use pathfinding::prelude::bfs_reach;

use crate::Problem;

/// Each class of cost is a commodity in the linear program, so they are few.
const MOST_CLASSES: f64 = 5.0;
/// Bounds the program when many sites have overlapping copies. Further copies are ignored.
const MOST_GROUPS: usize = 256;
/// Costs that change more often than this are averaged over neighbours, so that a class does not
/// cut the survey into pieces that each need a partial of their own.
const MOST_STRETCHES: usize = 64;

/// The unstarted chunks that some slot can reach.
pub(crate) struct Supply {
    /// The mean cost of each class, ascending.
    pub costs: Vec<f64>,
    pub kinds: Vec<Kind>,
    pub groups: Vec<CopyGroup>,
    pub stranded: Vec<Site>,
}

/// The chunks of one class of cost in one site's files.
pub(crate) struct Kind {
    pub source: Site,
    pub class: usize,
    pub chunks: ChunkSet,
}

/// The chunks of one kind of which the same other sites have copies.
pub(crate) struct CopyGroup {
    pub kind: usize,
    pub copies: Vec<Site>,
    pub chunks: ChunkSet,
    /// Whether a route leads from its source to a slot.
    pub can_be_sent: bool,
}

impl Supply {
    pub fn of(problem: &Problem) -> Self {
        let classes = classes(problem);
        let mean = |chunks: &ChunkSet| problem.costs.total(chunks.ranges()) / chunks.count() as f64;
        let costs = classes.iter().map(mean).collect();
        let (mut kinds, mut groups, mut stranded) = (Vec::new(), Vec::new(), BTreeSet::new());
        for source in &problem.sources {
            let can_be_sent = reaches_a_slot(problem, source.site);
            for (class, chunks) in classes.iter().enumerate() {
                let chunks = chunks.shared_with(&source.chunks);
                if !chunks.is_empty() {
                    let (kind, copies) = (kinds.len(), Vec::new());
                    groups.push(CopyGroup { kind, copies, chunks: chunks.clone(), can_be_sent });
                    kinds.push(Kind { source: source.site, class, chunks });
                }
            }
        }
        for (&site, slots) in problem.sites.iter().filter(|(_, slots)| slots.count() > 0.0) {
            for index in 0..groups.len() {
                let is_full = groups.len() >= MOST_GROUPS;
                let group = &mut groups[index];
                let chunks = group.chunks.shared_with(&slots.held);
                if !(chunks.is_empty() || is_full || kinds[group.kind].source == site) {
                    group.chunks = std::mem::take(&mut group.chunks).without(&chunks);
                    let copies = [&group.copies[..], &[site]].concat();
                    let (kind, can_be_sent) = (group.kind, group.can_be_sent);
                    groups.push(CopyGroup { kind, copies, chunks, can_be_sent });
                }
            }
            groups.retain(|group| !group.chunks.is_empty());
        }
        for group in groups.extract_if(.., |group| !group.can_be_sent && group.copies.is_empty()) {
            let kind = &mut kinds[group.kind];
            kind.chunks = std::mem::take(&mut kind.chunks).without(&group.chunks);
            stranded.insert(kind.source);
        }
        let [in_groups, in_kinds]: [u64; 2] = [
            groups.iter().map(|it| it.chunks.count()).sum(),
            kinds.iter().map(|it| it.chunks.count()).sum(),
        ];
        assert_eq!(in_groups, in_kinds, "each chunk is in one group");
        Self { costs, kinds, groups, stranded: stranded.into_iter().collect() }
    }

    pub fn chunks(&self) -> u64 {
        self.groups.iter().map(|group| group.chunks.count()).sum()
    }
}

/// The unstarted chunks by cost, the cheapest first. Each class spans a factor of two, or more.
fn classes(problem: &Problem) -> Vec<ChunkSet> {
    let averaged;
    let mut costs = &problem.costs;
    if costs.step_count() > MOST_STRETCHES {
        averaged = costs.averaged((problem.worth_a_partial().min(1e9) as u64).next_power_of_two());
        costs = &averaged;
    }
    let stretches = || problem.unstarted.ranges().flat_map(|range| costs.within(range));
    let doublings = || stretches().map(|(_, cost)| cost.log2());
    let span = doublings().fold(0.0, f64::max) - doublings().fold(0.0, f64::min);
    let width = (span / (MOST_CLASSES - 1.0)).ceil().max(1.0);
    let mut classes: BTreeMap<i32, ChunkSet> = BTreeMap::new();
    for (range, cost) in stretches() {
        classes.entry((cost.log2() / width).round() as i32).or_default().insert(range);
    }
    classes.into_values().collect()
}

fn reaches_a_slot(problem: &Problem, source: Site) -> bool {
    let onward = |&site: &Site| {
        let links = problem.network.links.iter();
        links
            .filter(move |it| it.from == site && it.capacity.bytes_per_second > 0.0)
            .map(|it| it.to)
    };
    bfs_reach(source, onward)
        .any(|site| problem.sites.get(&site).is_some_and(|it| it.count() > 0.0))
}
