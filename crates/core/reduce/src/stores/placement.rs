//! Which of a replica's hosts carries out each of its reducer's effects.
//!
//! A partial lies whole on one host, and any other can read it there. A tile and its slices stay on
//! the host that first got one of them. When a host leaves, the reducer is told that its orders have
//! failed and that its files are gone, in the events that a failing disk would cause.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use gridspan_catalog::{Collection, room::needed_bytes};
use gridspan_model::{
    JobId, PartialId, Peer,
    job::{Blob, Divisible},
    stores::{LEAST_SPREAD_BYTES, spread_bytes},
    tiles::{ResultTiles, Tile},
};
use gridspan_protocol::message::CombineFault;

use super::rooms::Rooms;
use crate::reducer::{Effect, Event, TileFault, TileOrder, Wanted};

/// A job with so many chunks sends partials that add up to several results: 6 in the night, and 80 in
/// the league. It is taken to be so many, since tiles stay on the host where they begin.
const MANY_CHUNKS: u64 = 1024;
const RESULTS_OF_PARTIALS: u64 = 16;

/// Where the partials and tiles of one replica lie.
pub struct Placement {
    log_host: Peer,
    /// A job is spread once its result, or its partials here, take so many bytes.
    spread_bytes: u64,
    /// The log host's own room.
    own_free_bytes: u64,
    rooms: Rooms,
    collection: Collection,
    /// What the store hosts have been told of it.
    told: Collection,
    jobs: BTreeMap<JobId, Job>,
    outputs: VecDeque<Output>,
}

/// What a [`Placement`] asks its driver to do, in order.
#[derive(Debug)]
pub enum Output {
    Collect(Peer, Collection),
    Order(Peer, Effect),
    Tell(Event),
}

/// What another member asks a replica for.
#[derive(Clone, Copy)]
pub enum Sought {
    Partial(PartialId),
    Tile(Tile),
}

#[derive(Default)]
struct Job {
    is_spread: bool,
    /// Each with its host and its size.
    partials: BTreeMap<PartialId, (Peer, u64)>,
    partial_bytes: u64,
    /// The hosts of those that can be read while they arrive.
    arriving: BTreeMap<PartialId, Peer>,
    /// Either all are on store hosts, or all on the log host.
    tiles: BTreeMap<Tile, PlacedTile>,
    under_way: BTreeMap<Task, Peer>,
    /// The result is being made. That goes on if the job ends, so the hosts must keep its files.
    is_finishing: bool,
    /// The seal of the tiles has been ordered.
    is_sealed: bool,
    result: Option<Blob>,
}

#[derive(Clone, Copy)]
struct PlacedTile {
    host: Peer,
    /// Zero once it has been written.
    reserved_bytes: u64,
}

/// An effect whose end the reducer waits for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Task {
    Pull(PartialId),
    Combine(PartialId),
    Fetch(Wanted),
    Make(Tile),
}

impl Task {
    fn tile(self) -> Option<Tile> {
        match self {
            Self::Fetch(wanted) => Some(tile_of(wanted)),
            Self::Make(tile) => Some(tile),
            Self::Pull(_) | Self::Combine(_) => None,
        }
    }

    fn failure(self, job: JobId, host: Peer) -> Event {
        match self {
            Self::Pull(partial) => Event::PullFailed { job, partial },
            Self::Combine(target) => {
                let outcome = Err(CombineFault::Disk(format!("{host} is out of touch")));
                Event::Combined { job, target, outcome }
            }
            Self::Fetch(wanted) => Event::Fetched { job, wanted, outcome: Err(TileFault::Passing) },
            Self::Make(tile) => Event::Made { job, tile, outcome: Err(TileFault::Passing) },
        }
    }
}

impl Job {
    fn usual_partial_bytes(&self) -> u64 {
        LEAST_SPREAD_BYTES.max(self.partial_bytes / self.partials.len().max(1) as u64)
    }

