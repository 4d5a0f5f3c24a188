//! A job's files: the production fetcher between sites, and an estimate of its time among a site's
//! hosts, which are too many to follow block by block. The fetcher's own tests do that.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use gridspan_fetch::{
    Effect, Fetcher, Holder, Provider, Swarm, TICK,
    providers::{STARVED, announcement_delay},
};
use gridspan_model::{
    Chunk, ChunkSet, HostId, JobId, Network, Priority, Site,
    blocks::{Block, Blocks},
    job::Origin,
};
use gridspan_nemesis::Phase;
use gridspan_site::{
    gateway::{Event::Fetched, SourceFault},
    worker::{Event, Upstreams},
};

use super::intra_site::incarnation_at;
use crate::{
    hardware::Pass,
    net::{StreamId, Transfer},
    process::{Incarnation, Pid, Program},
    world::{SiteIndex, Step, World},
};

/// A host passes a block on once it has all of it.
const HOP_TIME: Duration = Duration::from_millis(2);
/// About how many hosts a tile passes on its way from a gateway.
const TREE_DEPTH: u32 = 2;
/// Hosts take this many times as long as one transfer inside a site, which is the most that the
/// fetcher's tests allow them.
const AMONG_HOSTS: f64 = 1.7;

/// The nodes' machines, and which of them have each job's files.
pub struct Hosts {
    nodes_per_host: usize,
    of_node: BTreeMap<Pid, HostId>,
    copies: BTreeSet<(HostId, JobId)>,
    /// Who waits for a process to have a job's files.
    waiting: BTreeMap<(Pid, JobId), Vec<Step>>,
    /// The tiles of a job's cropped model that each host has asked for.
    tiles: BTreeMap<(HostId, JobId), ChunkSet>,
    /// A node that never finishes fetching a job's files.
    pub stuck: Option<Pid>,
}

/// A site leader's copy of one job's files.
pub struct Broadcasting {
    /// Tells this copy from the site's earlier and later ones.
    number: u64,
    swarm: Swarm,
    blocks: Blocks,
    fetcher: Fetcher,
    pub(super) requests: BTreeMap<(Provider, Block), StreamId>,
    arrivals: Vec<Block>,
    /// How many of the arrivals each other copy has been told of.
    told: BTreeMap<u64, usize>,
    /// The copy whose announcements each other site's holdings are.
    followed: BTreeMap<Site, u64>,
    advance_is_due: bool,
    /// What the providers were last chosen by: the links, whether blocks had stopped coming, and how
    /// many sites had been heard.
    chosen_by: Option<(Arc<Network>, bool, usize)>,
    /// The chunks that have been fetched but for some of these tiles.
    pub(super) awaiting: BTreeMap<Chunk, Vec<Range<Block>>>,
}

/// One `Prepare`, which a later one replaces.
#[derive(Clone, Copy)]
struct Preparation {
    node: Incarnation,
    job: JobId,
    number: u64,
    /// When it would end if its providers had everything from the start.
    earliest: Duration,
}

impl Hosts {
    pub fn new(nodes_per_host: u32) -> Self {
        let (of_node, copies, waiting, tiles, stuck) = Default::default();
        Self { nodes_per_host: nodes_per_host as usize, of_node, copies, waiting, tiles, stuck }
    }

    pub fn place(&mut self, node: Pid, site: SiteIndex, index: usize) {
        self.of_node.insert(node, HostId((site * 1_000_000 + index / self.nodes_per_host) as u64));
    }

    pub fn of(&self, node: Pid) -> HostId {
        self.of_node[&node]
    }

    pub fn has_files(&self, node: Pid, job: JobId) -> bool {
        self.copies.contains(&(self.of(node), job))
    }

    pub fn remove_files(&mut self, node: Pid, job: JobId) {
        self.copies.remove(&(self.of(node), job));
        self.tiles.remove(&(self.of(node), job));
    }

    pub fn wipe(&mut self, node: Pid) {
        let wiped = self.of(node);
        self.copies.retain(|&(host, _)| host != wiped);
        self.tiles.retain(|&(host, _), _| host != wiped);
    }
}

