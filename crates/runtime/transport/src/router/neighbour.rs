//! A session with one neighbour. It has one connection for control frames. Bulk takes one QUIC
//! connection, or else several TCP connections, which are called lanes.

use std::time::Duration;

use bytes::Bytes;
use gridspan_model::{Peer, Priority, Rate, Time, caps::LinkPolicy};
use tokio_util::sync::CancellationToken;

use super::{
    Channel, HEARTBEAT, TICK,
    carrier::{Carrier, Observation, QuicHealth},
    lanes::Lanes,
    send_queue::SendQueue,
};
use crate::{
    frame::{Frame, Header, Incarnation},
    measure::{Allowance, LinkContext, Meter, Sample, faster, scaled, share, slower, total},
    socket::TcpMonitor,
};

/// A neighbour is suspected after this much silence and two round trips: a heartbeat, and the
/// repair of a lost one. Suspicion moves traffic away, and ends with the next frame.
const SUSPECT_AFTER: Duration = Duration::from_millis(700);

/// A session is closed after this many times as much, because a new connection comes up sooner than
/// a doubling timer would find that the link is back.
const CLOSE_FACTOR: u32 = 3;

/// Whatever the cap or the window, consensus and heartbeats get through: 0.5 Mb/s. Any one pair of
/// gateways may carry all of those, but the pairs of a link divide this pace for their bulk.
const LEAST_PACE: Rate = Rate { bytes_per_second: 62_500.0 };

/// The span over which transports are compared.
const TRIAL_WINDOW: Duration = Duration::from_millis(500);

/// What a session's QUIC connections for one channel have reported.
#[derive(Default)]
pub struct QuicChannel {
    /// None while there is no connection.
    pub latest: Option<Sample>,
    /// The counters of connections that have ended.
    earlier: Sample,
    /// What had been delivered at the last tick.
    delivered_bytes: u64,
    unanswered_for: Duration,
    /// The channel's frames leave by this connection, and not by TCP.
    pub carries: bool,
}

impl QuicChannel {
    fn counters(&self) -> Sample {
        self.latest.unwrap_or_default().with_counters_of(self.earlier)
    }

    pub fn end(&mut self) {
        (self.earlier, self.latest) = (self.counters(), None);
    }

    /// Called every tick. Returns whether anything new has been acknowledged.
    fn advance(&mut self) -> bool {
        let delivered_bytes = self.counters().delivered_bytes;
        let is_answered =
            std::mem::replace(&mut self.delivered_bytes, delivered_bytes) != delivered_bytes;
        let waits = !is_answered && self.latest.is_some_and(|sample| sample.awaits_ack);
        self.unanswered_for = if waits { self.unanswered_for + TICK } else { Duration::ZERO };
        is_answered
    }
}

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
    /// The part of the least pace that this pair's bulk may have.
    pub part_of_least_pace: f64,
    pub heard_at: Time,
    pub sent_control_at: Time,
    /// When bulk that somebody waits for last passed, either way.
    pub interactive_at: Time,
    /// What TCP has delivered of control frames, and when anything was last acknowledged.
    pub delivered: (u64, Time),
    pub suspected: bool,
    pub generation: u64,
    /// Ends the session's tasks.
    pub stop: CancellationToken,
    pub control: TcpMonitor,
    pub lanes: Lanes,
    /// One of the two ends sends bulk over TCP, or has done so.
    pub needs_lanes: bool,
    pub quic: QuicChannel,
    pub quic_control: QuicChannel,
    pub carrier: Carrier,
}

impl Neighbour {
    pub fn quic_for(&mut self, channel: Channel) -> &mut QuicChannel {
        if channel == Channel::Bulk { &mut self.quic } else { &mut self.quic_control }
    }

