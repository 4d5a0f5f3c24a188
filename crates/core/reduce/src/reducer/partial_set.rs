//! One job's partials on one replica.

mod tiling;

use std::collections::{BTreeMap, BTreeSet};

use gridspan_catalog::tuning::{
    ABSENCE, DEFAULT_WAIT, FIRST_BACKOFF, PULLS_PER_SOURCE, WORTH_COMBINING,
};
use gridspan_model::{
    Chunk, ChunkSet, Extent, InputDigest, JobId, PartialId, Peer, Time, Tree,
    job::{Blob, Growth},
    planted::Bug,
    tiles::ResultTiles,
};
use gridspan_protocol::{
    message::{CombineFault, Holding},
    recovery,
};

use self::tiling::Tiling;
use super::{Context, Effect, Inventory, first_nan, pulls::Pulls};

/// So many small partials are combined whatever that saves, since a tile has all its parts open at once.
const MOST_PARTS: usize = 64;

/// The partials of one job that a replica holds, and the result that it makes from them.
pub struct PartialSet {
    me: Peer,
    job: JobId,
    tree: Tree,
    /// `None` unless the result is cells.
    result_bytes: Option<u64>,
    /// The size of the smallest partial so far.
    least_bytes: Option<u64>,
    pub(super) growth: Growth,
    /// By first chunk. No chunk is in two of them.
    partials: BTreeMap<Chunk, (PartialId, Extent)>,
    /// Those that sites are sending, and from which tiles can be made meanwhile.
    arriving: BTreeMap<PartialId, Extent>,
    /// The partials that came from other replicas.
    copies: BTreeSet<PartialId>,
    /// Files to remove, once nothing can be reading them.
    obsolete: Vec<PartialId>,
    pulls: Pulls,
    tiling: Tiling,
    combining: bool,
    finishing: bool,
    disk_paused_until: Time,
    result: Option<(Blob, Provenance)>,
    /// What it has heard of, since its tiles and its result may come from other replicas' partials.
    heard_nan: Option<Chunk>,
    /// The chunks that the result being made or copied will lack.
    leaving_out: ChunkSet,
    skipped: ChunkSet,
    /// The job has stopped, so its partials are only copied.
    is_salvaging: bool,
    failure: Option<String>,
    disk_trouble: Option<String>,
    shortage: Option<Shortage>,
    changed: bool,
}

/// The disk has taken no partial since it first refused one.
struct Shortage {
    why: String,
    most_held_bytes: u64,
    since: Time,
    latest: Time,
}

impl Shortage {
    /// A shorter one may only be waiting for a combine to end.
    fn has_lasted(&self) -> bool {
        self.latest - self.since >= ABSENCE
    }
}

/// What a result was made from. The partials that are held later may be of other attempts.
#[derive(Clone)]
struct Provenance {
    left_out: ChunkSet,
    inputs: InputDigest,
}

impl PartialSet {
    pub fn new(me: Peer, job: JobId, tree: Tree, layout: Option<ResultTiles>) -> Self {
        Self {
            me,
            job,
            tree,
            result_bytes: layout.as_ref().map(ResultTiles::result_bytes),
            tiling: Tiling::new(layout),
            least_bytes: None,
            growth: Growth::UNLIMITED,
            partials: BTreeMap::new(),
            arriving: BTreeMap::new(),
            copies: BTreeSet::new(),
            obsolete: Vec::new(),
            pulls: Pulls::new(me, job, tree),
            combining: false,
            finishing: false,
            disk_paused_until: Time::default(),
            result: None,
            heard_nan: None,
            leaving_out: ChunkSet::default(),
            skipped: ChunkSet::default(),
            is_salvaging: false,
            failure: None,
            disk_trouble: None,
            shortage: None,
            changed: true,
        }
    }

    pub fn tree(&self) -> Tree {
        self.tree
    }

    pub fn follow(&mut self, record: &recovery::Record) {
        if self.skipped != record.skipped {
            (self.skipped, self.changed) = (record.skipped.clone(), true);
        }
        self.is_salvaging = record.is_salvaging;
    }

    pub fn holding(&self) -> Holding {
        let (result, provenance) = self.result.clone().unzip();
        let Provenance { left_out, inputs } = provenance
            .unwrap_or_else(|| Provenance { left_out: ChunkSet::default(), inputs: self.inputs() });
        let extents =
            self.partials.values().map(|(_, extent)| extent).chain(self.arriving.values());
        let own_nan = extents.filter_map(|extent| extent.first_nan).min();
        let combined_nan = self.heard_nan.filter(|_| result.is_some() || self.tiling.steps > 0);
        let arriving = self.arriving.iter().filter(|_| self.tiling.describes());
        Holding {
            partials: self.ids(),
            described: if self.tiling.describes() { self.described() } else { Vec::new() },
            arriving: arriving.map(|(&id, extent)| self.describe(id, extent)).collect(),
            tiles: self.tiling.held(),
            tile_steps: self.tiling.steps,
            least_bytes: self.least_bytes,
            result,
            left_out,
            skipped: self.skipped.clone(),
            inputs,
            first_nan: own_nan.into_iter().chain(combined_nan).min(),
            failure: self.failure.clone(),
            disk_trouble: self.disk_trouble.clone().or_else(|| self.lasting_shortage()),
            jammed_bytes: self.jammed_bytes(),
        }
    }

