//! What the site's policy leaves each job.

use std::{collections::BTreeMap, sync::Arc};

use gridspan_model::{Capacity, JobId, User};
use gridspan_protocol::site::Tenancy;

use super::{Node, ResourceRequest, Task};

/// The site's terms, and what running chunks have taken under them.
#[derive(Default)]
pub struct Quotas {
    pub tenancy: Arc<Tenancy>,
    running: BTreeMap<JobId, (User, Capacity)>,
}

impl Quotas {
    pub(super) fn start(&mut self, task: &Task) {
        let (_, held) = self.running.entry(task.job).or_insert((task.user, Capacity::default()));
        *held = *held + task.demand;
    }

    pub(super) fn end(&mut self, task: &Task) {
        let emptied = self.running.extract_if(task.job..=task.job, |_, (_, held)| {
            *held = *held - task.demand;
            held.cores == 0
        });
        emptied.for_each(drop);
    }

    pub fn held_by(&self, job: JobId) -> Option<Capacity> {
        self.running.get(&job).map(|&(_, held)| held)
    }

    /// The most that the chunks under the job's permit may take, if there is a limit. A job that
    /// ranks have submitted runs on their cores.
    pub fn limit(&self, request: &ResourceRequest) -> Option<Capacity> {
        self.tenancy.limit(request.job, request.user, request.parent)
    }

    /// What those chunks have now.
    pub fn taken(&self, request: &ResourceRequest) -> Capacity {
        self.tenancy.terms.taken(request.user, self.running.values().copied())
    }

    /// Whether one more of the job's chunks may start, on nodes like this one. The ranks of `spared`
    /// do not count.
    pub(super) fn have_room(
        &self,
        node: &Node,
        request: &ResourceRequest,
        spared: Option<JobId>,
    ) -> bool {
        self.tenancy.limit(request.job, request.user, spared).is_none_or(|limit| {
            (limit - self.taken(request)).fits(node.demand(request)) >= request.needs.nodes.get()
        })
    }
}
