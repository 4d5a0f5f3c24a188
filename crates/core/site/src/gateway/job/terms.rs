//! Keeps a job within what the site's policy gives it.

use gridspan_catalog::tuning::SLICE;
use gridspan_model::{Capacity, status::NoteKind};

use super::{Place, SiteJob};
use crate::gateway::context::Context;

impl SiteJob {
    /// Stops the attempts that are over the limit, the youngest first. What has been computed is
    /// still handed over.
    pub(super) fn obey_terms(&mut self, cx: &mut Context) {
        let limit = cx.node_table.quotas.limit(&self.request);
        let is_allowed = self.request.needs.allows_site(cx.site.me.site)
            && limit.is_none_or(|limit| limit.cores > 0);
        if std::mem::replace(&mut self.request.is_allowed_here, is_allowed) != is_allowed {
            self.runs.dissolve_all();
            self.hosts.mark_stale();
        }
        let Some(limit) = limit else { return };
        let mut stopped = 0;
        while stopped < SLICE && !limit.holds(cx.node_table.quotas.taken(&self.request)) {
            let Some(Place { node, chunk, .. }) = self.attempts.cheapest_first(None).next() else {
                break;
            };
            self.recall(cx, node, chunk);
            stopped += 1;
        }
        if stopped > 0 {
            let text = format!("{}, which stops {stopped} of its chunks", self.explain_terms(cx));
            self.status.note(NoteKind::Move, text);
        }
    }

    /// Leaves of the slots that have just been counted those that the job may use. The scheduler
    /// plans with these.
    pub(super) fn limit_count(&mut self, cx: &Context) {
        let quotas = &cx.node_table.quotas;
        let needs = &self.request.needs;
        if !needs.allows_site(cx.site.me.site) {
            return;
        }
        if self.counts.slots == 0 && quotas.tenancy.terms.slots_on_demand(needs) > 0 {
            let why = format!("{} asks its batch system for nodes", cx.site.me.site);
            self.counts.shortage.get_or_insert(why);
        }
        let Some(limit) = quotas.limit(&self.request) else { return };
        let charge = self.mean_charge();
        let demand =
            needs.on(Capacity { cores: charge as u32 / needs.nodes, ..Capacity::default() });
        let chunks_in = |room: Capacity| u64::from(room.fits(demand) / needs.nodes);
        if chunks_in(limit) == 0 {
            self.counts.shortage = Some(self.explain_terms(cx));
        }
        let counts = &mut self.counts;
        counts.slots = counts.slots.min(chunks_in(limit));
        counts.idle = counts.idle.min(chunks_in(limit - quotas.taken(&self.request)));
        counts.charge = (counts.slots as f64 * charge) as u64;
        self.expect_share(self.fair_share);
    }

    fn explain_terms(&self, cx: &Context) -> String {
        cx.node_table.quotas.tenancy.terms.explain(cx.site.me.site, cx.job, self.request.user)
    }
}
