//! The tiles of a result, and the names by which replicas know that two copies of one are the same.
//!
//! A tile's value depends only on the partials that touch it. So it is named by their contents, and
//! whoever has a tile of that name has the right bytes, whenever and wherever it was made.

use std::{iter::Sum, ops::Range};

use serde::{Deserialize, Serialize};

use crate::{Chunk, ChunkSet, InputDigest, PartialId, job::Sections, planted::Bug};

/// A tile is a whole number of these, which are the blocks of a saved result.
pub const BLOCK_BYTES: u64 = 1 << 20;

/// With so many tiles, one is under 1% of the save.
const USUAL_TILES: u64 = 128;

/// A huge result has more, or the few places where sites are still at work would hold most of it
/// open. But each replica tells the others of all its tiles.
const MOST_TILES: u64 = 4096;

/// A tile's number within its result.
pub type Tile = usize;

/// Some of a result's tiles.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TileSet(ChunkSet);

/// How a result of cells is cut into tiles.
#[derive(Clone, Debug)]
pub struct ResultTiles {
    sections: Sections,
    tile_bytes: u64,
}

/// A checksum of a partial's name and contents. Two attempts of a kernel may write different bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartialDigest(pub u64);

/// One attempt's value of a node of the combine tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartialVersion {
    pub id: PartialId,
    pub digest: PartialDigest,
}

/// What one partial has written within one tile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slice {
    pub partial: PartialVersion,
    pub tile: Tile,
}

/// A file that a tile is made from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ingredient {
    Whole(PartialVersion),
    Slice(Slice),
}

/// Stands for the partials that a tile is made from. The default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TileName(u64);

impl ResultTiles {
    pub fn new(sections: Sections) -> Self {
        let blocks = sections.bytes().div_ceil(BLOCK_BYTES);
        let tiles = (2 * blocks.isqrt()).clamp(USUAL_TILES, MOST_TILES);
        Self { sections, tile_bytes: blocks.div_ceil(tiles).max(1) * BLOCK_BYTES }
    }

    pub fn result_bytes(&self) -> u64 {
        self.sections.bytes()
    }

    pub fn tile_bytes(&self) -> u64 {
        self.tile_bytes
    }

    pub fn count(&self) -> usize {
        self.result_bytes().div_ceil(self.tile_bytes) as usize
    }

    /// Where the tile lies in the saved result.
    pub fn bytes(&self, tile: Tile) -> Range<u64> {
        assert!(tile < self.count(), "the result has no tile {tile}");
        let start = tile as u64 * self.tile_bytes;
        start..self.result_bytes().min(start.saturating_add(self.tile_bytes))
    }

    /// The cells that have a byte in the tile. A wide one may straddle two tiles.
    pub fn cells(&self, tile: Tile) -> Range<u64> {
        let bytes = self.bytes(tile);
        self.sections.cell_at(bytes.start)..self.sections.cell_at(bytes.end - 1) + 1
    }

    pub fn touched_by(&self, cells: &Range<u64>) -> Range<Tile> {
        let start = self.sections.offset_of(cells.start);
        let end = self.sections.offset_of(cells.end).min(self.result_bytes());
        let tiles = (start / self.tile_bytes) as Tile..end.div_ceil(self.tile_bytes) as Tile;
        if start < end { tiles } else { 0..0 }
    }
}

impl TileSet {
    pub fn insert(&mut self, tile: Tile) {
        self.0.insert(tile as u64..tile as u64 + 1);
    }

    pub fn remove(&mut self, tile: Tile) {
        self.0.remove(tile as u64..tile as u64 + 1);
    }

    pub fn contains(&self, tile: Tile) -> bool {
        self.0.contains(tile as u64)
    }

    /// Ascending.
    pub fn tiles(&self) -> impl Iterator<Item = Tile> + use<> {
        self.runs().into_iter().flatten()
    }

    /// Its unbroken stretches. A peer's set may name tiles that no result has, which are left out.
    pub fn runs(&self) -> Vec<Range<Tile>> {
        self.0.within(0..MOST_TILES).map(|run| run.start as Tile..run.end as Tile).collect()
    }
}

impl FromIterator<Tile> for TileSet {
    fn from_iter<I: IntoIterator<Item = Tile>>(tiles: I) -> Self {
        let mut set = Self::default();
        tiles.into_iter().for_each(|tile| set.insert(tile));
        set
    }
}

impl Ingredient {
    pub fn partial(self) -> PartialVersion {
        match self {
            Self::Whole(partial) | Self::Slice(Slice { partial, .. }) => partial,
        }
    }
}

impl PartialDigest {
    pub fn of(description: &[u8]) -> Self {
        Self(u64::from_le_bytes(blake3::hash(description).as_bytes().as_chunks().0[0]))
    }
}

impl Sum<PartialDigest> for TileName {
    fn sum<I: Iterator<Item = PartialDigest>>(digests: I) -> Self {
        if Bug::TileNamedByCount.is_planted() {
            return Self(digests.count() as u64);
        }
        Self(digests.map(|digest| digest.0).fold(0, u64::wrapping_add))
    }
}

/// How large a partial is, and which stretch of the result it touches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub bytes: u64,
    /// From its first written cell to its last. Under `concat`, its chunks.
    pub cells: Range<u64>,
    /// The first of its leaves whose output held a NaN.
    pub first_nan: Option<Chunk>,
    /// What its chunks held when they were computed.
    pub inputs: InputDigest,
    /// This and the tiles that it has written in are known only on a replica.
    pub digest: PartialDigest,
    pub tiles: TileSet,
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::job::{Cell, Operator};

    proptest! {
        #[test]
        fn cells_touch_just_the_tiles_that_have_them(
            cells in prop_oneof![1..1u64 << 30, 1..1u64 << 42],
            start in 0..1u64 << 30,
            end in 0..1u64 << 31,
        ) {
            let tiles = ResultTiles::new(Sections::one(Operator::Sum, Cell::F64, cells));
            let has_some = |&tile: &Tile| tiles.cells(tile).end.min(end) > tiles.cells(tile).start.max(start);
            let touched = TileSet::from_iter(tiles.touched_by(&(start..end)));
            prop_assert!(touched.tiles().eq((0..tiles.count()).filter(has_some)));
            prop_assert!(tiles.count() as u64 <= MOST_TILES);
        }
    }
}
