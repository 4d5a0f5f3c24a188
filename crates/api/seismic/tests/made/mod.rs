//! Makes files byte by byte.

use gridspan_seismic::{By, Error, Format, Layout, Run, scan};
use std::io::Cursor;

/// A seismic file that a test makes up.
#[derive(Clone)]
pub struct File {
    pub bytes: Vec<u8>,
    big_endian: bool,
    /// Where the header that `set` writes to begins.
    start: usize,
}

impl File {
    pub fn su(big_endian: bool) -> Self {
        Self { bytes: Vec::new(), big_endian, start: 0 }
    }

    pub fn segy(big_endian: bool, revision: [u8; 2], format: i64) -> Self {
        let mut file = Self::su(big_endian).text(b"C 1");
        file.bytes.resize(3600, 0);
        file.bytes[3500..3502].copy_from_slice(&revision);
        file.set(3225, 2, format)
    }

    pub fn set(mut self, byte: usize, width: usize, value: i64) -> Self {
        let field = &mut self.bytes[self.start + byte - 1..][..width];
        field.copy_from_slice(&value.to_le_bytes()[..width]);
        if self.big_endian {
            field.reverse();
        }
        self
    }

    pub fn text(mut self, text: &[u8]) -> Self {
        self.bytes.extend(text.iter().chain([b' '].iter().cycle()).take(3200));
        self
    }

    pub fn header(mut self) -> Self {
        self.start = self.bytes.len();
        self.bytes.extend([0; 240]);
        self
    }

    pub fn samples(mut self, count: i64) -> Self {
        let encode = if self.big_endian { f32::to_be_bytes } else { f32::to_le_bytes };
        self.bytes.extend((1..=count).flat_map(|sample| encode(sample as f32)));
        self
    }

    pub fn trace(self, shot: i64, samples: i64) -> Self {
        self.header().set(9, 4, shot).set(115, 2, samples).set(117, 2, 4000).samples(samples)
    }
}

pub fn gathers(bytes: &[u8], key: &str) -> Result<Layout, Error> {
    scan(Cursor::new(bytes), Format::Detect, By::Key(key.parse()?))
}

pub fn layout(header_bytes: u64, runs: &[(u64, u64)]) -> Layout {
    let chunks = runs.iter().map(|&(bytes, repeat)| Run { bytes, repeat }).collect();
    Layout { header_bytes, chunks }
}
