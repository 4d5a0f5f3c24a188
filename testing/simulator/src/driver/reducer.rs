//! Carries out a reducer's effects, on a replica's partials.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    ops::Range,
    time::Duration,
};

use gridspan_model::{ChunkSet, Extent, HostPart, JobId, PartialId, Peer, Priority};
use gridspan_nemesis::Phase;
use gridspan_protocol::message::CombineFault;
use gridspan_scheduler::{
    gateway::UploadFault,
    reducer::{Effect, Event},
    replica::{self, Collection},
};

use super::{COMBINE_RATE, WRITE_RATE, arrivals::Arrival};
use crate::{job::Partial, net::Transfer, process::Incarnation, world::World};

/// What a job's draft has been made from. Only the time that it saves is simulated.
#[derive(Default)]
pub struct Draft {
    /// Each part's cells, by its name and the time when it was written.
    parts: BTreeMap<(PartialId, Duration), Range<u64>>,
    busy_until: Duration,
}

impl World {
    pub(super) fn tell_reducer(&mut self, incarnation: Incarnation, event: Event) {
        self.tell_replica(incarnation, replica::Event::Reducer(event));
    }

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
        self.replica(incarnation).drafts.retain(|job, _| collection.open.contains_key(job));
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

    fn read_partial(
        &mut self,
        incarnation: Incarnation,
        job: JobId,
        id: PartialId,
    ) -> Option<(Extent, Partial)> {
        let (_, partial) = self.disk(incarnation).partials.get(&(job, id))?.clone();
        Some((self.replica(incarnation).jobs.get(&job)?.extent(&partial), partial))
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
        let extent =
            self.replica(incarnation).jobs.get(&job).ok_or("the job has no folder")?.extent(&value);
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
            Effect::Draft { job, parts } => {
                let is_unreadable = |&id: &PartialId| {
                    self.read_partial(incarnation, job, id).is_none_or(|(_, part)| !part.sound)
                };
                let damaged = parts.iter().copied().find(is_unreadable);
                let outcome = match damaged {
                    Some(id) => Err(CombineFault::Unreadable(id)),
                    None => self.has_room(incarnation).map_err(CombineFault::Disk),
                };
                let time = self.update_draft(incarnation, job, &parts);
                self.later(incarnation, time, move |world| {
                    world.tell_reducer(incarnation, Event::Drafted { job, outcome });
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
        let stream = self.open_stream();
        let end = move |world: &mut Self, found: Option<Arrival>| {
            world.within(incarnation, move |world| {
                if !world.close_stream(stream) {
                    return;
                }
                world.replica(incarnation).pulls.remove(&(job, partial));
                if found.is_none_or(|Arrival { bytes, value, .. }| {
                    world.totals.copies.add(bytes);
                    world.take_partial(incarnation, job, partial, value).is_err()
                }) {
                    world.tell_reducer(incarnation, Event::PullFailed { job, partial });
                }
            })
        };
        self.call(incarnation, self.members[&from], move |world, source| {
            let Some(source) = source else { return end(world, None) };
            let whole = world.read_partial(source, job, partial);
            let upstream = world.replica(source).arriving.get(&(job, partial));
            let upstream = upstream.filter(|_| whole.is_none()).map(|(_, it)| it.clone());
            let found = whole.map(|(extent, value)| (extent.bytes, value));
            let found = found.or(upstream.clone().map(|it| (it.bytes, it.value)));
            let Some((bytes, value)) = found.filter(|(_, value)| value.sound) else {
                world.tell_reducer(source, Event::Damaged { job, partial });
                let delay = world.route(source.pid, incarnation.pid).unwrap_or_default();
                return world.after(delay, move |world| end(world, None));
            };
            let arrival = Arrival::new((job, partial), bytes, value);
            let transfer = Transfer { priority, from: source, to: incarnation, direct: false };
            world.use_part(source, HostPart::Disk, bytes, move |world| {
                let found = arrival.clone();
                world.carry_partial((stream, transfer), arrival, upstream, move |world, whole| {
                    end(world, whole.then_some(found))
                })
            });
        });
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
            COMBINE_RATE.time_for(bytes),
            job.combine_without(target.unwrap_or(job.tree().root()), parts.collect(), left_out),
        )
    }

    /// How long it takes to make the cells of the parts that have come or gone since the last time.
    fn update_draft(
        &mut self,
        incarnation: Incarnation,
        id: JobId,
        parts: &[PartialId],
    ) -> Duration {
        let (now, disk) = (self.now, &self.disk(incarnation).partials);
        let found = parts.iter().filter_map(|&part| Some((part, disk.get(&(id, part))?)));
        let present: BTreeMap<_, _> =
            found.map(|(part, (written, it))| ((part, *written), it.cells.clone())).collect();
        let cell_bytes = self.replica(incarnation).jobs[&id].cell_bytes();
        let draft = self.replica(incarnation).drafts.entry(id).or_default();
        let come = present.iter().filter(|(version, _)| !draft.parts.contains_key(version));
        let gone = draft.parts.iter().filter(|(version, _)| !present.contains_key(version));
        let stale: ChunkSet = come.chain(gone).map(|(_, cells)| cells.clone()).collect();
        let read = present.values().flat_map(|cells| stale.within(cells.clone()));
        let reading =
            COMBINE_RATE.time_for(cell_bytes * read.map(|it| it.end - it.start).sum::<u64>());
        let writing = WRITE_RATE.time_for(cell_bytes * stale.count());
        draft.parts = present;
        draft.busy_until = draft.busy_until.max(now) + reading.max(writing);
        draft.busy_until - now
    }

    fn finish(
        &mut self,
        incarnation: Incarnation,
        job: JobId,
        parts: Vec<PartialId>,
        left_out: &ChunkSet,
    ) {
        self.reach(Phase::Finishing);
        let time = self.update_draft(incarnation, job, &parts);
        self.replica(incarnation).drafts.remove(&job);
        match self.combine_here(incarnation, job, None, parts, left_out).1 {
            Err(fault) => self.later(incarnation, time, move |world| {
                world.tell_reducer(incarnation, Event::Finished { job, outcome: Err(fault) });
            }),
            Ok(result) => {
                let blob = self.replica(incarnation).jobs[&job].blob(&result);
                let inputs = result.inputs;
                self.write_blob(incarnation, blob, result, time, move |world, outcome| {
                    let outcome = outcome.map(|()| (blob, inputs)).map_err(CombineFault::Disk);
                    world.tell_reducer(incarnation, Event::Finished { job, outcome });
                });
            }
        }
    }
}
