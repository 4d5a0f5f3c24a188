//! Writes a partial's body from front to back, checksumming it on the way.

use std::{
    fs::File,
    io::{self, Write},
    mem,
    ops::Range,
};

use gridspan_model::job::Cell;

use super::format::{BLOCK_BYTES, Contents, WINDOW_HEADER_BYTES};

/// A window's count is known only at its end, so windows end at about this size, in memory.
const BUFFER_BYTES: usize = 256 << 10;

pub struct Writer<'a> {
    file: &'a File,
    written: u64,
    checksums: Vec<u32>,
    contents: Contents,
    buffer: Vec<u8>,
    /// The window that may still grow, and where its header lies in the buffer.
    open: Option<(Range<u64>, usize)>,
}

impl<'a> Writer<'a> {
    pub fn new(file: &'a File) -> Self {
        let contents = Contents::windows();
        Self { file, written: 0, checksums: vec![], contents, buffer: vec![], open: None }
    }

    pub fn bytes(&self) -> u64 {
        self.written
    }

    pub fn append_cells(&mut self, first: u64, cell: Cell, cells: &[u8]) -> io::Result<()> {
        let end = first + cells.len() as u64 / cell.bytes();
        match &mut self.open {
            Some((window, _)) if window.end == first => window.end = end,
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
        Ok(Contents { data_bytes: self.written, ..mem::take(&mut self.contents) })
    }

    pub fn append(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        self.file.write_all(bytes)?;
        while !bytes.is_empty() {
            let used = self.written % BLOCK_BYTES;
            let (block, rest) = bytes.split_at(bytes.len().min((BLOCK_BYTES - used) as usize));
            let so_far = self.checksums.pop_if(|_| used > 0).unwrap_or(0);
            let mut hasher = crc32fast::Hasher::new_with_initial(so_far);
            hasher.update(block);
            self.checksums.push(hasher.finalize());
            self.written += block.len() as u64;
            bytes = rest;
        }
        Ok(())
    }

    pub fn into_checksums(self) -> Vec<u32> {
        self.checksums
    }

    fn close_window(&mut self) {
        if let Some((cells, at)) = self.open.take() {
            let header = [cells.start, cells.end - cells.start].map(u64::to_le_bytes);
            self.buffer[at..][..WINDOW_HEADER_BYTES as usize]
                .copy_from_slice(header.as_flattened());
            self.contents.add_window(cells, self.written + at as u64);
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
