//! The reduce's first tier: which node holds which partial, and who combines or uploads it.
//!
//! No chunk is ever in two entries. A duplicate is discarded, and a parent replaces its children.
//! Where nodes are often lost, a partial that waits for its sibling gets a mirror on a second node.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use gridspan_catalog::{
    homes::Homes,
    tuning::{
        DEFAULT_WAIT, HANDOVER_MARGIN, LEAST_HANDOVER, LONG_WAIT, LONGEST_UNSAVED_S, MAX_FAILURES,
        RETRY_DELAY,
    },
};
use gridspan_model::{
    Chunk, ChunkSet, Extent, NodeId, PartialId, Peer, Priority, Time, Tree, job::Growth,
    planted::Bug,
};
use gridspan_protocol::message::{Part, ToNode, is_tiled, priority_of_partial};

use super::{
    UploadFault,
    context::Context,
    slices::{Budget, Walk},
    stripes::Upload,
    uploading::{Destination, OutputSize, Overlap, UploadPolicy, upload_targets},
};

/// A mirror's node is sought among the holders of so many partials.
const MIRROR_CANDIDATES: usize = 32;

/// Nodes keep partials that have a home until they hold this much each, on average.
const KEPT_BYTES_A_NODE: u128 = 1 << 30;

/// A site that is out of work for less than this is only early, and second copies would delay the
/// job's last partials. The end of a longer job takes longer, so there it is a quarter of the time for
/// which the site has worked, up to [`LONGEST_UNSAVED_S`].
const LONG_IDLE: Duration = Duration::from_secs(60);

/// The partials of one job that a site's nodes hold.
pub struct Partials {
    /// How long before a node leaves its partials are sent, whether or not they could grow.
    handover_time: Duration,
    tree: Tree,
    /// `None` unless the result is cells.
    result_bytes: Option<u64>,
    output_size: OutputSize,
    pub overlap: Overlap,
    growth: Growth,
    homes: Homes,
    /// By first chunk.
    held: BTreeMap<Chunk, Held>,
    /// The size of all the entries.
    bytes: u128,
    /// The chunks of all the entries.
    covered: ChunkSet,
    /// Each entry's first chunk, under its node and under its mirror's.
    by_node: BTreeSet<(NodeId, Chunk)>,
    /// The chunks of those that are on their way to the replicas, or there.
    leaving: ChunkSet,
    /// The chunks of the entries that have been removed, until that is taken note of.
    pub removed: Vec<Range<Chunk>>,
    /// Entries to look at again, by first chunk.
    changed: Vec<Chunk>,
    /// When it got its first partial.
    began: Option<Time>,
    /// Since when the site has expected no more chunks.
    has_all_since: Option<Time>,
    /// That lasts long, as when it is being drained.
    is_out_of_work: bool,
    /// A node has lately failed to write, perhaps because of the partials that it keeps.
    lacks_room_until: Time,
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
    /// The last of those went to this site's own replica.
    is_only_here: bool,
    /// Its last upload is a second copy in the background, which other traffic may starve.
    is_spare: bool,
    /// How many combines it has come too late for.
    late_combines: usize,
    /// Since when its node has been too late for every upload, by the node table's clock.
    late_since: Option<Duration>,
    state: State,
    mirror: Option<Mirror>,
}

/// A second node's copy of a partial, which takes over if the first is lost.
#[derive(Clone, Copy)]
struct Mirror {
    node: NodeId,
    is_made: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Idle,
    Combining {
        at: NodeId,
        target: PartialId,
    },
    Uploading {
        from: NodeId,
        to: Peer,
    },
    /// Delivered or not, it is sent again if no replica lists it by then.
    Sent {
        to: Peer,
        until: Time,
    },
}

impl Held {
    fn nodes(&self) -> impl Iterator<Item = NodeId> {
        [self.node].into_iter().chain(self.mirror.map(|mirror| mirror.node))
    }
}

impl Partials {
    pub fn new(tree: Tree, result_bytes: Option<u64>, growth: Growth) -> Self {
        let (held, covered, by_node, leaving, changed) = Default::default();
        Self {
            handover_time: LEAST_HANDOVER,
            tree,
            result_bytes,
            output_size: OutputSize::default(),
            overlap: Overlap::default(),
            growth,
            homes: Homes::default(),
            held,
            bytes: 0,
            covered,
            by_node,
            leaving,
            removed: Vec::new(),
            changed,
            began: None,
            has_all_since: None,
            is_out_of_work: false,
            lacks_room_until: Time::default(),
            delivered: ChunkSet::default(),
        }
    }

