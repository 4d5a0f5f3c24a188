//! The nodes that a site has had, and which of them may come back.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use gridspan_catalog::{View, tuning::ABSENCE};
use gridspan_model::{
    Needs, Resources, Site, Time,
    membership::{Revocation, Version},
};

/// A host that restarts is back within this time.
const RESTART_TIME: Duration = Duration::from_secs(300);

/// More kinds of node than a site loses within that time.
const MOST_DEPARTED_KINDS: usize = 64;

/// What one scheduler has heard of one site's nodes.
#[derive(Default)]
pub struct Census {
    /// As last heard. A site whose nodes have all gone keeps its kinds, since they may come back.
    pub kinds: Option<Vec<Arc<Resources>>>,
    /// The kinds that it has lost, each with the time, the latest first.
    departed: Vec<(Arc<Resources>, Time)>,
    /// Since when it has had no node at all.
    emptied_at: Option<Time>,
    /// When that last ended.
    refilled_at: Option<Time>,
    /// The most nodes that it has reported at once.
    pub most: u64,
    /// The latest revocation of its nodes, and when this scheduler learned of it.
    revocation: Option<(Version, Time)>,
    most_since_revocation: u64,
}

impl Census {
    pub fn note_count(&mut self, now: Time, view: View, site: Site, nodes: u64) {
        self.most = self.most.max(nodes);
        let Some(latest) = revocations(view, site).map(|it| it.before).max() else { return };
        match self.revocation {
            // For a moment the site may still count the nodes that were revoked.
            Some((known, since)) if known == latest && now - since < ABSENCE => {}
            Some((known, _)) if known == latest => {
                self.most_since_revocation = self.most_since_revocation.max(nodes)
            }
            _ => (self.revocation, self.most_since_revocation) = (Some((latest, now)), 0),
        }
    }

    pub fn note_kinds(&mut self, now: Time, kinds: &[Arc<Resources>]) {
        if kinds.is_empty() {
            self.emptied_at.get_or_insert(now);
        } else if self.emptied_at.take().is_some() {
            self.refilled_at = Some(now);
        }
        if self.kinds.as_ref().is_some_and(|known| kinds.is_empty() || known == kinds) {
            return;
        }
        let mut gone = self.kinds.replace(kinds.to_vec()).unwrap_or_default();
        gone.retain(|kind| !kinds.contains(kind));
        self.departed.retain(|(kind, _)| !gone.contains(kind));
        self.departed.splice(..0, gone.into_iter().map(|kind| (kind, now)));
        self.departed.truncate(MOST_DEPARTED_KINDS);
    }

    /// How many nodes the site would have if all came back that may.
    pub fn expected(&self, view: View, site: Site) -> u64 {
        let names = revocations(view, site).map(|it| it.whom.name);
        let revoked = match names.collect::<Option<BTreeSet<_>>>() {
            Some(names) => names.len() as u64,
            None => u64::MAX,
        };
        let most = self.most.max(view.catalog.most_nodes(site));
        most.saturating_sub(revoked).max(self.most_since_revocation)
    }

    /// Whether a kind of node that fits these needs has left so lately that it may be restarting.
    pub fn has_just_lost(&self, now: Time, needs: &Needs) -> bool {
        self.departed.iter().any(|(kind, at)| now - *at < RESTART_TIME && kind.slots(needs) > 0)
    }

    /// The same for its last nodes, whose kinds it keeps. A new leader `has_no_cores` before it names
    /// any kinds, and counts a job's slots a moment after its nodes have come.
    pub fn has_just_emptied(&self, now: Time, needs: &Needs, has_no_cores: bool) -> bool {
        let is_refilling = self.refilled_at.is_some_and(|at| now - at < ABSENCE);
        self.emptied_at.map_or(has_no_cores || is_refilling, |at| now - at < RESTART_TIME)
            && self.kinds.iter().flatten().any(|kind| kind.slots(needs) > 0)
    }

    /// Whether nodes may be restarting that left before the scheduler `began`, and are of any kind.
    pub fn may_have_missed(&self, now: Time, began: Time, logged: u64) -> bool {
        now - began < RESTART_TIME && self.most < logged
    }
}

fn revocations<'a>(view: View<'a>, site: Site) -> impl Iterator<Item = &'a Revocation> {
    view.membership.into_iter().flat_map(move |it| it.revocations_of_nodes(site))
}
