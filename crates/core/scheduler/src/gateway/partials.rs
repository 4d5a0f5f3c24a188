//! The reduce's first tier: which node holds which partial, and who combines or uploads it.
//!
//! No chunk is ever in two entries. A duplicate is discarded, and a parent replaces its children.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use gridspan_model::{
    Chunk, ChunkSet, Extent, NodeId, PartialId, Peer, Time, Tree, job::Growth, planted::Bug,
};

use super::{
    UploadFault,
    context::Context,
    slices::{Budget, Walk},
    uploading::{UploadPolicy, upload_targets},
};
use crate::tuning::{DEFAULT_WAIT, HANDOVER_MARGIN, LEAST_HANDOVER, RETRY_DELAY};
use gridspan_protocol::message::{Part, ToNode, is_tiled};

/// The partials of one job that a site's nodes hold.
pub struct Partials {
    /// How long before a node leaves its partials are sent, whether or not they could grow.
    handover_time: Duration,
    tree: Tree,
    /// `None` unless the result is cells.
    result_bytes: Option<u64>,
    /// The size of the smallest partial so far, which is about that of a chunk's output.
    least_bytes: u64,
    growth: Growth,
    /// By first chunk.
    held: BTreeMap<Chunk, Held>,
    /// The size of all the entries.
    bytes: u128,
    /// The chunks of all the entries.
    covered: ChunkSet,
    /// Each entry's node and first chunk.
    by_node: BTreeSet<(NodeId, Chunk)>,
    /// The chunks of those that are on their way to the replicas, or there.
    leaving: ChunkSet,
    /// The chunks of the entries that have been removed, until that is taken note of.
    pub removed: Vec<Range<Chunk>>,
    /// Entries to look at again, by first chunk.
    changed: Vec<Chunk>,
    /// The chunks that the scheduler has seen on a replica. However long their copies take, a
    /// second upload would only compete with them.
    pub delivered: ChunkSet,
}

struct Held {
    id: PartialId,
    node: NodeId,
    bytes: u64,
    since: Time,
    uploads: u32,
    /// Those of them that a reducer took. Only these lengthen the wait before the next.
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
    Uploading {
        to: Peer,
    },
    /// Delivered or not, it is sent again if no replica lists it by then.
    Sent {
        to: Peer,
        until: Time,
    },
}

impl Partials {
    pub fn new(tree: Tree, result_bytes: Option<u64>, growth: Growth) -> Self {
        let (held, covered, by_node, leaving, changed) = Default::default();
        Self {
            handover_time: LEAST_HANDOVER,
            tree,
            result_bytes,
            least_bytes: u64::MAX,
            growth,
            held,
            bytes: 0,
            covered,
            by_node,
            leaving,
            removed: Vec::new(),
            changed,
            delivered: ChunkSet::default(),
        }
    }

    pub fn handover_time(&self) -> Duration {
        self.handover_time
    }

    pub fn covered(&self) -> &ChunkSet {
        &self.covered
    }

    pub fn accept(&mut self, cx: &mut Context, node: NodeId, id: PartialId, extent: Extent) {
        let span = self.tree.span(id);
        if let Some((_, held)) = self.held.range(..=span.start).next_back()
            && self.tree.span(held.id).end >= span.end
        {
            if (held.id, held.node) != (id, node) {
                cx.tell(node, ToNode::Discard { job: cx.job, partial: id });
            }
            return;
        }
        let descendants: Vec<Chunk> = self.held.range(span.clone()).map(|(&at, _)| at).collect();
        descendants.into_iter().for_each(|at| self.discard(cx, at));
        let (since, bytes) = (cx.site.now, extent.bytes);
        self.held.insert(
            span.start,
            Held { id, node, bytes, since, uploads: 0, deliveries: 0, state: State::Idle },
        );
        self.bytes += u128::from(bytes);
        self.least_bytes = self.least_bytes.min(bytes);
        self.changed.push(span.start);
        self.by_node.insert((node, span.start));
        self.covered.insert(span);
    }

