//! Broadcast arrays of which each chunk reads only a box, and the tiles in which they travel.
//!
//! An array lies row-major in the user's file. A box of it is many short runs of bytes there, so
//! it is sent as **tiles**: small boxes of one shape, on a grid. A site fetches the tiles that its
//! chunks' boxes touch, and a node cuts each chunk's box out of those.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{
    blocks::{Block, Blocks},
    typed,
};

/// A half-open range of cells along each axis of an array.
pub type Region = [Range<u64>];

/// A row-major array, and its division into tiles.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tiling {
    pub cell_bytes: u64,
    /// The last axis varies fastest.
    pub shape: Vec<u64>,
    /// The shape of every tile. Those at the array's far edges are padded with zeros.
    tile: Vec<u64>,
}

/// One `--crop` of a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Crop {
    /// The name of the job's file that holds the array.
    pub name: String,
    pub tiling: Tiling,
    /// For the plan: the bytes of the tiles that one chunk reads, on average.
    pub box_bytes: u64,
    /// And the bytes that a chunk reads and that its site is not expected to have by then.
    pub step_bytes: u64,
}

/// The box that each chunk of the whole input reads.
#[derive(Clone, Debug, PartialEq)]
pub struct Boxes {
    axes: usize,
    ranges: Vec<Range<u64>>,
}

/// Bytes that are consecutive in two layouts of the same cells.
pub struct Row {
    pub from: u64,
    pub to: u64,
    pub bytes: u64,
}

impl Tiling {
    pub const MOST_AXES: usize = 8;

    /// A tile to be sent is worth a request of its own from this size on.
    const LEAST_SENT_BYTES: u64 = 64 << 10;
    /// About as many tiles as an array is cut into, so that a list of them stays short.
    const TILES: u64 = 1 << 14;
    /// Each of a tile's rows is a read of its own from the user's file. So the rows of a large array
    /// are kept as long as this, and those of a small one no more numerous than that.
    const LONG_ROW_BYTES: u64 = 1024;
    const MOST_ROWS: u64 = 1 << 22;

    /// The tiles in which the array is sent.
    pub fn new(cell_bytes: u64, shape: Vec<u64>) -> Self {
        Self::with_tiles_of(Self::LEAST_SENT_BYTES, cell_bytes, shape)
    }

    /// The same array in tiles that may be as small as a cell, to tell where it has changed.
    pub fn fine(&self) -> Self {
        Self::with_tiles_of(1, self.cell_bytes, self.shape.clone())
    }

    /// Halves the tile's longest side until it is small enough, which keeps it near a cube.
    fn with_tiles_of(least_bytes: u64, cell_bytes: u64, shape: Vec<u64>) -> Self {
        let mut tiling = Self { cell_bytes, tile: shape.clone(), shape };
        let wanted_bytes = (tiling.bytes() / Self::TILES).max(least_bytes);
        let least_row_bytes = (tiling.bytes() / Self::MOST_ROWS).min(Self::LONG_ROW_BYTES);
        while tiling.tile_bytes() >= 2 * wanted_bytes {
            let last = tiling.tile.len() - 1;
            let may_halve = |&axis: &usize| {
                let side = tiling.tile[axis];
                side > 1 && (axis < last || side * cell_bytes >= 2 * least_row_bytes)
            };
            let axes = (0..=last).rev().filter(may_halve);
            let Some(longest) = axes.max_by_key(|&axis| tiling.tile[axis]) else { break };
            tiling.tile[longest] = tiling.tile[longest].div_ceil(2);
        }
        tiling
    }

    /// Whether it is one that these constructors make. Ask before using one that came from a peer.
    pub fn is_sound(&self) -> bool {
        (1..=Self::MOST_AXES).contains(&self.shape.len())
            && (1..=1 << 50).contains(&self.bytes())
            && (*self == Self::new(self.cell_bytes, self.shape.clone()) || *self == self.fine())
    }

    /// Of the user's file.
    pub fn bytes(&self) -> u64 {
        self.shape.iter().copied().fold(self.cell_bytes, u64::saturating_mul)
    }

