//! Which job a node works for. A chunk that never ends must not keep the other jobs from a site.

use gridspan_model::Time;

use super::Leader;
use crate::gateway::{
    context::Surroundings,
    job::Job,
    roster::{Grant, Node},
};

impl Leader {
    /// Each node that wants work gets it from the job that is furthest below its fair share.
    pub(super) fn grant(&mut self, site: &mut Surroundings, mut refusals: usize) {
        let mut after = None;
        while refusals > 0
            && self.jobs.values().any(Job::has_work_ready)
            && let Some((turn, node)) = self.roster.next_wanting(site.now, after)
        {
            after = Some(turn);
            let best_offer = |is_contested| {
                let offers = self.jobs.iter().filter_map(|(&id, job)| {
                    let chunk = job.offer(site.now, node, is_contested)?;
                    let would_make_way = job.grants.contains_key(&chunk) && self.is_only_node(node);
                    (!would_make_way).then(|| (job.usage(), id, chunk))
                });
                offers.min_by(|a, b| a.0.total_cmp(&b.0))
            };
            // A job near its end waits for idle nodes, and a long job beside it would leave it none.
            match best_offer(false).and_then(|_| best_offer(true)) {
                Some((_, job, chunk)) => {
                    self.with_job(site, job, |job, cx| job.grant(cx, turn.1, chunk))
                }
                None => refusals -= usize::from(!node.is_idle()),
            }
        }
    }

    /// The nodes whose present chunks seem far from their end, and those chunks.
    fn held_up(&self, now: Time) -> impl Iterator<Item = (&Node, Grant)> {
        self.roster.nodes().filter_map(move |node| {
            let (job, present) = self.present_work(node)?;
            job.holds_up(now, node).then_some((node, present))
        })
    }

    /// One job's endless chunk must not hold back the chunk of another that waits on the same node.
    pub(super) fn free_chunks_behind_other_jobs(&mut self, site: &mut Surroundings) {
        let behind = self.held_up(site.now).flat_map(|(node, present)| {
            let others = node.queue().iter().filter(move |grant| grant.job != present.job);
            others.map(|&grant| (node.hello.node, grant))
        });
        for (node, grant) in behind.collect::<Vec<_>>() {
            self.with_job(site, grant.job, |job, cx| job.take_back(cx, node, grant.chunk));
        }
    }

    /// Nor may second runs of such a chunk keep a small site to themselves.
    pub(super) fn make_way_for_a_job_without_nodes(&mut self, site: &mut Surroundings) {
        let swap = self.held_up(site.now).find_map(|(node, present)| {
            let is_spare = self.jobs[&present.job].is_second_run(node.hello.node, present.chunk);
            let mut without = self.jobs.iter().filter(|(_, job)| is_spare && job.grants.is_empty());
            let offer = without.find_map(|(&id, job)| Some((id, job.offer(site.now, node, true)?)));
            Some((node.hello.node, present, offer?))
        });
        if let Some((node, present, (other, chunk))) = swap {
            self.with_job(site, present.job, |job, cx| job.take_back(cx, node, present.chunk));
            self.with_job(site, other, |job, cx| job.grant(cx, node, chunk));
        }
    }

    /// Whether the job that the node is at has no other here.
    fn is_only_node(&self, node: &Node) -> bool {
        self.present_work(node)
            .is_some_and(|(job, _)| job.grants.values().flatten().all(|&it| it == node.hello.node))
    }

    fn present_work(&self, node: &Node) -> Option<(&Job, Grant)> {
        let present = *node.queue().first()?;
        Some((self.jobs.get(&present.job)?, present))
    }
}
