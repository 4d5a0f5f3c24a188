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
    pool::{MemoryBudget, PAGE_BYTES, Page},
};

/// A partial in memory.
pub struct Resident {
    sections: Arc<Sections>,
    /// By their first cells.
    pages: BTreeMap<u64, WrittenPage>,
    pub(super) inputs: InputDigest,
    pub(super) first_nan: Option<Chunk>,
}

struct WrittenPage {
    page: Page,
    /// In bytes: ascending, and none touches the next.
    written: Vec<Range<usize>>,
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
    index: Vec<u8>,
}

impl Resident {
    pub(super) fn new(sections: Arc<Sections>) -> Self {
        Self { sections, pages: BTreeMap::new(), inputs: InputDigest::default(), first_nan: None }
    }

    /// Adds cells beyond all that it has. `fill` is asked for them in order, a stretch at a time.
    /// False if memory has run out.
    pub(super) fn append(
        &mut self,
        mut cells: Range<u64>,
        memory: &MemoryBudget,
        mut fill: impl FnMut(Cell, &mut [u8]) -> io::Result<()>,
    ) -> io::Result<bool> {
        assert!(cells.end <= self.sections.cells(), "the cells have been checked");
        while !cells.is_empty() {
            let Section { cell, cells: section, .. } = self.sections.at(cells.start);
            let in_page = PAGE_BYTES as u64 / cell.bytes();
            let first = cells.start - (cells.start - section.start) % in_page;
            let end = cells.end.min(section.end).min(first + in_page);
            let place = |at: u64| ((at - first) * cell.bytes()) as usize;
            let stretch = place(cells.start)..place(end);
            let page = match self.pages.entry(first) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => match memory.page() {
                    Some(page) => entry.insert(WrittenPage { page, written: Vec::new() }),
                    None => return Ok(false),
                },
            };
            fill(*cell, &mut page.page[stretch.clone()])?;
            cells.start = end;
            push(&mut page.written, stretch);
        }
        Ok(true)
    }

    /// Makes this, the left child, into the parent.
    pub(super) fn absorb(mut self, right: Self) -> Self {
        for (place, page) in right.pages {
            match self.pages.entry(place) {
                Entry::Vacant(entry) => drop(entry.insert(page)),
                Entry::Occupied(left) => left.into_mut().absorb(&page, self.sections.at(place)),
            }
        }
        self.inputs = [self.inputs, right.inputs].into_iter().sum();
        self.first_nan = self.first_nan.or(right.first_nan);
        self
    }

    /// Its size leaves out the file's index, which is a thousandth of it or a few dozen bytes.
    pub(super) fn extent(&self) -> Extent {
        let bytes = self.windows().map(|(_, it)| WINDOW_HEADER_BYTES + it.len() as u64).sum();
        let start = self.windows().next().map_or(0, |(cells, _)| cells.start);
        let end = self.windows().next_back().map_or(0, |(cells, _)| cells.end);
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
        const MOST_WINDOWS: usize = 4096;
        let mut windows = Vec::new();
        self.windows().for_each(|(cells, _)| push(&mut windows, cells));
        let Self { inputs, first_nan, .. } = *self;
        (windows.len() <= MOST_WINDOWS).then_some(Layout { windows, inputs, first_nan })
    }

    /// The written cells, in order.
    pub fn cells(&self) -> Vec<&[u8]> {
        self.windows().map(|(_, bytes)| bytes).collect()
    }

    pub fn cells_mut(&mut self) -> Vec<&mut [u8]> {
        let mut cells = Vec::new();
        for WrittenPage { page, written } in self.pages.values_mut() {
            let (mut rest, mut at) = (&mut page[..], 0);
            for stretch in written {
                let (own, after) = rest[stretch.start - at..].split_at_mut(stretch.len());
                (rest, at) = (after, stretch.end);
                cells.push(own);
            }
        }
        cells
    }

    fn windows(&self) -> impl DoubleEndedIterator<Item = (Range<u64>, &[u8])> {
        self.pages.iter().flat_map(move |(&place, WrittenPage { page, written })| {
            let cell_bytes = self.sections.at(place).cell.bytes();
            let cell = move |at: usize| place + at as u64 / cell_bytes;
            written.iter().map(move |it| (cell(it.start)..cell(it.end), &page[it.clone()]))
        })
    }
}

impl WrittenPage {
    /// A cell that only one side has written keeps its bits.
    fn absorb(&mut self, right: &Self, &Section { operator, cell, .. }: &Section) {
        for stretch in &right.written {
            let mut at = stretch.start;
            let first = self.written.partition_point(|own| own.end <= at);
            for own in self.written[first..].iter().take_while(|own| own.start < stretch.end) {
                let both = own.start.max(at)..own.end.min(stretch.end);
                self.page[at..both.start].copy_from_slice(&right.page[at..both.start]);
                operator.apply(cell, &mut self.page[both.clone()], &right.page[both.clone()]);
                at = both.end;
            }
            self.page[at..stretch.end].copy_from_slice(&right.page[at..stretch.end]);
        }
        let mut all = [&self.written[..], &right.written].concat();
        all.sort_by_key(|stretch| stretch.start);
        self.written.clear();
        all.into_iter().for_each(|stretch| push(&mut self.written, stretch));
    }
}

fn push<T: Copy + Ord>(written: &mut Vec<Range<T>>, stretch: Range<T>) {
    match written.last_mut() {
        Some(last) if last.end >= stretch.start => last.end = last.end.max(stretch.end),
        _ => written.push(stretch),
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
gridspan_schema::keep!(partial_layout, Free: Layout);
