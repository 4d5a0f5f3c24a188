//! The prefetcher: brings a site's share of the survey to it, ahead of its slots.
//!
//! Samples come first, then costly chunks, then the rest in the order in which they were assigned.
//! What the slots will want within a second or two is fetched at full priority. Beyond that the
//! site reads ahead with whatever the links have to spare, so that it has chunks to work on if a
//! link later slows down or fails.
//!
//! Where nodes take long runs, an idle slot needs only the head of one. The rest of a run is fetched
//! as its node comes to it.

use std::{cmp::Reverse, collections::BTreeSet, ops::Range, time::Duration};

use gridspan_catalog::tuning::{
    BUSY_LINKS, FEW_ROUNDS, JITTER, LAST_ROUNDS, LOOKAHEAD_S, OVERHEAD, RETRY_DELAY, SLOW,
    SPARE_WINDOW_BYTES, TOLERANCE,
};
use gridspan_model::{
    Chunk, ChunkSet, Peer, Priority, Rate, Site, Time, first_chunks, job::Survey,
};
use gridspan_planner::ChunkQueue;
use gridspan_protocol::estimate::Estimate;

use super::{Effect, context::Context, deadlines::Deadlines};

/// Each fetch is a stream with state at both ends. Tiny chunks open the first of these numbers at most,
/// or up to the second if the slots use more than that in a round trip.
const MOST_FETCHES: [u64; 2] = [256, 4096];
/// Bounds the bookkeeping when chunks are tiny.
const MOST_BUFFERED: u64 = 32_768;
/// Even huge chunks need one to arrive while another is loaded.
const LEAST_BUFFERED: u64 = 2;
/// Added to the rank of a chunk that is not kept for the end. It is above any cost's rank.
const BEFORE_FINALE: u64 = 1 << 32;
/// On a map, what waits is ranked in about so many aligned blocks, each by its costliest chunk.
const HURRIED_BLOCKS: u64 = 8;
/// The rank of the chunks that run first.
const SAMPLE: u64 = u64::MAX;

/// What a site expects of one disk or file server. See `journal/reading-at-several-places.md`.
const DISK_BYTES_PER_SECOND: f64 = 100e6;
/// Each place in the survey at which a site works leaves a few more partials.
const MOST_FRONTS: u64 = 8;

/// One job's input at one site.
pub struct Prefetcher {
    queues: Vec<SourceQueue>,
    /// Only its own site can give a chunk. Otherwise this site's leader finds another that can.
    needs_sources: bool,
    has_fronts: bool,
    knows_cache: bool,
    /// How many chunks a patch of the map has, if the leaves are ordered by place.
    patch_chunks: Option<u64>,
    assigned: ChunkQueue,
    /// The chunks that run last, unless they are too long for that.
    pub finale: ChunkSet,
    /// An absent site may come back with these, so they run after the others of their rank.
    pub deferred: ChunkSet,
    /// Here, whether or not a node has been sent for them.
    kept: ChunkSet,
    /// Here, and waiting for a slot.
    ready: ChunkSet,
    /// How many chunks may be here or on their way.
    room: u64,
}

/// What the site's slots are about to want.
pub struct SlotDemand {
    pub slots: u64,
    pub idle_slots: u64,
    /// How many chunks are kept for particular nodes.
    pub in_long_runs: u64,
    /// How long a slot takes over a chunk, once that is known.
    pub chunk_time: Option<Duration>,
    pub chunk_bytes: u64,
    /// Until the job's files are here, chunks cross the links only with what those have to spare.
    pub has_files: bool,
}

/// How a source's waiting chunks are expected to be cut into runs.
#[derive(Clone, Copy)]
pub struct RunShape {
    /// Runs end at multiples of this.
    pub length: u64,
    /// How many of a run's chunks its node starts at once. It is at most `length`.
    pub width: u64,
}

