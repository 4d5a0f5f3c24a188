//! A result that several replicas make between them, each some tiles.

use std::{
    fs::{self, File},
    io::{self, Seek, Write},
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, RwLock},
    time::Instant,
};

use gridspan_model::{
    ChunkSet,
    job::{Blob, Sections},
    stores::{Share, cut_into_pieces},
    tiles::{Ingredient, PartialVersion, ResultTiles, Slice, Tile, TileName, TileSet},
};
use tempfile::{NamedTempFile, TempDir};

use super::{
    Error, Partials,
    cursor::Cursor,
    draft::{make_blocks, verify_blocks},
    format::{self, Partial},
    merge::Merge,
    writer::Writer,
};
use crate::{
    blob_store::{BLOCK_BYTES, BlobDraft, BlobReader, BlobStore},
    room::Claim,
};

/// One replica's slices and tiles of one job. Only a sealed result outlasts it.
pub struct TiledResult {
    partials: Partials,
    sections: Arc<Sections>,
    layout: ResultTiles,
    slices: TempDir,
    blob_store: BlobStore,
    file: RwLock<Stage>,
    tiles: Mutex<Vec<TileState>>,
    checks: Mutex<Checks>,
}

/// What has been synced and read back. It is in memory only, so it lapses when the process ends.
struct Checks {
    /// For each tile, the one of its [`writes`](TileState::writes) that was found sound.
    sound: Vec<Option<u64>>,
    /// Linux reports a lost write only once.
    has_sync_failed: bool,
}

/// Where the tiles lie.
enum Stage {
    Draft(BlobDraft),
    Sealed(BlobReader),
    /// The disk failed the seal.
    Lost,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct TileState {
    name: Option<TileName>,
    is_being_written: bool,
    /// How often it has been begun, so that a reader can tell that it has stayed the same.
    writes: u64,
    named_at: Option<Instant>,
}

/// The sole right to write one tile, which has no name until this has finished.
pub struct TileWriter {
    result: Arc<TiledResult>,
    tile: Tile,
    /// The bytes that are not yet in the file. `block` has the first of them.
    rest: Range<u64>,
    block: Vec<u8>,
}

impl Partials {
    /// A partial like the slice's own, but for the cells that lie outside its tile.
    pub fn cut(&self, slice: Slice) -> Result<File, Error> {
        let no_such_tile = || Error::Mismatch(format!("the job has no tile {}", slice.tile));
        let sections = self.cells().ok_or_else(no_such_tile)?;
        let layout = ResultTiles::new(Sections::clone(sections));
        (slice.tile < layout.count()).then_some(()).ok_or_else(no_such_tile)?;
        let whole = [self.open_version(slice.partial)?];
        let (file, claim) = self.scratch_for(0)?;
        let mut file = file.into_file();
        let mut writer = Writer::new(claim.writer(&file));
        let append = |first, run: &[u8]| writer.append_cells(first, sections.at(first), run);
        Merge::new(&whole, &Vec::new(), sections).run(layout.cells(slice.tile), append)?;
        let contents = writer.end_cells()?;
        format::seal(&file, self.job, slice.partial.id, contents, writer.into_checksums())?;
        file.rewind()?;
        Ok(file)
    }

    /// The tiles in which it has written a cell. It reads about one block for each.
    pub(super) fn tiles_of(&self, partial: &Partial) -> Result<TileSet, Error> {
        let Some(sections) = self.cells() else { return Ok(TileSet::default()) };
        let layout = ResultTiles::new(Sections::clone(sections));
        let mut cursor = Cursor::new(partial, sections);
        let spanned = layout.touched_by(&partial.contents().cells);
        let is_written = |tile| match tile == spanned.start || tile + 1 == spanned.end {
            true => Some(Ok(tile)),
            false => Some(cursor.seek(&layout.cells(tile)).transpose()?.map(|_| tile)),
        };
        spanned.clone().filter_map(is_written).collect()
    }

    /// Another attempt's partial may have taken its place, and is then as good as none.
    fn open_version(
        &self,
        PartialVersion { id, digest }: PartialVersion,
    ) -> Result<Partial, Error> {
        let open =
            |source| self.open_file(id, source).ok().filter(|found| found.digest() == digest);
        let arriving = self.arriving_source(id).and_then(open);
        arriving.or_else(|| open(self.source(id).ok()?)).ok_or(Error::Unreadable(id))
    }
}

impl TiledResult {
    /// Its slices will lie in a new folder within `folder`. `StorageFull` if the result cannot fit.
    pub fn new(partials: &Partials, blob_store: &BlobStore, folder: &Path) -> io::Result<Self> {
        let sections = partials.cells().cloned().ok_or(io::ErrorKind::InvalidInput)?;
        let layout = ResultTiles::new(Sections::clone(&sections));
        Ok(Self {
            partials: partials.clone(),
            slices: TempDir::new_in(folder)?,
            blob_store: blob_store.clone(),
            file: RwLock::new(Stage::Draft(blob_store.draft(sections.bytes())?)),
            tiles: Mutex::new(vec![TileState::default(); layout.count()]),
            checks: Mutex::new(Checks {
                sound: vec![None; layout.count()],
                has_sync_failed: false,
            }),
            sections,
            layout,
        })
    }

