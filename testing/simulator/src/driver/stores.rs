//! A replica's store hosts, of which it has as many as its site has gateways.
//!
//! The product's own [`Placement`] and [`Shares`] decide. An effect that is placed on a store host runs
//! in an [`Incarnation`] that names that host's session, and so ends with it. Store hosts also stop
//! whenever their log host does, and whatever spoils its disk spoils theirs.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use gridspan_catalog::Collection;
use gridspan_model::{
    ChunkSet, Digest, JobId, PartialId, Peer, Role,
    job::Blob,
    stores::{LEAST_SPREAD_BYTES, Piece, SPREAD_BYTES, Share, cut_into_pieces},
    workload,
};
use gridspan_protocol::message::CombineFault;
use gridspan_reduce::{
    reducer::{Effect, Event, TileOrder},
    stores::{Output, Placement, Shares},
};
use gridspan_scheduler::replica::{self, scrubber};

use crate::{
    job::Partial,
    net::INTRA_SITE_DELAY,
    process::{Incarnation, Pid, Program, StoreSession},
    world::World,
};

/// Simulated disks have no size.
const FREE_BYTES: u64 = 1 << 55;

/// What a log host knows of its store hosts.
pub struct Stores {
    placement: Placement,
    shares: Shares,
    hosts: Vec<Host>,
    /// How many of the streams that others read have been dealt to the hosts.
    dealt_streams: usize,
    pub stops: u32,
}

struct Host {
    peer: Peer,
    /// `None` while it is not running.
    session: Option<u32>,
    /// The log host notices late that it has stopped.
    is_joined: bool,
}

/// The contents of the disks of one replica's store hosts.
#[derive(Clone, Default)]
pub struct StoreDisks {
    /// Which host has each of the replica's partials, and when it wrote it.
    holders: BTreeMap<(JobId, PartialId), (usize, Duration)>,
    /// The partials of hosts that are not running.
    out_of_reach: Vec<(usize, (JobId, PartialId), Partial)>,
    pieces: Vec<StoredPiece>,
}

#[derive(Clone)]
struct StoredPiece {
    host: usize,
    blob: Blob,
    share: Share,
    is_sound: bool,
}

impl StoreDisks {
    pub fn has(&self, blob: Blob) -> bool {
        self.pieces.iter().any(|piece| piece.blob == blob)
    }

    fn covers(&self, blob: Blob) -> bool {
        let sound = self.pieces.iter().filter(|piece| piece.blob == blob && piece.is_sound);
        ChunkSet::from_iter(sound.map(|piece| piece.share.pieces[0].bytes.clone())).count()
            == blob.bytes
    }
}

impl Stores {
    pub fn is_running(&self, StoreSession { host, number }: StoreSession) -> bool {
        self.hosts[usize::from(host)].session == Some(number)
    }

    fn number_of(&self, peer: Peer) -> Option<usize> {
        self.hosts.iter().position(|host| host.peer == peer)
    }
}

impl World {
    pub(super) fn new_stores(&self, replica: Peer) -> Stores {
        let host = |number| {
            let name = format!("{}-store{number}", replica.name).parse().expect("a short word");
            Host {
                peer: Peer { role: Role::Store, name, ..replica },
                session: None,
                is_joined: false,
            }
        };
        let mut placement = Placement::new(replica);
        let scale = if self.spreads_all_results { 0.0 } else { self.topology.host_speed };
        placement.set_spread_bytes(LEAST_SPREAD_BYTES.max((SPREAD_BYTES as f64 * scale) as u64));
        let hosts = (0..self.topology.gateways.count).map(host).collect();
        Stores { placement, shares: Shares::default(), hosts, dealt_streams: 0, stops: 0 }
    }

    pub(super) fn stores(&mut self, replica: Incarnation) -> &mut Stores {
        &mut self.replica(replica).stores
    }

    /// A host that is not running gets an incarnation that is dead.
    fn on_host(&mut self, replica: Incarnation, peer: Peer) -> Incarnation {
        let stores = self.stores(replica);
        let session = |host: usize| StoreSession {
            host: host as u8,
            number: stores.hosts[host].session.unwrap_or(u32::MAX),
        };
        Incarnation { store: stores.number_of(peer).map(session), ..replica }
    }

