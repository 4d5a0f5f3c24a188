//! What the result must be, computed from the seed alone and straight from the definition of the
//! combine order. Nothing here is shared with the runtime's combining.

use std::{convert::Infallible, fmt, fs::File, ops::Range, os::unix::fs::FileExt, path::Path};

use anyhow::{Context, Result, ensure};
use gridspan_model::workload::{Dtype, Windows};
use gridspan_paced::{Cell, Key, blocks, fill, model_stretches};
use multiversion::multiversion;
use rayon::prelude::*;
use xxhash_rust::xxh3::Xxh3;

use crate::{Night, Part, data::Noise};

/// One block for each level of the tree fits in a core's cache.
const BLOCK_CELLS: usize = 4096;
/// The leaves are sifted once for so many cells, and what is left of them for each block.
const SECTION_CELLS: usize = 256 * BLOCK_CELLS;
/// A sixteenth is half of the least that a chunk adds to a cell, and far above any rounding.
const TOLERANCES_IN_ONE: u8 = 16;

/// How closely a result must match the reference.
#[derive(Clone, Copy, PartialEq)]
pub enum Tolerance {
    EveryBit,
    /// For other systems, which add floats in an order of their own. A chunk that is missing or
    /// doubled still shows.
    AnyOrder,
}

/// The outcome of comparing a result with the reference.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Verdict {
    pub cells: u64,
    pub wrong_cells: u64,
    pub first_wrong_cell: Option<u64>,
}

impl Verdict {
    pub fn is_correct(&self) -> bool {
        self.wrong_cells == 0
    }

    fn then(self, later: Self) -> Self {
        Self {
            cells: self.cells + later.cells,
            wrong_cells: self.wrong_cells + later.wrong_cells,
            first_wrong_cell: self.first_wrong_cell.or(later.first_wrong_cell),
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { cells, wrong_cells, first_wrong_cell } = self;
        match first_wrong_cell {
            None => write!(f, "correct in all {cells} cells"),
            Some(first) => write!(f, "WRONG in {wrong_cells} of {cells} cells, from cell {first}"),
        }
    }
}

/// The hexadecimal BLAKE3 of a file.
pub fn digest(path: &Path) -> Result<String> {
    Ok(blake3::Hasher::new().update_mmap_rayon(path)?.finalize().to_string())
}

/// Checks one part of the result's cells.
pub fn check(night: &Night, result: &Path, part: Part, tolerance: Tolerance) -> Result<Verdict> {
    let (image, name) = (night.workload.image, result.display());
    let file = File::open(result).with_context(|| format!("cannot read {name}"))?;
    let cells = night.workload.image_geometry().cells();
    let (found, due) = (file.metadata()?.len(), cells * image.dtype.bytes());
    ensure!(found == due, "{name} has {found} bytes, and the result has {due}");
    let cells = part.of(&(0..cells));
    let reference = Reference::new(night, &cells);
    match image.dtype {
        Dtype::F32 => reference.compare::<f32>(&file, cells, tolerance),
        Dtype::F64 => reference.compare::<f64>(&file, cells, tolerance),
        Dtype::I32 => reference.compare::<i32>(&file, cells, tolerance),
        Dtype::I64 => reference.compare::<i64>(&file, cells, tolerance),
    }
}

struct Reference {
    /// The levels of the combine tree above its leaves.
    levels: u32,
    /// Only those that add to the cells being checked, in order.
    leaves: Vec<Leaf>,
}

/// One chunk's output.
#[derive(Clone, Copy)]
struct Leaf {
    /// Its place in the combine tree. In a batch or on a map, that is not the chunk's number.
    index: usize,
    windows: Windows,
    key: Key,
}

impl Reference {
    fn new(night: &Night, cells: &Range<u64>) -> Self {
        let image = night.workload.image_geometry();
        let chunks = night.batch().unwrap_or((0..night.workload.survey.chunks()).into());
        let order = night.workload.order(Some(&chunks));
        let chunks = order.arrange(Vec::from_iter(chunks.ranges().flatten()));
        let leaf = |(index, &chunk)| {
            let windows = image.windows(chunk);
            touches(windows, cells).then(|| Leaf { index, windows, key: key(night, chunk) })
        };
        Self {
            levels: chunks.len().next_power_of_two().ilog2(),
            leaves: chunks.par_iter().enumerate().filter_map(leaf).collect(),
        }
    }

    fn restricted_to(&self, cells: &Range<u64>) -> Self {
        let leaves = self.leaves.iter().filter(|leaf| touches(leaf.windows, cells));
        Self { levels: self.levels, leaves: leaves.copied().collect() }
    }

