//! How fast a site's slots are computing a job, and what its chunks cost, measured from the chunks.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use gridspan_catalog::tuning::{AVERAGING_ROUNDS, OUTLIER, SLICE, SLOW, UNSEEN};
use gridspan_model::{
    Chunk, NodeId, Time,
    cost::{Costs, Pace, scaled},
    planted::Bug,
};
use gridspan_protocol::{
    estimate::{Estimate, Timing},
    message::JobReport,
};

/// The least and the most chunks from which the pace is measured.
const WINDOW: [u64; 2] = [48, 512];
/// The least time that a chunk is taken to last, which keeps rates finite.
const SHORTEST: Duration = Duration::from_micros(10);
/// A report says when the busy slots come free in this many groups.
const GROUPS: usize = 32;
/// A report may be lost, so one in this many repeats the samples' timings.
const REPEAT_EVERY: u64 = 8;

/// Each review improves the first round's pace by this many steps.
const STEPS: usize = 4;

/// Times one job's chunks at one site. Unless a chunk is named, a time is an ordinary chunk's.
#[derive(Default)]
pub struct PaceMeter {
    estimate: Arc<Estimate>,
    version: u64,
    /// Only chunks at multiples of this are reported.
    spacing: u64,
    slots: u64,
    finished: u64,
    /// The latest times, each with whether it was a sample's, and its node.
    window: VecDeque<(Duration, bool, NodeId)>,
    /// The latest times of chunks that are thought to be ordinary.
    ordinary_times: VecDeque<(Chunk, Duration)>,
    /// The last ordinary time that was worked out from those.
    last_ordinary: Option<Duration>,
    /// Whether enough chunks have ended for the pace not to be that of the quickest alone.
    is_known: bool,
    /// Each node's own recent mean, half of it its last chunk.
    of_node: BTreeMap<NodeId, Duration>,
    /// The oldest attempt of each node that another has beaten, since the node last ended a chunk.
    /// It is kept apart from the means, since its attempts would otherwise be repeated too late.
    defeats: BTreeMap<NodeId, Duration>,
    median: Option<Duration>,
    /// Of the finished chunks alone.
    pace: Option<Pace>,
    /// In the first round the quick chunks end first, so this also counts those that have not.
    first_round_pace: Option<Pace>,
    /// How long the first round's attempts had run that were stopped.
    stopped: Vec<Duration>,
    /// `None` if the job has too many chunks to remember each one's time.
    times: Option<Vec<(Chunk, Duration)>>,
    /// Half of the slots have been at their present chunks for longer than this.
    median_running: Duration,
    settled_at: Time,
    /// What each running sample was thought to cost when it began. A sample that hangs raises the
    /// estimate of its own cost, so its lateness is judged by this earlier figure.
    began_at_cost: BTreeMap<Chunk, f64>,
    free: Vec<(u32, Duration)>,
    /// Finished before the site knew its own pace, which they are to be judged by.
    unjudged: Vec<Finished>,
    /// To be reported: the finished chunks once, and the overrunning samples while they last.
    timings: Vec<Timing>,
    overrunning: Vec<Timing>,
    /// The samples and the first chunks, each with the time that it was judged by.
    judged: Vec<(Finished, Duration)>,
    reports: u64,
}

/// The running chunks, each with its node and its age.
pub struct Ages {
    /// One in every `stride`.
    some: Vec<(NodeId, Chunk, Duration)>,
    /// All that are samples.
    samples: Vec<(NodeId, Chunk, Duration)>,
    stride: usize,
    count: usize,
}

impl Ages {
    /// `expected` is about how many chunks will be added.
    pub fn new(expected: u64) -> Self {
        let stride = (expected as usize).div_ceil(SLICE).max(1);
        Self { some: Vec::new(), samples: Vec::new(), stride, count: 0 }
    }
}

#[derive(Clone, Copy)]
struct Finished {
    /// Its node's own time, if earlier chunks had shown the node to be slow.
    slow_node: Option<Duration>,
    chunk: Chunk,
    took: Duration,
    is_sample: bool,
}