    fn lasting_shortage(&self) -> Option<String> {
        let shortage = self.shortage.as_ref().filter(|it| it.has_lasted() && self.result.is_none());
        shortage.map(|it| it.why.clone())
    }

    fn jammed_bytes(&self) -> Option<u64> {
        let shortage = self.shortage.as_ref().filter(|shortage| shortage.has_lasted())?;
        let held: ChunkSet = self.partials.values().map(|(id, _)| self.tree.span(*id)).collect();
        let can_combine = self.tree.subtrees(&held).len() < self.partials.len();
        let is_whole =
            self.result.is_some() || held.with(&self.skipped).count() == self.tree.chunks();
        let bytes =
            self.partials.values().map(|(_, extent)| extent.bytes).fold(0, u64::saturating_add);
        (!can_combine && !is_whole && bytes > shortage.most_held_bytes).then_some(bytes)
    }

    pub fn refused(&mut self, now: Time, why: String, most_held_bytes: u64) {
        self.tiling.give_up();
        let earlier = self.shortage.take();
        let since = earlier.as_ref().map_or(now, |it| it.since);
        let shortage = self.shortage.insert(Shortage { why, most_held_bytes, since, latest: now });
        self.changed |= shortage.has_lasted() && !earlier.is_some_and(|it| it.has_lasted());
    }

    /// Until then it has nothing to tell, and nothing to do but to copy from the others.
    pub fn has_begun(&self) -> bool {
        self.least_bytes.is_some()
            || self.result.is_some()
            || self.shortage.is_some()
            || self.disk_trouble.is_some()
            || self.is_salvaging
            || !self.obsolete.is_empty()
            || !self.skipped.is_empty()
            || self.pulls.are_under_way()
    }

    pub fn take_change(&mut self, now: Time) -> bool {
        let is_told = self.changed
            && (self.result.is_some() || self.tiling.may_tell(now, self.partials.len()));
        self.changed &= !is_told;
        is_told
    }

    fn ids(&self) -> Vec<PartialId> {
        self.partials.values().map(|(id, _)| *id).collect()
    }

    fn inputs(&self) -> InputDigest {
        self.partials.values().map(|(_, extent)| extent.inputs).sum()
    }

    pub fn note_arrival(&mut self, id: PartialId, extent: Option<Extent>) {
        match extent.filter(|_| self.tree.has(id)) {
            Some(extent) => {
                self.least_bytes = self.least_bytes.into_iter().chain([extent.bytes]).min();
                self.arriving.insert(id, extent);
                self.changed = true;
            }
            None if self.arriving.remove(&id).is_some() => self.changed = true,
            None => return,
        }
        self.note_news();
    }

    pub fn store(&mut self, id: PartialId, extent: Extent) {
        self.note_arrival(id, None);
        let is_copy = self.pulls.end(id);
        self.note_news();
        self.obsolete.retain(|&other| other != id);
        if !self.tree.has(id) {
            return self.obsolete.push(id);
        }
        self.least_bytes = self.least_bytes.into_iter().chain([extent.bytes]).min();
        let span = self.tree.span(id);
        match self.partials.range(..=span.start).next_back() {
            Some((_, (held, known))) if (*held, known.digest) == (id, extent.digest) => {}
            Some((_, &(held, _))) if held == id => {
                self.partials.insert(span.start, (id, extent));
                self.changed = true;
            }
            Some((_, &(held, _))) if self.tree.span(held).end >= span.end => self.obsolete.push(id),
            _ => {
                let descendants = self.partials.extract_if(span.clone(), |_, _| true);
                self.obsolete.extend(descendants.map(|(_, (descendant, _))| descendant));
                self.partials.insert(span.start, (id, extent));
                self.copies.extend(is_copy.then_some(id));
                self.changed = true;
                self.shortage = None;
            }
        }
    }

    pub fn damaged(&mut self, id: PartialId) {
        self.note_arrival(id, None);
        self.partials.retain(|_, (held, _)| *held != id);
        self.obsolete.push(id);
        if Bug::PartialAddedTwice.is_planted() {
            // That bug adds all that is obsolete, and would try to read this one for ever.
            self.obsolete.retain(|&it| it != id);
        }
        self.changed = true;
    }