impl World {
    fn swarm(&mut self, gateway: Incarnation, job: JobId) -> Option<Swarm> {
        let work = &self.gateway(gateway).jobs.get(&job)?.job.work;
        let (origin, is_wanted_whole) = (&work.files.first()?.origin, work.crops.is_empty());
        let Origin::Exported(file) = origin else { panic!("simulated jobs upload nothing") };
        let (origin, bytes) = (file.site, file.bytes);
        let sites = self.topology.sites.iter().map(|site| site.name).collect();
        let me = self.processes[gateway.pid].peer.site;
        Some(Swarm { me, origin, sites, bytes, is_wanted_whole })
    }

    fn broadcasting(&mut self, gateway: Incarnation, job: JobId) -> Option<&mut Broadcasting> {
        let is_alive = self.is_alive(gateway);
        let Program::Gateway(driver) = &mut self.processes[gateway.pid].program else {
            return None;
        };
        driver.jobs.get_mut(&job).filter(|_| is_alive)?.broadcasting.as_mut()
    }

    pub(super) fn seed_files(&mut self, gateway: Incarnation, job: JobId) {
        if self.swarm(gateway, job).is_none_or(|swarm| swarm.origin == swarm.me) {
            self.broadcast_files(gateway, job);
        }
    }

    pub(super) fn broadcast_files(&mut self, gateway: Incarnation, job: JobId) {
        if self.broadcasting(gateway, job).is_none()
            && let Some(swarm) = self.swarm(gateway, job)
        {
            let (now, number) = (self.clock(gateway), self.fresh_number());
            let crop = self.open_job(gateway, job).job.work.crops.first();
            let blocks = crop.map_or(Blocks::of(swarm.bytes), |crop| crop.tiling.blocks());
            let mut fetcher = Fetcher::new(blocks, number);
            fetcher.announced(Holder::Site(swarm.origin), blocks.all());
            if swarm.me == swarm.origin {
                blocks.all().for_each(|block| fetcher.arrived(now, None, block));
            }
            fetcher.want(now, blocks.all().filter(|_| swarm.is_wanted_whole));
            self.open_job(gateway, job).broadcasting = Some(Broadcasting {
                number,
                swarm,
                blocks,
                fetcher,
                requests: BTreeMap::new(),
                arrivals: Vec::new(),
                told: BTreeMap::new(),
                followed: BTreeMap::new(),
                advance_is_due: false,
                chosen_by: None,
                awaiting: BTreeMap::new(),
            });
        }
        self.advance_broadcast_soon(gateway, job);
        self.pass_files_on(gateway, job);
    }

    /// Has the tiles that a chunk reads fetched, and returns them.
    pub(super) fn want_tiles(
        &mut self,
        gateway: Incarnation,
        job: JobId,
        chunk: Chunk,
    ) -> Vec<Range<Block>> {
        let simulated = &self.open_job(gateway, job).job;
        let Some(region) = simulated.region(chunk) else { return Vec::new() };
        let runs = simulated.work.crops[0].tiling.tiles_of(&region);
        let tiles = Vec::from_iter(runs.map(|run| run.start as Block..run.end as Block));
        self.broadcast_files(gateway, job);
        let now = self.clock(gateway);
        let Broadcasting { fetcher, .. } = self.broadcasting(gateway, job).expect("it has begun");
        fetcher.want(now, tiles.iter().cloned().flatten());
        tiles
    }

    /// How long the node takes to get the chunk's tiles that its host lacks, and to cut out the box.
    /// Hosts pass tiles down trees, so each sends about as many as it takes.
    pub(super) fn charge_crop(&mut self, node: Incarnation, job: JobId, chunk: Chunk) -> Duration {
        let Some(open) = self.node(node).jobs.get(&job) else { return Duration::ZERO };
        let Some(region) = open.job.region(chunk) else { return Duration::ZERO };
        let tiling = &open.job.work.crops[0].tiling;
        let needed = ChunkSet::from_iter(tiling.tiles_of(&region));
        let tile_bytes = tiling.tile_bytes();
        let box_bytes = tiling.bytes_of(&region);
        let held = self.hosts.tiles.entry((self.hosts.of(node.pid), job)).or_default();
        let lacking = needed.without(held);
        held.extend(lacking.ranges());
        let cutting = self.charge_pass(node, Pass::Copy, box_bytes);
        if lacking.is_empty() {
            return cutting;
        }
        let bytes = lacking.count() * tile_bytes;
        self.charge_sending(node, bytes);
        TREE_DEPTH * HOP_TIME + self.charge_receiving(node, bytes) + cutting
    }

