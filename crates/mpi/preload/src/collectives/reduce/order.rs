//! The order in which ranks' values are combined. Nothing else decides a result's bits.

use std::sync::OnceLock;

use gridspan_collective::reduce::{Ascent, GroupedTree, Grouping, Merges, Segments, Stage};
use gridspan_model::ChunkSet;
use gridspan_rank::Rank;

use crate::{call::Call, communicator::Communicator};

/// Which ranks are combined with each other first.
#[derive(Clone, Copy, PartialEq)]
pub enum Groups {
    /// None: the combine tree is over all ranks.
    All,
    /// Those that shared a site at the job's first start, so that no restart changes a bit.
    FirstSites,
    /// Those that share a site now, which costs least. It is for values that no order can change.
    Sites,
}

impl Groups {
    /// Each rank's group.
    fn of_ranks(self, communicator: &Communicator) -> Vec<u16> {
        let world = &communicator.process.world;
        let site_of = match self {
            Self::All => return vec![0; communicator.size()],
            Self::FirstSites => &world.first_site_of,
            Self::Sites => &world.site_of,
        };
        communicator.in_world.iter().map(|&rank| site_of[rank as usize]).collect()
    }
}

/// The order in which this rank combines values, in each tier.
pub struct CombineOrder {
    /// The runs of this site's ranks that have this one.
    pub intra_site: Merges,
    /// The sites.
    pub inter_site: Stage,
    /// The same, two runs of sites at a time.
    pub merges: Merges,
}

/// What each group of ranks brings to a scan and takes from it.
pub struct ScanOrder {
    pub grouping: Grouping,
    /// This rank with all below it on the way up.
    pub subtree: Segments,
    pub children: Vec<Segments>,
    pub sites: Vec<Segments>,
}

/// A communicator's orders, each worked out when it is first needed.
#[derive(Default)]
pub struct Orders {
    reductions: [OnceLock<CombineOrder>; 3],
    scans: [OnceLock<ScanOrder>; 3],
    began_at_one_site: OnceLock<bool>,
}

impl Orders {
    pub fn began_at_one_site(&self, communicator: &Communicator) -> bool {
        *self.began_at_one_site.get_or_init(|| {
            Groups::FirstSites.of_ranks(communicator).windows(2).all(|two| two[0] == two[1])
        })
    }

    /// The combine tree over each group's ranks, and then over the groups by their lowest ranks. A
    /// site that has parts of groups sends many values.
    pub fn of_reduction(&self, call: &Call, groups: Groups) -> &CombineOrder {
        self.reductions[groups as usize].get_or_init(|| {
            let communicator = call.communicator;
            let GroupedTree { tree, gaps, leaves } =
                GroupedTree::new(&groups.of_ranks(communicator));
            let set = |ranks: &[Rank]| -> ChunkSet {
                ranks.iter().map(|&rank| leaves[rank as usize]).map(|leaf| leaf..leaf + 1).collect()
            };
            let here = Vec::from_iter(communicator.site_communicator().ranks.chunks(1).map(set));
            let levels = Ascent::new(here.len(), 1).levels(call.intra_site.me);
            let runs = levels.map(|[left, right]| left.start..right.end);
            let sites: Vec<_> =
                communicator.sites.iter().map(|members| set(&members.ranks)).collect();
            CombineOrder {
                intra_site: Merges::of_runs(tree, &here, &gaps, runs),
                inter_site: Stage::with_gaps(tree, &sites, &gaps),
                merges: Merges::new(tree, &sites, &gaps),
            }
        })
    }

    pub fn of_scan(&self, call: &Call, groups: Groups) -> &ScanOrder {
        self.scans[groups as usize].get_or_init(|| {
            let group_of = groups.of_ranks(call.communicator);
            let cuts = (1..group_of.len()).filter(|&rank| group_of[rank] != group_of[rank - 1]);
            let grouping = match groups {
                Groups::Sites if call.communicator.spans_sites() => Grouping::ByRuns,
                _ => Grouping::ByTrees(cuts.map(|rank| rank as u64).collect()),
            };
            let Call { communicator, intra_site, .. } = call;
            let of =
                |ranks: &[Rank]| Segments::of(&set(ranks), communicator.size() as u64, &grouping);
            let here = &communicator.site_communicator().ranks;
            let end = intra_site.subtrees().last().map_or(intra_site.me + 1, |last| last.end);
            ScanOrder {
                grouping: grouping.clone(),
                subtree: of(&here[intra_site.me..end]),
                children: intra_site.subtrees().map(|indices| of(&here[indices])).collect(),
                sites: communicator.sites.iter().map(|members| of(&members.ranks)).collect(),
            }
        })
    }
}

fn set(ranks: &[Rank]) -> ChunkSet {
    ranks.iter().map(|&rank| u64::from(rank)..u64::from(rank) + 1).collect()
}
