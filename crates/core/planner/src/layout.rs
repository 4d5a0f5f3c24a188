//! Where a survey should lie between jobs, so that the next one needs the links for little else.

use std::collections::BTreeMap;

use gridspan_model::{ChunkSet, Network, Rate, Site, cost::Costs, job::Source};

use crate::{blocks::front, max_flow, tuning::FINE_TOLERANCE};

/// A survey, and the sites that may cache it.
pub struct Layout<'a> {
    pub network: &'a Network,
    pub sources: &'a [Source],
    pub costs: &'a Costs,
    pub sites: BTreeMap<Site, Candidate>,
}

/// What one site could do for the survey.
#[derive(Clone, Debug, Default)]
pub struct Candidate {
    /// Its share of the work is in proportion to this.
    pub power: f64,
    pub cached: ChunkSet,
    /// How many more chunks its cache can take.
    pub room: u64,
}

/// One site's part of the survey.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Allotment {
    /// In its cache, or in its own files.
    pub held: ChunkSet,
    pub to_fetch: ChunkSet,
    /// How many more chunks it would fetch if it had room for them.
    pub without_room: u64,
}

impl Layout<'_> {
    /// How fast the survey can flow into the site.
    pub fn inflow(&self, site: Site) -> Rate {
        let others = self.sources.iter().filter(|source| source.site != site);
        let flows = others.map(|it| max_flow(self.network, it.site, site).bytes_per_second);
        let most = self.network.inbound(site).bytes_per_second;
        Rate { bytes_per_second: flows.sum::<f64>().min(most) }
    }

    /// Each site keeps what it has, up to its share. The costliest of the other chunks go behind the
    /// thinnest links, since they carry the most work in a byte.
    pub fn allot(&self) -> BTreeMap<Site, Allotment> {
        let mut pool: ChunkSet = self.sources.iter().flat_map(|it| it.chunks.ranges()).collect();
        let power: f64 = self.sites.values().map(|it| it.power).sum();
        let work_per_power = self.costs.total(pool.ranges()) / power.max(f64::MIN_POSITIVE);
        let share = |it: &Candidate| if it.power > 0.0 { it.power * work_per_power } else { 0.0 };
        let sites = self.sites.iter().map(|(&site, it)| (site, share(it), Allotment::default()));
        let mut sites: Vec<_> = sites.collect();
        let inflow = |site| self.inflow(site).bytes_per_second;
        sites.sort_by_cached_key(|&(site, ..)| inflow(site) as u64);

        for (site, lacking, allotment) in &mut sites {
            let cached = pool.shared_with(&self.sites[site].cached);
            allotment.held = self.choose(&cached, Prefer::Costly, lacking, u64::MAX);
            pool = pool.without(&allotment.held);
        }
        for (site, lacking, allotment) in &mut sites {
            let Some(source) = self.sources.iter().find(|it| it.site == *site) else { continue };
            let own = self.choose(&pool.shared_with(&source.chunks), Prefer::Cheap, lacking, !0);
            allotment.held.extend(own.ranges());
            pool = pool.without(&own);
        }
        for (site, lacking, allotment) in &mut sites {
            allotment.to_fetch = self.choose(&pool, Prefer::Costly, lacking, self.sites[site].room);
            pool = pool.without(&allotment.to_fetch);
        }
        for (_, lacking, allotment) in &mut sites {
            let unplaced = self.choose(&pool, Prefer::Costly, lacking, u64::MAX);
            allotment.without_room = unplaced.count();
            pool = pool.without(&unplaced);
        }
        sites.into_iter().map(|(site, _, allotment)| (site, allotment)).collect()
    }

    /// At `most` so many of the chunks, worth `work` or a little more. It deducts their work.
    fn choose(&self, among: &ChunkSet, prefer: Prefer, work: &mut f64, most: u64) -> ChunkSet {
        let mut stretches: Vec<_> = among.ranges().flat_map(|it| self.costs.within(it)).collect();
        // Costs within a factor of two count as equal, so that what is chosen stays in one piece.
        stretches.sort_by_key(|(_, cost)| cost.log2().round() as i64 * prefer as i64);
        let (mut chosen, mut left) = (ChunkSet::default(), most);
        for (range, cost) in stretches {
            let wanted = (*work / cost - 1e-6).ceil() as u64;
            // A stretch that ends on a round number leaves few partials. It is never shortened,
            // or some chunks would be left for nobody.
            let leeway = wanted as f64 * FINE_TOLERANCE / 4.0;
            let middle = wanted as f64 + leeway;
            let aligned = front(range.clone(), middle, leeway / middle.max(1.0), 1);
            let count = left.min(aligned.end - aligned.start);
            chosen.insert(range.start..range.start + count);
            (*work, left) = (*work - count as f64 * cost, left - count);
        }
        chosen
    }
}

#[derive(Clone, Copy)]
enum Prefer {
    Cheap = 1,
    Costly = -1,
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn allot(costs: &Costs, sites: [(f64, Range<u64>, u64); 3]) -> Vec<(ChunkSet, u64)> {
        let names: [Site; 3] = ["a", "b", "c"].map(|name| name.parse().unwrap());
        let sources = [Source { site: names[0], chunks: (0..100).into() }];
        let sites = sites.map(|(power, it, room)| Candidate { power, cached: it.into(), room });
        let sites = names.into_iter().zip(sites).collect();
        let layout = Layout { network: &Network::default(), sources: &sources, costs, sites };
        layout.allot().into_values().map(|it| (it.to_fetch, it.without_room)).collect()
    }

    #[test]
    fn sites_keep_what_they_have_and_fetch_one_stretch_each_as_far_as_they_have_room() {
        let found = allot(&Costs::default(), [(1.0, 0..0, 0), (2.0, 0..10, 99), (1.0, 0..0, 20)]);
        assert_eq!(found, [((0..0).into(), 0), ((36..76).into(), 0), ((76..96).into(), 4)]);
    }

    #[test]
    fn the_costly_chunks_are_the_ones_that_cross() {
        let costs = Costs::from_steps([(80, 1.0), (100, 4.0)]);
        let found = allot(&costs, [(1.0, 0..0, 0), (1.0, 0..0, 99), (0.0, 0..0, 99)]);
        assert_eq!(found[1], ((80..100).into(), 0));
    }
}
