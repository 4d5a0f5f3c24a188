//! A session with one neighbour. It has one TCP connection for control frames, which no controller
//! holds back. Bulk takes several more, which are called lanes, or else one QUIC connection.

use std::time::Duration;

use bytes::Bytes;
use gridspan_model::{Peer, Priority, Rate, Time, caps::LinkPolicy};
use tokio_util::sync::CancellationToken;

use super::{
    HEARTBEAT,
    carrier::{Carrier, Reason},
    lanes::Lanes,
    send_queue::SendQueue,
};
use crate::{
    frame::{Frame, Header, Incarnation},
    measure::{
        Allowance, LinkContext, Meter, ORDINARY_PACKET_BYTES, Sample, faster, scaled, share,
        slower, total,
    },
    socket::{LONGEST_ACK_DELAY, TcpMonitor},
};

/// A neighbour is suspected after this much silence and two round trips: a lost heartbeat, the next,
/// and the repair. Suspicion moves traffic away, and ends with the next frame.
const SUSPECT_AFTER: Duration = Duration::from_millis(700);

/// A session is closed after this many times as much, because a new connection comes up sooner than
/// a doubling timer would find that the link is back.
const CLOSE_FACTOR: u32 = 3;

/// A queue that has suddenly grown by this much is about to fill an ordinary buffer.
const FLOOD: Duration = Duration::from_millis(25);

/// A link is too thin for TCP's jumbo packets if each takes this long. A few would fill its buffer.
const JUMBO_TIME: Duration = Duration::from_millis(12);

/// Bulk is never stopped altogether, by a cap or in the lanes that QUIC has relieved.
const LEAST_PACE: Rate = Rate { bytes_per_second: 8000.0 };

/// Names a session to the tasks that serve it.
#[derive(Clone, Copy, PartialEq)]
pub struct Session {
    pub incarnation: Incarnation,
    pub number: u64,
}

/// All that a member keeps about one to which it is connected.
pub struct Neighbour {
    pub peer: Peer,
    pub session: Session,
    pub dialled_here: bool,
    pub send_queue: SendQueue,
    pub meter: Meter,
    /// As it was last advertised.
    pub round_trip: Duration,
    /// The cap is this pair's part of the link's.
    pub policy: LinkPolicy,
    pub overdraft: share::Overdraft,
    pub heard_at: Time,
    pub sent_control_at: Time,
    /// When bulk last left, or was waiting to.
    pub sent_bulk_at: Time,
    /// What the session has delivered, and when that last grew.
    pub delivered: (u64, Time),
    pub suspected: bool,
    pub generation: u64,
    /// Ends the session's tasks.
    pub stop: CancellationToken,
    pub control: TcpMonitor,
    pub lanes: Lanes,
    /// What the QUIC connection last reported, while it is up.
    pub quic: Option<Sample>,
    /// The counters of its earlier QUIC connections.
    pub earlier_quic: Sample,
    pub carrier: Carrier,
}

impl Neighbour {
    /// How long either direction has been dead. `absent` is how long this process itself did not
    /// run, which is no fault of the neighbour's.
    pub fn silence(&mut self, now: Time, absent: Duration) -> Duration {
        self.heard_at = now.min(self.heard_at + absent);
        let delivered_bytes =
            self.control.counters().delivered_bytes + self.meter.last_step().1.delivered_bytes;
        // Zero means that the kernel does not tell.
        let stuck = delivered_bytes == self.delivered.0 && delivered_bytes > 0;
        self.delivered = (delivered_bytes, if stuck { self.delivered.1 + absent } else { now });
        now - self.heard_at.min(self.delivered.1)
    }

    /// Any control frame serves as a heartbeat, so only a quiet connection is sent one.
    /// Called every tick.
    pub fn keep_alive(&mut self, now: Time) {
        // TCP repairs a loss as soon as a later packet arrives, and otherwise only after a timeout.
        let quiet = now - self.sent_control_at;
        let is_overdue = quiet >= self.round_trip + LONGEST_ACK_DELAY
            && !self.suspected
            && self.control.counters().unacknowledged_packets > 0;
        if quiet >= HEARTBEAT || is_overdue {
            self.send_queue.push_control(Frame::new(&Header::Heartbeat, Bytes::new()));
        }
        if self.send_queue.take_sent_control() {
            self.sent_control_at = now;
        }
        if self.send_queue.take_sent_bulk() {
            self.sent_bulk_at = now;
        }
    }