impl Finished {
    fn timing(self, ordinary: Duration) -> Timing {
        let Self { chunk, took, is_sample, .. } = self;
        Timing { chunk, cost: took.div_duration_f32(ordinary), is_sample, is_running: false }
    }
}

impl PaceMeter {
    pub fn new(chunks: u64) -> Self {
        Self {
            spacing: Timing::spacing(chunks),
            times: (chunks <= Costs::MAX_STEPS as u64).then(Vec::new),
            ..Self::default()
        }
    }

    pub fn estimate(&self) -> &Estimate {
        &self.estimate
    }

    pub fn set_estimate(&mut self, version: u64, estimate: Arc<Estimate>) {
        (self.version, self.estimate) = (version, estimate);
    }

    pub fn record(&mut self, node: NodeId, chunk: Chunk, took: Duration, is_backup: bool) {
        let is_sample = self.is_sample(chunk);
        let finished = Finished {
            slow_node: self.slow_node(node),
            chunk,
            took: took.max(SHORTEST),
            is_sample,
        };
        let unit = self.per_unit(chunk, finished.took);
        self.finished += 1;
        self.defeats.remove(&node);
        self.times.iter_mut().for_each(|times| times.push((chunk, finished.took)));
        // A chunk is backed up because it is long, so it would make the site seem slow.
        if is_backup
            && self.is_known
            && !(self.estimate.has_each_cost || self.estimate.is_early(chunk))
        {
            return;
        }
        if chunk.is_multiple_of(self.spacing) {
            self.unjudged.push(finished);
        }
        if is_sample && self.median.is_some() && self.estimate.costs.of(chunk) != 1.0 {
            return;
        }
        if !(is_sample && self.median.is_some_and(|median| is_outlier(unit, median))) {
            self.of_node.entry(node).and_modify(|mean| *mean = (*mean + unit) / 2).or_insert(unit);
        }
        // The first chunks are thinned like the running ones, with which they are compared.
        let thinning = match self.is_known {
            true => (self.slots * u64::from(AVERAGING_ROUNDS)).div_ceil(WINDOW[1]),
            false => self.slots.div_ceil(SLICE as u64),
        };
        if (self.finished - u64::from(!self.is_known)).is_multiple_of(thinning.max(1)) {
            self.window.push_back((unit, is_sample, node));
            self.ordinary_times.push_back((chunk, finished.took));
        }
    }

    /// An attempt was stopped at this `age`, so its chunk takes longer here.
    pub fn record_stop(&mut self, chunk: Chunk, age: Duration) {
        if self.finished < self.slots && self.stopped.len() < SLICE {
            self.stopped.push(self.per_unit(chunk, age));
        }
    }

    /// Another attempt has ended the chunk, while this node's was so old. A very slow node ends no
    /// chunk by itself, so only this shows that it is slow.
    pub fn record_defeat(&mut self, node: NodeId, chunk: Chunk, age: Duration) {
        let unit = self.per_unit(chunk, age);
        if self.median.is_some_and(|median| is_outlier(unit, median)) && !self.is_sample(chunk) {
            self.defeats.entry(node).and_modify(|most| *most = unit.max(*most)).or_insert(unit);
        }
    }

    pub fn lose(&mut self, node: NodeId) {
        self.of_node.remove(&node);
        self.defeats.remove(&node);
    }

    /// Adds a running chunk to `ages`.
    pub fn note_age(&self, ages: &mut Ages, node: NodeId, chunk: Chunk, age: Duration) {
        if self.is_sample(chunk) {
            ages.samples.push((node, chunk, age));
        }
        if ages.count.is_multiple_of(ages.stride) {
            ages.some.push((node, chunk, age));
        }
        ages.count += 1;
    }

