//! Shares for jobs of a few chunks a slot whose costs are known.
//!
//! The linear program treats chunks as a fluid of a few classes, which cannot say whether one long
//! shot fits on one slow slot. Here each site runs its share longest first (`machine`), and shares
//! are mended in aligned blocks until all end by a deadline (`packing`). An earlier deadline needs
//! smaller blocks, and so more partials. Deadlines are tried in falling order, each with the largest
//! blocks that meet it, and the schedule wins that is cheapest with its partials (`price`).

mod machine;
mod packing;
mod price;

use std::collections::BTreeMap;

use gridspan_model::{Chunk, ChunkSet};
use machine::Machine;
use packing::Packing;
use price::Schedule;

use crate::{Flows, Move, Problem, tuning::*};

/// Each deadline lies this part of the way from the last to the earliest that is conceivable.
const DEADLINE_STEP: f64 = 0.0625;

/// An index into [`List::machines`].
type Place = usize;

/// An unstarted chunk that some site can run.
struct Shot {
    chunk: Chunk,
    /// An index into [`List::costs`].
    class: usize,
    /// An index into the problem's sources.
    source: usize,
    /// Where it runs if nothing moves.
    home: Option<Place>,
}

/// What all the schedules of one problem have in common.
struct List<'a> {
    problem: &'a Problem,
    /// In the order of their chunks.
    shots: Vec<Shot>,
    /// Every cost that a shot has, the highest first.
    costs: Vec<f64>,
    machines: Vec<Machine<'a>>,
    /// By chunk: the site in whose share it is, started or not.
    owners: Vec<Option<Place>>,
}

/// Returns when the last chunk is saved, and the moves for that. `first_moves` have dealt out the
/// chunks that were in no share.
pub(crate) fn schedule(problem: &Problem, first_moves: &[Move]) -> (f64, Vec<Move>) {
    let list = List::new(problem, first_moves);
    let best = list.cheapest();
    let mut moved: BTreeMap<_, ChunkSet> = BTreeMap::new();
    for (shot, place) in list.shots.iter().zip(best.places) {
        let from = list.owners[shot.chunk as usize];
        if let Some(to) = place.filter(|&to| from != Some(to)) {
            moved.entry((from, to)).or_default().insert(shot.chunk..shot.chunk + 1);
        }
    }
    let site = |place: Place| list.machines[place].site;
    let moves = moved.iter().flat_map(|(&(from, to), chunks)| {
        chunks.ranges().map(move |chunks| Move { from: from.map(site), to: site(to), chunks })
    });
    (best.finish_s, moves.collect())
}

impl<'a> List<'a> {
    fn new(problem: &'a Problem, first_moves: &[Move]) -> Self {
        let flows = Flows::of(&problem.network);
        let machines =
            Vec::from_iter(problem.sites.keys().map(|&site| Machine::new(problem, &flows, site)));
        let all = problem.sources.iter().flat_map(|source| source.chunks.ranges());
        let all = all.chain(problem.sites.values().flat_map(|slots| slots.assigned.ranges()));
        let mut owners = vec![None; all.map(|range| range.end).max().unwrap_or(0) as usize];
        for (place, slots) in problem.sites.values().enumerate() {
            slots
                .assigned
                .ranges()
                .flatten()
                .for_each(|chunk| owners[chunk as usize] = Some(place));
        }
        let mut homes = owners.clone();
        for Move { to, chunks, .. } in first_moves {
            let place = problem.sites.keys().position(|site| site == to);
            chunks.clone().for_each(|chunk| homes[chunk as usize] = place);
        }
        let stretches = problem.unstarted.ranges().flat_map(|range| problem.costs.within(range));
        let mut costs = Vec::from_iter(stretches.map(|(_, cost)| cost));
        costs.sort_unstable_by(|one, other| other.total_cmp(one));
        costs.dedup();
        let mut shots = Vec::new();
        for (source, files) in problem.sources.iter().enumerate() {
            let unstarted = files.chunks.shared_with(&problem.unstarted);
            for (chunks, cost) in unstarted.ranges().flat_map(|range| problem.costs.within(range)) {
                let class = costs.partition_point(|&higher| higher > cost);
                shots.extend(chunks.map(|chunk| Shot {
                    chunk,
                    class,
                    source,
                    home: homes[chunk as usize],
                }));
            }
        }
        shots.retain(|shot| machines.iter().any(|machine| machine.can_run(shot)));
        shots.sort_by_key(|shot| shot.chunk);
        for shot in &mut shots {
            shot.home = shot.home.filter(|&home| machines[home].can_run(shot));
        }
        Self { problem, shots, costs, machines, owners }
    }

    fn cheapest(&self) -> Schedule {
        let per_site = (self.owners.len() / self.machines.len().max(1)) as u64;
        let mut level = (per_site / GRAINS_PER_SITE).max(1).ilog2();
        let mut pack = |deadline_s: f64, crowding: &[f64]| loop {
            match Packing::new(self, deadline_s, level, crowding).places() {
                None if level > 0 => level -= 1,
                places => break places.map(|places| self.priced(places)),
            }
        };
        let mut best = self.priced(self.shots.iter().map(|shot| shot.home).collect());
        if best.places.contains(&None) {
            best = pack(f64::INFINITY, &best.crowding).expect("some site can run each shot");
        }
        // Chunks that are dealt for the first time may as well be dealt in larger blocks.
        let is_dealing = self.shots.iter().any(|shot| self.owners[shot.chunk as usize].is_none());
        let earliest_s = self.earliest_s();
        let before = |finish_s: f64| {
            let step = (earliest_s / finish_s).powf(DEADLINE_STEP);
            finish_s * step.min(1.0 - OVERHEAD)
        };
        let mut deadline_s = if is_dealing { best.price_s } else { before(best.finish_s) };
        let mut crowding = best.crowding.clone();
        let present_s = best.sending_s;
        while deadline_s > earliest_s
            && let Some(mut schedule) = pack(deadline_s, &crowding)
        {
            if !is_dealing {
                let added_s = (schedule.sending_s - present_s).max(0.0);
                schedule.price_s += DOUBT_IN_PACES * earliest_s + DELAY_PER_SPLIT * added_s;
            }
            // Earlier deadlines need no fewer partials.
            if earliest_s + (schedule.price_s - schedule.finish_s) > best.price_s {
                break;
            }
            deadline_s = before(deadline_s.min(schedule.finish_s));
            crowding.clone_from(&schedule.crowding);
            if schedule.price_s < best.price_s {
                best = schedule;
            }
        }
        best
    }

    /// No schedule ends before its longest shot, or before all slots together have done the work.
    fn earliest_s(&self) -> f64 {
        let Some(class) = self.shots.iter().map(|shot| shot.class).min() else {
            return f64::INFINITY;
        };
        let alone = self.machines.iter().map(|machine| machine.alone_s(self.costs[class]));
        let work: f64 = self.shots.iter().map(|shot| self.costs[shot.class]).sum();
        let power: f64 = self.machines.iter().map(Machine::power).sum();
        alone.fold(f64::INFINITY, f64::min).max(work / power)
    }
}
