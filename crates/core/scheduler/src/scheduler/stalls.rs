//! Jobs that cannot progress, and so must not keep others waiting.

use std::collections::BTreeMap;

use gridspan_model::{Site, Time};

use super::{job::ScheduledJob, policies::Policies, sites::Sites};
use crate::{View, tuning::ABSENCE};

/// Whether a job is unable to progress, and since when.
#[derive(Default)]
pub struct Stall {
    /// A site that is out of touch, and holds chunks that are yet to be started.
    pub lost_source: Option<Site>,
    since: Option<Time>,
    pub is_lasting: bool,
}

impl ScheduledJob {
    /// A job is stalled if it runs nothing because its input or its files cannot be had, or because
    /// no site's policy admits it. One that only waits for its turn is not.
    pub(super) fn note_stall(
        &mut self,
        now: Time,
        site_cores: &BTreeMap<Site, u64>,
        policies: &Policies,
    ) {
        self.move_tasks_to_a_live_site(site_cores);
        let mut lost = self.sources.iter().filter(|source| !site_cores.contains_key(&source.site));
        let lost =
            lost.find(|source| !source.chunks.shared_with(&self.ledger.unstarted()).is_empty());
        let lost_source = lost.map(|source| source.site);
        let is_blocked = self.present().any(|(_, share)| share.report.waiting_for.is_some())
            || policies
                .bar(site_cores, self.job(), self.spec.owner.user(), &self.work.needs)
                .is_some();
        let is_idle = self.present().all(|(_, share)| share.report.dispatched == 0);
        let is_stalled = is_idle && (lost_source.is_some() || is_blocked) && self.has_work_left();
        let since = is_stalled.then(|| self.stall.since.unwrap_or(now));
        let is_lasting = since.is_some_and(|since| now - since >= ABSENCE);
        self.stall = Stall { lost_source, since, is_lasting };
    }

    /// Whether it is using slots, or could if other jobs left it some.
    pub(super) fn can_use_slots(&self, view: View, sites: &Sites) -> bool {
        self.present().any(|(_, share)| share.report.dispatched > 0)
            || !self.stall.is_lasting
                && self.has_work_left()
                && !self.awaits_trials_only()
                && sites.have_nodes_for(view, &self.work.needs)
    }

    /// The plan wants a source for every chunk. For tasks with no input any site will do, and a site
    /// finds another holder of a held input by itself.
    fn move_tasks_to_a_live_site(&mut self, site_cores: &BTreeMap<Site, u64>) {
        let holder = self
            .sources
            .iter()
            .map(|source| source.site)
            .find(|site| site_cores.contains_key(site));
        if !self.work.survey.is_exported()
            && let Some(live) = holder.or(site_cores.keys().next().copied())
        {
            let lost = self.sources.iter_mut().filter(|it| !site_cores.contains_key(&it.site));
            lost.for_each(|source| source.site = live);
        }
    }
}