    /// A chunk that has come is reported once its tiles are here too.
    pub(super) fn end_fetch(
        &mut self,
        gateway: Incarnation,
        job: JobId,
        chunk: Chunk,
        outcome: Result<(), SourceFault>,
    ) {
        let tiles = self.want_tiles(gateway, job, chunk);
        match self.broadcasting(gateway, job).filter(|_| outcome.is_ok() && !tiles.is_empty()) {
            Some(broadcasting) => _ = broadcasting.awaiting.insert(chunk, tiles),
            None => return self.tell_gateway(gateway, Fetched { job, chunk, outcome }),
        }
        self.advance_broadcast_soon(gateway, job);
    }

    fn report_tiled_chunks(&mut self, gateway: Incarnation, job: JobId) {
        let Some(Broadcasting { awaiting, fetcher, .. }) = self.broadcasting(gateway, job) else {
            return;
        };
        let has_all = |_: &Chunk, runs: &mut Vec<Range<Block>>| {
            while let Some(tiles) = runs.last_mut() {
                tiles.start = tiles.clone().find(|&tile| !fetcher.has(tile)).unwrap_or(tiles.end);
                if tiles.start < tiles.end {
                    return false;
                }
                runs.pop();
            }
            true
        };
        for (chunk, _) in Vec::from_iter(awaiting.extract_if(.., has_all)) {
            self.tell_gateway(gateway, Fetched { job, chunk, outcome: Ok(()) });
        }
    }

    fn pass_files_on(&mut self, gateway: Incarnation, job: JobId) {
        if self.serves_files(gateway.pid, job) {
            self.wake_downstream(gateway.pid, job);
        }
    }

    pub(super) fn advance_broadcasts(&mut self, gateway: Incarnation) {
        let jobs = self.gateway(gateway).jobs.iter();
        let busy = jobs.filter(|(_, open)| open.broadcasting.is_some());
        for job in busy.map(|(&job, _)| job).collect::<Vec<_>>() {
            self.advance_broadcast(gateway, job);
        }
    }

    fn advance_broadcast_soon(&mut self, gateway: Incarnation, job: JobId) {
        if self
            .broadcasting(gateway, job)
            .is_some_and(|g| !std::mem::replace(&mut g.advance_is_due, true))
        {
            self.later(gateway, TICK / 4, move |world| world.advance_broadcast(gateway, job));
        }
    }

    fn advance_broadcast(&mut self, gateway: Incarnation, job: JobId) {
        let (now, network) = (self.clock(gateway), self.net.view(self.processes[gateway.pid].site));
        let Some(broadcasting) = self.broadcasting(gateway, job) else { return };
        broadcasting.advance_is_due = false;
        let Broadcasting { swarm, fetcher, chosen_by, followed, .. } = broadcasting;
        if !fetcher.is_idle() {
            let is_starved = fetcher.starved_for(now) >= STARVED;
            let earlier = chosen_by.replace((network.clone(), is_starved, followed.len()));
            if earlier.is_none_or(|(links, was_starved, heard)| {
                !Arc::ptr_eq(&links, &network)
                    || (was_starved, heard) != (is_starved, followed.len())
            }) {
                fetcher.set_providers(&swarm.providers(now, &network, fetcher));
            }
            fetcher.advance(now);
        }
        for effect in Vec::from_iter(std::iter::from_fn(|| fetcher.poll())) {
            match effect {
                Effect::Request(provider, block) => {
                    self.request_block(gateway, job, provider, block)
                }
                Effect::Cancel(provider, block) => {
                    let requests =
                        &mut self.broadcasting(gateway, job).expect("it is open").requests;
                    let stream = requests.remove(&(provider, block));
                    stream.map(|stream| self.close_stream(stream));
                }
            }
        }
        self.announce_blocks(gateway, job);
        self.report_tiled_chunks(gateway, job);
    }