    pub fn with_homes(self, homes: Homes) -> Self {
        Self { homes, ..self }
    }

    /// The delivered chunks of a job that has homes. They may never be on a second replica, so other
    /// attempts at them do not wait for that to be stopped.
    pub fn at_home(&self) -> ChunkSet {
        if self.homes.are_used() { self.delivered.clone() } else { ChunkSet::default() }
    }

    /// For a while, partials that have a home go to a second replica, which frees their nodes.
    pub fn note_lack_of_room(&mut self, now: Time) {
        self.lacks_room_until = now + LONG_WAIT;
    }

    pub fn handover_time(&self) -> Duration {
        self.handover_time
    }

    /// The size of one chunk's output, if sums are made of those. Until one is known, the most that it can be.
    pub fn summand_bytes(&self) -> Option<u64> {
        let mean = self.output_size.bytes();
        self.result_bytes.map(|result_bytes| if mean > 0 { mean } else { result_bytes })
    }

    pub fn covered(&self) -> &ChunkSet {
        &self.covered
    }

    pub fn accept(&mut self, cx: &mut Context, node: NodeId, id: PartialId, extent: Extent) {
        let span = self.tree.span(id);
        if let Some((_, held)) = self.held.range_mut(..=span.start).next_back()
            && self.tree.span(held.id).end >= span.end
        {
            if let Some(mirror) = &mut held.mirror
                && (held.id, mirror.node) == (id, node)
            {
                mirror.is_made = true;
            } else if (held.id, held.node) != (id, node) {
                cx.tell(node, ToNode::Discard { job: cx.job, partial: id });
            }
            return;
        }
        let descendants: Vec<Chunk> = self.held.range(span.clone()).map(|(&at, _)| at).collect();
        let parts_bytes = Vec::from_iter(descendants.iter().map(|at| self.held[at].bytes));
        if gridspan_model::xp("NOO") == 0.0 { self.overlap.note_sum(&parts_bytes, extent.bytes); }
        descendants.into_iter().for_each(|at| self.discard(cx, at));
        let (since, bytes) = (cx.site.now, extent.bytes);
        self.held.insert(
            span.start,
            Held {
                id,
                node,
                bytes,
                since,
                uploads: 0,
                deliveries: 0,
                is_only_here: false,
                is_spare: false,
                late_combines: 0,
                late_since: None,
                state: State::Idle,
                mirror: None,
            },
        );
        self.began.get_or_insert(since);
        self.bytes += u128::from(bytes);
        self.output_size.note(id.level, bytes);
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
            self.lose_copy(at, node);
        }
    }

    /// The entry that begins at this chunk is gone from one of its nodes.
    fn lose_copy(&mut self, at: Chunk, node: NodeId) {
        let held = self.held.get_mut(&at).expect("a copy has its entry");
        match held.mirror {
            Some(mirror) if mirror.node == node => held.mirror = None,
            Some(mirror) if mirror.is_made => {
                held.node = mirror.node;
                held.late_since = None;
                held.mirror = None;
                let state = held.state;
                self.give_up_combine(state);
            }
            _ => drop(self.remove(at)),
        }
        self.by_node.remove(&(node, at));
    }

    /// The copy that is in use cannot be read.
    fn discard_copy(&mut self, cx: &mut Context, at: Chunk) {
        let Held { id, node, .. } = self.held[&at];
        cx.tell(node, ToNode::Discard { job: cx.job, partial: id });
        self.lose_copy(at, node);
    }

    /// Gives up the entry that begins at this chunk.
    fn discard(&mut self, cx: &mut Context, at: Chunk) {
        if let Some(held) = self.remove(at) {
            held.nodes()
                .for_each(|node| cx.tell(node, ToNode::Discard { job: cx.job, partial: held.id }));
        }
    }

    fn remove(&mut self, at: Chunk) -> Option<Held> {
        let held = self.held.remove(&at)?;
        self.bytes -= u128::from(held.bytes);
        for node in held.nodes() {
            assert!(self.by_node.remove(&(node, at)), "each copy is listed under its node");
        }
        self.covered.remove(self.tree.span(held.id));
        self.removed.push(self.tree.span(held.id));
        self.leaving.remove(self.tree.span(held.id));
        self.give_up_combine(held.state);
        Some(held)
    }

    /// If an entry in this state was being combined, the parts are free again.
    fn give_up_combine(&mut self, state: State) {
        if let State::Combining { target, .. } = state {
            let parts = self.held.range_mut(self.tree.span(target)).map(|(_, part)| part);
            parts.filter(|part| part.state == state).for_each(|part| part.state = State::Idle);
        }
    }

    /// A combine has failed for want of `unreadable`, or else for the node's own disk. Either way a
    /// part is taken from its mirror or computed again, rather than waited for.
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
            self.discard_copy(cx, first);
        } else {
            let parts = self
                .held
                .range_mut(span)
                .filter(|(_, h)| h.state == State::Combining { at, target });
            parts.for_each(|(_, held)| held.state = State::Idle);
        }
    }

    /// A part has come too late for a combine, which is tried again after the next review. If that
    /// keeps happening, the two nodes may be cut off from each other, so the part is uploaded instead.
    pub fn postpone(&mut self, at: NodeId, target: PartialId, late: PartialId) {
        if !self.tree.has(target) {
            return;
        }
        let state = State::Combining { at, target };
        let parts = self.held.range_mut(self.tree.span(target)).map(|(_, part)| part);
        for part in parts.filter(|part| part.state == state) {
            part.late_combines += usize::from(part.id == late);
            part.state = State::Idle;
        }
    }

    pub fn uploaded(&mut self, cx: &mut Context, id: PartialId, outcome: Result<(), UploadFault>) {
        let Some(held) = self.held.get_mut(&id.first_chunk()).filter(|held| held.id == id) else {
            return;
        };
        let State::Uploading { from, to } = held.state else { return };
        let awake = cx.node_table.awake();
        let is_late = outcome == Err(UploadFault::Late) && from == held.node;
        held.late_since = held.late_since.or(Some(awake)).filter(|_| is_late);
        // A node that has died or stopped is lost much sooner. This one answers, and hands nothing over.
        let is_withheld = held.late_since.is_some_and(|since| awake - since > LONG_WAIT);
        let wait = match outcome {
            Ok(()) => {
                held.deliveries += 1;
                held.is_only_here = to.site == cx.site.me.site;
                if Bug::FailedUploadsLengthenWait.is_planted() {
                    held.deliveries = held.uploads;
                }
                DEFAULT_WAIT.saturating_mul(held.deliveries)
            }
            Err(fault) if is_withheld || fault == UploadFault::Unreadable && from == held.node => {
                // If it has a mirror, that is sent in its place.
                held.state = State::Idle;
                return self.discard_copy(cx, id.first_chunk());
            }
            Err(_) => RETRY_DELAY,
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
        let first_idle = self.changed.len();
        for (&at, held) in self.held.range(slice) {
            let is_target = |to| upload_targets(cx.site, self.destination(held)).contains(&to);
            let idle = match held.state {
                State::Idle => true,
                State::Combining { .. } => false,
                State::Uploading { to, .. } => {
                    // If the first copy is lost, the job waits for this one, so it begins anew in its rank.
                    !is_target(to)
                        || held.is_spare && !self.delivered.covers(&self.tree.span(held.id))
                }
                State::Sent { until, .. } if self.delivered.covers(&self.tree.span(held.id)) => {
                    self.needs_second_copy(cx, held) && (held.uploads == 1 || cx.site.now >= until)
                }
                State::Sent { to, until } => !is_target(to) || cx.site.now >= until,
            };
            if idle {
                self.changed.push(at);
            }
        }
        for &at in &self.changed[first_idle..] {
            self.held.entry(at).and_modify(|held| held.state = State::Idle);
        }
    }

    fn destination(&self, held: &Held) -> Destination {
        if self.homes.takes(held.bytes) {
            Destination::Home
        } else if self.homes.are_local || is_tiled(self.output_size.bytes(), self.result_bytes) {
            Destination::Nearest
        } else {
            Destination::Reducer
        }
    }

    /// No replica copies a partial that has a home. So the site sends it to a second one if its node
    /// should not keep it, or if its home is at this site after all.
    fn needs_second_copy(&self, cx: &Context, held: &Held) -> bool {
        let will_leave =
            || cx.node_table.get(held.node).is_some_and(|node| node.leaves_at.is_some());
        let is_crowded = cx.site.now < self.lacks_room_until
            || self.bytes > u128::from(cx.node_table.count()) * KEPT_BYTES_A_NODE;
        self.homes.takes(held.bytes)
            && (held.is_only_here || is_crowded || self.is_out_of_work || will_leave())
    }

    /// Uploads what is due or can grow no further, and combines the rest as far as siblings allow.
    pub fn advance(&mut self, cx: &mut Context, coming: &ChunkSet, policy: &UploadPolicy) {
        let has_all =
            self.homes.are_used() && coming.ranges().all(|range| self.covered.covers(&range));
        self.has_all_since = self.has_all_since.or(Some(cx.site.now)).filter(|_| has_all);
        self.is_out_of_work = self.has_all_since.is_some_and(|since| {
            let worked = self.began.map_or(Duration::ZERO, |began| since.max(began) - began);
            let limit = (worked / 4).clamp(LONG_IDLE, Duration::from_secs_f64(LONGEST_UNSAVED_S));
            policy.finish_in.saturating_add(cx.site.now - since) > limit
        });
        let overlap_bytes = self.output_size.bytes().max(self.overlap.bytes);
        for at in std::mem::take(&mut self.changed) {
            let Some(held) = self.held.get(&at).filter(|h| h.state == State::Idle) else {
                continue;
            };
            let (id, span) = (held.id, self.tree.span(held.id));
            if self.delivered.covers(&span) && !self.needs_second_copy(cx, held) {
                continue;
            }
            let is_leaving = held.nodes().all(|node| self.is_leaving(cx, node));
            let age = cx.site.now - held.since;
            let sibling =
                self.tree.sibling_and_parent(id).map(|(sibling, _)| self.tree.span(sibling));
            let wait_s = policy.work_s(self.covered.gaps(sibling.unwrap_or(span.clone())));
            let needs_mirror = held.mirror.is_none()
                && span.end - span.start >= policy.least_mirrored
                && (is_leaving
                    || policy.deserves_mirror(
                        span.clone(),
                        held.bytes,
                        wait_s + age.as_secs_f64(),
                    ));
            let is_due = held.uploads > 0
                || policy.shortens_end(held.bytes, overlap_bytes, wait_s)
                || held.late_combines >= MAX_FAILURES
                || policy.is_due(span, held.bytes, age, wait_s);
            let can_grow = self.tree.sibling_and_parent(id).is_some_and(|(sibling, parent)| {
                let sibling = self.tree.span(sibling);
                self.growth.allows(parent, held.bytes)
                    && (coming.covers(&sibling) || !policy.knows_coming && age < LONG_WAIT)
                    && !self.leaving.touches(&sibling)
                    && !self.delivered.touches(&sibling)
            });
            if !is_due && !is_leaving && self.combine(cx, id) {
                continue;
            }
            let waits = can_grow && !is_due;
            let gets_mirror = waits && needs_mirror && self.mirror(cx, at).is_some();
            if !waits || is_leaving && !gets_mirror {
                if gridspan_model::xp("UP") > 0.0 {
                    let held = &self.held[&at];
                    let span = self.tree.span(id);
                    let sib = self.tree.sibling_and_parent(id).map(|it| self.tree.span(it.0)).unwrap_or(0..0);
                    let why = if held.uploads > 0 { "again" } else if !coming.covers(&sib) { "foreign" } else if self.leaving.touches(&sib) || self.delivered.touches(&sib) { "sibleft" } else if policy.shortens_end(held.bytes, overlap_bytes, wait_s) { "end" } else if is_due { "due" } else { "other" };
                    eprintln!("UP {:?} {} {} {} {} {why} wait {wait_s:.1} age {:.1} int {:.1}", (cx.site.now - Time::default()).as_secs_f64(), cx.site.me.site, span.start, span.end - span.start, held.bytes, age.as_secs_f64(), policy.saving_interval.as_secs_f64());
                }
                self.upload(cx, at);
            }
        }
    }

    fn is_leaving(&self, cx: &Context, node: NodeId) -> bool {
        let end = cx.node_table.get(node).and_then(|node| node.leaves_at);
        end.is_some_and(|end| end - cx.site.now <= self.handover_time)
    }

    /// Has the holder of a nearby partial copy this one: on another host if possible, and not one that
    /// is about to leave. A combine of one part is a copy.
    fn mirror(&mut self, cx: &mut Context, at: Chunk) -> Option<()> {
        let own = &cx.node_table.get(self.held[&at].node)?.hello;
        let nearby =
            self.held.range(at..).chain(self.held.range(..at).rev()).take(MIRROR_CANDIDATES);
        let candidates = nearby
            .map(|(_, held)| held.node)
            .filter(|&node| node != own.node && !self.is_leaving(cx, node));
        let candidates = candidates.filter_map(|node| Some(&cx.node_table.get(node)?.hello));
        let node = candidates.min_by_key(|hello| hello.host == own.host)?.node;
        let held = self.held.get_mut(&at).expect("it was just read");
        held.mirror = Some(Mirror { node, is_made: false });
        self.by_node.insert((node, at));
        let parts = vec![Part { partial: held.id, from: Some(own.address) }];
        cx.tell(node, ToNode::Combine { job: cx.job, target: held.id, parts });
        Some(())
    }

    /// Climbs the tree for as long as the sibling is idle on some node, and has the holder of the
    /// largest part combine them all.
    fn combine(&mut self, cx: &mut Context, id: PartialId) -> bool {
        let (mut target, mut parts) = (id, vec![&self.held[&id.first_chunk()]]);
        while let Some((sibling, parent)) = self.tree.sibling_and_parent(target)
            && let Some(held) = self.held.get(&sibling.first_chunk())
            && (held.id, held.state, held.uploads) == (sibling, State::Idle, 0)
            && held.late_combines < MAX_FAILURES
            && self
                .growth
                .allows(parent, parts.iter().map(|part| part.bytes).fold(held.bytes, u64::max))
        {
            parts.push(held);
            target = parent;
        }
        let Some(at) = parts
            .iter()
            .max_by_key(|p| (!self.is_leaving(cx, p.node), p.bytes))
            .map(|p| p.node)
            .filter(|_| target != id)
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
        let reducers = upload_targets(cx.site, self.destination(&self.held[&at]));
        let held = self.held.get_mut(&at).expect("only held partials are uploaded");
        let Some(node) = cx.node_table.get(held.node).filter(|_| !reducers.is_empty()) else {
            return;
        };
        let to = reducers[held.uploads as usize % reducers.len()];
        (held.state, held.uploads) = (State::Uploading { from: held.node, to }, held.uploads + 1);
        self.leaving.insert(self.tree.span(held.id));
        // The job waits for none of an idle site's second copies.
        held.is_spare = self.is_out_of_work && self.delivered.covers(&self.tree.span(held.id));
        let priority =
            if held.is_spare { Priority::Background } else { priority_of_partial(held.bytes) };
        let upload = Upload { from: node.hello.address, bytes: held.bytes, priority };
        cx.site.upload(cx.job, held.id, upload, to);
    }
}

