//! What chunks cost, how fast sites compute them, and what one job learns for the next.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    Chunk, ChunkSet, Digest, Site, Tree,
    job::{Divisible, Run},
};

/// Costs are kept as powers of two with this many steps to a doubling: to within about 2%.
const LEVELS_PER_DOUBLING: f64 = 16.0;

/// Each chunk's cost, as a multiple of an ordinary chunk's. Chunks past the last step cost 1.
///
/// It travels in messages, so it has a bounded number of steps however many chunks there are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, i8)>", into = "Vec<(u64, i8)>")]
pub struct Costs {
    /// Where each step ends, ascending, and its level.
    steps: Vec<(Chunk, i8)>,
}

/// How long a site's slots have lately taken over an ordinary chunk.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pace {
    pub mean: Duration,
    /// Nine chunks in ten take no longer.
    pub slow: Duration,
}

/// What a finished job found out, for the next one on the same survey.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Measurements {
    /// Of the survey's manifest.
    pub survey: Digest,
    /// See [`Divisible::program_digest`].
    pub program: Digest,
    pub costs: Costs,
    pub paces: BTreeMap<Site, Pace>,
    /// What each site had in its cache at the end.
    pub cached: BTreeMap<Site, ChunkSet>,
    /// The size of one chunk's output.
    pub output_bytes: u64,
    /// The time before its first chunk and after its last, which no plan accounts for.
    pub overhead_s: f64,
    /// `costs` has every chunk's own cost, and not only the costly stretches.
    #[serde(default)]
    pub has_each_cost: bool,
    /// Where those costs were measured.
    #[serde(default)]
    pub timed_at: BTreeMap<Site, ChunkSet>,
}

impl Measurements {
    /// Whether `work` has the chunks that were measured. Tasks have no input to be known by, so
    /// they are the same only for the same program.
    pub fn is_about(&self, work: &Divisible) -> bool {
        self.survey == work.survey.manifest.blob.digest
            && (!work.survey.has_no_input || self.program == work.program_digest())
    }

    /// The measurements that apply to another job on the survey. Paces and output sizes apply only
    /// if it runs the same program.
    pub fn for_job(&self, work: &Divisible) -> Self {
        match self.program == work.program_digest() {
            true => self.clone(),
            false => Self { paces: BTreeMap::new(), output_bytes: 0, ..self.clone() },
        }
    }
}

impl Pace {
    /// Until the times' spread has been measured, nine chunks in ten are taken to end within this
    /// multiple of the mean. In one published batch of shots it was 1.5.
    pub const USUAL_SLOW: f64 = 1.4;

    /// With nothing to go by, an attempt that has run for `age` is taken to be half done.
    pub fn untimed(age: Duration) -> Self {
        let mean = age.saturating_mul(2);
        Self { mean, slow: scaled(mean, Self::USUAL_SLOW) }
    }

    /// For a chunk of this cost.
    pub fn scaled(self, cost: f64) -> Self {
        Self { mean: scaled(self.mean, cost), slow: scaled(self.slow, cost) }
    }

    pub fn at_least(self, time: Duration) -> Self {
        Self { mean: self.mean.max(time), slow: self.slow.max(time) }
    }

    /// How much longer an attempt will take that has run for `age`. Site leaders and the scheduler
    /// have no other estimate of that.
    ///
    /// It follows a normal distribution's mean remaining time. But an attempt that outlasts nine in
    /// ten is more likely sick than unlucky, and is taken to need twice its overrun yet.
    pub fn time_left(self, age: Duration) -> Duration {
        let Self { mean, slow } = self;
        let if_sound = mean.saturating_sub(age).max(slow.saturating_sub(age) / 2);
        let if_sick = age.saturating_sub(slow).saturating_mul(2);
        if_sound.max(if_sick).max(slow.saturating_sub(mean) / 3)
    }

    /// The standard deviation, as a part of the mean.
    pub fn spread(self) -> f64 {
        /// Nine in ten of a normal distribution lie below this many standard deviations.
        const NINTH_DECILE: f64 = 1.28;
        (self.slow.as_secs_f64() / self.mean.as_secs_f64().max(1e-6) - 1.0).max(0.0) / NINTH_DECILE
    }
}

impl Costs {
    /// About 32 kB in a message.
    pub const MAX_STEPS: usize = 16_384;