/// The chunks that come from one site: either over the links, or out of this site's cache.
struct SourceQueue {
    source: Site,
    is_cached: bool,
    chunks: ChunkSet,
    /// Those that were waiting at the last review, in the order in which to run them, with their
    /// rank.
    order: Vec<(u64, Range<Chunk>)>,
    /// How many they were.
    weight: u64,
    /// Virtual time, as in weighted fair queueing: it grows with each chunk taken, more slowly for
    /// a greater weight. The lowest is served next, so that every source lasts to the end and its
    /// links are never idle.
    drawn: f64,
    gateway: Option<Peer>,
    /// On their way at full priority.
    needed: ChunkSet,
    /// Being read ahead.
    spare: BTreeSet<Chunk>,
    paused_until: Time,
    shape: RunShape,
    /// Those that are in a node's run, and are neither here nor on their way at full priority.
    booked: Deadlines,
}

impl RunShape {
    /// The parts of `chunks` with which runs will begin.
    fn heads(self, chunks: Range<Chunk>) -> impl Iterator<Item = Range<Chunk>> {
        let Self { length, width } = self;
        let is_whole = width == length;
        let next = move |start: &Chunk| (!is_whole).then_some((start / length + 1) * length);
        let starts = std::iter::successors(Some(chunks.start), next);
        starts.take_while(move |&start| start < chunks.end).map(move |start| {
            let end = next(&start).map_or(chunks.end, |next| next.min(start + width));
            start..end.min(chunks.end)
        })
    }
}

impl Default for RunShape {
    fn default() -> Self {
        Self { length: 1, width: 1 }
    }
}

impl SlotDemand {
    /// How many chunks to have on their way, if `window_bytes` would fill the site's links. Slow
    /// slots get fewer, since a burst spills over to relays, where each chunk crosses two links.
    fn paced(&self, window_bytes: u64, inbound: Rate) -> u64 {
        let round = inbound.time_for(self.chunk_bytes.saturating_mul(self.slots));
        let needed = self.chunk_time.map_or(1.0, |time| round.div_duration_f64(time));
        let part = (needed / BUSY_LINKS).min(1.0);
        let chunks = (window_bytes / self.chunk_bytes).max(LEAST_BUFFERED) as f64 * part;
        (chunks.ceil() as u64).max(LEAST_BUFFERED)
    }

    /// How many chunks the slots use in this time, or none until that is known.
    fn used_in(&self, seconds: f64) -> u64 {
        let rounds = self.chunk_time.map_or(0.0, |time| seconds / time.as_secs_f64());
        (self.slots as f64 * rounds) as u64
    }

    /// The chunks outside runs that the slots will ask for before a fetch could bring them.
    fn soon(&self, shape: RunShape) -> u64 {
        let ahead = self.used_in(LOOKAHEAD_S).min(MOST_BUFFERED) * shape.width / shape.length;
        self.idle_slots + ahead + self.slots.min(1)
    }
}

impl Prefetcher {
    pub fn new(survey: &Survey, site: Site) -> Self {
        let sources = survey.sources_for(site);
        let queues = sources.into_iter().map(|it| SourceQueue::new(it.site, it.chunks)).collect();
        let (assigned, finale, kept, ready) = Default::default();
        Self {
            queues,
            needs_sources: survey.is_exported(),
            has_fronts: false,
            knows_cache: false,
            patch_chunks: (!survey.order.is_plain()).then(|| survey.order.patch_chunks()),
            assigned,
            finale,
            deferred: ChunkSet::default(),
            kept,
            ready,
            room: 0,
        }
    }

    /// Moves the chunks that were cached at the job's start to separate queues.
    pub fn note_cached(&mut self, cached: &ChunkSet) {
        if std::mem::replace(&mut self.knows_cache, true) {
            return;
        }
        let halves = self.queues.iter_mut().map(|queue| {
            let mut chunks = queue.chunks.shared_with(cached).without(&queue.needed);
            queue.spare.iter().for_each(|&chunk| chunks.remove(chunk..chunk + 1));
            queue.chunks = std::mem::take(&mut queue.chunks).without(&chunks);
            SourceQueue { is_cached: true, ..SourceQueue::new(queue.source, chunks) }
        });
        let halves: Vec<_> = halves.collect();
        self.queues.extend(halves);
        self.queues.retain(|queue| !queue.chunks.is_empty());
    }