#[cfg(test)]
mod tests {
    use gridspan_catalog::examples;
    use gridspan_model::{
        JobId, Role,
        job::{Cell, Operator, Output},
    };

    use super::*;
    use crate::gateway::{
        context::SiteContext,
        node_table::{NodeTable, tests::hello},
    };

    #[test]
    fn a_mirror_is_sent_in_the_place_of_a_partial_that_cannot_be_read() {
        let (site, name) = ("north".parse().unwrap(), "first".parse().unwrap());
        let to = Peer { site, role: Role::Replica, name };
        let mut site = SiteContext::new(Peer { role: Role::Gateway, ..to }, 0);
        let cx =
            &mut Context { job: JobId(1), site: &mut site, node_table: &mut NodeTable::default() };
        let (id, [from, second]) = (PartialId::leaf(0), [1, 2].map(NodeId));
        let mut partials = Partials::new(Tree::new(2), None, Growth::UNLIMITED);
        partials.accept(cx, from, id, Extent::default());
        partials.by_node.insert((second, 0));
        let held = partials.held.get_mut(&0).unwrap();
        held.mirror = Some(Mirror { node: second, is_made: true });
        held.state = State::Uploading { from, to };

        partials.uploaded(cx, id, Err(UploadFault::Unreadable));
        assert_eq!(partials.held[&0].node, second);
        assert!(partials.held[&0].state == State::Idle, "no upload is under way");
    }