    pub fn forget_result(&mut self, result: Blob) {
        if self.result.take_if(|(made, _)| *made == result).is_some() {
            self.changed = true;
            self.tiling.give_up();
        }
    }

    pub fn pull_failed(&mut self, now: Time, id: PartialId) {
        self.pulls.fail(now, id);
    }

    pub fn combined(
        &mut self,
        now: Time,
        target: PartialId,
        outcome: Result<Extent, CombineFault>,
    ) {
        self.combining = false;
        match outcome {
            // It would give new names to tiles that are all but saved.
            Ok(_) if self.tiling.is_saving() && !self.ids().contains(&target) => {
                self.obsolete.push(target)
            }
            Ok(extent) => self.store(target, extent),
            Err(fault) => self.handle_fault(now, fault),
        }
    }

    pub fn finished(&mut self, now: Time, outcome: Result<(Blob, InputDigest), CombineFault>) {
        (self.finishing, self.changed) = (false, true);
        self.disk_trouble = match &outcome {
            Err(CombineFault::Disk(why)) => Some(why.clone()),
            _ => None,
        };
        match outcome {
            Ok((blob, inputs)) => {
                self.result =
                    Some((blob, Provenance { left_out: self.leaving_out.clone(), inputs }))
            }
            Err(fault) => {
                self.tiling.give_up();
                self.handle_fault(now, fault)
            }
        }
    }

    pub fn fail(&mut self, why: String) {
        self.changed |= self.failure.replace(why).is_none();
    }

    fn handle_fault(&mut self, now: Time, fault: CombineFault) {
        match fault {
            CombineFault::Unreadable(id) => self.damaged(id),
            CombineFault::Late(_) => {}
            CombineFault::Mismatch(why) => self.fail(why),
            CombineFault::Disk(_) => self.disk_paused_until = now + FIRST_BACKOFF,
        }
    }

    pub(super) fn advance(&mut self, context: Context) -> Vec<Effect> {
        let Context { now, reducers, inventories, .. } = context;
        self.heard_nan = first_nan(self.heard_nan, inventories);
        let is_over = |shortage: &mut Shortage| now - shortage.latest > DEFAULT_WAIT;
        self.changed |= self.shortage.take_if(is_over).is_some();
        let mut effects = Vec::from_iter(self.choose_tiling(context));
        effects.extend(self.discard_obsolete());
        let has_failed = self.failure.is_some() && !self.is_salvaging;
        if self.finishing || has_failed || now < self.disk_paused_until {
            return effects;
        }
        let held: ChunkSet = self.partials.values().map(|(id, _)| self.tree.span(*id)).collect();
        let accounted = held.clone().with(&self.skipped);
        let has_all = accounted.count() == self.tree.chunks();
        let is_reducer = reducers.needed.contains(&self.me) || reducers.reserve == Some(self.me);
        if self.is_salvaging {
            effects.extend(
                is_reducer
                    .then(|| self.pulls.advance(context, accounted, self.tiling.hosts))
                    .into_iter()
                    .flatten(),
            );
        } else if self.result.is_some() {
            effects.extend(self.adopt_first_result(inventories));
        } else if self.tiling.is_under_way() {
            effects.extend(self.advance_tiles(context, &held));
        } else if has_all {
            effects.push(self.finish());
        } else if let Some(copy) = self.copy_any_result(context) {
            effects.push(copy);
        } else if is_reducer {
            effects.extend(self.pulls.advance(context, accounted, self.tiling.hosts));
            let copying = inventories
                .iter()
                .filter(|(peer, other)| reducers.needed.contains(peer) && other.has_room());
            let copying: Vec<_> = copying.map(|(_, inventory)| &inventory.chunks).collect();
            effects.extend(self.combine(held.clone(), &copying, WORTH_COMBINING));
        }
        effects
    }

    /// Takes another replica's result in place of the partials that are lacking, if they are larger
    /// than it, as a tiled job's are, or if there is no room for them.
    fn copy_any_result(&mut self, context: Context) -> Option<Effect> {
        let is_better = self.tiling.is_tiled || self.lasting_shortage().is_some();
        (is_better && context.reducers.needed.contains(&self.me)).then_some(())?;
        let mut others = context.inventories.iter().filter(|(peer, _)| *peer != self.me);
        let (from, inventory) = others.find(|(_, other)| other.holding.result.is_some())?;
        self.tiling.end();
        self.copy_result(*from, inventory)
    }