    /// Splits the queue of the site's own chunks, once, if its slots use more than one disk gives. The
    /// queues are served in turn, and chunks that lie far apart are rarely on one disk.
    pub fn open_fronts(&mut self, site: Site, waiting: &ChunkSet, slots: u64, each: Rate) {
        let is_own = |queue: &&mut SourceQueue| queue.source == site && !queue.is_cached;
        let own = self.queues.iter_mut().find(is_own);
        let Some(own) = own.filter(|_| self.needs_sources && !self.has_fronts) else { return };
        let disks = (slots as f64 * each.bytes_per_second / DISK_BYTES_PER_SECOND).ceil() as u64;
        let rounds = own.weight / slots.max(1);
        let fronts = disks.min(rounds / u64::from(LAST_ROUNDS)).min(MOST_FRONTS);
        if fronts < 2 {
            return;
        }
        self.has_fronts = true;
        let mut free = waiting.shared_with(&own.chunks).without(&self.kept).without(&own.needed);
        own.booked.all().for_each(|chunk| free.remove(chunk..chunk + 1));
        let length = free.count() / fronts;
        // Whole subtrees need no partner from another front.
        let subtree = 1 << (length / MOST_FRONTS).max(1).ilog2();
        let starts = free.ranges().flatten().step_by(length.max(1) as usize).take(fronts as usize);
        let mut starts = Vec::from_iter(starts.skip(1).map(|it| it.next_multiple_of(subtree)));
        starts.push(Chunk::MAX);
        let others = Vec::from_iter(starts.windows(2).map(|ends| {
            let chunks = ChunkSet::from_iter(free.within(ends[0]..ends[1]));
            own.chunks = std::mem::take(&mut own.chunks).without(&chunks);
            SourceQueue { gateway: own.gateway, drawn: own.drawn, ..SourceQueue::new(site, chunks) }
        }));
        self.queues.extend(others);
    }

    pub fn ready(&self) -> &ChunkSet {
        &self.ready
    }

    /// Those that are here, whether or not they wait for a slot.
    pub fn kept(&self) -> &ChunkSet {
        &self.kept
    }

    /// How many chunks may be here or on their way.
    pub fn room(&self) -> u64 {
        self.room
    }

    /// Says for each source how its next chunks will be cut into runs, given the first of them.
    pub fn expect_runs(&mut self, shape_from: impl Fn(Chunk) -> RunShape) {
        for queue in &mut self.queues {
            let first = queue.order.iter().find(|(rank, _)| *rank != SAMPLE);
            queue.shape = first.map(|(_, range)| shape_from(range.start)).unwrap_or_default();
        }
    }

    /// Has a chunk of a node's run fetched by this time, unless it is here or on its way.
    pub fn book(&mut self, chunk: Chunk, deadline: Time) {
        if !self.kept.contains(chunk)
            && let Some(queue) = self.queue(chunk).filter(|queue| !queue.needed.contains(chunk))
        {
            queue.booked.set(chunk, deadline);
        }
    }

    /// Those chunks of runs that are `absent` are booked, even if their fetch has failed, and no others.
    pub fn review_bookings(&mut self, now: Time, absent: &ChunkSet) {
        for queue in &mut self.queues {
            queue.booked.retain(|chunk| absent.contains(chunk));
            for chunk in queue.chunks.shared_with(absent).ranges().flatten() {
                if !queue.booked.contains(chunk) && !queue.needed.contains(chunk) {
                    queue.booked.set(chunk, now);
                }
            }
        }
    }

    pub fn ready_in_order(&self) -> impl Iterator<Item = Chunk> {
        let first_rank = |queue: &SourceQueue| {
            queue.order.iter().find(|(_, range)| self.ready.touches(range)).map(|it| Reverse(it.0))
        };
        let mut queues: Vec<_> =
            self.queues.iter().filter_map(|it| Some((first_rank(it)?, it))).collect();
        queues.sort_by_key(|(rank, _)| *rank);
        queues.into_iter().flat_map(|(_, queue)| queue.among(&self.ready)).flatten()
    }

    /// Counts a dispatched chunk against its source.
    pub fn draw(&mut self, chunk: Chunk) {
        let Some(queue) = self.queue(chunk) else { return };

        queue.drawn += 1.0 / queue.weight.max(1) as f64;

        self.queues.sort_by(|a, b| a.drawn.total_cmp(&b.drawn));
    }