    pub fn layout(&self) -> &ResultTiles {
        &self.layout
    }

    /// An empty file for a slice of so many bytes.
    pub fn begin_slice(&self, bytes: u64) -> io::Result<(NamedTempFile, Claim)> {
        let file = NamedTempFile::new_in(&self.slices)?;
        let claim = self.blob_store.room().claim(file.as_file(), bytes)?;
        Ok((file, claim))
    }

    /// Checks all of a file that [`Partials::cut`] has made elsewhere, and keeps it.
    pub fn adopt_slice(&self, slice: Slice, file: NamedTempFile) -> Result<(), Error> {
        self.partials.open_file(slice.partial.id, file.as_file().try_clone()?)?.verify()?;
        file.persist(self.path(slice)).map_err(|failure| failure.error)?;
        Ok(())
    }

    pub fn remove_slice(&self, slice: Slice) {
        // What cannot be removed now goes with the folder.
        let _ = fs::remove_file(self.path(slice));
    }

    fn path(&self, Slice { partial, tile }: Slice) -> PathBuf {
        self.slices.path().join(format!("{tile}-{}-{:016x}", partial.id, partial.digest.0))
    }

    /// Does not block. `None` while an earlier writer of the tile is still about.
    pub fn writer(self: &Arc<Self>, tile: Tile) -> Option<TileWriter> {
        let state = &mut self.tiles.lock().unwrap()[tile];
        (!state.is_being_written).then_some(())?;
        *state =
            TileState { is_being_written: true, writes: state.writes + 1, ..TileState::default() };
        Some(TileWriter {
            result: self.clone(),
            tile,
            rest: self.layout.bytes(tile),
            block: Vec::new(),
        })
    }

    /// The numbers of the tile's blocks.
    pub fn blocks(&self, tile: Tile) -> Range<u64> {
        let bytes = self.layout.bytes(tile);
        bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES)
    }

    /// One of the tile's blocks, checked. `NotFound` unless the tile had this name throughout.
    pub fn read_block(&self, tile: Tile, name: TileName, number: u64) -> io::Result<Vec<u8>> {
        assert!(self.blocks(tile).contains(&number), "tile {tile} has no block {number}");
        let state = || self.tiles.lock().unwrap()[tile];
        let before = state();
        let block = match &*self.file.read().unwrap() {
            Stage::Draft(draft) => draft.read_block(number),
            Stage::Sealed(reader) => reader.read_block(number),
            Stage::Lost => Err(io::ErrorKind::NotFound.into()),
        };
        if before.name != Some(name) || state() != before {
            return Err(io::ErrorKind::NotFound.into());
        }
        // No earlier check then speaks for the tile.
        block.inspect_err(|_| self.tiles.lock().unwrap()[tile].writes += 1)
    }

    /// Syncs the tiles that were written before this time, and reads them back from the disk itself.
    /// The seal does not read them again, unless they are written again or fail a reader. It does
    /// nothing while another check runs, and leaves it to the seal to report what is wrong.
    pub fn check_tiles_written_before(&self, time: Instant) {
        let Ok(mut checks) = self.checks.try_lock() else { return };
        let is_old = |_, state: &TileState| state.named_at.is_some_and(|named_at| named_at <= time);
        let _ = self.check(&mut checks, is_old, BlobDraft::forget_block);
    }

    /// Syncs the draft, and reads those of the wanted tiles that have not been found sound as they are.
    fn check(
        &self,
        checks: &mut Checks,
        is_wanted: impl Fn(Tile, &TileState) -> bool,
        before_reading: impl Fn(&BlobDraft, u64),
    ) -> io::Result<()> {
        if checks.has_sync_failed {
            return Err(io::Error::other("the disk has failed to sync the tiles"));
        }
        let mut due = Vec::from_iter(self.tiles.lock().unwrap().iter().copied().enumerate());
        due.retain(|(tile, state)| {
            is_wanted(*tile, state) && checks.sound[*tile] != Some(state.writes)
        });
        if due.is_empty() {
            return Ok(());
        }
        self.with_draft(|draft| {
            draft.sync().inspect_err(|_| checks.has_sync_failed = true)?;
            let blocks = Vec::from_iter(due.iter().flat_map(|&(tile, _)| self.blocks(tile)));
            blocks.iter().for_each(|&number| before_reading(draft, number));
            verify_blocks(draft, &blocks)
        })?;
        due.into_iter().for_each(|(tile, state)| checks.sound[tile] = Some(state.writes));
        Ok(())
    }

