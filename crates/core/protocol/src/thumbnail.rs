//! A few evenly spaced cells of a result, so that a picture of it need not cross the links whole.

use std::io;

use gridspan_model::{
    ChunkSet, JobId,
    job::{Blob, Output, Section},
};
use serde::{Deserialize, Serialize};

/// Bounds a thumbnail: a fifth of a second of the slowest link.
const MOST_BYTES: u64 = 1 << 20;

/// Which bytes of a result make its thumbnail.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Grid {
    pub first_byte: u64,
    pub cell_bytes: u8,
    pub rows: u16,
    pub columns: u32,
    /// From the start of one row to the start of the next.
    pub row_stride_bytes: u64,
    pub column_stride_bytes: u64,
}

/// What a replica makes a thumbnail from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Subject {
    /// Without the partials that have any of these chunks, which other replicas add.
    Unfinished(UnfinishedJob, ChunkSet),
    Saved(Blob),
}

/// Keeps a grid's bytes out of a result that is written to it.
pub struct Sampler {
    grid: Grid,
    position: u64,
    pub kept: Vec<u8>,
}

/// Adds the thumbnail of other chunks to `sum`. A cell of zeros is taken to be unwritten.
pub fn add(section: &Section, sum: &mut [u8], more: &[u8]) {
    let cell_bytes = section.cell.bytes() as usize;
    let is_written = |cell: &[u8]| cell.iter().any(|&byte| byte != 0);
    for (left, right) in sum.chunks_exact_mut(cell_bytes).zip(more.chunks_exact(cell_bytes)) {
        if !is_written(left) {
            left.copy_from_slice(right);
        } else if is_written(right) {
            section.operator.apply(section.cell, left, right);
        }
    }
}

impl Sampler {
    /// `None` if the grid is too large, or its cells do not ascend.
    pub fn new(grid: Grid) -> Option<Self> {
        let row_bytes = grid.column_stride_bytes.checked_mul(grid.columns.into())?;
        let last_row = grid.row_stride_bytes.checked_mul(u64::from(grid.rows).checked_sub(1)?)?;
        grid.first_byte.checked_add(last_row)?.checked_add(row_bytes)?;
        let used_bytes = row_bytes.checked_sub(grid.column_stride_bytes)?;
        let is_sound = (1..=grid.column_stride_bytes).contains(&grid.cell_bytes.into())
            && used_bytes + u64::from(grid.cell_bytes) <= grid.row_stride_bytes
            && u64::from(grid.rows) * u64::from(grid.columns) * u64::from(grid.cell_bytes)
                <= MOST_BYTES;
        is_sound.then_some(Self { grid, position: 0, kept: Vec::new() })
    }

    /// Where the next byte that it wants lies in the result.
    pub fn wanted(&self) -> Option<u64> {
        let Grid { first_byte, row_stride_bytes, column_stride_bytes, .. } = self.grid;
        let (kept, cell_bytes) = (self.kept.len() as u64, u64::from(self.grid.cell_bytes));
        let (cell, columns) = (kept / cell_bytes, u64::from(self.grid.columns));
        let (row, column) = (cell / columns, cell % columns);
        (row < self.grid.rows.into()).then(|| {
            first_byte + row * row_stride_bytes + column * column_stride_bytes + kept % cell_bytes
        })
    }

    /// Takes the result's bytes from `offset` on.
    pub fn take(&mut self, offset: u64, bytes: &[u8]) {
        let within = |at: u64| bytes.get(usize::try_from(at.checked_sub(offset)?).ok()?);
        while let Some(&byte) = self.wanted().and_then(within) {
            self.kept.push(byte);
        }
        self.position = offset + bytes.len() as u64;
    }
}

impl io::Write for Sampler {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.take(self.position, bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A job that has no result, with all that is needed to read its partials.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnfinishedJob {
    pub job: JobId,
    pub chunks: u64,
    pub output: Output,
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    const GRID: Grid = Grid {
        first_byte: 3,
        cell_bytes: 2,
        rows: 2,
        columns: 2,
        row_stride_bytes: 20,
        column_stride_bytes: 5,
    };

    #[test]
    fn the_same_cells_are_kept_however_the_result_is_cut() {
        for step in 1..9 {
            let mut sampler = Sampler::new(GRID).unwrap();
            Vec::from_iter(0..99).chunks(step).for_each(|it| sampler.write_all(it).unwrap());
            assert_eq!(sampler.kept, [3, 4, 8, 9, 23, 24, 28, 29]);
        }
    }

    #[test]
    fn a_cell_that_one_thumbnail_lacks_is_the_other_ones() {
        use gridspan_model::job::{Cell, Operator, Sections};
        let bytes = |cells: [i32; 3]| cells.map(i32::to_le_bytes).concat();
        let mut least = bytes([5, 0, 4]);
        add(Sections::one(Operator::Min, Cell::I32, 3).at(0), &mut least, &bytes([0, 7, 2]));
        assert_eq!(least, bytes([5, 7, 2]));
    }

    #[test]
    fn a_grid_that_overflows_overlaps_or_is_empty_or_huge_is_refused() {
        for grid in [
            Grid { first_byte: u64::MAX, ..GRID },
            Grid { row_stride_bytes: 6, ..GRID },
            Grid { cell_bytes: 0, ..GRID },
            Grid { columns: 0, ..GRID },
            Grid { rows: 0, ..GRID },
            Grid { columns: 1 << 20, row_stride_bytes: 1 << 40, ..GRID },
        ] {
            assert!(Sampler::new(grid).is_none(), "{grid:?}");
        }
    }
}
