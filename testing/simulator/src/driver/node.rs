//! Drives a [`Worker`], and plays its kernels.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use gridspan_catalog::tuning::{IDLE_REPORT_INTERVAL, LONG_WAIT};
use gridspan_model::{Chunk, Digest, JobId, NodeId, PartialId, Peer, Resources};
use gridspan_nemesis::{Fault, Phase};
use gridspan_protocol::message::{ChunkFault, CombineFault, Computed, Hello, Part};
use gridspan_site::worker::{Effect, Event, TICK, Worker};
use rand::Rng;

use super::{
    intra_site::{INTRA_SITE_STALL, Session, address_of, incarnation_at},
    ranks::Launcher,
};
use crate::{
    hardware::Pass,
    job::{Partial, SimulatedJob},
    process::{Death, Incarnation, Machine, Pid, Program},
    totals::KernelRun,
    world::World,
};

/// How long a kernel that hangs takes, if nothing stops it.
const HANG: Duration = Duration::from_secs(15);

/// A node's state machine, and its sessions and jobs.
pub struct NodeDriver {
    pub jobs: BTreeMap<JobId, OpenJob>,
    pub launcher: Option<Launcher>,
    pub(super) hello: Hello,
    pub(super) sessions: BTreeMap<Peer, Session>,
    worker: Worker,
    ends_at: Option<Duration>,
}

/// A job's partials and running tasks on a node.
pub struct OpenJob {
    pub partials: BTreeMap<PartialId, Partial>,
    pub(super) job: Rc<SimulatedJob>,
    pub(super) preparing: Option<u64>,
    pub(super) prepared: bool,
    /// The number of the load or run that is under way for each chunk.
    tasks: BTreeMap<Chunk, u64>,
    /// The chunks of which it has loaded an earlier version.
    stale: BTreeSet<Chunk>,
}

#[derive(Clone, Copy)]
struct Task {
    node: Incarnation,
    job: JobId,
    chunk: Chunk,
    number: u64,
}

struct Combine {
    node: Incarnation,
    job: JobId,
    target: PartialId,
    missing: Vec<Part>,
    found: Vec<(PartialId, Option<Partial>)>,
    bytes: u64,
}

impl NodeDriver {
    pub(super) fn open_job(&mut self, job: JobId) -> &mut OpenJob {
        self.jobs.get_mut(&job).expect("`Open` comes before a job's other effects")
    }

    /// Those that are loading a chunk or computing one.
    pub fn held_bytes(&self) -> u64 {
        self.jobs.values().flat_map(|open| open.partials.values().map(|it| open.job.extent(it).bytes)).sum()
    }

    pub fn busy_slots(&self) -> usize {
        self.jobs.values().map(|open| open.tasks.len()).sum()
    }

    pub(super) fn has_prepared(&self, job: JobId) -> bool {
        self.jobs.get(&job).is_some_and(|open| open.prepared)
    }

    /// A partial, after its size.
    pub(super) fn read(&self, job: JobId, id: PartialId) -> Option<(u64, Partial)> {
        let open = self.jobs.get(&job)?;
        open.partials.get(&id).map(|partial| (open.job.extent(partial).bytes, partial.clone()))
    }
}

impl World {
    pub fn node(&mut self, incarnation: Incarnation) -> &mut NodeDriver {
        match &mut self.processes[incarnation.pid].program {
            Program::Node(node) => node,
            _ => panic!("{incarnation:?} is no node"),
        }
    }

    pub fn start_node(&mut self, incarnation: Incarnation) {
        let (node, host) = (NodeId(self.random.random()), self.hosts.of(incarnation.pid));
        let mut resources =
            Resources::with_cores(self.topology.sites[self.processes[incarnation.pid].site].slots);
        let machine = self.processes[incarnation.pid].machine;
        (resources.capacity.gpu_parts, resources.isolates_users) =
            (machine.gpus * gridspan_model::PARTS_OF_A_GPU, !machine.cannot_isolate);
        let (worker, (jobs, sessions)) = (Worker::new(&resources), Default::default());
        let hello =
            Hello { node, host, address: address_of(incarnation), resources: resources.into() };
        self.processes[incarnation.pid].program = Program::Node(Box::new(NodeDriver {
            jobs,
            hello,
            sessions,
            worker,
            ends_at: None,
            launcher: None,
        }));
        let delay = self.some_seconds(0.0..0.1);
        self.later(incarnation, delay, move |world| world.connect_to_gateways(incarnation));
        self.later(incarnation, delay * 10, move |world| {
            world.every(incarnation, TICK, |world, incarnation| {
                world.tell_worker(incarnation, Event::Tick)
            });
        });
        if let Some(length) = machine.allocation {
            self.node(incarnation).ends_at = Some(self.now + length);
            self.later(incarnation, length, move |world| {
                world.kill_all(vec![incarnation.pid], Death::Killed, None, Some(TICK));
            });
        }
    }

