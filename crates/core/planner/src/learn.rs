//! Learns where a survey is costly.
//!
//! One timing cannot reveal both a slot's speed and a chunk's cost. So a chunk of known cost
//! measures its slot, and a chunk of unknown cost is measured by its slot. The second kind are the
//! samples: evenly spaced chunks that run first, and then the neighbours of any that stood out.
//! Where the leaves are ordered by place, costs may follow the survey's order instead, so that is fitted too.

use std::collections::BTreeMap;

use gridspan_model::{Chunk, ChunkSet, cost::Costs, job::Order, planted::Bug};
use gridspan_protocol::estimate::{Estimate, Timing};

use crate::tuning::*;

/// The search for changes of cost takes the square of this many steps.
const MOST_POINTS: usize = 512;

/// The survey's own order is looked at again when the timings have grown by one part in so many.
const REFIT_PARTS: usize = 8;

/// A costly stretch of that order counts once so many timings show it. Fewer may be one slow node's.
const LEAST_ALONG_SURVEY: usize = 8;

/// Collects one job's timings, and keeps its estimate.
#[derive(Clone, Debug)]
pub struct Learner {
    chunks: u64,
    estimate: Estimate,
    /// From the user or from an earlier job.
    prior: Costs,
    is_sampling: bool,
    timings: BTreeMap<Chunk, Timing>,
    has_news: bool,
    heeds_running: bool,
    least_stride: u64,
    order: Order,
    /// What the timings show in the survey's own order, and how many there were then.
    along_survey: (Costs, usize),
}

/// The timings of neighbouring chunks.
#[derive(Clone, Copy)]
struct Point {
    first: Chunk,
    last: Chunk,
    count: f64,
    finished: usize,
    sum: f64,
    sum_of_logs: f64,
}

impl Learner {
    /// Samples can only raise the costs of the first `estimate`.
    pub fn new(chunks: u64, estimate: Estimate, is_sampling: bool) -> Self {
        Self {
            chunks,
            prior: estimate.costs.clone(),
            estimate,
            is_sampling,
            timings: BTreeMap::new(),
            has_news: false,
            heeds_running: true,
            least_stride: 1,
            order: Order::default(),
            along_survey: Default::default(),
        }
    }

    /// For a job whose leaves may not be in the survey's order.
    pub fn with_order(self, order: Order) -> Self {
        Self { order, ..self }
    }

    /// Spaces the samples more widely if a chunk's output is this many times as large as its input.
    /// A sample that has run splits any block that later moves, and each piece costs a partial.
    pub fn note_output_ratio(&mut self, ratio: f64) {
        let stride =
            (INPUT_PER_SAMPLE * ratio).min(self.chunks as f64 / ENOUGH_TIMINGS as f64) as u64;
        self.least_stride = self.least_stride.max(stride.next_power_of_two());
    }

    /// A sample that overruns is either costly or hung. It is taken to be costly while there are
    /// chunks to put in order. In the last round that gains nothing, and would excuse a hung sample:
    /// its cost grows with its age, so that no second attempt ever looks quicker.
    pub fn note_round(&mut self, is_last: bool) {
        let heeds_running = !is_last || Bug::OverrunExcusesItself.is_planted();
        self.has_news |= std::mem::replace(&mut self.heeds_running, heeds_running) != heeds_running;
    }

    pub fn estimate(&self) -> &Estimate {
        &self.estimate
    }

    pub fn hear(&mut self, timing: Timing) {
        let old = self.timings.get(&timing.chunk);
        let is_sound = timing.chunk < self.chunks
            && timing.chunk.is_multiple_of(Timing::spacing(self.chunks))
            && (1e-3..1e3).contains(&timing.cost);
        // A finished attempt's timing replaces a running one's, which may have hung.
        let is_news = |old: &Timing| match (old.is_running, timing.is_running) {
            (true, false) => true,
            (false, true) => false,
            _ => timing.cost > old.cost,
        };
        if is_sound && old.is_none_or(is_news) {
            self.has_news |= timing.is_sample;
            self.timings.insert(timing.chunk, timing);
        }
    }

    /// Says whether the estimate has changed. `spread` is the noise in a timing, as a part of it.
    pub fn revise(&mut self, slots: u64, spread: f64) -> bool {
        let mut estimate = self.estimate.clone();
        let stride = (self.chunks as f64 / SAMPLES).ceil() as u64;
        if self.is_sampling
            && stride > 1
            && self.chunks >= u64::from(AVERAGING_ROUNDS) * slots
            && slots > 0
        {
            estimate.stride = Some(stride.next_power_of_two().max(self.least_stride));
        }
        let fitted = self.along_survey.1;
        if !self.order.is_plain() && self.timings.len() > fitted + fitted / REFIT_PARTS {
            self.along_survey = (self.fit_along_survey(spread), self.timings.len());
            self.has_news = true;
        }
        if std::mem::take(&mut self.has_news) && estimate.stride.is_some() {
            let along_survey = &self.along_survey.0;
            let is_heeded = |it: &&Timing| it.is_sample && (self.heeds_running || !it.is_running);
            let samples = self.timings.values().filter(is_heeded);
            let (costs, uncertain) =
                self.fit(samples.filter(|it| along_survey.of(it.chunk) == 1.0), spread);
            estimate.costs = costs.or_higher(along_survey).or_higher(&self.prior);
            estimate.uncertain = uncertain;
        }
        std::mem::replace(&mut self.estimate, estimate) != self.estimate
    }

    /// The costly stretches, for the next job.
    pub fn conclusion(&self, spread: f64) -> Costs {
        self.fit(self.timings.values().filter(|timing| !timing.is_running), spread).0
    }

