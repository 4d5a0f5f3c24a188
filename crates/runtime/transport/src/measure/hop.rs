//! The rate of one hop inside a site, from how fast its queue drains.
//!
//! The kernel's TCP paces such a hop, so there is no controller, and nothing is sent to probe it.

use std::time::Duration;

use gridspan_model::{Rate, Time};

use super::{faster, scaled, slower};

/// Assumed of a hop until a queue has stood before it: 10 Gb/s.
pub const INSIDE_SITE: Rate = Rate { bytes_per_second: 1.25e9 };

/// The estimate never falls below 2 Mb/s, from which it can still grow within seconds.
const SLOWEST: Rate = Rate { bytes_per_second: 250e3 };

/// Sources flood a thin cable until it has been measured, so a slot is short.
const SLOT: Duration = Duration::from_millis(50);

/// A shorter queue proves nothing. One of this length that a mere stall has left drains within the
/// next slot, and that lifts the estimate to 160 Mb/s or more.
const STANDING_QUEUE_BYTES: u64 = 1 << 20;

/// A hop that carries this part of its estimate with no standing queue may be held back by it.
const BUSY: f64 = 0.5;

/// The estimate's growth in such a slot, and in any other without a standing queue. So a low
/// figure that binds is soon mended, and a true one outlasts a pause of a few seconds.
const BUSY_GROWTH: f64 = 1.25;
const IDLE_GROWTH: f64 = 1.025;

/// What a queue has given to its connections so far.
#[derive(Clone, Copy, Default)]
pub struct Drained {
    pub bytes: u64,
    /// How often it has been left empty.
    pub emptyings: u64,
    pub waiting_bytes: u64,
}

/// Estimates what one hop inside a site carries.
pub struct HopMeter {
    rate: Rate,
    slot_start: (Time, Drained),
}

impl HopMeter {
    pub fn new(now: Time) -> Self {
        Self { rate: INSIDE_SITE, slot_start: (now, Drained::default()) }
    }

    pub fn rate(&self) -> Rate {
        self.rate
    }

    /// Called every tick.
    pub fn record(&mut self, now: Time, drained: Drained) {
        let (began, before) = self.slot_start;
        if now - began < SLOT {
            return;
        }
        self.slot_start = (now, drained);
        let carried = Rate::of(drained.bytes - before.bytes, now - began);
        let has_stood = drained.emptyings == before.emptyings
            && before.waiting_bytes > 0
            && drained.waiting_bytes >= STANDING_QUEUE_BYTES;
        let growth = match has_stood {
            true => 0.0,
            false if carried >= scaled(self.rate, BUSY) => BUSY_GROWTH,
            false => IDLE_GROWTH,
        };
        let most = faster(INSIDE_SITE, scaled(carried, 1.0 / BUSY));
        self.rate = faster(faster(carried, SLOWEST), slower(scaled(self.rate, growth), most));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The estimate in Mb/s after each slot, of a hop that is offered what its estimate allows.
    fn estimates(cable_mbit: impl Fn(u32) -> f64) -> Vec<f64> {
        let mut meter = HopMeter::new(Time::default());
        let mut drained = Drained { waiting_bytes: STANDING_QUEUE_BYTES, ..Drained::default() };
        let run_slot = |slot| {
            let cable = Rate::from_mbit(cable_mbit(slot));
            drained.bytes += slower(cable, meter.rate()).bytes_in(SLOT);
            drained.emptyings += u64::from(meter.rate() < cable);
            meter.record(Time(SLOT * slot), drained);
            meter.rate().mbit().round()
        };
        (1..60).map(run_slot).collect()
    }

    #[test]
    fn a_thin_cable_is_found_in_two_slots_and_a_thick_one_is_not_capped() {
        assert_eq!(estimates(|_| 200.0)[1..], [200.0; 58]);
        assert_eq!(estimates(|_| 40_000.0)[10..], [40_000.0; 49]);
    }

    #[test]
    fn a_hop_that_has_stood_still_is_not_trapped_by_its_estimate() {
        let estimates = estimates(|slot| if slot < 10 { 0.0 } else { 2000.0 });
        assert_eq!((estimates[8], estimates[50]), (2.0, 2000.0));
    }
}
