//! Which block to ask of whom.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use fixedbitset::FixedBitSet;
use gridspan_model::{
    Time,
    blocks::{Block, Blocks},
};

use crate::{Expectation, Holder, Provider, pipe::Pipe, providers::mix};

/// The longest that [`Fetcher::advance`] should go uncalled while blocks are wanted.
pub const TICK: Duration = Duration::from_millis(10);

/// The turns below this are those of [`Fetcher::want_early`].
const EARLY_TURNS: u32 = 1 << 31;

/// What a [`Fetcher`] wants its driver to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Ends with [`Fetcher::arrived`] or [`Fetcher::failed`], unless it is cancelled.
    Request(Provider, Block),
    Cancel(Provider, Block),
}

/// One receiver's decisions about one blob.
pub struct Fetcher {
    blocks: Blocks,
    /// Receivers break ties differently, so that they have something to trade.
    seed: u64,
    held: FixedBitSet,
    /// Not held, and wanted.
    wanted: FixedBitSet,
    /// Wanted, and asked of nobody.
    unrequested: FixedBitSet,
    /// For each wanted block, the number of the `want` that it belongs to. The lowest goes first.
    turns: Vec<u32>,
    last_turn: u32,
    last_early_turn: u32,
    holdings: BTreeMap<Holder, FixedBitSet>,
    /// For each block, how many holders have it.
    copies: Vec<u16>,
    pipes: BTreeMap<Provider, Pipe>,
    /// When a block last arrived, or the first of those that are now wanted was.
    progressed: Time,
    effects: VecDeque<Effect>,
}

impl Fetcher {
    pub fn new(blocks: Blocks, seed: u64) -> Self {
        let none = FixedBitSet::with_capacity(blocks.count());
        Self {
            blocks,
            seed: mix(seed),
            held: none.clone(),
            wanted: none.clone(),
            unrequested: none,
            turns: vec![0; blocks.count()],
            last_turn: EARLY_TURNS,
            last_early_turn: 0,
            holdings: BTreeMap::new(),
            copies: vec![0; blocks.count()],
            pipes: BTreeMap::new(),
            progressed: Time::default(),
            effects: VecDeque::new(),
        }
    }

    pub fn has(&self, block: Block) -> bool {
        self.held.contains(block)
    }

    pub fn is_whole(&self) -> bool {
        self.held.is_full()
    }

    pub fn is_idle(&self) -> bool {
        self.wanted.is_clear()
    }

    /// For how long blocks have been wanted and none has arrived.
    pub fn starved_for(&self, now: Time) -> Duration {
        if self.is_idle() { Duration::ZERO } else { now - self.progressed }
    }

    /// These blocks are needed after those that were wanted before.
    pub fn want(&mut self, now: Time, blocks: impl IntoIterator<Item = Block>) {
        self.last_turn += 1;
        for block in blocks {
            if self.add_wanted(now, block) {
                self.turns[block] = self.last_turn;
            }
        }
    }

    /// Somebody is waiting for these blocks. They go after those that were awaited before, and before all
    /// that are only read ahead.
    pub fn want_early(&mut self, now: Time, blocks: impl IntoIterator<Item = Block>) {
        self.last_early_turn = (self.last_early_turn + 1).min(EARLY_TURNS);
        for block in blocks {
            if self.add_wanted(now, block) || self.turns[block] > self.last_early_turn {
                self.turns[block] = self.last_early_turn;
            }
        }
    }

    /// A peer is waiting for this block, so it goes before all others.
    pub fn want_first(&mut self, now: Time, block: Block) {
        self.add_wanted(now, block);
        self.turns[block] = 0;
    }

    fn add_wanted(&mut self, now: Time, block: Block) -> bool {
        let is_new = !self.held[block] && !self.wanted[block];
        if is_new {
            if self.is_idle() {
                self.progressed = now;
            }
            self.wanted.insert(block);
            self.unrequested.insert(block);
        }
        is_new
    }

