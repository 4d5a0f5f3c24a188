//! What the other ends say about streams, what we owe them, and what time and broken edges do.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use gridspan_model::{Peer, Time};

use super::{
    FIRST_RESEND, FIRST_WINDOW_BYTES, Failure, Handle, PeerStreams, Streams, sending::Piece,
};
use crate::frame::{Ack, Feedback, Incarnation, Segment, StreamId};

/// The most acknowledgements, and the most resets, in one frame. They then fit in its header.
const BATCH: usize = 4096;

/// A dropped stream that makes no progress for this long is given up.
const LINGER: Duration = Duration::from_secs(600);

/// After a peer's clock was set back, the adverts of its earlier incarnations can displace its own
/// for a moment. It would have to have restarted this often, unheard, for its own to be forgotten.
const INCARNATIONS_REMEMBERED: usize = 16;

impl Streams {
    /// Returns the stream's handle if this segment opened it.
    pub fn receive(
        &mut self,
        now: Time,
        peer: Peer,
        segment: Segment,
        payload: Bytes,
    ) -> Option<Handle> {
        let id = segment.stream.flipped();
        let opened = self.is_unseen(peer, id).then(|| {
            self.mark_seen(peer, id);
            self.insert(now, peer, id, segment.options)
        });
        let handle = self.find_or_reset(peer, id)?;
        self.adopt_priority(handle, segment.options.priority);
        self.owe_ack(handle);
        let most_bytes = self.largest_window_bytes();
        self.update(handle, |entry| {
            let piece = Piece { index: segment.index, last: segment.last, payload };
            if entry.receiving.receive(piece, most_bytes).is_err() {
                entry.failure = Some(Failure::Overrun(peer));
            }
        });
        opened
    }

    fn is_unseen(&mut self, peer: Peer, id: StreamId) -> bool {
        !id.opened_here
            && id.number < u64::MAX
            && !self.peer_streams(peer).seen.contains(&id.number)
    }

    fn mark_seen(&mut self, peer: Peer, id: StreamId) {
        self.peer_streams(peer).seen.insert(id.number..id.number + 1);
    }

    /// A peer that speaks of a stream that is over has missed its reset.
    fn find_or_reset(&mut self, peer: Peer, id: StreamId) -> Option<Handle> {
        let peer_streams = self.peer_streams(peer);
        let handle = peer_streams.handles.get(&id).copied();
        if handle.is_none() && peer_streams.resets_due.len() < BATCH {
            peer_streams.resets_due.push(id);
        }
        handle
    }

    pub fn receive_feedback(&mut self, now: Time, peer: Peer, feedback: Feedback) {
        let window_bytes = self.usable_window_bytes(feedback.window_bytes);
        if window_bytes < std::mem::replace(&mut self.peer_streams(peer).window_bytes, window_bytes)
        {
            self.update_waiting(peer);
        }
        feedback.acks.into_iter().for_each(|ack| self.receive_ack(now, peer, ack));
        for id in feedback.resets.into_iter().map(StreamId::flipped) {
            if self.is_unseen(peer, id) {
                self.mark_seen(peer, id);
            } else if let Some(&handle) = self.peer_streams(peer).handles.get(&id) {
                self.fail(handle, Failure::Reset(peer));
            }
        }
    }

    fn receive_ack(&mut self, now: Time, peer: Peer, ack: Ack) {
        let id = ack.stream.flipped();
        if self.is_unseen(peer, id) {
            return;
        }
        let Some(handle) = self.find_or_reset(peer, id) else { return };
        self.update(handle, |entry| {
            if entry.sending.acknowledge(ack.next_index, ack.read_bytes) {
                (entry.progress_at, entry.resend_after) = (now, FIRST_RESEND);
            }
        });
    }

    pub(super) fn owe_ack(&mut self, handle: Handle) {
        let entry = &self.entries[&handle];
        if entry.failure.is_none() {
            self.peer_streams(entry.peer).acks_due.insert(handle);
        }
    }