    /// The store hosts that keep the job's tiles, or else the log host.
    pub(super) fn hosts_with_tiles(
        &mut self,
        replica: Incarnation,
        job: JobId,
    ) -> Vec<Incarnation> {
        let holders = self.stores(replica).placement.tiles_by_host(job).into_keys();
        let hosts = Vec::from_iter(holders.map(|peer| self.on_host(replica, peer)));
        if hosts.is_empty() { vec![replica] } else { hosts }
    }

    /// The host to which a gateway sends a partial.
    pub(super) fn host_for_partial(
        &mut self,
        to: Incarnation,
        job: JobId,
        bytes: u64,
    ) -> Incarnation {
        if !self.is_alive(to) || bytes < LEAST_SPREAD_BYTES {
            return to;
        }
        let host = self.place(to, |placement| placement.place_partial(job, bytes));
        self.on_host(to, host)
    }

    /// Which store host's interface a stream loads. Those that others read from a replica with a
    /// spread job are dealt in turn.
    pub fn store_for_stream(&mut self, end: Incarnation, is_source: bool) -> Option<usize> {
        let Program::Replica(driver) = &mut self.processes[end.pid].program else { return None };
        let stores = &mut driver.stores;
        end.store.map(|store| store.host.into()).or_else(|| {
            driver.jobs.keys().find(|&&job| is_source && stores.placement.has_spread(job))?;
            stores.dealt_streams += 1;
            Some(stores.dealt_streams % stores.hosts.len())
        })
    }

    pub(super) fn place<T>(
        &mut self,
        at: Incarnation,
        action: impl FnOnce(&mut Placement) -> T,
    ) -> T {
        let replica = at.log_host();
        let outcome = action(&mut self.stores(replica).placement);
        while let Some(output) = self.stores(replica).placement.poll() {
            match output {
                // All hosts share the log host's list of jobs.
                Output::Collect(..) => {}
                Output::Order(host, effect) => {
                    let host = self.on_host(replica, host);
                    self.within(host, move |world| world.obey(host, effect));
                }
                Output::Tell(event) => {
                    if let Event::TilesLost { job, tiles } = &event {
                        self.lose_tiles(replica, *job, tiles);
                    }
                    self.tell_soon(replica, replica::Event::Reducer(event));
                }
            }
        }
        outcome
    }

    fn tell_soon(&mut self, replica: Incarnation, event: replica::Event) {
        self.later(replica, Duration::ZERO, move |world| world.tell_replica(replica, event));
    }

    pub(super) fn collect_on_stores(&mut self, replica: Incarnation, collection: &Collection) {
        let disks = &mut self.disk(replica).stores;
        disks.holders.retain(|&(job, _), _| collection.keeps(job));
        disks.out_of_reach.retain(|&(_, (job, _), _)| collection.keeps(job));
        self.place(replica, |placement| placement.collect(collection));
    }

    pub(super) fn route_effect(&mut self, replica: Incarnation, effect: Effect) {
        if let Effect::Tiles { job, order: TileOrder::Seal { ref names, .. } } = effect
            && self.stores(replica).placement.has_spread(job)
            && !self.can_seal(replica, job, names.len())
        {
            let outcome = Err(CombineFault::Disk("a store host has left with its tiles".into()));
            return self.later(replica, INTRA_SITE_DELAY, move |world| {
                world.tell_reducer(replica, Event::Finished { job, outcome })
            });
        }
        if let Some(own) = self.place(replica, |placement| placement.route(effect)) {
            self.obey(replica, own);
        }
    }

    fn can_seal(&mut self, replica: Incarnation, job: JobId, tiles: usize) -> bool {
        let stores = self.stores(replica);
        let holders = stores.placement.tiles_by_host(job);
        let is_gone = |host: &Host| host.session.is_none() && holders.contains_key(&host.peer);
        !stores.hosts.iter().any(is_gone) && self.tile_count(replica, job) == tiles
    }

    /// A host can remove only its own file of a name.
    fn obey(&mut self, host: Incarnation, effect: Effect) {
        let spared = match effect {
            Effect::Discard { job, partial } => {
                let disk = self.disk(host);
                let holder =
                    disk.stores.holders.get(&(job, partial)).map(|&(holder, _)| holder as u8);
                let file = disk.partials.get(&(job, partial));
                file.filter(|_| holder != host.store.map(|store| store.host))
                    .map(|file| ((job, partial), file.clone()))
            }
            _ => None,
        };
        self.serve_reducer(host, effect);
        self.disk(host).partials.extend(spared);
    }