    pub fn tile_bytes(&self) -> u64 {
        self.tile.iter().copied().fold(self.cell_bytes, u64::saturating_mul)
    }

    pub fn tiles(&self) -> u64 {
        cells(&self.grid())
    }

    /// The array as it travels: a blob with one block for each tile.
    pub fn blocks(&self) -> Blocks {
        Blocks::new(self.tiles() * self.tile_bytes(), self.tile_bytes())
    }

    pub fn blocks_of(&self, region: &Region) -> impl Iterator<Item = Block> + use<> {
        self.tiles_of(region).flatten().map(|tile| tile as Block)
    }

    pub fn bytes_of(&self, region: &Region) -> u64 {
        cells(region) * self.cell_bytes
    }

    /// The numbers of the tiles that hold some of `region`, ascending.
    pub fn tiles_of(&self, region: &Region) -> impl Iterator<Item = Range<u64>> + use<> {
        let touched = region.iter().zip(&self.tile).map(|(range, &side)| match range.is_empty() {
            true => 0..0,
            false => range.start / side..range.end.div_ceil(side),
        });
        let touched = Vec::from_iter(touched);
        runs(&touched, &self.grid(), &touched, 1).map(|run| run.from..run.from + run.bytes)
    }

    /// Where a tile's cells come from in the user's file, and go to in the tile.
    pub fn rows_of(&self, tile: u64) -> impl Iterator<Item = Row> + use<> {
        let array = Vec::from_iter(self.shape.iter().map(|&side| 0..side));
        let frame = self.frame_of(tile);
        runs(&overlap(&frame, &array), &array, &frame, self.cell_bytes)
    }

    /// One tile's bytes. `read` fills a buffer from an offset in the user's file.
    pub fn gather<E>(
        &self,
        tile: u64,
        mut read: impl FnMut(&mut [u8], u64) -> Result<(), E>,
    ) -> Result<Vec<u8>, E> {
        let mut bytes = vec![0; self.tile_bytes() as usize];
        for run in self.rows_of(tile) {
            read(&mut bytes[run.to as usize..][..run.bytes as usize], run.from)?;
        }
        Ok(bytes)
    }

    /// Cuts `region` into boxes whose bytes follow each other in its own, and each of which is one
    /// tile thick. So a box can be made with little memory.
    pub fn slabs(&self, region: &Region) -> Vec<Vec<Range<u64>>> {
        let (first, side) = (&region[0], self.tile[0]);
        let slab = |number: u64| {
            let own = first.start.max(number * side)..first.end.min((number + 1) * side);
            Vec::from_iter([own].into_iter().chain(region[1..].iter().cloned()))
        };
        (first.start / side..first.end.div_ceil(side)).map(slab).collect()
    }

    /// Copies what a tile has of `region` into `bytes`, which are the region's.
    pub fn scatter(&self, tile: u64, tile_bytes: &[u8], region: &Region, bytes: &mut [u8]) {
        let frame = self.frame_of(tile);
        for run in runs(&overlap(&frame, region), &frame, region, self.cell_bytes) {
            let part = &tile_bytes[run.from as usize..][..run.bytes as usize];
            bytes[run.to as usize..][..part.len()].copy_from_slice(part);
        }
    }

    /// All the tiles, as a box of their own.
    fn grid(&self) -> Vec<Range<u64>> {
        self.shape.iter().zip(&self.tile).map(|(whole, &side)| 0..whole.div_ceil(side)).collect()
    }

    /// A tile's cells, with its padding.
    fn frame_of(&self, mut tile: u64) -> Vec<Range<u64>> {
        let mut frame = self.grid();
        for (range, &side) in frame.iter_mut().zip(&self.tile).rev() {
            let place = tile % range.end;
            tile /= range.end;
            *range = place * side..(place + 1) * side;
        }
        frame
    }
}

fn length(range: &Range<u64>) -> u64 {
    range.end.saturating_sub(range.start)
}

fn cells(region: &Region) -> u64 {
    region.iter().map(length).product()
}