    /// A heartbeat waits in the link's queue like any other packet.
    pub fn suspect_after(&self) -> Duration {
        SUSPECT_AFTER + (self.round_trip + self.meter.controller.queue().min(SUSPECT_AFTER)) * 2
    }

    pub fn close_after(&self) -> Duration {
        self.suspect_after() * CLOSE_FACTOR
    }

    pub fn allowance(&self) -> Allowance {
        let yields = self.policy.yields || self.has_only_spare();
        let allowance = self.meter.controller.allowance(yields);
        let pace = slower(allowance.pace, self.policy.cap.unwrap_or(allowance.pace));
        let pace = faster(pace, LEAST_PACE);
        if self.carrier.is_for_thin_link() && !self.meter.controller.is_competing() {
            // So thin a link's buffer fills within a round, so the window keeps to what is arriving.
            let in_flight = self.meter.round_trip() * 5 / 4 + FLOOD;
            let bytes = self.meter.rate_over(HEARTBEAT).bytes_in(in_flight) + ORDINARY_PACKET_BYTES;
            let pace = slower(pace, Rate::of(2 * bytes, in_flight));
            return Allowance { pace, window_bytes: bytes.min(allowance.window_bytes) };
        }
        Allowance { pace, ..allowance }
    }

    fn has_only_spare(&self) -> bool {
        self.send_queue.most_urgent() == Some(Priority::Background)
    }

    /// For a neighbour at another site, at every tick. `unreported` is what this gateway sends to
    /// that site in sessions without bulk. The gateway of each other pair is taken to send as much.
    pub fn measure(&mut self, now: Time, context: LinkContext, unreported: Rate) {
        let (own, siblings) = (self.meter.sent(), context.siblings);
        let mut sample = self.sample(now);
        let cap = context.cap.map(|cap| {
            let others = [siblings.rate, scaled(unreported, 1.0 / siblings.equal_part())];
            self.overdraft.left_of(cap, now, sample.wire_bytes, total(others.into_iter()))
        });
        let cap = cap.map(|cap| scaled(cap, share::part(own, siblings, cap)));
        self.policy = LinkPolicy { cap, yields: context.yields };
        sample.held_back &= cap.is_none_or(|cap| self.allowance().pace < cap);
        // The kernel times TCP's round trips, however late this process is woken. But a packet is
        // acknowledged only with the next, and taking that wait for a queue would lengthen it.
        let next_packet =
            self.allowance().pace.time_for(sample.packet_bytes).min(LONGEST_ACK_DELAY);
        let lateness = if self.carrier.is_quic() { context.lateness } else { next_packet };
        let sample = Sample { at: now, only_spare: self.has_only_spare(), ..sample };
        self.meter.record(sample, LinkContext { lateness, ..context });
        let (before, after) = self.meter.last_step();
        let pace = self.allowance().pace;
        let resent_bytes = after.lost_bytes - before.lost_bytes;
        self.send_queue.set_pace(now, pace, resent_bytes, context.lateness);
        // A burst into a link that has fallen fills its buffer, and heartbeats are lost until that drains.
        // The controller needs a whole round to be sure, so the lanes are slowed at the first sign.
        if self.carrier.is_quic() {
            self.lanes.follow_pace(now, LEAST_PACE, true);
        } else if self.meter.delay_has_risen_by(FLOOD) {
            let draining = scaled(self.meter.rate_over(FLOOD * 2), 0.5);
            self.lanes.follow_pace(
                now,
                slower(pace, faster(draining, scaled(LEAST_PACE, 8.0))),
                true,
            );
        } else {
            self.lanes.follow_pace(now, pace, self.meter.controller.has_queue());
        }
        let mbit = |rate: Rate| (rate.mbit() * 100.0).round() / 100.0;
        tracing::trace!(
            to = %self.peer,
            mbit = mbit(self.meter.rate_over(HEARTBEAT)),
            capacity = self.meter.capacity().map(mbit),
            pace = mbit(pace),
            queue_ms = self.meter.controller.queue().as_millis(),
            lost_kb = sample.lost_bytes / 1000,
            late_ms = context.lateness.as_millis(),
            held_back = sample.held_back,
            blocked = sample.blocked,
            waiting_kb = self.send_queue.bulk_bytes() / 1000,
            lanes = self.lanes.count(),
            quic = self.carrier.is_quic(),
        );
    }

