//! Measures how fast one thread of a node takes in outputs of several shapes and adds them up.
//!
//! Rates are of the cells' bytes, over the best of three runs. "Room" is the memory that the outputs
//! take before they are added, over their cells' bytes: zero if they have gone to the disk.

use std::{io::Write, time::Instant};

use gridspan_model::{
    Digest, JobId, PartialId, Tree,
    job::{Cell, Operator, Output},
};
use gridspan_storage::partial::{Error, MemoryBudget, PartialSet, Partials};

const CHUNKS: u64 = 32;

/// Rows of equal length, which each chunk writes a little further on than the one before.
struct Shape {
    name: &'static str,
    rows: u64,
    row_cells: u64,
    stride_cells: u64,
}

const SHAPES: [Shape; 5] = [
    Shape { name: "one window of 8 MB", rows: 1, row_cells: 2_000_000, stride_cells: 4_000_000 },
    Shape { name: "100 rows of 80 kB", rows: 100, row_cells: 20_000, stride_cells: 100_000 },
    Shape { name: "5,000 rows of 1.6 kB", rows: 5000, row_cells: 400, stride_cells: 2000 },
    Shape { name: "30,000 rows of 256 B", rows: 30_000, row_cells: 64, stride_cells: 400 },
    Shape { name: "1,000 far rows of 8 kB", rows: 1000, row_cells: 2000, stride_cells: 100_000 },
];

impl Shape {
    fn output_of(&self, chunk: u64) -> Vec<u8> {
        let cells = 1.5f32.to_le_bytes().repeat(self.row_cells as usize);
        let row = |row: u64| {
            let first = row * self.stride_cells + chunk * self.row_cells / CHUNKS;
            [&first.to_le_bytes()[..], &self.row_cells.to_le_bytes(), &cells].concat()
        };
        Vec::from_iter((0..self.rows).map(row)).concat()
    }

    /// The seconds to take the outputs in and to add them up, and the memory that they took.
    fn measure(&self, node: &PartialSet, memory: &MemoryBudget) -> Result<[f64; 3], Error> {
        let mut taking_s = 0.0;
        for chunk in 0..CHUNKS {
            let output = node.kernel_output()?;
            output.file().write_all(&self.output_of(chunk))?;
            let began = Instant::now();
            node.adopt_leaf(chunk, Digest([0; 32]), output, &mut <_>::default())?;
            taking_s += began.elapsed().as_secs_f64();
        }
        let room_bytes = memory.pool.used_bytes() as f64;
        let began = Instant::now();
        for level in 1..=CHUNKS.ilog2() as u8 {
            for index in 0..CHUNKS >> level {
                let parts =
                    [0, 1].map(|side| PartialId { level: level - 1, index: 2 * index + side });
                node.combine(PartialId { level, index }, parts.map(|part| (part, None)).into())?;
                parts.into_iter().for_each(|part| node.remove(part));
            }
        }
        node.remove(Tree::new(CHUNKS).root());
        Ok([taking_s, began.elapsed().as_secs_f64(), room_bytes])
    }
}

fn main() -> Result<(), Error> {
    println!("{:<24}{:>10}{:>10}{:>10}{:>8}", "GB/s", "taking in", "adding", "both", "room");
    for shape in SHAPES {
        let folder = tempfile::tempdir_in("/dev/shm")?;
        let cells = shape.rows * shape.stride_cells;
        let output =
            Output::Cells { operator: Operator::Sum, cell: Cell::F32, cells, windows: true };
        let files = Partials::new(folder.path().into(), JobId(0), Tree::new(CHUNKS), output)?;
        let memory = MemoryBudget { pool: <_>::default(), limit_bytes: u64::MAX };
        let node = PartialSet::new(files, memory.clone());
        let mut best = [f64::MAX; 3];
        for _ in 0..3 {
            let figures = shape.measure(&node, &memory)?;
            best = std::array::from_fn(|place| figures[place].min(best[place]));
        }
        let [taking_s, adding_s, room_bytes] = best;
        let bytes = (CHUNKS * shape.rows * shape.row_cells * 4) as f64;
        let [taking, adding, both] =
            [taking_s, adding_s, taking_s + adding_s].map(|seconds| bytes / seconds / 1e9);
        println!(
            "{:<24}{taking:10.2}{adding:10.2}{both:10.2}{:8.2}",
            shape.name,
            room_bytes / bytes
        );
    }
    Ok(())
}
