//! All of a member's streams across the overlay. Nothing here touches a socket or a clock.
//!
//! Only the two ends know of a stream. Its segments are numbered, take any paths, and are kept by
//! the sender until a cumulative acknowledgement covers them. They are resent when an edge on
//! their path is known to have broken, so no timer has to guess how long a full link may take.
//! A slow timer is only a fallback.

mod flows;
mod local;
mod losses;
mod priority;
mod receiving;
mod remote;
mod sending;
#[cfg(test)]
mod tests;
mod window;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    task::Waker,
    time::Duration,
};

pub use flows::FlowKey;
use foldhash::HashMap;
use gridspan_model::{Peer, Time, memory::Memory};
pub use losses::Reach;
use rangemap::RangeSet;

use self::{
    flows::Flow, losses::Absence, receiving::Receiving, sending::Sending,
    window::FIRST_WINDOW_BYTES,
};
use crate::frame::{Incarnation, StreamId, StreamOptions};

/// How far a writer may run ahead of the links. Routing sees only this much of its demand.
const MAX_UNSENT_BYTES: u64 = 8 << 20;

/// The same when memory is short. Small, since a site that holds a survey has hundreds of writers.
const MIN_UNSENT_BYTES: u64 = 64 << 10;

/// No stream may take more than this part of the memory that is still free.
const FREE_MEMORY_PARTS: u64 = 6;

/// A stream that makes no progress for this long is resent anyway, and then ever more rarely. It
/// covers a segment that outran its sender's advert, or that starves in a relay's queue.
const FIRST_RESEND: Duration = Duration::from_secs(4);

/// A stream's place in the table. Older streams have lower handles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Handle(u64);

/// Why a stream has broken.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum Failure {
    #[error("{0} dropped the stream")]
    Reset(Peer),
    #[error("{0} has died or restarted")]
    Died(Peer),
    #[error("{0} is out of reach")]
    Lost(Peer),
    #[error("{0} overran the stream's window")]
    Overrun(Peer),
    #[error("the stream was given up")]
    Abandoned,
}

impl From<Failure> for io::Error {
    fn from(failure: Failure) -> Self {
        Self::new(io::ErrorKind::ConnectionReset, failure)
    }
}

struct Entry {
    peer: Peer,
    id: StreamId,
    options: StreamOptions,
    sending: Sending,
    receiving: Receiving,
    failure: Option<Failure>,
    /// Its owner has let go, and it stays only to deliver what was written.
    dropped: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
    priority_watcher: Option<Waker>,
    progress_at: Time,
    resend_after: Duration,
}

/// What all streams with one peer share.
struct PeerStreams {
    /// None until the peer has been heard of.
    incarnation: Option<Incarnation>,
    dead: bool,
    absence: Absence,
    handles: HashMap<StreamId, Handle>,
    /// Never reset: an incarnation that seemed to be over may return, with its streams still open.
    next_number: u64,
    /// The streams that the peer has opened, so that a late duplicate cannot open one again.
    seen: RangeSet<u64>,
    /// The same for its last few other incarnations, latest first.
    seen_before: VecDeque<(Incarnation, RangeSet<u64>)>,
    /// What the peer last allowed.
    window_bytes: u64,
    /// What the path from the peer holds: its rate times its round trip.
    path_bytes: u64,
    acks_due: BTreeSet<Handle>,
    resets_due: Vec<StreamId>,
}

impl Default for PeerStreams {
    fn default() -> Self {
        Self {
            incarnation: None,
            dead: false,
            absence: Absence::default(),
            handles: HashMap::default(),
            next_number: 0,
            seen: RangeSet::new(),
            seen_before: VecDeque::new(),
            window_bytes: FIRST_WINDOW_BYTES,
            path_bytes: 0,
            acks_due: BTreeSet::new(),
            resets_due: Vec::new(),
        }
    }
}

/// The table of a member's streams, with their flows and their memory budgets.
#[derive(Default)]
pub struct Streams {
    entries: HashMap<Handle, Entry>,
    next_handle: u64,
    last_serial: u64,
    peers: HashMap<Peer, PeerStreams>,
    /// Streams with something to send that have not joined their flow, and may be small enough
    /// to skip it.
    fresh: BTreeSet<Handle>,
    flows: BTreeMap<FlowKey, Flow>,
    /// Streams whose priority has lately been raised, each with its first segment since then.
    raised: BTreeMap<Handle, u64>,
    sending_budget_bytes: u64,
    receiving_budget_bytes: u64,
    /// All that streams and relayed segments may hold together.
    pool_bytes: u64,
    relayed_bytes: u64,
    flying_bytes: u64,
    sending_bytes: u64,
    receiving_bytes: u64,
    /// Read since the last feedback.
    unreported_bytes: u64,
    /// A stream was given up while its peer was still at work for it.
    has_cancellation: bool,
}

