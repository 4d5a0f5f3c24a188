//! Finds the largest absolute value among a kernel's cells, for `gridspan chunks`.

use std::{fs::File, os::unix::fs::FileExt};

use gridspan_model::job::Cell;

use super::{Error, Partials, leaf};

/// Whole cells of any type, and few enough to stay in the processor's cache.
const STEP_BYTES: u64 = 256 << 10;

/// The largest absolute value so far. A NaN is larger than any number. `None` before the first cell.
#[derive(Clone, Copy, Debug, Default)]
pub struct Largest(pub Option<f64>);

impl Largest {
    /// Says whether these cells are all finite. The parts of a complex cell count one by one.
    pub(super) fn note(&mut self, cell: Cell, bytes: &[u8]) -> bool {
        let narrow = bytes.as_chunks().0.iter().copied().map(i32::from_le_bytes);
        let wide = bytes.as_chunks().0.iter().copied().map(i64::from_le_bytes);
        // Without their signs, floats are in the order of their bits, and that loop is vectorised.
        let largest = match cell {
            Cell::F32 | Cell::C64 => {
                f32::from_bits(narrow.fold(0i32, |most, bits| most.max(bits & i32::MAX)) as u32)
                    .into()
            }
            Cell::F64 | Cell::C128 => {
                f64::from_bits(wide.fold(0i64, |most, bits| most.max(bits & i64::MAX)) as u64)
            }
            Cell::I32 => narrow.map(i32::unsigned_abs).fold(0, u32::max).into(),
            Cell::U32 => narrow.map(i32::cast_unsigned).fold(0, u32::max).into(),
            Cell::I64 => wide.map(i64::unsigned_abs).fold(0, u64::max) as f64,
            Cell::U64 => wide.map(i64::cast_unsigned).fold(0, u64::max) as f64,
        };
        self.include(Self(Some(largest.abs())));
        largest.is_finite()
    }

    pub(super) fn include(&mut self, other: Self) {
        self.0 = self.0.into_iter().chain(other.0).max_by(f64::total_cmp);
    }

    /// Reads an output that is too large for memory. It blocks.
    pub(super) fn of_output(partials: &Partials, output: &File) -> Result<Self, Error> {
        let mut largest = Self::default();
        let Some(sections) = partials.cells() else { return Ok(largest) };
        let mut windows = Vec::new();
        leaf::examine_cells(partials, output, |cells, offset| windows.push((cells, offset)))?;
        let mut buffer = vec![0; STEP_BYTES as usize];
        for (cells, start) in windows {
            let cell = sections.at(cells.start).cell;
            let end = start + (cells.end - cells.start) * cell.bytes();
            for offset in (start..end).step_by(STEP_BYTES as usize) {
                let bytes = &mut buffer[..STEP_BYTES.min(end - offset) as usize];
                output.read_exact_at(bytes, offset)?;
                largest.note(cell, bytes);
            }
        }
        Ok(largest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of<const N: usize>(cell: Cell, cells: &[[u8; N]]) -> (f64, bool) {
        let mut largest = Largest(Some(0.5));
        let is_finite = largest.note(cell, cells.repeat(23).as_flattened());
        (largest.0.unwrap(), is_finite)
    }

    #[test]
    fn the_sign_is_ignored_and_a_nan_is_the_largest() {
        assert_eq!(of(Cell::F32, &[1.0, -3.0, 2.0].map(f32::to_le_bytes)), (3.0, true));
        assert_eq!(of(Cell::F64, &[0.25, -0.0].map(f64::to_le_bytes)), (0.5, true));
        assert_eq!(of(Cell::F64, &[f64::NEG_INFINITY.to_le_bytes()]), (f64::INFINITY, false));
        assert!(of(Cell::F32, &[-f32::NAN, f32::INFINITY].map(f32::to_le_bytes)).0.is_nan());
        assert_eq!(of(Cell::I32, &[i32::MIN, 7].map(i32::to_le_bytes)), (2f64.powi(31), true));
        assert_eq!(of(Cell::U64, &[u64::MAX, 7].map(u64::to_le_bytes)), (2f64.powi(64), true));
    }
}