    /// Tells the node, if it runs, that it will be stopped after `notice`.
    pub fn give_notice(&mut self, pid: Pid, notice: Duration) {
        if let Program::Node(node) = &mut self.processes[pid].program {
            node.ends_at = node.ends_at.into_iter().chain([self.now + notice]).min();
        }
    }

    pub(super) fn tell_worker(&mut self, incarnation: Incarnation, event: Event) {
        let (peer, id) = (self.processes[incarnation.pid].peer, self.node(incarnation).hello.node);
        if !matches!(event, Event::Tick) {
            self.log(format_args!("{peer} ({id}) < {event:?}"));
        }
        if let Some(end) = self.node(incarnation).ends_at {
            let left = end.saturating_sub(self.now);
            self.node(incarnation).worker.handle(Event::TimeLeft(Some(left)));
        }
        self.node(incarnation).worker.handle(event);
        while let Some(effect) = self.node(incarnation).worker.poll() {
            self.serve_worker(incarnation, effect);
        }
    }

    fn serve_worker(&mut self, node: Incarnation, effect: Effect) {
        match effect {
            Effect::LaunchRanks(gang, gateway) => self.launch_ranks(node, gang, gateway),
            Effect::Drained => {
                self.node(node).launcher.iter_mut().for_each(|launcher| launcher.is_drained = true)
            }
            Effect::Say(gateway, message) => self.say(node, gateway, message),
            Effect::Open { job, work, .. } => {
                let (partials, preparing, prepared, tasks, stale) = Default::default();
                let open = OpenJob {
                    job: self.job_of(&work),
                    partials,
                    preparing,
                    prepared,
                    tasks,
                    stale,
                };
                self.node(node).jobs.insert(job, open);
            }
            Effect::Prepare { job, from } => self.prepare(node, job, from),
            Effect::Load { job, chunk, from } => {
                let task = self.begin(node, job, chunk);
                match self.charge_crop(node, job, chunk) {
                    Duration::ZERO => self.load(task, from),
                    cropping => self.later(node, cropping, move |world| world.load(task, from)),
                }
            }
            Effect::Run { job, chunk, node_set: Some(node_set) } if node_set.rank > 0 => {
                let task = self.begin(node, job, chunk);
                self.run_helper(task);
            }
            Effect::Run { job, chunk, .. } => {
                let task = self.begin(node, job, chunk);
                self.run_kernel(task);
            }
            Effect::Abandon { job, chunk } => {
                let number = self.node(node).open_job(job).tasks.remove(&chunk);
                number.inspect(|&number| self.totals.end_kernel(number, self.now));
            }
            Effect::Combine { job, target, parts } => {
                self.combine(Combine {
                    node,
                    job,
                    target,
                    missing: parts,
                    found: Vec::new(),
                    bytes: 0,
                });
            }
            Effect::Discard { job, partial } => {
                drop(self.node(node).open_job(job).partials.remove(&partial))
            }
            Effect::Close(job) => {
                self.node(node).jobs.remove(&job);
                self.hosts.remove_files(node.pid, job);
            }
        }
    }

    fn begin(&mut self, node: Incarnation, job: JobId, chunk: Chunk) -> Task {
        let number = self.fresh_number();
        self.node(node).open_job(job).tasks.insert(chunk, number);
        Task { node, job, chunk, number }
    }

    /// Whether it had not been abandoned.
    fn end(&mut self, Task { node, job, chunk, number }: Task) -> bool {
        let Some(open) = self.node(node).jobs.get_mut(&job) else { return false };
        open.tasks.extract_if(chunk..=chunk, |_, current| *current == number).count() > 0
    }

    fn load(&mut self, task: Task, from: Peer) {
        let Task { node, job, chunk, .. } = task;
        let gateway = self.processes[self.members[&from]].incarnation;
        let locate = move |world: &mut Self| {
            let open = world.gateway(gateway).jobs.get(&job)?;
            let (ready, job) = (*open.chunks.get(&chunk)?, open.job.clone());
            let is_current = world.caches.is_current(&job, chunk, ready);
            let found = (ready.holder, (job.work.mean_chunk_bytes(), is_current));
            world.can_be_loaded(ready).then_some((0, found))
        };
        self.copy_intra_site(
            (node, gateway, self.now + INTRA_SITE_STALL),
            locate,
            move |world, found| {
                let (holder, found) = found.unzip();
                let holder = holder.flatten();
                let read = move |world: &mut Self| {
                    found.filter(|_| holder.is_some() || world.exports_can_be_read(node))
                };
                world.load_from(task, holder.unwrap_or(node), read);
            },
        );
    }

