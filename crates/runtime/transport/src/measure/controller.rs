//! One link's congestion controller.
//!
//! It follows the delay on the way there (`one_way`) by FAST TCP's law: the window settles where a few milliseconds of bytes stand
//! in the link's queue. So random loss costs only the lost bytes, control traffic hardly waits, and
//! gateways that share a bottleneck share it evenly. Five things are added to that law:
//!
//! - while there is no queue at all the window grows faster and faster, which is also its start-up;
//! - loss far above the link's usual cuts it to what was delivered, for buffers too small to show delay;
//! - delay that is no queue, from busy hosts or a path that stands still, is allowed for (`usual`);
//! - where somebody else's TCP fills the link, a second window competes with it (`competition`);
//! - where loss limits somebody else's TCP, a ceiling on the pace keeps the queue empty (`headroom`).

use std::{ops::Range, time::Duration};

use gridspan_model::{Rate, Time};

use super::{
    History, Sample, Siblings,
    competition::{Competition, Observation},
    headroom::{Headroom, HeadroomObservation},
    scaled, share, slower, total,
    usual::Jitter,
};

/// As much as a new TCP connection sends at once in jumbo frames, and on a long link 8 Mb/s.
const INITIAL_WINDOW_BYTES: u64 = 64_000;
const INITIAL_RATE: Rate = Rate { bytes_per_second: 1e6 };

/// The least that all of a link's pairs of gateways have in flight together. A pair whose part is
/// less than a packet keeps to it by its pace.
const LEAST_WINDOW_PACKETS: f64 = 2.0;
/// 3 Gb/s for a round trip of 150 ms. Bounds what QUIC holds for resending.
pub const MOST_WINDOW_BYTES: u64 = 64 << 20;

/// A round is a round trip, or this if it is longer. The least delay over this span is the queue,
/// which ignores late wake-ups and delayed acknowledgements.
const SHORTEST_ROUND: Duration = Duration::from_millis(50);

/// More than this on the way back is more likely a stall of this process.
const LONGEST_QUEUE_BACK: Duration = Duration::from_millis(400);

/// The most that the window allows for processes that wait for a core.
const LONGEST_HOST_WAIT: Duration = Duration::from_secs(1);

/// The pace may be caught up by this much after a timer, which is only good to a millisecond, and by
/// the hosts' usual wait, up to the longest.
const BURST: Duration = Duration::from_millis(4);
const LONGEST_BURST: Duration = Duration::from_millis(50);

/// Delay up to this is not taken for a queue.
const NOISE: Duration = Duration::from_millis(3);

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

/// The window grows freely while it is less than this many times what is being delivered. Beyond
/// that, each round of growth is followed by so many in which a queue or loss would have shown.
const MOST_AHEAD: f64 = 1.8;
const ANSWER_ROUNDS: f64 = 3.0;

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
/// slows it. So on a link shorter than this, the noise and the queue above are scaled down.
const LOSSY: f64 = 0.002;
const LONG_LINK: Duration = Duration::from_millis(80);
const LEAST_SCALE: f64 = 0.05;
/// Below this scale a window would take the timers' jitter for a queue, and shrink without end. So
/// the link is kept short of full instead.
const HEADROOM_SCALE: f64 = 0.5;

/// A round trip that has stayed far above the least for this long is the path's new length, also
/// where only bytes that yield are sent.
const PATH_MEMORY: Duration = Duration::from_secs(120);

/// The window and the pace that a pair of gateways must keep to.
#[derive(Clone, Copy)]
pub struct Allowance {
    /// The most that may be unacknowledged.
    pub window_bytes: u64,
    pub pace: Rate,
    /// How much of the pace a sender that was woken late may make up for at once.
    pub burst: Duration,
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
    /// How late this process has lately been woken. Round trips mean less on a busy machine.
    pub lateness: Duration,
    /// How far the window may exceed [`MOST_WINDOW_BYTES`], while TCP carries the bulk.
    pub extra_window_bytes: u64,
}

/// Decides how much one pair of gateways sends, from what became of the bytes sent so far.
pub struct Controller {
    /// With empty queues.
    round_trip: Duration,
    /// The least round trip of late, and since when that is.
    recent_least: (Duration, Time),
    queue: Duration,
    queue_back: Duration,
    /// Delivered, with acknowledgements that wait in that queue. These come on top of the window.
    returning_bytes: u64,
    host_wait: Duration,
    /// Likewise, what a process at either end has yet to read.
    unread_bytes: u64,
    has_queue: bool,
    window_bytes: f64,
    most_window_bytes: u64,
    growth: f64,
    /// The link's known rate was another carrier's limit, so no queue need be expected near it.
    is_exploring: bool,
    /// For how long the window has been too far ahead to grow, though the link was not full.
    unanswered_rounds: f64,
    hold_until: Time,
    loss_seen: bool,
    usual_loss: f64,
    competition: Competition,
    headroom: Headroom,
    jitter: Jitter,
}

