//! One link's controller, and the capacity that its work shows.
//!
//! Time is cut into slots. A slot in which the controller held bytes back from a full link shows
//! the capacity, and the estimate is the median of the last few. Any other slot shows only a lower
//! bound, and can only raise it. Where the link gives way to other traffic, a slot shows only its
//! present share. Rates are those of all the pairs of gateways on the link together.

use std::time::Duration;

use gridspan_model::{Rate, Time};

use super::{
    Controller, History, LinkContext, LinkUsage, Sample, competition::FAIR_PART, faster, scaled,
    slower, total, uplink,
};

/// Acknowledgements come in bursts, so a slot also lasts at least a round trip.
const SLOT: Duration = Duration::from_millis(200);

/// The median of so many slots follows a drop in three slots, and ignores a stall that spoils two.
const SLOTS_KEPT: usize = 5;

/// Two slots must beat the estimate by more than noise to replace it at once.
const RISE: f64 = 1.05;

/// A probe is over when the rate has stopped growing for a round trip, or this if it is longer.
const SETTLING: Duration = Duration::from_millis(150);

/// Heartbeats and reports come to less than this, 0.2 Mb/s. A link that carries no more is idle or
/// cut, and not slow.
pub const IDLE_RATE: Rate = Rate { bytes_per_second: 25_000.0 };

/// The span over which the other pairs of gateways on a link are told of this one's rate.
const SENT_WINDOW: Duration = Duration::from_millis(100);

/// No link's share of an uplink is taken to be less than this part of its capacity.
const LEAST_SHARE: f64 = 0.1;

/// What one gateway knows of its link to another.
pub struct Meter {
    pub controller: Controller,
    history: History,
    slot_start: Time,
    /// Oldest first. None until the link has been probed.
    slots: Option<[Rate; SLOTS_KEPT]>,
    /// The highest that the estimate has been.
    best: Rate,
    share: Option<Rate>,
    cap: Option<Rate>,
}

impl Meter {
    pub fn new(now: Time, round_trip: Duration) -> Self {
        Self {
            controller: Controller::new(now, round_trip),
            history: History::new(now),
            slot_start: now,
            slots: None,
            best: Rate::default(),
            share: None,
            cap: None,
        }
    }

    pub fn round_trip(&self) -> Duration {
        self.controller.round_trip()
    }

    pub fn record(&mut self, sample: Sample, context: LinkContext) {
        self.cap = context.cap;
        self.history.push(sample, context.siblings.rate);
        self.controller.update(&self.history, self.best, self.available(), context);
        self.history
            .note_full(self.controller.is_link_full(sample.at), self.controller.leaves_headroom());
        let length = sample.at - self.slot_start;
        if length >= SLOT.max(self.round_trip()) {
            self.slot_start = sample.at;
            // Background bytes yield to other people's traffic, so a low rate of those alone does
            // not show that the link has become slower.
            let gives_way = self.history.mostly(length, |sample| sample.only_spare)
                && self.link_rate_over(length) < scaled(self.best, FAIR_PART);
            self.end_slot(length, context.crowded || gives_way);
        }
    }

    fn end_slot(&mut self, length: Duration, sharing: bool) {
        let (Some(capacity), Some(available)) = (self.capacity(), self.available()) else { return };
        let rate = self.history.link_rate_over(length);
        if rate < IDLE_RATE {
            return;
        }
        // Bytes that a stall has held up arrive in the next slot, which then looks too fast.
        let sustained = slower(rate, self.history.link_rate_over(length * 3));
        if sustained > scaled(capacity, RISE) {
            self.raise(sustained);
        }
        let saturated = self.saturated_for(length);
        if sharing {
            if saturated || rate > available {
                self.share = Some(faster(rate, scaled(capacity, LEAST_SHARE)));
            }
        } else if self.share.take().is_none() && saturated {
            let slots = self.slots.get_or_insert_default();
            slots.rotate_left(1);
            slots[SLOTS_KEPT - 1] = rate;
        }
    }

