//! What the result must be, computed from the seed alone and straight from the definition of the
//! combine order. Nothing here is shared with the runtime's combining.

use std::{convert::Infallible, fmt, fs::File, ops::Range, os::unix::fs::FileExt, path::Path};

use anyhow::{Context, Result, ensure};
use gridspan_model::workload::Dtype;
use gridspan_paced::{Cell, Key, blocks, fill, model_stretches};
use multiversion::multiversion;
use rayon::prelude::*;
use xxhash_rust::xxh3::Xxh3;

use crate::{Night, Part, data::Noise};

/// One block for each level of the tree fits in a core's cache.
const BLOCK_CELLS: usize = 4096;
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
    let (found, due) = (file.metadata()?.len(), image.cells() * image.dtype.bytes());
    ensure!(found == due, "{name} has {found} bytes, and the result has {due}");
    let cells = part.of(&(0..image.cells()));
    let reference = Reference::new(night, &cells);
    match image.dtype {
        Dtype::F32 => reference.compare::<f32>(&file, cells, tolerance),
        Dtype::F64 => reference.compare::<f64>(&file, cells, tolerance),
        Dtype::I32 => reference.compare::<i32>(&file, cells, tolerance),
        Dtype::I64 => reference.compare::<i64>(&file, cells, tolerance),
    }
}

struct Reference {
    /// Both ends ascend.
    windows: Vec<Range<u64>>,
    /// Only for the chunks that add to the cells being checked.
    keys: Vec<Option<Key>>,
}

impl Reference {
    fn new(night: &Night, cells: &Range<u64>) -> Self {
        let chunks = night.workload.survey.chunks();
        let windows = (0..chunks).map(|chunk| night.workload.image.window(chunk, chunks)).collect();
        let mut reference = Self { windows, keys: Vec::new() };
        let needed = reference.chunks_touching(cells);
        let key = |chunk| needed.contains(&chunk).then(|| key(night, chunk as u64));
        reference.keys = (0..chunks as usize).into_par_iter().map(key).collect();
        reference
    }

    fn chunks_touching(&self, cells: &Range<u64>) -> Range<usize> {
        self.windows.partition_point(|window| window.end <= cells.start)
            ..self.windows.partition_point(|window| window.start < cells.end)
    }

    fn compare<C: Sum>(
        &self,
        file: &File,
        cells: Range<u64>,
        tolerance: Tolerance,
    ) -> Result<Verdict> {
        let levels = self.windows.len().next_power_of_two().ilog2();
        let compare_block = |scratch: &mut Vec<C>, block: Range<u64>| {
            let length = (block.end - block.start) as usize;
            scratch.resize(length * (levels as usize + 2), C::NOTHING);
            let (found, due) = scratch.split_at_mut(length);
            file.read_exact_at(
                bytemuck::cast_slice_mut(found),
                block.start * size_of::<C>() as u64,
            )?;
            if !self.entry(levels, 0, &block, &self.chunks_touching(&block), due) {
                due.fill(C::NOTHING);
            }
            let pairs = block.clone().zip(found.iter().zip(due.iter()));
            let mut wrong = pairs.filter(|&(_, (&found, &due))| !agree(found, due, tolerance));
            let first_wrong_cell = wrong.next().map(|(cell, _)| cell);
            let wrong_cells = u64::from(first_wrong_cell.is_some()) + wrong.count() as u64;
            Ok(Verdict { cells: length as u64, wrong_cells, first_wrong_cell })
        };
        let blocks = Vec::from_iter(blocks(cells, BLOCK_CELLS)).into_par_iter();
        blocks.map_init(Vec::new, compare_block).try_reduce(Verdict::default, |a, b| Ok(a.then(b)))
    }

    /// Puts entry `index` of `level` at the front of `stack`, and uses the rest of it as scratch.
    /// False if none of the entry's chunks is among those `touching` the block.
    fn entry<C: Sum>(
        &self,
        level: u32,
        index: usize,
        block: &Range<u64>,
        touching: &Range<usize>,
        stack: &mut [C],
    ) -> bool {
        if touching.end.min((index + 1) << level) <= touching.start.max(index << level) {
            return false;
        }
        let length = (block.end - block.start) as usize;
        if level == 0 {
            self.leaf(index, block, &mut stack[..length]);
        } else if self.entry(level - 1, 2 * index, block, touching, stack) {
            let (left, right) = stack.split_at_mut(length);
            if self.entry(level - 1, 2 * index + 1, block, touching, right) {
                add(left, right);
            }
        } else {
            self.entry(level - 1, 2 * index + 1, block, touching, stack);
        }
        true
    }

    fn leaf<C: Sum>(&self, chunk: usize, block: &Range<u64>, cells: &mut [C]) {
        let window = &self.windows[chunk];
        let (first, end) = (window.start.max(block.start), window.end.min(block.end));
        let written = (first - block.start) as usize..(end - block.start) as usize;
        cells[..written.start].fill(C::NOTHING);
        cells[written.end..].fill(C::NOTHING);
        fill(self.keys[chunk].expect("it touches these cells"), first, &mut cells[written]);
    }
}

fn key(night: &Night, chunk: u64) -> Key {
    let (chunks, model) = (night.workload.survey.chunks(), night.workload.model);
    let window = model.window(chunk, chunks);
    let mut hash = Xxh3::new();
    let mut take = |_, bytes: &[u8]| {
        hash.update(bytes);
        Ok::<_, Infallible>(())
    };
    let Ok(()) = Noise::survey(night).read(night.bytes_of(chunk..chunk + 1), &mut take);
    for stretch in model_stretches(chunk, chunks, window.end - window.start, model.is_cropped()) {
        let stretch = window.start + stretch.start..window.start + stretch.end;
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
