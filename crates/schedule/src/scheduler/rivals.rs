//! The two simpler ways to size shares, for measuring against the flow plan. Choose one when building,
//! with `GRIDSPAN_SHARES=pull` or `GRIDSPAN_SHARES=single-round`.

use gridspan_model::{ChunkSet, Site, first_chunks};

use super::run::Run;
use crate::View;

impl Run {
    /// Whether a rival was chosen.
    pub(super) fn deal_as_rival(&mut self, view: View) -> bool {
        match option_env!("GRIDSPAN_SHARES") {
            Some("pull") => self.deal_on_demand(),
            Some("single-round") => self.deal_in_one_round(view),
            _ => return false,
        }
        true
    }

    fn unowned(&self) -> ChunkSet {
        self.present().fold(self.unstarted(), |left, (_, share)| left.without(&share.chunks))
    }

    fn give(&mut self, site: Site, chunks: ChunkSet) {
        self.shares.values_mut().for_each(|share| share.remove(&chunks));
        self.shares.entry(site).or_default().chunks.extend(chunks.ranges());
    }

    /// Plain pulling: a site with less than two rounds in hand gets another, its own files first.
    fn deal_on_demand(&mut self) {
        for (site, nodes) in
            self.present().map(|(s, share)| (s, share.report.nodes)).collect::<Vec<_>>()
        {
            while self.shares[&site].waiting().count() < 2 * nodes {
                let left =
                    self.sources.iter().map(|s| (s.site, s.chunks.shared_with(&self.unowned())));
                let left = left.filter(|(_, chunks)| !chunks.is_empty());
                let Some((_, chunks)) = left.max_by_key(|(holder, c)| (*holder == site, c.count()))
                else {
                    return;
                };
                let block = self.first_block(&chunks, nodes.next_power_of_two());
                self.give(site, block.into_iter().collect());
            }
        }
    }

    /// Pulls until every site has timed a chunk. Then the rest is split once, as on a star of direct
    /// links: a site that needs `z` to receive a chunk and `w` to compute it gets `1 / (z + w)`.
    fn deal_in_one_round(&mut self, view: View) {
        if self.present().any(|(_, s)| s.report.nodes > 0 && s.report.pace.is_none()) {
            return self.deal_on_demand();
        }
        for source in self.sources.clone() {
            let mut left = source.chunks.shared_with(&self.unowned());
            let speeds = self.present().map(|(site, share)| {
                let receiving_s = match view.network.link(source.site, site) {
                    _ if site == source.site => 0.0,
                    Some(link) => link.capacity.time_for(self.chunk_bytes).as_secs_f64(),
                    None => f64::INFINITY,
                };
                (
                    site,
                    1.0 / (receiving_s
                        + self.pace(share).mean.as_secs_f64() / share.report.nodes as f64),
                )
            });
            let speeds: Vec<(Site, f64)> = speeds.collect();
            let scale = left.count() as f64 / speeds.iter().map(|(_, speed)| speed).sum::<f64>();
            for (site, speed) in speeds {
                let share: ChunkSet =
                    first_chunks(left.ranges(), (speed * scale).ceil() as u64).collect();
                left = left.without(&share);
                self.give(site, share);
            }
        }
    }
}
