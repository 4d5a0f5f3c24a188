//! The order in which control frames leave for one neighbour.
//!
//! Control is small, but a link may be thinner still. In one line, heartbeats and users' requests
//! would then wait behind a backlog of outdated reports that grows for as long as the link is thin.

use std::{collections::VecDeque, time::Duration};

use foldhash::HashMap;
use gridspan_model::Time;

use crate::frame::{Body, Frame, Incarnation};

/// What a flow may send in one turn: about a packet.
const TURN_BYTES: i64 = 1500;

/// A message that has waited this long gives way to a later one between the same members. Their
/// protocols repeat whatever matters sooner than this.
const OUTDATED_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    Messages,
    /// For so many members beyond the neighbour, since one for a few must not displace one for all.
    Reports(u32),
    Streams,
}

/// The frames of one kind from one member to another, which keep their order.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Flow {
    ends: (Incarnation, Incarnation),
    kind: Kind,
}

/// Vital frames go first. All other flows share the rest equally, by bytes.
#[derive(Default)]
pub struct ControlQueue {
    vital: VecDeque<Frame>,
    waiting: HashMap<Flow, VecDeque<(Time, Frame)>>,
    /// Each flow that has frames waiting, with the bytes that are left of its turn.
    turns: VecDeque<(Flow, i64)>,
    bytes: u64,
}

impl ControlQueue {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// For a frame whose delay would be taken for a failure.
    pub fn push_vital(&mut self, frame: Frame) {
        self.bytes += frame.bytes();
        self.vital.push_back(frame);
    }

    /// `ends` are the frame's source and target.
    pub fn push(&mut self, now: Time, ends: (Incarnation, Incarnation), body: &Body, frame: Frame) {
        let (kind, lifetime) = match body {
            Body::Vital(_) => return self.push_vital(frame),
            Body::Message => (Kind::Messages, OUTDATED_AFTER),
            Body::Segment(_) | Body::Feedback(_) => (Kind::Streams, Duration::MAX),
        };
        self.push_in(Flow { ends, kind }, now, lifetime, frame);
    }

    /// It takes the place of an earlier one that still waits.
    pub fn push_report(
        &mut self,
        now: Time,
        ends: (Incarnation, Incarnation),
        beyond: u32,
        frame: Frame,
    ) {
        self.push_in(Flow { ends, kind: Kind::Reports(beyond) }, now, Duration::ZERO, frame);
    }

    fn push_in(&mut self, flow: Flow, now: Time, lifetime: Duration, frame: Frame) {
        let frames = self.waiting.entry(flow).or_default();
        if frames.is_empty() {
            self.turns.push_back((flow, TURN_BYTES));
        }
        while let Some((_, outdated)) = frames.pop_front_if(|(since, _)| now - *since >= lifetime) {
            self.bytes -= outdated.bytes();
        }
        self.bytes += frame.bytes();
        frames.push_back((now, frame));
    }

    pub fn pop(&mut self) -> Option<Frame> {
        let frame = self.vital.pop_front().or_else(|| self.pop_in_turn())?;
        self.bytes -= frame.bytes();
        Some(frame)
    }

    fn pop_in_turn(&mut self) -> Option<Frame> {
        while let Some((flow, left_bytes)) = self.turns.pop_front_if(|(_, left)| *left <= 0) {
            self.turns.push_back((flow, left_bytes + TURN_BYTES));
        }
        let (flow, left_bytes) = self.turns.pop_front()?;
        let frames = self.waiting.get_mut(&flow).expect("only a flow that waits has a turn");
        let (_, frame) = frames.pop_front().expect("an empty flow is removed");
        if frames.is_empty() {
            self.waiting.remove(&flow);
        } else {
            self.turns.push_front((flow, left_bytes - frame.bytes() as i64));
        }
        Some(frame)
    }
}
