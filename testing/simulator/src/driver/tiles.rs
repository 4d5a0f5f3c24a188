//! Carries out a reducer's orders for slices and tiles.
//!
//! A slice costs its own bytes, but stands for its whole partial, and a tile for all the partials that
//! it was made from. So the seal can check, without going by names, that all tiles agree.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use gridspan_catalog::tuning::TILE_SETTLING;
use gridspan_model::{
    ChunkSet, InputDigest, JobId, PartialId, Peer, Priority,
    tiles::{Ingredient, PartialVersion, ResultTiles, Slice, Tile, TileName},
};
use gridspan_nemesis::Phase;
use gridspan_protocol::message::CombineFault;
use gridspan_reduce::reducer::{Event, TileFault, TileOrder, Wanted};

use crate::{hardware::Pass, job::Partial, net::StreamId, process::Incarnation, world::World};

/// The slices and tiles of one job on one replica. They do not outlive its process.
#[derive(Default)]
pub struct Tiles {
    slices: BTreeMap<Slice, Partial>,
    tiles: BTreeMap<Tile, (TileName, Parts)>,
    /// When each was last written.
    written_at: BTreeMap<Tile, Duration>,
    fetches: BTreeMap<Wanted, StreamId>,
    /// The partials that can be read for as long as their uploads go on. No read waits for its bytes.
    arriving: BTreeMap<PartialId, (StreamId, Partial)>,
}

type Parts = Vec<(PartialId, Partial)>;

impl World {
    pub(super) fn serve_tiles(&mut self, replica: Incarnation, job: JobId, order: TileOrder) {
        match order {
            TileOrder::Fetch { wanted, from, priority } => {
                self.fetch_for_tiles(replica, job, wanted, from, priority)
            }
            TileOrder::Abandon(wanted) => {
                self.tiles(replica, job).fetches.remove(&wanted).map(|old| self.close_stream(old));
            }
            TileOrder::Discard(slice) => {
                self.count_note("a slice gave way to another partial's");
                self.tiles(replica, job).slices.remove(&slice);
            }
            TileOrder::Make { tile, ingredients } => {
                self.make_tile(replica, job, tile, ingredients)
            }
            TileOrder::Seal { names, inputs } => self.seal_tiles(replica, job, &names, inputs),
            TileOrder::DiscardAll => {
                for fetch in std::mem::take(self.tiles(replica, job)).fetches.into_values() {
                    self.close_stream(fetch);
                }
            }
        }
    }

    pub(super) fn begin_arrival(
        &mut self,
        replica: Incarnation,
        (job, partial): (JobId, PartialId),
        stream: StreamId,
        value: &Partial,
    ) {
        let Some(open) = self.replica(replica).jobs.get(&job) else { return };
        let extent = Some(open.file_extent(partial, value));
        self.tiles(replica, job).arriving.insert(partial, (stream, value.clone()));
        self.tell_reducer(replica, Event::Arriving { job, partial, extent });
        self.watch_arrival(replica, (job, partial), stream);
    }

    /// Nobody is told when a stream is closed.
    fn watch_arrival(&mut self, replica: Incarnation, name: (JobId, PartialId), stream: StreamId) {
        self.later(replica, Duration::from_millis(500), move |world| {
            let (job, partial) = name;
            if world.is_stream_open(stream) {
                return world.watch_arrival(replica, name, stream);
            }
            world.tell_reducer(replica, Event::Arriving { job, partial, extent: None });
        });
    }

    fn read_arriving(&mut self, replica: Incarnation, job: JobId, slice: Slice) -> Option<Partial> {
        let PartialVersion { id, digest } = slice.partial;
        let (stream, value) = self.replica(replica).tiles.get(&job)?.arriving.get(&id)?.clone();
        let is_whole = self.disk(replica).partials.contains_key(&(job, id));
        (self.is_stream_open(stream) && !is_whole && value.digest(id) == digest).then_some(value)
    }

    pub(super) fn tile_count(&mut self, replica: Incarnation, job: JobId) -> usize {
        self.tiles(replica, job).tiles.len()
    }

    pub(super) fn lose_tiles(&mut self, replica: Incarnation, job: JobId, lost: &[Tile]) {
        if let Some(held) = self.replica(replica).tiles.get_mut(&job) {
            held.tiles.retain(|tile, _| !lost.contains(tile));
            held.slices.retain(|slice, _| !lost.contains(&slice.tile));
        }
    }