    /// Puts the tiles in the blob store, synced, provided that they have these names.
    pub fn seal(&self, names: &[TileName]) -> io::Result<Blob> {
        assert_eq!(names.len(), self.layout.count());
        let names = Vec::from_iter(names.iter().copied().enumerate());
        self.seal_with(&names, |draft| draft.finish().map(|blob| (blob, blob)))
    }

    /// The same on a store host, for the tiles that it keeps.
    pub fn seal_share(&self, names: &[(Tile, TileName)]) -> io::Result<Share> {
        let cut = |&(tile, _): &_| cut_into_pieces(self.layout.bytes(tile), self.sections.bytes());
        self.seal_with(names, |draft| {
            draft.finish_share(names.iter().flat_map(cut)).map(|share| (share.file, share))
        })
    }

    /// `finish` returns the name of its file first.
    fn seal_with<T>(
        &self,
        names: &[(Tile, TileName)],
        finish: impl FnOnce(BlobDraft) -> io::Result<(Blob, T)>,
    ) -> io::Result<T> {
        let require_names = || {
            let held = self.tiles.lock().unwrap();
            let is_so = |&(tile, name): &(Tile, _)| {
                held.get(tile).is_some_and(|state| state.name == Some(name))
            };
            let differ = || io::Error::other("the tiles are not all of the same partials");
            names.iter().all(is_so).then_some(()).ok_or_else(differ)
        };
        require_names()?;
        let mut checks = self.checks.lock().unwrap();
        let sealed_tiles = TileSet::from_iter(names.iter().map(|&(tile, _)| tile));
        // These are the last few, and the job waits for them, so the page cache may answer.
        self.check(&mut checks, |tile, _| sealed_tiles.contains(tile), |_, _| {})?;
        let mut stage = self.file.write().unwrap();
        require_names()?;
        let Stage::Draft(draft) = std::mem::replace(&mut *stage, Stage::Lost) else {
            return Err(no_draft());
        };
        let (file, sealed) = finish(draft)?;
        *stage = Stage::Sealed(self.blob_store.reader(file)?);
        Ok(sealed)
    }

    fn with_draft<E: From<io::Error>>(
        &self,
        work: impl FnOnce(&BlobDraft) -> Result<(), E>,
    ) -> Result<(), E> {
        match &*self.file.read().unwrap() {
            Stage::Draft(draft) => work(draft),
            Stage::Sealed(_) | Stage::Lost => Err(no_draft().into()),
        }
    }

    fn open(&self, ingredient: Ingredient) -> Result<Partial, Error> {
        match ingredient {
            Ingredient::Whole(partial) => self.partials.open_version(partial),
            Ingredient::Slice(slice) => {
                let id = slice.partial.id;
                let file = File::open(self.path(slice)).map_err(|_| Error::Unreadable(id))?;
                self.partials.open_file(id, file)
            }
        }
    }
}

fn no_draft() -> io::Error {
    io::Error::other("the result is no longer a draft")
}

impl TileWriter {
    /// Writes the tile from these, which ascend, and names it after them.
    pub fn make(self, ingredients: &[Ingredient]) -> Result<(), Error> {
        let result = &*self.result;
        let tree = result.partials.tree;
        let ids = Vec::from_iter(ingredients.iter().map(|ingredient| ingredient.partial().id));
        let held = ids.iter().map(|&id| tree.span(id)).collect();
        let others = ChunkSet::from(0..tree.chunks()).without(&held);
        let steps = result.partials.steps(tree.root(), &ids, &others)?;
        let parts = ingredients.iter().map(|&ingredient| result.open(ingredient));
        let parts: Vec<_> = parts.collect::<Result<_, _>>()?;
        let blocks = Vec::from_iter(result.blocks(self.tile));
        result.with_draft(|draft| make_blocks(draft, &blocks, &parts, &steps, &result.sections))?;
        self.name(ingredients.iter().map(|ingredient| ingredient.partial().digest).sum());
        Ok(())
    }

    /// For a copy, once all its bytes have been written.
    pub fn finish(self, name: TileName) {
        assert!(self.rest.is_empty(), "bytes {:?} have not been written", self.rest);
        self.name(name);
    }

    fn name(self, name: TileName) {
        let state = &mut self.result.tiles.lock().unwrap()[self.tile];
        state.name = Some(name);
        state.named_at = Some(Instant::now());
    }
}

impl Write for TileWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let block_bytes = BLOCK_BYTES.min(self.rest.end - self.rest.start) as usize;
        let taken = bytes.len().min(block_bytes - self.block.len());
        self.block.extend_from_slice(&bytes[..taken]);
        if taken > 0 && self.block.len() == block_bytes {
            let number = self.rest.start / BLOCK_BYTES;
            self.result.with_draft(|draft| draft.write_block(number, &self.block))?;
            self.rest.start += block_bytes as u64;
            self.block.clear();
        }
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for TileWriter {
    fn drop(&mut self) {
        self.result.tiles.lock().unwrap()[self.tile].is_being_written = false;
    }
}
