//! A replica's part in making a result tile by tile.
//!
//! Where replicas share the work, a partial stays on the one that its site sent it to. Each tile has an
//! owner, which fetches the slices of it from there, and combines them. The reducers copy the combined
//! tiles. So a partial's bytes cross to one replica only, and all replicas' links share the load.
//! A replica that works alone makes every tile from the partials that it holds.

mod owners;
mod recipe;
mod transfers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use gridspan_catalog::tuning::LONG_WAIT;
use gridspan_model::{
    ChunkSet, InputDigest, Network, PartialId, Peer, Priority, Rate, Site, Time, Tree,
    tiles::{Ingredient, PartialVersion, ResultTiles, Slice, Tile, TileName, TileSet},
};
use gridspan_protocol::message::{HeldPartial, HeldTiles, priority_of_partial};

pub use self::transfers::Wanted;
use self::{
    recipe::{Part, Recipe},
    transfers::{Transfers, Ways},
};
use super::{Context, TileOrder, pulls::is_sending_much};

/// A save is stuck if no tile is written anywhere in the time that one would take at this rate.
const LEAST_MBIT: f64 = 4.0;

/// Until this part of the chunks is in, tiles leave the links to the input that nodes wait for. The
/// rest of the job gives them time to catch up.
const YIELDS_UNTIL: f64 = 0.75;

/// About how fast a host reads and adds slices.
const ADDING_MBIT: f64 = 12_000.0;

/// A tile is made again only once the chunks that are missing have become fewer by this factor. So
/// however its partials arrive, it is made a few times, and the end finds little left to do.
const FEWER_MISSING: u64 = 4;

/// The slices and tiles of one job that a replica has, and what it is doing about the others.
pub struct Tiles {
    me: Peer,
    tree: Tree,
    layout: ResultTiles,
    held: HeldTiles,
    slices: BTreeMap<PartialVersion, TileSet>,
    transfers: Transfers,
    /// The sites that hold the survey.
    sources: Vec<Site>,
    /// This replica copies all partials while the job runs, so it need not copy their tiles too.
    pub is_guard: bool,
    /// The part of the chunks that the replicas had at the last review.
    part_in: f64,
    /// How many chunks were missing then, and when each tile was last begun.
    missing: u64,
    missing_when_made: BTreeMap<Tile, u64>,
    to_make: VecDeque<(Tile, TileName, Vec<Ingredient>)>,
    /// A host makes one at a time, so that the first can be copied while the rest wait.
    making: BTreeMap<Tile, (TileName, Vec<Ingredient>)>,
    /// The tiles' last names, once all chunks are in.
    goal: Option<Vec<TileName>>,
    /// Likewise: how far the replicas have got together, and since when.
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
    pub fn new(
        me: Peer,
        tree: Tree,
        layout: ResultTiles,
        sources: Vec<Site>,
        inbound_mbit: u32,
    ) -> Self {
        Self {
            me,
            tree,
            held: HeldTiles { inbound_mbit, names: vec![None; layout.count()] },
            slices: BTreeMap::new(),
            transfers: Transfers::new(layout.tile_bytes()),
            sources,
            is_guard: false,
            part_in: 0.0,
            missing: tree.chunks(),
            missing_when_made: BTreeMap::new(),
            to_make: VecDeque::new(),
            making: BTreeMap::new(),
            goal: None,
            progress: None,
            layout,
        }
    }

    pub fn held(&self) -> &HeldTiles {
        &self.held
    }

    pub fn fetched(&mut self, now: Time, wanted: Wanted, has_arrived: bool) {
        if self.transfers.end(now, wanted, has_arrived) && has_arrived {
            match wanted {
                Wanted::Slice(slice) => {
                    self.slices.entry(slice.partial).or_default().insert(slice.tile)
                }
                Wanted::Tile(tile, name) => self.held.names[tile] = Some(name),
            }
        }
    }

    pub fn made(&mut self, tile: Tile, is_written: bool) {
        if let Some((name, _)) = self.making.remove(&tile).filter(|_| is_written) {
            self.held.names[tile] = Some(name);
        }
    }

    pub fn lose(&mut self, slice: Slice) {
        self.slices.entry(slice.partial).or_default().remove(slice.tile);
    }

    pub fn lose_tiles(&mut self, lost: &[Tile]) {
        for &tile in lost {
            self.held.names[tile] = None;
            self.slices.values_mut().for_each(|tiles| tiles.remove(tile));
        }
    }

    pub fn is_saving(&self) -> bool {
        self.goal.is_some()
    }

    pub fn is_ready_to_seal(&self) -> bool {
        self.is_whole(&self.held)
    }

    fn is_whole(&self, held: &HeldTiles) -> bool {
        self.goal
            .as_ref()
            .is_some_and(|goal| goal.iter().map(Some).eq(held.names.iter().map(Option::as_ref)))
    }