    /// Takes a rate that the link is known to reach, from a probe or from an earlier measurer.
    pub fn raise(&mut self, rate: Rate) {
        self.slots = Some(self.slots.unwrap_or([IDLE_RATE; _]).map(|slot| faster(slot, rate)));
        self.best = faster(self.best, rate);
    }

    /// For when another gateway measures the link, and this estimate would go stale.
    pub fn forget(&mut self) {
        (self.slots, self.share, self.best) = Default::default();
    }

    /// None until it is first raised.
    pub fn capacity(&self) -> Option<Rate> {
        let mut slots = self.slots?;
        slots.sort_by(|a, b| a.bytes_per_second.total_cmp(&b.bytes_per_second));
        Some(self.capped(slots[SLOTS_KEPT / 2]))
    }

    fn capped(&self, rate: Rate) -> Rate {
        slower(rate, self.cap.unwrap_or(rate))
    }

    /// The capacity, or the link's present share.
    pub fn available(&self) -> Option<Rate> {
        self.capacity().map(|capacity| slower(capacity, self.share.unwrap_or(capacity)))
    }

    pub fn best(&self) -> Rate {
        self.capped(self.best)
    }

    pub fn usage(&self) -> LinkUsage {
        let (rate, best) = (self.link_rate_over(uplink::WINDOW), self.best());
        // Two links that leave headroom would otherwise pass for an uplink, which bars all detours.
        let is_full =
            |sample: &Sample| sample.blocked || (sample.link_full && !sample.leaves_headroom);
        let has_filled = self.history.often(uplink::WINDOW * 2, is_full);
        let short =
            self.is_held_back(uplink::WINDOW) && has_filled && rate < scaled(best, uplink::CLOSE);
        let missing = total([best, scaled(rate, -1.0)].into_iter());
        LinkUsage { rate, shortfall: short.then_some(missing) }
    }

    /// Whether its bytes have lately waited for the path, and not for a processor or a cap.
    pub fn is_held_back(&self, span: Duration) -> bool {
        self.history.mostly(span, |sample| sample.blocked || sample.held_back)
    }

    /// Whether the link has been taking less than it was offered.
    pub fn saturated_for(&self, span: Duration) -> bool {
        self.history.mostly(span, |sample| sample.blocked || (sample.held_back && sample.link_full))
    }

    /// The rate at which a link that has had plenty to send for `elapsed` has stopped growing, for
    /// whatever reason: the link, a cap or a processor.
    pub fn settled_rate(&self, elapsed: Duration) -> Option<Rate> {
        let span = SETTLING.max(self.round_trip());
        let (rate, of_both) = (self.link_rate_over(span), self.link_rate_over(span * 2));
        let before = total([scaled(of_both, 2.0), scaled(rate, -1.0)].into_iter());
        // A burst can show a queue well before the link is full.
        let settled = elapsed >= self.round_trip() + span
            && rate <= scaled(of_both, RISE)
            && self.history.mostly(span, |sample| sample.link_full || !sample.held_back);
        // The window shrinks to drain that queue, so the last span may be a dip.
        settled.then(|| faster(rate, before))
    }

    pub fn history(&self) -> &History {
        &self.history
    }

    pub fn last_step(&self) -> (Sample, Sample) {
        self.history.last_step()
    }

    /// What this pair of gateways is sending, unless it is only heartbeats and reports. On a
    /// thin link one pair's bulk can be as little as those, and must still be counted.
    pub fn sent(&self) -> Rate {
        let has_bulk = self.history.latest().held_back;
        Some(self.rate_over(SENT_WINDOW))
            .filter(|rate| has_bulk || *rate > IDLE_RATE)
            .unwrap_or_default()
    }

    /// Of this pair of gateways alone.
    pub fn rate_over(&self, span: Duration) -> Rate {
        self.history.rate_over(span)
    }

    pub fn link_rate_over(&self, span: Duration) -> Rate {
        self.history.link_rate_over(span)
    }
}
