//! List scheduling, for jobs of a few chunks a slot whose costs are known.
//!
//! The linear program treats chunks as a fluid of a few classes, which cannot say whether one long
//! shot fits on one slow slot. Here the chunks are placed one by one, the longest first. A chunk
//! stays at its site if it ends there before a deadline, and else goes to the slot that ends it
//! soonest. So a slot that would end last stays idle. An early deadline moves many chunks, each of
//! which costs a partial of its own, so several deadlines are tried and the cheapest is taken.
//!
//! Paces are never exact, so a move that a schedule wants for a later round is often undone by the
//! next schedule. Such moves are made only when their chunks are about to start.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    time::Duration,
};

use gridspan_model::{Chunk, ChunkSet, Rate, Site, cost::Costs};

use crate::{Move, Problem, Slots, max_flow, tuning::*};

/// No time is later than this.
const HORIZON_S: f64 = crate::program::HORIZON_S[1];

/// The deadlines that are tried, as multiples of the time that it takes if every chunk may move.
const DEADLINES: [f64; 8] = [1.5, 1.2, 1.1, 1.05, 1.02, 1.0, 0.97, 0.94];

/// A chunk that changes sites cannot start sooner: one site must give it up before the other is told.
const HANDOVER_S: f64 = 0.2;

/// A move is made this long before a slot wants its chunk: the longest life of a plan, and a handover.
const LEAD_S: f64 = 1.5;

/// Where a chunk goes that its own site would not end in time. Neither is always the better.
#[derive(Clone, Copy, PartialEq)]
enum Choice {
    Soonest,
    /// To the slowest site that ends it in time, which leaves the fast ones for other chunks.
    Slowest,
}

/// An unstarted chunk.
struct Shot {
    chunk: Chunk,
    cost: f64,
    /// The site in whose share it is.
    owner: Option<Site>,
    /// Its owner, or else the site to which the linear program has dealt it.
    home: Option<Site>,
    source: Site,
}

/// One site, while chunks are being placed.
#[derive(Clone)]
struct Machine<'a> {
    slots: &'a Slots,
    /// When each slot comes free.
    free: BinaryHeap<Reverse<Duration>>,
    /// For each source that has a route here, how long a chunk takes on it.
    transfer_s: BTreeMap<Site, f64>,
    /// When the chunks that it is to fetch will all have arrived.
    fetched_s: f64,
}

/// Where each shot runs, and what that costs.
struct Schedule {
    places: BTreeMap<Chunk, Place>,
    finish_s: f64,
    /// With the time that the partials add on the links.
    price_s: f64,
}

struct Place {
    owner: Option<Site>,
    site: Site,
    /// For how long neither its owner nor that site will have a slot for the shot.
    slack_s: f64,
}

/// Returns when the last chunk is saved, and the moves for that. `first_moves` have dealt out the
/// chunks that were in no share.
pub(crate) fn schedule(problem: &Problem, first_moves: &[Move]) -> (f64, Vec<Move>) {
    let shares =
        problem.sites.iter().map(|(&site, it)| (site, it.assigned.among(&problem.unstarted)));
    let owners: BTreeMap<Chunk, Site> = shares
        .flat_map(|(site, ranges)| ranges.flatten().map(move |chunk| (chunk, site)))
        .collect();
    let dealt = first_moves.iter().flat_map(|it| it.chunks.clone().map(|chunk| (chunk, it.to)));
    let dealt: BTreeMap<Chunk, Site> = dealt.collect();
    let mut shots = Vec::new();
    for source in &problem.sources {
        for chunk in source.chunks.shared_with(&problem.unstarted).ranges().flatten() {
            let owner = owners.get(&chunk).copied();
            let home = owner.or(dealt.get(&chunk).copied());
            let cost = problem.costs.of(chunk);
            shots.push(Shot { chunk, cost, owner, home, source: source.site });
        }
    }
    shots.sort_by(|a, b| b.cost.total_cmp(&a.cost));
    let machines = problem.sites.iter().map(|(&site, it)| (site, Machine::new(problem, site, it)));
    let machines: BTreeMap<_, _> = machines.collect();

    let try_with =
        |deadline_s, choice| place(problem, &shots, machines.clone(), deadline_s, choice);
    let freest = try_with(0.0, Choice::Soonest);
    let deadlines_s = DEADLINES.map(|factor| factor * freest.finish_s);
    let mut unmoved = try_with(f64::INFINITY, Choice::Soonest);
    // Or the noise in the paces would move chunks to and fro.
    unmoved.price_s /= 1.0 + OVERHEAD;
    let others = deadlines_s.into_iter().flat_map(|deadline_s| {
        [Choice::Soonest, Choice::Slowest].map(|choice| try_with(deadline_s, choice))
    });
    let best = others.chain([freest]).fold(unmoved, |best, other| {
        std::cmp::min_by(best, other, |a, b| a.price_s.total_cmp(&b.price_s))
    });
    let mut moved: BTreeMap<(Option<Site>, Site), ChunkSet> = BTreeMap::new();
    for (chunk, Place { owner, site, slack_s }) in best.places {
        if owner != Some(site) && (slack_s < LEAD_S || problem.has_one_round()) {
            moved.entry((owner, site)).or_default().insert(chunk..chunk + 1);
        }
    }
    let moves = moved.iter().flat_map(|(&(from, to), chunks)| {
        chunks.ranges().map(move |chunks| Move { from, to, chunks })
    });
    (best.finish_s, moves.collect())
}