fn overlap(one: &Region, other: &Region) -> Vec<Range<u64>> {
    one.iter().zip(other).map(|(a, b)| a.start.max(b.start)..a.end.min(b.end)).collect()
}

/// Where the cells of `region` lie in two row-major boxes that both contain it.
fn runs(
    region: &Region,
    from: &Region,
    to: &Region,
    cell_bytes: u64,
) -> impl Iterator<Item = Row> + use<> {
    // A run goes on through the last axes for as long as the region fills both boxes along them.
    let is_filled = |axis: usize| region[axis] == from[axis] && region[axis] == to[axis];
    let split = (0..region.len()).rev().find(|&axis| !is_filled(axis)).unwrap_or(0);
    let bytes = cells(&region[split..]) * cell_bytes;
    let count = if bytes == 0 { 0 } else { cells(&region[..split]) };
    let strides = |axis: usize| [from, to].map(|frame| cells(&frame[axis + 1..]) * cell_bytes);
    let corner = |side: usize, frame: &Region| -> u64 {
        let before = |axis: usize| region[axis].start.saturating_sub(frame[axis].start);
        (0..=split).map(|axis| before(axis) * strides(axis)[side]).sum()
    };
    let first = [corner(0, from), corner(1, to)];
    let outer = Vec::from_iter((0..split).rev().map(|axis| (length(&region[axis]), strides(axis))));
    (0..count).map(move |mut number| {
        let mut run = Row { from: first[0], to: first[1], bytes };
        for &(side, [from_stride, to_stride]) in &outer {
            run.from += number % side * from_stride;
            run.to += number % side * to_stride;
            number /= side;
        }
        run
    })
}

impl Crop {
    /// `leaves` are the numbers of the chunks that the job runs, in its order.
    pub fn new(name: String, tiling: Tiling, boxes: &Boxes, leaves: &[u64]) -> Self {
        /// A site's share is about such a part of a job, or several such parts.
        const STRETCHES: usize = 8;
        let mut tiles = 0;
        let mut new_tiles = 0;
        for stretch in leaves.chunks(leaves.len().div_ceil(STRETCHES).next_power_of_two()) {
            let mut is_fetched = vec![false; tiling.tiles() as usize];
            for (index, &number) in stretch.iter().enumerate() {
                for run in tiling.tiles_of(boxes.of(number)) {
                    let run = &mut is_fetched[run.start as usize..run.end as usize];
                    tiles += run.len() as u64;
                    // The plan pays for a stretch's first box by itself.
                    if index > 0 {
                        new_tiles += run.iter().filter(|&&is_fetched| !is_fetched).count() as u64;
                    }
                    run.fill(true);
                }
            }
        }
        let mean_bytes = |tiles: u64| {
            (tiles as f64 / leaves.len() as f64 * tiling.tile_bytes() as f64).ceil() as u64
        };
        Self { box_bytes: mean_bytes(tiles), step_bytes: mean_bytes(new_tiles), name, tiling }
    }

    /// The name of the job's file that lists the boxes for the array `name`. No user's name begins
    /// with a dot.
    pub fn boxes_file(name: &str) -> String {
        format!(".{name}.boxes")
    }

    /// What tells a kernel its box: `GRIDSPAN_CROP_model`, and the same in capitals.
    pub fn variables(&self, region: &Region) -> [(String, String); 2] {
        let ranges = region.iter().map(|range| format!("{}:{}", range.start, range.end));
        let line = Vec::from_iter(ranges).join(",");
        let plain = self.name.replace(|letter: char| !letter.is_ascii_alphanumeric(), "_");
        [&self.name, &plain.to_uppercase()].map(|it| (format!("GRIDSPAN_CROP_{it}"), line.clone()))
    }
}

impl Boxes {
    /// From a line for each of so many `chunks`, such as `0:80,120:200,0:400`.
    pub fn parse(text: &[u8], shape: &[u64], chunks: u64) -> Result<Self, String> {
        let boxes = Self::parse_any_number(text, shape)?;
        match boxes.count() {
            lines if lines == chunks => Ok(boxes),
            lines => Err(format!(
                "it has {lines} boxes, and the input has {chunks} chunks: give a line for each"
            )),
        }
    }

