//! Readings of the counters over all of a daemon's life, in bounded memory.
//!
//! Between two readings a counter is taken to grow evenly. When there are too many, the one goes whose
//! loss matters least: it lies nearest to the line between its neighbours, for its age. So idle hours
//! shrink to their two ends, and the moments at which jobs began and ended stay.

use std::{ops::Range, time::Duration};

use gridspan_model::counters::Counter;

use crate::{COUNTERS, PURPOSES, place_of};

/// About 90 kB, which every node of a host pays.
const MOST_READINGS: usize = 256;

/// So many bytes on a cable count like a millisecond of processor time, which is about what they cost.
const BYTES_A_MILLISECOND: f64 = 200e3;

/// The counters at one moment.
pub struct Reading {
    /// Since the Unix epoch.
    pub at: Duration,
    pub totals: [u64; COUNTERS],
    /// The most that was seen since the reading before.
    pub memory_bytes: u64,
}

/// In the order of their times.
pub struct History(Vec<Reading>);

impl Reading {
    /// One figure for all that the process has done so far.
    fn work(&self) -> f64 {
        let on_cables: u64 = self.totals[..2 * PURPOSES.len()].iter().sum();
        self.totals[place_of(Counter::Processor)] as f64 + on_cables as f64 / BYTES_A_MILLISECOND
    }
}

impl History {
    pub const fn new() -> Self {
        Self(Vec::new())
    }

    /// If the clock has been set back, the readings that now lie in the future are dropped.
    pub fn add(&mut self, reading: Reading) {
        let now = reading.at;
        self.0.truncate(self.0.partition_point(|earlier| earlier.at < now));
        if self.0.len() == MOST_READINGS {
            let loss = |place: usize| {
                let [before, own, after] = [place - 1, place, place + 1].map(|at| &self.0[at]);
                let part = part_between(before, after, own.at);
                let expected = before.work() + part * (after.work() - before.work());
                (own.work() - expected).abs() / (now - own.at).as_secs_f64()
            };
            let losses = (1..MOST_READINGS - 1).map(|place| (loss(place), place));
            let least = losses.min_by(|first, second| first.0.total_cmp(&second.0));
            let (_, place) = least.expect("there are many readings");
            let dropped = self.0.remove(place);
            self.0[place].memory_bytes = self.0[place].memory_bytes.max(dropped.memory_bytes);
        }
        self.0.push(reading);
    }

    /// Before the first reading and after the last, nothing grows.
    pub fn totals_at(&self, time: Duration) -> [u64; COUNTERS] {
        let later = self.0.partition_point(|reading| reading.at <= time);
        match (self.0[..later].last(), self.0.get(later)) {
            (Some(before), Some(after)) => {
                let part = part_between(before, after, time);
                std::array::from_fn(|place| {
                    let growth = after.totals[place].saturating_sub(before.totals[place]);
                    before.totals[place] + (part * growth as f64) as u64
                })
            }
            (Some(only), None) | (None, Some(only)) => only.totals,
            (None, None) => [0; COUNTERS],
        }
    }

    pub fn peak_memory_bytes(&self, period: Range<Duration>) -> u64 {
        let first = self.0.partition_point(|reading| reading.at < period.start);
        let last = self.0.partition_point(|reading| reading.at < period.end);
        let readings = self.0.iter().take(last + 1).skip(first);
        readings.map(|reading| reading.memory_bytes).max().unwrap_or(0)
    }
}

fn part_between(before: &Reading, after: &Reading, time: Duration) -> f64 {
    (time - before.at).div_duration_f64(after.at - before.at)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reading(at_s: u64, processor_ms: u64) -> Reading {
        let mut totals = [0; COUNTERS];
        totals[place_of(Counter::Processor)] = processor_ms;
        Reading { at: Duration::from_secs(at_s), totals, memory_bytes: 0 }
    }

    fn used_ms(history: &History, period_s: Range<u64>) -> u64 {
        let at = |seconds| history.totals_at(Duration::from_secs(seconds));
        at(period_s.end)[place_of(Counter::Processor)]
            - at(period_s.start)[place_of(Counter::Processor)]
    }

    #[test]
    fn a_job_of_a_minute_can_be_told_from_the_idle_hours_that_follow_it() {
        let mut history = History::new();
        let mut total_ms = 0;
        for second in 0..20_000 {
            history.add(reading(second, total_ms));
            // Linux counts in ticks, so an idle daemon's time grows in uneven steps.
            let idle_ms = if second * second % 7 == 2 { 10 } else { 0 };
            total_ms += if (1000..1060).contains(&second) { 900 } else { idle_ms };
        }
        assert_eq!(history.0.len(), MOST_READINGS);
        assert_eq!(used_ms(&history, 1000..1060), 54_000);
        assert!(used_ms(&history, 1060..1120) < 600);
    }

    #[test]
    fn a_clock_that_is_set_back_costs_only_the_later_readings() {
        let mut history = History::new();
        for (at_s, total_ms) in [(10, 0), (20, 100), (30, 200), (25, 300), (35, 400)] {
            history.add(reading(at_s, total_ms));
        }
        assert_eq!(used_ms(&history, 0..20), 100);
        assert_eq!(used_ms(&history, 25..99), 100);
    }
}
