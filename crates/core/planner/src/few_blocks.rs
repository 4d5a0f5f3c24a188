//! Deals a dense job in whole subtrees, where each partial takes a good part of the job's time to leave.
//!
//! Shares that follow the linear program closely would be many blocks each. Here the tree is dealt from
//! its root instead: a subtree goes to a site that can compute it, and send all its partials one after
//! another, by a deadline. Only one that no site can take is halved. So a site behind a thin link gets
//! few blocks and stops early. `journal/dense-results-behind-thin-links.md` has the figures.

use std::{cmp::Reverse, ops::Range};

use gridspan_model::{Chunk, ChunkSet, PartialId, Site, Tree, job::Source};

use crate::{Flows, Move, Problem, Slots, tuning::*};

/// The deadlines that are tried, as multiples of the linear program's.
const DEADLINES: [f64; 14] =
    [1.0, 1.04, 1.08, 1.13, 1.2, 1.28, 1.38, 1.5, 1.7, 2.0, 2.5, 3.5, 6.0, 20.0];

/// No block is halved below this part of what is left.
const LEAST_PART: u64 = 64;

/// With more stretches of unstarted chunks, few blocks are left whole, and the search is slow.
const MOST_STRETCHES: usize = 128;

/// Links are thin if one partial takes over this part of the time that is left.
const THIN: f64 = 0.03;

/// A fetch takes so many times as long as it would alone: from a survey's only site, and from one of
/// several, whose chunks meet on the same links.
const CROWDING: [f64; 2] = [1.2, 2.0];

/// A transfer delays the job's end by this part of its time, since other sites need the same links.
const DELAY_PER_TRANSFER: f64 = 0.15;

/// What one site takes for chunks and partials.
struct Taker<'a> {
    site: Site,
    slots: &'a Slots,
    /// The chunks that it has started, and that no replica has yet.
    begun: ChunkSet,
    /// The rest of its present share.
    waiting: ChunkSet,
    /// When its slots come free, and the whole site's time for an ordinary chunk.
    free_s: f64,
    chunk_s: f64,
    /// By source: the chunks that it would have to fetch, and the time for one.
    fetches: Vec<(ChunkSet, f64)>,
}

/// The unstarted chunks of each taker.
type Shares = Vec<ChunkSet>;

struct Dealer<'a> {
    problem: &'a Problem,
    tree: Tree,
    takers: Vec<Taker<'a>>,
}

/// Whether the partials are so costly that their number decides the job's end.
pub(crate) fn is_called_for(problem: &Problem, finish_s: f64) -> bool {
    let is_thin = |slots: &Slots| slots.count() > 0.0 && slots.return_s > THIN * finish_s;
    problem.is_dense
        && problem.is_informed
        && !problem.is_listed
        && (1..=MOST_STRETCHES).contains(&problem.unstarted.ranges().count())
        && problem.sites.values().any(is_thin)
}

/// `finish_s` is the linear program's. All the chunks must be within reach of a slot.
pub(crate) fn moves(problem: &Problem, finish_s: f64) -> Vec<Move> {
    let dealer = Dealer::new(problem);
    let present = Vec::from_iter(dealer.takers.iter().map(|taker| taker.waiting.clone()));
    let is_whole = present.iter().map(ChunkSet::count).sum::<u64>() == problem.unstarted.count();
    let to_beat_s = match is_whole {
        true => (1.0 - DOUBT_IN_PACES) * dealer.price_s(&present) - JITTER.as_secs_f64(),
        false => f64::INFINITY,
    };
    let deadlines = DEADLINES.into_iter().map(|factor| finish_s * factor);
    let offers = deadlines.take_while(|&it| it < to_beat_s).map(|it| dealer.deal(it));
    let offers = offers.map(|shares| (dealer.price_s(&shares), shares));
    let best = offers.filter(|it| it.0 < to_beat_s).min_by(|a, b| a.0.total_cmp(&b.0));
    best.map(|(_, shares)| dealer.moves_to(&shares)).unwrap_or_default()
}