    fn is_stuck(&self, now: Time) -> bool {
        let patience = Rate::from_mbit(LEAST_MBIT).time_for(self.layout.tile_bytes());
        self.progress.is_some_and(|(_, since)| now - since > patience.saturating_add(LONG_WAIT))
    }

    pub fn is_reading(&self, partial: PartialId) -> bool {
        let mut ingredients = self.making.values().flat_map(|(_, ingredients)| ingredients);
        ingredients.any(|ingredient| ingredient.partial().id == partial)
    }

    /// Makes no more tiles until the next review, since a partial that they name may have gone.
    pub fn hold_back(&mut self) {
        self.to_make.clear();
    }

    /// Works out anew what to make from the `own` partials.
    pub fn review_alone(
        &mut self,
        now: Time,
        own: &[HeldPartial],
        skipped: &ChunkSet,
        orders: &mut Vec<TileOrder>,
    ) -> Standing {
        let recipe = self.begin_review(now, &[(self.me, own)], &[], skipped, orders);
        if self.is_ready_to_seal() {
            return whole(&recipe, skipped);
        }
        let mut stale = self.stale_tiles(&recipe);
        stale.retain(|&tile| self.is_due(&recipe, tile));
        stale.into_iter().for_each(|tile| self.make(&recipe, tile));
        if recipe.is_complete { Standing::Saving } else { Standing::Collecting }
    }

    /// Works out anew what to fetch and make. [`advance`](Self::advance) then orders it bit by bit.
    pub(super) fn review(
        &mut self,
        context: Context,
        own: &[HeldPartial],
        arriving: &[HeldPartial],
        skipped: &ChunkSet,
        orders: &mut Vec<TileOrder>,
    ) -> Standing {
        let Context { now, reducers, inventories, .. } = context;
        let others = inventories.iter().filter(|&&(peer, _)| peer != self.me);
        let arrivals = others.clone().map(|&(peer, other)| (peer, &other.holding.arriving[..]));
        let arrivals = Vec::from_iter(arrivals.chain([(self.me, arriving)]));
        let lists = others.map(|&(peer, other)| (peer, &other.holding.described[..]));
        let lists = Vec::from_iter(lists.chain([(self.me, own)]));
        let recipe = self.begin_review(now, &lists, &arrivals, skipped, orders);
        let steps =
            inventories.iter().map(|(_, other)| other.progress()).fold(0, u64::wrapping_add);
        let unchanged = self.progress.filter(|&(earlier, _)| earlier == steps);
        self.progress = recipe.is_complete.then(|| unchanged.unwrap_or((steps, now)));

        let is_unlike =
            |held: &Option<HeldTiles>| !held.as_ref().is_some_and(|held| self.is_whole(held));
        let mut holdings = inventories.iter().map(|(_, inventory)| &inventory.holding);
        if reducers.needed.contains(&self.me) && self.is_ready_to_seal() {
            whole(&recipe, skipped)
        } else if holdings.any(|other| other.result.is_some() && is_unlike(&other.tiles)) {
            Standing::Overtaken
        } else if self.is_stuck(now) {
            Standing::Stuck
        } else {
            self.take_share(context, &recipe);
            if recipe.is_complete { Standing::Saving } else { Standing::Collecting }
        }
    }

