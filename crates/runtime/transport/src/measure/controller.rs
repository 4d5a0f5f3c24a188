//! One link's congestion controller.
//!
//! It follows delay, as FAST TCP does: the window settles where a few milliseconds of bytes stand
//! in the link's queue. So random loss costs only the lost bytes, control traffic hardly waits, and
//! gateways that share a bottleneck share it evenly. Four things are added to that law:
//!
//! - while there is no queue at all the window grows faster and faster, which is also its start-up;
//! - loss far above the link's usual cuts it to what was delivered, for buffers too small to show delay;
//! - delay that may not be its own cannot take it below a guaranteed rate (`guarantee`);
//! - where loss limits somebody else's TCP, a ceiling on the pace keeps the queue empty (`headroom`).

use std::{ops::Range, time::Duration};

use gridspan_model::{Rate, Time};

use super::{
    History, Sample, Siblings,
    guarantee::{Answer, Guarantee, Observation, PART_OF_ESTIMATE, Probing},
    headroom::{Headroom, HeadroomObservation},
    scaled, share, slower, total,
};

/// As much as a new TCP connection sends at once in jumbo frames, and on a long link 8 Mb/s.
const INITIAL_WINDOW_BYTES: u64 = 64_000;
const INITIAL_RATE: Rate = Rate { bytes_per_second: 1e6 };

/// The least that all of a link's pairs of gateways have in flight together. A pair whose part is
/// less than a packet keeps to it by its pace.
const LEAST_WINDOW_PACKETS: f64 = 2.0;
/// 3 Gb/s for a round trip of 150 ms. Bounds what a relay holds for resending.
pub const MOST_WINDOW_BYTES: u64 = 64 << 20;

/// A round is a round trip, or this if it is longer. The least delay over this span is the queue,
/// which ignores late wake-ups and delayed acknowledgements.
const SHORTEST_ROUND: Duration = Duration::from_millis(50);

/// Delay up to this is not taken for a queue.
const NOISE: Duration = Duration::from_millis(3);

/// Busy hosts and the way back can add this much. A link has refused a rate only when a longer queue
/// has stood for that long.
const JITTER: Duration = Duration::from_millis(30);
const STANDING: Duration = Duration::from_millis(200);

/// In a buffer shorter than that, a competitor shows as a queue with this many times the usual loss.
/// Any queue is then believed for so long.
const CONTESTED_LOSS: f64 = 4.0;
const CONTEST: Duration = Duration::from_secs(1);

/// A long delay that stays the same while the rate falls to this part is no queue.
const TELLING_FALL: f64 = 0.6;

/// The queue that a pair aims for: the first of these at the link's best rate, but no more than the
/// second at its own present rate.
const OWN_QUEUE: Duration = Duration::from_millis(2);
const MOST_OWN_QUEUE: Duration = Duration::from_millis(12);

/// The part of the window's error that is corrected in a round. More would oscillate.
const RESPONSE: f64 = 0.5;

/// The growth in the first round without a queue. It doubles each round, until the window does.
const FIRST_GROWTH: f64 = 1.0 / 16.0;

/// Growth does not gather speed this near the link's known rate, where a queue is about to show.
const NEAR_KNOWN: Range<f64> = 0.8..1.3;

/// The window grows only while it is less than this many times what is being delivered.
const MOST_AHEAD: f64 = 1.8;

/// Packets leave this much faster than one window a round trip, so that the window is what binds.
const PACING_GAIN: f64 = 1.05;

/// Packets larger than Ethernet's ordinary ones are used as far as each takes no longer than this.
const PACKET_TIME: Duration = Duration::from_millis(4);
const ORDINARY_PACKET_BYTES: u64 = 1472;

