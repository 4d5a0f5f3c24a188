//! Which destination gets the next segment, and on which path.
//!
//! A link is *open* while its queue is short. A segment leaves only on a path of open links, and
//! takes the one that arrives first, so it is bound late and queues stay short everywhere. A detour
//! must also beat waiting: it is taken only if the best path, open or not, could not deliver all
//! that is waiting any sooner. Light traffic thus stays on direct links, and heavy traffic spreads
//! until a cut is full.

use std::{cell::LazyCell, time::Duration};

use gridspan_model::{Priority, Rate};

use super::{
    Topology,
    shortest_paths::ShortestPaths,
    topology::{ME, RAIL_CHANGE_SECONDS},
};
use crate::frame::MAX_PAYLOAD_BYTES;

/// A segment takes about this long on its path's slowest link, since relays store and forward.
const SEGMENT_TIME: Duration = Duration::from_millis(4);

/// Below this, headers and wake-ups start to count.
const MIN_SEGMENT_BYTES: u64 = 16 << 10;

/// A destination takes a link from one for which it is straighter only when it has been served
/// this much less, for each extra hop.
const DETOUR_HANDICAP_BYTES: u64 = 1 << 20;

/// Breaks ties against needless hops inside a site.
const LOCAL_HOP_SECONDS: f64 = 0.001;

/// The queue at which a link closes: enough to keep it busy between two reports.
fn queue_limit_seconds(priority: Priority) -> f64 {
    match priority {
        Priority::Interactive => 0.040,
        Priority::Urgent => 0.035,
        Priority::Normal => 0.030,
        Priority::Background => 0.015,
    }
}

/// This member's own links also close at this much, since it refills them within milliseconds. A
/// fast link's queue would otherwise take the memory that its window needs.
const MOST_OWN_QUEUE_BYTES: u64 = 16 << 20;

/// An edge, as one priority sees it.
#[derive(Clone, Copy)]
pub struct Load {
    pub capacity: Rate,
    pub ahead_bytes: u64,
    /// It may be part of a straightest path, and of no detour.
    pub bars_detours: bool,
    /// The relay from which it leads has no room for more of this member's segments.
    pub lacks_credit: bool,
}

impl Load {
    pub const UNUSABLE: Self = Self {
        capacity: Rate { bytes_per_second: 1.0 },
        ahead_bytes: u64::MAX,
        bars_detours: true,
        lacks_credit: true,
    };

    fn wait_seconds(&self) -> f64 {
        self.ahead_bytes as f64 / self.capacity.bytes_per_second
    }
}

/// What waits to go to one member.
#[derive(Clone, Copy)]
pub struct Demand {
    pub member: usize,
    pub may_detour: bool,
    pub waiting_bytes: u64,
    /// How long it has waited since its last segment.
    pub stalled: Duration,
    /// On a scale shared by all demands. The least served goes first, which favours slow sites.
    pub served_bytes: u64,
}

/// The demand to serve next, the path of its segment, and the segment's size.
pub struct Choice {
    pub demand: usize,
    pub edges: Vec<usize>,
    pub segment_bytes: u64,
}

/// Chooses segments' paths for one priority, given the load on each edge.
pub struct Chooser<'a> {
    pub topology: &'a Topology,
    pub priority: Priority,
    /// By edge.
    pub loads: &'a [Load],
    /// Queues must also last through this process's late wake-ups.
    pub lateness: Duration,
}

impl Chooser<'_> {
    pub fn choose(&self, demands: &[Demand]) -> Option<Choice> {
        let price_if_open = |edge| {
            if self.is_open(edge) && !self.loads[edge].bars_detours {
                self.price(edge)
            } else {
                f64::INFINITY
            }
        };
        let open = LazyCell::new(|| ShortestPaths::find(self.topology, price_if_open));
        let all = LazyCell::new(|| ShortestPaths::find(self.topology, |edge| self.price(edge)));
        let offers = demands.iter().enumerate().filter_map(|(index, demand)| {
            let straightest = self.topology.members[demand.member].straightest.as_ref()?;
            let edges = if demand.may_detour && open.cost[demand.member].is_finite() {
                self.path_that_beats_waiting(demand, &open, &all)?
            } else {
                straightest.iter().all(|&edge| self.is_open(edge)).then(|| straightest.clone())?
            };
            let extra_hops = self.topology.wide_hops(&edges) - self.topology.wide_hops(straightest);
            Some((demand.served_bytes + extra_hops as u64 * DETOUR_HANDICAP_BYTES, index, edges))
        });
        let (_, demand, edges) = offers.min()?;
        let segment_bytes = self.narrowest(&edges).bytes_in(SEGMENT_TIME);
        let segment_bytes = segment_bytes.clamp(MIN_SEGMENT_BYTES, MAX_PAYLOAD_BYTES as u64);
        Some(Choice { demand, edges, segment_bytes })
    }

    fn path_that_beats_waiting(
        &self,
        demand: &Demand,
        open: &ShortestPaths,
        all: &ShortestPaths,
    ) -> Option<Vec<usize>> {
        let edges = open.edges_to(self.topology, demand.member)?;
        let best = all.edges_to(self.topology, demand.member)?;
        let draining = demand.waiting_bytes as f64 / self.narrowest(&best).bytes_per_second;
        let by_waiting = all.cost[demand.member] + draining + demand.stalled.as_secs_f64();
        (open.cost[demand.member] <= by_waiting).then_some(edges)
    }

    fn is_open(&self, edge: usize) -> bool {
        let load = &self.loads[edge];
        !load.lacks_credit
            && (load.ahead_bytes < MOST_OWN_QUEUE_BYTES || self.topology.edges[edge].from != ME)
            && load.wait_seconds()
                < queue_limit_seconds(self.priority) + self.lateness.as_secs_f64()
    }

    fn price(&self, index: usize) -> f64 {
        let edge = &self.topology.edges[index];
        let penalty = match (edge.carries_bulk, edge.is_wide()) {
            (false, _) => f64::INFINITY,
            (true, true) => self.priority.hop_penalty_s(),
            (true, false) if edge.changes_rail => RAIL_CHANGE_SECONDS,
            (true, false) => LOCAL_HOP_SECONDS,
        };
        self.loads[index].wait_seconds() + edge.delay().as_secs_f64() + penalty
    }

    fn narrowest(&self, edges: &[usize]) -> Rate {
        let rates = edges.iter().map(|&edge| self.loads[edge].capacity.bytes_per_second);
        Rate { bytes_per_second: rates.fold(f64::INFINITY, f64::min) }
    }
}