    pub fn settle(&mut self, now: Time, slots: u64, ages: Ages) {
        let Ages { some: running, samples, stride, count } = ages;
        (self.slots, self.settled_at) = (slots, now);
        if !self.is_known {
            let ended = self.window.iter().map(|&(unit, ..)| (unit, true));
            let running = running.iter().map(|&(_, chunk, age)| (self.per_unit(chunk, age), false));
            self.is_known = surviving(ended.chain(running).collect()) < UNSEEN
                || self.estimate.has_each_cost && self.finished > 0;
        }
        let is_known = self.is_known;
        let timing_slots = running.iter().filter(|it| !(is_known && self.estimate.is_sample(it.1)));
        let mut ages: Vec<_> =
            timing_slots.map(|&(_, chunk, age)| self.per_unit(chunk, age)).collect();
        self.measure_pace();
        self.measure_first_round(&ages);
        // Idle slots count as zero, so that a few stragglers do not set the median.
        ages.resize(ages.len().max((slots as usize / stride).min(2 * SLICE)), Duration::ZERO);
        self.median_running = quantile(&mut ages, 0.5).unwrap_or_default();

        self.began_at_cost =
            samples.iter().map(|&(_, chunk, _)| (chunk, self.cost(chunk))).collect();
        if is_known {
            self.judge_finished();
            self.judge_running(&samples);
        }
        self.note_free_slots(&running, count);
    }

    fn measure_pace(&mut self) {
        let kept = (self.slots * u64::from(AVERAGING_ROUNDS)).clamp(WINDOW[0], WINDOW[1]) as usize;
        if self.is_known {
            self.window.drain(..self.window.len().saturating_sub(kept));
        }
        self.ordinary_times.retain(|&(chunk, _)| self.estimate.costs.of(chunk) <= SLOW);
        self.ordinary_times.drain(..self.ordinary_times.len().saturating_sub(kept));
        let units = || self.window.iter().copied();
        let Some(median) = quantile(&mut Vec::from_iter(units().map(|it| it.0)), 0.5) else {
            return;
        };
        let usual =
            units().filter(|&(unit, is_sample, _)| !(is_sample && is_outlier(unit, median)));
        let mean = usual.clone().map(|it| it.0).sum::<Duration>() / usual.clone().count() as u32;
        // Slow nodes are given none of a job's last chunks, so they do not lengthen its end.
        let is_slow = |node| self.of_node.get(&node).is_some_and(|&it| it > scaled(median, SLOW));
        let mut units: Vec<_> = usual.filter(|it| !is_slow(it.2)).map(|it| it.0).collect();
        let slow = quantile(&mut units, 0.9).unwrap_or(mean).max(mean);
        self.pace = Some(Pace { mean, slow });
        self.median = Some(median);
    }

    /// Fills in the time of each unfinished attempt from the pace, and the pace from those times,
    /// in turn: expectation and maximisation. `ages` are those of the running attempts.
    fn measure_first_round(&mut self, ages: &[Duration]) {
        let is_first_round = self.finished <= self.slots && !self.estimate.has_each_cost;
        let earlier = self.first_round_pace.take();
        let Some(finished) = self.pace.filter(|_| is_first_round) else { return };
        let spread = finished.slow.div_duration_f64(finished.mean);
        let spread = if self.is_known { spread } else { spread.max(Pace::USUAL_SLOW) };
        let with_mean = |mean| Pace { mean, slow: scaled(mean, spread) };
        // An attempt that hangs says nothing of the others.
        let oldest = scaled(finished.mean * OUTLIER, SLOW);
        let ages = ages.iter().chain(&self.stopped).copied().filter(|&age| age < oldest);
        let count = (self.window.len() + ages.clone().count()) as u32;
        let step = |pace: Pace, _| {
            let unfinished = ages.clone().map(|age| age + pace.time_left(age.min(pace.slow)));
            with_mean(
                (finished.mean * self.window.len() as u32 + unfinished.sum::<Duration>()) / count,
            )
        };
        self.first_round_pace =
            Some((0..STEPS).fold(with_mean(earlier.unwrap_or(finished).mean), step));
    }