    fn load_from(
        &mut self,
        task: Task,
        holder: Incarnation,
        read: impl FnOnce(&mut Self) -> Option<(u64, bool)> + 'static,
    ) {
        let Task { node, job, chunk, .. } = task;
        self.copy_intra_site(
            (node, holder, self.now + INTRA_SITE_STALL),
            read,
            move |world, found| {
                if world.end(task) {
                    let stale = &mut world.node(node).open_job(job).stale;
                    let found = found.map(|is_current| match is_current {
                        true => drop(stale.remove(&chunk)),
                        false => drop(stale.insert(chunk)),
                    });
                    let outcome = world
                        .has_room(node)
                        .map_err(ChunkFault::Node)
                        .and(found.ok_or(ChunkFault::Input));
                    world.tell_worker(node, Event::Loaded { job, chunk, outcome });
                }
            },
        );
    }

    pub(super) fn has_room(&self, incarnation: Incarnation) -> Result<(), String> {
        let full = self.processes[incarnation.pid].machine.disk_is_full;
        (!full).then_some(()).ok_or_else(|| "the disk is full".into())
    }

    fn run_kernel(&mut self, task: Task) {
        let machine = self.processes[task.node.pid].machine;
        let (took, outcome) = self.play_kernel(task, machine);
        if let Some(busy) = machine.kernels_idle_after {
            self.report_idleness(task, busy + LONG_WAIT, LONG_WAIT);
        }
        let Task { node, job, chunk, .. } = task;
        self.totals.sites[self.processes[node.pid].site].first_start.get_or_insert(self.now);
        let name = self.node(node).open_job(job).job.name.clone();
        let run = KernelRun { job: name, chunk, node: node.pid, began: self.now, ended: None };
        self.totals.kernels.as_mut().map(|kernels| kernels.insert(task.number, run));
        let bytes = self.node(node).open_job(job).job.work.mean_chunk_bytes();
        let output_bytes = self.node(node).open_job(job).job.output_bytes(chunk);
        let end = move |world: &mut Self| {
            if world.end(task) {
                world.totals.end_kernel(task.number, world.now);
                let outcome = outcome.and(world.has_room(node).map_err(ChunkFault::Node));
                let outcome = outcome.map(|()| world.write_leaf(task, took, machine));
                world.tell_worker(node, Event::Ran { job, chunk, outcome });
            }
        };
        self.after_disk(node, took, bytes, move |world| {
            let absorbing = world.charge_pass(node, Pass::Copy, output_bytes);
            world.later(node, absorbing, end);
        });
    }

    /// Says now and then that the kernel does nothing, until it ends.
    fn report_idleness(&mut self, task: Task, pause: Duration, idle_for: Duration) {
        let Task { node, job, chunk, number } = task;
        self.later(node, pause, move |world| {
            let open = world.node(node).jobs.get(&job);
            if open.is_some_and(|open| open.tasks.get(&chunk) == Some(&number)) {
                world.tell_worker(node, Event::Idle { job, chunk, idle_for });
                world.report_idleness(task, IDLE_REPORT_INTERVAL, idle_for + IDLE_REPORT_INTERVAL);
            }
        });
    }

    /// A helper says nothing unless its rank fails.
    fn run_helper(&mut self, task: Task) {
        let machine = self.processes[task.node.pid].machine;
        let (took, Err(fault)) = self.play_kernel(task, machine) else { return };
        let Task { node, job, chunk, .. } = task;
        self.later(node, took, move |world| {
            if world.end(task) {
                world.tell_worker(node, Event::Ran { job, chunk, outcome: Err(fault) });
            }
        });
    }

    fn play_kernel(
        &mut self,
        Task { node, job: id, chunk, .. }: Task,
        machine: Machine,
    ) -> (Duration, Result<(), ChunkFault>) {
        let job = self.node(node).open_job(id).job.clone();
        let site = self.processes[node.pid].site;
        let seconds =
            job.seconds(chunk) / self.topology.sites[site].speed * machine.slowness.unwrap_or(1.0);
        let took = Duration::from_secs_f64(seconds);
        let fails = |why: &str| Err(ChunkFault::Kernel(why.into()));
        if !self.hosts.has_files(node.pid, id) {
            (Duration::ZERO, Err(ChunkFault::Unprepared))
        } else if let Some(limit) = machine.longest_kernel.filter(|&limit| took > limit) {
            (limit, fails("out of memory"))
        } else if job.is_flaky(chunk) && !machine.kernels_fail && self.chance(0.15) {
            (took * 2, Ok(()))
        } else if machine.kernels_fail || job.doomed.contains(&chunk) {
            (took / 10, fails("exit code 1"))
        } else if !(self.chance(self.faults.kernel_fault_chance)
            && self.faults.faulted_chunks.insert((id, chunk)))
        {
            (took, Ok(()))
        } else if self.maybe_inject(Fault::CrashKernel, 0.5) {
            (took / 2, fails("signal 11"))
        } else {
            self.count_fault(Fault::HangKernel);
            job.work.kernel.timeout.map_or((HANG, Ok(())), |timeout| (timeout, fails("timed out")))
        }
    }