    /// Empties the queues, and lets go of all that the replicas' `lists` of partials make useless.
    fn begin_review(
        &mut self,
        now: Time,
        lists: &[(Peer, &[HeldPartial])],
        arrivals: &[(Peer, &[HeldPartial])],
        skipped: &ChunkSet,
        orders: &mut Vec<TileOrder>,
    ) -> Recipe {
        let mut recipe = Recipe::new(self.tree, &self.layout, lists, skipped);
        // Only the job's last partials are worth a tile that waits for their bytes.
        if !recipe.is_complete && arrivals.iter().any(|(_, list)| !list.is_empty()) {
            let coming = Recipe::new(self.tree, &self.layout, &[lists, arrivals].concat(), skipped);
            if coming.is_complete {
                recipe = coming;
            }
        }
        self.part_in = recipe.chunks.count() as f64 / self.tree.chunks() as f64;
        self.missing =
            self.tree.chunks().saturating_sub(recipe.chunks.clone().with(skipped).count());
        self.goal = recipe.is_complete.then(|| recipe.names());
        // Other jobs could starve a fetch that is left in the background.
        let goes_on = |source, priority| {
            lists.iter().any(|&(peer, _)| peer == source)
                && !(recipe.is_complete && priority == Priority::Background)
        };
        orders.extend(self.transfers.begin_anew(now, goes_on).into_iter().map(TileOrder::Abandon));
        self.to_make.clear();
        self.discard_replaced(&recipe, orders);
        recipe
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

    /// Those that are not as the recipe has them, and are not being written.
    fn stale_tiles(&self, recipe: &Recipe) -> Vec<Tile> {
        let is_busy = |tile| self.transfers.is_copying(tile) || self.making.contains_key(&tile);
        let is_stale =
            |&tile: &Tile| self.held.names[tile] != Some(recipe.tiles[tile].name) && !is_busy(tile);
        (0..self.layout.count()).filter(is_stale).collect()
    }

    /// Whether a stale tile should be written now.
    fn is_due(&self, recipe: &Recipe, tile: Tile) -> bool {
        let earlier = self.missing_when_made.get(&tile);
        !recipe.tiles[tile].may_change
            && earlier.is_none_or(|&earlier| self.missing * FEWER_MISSING <= earlier)
    }

    /// Whether so much is in that what the save needs no longer gives way to the job's input.
    pub fn is_catching_up(&self) -> bool {
        self.part_in >= YIELDS_UNTIL
    }

    /// Of the transfers for tiles, if no partial has fewer than `least_bytes`. A large tile does not
    /// overtake chunks, however small its parts are.
    pub fn priority(&self, least_bytes: u64) -> Priority {
        priority_of_partial(least_bytes.max(if gridspan_model::xp("NOP") > 0.0 { 0 } else { self.layout.tile_bytes() }))
    }

    /// Whether chunks are still to come, and the links out of some site of the survey are busy.
    pub fn has_busy_source(&self, network: &Network) -> bool {
        self.busy_sources(network).next().is_some()
    }

    fn busy_sources(&self, network: &Network) -> impl Iterator<Item = Site> {
        let sources = self.sources.iter().copied();
        sources.filter(|&site| !self.is_saving() && is_sending_much(network, site))
    }

    /// Queues the slices and the making of this replica's own tiles, and the copying of the others'.
    fn take_share(&mut self, context: Context, recipe: &Recipe) {
        let Context { network, reducers, inventories, .. } = context;
        let ways = &Ways { network, busy_sources: self.busy_sources(network).collect() };
        let own = self.held.clone();
        let makers = Vec::from_iter(inventories.iter().filter_map(|&(peer, inventory)| {
            let held = if peer == self.me { &own } else { inventory.holding.tiles.as_ref()? };
            (held.names.len() == own.names.len()).then_some((peer, held))
        }));
        let mut able = makers.clone();
        able.retain(|&(maker, _)| {
            inventories.iter().any(|(peer, other)| *peer == maker && other.has_room())
        });
        let able = if able.is_empty() { &makers } else { &able };
        let takers = Vec::from_iter(
            able.iter().map(|&(peer, _)| peer).filter(|peer| reducers.needed.contains(peer)),
        );
        let is_needed = reducers.needed.contains(&self.me);
        let is_dense = context.is_dense(self.layout.result_bytes());
        let result_bytes = self.layout.result_bytes();
        let mut others_tiles = Vec::new();
        let mut copies = Vec::new();
        for tile in self.stale_tiles(recipe) {
            let wanted = &recipe.tiles[tile];
            let having = makers.iter().filter(|(_, held)| held.names[tile] == Some(wanted.name));
            let having = Vec::from_iter(having.map(|&(peer, _)| peer));
            let is_owner = having.is_empty()
                && owners::owner(tile, recipe, able, is_dense, &reducers.stripes, result_bytes)
                    == Some(self.me);
            let has_all = recipe.parts_of(tile).all(|part| self.has(part, tile));
            if is_owner && !has_all {
                self.want_slices(ways, recipe, tile);
            } else if wanted.may_change || having.is_empty() && !self.is_due(recipe, tile) {
                continue;
            } else if is_owner {
                self.make(recipe, tile);
            } else if is_needed && has_all && self.would_rather_make(wanted.parts.len()) {
                others_tiles.push(tile);
            } else if self.is_guard && !recipe.is_complete {
                continue;
            } else if is_needed && !owners::has_better_way(ways, self.me, &having, &takers) {
                copies.push((Wanted::Tile(tile, wanted.name), having));
            }
        }
        // Others wait for this replica's own tiles, so those come first.
        for (wanted, having) in copies {
            self.transfers.want(wanted, &having, ways, self.me.site);
        }
        others_tiles.into_iter().for_each(|tile| self.make(recipe, tile));
    }

    /// Whether adding up so many parts costs less than copying their sum.
    fn would_rather_make(&self, parts: usize) -> bool {
        self.is_guard || parts as f64 * f64::from(self.held.inbound_mbit) < ADDING_MBIT
    }

    fn has(&self, part: &Part, tile: Tile) -> bool {
        part.holders.contains(&self.me)
            || self.slices.get(&part.partial.version()).is_some_and(|tiles| tiles.contains(tile))
    }

    fn want_slices(&mut self, ways: &Ways, recipe: &Recipe, tile: Tile) {
        for part in recipe.parts_of(tile) {
            let wanted = Wanted::Slice(slice_of(part, tile));
            if !self.has(part, tile) && !self.transfers.is_under_way(wanted) {
                self.transfers.want(wanted, &part.holders, ways, self.me.site);
            }
        }
    }

    fn make(&mut self, recipe: &Recipe, tile: Tile) {
        let ingredient = |part: &Part| match part.holders.contains(&self.me) {
            true => Ingredient::Whole(part.partial.version()),
            false => Ingredient::Slice(slice_of(part, tile)),
        };
        let ingredients = recipe.parts_of(tile).map(ingredient).collect();
        self.to_make.push_back((tile, recipe.tiles[tile].name, ingredients));
    }

    /// Begins what so many hosts have room for. A tile has no name while it is being written.
    pub fn advance(
        &mut self,
        network: &Network,
        hosts: usize,
        priority: Priority,
        orders: &mut Vec<TileOrder>,
    ) {
        let yields = !self.is_catching_up() && self.has_busy_source(network);
        let priority = if yields { Priority::Background } else { priority };
        while let Some((wanted, from)) = self.transfers.begin_next(hosts, priority) {
            if let Wanted::Tile(tile, _) = wanted {
                self.held.names[tile] = None;
            }
            orders.push(TileOrder::Fetch { wanted, from, priority });
        }
        while self.making.len() < hosts
            && let Some((tile, name, ingredients)) = self.to_make.pop_front()
        {
            self.held.names[tile] = None;
            let is_new = self.making.insert(tile, (name, ingredients.clone())).is_none();
            assert!(is_new && !self.transfers.is_copying(tile), "tile {tile} has two writers");
            self.missing_when_made.insert(tile, self.missing);
            orders.push(TileOrder::Make { tile, ingredients });
        }
    }
}

fn whole(recipe: &Recipe, skipped: &ChunkSet) -> Standing {
    let left_out = skipped.clone().without(&recipe.chunks);
    Standing::Whole { names: recipe.names(), inputs: recipe.inputs(), left_out }
}

fn slice_of(part: &Part, tile: Tile) -> Slice {
    Slice { partial: part.partial.version(), tile }
}

#[cfg(test)]
mod tests {
    use gridspan_catalog::examples::peer;
    use gridspan_model::{
        Role,
        job::{Cell, Operator, Sections},
        tiles::{BLOCK_BYTES, PartialDigest},
    };