    fn leader_at(&mut self, gateway: Incarnation, site: Site) -> Option<Incarnation> {
        let leader = self.gateway(gateway).gateway.leader_of(site)?;
        Some(self.processes[self.members[&leader]].incarnation)
    }

    /// Tells the other sites that still lack blocks what has arrived here.
    fn announce_blocks(&mut self, gateway: Incarnation, job: JobId) {
        let Swarm { me, origin, sites, .. } =
            self.broadcasting(gateway, job).expect("it is open").swarm.clone();
        for site in sites.into_iter().filter(|&site| site != me && me != origin) {
            let Some(follower) = self.leader_at(gateway, site) else { continue };
            let theirs =
                self.broadcasting(follower, job).filter(|theirs| !theirs.fetcher.is_whole());
            let Some(theirs) = theirs.map(|theirs| theirs.number) else { continue };
            let Broadcasting { number, arrivals, told, .. } =
                self.broadcasting(gateway, job).expect("it is open");
            let (number, known) = (*number, told.insert(theirs, arrivals.len()));
            if known == Some(arrivals.len()) {
                continue;
            }
            let news = arrivals[known.unwrap_or(0)..].to_vec();
            self.call(gateway, follower.pid, move |world, callee| match callee {
                Some(follower) => world.hear_holdings(follower, job, (me, number), news),
                None => {
                    world.broadcasting(gateway, job).map(|mine| mine.told.remove(&theirs));
                }
            });
        }
    }

    fn hear_holdings(
        &mut self,
        gateway: Incarnation,
        job: JobId,
        (site, number): (Site, u64),
        blocks: Vec<Block>,
    ) {
        let Some(broadcasting) = self.broadcasting(gateway, job) else { return };
        if broadcasting.followed.insert(site, number) != Some(number) {
            broadcasting.fetcher.forget(Holder::Site(site));
        }
        broadcasting.fetcher.announced(Holder::Site(site), blocks);
        self.advance_broadcast_soon(gateway, job);
    }

    /// Every rail is taken to end at the two leaders.
    fn request_block(&mut self, to: Incarnation, job: JobId, provider: Provider, block: Block) {
        let Holder::Site(site) = provider.holder else { panic!("leaders ask only other sites") };
        let stream = self.open_stream();
        let broadcasting = self.broadcasting(to, job).expect("it is open");
        let range = broadcasting.blocks.range(block);
        let direct = broadcasting.swarm.is_wanted_whole;
        assert!(broadcasting.requests.insert((provider, block), stream).is_none(), "asked twice");
        let end = move |world: &mut Self, has_arrived: bool| {
            world.within(to, move |world| {
                if world.close_stream(stream) {
                    world.end_request(to, job, (provider, block), has_arrived);
                }
            });
        };
        let Some(holder) = self.leader_at(to, site) else {
            return self.after(HOP_TIME, move |world| end(world, false));
        };
        self.call(to, holder.pid, move |world, from| {
            let has_it =
                |from: &_| world.broadcasting(*from, job).is_some_and(|it| it.fetcher.has(block));
            let Some(from) = from.filter(has_it) else { return end(world, false) };
            let transfer = Transfer { priority: Priority::Urgent, from, to, direct };
            world.send_on_stream(stream, transfer, range.end - range.start, end);
            world.reach(Phase::Broadcast);
        });
    }

    fn end_request(
        &mut self,
        gateway: Incarnation,
        job: JobId,
        (provider, block): (Provider, Block),
        has_arrived: bool,
    ) {
        let now = self.clock(gateway);
        let broadcasting = self.broadcasting(gateway, job).expect("its streams are closed with it");
        broadcasting.requests.remove(&(provider, block));
        if has_arrived {
            broadcasting.fetcher.arrived(now, Some(provider), block);
            broadcasting.arrivals.push(block);
        } else {
            broadcasting.fetcher.failed(now, provider, block);
        }
        self.advance_broadcast_soon(gateway, job);
        self.pass_files_on(gateway, job);
    }