    /// Frees the nodes of what is safe on the replicas.
    pub fn release(&mut self, cx: &mut Context, saved: &ChunkSet) {
        let begun = saved.ranges().flat_map(|range| self.held.range(range));
        let safe = begun.filter(|(_, held)| saved.covers(&self.tree.span(held.id)));
        for at in safe.map(|(&at, _)| at).collect::<Vec<_>>() {
            self.discard(cx, at);
        }
    }

    pub fn lose(&mut self, node: NodeId) {
        let lost = self.by_node.range((node, 0)..=(node, Chunk::MAX));
        for at in lost.map(|&(_, at)| at).collect::<Vec<_>>() {
            self.remove(at);
        }
    }

    /// Gives up the entry that begins at this chunk.
    fn discard(&mut self, cx: &mut Context, at: Chunk) {
        if let Some(held) = self.remove(at) {
            cx.tell(held.node, ToNode::Discard { job: cx.job, partial: held.id });
        }
    }

    /// A combine that needed the entry is given up, and its other parts are free again.
    fn remove(&mut self, at: Chunk) -> Option<Held> {
        let held = self.held.remove(&at)?;
        self.bytes -= u128::from(held.bytes);
        self.by_node.remove(&(held.node, at));
        self.covered.remove(self.tree.span(held.id));
        self.removed.push(self.tree.span(held.id));
        self.leaving.remove(self.tree.span(held.id));
        if let State::Combining { target, .. } = held.state {
            let others = self.held.range_mut(self.tree.span(target));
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
        if !self.tree.has(target) {
            return;
        }
        let span = self.tree.span(target);
        let culprit = self.held.range(span.clone()).find(|(_, held)| {
            held.state == State::Combining { at, target }
                && unreadable.map_or(held.node == at, |part| held.id == part)
        });
        if let Some((&first, _)) = culprit {
            self.discard(cx, first);
        } else {
            let parts = self
                .held
                .range_mut(span)
                .filter(|(_, h)| h.state == State::Combining { at, target });
            parts.for_each(|(_, held)| held.state = State::Idle);
        }
    }

    pub fn uploaded(&mut self, cx: &mut Context, id: PartialId, outcome: Result<(), UploadFault>) {
        let Some(held) = self.held.get_mut(&id.first_chunk()).filter(|held| held.id == id) else {
            return;
        };
        let State::Uploading { to } = held.state else { return };
        let wait = match outcome {
            Ok(()) => {
                held.deliveries += 1;
                if Bug::FailedUploadsLengthenWait.is_planted() {
                    held.deliveries = held.uploads;
                }
                DEFAULT_WAIT.saturating_mul(held.deliveries)
            }
            Err(UploadFault::Undelivered) => RETRY_DELAY,
            Err(UploadFault::Unreadable) => return self.discard(cx, id.first_chunk()),
        };
        held.state = State::Sent { to, until: cx.site.now + wait };
    }

    /// Takes back uploads that will come to nothing, and has every idle entry looked at again.
    pub fn review(&mut self, cx: &Context, walk: &mut Walk<Chunk>, budget: &mut Budget) {
        let entries = |slice| self.held.range(slice).map(|(&at, _)| (at, 1));
        let Some(slice) = walk.next_slice(budget, entries) else { return };
        let bytes = self.bytes.try_into().unwrap_or(u64::MAX);
        // A site with no measured link is alone or cut off, and sending early would not help it.
        let rate = Some(cx.site.network.outbound(cx.site.me.site)).filter(|it| it.mbit() > 0.0);
        let sending = rate.map_or(Duration::ZERO, |rate| rate.time_for(bytes));
        self.handover_time = LEAST_HANDOVER.saturating_add(sending.saturating_mul(HANDOVER_MARGIN));
        let reducers = upload_targets(cx.site, is_tiled(self.least_bytes, self.result_bytes));
        for (&at, held) in self.held.range_mut(slice) {
            let idle = match held.state {
                State::Idle => true,
                State::Combining { .. } => false,
                State::Uploading { to } => !reducers.contains(&to),
                State::Sent { .. } if self.delivered.covers(&self.tree.span(held.id)) => false,
                State::Sent { to, until } => !reducers.contains(&to) || cx.site.now >= until,
            };
            if idle {
                held.state = State::Idle;
                self.changed.push(at);
            }
        }
    }

    /// Uploads what is due or can grow no further, and combines the rest as far as siblings allow.
    pub fn advance(&mut self, cx: &mut Context, coming: &ChunkSet, policy: &UploadPolicy) {
        for at in std::mem::take(&mut self.changed) {
            let Some(held) = self.held.get(&at).filter(|h| h.state == State::Idle) else {
                continue;
            };
            let (id, span) = (held.id, self.tree.span(held.id));
            if self.delivered.covers(&span) {
                continue;
            }
            let leaves_at = cx.node_table.get(held.node).and_then(|node| node.leaves_at);
            let is_due = held.uploads > 0
                || leaves_at.is_some_and(|end| end - cx.site.now <= self.handover_time)
                || policy.shortens_end(span.clone(), held.bytes, self.least_bytes)
                || policy.is_due(span, cx.site.now - held.since);
            let can_grow = self.tree.sibling_and_parent(id).is_some_and(|(sibling, parent)| {
                let sibling = self.tree.span(sibling);
                self.growth.allows(parent, held.bytes)
                    && coming.covers(&sibling)
                    && !self.leaving.touches(&sibling)
                    && !self.delivered.touches(&sibling)
            });
            if is_due || !(self.combine(cx, id) || can_grow) {
                self.upload(cx, at);
            }
        }
    }

    /// Climbs the tree for as long as the sibling is idle on some node, and has the holder of the
    /// largest part combine them all.
    fn combine(&mut self, cx: &mut Context, id: PartialId) -> bool {
        let (mut target, mut parts) = (id, vec![&self.held[&id.first_chunk()]]);
        while let Some((sibling, parent)) = self.tree.sibling_and_parent(target)
            && let Some(held) = self.held.get(&sibling.first_chunk())
            && (held.id, held.state, held.uploads) == (sibling, State::Idle, 0)
            && self
                .growth
                .allows(parent, parts.iter().map(|part| part.bytes).fold(held.bytes, u64::max))
        {
            parts.push(held);
            target = parent;
        }
        let Some(at) =
            parts.iter().max_by_key(|p| p.bytes).map(|p| p.node).filter(|_| target != id)
        else {
            return false;
        };
        let parts = self.held.range_mut(self.tree.span(target)).map(|(_, held)| {
            held.state = State::Combining { at, target };
            let holder = cx.node_table.get(held.node).filter(|_| held.node != at);
            Part { partial: held.id, from: holder.map(|node| node.hello.address) }
        });
        let mut parts: Vec<Part> = parts.collect();
        if Bug::ArrivalOrder.is_planted() {
            parts.sort_by_key(|part| self.held[&part.partial.first_chunk()].since);
        }
        cx.tell(at, ToNode::Combine { job: cx.job, target, parts });
        true
    }

    /// Each new attempt tries the next reducer.
    fn upload(&mut self, cx: &mut Context, at: Chunk) {
        let reducers = upload_targets(cx.site, is_tiled(self.least_bytes, self.result_bytes));
        let held = self.held.get_mut(&at).expect("only held partials are uploaded");
        let Some(node) = cx.node_table.get(held.node).filter(|_| !reducers.is_empty()) else {
            return;
        };
        let to = reducers[held.uploads as usize % reducers.len()];
        (held.state, held.uploads) = (State::Uploading { to }, held.uploads + 1);
        self.leaving.insert(self.tree.span(held.id));
        cx.site.upload(cx.job, held.id, node.hello.address, to);
    }
}
