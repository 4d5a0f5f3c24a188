//! Which of a job's partials a reducer copies, and from whom.

use std::{collections::BTreeMap, time::Duration};

use gridspan_catalog::tuning::{
    BACKUP_DELAY, BUSY_LINKS, LONGEST_UNSAVED_S, PULLS_PER_SOURCE, RETRY_DELAY,
};
use gridspan_model::{ChunkSet, JobId, Network, PartialId, Peer, Priority, Site, Time, Tree};
use gridspan_protocol::message::{LARGE_BYTES, priority_of_partial};

use super::{Context, Effect, Inventory};

/// Enough, for each of its hosts, to keep several links busy when a new reducer catches up.
const MOST_PULLS: usize = 8;

/// A site is seldom lost, so second copies begin once a job has run for so many times what one takes…
const RUN_PER_COPY: u32 = 1000;

/// …or for this long.
const LONGEST_GRACE: Duration = Duration::from_secs(60);

/// The copies of one job's partials that a reducer is fetching from other replicas.
pub struct Pulls {
    me: Peer,
    job: JobId,
    tree: Tree,
    under_way: BTreeMap<PartialId, (Peer, Priority)>,
    avoided_until: BTreeMap<Peer, Time>,
    /// The chunks that the replicas had at the last checkpoint, and when the next is due.
    checkpoint: Option<(ChunkSet, Time)>,
}

/// Who has second copies of a tiled job's partials, and how often it takes them.
pub(super) struct Keeping {
    keeper: Peer,
    first_after: Duration,
    interval: Duration,
    priority: Priority,
}

impl Keeping {
    /// For copies that add to the traffic. A short job loses little with a site, and dense partials are
    /// so large that they are copied seldom.
    pub fn extra(context: Context, is_dense: bool) -> Option<Self> {
        let keeper = context.reducers.keeper?;
        let interval =
            if is_dense { Duration::from_secs_f64(LONGEST_UNSAVED_S) } else { BACKUP_DELAY };
        let bytes = context.least_bytes().filter(|&bytes| bytes >= LARGE_BYTES);
        let copying = bytes.map(|bytes| context.network.inbound(keeper.site).time_for(bytes));
        let grace = copying.unwrap_or_default().saturating_mul(RUN_PER_COPY).min(LONGEST_GRACE);
        Some(Self {
            keeper,
            first_after: interval.max(grace),
            interval,
            priority: Priority::Background,
        })
    }

    /// For copies that cross in the place of their tiles.
    pub fn by_guard(keeper: Peer) -> Self {
        Self {
            keeper,
            first_after: BACKUP_DELAY,
            interval: BACKUP_DELAY,
            priority: Priority::Background,
        }
    }

    /// For a guard that must catch up, since the save will wait for the tiles that it makes from these.
    pub fn at_once(self, priority: Priority) -> Self {
        Self { interval: Duration::ZERO, priority, ..self }
    }
}

impl Pulls {
    pub fn new(me: Peer, job: JobId, tree: Tree) -> Self {
        let (under_way, avoided_until, checkpoint) = Default::default();
        Self { me, job, tree, under_way, avoided_until, checkpoint }
    }

    pub fn are_under_way(&self) -> bool {
        !self.under_way.is_empty()
    }

    /// Returns whether it was being pulled.
    pub fn end(&mut self, partial: PartialId) -> bool {
        self.under_way.remove(&partial).is_some()
    }

    pub fn fail(&mut self, now: Time, partial: PartialId) {
        if let Some((from, _)) = self.under_way.remove(&partial) {
            self.avoided_until.insert(from, now + RETRY_DELAY);
        }
    }

    /// Asks for what is not `held`. A site whose links are full, such as the survey's, sends one
    /// copy only: to the first reducer that lacks it, from which the rest then take theirs.
    pub(super) fn advance(
        &mut self,
        context: Context,
        held: ChunkSet,
        hosts: usize,
    ) -> Vec<Effect> {
        let Context { now, network, reducers, inventories } = context;
        let priority = if reducers.needed.contains(&self.me) {
            priority_of_partial(context.least_bytes().unwrap_or(0))
        } else {
            Priority::Background
        };
        self.under_way.retain(|_, (from, old)| {
            *old <= priority && inventories.iter().any(|(peer, _)| peer == from)
        });
        self.avoided_until.retain(|_, until| now < *until);
        let (mut expected, mut effects) = (held, Vec::new());
        expected.extend(self.under_way.keys().map(|&partial| self.tree.span(partial)));
        let ahead = reducers.needed.split(|&reducer| reducer == self.me).next().unwrap_or_default();
        let earlier =
            inventories.iter().filter(|(peer, other)| ahead.contains(peer) && other.has_room());
        for (from, inventory) in self.offers(context) {
            let is_congested = self.is_congested(network, from);
            for &partial in &inventory.holding.partials {
                let span = self.tree.span(partial);
                let my_turn =
                    || !is_congested || earlier.clone().all(|(_, c)| c.chunks.covers(&span));
                if !expected.covers(&span) && self.has_room(from, hosts) && my_turn() {
                    expected.insert(span);
                    self.under_way.insert(partial, (from, priority));
                    effects.push(Effect::Pull { job: self.job, partial, from, priority });
                }
            }
        }
        effects
    }

