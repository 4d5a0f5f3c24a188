//! Frames coming in, passing through and going out.

use std::{
    task::{Poll, Waker},
    time::Duration,
};

use bytes::Bytes;
use gridspan_model::{
    Peer, Time,
    counters::{Counter, Purpose},
};
use gridspan_recorder::count;

use super::{Arrival, Batch, Router, Session, adverts::MAX_MEMBERS};
use crate::{
    frame::{Body, Credit, Frame, Header, Incarnation, Path},
    measure::{Allowance, Sample},
};

/// QUIC is given control frames for this long at its pace, or one packet of them.
const CONTROL_AHEAD: Duration = Duration::from_millis(20);
const PACKET_BYTES: u64 = 1200;

/// However little memory is configured, relays must hold the queues that sources aim for.
const MIN_RELAY_BYTES: u64 = 64 << 20;

/// Sources that begin at once can overdraw a relay's room with their first credit. Only one that
/// ignores its credit can fill this many times the room, and then segments are dropped.
const MOST_OVERDRAFT: u64 = 2;

/// Which of a session's connections a frame takes. It keeps to the same kind all the way.
#[derive(Clone, Copy, PartialEq)]
pub enum Channel {
    Control,
    Bulk,
}

/// What a QUIC connection is to do next.
pub struct Turn {
    pub control: Vec<Frame>,
    pub has_more_control: bool,
    pub has_bulk: bool,
    pub allowance: Allowance,
}

impl Router {
    pub fn receive(
        &mut self,
        now: Time,
        session: Session,
        channel: Channel,
        header: Header,
        frame: Frame,
    ) {
        let here = self.me.site;
        let Some(neighbour) = self.neighbour(session) else { return };
        neighbour.heard_at = now;
        match channel {
            Channel::Control => neighbour.control_delay.note_control(now),
            Channel::Bulk => neighbour.control_delay.note_bulk(now),
        }
        let from = neighbour.peer.site;
        if from != here && matches!(header, Header::Routed(_, Body::Segment(_))) {
            neighbour.carried_bytes += frame.bytes();
            let traffic = self.link_measurement.traffic.entry(from).or_default();
            traffic.payload_received_bytes += frame.payload.len() as u64;
        }
        match header {
            Header::Heartbeat => {}
            Header::Padding => {
                count(Counter::Received(Purpose::Probes), frame.payload.len() as u64);
                let traffic = self.link_measurement.traffic.entry(from).or_default();
                traffic.padding_received_bytes += frame.payload.len() as u64;
            }
            Header::Advert(advert) => self.receive_advert(now, advert, session.incarnation),
            Header::Report(source, tree) => self.receive_report(now, source, &tree, frame.payload),
            Header::Routed(path, body) => {
                // Looking only at this member's first place in the path rules out loops.
                let place = path
                    .iter()
                    .position(|incarnation| *incarnation == self.incarnation)
                    .unwrap_or(0);
                if place == 0 || path[place - 1] != session.incarnation {
                    return;
                }
                match path.get(place + 1) {
                    None => self.deliver(now, path[0], body, frame.payload),
                    Some(&next) => {
                        count(Counter::Received(Purpose::Relayed), frame.payload.len() as u64);
                        count(Counter::Sent(Purpose::Relayed), frame.payload.len() as u64);
                        // Made-up paths cannot add sources without bound.
                        if let (Channel::Bulk, Body::Segment(segment)) = (channel, &body)
                            && (self.sources.count() < MAX_MEMBERS
                                || self.sources.contains(path[0]))
                        {
                            self.sources.note(now, path[0], segment, frame.bytes());
                        }
                        self.enqueue(now, &path, next, channel, &body, frame);
                    }
                }
            }
        }
    }

    pub fn send_message(&mut self, now: Time, to: Peer, message: Bytes) {
        if let Some(path) = self.topology.quickest_to(to) {
            self.originate(now, path, Channel::Control, Body::Message, message);
        }
    }

    pub fn process_of(&self, peer: Peer) -> Option<u64> {
        Some(self.topology.quickest_to(peer)?.last()?.0)
    }

    pub(super) fn send_feedback(&mut self, now: Time) {
        let topology = self.topology.clone();
        for (peer, feedback) in self.streams.take_feedback(|to| topology.quickest_to(to).is_some())
        {
            let path = topology.quickest_to(peer).expect("feedback is for reachable peers");
            self.originate(now, path, Channel::Control, Body::Feedback(feedback), Bytes::new());
        }
    }

    pub(super) fn originate(
        &mut self,
        now: Time,
        path: Path,
        channel: Channel,
        body: Body,
        payload: Bytes,
    ) {
        if matches!(body, Body::Message | Body::Vital(_)) {
            count(Counter::Sent(Purpose::Control), payload.len() as u64);
        }
        let Some(&next) = path.get(1) else {
            return self.deliver(now, self.incarnation, body, payload);
        };
        let frame = Frame::new(&Header::Routed(path.clone(), body.clone()), payload);
        self.enqueue(now, &path, next, channel, &body, frame);
    }

    pub(super) fn relayed_bytes(&self) -> u64 {
        self.neighbours.values().map(|neighbour| neighbour.send_queue.relayed_bytes()).sum()
    }

