//! One link's capacity, from the traffic that it carries.
//!
//! Time is cut into slots. A slot throughout which the sender had more than the link would take
//! shows the capacity, and the estimate is the median of the last few. Any other slot shows only a
//! lower bound, and can only raise it. While a shared uplink is full, a slot shows only the link's
//! present share of that uplink.

use std::{collections::VecDeque, time::Duration};

use gridspan_model::{Rate, Time};

use super::{Strain, faster, pace::Pace, scaled, slower, uplink};

/// Acknowledgements come in bursts, so a slot also lasts at least a round trip.
const SLOT: Duration = Duration::from_millis(200);

/// Their median follows a drop in three slots, and ignores a stall that spoils two.
const SLOTS_KEPT: usize = 5;

/// A slot must beat the estimate by more than noise to replace it at once.
const RISE: f64 = 1.08;

/// A link may deliver this much of its pace by chance alone.
const PACING_ERROR: f64 = 0.985;

/// A queue this long, or half a round trip, is no noise.
const CLEAR_QUEUE: Duration = Duration::from_millis(10);

/// Covers the longest window that anybody asks for.
const HISTORY: Duration = Duration::from_secs(2);

/// A link that carries nothing is cut, not slow, and the heartbeats will say so.
const SLOWEST: Rate = Rate { bytes_per_second: 12_500.0 };

/// No link's share of an uplink is taken to be less than this part of its capacity.
const LEAST_SHARE: f64 = 0.1;

#[derive(Clone, Copy, Default)]
pub struct Reading {
    pub at: Time,
    /// Since the link came up.
    pub delivered_bytes: u64,
    /// Bytes are waiting for their turn.
    pub backlogged: bool,
    /// Every connection has bytes that the kernel cannot send yet.
    pub blocked: bool,
    /// How much longer than usual a round trip takes.
    pub queue: Duration,
    /// How late this process has lately been woken. Round trips mean less on a busy machine.
    pub lateness: Duration,
}

pub struct Meter {
    pub round_trip: Duration,
    /// The operator's limit. A short span that holds one frame more than its due would read above it.
    cap: Option<Rate>,
    readings: VecDeque<Reading>,
    saturated_since: Option<Time>,
    slot_start: Reading,
    /// The slowest pace during the slot.
    slot_gain: f64,
    /// Oldest first. None until the link has been probed.
    slots: Option<[Rate; SLOTS_KEPT]>,
    /// The highest that the estimate has been.
    best: Rate,
    share: Option<Rate>,
    pace: Pace,
}

impl Meter {
    pub fn new(round_trip: Duration, cap: Option<Rate>) -> Self {
        Self {
            round_trip,
            cap,
            readings: VecDeque::new(),
            saturated_since: None,
            slot_start: Reading::default(),
            slot_gain: 1.0,
            slots: None,
            best: Rate::default(),
            share: None,
            pace: Pace::default(),
        }
    }

    /// While `crowded`, an uplink at one end of the link is full.
    pub fn record(&mut self, reading: Reading, crowded: bool) {
        if self.readings.is_empty() {
            self.slot_start = reading;
        }
        while self.readings.pop_front_if(|old| reading.at - old.at > HISTORY).is_some() {}
        self.readings.push_back(reading);

        let squeeze =
            self.available().map_or(1.0, |rate| self.best.bytes_per_second / rate.bytes_per_second);
        self.pace.update(reading, self.round_trip, squeeze);
        // Waiting bytes with no queue on the link are the pace's doing, or a starved process's.
        let saturated = reading.blocked || (reading.backlogged && !self.pace.is_pressing());
        self.saturated_since = saturated.then(|| self.saturated_since.unwrap_or(reading.at));
        self.slot_gain = self.slot_gain.min(self.pace.gain);
        let length = reading.at - self.slot_start.at;
        if length >= SLOT.max(self.round_trip) {
            self.end_slot(
                rate_between(self.slot_start, reading),
                self.saturated_for(length),
                crowded,
            );
            (self.slot_start, self.slot_gain) = (reading, self.pace.gain.min(1.0));
        }
    }