/// Loss is congestion beyond twice the usual, this part of all bytes, and this many packets.
const LOSS_MARGIN: f64 = 0.02;
const LOSS_MARGIN_PACKETS: f64 = 3.0;
/// The usual loss is a mean over about this many packets.
const LOSS_MEMORY_PACKETS: f64 = 1000.0;
/// How many rounds the window stays put after such loss. Longer if it comes again without a queue
/// to warn of it, since each new try then costs packets.
const HOLD_ROUNDS: u32 = 3;
const HOLD_ROUNDS_WITHOUT_WARNING: u32 = 20;

/// A window says nothing of the link while less than this part of it is in use.
const IN_USE: f64 = 0.25;

/// From this much usual loss on, other people's TCP is limited by its round trip, and any queue
/// slows it. So a link shorter than this is kept short of full, where that part of its round trip
/// counts as a queue.
const LOSSY: f64 = 0.002;
const LONG_LINK: Duration = Duration::from_millis(40);
const TELLING_QUEUE: f64 = 0.04;

/// A round trip that has stayed far above the least for this long is the path's new length, also
/// where only bytes that yield are sent.
const PATH_MEMORY: Duration = Duration::from_secs(120);

/// The window and the pace that a pair of gateways must keep to.
#[derive(Clone, Copy)]
pub struct Allowance {
    /// The most that may be unacknowledged.
    pub window_bytes: u64,
    pub pace: Rate,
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
    /// The prober is filling the link, to see if it carries more than its estimate.
    pub probing: bool,
    /// How late this process has lately been woken. Round trips mean less on a busy machine.
    pub lateness: Duration,
}

/// Decides how much one pair of gateways sends, from what became of the bytes sent so far.
pub struct Controller {
    /// With empty queues.
    round_trip: Duration,
    /// The least round trip of late, and since when that is.
    recent_least: (Duration, Time),
    queue: Duration,
    has_queue: bool,
    window_bytes: f64,
    growth: f64,
    hold_until: Time,
    loss_seen: bool,
    usual_loss: f64,
    /// How many packets that has been learnt from.
    judged_packets: f64,
    answer: Answer,
    probing: Probing,
    contested_until: Time,
    /// While a long queue stands: the link's rate when it began, and the delays since.
    queued: Option<(Rate, Range<Duration>)>,
    guarantee: Guarantee,
    headroom: Headroom,
}