    /// How long either direction has been dead. `absent` is how long this process itself did not
    /// run, which is no fault of the neighbour's.
    pub fn silence(&mut self, now: Time, absent: Duration) -> Duration {
        self.heard_at = now.min(self.heard_at + absent);
        // Only the process itself acknowledges QUIC's packets, so that proves both directions
        // alive.
        let is_answered = self.quic.advance() | self.quic_control.advance();
        if is_answered {
            self.heard_at = now;
        }
        let delivered_bytes = self.control.counters().delivered_bytes;
        let bulk_flows =
            !self.quic_control.carries && self.meter.rate_over(HEARTBEAT) > Rate::default();
        // Zero means that the kernel does not tell.
        let stuck = !is_answered
            && !bulk_flows
            && delivered_bytes == self.delivered.0
            && (delivered_bytes > 0 || self.quic_control.carries);
        self.delivered = (delivered_bytes, if stuck { self.delivered.1 + absent } else { now });
        now - self.heard_at.min(self.delivered.1)
    }

    fn is_unanswered(&self, quic: &QuicChannel) -> bool {
        quic.unanswered_for > self.suspect_after()
    }

    /// Called every tick. Returns whether frames may be stuck in a connection that has been left.
    pub fn choose_transports(&mut self, now: Time, context: LinkContext) -> bool {
        let is_heard = now - self.heard_at < HEARTBEAT * 2;
        let is_unanswered =
            self.is_unanswered(&self.quic) || self.is_unanswered(&self.quic_control);
        let health = match (is_unanswered, self.meter.is_throttled()) {
            (true, _) if is_heard || self.carrier.avoids_quic() => QuicHealth::Unanswered,
            (false, true) if self.quic.carries => QuicHealth::Throttled,
            _ => QuicHealth::Good,
        };
        let seen = Observation {
            elapsed: TICK,
            quic: self.quic.latest.map(|_| health),
            rate: self.meter.rate_since_restart(TRIAL_WINDOW),
            expected: scaled(
                self.meter.capacity().unwrap_or_default(),
                context.siblings.equal_part(),
            ),
        };
        let (had_failed, avoided) = (self.carrier.has_quic_failed(), self.carrier.avoids_quic());
        self.carrier.observe(now, seen);
        if self.carrier.avoids_quic() != avoided {
            self.meter.restart(now);
        }
        match (had_failed, self.carrier.has_quic_failed()) {
            (false, true) => {
                tracing::warn!(peer = %self.peer, "UDP is dropped or throttled, so TCP is used")
            }
            (true, false) => tracing::info!(peer = %self.peer, "UDP gets through again"),
            _ => {}
        }
        if self.carrier.avoids_quic() && !std::mem::replace(&mut self.needs_lanes, true) {
            self.send_queue.push_control(Frame::new(&Header::NeedsLanes, Bytes::new()));
        }
        self.assign_channels()
    }

    /// Returns whether a channel has left QUIC.
    pub fn assign_channels(&mut self) -> bool {
        let bulk = !self.carrier.avoids_quic();
        let control =
            bulk && !self.carrier.is_on_trial() && !self.is_unanswered(&self.quic_control);
        let mut has_left = false;
        for (quic, may_carry) in [(&mut self.quic, bulk), (&mut self.quic_control, control)] {
            let carries = may_carry && quic.latest.is_some();
            if std::mem::replace(&mut quic.carries, carries) != carries {
                has_left |= !carries;
                self.send_queue.wake_writers();
            }
        }
        has_left
    }

    /// Any control frame serves as a heartbeat, so only a quiet connection is sent one.
    /// Called every tick.
    pub fn keep_alive(&mut self, now: Time) {
        if now - self.sent_control_at >= HEARTBEAT {
            self.send_queue.push_control(Frame::new(&Header::Heartbeat, Bytes::new()));
        }
        if self.send_queue.take_sent_control() {
            self.sent_control_at = now;
        }
    }

    /// Makes the two ends' heartbeats fall together, so that one carries the other's acknowledgement.
    pub fn answer_heartbeat(&mut self, now: Time) {
        if now - self.sent_control_at >= HEARTBEAT * 2 / 3 {
            self.send_queue.push_control(Frame::new(&Header::Heartbeat, Bytes::new()));
            self.sent_control_at = now;
        }
    }

    /// A heartbeat waits in the link's queue like any other packet.
    pub fn suspect_after(&self) -> Duration {
        SUSPECT_AFTER + (self.round_trip + self.meter.controller.queue().min(SUSPECT_AFTER)) * 2
    }

