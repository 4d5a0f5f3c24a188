//! Carries out a reducer's effects, on a replica's partials.

use std::{collections::btree_map::Entry, time::Duration};

use gridspan_catalog::Collection;
use gridspan_model::{ChunkSet, Extent, JobId, PartialId, Peer, Priority};
use gridspan_nemesis::Phase;
use gridspan_protocol::message::CombineFault;
use gridspan_reduce::reducer::{Effect, Event};
use gridspan_scheduler::replica::{self, Restock, Restocked, Stock};
use gridspan_site::gateway::UploadFault;

use crate::{hardware::Pass, job::Partial, process::Incarnation, world::World};

impl World {
    pub(super) fn collect(&mut self, incarnation: Incarnation, collection: Collection) {
        for (&job, inheritance) in &collection.inheritances {
            let partials = &mut self.disk(incarnation).partials;
            for &(id, inputs) in &inheritance.partials {
                if let Entry::Occupied(kept) = partials.entry((inheritance.from, id))
                    && kept.get().1.inputs == inputs
                {
                    let partial = kept.remove();
                    partials.insert((job, id), partial);
                }
            }
        }
        self.disk(incarnation).partials.retain(|&(job, _), _| collection.keeps(job));
        let jobs = collection.open.iter().map(|(&id, work)| (id, self.job_of(work))).collect();
        let known = std::mem::replace(&mut self.replica(incarnation).jobs, jobs);
        self.replica(incarnation).tiles.retain(|job, _| collection.open.contains_key(job));
        let found =
            self.disk(incarnation).partials.keys().filter(|(job, _)| !known.contains_key(job));
        for (job, partial) in found.copied().collect::<Vec<_>>() {
            let delay = self.some_seconds(0.0..0.02);
            self.later(incarnation, delay, move |world| {
                if let Some((extent, _)) =
                    world.read_partial(incarnation, job, partial).filter(|(_, p)| p.sound)
                {
                    world.tell_reducer(incarnation, Event::Stored { job, partial, extent });
                }
            });
        }
    }

    /// The copies take no time here.
    pub(super) fn restock(&mut self, incarnation: Incarnation, order: Restock) {
        let (job, tree) = (order.job, order.work.tree());
        let mut held = ChunkSet::default();
        let sources = order.sources.iter().map(|source| self.members[source]);
        for pid in Vec::from_iter([incarnation.pid].into_iter().chain(sources)) {
            let kept = self.disks[&pid].partials.iter().filter(|(it, _)| it.0 == job);
            for (key, copy) in Vec::from_iter(kept.map(|(&key, copy)| (key, copy.clone()))) {
                if copy.1.sound && !held.covers(&tree.span(key.1)) {
                    held.insert(tree.span(key.1));
                    self.disk(incarnation).partials.insert(key, copy);
                }
            }
        }
        let is_whole = held.with(&order.skipped).count() >= order.chunks;
        let stock = if is_whole { Stock::Whole } else { Stock::Exhausted };
        self.later(incarnation, Duration::ZERO, move |world| {
            let restocked = Restocked { job, held: None, stock };
            world.tell_replica(incarnation, replica::Event::Restocked(restocked));
        });
    }

    pub(super) fn read_partial(
        &mut self,
        incarnation: Incarnation,
        job: JobId,
        id: PartialId,
    ) -> Option<(Extent, Partial)> {
        let (_, partial) = self.disk(incarnation).partials.get(&(job, id))?.clone();
        Some((self.replica(incarnation).jobs.get(&job)?.file_extent(id, &partial), partial))
    }

    fn write_partial(
        &mut self,
        incarnation: Incarnation,
        job: JobId,
        id: PartialId,
        value: Partial,
    ) -> Result<Extent, String> {
        self.has_room(incarnation)?;
        if self.processes[incarnation.pid].machine.refuses_partials {
            return Err("the disk is full".into());
        }
        let extent = self
            .replica(incarnation)
            .jobs
            .get(&job)
            .ok_or("the job has no folder")?
            .file_extent(id, &value);
        self.totals.partial_bytes_written += extent.bytes;
        let now = self.now;
        self.disk(incarnation).partials.insert((job, id), (now, value));
        Ok(extent)
    }

    pub(super) fn take_partial(
        &mut self,
        incarnation: Incarnation,
        job: JobId,
        partial: PartialId,
        value: Partial,
    ) -> Result<(), UploadFault> {
        value.sound.then_some(()).ok_or(UploadFault::Unreadable)?;
        let extent = self
            .write_partial(incarnation, job, partial, value)
            .map_err(|_| UploadFault::Undelivered)?;
        self.tell_reducer(incarnation, Event::Stored { job, partial, extent });
        Ok(())
    }

