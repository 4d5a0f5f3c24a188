//! Turns the boxes that a kernel has written into windows.
//!
//! A box is a `u64` start and a `u64` end for each axis, and then its cells, row-major.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    fs::File,
    io::{BufReader, BufWriter, Read, Seek, Write},
    ops::Range,
    os::unix::fs::FileExt,
};

use gridspan_model::job::Boxed;

use super::{Error, format::WINDOW_HEADER_BYTES};

/// Each takes some memory while the rows are merged.
const MOST_BOXES: usize = 1 << 20;

/// All the boxes together are read ahead by this much, and each by no more than a step.
const AHEAD_BYTES: usize = 64 << 20;
const STEP_BYTES: usize = 256 << 10;

/// The boxes in one output, which have been found to lie within the result's shape.
pub struct Boxes<'a> {
    file: &'a File,
    cell_bytes: u64,
    all: Vec<Rows>,
}

/// The stretches of one box that are consecutive in the result.
struct Rows {
    /// Where the box's header is, to name it by.
    header_offset: u64,
    /// Its cells in the file.
    bytes: Range<u64>,
    first_cell: u64,
    cells_each: u64,
    /// For each axis that tells rows apart, last first: the box's size, and the result's stride.
    axes: Vec<(u64, u64)>,
}

/// Reads a range of a file that others read too.
struct Part<'a>(&'a File, Range<u64>);

impl<'a> Boxes<'a> {
    pub fn read(file: &'a File, array: &Boxed) -> Result<Self, Error> {
        match array.is_sound() {
            true => Self::of_shape(file, &array.shape, array.cell.bytes()),
            false => Err(Error::Malformed("no boxes fit the job's shape".into())),
        }
    }

    fn of_shape(file: &'a File, shape: &[u64], cell_bytes: u64) -> Result<Self, Error> {
        let length = file.metadata()?.len();
        let header_bytes = 16 * shape.len() as u64;
        let mut header = vec![[[0; 8]; 2]; shape.len()];
        let (mut all, mut offset) = (Vec::new(), 0);
        while offset < length {
            let malformed =
                |why: String| Error::Malformed(format!("the box at byte {offset} {why}"));
            let Some(left) = (length - offset).checked_sub(header_bytes) else {
                return Err(malformed(format!("ends inside its {header_bytes}-byte header")));
            };
            file.read_exact_at(header.as_flattened_mut().as_flattened_mut(), offset)?;
            let range =
                |&[start, end]: &[[u8; 8]; 2]| u64::from_le_bytes(start)..u64::from_le_bytes(end);
            let ranges = Vec::from_iter(header.iter().map(range));
            let mut axes = ranges.iter().zip(shape).enumerate();
            if let Some((axis, (range, size))) =
                axes.find(|(_, (range, size))| range.start > range.end || range.end > **size)
            {
                let Range { start, end } = range;
                return Err(malformed(format!(
                    "has {start}:{end} on axis {axis}, where the result has 0:{size}"
                )));
            }
            let cells: u64 = ranges.iter().map(|range| range.end - range.start).product();
            if cells * cell_bytes > left {
                return Err(malformed(format!("has {cells} cells, but only {left} bytes follow")));
            }
            if all.len() == MOST_BOXES {
                return Err(malformed(format!("is one more than {MOST_BOXES}: write windows")));
            }
            let bytes = offset + header_bytes..offset + header_bytes + cells * cell_bytes;
            all.extend((cells > 0).then(|| Rows::of(&ranges, shape, offset, bytes.clone())));
            offset = bytes.end;
        }
        Ok(Self { file, cell_bytes, all })
    }

    /// The length of what [`write_windows`](Self::write_windows) writes.
    pub fn window_bytes(&self) -> u64 {
        let each =
            |rows: &Rows| rows.count() * WINDOW_HEADER_BYTES + rows.bytes.end - rows.bytes.start;
        self.all.iter().map(each).sum()
    }

    /// Fails if two boxes share a cell.
    pub fn write_windows(&self, mut windows: &File) -> Result<(), Error> {
        windows.rewind()?;
        let mut windows = BufWriter::with_capacity(STEP_BYTES, windows);
        let ahead_bytes = (AHEAD_BYTES / self.all.len().max(1)).min(STEP_BYTES);
        let reader = |rows: &Rows| {
            let capacity = ahead_bytes.min((rows.bytes.end - rows.bytes.start) as usize);
            BufReader::with_capacity(capacity, Part(self.file, rows.bytes.clone()))
        };
        let mut readers = Vec::from_iter(self.all.iter().map(reader));
        let firsts =
            self.all.iter().enumerate().map(|(number, rows)| Reverse((rows.first_cell, number, 0)));
        let mut next = BinaryHeap::from_iter(firsts);
        let (mut end, mut last) = (0, 0);
        while let Some(Reverse((first, number, row))) = next.pop() {
            let rows = &self.all[number];
            if first < end {
                let [one, other] = [last, number].map(|number| self.all[number].header_offset);
                return Err(Error::Malformed(format!(
                    "the boxes at bytes {one} and {other} share cells: add them up in the kernel"
                )));
            }
            windows.write_all([first, rows.cells_each].map(u64::to_le_bytes).as_flattened())?;
            std::io::copy(
                &mut (&mut readers[number]).take(rows.cells_each * self.cell_bytes),
                &mut windows,
            )?;
            (end, last) = (first + rows.cells_each, number);
            next.extend(
                (row + 1 < rows.count())
                    .then(|| Reverse((rows.start_of(row + 1), number, row + 1))),
            );
        }
        Ok(windows.flush()?)
    }
}

