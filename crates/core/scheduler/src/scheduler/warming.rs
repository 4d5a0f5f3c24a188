//! Tells each site, as a job ends, what it should have cached before the next one on that survey.

use gridspan_catalog::View;
use gridspan_model::{ChunkSet, Site};
use gridspan_planner::{InitialState, open_links};

use super::{job::ScheduledJob, planning::Question};

/// A shorter job has too little to gain to be worth two more plans.
const SHORTEST_JOB_S: f64 = 2.0;

impl ScheduledJob {
    /// Asks once, when the last chunk has started and the shares can change no more.
    pub(super) fn ask_for_caches(&self, view: View) -> Option<Question> {
        if self.best_caches.is_some()
            || self.elapsed_s(view) < SHORTEST_JOB_S
            || self.has_work_left()
            || !self.work.survey.is_exported()
        {
            return None;
        }
        let able = || self.present().filter(|(_, share)| share.report.slots > 0);
        // A site's list of cached chunks lags behind its work.
        let cached = able().map(|(site, it)| {
            (site, it.report.cached.clone().with(&it.computed).with(&it.report.started))
        });
        let files_at = self.work.files_at().or(self.sources.first().map(|it| it.site))?;
        let measured = self.measurements();
        let pace = |site| measured.paces.get(&site).copied().unwrap_or_else(|| self.pace(site));
        let next_job = InitialState {
            network: open_links(view.network, &self.sources, self.work.needs.may_relay)
                .into_owned(),
            chunk_bytes: self.chunk_bytes,
            output_bytes: measured.output_bytes,
            returned_bytes: self.footprint().returned_bytes(),
            sources: self.planned_sources(),
            files: (files_at, self.work.file_bytes()),
            sites: able().map(|(site, it)| (site, (it.report.slots, pace(site)))).collect(),
            cached: cached.collect(),
            overhead_s: 0.0,
            costs: measured.costs.clone(),
        };
        Some(Question::Caches(next_job))
    }

    pub(super) fn to_cache(&self, site: Site) -> ChunkSet {
        self.best_caches.as_ref().and_then(|all| all.get(&site)).cloned().unwrap_or_default()
    }
}
