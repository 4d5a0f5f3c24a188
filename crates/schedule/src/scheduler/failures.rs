//! Chunks that a site of one or two nodes has given up: the fault may be that site's own.

use std::{collections::BTreeSet, time::Duration};

use gridspan_model::{Chunk, ChunkSet, Site, Time};

use super::run::Run;
use crate::message::FATAL_NODES;

/// With no other node left to try a chunk, the job waits this long for one to come back.
const PATIENCE: Duration = Duration::from_secs(30);

impl Run {
    /// Hands each such chunk to a site that has not given it up, or says why the job fails.
    pub(super) fn pass_on_failures(&mut self, now: Time) -> Option<String> {
        let reports = self.shares.values().map(|share| &share.report);
        let chunks: BTreeSet<Chunk> = reports.flat_map(|r| r.given_up.keys().copied()).collect();
        let since = self.no_node_left_since.take().unwrap_or(now);
        for chunk in
            chunks.into_iter().filter(|&chunk| !self.kept.contains(chunk)).collect::<Vec<_>>()
        {
            let tries = || self.shares.values().filter_map(|s| s.report.given_up.get(&chunk));
            let nodes = tries().fold(0, |nodes, tried| tried.nodes.saturating_add(nodes));
            let last = tries().next_back()?.last.clone();
            match self.untried_site(chunk) {
                _ if nodes >= FATAL_NODES => {
                    return Some(format!("chunk {chunk} failed on {nodes} nodes, last on {last}"));
                }
                Some(site) => self.pass_on(chunk, site),
                None if now - since < PATIENCE => self.no_node_left_since = Some(since),
                None => return Some(format!("chunk {chunk} failed on every node, last on {last}")),
            }
        }
        None
    }

    /// The one that has started it, or else the largest.
    fn untried_site(&self, chunk: Chunk) -> Option<Site> {
        let reports = self.present().map(|(site, share)| (site, &share.report));
        let untried = reports.filter(|(_, r)| r.nodes > 0 && !r.given_up.contains_key(&chunk));
        untried.max_by_key(|(_, r)| (r.started.contains(chunk), r.nodes)).map(|(site, _)| site)
    }

    fn pass_on(&mut self, chunk: Chunk, site: Site) {
        let only = ChunkSet::from(chunk..chunk + 1);
        // One that has started it keeps it, and so does any that helps that one.
        let is_running = self.shares[&site].report.started.contains(chunk);
        let others = self
            .shares
            .values_mut()
            .filter(|s| !is_running || s.report.given_up.contains_key(&chunk));
        others.for_each(|share| share.remove(&only));
        self.shares.entry(site).or_default().chunks.extend(only.ranges());
    }
}
