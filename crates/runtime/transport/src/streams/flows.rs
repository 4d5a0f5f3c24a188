//! The order in which streams send.
//!
//! A flow is the streams of one priority to one peer. Within it the oldest goes first, so that
//! chunks finish one after another. Flows of one priority get equal bytes where they compete.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use gridspan_model::{Peer, Priority, Route, Time};

use super::{Entry, FIRST_RESEND, Handle, Streams, sending::Piece};
use crate::frame::{Path, Segment};

/// A flow that was idle or held back may catch up by this much, and no more.
const MAX_LAG_BYTES: u64 = 4 << 20;

/// Names a flow: the streams of one priority and route to one peer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct FlowKey {
    pub priority: Priority,
    pub peer: Peer,
    pub route: Route,
}

#[derive(Default)]
pub(super) struct Flow {
    /// The streams that can send, and how much.
    ready: BTreeMap<Handle, u64>,
    waiting_bytes: u64,
    served_bytes: u64,
    waiting_since: Time,
}

/// What one flow has waiting to be sent.
pub struct Backlog {
    pub key: FlowKey,
    pub oldest: Handle,
    pub waiting_bytes: u64,
    pub served_bytes: u64,
    pub stalled: Duration,
}

impl Flow {
    fn join(&mut self, handle: Handle, bytes: u64) {
        self.ready.insert(handle, bytes);
        self.waiting_bytes += bytes;
    }

    /// Returns whether the stream was here.
    fn leave(&mut self, handle: Handle) -> bool {
        self.ready.remove(&handle).inspect(|bytes| self.waiting_bytes -= bytes).is_some()
    }
}

impl Entry {
    fn flow(&self) -> FlowKey {
        FlowKey { priority: self.options.priority, peer: self.peer, route: self.options.route }
    }
}

impl Streams {
    fn waiting_bytes(&self, handle: Handle) -> Option<u64> {
        let entry = &self.entries[&handle];
        entry.sending.waiting_bytes(self.peers[&entry.peer].window_bytes)
    }

    pub(super) fn place_in_flow(&mut self, handle: Handle) {
        let waiting = self.waiting_bytes(handle);
        let flow = self.flows.entry(self.entries[&handle].flow()).or_default();
        match (flow.leave(handle), waiting) {
            (true, Some(bytes)) => flow.join(handle, bytes),
            (false, Some(_)) => _ = self.fresh.insert(handle),
            (_, None) => _ = self.fresh.remove(&handle),
        }
    }

    pub(super) fn leave_flow(&mut self, handle: Handle) {
        self.flows.entry(self.entries[&handle].flow()).or_default().leave(handle);
    }

    /// A smaller window may leave streams with less to send than their flows believe.
    pub(super) fn update_waiting(&mut self, peer: Peer) {
        let flows = self.flows.iter().filter(|(key, _)| key.peer == peer);
        let waiting: Vec<Handle> = flows.flat_map(|(_, flow)| flow.ready.keys().copied()).collect();
        waiting.into_iter().for_each(|handle| self.place_in_flow(handle));
    }

    /// Whether neither its window nor an older stream holds back what it has written.
    pub(super) fn is_next_in_flow(&self, handle: Handle) -> bool {
        let entry = &self.entries[&handle];
        let oldest = self.flows.get(&entry.flow()).and_then(|flow| flow.ready.keys().next());
        oldest.is_none_or(|oldest| handle <= *oldest)
            && self.waiting_bytes(handle).unwrap_or(0) >= entry.sending.unsent_bytes()
    }

    pub fn has_fresh(&self) -> bool {
        !self.fresh.is_empty()
    }

    /// Moves a stream that has new bytes into its flow, and says how many it has.
    pub fn admit_fresh(&mut self, now: Time) -> Option<(Handle, FlowKey, u64)> {
        let (handle, bytes) = loop {
            let handle = self.fresh.pop_first()?;
            if let Some(bytes) = self.waiting_bytes(handle) {
                break (handle, bytes);
            }
        };
        let key = self.entries[&handle].flow();
        let flow = self.flows.entry(key).or_default();
        if flow.ready.is_empty() {
            flow.waiting_since = now;
        }
        flow.join(handle, bytes);
        Some((handle, key, bytes))
    }

    pub fn backlogs(&self, now: Time, priority: Priority) -> impl Iterator<Item = Backlog> {
        let flows = self.flows.iter().filter(move |(key, _)| key.priority == priority);
        flows.filter_map(move |(&key, flow)| {
            Some(Backlog {
                key,
                oldest: *flow.ready.keys().next()?,
                waiting_bytes: flow.waiting_bytes,
                served_bytes: flow.served_bytes,
                stalled: now - flow.waiting_since,
            })
        })
    }

    /// Takes a segment from a stream that has one waiting.
    pub fn take(
        &mut self,
        now: Time,
        handle: Handle,
        most_bytes: u64,
        path: Path,
    ) -> (Segment, Bytes) {
        let Entry { peer, id, options, .. } = self.entries[&handle];
        let (key, window_bytes) = (self.entries[&handle].flow(), self.peers[&peer].window_bytes);
        let piece = self.update(handle, |entry| {
            if !entry.sending.has_in_flight() {
                (entry.progress_at, entry.resend_after) = (now, FIRST_RESEND);
            }
            entry.sending.take(most_bytes, window_bytes, path)
        });
        self.note_served(now, key, piece.payload.len() as u64);
        self.last_serial += 1;
        let Piece { index, last, payload } = piece;
        (Segment { stream: id, options, index, last, serial: self.last_serial }, payload)
    }

    fn note_served(&mut self, now: Time, key: FlowKey, bytes: u64) {
        let flow = self.flows.entry(key).or_default();
        flow.served_bytes += bytes;
        flow.waiting_since = now;
        let floor = flow.served_bytes.saturating_sub(MAX_LAG_BYTES);
        for (_, other) in self.flows.iter_mut().filter(|(other, _)| other.priority == key.priority)
        {
            other.served_bytes = other.served_bytes.max(floor);
        }
    }
}
