//! Writes a partial's body from front to back, checksumming it on the way.

use std::{
    io::{self, Write},
    mem,
    ops::Range,
};

use gridspan_model::job::Section;
use gridspan_recorder::{Purpose, count_written};

use super::format::{BlockChecksums, Contents, WINDOW_HEADER_BYTES};
use crate::room::ClaimingWriter;

/// A window's count is known only at its end, so windows end at about this size, in memory.
const BUFFER_BYTES: usize = 256 << 10;

/// A buffered writer of a partial's windows and headers.
pub struct Writer<'a> {
    file: ClaimingWriter<'a>,
    checksums: BlockChecksums,
    contents: Contents,
    buffer: Vec<u8>,
    /// The window that may still grow, and where its header lies in the buffer.
    open: Option<(Range<u64>, usize)>,
}

impl<'a> Writer<'a> {
    pub fn new(file: ClaimingWriter<'a>) -> Self {
        let contents = Contents::windows();
        Self { file, checksums: BlockChecksums::default(), contents, buffer: vec![], open: None }
    }

    pub fn bytes(&self) -> u64 {
        self.checksums.bytes()
    }

    pub fn append_cells(&mut self, first: u64, section: &Section, cells: &[u8]) -> io::Result<()> {
        let end = first + cells.len() as u64 / section.cell.bytes();
        match &mut self.open {
            Some((window, _)) if window.end == first && first != section.cells.start => {
                window.end = end
            }
            _ => {
                self.close_window();
                self.open = Some((first..end, self.buffer.len()));
                self.buffer.extend([0; WINDOW_HEADER_BYTES as usize]);
            }
        }
        self.buffer.extend_from_slice(cells);
        if self.buffer.len() >= BUFFER_BYTES { self.flush() } else { Ok(()) }
    }

    pub fn end_cells(&mut self) -> io::Result<Contents> {
        self.flush()?;
        Ok(Contents { data_bytes: self.bytes(), ..mem::take(&mut self.contents) })
    }

    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all(bytes)?;
        count_written(Purpose::Partials, bytes.len() as u64);
        self.checksums.append(bytes);
        Ok(())
    }

    pub fn into_checksums(self) -> BlockChecksums {
        self.checksums
    }

    fn close_window(&mut self) {
        if let Some((cells, at)) = self.open.take() {
            let header = [cells.start, cells.end - cells.start].map(u64::to_le_bytes);
            self.buffer[at..][..WINDOW_HEADER_BYTES as usize]
                .copy_from_slice(header.as_flattened());
            self.contents.add_window(cells, self.checksums.bytes() + at as u64);
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.close_window();
        let mut buffer = mem::take(&mut self.buffer);
        self.append(&buffer)?;
        buffer.clear();
        self.buffer = buffer;
        Ok(())
    }
}
