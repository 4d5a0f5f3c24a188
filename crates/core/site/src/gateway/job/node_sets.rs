//! Chunks that span several nodes.
//!
//! Such an attempt is its first node's. The others, its helpers, each hold a slot for as long as it
//! lasts. A node set is placed whole on free slots, or all its nodes are reserved at once, so that
//! two jobs can never each hold part of what the other needs.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
};

use gridspan_catalog::tuning::SLICE;
use gridspan_model::{Chunk, HostId, NodeId};
use gridspan_protocol::message::{NodeSet, ToNode};

use super::{Placed, SiteJob, placement::Kind};
use crate::gateway::{
    context::Context,
    node_table::{Access, Node},
    slices::{Budget, Walk},
};

/// The helpers of one job's attempts.
#[derive(Default)]
pub struct NodeSets {
    /// By each helper's chunk and node: the attempt's node.
    helpers: BTreeMap<(Chunk, NodeId), NodeId>,
    /// Attempts that have lost a node, and have yet to be recalled from the rest.
    broken: Vec<(Chunk, NodeId)>,
    /// The nodes that came nearest to taking a chunk when they were last looked at.
    shortlist: Vec<NodeId>,
    /// How far the node table's vacancies, and its hosts, have been read for that list.
    cursor: u64,
    hosts: Walk<HostId>,
}

impl NodeSets {
    pub fn helper_count(&self) -> usize {
        self.helpers.len()
    }

    /// The node whose attempt this one helps with.
    pub fn first_node(&self, chunk: Chunk, helper: NodeId) -> Option<NodeId> {
        self.helpers.get(&(chunk, helper)).copied()
    }

    pub fn helpers_of(&self, chunk: Chunk, first: NodeId) -> Vec<NodeId> {
        let all = self.helpers.range((chunk, NodeId(0))..=(chunk, NodeId(u64::MAX)));
        all.filter(|&(_, &it)| it == first).map(|(&(_, helper), _)| helper).collect()
    }

    /// The node has gone, with its task for this chunk. Says whether it was a helper.
    pub fn lose(&mut self, chunk: Chunk, node: NodeId) -> bool {
        let first = self.helpers.remove(&(chunk, node));
        let has_node_set = first.is_some() || !self.helpers_of(chunk, node).is_empty();
        self.broken.extend(has_node_set.then_some((chunk, first.unwrap_or(node))));
        first.is_some()
    }
}

impl SiteJob {
    pub fn node_set_size(&self) -> usize {
        self.request.needs.nodes.get() as usize
    }

