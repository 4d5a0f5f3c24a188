//! One job's partials on one replica.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use gridspan_model::{
    Chunk, ChunkSet, Extent, JobId, Network, PartialId, Peer, Priority, Site, Time, Tree,
    job::Blob, planted::Bug,
};

use super::{Claim, Effect};
use crate::{
    View,
    message::{CombineFault, Holding, Keepers},
};

/// Enough to keep several links busy when a new keeper catches up.
const MOST_PULLS: usize = 8;
/// A site's links count as full above this part of their capacity.
const FULL: f64 = 0.7;
/// A replica that failed to serve a partial is not asked again for this long.
const PULL_DELAY: Duration = Duration::from_millis(300);
/// After a write has failed, the disk is left alone for this long.
const DISK_DELAY: Duration = Duration::from_secs(2);
/// Partials are combined ahead of the end only if that shrinks them to this part of their size…
const WORTHWHILE: f64 = 0.6;
/// …or if they are this many, since a combine has all of its parts open at once.
const MOST_PARTS: usize = 64;

pub struct Shelf {
    me: Peer,
    job: JobId,
    tree: Tree,
    /// By first chunk. No chunk is in two of them.
    partials: BTreeMap<Chunk, (PartialId, Extent)>,
    /// Files to remove, once no combine can be reading them.
    obsolete: Vec<PartialId>,
    pulls: BTreeMap<PartialId, (Peer, Priority)>,
    shunned_until: BTreeMap<Peer, Time>,
    combining: bool,
    finishing: bool,
    disk_rests_until: Time,
    result: Option<Blob>,
    failure: Option<String>,
    disk_trouble: Option<String>,
    changed: bool,
}

impl Shelf {
    pub fn new(me: Peer, job: JobId, tree: Tree) -> Self {
        Self {
            me,
            job,
            tree,
            partials: BTreeMap::new(),
            obsolete: Vec::new(),
            pulls: BTreeMap::new(),
            shunned_until: BTreeMap::new(),
            combining: false,
            finishing: false,
            disk_rests_until: Time::default(),
            result: None,
            failure: None,
            disk_trouble: None,
            changed: true,
        }
    }

    pub fn tree(&self) -> Tree {
        self.tree
    }

