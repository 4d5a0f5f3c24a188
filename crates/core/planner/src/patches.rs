//! Lets the plan deal whole patches of the map where several holders' chunks lie mixed.
//!
//! The plan gives each holder its own chunks first. An order by place may interleave those, and every
//! sliver would then be a partial of its own. So the plan is told that each mixed block of the tree has
//! one holder. Sites still fetch each chunk from where it really is.

use std::collections::BTreeMap;

use gridspan_model::{
    ChunkSet, Site,
    job::{Source, Survey},
};

use crate::blocks::count_blocks;

/// A job is looked at in so many blocks, or up to twice as many.
const BLOCKS: u64 = 64;

/// A survey's holders, as a plan is to see them.
#[derive(Clone, Debug)]
pub struct Patches {
    pub sources: Vec<Source>,
    /// Each holder's own chunks in the blocks that have been given one holder.
    mixed: BTreeMap<Site, ChunkSet>,
}

impl Patches {
    /// A block stays in slivers if their partials, each of which is as costly on the links as
    /// `chunks_a_partial` inputs, cost less than bringing its chunks together. A sliver begins and ends
    /// anywhere, so it has a partial for about each halving of its length.
    pub fn new(survey: &Survey, chunks_a_partial: f64) -> Self {
        let real = survey.sources();
        let mut sources = real.clone();
        let mut mixed = BTreeMap::<Site, ChunkSet>::new();
        if survey.order.is_plain() || real.len() < 2 {
            return Self { sources, mixed };
        }
        // The chunks that each holder has lost to others, so that all keep about as many as they have.
        let mut owed = vec![0i64; real.len()];
        let chunks = survey.chunks();
        let width = 1 << (chunks / BLOCKS).max(1).ilog2();
        for block in (0..chunks).step_by(width).map(|first| first..chunks.min(first + width as u64))
        {
            let own = |source: &Source| ChunkSet::from_iter(source.chunks.within(block.clone()));
            let parts = Vec::from_iter(real.iter().map(own));
            let partials: u64 = parts.iter().map(count_blocks).sum();
            let count = block.end - block.start;
            let strays = count - parts.iter().map(ChunkSet::count).max().unwrap_or(0);
            if strays == 0 || partials as f64 * chunks_a_partial < strays as f64 {
                continue;
            }
            for ((source, part), owed) in sources.iter_mut().zip(&parts).zip(&mut owed) {
                source.chunks.remove(block.clone());
                mixed.entry(source.site).or_default().extend(part.ranges());
                *owed += part.count() as i64;
            }
            let holders = (0..real.len()).filter(|&holder| !parts[holder].is_empty());
            let claim = |&holder: &usize| owed[holder] + parts[holder].count() as i64;
            let holder = holders.max_by_key(claim).expect("the block has chunks");
            owed[holder] -= count as i64;
            sources[holder].chunks.insert(block);
        }
        Self { sources, mixed }
    }

    /// A site's `copies`, with those of its own chunks that lie among them. It caches none of those.
    pub fn held_at(&self, site: Site, copies: ChunkSet) -> ChunkSet {
        let own = self.mixed.get(&site).into_iter().flat_map(ChunkSet::ranges);
        let among = own.filter(|own| copies.touches(&(own.start.saturating_sub(1)..own.end + 1)));
        ChunkSet::from_iter(among).with(&copies)
    }

    /// Those of these chunks that lie in mixed blocks, and that are not the site's own.
    pub fn strays_at(&self, site: Site, chunks: &ChunkSet) -> ChunkSet {
        let others = self.mixed.iter().filter(|&(&holder, _)| holder != site);
        others.fold(ChunkSet::default(), |strays, (_, own)| strays.with(&own.shared_with(chunks)))
    }
}

#[cfg(test)]
mod tests {
    use gridspan_model::job::{
        Input, Listing, Order, OrderedBy, Places, Run, Selection, SiteFile, Split,
    };

    use super::*;

    /// Two holders of 512 chunks each, which take turns along a line.
    fn interleaved(sites: [Site; 2]) -> Survey {
        placed(sites, |number| number % 512)
    }

    fn placed(sites: [Site; 2], place: impl Fn(u64) -> u64) -> Survey {
        let listing = Listing::from_iter(sites.map(|site| Input {
            file: SiteFile { site, path: "/shots".into(), bytes: 512, stamp: 0 },
            header_bytes: 0,
            runs: vec![Run { bytes: 1, repeat: 512 }],
        }));
        let text = String::from_iter((0..1024).map(|number| format!("{}\n", place(number))));
        let places = Places::parse(text.as_bytes()).unwrap();
        let order = Order::along(&places, None, OrderedBy::GivenPlaces);
        Survey::choosing(&listing, &Selection::of_held(Split::File), None, order).unwrap().0
    }

    #[test]
    fn mixed_blocks_get_one_holder_each_unless_partials_are_cheap() {
        let sites = ["a", "b"].map(|name| name.parse().unwrap());
        let survey = interleaved(sites);
        assert_eq!(Patches::new(&survey, 0.1).sources, survey.sources());

        let patches = Patches::new(&survey, 10.0);
        let [first, second] = [0, 1].map(|holder| &patches.sources[holder].chunks);
        assert_eq!((first.count(), first.clone().with(second)), (512, (0..1024).into()));
        assert!(first.ranges().all(|range| range.start % 16 == 0 && range.end % 16 == 0));

        let strays = patches.strays_at(sites[0], &(0..16).into());
        assert_eq!((strays.count(), survey.site_of(1)), (8, Some(sites[1])));
        assert!(patches.held_at(sites[0], strays).covers(&(0..16)));
    }

    /// Each block of 16 has one sliver of either holder, of 9 and 7 chunks, which make five partials.
    #[test]
    fn a_sliver_counts_for_all_the_partials_that_it_ends_in() {
        let sites = ["a", "b"].map(|name| name.parse().unwrap());
        let place = |number: u64| match number {
            ..512 => number / 9 * 16 + number % 9,
            _ => (number - 512) / 7 * 16 + 9 + (number - 512) % 7,
        };
        let patches = Patches::new(&placed(sites, place), 2.0);
        assert!(patches.sources.iter().any(|source| source.chunks.covers(&(0..16))));
    }
}