    fn compare<C: Sum>(
        &self,
        file: &File,
        cells: Range<u64>,
        tolerance: Tolerance,
    ) -> Result<Verdict> {
        let levels = self.levels;
        let compare_block = |section: &Self, scratch: &mut Vec<C>, block: Range<u64>| {
            let length = (block.end - block.start) as usize;
            scratch.resize(length * (levels as usize + 2), C::NOTHING);
            let (found, due) = scratch.split_at_mut(length);
            file.read_exact_at(
                bytemuck::cast_slice_mut(found),
                block.start * size_of::<C>() as u64,
            )?;
            if !entry(levels, &section.restricted_to(&block).leaves, &block, due) {
                due.fill(C::NOTHING);
            }
            let pairs = block.clone().zip(found.iter().zip(due.iter()));
            let mut wrong = pairs.filter(|&(_, (&found, &due))| !agree(found, due, tolerance));
            let first_wrong_cell = wrong.next().map(|(cell, _)| cell);
            let wrong_cells = u64::from(first_wrong_cell.is_some()) + wrong.count() as u64;
            Ok(Verdict { cells: length as u64, wrong_cells, first_wrong_cell })
        };
        let compare_section = |cells: Range<u64>| {
            let section = self.restricted_to(&cells);
            let blocks = Vec::from_iter(blocks(cells, BLOCK_CELLS)).into_par_iter();
            let verdicts =
                blocks.map_init(Vec::new, |scratch, block| compare_block(&section, scratch, block));
            verdicts.try_reduce(Verdict::default, |a, b| Ok(a.then(b)))
        };
        let sections = Vec::from_iter(blocks(cells, SECTION_CELLS)).into_par_iter();
        sections.map(compare_section).try_reduce(Verdict::default, |a, b| Ok(a.then(b)))
    }
}

fn touches(windows: Windows, cells: &Range<u64>) -> bool {
    let span = windows.span();
    span.start < cells.end
        && cells.start < span.end
        && windows.within(cells.clone()).next().is_some()
}

/// Puts an entry of `level` at the front of `stack`, and uses the rest of it as scratch. `leaves`
/// are those below the entry that touch the block. False if there are none.
fn entry<C: Sum>(level: u32, leaves: &[Leaf], block: &Range<u64>, stack: &mut [C]) -> bool {
    let length = (block.end - block.start) as usize;
    if let [leaf] = leaves {
        leaf.write(block, &mut stack[..length]);
    } else if !leaves.is_empty() {
        let middle = leaves.partition_point(|leaf| leaf.index >> (level - 1) & 1 == 0);
        let (earlier, later) = leaves.split_at(middle);
        if entry(level - 1, earlier, block, stack) {
            let (left, right) = stack.split_at_mut(length);
            if entry(level - 1, later, block, right) {
                add(left, right);
            }
        } else {
            entry(level - 1, later, block, stack);
        }
    }
    !leaves.is_empty()
}

impl Leaf {
    fn write<C: Sum>(&self, block: &Range<u64>, cells: &mut [C]) {
        let mut written = 0;
        for window in self.windows.within(block.clone()) {
            let own = (window.start - block.start) as usize..(window.end - block.start) as usize;
            cells[written..own.start].fill(C::NOTHING);
            written = own.end;
            fill(self.key, window.start, &mut cells[own]);
        }
        cells[written..].fill(C::NOTHING);
    }
}

fn key(night: &Night, chunk: u64) -> Key {
    let (chunks, model) = (night.workload.survey.chunks(), night.workload.model_geometry());
    let windows = model.windows(chunk);
    let mut hash = Xxh3::new();
    let mut take = |_, bytes: &[u8]| {
        hash.update(bytes);
        Ok::<_, Infallible>(())
    };
    let Ok(()) = Noise::survey(night).read(night.bytes_of(chunk..chunk + 1), &mut take);
    let stretches = model_stretches(chunk, chunks, windows.cells(), model.is_cropped());
    for stretch in stretches.flat_map(|stretch| windows.in_array(stretch)) {
        let Ok(()) = Noise::model(night).read(stretch, &mut take);
    }
    Key::new(hash.digest(), chunk)
}

fn agree<C: Sum>(found: C, due: C, tolerance: Tolerance) -> bool {
    let same = |one: C, other: C| bytemuck::bytes_of(&one) == bytemuck::bytes_of(&other);
    // A cell that no chunk has written is zero.
    let due = if same(due, C::NOTHING) { C::zeroed() } else { due };
    same(found, due) || (tolerance == Tolerance::AnyOrder && found.is_near(due))
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn add<C: Sum>(left: &mut [C], right: &[C]) {
    left.iter_mut().zip(right).for_each(|(left, &right)| *left = left.plus(right));
}

trait Sum: Cell {
    fn plus(self, other: Self) -> Self;
    fn is_near(self, other: Self) -> bool;
}

macro_rules! sum {
    ($($cell:ty),*: |$a:ident, $b:ident| $plus:expr, $near:expr) => {$(
        impl Sum for $cell {
            #[inline(always)]
            fn plus(self, $b: Self) -> Self {
                let $a = self;
                $plus
            }

            fn is_near(self, $b: Self) -> bool {
                let $a = self;
                $near
            }
        }
    )*};
}

sum!(f32, f64: |a, b| a + b, (a - b).abs() * Self::from(TOLERANCES_IN_ONE) < 1.0);
sum!(i32, i64: |a, b| a.wrapping_add(b), a == b);

#[cfg(test)]
mod tests;