    /// These chunks no longer wait for a slot.
    pub fn claim(&mut self, chunks: Range<Chunk>) {
        self.ready.remove(chunks);
    }

    fn queue(&mut self, chunk: Chunk) -> Option<&mut SourceQueue> {
        self.queues.iter_mut().find(|queue| queue.chunks.contains(chunk))
    }

    pub fn release(&mut self, cx: &mut Context, chunk: Chunk) {
        if let Some(queue) = self.queue(chunk) {
            queue.end_fetch(chunk);
        }
        self.kept.remove(chunk..chunk + 1);
        self.ready.remove(chunk..chunk + 1);
        cx.site.emit(Effect::Release { job: cx.job, chunk });
    }

    pub fn fetched(&mut self, now: Time, chunk: Chunk, arrived: bool, waiting: bool) {
        let Some(queue) = self.queue(chunk) else { return };
        match (queue.end_fetch(chunk), arrived) {
            (false, _) => {}
            (true, false) => queue.paused_until = now + RETRY_DELAY,
            (true, true) => {
                queue.booked.remove(chunk);
                self.kept.insert(chunk..chunk + 1);
                self.ready.extend(waiting.then_some(chunk..chunk + 1));
            }
        }
    }

    /// Decides in which order the `waiting` chunks run. `coming` are all the site's unsaved chunks.
    /// Other outputs are waiting for those that are `urgent`. Those that are `booked` have their nodes.
    pub fn order(
        &mut self,
        coming: &ChunkSet,
        (waiting, urgent): (&ChunkSet, &ChunkSet),
        booked: &ChunkSet,
        estimate: &Estimate,
        slots: u64,
    ) {
        self.assigned.update(coming);
        self.assigned.defer(&self.deferred);
        let rounds =
            estimate.costs.total(waiting.ranges().chain(booked.ranges())) / slots.max(1) as f64;
        // With few rounds and known costs, the order is strictly the longest first.
        let is_strict = estimate.has_each_cost && rounds < FEW_ROUNDS as f64;
        let step = rounds * if is_strict { OVERHEAD } else { 1.0 / f64::from(LAST_ROUNDS) };
        let step = step.clamp(1e-3, 2.0);
        // Shorter chunks run in their own order, so that blocks are finished and can leave, and the
        // others stay whole in case they are to move.
        let least_hurried = if is_strict && !self.finale.is_empty() { rounds / SLOW } else { 0.0 };
        // On a map the costly chunks may lie in slivers, whose partials would each wait for their siblings.
        let peaks = (self.patch_chunks.is_some() && !is_strict)
            .then(|| estimate.costs.peaks(1 << (waiting.count() / HURRIED_BLOCKS).max(1).ilog2()));
        let begun = self.begun_patches(coming, waiting);
        let costs = peaks.as_ref().unwrap_or(&estimate.costs);
        for queue in &mut self.queues {
            let mut chunks = waiting.shared_with(&queue.chunks);
            queue.weight = chunks.count() + queue.chunks.shared_with(booked).count();
            let samples: ChunkSet =
                chunks.ranges().flat_map(|it| estimate.early(it)).map(|it| it..it + 1).collect();
            let samples = samples.with(&chunks.shared_with(urgent));
            chunks = chunks.without(&samples);
            let finale = chunks.shared_with(&self.finale);
            chunks = chunks.without(&finale);
            let stretches = self.assigned.among(&chunks).flat_map(|range| costs.within(range));
            queue.order = self.assigned.among(&samples).map(|range| (SAMPLE, range)).collect();
            let rank = |cost: f64| if cost > least_hurried { (cost / step) as u64 } else { 0 };
            for (range, cost) in stretches {
                // Ranks go up by two, and a patch that has been begun comes between.
                let rank = BEFORE_FINALE + 2 * rank(cost);
                queue.order.extend(begun.within(range.clone()).map(|range| (rank + 1, range)));
                queue.order.extend(begun.gaps(range).into_iter().map(|range| (rank, range)));
            }
            let finale = finale.ranges().flat_map(|range| estimate.costs.within(range));
            queue.order.extend(finale.map(|(range, cost)| {
                let is_too_long = cost > SLOW * rounds.max(1.0);
                (if is_too_long { BEFORE_FINALE } else { 0 } + 2 * (cost / step) as u64, range)
            }));
            queue.order.sort_by_key(|&(rank, _)| Reverse(rank));
        }
    }

