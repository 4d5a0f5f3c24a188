//! A leader's nodes: which are alive, what each is running or has queued, and which have room.
//!
//! Nothing that follows a node's message looks at any host but that node's.

mod loads;
mod node;
mod quotas;
#[cfg(test)]
pub mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridspan_catalog::tuning::{HEARTBEAT_TIMEOUT, LONGEST_COUNTED_TICK};
use gridspan_model::{Chunk, HostId, JobId, NodeId, Time, User};
use gridspan_protocol::{gang::NodeGroup, message::Hello};
pub use node::*;

use super::slices::{Budget, Slice, Walk};

/// The nodes of one site, and the account of their slots.
#[derive(Default)]
pub struct NodeTable {
    nodes: BTreeMap<NodeId, Node>,
    /// Those that have been asked what they hold, and have not answered.
    unanswered: BTreeMap<NodeId, Hello>,
    hosts: BTreeMap<HostId, BTreeSet<NodeId>>,
    /// The nodes with a free core, in the order in which each last changed for the better.
    vacancies: BTreeMap<u64, NodeId>,
    next_vacancy: u64,
    reservations: BTreeSet<(JobId, NodeId)>,
    usage: UsageTable,
    pub quotas: quotas::Quotas,
    pub loads: loads::Loads,
    /// Tasks that have started, of which their jobs have yet to be told.
    started: Vec<(NodeId, Task)>,
    /// For how long this leader has been listening. It stands still while the leader does, and runs
    /// slowly while the leader is behind with its nodes' messages.
    awake: Duration,
    /// How many nodes of each kind each MPI job keeps from the others. None is empty.
    groups: Vec<NodeGroup>,
}

/// The cores that a job or a user is charged for.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Usage {
    pub running: u64,
    pub reserved: u64,
}

#[derive(Debug, Default, PartialEq)]
struct UsageTable {
    jobs: BTreeMap<JobId, Usage>,
    users: BTreeMap<User, Usage>,
}

/// Whether a job may start a chunk on a node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Access {
    Now,
    /// Once other jobs' chunks have ended. Reserving the node has this charge.
    Later(u64),
    No,
}

impl UsageTable {
    fn amend(&mut self, job: JobId, user: User, change: impl Fn(&mut Usage)) {
        fn amend<K: Ord + Copy>(map: &mut BTreeMap<K, Usage>, key: K, change: impl Fn(&mut Usage)) {
            let usage = map.entry(key).or_default();
            change(usage);
            if *usage == Usage::default() {
                map.remove(&key);
            }
        }
        amend(&mut self.jobs, job, &change);
        amend(&mut self.users, user, &change);
    }
}

impl NodeTable {
    pub fn get(&self, node: NodeId) -> Option<&Node> {
        self.nodes.get(&node)
    }

    fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.values()
    }

    /// All the nodes, each host's together.
    pub fn by_host(&self) -> impl Iterator<Item = &Node> {
        self.hosts.values().flatten().map(|node| &self.nodes[node])
    }

    /// The next hosts of a walk over all of them.
    pub fn next_hosts(
        &self,
        walk: &mut Walk<HostId>,
        budget: &mut Budget,
    ) -> Option<Slice<HostId>> {
        walk.next_slice(budget, |hosts| self.hosts.range(hosts).map(|(&id, it)| (id, it.len())))
    }

    pub fn on_hosts(&self, hosts: Slice<HostId>) -> impl Iterator<Item = &Node> {
        self.hosts.range(hosts).flat_map(|(_, nodes)| nodes).map(|node| &self.nodes[node])
    }

    pub fn on_host(&self, host: HostId) -> impl Iterator<Item = &Node> {
        self.hosts.get(&host).into_iter().flatten().map(|node| &self.nodes[node])
    }

    pub fn count(&self) -> u64 {
        self.nodes.len() as u64
    }

    pub fn groups(&self) -> &[NodeGroup] {
        &self.groups
    }

    /// The MPI job that keeps other MPI jobs from the node.
    pub fn holder(&self, node: &Node) -> Option<JobId> {
        self.co_located(node).find_map(|it| Some(it.ranks?.gang.job))
    }

    /// Takes a node out of its group before it changes, or puts it back afterwards. So it does with
    /// the nodes of its host that cannot isolate users, whose holder may change with it.
    fn count_groups(&mut self, id: NodeId, host: HostId, change: i32) {
        let mut groups = std::mem::take(&mut self.groups);
        let is_affected =
            |node: &&Node| node.hello.node == id || !node.hello.resources.isolates_users;
        for node in self.on_host(host).filter(is_affected) {
            let (resources, held_by) = (&node.hello.resources, self.holder(node));
            let is_alike = |group: &&mut NodeGroup| {
                group.held_by == held_by
                    && (group.resources == *resources
                        || group.resources.can_stand_in_for(resources)
                            && resources.can_stand_in_for(&group.resources))
            };
            match groups.iter_mut().find(is_alike) {
                Some(group) => group.nodes = group.nodes.strict_add_signed(change),
                None => {
                    assert_eq!(change, 1, "every node is in a group");
                    groups.push(NodeGroup { resources: resources.clone(), held_by, nodes: 1 });
                }
            }
        }
        groups.retain(|group| group.nodes > 0);
        self.groups = groups;
    }

    pub fn usage_of_job(&self, job: JobId) -> Usage {
        self.usage.jobs.get(&job).copied().unwrap_or_default()
    }

    pub fn usage_of_user(&self, user: User) -> Usage {
        self.usage.users.get(&user).copied().unwrap_or_default()
    }

    /// The charges of all the running tasks.
    pub fn running(&self) -> u64 {
        self.usage.users.values().map(|usage| usage.running).sum()
    }

    pub fn all_answered(&self) -> bool {
        self.unanswered.is_empty()
    }

    pub fn count_unanswered(&self) -> u64 {
        self.unanswered.len() as u64
    }

    pub fn request_inventory(&mut self, hello: Hello) {
        self.unanswered.insert(hello.node, hello);
    }

    pub fn admit(&mut self, hello: Hello, jobs: BTreeSet<JobId>) {
        let (id, host) = (hello.node, hello.host);
        self.count_groups(id, host, -1);
        self.hosts.entry(hello.host).or_default().insert(id);
        let earlier = self.nodes.insert(id, Node::new(hello, jobs, self.awake));
        assert!(earlier.is_none(), "a node is removed before it is admitted again");
        self.count_groups(id, host, 1);
        self.announce(id);
    }

    /// Takes the node out, whether it has answered or not. Returns its tasks.
    pub fn remove(&mut self, id: NodeId) -> Option<(Hello, Vec<Task>)> {
        self.unreserve(id);
        let Some(host) = self.get(id).map(|node| node.hello.host) else {
            return self.unanswered.remove(&id).map(|hello| (hello, Vec::new()));
        };
        self.count_groups(id, host, -1);
        let node = self.nodes.remove(&id)?;
        self.loads.forget(id, |_| true);
        node.vacancy.inspect(|key| _ = self.vacancies.remove(key));
        for task in &node.running {
            self.usage.amend(task.job, task.user, |usage| usage.running -= task.charge);
            self.quotas.end(task);
        }

        self.hosts.extract_if(host..=host, |_, it| it.remove(&id) && it.is_empty()).for_each(drop);
        self.count_groups(id, host, 1);
        self.announce_host(host);
        Some((node.hello, [node.running, node.queued].concat()))
    }

    /// To be called at each tick, with the time since the last.
    pub fn pass_time(&mut self, elapsed: Duration) {
        self.awake += elapsed.min(LONGEST_COUNTED_TICK);
    }

    /// The clock by which nodes are judged to be late.
    pub fn awake(&self) -> Duration {
        self.awake
    }

    /// Notes that the node is alive. Returns false if it has not been admitted, so that its message
    /// is ignored.
    pub fn note_alive(&mut self, id: NodeId) -> bool {
        self.nodes.get_mut(&id).map(|node| node.heard_at = self.awake).is_some()
    }

    pub fn set_time_left(&mut self, now: Time, id: NodeId, left: Option<Duration>) {
        let end = left.and_then(|left| now.0.checked_add(left)).map(Time);
        self.nodes.entry(id).and_modify(|node| node.leaves_at = end);
    }

    pub fn silent(&self, hosts: Slice<HostId>) -> Vec<Hello> {
        let silent =
            self.on_hosts(hosts).filter(|node| self.awake - node.heard_at > HEARTBEAT_TIMEOUT);
        silent.map(|node| node.hello.clone()).collect()
    }

    /// Notes that the node knows of the job, and says whether it did not before.
    pub fn describe_job(&mut self, id: NodeId, job: JobId) -> bool {
        self.nodes.get_mut(&id).is_some_and(|node| node.jobs.insert(job))
    }

    /// Drops all trace on one node of the jobs that have ended, and returns those that it knew.
    pub fn forget(&mut self, id: NodeId, has_ended: impl Fn(JobId) -> bool) -> Vec<JobId> {
        let Some(node) = self.nodes.get_mut(&id) else { return Vec::new() };
        let known = node.jobs.extract_if(.., |&job| has_ended(job)).collect();
        self.loads.forget(id, &has_ended);
        node.queued.retain(|task| !has_ended(task.job));
        let stale: Vec<Task> = node.tasks().filter(|task| has_ended(task.job)).copied().collect();
        if node.reservation.is_some_and(|it| has_ended(it.job)) {
            self.unreserve(id);
        }
        stale.into_iter().for_each(|task| self.end(id, task.job, task.chunk));
        known
    }

    pub fn set_ranks(&mut self, id: NodeId, ranks: Option<Ranks>) {
        self.unreserve(id);
        let Some(host) = self.get(id).map(|node| node.hello.host) else { return };
        self.count_groups(id, host, -1);
        self.node_mut(id).ranks = ranks;
        self.count_groups(id, host, 1);
        self.announce_co_located(id);
    }

    /// The node itself, and on a host that cannot isolate users all the host's nodes.
    pub fn co_located<'a>(&'a self, node: &'a Node) -> impl Iterator<Item = &'a Node> {
        let is_isolated = node.hello.resources.isolates_users;
        let host = (!is_isolated).then(|| self.on_host(node.hello.host));
        host.into_iter().flatten().chain(is_isolated.then_some(node))
    }

    /// Whether the node's host cannot isolate users, and has ranks or a reservation of another's.
    fn is_barred(&self, node: &Node, request: &ResourceRequest) -> bool {
        let bars = |other: &Node| other.reservation.is_some_and(|it| it.user != request.user);
        !node.hello.resources.isolates_users && self.co_located(node).any(bars)
            || self.is_barred_by_ranks(node, request)
    }

    /// A host that cannot isolate users runs nothing beside ranks but the jobs that they submit.
    pub fn is_barred_by_ranks(&self, node: &Node, request: &ResourceRequest) -> bool {
        let bars = |other: &Node| other.ranks.is_some_and(|it| Some(it.gang.job) != request.parent);
        !node.hello.resources.isolates_users && self.co_located(node).any(bars)
    }

    /// The cores of the node and its sharers.
    pub fn cores_shared(&self, node: &Node) -> u64 {
        self.co_located(node).map(|it| u64::from(it.capacity().cores)).sum()
    }

    /// The tasks that must end before the job may use the node, since their users differ.
    pub fn foreign_tasks<'a>(
        &'a self,
        node: &'a Node,
        request: &'a ResourceRequest,
    ) -> impl Iterator<Item = (NodeId, &'a Task)> {
        let exposed = self.co_located(node).filter(|_| !node.hello.resources.isolates_users);
        let tasks = exposed.flat_map(|it| it.tasks().map(|task| (it.hello.node, task)));
        tasks.filter(|(_, task)| task.user != request.user)
    }

    /// Whether the site's policy lets one more of the job's chunks start there. A job that ranks have
    /// submitted shares their part of a limit only on their nodes, if it can run on those.
    pub fn is_within_quota(&self, node: &Node, request: &ResourceRequest) -> bool {
        let shares_with = |parent: &JobId| {
            let is_lent = |group: &NodeGroup| {
                group.held_by == Some(*parent) && group.resources.slots(&request.needs) > 0
            };
            node.ranks.is_some_and(|ranks| ranks.gang.job == *parent)
                || request.needs.nodes.get() > 1
                || !self.groups().iter().any(is_lent)
        };
        self.quotas.have_room(node, request, request.parent.filter(shares_with))
    }

    pub fn access(&self, node: &Node, request: &ResourceRequest) -> Access {
        let slots = node.slots(request) as usize;
        let reserved_for = node.reservation.map(|it| it.job);
        if slots == 0
            || reserved_for.is_some_and(|it| it != request.job)
            || self.is_barred(node, request)
            || !self.is_within_quota(node, request)
        {
            return Access::No;
        }
        let has_foreign_tasks = self.foreign_tasks(node, request).next().is_some();
        if !has_foreign_tasks && node.free_slots(request) > 0 {
            return Access::Now;
        }
        let is_reserved = self.co_located(node).any(|it| it.reservation.is_some());
        if is_reserved || node.tasks().filter(|task| task.job == request.job).count() >= slots {
            return Access::No;
        }
        Access::Later(if has_foreign_tasks {
            self.cores_shared(node)
        } else {
            node.charge(request)
        })
    }

    /// Whether a chunk that `ends_at` may use what is free of a reserved node, and delay nobody.
    pub fn may_backfill(
        &self,
        node: &Node,
        request: &ResourceRequest,
        ends_at: impl Fn() -> Option<Time>,
    ) -> bool {
        let leaves_time = |it: Reservation| ends_at().is_some_and(|end| end < it.fits_at);
        node.reservation.is_some_and(leaves_time)
            && node.free_slots(request) > 0
            && self.is_within_quota(node, request)
            && self.foreign_tasks(node, request).next().is_none()
            && !self.is_barred(node, request)
    }

    pub fn expect_fit(&mut self, id: NodeId, at: Time) {
        self.node_mut(id).reservation.iter_mut().for_each(|it| it.fits_at = at);
    }

    /// Whether the job may queue a chunk behind those that run there.
    pub fn may_queue(&self, node: &Node, request: &ResourceRequest) -> bool {
        node.ranks.is_none()
            // A queued chunk would start in any slot that came free, whatever its limit.
            && self.quotas.limit(request).is_none()
            && node.tasks().any(|task| task.job == request.job)
            && self.co_located(node).all(|it| it.reservation.is_none())
            && !self.is_barred(node, request)
    }

    pub fn reserve(&mut self, id: NodeId, request: &ResourceRequest, charge: u64) {
        let (node, job, user) = (self.node_mut(id), request.job, request.user);
        let earlier =
            node.reservation.replace(Reservation { job, user, charge, fits_at: Time::default() });
        assert!(earlier.is_none(), "a node is reserved for one job at a time");
        self.reservations.insert((job, id));
        self.usage.amend(job, user, |usage| usage.reserved += charge);
    }

    /// The nodes that are reserved for the job, with the charge of each.
    pub fn reserved_for(&self, job: JobId) -> impl Iterator<Item = (NodeId, u64)> {
        let nodes = self.reservations.range((job, NodeId(0))..=(job, NodeId(u64::MAX)));
        nodes.filter_map(|&(_, id)| Some((id, self.nodes[&id].reservation?.charge)))
    }

    pub fn unreserve(&mut self, id: NodeId) {
        let Some(it) = self.nodes.get_mut(&id).and_then(|node| node.reservation.take()) else {
            return;
        };
        self.reservations.remove(&(it.job, id));
        self.usage.amend(it.job, it.user, |usage| usage.reserved -= it.charge);
        self.announce_co_located(id);
    }

    /// The chunk starts at once if it fits, and otherwise waits its turn on the node.
    pub fn assign(&mut self, id: NodeId, request: &ResourceRequest, chunk: Chunk) {
        let (node, job, user) = (self.node_mut(id), request.job, request.user);
        let (demand, charge) = (node.demand(request), node.charge(request));
        node.queued.push(Task { job, chunk, parent: request.parent, user, demand, charge });
        let co_located = self.co_located(&self.nodes[&id]);
        let kept = co_located.filter(|it| it.reservation.is_some_and(|it| it.job == job));
        for node in kept.map(|it| it.hello.node).collect::<Vec<_>>() {
            self.unreserve(node);
        }
        self.start_queued(id);
        if !self.nodes[&id].has_room() {
            self.announce(id);
        }
    }

    /// Frees what an attempt held.
    pub fn end(&mut self, id: NodeId, job: JobId, chunk: Chunk) {
        self.loads.end(id, job, chunk);
        let node = self.node_mut(id);
        let is_it = |task: &Task| (task.job, task.chunk) == (job, chunk);
        node.queued.retain(|task| !is_it(task));
        if let Some(place) = node.running.iter().position(is_it) {
            let task = node.running.swap_remove(place);
            node.used = node.used - task.demand;
            self.usage.amend(job, task.user, |usage| usage.running -= task.charge);
            self.quotas.end(&task);
        }
        self.start_queued(id);
        self.announce_co_located(id);
    }

    fn start_queued(&mut self, id: NodeId) {
        for &task in self.nodes.get_mut(&id).expect("it has tasks").start_queued() {
            self.usage.amend(task.job, task.user, |usage| usage.running += task.charge);
            self.quotas.start(&task);
            self.started.push((id, task));
        }
    }

    pub fn take_started(&mut self) -> Vec<(NodeId, Task)> {
        std::mem::take(&mut self.started)
    }

    /// The nodes with room that have changed since `cursor`, which moves past each one that is
    /// read.
    pub fn vacancies_since<'a>(&'a self, cursor: &'a mut u64) -> impl Iterator<Item = &'a Node> {
        self.vacancies.range(*cursor..).map(|(key, node)| {
            *cursor = key + 1;
            &self.nodes[node]
        })
    }

    pub fn has_vacancies_since(&self, cursor: u64) -> bool {
        self.vacancies.last_key_value().is_some_and(|(&last, _)| last >= cursor)
    }

    /// Has every job look at the host's nodes again.
    pub fn announce_host(&mut self, host: HostId) {
        let nodes: Vec<NodeId> = self.on_host(host).map(|node| node.hello.node).collect();
        nodes.into_iter().for_each(|node| self.announce(node));
    }

    fn announce_co_located(&mut self, id: NodeId) {
        match &self.nodes[&id].hello {
            hello if hello.resources.isolates_users => self.announce(id),
            hello => self.announce_host(hello.host),
        }
    }

    fn announce(&mut self, id: NodeId) {
        let node = self.nodes.get_mut(&id).expect("only known nodes change");
        node.vacancy.take().inspect(|key| _ = self.vacancies.remove(key));
        if node.has_room() {
            node.vacancy = Some(self.next_vacancy);
            self.vacancies.insert(self.next_vacancy, id);
            self.next_vacancy += 1;
        }
    }

    fn node_mut(&mut self, id: NodeId) -> &mut Node {
        self.nodes.get_mut(&id).expect("only known nodes have tasks")
    }

    /// Asserts that no node is overbooked and that the totals add up. Returns the number of tasks.
    pub fn check(&self) -> usize {
        self.nodes().for_each(Node::check);
        let running =
            self.nodes().flat_map(|node| &node.running).map(|task| task.charge).sum::<u64>();
        assert_eq!(running, self.usage.jobs.values().map(|usage| usage.running).sum::<u64>());
        assert_eq!(running, self.running());
        assert_eq!(self.count(), self.groups.iter().map(|it| u64::from(it.nodes)).sum::<u64>());
        self.nodes().map(|node| node.running.len() + node.queued.len()).sum()
    }
}