    /// Turns times into costs, by the pace of the slots that took them.
    fn judge_finished(&mut self) {
        let Some(ordinary) = self.ordinary() else { return };
        // A site that began in a costly stretch measured too slow a pace, so its first chunks are
        // judged again. Only early in the job: later, a faster pace means that the site has
        // changed.
        let is_young = self.finished <= 2 * u64::from(AVERAGING_ROUNDS) * self.slots;
        let misjudged = self.judged.extract_if(.., |(_, by)| is_young && is_outlier(*by, ordinary));
        let misjudged = misjudged.map(|(finished, _)| Finished { is_sample: true, ..finished });
        let fresh: Vec<_> = misjudged.chain(self.unjudged.drain(..)).collect();
        for finished in fresh {
            let by = self.yardstick(finished.chunk, finished.slow_node, ordinary);
            self.timings.push(finished.timing(by));
            let is_early = self.finished <= u64::from(AVERAGING_ROUNDS) * self.slots;
            if (finished.is_sample || is_early) && self.judged.len() < WINDOW[1] as usize {
                self.judged.push((finished, by));
            }
        }
    }

    fn judge_running(&mut self, samples: &[(NodeId, Chunk, Duration)]) {
        let Some(ordinary) = self.ordinary() else { return };
        let running = samples.iter().filter_map(|&(node, chunk, age)| {
            let by = self.yardstick(chunk, self.slow_node(node), ordinary);
            let timing = Finished { slow_node: None, chunk, took: age, is_sample: true }.timing(by);
            (is_outlier(age, by) && chunk.is_multiple_of(self.spacing))
                .then_some(Timing { is_running: true, ..timing })
        });
        self.overrunning = running.take(WINDOW[1] as usize).collect();
    }

    /// The time by which a chunk's own is divided to give its cost: a slow node's time, or else the
    /// site's. An early sample is always compared with the site's, since its node may seem slow
    /// only because its last chunk was costly. If that overstates the cost, the neighbouring chunks
    /// soon correct it; but a costly stretch that is missed would run last.
    fn yardstick(&self, chunk: Chunk, slow_node: Option<Duration>, ordinary: Duration) -> Duration {
        slow_node.filter(|_| !self.estimate.is_early(chunk)).unwrap_or(ordinary)
    }

    /// An ordinary chunk's time, even if most of the latest chunks were costlier than was known.
    ///
    /// It goes by ordinary chunks if the site has ever run any. A chunk whose cost is overestimated makes
    /// the site seem fast, which would make every later sample seem costly, and so on.
    fn ordinary(&mut self) -> Option<Duration> {
        let ordinary = self.ordinary_times.iter().map(|&(chunk, took)| self.per_unit(chunk, took));
        let mut units: Vec<_> = ordinary.collect();
        let is_measured = !units.is_empty();
        if !is_measured {
            if self.last_ordinary.is_some() {
                return self.last_ordinary;
            }
            units.extend(self.window.iter().map(|it| it.0));
        }
        let low = quantile(&mut units, 0.25)?;
        units.retain(|&unit| unit <= scaled(low * OUTLIER, SLOW));
        let median = quantile(&mut units, 0.5);
        self.last_ordinary = median.filter(|_| is_measured);
        median
    }

    fn note_free_slots(&mut self, running: &[(NodeId, Chunk, Duration)], count: usize) {
        let left = |&(node, chunk, age): &(NodeId, Chunk, Duration)| {
            self.time_left(node, chunk, age).filter(|_| self.is_known).unwrap_or(age)
        };
        let mut times: Vec<Duration> = running.iter().map(left).collect();
        times.sort_unstable();
        let groups = times.chunks(times.len().div_ceil(GROUPS).max(1));
        let slots =
            |group: &[Duration]| ((group.len() * count + times.len() / 2) / times.len()) as u32;
        self.free = groups.map(|group| (slots(group), group[group.len() - 1])).collect();
    }