    /// The patches of the map in which some chunk has been started, if there are several sources.
    /// Each source would otherwise come to its part of a patch at another time, and the rest would wait
    /// on nodes, or leave in slivers.
    fn begun_patches(&self, coming: &ChunkSet, waiting: &ChunkSet) -> ChunkSet {
        let Some(width) = self.patch_chunks.filter(|_| self.queues.len() > 1) else {
            return ChunkSet::default();
        };
        let widened =
            |run: Range<Chunk>| run.start / width * width..run.end.next_multiple_of(width);
        coming.clone().without(waiting).ranges().map(widened).collect()
    }

    /// Lets go of what is no longer `expected`, and of fetches through a gateway that has gone.
    pub fn review(
        &mut self,
        cx: &mut Context,
        (waiting, in_runs): (&ChunkSet, &ChunkSet),
        expected: impl Fn(Chunk) -> bool,
        room: u64,
    ) {
        self.room = room.clamp(LEAST_BUFFERED, MOST_BUFFERED);
        let others = self.kept.clone().without(waiting).without(in_runs);
        let mut unwanted: Vec<Chunk> =
            others.ranges().flatten().filter(|&c| !expected(c)).collect();
        for queue in &mut self.queues {
            let stand_in = (!self.needs_sources).then_some(cx.site.me);
            let gateway = cx.site.gateway_of(queue.source).or(stand_in);
            let mut stale = queue.needed.clone();
            stale.extend(queue.spare.iter().map(|&chunk| chunk..chunk + 1));
            if std::mem::replace(&mut queue.gateway, gateway) == gateway {
                stale = stale.without(waiting).without(in_runs);
            }
            unwanted.extend(stale.ranges().flatten());
        }
        unwanted.into_iter().for_each(|chunk| self.release(cx, chunk));
        self.ready = self.kept.shared_with(waiting);
    }

    pub fn fetch(&mut self, cx: &mut Context, waiting: &ChunkSet, demand: SlotDemand) {
        let (now, me) = (cx.site.now, cx.site.me);
        let in_reach = self.queues.iter().filter(|queue| queue.gateway.is_some());
        let total: u64 = in_reach.map(|queue| queue.weight).sum();
        let inbound = cx.site.network.inbound(me.site);
        // A relayed route has two links and their queues. More would only fill the source's memory.
        let round_trip =
            cx.site.network.links.iter().map(|it| it.round_trip).max().unwrap_or_default();
        let delay = round_trip.saturating_mul(2).saturating_add(JITTER);
        let most =
            demand.used_in(2.0 * round_trip.as_secs_f64()).clamp(MOST_FETCHES[0], MOST_FETCHES[1]);
        let needed_bytes = inbound
            .bytes_in(delay)
            .max(2 * SPARE_WINDOW_BYTES)
            .max(demand.chunk_bytes.saturating_mul(2 * LEAST_BUFFERED));
        let [window, in_flight] =
            [SPARE_WINDOW_BYTES, needed_bytes].map(|it| demand.paced(it, inbound).min(most));

        let ahead =
            ((total as f64 * (1.0 - TOLERANCE)) as u64).max(demand.slots + demand.idle_slots);
        let due = now + Duration::from_secs_f64(LOOKAHEAD_S);
        for queue in self.queues.iter_mut().filter(|it| now >= it.paused_until && it.weight > 0) {
            let is_local = queue.is_cached || queue.source == me.site;
            if queue.gateway.is_none()
                && let Some(confirmed) = cx.site.confirmed.get(&cx.job)
            {
                let usable = waiting.shared_with(confirmed);
                let booked = queue.booked.due_by(due).filter(|&chunk| confirmed.contains(chunk));
                let heads = queue.heads(&usable, &self.kept, demand.soon(queue.shape));
                let needed = booked.chain(heads).take(queue.room_within(most)).collect();
                queue.start_fetches(cx, me, needed, Priority::Normal);
            }
            let Some(from) = queue.gateway.filter(|_| demand.slots > 0) else { continue };
            let part = |chunks: u64| (chunks * queue.weight).div_ceil(total).max(LEAST_BUFFERED);
            let soon = part(demand.soon(queue.shape).min(self.room));
            let ahead = part(ahead.min(self.room).saturating_sub(demand.in_long_runs));
            let in_flight = if is_local { most } else { part(in_flight) };
            if demand.has_files || is_local {
                let needed = queue.booked.due_by(due).chain(queue.heads(waiting, &self.kept, soon));
                let needed = needed.take(queue.room_within(in_flight)).collect();
                queue.start_fetches(cx, from, needed, Priority::Normal);
            }
            if is_local {
                let booked = queue.booked.all().take(queue.room_within(in_flight)).collect();
                queue.start_fetches(cx, from, booked, Priority::Normal);
            // What is read ahead of a full window would only wait behind it.
            } else if queue.room_within(in_flight) > 0 {
                let has_gaps = queue.shape.width < queue.shape.length;
                let heads = queue.heads(waiting, &self.kept, if has_gaps { soon } else { 0 });
                let later =
                    queue.unrequested(first_chunks(queue.among(waiting), ahead), &self.kept);
                let mut seen = BTreeSet::new();
                let next = heads.chain(queue.booked.all()).chain(later);
                let next =
                    next.filter(|&chunk| !queue.spare.contains(&chunk) && seen.insert(chunk));
                // Needed chunks count too, or each one that is raised would let another fetch begin.
                let under_way = queue.spare.len() + queue.needed.count() as usize;
                let next = next.take((window as usize).saturating_sub(under_way)).collect();
                queue.start_fetches(cx, from, next, Priority::Background);
            }
        }
    }
}