    /// From consecutive stretches that begin at chunk 0: where each ends, and its cost.
    pub fn from_steps(steps: impl IntoIterator<Item = (Chunk, f64)>) -> Self {
        let mut costs = Self::default();
        for (end, cost) in steps {
            costs.push(end, (cost.log2() * LEVELS_PER_DOUBLING).round() as i8);
        }
        costs
    }

    /// From a figure for each chunk, in any unit. Neighbours are averaged if there are too many.
    pub fn from_figures(figures: &[f64]) -> Self {
        let width = figures.len().div_ceil(Self::MAX_STEPS).next_power_of_two();
        let means: Vec<f64> =
            figures.chunks(width).map(|run| run.iter().sum::<f64>() / run.len() as f64).collect();
        let mut positive: Vec<f64> = means.iter().copied().filter(|&mean| mean > 0.0).collect();
        positive.sort_by(f64::total_cmp);
        let ordinary = positive.get(positive.len() / 2).copied().unwrap_or(1.0);
        let ends = (1..).map(|step| figures.len().min(step * width) as Chunk);
        Self::from_steps(ends.zip(means.into_iter().map(|mean| mean / ordinary)))
    }

    /// For chunks of these sizes, if each cost what it weighs. That is only a guess, so it is coarse:
    /// a chunk near the usual size costs 1, and none costs under half, since kernels take time to start.
    pub fn from_sizes(runs: &[Run]) -> Self {
        /// Keeps the job's description short.
        const MOST_STEPS: u64 = 512;
        let chunks = runs.iter().map(|run| run.repeat).fold(0, u64::saturating_add);
        let width = chunks.div_ceil(MOST_STEPS);
        let mut means = Vec::new();
        let mut filled = 0;
        let mut bytes = 0.0;
        for run in runs {
            let mut left = run.repeat;
            while left > 0 && (means.len() as u64) < MOST_STEPS {
                let taken = left.min(width - filled);
                bytes += taken as f64 * run.bytes as f64;
                left -= taken;
                filled += taken;
                if filled == width {
                    means.push(std::mem::take(&mut bytes) / std::mem::take(&mut filled) as f64);
                }
            }
        }
        means.extend((filled > 0).then(|| bytes / filled as f64));
        let mut sorted = means.clone();
        sorted.sort_by(f64::total_cmp);
        let usual = sorted.get(sorted.len() / 2).copied().unwrap_or(1.0);
        let cost = |mean: &f64| (mean / usual).log2().round().max(-1.0).exp2();
        if means.iter().all(|mean| cost(mean) == 1.0) {
            return Self::default();
        }
        let ends = (1..).map(|step| chunks.min(width.saturating_mul(step)));
        Self::from_steps(ends.zip(means.iter().map(cost)))
    }

    fn push(&mut self, end: Chunk, level: i8) {
        let is_full = self.steps.len() >= Self::MAX_STEPS;
        match self.steps.last_mut() {
            Some(last) if end <= last.0 => {}
            Some(last) if last.1 == level || is_full => last.0 = end,
            _ if end == 0 => {}
            _ => self.steps.push((end, level)),
        }
    }

    /// How many stretches of one cost it has.
    pub fn step_count(&self) -> usize {
        self.steps.len()
    }

    pub fn of(&self, chunk: Chunk) -> f64 {
        let step = self.steps.get(self.steps.partition_point(|&(end, _)| end <= chunk));
        step.map_or(1.0, |&(_, level)| cost_at(level))
    }

    /// `range` in stretches of one cost, ascending.
    pub fn within(&self, range: Range<Chunk>) -> impl Iterator<Item = (Range<Chunk>, f64)> {
        let first = self.steps.partition_point(|&(end, _)| end <= range.start);
        let steps = self.steps[first..].iter().copied().chain([(Chunk::MAX, 0)]);
        steps.scan(range.start, move |start, (end, level)| {
            let stretch = *start..end.min(range.end);
            *start = stretch.end;
            (!stretch.is_empty()).then(|| (stretch, cost_at(level)))
        })
    }

    /// The cost of all these chunks together.
    pub fn total(&self, ranges: impl IntoIterator<Item = Range<Chunk>>) -> f64 {
        let stretches = ranges.into_iter().flat_map(|range| self.within(range));
        stretches.map(|(range, cost)| (range.end - range.start) as f64 * cost).sum()
    }

