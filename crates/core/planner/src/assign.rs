//! Turns a plan's numbers into ranges of chunks.
//!
//! Every unstarted chunk that a slot can reach is in some site's share. Each move leaves partials
//! that must travel apart, so chunks move only when a share is well off the plan, and then in
//! aligned blocks from the back of a site's queue. The blocks thus shrink as the job nears its end.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

use gridspan_model::{Chunk, ChunkSet, Site};

use crate::{
    Flows, Problem, Quotas,
    blocks::{Cutter, End, count_blocks, front, nearest_blocks},
    supply::{Kind, Supply},
    tuning::*,
};

/// Chunks that go to the back of a site's queue.
#[derive(Clone, Debug, PartialEq)]
pub struct Move {
    /// `None` if they were in no share.
    pub from: Option<Site>,
    pub to: Site,
    pub chunks: Range<Chunk>,
}

struct Shares<'a> {
    problem: &'a Problem,
    supply: &'a Supply,
    quotas: &'a Quotas,
    flows: Flows,
    finish_s: f64,
    grain: u64,
    /// With the chunks that are in no share under `None`.
    chunks: BTreeMap<Option<Site>, ChunkSet>,
    moves: Vec<Move>,
}

pub(crate) fn moves(
    problem: &Problem,
    supply: &Supply,
    quotas: &Quotas,
    finish_s: f64,
) -> Vec<Move> {
    let assigned = problem
        .sites
        .iter()
        .map(|(&site, it)| (Some(site), it.assigned.among(&problem.unstarted).collect()));
    let mut chunks: BTreeMap<_, ChunkSet> = assigned.collect();
    chunks.insert(None, chunks.values().fold(problem.unstarted.clone(), ChunkSet::without));
    let grain = problem.grain();
    let flows = Flows::of(&problem.network);
    let mut shares =
        Shares { problem, supply, quotas, flows, finish_s, grain, chunks, moves: Vec::new() };
    (0..quotas.total.len()).for_each(|kind| shares.use_copies(kind));
    for kind in (0..quotas.total.len()).rev() {
        shares.assign_unassigned(kind);
        // Each move brings a donor or a receiver to its quota, as nearly as aligned blocks can, so
        // this many moves are enough.
        for _ in 0..2 * problem.sites.len() {
            if shares.rebalance(kind).is_none() {
                break;
            }
        }
    }
    shares.moves
}