impl SourceQueue {
    fn new(source: Site, chunks: ChunkSet) -> Self {
        let (is_cached, order, weight, drawn, gateway, needed, spare, paused_until) =
            Default::default();
        Self {
            source,
            is_cached,
            chunks,
            order,
            weight,
            drawn,
            gateway,
            needed,
            spare,
            paused_until,
            shape: RunShape::default(),
            booked: Deadlines::default(),
        }
    }

    /// Its chunks among `set`, in order.
    fn among(&self, set: &ChunkSet) -> impl Iterator<Item = Range<Chunk>> {
        self.order.iter().flat_map(|(_, range)| set.within(range.clone()))
    }

    /// Those of `chunks` that are neither here nor on their way at full priority.
    fn unrequested(
        &self,
        chunks: impl Iterator<Item = Range<Chunk>>,
        kept: &ChunkSet,
    ) -> impl Iterator<Item = Chunk> {
        chunks.flat_map(|range| kept.gaps(range)).flat_map(|gap| self.needed.gaps(gap)).flatten()
    }

    /// What to fetch or to raise, so that the next `count` chunks with which runs begin are here or
    /// coming at full priority.
    fn heads(
        &self,
        waiting: &ChunkSet,
        kept: &ChunkSet,
        count: u64,
    ) -> impl Iterator<Item = Chunk> {
        let heads = self.among(waiting).flat_map(|range| self.shape.heads(range));
        self.unrequested(first_chunks(heads, count), kept)
    }

    /// How many more fetches may begin at full priority.
    fn room_within(&self, most_in_flight: u64) -> usize {
        most_in_flight.saturating_sub(self.needed.count()) as usize
    }

    fn start_fetches(
        &mut self,
        cx: &mut Context,
        from: Peer,
        chunks: Vec<Chunk>,
        priority: Priority,
    ) {
        for chunk in chunks {
            let is_under_way = self.end_fetch(chunk);
            if priority == Priority::Background {
                self.spare.insert(chunk);
            } else {
                self.needed.insert(chunk..chunk + 1);
                self.booked.remove(chunk);
            }
            if is_under_way {
                cx.site.raise(cx.job, chunk, priority);
            } else {
                cx.site.fetch(cx.job, chunk, from, priority);
            }
        }
    }

    /// Whether one was under way.
    fn end_fetch(&mut self, chunk: Chunk) -> bool {
        let needed = self.needed.contains(chunk);
        self.needed.remove(chunk..chunk + 1);
        self.spare.remove(&chunk) || needed
    }
}