impl<'a> Dealer<'a> {
    fn new(problem: &'a Problem) -> Self {
        let flows = Flows::of(&problem.network);
        let crowding = CROWDING[usize::from(problem.sources.len() > 1)];
        let able = problem.sites.iter().filter(|(_, slots)| slots.count() > 0.0);
        let takers = able.map(|(&site, slots)| {
            let share = ChunkSet::from_iter(slots.assigned.ranges());
            let chunk_s = slots.chunk_s(1.0) / slots.count();
            let free_s = slots.free.iter().map(|(count, at_s)| count * at_s).sum::<f64>();
            let fetches = problem.sources.iter().map(|source| {
                let absent = source.chunks.clone().without(&slots.held);
                let absent = if source.site == site { ChunkSet::default() } else { absent };
                (absent, crowding * problem.sending_s(flows.between(source.site, site)))
            });
            Taker {
                site,
                slots,
                waiting: share.shared_with(&problem.unstarted),
                begun: share.without(&problem.unstarted),
                free_s: free_s / slots.count() + slots.queued * chunk_s,
                chunk_s,
                fetches: fetches.collect(),
            }
        });
        let ends = problem.sources.iter().filter_map(|source| source.chunks.ranges().next_back());
        let chunks = ends.map(|last| last.end).max().unwrap_or(1);
        Self { problem, tree: Tree::new(chunks), takers: takers.collect() }
    }

    /// One for each partial that the site would send.
    fn blocks(&self, taker: &Taker, share: &ChunkSet) -> Vec<Range<Chunk>> {
        let subtrees = self.tree.subtrees(&share.clone().with(&taker.begun));
        subtrees.into_iter().map(|id| self.tree.span(id)).collect()
    }

    /// When the site's last partial would be on the replicas. It runs its largest block last.
    fn finish_s(&self, taker: &Taker, share: &ChunkSet) -> f64 {
        let mut blocks = self.blocks(taker, share);
        blocks.sort_by_key(|block| (share.touches(block), block.end - block.start));
        let (mut computed_s, mut fetched_s, mut sent_s) = (taker.free_s, taker.slots.files_s, 0.0);
        for block in &blocks {
            let chunks = ChunkSet::from_iter(share.within(block.clone()));
            computed_s += taker.chunk_s * self.problem.costs.total(chunks.ranges());
            fetched_s += taker.fetching_s(&chunks);
            let done_s = computed_s.max(fetched_s) + taker.slots.pace.slow.as_secs_f64();
            sent_s = f64::max(sent_s, if chunks.is_empty() { 0.0 } else { done_s });
            sent_s += taker.slots.return_s;
        }
        sent_s
    }

    /// When the busiest source would have sent all its chunks, and its own partials beside them.
    fn feeding_s(&self, shares: &Shares) -> f64 {
        let takers = || self.takers.iter().zip(shares);
        let busy_s = |(place, source): (usize, &Source)| {
            let fed = takers().map(|(taker, share)| taker.fetches[place].0.shared_with(share));
            let fed: u64 = fed.map(|chunks| chunks.count()).sum();
            let each_s = self.problem.sending_s(self.problem.network.outbound(source.site));
            let own = takers().filter(|(taker, _)| taker.site == source.site);
            let own_s =
                own.map(|(it, share)| it.slots.return_s * self.blocks(it, share).len() as f64);
            (fed > 0).then(|| fed as f64 * each_s + own_s.sum::<f64>())
        };
        self.problem.sources.iter().enumerate().filter_map(busy_s).fold(0.0, f64::max)
    }

    /// The job's end, and what each site's traffic takes from the others'.
    fn price_s(&self, shares: &Shares) -> f64 {
        let takers = || self.takers.iter().zip(shares);
        let ends = takers().map(|(taker, share)| self.finish_s(taker, share));
        let traffic_s = takers().map(|(taker, share)| {
            let each_s = taker.slots.return_s + 2.0 * self.problem.least_return_s();
            self.blocks(taker, share).len() as f64 * each_s + taker.fetching_s(share)
        });
        ends.fold(self.feeding_s(shares), f64::max) + DELAY_PER_TRANSFER * traffic_s.sum::<f64>()
    }