impl Rows {
    fn of(ranges: &[Range<u64>], shape: &[u64], header_offset: u64, bytes: Range<u64>) -> Self {
        let mut rows =
            Self { header_offset, bytes, first_cell: 0, cells_each: 1, axes: Vec::new() };
        let mut stride = 1;
        for (range, whole) in ranges.iter().zip(shape).rev() {
            let size = range.end - range.start;
            // While the box is whole along all later axes, its rows touch.
            match rows.cells_each == stride {
                true => rows.cells_each *= size,
                false => rows.axes.push((size, stride)),
            }
            rows.first_cell += range.start * stride;
            stride *= whole;
        }
        rows
    }

    fn count(&self) -> u64 {
        self.axes.iter().map(|(size, _)| size).product()
    }

    fn start_of(&self, mut row: u64) -> u64 {
        let mut cell = self.first_cell;
        for (size, stride) in &self.axes {
            cell += row % size * stride;
            row /= size;
        }
        cell
    }
}

impl Read for Part<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        let most = buffer.len().min((self.1.end - self.1.start) as usize);
        self.0.read_exact_at(&mut buffer[..most], self.1.start)?;
        self.1.start += most as u64;
        Ok(most)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const SHAPE: [u64; 3] = [3, 4, 2];

    /// Each cell has one byte, which is its own number in the result.
    fn converted(written: &[u8]) -> Result<Vec<u8>, Error> {
        let [mut boxes, mut windows] = [(); 2].map(|()| tempfile::tempfile().unwrap());
        boxes.write_all(written).unwrap();
        let found = Boxes::of_shape(&boxes, &SHAPE, 1)?;
        found.write_windows(&windows)?;
        let mut bytes = Vec::new();
        windows.rewind().and_then(|()| windows.read_to_end(&mut bytes)).unwrap();
        assert_eq!(found.window_bytes(), bytes.len() as u64);
        let (mut cells, mut rest) = (Vec::new(), &bytes[..]);
        while let Some((header, after)) = rest.split_first_chunk::<16>() {
            let window;
            (window, rest) = after.split_at(header[8].into());
            assert_eq!(window, Vec::from_iter(header[0]..header[0] + header[8]));
            cells.extend(window);
        }
        Ok(cells)
    }

    fn cells_of(ranges: &[Range<u64>; 3]) -> Vec<u8> {
        let is_inside = |cell: &u64| {
            ranges
                .iter()
                .zip([cell / 8, cell / 2 % 4, cell % 2])
                .all(|(range, at)| range.contains(&at))
        };
        (0..24).filter(is_inside).map(|cell| cell as u8).collect()
    }

    fn written(ranges: &[Range<u64>; 3]) -> Vec<u8> {
        let header = ranges.iter().flat_map(|range| [range.start, range.end]);
        header.flat_map(u64::to_le_bytes).chain(cells_of(ranges)).collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..<_>::default() })]
        #[test]
        fn boxes_in_any_order_become_ascending_windows_unless_they_share_a_cell(
            boxes in prop::collection::vec(SHAPE.map(|size| (0..=size, 0..=size).prop_map(|(one, other)| one.min(other)..one.max(other))), 0..5),
        ) {
            let mut expected = Vec::from_iter(boxes.iter().flat_map(cells_of));
            expected.sort();
            let is_disjoint = expected.windows(2).all(|pair| pair[0] != pair[1]);
            let found = converted(&Vec::from_iter(boxes.iter().flat_map(written)));
            prop_assert_eq!(found.ok(), is_disjoint.then_some(expected));
        }
    }

    #[test]
    fn a_box_outside_the_shape_or_cut_short_is_refused() {
        let sound = written(&[0..1, 0..2, 0..2]);
        for (bytes, words) in [
            (&written(&[0..1, 0..5, 0..2])[..], "0:5 on axis 1, where the result has 0:4"),
            (&sound[..47], "inside its 48-byte header"),
            (&sound[..51], "4 cells, but only 3 bytes"),
        ] {
            let refusal = converted(bytes).unwrap_err().to_string();
            assert!(refusal.contains(words), "{refusal}");
        }
    }
}
