//! One link's congestion controller, which sets the pace of a pair of gateways on either transport.
//!
//! It keeps one rate. While bytes wait and the link shows no queue, the rate grows, faster and faster.
//! While bytes wait and a queue stands, the link is full, so the rate is what the link delivers, and
//! the pace is enough below that to drain the queue. So random loss costs only the lost bytes, and
//! control traffic hardly waits. A sender that is short of bytes learns nothing, and lowers nothing.
//!
//! Loss far above the link's usual also means that it is full, for buffers too small to show delay.
//! A queue that does not drain is somebody else's: see `competition`.

use std::time::Duration;

use gridspan_model::{Rate, Time};

use super::{
    History, Sample, Siblings, between,
    competition::{Competition, Observation},
    faster, scaled, share, slower, total,
};

/// Until the link has been measured: 16 Mb/s.
const INITIAL_RATE: Rate = Rate { bytes_per_second: 2e6 };

/// All of a link's pairs of gateways together never go slower than this, 0.25 Mb/s.
pub const LEAST_RATE: Rate = Rate { bytes_per_second: 31_250.0 };

/// 3 Gb/s for a round trip of 150 ms. Bounds what a relay holds for resending.
pub const MOST_WINDOW_BYTES: u64 = 64 << 20;

/// A round is a round trip, or this if it is longer. The least delay over this span is the queue,
/// which ignores late wake-ups and delayed acknowledgements.
const SHORTEST_ROUND: Duration = Duration::from_millis(50);

/// On a thin link a round lasts this many packets, since fewer show neither a rate nor its loss.
const PACKETS_IN_A_ROUND: u64 = 8;

/// More delay than this, and two packets' time, is a queue. The pace drains it to half as much.
const TARGET_QUEUE: Duration = Duration::from_millis(8);

/// The growth in the first round without a queue. It doubles each round, until the rate does.
const FIRST_GROWTH: f64 = 0.01;

/// The rate grows only while it is less than this many times what is being delivered.
const MOST_AHEAD: f64 = 1.8;

/// On a full link, a pair of gateways is given this part of what it lacks of an equal share.
const FAIRNESS: f64 = 0.1;

/// Packets larger than Ethernet's ordinary ones are used as far as each takes no longer than this.
const PACKET_TIME: Duration = Duration::from_millis(4);
pub const ORDINARY_PACKET_BYTES: u64 = 1472;

/// A buffer has overflowed if loss is beyond twice the usual, this part of all packets, and so many.
const LOSS_MARGIN: f64 = 0.02;
const LOSS_MARGIN_PACKETS: f64 = 3.0;

/// The usual loss is a mean over about this many packets.
const LOSS_MEMORY_PACKETS: f64 = 1000.0;

/// Where a full link gives no warning, or does harm, the rate is cut to this part of full.
const HEADROOM: f64 = 0.92;

/// On a link with this much loss, other people's TCP is limited by its round trip. So if that is
/// short, the link counts as full once it has grown by this part.
const LOSSY: f64 = 0.002;
const HARMFUL_QUEUE: f64 = 0.07;

/// A round trip that has stayed above the least for this long is the path's new length.
const PATH_MEMORY: Duration = Duration::from_secs(120);

/// What a pair of gateways must keep to.
#[derive(Clone, Copy)]
pub struct Allowance {
    /// Resent bytes count too.
    pub pace: Rate,
    /// The most that QUIC may have unacknowledged. It binds only if the link stalls or falls.
    pub window_bytes: u64,
}

impl Allowance {
    /// How large packets should be on a path that takes this much. A few of the largest would fill
    /// a slow link's whole buffer, and leave no room for heartbeats.
    pub fn packet_bytes(&self, largest_bytes: u64) -> u64 {
        self.pace.bytes_in(PACKET_TIME).max(ORDINARY_PACKET_BYTES).min(largest_bytes)
    }
}

/// What the controller cannot see from its own link.
#[derive(Clone, Copy, Default)]
pub struct LinkContext {
    pub siblings: Siblings,
    /// The operator's limit for all the pairs of gateways together.
    pub cap: Option<Rate>,
    /// The operator has all bytes yield to other traffic.
    pub yields: bool,
    /// An uplink at one end is full of Gridspan's own bytes.
    pub crowded: bool,
    /// The capacity of the other direction.
    pub reverse: Option<Rate>,
    /// How much late wake-ups or delayed acknowledgements may have added to a round trip.
    pub lateness: Duration,
}

/// Decides how fast one pair of gateways sends, from what became of the bytes sent so far.
pub struct Controller {
    /// With empty queues.
    round_trip: Duration,
    /// The least round trip of late, and since when that is.
    recent_least: (Duration, Time),
    queue: Duration,
    /// More than this is a queue that must be drained.
    target: Duration,
    round: Duration,
    rate: Rate,
    /// For bytes that need not yield to a competitor.
    least_pace: Rate,
    growth: f64,
    /// When the link was last full, and what all its pairs of gateways delivered then.
    full: Option<(Time, Rate)>,
    /// The least queue since then, which may be only the timers' offset.
    least_queue: Duration,
    /// When the queue was last far beyond its target.
    flooded_at: Option<Time>,
    usual_loss: f64,
    competition: Competition,
}