    /// Moves the bulk to the transport that delivers more. Returns whether frames may have been lost.
    pub fn choose_transport(&mut self, now: Time, context: LinkContext) -> bool {
        let was_quic = self.carrier.is_quic();
        let full_rate = self.meter.controller.full_rate(now);
        let (before, after) = self.meter.last_step();
        let overflows_at =
            full_rate.filter(|_| after.lost_bytes - before.lost_bytes >= self.lanes.jumbo_bytes);
        let link_rate = self.meter.capacity().map(|capacity| overflows_at.unwrap_or(capacity));
        let carried = self.meter.link_rate_over(HEARTBEAT);
        let is_thin = |rate: Rate| rate.bytes_in(JUMBO_TIME) < self.lanes.jumbo_bytes;
        if was_quic {
            // TCP's rate may have been this pair's alone, and the other pairs now take their parts.
            let limit = self
                .meter
                .rate_if_pressed()
                .map(|it| scaled(it, 1.0 / context.siblings.equal_part()));
            if self.carrier.is_quic_too_slow(now, after.blocked.then(Rate::default).or(limit)) {
                return self.give_up_quic(now, "it delivers less than TCP did");
            }
            let has_recovered =
                !is_thin(scaled(slower(carried, link_rate.unwrap_or(carried)), 0.5));
            if self.carrier.is_for_thin_link() && has_recovered && !self.lanes.are_busy() {
                self.carrier.leave_quic();
            }
        } else if self.quic.is_some() {
            let lossy = self.meter.rate_if_limited_by_loss().filter(|_| !self.lanes.use_bbr);
            // A link that has fallen one way has probably fallen the other way too, even if that is idle.
            // And a few frames can keep a thin link's buffer full, with none left waiting here.
            let overflows = after.lost_bytes - before.lost_bytes >= self.lanes.jumbo_bytes / 2
                && self.meter.controller.queue() > FLOOD;
            let may_have_fallen =
                is_thin(carried) && (overflows || context.reverse.is_some_and(is_thin));
            if link_rate.is_some_and(|rate| is_thin(rate) || may_have_fallen) {
                self.carrier.try_quic(now, Reason::Thin);
            } else if let Some(tcp) = lossy {
                self.carrier.try_quic(now, Reason::Lossy { tcp });
            } else if full_rate.is_some() && self.meter.controller.has_queue() {
                self.carrier.excuse_quic();
            }
        }
        self.send_queue.set_uses_quic(self.carrier.is_quic());
        // What is stuck in the lanes would come too late, so its sources send it again.
        let strands_frames = !was_quic && self.carrier.is_quic() && self.lanes.are_busy();
        if strands_frames {
            self.send_queue.clear_bulk();
        }
        strands_frames
    }

    /// Returns whether frames may have been lost.
    pub fn give_up_quic(&mut self, now: Time, why: &str) -> bool {
        if !self.carrier.has_quic_failed(now) {
            tracing::info!(peer = %self.peer, "UDP is dropped or throttled, so TCP is used: {why}");
        }
        let was_in_use = self.carrier.is_quic();
        self.carrier.give_up_quic(now);
        self.send_queue.set_uses_quic(false);
        was_in_use
    }

    fn sample(&mut self, now: Time) -> Sample {
        let tcp = self.lanes.sample();
        let control = self.control.counters();
        let quic = self.quic.unwrap_or_default();
        self.quic.iter_mut().for_each(|quic| quic.round_trip = None);
        let mut sample = if self.carrier.is_quic() {
            let packet_bytes = self.allowance().packet_bytes(quic.largest_packet_bytes);
            Sample { packet_bytes, ..quic }.with_counters_of(tcp)
        } else {
            let held_back = self.send_queue.is_ahead_of_pace(now);
            let blocked = tcp.blocked && !held_back && self.send_queue.is_backlogged();
            Sample { held_back, blocked, ..tcp }.with_counters_of(quic)
        };
        sample.delivered_bytes += control.delivered_bytes;
        sample.lost_bytes += control.resent_bytes;
        sample.wire_bytes += control.wire_bytes;
        sample.with_counters_of(self.earlier_quic)
    }
}

impl Drop for Neighbour {
    fn drop(&mut self) {
        self.stop.cancel();
    }
}
