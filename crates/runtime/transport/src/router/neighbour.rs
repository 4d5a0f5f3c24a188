//! A session with one neighbour. It has one connection for control frames. Bulk takes one QUIC
//! connection, or several TCP connections, which are called lanes.

use std::time::Duration;

use bytes::Bytes;
use gridspan_model::{Peer, Priority, Rate, Time, caps::LinkPolicy};
use tokio_util::sync::CancellationToken;

use super::{
    Channel, HEARTBEAT, TICK,
    lanes::{Lanes, MIN_LANES},
    send_queue::SendQueue,
};
use crate::{
    frame::{Frame, Header, Incarnation},
    measure::{
        Allowance, History, LinkContext, Meter, Sample,
        carrier::{Carrier, LaneObservation},
        control_delay::{BUSY_HEARTBEAT, ControlDelay},
        faster,
        hop::HopMeter,
        scaled, share, slower,
        throttle::{ThrottleFinder, Verdict},
        total,
    },
    socket::TcpMonitor,
};

/// A neighbour is suspected after this much silence and two round trips: three heartbeats, or a
/// lost one and its repair. Suspicion moves traffic away, and ends with the next frame.
const SUSPECT_AFTER: Duration = Duration::from_millis(700);

/// A session is closed after this many times as much, because a new connection comes up sooner than
/// a doubling timer would find that the link is back.
const CLOSE_FACTOR: u32 = 3;

/// Whatever the cap or the window, consensus and heartbeats get through: 0.5 Mb/s. Any one pair of
/// gateways may carry all of those, but the pairs of a link divide this pace for their bulk.
const LEAST_PACE: Rate = Rate { bytes_per_second: 62_500.0 };

/// Control may go at twice the rate that it has had for this long and a round trip, whatever has
/// become of the bulk's pace, unless this part of it is being lost.
const CONTROL_SPAN: Duration = Duration::from_millis(100);
const MOST_CONTROL_LOSS: f64 = 0.1;

/// Bulk may be on its way for this long after its last frame was taken.
const BUSY_AFTER_BULK: Duration = Duration::from_secs(1);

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
    /// In place of that, inside the site.
    pub hop_meter: HopMeter,
    /// As it was last advertised.
    pub round_trip: Duration,
    /// The cap is this pair's part of the link's.
    pub policy: LinkPolicy,
    pub overdraft: share::Overdraft,
    /// The part of the least pace that this pair's bulk may have.
    pub part_of_least_pace: f64,
    pub heard_at: Time,
    pub sent_control_at: Time,
    /// Until then heartbeats are frequent, for the neighbour's [`ControlDelay`].
    pub busy_until: Time,
    pub control_delay: ControlDelay,
    /// The longest that any gateway on the same link reports.
    pub link_delay: Duration,
    /// Of the QUIC connection for control alone.
    pub control_history: History,
    pub control_pace: Rate,
    pub throttle_finder: ThrottleFinder,
    /// What the control frames' connection has delivered, and when that last grew.
    pub delivered: (u64, Time),
    pub suspected: bool,
    pub generation: u64,
    /// Ends the session's tasks.
    pub stop: CancellationToken,
    pub control: TcpMonitor,
    pub lanes: Lanes,
    pub carrier: Carrier,
    /// The streams' bulk so far, both ways.
    pub carried_bytes: u64,
    /// What the QUIC connections for bulk and for control last reported, once they are up.
    pub quic: Option<Sample>,
    pub quic_control: Option<Sample>,
}

impl Neighbour {
    pub fn quic_for(&mut self, channel: Channel) -> &mut Option<Sample> {
        if channel == Channel::Bulk { &mut self.quic } else { &mut self.quic_control }
    }

    pub fn tune_lanes(&mut self, capacity: Rate, lateness: Duration) {
        self.lanes.tune(capacity, lateness);
        self.send_queue.turn_bytes = self.lanes.turn_bytes(capacity);
    }

    pub fn sends_bulk_by_tcp(&self) -> bool {
        self.quic.is_none() || self.carrier.uses_lanes()
    }

