//! The reduce's first tier under an exact sum: any partials of a site may be merged.
//!
//! The site keeps one running sum, on one node, and new leaves are added to it in batches.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use gridspan_model::{Chunk, ChunkSet, Extent, NodeId, PartialId, Peer, Time, Tree, sets};

use super::{
    Effect, ShipFault,
    job::Context,
    shipping::{Economy, keepers_by_distance},
};
use crate::message::{Part, ToNode};

/// A keeper has taken the partial, yet after this long it is not saved: that keeper has lost it.
const SAVE_PATIENCE: Duration = Duration::from_secs(5);
/// Between a failed shipment and the next.
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub struct Partials {
    tree: Tree,
    /// By first chunk. No chunk is in two of them.
    held: BTreeMap<Chunk, Held>,
}

struct Held {
    id: PartialId,
    chunks: ChunkSet,
    node: NodeId,
    bytes: u64,
    since: Time,
    shipments: u32,
    /// Those of them that a keeper took. Only these lengthen the wait before the next.
    deliveries: u32,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Idle,
    Combining {
        at: NodeId,
        target: PartialId,
    },
    Shipping {
        to: Peer,
    },
    /// Delivered or not, it is sent again if it is still unsaved by then.
    Sent {
        to: Peer,
        until: Time,
    },
}

impl Partials {
    pub fn new(tree: Tree) -> Self {
        Self { tree, held: BTreeMap::new() }
    }

    pub fn spans(&self) -> impl Iterator<Item = Range<Chunk>> {
        self.held.values().flat_map(|held| held.chunks.ranges())
    }

    pub fn accept(&mut self, cx: &mut Context, node: NodeId, id: PartialId, extent: Extent) {
        let chunks = self.tree.chunks_of(id);
        let meets = self.held.iter().filter(|(_, h)| !h.chunks.shared_with(&chunks).is_empty());
        let met: Vec<Chunk> = meets.map(|(&at, _)| at).collect();
        let is_within =
            |held: &Held| held.chunks != chunks && held.chunks.clone().without(&chunks).is_empty();
        if !met.iter().all(|at| is_within(&self.held[at])) {
            if !met.iter().any(|at| (self.held[at].id, self.held[at].node) == (id, node)) {
                cx.tell(node, ToNode::Discard { job: cx.job, partial: id });
            }
            return;
        }
        met.into_iter().for_each(|at| self.discard(cx, at));
        let first = chunks.ranges().next().expect("no partial is empty").start;
        let (since, bytes, state) = (cx.site.now, extent.bytes, State::Idle);
        let held = Held { id, chunks, node, bytes, since, shipments: 0, deliveries: 0, state };
        self.held.insert(first, held);
    }

    /// Frees the nodes of what is safe on the replicas.
    pub fn release(&mut self, cx: &mut Context, saved: &ChunkSet) {
        let safe = self.held.iter().filter(|(_, h)| h.chunks.ranges().all(|r| saved.covers(&r)));
        for at in safe.map(|(&at, _)| at).collect::<Vec<_>>() {
            self.discard(cx, at);
        }
    }

    pub fn lose(&mut self, node: NodeId) {
        let lost = self.held.iter().filter(|(_, held)| held.node == node);
        for at in lost.map(|(&at, _)| at).collect::<Vec<_>>() {
            self.remove(at);
        }
    }

    fn discard(&mut self, cx: &mut Context, at: Chunk) {
        if let Some(held) = self.remove(at) {
            cx.tell(held.node, ToNode::Discard { job: cx.job, partial: held.id });
        }
    }

    /// A combine that needed the entry is given up, and its other parts are free again.
    fn remove(&mut self, at: Chunk) -> Option<Held> {
        let held = self.held.remove(&at)?;
        if let State::Combining { .. } = held.state {
            let others = self.held.iter_mut();
            others.filter(|(_, o)| o.state == held.state).for_each(|(_, o)| o.state = State::Idle);
        }
        Some(held)
    }

