//! Where on the map each chunk of traces lies.

use crate::meaning::Word;
use crate::order::{ByteOrder, Field};

/// Bounds a file's midpoints at 32 MiB. One with more chunks has none.
const MOST_CHUNKS: usize = 1 << 22;

/// For x and for y, the first bytes of the source's coordinate and of the receiver's.
const COORDINATES: [[usize; 2]; 2] = [[73, 81], [77, 85]];

/// Averages the points halfway between source and receiver over each chunk's traces.
pub(crate) struct Midpoints {
    words: [[Word; 2]; 2],
    sums: [f64; 2],
    traces: u64,
    of_chunks: Vec<[f32; 2]>,
}

impl Midpoints {
    pub fn new() -> Self {
        let words = COORDINATES.map(|ends| ends.map(|byte| Word::standard(Field::at(byte, 4))));
        Self { words, sums: [0.0; 2], traces: 0, of_chunks: Vec::new() }
    }

    pub fn add_trace(&mut self, order: ByteOrder, headers: &[u8]) {
        for (sum, ends) in self.sums.iter_mut().zip(self.words) {
            let [source, receiver] =
                ends.map(|word| word.position(order, headers).expect("coordinates have a scalar"));
            *sum += (source + receiver) / 2.0;
        }
        self.traces += 1;
    }

    pub fn end_chunk(&mut self) {
        let traces = std::mem::take(&mut self.traces) as f64;
        let mean = std::mem::take(&mut self.sums).map(|sum| (sum / traces) as f32);
        if self.of_chunks.len() <= MOST_CHUNKS {
            self.of_chunks.push(mean);
        }
    }

    pub fn finish(self) -> Vec<[f32; 2]> {
        if self.of_chunks.len() <= MOST_CHUNKS { self.of_chunks } else { Vec::new() }
    }
}
