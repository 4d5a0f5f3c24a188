//! Drives a [`Gateway`].

use std::{collections::BTreeMap, rc::Rc};

use gridspan_catalog::{homes::Homes, message::Message};
use gridspan_model::{Chunk, Epoch, HostPart, JobId, NodeId, PartialId, Peer, Priority, Role};
use gridspan_protocol::gang::GangId;
use gridspan_site::gateway::{Effect, Event, Gateway, SourceFault, TICK, UploadFault};

use super::{
    cache::{Ready, View},
    files::Broadcasting,
    intra_site::{INTRA_SITE_STALL, Session, incarnation_at},
    ranks::Proxy,
    warming::Filling,
};
use crate::{
    hardware::Pass,
    job::{Partial, SimulatedJob},
    net::{StreamId, Transfer},
    process::{Incarnation, Program},
    world::World,
};

/// A gateway's state machine, and its sessions and transfers.
pub struct GatewayDriver {
    pub gateway: Gateway,
    pub epoch: Option<Epoch>,
    pub jobs: BTreeMap<JobId, OpenJob>,
    pub proxies: BTreeMap<GangId, Proxy>,
    pub(super) sessions: BTreeMap<NodeId, Session>,
    pub(super) filling: Option<Filling>,
}

/// A job's chunks and transfers at a gateway.
pub struct OpenJob {
    pub(super) job: Rc<SimulatedJob>,
    pub(super) chunks: BTreeMap<Chunk, Ready>,
    pub(super) cache: View,
    pub(super) broadcasting: Option<Broadcasting>,
    pub(super) fetches: BTreeMap<Chunk, StreamId>,
    uploads: BTreeMap<PartialId, StreamId>,
}

/// One partial on its way from a node to a replica.
#[derive(Clone, Copy)]
struct Upload {
    /// The leader.
    gateway: Incarnation,
    via: Incarnation,
    job: JobId,
    partial: PartialId,
    stream: StreamId,
    priority: Priority,
}

impl World {
    pub fn gateway(&mut self, incarnation: Incarnation) -> &mut GatewayDriver {
        match &mut self.processes[incarnation.pid].program {
            Program::Gateway(gateway) => gateway,
            _ => panic!("{incarnation:?} is no gateway"),
        }
    }

    pub(super) fn open_job(&mut self, incarnation: Incarnation, job: JobId) -> &mut OpenJob {
        self.gateway(incarnation)
            .jobs
            .get_mut(&job)
            .expect("`Open` comes before a job's other effects")
    }

    pub fn start_gateway(&mut self, incarnation: Incarnation) {
        let process = &mut self.processes[incarnation.pid];
        let mut gateway = Gateway::new(process.peer, self.buffer_bytes);
        gateway.remember(process.machine.last_seen);
        process.program = Program::Gateway(Box::new(GatewayDriver {
            gateway,
            epoch: None,
            jobs: BTreeMap::new(),
            proxies: BTreeMap::new(),
            sessions: BTreeMap::new(),
            filling: None,
        }));
        let site = process.site;
        for node in self.at(site, Role::Node) {
            let (node, delay) = (self.processes[node].incarnation, self.some_seconds(0.0..0.4));
            self.later(node, delay, move |world| world.connect(node, incarnation.pid));
        }
        self.later(incarnation, TICK / 10, move |world| {
            world.every(incarnation, TICK, |world, incarnation| {
                let network = world.net.view(world.processes[incarnation.pid].site);
                world.tell_gateway(incarnation, Event::Tick(network));
                world.advance_broadcasts(incarnation);
            });
        });
    }

    pub fn deliver(&mut self, to: Incarnation, from: Peer, message: Message) {
        match self.processes[to.pid].peer.role {
            Role::Gateway => self.tell_gateway(to, Event::Message { from, message }),
            _ => {
                self.tell_replica(to, gridspan_scheduler::replica::Event::Message { from, message })
            }
        }
    }