impl Controller {
    pub fn new(now: Time, round_trip: Duration) -> Self {
        Self {
            round_trip,
            recent_least: (Duration::MAX, now),
            queue: Duration::ZERO,
            queue_back: Duration::ZERO,
            host_wait: Duration::ZERO,
            returning_bytes: 0,
            unread_bytes: 0,
            unanswered_rounds: 0.0,
            has_queue: false,
            window_bytes: INITIAL_WINDOW_BYTES.max(INITIAL_RATE.bytes_in(round_trip)) as f64,
            most_window_bytes: MOST_WINDOW_BYTES,
            growth: 1.0,
            is_exploring: false,
            hold_until: now,
            loss_seen: false,
            usual_loss: 0.0,
            competition: Competition::default(),
            headroom: Headroom::default(),
            jitter: Jitter::default(),
        }
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    pub fn queue(&self) -> Duration {
        self.queue
    }

    /// For when lanes take over from QUIC, whose rate and losses say nothing of theirs. The window
    /// gathers speed until the link itself shows a queue or loss.
    pub fn explore(&mut self) {
        self.is_exploring = true;
        self.hold_until = Time::default();
    }

    /// Whether the link has shown that it takes no more.
    pub fn is_link_full(&self, now: Time) -> bool {
        self.has_queue || now < self.hold_until || self.headroom.ceiling().is_some()
    }

    /// Whether the link is being kept short of full on purpose.
    pub fn leaves_headroom(&self) -> bool {
        self.headroom.ceiling().is_some() && !self.has_queue
    }

    pub fn allowance(&self, yields: bool) -> Allowance {
        let window =
            self.window_bytes.max(if yields { 0.0 } else { self.competition.window_bytes() });
        let window_bytes = (window as u64 + self.returning_bytes).min(self.most_window_bytes);
        let pace = scaled(Rate::of(window_bytes, self.delay() + self.queue_back), PACING_GAIN);
        let ceiling = self.headroom.ceiling().filter(|_| !self.competition.is_on_trial());
        let window_bytes = (window_bytes + self.unread_bytes).min(self.most_window_bytes);
        let burst = (BURST + self.host_wait).min(LONGEST_BURST);
        Allowance { window_bytes, pace: slower(pace, ceiling.unwrap_or(pace)), burst }
    }

    fn delay(&self) -> Duration {
        (self.round_trip + self.queue).max(Duration::from_millis(1))
    }

    fn round(&self) -> Duration {
        (self.delay() + self.queue_back + self.host_wait).max(SHORTEST_ROUND)
    }

    /// Acts on the latest sample. `best` and `available` are what the link has been found to carry.
    pub fn update(
        &mut self,
        history: &History,
        best: Rate,
        available: Option<Rate>,
        context: LinkContext,
    ) {
        self.most_window_bytes = MOST_WINDOW_BYTES + context.extra_window_bytes;
        let Some(least) = history.least_round_trip(SHORTEST_ROUND) else { return };
        let (previous, sample) = history.last_step();
        self.queue_back = sample.queue_back.min(LONGEST_QUEUE_BACK);
        self.host_wait = sample.host_wait.min(LONGEST_HOST_WAIT);
        let rounds = (sample.at - previous.at).div_duration_f64(self.round()).min(1.0);
        let rate = history.rate_over(self.round());
        self.returning_bytes = rate.bytes_in(self.queue_back);
        self.unread_bytes = rate.bytes_in(self.host_wait);
        // A packet's own time on the link is no queue.
        let packet_time =
            available.unwrap_or(self.allowance(true).pace).time_for(sample.packet_bytes);
        let short = self.round_trip.div_duration_f64(LONG_LINK).clamp(LEAST_SCALE, 1.0);
        let fine_scale = if self.usual_loss >= LOSSY { short } else { 1.0 };
        let scale = fine_scale.max(HEADROOM_SCALE);
        sample.round_trip.into_iter().for_each(|delay| self.jitter.note(sample.at, delay));
        let jitter = self.jitter.usual().saturating_sub(NOISE + packet_time * 2) * 2;
        let [noise, fine_noise] = [scale, fine_scale]
            .map(|part| (NOISE + context.lateness).mul_f64(part) + packet_time + jitter);
        self.note_round_trip(sample.at, least, noise);
        let long_queue = self.queue > noise + MOST_OWN_QUEUE;
        let congested = self.note_loss(history, long_queue);
        self.is_exploring &= !(long_queue || congested);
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
        } else if self.competition.is_on_trial() {
            // The trial's queue is no reason to shrink.
        } else if held_back || used_bytes >= IN_USE * self.window_bytes {
            let own_bytes =
                best.bytes_in(OWN_QUEUE.mul_f64(scale)).min(rate.bytes_in(MOST_OWN_QUEUE));
            let proven_bytes = history.rate_over(SHORTEST_ROUND).bytes_in(self.delay() + noise);
            let may_grow = held_back
                && sample.at >= self.hold_until
                && self.is_proven(sample.at, rounds, proven_bytes.max(sample.packet_bytes * 2));
            let offered = total([self.allowance(true).pace, context.siblings.rate].into_iter());
            let of_known =
                offered.bytes_per_second / available.unwrap_or_default().bytes_per_second;
            if NEAR_KNOWN.contains(&of_known) && !self.is_exploring {
                self.growth = FIRST_GROWTH;
            }
            let packet_part_bytes = (sample.packet_bytes as f64 * part) as u64;
            self.follow_delay(rounds, noise, own_bytes + packet_part_bytes, may_grow);
        } else if let Some(available) = available.filter(|_| !self.has_queue) {
            // An idle link starts again at its known rate, whatever squeezed it last.
            let known_bytes = scaled(available, part).bytes_in(self.round_trip + noise);
            self.window_bytes = self.window_bytes.max(known_bytes as f64);
        }
        let least_bytes = LEAST_WINDOW_PACKETS * sample.packet_bytes as f64 * part;
        self.window_bytes = self.window_bytes.clamp(least_bytes, self.most_window_bytes as f64);

        let share = scaled(best, share::part(rate, context.siblings, best));
        // A ceiling that is steered by a millisecond of delay needs a steady path and steady hosts.
        if fine_scale >= HEADROOM_SCALE || self.host_wait + jitter > MOST_OWN_QUEUE {
            self.headroom = Headroom::default();
        } else if held_back {
            let (delay, has_queue, delivered) =
                (self.delay(), self.has_queue, history.rate_over(self.round() * 3));
            self.headroom.observe(HeadroomObservation {
                rounds,
                delay,
                noise: fine_noise,
                has_queue,
                delivered,
                share,
            });
        }

        let may_compete = !context.crowded && available.is_some();
        let link_rate = history.link_rate_over(self.round() * 4);
        let part_of_best = link_rate.bytes_per_second / best.bytes_per_second.max(1.0);
        let longer_path = self.competition.longer_path(part_of_best);
        if let Some(round_trip) = longer_path {
            (self.round_trip, self.queue) = (round_trip, self.delay().saturating_sub(round_trip));
        }
        let is_over = self.competition.is_competing() && !(self.has_queue && may_compete);
        if is_over || longer_path.is_some() {
            // Until a queue shows again, all bytes may have what those that competed had.
            self.window_bytes = self.window_bytes.max(self.competition.end().min(used_bytes));
        }
        self.competition.observe(Observation {
            rounds,
            has_queue: self.has_queue,
            wants_more: may_compete && held_back && !sample.only_spare && !context.yields,
            excess_loss: history.loss_over(self.round() * 4) - self.usual_loss,
            lost: sample.lost_bytes > previous.lost_bytes,
            part_of_best,
            equal_part: part,
            delay: self.delay(),
            window_bytes: self.window_bytes,
            best_window_bytes: scaled(best, part).bytes_in(self.delay()) as f64,
        });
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
        }
        congested
    }

    /// Whether the window has been tried enough to grow. A sender that cannot use all of it, for
    /// whatever reason, would otherwise keep it for ever, however small it is.
    fn is_proven(&mut self, now: Time, rounds: f64, delivered_bytes: u64) -> bool {
        let is_used = self.window_bytes < MOST_AHEAD * delivered_bytes as f64;
        self.unanswered_rounds =
            if is_used || self.is_link_full(now) { 0.0 } else { self.unanswered_rounds + rounds };
        is_used || self.unanswered_rounds % (ANSWER_ROUNDS + 1.0) >= ANSWER_ROUNDS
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
