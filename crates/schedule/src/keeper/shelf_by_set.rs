//! One job's partials on one replica, under an exact sum.
//!
//! They are kept as they were shipped, for other keepers to copy, and added to a private total. Two
//! that share only some chunks cannot be added; this does not resolve that, and the simulator counts it.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use gridspan_model::{
    ChunkSet, Extent, JobId, Network, PartialId, Peer, Priority, Site, Time, Tree, job::Blob,
    planted::Bug, sets,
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

pub struct Shelf {
    me: Peer,
    job: JobId,
    tree: Tree,
    partials: BTreeMap<PartialId, ChunkSet>,
    total: Option<PartialId>,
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
            total: None,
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
        self.partials.keys().copied().collect()
    }

    fn held(&self) -> ChunkSet {
        self.partials.values().flat_map(ChunkSet::ranges).collect()
    }

    /// The total, and all that it lacks.
    fn summands(&self) -> Vec<PartialId> {
        let added = self.total.map(|id| self.tree.chunks_of(id)).unwrap_or_default();
        let new = self.partials.iter().filter(|(_, set)| !set.ranges().all(|r| added.covers(&r)));
        self.total.into_iter().chain(new.map(|(&id, _)| id)).collect()
    }

    pub fn store(&mut self, id: PartialId, _: Extent) {
        self.pulls.remove(&id);
        self.obsolete.retain(|&other| other != id);
        if self.tree.knows(id) && !self.tree.chunks_of(id).without(&self.held()).is_empty() {
            self.partials.insert(id, self.tree.chunks_of(id));
            self.changed = true;
        } else if !self.partials.contains_key(&id) {
            self.obsolete.push(id);
        }
    }

    pub fn damaged(&mut self, id: PartialId) {
        self.partials.remove(&id);
        self.total.take_if(|total| *total == id);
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
            Ok(_) => self.obsolete.extend(self.total.replace(target)),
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
        let held = self.held();
        if let Some(mine) = self.result {
            // Results differ only if the kernel is not repeatable. Then the first replica's stands.
            let first = claims.iter().find_map(|(peer, c)| Some((*peer, c.holding.result?)));
            if let Some((from, result)) = first.filter(|&(from, r)| r != mine && from < self.me) {
                self.finishing = true;
                effects.push_back(Effect::Copy { job, result, from });
            }
        } else if held.count() == self.tree.chunks() {
            self.finishing = true;
            effects.push_back(Effect::Finish { job, parts: self.summands() });
        } else if keepers.needed.contains(&self.me) || keepers.reserve == Some(self.me) {
            self.pull(now, view, keepers, claims, held, effects);
            effects.extend(self.combine());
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
        expected.extend(self.pulls.keys().flat_map(|&id| Vec::from(self.tree.chunks_of(id))));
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
                let chunks = self.tree.chunks_of(partial);
                let is_in = |set: &ChunkSet| chunks.ranges().all(|span| set.covers(&span));
                let my_turn = || !sparing || earlier.clone().all(|(_, c)| is_in(&c.chunks));
                if self.pulls.len() < MOST_PULLS && !is_in(&expected) && my_turn() {
                    expected.extend(chunks.ranges());
                    self.pulls.insert(partial, (from, priority));
                    effects.push_back(Effect::Pull { job: self.job, partial, from, priority });
                }
            }
        }
    }

    fn combine(&mut self) -> Option<Effect> {
        let parts = Some(self.summands()).filter(|parts| !self.combining && parts.len() > 1)?;
        let target = sets::name(self.held());
        self.combining = true;
        Some(Effect::Combine { job: self.job, target, parts })
    }
}

fn is_full(network: &Network, site: Site) -> bool {
    let links = network.links.iter().filter(|link| link.from == site);
    let used: f64 = links.map(|link| link.used.bytes_per_second).sum();
    used > FULL * network.outbound(site).bytes_per_second
}