    #[test]
    fn a_node_that_cannot_write_has_partials_with_homes_sent_to_a_second_replica() {
        let spec = examples::spec("job", |work| {
            let (operator, cell) = (Operator::Sum, Cell::F32);
            work.output = Output::Cells { operator, cell, cells: 1 << 28, windows: true };
            work.survey.stretches[0].bytes = 1 << 40;
        });
        let homes = Homes::of(spec.work.divisible().unwrap());
        let mut site = SiteContext::new(examples::peer("north", Role::Gateway, "first"), 0);
        let mut node_table = NodeTable::default();
        node_table.admit(hello(1, true), BTreeSet::new());
        let cx = &mut Context { job: JobId(1), site: &mut site, node_table: &mut node_table };
        let mut partials = Partials::new(Tree::new(2), None, Growth::UNLIMITED).with_homes(homes);
        let extent = Extent { bytes: 8 << 20, ..Extent::default() };
        partials.accept(cx, NodeId(1), PartialId::leaf(0), extent);

        assert!(!partials.needs_second_copy(cx, &partials.held[&0]));
        partials.note_lack_of_room(cx.site.now);
        assert!(partials.needs_second_copy(cx, &partials.held[&0]));
        cx.site.now = cx.site.now + LONG_WAIT;
        assert!(!partials.needs_second_copy(cx, &partials.held[&0]));
    }