    fn end_slot(&mut self, rate: Rate, saturated: bool, crowded: bool) {
        let (Some(capacity), Some(available)) = (self.capacity(), self.available()) else { return };
        if rate < SLOWEST {
            return;
        }
        let rate = self.capped(rate);
        // While it grows back from a share, the link is held back by its pace and nothing else.
        let sharing = crowded || (self.share.is_some() && self.pace.is_pressing());
        // Behind a queue, a burst of late acknowledgements is likelier than a faster link. After
        // a loss they can be a second late.
        let sustained =
            if self.has_queue() { slower(rate, self.rate_over(HISTORY * 3 / 4)) } else { rate };
        if sustained > scaled(capacity, RISE) {
            self.raise(sustained);
        }
        if sharing {
            if saturated || rate > available {
                self.share = Some(faster(rate, scaled(capacity, LEAST_SHARE)));
            }
        } else if self.share.take().is_none() && saturated {
            // A link that carried all that its pace let through has not shown that it is slower.
            let paced = rate >= scaled(capacity, self.slot_gain * PACING_ERROR);
            let slots = self.slots.get_or_insert_default();
            slots.rotate_left(1);
            slots[SLOTS_KEPT - 1] = if paced { faster(rate, capacity) } else { rate };
        }
    }

    /// Takes a rate that the link is known to reach, from a probe or from an earlier measurer.
    pub fn raise(&mut self, rate: Rate) {
        let rate = self.capped(rate);
        self.slots = Some(self.slots.unwrap_or([SLOWEST; _]).map(|slot| faster(slot, rate)));
        self.best = faster(self.best, rate);
    }

    fn capped(&self, rate: Rate) -> Rate {
        slower(rate, self.cap.unwrap_or(rate))
    }

    /// For when another gateway measures the link, and this estimate would go stale.
    pub fn rest(&mut self) {
        *self = Self::new(self.round_trip, self.cap);
    }

    /// None until it is first raised.
    pub fn capacity(&self) -> Option<Rate> {
        let mut slots = self.slots?;
        slots.sort_by(|a, b| a.bytes_per_second.total_cmp(&b.bytes_per_second));
        Some(slots[SLOTS_KEPT / 2])
    }

    /// The capacity, or the link's share of a full uplink.
    pub fn available(&self) -> Option<Rate> {
        self.capacity().map(|capacity| slower(capacity, self.share.unwrap_or(capacity)))
    }

    /// The rate at which to feed the link.
    pub fn pace(&self) -> Option<Rate> {
        Some(scaled(self.available()?, self.pace.gain))
    }

    pub fn has_queue(&self) -> bool {
        self.latest().queue >= CLEAR_QUEUE.min(self.round_trip / 2)
    }

    pub fn best(&self) -> Rate {
        self.best
    }

    pub fn strain(&self) -> Strain {
        let rate = self.rate_over(uplink::WINDOW);
        let short = self.saturated_for(uplink::WINDOW) && rate < scaled(self.best, uplink::MARGIN);
        let missing = Rate { bytes_per_second: self.best.bytes_per_second - rate.bytes_per_second };
        Strain { rate, shortfall: short.then_some(missing) }
    }

    /// Whether all that was acknowledged in this last span was sent with more waiting.
    pub fn saturated_for(&self, span: Duration) -> bool {
        self.saturated_since.is_some_and(|since| self.latest().at - since >= span + self.round_trip)
    }

    pub fn rate_over(&self, span: Duration) -> Rate {
        let latest = self.latest();
        let start = self.readings.iter().rev().find(|reading| latest.at - reading.at >= span);
        rate_between(start.or(self.readings.front()).copied().unwrap_or(latest), latest)
    }

    fn latest(&self) -> Reading {
        self.readings.back().copied().unwrap_or_default()
    }
}

fn rate_between(start: Reading, end: Reading) -> Rate {
    Rate::of(end.delivered_bytes.saturating_sub(start.delivered_bytes), end.at - start.at)
}