    /// The keeper now and then copies a tiled job's partials, and a reducer at another site those that
    /// only the keeper's site has. That bounds the work that the loss of a site would cost, and the
    /// partials that nodes must keep.
    pub(super) fn back_up(
        &mut self,
        context: Context,
        Keeping { keeper, first_after, interval, priority }: Keeping,
        held: ChunkSet,
        hosts: usize,
    ) -> Vec<Effect> {
        let Context { now, reducers, inventories, .. } = context;
        let elsewhere = reducers.needed.iter().filter(|reducer| reducer.site != keeper.site);
        if self.me != keeper && elsewhere.min() != Some(&self.me) {
            return Vec::new();
        }
        let chunks_of = |counts: &dyn Fn(Peer) -> bool| -> ChunkSet {
            let counted = inventories.iter().filter(|(peer, _)| counts(*peer));
            counted.flat_map(|(_, inventory)| inventory.chunks.ranges()).collect()
        };
        let anywhere = chunks_of(&|_| true);
        if anywhere.count() == self.tree.chunks() {
            return Vec::new();
        }
        let first = || (ChunkSet::default(), now + first_after);
        let (due, next) = self.checkpoint.get_or_insert_with(first);
        if now > *next {
            (*due, *next) = (anywhere, now + interval);
        }
        let mut lacking = due.clone().without(&held);
        if self.me != keeper {
            lacking = lacking.without(&chunks_of(&|peer| peer.site != keeper.site));
        }
        self.under_way.retain(|_, (from, _)| inventories.iter().any(|(peer, _)| peer == from));
        self.avoided_until.retain(|_, until| now < *until);
        self.under_way.keys().for_each(|&partial| lacking.remove(self.tree.span(partial)));
        let mut effects = Vec::new();
        for (from, inventory) in self.offers(context) {
            for &partial in &inventory.holding.partials {
                if lacking.is_empty() || self.asked_of(from) >= hosts {
                    break;
                } else if lacking.touches(&self.tree.span(partial)) {
                    lacking.remove(self.tree.span(partial));
                    self.under_way.insert(partial, (from, priority));
                    effects.push(Effect::Pull { job: self.job, partial, from, priority });
                }
            }
        }
        effects
    }

    fn has_room(&self, source: Peer, hosts: usize) -> bool {
        self.under_way.len() < hosts * MOST_PULLS
            && self.asked_of(source) < hosts * PULLS_PER_SOURCE
    }

    fn asked_of(&self, source: Peer) -> usize {
        self.under_way.values().filter(|(from, _)| *from == source).count()
    }

    /// The other replicas: first those with the most room on their link to here, and full sites
    /// last.
    fn offers<'a>(&self, context: Context<'a>) -> Vec<(Peer, &'a Inventory)> {
        let room = |peer: &Peer| match context.network.link(peer.site, self.me.site) {
            _ if peer.site == self.me.site => f64::INFINITY,
            Some(link) => link.capacity.bytes_per_second - link.used.bytes_per_second,
            None => f64::NEG_INFINITY,
        };
        let mut offers = context.inventories.to_vec();
        offers.retain(|(peer, _)| *peer != self.me && !self.avoided_until.contains_key(peer));
        offers.sort_by(|a, b| room(&b.0).total_cmp(&room(&a.0)));
        offers.sort_by_key(|&(peer, _)| self.is_congested(context.network, peer));
        offers
    }

    /// Whether the peer is at another site, whose outgoing links are busy.
    fn is_congested(&self, network: &Network, peer: Peer) -> bool {
        peer.site != self.me.site && is_sending_much(network, peer.site)
    }
}

/// Whether the site's outgoing links are busy, as those of a survey's site are.
pub fn is_sending_much(network: &Network, site: Site) -> bool {
    let links = network.links.iter().filter(|link| link.from == site);
    let used: f64 = links.map(|link| link.used.bytes_per_second).sum();
    used > BUSY_LINKS * network.outbound(site).bytes_per_second
}
