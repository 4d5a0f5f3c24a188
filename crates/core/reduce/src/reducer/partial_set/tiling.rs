//! Whether a replica makes a job's tiles, with the others or alone, and how often it looks at them.
//!
//! One whose save is stuck stops sharing the work for the rest of the job. It then copies whole
//! partials, which needs nobody's help, and the others still fetch slices from it. One whose disk
//! fails it also drops its tiles, which could only take the room that partials need.

use std::collections::BTreeSet;

use gridspan_catalog::{
    homes::{Homes, is_heavy},
    tuning::{
        FIRST_BACKOFF, RETRY_DELAY, REVIEW_PAUSE_EACH, TILING_PAUSE_EACH, WORTH_SLICING_AGAIN,
    },
};
use gridspan_model::{
    ChunkSet, Extent, PartialId, Peer, Site, Time,
    job::{Divisible, Growth},
    tiles::{BLOCK_BYTES, Ingredient, ResultTiles, Tile},
};
use gridspan_protocol::message::{HeldPartial, HeldTiles, LARGE_BYTES, is_dense, is_tiled};

use super::PartialSet;
use crate::reducer::{
    Context, Effect, TileFault, TileOrder, Wanted,
    pulls::Keeping,
    tiles::{Standing, Tiles},
};

/// So many tiles' names take as much of a message as one partial does.
const TILES_PER_PARTIAL: usize = 4;

/// A partial set's tiles, if it has any.
#[derive(Default)]
pub struct Tiling {
    /// `None` unless the result is cells and large, and once tiles have been given up.
    layout: Option<ResultTiles>,
    /// Some replicas share the work, so this one describes its partials.
    pub is_tiled: bool,
    has_stopped_sharing: bool,
    /// The result is so much of the job's traffic that second copies would delay its chunks.
    is_heavy: bool,
    homes: Homes,
    /// The sites that hold the survey.
    sources: Vec<Site>,
    /// How many of this replica's hosts keep the tiles.
    pub hosts: usize,
    /// They are store hosts, none of which may have room for the result. So only tiles will do.
    is_spread: bool,
    /// How many slices and tiles have been written.
    pub steps: u64,
    tiles: Option<Tiles>,
    has_news: bool,
    reviewed_at: Time,
    next_telling: Time,
}

impl Tiling {
    pub fn new(layout: Option<ResultTiles>) -> Self {
        let layout = layout.filter(|layout| layout.result_bytes() >= LARGE_BYTES);
        Self { layout, hosts: 1, ..Self::default() }
    }

    pub fn is_under_way(&self) -> bool {
        self.tiles.is_some()
    }

    /// Whether so many parts of these bytes in all would crowd a tile, if there are tiles.
    pub fn are_small(&self, parts: usize, bytes: u64) -> bool {
        self.layout.as_ref().is_none_or(|layout| bytes / (parts as u64) < layout.tile_bytes() / 2)
    }

    pub fn is_sharing(&self) -> bool {
        self.is_under_way() && self.is_tiled && !self.has_stopped_sharing
    }

    /// Whether all chunks were in at the last review.
    pub fn is_saving(&self) -> bool {
        self.tiles.as_ref().is_some_and(Tiles::is_saving)
    }

    pub fn held(&self) -> Option<HeldTiles> {
        self.tiles.as_ref().filter(|_| self.is_sharing()).map(|tiles| tiles.held().clone())
    }

    /// The disk has failed this replica.
    pub fn give_up(&mut self) {
        if !self.is_spread {
            self.end();
        }
    }

    pub fn end(&mut self) {
        self.layout = None;
    }

    /// Lets no more tiles be begun until the next review.
    pub fn hold_back(&mut self) {
        self.has_news = true;
        self.tiles.iter_mut().for_each(Tiles::hold_back);
    }

    pub fn is_reading(&self, partial: PartialId) -> bool {
        self.tiles.as_ref().is_some_and(|tiles| tiles.is_reading(partial))
    }

    /// Whether the other replicas may be told of a change now. If so, they are taken to have been.
    pub fn may_tell(&mut self, now: Time, partials: usize) -> bool {
        let may = !self.is_tiled || now >= self.next_telling;
        if may {
            self.next_telling = now + TILING_PAUSE_EACH * self.entries(partials);
        }
        may
    }

    /// The length of a list of so many partials and of the tiles, in partials.
    fn entries(&self, partials: usize) -> u32 {
        (partials + self.layout.as_ref().map_or(0, ResultTiles::count) / TILES_PER_PARTIAL) as u32
    }