    #[test]
    fn a_second_copy_leaves_the_background_when_the_first_is_lost() {
        let to = examples::peer("east", Role::Replica, "first");
        let mut site = SiteContext::new(examples::peer("north", Role::Gateway, "first"), 0);
        site.reducers.needed = vec![to];
        std::sync::Arc::make_mut(&mut site.network).reachable.insert(to);
        let mut node_table = NodeTable::default();
        node_table.admit(hello(1, true), BTreeSet::new());
        let cx = &mut Context { job: JobId(1), site: &mut site, node_table: &mut node_table };
        let mut partials = Partials::new(Tree::new(2), None, Growth::UNLIMITED);
        partials.accept(cx, NodeId(1), PartialId::leaf(0), Extent::default());
        partials.is_out_of_work = true;
        partials.delivered.insert(0..1);
        let is_taken_back = |partials: &mut Partials, cx: &Context| {
            partials.review(cx, &mut Walk::default(), &mut Budget(1));
            partials.held[&0].state == State::Idle
        };

        partials.upload(cx, 0);
        assert!(!is_taken_back(&mut partials, cx));
        partials.delivered = ChunkSet::default();
        assert!(is_taken_back(&mut partials, cx));
        partials.upload(cx, 0);
        assert!(!is_taken_back(&mut partials, cx));
        let priorities = cx.site.effects.iter().filter_map(|effect| match effect {
            crate::gateway::Effect::Upload { priority, .. } => Some(*priority),
            _ => None,
        });
        assert_eq!(Vec::from_iter(priorities), [Priority::Background, Priority::Urgent]);
    }

