//! Zarr arrays of versions 2 and 3, and the MDIO files that are made of them, as a job's input.
//!
//! A **slab** is one stored block thick along one axis, and whole along the others. It is listed like
//! a file, at a path inside its array that says which cells it has. Its bytes are those cells, decoded,
//! row-major and little-endian. Its stamp covers the array's metadata and each of its blocks, so a block
//! that changes, comes or goes is a changed file.
//!
//! An error of the kind `InvalidData` is the array's own. Any other is its store's.

mod dialect;
mod metadata;
pub mod writing;

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::Mutex,
};

pub use bytes::Bytes;
use gridspan_model::job::Slab;
use rayon::prelude::*;
use zarrs::{
    array::{ArrayBytes, ArraySubset},
    storage::{StoreKey, WritableStorageTraits},
};

use self::metadata::Opened;

/// A slab is decoded in memory.
pub const MOST_SLAB_BYTES: u64 = 2 << 30;

/// Each block is looked at as the array is listed.
const MOST_BLOCKS: u64 = 1 << 24;

/// A store is asked about so many blocks at a time, which hides its round trips if slabs have few.
const BLOCKS_AT_ONCE: u64 = 1024;

/// Where arrays lie. Only a file that is known not to exist is `None`, since that gives the fill
/// value. One that cannot be reached is an error.
pub trait Store {
    /// A file's stamp changes whenever it does.
    fn stamps(&self, paths: &[PathBuf]) -> io::Result<Vec<Option<u64>>>;

    /// Each file's stamp, and the bytes that it had under that stamp.
    fn read(&self, paths: &[PathBuf]) -> io::Result<Vec<Option<(u64, Bytes)>>>;
}

/// A slab as a job's listing has it.
#[derive(Debug)]
pub struct Listed {
    pub path: PathBuf,
    pub bytes: u64,
    pub stamp: u64,
}

/// The slabs of an array, or of an MDIO file's main variable, in order. `axis` is a number or a name.
pub fn list(store: &dyn Store, path: &Path, axis: &str) -> io::Result<Vec<Listed>> {
    let opened = Opened::find(store, path)?;
    let axis = opened.axis(axis)?;
    let grid = opened.array.chunk_grid_shape();
    let blocks = grid.iter().copied().fold(1, u64::saturating_mul);
    if !(1..=MOST_BLOCKS).contains(&blocks) {
        return Err(invalid(format!("it has {blocks} blocks, and must have 1 to {MOST_BLOCKS}")));
    }
    let at_once = (BLOCKS_AT_ONCE * grid[axis]).div_ceil(blocks);
    let mut listed = Vec::new();
    for first in (0..grid[axis]).step_by(at_once as usize) {
        let numbers = first..grid[axis].min(first + at_once);
        let slabs =
            numbers.map(|number| opened.slab(axis, number)).collect::<io::Result<Vec<_>>>()?;
        let mut paths = Vec::new();
        for slab in &slabs {
            paths.extend(opened.paths_of(&opened.blocks_of(slab)?));
        }
        let stamps = store.stamps(&paths)?;
        for (slab, stamps) in slabs.iter().zip(stamps.chunks(paths.len() / slabs.len())) {
            let stamp = opened.stamp(slab, stamps);
            listed.push(Listed { path: slab.path(), bytes: opened.bytes_of(slab)?, stamp });
        }
    }
    Ok(listed)
}

/// Fails unless the slab still has the stamp with which it was listed.
pub fn require_stamp(store: &dyn Store, slab: &Slab, stamp: u64) -> io::Result<()> {
    let opened = Opened::of(store, slab)?;
    let stamps = store.stamps(&opened.paths_of(&opened.blocks_of(slab)?))?;
    (opened.stamp(slab, &stamps) == stamp).then_some(()).ok_or_else(changed)
}

/// Fails unless all that it reads has that stamp. So a block gives the fill value only if it was
/// absent when the slab was listed.
pub fn decode(store: &dyn Store, slab: &Slab, stamp: u64) -> io::Result<Bytes> {
    let opened = Opened::of(store, slab)?;
    let bytes = opened.bytes_of(slab)?;
    let keys = opened.blocks_of(slab)?;
    let blocks = store.read(&opened.paths_of(&keys))?;
    let stamps = Vec::from_iter(blocks.iter().map(|block| block.as_ref().map(|&(stamp, _)| stamp)));
    if opened.stamp(slab, &stamps) != stamp {
        return Err(changed());
    }
    for (key, (_, bytes)) in keys.iter().zip(blocks).filter_map(|(key, block)| Some((key, block?)))
    {
        opened.blocks.set(key, bytes).map_err(invalid)?;
    }
    let places = opened.places_of(slab)?;
    if places.num_elements() == 1 {
        return Ok(opened.decode_block(places.start(), slab)?.1.into());
    }
    let cells = Mutex::new(vec![0; bytes as usize]);
    let cell_bytes = opened.cell_bytes()?;
    let shape = subset(slab).shape().to_vec();
    places.indices().into_par_iter().try_for_each(|place| {
        let (part, decoded) = opened.decode_block(&place, slab)?;
        let rows = part.contiguous_linearised_indices(&shape).map_err(invalid)?;
        let (mut cells, mut rest) = (cells.lock().unwrap(), &decoded[..]);
        for (first, count) in &rows {
            let row;
            (row, rest) = rest.split_at((count * cell_bytes) as usize);
            cells[(first * cell_bytes) as usize..][..row.len()].copy_from_slice(row);
        }
        io::Result::Ok(())
    })?;
    Ok(cells.into_inner().unwrap().into())
}

