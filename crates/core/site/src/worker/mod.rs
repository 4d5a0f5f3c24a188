//! A node: it decides nothing, and does what its site's leader says.

mod interface;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use gridspan_model::{
    Capacity, Chunk, Digest, Epoch, Extent, JobId, PartialId, Peer, Resources, User, policy::Terms,
};
use gridspan_protocol::{
    gang::GangId,
    message::{ChunkFault, Computed, FromNode, JobInventory, NodeSet, ToNode},
};
pub use interface::*;

/// How often a node tells its leader that it is alive.
pub const TICK: Duration = gridspan_catalog::tuning::HEARTBEAT_INTERVAL;

/// The decisions of one node process: it loads the chunks that it is given, and runs as many at
/// once as fit.
pub struct Worker {
    capacity: Capacity,
    isolates_users: bool,
    /// The highest epoch seen, so that earlier leaders are ignored.
    epoch: Epoch,
    leader: Option<Peer>,
    jobs: BTreeMap<JobId, WorkerJob>,
    /// The chunks that it has been given, in the order of dispatch.
    queue: Vec<Task>,
    /// The gang that it has joined, and what that holds of it.
    gang: Option<(GangId, Capacity)>,
    /// While a gang waits for the node's chunks to end: the jobs whose chunks it need not wait for.
    draining_except: Option<Vec<JobId>>,
    time_left: Option<Duration>,
    /// The site's, by the latest policy of which any gateway has told it.
    terms: Arc<Terms>,
    effects: VecDeque<Effect>,
}

struct WorkerJob {
    owner: User,
    /// What one of its chunks takes of this node.
    demand: Capacity,
    prepared: bool,
    partials: BTreeMap<PartialId, Extent>,
    /// Under `--verify`, for those of the partials that are single outputs.
    digests: BTreeMap<Chunk, Digest>,
    combining: BTreeSet<PartialId>,
}

struct Task {
    job: JobId,
    chunk: Chunk,
    stage: Stage,
    node_set: Option<NodeSet>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Loading,
    Loaded,
    Running,
}

impl Worker {
    pub fn new(resources: &Resources) -> Self {
        Self {
            capacity: resources.capacity,
            isolates_users: resources.isolates_users,
            epoch: Epoch::default(),
            leader: None,
            jobs: BTreeMap::new(),
            queue: Vec::new(),
            gang: None,
            draining_except: None,
            time_left: None,
            terms: Arc::default(),
            effects: VecDeque::new(),
        }
    }

    pub fn handle(&mut self, event: Event) {
        match event {
            Event::Tick => self.send(FromNode::Heartbeat(self.time_left)),
            Event::TimeLeft(left) => self.time_left = left,
            Event::Told(gateway, ToNode::Lead(epoch)) => self.follow(gateway, epoch),
            Event::Told(_, ToNode::Terms(terms)) => {
                if !terms.are_outdated && !terms.lag_behind(self.terms.edition) {
                    self.terms = terms;
                }
            }
            Event::ShutOut if self.leader.is_some() => {}
            Event::ShutOut => {
                while let Some(&job) = self.jobs.keys().next() {
                    self.forget(job);
                }
            }
            Event::Told(gateway, command) if self.leader == Some(gateway) => {
                self.apply_command(gateway, command)
            }
            Event::Told(..) => {}
            Event::SessionEnded(gateway) => drop(self.leader.take_if(|leader| *leader == gateway)),
            Event::RanksEnded(gang) => {
                self.gang.take_if(|(joined, _)| *joined == gang);
                self.send(FromNode::RanksEnded(gang));
            }
            Event::Prepared { job, outcome } => {
                if let Some(state) = self.jobs.get_mut(&job) {
                    state.prepared = outcome.is_ok();
                    self.send(FromNode::Prepared { job, outcome });
                }
            }
            Event::Loaded { job, chunk, outcome: Ok(()) } => self.loaded(job, chunk),
            Event::Loaded { job, chunk, outcome: Err(fault) } => self.ran(job, chunk, Err(fault)),
            Event::Idle { job, chunk, idle_for } => {
                self.send(FromNode::Idle { job, chunk, idle_for })
            }
            Event::Ran { job, chunk, outcome } => self.ran(job, chunk, outcome),
            Event::Combined { job, target, outcome } => {
                if let Some(state) = self.jobs.get_mut(&job) {
                    state.combining.remove(&target);
                    state.partials.extend(outcome.iter().map(|extent| (target, extent.clone())));
                    self.send(FromNode::Combined { job, target, outcome });
                }
            }
        }
        if self.leader.is_none() {
            self.abandon_what_is_barred();
        }
        self.run_next();
        let is_drained = |children: &mut Vec<_>| {
            let others = self.queue.iter().filter(|task| !children.contains(&task.job));
            let used =
                others.fold(Capacity::default(), |sum, task| sum + self.jobs[&task.job].demand);
            (self.capacity - self.gang.map(|(_, holds)| holds).unwrap_or_default()).holds(used)
        };
        if self.draining_except.take_if(is_drained).is_some() {
            self.effects.push_back(Effect::Drained);
        }
    }

