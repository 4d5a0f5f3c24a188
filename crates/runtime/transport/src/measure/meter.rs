//! One link's controller, and the capacity that its work shows.
//!
//! Time is cut into slots. A slot in which the link was full shows the capacity, and the estimate is
//! the median of the last few. Any other slot shows only a lower bound, and can only raise it. Where
//! the link gives way to other traffic, a slot shows only its present share. Rates are those of all
//! the pairs of gateways on the link together.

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

/// TCP's own windows are taken for the link's limit after so long, which outlasts its slow start.
const BLOCKED_FOR: Duration = Duration::from_millis(1500);

/// Heartbeats and reports come to less than this, 0.2 Mb/s. A link that carries no more is idle or
/// cut, and not slow.
const IDLE_RATE: Rate = Rate { bytes_per_second: 25_000.0 };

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
        self.controller.update(
            &self.history,
            self.best,
            (self.capacity(), self.available()),
            context,
        );
        self.history.note_full(self.controller.full_rate(sample.at));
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
        let limit = self.limit_over(length);
        if sharing {
            if limit.is_some() || rate > available {
                self.share = Some(faster(limit.unwrap_or(rate), scaled(capacity, LEAST_SHARE)));
            }
        } else if let (None, Some(limit)) = (self.share.take(), limit) {
            let slots = self.slots.get_or_insert_default();
            slots.rotate_left(1);
            slots[SLOTS_KEPT - 1] = limit;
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
        let rate = self.link_rate_over(uplink::WINDOW);
        LinkUsage { rate, best: self.best(), is_full: self.limit_over(uplink::WINDOW).is_some() }
    }

    /// What the link took, if it was offered more.
    pub fn limit_over(&self, span: Duration) -> Option<Rate> {
        let is_blocked = self.history.mostly(BLOCKED_FOR, |sample| sample.blocked);
        self.history.full_rate_over(span).or(is_blocked.then(|| self.link_rate_over(span)))
    }

    /// What this pair delivers, if its transport holds bytes back and some have been lost.
    pub fn rate_if_limited_by_loss(&self) -> Option<Rate> {
        let span = SLOT * 2 + self.round_trip() * 2;
        let has_lost = self.history.latest().lost_bytes > self.history.before(span).lost_bytes;
        let is_blocked = self.history.mostly(span, |sample| sample.blocked);
        (has_lost && is_blocked && !self.controller.has_queue()).then(|| self.rate_over(span))
    }

    /// Whether it has, within one slot. Somebody else's queue is there from the first packet on.
    pub fn delay_has_risen_by(&self, rise: Duration) -> bool {
        let latest = self.history.latest().round_trip.or(self.history.last_step().0.round_trip);
        latest
            .zip(self.history.least_round_trip(SLOT))
            .is_some_and(|(now, least)| now > least + rise)
    }

    /// What this pair delivers, if it has more to send than that.
    pub fn rate_if_pressed(&self) -> Option<Rate> {
        let is_pressed = self.history.mostly(BLOCKED_FOR, |it| it.held_back || it.blocked);
        is_pressed.then(|| self.rate_over(BLOCKED_FOR))
    }

    /// The rate at which a link that has had plenty to send for `elapsed` has stopped growing, for
    /// whatever reason: the link, a cap or a processor.
    pub fn settled_rate(&self, elapsed: Duration) -> Option<Rate> {
        let span = SETTLING.max(self.round_trip());
        let (rate, of_both) = (self.link_rate_over(span), self.link_rate_over(span * 2));
        let before = total([scaled(of_both, 2.0), scaled(rate, -1.0)].into_iter());
        let settled = elapsed >= self.round_trip() + span
            && rate <= scaled(of_both, RISE)
            && (self.limit_over(span * 2).is_some()
                || self.history.mostly(span, |sample| !sample.held_back && !sample.blocked));
        // The pace falls to drain the first queue, so the last span may be a dip.
        settled.then(|| faster(rate, before))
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