    /// Returns the host that had it before.
    fn put(&mut self, partial: PartialId, host: Peer, bytes: u64) -> Option<Peer> {
        let earlier = self.take(partial);
        self.partials.insert(partial, (host, bytes));
        self.partial_bytes = self.partial_bytes.saturating_add(bytes);
        earlier
    }

    fn take(&mut self, partial: PartialId) -> Option<Peer> {
        let (host, bytes) = self.partials.remove(&partial)?;
        self.partial_bytes = self.partial_bytes.saturating_sub(bytes);
        Some(host)
    }

    fn drop_tiles(&mut self, rooms: &mut Rooms, on: impl Fn(Tile, Peer) -> bool) -> Vec<Tile> {
        let dropped = self.tiles.extract_if(.., |&tile, placed| on(tile, placed.host));
        let released =
            dropped.inspect(|(_, placed)| rooms.release(placed.host, placed.reserved_bytes));
        released.map(|(tile, _)| tile).collect()
    }
}

fn tile_of(wanted: Wanted) -> Tile {
    match wanted {
        Wanted::Slice(slice) => slice.tile,
        Wanted::Tile(tile, _) => tile,
    }
}

impl Placement {
    pub fn new(log_host: Peer) -> Self {
        Self {
            log_host,
            spread_bytes: spread_bytes(u64::MAX),
            own_free_bytes: 0,
            rooms: Rooms::default(),
            collection: Collection::default(),
            told: Collection::default(),
            jobs: BTreeMap::new(),
            outputs: VecDeque::new(),
        }
    }

