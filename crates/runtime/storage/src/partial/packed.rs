//! What a partial in memory has written within one page of the result.
//!
//! The written stretches lie end to end, so a page takes memory for its cells and not for its gaps.

use std::{iter, ops::Range};

use gridspan_model::job::Section;

use super::pool::{MemoryBudget, Page};

/// The written stretches of one page of the result.
pub struct PackedPage {
    memory: Page,
    /// How much of the memory is in use.
    bytes: usize,
    /// In bytes from the page's start: ascending, and none touches the next.
    written: Vec<Range<u32>>,
}

/// A stretch over which neither of two pages begins or ends a written stretch.
struct Segment {
    place: Range<u32>,
    /// For the left page and the right one, where in its memory the stretch lies, if it has it.
    offsets: [Option<usize>; 2],
}

impl PackedPage {
    pub fn new(memory: Page) -> Self {
        Self { memory, bytes: 0, written: Vec::new() }
    }

    /// Room for a stretch that lies beyond all the others.
    pub fn append(&mut self, stretch: Range<u32>) -> &mut [u8] {
        let start = self.bytes;
        self.bytes += stretch.len();
        push(&mut self.written, stretch);
        &mut self.memory[start..self.bytes]
    }

    /// Moves the cells to a smaller piece of memory, if they fit one.
    pub fn shrink(&mut self, budget: &MemoryBudget) {
        if Page::size_for(self.bytes) < self.memory.len() {
            let mut smaller = budget.page_in_exchange(self.bytes);
            smaller[..self.bytes].copy_from_slice(self.cells());
            self.memory = smaller;
        }
    }

    pub fn cells(&self) -> &[u8] {
        &self.memory[..self.bytes]
    }

    pub fn cells_mut(&mut self) -> &mut [u8] {
        &mut self.memory[..self.bytes]
    }

    pub fn written(&self) -> &[Range<u32>] {
        &self.written
    }

    /// Each written stretch with its cells.
    pub fn stretches(&self) -> impl Iterator<Item = (&Range<u32>, &[u8])> {
        let mut rest = self.cells();
        self.written.iter().map(move |stretch| {
            (stretch, rest.split_off(..stretch.len()).expect("every stretch has its cells"))
        })
    }

    /// Combines the right page into this one. A cell that only one side has written keeps its bits.
    pub fn absorb(&mut self, right: &Self, section: &Section, budget: &MemoryBudget) {
        let combine = |left: &mut [u8], offset: usize| {
            let right = &right.memory[offset..][..left.len()];
            section.operator.apply(section.cell, left, right);
        };
        let segments = || segments([&self.written, &right.written]);
        let bytes = segments().map(|segment| segment.place.len()).sum();
        if bytes == self.bytes {
            for Segment { place, offsets } in segments() {
                if let [Some(own), Some(other)] = offsets {
                    combine(&mut self.memory[own..][..place.len()], other);
                }
            }
            return;
        }
        let mut parent = Self::new(budget.page_in_exchange(bytes));
        for Segment { place, offsets } in segments() {
            let cells = parent.append(place);
            let source = match offsets {
                [Some(own), _] => &self.memory[own..],
                [None, other] => &right.memory[other.expect("one side has each segment")..],
            };
            cells.copy_from_slice(&source[..cells.len()]);
            if let [Some(_), Some(other)] = offsets {
                combine(cells, other);
            }
        }
        *self = parent;
    }
}

/// Cuts all that either side has written into segments, in order.
fn segments(mut sides: [&[Range<u32>]; 2]) -> impl Iterator<Item = Segment> {
    let mut reached = 0;
    let mut passed_bytes = [0; 2];
    iter::from_fn(move || {
        let next = sides.map(|side| side.first().map(|next| next.start.max(reached)..next.end));
        let start = next.iter().flatten().map(|stretch| stretch.start).min()?;
        let edge = |next: &Range<u32>| if next.start == start { next.end } else { next.start };
        reached = next.iter().flatten().map(edge).min()?;
        let offsets = [0, 1].map(|side| {
            let stretch = next[side].as_ref().filter(|stretch| stretch.start == start)?;
            if stretch.end == reached {
                sides[side] = &sides[side][1..];
            }
            let offset = passed_bytes[side];
            passed_bytes[side] += (reached - start) as usize;
            Some(offset)
        });
        Some(Segment { place: start..reached, offsets })
    })
}

/// Adds a stretch after the others, and joins it to the last if they touch.
pub fn push<T: Copy + Ord>(written: &mut Vec<Range<T>>, stretch: Range<T>) {
    match written.last_mut() {
        Some(last) if last.end == stretch.start => last.end = stretch.end,
        _ => written.push(stretch),
    }
}