    /// A combine has failed for want of `unreadable`, or else for the node's own disk. Either way a
    /// part is given up and computed again, rather than waited for.
    pub fn abort(
        &mut self,
        cx: &mut Context,
        at: NodeId,
        target: PartialId,
        unreadable: Option<PartialId>,
    ) {
        let culprit = self.held.iter().find(|(_, held)| {
            held.state == State::Combining { at, target }
                && unreadable.map_or(held.node == at, |part| held.id == part)
        });
        if let Some((&first, _)) = culprit {
            self.discard(cx, first);
        } else {
            let parts =
                self.held.values_mut().filter(|h| h.state == State::Combining { at, target });
            parts.for_each(|held| held.state = State::Idle);
        }
    }

    pub fn shipped(&mut self, cx: &mut Context, id: PartialId, outcome: Result<(), ShipFault>) {
        let Some((&at, held)) = self.held.iter_mut().find(|(_, held)| held.id == id) else {
            return;
        };
        let State::Shipping { to } = held.state else { return };
        let wait = match outcome {
            Ok(()) => {
                held.deliveries += 1;
                SAVE_PATIENCE.saturating_mul(held.deliveries)
            }
            Err(ShipFault::Undelivered) => RETRY_DELAY,
            Err(ShipFault::Unreadable) => return self.discard(cx, at),
        };
        held.state = State::Sent { to, until: cx.site.now + wait };
    }

    /// Takes back shipments that will come to nothing, and has every idle entry looked at again.
    pub fn review(&mut self, cx: &Context) {
        let keepers = keepers_by_distance(cx.site);
        for held in self.held.values_mut() {
            let idle = match held.state {
                State::Idle => true,
                State::Combining { .. } => false,
                State::Shipping { to } => !keepers.contains(&to),
                State::Sent { to, until } => !keepers.contains(&to) || cx.site.now >= until,
            };
            if idle {
                held.state = State::Idle;
            }
        }
    }

    /// Ships the sum if it is ripe or nothing more is coming, and else adds the new leaves to it.
    pub fn advance(&mut self, cx: &mut Context, coming: &ChunkSet, economy: &Economy) {
        let is_ripe = |held: &Held| match (*sets::SAVE_EVERY, held.chunks.count()) {
            (0, count) => economy.is_ripe(cx.site, count, held.bytes, cx.site.now - held.since),
            (every, count) => count >= every,
        };
        let idle = self.held.iter().filter(|(_, held)| held.state == State::Idle);
        let (due, fresh): (Vec<_>, Vec<_>) = idle.partition(|(_, h)| h.shipments > 0 || is_ripe(h));
        let [due, fresh] = [due, fresh].map(|it| Vec::from_iter(it.iter().map(|(at, _)| **at)));
        due.into_iter().for_each(|at| self.ship(cx, at));
        if self.held.values().any(|held| matches!(held.state, State::Combining { .. })) {
            return;
        }
        match fresh[..] {
            [] => {}
            [at] if coming.clone().without(&self.spans().collect()).is_empty() => self.ship(cx, at),
            [_] => {}
            _ => self.combine(cx, &fresh),
        }
    }

    fn combine(&mut self, cx: &mut Context, firsts: &[Chunk]) {
        let parts = || firsts.iter().map(|first| &self.held[first]);
        let at = parts().max_by_key(|part| part.chunks.count()).expect("there are parts").node;
        let target = sets::name(parts().flat_map(|part| part.chunks.ranges()).collect());
        let parts = self.held.iter_mut().filter(|(first, _)| firsts.contains(first));
        let parts = parts.map(|(_, held)| {
            held.state = State::Combining { at, target };
            let holder = cx.roster.get(held.node).filter(|_| held.node != at);
            Part { partial: held.id, from: holder.map(|node| node.hello.address) }
        });
        let parts = parts.collect();
        cx.tell(at, ToNode::Combine { job: cx.job, target, parts });
    }

    /// Each new attempt tries the next keeper.
    fn ship(&mut self, cx: &mut Context, at: Chunk) {
        let keepers = keepers_by_distance(cx.site);
        let held = self.held.get_mut(&at).expect("only held partials are shipped");
        let Some(node) = cx.roster.get(held.node).filter(|_| !keepers.is_empty()) else { return };
        let to = keepers[held.shipments as usize % keepers.len()];
        (held.state, held.shipments) = (State::Shipping { to }, held.shipments + 1);
        cx.site.emit(Effect::Ship { job: cx.job, partial: held.id, from: node.hello.address, to });
    }
}