    fn deal(&self, deadline_s: f64) -> Shares {
        let left = &self.problem.unstarted;
        let mut shares = vec![ChunkSet::default(); self.takers.len()];
        let mut open = vec![self.tree.root()];
        while let Some(level) = open.iter().map(|id| id.level).max() {
            let blocks = open.extract_if(.., |id| id.level == level);
            let mut blocks = Vec::from_iter(blocks.filter(|&id| left.touches(&self.tree.span(id))));
            for (block, taker, chunks) in self.offers(&blocks) {
                if !blocks.contains(&block) {
                    continue;
                }
                let more = shares[taker].clone().with(&chunks);
                if self.finish_s(&self.takers[taker], &more) > deadline_s {
                    continue;
                }
                let before = std::mem::replace(&mut shares[taker], more);
                match self.feeding_s(&shares) <= deadline_s {
                    true => blocks.retain(|&other| other != block),
                    false => shares[taker] = before,
                }
            }
            for block in blocks {
                let span = self.tree.span(block);
                match self.tree.children(block) {
                    Some(halves) if span.end - span.start > left.count() / LEAST_PART => {
                        open.extend(halves)
                    }
                    _ => self.give_to_earliest(&mut shares, span),
                }
            }
        }
        shares
    }

    /// Each block with each site that could make one partial of it, and its unstarted chunks. First
    /// come those that need no fetching, then those that need not move, then the thinnest sites.
    fn offers(&self, blocks: &[PartialId]) -> Vec<(PartialId, usize, ChunkSet)> {
        let mut offers = Vec::new();
        for &block in blocks {
            let span = self.tree.span(block);
            let chunks = ChunkSet::from_iter(self.problem.unstarted.within(span.clone()));
            let started = self.problem.unstarted.gaps(span);
            for (place, taker) in self.takers.iter().enumerate() {
                if started.iter().all(|range| taker.begun.covers(range)) {
                    let absent: u64 =
                        taker.fetches.iter().map(|it| it.0.shared_with(&chunks).count()).sum();
                    let moving = chunks.count() - taker.waiting.shared_with(&chunks).count();
                    let thinness = Reverse(taker.slots.return_s.to_bits());
                    offers.push((
                        (started.is_empty(), absent, moving, thinness),
                        (block, place, chunks.clone()),
                    ));
                }
            }
        }
        offers.sort_by_key(|offer| offer.0);
        offers.into_iter().map(|offer| offer.1).collect()
    }

    fn give_to_earliest(&self, shares: &mut Shares, block: Range<Chunk>) {
        let chunks = ChunkSet::from_iter(self.problem.unstarted.within(block));
        let offers = self
            .takers
            .iter()
            .zip(shares)
            .map(|(taker, share)| (self.finish_s(taker, &share.clone().with(&chunks)), share));
        if let Some((_, share)) = offers.min_by(|a, b| a.0.total_cmp(&b.0)) {
            share.extend(chunks.ranges());
        }
    }

    fn moves_to(&self, shares: &Shares) -> Vec<Move> {
        let sites = self.problem.sites.iter();
        let mut owners = Vec::from_iter(
            sites.map(|(&site, slots)| (Some(site), ChunkSet::from_iter(slots.assigned.ranges()))),
        );
        owners.push((None, self.problem.unstarted.clone()));
        let mut moves = Vec::new();
        for (taker, share) in self.takers.iter().zip(shares) {
            let mut lacking = share.clone().without(&taker.waiting);
            for &(from, ref owned) in &owners {
                let taken = lacking.shared_with(owned);
                moves.extend(taken.ranges().map(|chunks| Move { from, to: taker.site, chunks }));
                lacking = lacking.without(&taken);
            }
        }
        moves
    }
}

impl Taker<'_> {
    fn fetching_s(&self, chunks: &ChunkSet) -> f64 {
        let each = self.fetches.iter();
        each.map(|(absent, each_s)| absent.shared_with(chunks).count() as f64 * each_s).sum()
    }
}
