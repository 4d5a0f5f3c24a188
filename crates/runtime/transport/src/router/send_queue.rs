//! The frames that wait for one neighbour's connections.

use std::{
    collections::VecDeque,
    task::{Poll, Waker},
    time::Duration,
};

use bytes::Bytes;
use gridspan_model::{Priority, Rate, Time};

use super::{Channel, control_queue::ControlQueue};
use crate::{
    frame::{Body, Frame, Header, Incarnation, PRIORITIES},
    measure::hop::Drained,
};

/// A control connection this far behind takes no more messages, reports or segments.
const MAX_CONTROL_BYTES: u64 = 16 << 20;

/// Small control frames are written together, up to this much.
const CONTROL_BATCH_BYTES: u64 = 64 << 10;

/// A link may catch up by this much, and by the process's lateness, after a late timer.
const BURST: Duration = Duration::from_millis(10);

/// Bounds what a burst of loss, or a pace that has since risen, can hold a link back by.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

static PADDING: [u8; 32 << 10] = [0; _];

fn padding() -> Frame {
    Frame::new(&Header::Padding, Bytes::from_static(&PADDING))
}

#[derive(Default)]
struct Queue {
    /// Each with whether it is another member's.
    frames: VecDeque<(Frame, bool)>,
    bytes: u64,
    relayed_bytes: u64,
}

impl Queue {
    fn push(&mut self, frame: Frame, is_relayed: bool) {
        self.bytes += frame.bytes();
        self.relayed_bytes += if is_relayed { frame.bytes() } else { 0 };
        self.frames.push_back((frame, is_relayed));
    }

    fn pop(&mut self) -> Option<Frame> {
        let (frame, is_relayed) = self.frames.pop_front()?;
        self.bytes -= frame.bytes();
        self.relayed_bytes -= if is_relayed { frame.bytes() } else { 0 };
        Some(frame)
    }
}

/// What a connection is to write next, and not before when.
pub struct Batch {
    pub frames: Vec<Frame>,
    pub delay: Duration,
}

/// One neighbour's outgoing frames: a queue for control, and one for each priority of bulk.
#[derive(Default)]
pub struct SendQueue {
    control: ControlQueue,
    control_writer: Option<Waker>,
    /// A control frame has been queued since this was last asked.
    sent_control: bool,
    /// Likewise, a frame of bulk has been taken.
    sent_bulk: bool,
    bulk: [Queue; PRIORITIES.len()],
    drained: Drained,
    /// The writers that wait for bulk. They take turns, which keeps every connection's congestion
    /// window warm.
    idle_lanes: VecDeque<Waker>,
    /// About how much a lane takes in one turn. It always takes one frame.
    pub turn_bytes: u64,
    /// The writers of the transport that is not carrying the bulk.
    standing_by: Vec<Waker>,
    /// A probe is running, so lanes send padding when nothing else waits.
    filling: bool,
    /// The priority of the frame that was last taken, which may not have left yet.
    taken: Option<Priority>,
    /// The padding that the TCP connection is still to send while QUIC carries control, and its writer.
    trial_bytes: u64,
    trial_writer: Option<Waker>,
    /// For TCP between sites.
    pace: Option<Rate>,
    burst: Duration,
    free_at: Time,
}

impl SendQueue {
    /// For a heartbeat or an advert.
    pub fn push_control(&mut self, frame: Frame) {
        self.control.push_vital(frame);
        self.note_control();
    }

    pub fn push_routed(
        &mut self,
        now: Time,
        ends: (Incarnation, Incarnation),
        body: &Body,
        frame: Frame,
    ) {
        self.control.push(now, ends, body, frame);
        self.note_control();
    }

    pub fn push_report(
        &mut self,
        now: Time,
        ends: (Incarnation, Incarnation),
        beyond: u32,
        frame: Frame,
    ) {
        self.control.push_report(now, ends, beyond, frame);
        self.note_control();
    }

    pub fn takes_control(&self) -> bool {
        self.control.bytes() < MAX_CONTROL_BYTES
    }

    fn note_control(&mut self) {
        self.sent_control = true;
        self.control_writer.take().into_iter().for_each(Waker::wake);
    }

    pub fn take_sent_control(&mut self) -> bool {
        std::mem::take(&mut self.sent_control)
    }

    pub fn take_sent_bulk(&mut self) -> bool {
        std::mem::take(&mut self.sent_bulk)
    }

    pub fn push_bulk(&mut self, priority: Priority, frame: Frame, is_relayed: bool) {
        // Otherwise a lane is on its way, and wakes the next if it leaves anything.
        if self.bulk_bytes() == 0 {
            self.wake_a_lane();
        }
        self.bulk[priority as usize].push(frame, is_relayed);
    }

    fn wake_a_lane(&mut self) {
        self.idle_lanes.pop_front().into_iter().for_each(Waker::wake);
    }

    /// What the kernel has just resent counts against the pace.
    pub fn set_pace(&mut self, now: Time, pace: Rate, resent_bytes: u64, lateness: Duration) {
        (self.pace, self.burst) = (Some(pace), BURST + lateness);
        self.pace(now, resent_bytes);
        self.free_at = self.free_at.min(now + LONGEST_WAIT);
    }

    pub fn set_filling(&mut self, filling: bool) {
        self.filling = filling;
        if filling {
            self.idle_lanes.drain(..).for_each(Waker::wake);
        }
    }

