//! Walks forwards over one partial's cells, holding one block.

use std::ops::Range;

use gridspan_model::job::Sections;

use super::{
    Error,
    format::{BLOCK_BYTES, Partial, WINDOW_HEADER_BYTES},
};

/// A position in one partial's cells, which moves forwards.
pub struct Cursor<'a> {
    partial: &'a Partial,
    sections: &'a Sections,
    /// Of the cells of the present window, which lies within one section.
    cell_bytes: u64,
    /// What is left of the present window.
    window: Range<u64>,
    /// Where the next cell lies or, once the window is used up, the next header.
    offset: u64,
    block: Vec<u8>,
    /// Where in the file that is.
    loaded: Range<u64>,
}

impl<'a> Cursor<'a> {
    pub fn new(partial: &'a Partial, sections: &'a Sections) -> Self {
        let (cell_bytes, block) = (sections.at(0).cell.bytes(), Vec::new());
        Self { partial, sections, cell_bytes, window: 0..0, offset: 0, block, loaded: 0..0 }
    }

    /// Returns to the start. The block is dropped, since its cells may have been overwritten.
    pub fn rewind(&mut self) {
        *self = Self::new(self.partial, self.sections);
    }

    /// Moves to the first written cell in `cells`, if there is one, and returns its number.
    pub fn seek(&mut self, cells: &Range<u64>) -> Result<Option<u64>, Error> {
        let contents = self.partial.contents();
        if contents.cells.end <= cells.start {
            // A result with many chunks left out is made from thousands of partials.
            (self.block, self.loaded) = (Vec::new(), 0..0);
        }
        if contents.cells.start >= cells.end || contents.cells.end <= cells.start {
            return Ok(None);
        }
        while self.window.end <= cells.start || self.window.is_empty() {
            self.offset += (self.window.end - self.window.start) * self.cell_bytes;
            self.window.start = self.window.end;
            if self.offset >= contents.data_bytes {
                return Ok(None);
            }
            let marks = contents.marks.as_deref().unwrap_or_default();
            let passed = &marks[..marks.partition_point(|mark| mark.first_cell <= cells.start)];
            self.offset = self.offset.max(passed.last().map_or(0, |mark| mark.offset));
            self.enter_window()?;
        }
        let skipped = cells.start.saturating_sub(self.window.start);
        self.window.start += skipped;
        self.offset += skipped * self.cell_bytes;
        Ok(Some(self.window.start).filter(|first| cells.contains(first)))
    }

    /// Where the cells that follow a successful seek end, or leave the block. After an odd number
    /// of narrow cells, a wide one may straddle two blocks.
    pub fn run_end(&self) -> u64 {
        let in_block = (BLOCK_BYTES - self.offset % BLOCK_BYTES) / self.cell_bytes;
        self.window.end.min(self.window.start.saturating_add(in_block.max(1)))
    }

    /// The next `count` cells, which may be overwritten since the cursor never returns to them.
    pub fn cells(&mut self, count: u64) -> Result<&mut [u8], Error> {
        self.bytes(self.offset, count * self.cell_bytes)
    }

    fn enter_window(&mut self) -> Result<(), Error> {
        let (contents, damaged) = (self.partial.contents(), || self.partial.damaged());
        let left = contents.data_bytes.checked_sub(self.offset).ok_or_else(damaged)?;
        let (first, count, left) = match contents.marks {
            // Bare data has each section in turn, whole.
            None => {
                let (first, section) = (self.window.end, self.sections.at(self.window.end));
                let count = (section.cells.end - first).min(left / section.cell.bytes());
                (first, Some(count).filter(|&count| count > 0).ok_or_else(damaged)?, left)
            }
            Some(_) => {
                let left = left.checked_sub(WINDOW_HEADER_BYTES).ok_or_else(damaged)?;
                let header = self.bytes(self.offset, WINDOW_HEADER_BYTES)?.as_chunks().0;
                let [first, count] = [header[0], header[1]].map(u64::from_le_bytes);
                self.offset += WINDOW_HEADER_BYTES;
                (first, count, left)
            }
        };
        if count > 0 {
            let section = self.sections.at(first);
            self.cell_bytes = section.cell.bytes();
            let sound = first >= self.window.end && count <= left / self.cell_bytes;
            let end = first.checked_add(count).filter(|&end| sound && end <= section.cells.end);
            self.window = first..end.ok_or(self.partial.damaged())?;
        }
        Ok(())
    }

    /// They lie in one block, or straddle two.
    fn bytes(&mut self, offset: u64, count: u64) -> Result<&mut [u8], Error> {
        if offset < self.loaded.start || offset + count > self.loaded.end {
            let number = offset / BLOCK_BYTES;
            self.partial.read_block(number, &mut self.block)?;
            if offset + count > (number + 1) * BLOCK_BYTES {
                let mut next = Vec::new();
                self.partial.read_block(number + 1, &mut next)?;
                self.block.extend(next);
            }
            self.loaded = number * BLOCK_BYTES..number * BLOCK_BYTES + self.block.len() as u64;
        }
        let start = (offset - self.loaded.start) as usize;
        self.block.get_mut(start..start + count as usize).ok_or(self.partial.damaged())
    }
}
