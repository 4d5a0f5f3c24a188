//! Whether a replica takes part in making a job's tiles, and how often it looks at them.
//!
//! One whose disk fails it, or whose save is stuck, gives that up for the rest of the job. It then
//! copies whole partials, which needs nobody's help, and the others still fetch slices from it.

use gridspan_model::{
    ChunkSet, Time,
    job::Growth,
    tiles::{Ingredient, ResultTiles},
};
use gridspan_protocol::message::{HeldPartial, HeldTiles, is_dense, is_tiled, priority_of_partial};

use super::PartialSet;
use crate::{
    reducer::{
        Context, Effect, TileFault, TileOrder, Wanted,
        tiles::{Standing, Tiles},
    },
    tuning::{RETRY_DELAY, TILING_PAUSE_EACH, WORTH_SLICING_AGAIN},
};

/// The tiles' names take as much of a message as so many partials do.
const PARTIALS_WORTH_OF_TILES: usize = 64;

/// A partial set's tiles, if it has any.
#[derive(Default)]
pub struct Tiling {
    /// `None` unless the result is cells, and once tiles have been given up.
    layout: Option<ResultTiles>,
    /// Some replica makes tiles, so this one describes its partials.
    pub is_tiled: bool,
    tiles: Option<Tiles>,
    has_news: bool,
    reviewed_at: Time,
    next_telling: Time,
}

impl Tiling {
    pub fn new(layout: Option<ResultTiles>) -> Self {
        Self { layout, ..Self::default() }
    }

    pub fn is_under_way(&self) -> bool {
        self.tiles.is_some()
    }

    pub fn held(&self) -> Option<HeldTiles> {
        self.tiles.as_ref().map(|tiles| tiles.held().clone())
    }

    pub fn give_up(&mut self) {
        self.layout = None;
    }

    /// Lets no more tiles be begun for now, and returns whether one is still being made.
    pub fn stop_reading(&mut self) -> bool {
        self.tiles.iter_mut().for_each(Tiles::hold_back);
        self.tiles.as_ref().is_some_and(Tiles::is_reading_partials)
    }

    /// Whether the other replicas may be told of a change now. If so, they are taken to have been.
    pub fn may_tell(&mut self, now: Time, partials: usize) -> bool {
        let may = !self.is_tiled || now >= self.next_telling;
        if may {
            self.next_telling =
                now + TILING_PAUSE_EACH * (partials + PARTIALS_WORTH_OF_TILES) as u32;
        }
        may
    }

    /// Without news it is still due now and then, since replicas fall silent and retries come due.
    fn take_review(&mut self, context: Context) -> bool {
        let lists = context.inventories.iter().map(|(_, other)| other.holding.described.len());
        let pause = TILING_PAUSE_EACH * lists.sum::<usize>() as u32;
        let pause = if self.has_news { pause } else { 2 * pause + RETRY_DELAY };
        let is_due = context.now >= self.reviewed_at + pause;
        if is_due {
            self.reviewed_at = context.now;
            self.has_news = false;
        }
        is_due
    }
}

impl PartialSet {
    pub fn note_news(&mut self) {
        self.tiling.has_news = true;
    }

    pub(super) fn described(&self) -> Vec<HeldPartial> {
        let partials = self.partials.values().take_while(|_| self.tiling.is_tiled);
        Vec::from_iter(partials.map(|(id, extent)| HeldPartial {
            id: *id,
            digest: extent.digest,
            tiles: extent.tiles,
            inputs: extent.inputs,
        }))
    }

    pub fn fetched(&mut self, now: Time, wanted: Wanted, outcome: Result<(), TileFault>) {
        self.tiling.tiles.iter_mut().for_each(|tiles| tiles.fetched(now, wanted, outcome.is_ok()));
        self.note_outcome(outcome);
    }

    pub fn made(&mut self, outcome: Result<(), TileFault>) {
        self.tiling.tiles.iter_mut().for_each(|tiles| tiles.made(outcome.is_ok()));
        self.note_outcome(outcome);
    }

    fn note_outcome(&mut self, outcome: Result<(), TileFault>) {
        match outcome {
            Ok(()) => self.changed = true,
            Err(TileFault::Passing) => {}
            Err(TileFault::Unreadable(Ingredient::Whole(_))) => _ = self.tiling.stop_reading(),
            Err(TileFault::Unreadable(Ingredient::Slice(slice))) => {
                self.tiling.tiles.iter_mut().for_each(|tiles| tiles.lose(slice));
            }
            Err(TileFault::Disk(_)) => self.tiling.give_up(),
        }
    }

    /// Begins or ends this replica's tiles. A job that has once been tiled stays so. The partials of a
    /// series are for later jobs, so all reducers keep them unless they are dense.
    pub(super) fn choose_tiling(&mut self, context: Context) -> Option<Effect> {
        let suits = if self.growth == Growth::UNLIMITED { is_tiled } else { is_dense };
        let mut holdings = context.inventories.iter().map(|(_, inventory)| &inventory.holding);
        if !self.tiling.is_tiled
            && (context.least_bytes().is_some_and(|bytes| suits(bytes, self.result_bytes))
                || holdings.any(|holding| holding.tiles.is_some()))
        {
            self.tiling.is_tiled = true;
            self.tiling.next_telling = context.now;
            self.changed = true;
            let inbound_mbit = context.network.inbound(self.me.site).mbit() as u32;
            let begin = |layout| Tiles::new(self.me, self.tree, layout, inbound_mbit);
            self.tiling.tiles = self.tiling.layout.clone().map(begin);
        }
        if self.is_salvaging {
            self.tiling.give_up();
        }
        self.tiling.tiles.take_if(|_| self.tiling.layout.is_none())?;
        self.changed = true;
        Some(Effect::Tiles { job: self.job, order: TileOrder::DiscardAll })
    }

    /// `held` has the chunks of the partials that are here.
    pub(super) fn advance_tiles(&mut self, context: Context, held: ChunkSet) -> Vec<Effect> {
        let is_reviewed = self.tiling.take_review(context);
        let tiles = self.tiling.tiles.as_mut().expect("tiles are under way");
        let mut orders = Vec::new();
        let standing = is_reviewed.then(|| tiles.review(context, &self.skipped, &mut orders));
        if !self.obsolete.is_empty() {
            tiles.hold_back();
        }
        tiles.advance(priority_of_partial(context.least_bytes().unwrap_or(0)), &mut orders);
        let mut effects = Vec::new();
        if is_reviewed {
            let told = context.inventories.iter().find(|&&(peer, _)| peer == self.me);
            self.changed |=
                told.is_some_and(|(_, own)| own.holding.tiles.as_ref() != Some(tiles.held()));
        }
        match standing {
            None | Some(Standing::Saving) => {}
            Some(Standing::Stuck) => self.tiling.give_up(),
            Some(Standing::Collecting) => {
                let is_dense = self.result_bytes.is_some_and(|bytes| context.is_dense(bytes));
                effects.extend(self.pulls.back_up(
                    context,
                    is_dense,
                    held.clone().with(&self.skipped),
                ));
                effects.extend(self.combine(held, &[], WORTH_SLICING_AGAIN));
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
