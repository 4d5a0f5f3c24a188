//! The slots that MPI jobs' ranks take.

use std::{cmp::Reverse, iter};

use gridspan_catalog::tuning::ANSWER_TIME;
use gridspan_model::{Capacity, JobId, NodeId, mpi::Mpi};

use super::Leader;
use crate::gateway::{
    Effect,
    context::SiteContext,
    node_table::{Node, Ranks},
};
use gridspan_protocol::{gang::GangId, message::ToNode};

impl Leader {
    /// Reserves slots for a gang if there are enough, and names the node of each. Whole nodes are
    /// filled in turn, the least busy first. What the ranks leave of a node stays open to chunks.
    pub fn place_ranks(
        &mut self,
        site: &mut SiteContext,
        gang: GangId,
        work: &Mpi,
        slots: u32,
    ) -> Option<Vec<NodeId>> {
        let needs = &work.needs;
        let is_free = |node: &&Node| self.node_table.holder(node).is_none_or(|job| job == gang.job);
        let mut free: Vec<&Node> = self.node_table.by_host().filter(is_free).collect();
        free.retain(|node| {
            work.in_place.iter().all(|terms| !terms.blind.hosts.contains(&node.hello.host))
        });
        free.sort_by_key(|node| {
            let has_notice = node.leaves_at.is_some_and(|end| end - site.now < ANSWER_TIME);
            (has_notice, node.tasks().count(), Reverse(node.hello.resources.slots(needs)))
        });
        let each_slot = free.into_iter().flat_map(|node| {
            iter::repeat_n(node.hello.node, node.hello.resources.slots(needs) as usize)
        });
        let chosen: Vec<NodeId> = each_slot.take(slots as usize).collect();
        if chosen.len() < slots as usize {
            return None;
        }
        let children = self.jobs.iter().filter(|(_, job)| job.request.parent == Some(gang.job));
        let children: Vec<_> = children.map(|(&id, _)| id).collect();
        for slots in chosen.chunk_by(NodeId::eq) {
            let node = self.node_table.get(slots[0]).expect("it was just chosen");
            let holds = match node.hello.resources.isolates_users {
                true => {
                    slots.iter().fold(Capacity::default(), |sum, _| sum + needs.on(node.capacity()))
                }
                false => node.capacity(),
            };
            self.node_table.set_ranks(slots[0], Some(Ranks { gang, holds, since: site.now }));
            let launch = ToNode::LaunchRanks { gang, holds, children: children.clone() };
            site.emit(Effect::Tell(slots[0], launch));
        }
        self.clear_shared_hosts(site, &chosen, &children);
        Some(chosen)
    }

    /// Ranks wait only for their own nodes' chunks. So on a host that cannot isolate users, and
    /// has other node processes, the chunks of those are stopped.
    fn clear_shared_hosts(
        &mut self,
        site: &mut SiteContext,
        placed: &[NodeId],
        children: &[JobId],
    ) {
        let placed = placed.chunk_by(NodeId::eq).filter_map(|slots| self.node_table.get(slots[0]));
        let others = placed
            .flat_map(|node| self.node_table.co_located(node))
            .filter(|it| it.ranks.is_none());
        let tasks = others.flat_map(|node| node.tasks().map(|&task| (node.hello.node, task)));
        let tasks: Vec<_> = tasks.filter(|(_, task)| !children.contains(&task.job)).collect();
        for (node, task) in tasks {
            self.with_job(site, task.job, |job, cx| job.recall(cx, node, task.chunk));
        }
    }

    /// Lets the job use the nodes of `parent`'s ranks, which have attached to it.
    pub(super) fn lend_ranks_nodes(&mut self, job: JobId, parent: JobId) {
        let Some(job) = self.jobs.get_mut(&job) else { return };
        if job.request.parent.replace(parent) != Some(parent) {
            let lent = self.node_table.by_host().filter(|node| node.ranks.is_some());
            for host in Vec::from_iter(lent.map(|node| node.hello.host)) {
                self.node_table.announce_host(host);
            }
        }
    }

    pub(super) fn release(&mut self, node: NodeId, gang: GangId) {
        if self.node_table.get(node).and_then(|node| node.ranks).is_some_and(|it| it.gang == gang) {
            self.node_table.set_ranks(node, None);
        }
    }
}
