//! The part of the model that each chunk reads, and the part of the image that it writes.
//!
//! The simulator, the floor, the paced kernel, the benchmark and its checker all ask here.

use std::ops::Range;

use super::Map;
use crate::{ChunkSet, job::Boxes};

/// An array on a map has cubic cells, and is about this many places deep: 13 km, under places of 400 m.
const DEPTH_IN_PLACES: f64 = 32.0;

/// A row-major array, and the box of it that belongs to each of a survey's chunks.
///
/// A window that slides along the array is a box on a map of one row, with one cell to a place.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Geometry {
    placing: Placing,
    chunks: u64,
    /// In places. The volumes of an image with several offsets follow each other along the rows.
    rows: u64,
    columns: u64,
    /// A place is a pillar of `side` by `side` by `depth` cells.
    side: u64,
    depth: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Placing {
    Sliding { aperture: f64 },
    Mapped { map: Map, volumes: u64 },
}

/// A box's cells: stretches of one length, at equal distances in the array.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Windows {
    first: u64,
    length: u64,
    stride: u64,
    count: u64,
}

impl Geometry {
    /// One window, which slides from the array's start to its end.
    pub fn sliding(cells: u64, aperture: f64, chunks: u64) -> Self {
        let placing = Placing::Sliding { aperture };
        Self { placing, chunks, rows: 1, columns: cells, side: 1, depth: 1 }
    }

    /// The array grows a little beyond `cells`, so that all places have equally many.
    pub(super) fn mapped(cells: u64, map: Map, volumes: u64, chunks: u64) -> Self {
        let rows = map.rows * volumes;
        let pillar = cells.div_ceil(rows * map.columns);
        let side = ((pillar as f64 / DEPTH_IN_PLACES).cbrt() as u64).max(1);
        let depth = pillar.div_ceil(side * side);
        let placing = Placing::Mapped { map, volumes };
        Self { placing, chunks, rows, columns: map.columns, side, depth }
    }

    pub fn cells(&self) -> u64 {
        self.rows * self.columns * self.place_cells()
    }

    pub fn place_cells(&self) -> u64 {
        self.side * self.side * self.depth
    }

    /// Whether a chunk may have less than the whole array.
    pub fn is_cropped(&self) -> bool {
        !matches!(self.placing, Placing::Sliding { aperture: 1.0 })
    }

    /// No chunk has a smaller share of the array.
    pub fn least_aperture(&self) -> f64 {
        match self.placing {
            Placing::Sliding { aperture } => aperture,
            Placing::Mapped { map, volumes } => map.corner_share() / volumes as f64,
        }
    }

    pub fn mean_box_cells(&self) -> u64 {
        let all = (0..self.chunks).map(|chunk| self.windows(chunk).cells() as f64);
        (all.sum::<f64>() / self.chunks as f64) as u64
    }

    /// As `--crop` takes it.
    pub fn shape(&self) -> Vec<u64> {
        let whole = self.region_of([0..self.rows, 0..self.columns]);
        whole.into_iter().map(|range| range.end).collect()
    }

    /// The chunk's box, along each axis of the [`shape`](Self::shape).
    pub fn region(&self, chunk: u64) -> Vec<Range<u64>> {
        self.region_of(self.box_of(chunk))
    }

    /// All the regions, as the file of `--crop`.
    pub fn boxes_text(&self) -> String {
        let line = |chunk| {
            let ranges = self.region(chunk).into_iter();
            Vec::from_iter(ranges.map(|range| format!("{}:{}", range.start, range.end))).join(",")
        };
        (0..self.chunks).map(|chunk| line(chunk) + "\n").collect()
    }

    /// The same, as a job reads that file.
    pub fn boxes(&self) -> Boxes {
        Boxes::parse(self.boxes_text().as_bytes(), &self.shape(), self.chunks).expect("they fit")
    }

    pub fn windows(&self, chunk: u64) -> Windows {
        self.windows_of(self.box_of(chunk))
    }

    /// The places of the chunk's box, numbered row by row.
    pub fn places(&self, chunk: u64) -> ChunkSet {
        let [rows, columns] = self.box_of(chunk);
        let firsts = rows.map(|row| row * self.columns);
        firsts.map(|first| first + columns.start..first + columns.end).collect()
    }

    /// The stretches of `cells` that belong to some [`places`](Self::places), in no order.
    pub fn cells_of(&self, places: &ChunkSet, cells: Range<u64>) -> Vec<Range<u64>> {
        let row_cells = self.columns * self.place_cells();
        let mut stretches = Vec::new();
        for row in cells.start / row_cells..cells.end.div_ceil(row_cells) {
            let first = row * self.columns;
            for run in places.within(first..first + self.columns) {
                let windows = self.windows_of([row..row + 1, run.start - first..run.end - first]);
                stretches.extend(windows.within(cells.clone()));
            }
        }
        stretches
    }

    /// In places.
    fn box_of(&self, chunk: u64) -> [Range<u64>; 2] {
        match self.placing {
            Placing::Sliding { aperture } => {
                let cells = self.columns;
                let length = ((cells as f64 * aperture).round() as u64).clamp(1, cells);
                let travel = u128::from(cells - length) * u128::from(chunk);
                let first = (travel / u128::from(self.chunks.max(2) - 1)) as u64;
                [0..1, first..first + length]
            }
            Placing::Mapped { map, volumes } => {
                let (offset, [rows, columns]) = map.locate(chunk, self.chunks);
                let first = offset % volumes * map.rows;
                [first + rows.start..first + rows.end, columns]
            }
        }
    }

    fn region_of(&self, [rows, columns]: [Range<u64>; 2]) -> Vec<Range<u64>> {
        let in_cells = |places: Range<u64>| places.start * self.side..places.end * self.side;
        match self.placing {
            Placing::Sliding { .. } => vec![columns],
            Placing::Mapped { .. } => vec![in_cells(rows), in_cells(columns), 0..self.depth],
        }
    }

    fn windows_of(&self, [rows, columns]: [Range<u64>; 2]) -> Windows {
        let column_cells = self.side * self.depth;
        let stride = self.columns * column_cells;
        Windows {
            first: rows.start * self.side * stride + columns.start * column_cells,
            length: (columns.end - columns.start) * column_cells,
            stride,
            count: (rows.end - rows.start) * self.side,
        }
    }
}

impl Windows {
    pub fn cells(&self) -> u64 {
        self.count * self.length
    }

    /// From the first cell to the last.
    pub fn span(&self) -> Range<u64> {
        self.first..self.first + (self.count - 1) * self.stride + self.length
    }

    /// Ascending.
    pub fn all(self) -> impl Iterator<Item = Range<u64>> {
        self.within(self.span())
    }

    /// What they have of these cells of the array, ascending.
    pub fn within(self, cells: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let Self { first, length, stride, count } = self;
        let earliest = cells.start.saturating_sub(first) / stride;
        let starts = (earliest..count).map(move |window| first + window * stride);
        starts
            .take_while(move |&start| start < cells.end)
            .map(move |start| start.max(cells.start)..cells.end.min(start + length))
            .filter(|part| !part.is_empty())
    }

    /// Where a stretch of the box lies in the array. The box's cells count from 0, as in the file
    /// that `--crop` gives a kernel.
    pub fn in_array(self, stretch: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let cell = |own: u64| self.first + own / self.length * self.stride + own % self.length;
        self.within(cell(stretch.start)..cell(stretch.end))
    }
}