impl Shares<'_> {
    fn among(&self, owner: Option<Site>, chunks: &ChunkSet) -> ChunkSet {
        self.chunks[&owner].shared_with(chunks)
    }

    fn quota(&self, site: Site, kind: usize) -> f64 {
        self.quotas.total[kind].get(&site).copied().unwrap_or(0.0)
    }

    /// How far each site's work of this kind is above its quota, in chunks, the lowest first.
    fn surpluses(&self, kind: usize) -> Vec<(Site, f64)> {
        let (costs, chunks) = (&self.problem.costs, &self.supply.kinds[kind].chunks);
        let mean = costs.total(chunks.ranges()) / chunks.count() as f64;
        let surplus = |&site: &Site| {
            (
                site,
                costs.total(self.among(Some(site), chunks).ranges()) / mean
                    - self.quota(site, kind),
            )
        };
        let mut all: Vec<_> =
            self.problem.sites.keys().map(surplus).filter(|it| it.1.is_finite()).collect();
        all.sort_by(|a, b| a.1.total_cmp(&b.1));
        all
    }

    /// Gives each site the chunks that the plan has it take from its own copies.
    /// The sites behind the thinnest links choose first.
    fn use_copies(&mut self, kind: usize) {
        let (problem, Kind { source, chunks, .. }) = (self.problem, &self.supply.kinds[kind]);
        let groups = self.supply.groups.iter().zip(&self.quotas.held);
        let mut quotas = BTreeMap::<Site, f64>::new();
        for (&site, quota) in groups.filter(|it| it.0.kind == kind).flat_map(|it| it.1) {
            *quotas.entry(site).or_default() += quota;
        }
        let mut quotas = Vec::from_iter(quotas);
        quotas.sort_by_key(|&(site, _)| problem.network.inbound(site).bytes_per_second as u64);
        for (site, quota) in quotas {
            let copies = self.held(site).shared_with(chunks);
            let lack = |this: &Self| quota - this.among(Some(site), &copies).count() as f64;
            self.take((None, site), &copies, lack(self), self.grain as f64);
            if lack(self) <= FINE_TOLERANCE * self.quota(site, kind) {
                continue;
            }
            // A move must spare the links something: the owner's fetch, or one of the site's own.
            for &owner in problem.sites.keys().filter(|&&owner| owner != site) {
                let most = if owner == *source { self.fetching(site, kind).0 } else { f64::MAX };
                let absent = copies.clone().without(&self.held(owner));
                self.take((Some(owner), site), &absent, lack(self).min(most), self.grain as f64);
            }
        }
    }

    /// The blocks that the site has a copy of, or of most of.
    fn held(&self, site: Site) -> ChunkSet {
        nearest_blocks(&self.problem.sites[&site].held, self.grain)
    }

    fn assign_unassigned(&mut self, kind: usize) {
        let chunks = &self.supply.kinds[kind].chunks;
        if self.among(None, chunks).is_empty() {
            return;
        }
        for (site, _) in self.receivers(kind) {
            self.extend(site, kind);
        }
        if !self.problem.is_informed {
            return self.begin_stretches(kind);
        }
        // The site that lacks most goes last, and takes up what alignment has left over.
        for (place, (site, lack)) in self.receivers(kind).into_iter().enumerate().rev() {
            match place {
                0 => self.take((None, site), chunks, f64::INFINITY, 1.0),
                _ => self.take((None, site), chunks, lack, self.grain as f64),
            };
        }
    }

    /// The sites that the plan gives chunks of this kind, and how many each lacks, the most first.
    fn receivers(&self, kind: usize) -> Vec<(Site, f64)> {
        let all = self.surpluses(kind).into_iter().map(|(site, surplus)| (site, -surplus));
        all.filter(|&(site, _)| self.quota(site, kind) > 0.0).collect()
    }

    /// How many chunks of this kind the site should be given now, and the part by which that may miss.
    fn wanted(&self, site: Site, kind: usize) -> (f64, f64) {
        let lack = self.receivers(kind).iter().find(|it| it.0 == site).map_or(0.0, |it| it.1);
        match self.problem.is_informed {
            true => (lack, FINE_TOLERANCE),
            false => (self.next_rounds(site, kind).min(lack), TOLERANCE / 2.0),
        }
    }

    /// Gives the site the unassigned chunks that follow its own, as far as it lacks any: their
    /// partials can be combined with those that it has.
    fn extend(&mut self, site: Site, kind: usize) {
        let own: ChunkSet = self.problem.sites[&site].assigned.ranges().collect();
        let own = own.with(&self.chunks[&Some(site)]);
        let unassigned = self.among(None, &self.supply.kinds[kind].chunks);
        for range in unassigned.ranges().filter(|it| it.start > 0 && own.contains(it.start - 1)) {
            let (count, error) = self.wanted(site, kind);
            let to_grain = range.start.next_multiple_of(self.grain) - range.start;
            self.give((None, site), front(range, count.max(to_grain as f64), error, self.grain));
        }
    }

    /// While the paces are guesses, a site gets only the front of what would be its share. So its
    /// first chunks have room to grow into one stretch.
    fn begin_stretches(&mut self, kind: usize) {
        let mut free = self.among(None, &self.supply.kinds[kind].chunks);
        for (site, lack) in self.receivers(kind) {
            if self.next_rounds(site, kind) == 0.0 {
                continue;
            }
            let mut cutter = Cutter::new(lack, 1.0, FINE_TOLERANCE);
            cutter.cut(free.ranges(), End::Front);
            let share: ChunkSet = cutter.blocks.into_iter().collect();
            free = free.without(&share);
            let mut stretches: Vec<_> = share.ranges().collect();
            stretches.sort_by_key(|it| Reverse(it.end - it.start));
            for stretch in stretches {
                let (count, error) = self.wanted(site, kind);
                let grain = self.grain.min(1 << (count as u64).max(1).ilog2());
                self.give((None, site), front(stretch, count.max(0.0), error, grain));
            }
        }
    }

    /// How many more chunks of this kind to assign to the site while the paces are still guesses.
    fn next_rounds(&self, site: Site, kind: usize) -> f64 {
        // Each class has rounds of its own, so that all the costly chunks can start first.
        let class = |kind: usize| self.supply.kinds[kind].class;
        let alike = (0..self.quotas.total.len()).filter(|&other| class(other) == class(kind));
        let quotas: f64 = alike.map(|kind| self.quota(site, kind)).sum();
        let round = self.problem.sites[&site].count().max(self.problem.worth_a_partial()).max(2.0)
            * self.quota(site, kind)
            / quotas;
        let in_hand = self.among(Some(site), &self.supply.kinds[kind].chunks).count() as f64;
        if in_hand < round { (ROUNDS_IN_HAND * round).ceil() } else { 0.0 }
    }

    /// Makes the move that is most due, if any is.
    fn rebalance(&mut self, kind: usize) -> Option<()> {
        let chunks = &self.supply.kinds[kind].chunks;
        self.among(None, chunks).is_empty().then_some(())?;
        let surpluses = self.surpluses(kind);
        let lack = |&(site, surplus): &(Site, f64)| -surplus / self.quota(site, kind);
        let mut receivers: Vec<_> = surpluses.iter().filter(|it| it.1 <= -0.5).collect();
        receivers.sort_by(|a, b| lack(b).total_cmp(&lack(a)));
        let donors = surpluses.iter().filter(|(_, surplus)| *surplus >= 0.5);
        let donors =
            Vec::from_iter(donors.map(|&(site, surplus)| {
                (self.done_s(site, kind, 0.0) - self.finish_s, site, surplus)
            }));
        receivers.into_iter().find_map(|it| self.supply_receiver(kind, it.0, -it.1, &donors))
    }

    /// Gives the receiver some of the chunks that it lacks, if that is worth their partials. Each of
    /// the `donors` comes with its lateness and its surplus.
    fn supply_receiver(
        &mut self,
        kind: usize,
        receiver: Site,
        wanted: f64,
        donors: &[(f64, Site, f64)],
    ) -> Option<()> {
        let (chunks, lack) = (&self.supply.kinds[kind].chunks, wanted / self.quota(receiver, kind));
        // With links to spare, many mixes of sources are equally good, and each plan picks another.
        let links_bind = self.links_bind(receiver, kind);
        let runs_low = lack > TOLERANCE && (links_bind || self.is_short(receiver));

        let is_early = !self.problem.sites[&receiver].finale.is_empty()
            && self.finish_s > EARLY_TAILS * self.tail_s(receiver, kind);
        let discount = if is_early { EARLY_PRICE } else { 1.0 };
        let due = donors.iter().copied().filter(|&(lateness_s, donor, surplus)| {
            let price_s = JITTER.as_secs_f64()
                + discount
                    * (self.problem.sites[&receiver].return_s
                        + self.splitting_s(donor, wanted.min(surplus)));
            let (quota, tail_s) = (self.quota(donor, kind), self.tail_s(donor, kind));
            // The last rounds are planned in whole chunks, so there an error no longer cancels out.
            let tolerance_s = TOLERANCE * (self.finish_s - 2.0 * tail_s).max(0.0);
            // There a move must also bring the end nearer, or chunks would go to and fro for ever.
            let relief_s = match tolerance_s > 0.0 {
                true => self.finish_s * surplus / (surplus + quota),
                false => self.done_s(donor, kind, 0.0) - self.done_s(receiver, kind, 1.0),
            };
            // A site that fetches far more than its quota takes link capacity from the sites that
            // the plan relies on.
            let is_unwanted = 10.0 * quota < surplus && self.fetching(donor, kind).0 > 0.0;
            let is_uneven = (runs_low || is_unwanted && links_bind) && self.problem.is_informed;
            lateness_s > price_s + tolerance_s || is_uneven && relief_s > price_s
        });
        let (lateness_s, donor, surplus) = due.max_by(|a, b| a.0.total_cmp(&b.0))?;

        // Each block that moves costs a partial, so it is enlarged to be worth one, as far as the
        // receiver has time for it and the donor can spare it.
        let limits = [
            self.room(receiver, kind) / 2.0,
            2.0 * self.quota(receiver, kind),
            self.among(Some(donor), chunks).count() as f64 / 4.0,
        ];
        let worthwhile = limits.into_iter().fold(self.problem.worth_a_partial(), f64::min);
        let count = wanted.min(surplus).max(worthwhile);
        // The break-even size: the donor takes as long to compute this many chunks as the receiver
        // would take to send their partial.
        let return_s = discount * self.problem.sites[&receiver].return_s;
        let grain = (discount * self.grain as f64).max(1.0);
        let even = return_s * self.load(donor, kind) / (self.finish_s + lateness_s.max(0.0));
        let is_urgent = lateness_s > RELIEF_PER_RETURN * return_s;
        let worth_moving = (RELIEF_PER_RETURN * even).max(grain);
        let least_urgent = (grain / 2.0).clamp(even, RELIEF_PER_RETURN * even);
        // A late donor is better relieved of too much once, than of slivers again and again.
        let takes_a_grain = is_urgent
            && self.done_s(receiver, kind, self.grain as f64) < self.finish_s + lateness_s / 2.0;
        let tries = [
            Some((count, worth_moving)),
            takes_a_grain.then_some((count.max(self.grain as f64), self.grain as f64)),
            is_urgent.then_some((count, least_urgent)),
        ];
        let cut = |(count, least)| self.cut((Some(donor), receiver), chunks, count, least);
        let mut cuts = tries.into_iter().flatten().map(cut);
        let blocks = cuts.find(|blocks| {
            let moved = ChunkSet::from_iter(blocks.iter().cloned());
            let count = moved.count() as f64;
            let starting_s = self.finish_s + lateness_s.max(0.0) - self.tail_s(donor, kind);
            let spared_s = count * starting_s / self.load(donor, kind);
            let sooner_s = self.finish_s + lateness_s - self.done_s(donor, kind, -count);
            count > 0.0
                && spared_s.max(sooner_s.min(lateness_s)) >= discount * self.pieces_s(donor, &moved)
        })?;
        blocks.into_iter().for_each(|block| self.give((Some(donor), receiver), block));
        Some(())
    }

    /// How long the partials take that there would not be if these chunks stayed with the donor.
    fn pieces_s(&self, donor: Site, moved: &ChunkSet) -> f64 {
        let slots = &self.problem.sites[&donor];
        let mut share = ChunkSet::from_iter(slots.assigned.ranges());
        let before = count_blocks(&share);
        // One relief must not pay for the pieces of several moves.
        let earlier = self.moves.iter().filter(|earlier| earlier.from == Some(donor));
        earlier.for_each(|earlier| share.remove(earlier.chunks.clone()));
        let more = count_blocks(&share.without(moved)).saturating_sub(before);
        more as f64 * slots.return_s + count_blocks(moved) as f64 * self.problem.least_return_s()
    }

    /// The time that the replicas spend on the further partials that a donor is left with. Taking
    /// `count` chunks from the end of its last subtree leaves one for each halving.
    fn splitting_s(&self, donor: Site, count: f64) -> f64 {
        let Some(last) = self.problem.sites[&donor].assigned.ranges().next_back() else {
            return 0.0;
        };
        let levels = last.end.trailing_zeros().min((last.end - last.start).ilog2());
        let halvings = levels.saturating_sub((count as u64).max(self.grain).ilog2());
        f64::from(halvings) * self.problem.least_return_s()
    }

    /// Whether it matters where the site's chunks come from: its route from this kind's source, or
    /// all of that source's links, are busy for much of the time that is left.
    fn links_bind(&self, site: Site, kind: usize) -> bool {
        let source = self.supply.kinds[kind].source;
        let groups = self.supply.groups.iter().filter(|it| it.copies.is_empty());
        let only_there = groups.filter(|it| self.supply.kinds[it.kind].source == source);
        let bytes =
            self.problem.chunk_bytes.saturating_mul(only_there.map(|it| it.chunks.count()).sum());
        let sending_s = self.problem.network.outbound(source).time_for(bytes).as_secs_f64();
        let fetching_s = self.quota(site, kind) * self.fetching(site, kind).1;
        fetching_s.max(sending_s / self.problem.link_share) >= BUSY_LINKS * self.finish_s
    }

    /// Whether the site lacks work, counting all kinds together.
    fn is_short(&self, site: Site) -> bool {
        let kinds = 0..self.quotas.total.len();
        let planned: f64 = kinds.map(|kind| self.quota(site, kind) * self.cost(kind)).sum();
        self.problem.costs.total(self.chunks[&Some(site)].ranges()) < (1.0 - TOLERANCE) * planned
    }

    fn cost(&self, kind: usize) -> f64 {
        self.supply.costs[self.supply.kinds[kind].class]
    }

    fn tail_s(&self, site: Site, kind: usize) -> f64 {
        self.problem.sites[&site].tail_s(self.cost(kind))
    }

    /// The site's work of this kind's class and the costlier ones, in chunks of that class.
    fn load(&self, site: Site, kind: usize) -> f64 {
        let class = self.supply.kinds[kind].class;
        let kinds = self.supply.kinds.iter().filter(|it| it.class >= class);
        let work =
            kinds.map(|it| self.problem.costs.total(self.among(Some(site), &it.chunks).ranges()));
        work.sum::<f64>() / self.supply.costs[class]
    }

    /// How many of this kind the site has yet to fetch, and how long each takes if no other site
    /// uses the links.
    fn fetching(&self, site: Site, kind: usize) -> (f64, f64) {
        let Kind { source, chunks, .. } = &self.supply.kinds[kind];
        let count = self.among(Some(site), chunks).without(&self.problem.sites[&site].held).count();
        (count as f64, self.problem.sending_s(self.flows.between(*source, site)))
    }

    /// How many more of this kind the site could make in time.
    fn room(&self, site: Site, kind: usize) -> f64 {
        let (slots, cost) = (&self.problem.sites[&site], self.cost(kind));
        let (count, each_s) = self.fetching(site, kind);
        let computing = slots.starts_by(self.finish_s, cost) - self.load(site, kind);
        computing.min((self.finish_s - slots.tail_s(cost)) / each_s - count)
    }

    /// When the site would be done with its present share, and so many `more` of this kind.
    fn done_s(&self, site: Site, kind: usize, more: f64) -> f64 {
        let (slots, cost) = (&self.problem.sites[&site], self.cost(kind));
        let (count, each_s) = self.fetching(site, kind);
        let fetching_s = match (count + more).max(0.0) {
            0.0 => 0.0,
            count => count * each_s + slots.tail_s(cost),
        };
        slots.finish_s(self.load(site, kind) + more, cost).max(fetching_s)
    }

    fn take(&mut self, ends: (Option<Site>, Site), among: &ChunkSet, count: f64, least: f64) {
        self.cut(ends, among, count, least).into_iter().for_each(|block| self.give(ends, block));
    }

    /// About `count` of the owner's chunks `among` these, in blocks of `least` or more. Those that the
    /// receiver has a copy of go first, then those that only the owner has a copy of, and its finale last.
    fn cut(
        &self,
        (owner, receiver): (Option<Site>, Site),
        among: &ChunkSet,
        count: f64,
        least: f64,
    ) -> Vec<Range<Chunk>> {
        let sites = &self.problem.sites;
        let all = self.among(owner, among);
        if count < 0.5 || all.is_empty() {
            return Vec::new();
        }
        let at_receiver = all.shared_with(&self.held(receiver));
        let elsewhere = all.without(&at_receiver);
        let at_owner =
            owner.map(|site| elsewhere.shared_with(&self.held(site))).unwrap_or_default();
        let is_whole_share = owner.is_none() && self.problem.is_informed;
        let mut cutter = Cutter::new(
            count,
            least,
            if is_whole_share { FINE_TOLERANCE } else { TOLERANCE / 2.0 },
        );
        let finale = owner.map(|site| sites[&site].finale.clone().into()).unwrap_or_default();
        let tiers = [at_receiver, elsewhere.without(&at_owner), at_owner];
        let last = self.among(owner, among).shared_with(&finale);
        for tier in tiers.map(|tier| tier.without(&finale)).into_iter().chain([last]) {
            match owner {
                None => cutter.cut(tier.ranges(), End::Front),
                Some(site) => cutter.cut(sites[&site].assigned.among(&tier).rev(), End::Back),
            }
        }
        cutter.blocks
    }

    fn give(&mut self, (owner, receiver): (Option<Site>, Site), chunks: Range<Chunk>) {
        if chunks.is_empty() {
            return;
        }
        assert!(self.problem.unstarted.covers(&chunks), "{chunks:?} have been started");
        assert_ne!(owner, Some(receiver));
        self.chunks.entry(owner).or_default().remove(chunks.clone());
        self.chunks.entry(Some(receiver)).or_default().insert(chunks.clone());
        self.moves.push(Move { from: owner, to: receiver, chunks });
    }
}
