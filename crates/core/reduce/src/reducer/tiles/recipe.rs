//! The partials that the result is to be made from, wherever they lie.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

use gridspan_model::{
    ChunkSet, InputDigest, PartialId, Peer, Tree,
    tiles::{ResultTiles, Tile, TileName},
};
use gridspan_protocol::message::HeldPartial;

/// One choice among all replicas' partials, in which no chunk appears twice. Replicas that have heard
/// the same make the same choice. All of a result's tiles are checked against one recipe, so they
/// cannot mix two attempts of a chunk.
pub struct Recipe {
    /// Ascending.
    pub parts: Vec<Part>,
    pub tiles: Vec<TileRecipe>,
    /// The chunks of the parts.
    pub chunks: ChunkSet,
    /// Every other chunk may be skipped.
    pub is_complete: bool,
}

/// A partial of the recipe, and the replicas that have all of it.
pub struct Part {
    pub partial: HeldPartial,
    pub holders: Vec<Peer>,
    /// The first of them that had it from a site.
    pub origin: Option<Peer>,
}

/// What one tile is to be made from.
#[derive(Clone, Default)]
pub struct TileRecipe {
    /// Places in the recipe's parts, ascending.
    pub parts: Vec<usize>,
    pub name: TileName,
    /// A guess that some chunk that is still to come will touch it.
    pub may_change: bool,
}

impl Recipe {
    pub fn new(
        tree: Tree,
        layout: &ResultTiles,
        lists: &[(Peer, &[HeldPartial])],
        skipped: &ChunkSet,
    ) -> Self {
        let parts = choose_parts(tree, lists, skipped);
        let count = layout.count();
        let mut tiles = vec![TileRecipe::default(); count];
        for (place, part) in parts.iter().enumerate() {
            for tile in part.partial.tiles.tiles().take_while(|&tile| tile < count) {
                tiles[tile].parts.push(place);
            }
        }
        for tile in &mut tiles {
            tile.name = tile.parts.iter().map(|&place| parts[place].partial.digest).sum();
        }
        let chunks: ChunkSet = parts.iter().map(|part| tree.span(part.partial.id)).collect();
        let gaps = chunks.clone().with(skipped).gaps(0..tree.chunks());
        let mut recipe = Self { parts, tiles, chunks, is_complete: gaps.is_empty() };
        recipe.guess_changes(gaps.into_iter().map(|gap| gap.start));
        recipe
    }

    /// The parts that have written in the tile, ascending.
    pub fn parts_of(&self, tile: Tile) -> impl Iterator<Item = &Part> + Clone {
        self.tiles[tile].parts.iter().map(|&place| &self.parts[place])
    }

    pub fn names(&self) -> Vec<TileName> {
        self.tiles.iter().map(|tile| tile.name).collect()
    }

    pub fn inputs(&self) -> InputDigest {
        self.parts.iter().map(|part| part.partial.inputs).sum()
    }

    /// Chunks mostly write near their neighbours. So those of a gap are expected where nothing is
    /// written yet, and within an output's width of where the parts beside the gap end. No output is
    /// wider than the narrowest part, but one that lies otherwise on the grid may touch a tile more.
    fn guess_changes(&mut self, gaps: impl Iterator<Item = u64>) {
        let written = self.parts.iter().map(|part| (part.partial.id, part.partial.tiles.runs()));
        let written = Vec::from_iter(written.filter(|(_, runs)| !runs.is_empty()));
        let widths = written.iter().filter_map(|(_, runs)| runs.iter().map(Range::len).max());
        let width = widths.min().map_or(0, |width| width + 1);
        for gap in gaps {
            let (before, after) =
                written.split_at(written.partition_point(|(id, _)| id.first_chunk() < gap));
            let ends = before.last().into_iter().flat_map(|(_, runs)| runs);
            let starts = after.first().into_iter().flat_map(|(_, runs)| runs);
            let ends = ends.flat_map(|run| run.clone().rev().take(width));
            for tile in ends.chain(starts.flat_map(|run| run.clone().take(width))) {
                self.tiles.get_mut(tile).into_iter().for_each(|tile| tile.may_change = true);
            }
        }
        for tile in &mut self.tiles {
            tile.may_change |= tile.parts.is_empty() && !self.is_complete;
        }
    }
}

/// A parent is preferred to its descendants, and of two attempts the one with the lower digest.
fn choose_parts(tree: Tree, lists: &[(Peer, &[HeldPartial])], skipped: &ChunkSet) -> Vec<Part> {
    let mut offered = BTreeMap::new();
    for &(holder, list) in lists {
        for partial in list {
            let PartialId { level, .. } = partial.id;
            let key = (partial.id.first_chunk(), Reverse(level), partial.digest);
            let new = || Part { partial: partial.clone(), holders: Vec::new(), origin: None };
            let part = offered.entry(key).or_insert_with(new);
            part.holders.push(holder);
            part.origin = part.origin.into_iter().chain((!partial.is_copy).then_some(holder)).min();
        }
    }
    let mut next_chunk = 0;
    let is_chosen = |part: &Part| {
        let span = tree.span(part.partial.id);
        let is_new = span.start >= next_chunk && !skipped.covers(&span);
        if is_new {
            next_chunk = span.end;
        }
        is_new
    };
    offered.into_values().filter(is_chosen).collect()
}