    /// As [`parse`](Self::parse), before the input's chunks have been counted.
    pub fn parse_any_number(text: &[u8], shape: &[u64]) -> Result<Self, String> {
        let mut boxes = Self { axes: shape.len(), ranges: Vec::new() };
        for (line, number) in typed::lines(text)? {
            let fault = |why| format!("line {number}: `{line}` {why}");
            let ranges = line
                .split(typed::SEPARATORS)
                .filter(|range| !range.trim().is_empty())
                .map(|range| {
                    let (start, end) = typed::cell(range).split_once(':')?;
                    Some(start.trim().parse::<u64>().ok()?..end.trim().parse().ok()?)
                });
            let region = ranges.collect::<Option<Vec<_>>>().filter(|it| it.len() == shape.len());
            let region = region.ok_or_else(|| {
                fault(format!(
                    "is not a box: give START:END for each of {} axes, with commas between",
                    shape.len()
                ))
            })?;
            for (range, side) in region.iter().zip(shape) {
                if range.start > range.end || range.end > *side {
                    let Range { start, end } = range;
                    return Err(fault(format!(
                        "is outside the array: {start}:{end} is not within 0:{side}"
                    )));
                }
            }
            boxes.ranges.extend(region);
        }
        Ok(boxes)
    }

    pub fn count(&self) -> u64 {
        (self.ranges.len() / self.axes) as u64
    }

    /// By the number that kernels know the chunk by.
    pub fn of(&self, number: u64) -> &Region {
        &self.ranges[number as usize * self.axes..][..self.axes]
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use proptest::prelude::*;

    use super::*;

    /// Each cell of `region`, by its place in the array.
    fn places(region: &Region, shape: &[u64]) -> Vec<u64> {
        region.iter().zip(shape).fold(vec![0], |outer, (range, &side)| {
            outer.iter().flat_map(|at| range.clone().map(move |index| at * side + index)).collect()
        })
    }

    fn bytes(places: &[u64]) -> Vec<u8> {
        places.iter().flat_map(|&place| (place as u32).to_le_bytes()).collect()
    }

    proptest! {
        #[test]
        fn a_box_that_is_cut_from_its_tiles_has_its_own_cells_in_order(
            axes in prop::collection::vec((1..12u64, 0..12u64, 0..12u64), 1..5),
            least_bytes in 1..400u64,
        ) {
            let shape = Vec::from_iter(axes.iter().map(|axis| axis.0));
            let region = Vec::from_iter(axes.iter().map(|&(side, a, b)| a.min(b).min(side)..a.max(b).min(side)));
            let file = bytes(&Vec::from_iter(0..shape.iter().product()));
            let tiling = Tiling::with_tiles_of(least_bytes, 4, shape.clone());
            let read = |buffer: &mut [u8], at: u64| {
                buffer.copy_from_slice(&file[at as usize..][..buffer.len()]);
                Ok::<_, Infallible>(())
            };
            let mut cut = Vec::new();
            for slab in tiling.slabs(&region) {
                let mut part = vec![0xff; tiling.bytes_of(&slab) as usize];
                for tile in tiling.tiles_of(&slab).flatten() {
                    prop_assert!(cells(&overlap(&tiling.frame_of(tile), &slab)) > 0);
                    let Ok(tile_bytes) = tiling.gather(tile, read);
                    tiling.scatter(tile, &tile_bytes, &slab, &mut part);
                }
                cut.extend(part);
            }
            prop_assert_eq!(cut, bytes(&places(&region, &shape)));
        }

        #[test]
        fn no_array_has_very_many_tiles_or_much_padding(shape in prop::collection::vec(1..5000u64, 1..4)) {
            let tiling = Tiling::new(4, shape);
            prop_assert!(tiling.is_sound() && tiling.fine().is_sound());
            prop_assert!(tiling.tiles() <= 4 * Tiling::TILES);
            prop_assert!(tiling.tiles() * tiling.tile_bytes() <= tiling.bytes() * 5 / 4);
        }
    }
}