    /// Called every tick. Returns whether the lanes are to be closed.
    pub fn choose_carrier(&mut self) -> bool {
        let used_lanes = self.carrier.uses_lanes();
        let seen = LaneObservation {
            capacity: self.meter.capacity().unwrap_or_default(),
            round_trip: self.round_trip,
            sent_bytes: self.send_queue.drained().bytes,
            has_lanes: self.quic.is_some() && self.lanes.count() >= MIN_LANES,
            has_unsent: self.lanes.has_unsent(),
        };
        let closes = self.carrier.observe(self.meter.history(), seen);
        if self.carrier.uses_lanes() && !used_lanes {
            tracing::info!(peer = %self.peer, mbit = seen.capacity.mbit(), "bulk moves to TCP on a fast link");
            self.meter.controller.explore();
            self.send_queue.change_carrier();
        }
        closes
    }

    /// The new `generation` makes the sources resend what the lanes held.
    pub fn close_lanes(&mut self, now: Time, generation: u64) {
        if self.lanes.count() > 0 {
            let mbit = self.meter.rate_over(HEARTBEAT).mbit();
            tracing::info!(peer = %self.peer, mbit, "bulk moves back to QUIC");
            self.generation = generation;
        }
        self.lanes.close();
        self.carrier.note_closed(now);
        self.send_queue.change_carrier();
    }

    /// How long either direction has been dead. `absent` is how long this process itself did not
    /// run, which is no fault of the neighbour's.
    pub fn silence(&mut self, now: Time, absent: Duration) -> Duration {
        self.heard_at = now.min(self.heard_at + absent);
        let delivered_bytes = match self.quic_control {
            Some(control) => {
                control.delivered_bytes + self.quic.unwrap_or_default().delivered_bytes
            }
            None => self.control.counters().delivered_bytes,
        };
        // Only the process itself acknowledges QUIC's packets, so that proves both directions
        // alive.
        if self.quic_control.is_some() && delivered_bytes != self.delivered.0 {
            self.heard_at = now;
        }
        let bulk_flows = self.meter.rate_over(HEARTBEAT) > Rate::default();
        // Zero means that the kernel does not tell.
        let stuck = delivered_bytes == self.delivered.0
            && delivered_bytes > 0
            && (self.quic_control.is_some() || !bulk_flows);
        self.delivered = (delivered_bytes, if stuck { self.delivered.1 + absent } else { now });
        now - self.heard_at.min(self.delivered.1)
    }

    /// Any control frame serves as a heartbeat, so only a quiet connection is sent one.
    /// Called every tick.
    pub fn keep_alive(&mut self, now: Time) {
        if self.send_queue.take_sent_bulk() {
            self.busy_until = now + BUSY_AFTER_BULK;
        }
        let period = if now < self.busy_until { BUSY_HEARTBEAT - TICK / 2 } else { HEARTBEAT };
        if now - self.sent_control_at >= period {
            self.send_queue.push_control(Frame::new(&Header::Heartbeat, Bytes::new()));
        }
        if self.send_queue.take_sent_control() {
            self.sent_control_at = now;
        }
    }

    /// A heartbeat waits in the link's queue like any other packet.
    pub fn suspect_after(&self) -> Duration {
        let queue =
            self.link_delay.max(self.control_delay.get()).max(self.meter.controller.queue());
        SUSPECT_AFTER + (self.round_trip + queue.min(SUSPECT_AFTER)) * 2
    }

    pub fn close_after(&self) -> Duration {
        self.suspect_after() * CLOSE_FACTOR
    }

    pub fn allowance(&self, channel: Channel) -> Allowance {
        let yields = self.policy.yields || self.has_only_spare();
        let allowance = self.meter.controller.allowance(yields);
        let (pace, part) = match channel {
            Channel::Control => (faster(allowance.pace, self.control_pace), 1.0),
            Channel::Bulk => (allowance.pace, self.part_of_least_pace),
        };
        let pace = slower(pace, self.policy.cap.unwrap_or(pace));
        Allowance { pace: faster(pace, scaled(LEAST_PACE, part)), ..allowance }
    }

    /// What round trips take beyond the least. While the link is idle they include the hosts' wait.
    fn queue(&self, now: Time) -> Duration {
        let host_wait = self.meter.history().latest().host_wait;
        self.meter.controller.queue()
            + if now < self.busy_until { host_wait } else { Duration::ZERO }
    }

    fn measure_control(&mut self, now: Time) {
        let sample = Sample { at: now, ..self.quic_control.unwrap_or_default() };
        self.control_history.push(sample, Rate::default());
        let span = CONTROL_SPAN + self.round_trip;
        let is_lossy = self.control_history.loss_over(span * 4) > MOST_CONTROL_LOSS;
        let gain = if is_lossy { 0.0 } else { 2.0 };
        self.control_pace = scaled(self.control_history.rate_over(span), gain);
        self.control_delay.update(now, self.round_trip, self.queue(now));
    }