    fn relay_room_bytes(&self) -> u64 {
        MIN_RELAY_BYTES.max(self.config.memory().relaying_bytes())
    }

    pub(super) fn grant_credits(&mut self, now: Time) -> Vec<Credit> {
        self.sources.grant(now, self.relay_room_bytes(), self.relayed_bytes())
    }

    /// Whenever a segment is dropped, its edge gets a new generation or leaves the advert. Either
    /// makes the segment's source resend it.
    fn enqueue(
        &mut self,
        now: Time,
        path: &[Incarnation],
        next: Incarnation,
        channel: Channel,
        body: &Body,
        frame: Frame,
    ) {
        let is_relayed = path[0] != self.incarnation;
        let has_room =
            !is_relayed || self.relayed_bytes() < MOST_OVERDRAFT * self.relay_room_bytes();
        let Some(neighbour) = self.neighbours.get_mut(&next).filter(|n| !n.suspected) else {
            return;
        };
        match (channel, body) {
            (Channel::Control, _) if neighbour.send_queue.takes_control() => {
                neighbour.send_queue.push_routed(now, (path[0], path[path.len() - 1]), body, frame);
            }
            (Channel::Bulk, Body::Segment(segment)) if has_room => {
                neighbour.carried_bytes += frame.bytes();
                neighbour.send_queue.push_bulk(segment.options.priority, frame, is_relayed);
            }
            (_, Body::Segment(_)) => {
                count(Counter::Dropped, frame.payload.len() as u64);
                self.generation += 1;
                neighbour.generation = self.generation;
            }
            _ => {}
        }
    }

    fn deliver(&mut self, now: Time, source: Incarnation, body: Body, payload: Bytes) {
        let Some(peer) = self.topology.living(source).map(|member| member.peer) else { return };
        match body {
            Body::Vital(number) if !self.vital_numbers.is_new(peer, source, number) => {}
            Body::Message | Body::Vital(_) => {
                count(Counter::Received(Purpose::Control), payload.len() as u64);
                self.arrivals.push(Arrival::Message(peer, payload))
            }
            Body::Feedback(feedback) => self.streams.receive_feedback(now, peer, feedback),
            Body::Segment(segment) => {
                let opened = self.streams.receive(now, peer, segment, payload);
                self.arrivals
                    .extend(opened.map(|handle| Arrival::Stream(peer, handle, segment.options)));
            }
        }
    }

    /// From the first turn on, the channel's frames may leave by QUIC. None once the session is over.
    pub fn begin_turn(
        &mut self,
        (session, channel): (Session, Channel),
        now: Time,
        mut sample: Sample,
        takes_control: bool,
        waker: &Waker,
    ) -> Option<Turn> {
        let neighbour = self.neighbour(session)?;
        // On a slow link, whole frames of bulk come too seldom to go by.
        let pieces = neighbour.quic.unwrap_or_default().received_pieces;
        if channel == Channel::Bulk && sample.received_pieces > pieces {
            neighbour.control_delay.note_bulk(now);
            neighbour.heard_at = now;
        }
        if channel == Channel::Bulk && neighbour.quic.is_none() {
            neighbour.send_queue.change_carrier();
        }
        let latest = neighbour.quic_for(channel);
        sample.note_round_trip(latest.and_then(|earlier| earlier.round_trip));
        *latest = Some(sample);
        let is_control = channel == Channel::Control;
        let takes_bulk = !is_control && !neighbour.sends_bulk_by_tcp();
        let (allowance, send_queue) = (neighbour.allowance(channel), &mut neighbour.send_queue);
        if is_control || takes_bulk {
            send_queue.serve_from(channel, waker);
        } else {
            send_queue.stand_by(waker);
        }
        Some(Turn {
            control: if is_control && takes_control {
                send_queue.take_control(allowance.pace.bytes_in(CONTROL_AHEAD).max(PACKET_BYTES))
            } else {
                Vec::new()
            },
            has_more_control: is_control && send_queue.control_bytes() > 0,
            has_bulk: takes_bulk && send_queue.is_backlogged(),
            allowance,
        })
    }

    pub fn next_bulk(&mut self, session: Session, waker: &Waker) -> Option<Frame> {
        let neighbour =
            self.neighbour(session).filter(|neighbour| !neighbour.sends_bulk_by_tcp())?;
        let send_queue = &mut neighbour.send_queue;
        let frame = send_queue.take_bulk();
        send_queue.serve_from(Channel::Bulk, waker);
        frame
    }

    /// For a TCP connection. Stays pending once the session is over.
    pub fn poll_outgoing(
        &mut self,
        now: Time,
        session: Session,
        channel: Channel,
        waker: &Waker,
    ) -> Poll<Batch> {
        let Some(neighbour) = self.neighbour(session) else { return Poll::Pending };
        match (channel, neighbour.quic_for(channel).is_some()) {
            (Channel::Control, false) => neighbour.send_queue.poll_control(waker),
            (Channel::Control, true) => neighbour.send_queue.poll_trial(waker),
            (Channel::Bulk, _) if neighbour.sends_bulk_by_tcp() => {
                neighbour.send_queue.poll_bulk(now, waker)
            }
            (Channel::Bulk, _) => {
                neighbour.send_queue.stand_by(waker);
                Poll::Pending
            }
        }
    }
}
