//! Finds NaNs in a kernel's output, block by block, and the infinities that do the same harm.
//!
//! A window's header may have the bits of a NaN. Headers are therefore read, but only up to a
//! block that seems to hold one, so that a sound output costs one vectorised pass.

use std::{fs::File, io, ops::Range, os::unix::fs::FileExt};

use gridspan_model::job::{Cell, Operator, Section, Sections};

use super::format::{Contents, WINDOW_HEADER_BYTES};

/// The search of one output, whose windows have been checked.
pub struct NanScan<'a> {
    pub found: bool,
    sections: &'a Sections,
    data_bytes: u64,
    is_bare: bool,
    /// Where the cells of the last window that was entered lie in the file, and their section.
    window: Range<u64>,
    section: &'a Section,
}

impl<'a> NanScan<'a> {
    pub fn new(sections: &'a Sections, contents: &Contents) -> Self {
        let (data_bytes, is_bare) = (contents.data_bytes, contents.marks.is_none());
        Self { found: false, sections, data_bytes, is_bare, window: 0..0, section: sections.at(0) }
    }

    /// Blocks must come in order.
    pub fn inspect(&mut self, file: &File, offset: u64, block: &[u8]) -> io::Result<()> {
        if self.found || matches!(self.sections.all(), [only] if !spoils(only, block)) {
            return Ok(());
        }
        let end = self.data_bytes.min(offset + block.len() as u64);
        loop {
            let cells = self.window.start.max(offset)..self.window.end.min(end);
            if !cells.is_empty() {
                // The rest of a cell that began in the block before.
                let rest = (self.window.end - cells.start) % self.section.cell.bytes();
                if rest > 0 {
                    let mut cell = [0; 8];
                    file.read_exact_at(&mut cell, cells.start + rest - 8)?;
                    self.found = spoils(self.section, &cell);
                }
                let cells = (cells.start + rest - offset) as usize..(cells.end - offset) as usize;
                self.found |= spoils(self.section, &block[cells]);
            }
            if self.found || self.window.end >= end {
                return Ok(());
            }
            self.enter_window(file)?;
        }
    }

    fn enter_window(&mut self, file: &File) -> io::Result<()> {
        let (first, count, start) = if self.is_bare {
            let all = self.sections.all();
            let cells = &all[all.partition_point(|it| it.offset <= self.window.end) - 1].cells;
            (cells.start, cells.end - cells.start, self.window.end)
        } else {
            let mut header = [[0; 8]; 2];
            file.read_exact_at(header.as_flattened_mut(), self.window.end)?;
            let [first, count] = header.map(u64::from_le_bytes);
            (first, count, self.window.end + WINDOW_HEADER_BYTES)
        };
        self.section = self.sections.at(first);
        let end = start.saturating_add(count.saturating_mul(self.section.cell.bytes()));
        self.window = start..end.min(self.data_bytes);
        Ok(())
    }
}

/// Whether the cells hold a NaN, or an infinity that no other chunk's cell can outweigh. The other
/// infinity is how a kernel says that it has no value for a minimum or a maximum.
///
/// Does not stop early, which lets the compiler vectorise it.
pub fn spoils(section: &Section, bytes: &[u8]) -> bool {
    let harmless = match section.operator {
        Operator::Sum => 0.0,
        Operator::Min => f32::INFINITY,
        Operator::Max => f32::NEG_INFINITY,
    };
    match section.cell {
        Cell::F32 | Cell::C64 => (bytes.as_chunks().0.iter().copied().map(f32::from_le_bytes))
            .fold(false, |found, cell| found | (!cell.is_finite() & (cell != harmless))),
        Cell::F64 | Cell::C128 => (bytes.as_chunks().0.iter().copied().map(f64::from_le_bytes))
            .fold(false, |found, cell| found | (!cell.is_finite() & (cell != f64::from(harmless)))),
        Cell::I32 | Cell::I64 | Cell::U32 | Cell::U64 => false,
    }
}