    pub fn holding(&self) -> Holding {
        Holding {
            partials: self.ids(),
            result: self.result,
            failure: self.failure.clone(),
            disk_trouble: self.disk_trouble.clone(),
        }
    }

    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.changed)
    }

    fn ids(&self) -> Vec<PartialId> {
        self.partials.values().map(|(id, _)| *id).collect()
    }

    pub fn store(&mut self, id: PartialId, extent: Extent) {
        self.pulls.remove(&id);
        self.obsolete.retain(|&other| other != id);
        if !self.tree.has(id) {
            return self.obsolete.push(id);
        }
        let span = self.tree.span(id);
        match self.partials.range(..=span.start).next_back() {
            Some((_, &(held, _))) if held == id => {}
            Some((_, &(held, _))) if self.tree.span(held).end >= span.end => self.obsolete.push(id),
            _ => {
                let descendants = self.partials.extract_if(span.clone(), |_, _| true);
                self.obsolete.extend(descendants.map(|(_, (descendant, _))| descendant));
                self.partials.insert(span.start, (id, extent));
                self.changed = true;
            }
        }
    }

    pub fn damaged(&mut self, id: PartialId) {
        self.partials.retain(|_, (held, _)| *held != id);
        self.obsolete.push(id);
        self.changed = true;
    }

    pub fn pull_failed(&mut self, now: Time, id: PartialId) {
        self.shunned_until.extend(self.pulls.remove(&id).map(|(from, _)| (from, now + PULL_DELAY)));
    }

    pub fn combined(
        &mut self,
        now: Time,
        target: PartialId,
        outcome: Result<Extent, CombineFault>,
    ) {
        self.combining = false;
        match outcome {
            Ok(extent) => self.store(target, extent),
            Err(fault) => self.suffer(now, fault),
        }
    }

    pub fn finished(&mut self, now: Time, outcome: Result<Blob, CombineFault>) {
        (self.finishing, self.changed) = (false, true);
        self.disk_trouble = match &outcome {
            Err(CombineFault::Disk(why)) => Some(why.clone()),
            _ => None,
        };
        match outcome {
            Ok(blob) => self.result = Some(blob),
            Err(fault) => self.suffer(now, fault),
        }
    }

    fn suffer(&mut self, now: Time, fault: CombineFault) {
        match fault {
            CombineFault::Unreadable(id) => self.damaged(id),
            CombineFault::Mismatch(why) => (self.failure, self.changed) = (Some(why), true),
            CombineFault::Disk(_) => self.disk_rests_until = now + DISK_DELAY,
        }
    }

    pub fn advance(
        &mut self,
        now: Time,
        view: View,
        keepers: &Keepers,
        claims: &[(Peer, &Claim)],
        effects: &mut VecDeque<Effect>,
    ) {
        let job = self.job;
        if !(self.combining || self.finishing || Bug::PartialAddedTwice.is_planted()) {
            for partial in self.obsolete.drain(..) {
                self.pulls.remove(&partial);
                effects.push_back(Effect::Discard { job, partial });
            }
        }
        if self.finishing || self.failure.is_some() || now < self.disk_rests_until {
            return;
        }
        let held: ChunkSet = self.partials.values().map(|(id, _)| self.tree.span(*id)).collect();
        if let Some(mine) = self.result {
            // Results differ only if the kernel is not repeatable. Then the first replica's stands.
            let first = claims.iter().find_map(|(peer, c)| Some((*peer, c.holding.result?)));
            if let Some((from, result)) = first.filter(|&(from, r)| r != mine && from < self.me) {
                self.finishing = true;
                effects.push_back(Effect::Copy { job, result, from });
            }
        } else if held.count() == self.tree.chunks() {
            self.finishing = true;
            let again = self.obsolete.iter().filter(|_| Bug::PartialAddedTwice.is_planted());
            let parts = self.ids().into_iter().chain(again.copied()).collect();
            effects.push_back(Effect::Finish { job, parts });
        } else if keepers.needed.contains(&self.me) || keepers.reserve == Some(self.me) {
            self.pull(now, view, keepers, claims, held.clone(), effects);
            // Parts that another keeper has yet to copy stay as they are.
            let others = claims.iter().filter(|(peer, _)| keepers.needed.contains(peer));
            let everywhere = others.fold(held, |set, (_, claim)| set.shared_with(&claim.chunks));
            effects.extend(self.combine(&everywhere));
        }
    }

    /// Copies what is missing, each partial from the replica with the most room on its link to here.
    /// A site whose links are full, such as the survey's, sends one copy only: to the first keeper
    /// that lacks it, from which the rest then take theirs.
    fn pull(
        &mut self,
        now: Time,
        view: View,
        keepers: &Keepers,
        claims: &[(Peer, &Claim)],
        mut expected: ChunkSet,
        effects: &mut VecDeque<Effect>,
    ) {
        let priority =
            if keepers.needed.contains(&self.me) { Priority::Urgent } else { Priority::Spare };
        self.pulls.retain(|_, (from, old)| {
            *old <= priority && claims.iter().any(|(peer, _)| peer == from)
        });
        self.shunned_until.retain(|_, until| now < *until);
        expected.extend(self.pulls.keys().map(|&id| self.tree.span(id)));
        let room = |peer: &Peer| match view.network.link(peer.site, self.me.site) {
            _ if peer.site == self.me.site => f64::INFINITY,
            Some(link) => link.capacity.bytes_per_second - link.used.bytes_per_second,
            None => f64::NEG_INFINITY,
        };
        let mut offers = claims.to_vec();
        offers.retain(|(peer, _)| *peer != self.me && !self.shunned_until.contains_key(peer));
        offers.sort_by(|a, b| room(&b.0).total_cmp(&room(&a.0)));
        let spares = |peer: &Peer| peer.site != self.me.site && is_full(view.network, peer.site);
        offers.sort_by_key(|(peer, _)| spares(peer));
        let ahead =
            |peer: &Peer| keepers.needed.iter().take_while(|&&k| k != self.me).any(|k| k == peer);
        let earlier = claims.iter().filter(|(peer, _)| ahead(peer));
        for (from, claim) in offers {
            let sparing = spares(&from);
            for &partial in &claim.holding.partials {
                let span = self.tree.span(partial);
                let my_turn = || !sparing || earlier.clone().all(|(_, c)| c.chunks.covers(&span));
                if self.pulls.len() < MOST_PULLS && !expected.covers(&span) && my_turn() {
                    expected.insert(span);
                    self.pulls.insert(partial, (from, priority));
                    effects.push_back(Effect::Pull { job: self.job, partial, from, priority });
                }
            }
        }
    }

    /// Looks for a whole subtree that is worth combining, so that the work is done bit by bit
    /// during the run, and the end finds little more than one image's worth to read.
    fn combine(&mut self, among: &ChunkSet) -> Option<Effect> {
        let mut candidates = if self.combining { Vec::new() } else { self.tree.subtrees(among) };
        while let Some(target) = candidates.pop() {
            let parts: Vec<_> =
                self.partials.range(self.tree.span(target)).map(|(_, p)| p).collect();
            if parts.len() >= MOST_PARTS || (parts.len() > 1 && shrinks(&parts)) {
                self.combining = true;
                let parts = parts.iter().map(|(id, _)| *id).collect();
                return Some(Effect::Combine { job: self.job, target, parts });
            } else if parts.len() > 2 {
                candidates.extend(self.tree.children(target).into_iter().flatten());
            }
        }
        None
    }
}

fn is_full(network: &Network, site: Site) -> bool {
    let links = network.links.iter().filter(|link| link.from == site);
    let used: f64 = links.map(|link| link.used.bytes_per_second).sum();
    used > FULL * network.outbound(site).bytes_per_second
}

/// Judged by how far the stretches of the result that they touch overlap.
fn shrinks(parts: &[&(PartialId, Extent)]) -> bool {
    let stretches = || parts.iter().map(|(_, extent)| extent.cells.clone());
    let apart: f64 = stretches().map(|cells| cells.end.saturating_sub(cells.start) as f64).sum();
    stretches().collect::<ChunkSet>().count() as f64 <= WORTHWHILE * apart
}