    /// For each chunk, the higher of the two costs.
    pub fn or_higher(&self, other: &Self) -> Self {
        let end = |costs: &Self| costs.steps.last().map_or(0, |&(end, _)| end);
        let steps = self.within(0..end(self).max(end(other))).flat_map(|(range, cost)| {
            other.within(range).map(move |(range, theirs)| (range.end, cost.max(theirs)))
        });
        Self::from_steps(steps)
    }

    /// The mean cost of each aligned run of `width` chunks.
    pub fn averaged(&self, width: u64) -> Self {
        self.by_block(width, |block| self.total([block.clone()]) / (block.end - block.start) as f64)
    }

    /// The highest cost in each aligned run of `width` chunks.
    pub fn peaks(&self, width: u64) -> Self {
        self.by_block(width, |block| self.within(block).map(|(_, cost)| cost).fold(0.0, f64::max))
    }

    fn by_block(&self, width: u64, cost_of: impl Fn(Range<Chunk>) -> f64) -> Self {
        let last = self.steps.last().map_or(0, |&(end, _)| end);
        let bounds = self.steps.iter().flat_map(|&(end, _)| {
            [(end - 1) / width * width, last.min(end.next_multiple_of(width))]
        });
        let mut start = 0;
        let steps = bounds.filter_map(|end| {
            let range = (end > start).then(|| std::mem::replace(&mut start, end)..end)?;
            Some((end, cost_of(range)))
        });
        Self::from_steps(steps)
    }
}

/// `time` multiplied by `factor`, up to a limit far beyond any chunk and far from overflow.
pub fn scaled(time: Duration, factor: f64) -> Duration {
    const LONGEST_S: f64 = 1e10;
    Duration::from_secs_f64((time.as_secs_f64() * factor).min(LONGEST_S))
}

fn cost_at(level: i8) -> f64 {
    (f64::from(level) / LEVELS_PER_DOUBLING).exp2()
}

impl From<Vec<(u64, i8)>> for Costs {
    fn from(lengths: Vec<(u64, i8)>) -> Self {
        let (mut costs, mut end) = (Self::default(), 0_u64);
        for (length, level) in lengths {
            end = end.saturating_add(length).min(Tree::MAX_CHUNKS);
            costs.push(end, level);
        }
        costs
    }
}

impl From<Costs> for Vec<(u64, i8)> {
    fn from(costs: Costs) -> Self {
        let mut start = 0;
        let length = |(end, level)| (end - std::mem::replace(&mut start, end), level);
        costs.steps.into_iter().map(length).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn figures_in_any_unit_become_multiples_of_the_median() {
        let costs = Costs::from_figures(&[30.0, 30.0, 240.0, 30.0, 15.0]);
        assert_eq!([0, 2, 4, 99].map(|chunk| costs.of(chunk)), [1.0, 8.0, 0.5, 1.0]);
        assert_eq!(costs.total([1..3, 4..7]), 11.5);
        assert_eq!(Costs::from(Vec::from(costs.clone())), costs);
        assert!((costs.averaged(2).of(3) / 4.5 - 1.0).abs() < 0.03);
    }

    #[test]
    fn sizes_give_costs_only_where_they_differ_much() {
        let of = |runs: &[(u64, u64)]| {
            Costs::from_sizes(&Vec::from_iter(
                runs.iter().map(|&(bytes, repeat)| Run { bytes, repeat }),
            ))
        };
        assert_eq!(of(&[(100, 5), (120, 2), (80, 1)]), Costs::default());
        let costs = of(&[(100, 5), (850, 2), (1, 1)]);
        assert_eq!([0, 5, 7].map(|chunk| costs.of(chunk)), [1.0, 8.0, 0.5]);
        let costs = of(&[(100, 900_000), (400, 100_000)]);
        assert_eq!([0, 999_999].map(|chunk| costs.of(chunk)), [1.0, 4.0]);
    }

    #[test]
    fn a_million_figures_fit_in_a_message_and_keep_their_sum() {
        let figures: Vec<f64> = (0..1_000_000).map(|chunk| 1.0 + f64::from(chunk % 1000)).collect();
        let costs = Costs::from_figures(&figures);
        assert!(costs.step_count() <= Costs::MAX_STEPS);
        assert!((costs.total(Some(0..1_000_000)) / 1e6 - 1.0).abs() < 0.05);
    }
}