    /// Its part of a report.
    pub fn report(&mut self, now: Time, report: &mut JobReport) {
        self.reports += 1;
        // A job's last chunks end with no review after them, and a short job's are its only ones.
        if !self.is_known && !self.window.is_empty() && report.dispatched == 0 {
            self.settle(now, self.slots, Ages::new(0));
        }
        if self.is_known && !self.unjudged.is_empty() {
            self.judge_finished();
        }
        report.timings = std::mem::take(&mut self.timings);
        report.timings.extend(&self.overrunning);
        if self.reports.is_multiple_of(REPEAT_EVERY) {
            let samples = self.judged.iter().filter(|(finished, _)| finished.is_sample);
            report.timings.extend(samples.map(|&(finished, by)| finished.timing(by)));
        }
        (report.pace, report.running_for) =
            (self.pace().filter(|_| self.is_known), self.median_running);
        report.early_pace = self.pace().filter(|_| !self.is_known);
        report.times = self.times.as_mut().map(std::mem::take).unwrap_or_default();
        if Bug::UntimedNeverLate.is_planted() && report.pace.is_none() {
            report.running_for = Duration::ZERO;
        }
        let passed = if report.pace.is_some() { now - self.settled_at } else { Duration::ZERO };
        report.busy =
            self.free.iter().map(|&(count, left)| (count, left.saturating_sub(passed))).collect();
        report.estimate_version = self.version;
    }

    /// A site that slows down sharply finishes nothing for a while, so running chunks count too.
    pub fn pace(&self) -> Option<Pace> {
        Some(self.first_round_pace.or(self.pace)?.at_least(self.median_running))
    }

    /// The pace of the finished chunks alone, which kernels that hang do not change.
    pub fn finished_pace(&self) -> Option<Pace> {
        self.pace
    }

    /// A chunk that began as a sample stays one, even if the estimate has changed since.
    fn is_sample(&self, chunk: Chunk) -> bool {
        self.estimate.is_sample(chunk) || self.began_at_cost.contains_key(&chunk)
    }

    fn cost(&self, chunk: Chunk) -> f64 {
        self.began_at_cost.get(&chunk).copied().unwrap_or_else(|| self.estimate.costs.of(chunk))
    }

    fn per_unit(&self, chunk: Chunk, time: Duration) -> Duration {
        scaled(time, 1.0 / self.estimate.costs.of(chunk))
    }

    /// The node's own time, if it is far above the site's.
    pub fn slow_node(&self, node: NodeId) -> Option<Duration> {
        let limit = self.median? * OUTLIER;
        self.of_node.get(&node).copied().filter(|&unit| unit > limit)
    }

    /// How long the chunk would take on the node, if that has shown itself to be slow. An attempt
    /// that was beaten is taken to have been half done.
    pub fn time_if_slow(&self, node: NodeId, chunk: Chunk) -> Option<Duration> {
        let beaten = self.defeats.get(&node).map(|&age| 2 * age);
        Some(scaled(self.slow_node(node).max(beaten)?, self.cost(chunk)))
    }

    /// How long the chunk takes on an ordinary slot here.
    pub fn typical(&self, chunk: Chunk) -> Option<Duration> {
        Some(scaled(self.median?, self.cost(chunk)))
    }

    /// How long the chunk takes on one of this node's slots.
    pub fn expected(&self, node: NodeId, chunk: Chunk) -> Option<Duration> {
        Some(scaled(self.of_node.get(&node).copied().or(self.median)?, self.cost(chunk)))
    }

    /// How much longer a chunk that the node has been at for `age` will take, if any has ended.
    pub fn time_left(&self, node: NodeId, chunk: Chunk, age: Duration) -> Option<Duration> {
        let pace = self.first_round_pace.or(self.pace)?;
        let slowness = self.slow_node(node).map_or(1.0, |unit| unit.div_duration_f64(pace.mean));
        Some(pace.scaled(slowness * self.cost(chunk)).time_left(age))
    }
}

/// Kaplan and Meier's estimate of the part of all chunks that take longer than any has so far,
/// from each one's time and whether it has ended.
fn surviving(mut times: Vec<(Duration, bool)>) -> f64 {
    times.sort_unstable();
    let at_risk = times.iter().rev().zip(1..).filter(|((_, has_ended), _)| *has_ended);
    at_risk.map(|(_, count)| 1.0 - 1.0 / f64::from(count)).product()
}

fn is_outlier(time: Duration, median: Duration) -> bool {
    time.div_duration_f64(median) > f64::from(OUTLIER)
}

fn quantile(times: &mut [Duration], part: f64) -> Option<Duration> {
    let index = (times.len().checked_sub(1)? as f64 * part).round() as usize;
    Some(*times.select_nth_unstable(index).1)
}