    /// Without news it is still due now and then, since replicas fall silent and retries come due.
    fn take_review(&mut self, context: Context, partials: usize, has_all: bool) -> bool {
        let lists = context.inventories.iter().map(|(_, other)| other.holding.described.len());
        let pause = REVIEW_PAUSE_EACH * self.entries(partials.max(lists.sum()));
        let pause = if self.has_news { pause } else { 2 * pause + RETRY_DELAY };
        let is_due = context.now >= self.reviewed_at + pause || has_all && !self.is_saving();
        if is_due {
            self.reviewed_at = context.now;
            self.has_news = false;
        }
        is_due
    }
}

impl PartialSet {
    pub fn for_work(mut self, work: &Divisible) -> Self {
        let sites = BTreeSet::from_iter(work.sources().iter().map(|source| source.site));
        self.tiling.sources = Vec::from_iter(sites);
        self.tiling.is_heavy = is_heavy(work);
        self.tiling.homes = Homes::of(work);
        self
    }

    /// A small partial costs less to copy whole than to fetch in slices. The partials of a series are
    /// for later jobs, so all reducers keep them unless they are dense.
    fn is_worth_sharing(&self, partial_bytes: u64) -> bool {
        if self.growth != Growth::UNLIMITED {
            return is_dense(partial_bytes, self.result_bytes);
        }
        partial_bytes > BLOCK_BYTES && self.result_bytes >= Some(LARGE_BYTES)
    }

    pub fn note_news(&mut self) {
        self.tiling.has_news = true;
    }

    pub fn note_hosts(&mut self, count: usize) {
        self.tiling.hosts = count.max(1);
        self.tiling.is_spread = true;
    }

    pub fn lose_tiles(&mut self, lost: &[Tile]) {
        self.tiling.tiles.iter_mut().for_each(|tiles| tiles.lose_tiles(lost));
        self.tiling.hold_back();
        self.changed = true;
    }

    pub(super) fn described(&self) -> Vec<HeldPartial> {
        self.partials.values().map(|(id, extent)| self.describe(*id, extent)).collect()
    }

    pub(super) fn describe(&self, id: PartialId, extent: &Extent) -> HeldPartial {
        HeldPartial {
            id,
            digest: extent.digest,
            bytes: extent.bytes,
            tiles: extent.tiles.clone(),
            inputs: extent.inputs,
            is_copy: self.copies.contains(&id),
        }
    }

    pub fn fetched(&mut self, now: Time, wanted: Wanted, outcome: Result<(), TileFault>) {
        self.tiling.tiles.iter_mut().for_each(|tiles| tiles.fetched(now, wanted, outcome.is_ok()));
        self.note_outcome(now, outcome);
    }

    pub fn made(&mut self, now: Time, tile: Tile, outcome: Result<(), TileFault>) {
        self.tiling.tiles.iter_mut().for_each(|tiles| tiles.made(tile, outcome.is_ok()));
        self.note_outcome(now, outcome);
    }

    fn note_outcome(&mut self, now: Time, outcome: Result<(), TileFault>) {
        self.note_news();
        match outcome {
            Ok(()) => {
                self.tiling.steps += 1;
                self.changed |= self.tiling.is_sharing();
                self.changed |= self.tiling.is_spread && self.disk_trouble.take().is_some();
                if self.tiling.tiles.as_ref().is_some_and(Tiles::is_ready_to_seal) {
                    self.tiling.reviewed_at = Time::default();
                }
            }
            Err(TileFault::Passing) => {}
            Err(TileFault::Unreadable(Ingredient::Whole(_))) => self.tiling.hold_back(),
            Err(TileFault::Unreadable(Ingredient::Slice(slice))) => {
                self.tiling.tiles.iter_mut().for_each(|tiles| tiles.lose(slice));
            }
            Err(TileFault::Disk(why)) if self.tiling.is_spread => {
                self.disk_paused_until = now + FIRST_BACKOFF;
                self.changed |= self.disk_trouble.replace(why).is_none();
            }
            Err(TileFault::Disk(_)) => self.tiling.give_up(),
        }
    }

    /// Begins or ends this replica's tiles. A job that has once been tiled stays so.
    pub(super) fn choose_tiling(&mut self, context: Context) -> Option<Effect> {
        let mut holdings = context.inventories.iter().map(|(_, inventory)| &inventory.holding);
        if !self.tiling.is_tiled
            && (context.least_bytes().is_some_and(|bytes| self.is_worth_sharing(bytes))
                || holdings.any(|holding| holding.tiles.is_some()))
        {
            self.tiling.is_tiled = true;
            self.tiling.next_telling = context.now;
            self.changed = true;
        }
        if self.is_salvaging {
            self.tiling.end();
        }
        if let Some(layout) = &self.tiling.layout {
            self.tiling.tiles.get_or_insert_with(|| {
                let inbound_mbit = context.network.inbound(self.me.site).mbit() as u32;
                Tiles::new(
                    self.me,
                    self.tree,
                    layout.clone(),
                    self.tiling.sources.clone(),
                    inbound_mbit,
                )
            });
            return None;
        }
        self.tiling.tiles.take()?;
        self.changed = true;
        Some(Effect::Tiles { job: self.job, order: TileOrder::DiscardAll })
    }