    fn tiles(&mut self, replica: Incarnation, job: JobId) -> &mut Tiles {
        self.replica(replica).tiles.entry(job).or_default()
    }

    fn keep_tile(&mut self, replica: Incarnation, job: JobId, tile: Tile, made: (TileName, Parts)) {
        let now = self.now;
        let held = self.tiles(replica, job);
        held.tiles.insert(tile, made);
        held.written_at.insert(tile, now);
    }

    fn layout(&mut self, replica: Incarnation, job: JobId) -> ResultTiles {
        let sections = self.replica(replica).jobs[&job].work.output.sections();
        ResultTiles::new(sections.expect("only cells are made in tiles"))
    }

    /// The partial, and how many of its bytes lie in the tile. One that is not as it was described is
    /// reported.
    fn read_slice(
        &mut self,
        replica: Incarnation,
        job: JobId,
        slice: Slice,
    ) -> Option<(u64, Partial)> {
        let PartialVersion { id: partial, digest } = slice.partial;
        self.replica(replica).jobs.get(&job)?;
        if let Some(value) = self.read_arriving(replica, job, slice) {
            self.count_note("a partial was read while it arrived");
            return Some((self.bytes_in(replica, job, slice.tile, &value), value));
        }
        let event = match self.read_partial(replica, job, partial).filter(|(_, value)| value.sound)
        {
            Some((extent, value)) if extent.digest == digest => {
                return Some((self.bytes_in(replica, job, slice.tile, &value), value));
            }
            Some((extent, _)) => Event::Stored { job, partial, extent },
            None => Event::Damaged { job, partial },
        };
        self.later(replica, Duration::ZERO, move |world| world.tell_reducer(replica, event));
        None
    }

    fn bytes_in(&mut self, replica: Incarnation, job: JobId, tile: Tile, value: &Partial) -> u64 {
        let cell_bytes = self.replica(replica).jobs[&job].saved_cell_bytes();
        let bytes = self.layout(replica, job).bytes(tile);
        let cells = bytes.start / cell_bytes..bytes.end.div_ceil(cell_bytes);
        let written = self.replica(replica).jobs[&job].written(value, cells).into_iter();
        let within = |cells: Range<u64>| {
            bytes.end.min(cells.end * cell_bytes) - bytes.start.max(cells.start * cell_bytes)
        };
        written.map(within).sum()
    }

    fn fetch_for_tiles(
        &mut self,
        replica: Incarnation,
        job: JobId,
        wanted: Wanted,
        from: Peer,
        priority: Priority,
    ) {
        if let Wanted::Tile(tile, _) = wanted {
            self.tiles(replica, job).tiles.remove(&tile);
        }
        let read = move |world: &mut Self, source: Incarnation| {
            let (bytes, parts) = match wanted {
                Wanted::Slice(slice) => {
                    let (bytes, value) = world.read_slice(source, job, slice)?;
                    (bytes, vec![(slice.partial.id, value)])
                }
                Wanted::Tile(tile, name) => {
                    let found = world.replica(source).tiles.get(&job)?.tiles.get(&tile);
                    let (_, parts) = found.filter(|(held, _)| *held == name)?.clone();
                    let bytes = world.layout(source, job).bytes(tile);
                    (bytes.end - bytes.start, parts)
                }
            };
            Some((bytes, (bytes, parts)))
        };
        let done = move |world: &mut Self, found: Option<(u64, Parts)>| {
            let outcome = found.ok_or(TileFault::Passing).and_then(|(bytes, mut parts)| {
                world.has_room(replica).map_err(TileFault::Disk)?;
                match wanted {
                    Wanted::Slice(slice) => {
                        world.totals.slices.add(bytes);
                        world.totals.partial_bytes_written += bytes;
                        world.tiles(replica, job).slices.insert(slice, parts.remove(0).1);
                    }
                    Wanted::Tile(tile, name) => {
                        world.totals.tiles.add(bytes);
                        world.charge_result(replica, bytes);
                        world.keep_tile(replica, job, tile, (name, parts));
                    }
                }
                Ok(())
            });
            world.tell_reducer(replica, Event::Fetched { job, wanted, outcome });
        };
        let stream = self.download((replica, self.members[&from], priority), read, done);
        self.tiles(replica, job).fetches.insert(wanted, stream).map(|old| self.close_stream(old));
    }