    /// Feedback may be lost with a connection, so it is all repeated now and then.
    pub fn repeat_acks(&mut self) {
        self.handles().into_iter().for_each(|handle| self.owe_ack(handle));
    }

    /// Whether a sender may stall, or work in vain, if feedback waits for its usual turn.
    pub fn is_feedback_urgent(&self) -> bool {
        self.has_cancellation || self.unreported_bytes > self.short_window_bytes() / 4
    }

    /// All that is owed to the peers that can be reached.
    pub fn take_feedback(&mut self, reachable: impl Fn(Peer) -> bool) -> Vec<(Peer, Feedback)> {
        (self.unreported_bytes, self.has_cancellation) = (0, false);
        let mut batches = Vec::new();
        let windows = Vec::from_iter(self.peers.keys().map(|&peer| self.window_bytes_for(peer)));
        let ack = |handle| {
            let entry = &self.entries[&handle];
            let (next_index, read_bytes) = (entry.receiving.next_index, entry.receiving.read_bytes);
            Ack { stream: entry.id, next_index, read_bytes }
        };
        for ((&peer, owed), window_bytes) in self.peers.iter_mut().zip(windows) {
            if !reachable(peer) {
                // The peer's repeated acknowledgements will ask for the rest again.
                owed.resets_due.truncate(BATCH);
                continue;
            }
            while !owed.acks_due.is_empty() || !owed.resets_due.is_empty() {
                let acks = std::iter::from_fn(|| owed.acks_due.pop_first()).take(BATCH).map(ack);
                let resets = owed.resets_due.split_off(owed.resets_due.len().saturating_sub(BATCH));
                batches.push((peer, Feedback { window_bytes, acks: acks.collect(), resets }));
            }
        }
        batches
    }

    /// Fails the streams with a process that has died or been replaced.
    pub fn note_incarnation(&mut self, peer: Peer, incarnation: Incarnation, dead: bool) {
        let peer_streams = self.peer_streams(peer);
        let replaced = peer_streams.set_incarnation(incarnation);
        peer_streams.dead = dead;
        if replaced || dead {
            let handles: Vec<Handle> = peer_streams.handles.values().copied().collect();
            handles.into_iter().for_each(|handle| self.fail(handle, Failure::Died(peer)));
        }
    }

    /// Returns the members that the lost segments may never reach.
    pub fn resend_over(&mut self, broken: &[(Incarnation, Incarnation)]) -> BTreeSet<Incarnation> {
        let mut beyond = BTreeSet::new();
        let mut crosses = |path: &[Incarnation]| {
            let place = path.windows(2).position(|hop| broken.contains(&(hop[0], hop[1])));
            place.inspect(|place| beyond.extend(&path[place + 1..])).is_some()
        };
        for handle in self.handles() {
            self.update(handle, |entry| entry.sending.lose(&mut crosses));
        }
        beyond
    }

    pub fn check_progress(&mut self, now: Time) {
        for handle in self.handles() {
            self.update(handle, |entry| {
                let stalled = now - entry.progress_at;
                if entry.dropped && stalled > LINGER {
                    entry.failure = Some(Failure::Abandoned);
                } else if entry.sending.has_in_flight() && stalled > entry.resend_after {
                    entry.resend_after = stalled * 2;
                    entry.sending.lose(|_| true);
                }
            });
        }
    }
}

impl PeerStreams {
    /// Returns whether this incarnation replaces another.
    fn set_incarnation(&mut self, incarnation: Incarnation) -> bool {
        let Some(former) =
            self.incarnation.replace(incarnation).filter(|&former| former != incarnation)
        else {
            return false;
        };
        let place = self.seen_before.iter().position(|(known, _)| *known == incarnation);
        let (_, seen) = place.and_then(|place| self.seen_before.remove(place)).unzip();
        let seen_of_former = std::mem::replace(&mut self.seen, seen.unwrap_or_default());
        self.seen_before.push_front((former, seen_of_former));
        self.seen_before.truncate(INCARNATIONS_REMEMBERED);
        self.resets_due.clear();
        self.window_bytes = FIRST_WINDOW_BYTES;
        true
    }
}
