//! The cost model: measured rates in; shares, routes and a forecast out.
//!
//! A chunk costs three things: its time on a slot, its input's way out and its partial's way back.
//! For a given finishing time each site can start so many whole chunks of each cost (`slots`) and
//! each link can carry so many, and whether all the remaining chunks fit is a linear program
//! (`program`). Bisection finds the earliest time at which they do. `assign` turns that answer into
//! ranges of chunks, or `longest_first` does if they are few, or `few_blocks` if partials are dense.
//! `tile_owners` says which replicas add those up. `learn` finds out what chunks cost. `layout` says where a survey should lie
//! between jobs. On a map, `footprint` says how large partials grow, and `patches` keeps several holders' chunks together.

mod assign;
mod blocks;
mod bottleneck;
mod few_blocks;
mod finale;
mod flows;
mod footprint;
mod initial;
mod layout;
mod learn;
mod longest_first;
mod patches;
mod program;
mod queue;
mod routes;
mod slots;
mod supply;
#[cfg(test)]
mod tests;
mod tile_owners;
pub mod tuning;

use std::collections::BTreeMap;

pub use assign::Move;
pub use bottleneck::{Bottleneck, Limit};
pub use finale::FinaleChoice;
pub use flows::{Flows, max_flow};
pub use footprint::Footprint;
use gridspan_model::{ChunkSet, Network, Rate, Site, cost::Costs, job::Source};
pub use initial::InitialState;
pub use layout::{Allotment, Candidate, Layout};
pub use learn::Learner;
pub use patches::Patches;
pub use queue::ChunkQueue;
pub use routes::open_links;
use serde::Serialize;
pub use slots::Slots;
use supply::Supply;
pub use tile_owners::deal_tiles;

/// What is left of a job, and what there is to do it with.
#[derive(Clone, Debug)]
pub struct Problem {
    pub network: Network,
    /// The part of each link that the job can count on.
    pub link_share: f64,
    pub chunk_bytes: u64,
    /// What each chunk adds to the partials that leave its site.
    pub returned_bytes: u64,
    pub sources: Vec<Source>,
    /// The chunks that nobody has started.
    pub unstarted: ChunkSet,
    /// Whether the sites' paces are more than guesses. If not, each gets only its next chunks.
    pub is_informed: bool,
    pub costs: Costs,
    /// Whether the chunks are so few, and their costs so well known, that each is placed by itself.
    pub is_listed: bool,
    /// Whether every partial is about as large as the result, and shares can still be whole blocks.
    pub is_dense: bool,
    pub sites: BTreeMap<Site, Slots>,
}

/// The earliest common finish, and how to reach it.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Plan {
    /// From now until the output of the last unstarted chunk is on the replicas.
    pub finish_s: f64,
    pub flows: Vec<Flow>,
    pub bottleneck: Bottleneck,
    /// Sites with chunks that no slot can reach.
    pub stranded: Vec<Site>,
    /// An estimate of the solver's work for it, in rows visited.
    #[serde(skip)]
    pub effort: f64,
    /// Idle slots are not worth the partials of a smaller block than this.
    #[serde(skip)]
    pub grain: u64,
    /// The changes that bring the sites' shares near enough to the plan.
    #[serde(skip)]
    pub moves: Vec<Move>,
}

/// Chunks that take one route, from a site that has them to the site that computes them.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Flow {
    pub from: Site,
    pub to: Site,
    /// The relays on the way.
    pub via: Vec<Site>,
    pub chunks: u64,
}

/// How many chunks each site computes, in fractions.
#[derive(Clone, Debug, Default)]
struct Quotas {
    /// By kind of chunk.
    total: Vec<BTreeMap<Site, f64>>,
    /// Those of them that the site has a copy of, by group.
    held: Vec<BTreeMap<Site, f64>>,
}

impl Problem {
    /// The size of block that is worth a partial of its own: every site takes far longer to compute
    /// this many chunks than to send their partial.
    fn worth_a_partial(&self) -> f64 {
        let sites = self.sites.values();
        let per_return = sites.map(|site| site.return_s * site.count() / site.chunk_s(1.0));
        per_return.fold(0.0, f64::max) / tuning::OVERHEAD
    }

    /// How long one chunk takes on the job's part of this rate.
    fn sending_s(&self, rate: Rate) -> f64 {
        rate.time_for(self.chunk_bytes).as_secs_f64() / self.link_share
    }

    /// How long one partial keeps the replicas' links busy, which all the sites share.
    fn least_return_s(&self) -> f64 {
        let sites = self.sites.values().filter(|site| site.count() > 0.0);
        sites.map(|site| site.return_s).reduce(f64::min).unwrap_or(0.0)
    }

    /// Shares are made of aligned blocks of at least this many chunks, a power of two. All the sites
    /// together compute so many while two more partials reach the replicas: those of a half block
    /// and of what it leaves behind. So a finer balance would cost more than it saves.
    fn grain(&self) -> u64 {
        let sites = || self.sites.values().filter(|site| site.count() > 0.0);
        let rate: f64 = sites().map(|site| site.count() / site.chunk_s(1.0)).sum();
        let costs_nothing = match self.is_informed {
            true => 2.0 * rate * self.least_return_s(),
            // Shares are then guesses anyway, and the size of a partial may be unknown.
            false => sites().map(Slots::count).reduce(f64::min).unwrap_or(0.0),
        };
        let chunks: u64 = self.sources.iter().map(|source| source.chunks.count()).sum();
        let most = chunks / (tuning::GRAINS_PER_SITE * self.sites.len().max(1) as u64);
        1 << (costs_nothing as u64).min(most).max(1).ilog2()
    }

    /// `guess_s` is where the search for the finishing time begins.
    pub fn solve(&self, guess_s: f64) -> Plan {
        let supply = Supply::of(self);
        let (mut plan, quotas) = program::solve(self, &supply, guess_s);
        assert!(plan.finish_s.is_finite() && plan.finish_s >= 0.0);
        let has_few_blocks =
            supply.stranded.is_empty() && few_blocks::is_called_for(self, plan.finish_s);
        plan.moves = match has_few_blocks {
            true => few_blocks::moves(self, plan.finish_s),
            false => assign::moves(self, &supply, &quotas, plan.finish_s),
        };
        if self.is_listed {
            plan.moves.retain(|it| it.from.is_none());
            (plan.finish_s, plan.moves) = longest_first::schedule(self, &plan.moves);
        }
        plan.grain = self.grain();
        plan.stranded = supply.stranded;
        plan
    }
}

impl Plan {
    /// All the chunks that `site` should yet start.
    pub fn share(&self, site: Site) -> u64 {
        self.flows.iter().filter(|flow| flow.to == site).map(|flow| flow.chunks).sum()
    }
}