impl Controller {
    pub fn new(now: Time, round_trip: Duration) -> Self {
        Self {
            round_trip,
            recent_least: (Duration::MAX, now),
            queue: Duration::ZERO,
            target: TARGET_QUEUE,
            round: SHORTEST_ROUND.max(round_trip),
            rate: INITIAL_RATE,
            least_pace: Rate::default(),
            growth: 1.0,
            full: None,
            least_queue: Duration::ZERO,
            flooded_at: None,
            usual_loss: 0.0,
            competition: Competition::default(),
        }
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    pub fn queue(&self) -> Duration {
        self.queue
    }

    pub fn has_queue(&self) -> bool {
        self.queue > self.target
    }

    pub fn is_competing(&self) -> bool {
        self.least_pace > Rate::default()
    }

    /// What the link delivers when it is full, if it still is, or has been within the last round.
    pub fn full_rate(&self, now: Time) -> Option<Rate> {
        let (at, rate) = self.full?;
        (now - at <= self.round).then_some(rate)
    }

    pub fn allowance(&self, yields: bool) -> Allowance {
        let excess = if self.has_queue() { self.queue - self.target / 2 } else { Duration::ZERO };
        // In two rounds, since the queue shows one round late.
        let draining = scaled(self.rate, 1.0 - excess.div_duration_f64(self.round * 2));
        let pace = if yields { draining } else { faster(draining, self.least_pace) };
        let window_bytes = pace.bytes_in(self.round_trip + self.round + self.target);
        Allowance { pace, window_bytes: window_bytes.min(MOST_WINDOW_BYTES) }
    }

    /// Acts on the latest sample. `best`, `capacity` and `available` are what the link has been found to carry.
    pub fn update(
        &mut self,
        history: &History,
        best: Rate,
        (capacity, available): (Option<Rate>, Option<Rate>),
        context: LinkContext,
    ) {
        let (previous, sample) = history.last_step();
        let part = context.siblings.equal_part();
        let least = history.least_round_trip(SHORTEST_ROUND);
        if let Some(least) = least {
            self.note_round_trip(sample, least, capacity, context);
        } else if history.always(self.round, |it| !it.held_back && !it.blocked) {
            self.queue = Duration::ZERO;
        }
        let rounds = (sample.at - previous.at).div_duration_f64(self.round).min(1.0);
        let is_pressed = history.always(self.round, |it| it.held_back || it.blocked);
        let overflows = self.note_loss(history, context.siblings);
        if overflows || (is_pressed && self.has_queue() && least.is_some()) {
            self.follow_full_link(history, rounds, context.siblings);
        } else if is_pressed && self.slows_others(history, best) {
            self.follow_full_link(history, 1.0, context.siblings);
        } else if !self.has_queue() {
            let known = available.map_or(INITIAL_RATE, |rate| scaled(rate, part));
            if history.mostly(self.round, |it| it.held_back || it.blocked) {
                self.grow(history, rounds, known);
            } else {
                // A link with little to send starts again at its known rate, whatever squeezed it last.
                self.rate = faster(self.rate, known);
            }
        }
        self.rate = faster(self.rate, scaled(LEAST_RATE, part));

        let may_compete = !(context.crowded || context.yields) && available.is_some();
        if overflows || self.is_drained() || !may_compete {
            self.competition = Competition::default();
        } else if is_pressed && !sample.only_spare {
            let seen = Observation {
                rounds,
                delay: self.round_trip + self.queue,
                delivered: history.link_rate_over(self.round),
                best,
            };
            self.round_trip = self.competition.observe(seen).unwrap_or(self.round_trip);
        }
        let least = self.competition.least_pace();
        self.least_pace = scaled(least, share::part(self.least_pace, context.siblings, least));
    }

    /// Behind a competitor the queue stays close to the target, since that takes whatever is given up.
    fn is_drained(&self) -> bool {
        self.queue < self.target * 3 / 4
    }

    fn slows_others(&self, history: &History, best: Rate) -> bool {
        // So short a queue may be only noise, which must not cut the rate again and again.
        if history.link_rate_over(self.round) < scaled(best, HEADROOM.powi(4)) {
            return false;
        }
        let now = history.latest().at;
        let has_grown = self.queue > self.least_queue + self.round_trip.mul_f64(HARMFUL_QUEUE);
        let has_settled = self.full.is_none_or(|(at, _)| now - at > self.round * 2);
        self.usual_loss >= LOSSY && self.round_trip < TARGET_QUEUE * 5 && has_grown && has_settled
    }

    fn note_round_trip(
        &mut self,
        sample: Sample,
        least: Duration,
        capacity: Option<Rate>,
        context: LinkContext,
    ) {
        let (recent, since) = self.recent_least;
        self.recent_least.0 = recent.min(least);
        if sample.at - since >= PATH_MEMORY {
            if recent > self.round_trip + self.target {
                self.round_trip = recent;
            }
            self.recent_least = (least, sample.at);
        }
        self.round_trip = self.round_trip.min(least);
        self.queue = least - self.round_trip;
        // A round trip holds the queues of both directions. If they had different targets, the one
        // with the longer would squeeze the other out.
        let link_rate = capacity.unwrap_or(INITIAL_RATE);
        let thinner = slower(link_rate, context.reverse.unwrap_or(link_rate));
        let packet_time = faster(thinner, LEAST_RATE).time_for(2 * sample.packet_bytes);
        self.target = TARGET_QUEUE + packet_time + context.lateness;
        let packets =
            faster(link_rate, LEAST_RATE).time_for(PACKETS_IN_A_ROUND * sample.packet_bytes);
        self.least_queue = self.least_queue.min(self.queue);
        if self.queue > self.target + TARGET_QUEUE {
            self.flooded_at = Some(sample.at);
        }
        self.round = least.max(SHORTEST_ROUND).max(packets);
    }

    /// Returns whether the last round lost far more than this link usually does.
    fn note_loss(&mut self, history: &History, siblings: Siblings) -> bool {
        let (previous, sample) = history.last_step();
        let packets_since = |from: Sample| {
            let count = |bytes: u64| bytes as f64 / sample.largest_packet_bytes as f64;
            let lost = count(sample.lost_bytes - from.lost_bytes);
            (lost, lost + count(sample.delivered_bytes - from.delivered_bytes))
        };
        let excusable = 2.0 * self.usual_loss + LOSS_MARGIN;
        // Loss is noticed late, so it is put down to a full buffer for a while after that has drained.
        let was_flooded = self.flooded_at.is_some_and(|at| sample.at - at <= self.round * 2);
        // Only loss that neither a growing rate nor a full buffer can have caused is the link's own.
        let offered = total([self.rate, siblings.rate].into_iter());
        let has_room = !sample.held_back || self.full.is_some_and(|(_, full)| offered <= full);
        if !was_flooded && (has_room || (self.has_queue() && self.queue < TARGET_QUEUE * 3)) {
            let (lost, all) = packets_since(previous);
            let lost = lost.min(all * excusable + 1.0);
            self.usual_loss += (lost - self.usual_loss * all) / all.max(LOSS_MEMORY_PACKETS);
        }
        let (lost, all) = packets_since(history.before(self.round));
        lost > all * excusable + LOSS_MARGIN_PACKETS && (self.has_queue() || !was_flooded)
    }

    /// Takes the rate from what the link delivers.
    fn follow_full_link(&mut self, history: &History, rounds: f64, siblings: Siblings) {
        let sample = history.latest();
        let link_rate = history.link_rate_over(self.round);
        // A pair with a small part is given a little more, at the cost of those that fill the queue.
        let own = history.rate_over(self.round);
        let equal = scaled(link_rate, siblings.equal_part());
        let mut rate = faster(own, between(own, equal, FAIRNESS));
        if self.has_queue() {
            rate = scaled(rate, 1.0 / (1.0 - self.usual_loss));
        } else {
            // It may have been an outage, so the rate at most halves in a round.
            rate = faster(scaled(rate, HEADROOM), scaled(self.rate, (-rounds).exp2()));
        }
        // A few packets more or less in a round are only chance, but a long queue cannot wait.
        let packets = self.rate.bytes_in(self.round) as f64 / sample.packet_bytes as f64;
        let weight = if self.queue > self.target * 2 {
            1.0
        } else {
            packets * rounds / PACKETS_IN_A_ROUND as f64
        };
        self.rate = between(self.rate, rate, weight.min(1.0));
        self.full = Some((sample.at, faster(link_rate, scaled(self.rate, 1.0 - self.usual_loss))));
        self.growth = FIRST_GROWTH;
        self.least_queue = self.queue;
    }

    /// Pairs below `known`, their equal part, grow by as much as if they had it, and so catch up.
    fn grow(&mut self, history: &History, rounds: f64, known: Rate) {
        let most = scaled(history.rate_over(self.round), MOST_AHEAD);
        let step = scaled(faster(self.rate, known), (1.0 + self.growth).powf(rounds) - 1.0);
        let grown = total([self.rate, step].into_iter());
        self.rate = faster(self.rate, slower(grown, most));
        // Growth does not gather speed close to the rate at which the link was last full.
        let link_rate = history.link_rate_over(self.round);
        let is_near = |(_, full)| {
            (scaled(full, HEADROOM.powi(2))..scaled(full, 1.0 + FIRST_GROWTH)).contains(&link_rate)
        };
        if !self.full.is_some_and(is_near) && self.is_drained() {
            self.growth = (self.growth * rounds.exp2()).min(1.0);
        }
    }
}
