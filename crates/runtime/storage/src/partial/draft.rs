//! A job's result, made tile by tile while the job runs.
//!
//! Kernels do not say beforehand which cells they will write, so no tile is known to be final until
//! the last chunk is in. But a tile's value depends only on the partials that touch it. So each tile
//! is made from the partials that are here, and made again whenever one that touches it comes or
//! goes. The end of the job then finds only its last partials' tiles left to do.

use std::{collections::HashMap, io, sync::Arc, thread};

use gridspan_model::{
    ChunkSet, InputDigest, PartialId,
    job::{Blob, Sections},
};

use super::{
    Error, Partials, Steps,
    cursor::Cursor,
    finish::{make_bytes, thread_count},
    format::{Partial, Version},
    merge::Merge,
};
use crate::blob_store::{BLOCK_BYTES, BlobDraft, BlobStore};

/// A tile is one block of the saved result.
const TILE_BYTES: u64 = BLOCK_BYTES;

/// A thread makes this many tiles in a row, since each jump reads a block of every part again.
const TILES_IN_A_ROW: usize = 4;

/// Tiles, by number.
type Tiles = ChunkSet;

/// The unfinished result of a job whose result is cells.
pub struct Draft {
    partials: Partials,
    sections: Arc<Sections>,
    blob: BlobDraft,
    /// The partials that the draft stands for, and the tiles that each touches.
    parts: HashMap<Version, Tiles>,
    /// The tiles that do not hold the value of those partials.
    stale: Tiles,
}

impl Draft {
    /// `None` unless the job's result is cells.
    pub fn new(partials: &Partials, blob_store: &BlobStore) -> Result<Option<Self>, Error> {
        let Some(sections) = partials.cells().cloned() else { return Ok(None) };
        Ok(Some(Self {
            partials: partials.clone(),
            blob: blob_store.draft(sections.bytes())?,
            parts: HashMap::new(),
            stale: Tiles::from(0..sections.bytes().div_ceil(TILE_BYTES)),
            sections,
        }))
    }

    /// Brings the tiles that `parts` touch up to date, syncs them, and returns how many it made.
    /// The parts ascend, and other chunks are missing. Drop the draft after an [`Error::Disk`].
    pub fn update(&mut self, parts: &[PartialId]) -> Result<u64, Error> {
        let tree = self.partials.tree;
        let held: ChunkSet = parts.iter().map(|&id| tree.span(id)).collect();
        let (parts, steps) =
            self.follow(parts, &ChunkSet::from(0..tree.chunks()).without(&held))?;
        let touched: Tiles = self.parts.values().flat_map(Tiles::ranges).collect();
        let tiles = self.stale.shared_with(&touched);
        self.make(&tiles, &parts, &steps)?;
        self.blob.sync()?;
        Ok(tiles.count())
    }

    /// Makes the remaining tiles from `parts`, which hold all the chunks but those `left_out`.
    /// Returns the digest of their input, since another attempt's may replace a part at any time.
    pub fn complete(
        &mut self,
        parts: &[PartialId],
        left_out: &ChunkSet,
    ) -> Result<InputDigest, Error> {
        let (parts, steps) = self.follow(parts, left_out)?;
        self.blob.reserve_rest()?;
        // The tiles that stay may have been written hours ago.
        let all = Tiles::from(0..self.sections.bytes().div_ceil(TILE_BYTES));
        let old = Vec::from_iter(all.without(&self.stale).ranges().flatten());
        verify_blocks(&self.blob, &old)?;
        self.make(&self.stale.clone(), &parts, &steps)?;
        Ok(parts.iter().map(|part| part.contents().inputs).sum())
    }

    /// Puts a draft that has just been completed in the blob store, synced.
    pub fn save(self) -> Result<Blob, Error> {
        assert!(self.stale.is_empty(), "the draft is not complete");
        Ok(self.blob.finish()?)
    }