    pub(super) fn tell_reducer(&mut self, mut from: Incarnation, event: Event) {
        if let Event::Stored { job, partial, .. }
        | Event::Combined { job, target: partial, outcome: Ok(_) } = event
        {
            from = self.note_holder(from, (job, partial));
        }
        if let Some(store) = from.store {
            let host = self.stores(from).hosts[usize::from(store.host)].peer;
            return self.place(from, |placement| placement.hear(host, event));
        }
        let me = self.processes[from.pid].peer;
        self.place(from, |placement| placement.note(me, &event));
        let failed = match event {
            Event::Finished { job, outcome: Err(_) } => Some(job),
            _ => None,
        };
        self.tell_replica(from, replica::Event::Reducer(event));
        failed.into_iter().for_each(|job| self.place(from, |placement| placement.unseal(job)));
    }

    /// Returns the host that has the file. That is the one that reports it, if it has just written it.
    fn note_holder(&mut self, reporter: Incarnation, key: (JobId, PartialId)) -> Incarnation {
        let disk = self.disk(reporter);
        let Some(&(written_at, _)) = disk.partials.get(&key) else { return reporter };
        let known = disk.stores.holders.remove(&key).filter(|&(_, at)| at == written_at);
        let holder = known.map(|(host, _)| host).or(reporter.store.map(|store| store.host.into()));
        let Some(holder) = holder else { return reporter };
        disk.stores.holders.insert(key, (holder, written_at));
        let peer = self.stores(reporter).hosts[holder].peer;
        self.on_host(reporter, peer)
    }

    pub(super) fn start_store(&mut self, replica: Incarnation, number: usize) {
        let now = self.now;
        let disk = self.disk(replica);
        let returning = disk.stores.out_of_reach.extract_if(.., |file| file.0 == number);
        for (_, key, value) in Vec::from_iter(returning) {
            disk.partials.insert(key, (now, value));
            disk.stores.holders.insert(key, (number, now));
        }
        let held = disk
            .stores
            .holders
            .iter()
            .filter(|(key, (holder, _))| *holder == number && disk.partials.contains_key(key));
        let found = Vec::from_iter(held.map(|(&(job, partial), _)| (job, partial, 0)));
        let pieces =
            Vec::from_iter(disk.stores.pieces.iter().filter(|piece| piece.host == number).cloned());
        let stores = self.stores(replica);
        let peer = stores.hosts[number].peer;
        stores.hosts[number] = Host { peer, session: Some(stores.stops), is_joined: true };
        for StoredPiece { blob, share, .. } in pieces {
            if !self.stores(replica).shares.has(blob) {
                self.tell_soon(replica, replica::Event::BlobStore(scrubber::Event::Found(blob)));
            }
            self.stores(replica).shares.find(blob, peer, share);
        }
        self.place(replica, |placement| placement.join(peer, FREE_BYTES, &found));
        let host = self.on_host(replica, peer);
        for (job, partial, _) in found {
            if let Some((extent, _)) =
                self.read_partial(host, job, partial).filter(|(_, value)| value.sound)
            {
                self.tell_reducer(host, Event::Stored { job, partial, extent });
            }
        }
    }

    /// Stops a store host for a while, which its log host notices late. Its disk is lost only if no
    /// other replica is recovering from that.
    pub fn stop_store(&mut self, pid: Pid, number: usize, loses_disk: bool, lasting: Duration) {
        let replica = self.processes[pid].incarnation;
        if !self.is_alive(replica) || self.stores(replica).hosts[number].session.take().is_none() {
            return;
        }
        self.stores(replica).stops += 1;
        self.count_note("a store host stopped");
        let disk = self.disk(replica);
        for (key, _) in disk.stores.holders.extract_if(.., |_, (holder, _)| *holder == number) {
            let file = disk.partials.remove(&key);
            disk.stores.out_of_reach.extend(file.map(|(_, value)| (number, key, value)));
        }
        if loses_disk && self.faults.recovering.is_none() {
            self.wipe_store(replica, number);
        }
        let unnoticed = self.some_seconds(0.0..1.0).min(lasting);
        self.later(replica, unnoticed, move |world| world.notice_stop(replica, number));
        self.later(replica, lasting, move |world| world.start_store(replica, number));
    }

