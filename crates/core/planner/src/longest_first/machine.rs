//! When one site ends a share, if it runs the longest shots first.
//!
//! Shots of one cost and slots that come free together are counted in groups, so the answer takes
//! no longer for a large site than for a small one.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

use gridspan_model::{ChunkSet, Site};

use super::Shot;
use crate::{Flows, Problem, Slots, program::HORIZON_S};

/// Shots that must be fetched start in groups of at most this part of the slots.
const WAVE: f64 = 0.125;

/// One site's slots, and its routes from the sources.
pub(super) struct Machine<'a> {
    pub site: Site,
    pub slots: &'a Slots,
    /// When how many slots come free.
    free: BinaryHeap<Reverse<(Duration, u64)>>,
    count: u64,
    /// By source: how long a chunk takes to get here over idle links, if there is a route.
    transfer_s: Vec<Option<f64>>,
    /// By chunk, as far as it has any.
    is_held: Vec<bool>,
}

/// The shots of a share, by class.
#[derive(Clone)]
pub(super) struct Load(Vec<Batch>);

#[derive(Clone, Copy, Default)]
struct Batch {
    held: u64,
    fetched: u64,
    fetching_s: f64,
}

impl Load {
    pub fn new(classes: usize) -> Self {
        Self(vec![Batch::default(); classes])
    }

    /// How many shots must be fetched, and how long that takes over idle links.
    pub fn fetches(&self) -> (f64, f64) {
        let count: u64 = self.0.iter().map(|batch| batch.fetched).sum();
        (count as f64, self.0.iter().map(|batch| batch.fetching_s).sum())
    }
}

fn time(seconds: f64) -> Duration {
    Duration::from_nanos((seconds.min(HORIZON_S[1]) * 1e9) as u64)
}

impl<'a> Machine<'a> {
    pub fn new(problem: &'a Problem, flows: &Flows, site: Site) -> Self {
        let slots = &problem.sites[&site];
        let mut groups = slots.free.clone();
        groups.sort_by(|one, other| one.1.total_cmp(&other.1));
        // Jobs that share a site have fractions of slots, which add up to whole ones.
        let mut free = BinaryHeap::new();
        let mut fractions = 0.0;
        let mut count = 0;
        for (more, free_s) in groups {
            fractions += more;
            let whole = ((fractions - 0.01).ceil() as u64).saturating_sub(count);
            free.extend((whole > 0).then_some(Reverse((time(free_s), whole))));
            count += whole;
        }
        let transfer_s = problem.sources.iter().map(|source| {
            let rate = flows.between(source.site, site);
            let seconds = if source.site == site { 0.0 } else { problem.sending_s(rate) };
            (rate.bytes_per_second > 0.0).then_some(seconds.min(HORIZON_S[1]))
        });
        let mut is_held = Vec::new();
        for range in slots.held.shared_with(&problem.unstarted).ranges() {
            is_held.resize(range.start as usize, false);
            is_held.resize(range.end as usize, true);
        }
        let machine = Self { site, slots, free, count, transfer_s: transfer_s.collect(), is_held };
        // The chunks that have just been dispatched are like the longest that waits, unless the site
        // has had to start with shorter ones.
        let started = ChunkSet::from_iter(slots.assigned.ranges()).without(&problem.unstarted);
        let so_far = problem.costs.total(started.ranges()) / started.count().max(1) as f64;
        let waiting = slots.assigned.among(&problem.unstarted);
        let costs = waiting.flat_map(|range| problem.costs.within(range)).map(|(_, cost)| cost);
        let queued = if count > 0 { slots.queued.round() as u64 } else { 0 };
        let mut free = machine.free.clone();
        machine.run(&mut free, queued, costs.reduce(f64::max).unwrap_or(1.0).min(so_far), 0.0);
        Self { free, ..machine }
    }

    /// Zero if the shot is here, and `None` if it cannot get here.
    pub fn fetching_s(&self, shot: &Shot) -> Option<f64> {
        match self.is_held.get(shot.chunk as usize) {
            Some(true) => Some(0.0),
            _ => self.transfer_s[shot.source],
        }
    }

    pub fn can_run(&self, shot: &Shot) -> bool {
        self.count > 0 && self.fetching_s(shot).is_some()
    }

    /// In ordinary chunks a second.
    pub fn power(&self) -> f64 {
        self.count as f64 / self.slots.chunk_s(1.0)
    }

    /// When a shot of this cost would be saved, if it were here and had the first slot.
    pub fn alone_s(&self, cost: f64) -> f64 {
        let first = self.free.peek().map(|Reverse((free, _))| free.as_secs_f64());
        first.map_or(f64::INFINITY, |free_s| free_s + self.slots.tail_s(cost))
    }

    /// When the chunks that are running will be saved, on average.
    pub fn running_s(&self) -> f64 {
        let times =
            self.free.iter().map(|&Reverse((free, slots))| free.as_secs_f64() * slots as f64);
        times.sum::<f64>() / self.count.max(1) as f64 + self.slots.return_s
    }

    pub fn add(&self, load: &mut Load, shot: &Shot) {
        let batch = &mut load.0[shot.class];
        let fetching_s = self.fetching_s(shot).expect("it can run here");
        *(if fetching_s > 0.0 { &mut batch.fetched } else { &mut batch.held }) += 1;
        batch.fetching_s += fetching_s;
    }

    /// By class: when its last shot is saved, or 0 if it has none. Other sites' fetches make this
    /// one's take `crowding` times as long.
    pub fn ends_s(&self, load: &Load, costs: &[f64], crowding: f64) -> impl Iterator<Item = f64> {
        let mut free = self.free.clone();
        let mut arrived_s = self.slots.files_s;
        let wave = (self.count as f64 * WAVE).ceil() as u64;
        load.0.iter().zip(costs).map(move |(batch, &cost)| {
            let mut end_s = self.run(&mut free, batch.held, cost, 0.0);
            let mut left = batch.fetched;
            while left > 0 {
                let count = left.min(wave);
                arrived_s += crowding * batch.fetching_s * count as f64 / batch.fetched as f64;
                end_s = self.run(&mut free, count, cost, arrived_s);
                left -= count;
            }
            end_s
        })
    }

    /// Gives so many shots the first `free` slots, and returns when the last is saved.
    fn run(
        &self,
        free: &mut BinaryHeap<Reverse<(Duration, u64)>>,
        mut shots: u64,
        cost: f64,
        arrived_s: f64,
    ) -> f64 {
        let mut end_s = 0.0;
        while shots > 0 {
            let Reverse((first, slots)) = free.pop().expect("a site with shots has slots");
            let start_s = first.as_secs_f64().max(arrived_s);
            let taken = slots.min(shots);
            free.extend((taken < slots).then_some(Reverse((first, slots - taken))));
            free.push(Reverse((time(start_s + self.slots.chunk_s(cost)), taken)));
            end_s = start_s + self.slots.tail_s(cost);
            shots -= taken;
        }
        end_s
    }
}
