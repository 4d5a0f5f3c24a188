//! A partial of cells in memory, into which its sibling is combined in place.
//!
//! Each section of the result is cut into pages at fixed places. Where only one of two partials has a page, their
//! parent takes it over without a copy.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    io,
    ops::Range,
    sync::Arc,
};

use gridspan_model::{
    Chunk, Extent, InputDigest, JobId, PartialId,
    job::{Cell, Section, Sections},
};
use serde::{Deserialize, Serialize};

use super::{
    format::{self, BlockChecksums, Contents, WINDOW_HEADER_BYTES},
    packed::{PackedPage, push},
    pool::{MemoryBudget, PAGE_BYTES},
};

/// A partial in memory.
pub struct Resident {
    sections: Arc<Sections>,
    /// By their first cells.
    pages: BTreeMap<u64, PackedPage>,
    pub(super) inputs: InputDigest,
    pub(super) first_nan: Option<Chunk>,
}

/// A resident partial whose cells are being added, in ascending order.
pub(super) struct Filling<'a> {
    partial: Resident,
    memory: &'a MemoryBudget,
}

/// A resident partial's description without its cells, so that another node can read the cells
/// straight into place.
#[derive(Serialize, Deserialize)]
pub struct Layout {
    pub(super) windows: Vec<Range<u64>>,
    pub(super) inputs: InputDigest,
    pub(super) first_nan: Option<Chunk>,
}

/// A resident partial as the bytes of its file, which are never gathered in one place.
pub struct Encoded {
    partial: Arc<Resident>,
    headers: Vec<[[u8; 8]; 2]>,
    pub(super) index: Vec<u8>,
}

impl<'a> Filling<'a> {
    pub fn new(sections: Arc<Sections>, memory: &'a MemoryBudget) -> Self {
        let partial = Resident {
            sections,
            pages: BTreeMap::new(),
            inputs: InputDigest::default(),
            first_nan: None,
        };
        Self { partial, memory }
    }

    /// Adds cells beyond all that it has. `fill` is asked for them in order, a stretch at a time.
    /// False if memory has run out.
    pub fn append(
        &mut self,
        mut cells: Range<u64>,
        mut fill: impl FnMut(Cell, &mut [u8]) -> io::Result<()>,
    ) -> io::Result<bool> {
        let Resident { sections, pages, .. } = &mut self.partial;
        assert!(cells.end <= sections.cells(), "the cells have been checked");
        while !cells.is_empty() {
            let Section { cell, cells: section, .. } = sections.at(cells.start);
            let in_page = PAGE_BYTES as u64 / cell.bytes();
            let first = cells.start - (cells.start - section.start) % in_page;
            let end = cells.end.min(section.end).min(first + in_page);
            let place = |at: u64| ((at - first) * cell.bytes()) as u32;
            if pages.last_key_value().is_none_or(|(&last, _)| last != first) {
                pages
                    .values_mut()
                    .next_back()
                    .into_iter()
                    .for_each(|last| last.shrink(self.memory));
                let Some(page) = self.memory.page() else { return Ok(false) };
                pages.insert(first, PackedPage::new(page));
            }
            let page = pages.last_entry().expect("the page has been added").into_mut();
            fill(*cell, page.append(place(cells.start)..place(end)))?;
            cells.start = end;
        }
        Ok(true)
    }

    pub fn finish(mut self, inputs: InputDigest, first_nan: Option<Chunk>) -> Resident {
        if let Some(last) = self.partial.pages.values_mut().next_back() {
            last.shrink(self.memory);
        }
        Resident { inputs, first_nan, ..self.partial }
    }
}

impl Resident {
    /// Makes this, the left child, into the parent.
    pub(super) fn absorb(mut self, right: Self, memory: &MemoryBudget) -> Self {
        for (place, page) in right.pages {
            match self.pages.entry(place) {
                Entry::Vacant(entry) => drop(entry.insert(page)),
                Entry::Occupied(left) => {
                    left.into_mut().absorb(&page, self.sections.at(place), memory)
                }
            }
        }
        self.inputs = [self.inputs, right.inputs].into_iter().sum();
        self.first_nan = self.first_nan.or(right.first_nan);
        self
    }