    use super::*;

    const CHUNKS: u64 = 256;
    const TILES: u64 = 32;

    /// Stores the chunks' partials one by one, and returns how often the busiest tile was made.
    fn most_makings(order: impl Fn(u64) -> u64, first_tile: impl Fn(u64) -> u64) -> usize {
        let sections = Sections::one(Operator::Sum, Cell::F32, TILES * BLOCK_BYTES / 4);
        let me = peer("a", Role::Replica, "r");
        let mut tiles = Tiles::new(me, Tree::new(CHUNKS), ResultTiles::new(sections), vec![], 1000);
        let mut own = Vec::new();
        let mut makings = [0; TILES as usize];
        for chunk in (0..CHUNKS).map(order) {
            let touched = first_tile(chunk)..TILES.min(first_tile(chunk) + 4);
            own.push(HeldPartial {
                id: PartialId::leaf(chunk),
                digest: PartialDigest(chunk + 1),
                bytes: BLOCK_BYTES,
                tiles: touched.map(|tile| tile as Tile).collect(),
                inputs: InputDigest::default(),
                is_copy: false,
            });
            let mut orders = Vec::new();
            tiles.review_alone(Time::default(), &own, &ChunkSet::default(), &mut orders);
            tiles.advance(&Network::default(), usize::MAX, Priority::Normal, &mut orders);
            for order in orders {
                let TileOrder::Make { tile, .. } = order else { panic!("{order:?}") };
                makings[tile] += 1;
                tiles.made(tile, true);
            }
        }
        assert!(tiles.is_ready_to_seal());
        makings.into_iter().max().unwrap()
    }

    #[test]
    fn a_tile_is_made_once_if_chunks_come_in_order_and_a_few_times_however_they_come() {
        let sliding = |chunk| chunk * TILES / CHUNKS;
        let scattered = |chunk| chunk * 7 % TILES;
        assert_eq!(most_makings(|turn| turn, sliding), 1);
        assert!(most_makings(|turn| turn, scattered) <= 6);
        assert!(most_makings(|turn| turn * 101 % CHUNKS, sliding) <= 6);
    }
}