    pub fn close_after(&self) -> Duration {
        self.suspect_after() * CLOSE_FACTOR
    }

    pub fn allowance(&self, channel: Channel) -> Allowance {
        let yields = self.policy.yields || self.has_only_spare();
        let allowance = self.meter.controller.allowance(yields);
        let pace = slower(allowance.pace, self.policy.cap.unwrap_or(allowance.pace));
        let part = match channel {
            Channel::Control => 1.0,
            Channel::Bulk => self.part_of_least_pace,
        };
        Allowance { pace: faster(pace, scaled(LEAST_PACE, part)), ..allowance }
    }

    /// A connection that has been left only resends what it had been given.
    pub fn quic_allowance(&mut self, channel: Channel) -> Allowance {
        let allowance = self.allowance(channel);
        let carries = self.quic_for(channel).carries;
        Allowance { pace: if carries { allowance.pace } else { LEAST_PACE }, ..allowance }
    }

    fn has_only_spare(&self) -> bool {
        self.send_queue.most_urgent() == Some(Priority::Background)
    }

    /// For a neighbour at another site, at every tick. `unreported` is what this gateway sends to
    /// that site in sessions without bulk. The gateway of each other pair is taken to send as much.
    pub fn measure(&mut self, now: Time, context: LinkContext, unreported: Rate) {
        let (own, siblings) = (self.meter.sent(), context.siblings);
        let mut sample = self.sample();
        let cap = context.cap.map(|cap| {
            let sent_bytes = sample.datagram_bytes.max(sample.delivered_bytes + sample.lost_bytes);
            let others = [siblings.rate, scaled(unreported, 1.0 / siblings.equal_part())];
            self.overdraft.left_of(cap, now, sent_bytes, total(others.into_iter()))
        });
        let cap = cap.map(|cap| scaled(cap, share::part(own, siblings, cap)));
        self.policy = LinkPolicy { cap, yields: context.yields };
        self.part_of_least_pace = share::part(own, siblings, LEAST_PACE);
        sample.held_back &= cap.is_none_or(|cap| self.allowance(Channel::Bulk).pace < cap);
        self.meter.record(Sample { at: now, only_spare: self.has_only_spare(), ..sample }, context);
        // The kernel's windows cannot be set, so TCP is given one window each round trip.
        let (before, after) = self.meter.last_step();
        let resent_bytes = after.lost_bytes - before.lost_bytes;
        self.send_queue.set_pace(
            now,
            self.allowance(Channel::Bulk).pace,
            resent_bytes,
            context.lateness,
        );
        let mbit = |rate: Rate| (rate.mbit() * 100.0).round() / 100.0;
        tracing::trace!(
            to = %self.peer,
            mbit = mbit(self.meter.rate_over(HEARTBEAT)),
            capacity = self.meter.capacity().map(mbit),
            window_kb = self.allowance(Channel::Bulk).window_bytes / 1000,
            queue_ms = self.meter.controller.queue().as_millis(),
            lost_kb = sample.lost_bytes / 1000,
            packet = sample.packet_bytes,
            pace = mbit(self.allowance(Channel::Bulk).pace),
            answer = ?self.meter.controller.answer(),
            late_ms = context.lateness.as_millis(),
            held_back = sample.held_back,
        );
    }

    fn sample(&mut self) -> Sample {
        let (lanes, bulk, control) =
            (self.lanes.sample(), self.quic.counters(), self.quic_control.counters());
        self.quic.latest.iter_mut().for_each(|latest| latest.round_trip = None);
        if !self.quic.carries {
            let held_back = self.send_queue.is_backlogged() && !lanes.blocked;
            let sample = Sample { held_back, ..lanes }.with_counters_of(bulk);
            return Sample { datagram_bytes: 0, ..sample.with_counters_of(control) };
        }
        Sample {
            packet_bytes: self.allowance(Channel::Bulk).packet_bytes(bulk.packet_bytes),
            held_back: bulk.held_back || control.held_back,
            ..bulk.with_counters_of(control).with_counters_of(lanes)
        }
    }
}

impl Drop for Neighbour {
    fn drop(&mut self) {
        self.stop.cancel();
    }
}