    pub fn clear_bulk(&mut self) {
        self.bulk = Default::default();
        self.drained.emptyings += 1;
    }

    pub fn control_bytes(&self) -> u64 {
        self.control.bytes()
    }

    /// What a new segment of this priority would wait behind.
    pub fn ahead_bytes(&self, priority: Priority) -> u64 {
        self.bulk[..=priority as usize].iter().map(|queue| queue.bytes).sum()
    }

    /// The same, without what other members have sent.
    pub fn own_ahead_bytes(&self, priority: Priority) -> u64 {
        self.bulk[..=priority as usize].iter().map(|queue| queue.bytes - queue.relayed_bytes).sum()
    }

    pub fn relayed_bytes(&self) -> u64 {
        self.bulk.iter().map(|queue| queue.relayed_bytes).sum()
    }

    pub fn drained(&self) -> Drained {
        Drained { waiting_bytes: self.bulk_bytes(), ..self.drained }
    }

    pub fn bulk_bytes(&self) -> u64 {
        self.ahead_bytes(Priority::Background)
    }

    pub fn is_backlogged(&self) -> bool {
        self.filling || self.bulk_bytes() > 0
    }

    /// The highest priority of the bulk that waits or is leaving.
    pub fn most_urgent(&self) -> Option<Priority> {
        let waiting = PRIORITIES.into_iter().find(|&it| self.bulk[it as usize].bytes > 0);
        waiting.into_iter().chain(self.taken).min()
    }

    /// About this many bytes, and at least one frame. Nothing can overtake them afterwards.
    pub fn take_control(&mut self, bytes: u64) -> Vec<Frame> {
        let rest_bytes = self.control.bytes().saturating_sub(bytes.clamp(1, CONTROL_BATCH_BYTES));
        let next = || if self.control.bytes() > rest_bytes { self.control.pop() } else { None };
        std::iter::from_fn(next).collect()
    }

    pub fn take_bulk(&mut self) -> Option<Frame> {
        let mut queues = PRIORITIES.into_iter().zip(&mut self.bulk);
        let next = queues.find_map(|(priority, queue)| Some((priority, queue.pop()?)));
        self.taken = next.as_ref().map(|(priority, _)| *priority);
        if let Some((_, frame)) = &next {
            self.drained.bytes += frame.bytes();
            self.drained.emptyings += u64::from(self.bulk_bytes() == 0);
        }
        let frame = next.map(|(_, frame)| frame).or_else(|| self.filling.then(padding));
        self.sent_bulk |= frame.is_some();
        frame
    }

    /// Makes this the only task that is woken for the channel's next frame.
    pub fn serve_from(&mut self, channel: Channel, waker: &Waker) {
        if channel == Channel::Control {
            self.control_writer = Some(waker.clone());
        } else {
            self.idle_lanes.clear();
            self.idle_lanes.extend((!self.is_backlogged()).then(|| waker.clone()));
        }
    }

    pub fn stand_by(&mut self, waker: &Waker) {
        if !self.standing_by.iter().any(|known| known.will_wake(waker)) {
            self.standing_by.push(waker.clone());
        }
    }

    /// Has every writer of bulk look again whose turn it is.
    pub fn change_carrier(&mut self) {
        self.standing_by.drain(..).chain(self.idle_lanes.drain(..)).for_each(Waker::wake);
    }

    pub fn set_trial(&mut self, bytes: u64) {
        self.trial_bytes = bytes;
        self.trial_writer.iter().for_each(Waker::wake_by_ref);
    }

    pub fn poll_trial(&mut self, waker: &Waker) -> Poll<Batch> {
        self.trial_writer = Some(waker.clone());
        if self.trial_bytes == 0 {
            return Poll::Pending;
        }
        self.trial_bytes = self.trial_bytes.saturating_sub(PADDING.len() as u64);
        Poll::Ready(Batch { frames: vec![padding()], delay: Duration::ZERO })
    }

    pub fn poll_control(&mut self, waker: &Waker) -> Poll<Batch> {
        self.trial_writer.get_or_insert_with(|| waker.clone());
        let frames = self.take_control(CONTROL_BATCH_BYTES);
        if frames.is_empty() {
            self.control_writer = Some(waker.clone());
            return Poll::Pending;
        }
        Poll::Ready(Batch { frames, delay: Duration::ZERO })
    }

    pub fn poll_bulk(&mut self, now: Time, waker: &Waker) -> Poll<Batch> {
        self.idle_lanes.retain(|idle| !idle.will_wake(waker));
        let mut frames = Vec::new();
        let mut bytes = 0;
        while (frames.is_empty() || bytes < self.turn_bytes)
            && let Some(frame) = self.take_bulk()
        {
            bytes += frame.bytes();
            frames.push(frame);
        }
        if frames.is_empty() {
            self.idle_lanes.push_back(waker.clone());
            return Poll::Pending;
        }
        if self.bulk_bytes() > 0 {
            self.wake_a_lane();
        }
        Poll::Ready(Batch { delay: self.pace(now, bytes), frames })
    }

    fn pace(&mut self, now: Time, bytes: u64) -> Duration {
        let Some(rate) = self.pace else { return Duration::ZERO };
        let start = self.free_at.max(Time(now.0.saturating_sub(self.burst)));
        self.free_at = start + rate.time_for(bytes);
        start - now
    }
}

#[cfg(test)]
impl SendQueue {
    pub fn feign_use(&mut self) {
        self.drained.bytes += 1 << 30;
    }
}