    /// The reducer that copies a heavy result's narrow partials as they come, and makes its own tiles from
    /// them. So work is soon at two sites, for few more bytes than the tiles would have had. It is at a
    /// site of the survey if it can be, since the links into that are idle and those out of it are not.
    fn guard(&self, context: Context) -> Option<Peer> {
        let are_narrow = !is_tiled(context.least_bytes()?, self.result_bytes);
        let keeper =
            context.reducers.keeper.filter(|_| self.tiling.homes.are_local && are_narrow)?;
        let needed = context.reducers.needed.iter().copied();
        let at_source = needed.filter(|reducer| self.tiling.sources.contains(&reducer.site));
        Some(at_source.max_by_key(|&reducer| (reducer == keeper, reducer)).unwrap_or(keeper))
    }

    /// `held` has the chunks of the partials that are here.
    pub(super) fn advance_tiles(&mut self, context: Context, held: &ChunkSet) -> Vec<Effect> {
        let is_sharing = self.tiling.is_sharing();
        let accounted = held.clone().with(&self.skipped);
        let has_all = accounted.count() == self.tree.chunks();
        let is_reviewed = self.tiling.is_under_way()
            && self.tiling.take_review(context, self.partials.len(), has_all);
        let own = is_reviewed.then(|| self.described());
        let guard = self.guard(context);
        let arriving = self.arriving.iter().map(|(&id, extent)| self.describe(id, extent));
        let arriving = Vec::from_iter(arriving.take_while(|_| is_reviewed));
        let Some(tiles) = &mut self.tiling.tiles else { return Vec::new() };
        tiles.is_guard = guard == Some(self.me);
        let mut orders = Vec::new();
        let standing = own.map(|own| match is_sharing {
            true => tiles.review(context, &own, &arriving, &self.skipped, &mut orders),
            false => tiles.review_alone(context.now, &own, &self.skipped, &mut orders),
        });
        let priority = tiles.priority(context.least_bytes().unwrap_or(0));
        tiles.advance(context.network, self.tiling.hosts, priority, &mut orders);
        if is_reviewed && is_sharing {
            let told = context.inventories.iter().find(|&&(peer, _)| peer == self.me);
            self.changed |=
                told.is_some_and(|(_, own)| own.holding.tiles.as_ref() != Some(tiles.held()));
        }
        let mut effects = Vec::new();
        match standing {
            Some(Standing::Collecting) if is_sharing => {
                let is_dense = self.result_bytes.is_some_and(|bytes| context.is_dense(bytes));
                // Further copies of a heavy result would cost every night more than a lost site costs one.
                let must_yield = self.tiling.is_heavy
                    && !tiles.is_guard
                    && tiles.has_busy_source(context.network);
                let keeping = guard.map(Keeping::by_guard).or(Keeping::extra(context, is_dense));
                let is_late = gridspan_model::xp("NOH") == 0.0 && tiles.is_guard && tiles.is_catching_up();
                let keeping = keeping.map(|it| if is_late { it.at_once(priority) } else { it });
                if let Some(keeping) = keeping.filter(|_| !must_yield) {
                    // Nodes keep the second copies of these.
                    let at_home = context
                        .inventories
                        .iter()
                        .flat_map(|(_, other)| other.chunks_at_home(self.tree, self.tiling.homes))
                        .collect();
                    effects.extend(self.pulls.back_up(
                        context,
                        keeping,
                        accounted.with(&at_home),
                        self.tiling.hosts,
                    ));
                }
                effects.extend(self.combine(held.clone(), &[], WORTH_SLICING_AGAIN));
            }
            None | Some(Standing::Collecting | Standing::Saving) => {}
            Some(Standing::Stuck) => {
                self.tiling.has_stopped_sharing = true;
                self.changed = true;
            }
            Some(Standing::Whole { names, inputs, left_out }) => {
                self.finishing = true;
                self.leaving_out = left_out;
                orders.push(TileOrder::Seal { names, inputs });
            }
            Some(Standing::Overtaken) => effects.extend(self.copy_any_result(context)),
        }
        effects.extend(orders.into_iter().map(|order| Effect::Tiles { job: self.job, order }));
        effects
    }
}