    pub(super) fn tell_gateway(&mut self, incarnation: Incarnation, event: Event) {
        let (now, peer) = (self.clock(incarnation), self.processes[incarnation.pid].peer);
        if !matches!(event, Event::Tick(_)) {
            self.log(format_args!("{peer} < {event:?}"));
        }
        let began = self.totals.stopwatch();
        let handle = || self.gateway(incarnation).gateway.handle(now, event);
        #[cfg(not(test))]
        handle();
        #[cfg(test)]
        {
            let bytes = allocation_counter::measure(handle).bytes_total;
            self.totals.most_bytes_an_event = self.totals.most_bytes_an_event.max(bytes);
        }
        self.totals.count_cpu_time(incarnation.pid, began);
        // Its disk lags behind, at times by several elections.
        let seen = self.gateway(incarnation).gateway.seen();
        if let Some(seen) = seen.filter(|seen| seen.commands % 4 == 3) {
            self.processes[incarnation.pid].machine.last_seen = Some(seen);
        }
        while let Some(effect) = self.gateway(incarnation).gateway.poll() {
            if !matches!(effect, Effect::Send(..) | Effect::Tell(..)) {
                self.log(format_args!("{peer} > {effect:?}"));
            }
            self.serve_gateway(incarnation, effect);
        }
    }

    fn serve_gateway(&mut self, incarnation: Incarnation, effect: Effect) {
        match effect {
            Effect::Gang(gang, effect) => self.serve_gang(incarnation, gang, effect),
            Effect::Send(to, message) => self.send(incarnation, to, message, Self::deliver),
            Effect::Tell(node, message) => self.order(incarnation, node, message),
            Effect::Leadership(epoch) => {
                self.gateway(incarnation).epoch = epoch;
                let since = self.totals.sites[self.processes[incarnation.pid].site]
                    .leaderless_since
                    .take_if(|_| epoch.is_some());
                self.totals.longest_takeover =
                    self.totals.longest_takeover.max(since.map(|since| self.now - since));
            }
            Effect::Open { job, work, .. } => {
                let (chunks, broadcasting, fetches, uploads) = Default::default();
                let cache = View::of(&self.job_of(&work));
                let open = OpenJob {
                    job: self.job_of(&work),
                    cache,
                    chunks,
                    broadcasting,
                    fetches,
                    uploads,
                };
                self.gateway(incarnation).jobs.insert(job, open);
                self.ask_cache(incarnation, job);
                self.seed_files(incarnation, job);
            }
            Effect::Warm(warming) => self.warm(incarnation, warming),
            Effect::Broadcast(job) => self.broadcast_files(incarnation, job),
            Effect::Fetch { job, chunk, via, from, priority } => {
                self.fetch(incarnation, job, chunk, [via, from], priority)
            }
            Effect::Raise { job, chunk, priority } => {
                if let Some(&stream) = self.open_job(incarnation, job).fetches.get(&chunk) {
                    self.raise_stream(stream, priority);
                }
            }
            Effect::Release { job, chunk } => {
                let open = self.open_job(incarnation, job);
                open.chunks.remove(&chunk);
                open.broadcasting.as_mut().map(|copy| copy.awaiting.remove(&chunk));
                open.fetches.remove(&chunk).map(|stream| self.close_stream(stream));
            }
            Effect::Upload { job, partial, via, from, to, priority, .. } => {
                let via = self.processes[self.members[&via]].incarnation;
                let stream = self.open_stream();
                self.open_job(incarnation, job)
                    .uploads
                    .insert(partial, stream)
                    .map(|old| self.close_stream(old));
                self.begin_upload(
                    Upload { gateway: incarnation, via, job, partial, stream, priority },
                    incarnation_at(from),
                    to,
                );
            }
            Effect::GiveUpStep(..) => unreachable!("simulated clients save every job"),
            Effect::Close(job) => {
                let open =
                    self.gateway(incarnation).jobs.remove(&job).expect("only open jobs are closed");
                let blocks = open.broadcasting.into_iter().flat_map(|it| it.requests.into_values());
                for stream in
                    open.fetches.into_values().chain(open.uploads.into_values()).chain(blocks)
                {
                    self.close_stream(stream);
                }
            }
        }
    }

    pub(super) fn exports_can_be_read(&self, gateway: Incarnation) -> bool {
        !self.faults.exports_away.contains(&self.processes[gateway.pid].site)
    }