    /// `machine` is as it was when the kernel started.
    fn write_leaf(
        &mut self,
        Task { node, job, chunk, number }: Task,
        took: Duration,
        machine: Machine,
    ) -> Computed {
        let open = self.node(node).open_job(job);
        let (mut leaf, chunks) = (open.job.leaf(chunk, number), open.job.work.chunks());
        if let Some(filler) = machine.kernels_miscompute {
            leaf.values = vec![filler; leaf.values.len()].into();
        }
        let is_only_a_header = machine.live_shot_interval.is_some_and(|interval| {
            machine.kernels_miscompute.is_some() || chunk % interval != interval - 1
        });
        // A kernel writes a window's place before its cells.
        let written = || match is_only_a_header {
            true => Vec::new(),
            false => [&leaf.cells.start.to_le_bytes()[..], &leaf.values[..]].concat(),
        };
        let digest =
            open.job.work.acceptance.verify.map(|_| Digest(blake3::hash(&written()).into()));
        if open.stale.remove(&chunk) {
            leaf.values = vec![0; leaf.values.len()].into();
        }
        let extent = open.job.extent(&leaf);
        open.partials.insert(PartialId::leaf(chunk), leaf);

        let name = open.job.name.clone();
        self.totals.names.entry(job).or_insert_with(|| name.clone());
        self.totals.proven.insert((name, self.processes[node.pid].site));
        let (computed, count) = self.totals.computed.entry(job).or_default();
        let site = &mut self.totals.sites[self.processes[node.pid].site];
        (site.chunks, site.busy, site.last_end) = (site.chunks + 1, site.busy + took, self.now);
        site.computed.insert(chunk..chunk + 1);
        site.repeated += u64::from(computed.contains(chunk));
        *count += u64::from(!computed.contains(chunk));
        computed.insert(chunk..chunk + 1);
        let count = *count;
        let moments = [(Phase::Midway, 50), (Phase::Reduce, 99), (Phase::Save, 100)];
        moments
            .into_iter()
            .filter(|(_, percent)| count == (chunks * percent).div_ceil(100))
            .for_each(|(m, _)| self.reach(m));
        Computed { extent, took, stderr: String::new(), digest }
    }

    /// Reads the parts one by one, from the last.
    fn combine(&mut self, mut combine: Combine) {
        let Combine { node, job, .. } = combine;
        let Some(Part { partial, from }) = combine.missing.pop() else {
            let time = self.charge_pass(node, Pass::Add, combine.bytes);
            return self.later(node, time, move |world| world.combined(combine));
        };
        let holder = from.map_or(node, incarnation_at);
        let read = move |world: &mut Self| {
            let (bytes, value) = world.node(holder).read(job, partial)?;
            let sent_bytes = if holder == node { 0 } else { bytes };
            world.totals.bytes_between_nodes += sent_bytes;
            Some((sent_bytes, (bytes, value)))
        };
        self.copy_intra_site(
            (node, holder, self.now + INTRA_SITE_STALL),
            read,
            move |world, found| {
                if found.is_none() && world.is_silent_to(node, holder) {
                    let outcome = Err(CombineFault::Late(partial));
                    let target = combine.target;
                    return world.tell_worker(node, Event::Combined { job, target, outcome });
                }
                let (bytes, value) = found.unzip();
                combine.bytes += bytes.unwrap_or(0);
                combine.found.insert(0, (partial, value));
                world.combine(combine);
            },
        );
    }

    fn combined(&mut self, Combine { node, job, target, found, .. }: Combine) {
        let room = self.has_room(node).map_err(CombineFault::Disk);
        let Some(open) = self.node(node).jobs.get_mut(&job) else { return };
        let outcome = room.and_then(|()| open.job.combine(target, found)).map(|partial| {
            let extent = open.job.extent(&partial);
            open.partials.insert(target, partial);
            extent
        });
        self.tell_worker(node, Event::Combined { job, target, outcome });
    }
}