    /// The copy of this block has turned out to be damaged.
    pub fn lose(&mut self, block: Block) {
        self.held.remove(block);
    }

    /// Replaces the providers. What has been measured of those that stay is kept.
    pub fn set_providers(&mut self, providers: &BTreeMap<Provider, Expectation>) {
        let gone = self.pipes.extract_if(.., |provider, _| !providers.contains_key(provider));
        for (provider, pipe) in Vec::from_iter(gone) {
            pipe.flights.iter().for_each(|flight| self.abandon(provider, flight.block));
        }
        for (&provider, &expected) in providers {
            let new = || Pipe::new(expected, self.blocks.block_bytes());
            self.pipes.entry(provider).or_insert_with(new).expected = expected;
        }
    }

    /// The holder has these blocks too. Numbers beyond the blob are ignored. Says whether it now has all.
    pub fn announced(&mut self, holder: Holder, blocks: impl IntoIterator<Item = Block>) -> bool {
        let count = self.blocks.count();
        let held = self.holdings.entry(holder).or_insert_with(|| FixedBitSet::with_capacity(count));
        for block in blocks.into_iter().filter(|&block| block < count) {
            self.copies[block] += u16::from(!held.put(block));
        }
        held.is_full()
    }

    /// Drops what the holder has announced, since it may have restarted.
    pub fn forget(&mut self, holder: Holder) {
        for block in self.holdings.remove(&holder).iter().flat_map(FixedBitSet::ones) {
            self.copies[block] -= 1;
        }
    }

    /// Whether the holder has announced anything, even an empty list.
    pub fn knows(&self, holder: Holder) -> bool {
        self.holdings.contains_key(&holder)
    }

    /// The hosts of this site that have announced blocks.
    pub fn hosts(&self) -> impl Iterator<Item = (Provider, Expectation)> {
        let hosts = self.holdings.keys().filter(|holder| matches!(holder, Holder::Host(_)));
        hosts.map(|&holder| (holder.into(), Expectation::NEARBY))
    }

    /// The block is stored. `from` is `None` if it came by some other way.
    pub fn arrived(&mut self, now: Time, from: Option<Provider>, block: Block) {
        self.held.insert(block);
        self.wanted.remove(block);
        self.unrequested.remove(block);
        self.progressed = now;
        for (&provider, pipe) in self.pipes.iter_mut().filter(|(_, pipe)| pipe.has(block)) {
            if Some(provider) == from {
                pipe.delivered(now, block);
            } else {
                pipe.cancel(now, block);
                self.effects.push_back(Effect::Cancel(provider, block));
            }
        }
    }

    pub fn failed(&mut self, now: Time, from: Provider, block: Block) {
        if let Some(pipe) = self.pipes.get_mut(&from) {
            pipe.failed(now, block);
        }
        self.review_block(block);
    }

    fn abandon(&mut self, provider: Provider, block: Block) {
        self.effects.push_back(Effect::Cancel(provider, block));
        self.review_block(block);
    }

    fn review_block(&mut self, block: Block) {
        let is_requested = self.pipes.values().any(|pipe| pipe.has(block));
        self.unrequested.set(block, self.wanted[block] && !is_requested);
    }

    /// Fills every window, always choosing the provider that would deliver soonest. Call it after a
    /// batch of events, and every [`TICK`].
    pub fn advance(&mut self, now: Time) {
        let expired = self.pipes.iter_mut().map(|(&provider, pipe)| (provider, pipe.expire(now)));
        for (provider, blocks) in Vec::from_iter(expired) {
            blocks.into_iter().for_each(|block| self.abandon(provider, block));
        }
        let mut open = self.unrequested.clone();
        open.union_with(&self.overdue(now));
        if open.is_clear() {
            return;
        }
        let has_some = |rails: &&[Provider]| {
            self.holdings.get(&rails[0].holder).is_some_and(|held| !held.is_disjoint(&open))
        };
        let all = Vec::from_iter(self.pipes.keys().copied());
        let by_holder = all.chunk_by(|one, next| one.holder == next.holder);
        let mut providers = Vec::from_iter(by_holder.filter(has_some).flatten().copied());
        while let Some(&provider) = providers.iter().min_by_key(|&it| self.pipes[it].wait(now)) {
            let has_room = self.pipes[&provider].has_room(now);
            let Some(block) = has_room.then(|| self.choose(now, provider, &open)).flatten() else {
                providers.retain(|&other| other != provider);
                continue;
            };
            assert!(self.wanted[block] && !self.held[block], "block {block} is not needed");
            open.remove(block);
            self.unrequested.remove(block);
            self.pipes.get_mut(&provider).expect("it was chosen").start(now, block);
            self.effects.push_back(Effect::Request(provider, block));
        }
    }