    /// The shortlist, the nodes that have gained room and the next of all the others, best first.
    fn best_nodes<'a>(&mut self, cx: &'a Context) -> Vec<(&'a Node, Access)> {
        let count = self.node_set_size() + SLICE / 16;
        let NodeSets { shortlist, cursor, hosts, .. } = &mut self.node_sets;
        if hosts.is_over() {
            *hosts = Walk::default();
        }
        let next = cx.node_table.next_hosts(hosts, &mut Budget(count));
        let next = next.into_iter().flat_map(|hosts| cx.node_table.on_hosts(hosts));
        let new = cx.node_table.vacancies_since(cursor).take(count).chain(next);
        let ids: BTreeSet<NodeId> =
            new.map(|it| it.hello.node).chain(shortlist.drain(..)).collect();
        let nodes = ids.into_iter().filter_map(|id| cx.node_table.get(id));
        let mut nodes: Vec<_> = nodes.map(|it| (it, self.access(cx, it))).collect();
        nodes.retain(|&(_, access)| access != Access::No);
        nodes.sort_by_key(|&(node, access)| {
            (access != Access::Now, self.health.suspects(node.hello.node))
        });
        self.node_sets.shortlist.extend(nodes.iter().take(count).map(|(it, _)| it.hello.node));
        nodes
    }

    /// As [`place`](Self::place).
    pub(super) fn place_node_set(
        &mut self,
        cx: &mut Context,
        may_reserve: impl Fn(u64) -> bool,
    ) -> Option<Placed> {
        self.recall_broken_node_sets(cx);
        let (now, size) = (cx.site.now, self.node_set_size());
        let nodes = self.best_nodes(cx);
        let free =
            || nodes.iter().take_while(|(_, access)| *access == Access::Now).map(|&(node, _)| node);
        for kind in [Kind::Repeat, Kind::First] {
            let lead = |node| Some((node, self.chunk_for(now, kind, node)?));
            let has_it =
                |node: &Node, chunk| node.tasks().any(|it| (it.job, it.chunk) == (cx.job, chunk));
            let Some((first, chunk)) =
                free().filter_map(lead).find(|&(node, it)| !has_it(node, it))
            else {
                continue;
            };
            let may_help =
                |node: &&Node| node.hello.node != first.hello.node && !has_it(node, chunk);
            // Nodes that can only help go first, which leaves the others to lead more node sets.
            let mut helpers: Vec<_> = free().filter(may_help).collect();
            helpers.sort_by_key(|it| (self.health.suspects(it.hello.node), self.can_lead(now, it)));
            let node_set: Vec<_> = [first].into_iter().chain(helpers).take(size).collect();
            if node_set.len() == size {
                let node_set: Vec<_> = node_set.iter().map(|it| it.hello.node).collect();
                self.dispatch_node_set(cx, chunk, &node_set);
                return Some(Placed::Chunk(node_set[0]));
            }
        }
        let reserved: Vec<NodeId> =
            cx.node_table.reserved_for(cx.job).map(|(node, _)| node).collect();
        let charge_of = |&(node, access): &(&Node, Access)| match access {
            _ if reserved.contains(&node.hello.node) => None,
            Access::Now => Some((node.hello.node, node.charge(&self.request))),
            Access::Later(charge) => Some((node.hello.node, charge)),
            Access::No => None,
        };
        let missing = size.saturating_sub(reserved.len());
        // A node that can only help is about to leave, and is not worth waiting with.
        let lasting = || nodes.iter().filter(|(node, _)| self.can_lead(now, node));
        let wanted: Vec<_> = lasting().filter_map(charge_of).take(missing).collect();
        if wanted.len() < missing || lasting().filter(|it| it.1 == Access::Now).count() >= size {
            reserved.into_iter().for_each(|node| cx.node_table.unreserve(node));
            return None;
        }
        if missing == 0
            || reserved.is_empty() && !may_reserve(wanted.iter().map(|(_, it)| it).sum())
        {
            return None;
        }
        wanted
            .into_iter()
            .for_each(|(node, charge)| cx.node_table.reserve(node, &self.request, charge));
        Some(Placed::Reservation)
    }

    fn dispatch_node_set(&mut self, cx: &mut Context, chunk: Chunk, node_set: &[NodeId]) {
        let (job, first) = (cx.job, node_set[0]);
        // Other nodes than those that were reserved may have come free first.
        let reserved: Vec<_> = cx.node_table.reserved_for(job).collect();
        reserved.into_iter().for_each(|(node, _)| cx.node_table.unreserve(node));
        self.prefetcher.draw(chunk);
        self.begin_attempt(cx, first, chunk);
        for &helper in &node_set[1..] {
            cx.node_table.assign(helper, &self.request, chunk);
            self.node_sets.helpers.insert((chunk, helper), first);
        }
        let attempt =
            BuildHasherDefault::<DefaultHasher>::new().hash_one((job, chunk, first, cx.site.now.0));
        let address =
            |&node: &NodeId| cx.node_table.get(node).expect("it was just chosen").hello.address;
        let nodes: std::sync::Arc<[_]> = node_set.iter().map(address).collect();
        for (rank, &node) in (0..).zip(node_set) {
            self.describe_job(cx, node);
            cx.tell(
                node,
                ToNode::Join {
                    job,
                    chunk,
                    node_set: NodeSet { attempt, nodes: nodes.clone(), rank },
                },
            );
        }
    }

    /// Frees the helpers of an attempt that has ended.
    pub(super) fn dismiss_helpers(&mut self, cx: &mut Context, chunk: Chunk, first: NodeId) {
        for helper in self.node_sets.helpers_of(chunk, first) {
            self.node_sets.helpers.remove(&(chunk, helper));
            cx.node_table.end(helper, cx.job, chunk);
            cx.tell(helper, ToNode::Abandon { job: cx.job, chunk });
        }
    }

    /// The chunk of a node set that has lost a node waits again, and nobody is blamed.
    pub(super) fn recall_broken_node_sets(&mut self, cx: &mut Context) {
        for (chunk, first) in std::mem::take(&mut self.node_sets.broken) {
            self.recall(cx, first, chunk);
        }
    }
}
