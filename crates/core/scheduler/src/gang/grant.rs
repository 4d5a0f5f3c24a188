//! How many of an MPI job's ranks a site's terms allow.

use gridspan_model::{Capacity, JobId, Needs, Site, User};
use gridspan_protocol::gang::Availability;

/// A thousand sites' worth still add up within 32 bits.
const MOST_SLOTS: u32 = 1 << 20;

/// One site's terms for one job, in slots.
pub struct Grant {
    site: Site,
    /// Beside the other jobs' ranks that run under the same permit.
    pub now: u32,
    /// Once those have ended.
    pub alone: u32,
    on_demand: u32,
    /// Why there is a limit, if there is one.
    reason: Option<String>,
}

impl Grant {
    pub fn of(site: Site, nodes: &Availability, job: JobId, user: User, needs: &Needs) -> Self {
        let terms = &nodes.tenancy.terms;
        let on_demand = terms.slots_on_demand(needs).min(MOST_SLOTS);
        let Some(limit) = terms.limit(job, user) else {
            return Self { site, now: u32::MAX, alone: u32::MAX, on_demand, reason: None };
        };
        // A rank that takes a whole node may be put on the largest.
        let largest = nodes.groups.iter().map(|group| group.resources.capacity).max();
        let ranks_in = |room: Capacity| room.fits(needs.on(largest.unwrap_or_default()));
        let now = nodes.tenancy.limit(job, user, Some(job)).map_or(0, ranks_in);
        let reason = Some(terms.explain(site, job, user));
        Self { site, now, alone: ranks_in(limit), on_demand, reason }
    }

    /// How many more slots the site may come to give, if it has so many now, and what they wait for.
    pub fn promise(self, present: u32) -> Option<(u32, String)> {
        let slots = present.saturating_sub(self.alone) + self.on_demand;
        let asks = || format!("{} asks its batch system for nodes", self.site);
        let reason = self.reason.filter(|_| self.alone <= present);
        (slots > 0).then(|| (slots, reason.unwrap_or_else(asks)))
    }
}