    fn make_tile(&mut self, replica: Incarnation, job: JobId, tile: Tile, from: Vec<Ingredient>) {
        let (_, earlier) = self.tiles(replica, job).tiles.remove(&tile).unwrap_or_default();
        let digests =
            BTreeMap::from_iter(from.iter().map(|part| (part.partial().id, part.partial().digest)));
        if earlier
            .iter()
            .any(|(id, value)| digests.get(id).is_some_and(|&now| now != value.digest(*id)))
        {
            self.count_note("a tile was made again from another attempt");
        }
        if from.iter().any(|ingredient| matches!(ingredient, Ingredient::Slice(_))) {
            self.count_note("a tile was made from slices");
        }
        let name = from.iter().map(|ingredient| ingredient.partial().digest).sum();
        let mut read_bytes = 0;
        let read = |ingredient: Ingredient| {
            let found = match ingredient {
                Ingredient::Whole(partial) => {
                    self.read_slice(replica, job, Slice { partial, tile }).map(|(_, value)| value)
                }
                Ingredient::Slice(slice) => self.tiles(replica, job).slices.get(&slice).cloned(),
            };
            let value = found.ok_or(TileFault::Unreadable(ingredient))?;
            read_bytes += self.bytes_in(replica, job, tile, &value);
            Ok((ingredient.partial().id, value))
        };
        let parts: Result<Parts, _> = from.into_iter().map(read).collect();
        let tile_bytes = self.layout(replica, job).tile_bytes();
        let reading = self.charge_pass(replica, Pass::Add, read_bytes);
        let writing = self.charge_result(replica, tile_bytes);
        self.after_disk(replica, reading.max(writing), tile_bytes, move |world| {
            let outcome = parts.and_then(|parts| {
                world.has_room(replica).map_err(TileFault::Disk)?;
                if world.replica(replica).tiles.contains_key(&job) {
                    world.keep_tile(replica, job, tile, (name, parts));
                }
                Ok(())
            });
            world.tell_reducer(replica, Event::Made { job, tile, outcome });
        });
    }

    fn seal_tiles(
        &mut self,
        replica: Incarnation,
        job: JobId,
        names: &[TileName],
        inputs: InputDigest,
    ) {
        self.reach(Phase::Finishing);
        let tiles = self.tiles(replica, job).tiles.clone();
        assert!(
            tiles.values().map(|(name, _)| name).eq(names),
            "other tiles are sealed than named"
        );
        let all = tiles.values().flat_map(|(_, parts)| parts);
        let all =
            BTreeMap::from_iter(all.map(|part| ((part.0.first_chunk(), part.0), part.clone())));
        for (&tile, (_, parts)) in &tiles {
            let digest = |(id, value): &(PartialId, Partial)| value.digest(*id);
            let touching =
                all.values().filter(|(_, value)| self.bytes_in(replica, job, tile, value) > 0);
            let agrees = touching.map(digest).eq(parts.iter().map(digest));
            assert!(agrees, "tile {tile} was made from other partials than the rest");
        }
        let simulated = self.replica(replica).jobs[&job].clone();
        let tree = simulated.tree();
        let held = all.values().map(|&(id, _)| tree.span(id)).collect();
        let left_out = ChunkSet::from(0..tree.chunks()).without(&held);
        let parts = all.into_values().map(|(id, value)| (id, Some(value))).collect();
        let result = simulated.combine_without(tree.root(), parts, &left_out);
        let result = result.expect("the tiles hold no chunk twice");
        let blob = simulated.blob(&result);
        self.count_note("a result was sealed from tiles");
        let hosts = self.hosts_with_tiles(replica, job);
        // The older tiles have been read back already. Nothing is charged for that.
        let now = self.now;
        let written_at = self.tiles(replica, job).written_at.values();
        let unchecked = written_at.filter(|&&at| now - at < TILE_SETTLING).count() as u64;
        let share_bytes = blob.bytes / tiles.len() as u64 * unchecked / hosts.len() as u64;
        let seal =
            |host| self.charge_pass(host, Pass::Copy, share_bytes).max(self.charge_disk(host, 0));
        let sealing = hosts.into_iter().map(seal).max().unwrap_or_default();
        self.write_blob(replica, blob, result, sealing, move |world, outcome| {
            let outcome = outcome.map(|()| (blob, inputs)).map_err(CombineFault::Disk);
            world.tell_reducer(replica, Event::Finished { job, outcome });
        });
    }
}
