//! A replica's part in making a result tile by tile.
//!
//! A partial stays on the replica that its site sent it to. Each tile has an owner, which fetches the
//! slices of it from there, and combines them. The reducers copy the combined tiles. So a partial's
//! bytes cross to one replica only, and all replicas' links share the load.

mod owners;
mod recipe;
mod transfers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use gridspan_model::{
    ChunkSet, InputDigest, Peer, Priority, Rate, Time, Tree,
    tiles::{Ingredient, PartialVersion, ResultTiles, Slice, Tile, TileName, TileSet},
};
use gridspan_protocol::message::{HeldTile, HeldTiles};

pub use self::transfers::Wanted;
use self::{
    recipe::{Part, Recipe},
    transfers::Transfers,
};
use super::{Context, TileOrder};
use crate::tuning::LONG_WAIT;

/// A save is stuck if no tile is written anywhere in the time that one would take at this rate.
const LEAST_MBIT: f64 = 4.0;

/// The slices and tiles of one job that a replica has, and what it is doing about the others.
pub struct Tiles {
    me: Peer,
    tree: Tree,
    layout: ResultTiles,
    held: HeldTiles,
    slices: BTreeMap<PartialVersion, TileSet>,
    transfers: Transfers,
    to_make: VecDeque<(Tile, TileName, Vec<Ingredient>)>,
    /// Tiles are made one at a time, so that the first can be copied while the rest wait.
    making: Option<(Tile, TileName)>,
    /// Once all chunks are in: how far the replicas have got together, and since when.
    progress: Option<(u64, Time)>,
}

/// What a review has found.
pub enum Standing {
    /// Some chunks are still to come.
    Collecting,
    /// All chunks are in, and tiles are being made or copied.
    Saving,
    Stuck,
    /// Every tile here is that of one complete recipe.
    Whole {
        names: Vec<TileName>,
        inputs: InputDigest,
        left_out: ChunkSet,
    },
    /// Another replica has a result that these tiles will not add up to.
    Overtaken,
}

impl Tiles {
    pub fn new(me: Peer, tree: Tree, layout: ResultTiles, inbound_mbit: u32) -> Self {
        let tiles = vec![HeldTile::default(); layout.count()];
        Self {
            me,
            tree,
            held: HeldTiles { inbound_mbit, steps: 0, tiles },
            slices: BTreeMap::new(),
            transfers: Transfers::new(layout.tile_bytes()),
            to_make: VecDeque::new(),
            making: None,
            progress: None,
            layout,
        }
    }

    pub fn held(&self) -> &HeldTiles {
        &self.held
    }

    pub fn fetched(&mut self, now: Time, wanted: Wanted, has_arrived: bool) {
        if self.transfers.end(now, wanted, has_arrived) && has_arrived {
            self.held.steps += 1;
            match wanted {
                Wanted::Slice(slice) => {
                    self.slices.entry(slice.partial).or_default().insert(slice.tile)
                }
                Wanted::Tile(tile, name) => self.held.tiles[tile].name = Some(name),
            }
        }
    }

    pub fn made(&mut self, is_written: bool) {
        if let Some((tile, name)) = self.making.take().filter(|_| is_written) {
            self.held.steps += 1;
            self.held.tiles[tile].name = Some(name);
        }
    }

    pub fn lose(&mut self, slice: Slice) {
        self.slices.entry(slice.partial).or_default().remove(slice.tile);
    }

    fn is_stuck(&self, now: Time) -> bool {
        let patience = Rate::from_mbit(LEAST_MBIT).time_for(self.layout.tile_bytes());
        self.progress.is_some_and(|(_, since)| now - since > patience.saturating_add(LONG_WAIT))
    }

    pub fn is_reading_partials(&self) -> bool {
        self.making.is_some()
    }

    /// Makes no more tiles until the next review, since a partial that they name may have gone.
    pub fn hold_back(&mut self) {
        self.to_make.clear();
    }