    pub fn poll(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    /// The blocks for which every request is overdue.
    fn overdue(&self, now: Time) -> FixedBitSet {
        let flights = || self.pipes.values().flat_map(|pipe| &pipe.flights);
        let mut overdue = FixedBitSet::with_capacity(self.blocks.count());
        overdue.extend(flights().map(|flight| flight.block));
        flights().filter(|flight| flight.overdue > now).for_each(|it| overdue.remove(it.block));
        overdue
    }

    /// Those of the `open` blocks that no healthy provider has, but for the last resorts.
    fn scarce(&self, now: Time, open: &FixedBitSet) -> FixedBitSet {
        let mut scarce = open.clone();
        for (provider, pipe) in &self.pipes {
            if !pipe.expected.is_last_resort
                && pipe.is_healthy(now)
                && let Some(held) = self.holdings.get(&provider.holder)
            {
                scarce.difference_with(held);
            }
        }
        scarce
    }

    fn choose(&self, now: Time, provider: Provider, open: &FixedBitSet) -> Option<Block> {
        let pipe = &self.pipes[&provider];
        let mut candidates =
            if pipe.expected.is_last_resort { self.scarce(now, open) } else { open.clone() };
        candidates.intersect_with(&self.holdings[&provider.holder]);
        pipe.flights.iter().for_each(|flight| candidates.remove(flight.block));
        // Near the end, faster providers could bring all that is left before this one brings one more.
        let wait = pipe.wait(now);
        let faster = self.pipes.iter().filter_map(|(other, pipe)| {
            let is_faster = pipe.wait(now) < wait && !pipe.expected.is_last_resort;
            let held = self.holdings.get(&other.holder).filter(|_| is_faster)?;
            (pipe.is_healthy(now) && !held.is_disjoint(&self.unrequested)).then_some((pipe, held))
        });
        let sooner: usize = faster.clone().map(|(pipe, _)| pipe.delivers_within(now, wait)).sum();
        if sooner >= self.unrequested.count_ones(..) {
            faster.for_each(|(_, held)| candidates.difference_with(held));
        }
        // A block that keeps to one rail leaves each site through the gateway at which it came in.
        let is_off_rail = |block| block % pipe.expected.rails != provider.rail;
        candidates.ones().min_by_key(|&block| {
            let is_repeat = !self.unrequested[block];
            let shuffled = mix(self.seed ^ block as u64);
            (self.turns[block], is_repeat, is_off_rail(block), self.copies[block], shuffled)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn awaited_blocks_go_in_the_order_of_need_and_before_those_that_are_read_ahead() {
        let now = Time::default();
        let mut fetcher = Fetcher::new(Blocks::new(6, 1), 1);
        fetcher.announced(Holder::Source, 0..6);
        fetcher.set_providers(&[(Holder::Source.into(), Expectation::SOURCE)].into());
        (0..4).for_each(|block| fetcher.want(now, [block]));
        [5, 2, 4, 5].into_iter().for_each(|block| fetcher.want_early(now, [block]));
        fetcher.advance(now);
        let requests =
            [5, 2, 4, 0, 1, 3].map(|block| Effect::Request(Holder::Source.into(), block));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| fetcher.poll())), requests);
    }
}
