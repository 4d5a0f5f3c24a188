//! One link's capacity, from the traffic that it carries.
//!
//! Time is cut into slots. A slot throughout which the sender had more than the link would take
//! shows the capacity, and the estimate is the median of the last few. Any other slot shows only a
//! lower bound, and can only raise it.

use std::{collections::VecDeque, time::Duration};

use gridspan_model::{Rate, Time};

use super::{
    faster,
    pace::{LEAST_GAIN, Pace},
    scaled,
};

/// Acknowledgements come in bursts, so a slot also lasts at least a round trip.
const SLOT: Duration = Duration::from_millis(200);

/// Their median follows a drop in three slots, and ignores a stall that spoils two.
const SLOTS_KEPT: usize = 5;

/// A slot must beat the estimate by more than noise to replace it at once.
const RISE: f64 = 1.08;

/// Covers the longest window that anybody asks for.
const HISTORY: Duration = Duration::from_secs(2);

/// A link that carries nothing is cut, not slow, and the heartbeats will say so.
const SLOWEST: Rate = Rate { bytes_per_second: 12_500.0 };

#[derive(Clone, Copy, Default)]
pub struct Reading {
    pub at: Time,
    /// Since the link came up.
    pub delivered_bytes: u64,
    /// Bytes are waiting that the link cannot take yet.
    pub backlogged: bool,
    /// How much longer than usual a round trip takes.
    pub queue: Duration,
}

pub struct Meter {
    pub round_trip: Duration,
    readings: VecDeque<Reading>,
    backlogged_since: Option<Time>,
    slot_start: Reading,
    slots: VecDeque<Rate>,
    /// The highest that the estimate has been.
    best: Rate,
    pace: Pace,
    gain: f64,
}

impl Meter {
    pub fn new(now: Time, round_trip: Duration) -> Self {
        let first = Reading { at: now, ..Reading::default() };
        Self {
            round_trip,
            readings: [first].into(),
            backlogged_since: None,
            slot_start: first,
            slots: VecDeque::new(),
            best: Rate::default(),
            pace: Pace::default(),
            gain: 1.0,
        }
    }

    /// While `crowded`, a shared uplink is full, so a low rate is not this link's fault.
    pub fn record(&mut self, reading: Reading, crowded: bool) {
        while self.readings.len() > 1 && reading.at - self.readings[1].at > HISTORY {
            self.readings.pop_front();
        }
        self.readings.push_back(reading);
        self.backlogged_since =
            reading.backlogged.then(|| self.backlogged_since.unwrap_or(reading.at));
        self.gain = self.pace.gain(reading.at, self.round_trip, reading.queue, reading.backlogged);
        let length = reading.at - self.slot_start.at;
        if length >= SLOT.max(self.round_trip) {
            let saturated = !crowded && self.saturated_for(length);
            self.end_slot(rate_between(self.slot_start, reading), saturated);
            self.slot_start = reading;
        }
    }

    fn end_slot(&mut self, rate: Rate, saturated: bool) {
        let Some(capacity) = self.capacity() else { return };
        // Getting through all that the slowest pace sends says nothing about the link.
        let throttled = self.gain <= LEAST_GAIN
            && rate > scaled(capacity, LEAST_GAIN / RISE.sqrt())
            && rate < scaled(capacity, LEAST_GAIN + 0.01);
        if rate > scaled(capacity, RISE) {
            self.raise(rate);
        } else if saturated && !throttled {
            self.slots.pop_front();
            self.slots.push_back(faster(rate, SLOWEST));
        }
    }

    /// Takes a rate that the link is known to reach, from a probe or from an earlier measurer.
    pub fn raise(&mut self, rate: Rate) {
        self.slots.resize(SLOTS_KEPT, SLOWEST);
        self.slots.iter_mut().for_each(|slot| *slot = faster(*slot, rate));
        self.best = faster(self.best, rate);
    }

    /// None until it is first raised.
    pub fn capacity(&self) -> Option<Rate> {
        let mut slots: [Rate; SLOTS_KEPT] = std::array::from_fn(|_| Rate::default());
        slots.iter_mut().zip(&self.slots).for_each(|(place, slot)| *place = *slot);
        slots.sort_by(|a, b| a.bytes_per_second.total_cmp(&b.bytes_per_second));
        (!self.slots.is_empty()).then_some(slots[SLOTS_KEPT / 2])
    }

    /// For when another gateway measures the link, and this estimate would go stale.
    pub fn forget_capacity(&mut self) {
        self.slots.clear();
    }

    /// The rate at which to feed the link, once it has been measured.
    pub fn pace(&self) -> Option<Rate> {
        Some(scaled(self.capacity()?, self.gain))
    }

    pub fn rate_now(&self) -> Rate {
        self.rate_over(SLOT)
    }

    pub fn best(&self) -> Rate {
        self.best
    }

    /// Whether all that was acknowledged in this last span was sent with more waiting.
    pub fn saturated_for(&self, span: Duration) -> bool {
        self.backlogged_since
            .is_some_and(|since| self.latest().at - since >= span + self.round_trip)
    }

    pub fn rate_over(&self, span: Duration) -> Rate {
        let latest = self.latest();
        let start = self.readings.iter().rev().find(|reading| latest.at - reading.at >= span);
        rate_between(*start.unwrap_or(&self.readings[0]), latest)
    }

    fn latest(&self) -> Reading {
        self.readings[self.readings.len() - 1]
    }
}

fn rate_between(start: Reading, end: Reading) -> Rate {
    Rate::of(end.delivered_bytes.saturating_sub(start.delivered_bytes), end.at - start.at)
}