    /// Works out anew what to fetch and make. [`advance`](Self::advance) then orders it bit by bit.
    pub(super) fn review(
        &mut self,
        context: Context,
        skipped: &ChunkSet,
        orders: &mut Vec<TileOrder>,
    ) -> Standing {
        let Context { now, reducers, inventories, .. } = context;
        let mut recipe = Recipe::new(self.tree, &self.layout, inventories, skipped);
        let steps =
            inventories.iter().map(|(_, other)| other.progress()).fold(0, u64::wrapping_add);
        let unchanged = self.progress.filter(|&(earlier, _)| earlier == steps);
        self.progress = recipe.is_complete.then(|| unchanged.unwrap_or((steps, now)));
        let is_live = |source| inventories.iter().any(|&(peer, _)| peer == source);
        orders.extend(self.transfers.begin_anew(now, is_live).into_iter().map(TileOrder::Abandon));
        self.to_make.clear();
        self.discard_replaced(&recipe, orders);
        self.take_stock(&mut recipe);
        (0..self.layout.count()).for_each(|tile| self.count_slices(&recipe, tile));

        let own = self.held.clone();
        let makers = Vec::from_iter(inventories.iter().filter_map(|&(peer, inventory)| {
            let held = if peer == self.me { &own } else { inventory.holding.tiles.as_ref()? };
            (held.tiles.len() == own.tiles.len()).then_some((peer, held))
        }));
        let is_whole = |held: &HeldTiles| {
            let names = recipe.tiles.iter().map(|tile| Some(tile.name));
            recipe.is_complete && names.eq(held.tiles.iter().map(|tile| tile.name))
        };
        let is_needed = reducers.needed.contains(&self.me);
        if is_needed && is_whole(&own) {
            let names = recipe.tiles.iter().map(|tile| tile.name).collect();
            let left_out = skipped.clone().without(&recipe.chunks);
            return Standing::Whole { names, inputs: recipe.inputs(), left_out };
        }
        let mut holdings = inventories.iter().map(|(_, inventory)| &inventory.holding);
        if holdings
            .any(|other| other.result.is_some() && !other.tiles.as_ref().is_some_and(is_whole))
        {
            return Standing::Overtaken;
        } else if self.is_stuck(now) {
            return Standing::Stuck;
        }

        let is_dense = context.is_dense(self.layout.result_bytes());
        for (tile, wanted) in recipe.tiles.iter().enumerate() {
            if own.tiles[tile].name == Some(wanted.name) {
                continue;
            }
            let having =
                makers.iter().filter(|(_, held)| held.tiles[tile].name == Some(wanted.name));
            let having = Vec::from_iter(having.map(|&(peer, _)| peer));
            let is_owner = having.is_empty()
                && owners::owner(tile, &recipe, &makers, is_dense) == Some(self.me);
            if is_owner {
                self.want_slices(context, &recipe, tile);
            }
            if (is_owner || is_needed) && !wanted.may_change {
                self.want_tile(context, &recipe, tile, &having);
            }
        }
        if recipe.is_complete { Standing::Saving } else { Standing::Collecting }
    }

    /// A slice whose partial is only out of sight stays, since its holder may come back.
    fn discard_replaced(&mut self, recipe: &Recipe, orders: &mut Vec<TileOrder>) {
        let chosen = BTreeSet::from_iter(recipe.parts.iter().map(|part| part.partial.version()));
        let is_replaced = |partial: &PartialVersion, _: &mut TileSet| {
            !chosen.contains(partial) && recipe.chunks.covers(&self.tree.span(partial.id))
        };
        for (partial, tiles) in self.slices.extract_if(.., is_replaced) {
            orders.extend(tiles.tiles().map(|tile| TileOrder::Discard(Slice { partial, tile })));
        }
    }

    fn take_stock(&self, recipe: &mut Recipe) {
        let mut expected = self.slices.clone();
        for Slice { partial, tile } in self.transfers.slices_under_way() {
            expected.entry(partial).or_default().insert(tile);
        }
        for part in &mut recipe.parts {
            let whole = part.holders.contains(&self.me).then_some(&TileSet::ALL);
            let version = part.partial.version();
            part.here = whole.or(self.slices.get(&version)).copied().unwrap_or_default();
            part.expected = whole.or(expected.get(&version)).copied().unwrap_or_default();
        }
    }

    fn count_slices(&mut self, recipe: &Recipe, tile: Tile) {
        let parts = recipe.tiles[tile].parts.iter().map(|&place| &recipe.parts[place]);
        let is_sliced =
            |part: &&Part| part.expected.contains(tile) && !part.holders.contains(&self.me);
        self.held.tiles[tile].slices = parts.filter(is_sliced).count();
    }

    fn want_slices(&mut self, context: Context, recipe: &Recipe, tile: Tile) {
        for &place in &recipe.tiles[tile].parts {
            let part = &recipe.parts[place];
            if !part.expected.contains(tile) {
                let wanted = Wanted::Slice(slice_of(part, tile));
                self.transfers.want(wanted, &part.holders, context.network, self.me.site);
            }
        }
    }

    /// Makes it if all its slices are here, and otherwise copies it from those `having` it.
    fn want_tile(&mut self, context: Context, recipe: &Recipe, tile: Tile, having: &[Peer]) {
        if self.transfers.is_copying(tile) || self.making.is_some_and(|(busy, _)| busy == tile) {
            return;
        }
        let name = recipe.tiles[tile].name;
        let parts = recipe.tiles[tile].parts.iter().map(|&place| &recipe.parts[place]);
        if parts.clone().all(|part| part.here.contains(tile)) {
            let ingredient = |part: &Part| match part.holders.contains(&self.me) {
                true => Ingredient::Whole(part.partial.version()),
                false => Ingredient::Slice(slice_of(part, tile)),
            };
            self.to_make.push_back((tile, name, parts.map(ingredient).collect()));
        } else {
            self.transfers.want(Wanted::Tile(tile, name), having, context.network, self.me.site);
        }
    }

    /// Begins what there is room for. A tile has no name while it is being written.
    pub fn advance(&mut self, priority: Priority, orders: &mut Vec<TileOrder>) {
        while let Some((wanted, from)) = self.transfers.begin_next() {
            if let Wanted::Tile(tile, _) = wanted {
                self.held.tiles[tile].name = None;
            }
            orders.push(TileOrder::Fetch { wanted, from, priority });
        }
        if self.making.is_none()
            && let Some((tile, name, ingredients)) = self.to_make.pop_front()
        {
            self.held.tiles[tile].name = None;
            self.making = Some((tile, name));
            orders.push(TileOrder::Make { tile, ingredients });
        }
    }
}

fn slice_of(part: &Part, tile: Tile) -> Slice {
    Slice { partial: part.partial.version(), tile }
}