    pub(super) fn serve_reducer(&mut self, incarnation: Incarnation, effect: Effect) {
        match effect {
            Effect::Pull { job, partial, from, priority } => {
                self.pull(incarnation, job, partial, from, priority)
            }
            Effect::Combine { job, target, parts } => {
                let (time, made) =
                    self.combine_here(incarnation, job, Some(target), parts, &ChunkSet::default());
                self.later(incarnation, time, move |world| {
                    let write = |value| {
                        world
                            .write_partial(incarnation, job, target, value)
                            .map_err(CombineFault::Disk)
                    };
                    let outcome = made.and_then(write);
                    world.tell_reducer(incarnation, Event::Combined { job, target, outcome });
                });
            }
            Effect::Finish { job, parts, left_out } => {
                self.finish(incarnation, job, parts, &left_out)
            }
            Effect::Copy { job, result, inputs, from } => {
                self.copy_blob(
                    incarnation,
                    result,
                    vec![from],
                    Priority::Urgent,
                    move |world, outcome| {
                        let outcome =
                            outcome.map(|()| (result, inputs)).map_err(CombineFault::Disk);
                        world.tell_reducer(incarnation, Event::Finished { job, outcome });
                    },
                );
            }
            Effect::Tiles { job, order } => self.serve_tiles(incarnation, job, order),
            Effect::Discard { job, partial } => {
                self.replica(incarnation)
                    .pulls
                    .remove(&(job, partial))
                    .map(|pull| self.close_stream(pull));
                self.disk(incarnation).partials.remove(&(job, partial));
            } // The replica sends the reducer's messages itself, and `Collect` closes jobs.
        }
    }

    fn pull(
        &mut self,
        incarnation: Incarnation,
        job: JobId,
        partial: PartialId,
        from: Peer,
        priority: Priority,
    ) {
        let read = move |world: &mut Self, source: Incarnation| {
            let found = world.read_partial(source, job, partial);
            let is_open = world.replica(source).jobs.contains_key(&job);
            if is_open && found.as_ref().is_none_or(|(_, value)| !value.sound) {
                world.tell_reducer(source, Event::Damaged { job, partial });
            }
            found.map(|(extent, value)| (extent.bytes, (extent.bytes, value)))
        };
        let stream = self.download(
            (incarnation, self.members[&from], priority),
            read,
            move |world, found| {
                world.replica(incarnation).pulls.remove(&(job, partial));
                if found.is_none_or(|(bytes, value)| {
                    world.totals.copies.add(bytes);
                    world.take_partial(incarnation, job, partial, value).is_err()
                }) {
                    world.tell_reducer(incarnation, Event::PullFailed { job, partial });
                }
            },
        );
        self.replica(incarnation)
            .pulls
            .insert((job, partial), stream)
            .map(|old| self.close_stream(old));
    }

    /// Makes `target`, or else the root, and says how long that takes.
    fn combine_here(
        &mut self,
        incarnation: Incarnation,
        id: JobId,
        target: Option<PartialId>,
        parts: Vec<PartialId>,
        left_out: &ChunkSet,
    ) -> (Duration, Result<Partial, CombineFault>) {
        let job = self.replica(incarnation).jobs[&id].clone();
        let found: Vec<_> =
            parts.iter().map(|&part| self.read_partial(incarnation, id, part)).collect();
        let bytes = found.iter().flatten().map(|(extent, _)| extent.bytes).sum();
        let parts = parts.into_iter().zip(found).map(|(id, found)| (id, found.map(|f| f.1)));
        (
            self.charge_pass(incarnation, Pass::Add, bytes),
            job.combine_without(target.unwrap_or(job.tree().root()), parts.collect(), left_out),
        )
    }

    fn finish(
        &mut self,
        incarnation: Incarnation,
        job: JobId,
        parts: Vec<PartialId>,
        left_out: &ChunkSet,
    ) {
        self.reach(Phase::Finishing);
        let (time, made) = self.combine_here(incarnation, job, None, parts, left_out);
        match made {
            Err(fault) => self.later(incarnation, time, move |world| {
                world.tell_reducer(incarnation, Event::Finished { job, outcome: Err(fault) });
            }),
            Ok(result) => {
                let blob = self.replica(incarnation).jobs[&job].blob(&result);
                let inputs = result.inputs;
                let time = time.max(self.charge_result(incarnation, blob.bytes));
                let values = result.values.clone();
                self.write_blob(incarnation, blob, result, time, move |world, outcome| {
                    if outcome.is_ok() {
                        world.offer_result(incarnation, blob, &values);
                    }
                    let outcome = outcome.map(|()| (blob, inputs)).map_err(CombineFault::Disk);
                    world.tell_reducer(incarnation, Event::Finished { job, outcome });
                });
            }
        }
    }
}