    pub(super) fn fetch(
        &mut self,
        incarnation: Incarnation,
        job: JobId,
        chunk: Chunk,
        ends: [Peer; 2],
        priority: Priority,
    ) {
        let is_own = ends[0].site == ends[1].site;
        let [via, from] = if is_own { [self.processes[incarnation.pid].peer; 2] } else { ends };
        let via = self.processes[self.members[&via]].incarnation;
        let bytes =
            if is_own { 1 } else { self.open_job(incarnation, job).job.work.mean_chunk_bytes() };
        let read = move |world: &mut Self, source| {
            world.exports_can_be_read(source).then_some((bytes, ()))
        };
        self.want_tiles(incarnation, job, chunk);
        let done = move |world: &mut Self, found: Option<()>| {
            world.open_job(incarnation, job).fetches.remove(&chunk);
            found
                .into_iter()
                .for_each(|()| world.keep(incarnation, job, chunk, (!is_own).then_some(via)));
            let outcome = found.ok_or_else(|| SourceFault::OutOfReach(format!("a file at {from}")));
            world.end_fetch(incarnation, job, chunk, outcome);
        };
        let stream = self.fetch_cached(incarnation, job, chunk, ends, priority);
        let stream = stream.unwrap_or_else(|| {
            self.download_via(
                (incarnation, via, self.members[&from], priority),
                gridspan_model::Route::Any,
                read,
                done,
            )
        });
        self.open_job(incarnation, job)
            .fetches
            .insert(chunk, stream)
            .map(|old| self.close_stream(old));
    }

    fn begin_upload(&mut self, upload: Upload, node: Incarnation, to: Peer) {
        let Upload { via, job, partial, stream, .. } = upload;
        self.on_death_of(via, stream, move |it| it.uploaded(upload, Err(UploadFault::Undelivered)));
        // The daemon streams it through, so only the wide area's time counts. The node's cable is
        // still taken from its other work.
        let read = move |world: &mut Self| {
            let (bytes, value) = world.node(node).read(job, partial)?;
            world.charge_sending(node, bytes);
            Some((0, (bytes, value)))
        };
        self.copy_intra_site(
            (via, node, self.now + INTRA_SITE_STALL),
            read,
            move |world, found| match found {
                Some((bytes, value)) => world.upload(upload, to, bytes, value),
                None if world.is_silent_to(via, node) => {
                    world.uploaded(upload, Err(UploadFault::Late))
                }
                None => world.uploaded(upload, Err(UploadFault::Unreadable)),
            },
        );
    }

    fn upload(&mut self, upload: Upload, to: Peer, bytes: u64, value: Partial) {
        let Upload { via: gateway, job, partial, stream, .. } = upload;
        if self.has_homes && self.has_home(upload, bytes) {
            self.count_note("a partial was sent to a home");
        }
        let replica = self.processes[self.members[&to]].incarnation;
        let replica = self.host_for_partial(replica, job, bytes);
        // No read waits for its bytes here, which would flatter a night. So only some seeds do this.
        if self.has_sliding_outputs
            && to.site == self.processes[gateway.pid].peer.site
            && value.sound
            && self.is_alive(replica)
        {
            self.begin_arrival(replica, (job, partial), stream, &value);
        }
        let transfer =
            Transfer { priority: upload.priority, from: gateway, to: replica, direct: false };
        self.send_on_stream(stream, transfer, bytes, move |world, whole| {
            let undelivered =
                move |world: &mut Self| world.uploaded(upload, Err(UploadFault::Undelivered));
            if !(whole && world.is_alive(replica)) {
                return undelivered(world);
            }
            world.totals.uploads.add(bytes);
            world.totals.last_upload = world.now;
            world.on_death_of(replica, stream, undelivered);
            world.use_part(replica, HostPart::Disk, bytes, move |world| {
                let checking = world.charge_pass(replica, Pass::Copy, bytes);
                world.later(replica, checking, move |world| {
                    let verdict = world.take_partial(replica, job, partial, value);
                    world.call(replica, gateway.pid, move |world, _| {
                        world.uploaded(upload, verdict)
                    });
                })
            });
        });
    }

    fn has_home(&mut self, Upload { gateway, job, .. }: Upload, bytes: u64) -> bool {
        self.is_alive(gateway)
            && self
                .gateway(gateway)
                .jobs
                .get(&job)
                .is_some_and(|open| Homes::of(&open.job.work).takes(bytes))
    }

    fn uploaded(&mut self, upload: Upload, outcome: Result<(), UploadFault>) {
        let Upload { gateway, job, partial, stream, .. } = upload;
        self.within(gateway, move |world| {
            if world.close_stream(stream) {
                world.open_job(gateway, job).uploads.remove(&partial);
                world.tell_gateway(gateway, Event::Uploaded { job, partial, outcome });
            }
        });
    }
}
