//! Where the plan is told that a job's chunks lie, if several holders' chunks are mixed on the map.

use gridspan_model::{ChunkSet, Site, job::Source};
use gridspan_planner::{Flows, Patches};

use super::job::ScheduledJob;

/// A partial crosses the links about so many times on its way to being saved.
const CROSSINGS_A_PARTIAL: f64 = 2.0;

impl ScheduledJob {
    pub(super) fn revise_patches(&mut self, flows: &Flows) {
        if self.work.survey.order.is_plain() || self.sources.len() < 2 {
            return;
        }
        let reaches = |source: &Source, site: Site| {
            source.site == site || flows.between(source.site, site).bytes_per_second > 0.0
        };
        // While a holder is out of reach, the plan must know which chunks are really its own.
        let is_connected =
            self.present().all(|(site, _)| self.sources.iter().all(|source| reaches(source, site)));
        // Slivers that have been started can never be joined, so an unknown output counts as large.
        let chunks_a_partial = match self.output_bytes() {
            0 => f64::INFINITY,
            bytes => CROSSINGS_A_PARTIAL * bytes as f64 / self.chunk_bytes as f64,
        };
        self.patches = is_connected.then(|| Patches::new(&self.work.survey, chunks_a_partial));
    }

    pub(super) fn planned_sources(&self) -> Vec<Source> {
        self.patches.as_ref().map_or(&self.sources, |patches| &patches.sources).clone()
    }

    /// What need not cross a link to get to a site that has these `copies`.
    pub(super) fn held_at(&self, site: Site, copies: ChunkSet) -> ChunkSet {
        match &self.patches {
            Some(patches) => patches.held_at(site, copies),
            None => copies,
        }
    }
}
