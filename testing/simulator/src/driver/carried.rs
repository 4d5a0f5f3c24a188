//! Small results that ride in the log.

use std::time::Duration;

use gridspan_model::{InputDigest, codec, job::Blob};
use gridspan_protocol::carried::{Carried, MOST_CARRIED_BYTES};
use gridspan_scheduler::replica::{Event, Write, scrubber};

use crate::{job::Partial, process::Incarnation, world::World};

impl World {
    /// Only a result whose values are all its bytes can be carried. Most stand for more.
    pub(super) fn offer_result(&mut self, incarnation: Incarnation, blob: Blob, values: &[u8]) {
        let is_literal = blob.bytes == values.len() as u64;
        if self.has_small_results && is_literal && blob.bytes <= MOST_CARRIED_BYTES {
            let result = Carried::from(vec![values.to_vec().into()]);
            self.clients.offered.extend(result.clone());
            self.tell_replica(incarnation, Event::Made(result));
        }
    }

    pub(super) fn carried_result(
        &mut self,
        incarnation: Incarnation,
        blob: Blob,
    ) -> Option<Partial> {
        let values = self.replica(incarnation).carried.get(&blob)?[..].into();
        let inputs = InputDigest::default();
        Some(Partial { cells: 0..blob.bytes / 8, places: None, values, sound: true, inputs })
    }

    pub(super) fn store_carried(&mut self, incarnation: Incarnation, all: Carried) {
        let known = std::mem::replace(&mut self.replica(incarnation).carried, all.clone());
        for blob in all.blobs().filter(|blob| !known.has(blob)) {
            let value = self.carried_result(incarnation, blob).expect("it is among them");
            self.write_blob(incarnation, blob, value, Duration::ZERO, move |world, outcome| {
                if outcome.is_ok() {
                    world.tell_scrubber(incarnation, scrubber::Event::Leased(blob, Duration::ZERO));
                }
            });
        }
    }

    /// A log counts as a copy of a result only if it has synced the very bytes.
    pub(super) fn note_synced_results(&mut self, incarnation: Incarnation, write: &Write) {
        let clients = &mut self.clients;
        if clients.offered.is_empty() {
            return;
        }
        let written = codec::encode(write);
        for blob in clients.offered.blobs() {
            let bytes = clients.offered.get(&blob).expect("it is among them");
            if written.windows(bytes.len()).any(|window| window == bytes)
                && clients.synced.insert((blob, incarnation.pid))
            {
                self.faults.injected.note("a log had a result before its store did", 1);
            }
        }
    }
}
