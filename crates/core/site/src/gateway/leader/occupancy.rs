//! What a leader tells its operator, and the gang scheduler, of the site's nodes.

use std::{collections::BTreeMap, sync::Arc};

use gridspan_protocol::{gang::Availability, site::Tenant};

use super::Leader;
use crate::gateway::{NodeCount, Occupancy, context::SiteContext};

impl Leader {
    /// It goes with every report, so the evictions of jobs that have ended are left out.
    pub(super) fn availability(&self, site: &SiteContext) -> Availability {
        let mut tenancy = site.tenancy.clone();
        if !tenancy.terms.evicted.is_empty() {
            let terms = Arc::make_mut(&mut Arc::make_mut(&mut tenancy).terms);
            terms.evicted.retain(|&job| !self.has_ended(job));
        }
        Availability { groups: self.node_table.groups().to_vec(), tenancy }
    }

    /// It looks at every node, so it is for an occasional question.
    pub fn occupancy(&self) -> Occupancy {
        let tenants = self.jobs.iter().map(|(&id, job)| {
            let holds = self.node_table.quotas.held_by(id).unwrap_or_default();
            let leased_cores =
                (self.leases.kept_slots(id) as f64 * job.mean_charge()).round() as u32;
            Tenant { holds, leased_cores, ..job.tenant.clone() }
        });
        let mut nodes = BTreeMap::<_, NodeCount>::new();
        for node in self.node_table.by_host() {
            for &tag in &node.hello.resources.tags {
                let count = nodes.entry(tag).or_default();
                count.all += 1;
                count.idle += u32::from(node.ranks.is_none() && node.tasks().next().is_none());
            }
        }
        Occupancy {
            tenants: tenants.collect(),
            nodes: self.totals.is_some().then_some(nodes),
            is_first_leader: self.epoch().0 == 1,
        }
    }
}