    #[test]
    fn a_partial_that_is_late_is_kept_until_its_node_has_long_withheld_it() {
        let to = Peer {
            site: "north".parse().unwrap(),
            role: Role::Replica,
            name: "first".parse().unwrap(),
        };
        let mut site = SiteContext::new(Peer { role: Role::Gateway, ..to }, 0);
        let cx =
            &mut Context { job: JobId(1), site: &mut site, node_table: &mut NodeTable::default() };
        let id = PartialId::leaf(0);
        let from = NodeId(1);
        let mut partials = Partials::new(Tree::new(2), None, Growth::UNLIMITED);
        partials.accept(cx, from, id, Extent::default());

        let (_, target) = partials.tree.sibling_and_parent(id).unwrap();
        partials.held.get_mut(&0).unwrap().state = State::Combining { at: NodeId(2), target };
        partials.postpone(NodeId(2), target, id);
        assert!(partials.held[&0].state == State::Idle);

        while let Some(held) = partials.held.get_mut(&0) {
            assert!(cx.site.effects.is_empty() && cx.node_table.awake() < 2 * LONG_WAIT);
            held.state = State::Uploading { from, to };
            partials.uploaded(cx, id, Err(UploadFault::Late));
            cx.node_table.pass_time(RETRY_DELAY);
        }
        assert!(cx.node_table.awake() > LONG_WAIT);
    }
}
