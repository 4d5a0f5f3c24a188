//! Combines any number of partials in one pass.
//!
//! The cells are cut into runs over which the same parts have written. Each run is folded in the
//! tree's order, in place in the blocks just read, leaving out the parts that have nothing there.

use std::{io, ops::Range};

use gridspan_model::job::{Section, Sections};

use super::{Error, Steps, cursor::Cursor, format::Partial};

/// The state of one pass over several partials.
pub struct Merge<'a> {
    cursors: Vec<Cursor<'a>>,
    steps: &'a Steps,
    sections: &'a Sections,
    /// For each part, its next cell, unless it has no more in the range.
    firsts: Vec<Option<u64>>,
    /// For each place in the steps, the cursor that holds its value over the present run.
    holders: Vec<Option<usize>>,
    /// Where the last call's cells ended.
    reached: u64,
}

impl<'a> Merge<'a> {
    pub fn new(parts: &'a [Partial], steps: &'a Steps, sections: &'a Sections) -> Self {
        let cursors = parts.iter().map(|part| Cursor::new(part, sections)).collect();
        let (firsts, holders) = (vec![None; parts.len()], vec![None; parts.len()]);
        Self { cursors, steps, sections, firsts, holders, reached: 0 }
    }

    /// Emits each written run within `cells`, with its first cell.
    pub fn run(
        &mut self,
        mut cells: Range<u64>,
        mut emit: impl FnMut(u64, &[u8]) -> io::Result<()>,
    ) -> Result<(), Error> {
        if cells.start < std::mem::replace(&mut self.reached, cells.end) {
            self.cursors.iter_mut().for_each(Cursor::rewind);
        }
        while let Some(run) = self.next_run(&cells)? {
            emit(run.start, self.fold(self.sections.at(run.start), run.end - run.start)?)?;
            cells.start = run.end;
        }
        Ok(())
    }

    fn next_run(&mut self, cells: &Range<u64>) -> Result<Option<Range<u64>>, Error> {
        for (cursor, first) in self.cursors.iter_mut().zip(&mut self.firsts) {
            *first = cursor.seek(cells)?;
        }
        let Some(&start) = self.firsts.iter().flatten().min() else { return Ok(None) };
        let mut end = cells.end;
        for (place, &first) in self.firsts.iter().enumerate() {
            let writes = first == Some(start);
            self.holders[place] = writes.then_some(place);
            end =
                end.min(if writes { self.cursors[place].run_end() } else { first.unwrap_or(end) });
        }
        Ok(Some(start..end))
    }

    fn fold(&mut self, section: &Section, count: u64) -> Result<&[u8], Error> {
        for &(left, right) in self.steps {
            match (self.holders[left], self.holders[right]) {
                (Some(left), Some(right)) => {
                    let pair = self.cursors.get_disjoint_mut([left, right]);
                    let [left, right] = pair.expect("a part is on one side only");
                    section.operator.apply(section.cell, left.cells(count)?, right.cells(count)?);
                }
                (None, moves_up) => self.holders[left] = moves_up,
                (Some(_), None) => {}
            }
        }
        let holder = self.holders[0].expect("some part has written every run");
        Ok(self.cursors[holder].cells(count)?)
    }
}
