//! Bounds the traffic that moving chunks causes.
//!
//! Each block that moves ends in a partial of its own, which is as large as any other and is copied
//! to every reducer. When the sites' paces swing, as on overloaded hosts, each plan undoes the last
//! in small blocks. So a job has a budget of such partials. While that is spent, it falls back on
//! work stealing: a site gets chunks only when it runs low, and then in one large block.

use gridspan_catalog::tuning::{INPUT_PER_PARTIAL, MOVES_PER_SITE, ROUND, TOLERANCE};
use gridspan_model::{ChunkSet, Site, Time};
use gridspan_planner::Move;

use super::job::ScheduledJob;

impl ScheduledJob {
    /// The sites' reports are of different moments, so a site may look late for just one plan. If
    /// partials are large, chunks are taken from it only once every site has reported twice more.
    pub(super) fn confirm_moves(&mut self, now: Time, moves: &mut Vec<Move>) {
        if !self.has_costly_partials() {
            return;
        }
        for (&site, share) in &mut self.shares {
            let is_late = moves.iter().any(|it| it.from == Some(site));
            share.late_since = is_late.then(|| share.late_since.unwrap_or(now));
            if share.late_since.is_some_and(|since| now - since < 2 * ROUND) {
                moves.retain(|it| it.from != Some(site));
            }
        }
    }

    /// Which moves to make, given those that the plan asks for.
    pub(super) fn ration_moves(&mut self, mut moves: Vec<Move>) -> Vec<Move> {
        if (self.moved_blocks + self.blocks_of(&moves)) as f64 > self.move_budget() {
            let planned: Vec<Move> = moves.extract_if(.., |it| it.from.is_some()).collect();
            // One at a time, since each changes what the others should be.
            if moves.is_empty() {
                let mut low = self.present().map(|(site, _)| site).filter(|&it| self.runs_low(it));
                let as_planned = |taker| planned.iter().find(|it| it.to == taker).cloned();
                moves.extend(low.find_map(|taker| self.steal(taker).or_else(|| as_planned(taker))));
            }
        }
        self.moved_blocks += self.blocks_of(&moves);
        moves
    }

    fn blocks_of(&self, moves: &[Move]) -> u64 {
        let moved = moves.iter().filter(|it| it.from.is_some());
        self.tree.subtrees(&moved.map(|it| it.chunks.clone()).collect()).len() as u64
    }

    /// How many blocks may have moved so far. Half of the budget is released only as the job
    /// progresses, so that some is left for the end.
    fn move_budget(&self) -> f64 {
        let chunks = self.tree.chunks() as f64;
        let for_bytes = chunks * self.chunk_bytes as f64
            / (INPUT_PER_PARTIAL * self.costly_output_bytes() as f64 * self.footprint().margin());
        let whole = for_bytes.max(MOVES_PER_SITE * self.shares.len() as f64);
        whole * (1.0 - 0.5 * self.ledger.unstarted().count() as f64 / chunks)
    }

    /// The work that waits at the site and the work that the plan gives it, in ordinary chunks.
    fn waiting_and_planned(&self, site: Site) -> (f64, f64) {
        let (costs, unstarted) = (&self.learner.estimate().costs, self.ledger.unstarted());
        let mean = costs.total(unstarted.ranges()) / unstarted.count().max(1) as f64;
        let waiting = self.ledger.share(site).shared_with(&unstarted);
        (costs.total(waiting.ranges()), self.plan.share(site) as f64 * mean)
    }

    fn runs_low(&self, site: Site) -> bool {
        let (waiting, planned) = self.waiting_and_planned(site);
        waiting < (1.0 - TOLERANCE) / 2.0 * planned
    }

    /// The largest block that any site can spare, from a source that the plan has the taker use.
    fn steal(&self, taker: Site) -> Option<Move> {
        let surplus = |site| {
            let (waiting, planned) = self.waiting_and_planned(site);
            waiting - planned
        };
        let is_used = |site| self.plan.flows.iter().any(|it| (it.from, it.to) == (site, taker));
        let sources = self.sources.iter().filter(|source| is_used(source.site));
        let usable: ChunkSet = sources.flat_map(|source| source.chunks.ranges()).collect();
        let (usable, lack) = (usable.shared_with(&self.ledger.unstarted()), -surplus(taker));
        let costs = &self.learner.estimate().costs;
        let offers = self.present().flat_map(|(donor, _)| {
            let wanted = surplus(donor).min(lack);
            let blocks = self.tree.subtrees(&usable.shared_with(&self.ledger.share(donor)));
            blocks.into_iter().filter_map(move |mut block| {
                while costs.total([self.tree.span(block)]) > wanted {
                    block = self.tree.children(block)?[1];
                }
                let chunks = self.tree.span(block);
                let worth = costs.total([chunks.clone()]);
                Some((worth, Move { from: Some(donor), to: taker, chunks }))
            })
        });
        let offers = offers.filter(|(worth, _)| *worth >= self.plan.grain as f64);
        offers.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, offer)| offer)
    }
}
