//! Which of a job's partials a reducer copies, and from whom.

use std::collections::BTreeMap;

use gridspan_model::{ChunkSet, JobId, Network, PartialId, Peer, Priority, Time, Tree};
use gridspan_protocol::message::priority_of_partial;

use super::{Context, Effect, Inventory};
use crate::tuning::{BUSY_LINKS, LONGEST_UNSAVED_S, PULLS_PER_SOURCE, RETRY_DELAY};

/// Enough to keep several links busy when a new reducer catches up.
const MOST_PULLS: usize = 8;

/// The copies of one job's partials that a reducer is fetching from other replicas.
pub struct Pulls {
    me: Peer,
    job: JobId,
    tree: Tree,
    under_way: BTreeMap<PartialId, (Peer, Priority)>,
    avoided_until: BTreeMap<Peer, Time>,
    /// The chunks that the collector had at the last checkpoint, and when that was.
    checkpoint: Option<(ChunkSet, Time)>,
}

impl Pulls {
    pub fn new(me: Peer, job: JobId, tree: Tree) -> Self {
        let (under_way, avoided_until, checkpoint) = Default::default();
        Self { me, job, tree, under_way, avoided_until, checkpoint }
    }

    pub fn are_under_way(&self) -> bool {
        !self.under_way.is_empty()
    }

    pub fn end(&mut self, partial: PartialId) {
        self.under_way.remove(&partial);
    }

    pub fn fail(&mut self, now: Time, partial: PartialId) {
        if let Some((from, _)) = self.under_way.remove(&partial) {
            self.avoided_until.insert(from, now + RETRY_DELAY);
        }
    }

    /// Asks for what is not `held`. A site whose links are full, such as the survey's, sends one
    /// copy only: to the first reducer that lacks it, from which the rest then take theirs.
    pub(super) fn advance(&mut self, context: Context, held: ChunkSet) -> Vec<Effect> {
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
                if self.has_room(from) && !expected.covers(&span) && my_turn() {
                    expected.insert(span);
                    self.under_way.insert(partial, (from, priority));
                    effects.push(Effect::Pull { job: self.job, partial, from, priority });
                }
            }
        }
        effects
    }

    /// One reducer at another site now and then copies what the collector has. That bounds the work
    /// that the loss of the collector's site would cost, and the partials that nodes must keep.
    pub(super) fn back_up(
        &mut self,
        context: Context,
        collector: Peer,
        held: ChunkSet,
    ) -> Option<Effect> {
        let Context { now, reducers, inventories, .. } = context;
        let elsewhere = reducers.needed.iter().filter(|it| it.site != collector.site);
        (elsewhere.min() == Some(&self.me)).then_some(())?;
        let (_, inventory) = inventories.iter().find(|(peer, _)| *peer == collector)?;
        let (due, at) = self.checkpoint.get_or_insert((ChunkSet::default(), now));
        if (now - *at).as_secs_f64() > LONGEST_UNSAVED_S {
            (*due, *at) = (inventory.chunks.clone(), now);
        }
        let lacking = due.clone().without(&held);
        self.under_way.retain(|_, (from, _)| *from == collector);
        self.avoided_until.retain(|_, until| now < *until);
        (self.under_way.is_empty() && self.avoided_until.is_empty()).then_some(())?;
        let partials = inventory.holding.partials.iter().copied();
        let partial = partials.filter(|&it| lacking.touches(&self.tree.span(it))).max()?;
        let priority = Priority::Background;
        self.under_way.insert(partial, (collector, priority));
        Some(Effect::Pull { job: self.job, partial, from: collector, priority })
    }

    fn has_room(&self, source: Peer) -> bool {
        let from_source = self.under_way.values().filter(|(from, _)| *from == source);
        self.under_way.len() < MOST_PULLS && from_source.count() < PULLS_PER_SOURCE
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
        let links = network.links.iter().filter(|link| link.from == peer.site);
        let used: f64 = links.map(|link| link.used.bytes_per_second).sum();
        peer.site != self.me.site
            && used > BUSY_LINKS * network.outbound(peer.site).bytes_per_second
    }
}