    /// The leaves that lie in costly stretches of the survey's own order. An order by place scatters
    /// such a stretch in slivers, which the samples miss. But each patch of the map crosses many sail
    /// lines, so the chunks that run anyway sample the whole survey.
    fn fit_along_survey(&self, spread: f64) -> Costs {
        let finished = self.timings.values().filter(|timing| !timing.is_running);
        let placed = finished
            .map(|&timing| Timing { chunk: self.order.position_of(timing.chunk), ..timing });
        let mut points = Vec::from_iter(placed.map(|timing| self.point(&timing)));
        points.sort_by_key(|point| point.first);
        let points = thinned(&points);
        let stretches = segment(&points, penalty(points.len(), spread));
        let costly =
            stretches.iter().filter(|it| it.cost() > 1.0 && it.finished >= LEAST_ALONG_SURVEY);
        // A stretch may begin anywhere among the timings of the point before it, and end likewise.
        let steps = costly.flat_map(|stretch| {
            let before = points.iter().rfind(|point| point.first < stretch.first);
            let after = points.iter().find(|point| point.last > stretch.last);
            [
                (before.map_or(0, |point| point.first), 1.0),
                (after.map_or(self.chunks, |point| point.last), stretch.cost()),
            ]
        });
        let by_position = Costs::from_steps(steps);
        let mut end = 0;
        let by_leaf = self.order.runs().flat_map(|run| by_position.within(run));
        Costs::from_steps(by_leaf.map(|(positions, cost)| {
            end += positions.end - positions.start;
            (end, cost)
        }))
    }

    /// The costs that explain the timings, and the chunks whose costs they leave in doubt.
    fn fit<'a>(&self, timings: impl Iterator<Item = &'a Timing>, spread: f64) -> (Costs, ChunkSet) {
        let points = thinned(&Vec::from_iter(timings.map(|timing| self.point(timing))));
        let stretches = segment(&points, penalty(points.len(), spread));
        let (mut steps, mut uncertain) = (Vec::new(), ChunkSet::default());
        for (index, stretch) in stretches.iter().enumerate() {
            let next = stretches.get(index + 1);
            // The chunks between two samples of different cost get the higher cost, since starting
            // a cheap chunk early does no harm.
            let stride = self.estimate.stride.unwrap_or(Timing::spacing(self.chunks));
            let start = stretch.first.saturating_sub(if stretch.cost() > 1.0 { stride } else { 0 });
            let end = (stretch.last + stride).min(next.map_or(self.chunks, |next| next.first));
            let end = match next {
                Some(next) if next.cost() > stretch.cost() => {
                    end.min(next.first.saturating_sub(stride).max(stretch.last + 1))
                }
                _ => end,
            };
            let start = start.max(steps.last().map_or(0, |&(end, _)| end));
            steps.extend([(start, 1.0), (end, stretch.cost())]);
            if let Some(next) = next.filter(|next| next.cost() != stretch.cost()) {
                uncertain.insert(stretch.last..next.first.min(stretch.last + stride));
                uncertain.insert(stretch.last.max(next.first.saturating_sub(stride))..next.first);
            }
            if stretch.cost() != 1.0 && stretch.finished < ENOUGH_TIMINGS {
                uncertain.insert(start..end);
            }
        }
        (Costs::from_steps(steps), uncertain)
    }

    fn point(&self, timing: &Timing) -> Point {
        let Timing { chunk, is_running, .. } = *timing;
        let cost = match f64::from(timing.cost) {
            so_far if is_running => self.estimate.costs.of(chunk).max(so_far * SLOW),
            cost => cost,
        };
        let finished = usize::from(!is_running);
        Point {
            first: chunk,
            last: chunk,
            count: 1.0,
            finished,
            sum: cost,
            sum_of_logs: cost.max(1.0 / SLOW).ln(),
        }
    }
}

impl Point {
    fn merged(points: &[Self]) -> Self {
        points[1..].iter().fold(points[0], |all, next| Self {
            first: all.first,
            last: next.last,
            count: all.count + next.count,
            finished: all.finished + next.finished,
            sum: all.sum + next.sum,
            sum_of_logs: all.sum_of_logs + next.sum_of_logs,
        })
    }

    fn cost(&self) -> f64 {
        let mean = self.sum / self.count;
        if mean < SLOW { 1.0 } else { mean }
    }
}

/// Merges neighbours, so that there are at most [`MOST_POINTS`].
fn thinned(points: &[Point]) -> Vec<Point> {
    points.chunks(points.len().div_ceil(MOST_POINTS).max(1)).map(Point::merged).collect()
}

/// What a further stretch must explain, by Schwarz's criterion.
fn penalty(points: usize, spread: f64) -> f64 {
    2.0 * (2.0 + points as f64).ln() * spread.max(0.1).powi(2)
}

/// Optimal partitioning: the stretches of one cost that leave the least squared error in the
/// logarithms, when each stretch counts as `penalty` more.
fn segment(points: &[Point], penalty: f64) -> Vec<Point> {
    // For each number of points: the best score, and where its last stretch begins.
    let mut best = vec![(0.0, 0)];
    for end in 1..=points.len() {
        let (mut count, mut sum, mut choice) = (0.0, 0.0, (f64::NEG_INFINITY, 0));
        for start in (0..end).rev() {
            (count, sum) = (count + points[start].count, sum + points[start].sum_of_logs);
            let score = best[start].0 + sum * sum / count - penalty;
            if score > choice.0 {
                choice = (score, start);
            }
        }
        best.push(choice);
    }
    let ends = std::iter::successors(Some(points.len()), |&end| Some(best[end].1));
    let stretches =
        ends.take_while(|&end| end > 0).map(|end| Point::merged(&points[best[end].1..end]));
    let mut stretches: Vec<Point> = stretches.collect();
    stretches.reverse();
    stretches
}