    /// Called every tick, and tries TCP if need be. A trial keeps within the operator's cap.
    pub fn is_udp_throttled(&mut self, now: Time) -> bool {
        if self.quic_control.is_none() || self.carrier.uses_lanes() {
            return false;
        }
        let delays = (self.round_trip, self.queue(now));
        let tcp_bytes = || self.control.counters().delivered_bytes;
        let verdict = self.throttle_finder.observe(self.meter.history(), delays, tcp_bytes);
        if let Verdict::Pad(bytes) = verdict {
            let most_bytes =
                self.policy.cap.map_or(bytes, |cap| cap.bytes_in(Duration::from_secs(1)));
            self.send_queue.set_trial(if bytes <= most_bytes { bytes } else { 0 });
        }
        verdict == Verdict::Throttled
    }

    fn has_only_spare(&self) -> bool {
        self.send_queue.most_urgent() == Some(Priority::Background)
    }

    /// For a neighbour at another site, at every tick. `unreported` is what this gateway sends to
    /// that site in sessions without bulk. The gateway of each other pair is taken to send as much.
    pub fn measure(&mut self, now: Time, context: LinkContext, unreported: Rate) {
        let (own, siblings) = (self.meter.sent(), context.siblings);
        let mut sample = self.sample();
        sample.blocked &= !self.carrier.is_starting(now, self.round_trip);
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
        self.measure_control(now);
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
        let window_bytes = |yields| self.meter.controller.allowance(yields).window_bytes;
        tracing::trace!(
            to = %self.peer,
            mbit = mbit(self.meter.rate_over(HEARTBEAT)),
            capacity = self.meter.capacity().map(mbit),
            window_kb = self.allowance(Channel::Bulk).window_bytes / 1000,
            pace = mbit(self.allowance(Channel::Bulk).pace),
            waiting_kb = self.send_queue.bulk_bytes() / 1000,
            tcp = self.sends_bulk_by_tcp(),
            round_trip_ms = self.meter.round_trip().as_millis(),
            back_ms = sample.queue_back.as_millis(),
            host_ms = sample.host_wait.as_millis(),
            queue_ms = self.meter.controller.queue().as_millis(),
            lost_kb = sample.lost_bytes / 1000,
            packet = sample.packet_bytes,
            competing = window_bytes(false) > window_bytes(true),
            control_delay_ms = self.control_delay.get().as_millis(),
            control_kb = self.send_queue.control_bytes() / 1000,
            late_ms = context.lateness.as_millis(),
            held_back = sample.held_back,
        );
    }

    fn sample(&mut self) -> Sample {
        let (mut sample, allowance) = (self.lanes.sample(), self.allowance(Channel::Bulk));
        let control = self.quic_control.unwrap_or_default();
        self.quic_control.iter_mut().for_each(|control| control.round_trip = None);
        sample.delivered_bytes += control.delivered_bytes;
        sample.lost_bytes += control.lost_bytes;
        sample.held_back = self.send_queue.is_backlogged() && !sample.blocked;
        match &mut self.quic {
            Some(quic) if self.carrier.uses_lanes() => {
                quic.round_trip = None;
                sample.delivered_bytes += quic.delivered_bytes;
                sample.lost_bytes += quic.lost_bytes;
                sample.round_trip = sample.round_trip.or(control.round_trip);
                sample
            }
            Some(quic) => Sample {
                delivered_bytes: sample.delivered_bytes + quic.delivered_bytes,
                lost_bytes: sample.lost_bytes + quic.lost_bytes,
                datagram_bytes: quic.datagram_bytes + control.datagram_bytes,
                // A network may queue each flow apart, so the control connection's round trip is
                // used only while the link is idle.
                round_trip: quic
                    .round_trip
                    .take()
                    .or(control.round_trip.filter(|_| !quic.held_back)),
                packet_bytes: allowance.packet_bytes(quic.packet_bytes),
                held_back: quic.held_back || control.held_back,
                ..*quic
            },
            None => sample,
        }
    }
}

impl Drop for Neighbour {
    fn drop(&mut self) {
        self.stop.cancel();
    }
}