    /// Opens the parts, and marks as stale the tiles of every partial that has come or gone.
    fn follow(
        &mut self,
        ids: &[PartialId],
        left_out: &ChunkSet,
    ) -> Result<(Vec<Partial>, Steps), Error> {
        let (root, files) = (self.partials.tree.root(), self.partials.files(ids)?);
        let (parts, steps) = self.partials.open_parts(root, files, left_out)?;
        let mut present = HashMap::new();
        for part in &parts {
            let tiles = match self.parts.get(&part.version()) {
                Some(tiles) => tiles.clone(),
                None => {
                    let tiles = self.tiles_of(part)?;
                    self.stale.extend(tiles.ranges());
                    tiles
                }
            };
            present.insert(part.version(), tiles);
        }
        let gone = self.parts.iter().filter(|(version, _)| !present.contains_key(version));
        self.stale.extend(gone.flat_map(|(_, tiles)| tiles.ranges()));
        self.parts = present;
        Ok((parts, steps))
    }

    /// The tiles in which the part has written a cell. It reads about one block for each.
    fn tiles_of(&self, part: &Partial) -> Result<Tiles, Error> {
        let sections = &*self.sections;
        let (mut cursor, mut tiles) = (Cursor::new(part, sections), Tiles::default());
        let mut rest = 0..sections.cells();
        while let Some(cell) = cursor.seek(&rest)? {
            // A wide cell may straddle two tiles.
            let end = sections.offset_of(cell + 1).div_ceil(TILE_BYTES);
            tiles.insert(sections.offset_of(cell) / TILE_BYTES..end);
            rest.start = sections.cell_at(end * TILE_BYTES).max(cell + 1);
        }
        Ok(tiles)
    }

    fn make(&mut self, tiles: &Tiles, parts: &[Partial], steps: &Steps) -> Result<(), Error> {
        let numbers: Vec<u64> = tiles.ranges().flatten().collect();
        make_blocks(&self.blob, &numbers, parts, steps, &self.sections)?;
        self.stale = std::mem::take(&mut self.stale).without(tiles);
        Ok(())
    }
}

/// Writes these blocks of the result from `parts`, on several threads.
pub fn make_blocks(
    blob: &BlobDraft,
    numbers: &[u64],
    parts: &[Partial],
    steps: &Steps,
    sections: &Sections,
) -> Result<(), Error> {
    let threads = thread_count(numbers.len().div_ceil(TILES_IN_A_ROW));
    let take_turn = |turn: usize| {
        let mut merge = Merge::new(parts, steps, sections);
        for &number in numbers.chunks(TILES_IN_A_ROW).skip(turn).step_by(threads).flatten() {
            let bytes = number * BLOCK_BYTES..sections.bytes().min((number + 1) * BLOCK_BYTES);
            blob.write_block(number, &make_bytes(&mut merge, sections, bytes)?)?;
        }
        Ok::<_, Error>(())
    };
    thread::scope(|scope| {
        let turns: Vec<_> = (0..threads).map(|turn| scope.spawn(move || take_turn(turn))).collect();
        let outcomes = turns.into_iter().map(|it| it.join().expect("a panic ends the process"));
        // A fault of the disk must not be hidden behind a damaged part.
        let errors = outcomes.filter_map(Result::err);
        errors.max_by_key(|error| matches!(error, Error::Disk(_))).map_or(Ok(()), Err)
    })
}

/// Reads these blocks back against their checksums, on several threads.
pub fn verify_blocks(blob: &BlobDraft, numbers: &[u64]) -> io::Result<()> {
    let share = numbers.len().div_ceil(thread_count(numbers.len()).max(1)).max(1);
    let verify =
        |numbers: &[u64]| numbers.iter().try_for_each(|&number| blob.read_block(number).map(drop));
    thread::scope(|scope| {
        let checks = numbers.chunks(share).map(|numbers| scope.spawn(move || verify(numbers)));
        let checks = Vec::from_iter(checks);
        checks.into_iter().try_for_each(|it| it.join().expect("a panic ends the process"))
    })
}