impl Streams {
    pub fn new(memory: Memory) -> Self {
        Self {
            sending_budget_bytes: memory.sending_bytes(),
            receiving_budget_bytes: memory.receiving_bytes(),
            pool_bytes: memory.sending_bytes() + memory.receiving_bytes() + memory.relaying_bytes(),
            ..Self::default()
        }
    }

    fn insert(&mut self, now: Time, peer: Peer, id: StreamId, options: StreamOptions) -> Handle {
        let handle = Handle(self.next_handle);
        self.next_handle += 1;
        self.peer_streams(peer).handles.insert(id, handle);
        let entry = Entry {
            peer,
            id,
            options,
            sending: Sending::new(id.opened_here),
            receiving: Receiving::default(),
            failure: None,
            dropped: false,
            reader: None,
            writer: None,
            priority_watcher: None,
            progress_at: now,
            resend_after: FIRST_RESEND,
        };
        self.entries.insert(handle, entry);
        self.update(handle, |_| ());
        handle
    }

    fn peer_streams(&mut self, peer: Peer) -> &mut PeerStreams {
        self.peers.entry(peer).or_default()
    }

    fn unsent_limit_bytes(&self) -> u64 {
        let free_bytes = self.sending_room_bytes().saturating_sub(self.sending_bytes);
        (free_bytes / FREE_MEMORY_PARTS).clamp(MIN_UNSENT_BYTES, MAX_UNSENT_BYTES)
    }

    /// Every change to a stream goes through here, which keeps the totals, the flows and the
    /// waiting tasks in step with it.
    fn update<T>(&mut self, handle: Handle, change: impl FnOnce(&mut Entry) -> T) -> T {
        let unsent_limit_bytes = self.unsent_limit_bytes();
        let entry =
            self.entries.get_mut(&handle).expect("a stream stays while its handle is in use");
        self.sending_bytes -= entry.sending.held_bytes();
        self.receiving_bytes -= entry.receiving.held_bytes;
        let result = change(entry);
        entry.settle(unsent_limit_bytes);
        self.sending_bytes += entry.sending.held_bytes();
        self.receiving_bytes += entry.receiving.held_bytes;
        let over = entry.dropped && entry.sending.is_delivered();
        if over || entry.failure.is_some() {
            self.detach(handle);
        }
        self.place_in_flow(handle);
        if over {
            let entry = self.entries.remove(&handle).expect("it was there just now");
            self.receiving_bytes -= entry.receiving.held_bytes;
        }
        result
    }

    /// Ends the stream on the wire. A reset is harmless to an end that has received everything.
    fn detach(&mut self, handle: Handle) {
        let Entry { peer, id, failure, .. } = self.entries[&handle];
        self.has_cancellation |= !self.entries[&handle].receiving.complete;
        let peer_streams = self.peer_streams(peer);
        if peer_streams.handles.get(&id) == Some(&handle) {
            peer_streams.handles.remove(&id);
            peer_streams.acks_due.remove(&handle);
            if !matches!(failure, Some(Failure::Reset(_) | Failure::Died(_))) {
                peer_streams.resets_due.push(id);
            }
        }
    }

    fn fail(&mut self, handle: Handle, failure: Failure) {
        self.update(handle, |entry| entry.failure = entry.failure.or(Some(failure)));
    }

    fn handles(&self) -> Vec<Handle> {
        self.entries.keys().copied().collect()
    }
}

impl Entry {
    /// Frees what nobody wants any more, and wakes whoever can go on.
    fn settle(&mut self, unsent_limit_bytes: u64) {
        if self.failure.is_some() {
            self.sending = Sending::default();
        }
        while self.dropped && self.receiving.read().is_some() {}
        let readable = self.receiving.is_readable() || self.failure.is_some();
        let writable = self.sending.unsent_bytes() <= unsent_limit_bytes / 2;
        let wakers = [self.reader.take_if(|_| readable), self.writer.take_if(|_| writable)];
        wakers.into_iter().flatten().for_each(Waker::wake);
    }
}