    fn discard_obsolete(&mut self) -> Vec<Effect> {
        let is_reading = self.combining || self.finishing;
        if self.obsolete.is_empty() || is_reading || Bug::PartialAddedTwice.is_planted() {
            return Vec::new();
        }
        self.tiling.hold_back();
        let unread = self.obsolete.extract_if(.., |partial| !self.tiling.is_reading(*partial));
        let discard = |partial| {
            if !Bug::StoppedPullAwaited.is_planted() {
                self.pulls.end(partial);
            }
            self.copies.remove(&partial);
            Effect::Discard { job: self.job, partial }
        };
        unread.map(discard).collect()
    }

    /// Results differ only if the kernel is not repeatable, if two attempts at a chunk read different
    /// bytes, or if a skipped chunk has succeeded late and been combined with others on its way to
    /// some replicas. Then the first replica's stands.
    fn adopt_first_result(&mut self, inventories: &[(Peer, &Inventory)]) -> Option<Effect> {
        let (from, inventory) =
            inventories.iter().find(|(_, inventory)| inventory.holding.result.is_some())?;
        let (result, left_out) = (inventory.holding.result?, &inventory.holding.left_out);
        let (mine, provenance) = self.result.as_ref()?;
        if *from >= self.me || (result, left_out) == (*mine, &provenance.left_out) {
            return None;
        }
        self.copy_result(*from, inventory)
    }

    fn copy_result(&mut self, from: Peer, inventory: &Inventory) -> Option<Effect> {
        let Holding { result, left_out, inputs, .. } = &inventory.holding;
        let copy = Effect::Copy { job: self.job, result: (*result)?, inputs: *inputs, from };
        (self.finishing, self.leaving_out) = (true, left_out.clone());
        Some(copy)
    }

    fn finish(&mut self) -> Effect {
        let mut parts = self.ids();
        parts.retain(|&id| !self.skipped.covers(&self.tree.span(id)));
        let left_out =
            self.skipped.clone().without(&parts.iter().map(|&id| self.tree.span(id)).collect());
        (self.finishing, self.leaving_out) = (true, left_out.clone());
        parts.extend(self.obsolete.iter().filter(|_| Bug::PartialAddedTwice.is_planted()));
        Effect::Finish { job: self.job, parts, left_out }
    }

    /// Looks for a whole subtree that is worth combining, so that the work is done bit by bit
    /// during the run, and the end finds little more than one image's worth to read.
    /// It leaves alone the partials that the `reducers` may be copying, and never adds to what one
    /// of them has yet to copy.
    fn combine(
        &mut self,
        mut held: ChunkSet,
        reducers: &[&ChunkSet],
        worth: f64,
    ) -> Option<Effect> {
        if self.combining {
            return None;
        }
        for theirs in reducers {
            let spans = self.partials.values().map(|(id, _)| self.tree.span(*id));
            let in_flight = spans
                .filter(|span| !theirs.covers(span))
                .take(self.tiling.hosts * PULLS_PER_SOURCE);
            in_flight.for_each(|span| held.remove(span));
        }
        let mut candidates = self.tree.subtrees(&held);
        while let Some(target) = candidates.pop() {
            let parts: Vec<_> =
                self.partials.range(self.tree.span(target)).map(|(_, p)| p).collect();
            let largest_bytes = parts.iter().map(|(_, extent)| extent.bytes).max().unwrap_or(0);
            if parts.len() > 1
                && self.growth.allows(target, largest_bytes)
                && self.is_worth_combining(&parts, reducers, worth)
            {
                self.combining = true;
                let parts = parts.iter().map(|(id, _)| *id).collect();
                return Some(Effect::Combine { job: self.job, target, parts });
            } else if parts.len() > 2 {
                candidates.extend(self.tree.children(target).into_iter().flatten());
            }
        }
        None
    }

    /// It is if the parts shrink to `worth` of their size. Sizes are judged
    /// by the stretches of the result that the parts touch.
    fn is_worth_combining(
        &self,
        parts: &[&(PartialId, Extent)],
        reducers: &[&ChunkSet],
        worth: f64,
    ) -> bool {
        let cells =
            |part: &(PartialId, Extent)| part.1.cells.end.saturating_sub(part.1.cells.start) as f64;
        let apart: f64 = parts.iter().map(|part| cells(part)).sum();
        let together: ChunkSet = parts.iter().map(|(_, extent)| extent.cells.clone()).collect();
        let together = together.count() as f64;
        let copies_no_more = |theirs: &&ChunkSet| {
            let lacking = parts.iter().filter(|(id, _)| !theirs.covers(&self.tree.span(*id)));
            lacking.map(|part| cells(part)).reduce(|a, b| a + b).is_none_or(|it| together <= it)
        };
        let bytes = parts.iter().map(|(_, extent)| extent.bytes).fold(0, u64::saturating_add);
        let are_too_many = parts.len() >= MOST_PARTS && self.tiling.are_small(parts.len(), bytes);
        (are_too_many || together <= worth * apart) && reducers.iter().all(copies_no_more)
    }
}