fn place(
    problem: &Problem,
    shots: &[Shot],
    mut machines: BTreeMap<Site, Machine>,
    deadline_s: f64,
    choice: Choice,
) -> Schedule {
    let mut places = BTreeMap::new();
    let mut finish_s: f64 = 0.0;
    // When each source will have sent all that has been placed so far.
    let mut sent_s: BTreeMap<Site, f64> = BTreeMap::new();
    for shot in shots {
        let sent_s = sent_s.entry(shot.source).or_default();
        let leaves_s = *sent_s + chunk_time_s(problem, problem.network.outbound(shot.source));
        let end_at = |site| Some((machines[&site].end_s(site, shot, leaves_s)?, site));
        let at_home = shot.home.and_then(end_at).filter(|&(end_s, _)| end_s <= deadline_s);
        let ends = machines.keys().copied().filter_map(end_at);
        let fit = || {
            ends.clone().filter(|it| choice == Choice::Slowest && it.0 <= deadline_s).max_by_key(
                |it| (!machines[&it.1].must_fetch(it.1, shot), machines[&it.1].slots.pace.mean),
            )
        };
        let best = at_home.or_else(fit).or_else(|| ends.clone().min_by(|a, b| a.0.total_cmp(&b.0)));
        let Some((end_s, site)) = best else { continue };
        let slack_at = |site| machines[&site].slack_s(site, shot, leaves_s);
        let slack_s = shot.owner.map_or(0.0, slack_at).min(slack_at(site));
        places.insert(shot.chunk, Place { owner: shot.owner, site, slack_s });
        let machine = machines.get_mut(&site).expect("it was just chosen");
        if machine.must_fetch(site, shot) {
            *sent_s = leaves_s;
        }
        machine.take(site, shot, leaves_s);
        finish_s = finish_s.max(end_s);
    }
    // Each stretch of the survey that one site computes ends in at least one partial.
    let mut stretches = Vec::from_iter(places.values().map(|place| place.site));
    stretches.dedup();
    let returns_s: f64 = stretches.iter().map(|site| problem.sites[site].return_s).sum();
    Schedule { places, finish_s, price_s: finish_s + DELAY_PER_PARTIAL * returns_s }
}

fn chunk_time_s(problem: &Problem, rate: Rate) -> f64 {
    rate.time_for(problem.chunk_bytes).as_secs_f64() / problem.link_share
}

impl<'a> Machine<'a> {
    fn new(problem: &Problem, site: Site, slots: &'a Slots) -> Self {
        let mut groups = slots.free.clone();
        groups.sort_by(|a, b| a.1.total_cmp(&b.1));
        // Jobs that share a site have fractions of slots, which add up to whole ones.
        let (mut free, mut count) = (BinaryHeap::new(), 0.0);
        for (more, free_s) in groups {
            count += more;
            let time = Duration::try_from_secs_f64(free_s.min(HORIZON_S)).unwrap_or_default();
            let new = ((count - 0.01).ceil() as usize).saturating_sub(free.len());
            free.extend(std::iter::repeat_n(Reverse(time), new.min(Costs::MAX_STEPS)));
        }
        let routes =
            problem.sources.iter().map(|it| (it.site, max_flow(&problem.network, it.site, site)));
        let routes = routes.filter(|(_, rate)| rate.bytes_per_second > 0.0);
        let transfer_s = routes.map(|(source, rate)| (source, chunk_time_s(problem, rate)));
        Self { slots, free, transfer_s: transfer_s.collect(), fetched_s: slots.files_s }
    }

    fn must_fetch(&self, site: Site, shot: &Shot) -> bool {
        site != shot.source && !self.slots.held.contains(shot.chunk)
    }

    /// When the shot would be here, if its source has sent it by `leaves_s`.
    fn arrival_s(&self, site: Site, shot: &Shot, leaves_s: f64) -> Option<f64> {
        let told_s = if shot.owner.is_some_and(|owner| owner != site) { HANDOVER_S } else { 0.0 };
        match self.must_fetch(site, shot) {
            true => {
                Some(leaves_s.max(self.fetched_s.max(told_s) + self.transfer_s.get(&shot.source)?))
            }
            false => Some(told_s),
        }
    }

    /// For how long the shot would wait here for a slot.
    fn slack_s(&self, site: Site, shot: &Shot, leaves_s: f64) -> f64 {
        let times = self.start_s(site, shot, leaves_s).zip(self.arrival_s(site, shot, leaves_s));
        times.map_or(0.0, |(start_s, arrival_s)| start_s - arrival_s)
    }

    fn start_s(&self, site: Site, shot: &Shot, leaves_s: f64) -> Option<f64> {
        Some(self.arrival_s(site, shot, leaves_s)?.max(self.free.peek()?.0.as_secs_f64()))
    }

    /// When the shot's output would be on the replicas. `None` if it cannot run here.
    fn end_s(&self, site: Site, shot: &Shot, leaves_s: f64) -> Option<f64> {
        Some(self.start_s(site, shot, leaves_s)? + self.slots.tail_s(shot.cost))
    }

    fn take(&mut self, site: Site, shot: &Shot, leaves_s: f64) {
        let start_s = self.start_s(site, shot, leaves_s).expect("it can run here");
        if self.must_fetch(site, shot) {
            self.fetched_s += self.transfer_s[&shot.source];
        }
        let end_s = (start_s + self.slots.chunk_s(shot.cost)).min(HORIZON_S);
        self.free.pop();
        self.free.push(Reverse(Duration::from_secs_f64(end_s)));
    }
}
