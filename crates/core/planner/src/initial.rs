//! The plan for a job that has not begun.

use std::collections::BTreeMap;

use gridspan_model::{
    ChunkSet, Network, Site,
    cost::{Costs, Pace},
    job::Source,
};

use crate::{Candidate, ChunkQueue, Layout, Plan, Problem, Slots, max_flow, tuning::*};

/// A job, and the sites that would have it to themselves.
#[derive(Clone, Debug)]
pub struct InitialState {
    pub network: Network,
    pub chunk_bytes: u64,
    /// The size of one chunk's output.
    pub output_bytes: u64,
    /// As in a [`Problem`].
    pub returned_bytes: u64,
    pub sources: Vec<Source>,
    pub costs: Costs,
    /// Where the broadcast files lie, and how large they are together.
    pub files: (Site, u64),
    /// Each site's slots, and their pace.
    pub sites: BTreeMap<Site, (u64, Pace)>,
    pub cached: BTreeMap<Site, ChunkSet>,
    /// What starting and saving took the last time.
    pub overhead_s: f64,
}

impl InitialState {
    pub fn plan(&self) -> Plan {
        let plan = self.problem().solve(1.0);
        Plan { finish_s: plan.finish_s + self.overhead_s, ..plan }
    }

    pub(crate) fn problem(&self) -> Problem {
        let all = self.sources.iter().flat_map(|source| source.chunks.ranges());
        Problem {
            is_dense: false,
            network: self.network.clone(),
            link_share: 1.0,
            chunk_bytes: self.chunk_bytes,
            returned_bytes: self.returned_bytes,
            sources: self.sources.clone(),
            unstarted: all.collect(),
            is_informed: true,
            is_listed: false,
            costs: self.costs.clone(),
            sites: self.sites.iter().map(|(&site, it)| (site, self.slots(site, it))).collect(),
        }
    }

    /// The chunks that each site should have cached before this job, if the links would otherwise
    /// hold the job up. Its shares are then those that it would have if chunks crossed in no time.
    pub fn best_caches(&self) -> BTreeMap<Site, ChunkSet> {
        let all: ChunkSet = self.sources.iter().flat_map(|it| it.chunks.ranges()).collect();
        let everywhere = self.sites.keys().map(|&site| (site, all.clone())).collect();
        let warm = Self { cached: everywhere, ..self.clone() };
        let (best_s, present_s) = (warm.plan().finish_s, self.plan().finish_s);
        if present_s - best_s < JITTER.as_secs_f64().max(OVERHEAD * best_s) {
            return BTreeMap::new();
        }
        let candidate = |(&site, it)| {
            let power = warm.slots(site, it).starts_by(best_s - self.overhead_s, 1.0);
            let cached = self.cached.get(&site).cloned().unwrap_or_default();
            (site, Candidate { power, cached, room: u64::MAX })
        };
        let (network, sources, costs) = (&self.network, &self.sources, &self.costs);
        let sites = self.sites.iter().map(candidate).collect();
        let allotments = Layout { network, sources, costs, sites }.allot().into_iter();
        allotments.map(|(site, it)| (site, it.held.with(&it.to_fetch))).collect()
    }

    pub(crate) fn slots(&self, site: Site, &(count, pace): &(u64, Pace)) -> Slots {
        let (home, bytes) = self.files;
        let files_s = max_flow(&self.network, home, site).time_for(bytes).as_secs_f64();
        let sending = self.network.outbound(site).time_for(self.output_bytes);
        let return_s = if self.output_bytes > 0 { sending.as_secs_f64() } else { 0.0 };
        let mut slots = Slots {
            free: Vec::new(),
            idle: count as f64,
            queued: 0.0,
            pace,
            files_s: if bytes > 0 { files_s } else { 0.0 },
            return_s,
            last_return_s: return_s,
            held: self.cached.get(&site).cloned().unwrap_or_default(),
            assigned: ChunkQueue::default(),
            finale: 0..0,
        };
        let has_source = self.sources.iter().any(|source| source.site == site);
        let in_hand = if has_source { u64::MAX } else { slots.held.count() };
        let interval = self.network.inbound(site).time_for(self.chunk_bytes);
        slots.add_idle(count as f64, slots.files_s, in_hand, interval);
        slots
    }
}