    fn serves_files(&self, pid: Pid, job: JobId) -> bool {
        match &self.processes[pid].program {
            Program::Gateway(gateway) => gateway.jobs.get(&job).is_some_and(|open| {
                open.job.work.files.is_empty()
                    || !open.job.work.crops.is_empty()
                    || open.broadcasting.as_ref().is_some_and(|copy| copy.fetcher.is_whole())
            }),
            Program::Node(node) => node.has_prepared(job) && self.hosts.has_files(pid, job),
            Program::Replica(_) | Program::Dead => false,
        }
    }

    fn wake_downstream(&mut self, pid: Pid, job: JobId) {
        for step in self.hosts.waiting.remove(&(pid, job)).unwrap_or_default() {
            self.after(HOP_TIME, step);
        }
    }

    pub(super) fn prepare(&mut self, node: Incarnation, job: JobId, from: Upstreams) {
        let number = self.fresh_number();
        let open = self.node(node).open_job(job);
        open.preparing = Some(number);
        let bytes = open.job.work.file_bytes();
        let earliest = self.now + HOP_TIME + self.net.cable.time_for(bytes).mul_f64(AMONG_HOSTS);
        let preparation = Preparation { node, job, number, earliest };
        let leader = self.processes[self.members[&from.leader]].incarnation;
        let peers = Vec::from_iter(from.peers.into_iter().map(incarnation_at));
        self.await_provider(preparation, leader, announcement_delay(from.place, bytes));
        peers.iter().for_each(|&peer| self.await_provider(preparation, peer, Duration::ZERO));
        self.call_leader_if_starving(preparation, leader, peers);
    }

    fn await_provider(&mut self, preparation: Preparation, provider: Incarnation, delay: Duration) {
        let Preparation { node, job, earliest, .. } = preparation;
        if !self.is_alive(provider) {
            return;
        }
        if self.serves_files(provider.pid, job) {
            self.within(provider, move |world| {
                let delay = earliest.saturating_sub(world.now).max(delay);
                world.later(node, delay, move |world| world.prepared(preparation));
            });
        } else {
            let again = move |world: &mut Self| world.await_provider(preparation, provider, delay);
            self.hosts.waiting.entry((provider.pid, job)).or_default().push(Box::new(again));
        }
    }

    /// A host that gets nothing from its peers tells the leader, which then fetches the files.
    fn call_leader_if_starving(
        &mut self,
        preparation: Preparation,
        leader: Incarnation,
        peers: Vec<Incarnation>,
    ) {
        let Preparation { node, job, number, .. } = preparation;
        self.later(node, STARVED, move |world| {
            if world.node(node).jobs.get(&job).is_none_or(|open| open.preparing != Some(number)) {
                return;
            }
            let delivers = |peer: &Incarnation| {
                world.is_alive(*peer)
                    && world.processes[peer.pid].is_running()
                    && world.serves_files(peer.pid, job)
            };
            match peers.iter().any(delivers) {
                true => world.call_leader_if_starving(preparation, leader, peers),
                false => world.within(leader, move |world| world.broadcast_files(leader, job)),
            }
        });
    }

    fn prepared(&mut self, Preparation { node, job, number, .. }: Preparation) {
        if self.hosts.stuck == Some(node.pid) {
            return;
        }
        let has_room = !self.processes[node.pid].machine.disk_is_full;
        let Some(open) = self.node(node).jobs.get_mut(&job) else { return };
        if open.preparing.take_if(|current| *current == number).is_none() {
            return;
        }
        open.prepared = has_room;
        if has_room {
            self.hosts.copies.insert((self.hosts.of(node.pid), job));
            self.wake_downstream(node.pid, job);
        }
        let outcome = has_room.then_some(()).ok_or_else(|| "the disk is full".into());
        self.tell_worker(node, Event::Prepared { job, outcome });
    }
}
