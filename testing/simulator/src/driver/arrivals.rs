//! Partials on their way to a replica, which passes a large one on while it arrives.

use std::{cell::Cell, rc::Rc, time::Duration};

use gridspan_model::{JobId, PartialId, Priority};
use gridspan_protocol::message::LARGE_BYTES;
use gridspan_scheduler::{reducer::Event, tuning::ABSENCE};

use crate::{
    job::Partial,
    net::{StreamId, Transfer},
    world::World,
};

/// How often a transfer's progress is looked at.
const LOOK_AGAIN: Duration = Duration::from_millis(20);

/// One transfer of a partial.
#[derive(Clone)]
pub struct Arrival {
    pub key: (JobId, PartialId),
    pub bytes: u64,
    pub value: Partial,
    /// How much the receiver can pass on. `None` once it has withdrawn its offer.
    offered_bytes: Rc<Cell<Option<u64>>>,
    /// How much the sender has put on the stream.
    queued_bytes: Rc<Cell<u64>>,
}

/// Told whether all the bytes arrived.
type Done = Box<dyn FnOnce(&mut World, bool)>;

impl Arrival {
    pub fn new(key: (JobId, PartialId), bytes: u64, value: Partial) -> Self {
        let offered_bytes = Rc::new(Cell::new(Some(0)));
        Self { key, bytes, value, offered_bytes, queued_bytes: Rc::default() }
    }
}

impl World {
    /// Sends a partial, as fast as it arrives at the sender if it has an `upstream`. `done` runs in
    /// neither end's process.
    pub(super) fn carry_partial(
        &mut self,
        way: (StreamId, Transfer),
        arrival: Arrival,
        upstream: Option<Arrival>,
        done: impl FnOnce(&mut Self, bool) + 'static,
    ) {
        let is_offered = arrival.bytes >= LARGE_BYTES && way.1.priority != Priority::Background;
        self.send_what_is_here(way, arrival.clone(), upstream, Box::new(done));
        if is_offered {
            self.offer_arrival(way, arrival, self.now);
        }
    }

    fn send_what_is_here(
        &mut self,
        way @ (stream, transfer): (StreamId, Transfer),
        arrival: Arrival,
        upstream: Option<Arrival>,
        done: Done,
    ) {
        let present = upstream.as_ref().map_or(Some(arrival.bytes), |it| it.offered_bytes.get());
        let Some(present) = present.filter(|_| self.is_alive(transfer.from)) else {
            return done(self, false);
        };
        let new_bytes = present - arrival.queued_bytes.replace(present);
        let is_last = present == arrival.bytes;
        let go_on = move |world: &mut Self, whole| match whole && !is_last {
            true => world.send_what_is_here(way, arrival, upstream, done),
            false => done(world, whole),
        };
        if new_bytes > 0 || is_last {
            self.send_on_stream(stream, transfer, new_bytes, go_on);
        } else if self.unsent_bytes(stream).is_some() {
            self.after(LOOK_AGAIN, |world| go_on(world, true));
        }
    }

    /// The receiver offers the partial from its first bytes on, until it has all or they stall.
    fn offer_arrival(&mut self, way: (StreamId, Transfer), arrival: Arrival, moved_at: Duration) {
        let (stream, Transfer { from: sender, to: replica, .. }) = way;
        self.later(replica, LOOK_AGAIN, move |world| {
            let before = arrival.offered_bytes.get().unwrap_or(0);
            let unsent = world.unsent_bytes(stream);
            let is_stored = world.disk(replica).partials.contains_key(&arrival.key);
            let present = match unsent {
                Some(unsent) => arrival.queued_bytes.get().saturating_sub(unsent).max(before),
                None if is_stored => arrival.bytes,
                None => before,
            };
            let moved_at = if present > before || present == 0 { world.now } else { moved_at };
            let is_open = unsent.is_some() && (present > 0 || world.is_alive(sender));
            let goes_on = is_open && world.now - moved_at < ABSENCE;
            let has_all = is_stored && present == arrival.bytes;
            arrival.offered_bytes.set(Some(present).filter(|_| goes_on || has_all));
            let arriving = &mut world.replica(replica).arriving;
            let listed = arriving.get(&arrival.key).map(|&(other, _)| other);
            match (goes_on, listed) {
                (true, None) if present > 0 => {
                    arriving.insert(arrival.key, (stream, arrival.clone()));
                }
                (false, Some(other)) if other == stream => drop(arriving.remove(&arrival.key)),
                _ => {}
            }
            if arriving.contains_key(&arrival.key) != listed.is_some() {
                let all = arriving.keys().copied().collect();
                world.tell_reducer(replica, Event::Arriving(all));
            }
            if goes_on {
                world.offer_arrival(way, arrival, moved_at);
            }
        });
    }
}
