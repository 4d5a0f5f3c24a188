//! Mends the shares, in aligned blocks of one size, so that every site ends by a deadline.
//!
//! Each site keeps as much of its share as it ends in time, and the sites with room take the rest.
//! What is then left is too long for those sites. So they relieve faster ones of shorter shots.

use std::{cmp::Reverse, ops::Range};

use gridspan_model::Chunk;

use super::{List, Place, Shot, machine::Load};

/// A site is full once so many blocks have not fitted.
const MOST_MISFITS: u32 = 4;

/// A site is relieved only by sites that take at least this many times as long.
const FASTER: f64 = 1.1;

/// The shots of an aligned block that are in one share. They stay together.
struct Block<'a> {
    shots: &'a [Shot],
    /// That of its longest shot.
    class: usize,
    place: Option<Place>,
}

/// One attempt to meet a deadline.
pub(super) struct Packing<'a> {
    list: &'a List<'a>,
    deadline_s: f64,
    /// Of the blocks, in the combine tree.
    level: u32,
    /// By site.
    crowding: &'a [f64],
    blocks: Vec<Block<'a>>,
}

impl<'a> Packing<'a> {
    pub fn new(list: &'a List, deadline_s: f64, level: u32, crowding: &'a [f64]) -> Self {
        let key = |shot: &Shot| (shot.chunk >> level, list.owners[shot.chunk as usize]);
        let blocks = list.shots.chunk_by(|one, next| key(one) == key(next)).map(|shots| {
            let class = shots.iter().map(|shot| shot.class).min().expect("no block is empty");
            Block { shots, class, place: None }
        });
        Self { list, deadline_s, level, crowding, blocks: blocks.collect() }
    }

    /// Each shot's site, if all fit.
    pub fn places(mut self) -> Option<Vec<Option<Place>>> {
        let machines = &self.list.machines;
        let mut nearest_first = Vec::from_iter(0..machines.len());
        nearest_first.sort_by(|&one, &other| {
            machines[one].slots.return_s.total_cmp(&machines[other].slots.return_s)
        });
        let pace = |place: Place| machines[place].slots.pace.mean;
        let mut slowest_first = nearest_first.clone();
        slowest_first.sort_by_key(|&place| Reverse(pace(place)));
        for &place in &nearest_first {
            self.fill(place, |block| block.shots[block.shots.len() / 2].home == Some(place));
        }
        let mut relievers = slowest_first.into_iter();
        while !self.place_the_rest(&nearest_first) {
            relievers.find(|&reliever| {
                let is_faster = |place| pace(place).mul_f64(FASTER) < pace(reliever);
                self.fill(reliever, |block| block.place.is_some_and(is_faster))
            })?;
        }
        Some(self.blocks.iter().flat_map(|block| block.shots.iter().map(|_| block.place)).collect())
    }

    /// Returns whether every block then has a site.
    fn place_the_rest(&mut self, places: &[Place]) -> bool {
        for &place in places {
            self.fill(place, |block| block.place.is_none());
        }
        self.blocks.iter().all(|block| block.place.is_some())
    }

    /// Gives the site as many of the blocks on offer as it ends in time. Returns whether it took any.
    fn fill(&mut self, place: Place, is_on_offer: impl Fn(&Block) -> bool) -> bool {
        let List { machines, costs, .. } = self.list;
        let machine = &machines[place];
        let offers = (0..self.blocks.len()).filter(|&index| {
            let block = &self.blocks[index];
            is_on_offer(block)
                && machine.alone_s(costs[block.class]) <= self.deadline_s
                && block.shots.iter().all(|shot| machine.can_run(shot))
        });
        let offers = self.best_first(place, &Vec::from_iter(offers));
        if offers.is_empty() {
            return false;
        }
        let mut load = Load::new(costs.len());
        let own = self.blocks.iter().filter(|block| block.place == Some(place));
        own.flat_map(|block| block.shots).for_each(|shot| machine.add(&mut load, shot));
        // What does not fit as a whole is tried in halves.
        let mut untried = vec![&offers[..]];
        let mut misfits = 0;
        let mut took_any = false;
        while misfits < MOST_MISFITS
            && let Some(batch) = untried.pop()
        {
            let mut trial = load.clone();
            let shots = batch.iter().flat_map(|&index| self.blocks[index].shots);
            shots.for_each(|shot| machine.add(&mut trial, shot));
            let is_in_time = |end_s| end_s <= self.deadline_s;
            if machine.ends_s(&trial, costs, self.crowding[place]).all(is_in_time) {
                batch.iter().for_each(|&index| self.blocks[index].place = Some(place));
                load = trial;
                took_any = true;
            } else if batch.len() > 1 {
                let (better, worse) = batch.split_at(batch.len().next_power_of_two() / 2);
                untried.extend([worse, better]);
            } else {
                misfits += 1;
            }
        }
        took_any
    }

    /// The ascending `offers`, with those first that make up the largest subtrees. Among equals the
    /// site prefers what it need not fetch, and then the longest shots, which others fit least.
    fn best_first(&self, place: Place, offers: &[usize]) -> Vec<usize> {
        let mut ranked = Vec::with_capacity(offers.len());
        for run in offers.chunk_by(|one, next| one + 1 == *next) {
            let before = self.blocks[..run[0]].last().and_then(|block| block.shots.last());
            let after = self.blocks.get(run[run.len() - 1] + 1).map(|block| block.shots[0].chunk);
            let last_end = self.list.owners.len() as Chunk;
            let span = before.map_or(0, |shot| shot.chunk + 1)..after.unwrap_or(last_end);
            ranked.extend(run.iter().map(|&index| {
                let Block { shots, class, .. } = self.blocks[index];
                let level = highest_level(shots[0].chunk, &span);
                let is_absent = self.list.machines[place].fetching_s(&shots[0]) != Some(0.0);
                (Reverse(level), is_absent, if level > self.level { 0 } else { class }, index)
            }));
        }
        ranked.sort();
        ranked.into_iter().map(|(.., index)| index).collect()
    }
}

/// The level of the largest subtree around `chunk` that lies within `span`.
fn highest_level(chunk: Chunk, span: &Range<Chunk>) -> u32 {
    // Two chunks are in different subtrees up to the level of the highest bit in which they differ.
    (chunk ^ span.start.wrapping_sub(1)).min(chunk ^ span.end).ilog2()
}