    /// Its size leaves out the file's index, which is a thousandth of it or a few dozen bytes.
    pub(super) fn extent(&self) -> Extent {
        let bytes_of = |page: &PackedPage| {
            page.written().len() as u64 * WINDOW_HEADER_BYTES + page.cells().len() as u64
        };
        let bytes = self.pages.values().map(bytes_of).sum();
        let start = self.windows().next().map_or(0, |(cells, _)| cells.start);
        let last = self.pages.last_key_value().and_then(|page| self.windows_of(page).last());
        let end = last.map_or(0, |(cells, _)| cells.end);
        Extent {
            bytes,
            cells: start..end,
            first_nan: self.first_nan,
            inputs: self.inputs,
            ..Extent::default()
        }
    }

    /// Reads all of it, for the checksums.
    pub(super) fn encode(self: Arc<Self>, job: JobId, id: PartialId) -> io::Result<Encoded> {
        let (mut contents, mut checksums) = (Contents::windows(), BlockChecksums::default());
        let mut headers = Vec::new();
        for (cells, bytes) in self.windows() {
            let header = [cells.start, cells.end - cells.start].map(u64::to_le_bytes);
            contents.add_window(cells, checksums.bytes());
            checksums.append(header.as_flattened());
            checksums.append(bytes);
            headers.push(header);
        }
        (contents.inputs, contents.first_nan) = (self.inputs, self.first_nan);
        contents.data_bytes = checksums.bytes();
        let index = format::encode_index(job, id, contents, checksums)?;
        Ok(Encoded { partial: self, headers, index })
    }

    /// `None` if it has too many windows to be told in one message.
    pub fn layout(&self) -> Option<Layout> {
        // A window takes at most 20 bytes, and a message may have 16 MiB.
        const MOST_WINDOWS: usize = 1 << 19;
        let mut windows = Vec::new();
        self.windows().for_each(|(cells, _)| push(&mut windows, cells));
        let Self { inputs, first_nan, .. } = *self;
        (windows.len() <= MOST_WINDOWS).then_some(Layout { windows, inputs, first_nan })
    }

    /// The written cells, in order.
    pub fn cells(&self) -> Vec<&[u8]> {
        self.pages.values().map(PackedPage::cells).collect()
    }

    pub fn cells_mut(&mut self) -> Vec<&mut [u8]> {
        self.pages.values_mut().map(PackedPage::cells_mut).collect()
    }

    fn windows(&self) -> impl Iterator<Item = (Range<u64>, &[u8])> {
        self.pages.iter().flat_map(|page| self.windows_of(page))
    }

    fn windows_of<'a>(
        &self,
        (&place, page): (&u64, &'a PackedPage),
    ) -> impl Iterator<Item = (Range<u64>, &'a [u8])> + use<'a> {
        let cell_bytes = self.sections.at(place).cell.bytes();
        let cell = move |at: u32| place + u64::from(at) / cell_bytes;
        page.stretches()
            .map(move |(stretch, cells)| (cell(stretch.start)..cell(stretch.end), cells))
    }
}

impl Encoded {
    pub fn bytes(&self) -> u64 {
        self.pieces().iter().map(|piece| piece.len() as u64).sum()
    }

    /// End to end, they are the file.
    pub fn pieces(&self) -> Vec<&[u8]> {
        let windows = self.headers.iter().zip(self.partial.windows());
        let pieces = windows.flat_map(|(header, (_, cells))| [header.as_flattened(), cells]);
        pieces.chain([&self.index[..]]).collect()
    }
}

#[cfg(test)]
gridspan_schema::keep!(partial_layout, Sent: Layout);