    fn wipe_store(&mut self, replica: Incarnation, number: usize) {
        let disk = self.disk(replica);
        disk.stores.out_of_reach.retain(|file| file.0 != number);
        let lost = Vec::from_iter(disk.stores.pieces.extract_if(.., |piece| piece.host == number));
        for piece in lost.iter().filter(|piece| !disk.stores.covers(piece.blob)) {
            disk.blob_store.remove(&piece.blob);
        }
        if !lost.is_empty() {
            self.count_note("a store host lost pieces of a result");
        }
        self.faults.recovering = Some((replica.pid, workload::Disk::Old));
        self.after(Duration::from_secs(2), move |world| world.await_recovery(replica.pid));
    }

    fn notice_stop(&mut self, replica: Incarnation, number: usize) {
        let host = &mut self.stores(replica).hosts[number];
        assert!(std::mem::take(&mut host.is_joined), "{} has left already", host.peer);
        let peer = host.peer;
        self.place(replica, |placement| placement.leave(peer));
        for blob in self.stores(replica).shares.leave(peer) {
            self.tell_soon(replica, replica::Event::BlobStore(scrubber::Event::Lost(blob)));
        }
    }

    /// The bytes that the store hosts lack of a blob, once they have verified what they have. `None`
    /// if it belongs on the log host.
    pub(super) fn gaps_on_stores(
        &mut self,
        replica: Incarnation,
        blob: Blob,
    ) -> Option<Vec<Range<u64>>> {
        let disk = self.disk(replica);
        if !disk.stores.has(blob)
            && (disk.blob_store.contains_key(&blob)
                || !self.stores(replica).placement.spreads(blob.bytes))
        {
            return None;
        }
        self.find_rot(replica, blob);
        for (place, _) in self.stores(replica).shares.unverified(blob) {
            let mut pieces = self.disk(replica).stores.pieces.iter();
            let is_sound = pieces.any(|piece| piece.share.file == place.file && piece.is_sound);
            self.stores(replica).shares.judge(blob, &place, is_sound);
        }
        Some(self.stores(replica).shares.gaps(blob))
    }

    /// Faults rot a replica's copy as a whole. That is laid to one piece, which its host then reports.
    fn find_rot(&mut self, replica: Incarnation, blob: Blob) {
        let disk = self.disk(replica);
        if disk.blob_store.get(&blob).is_none_or(|copy| copy.sound) {
            return;
        }
        disk.blob_store.remove(&blob);
        let first = disk
            .stores
            .pieces
            .iter_mut()
            .filter(|piece| piece.blob == blob && piece.share.origin == 0);
        let rot = |piece: &mut StoredPiece| {
            piece.is_sound = false;
            (piece.host, piece.share.file)
        };
        for (host, file) in Vec::from_iter(first.map(rot)) {
            let stores = self.stores(replica);
            stores.shares.doubt(stores.hosts[host].peer, file);
        }
    }

    /// Has the store hosts write these bytes of the blob.
    pub(super) fn write_pieces(
        &mut self,
        replica: Incarnation,
        blob: Blob,
        gaps: Vec<Range<u64>>,
    ) -> Result<(), String> {
        let mut joined = self.stores(replica).hosts.iter().filter(|host| host.is_joined).peekable();
        if joined.peek().is_none() || joined.any(|host| host.session.is_none()) {
            return Err("a store host is out of touch".into());
        }
        for bytes in gaps.into_iter().flat_map(|gap| cut_into_pieces(gap, blob.bytes)) {
            let piece = Piece { bytes, hashes: Vec::new() };
            let digest = Digest(blake3::hash(&self.fresh_number().to_le_bytes()).into());
            let file = Blob { digest, bytes: piece.length() };
            let share = Share { file, origin: piece.bytes.start, pieces: vec![piece] };
            let stores = self.stores(replica);
            let peer = stores.placement.deal(file.bytes).expect("a host has joined");
            let host = stores.number_of(peer).expect("it is one of them");
            stores.shares.add(blob, peer, share.clone());
            self.disk(replica).stores.pieces.push(StoredPiece {
                host,
                blob,
                share,
                is_sound: true,
            });
        }
        assert!(self.disk(replica).stores.covers(blob), "a piece was counted that no disk has");
        self.remove_pieces(replica, |shares| shares.trim(blob));
        assert!(self.disk(replica).stores.covers(blob), "a piece was removed that is needed");
        Ok(())
    }

    pub(super) fn remove_pieces(
        &mut self,
        replica: Incarnation,
        choose: impl FnOnce(&mut Shares) -> Vec<(Peer, Blob)>,
    ) {
        for (_, file) in choose(&mut self.stores(replica).shares) {
            self.disk(replica).stores.pieces.retain(|piece| piece.share.file != file);
        }
    }
}