impl Controller {
    pub fn new(now: Time, round_trip: Duration) -> Self {
        Self {
            round_trip,
            recent_least: (Duration::MAX, now),
            queue: Duration::ZERO,
            has_queue: false,
            window_bytes: INITIAL_WINDOW_BYTES.max(INITIAL_RATE.bytes_in(round_trip)) as f64,
            growth: 1.0,
            hold_until: now,
            loss_seen: false,
            usual_loss: 0.0,
            judged_packets: 0.0,
            answer: Answer::default(),
            probing: Probing::No,
            contested_until: now,
            queued: None,
            guarantee: Guarantee::default(),
            headroom: Headroom::default(),
        }
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    pub fn queue(&self) -> Duration {
        self.queue
    }

    /// Whether the link has shown that it takes no more.
    pub fn is_link_full(&self, now: Time) -> bool {
        let has_queue =
            self.has_queue && (self.probing != Probing::WithRoom || self.answer != Answer::Carried);
        has_queue || now < self.hold_until || self.has_headroom()
    }

    /// Whether loss has stopped the window where the queue was still short.
    pub fn is_stopped_by_loss(&self, now: Time) -> bool {
        now < self.hold_until && self.queue < NOISE + MOST_OWN_QUEUE
    }

    /// Whether the pace is steered by fractions of a millisecond of delay.
    pub fn has_headroom(&self) -> bool {
        self.headroom.ceiling().is_some()
    }

    /// Mere delay is no refusal, so only a refusal may lower the link's estimate.
    pub fn answer(&self) -> Answer {
        self.answer
    }

    /// Whether the pace follows the estimate and not the queue. Only a probe can then show that the
    /// link carries more.
    pub fn follows_estimate(&self) -> bool {
        self.answer == Answer::Carried
            && (self.guarantee.rate() > self.window_rate() || self.has_headroom())
    }

    fn window_rate(&self) -> Rate {
        Rate::of(self.window_bytes as u64, self.delay())
    }

    pub fn allowance(&self, yields: bool) -> Allowance {
        let rate = self.window_rate();
        let guaranteed = self.guarantee.rate();
        let (window_bytes, pace) = if yields || guaranteed <= rate {
            (self.window_bytes as u64, scaled(rate, PACING_GAIN))
        } else {
            // The pace binds, and the window only bounds the queue on a link that has just fallen.
            let queue = match (self.answer, self.probing) {
                (Answer::Carried, Probing::WithRoom) => Duration::ZERO,
                (Answer::Carried, _) => JITTER,
                _ => self.queue.max(JITTER),
            };
            (guaranteed.bytes_in(self.round_trip + queue + JITTER), guaranteed)
        };
        let pace = slower(pace, self.headroom.ceiling().unwrap_or(pace));
        Allowance { window_bytes: window_bytes.min(MOST_WINDOW_BYTES), pace }
    }

    fn delay(&self) -> Duration {
        (self.round_trip + self.queue).max(Duration::from_millis(1))
    }

    fn round(&self) -> Duration {
        self.delay().max(SHORTEST_ROUND)
    }

    /// Acts on the latest sample. `best` and `available` are what the link has been found to carry.
    pub fn update(
        &mut self,
        history: &History,
        best: Rate,
        available: Option<Rate>,
        context: LinkContext,
    ) {
        let (previous, sample) = history.last_step();
        let rounds = (sample.at - previous.at).div_duration_f64(self.round()).min(1.0);
        let rate = history.rate_over(self.round());
        // A packet's own time on the link is no queue.
        let packet_time =
            available.unwrap_or(self.allowance(true).pace).time_for(sample.packet_bytes);
        let noise = NOISE + context.lateness + packet_time;
        match history.least_round_trip(SHORTEST_ROUND) {
            Some(least) => self.note_round_trip(sample.at, least, noise),
            None if sample.held_back || sample.blocked || sample.awaits_ack => return,
            None => (self.queue, self.has_queue) = (Duration::ZERO, false),
        }
        let long_queue = self.queue > noise + if context.probing { JITTER } else { MOST_OWN_QUEUE };
        let congested = self.note_loss(history, long_queue);
        let held_back = history.mostly(self.round(), |sample| sample.held_back);
        let used_bytes = rate.bytes_in(self.delay()) as f64;
        let part = context.siblings.equal_part();
        if congested {
            let fitting_bytes = if long_queue {
                // The buffer is full, and heartbeats are lost until it drains.
                rate.bytes_in(self.round_trip + noise) as f64
            } else {
                // It may have been an outage, so the window at most halves in a round.
                used_bytes.max(self.window_bytes / rounds.exp2())
            };
            self.window_bytes = self.window_bytes.min(fitting_bytes);
            self.hold(sample.at);
        } else if held_back || used_bytes >= IN_USE * self.window_bytes {
            let own_bytes = best.bytes_in(OWN_QUEUE).min(rate.bytes_in(MOST_OWN_QUEUE));
            let proven_bytes = history.rate_over(SHORTEST_ROUND).bytes_in(self.delay() + noise);
            let may_grow = held_back
                && sample.at >= self.hold_until
                && self.window_bytes
                    < MOST_AHEAD * proven_bytes.max(sample.packet_bytes * 2) as f64;
            let offered = total([self.allowance(true).pace, context.siblings.rate].into_iter());
            let of_known =
                offered.bytes_per_second / available.unwrap_or_default().bytes_per_second;
            if NEAR_KNOWN.contains(&of_known) {
                self.growth = FIRST_GROWTH;
            }
            let packet_part_bytes = (sample.packet_bytes as f64 * part) as u64;
            self.follow_delay(rounds, noise, own_bytes + packet_part_bytes, may_grow);
        } else if let Some(available) = available.filter(|_| !self.has_queue) {
            // An idle link starts again at its known rate, whatever squeezed it last.
            let known_bytes = scaled(available, part).bytes_in(self.round_trip + noise);
            self.window_bytes = self.window_bytes.max(known_bytes as f64);
        }
        let jitter = JITTER + context.lateness + packet_time * 2;
        self.answer = self.judge(history, congested, jitter);
        self.probing = match context.probing && !context.crowded {
            false => Probing::No,
            true if self.queue < jitter => Probing::WithRoom,
            true => Probing::WithQueue,
        };
        self.learn_longer_path(history.link_rate_over(self.round()), noise);
        let estimate = available.unwrap_or_default();
        // What is lost must be sent too.
        let filling = scaled(estimate, 1.0 / (1.0 - self.usual_loss.min(0.5)));
        let tcp_part = self.tcp_part(estimate, sample.packet_bytes);
        let ours = scaled(filling, 1.0 - tcp_part);
        let present_part = history.part_of_link(STANDING * 2, ours);
        self.guarantee.observe(Observation {
            rounds,
            answer: self.answer,
            probing: self.probing,
            delivered: rate,
            link_delivered: history.link_rate_over(self.round()),
            link_sustained: history.link_rate_over(CONTEST.min(self.round() * 4)),
            estimate: ours,
            best,
            part: present_part,
            idle_part: (!held_back).then_some(part),
        });
        if context.crowded {
            // The links of a full uplink divide it by delay.
            self.guarantee = Guarantee::default();
        } else if !sample.only_spare && !context.yields {
            // So that the window grows from there as soon as the delay has gone.
            let guaranteed_bytes = self.guarantee.rate().bytes_in(self.round_trip);
            self.window_bytes = self.window_bytes.max(guaranteed_bytes as f64);
        }
        let least_bytes = LEAST_WINDOW_PACKETS * sample.packet_bytes as f64 * part;
        self.window_bytes = self.window_bytes.clamp(least_bytes, MOST_WINDOW_BYTES as f64);

        if tcp_part == 0.0 || self.round_trip >= LONG_LINK || context.probing {
            self.headroom = Headroom::default();
        } else if held_back {
            let noise = self.round_trip.mul_f64(TELLING_QUEUE) + context.lateness + packet_time;
            let share = scaled(best, share::part(rate, context.siblings, best));
            self.headroom.observe(HeadroomObservation {
                rounds,
                delay: self.delay(),
                noise,
                has_queue: self.queue >= noise,
                delivered: history.rate_over(self.round() * 3),
                share,
                lowest: scaled(best, (1.0 - tcp_part) * present_part * PART_OF_ESTIMATE),
            });
        }
    }

    fn judge(&mut self, history: &History, congested: bool, jitter: Duration) -> Answer {
        let now = history.latest().at;
        let overflows = history.loss_over(self.round() * 4) > CONTESTED_LOSS * self.usual_loss;
        let is_clean = self.usual_loss < LOSSY && self.judged_packets >= LOSS_MEMORY_PACKETS;
        if self.has_queue && overflows && is_clean && self.probing == Probing::No {
            self.contested_until = now + CONTEST;
        }
        let stands = history.least_round_trip(STANDING) > Some(self.round_trip + jitter);
        if congested {
            Answer::Overflowed
        } else if now < self.hold_until {
            Answer::Pending
        } else if stands || now < self.contested_until {
            Answer::Queued
        } else {
            Answer::Carried
        }
    }

    /// What one TCP transfer would take of a lossy link, where it builds no queue to claim it. By
    /// Mathis's law that is 1.22 packets a round trip, over the root of the loss. It is promised no
    /// more than a third.
    fn tcp_part(&self, link: Rate, packet_bytes: u64) -> f64 {
        if self.usual_loss < LOSSY || link == Rate::default() {
            return 0.0;
        }
        let tcp_bytes = 1.22 * packet_bytes as f64 / self.usual_loss.sqrt();
        (tcp_bytes / link.bytes_in(self.round_trip) as f64).min(1.0 / 3.0)
    }

    /// A queue would shorten when far less is sent. Delay that does not is the path's new length.
    fn learn_longer_path(&mut self, delivered: Rate, noise: Duration) {
        let delay = self.delay();
        let (first_rate, delays) = self.queued.take().unwrap_or((delivered, delay..delay));
        let delays = delays.start.min(delay)..delays.end.max(delay);
        if delivered < scaled(first_rate, TELLING_FALL) && delays.end - delays.start < noise {
            (self.round_trip, self.queue) = (delays.start, delay - delays.start);
        } else if self.answer == Answer::Queued && self.queue > JITTER {
            self.queued = Some((first_rate, delays));
        }
    }

    fn note_round_trip(&mut self, now: Time, least: Duration, noise: Duration) {
        let (recent, since) = (self.recent_least.0.min(least), self.recent_least.1);
        self.recent_least = (recent, since);
        if now - since >= PATH_MEMORY {
            if recent > self.round_trip + noise * 2 + MOST_OWN_QUEUE {
                self.round_trip = recent;
            }
            self.recent_least = (least, now);
        }
        self.round_trip = self.round_trip.min(least);
        self.queue = least - self.round_trip;
        self.has_queue = self.queue >= noise;
    }

    /// Returns whether the last round lost far more than this link usually does.
    fn note_loss(&mut self, history: &History, long_queue: bool) -> bool {
        let ((previous, sample), start) = (history.last_step(), history.before(self.round()));
        let packets = |from: &Sample| {
            let count = |bytes: u64| bytes as f64 / sample.packet_bytes as f64;
            let lost = count(sample.lost_bytes - from.lost_bytes);
            (lost, lost + count(sample.delivered_bytes - from.delivered_bytes))
        };
        let (lost, all) = packets(&start);
        let margin = if long_queue { 1.0 } else { LOSS_MARGIN_PACKETS };
        let congested = lost > (2.0 * self.usual_loss + LOSS_MARGIN) * all + margin;
        // Only loss that neither a growing window nor a full queue can have caused is the link's
        // own.
        if !long_queue && (self.is_link_full(sample.at) || !sample.held_back) {
            let (lost, all) = packets(&previous);
            let lost = lost.min(all * (2.0 * self.usual_loss + LOSS_MARGIN) + 1.0);
            self.usual_loss += (lost - self.usual_loss * all) / all.max(LOSS_MEMORY_PACKETS);
            self.judged_packets += all;
        }
        congested
    }

    fn hold(&mut self, now: Time) {
        let since_hold = now - self.hold_until;
        let again =
            !since_hold.is_zero() && since_hold < self.round() * HOLD_ROUNDS_WITHOUT_WARNING;
        let unwarned = again && self.loss_seen && !self.has_queue;
        let rounds = if unwarned { HOLD_ROUNDS_WITHOUT_WARNING } else { HOLD_ROUNDS };
        self.hold_until = self.hold_until.max(now + self.round() * rounds);
        (self.growth, self.loss_seen) = (FIRST_GROWTH, true);
    }

    fn follow_delay(&mut self, rounds: f64, noise: Duration, own_bytes: u64, may_grow: bool) {
        if self.has_queue {
            // The queue shows a round late, so the last round's growth was too much.
            self.window_bytes *= (1.0 + FIRST_GROWTH) / (1.0 + self.growth);
            self.growth = FIRST_GROWTH;
            let without_queue = (self.round_trip + noise).div_duration_f64(self.delay());
            let error = self.window_bytes * (without_queue - 1.0) + own_bytes as f64;
            self.window_bytes += RESPONSE * rounds * if may_grow { error } else { error.min(0.0) };
        } else if may_grow {
            let steady = RESPONSE * rounds * own_bytes as f64;
            self.window_bytes = self.window_bytes * (1.0 + self.growth).powf(rounds) + steady;
            self.growth = (self.growth * rounds.exp2()).min(1.0);
        }
    }
}
