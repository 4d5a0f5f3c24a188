//! Carries out a scrubber's effects, on a replica's saved results.

use std::time::Duration;

use gridspan_catalog::ways;
use gridspan_model::{Peer, Priority, Role, job::Blob};
use gridspan_protocol::message::LARGE_BYTES;
use gridspan_scheduler::replica::{
    self,
    scrubber::{Effect, Event},
};

use crate::{hardware::Pass, job::Partial, process::Incarnation, world::World};

impl World {
    pub(super) fn tell_scrubber(&mut self, incarnation: Incarnation, event: Event) {
        self.tell_replica(incarnation, replica::Event::BlobStore(event));
    }

    pub(super) fn serve_scrubber(&mut self, incarnation: Incarnation, effect: Effect) {
        match effect {
            Effect::Repair(blob) | Effect::Rescue(blob) => {
                let is_urgent = matches!(effect, Effect::Rescue(_));
                let mut sources = self.replicas_in_view(incarnation);
                if blob.bytes >= LARGE_BYTES {
                    let here = &self.processes[incarnation.pid];
                    sources =
                        ways::nearest_first(&self.net.view(here.site), here.peer.site, &sources);
                    sources.sort_by_key(|&source| source == here.peer);
                    sources.reverse();
                }
                self.copy_blob(
                    incarnation,
                    blob,
                    sources,
                    if is_urgent { Priority::Urgent } else { Priority::Background },
                    move |world, outcome| {
                        world.tell_scrubber(
                            incarnation,
                            Event::Repaired { blob, sound: outcome.is_ok() },
                        );
                    },
                );
            }
            Effect::Scrub(blob) => {
                let reading = self.charge_pass(incarnation, Pass::Add, blob.bytes);
                self.later(incarnation, reading, move |world| {
                    world.read_blob(incarnation, blob);
                    world.tell_scrubber(incarnation, Event::Scrubbed(blob));
                });
            }
            Effect::Drop(blob) => {
                self.disk(incarnation).blob_store.remove(&blob);
                self.remove_pieces(incarnation, |shares| shares.remove(blob));
            }
        }
    }

    pub fn replicas_in_view(&self, incarnation: Incarnation) -> Vec<Peer> {
        let view = self.net.view(self.processes[incarnation.pid].site);
        view.reachable.iter().copied().filter(|peer| peer.role == Role::Replica).collect()
    }

    /// A copy that turns out missing or damaged is reported.
    fn read_blob(&mut self, incarnation: Incarnation, blob: Blob) -> Option<Partial> {
        let is_whole = self.gaps_on_stores(incarnation, blob).is_none_or(|gaps| gaps.is_empty());
        let copy = self.disk(incarnation).blob_store.get(&blob);
        let copy = copy.filter(|copy| copy.sound && is_whole).cloned();
        if copy.is_none() {
            self.tell_scrubber(incarnation, Event::Lost(blob));
        }
        copy
    }

    /// How long it is until the host's disk has so many more bytes of a result.
    pub(super) fn charge_result(&mut self, host: Incarnation, bytes: u64) -> Duration {
        self.totals.result_bytes_written += bytes;
        self.charge_disk(host, bytes)
    }

    /// Syncs the blob once it has been written, which takes `writing`.
    pub(super) fn write_blob(
        &mut self,
        incarnation: Incarnation,
        blob: Blob,
        value: Partial,
        writing: Duration,
        done: impl FnOnce(&mut Self, Result<(), String>) + 'static,
    ) {
        let mut time = writing + self.sync_time(incarnation);
        if !self.faults.extra_save_time.is_zero() {
            time += self.some_seconds(0.0..self.faults.extra_save_time.as_secs_f64());
        }
        let stops = self.stores(incarnation).stops;
        self.after_disk(incarnation, time, blob.bytes, move |world| {
            let outcome = world.has_room(incarnation).and_then(|()| {
                match world.gaps_on_stores(incarnation, blob) {
                    None => Ok(()),
                    Some(_) if world.stores(incarnation).stops > stops => {
                        Err("a store host has stopped".into())
                    }
                    Some(gaps) => world.write_pieces(incarnation, blob, gaps),
                }
            });
            if outcome.is_ok() {
                world.disk(incarnation).blob_store.insert(blob, value);
                world.clients.synced.insert((blob, incarnation.pid));
            }
            done(world, outcome);
        });
    }

    pub(super) fn copy_blob(
        &mut self,
        incarnation: Incarnation,
        blob: Blob,
        sources: Vec<Peer>,
        priority: Priority,
        done: impl FnOnce(&mut Self, Result<(), String>) + 'static,
    ) {
        if let Some(value) = self.carried_result(incarnation, blob) {
            return self.write_blob(incarnation, blob, value, Duration::ZERO, done);
        }
        self.load_blob((incarnation, priority), blob, sources, move |world, found| match found {
            Some(value) => {
                let writing = world.charge_result(incarnation, blob.bytes);
                world.write_blob(incarnation, blob, value, writing, done)
            }
            None => done(world, Err("no replica in reach has a sound copy".into())),
        });
    }

    /// Tries each source in turn, the last first. `done` runs in `me`.
    pub fn load_blob(
        &mut self,
        (me, priority): (Incarnation, Priority),
        blob: Blob,
        mut sources: Vec<Peer>,
        done: impl FnOnce(&mut Self, Option<Partial>) + 'static,
    ) {
        let Some(source) = sources.pop() else {
            return self.later(me, Duration::ZERO, |world| done(world, None));
        };
        let read = move |world: &mut Self, source| {
            let copy =
                world.carried_result(source, blob).or_else(|| world.read_blob(source, blob))?;
            Some((blob.bytes, copy))
        };
        let here = &self.processes[me.pid];
        let route =
            ways::route_for(&self.net.view(here.site), source.site, here.peer.site, blob.bytes);
        self.download_via(
            (me, me, self.members[&source], priority),
            route,
            read,
            move |world, found| match found {
                Some(_) => done(world, found),
                None => world.load_blob((me, priority), blob, sources, done),
            },
        );
    }
}