    /// Whether it has no chunk, no rank and no partial, so that nothing is lost if it leaves.
    pub fn is_idle(&self) -> bool {
        let holds_nothing = |job: &WorkerJob| job.partials.is_empty() && job.combining.is_empty();
        self.queue.is_empty() && self.gang.is_none() && self.jobs.values().all(holds_nothing)
    }

    pub fn has_ranks(&self) -> bool {
        self.gang.is_some()
    }

    pub fn leader(&self) -> Option<Peer> {
        self.leader
    }

    pub fn poll(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    fn send(&mut self, message: FromNode) {
        self.effects.extend(self.leader.map(|leader| Effect::Say(leader, message)));
    }

    fn follow(&mut self, gateway: Peer, epoch: Epoch) {
        if epoch < self.epoch {
            return;
        }
        (self.leader, self.epoch) = (Some(gateway), epoch);
        // The gateway that these were coming from may be frozen, or may have let them go.
        // And only the leader that formed a node set knows of it.
        self.abandon(|task| task.stage == Stage::Loading || task.node_set.is_some());
        self.send(FromNode::Inventory(self.inventory(), self.time_left));
    }

    fn inventory(&self) -> BTreeMap<JobId, JobInventory> {
        let inventory = |(&id, job): (&JobId, &WorkerJob)| {
            let dispatched = self.queue.iter().filter(|t| t.job == id).map(|t| t.chunk).collect();
            let partials = job.partials.clone();
            let digests = job.digests.clone();
            let prepared = job.prepared;
            (id, JobInventory { prepared, dispatched, partials, digests, ranks: None })
        };
        let ranks = self.gang.map(|(it, holds)| {
            (
                it.job,
                JobInventory { ranks: Some((it.incarnation, holds)), ..JobInventory::default() },
            )
        });
        self.jobs.iter().map(inventory).chain(ranks).collect()
    }

    fn apply_command(&mut self, leader: Peer, command: ToNode) {
        match command {
            ToNode::Describe { job, work, chunks, owner } if !self.jobs.contains_key(&job) => {
                let (demand, (partials, digests, combining)) =
                    (work.needs.on(self.capacity), Default::default());
                self.jobs.insert(
                    job,
                    WorkerJob { owner, demand, prepared: false, partials, digests, combining },
                );
                self.effects.push_back(Effect::Open { job, work, chunks, owner });
            }
            ToNode::Prepare { job, place, peers } if self.jobs.contains_key(&job) => {
                let from = Upstreams { leader, place, peers };
                self.effects.push_back(Effect::Prepare { job, from });
            }
            ToNode::Compute { job, chunk } => self.accept(leader, job, chunk, None),
            ToNode::Join { job, chunk, node_set } => {
                self.accept(leader, job, chunk, Some(node_set))
            }
            ToNode::Abandon { job, chunk } => self.abandon(|t| t.job == job && t.chunk == chunk),
            ToNode::Combine { job, target, parts }
                if self.jobs.get_mut(&job).is_some_and(|state| state.combining.insert(target)) =>
            {
                self.effects.push_back(Effect::Combine { job, target, parts });
            }
            ToNode::Discard { job, partial }
                if self.jobs.get_mut(&job).and_then(|s| s.partials.remove(&partial)).is_some() =>
            {
                if partial == PartialId::leaf(partial.first_chunk()) {
                    let chunk = partial.first_chunk();
                    self.jobs.entry(job).and_modify(|it| _ = it.digests.remove(&chunk));
                }
                self.effects.push_back(Effect::Discard { job, partial });
            }
            ToNode::LaunchRanks { gang, holds, children } => {
                (self.gang, self.draining_except) = (Some((gang, holds)), Some(children));
                self.effects.push_back(Effect::LaunchRanks(gang, leader));
            }
            ToNode::Forget(job) if self.jobs.contains_key(&job) => self.forget(job),
            _ => {}
        }
    }

    fn forget(&mut self, job: JobId) {
        self.abandon(|task| task.job == job);
        self.jobs.remove(&job);
        self.effects.push_back(Effect::Close(job));
    }

    /// That is a leader's task, but a site that is cut off gets no new one.
    fn abandon_what_is_barred(&mut self) {
        let is_barred = |(&id, job): (&JobId, &WorkerJob)| {
            self.terms.limit(id, job.owner).filter(|limit| !limit.holds(job.demand)).map(|_| id)
        };
        let barred = BTreeSet::from_iter(self.jobs.iter().filter_map(is_barred));
        self.abandon(|task| barred.contains(&task.job));
    }

    fn accept(&mut self, leader: Peer, job: JobId, chunk: Chunk, node_set: Option<NodeSet>) {
        if self.jobs.contains_key(&job) && self.position(job, chunk).is_none() {
            let has_input = node_set.as_ref().is_none_or(|node_set| node_set.rank == 0);
            let stage = if has_input { Stage::Loading } else { Stage::Loaded };
            self.queue.push(Task { job, chunk, stage, node_set });
            self.effects.extend(has_input.then_some(Effect::Load { job, chunk, from: leader }));
        }
    }

    fn position(&self, job: JobId, chunk: Chunk) -> Option<usize> {
        self.queue.iter().position(|task| task.job == job && task.chunk == chunk)
    }

    fn abandon(&mut self, unwanted: impl Fn(&Task) -> bool) {
        let dropped = self.queue.extract_if(.., |task| unwanted(task));
        self.effects.extend(dropped.map(|Task { job, chunk, .. }| Effect::Abandon { job, chunk }));
    }

    fn loaded(&mut self, job: JobId, chunk: Chunk) {
        if let Some(position) = self.position(job, chunk) {
            self.queue[position].stage = Stage::Loaded;
            self.send(FromNode::Loaded { job, chunk });
        }
    }

    fn ran(&mut self, job: JobId, chunk: Chunk, outcome: Result<Computed, ChunkFault>) {
        let (Some(position), Some(state)) = (self.position(job, chunk), self.jobs.get_mut(&job))
        else {
            return;
        };
        self.queue.remove(position);
        match &outcome {
            Ok(computed) => {
                state.partials.insert(PartialId::leaf(chunk), computed.extent.clone());
                state.digests.extend(computed.digest.map(|digest| (chunk, digest)));
            }
            Err(fault) => state.prepared &= *fault != ChunkFault::Unprepared,
        }
        self.send(FromNode::Computed { job, chunk, outcome });
    }

    /// Gives the free capacity to chunks in the order of their dispatch, as the leader's account
    /// does, and starts those of them that are loaded.
    fn run_next(&mut self) {
        let running = self.queue.iter().filter(|task| task.stage == Stage::Running);
        let (mut free, mut user) = (self.capacity, None);
        for job in running.map(|task| &self.jobs[&task.job]) {
            (free, user) = (free - job.demand, Some(job.owner));
        }
        for task in self.queue.iter_mut().filter(|task| task.stage != Stage::Running) {
            let job = &self.jobs[&task.job];
            let may_share = self.isolates_users || user.is_none_or(|user| user == job.owner);
            if !(free.holds(job.demand) && may_share) {
                continue;
            }
            (free, user) = (free - job.demand, Some(job.owner));
            if task.stage == Stage::Loaded {
                task.stage = Stage::Running;
                let (job, chunk, node_set) = (task.job, task.chunk, task.node_set.clone());
                self.effects.push_back(Effect::Run { job, chunk, node_set });
            }
        }
    }
}