    pub fn poll(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn set_spread_bytes(&mut self, bytes: u64) {
        self.spread_bytes = bytes;
    }

    pub fn report_own_room(&mut self, free_bytes: u64) {
        self.own_free_bytes = free_bytes;
        self.spread_bytes = spread_bytes(free_bytes);
    }

    pub fn spread_bytes(&self) -> u64 {
        self.spread_bytes
    }

    /// Whether a blob of this size belongs on the store hosts.
    pub fn spreads(&self, bytes: u64) -> bool {
        bytes >= self.spread_bytes && bytes <= self.rooms.free_bytes()
    }

    /// Whether the job belongs on the store hosts from its start.
    fn is_large(&self, work: &Divisible) -> bool {
        let results = if work.chunks() >= MANY_CHUNKS && std::env::var_os("UNSPREAD").is_none() { RESULTS_OF_PARTIALS } else { 1 };
        work.output.sections().is_some_and(|result| {
            result.bytes().saturating_mul(results) >= self.spread_bytes
                && (LEAST_SPREAD_BYTES..=self.rooms.free_bytes()).contains(&result.bytes())
        })
    }

    /// A job was accepted on the larger of the two rooms, and its tiles stay where they begin. So they
    /// go to store hosts that are too small for the job only if the log host is smaller still.
    fn has_room_for_tiles(&self, work: &Divisible) -> bool {
        self.rooms.free_bytes() >= needed_bytes(work).min(self.own_free_bytes)
    }

    /// The room of all store hosts together.
    pub fn free_bytes(&self) -> u64 {
        self.rooms.free_bytes()
    }

    /// The room of the store host that has most.
    pub fn greatest_free_bytes(&self) -> u64 {
        self.rooms.greatest_free_bytes()
    }

    /// About how much the open jobs' partials and tiles take: on the log host, and on the others.
    pub fn working_bytes(&self) -> [u64; 2] {
        let mut sums = [0u64; 2];
        for (id, job) in &self.jobs {
            let Some(work) = self.collection.open.get(id) else { continue };
            let layout = work.output.sections().map(ResultTiles::new);
            let tile_bytes = layout.map_or(0, |layout| layout.tile_bytes());
            let tiles =
                job.tiles.values().map(|tile| (tile.host, tile_bytes - tile.reserved_bytes));
            for (host, bytes) in job.partials.values().copied().chain(tiles) {
                let sum = &mut sums[usize::from(host != self.log_host)];
                *sum = sum.saturating_add(bytes);
            }
        }
        sums
    }

    /// The size of the job's partials on all hosts.
    pub fn partial_bytes(&self, job: JobId) -> u64 {
        self.jobs.get(&job).map_or(0, |job| job.partial_bytes)
    }

    /// Whether the store hosts may have any of the job's partials.
    pub fn has_spread(&self, job: JobId) -> bool {
        self.jobs.get(&job).is_some_and(|job| job.is_spread)
    }

    pub fn partials(&self, job: JobId) -> Vec<PartialId> {
        self.jobs.get(&job).into_iter().flat_map(|job| job.partials.keys().copied()).collect()
    }

    /// The store host for so many more bytes.
    pub fn deal(&mut self, bytes: u64) -> Option<Peer> {
        self.rooms.deal(bytes)
    }

    /// `found` has the partials on its disk, with their sizes. It reports those of open jobs again,
    /// once it has checked them.
    pub fn join(&mut self, host: Peer, free_bytes: u64, found: &[(JobId, PartialId, u64)]) {
        self.join_to_be_read(host, found);
        self.rooms.report(host, free_bytes);
        self.outputs.push_back(Output::Collect(host, self.told.clone()));
        self.follow_collection();
        self.count_hosts();
    }

    /// For a host that is leaving. It is told of no job and dealt nothing, but its partials can be found.
    pub fn join_to_be_read(&mut self, host: Peer, found: &[(JobId, PartialId, u64)]) {
        let staying = BTreeSet::from_iter(self.rooms.hosts().chain([self.log_host]));
        assert!(!staying.contains(&host), "{host} has not left");
        for &(job, partial, bytes) in found {
            let job = self.jobs.entry(job).or_default();
            job.is_spread = true;
            if job.partials.get(&partial).is_none_or(|(other, _)| !staying.contains(other)) {
                job.put(partial, host, bytes);
            }
        }
        self.follow_collection();
    }

    pub fn report_room(&mut self, host: Peer, free_bytes: u64) {
        self.rooms.report(host, free_bytes);
    }

    pub fn leave(&mut self, host: Peer) {
        for (&id, job) in &mut self.jobs {
            let tasks = job.under_way.extract_if(.., |_, at| *at == host);
            let mut events = Vec::from_iter(tasks.map(|(task, _)| task.failure(id, host)));
            let held = job.partials.iter().filter(|(_, (at, _))| *at == host);
            for partial in Vec::from_iter(held.map(|(&partial, _)| partial)) {
                job.take(partial);
                events.push(Event::Damaged { job: id, partial });
            }
            let broken = job.arriving.extract_if(.., |_, at| *at == host);
            events.extend(broken.map(|(partial, _)| Event::Arriving {
                job: id,
                partial,
                extent: None,
            }));
            let tiles = job.drop_tiles(&mut self.rooms, |_, at| at == host);
            events.extend((!tiles.is_empty()).then_some(Event::TilesLost { job: id, tiles }));
            self.outputs.extend(events.into_iter().map(Output::Tell));
        }
        self.rooms.remove(host);
        self.count_hosts();
    }

    pub fn collect(&mut self, collection: &Collection) {
        self.collection.clone_from(collection);
        self.follow_collection();
    }

    /// The store hosts hear only of the jobs that are spread, so that the others cost them nothing.
    fn follow_collection(&mut self) {
        let Collection { open, inheritances, stopped, reusable } = &self.collection;
        let has_hosts = self.rooms.hosts().next().is_some();
        for (&id, work) in open.iter().take_while(|_| has_hosts) {
            let heir = inheritances.get(&id).and_then(|from| self.jobs.get(&from.from));
            if heir.is_some_and(|earlier| earlier.is_spread)
                || self.is_large(work) && self.has_room_for_tiles(work)
            {
                self.jobs.entry(id).or_default().is_spread = true;
            }
        }
        let bequeathing = BTreeSet::from_iter(inheritances.values().map(|from| from.from));
        self.jobs.retain(|&id, job| {
            if job.is_finishing {
                return true;
            }
            if !open.contains_key(&id) {
                job.drop_tiles(&mut self.rooms, |_, _| true);
                job.under_way.clear();
            }
            self.collection.keeps(id) || bequeathing.contains(&id)
        });
        let spread = || self.jobs.iter().filter(|(_, job)| job.is_spread).map(|(&id, _)| id);
        let among = |ids: &BTreeSet<JobId>| spread().filter(|id| ids.contains(id)).collect();
        let work_of =
            |id| open.get(&id).or(self.told.open.get(&id).filter(|_| self.jobs[&id].is_finishing));
        let theirs = Collection {
            open: spread().filter_map(|id| Some((id, work_of(id)?.clone()))).collect(),
            inheritances: (spread().filter_map(|id| Some((id, inheritances.get(&id)?.clone()))))
                .collect(),
            stopped: stopped.as_ref().map(among),
            reusable: among(reusable),
        };
        if !theirs.has_the_jobs_of(&self.told) {
            let hosts = self.rooms.hosts();
            self.outputs.extend(hosts.map(|host| Output::Collect(host, theirs.clone())));
            self.told = theirs;
            self.count_hosts();
        }
    }

    fn count_hosts(&mut self) {
        let count = self.rooms.hosts().count().max(1);
        let jobs = self.told.open.keys();
        self.outputs.extend(jobs.map(|&job| Output::Tell(Event::Hosts { job, count })));
    }

    /// Whether the job is spread, if it is to have so many more bytes here. If so, it stays so.
    fn is_spread(&mut self, id: JobId, more_bytes: u64) -> bool {
        if self.rooms.hosts().next().is_none() || !self.collection.open.contains_key(&id) {
            return false;
        }
        let job = self.jobs.entry(id).or_default();
        let bytes = job.partial_bytes.saturating_add(more_bytes);
        if !job.is_spread && bytes >= self.spread_bytes && bytes <= self.rooms.free_bytes() {
            job.is_spread = true;
            self.follow_collection();
        }
        self.jobs[&id].is_spread
    }

    /// The host to which a partial of this size should be sent.
    pub fn place_partial(&mut self, job: JobId, bytes: u64) -> Peer {
        let host = self.is_spread(job, bytes).then(|| self.rooms.deal(bytes));
        // It must also leave room for what it is combined into.
        let wanted_bytes = bytes.saturating_mul(2).min(self.own_free_bytes);
        host.flatten()
            .filter(|&host| self.rooms.has_room(host, wanted_bytes))
            .unwrap_or(self.log_host)
    }

    /// The store host that is to copy a partial of a stopped job, unless the log host is.
    pub fn place_kept(&mut self, id: JobId, work: &Divisible) -> Option<Peer> {
        if self.is_large(work) && !self.has_spread(id) {
            self.jobs.entry(id).or_default().is_spread = true;
            self.follow_collection();
        }
        let job = self.jobs.get(&id).filter(|job| job.is_spread)?;
        self.rooms.deal(job.usual_partial_bytes())
    }

    pub fn note_kept(&mut self, job: JobId, partial: PartialId, host: Peer, bytes: u64) {
        self.jobs.entry(job).or_default().put(partial, host, bytes);
    }

    /// The log host, unless a store host has it.
    pub fn locate(&self, job: JobId, sought: Sought) -> Peer {
        let host = self.jobs.get(&job).and_then(|job| match sought {
            Sought::Partial(partial) => job
                .partials
                .get(&partial)
                .map(|(host, _)| host)
                .or(job.arriving.get(&partial))
                .copied(),
            Sought::Tile(tile) => job.tiles.get(&tile).map(|placed| placed.host),
        });
        host.unwrap_or(self.log_host)
    }

    /// The tiles of each store host that has some. Empty if the log host seals the result alone.
    pub fn tiles_by_host(&self, job: JobId) -> BTreeMap<Peer, Vec<Tile>> {
        let mut all = BTreeMap::<Peer, Vec<Tile>>::new();
        for (&tile, placed) in self.jobs.get(&job).into_iter().flat_map(|job| &job.tiles) {
            all.entry(placed.host).or_default().push(tile);
        }
        all.remove(&self.log_host);
        all
    }

    /// Orders a store host to carry out the effect, or gives it back for the log host to.
    pub fn route(&mut self, effect: Effect) -> Option<Effect> {
        let hosts = self.hosts_for(&effect);
        let orders = hosts.iter().filter(|&&host| host != self.log_host);
        self.outputs.extend(orders.map(|&host| Output::Order(host, effect.clone())));
        (hosts.is_empty() || hosts.contains(&self.log_host)).then_some(effect)
    }

    fn hosts_for(&mut self, effect: &Effect) -> BTreeSet<Peer> {
        match *effect {
            Effect::Pull { job, partial, .. } => {
                let known = self.jobs.entry(job).or_default();
                let usual_bytes = known.usual_partial_bytes();
                let host = known.under_way.get(&Task::Pull(partial)).copied();
                let host = host.unwrap_or_else(|| self.place_partial(job, usual_bytes));
                self.begin(job, Task::Pull(partial), host)
            }
            Effect::Combine { job, target, ref parts } => {
                let host = self.place_combine(job, parts);
                self.begin(job, Task::Combine(target), host)
            }
            Effect::Discard { job, partial } => {
                let job = self.jobs.entry(job).or_default();
                let pulling = job.under_way.remove(&Task::Pull(partial));
                job.take(partial).into_iter().chain(pulling).collect()
            }
            Effect::Finish { job, .. } => {
                let job = self.jobs.entry(job).or_default();
                job.is_finishing = job.is_spread;
                BTreeSet::new()
            }
            Effect::Copy { .. } => BTreeSet::new(),
            Effect::Tiles { job, ref order } => self.hosts_for_tiles(job, order),
        }
    }

    fn hosts_for_tiles(&mut self, job: JobId, order: &TileOrder) -> BTreeSet<Peer> {
        match *order {
            TileOrder::Fetch { wanted, .. } => {
                let host = self.place_tile(job, tile_of(wanted));
                self.begin(job, Task::Fetch(wanted), host)
            }
            TileOrder::Make { tile, .. } => {
                let host = self.place_tile(job, tile);
                self.begin(job, Task::Make(tile), host)
            }
            TileOrder::Abandon(wanted) => {
                let job = self.jobs.entry(job).or_default();
                job.under_way.remove(&Task::Fetch(wanted)).into_iter().collect()
            }
            TileOrder::Discard(slice) => [self.locate(job, Sought::Tile(slice.tile))].into(),
            TileOrder::Seal { .. } => {
                let job = self.jobs.entry(job).or_default();
                job.is_sealed = true;
                job.is_finishing = job.is_spread;
                BTreeSet::new()
            }
            TileOrder::DiscardAll => {
                let hosts = self.tiles_by_host(job).into_keys().collect();
                self.jobs.entry(job).or_default().drop_tiles(&mut self.rooms, |_, _| true);
                hosts
            }
        }
    }

    fn begin(&mut self, job: JobId, task: Task, host: Peer) -> BTreeSet<Peer> {
        self.jobs.entry(job).or_default().under_way.insert(task, host);
        [host].into()
    }

    /// Where most of the parts are, unless that host is short of room.
    fn place_combine(&mut self, job: JobId, parts: &[PartialId]) -> Peer {
        if !self.is_spread(job, 0) {
            return self.log_host;
        }
        let mut held = BTreeMap::<Peer, u64>::new();
        for &(host, bytes) in parts.iter().filter_map(|part| self.jobs[&job].partials.get(part)) {
            let sum = held.entry(host).or_default();
            *sum = sum.saturating_add(bytes);
        }
        let bytes = held.values().copied().fold(0, u64::saturating_add);
        held.retain(|&host, _| self.rooms.has_room(host, bytes.saturating_mul(2)));
        let nearest = held.into_iter().max_by_key(|&(_, bytes)| bytes);
        nearest.map_or_else(|| self.place_partial(job, bytes), |(host, _)| host)
    }

    fn place_tile(&mut self, id: JobId, tile: Tile) -> Peer {
        let is_spread =
            self.is_spread(id, 0) && self.has_room_for_tiles(&self.collection.open[&id]);
        let job = self.jobs.entry(id).or_default();
        if let Some(placed) = job.tiles.get(&tile) {
            return placed.host;
        }
        let first = job.tiles.values().next();
        let is_spread = first.map_or(is_spread, |placed| placed.host != self.log_host);
        let work = self.collection.open.get(&id).filter(|_| is_spread);
        let on_store = work.and_then(|work| {
            let bytes = ResultTiles::new(work.output.sections()?).tile_bytes();
            let count = |host| job.tiles.values().filter(|placed| placed.host == host).count();
            let host = self.rooms.reserve(bytes, |host| count(host) as u64 * bytes)?;
            Some(PlacedTile { host, reserved_bytes: bytes })
        });
        let placed = on_store.unwrap_or(PlacedTile { host: self.log_host, reserved_bytes: 0 });
        job.tiles.insert(tile, placed);
        placed.host
    }

    /// Takes note of a store host's event, and passes it on to the reducer.
    pub fn hear(&mut self, host: Peer, mut event: Event) {
        if let Event::Refused { most_held_bytes, .. } = &mut event {
            *most_held_bytes = most_held_bytes.saturating_mul(self.rooms.hosts().count() as u64);
        }
        self.outputs.push_back(Output::Tell(event.clone()));
        self.note(host, &event);
    }

    /// Takes note of an event of any host, before the reducer gets it.
    pub fn note(&mut self, host: Peer, event: &Event) {
        let (id, task, written) = match *event {
            Event::Stored { job, partial, ref extent } => {
                return self.store(job, partial, host, extent.bytes);
            }
            Event::Arriving { job, partial, ref extent } => {
                let arriving = &mut self.jobs.entry(job).or_default().arriving;
                match extent {
                    Some(_) => arriving.insert(partial, host),
                    None => arriving.remove(&partial),
                };
                return;
            }
            Event::Refused { job, .. } => {
                self.is_spread(job, self.spread_bytes);
                return;
            }
            Event::Finished { job, ref outcome } => {
                let job = self.jobs.entry(job).or_default();
                job.result = outcome.as_ref().ok().map(|&(result, _)| result).or(job.result);
                if std::mem::take(&mut job.is_finishing) {
                    self.follow_collection();
                }
                return;
            }
            Event::PullFailed { job, partial } => (job, Task::Pull(partial), None),
            Event::Combined { job, target, ref outcome } => {
                outcome.iter().for_each(|extent| self.store(job, target, host, extent.bytes));
                (job, Task::Combine(target), None)
            }
            Event::Fetched { job, wanted: wanted @ Wanted::Tile(tile, _), outcome: Ok(()) } => {
                (job, Task::Fetch(wanted), Some(tile))
            }
            Event::Fetched { job, wanted, .. } => (job, Task::Fetch(wanted), None),
            Event::Made { job, tile, ref outcome } => {
                (job, Task::Make(tile), outcome.is_ok().then_some(tile))
            }
            _ => return,
        };
        let Some(job) = self.jobs.get_mut(&id) else { return };
        if job.under_way.get(&task) == Some(&host) {
            job.under_way.remove(&task);
        }
        if let Event::Made { outcome: Err(TileFault::Disk(_)), .. }
        | Event::Fetched { outcome: Err(TileFault::Disk(_)), .. } = event
        {
            return self.move_tile(id, host, task.tile());
        }
        if let Some(placed) = written.and_then(|tile| job.tiles.get_mut(&tile)) {
            self.rooms.release(placed.host, std::mem::take(&mut placed.reserved_bytes));
        }
    }

    /// The reducer knows one file of a name. So the latest stands, and any other host's goes.
    fn store(&mut self, id: JobId, partial: PartialId, host: Peer, bytes: u64) {
        let job = self.jobs.entry(id).or_default();
        job.arriving.remove(&partial);
        let pulling = job.under_way.remove(&Task::Pull(partial));
        let others = job.put(partial, host, bytes).into_iter().chain(pulling);
        let discard = |other| Output::Order(other, Effect::Discard { job: id, partial });
        self.outputs.extend(others.filter(|&other| other != host).map(discard));
    }

    /// Tiles that have been sealed cannot be written again. So if the seal fails, or its result is
    /// lost, the store hosts begin afresh. The reducer must have heard of that first.
    pub fn unseal(&mut self, id: JobId) {
        let Some(job) = self.jobs.get_mut(&id).filter(|job| job.is_spread) else { return };
        if std::mem::take(&mut job.is_sealed) {
            self.begin_tiles_afresh(id);
        }
    }

    fn begin_tiles_afresh(&mut self, id: JobId) {
        let discard = || Effect::Tiles { job: id, order: TileOrder::DiscardAll };
        let hosts = self.tiles_by_host(id).into_keys().chain([self.log_host]);
        self.outputs.extend(hosts.map(|host| Output::Order(host, discard())));
        self.give_up_tiles(id, |_| true);
        // The reducer may believe in a tile whose fetch ended just as it was moved.
        let result = self.collection.open.get(&id).and_then(|work| work.output.sections());
        let tiles = (0..result.map_or(0, |result| ResultTiles::new(result).count())).collect();
        self.outputs.push_back(Output::Tell(Event::TilesLost { job: id, tiles }));
    }

    /// A host's disk has refused the tile, so it is dealt again. The log host gives up all of its own.
    /// While one of them is being made this must wait for the next refusal.
    fn move_tile(&mut self, id: JobId, host: Peer, refused: Option<Tile>) {
        let moves_all = host == self.log_host;
        let moves = |tile| moves_all || Some(tile) == refused;
        let is_busy = |task: &Task| matches!(*task, Task::Make(tile) if moves(tile));
        if !self.is_spread(id, 0) || self.jobs[&id].under_way.keys().any(is_busy) {
            return;
        }
        match moves_all {
            true => self.begin_tiles_afresh(id),
            false => self.give_up_tiles(id, moves),
        }
    }

    fn give_up_tiles(&mut self, id: JobId, goes: impl Fn(Tile) -> bool) {
        let job = self.jobs.entry(id).or_default();
        for (task, host) in job.under_way.extract_if(.., |task, _| task.tile().is_some_and(&goes)) {
            if let Task::Fetch(wanted) = task {
                let order = TileOrder::Abandon(wanted);
                self.outputs.push_back(Output::Order(host, Effect::Tiles { job: id, order }));
            }
            self.outputs.push_back(Output::Tell(task.failure(id, host)));
        }
        let tiles = job.drop_tiles(&mut self.rooms, |tile, _| goes(tile));
        self.outputs.push_back(Output::Tell(Event::TilesLost { job: id, tiles }));
    }

    pub fn lose_result(&mut self, result: Blob) {
        let mut jobs = self.jobs.iter_mut();
        let made =
            |(&id, job): (&JobId, &mut Job)| job.result.take_if(|made| *made == result).map(|_| id);
        Vec::from_iter(jobs.by_ref().filter_map(made)).into_iter().for_each(|id| self.unseal(id));
    }
}