fn subset(slab: &Slab) -> ArraySubset {
    ArraySubset::new_with_ranges(&slab.cells)
}

impl Opened {
    fn of(store: &dyn Store, slab: &Slab) -> io::Result<Self> {
        Some(Self::find(store, &slab.array)?).filter(|opened| opened.has(slab)).ok_or_else(changed)
    }

    fn paths_of(&self, blocks: &[StoreKey]) -> Vec<PathBuf> {
        blocks.iter().map(|key| self.path.join(key.as_str())).collect()
    }

    fn slab(&self, axis: usize, number: u64) -> io::Result<Slab> {
        let mut cells = Vec::from_iter(self.array.shape().iter().map(|&size| 0..size));
        let mut block = vec![0; cells.len()];
        block[axis] = number;
        cells[axis] =
            self.array.chunk_subset_bounded(&block).map_err(invalid)?.to_ranges()[axis].clone();
        Ok(Slab { array: self.path.clone(), axis, cells })
    }

    fn has(&self, slab: &Slab) -> bool {
        let shape = self.array.shape();
        self.path == slab.array
            && shape.len() == slab.cells.len()
            && slab.cells.iter().zip(shape).all(|(range, &size)| range.end <= size)
    }

    /// The places of a slab's blocks in the array's grid.
    fn places_of(&self, slab: &Slab) -> io::Result<ArraySubset> {
        let blocks = self.array.chunks_in_array_subset(&subset(slab)).map_err(invalid)?;
        let blocks = blocks.filter(|blocks| blocks.num_elements() <= MOST_BLOCKS);
        blocks.ok_or_else(|| invalid("its grid of blocks does not fit its shape"))
    }

    fn blocks_of(&self, slab: &Slab) -> io::Result<Vec<StoreKey>> {
        Ok(self
            .places_of(slab)?
            .indices()
            .into_iter()
            .map(|place| self.array.chunk_key(&place))
            .collect())
    }

    /// Where in the slab a block's cells lie, and those cells.
    ///
    /// A block that reaches past the array's edge is decoded whole too, and then cut. In decoding a
    /// part of one, the library checks neither its checksum nor its length.
    fn decode_block(&self, place: &[u64], slab: &Slab) -> io::Result<(ArraySubset, Vec<u8>)> {
        let (block, slab) = (self.array.chunk_subset(place).map_err(invalid)?, subset(slab));
        let cell_bytes = self.cell_bytes()?;
        let block_bytes = block.shape().iter().copied().fold(cell_bytes, u64::saturating_mul);
        let damaged = |why: &dyn std::fmt::Display| {
            invalid(format!("its block {} cannot be decoded: {why}", self.array.chunk_key(place)))
        };
        if block_bytes > 2 * MOST_SLAB_BYTES {
            return Err(damaged(&"it would have over 4 GiB"));
        }
        let decoded: ArrayBytes = self.array.retrieve_chunk(place).map_err(|why| damaged(&why))?;
        let decoded = decoded.into_fixed().map_err(invalid)?;
        if decoded.len() as u64 != block_bytes {
            return Err(damaged(&"it has the wrong length"));
        }
        let shared = block.overlap(&slab).map_err(invalid)?;
        let within = |whole: &ArraySubset| shared.relative_to(whole.start()).map_err(invalid);
        let decoded = ArrayBytes::new_flen(decoded);
        let cut = match shared == block {
            true => decoded,
            false => decoded
                .extract_array_subset(&within(&block)?, block.shape(), self.array.data_type())
                .map_err(invalid)?
                .into_owned(),
        };
        Ok((within(&slab)?, cut.into_fixed().map_err(invalid)?.into_owned()))
    }

    fn cell_bytes(&self) -> io::Result<u64> {
        let bytes = self.array.data_type().fixed_size().map(|bytes| bytes as u64);
        bytes.ok_or_else(|| {
            invalid("its cells vary in size, and only those of one size can be read")
        })
    }

    fn bytes_of(&self, slab: &Slab) -> io::Result<u64> {
        match slab
            .cells
            .iter()
            .map(|range| range.end - range.start)
            .fold(self.cell_bytes()?, u64::saturating_mul)
        {
            bytes @ 1..=MOST_SLAB_BYTES => Ok(bytes),
            bytes => Err(invalid(format!(
                "a chunk would have {bytes} bytes, and may have up to 2 GiB: split along another axis, or store smaller blocks"
            ))),
        }
    }

    /// The slab's cells are in it, or two slabs with no stored block would seem to be one file.
    fn stamp(&self, slab: &Slab, blocks: &[Option<u64>]) -> u64 {
        let hash = blake3::hash(format!("{} {} {blocks:?}", self.stamp, slab.place()).as_bytes());
        u64::from_le_bytes(hash.as_bytes().as_chunks().0[0])
    }
}

fn changed() -> io::Error {
    invalid("it has changed since the job was submitted")
}

fn invalid(why: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why.to_string())
}
