//! A job's named results, and where they lie in its output.
//!
//! The cells of all results are numbered in one sequence, and their bytes lie end to end. So a job
//! still has one output a chunk, one combine tree and one saved digest.

use std::{collections::BTreeSet, ops::Range};

use serde::{Deserialize, Serialize};

use super::{Cell, Operator, Output};

/// One of the arrays that a job with several results computes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NamedResult {
    pub name: String,
    pub operator: Operator,
    pub cell: Cell,
    /// The last axis varies fastest. A single number has none.
    pub shape: Vec<u64>,
}

/// An array of which a kernel writes boxes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Boxed {
    pub cell: Cell,
    pub shape: Vec<u64>,
}

impl Boxed {
    /// As many as every release of NumPy takes.
    pub const MOST_AXES: usize = 32;

    pub fn is_sound(&self) -> bool {
        let bytes =
            self.shape.iter().try_fold(self.cell.bytes(), |bytes, &size| bytes.checked_mul(size));
        (1..=Self::MOST_AXES).contains(&self.shape.len()) && bytes.is_some_and(|bytes| bytes > 0)
    }
}

/// Consecutive cells of an output that have one type and one operator.
#[derive(Clone, Debug, PartialEq)]
pub struct Section {
    pub operator: Operator,
    pub cell: Cell,
    pub cells: Range<u64>,
    /// Where the first of them lies in the saved result.
    pub offset: u64,
}

/// All the cells of an output: at least one section, and no gaps.
#[derive(Clone, Debug, PartialEq)]
pub struct Sections(Vec<Section>);

impl NamedResult {
    /// Each is a file of its own at the client.
    pub const MOST: usize = 256;

    pub fn cells(&self) -> u64 {
        self.shape.iter().copied().fold(1, u64::saturating_mul)
    }

    /// Whether a job can have these results.
    pub fn are_sound(results: &[Self]) -> bool {
        let mut names = BTreeSet::new();
        (1..=Self::MOST).contains(&results.len())
            && results
                .iter()
                .all(|it| Self::is_name(&it.name) && names.insert(&it.name) && it.cells() > 0)
    }

    /// Whether it can name both a file and a variable.
    pub fn is_name(text: &str) -> bool {
        (1..=64).contains(&text.len())
            && text.chars().all(|it| it.is_ascii_alphanumeric() || it == '_')
    }
}

impl Output {
    /// `None` unless the job's result is cells.
    pub fn sections(&self) -> Option<Sections> {
        match self {
            &Self::Cells { operator, cell, cells, .. } => {
                Some(Sections::one(operator, cell, cells))
            }
            Self::Named { results, .. } => {
                Sections::of(results.iter().map(|it| (it.operator, it.cell, it.cells())))
            }
            Self::Traces { .. } | Self::Concat | Self::ConcatTraces(_) | Self::SortedTraces(..) => {
                None
            }
        }
    }

    /// What each of a job's `chunks` adds to the bytes that its site must send back, given the size
    /// of one output. The part that overlaps its neighbours' is combined before it leaves.
    pub fn returned_bytes(&self, output_bytes: u64, chunks: u64) -> u64 {
        match (self, self.sections()) {
            (Self::Traces { .. }, _) => 0,
            (_, Some(sections)) => output_bytes.min(sections.bytes() / chunks.max(1)),
            (_, None) => output_bytes,
        }
    }

    pub fn has_windows(&self) -> bool {
        matches!(self, Self::Cells { windows: true, .. } | Self::Named { windows: true, .. })
    }

    /// Where the result of this name is in what the job `id` saves.
    pub fn find(&self, id: &str, name: &str) -> Result<Range<u64>, String> {
        let named = self.named();
        if let Some((_, bytes)) = named.iter().find(|(result, _)| result.name == name) {
            return Ok(bytes.clone());
        }
        let names = Vec::from_iter(named.iter().map(|(result, _)| result.name.as_str())).join(", ");
        Err(match names.as_str() {
            "" => format!("job {id} has a single result, with no name: leave out `{name}`"),
            _ => format!("job {id} has no result `{name}`: name one of {names}"),
        })
    }

    /// Each named result, and where its bytes are in what the job saves. Other jobs have none.
    pub fn named(&self) -> Vec<(&NamedResult, Range<u64>)> {
        let Self::Named { results, .. } = self else { return Vec::new() };
        let sections = self.sections().into_iter().flat_map(|it| it.0);
        results.iter().zip(sections.map(|it| it.offset..it.offset_of(it.cells.end))).collect()
    }
}

impl Section {
    fn offset_of(&self, cell: u64) -> u64 {
        self.offset.saturating_add((cell - self.cells.start).saturating_mul(self.cell.bytes()))
    }
}

impl Sections {
    pub fn one(operator: Operator, cell: Cell, cells: u64) -> Self {
        Self(vec![Section { operator, cell, cells: 0..cells, offset: 0 }])
    }

    fn of(arrays: impl Iterator<Item = (Operator, Cell, u64)>) -> Option<Self> {
        let mut all = Vec::<Section>::new();
        for (operator, cell, count) in arrays {
            let (first, offset) =
                all.last().map_or((0, 0), |it| (it.cells.end, it.offset_of(it.cells.end)));
            all.push(Section { operator, cell, cells: first..first.saturating_add(count), offset });
        }
        (!all.is_empty()).then_some(Self(all))
    }

    pub fn all(&self) -> &[Section] {
        &self.0
    }

    /// The section that has this cell, or else the last.
    pub fn at(&self, cell: u64) -> &Section {
        &self.0[self.0.partition_point(|it| it.cells.end <= cell).min(self.0.len() - 1)]
    }

    /// Where a cell lies in the saved result.
    pub fn offset_of(&self, cell: u64) -> u64 {
        self.at(cell).offset_of(cell)
    }

    /// The cell that has this byte of the saved result. Past the end, so is the cell.
    pub fn cell_at(&self, offset: u64) -> u64 {
        let section = &self.0[self.0.partition_point(|it| it.offset <= offset) - 1];
        section.cells.start + (offset - section.offset) / section.cell.bytes()
    }

    pub fn cells(&self) -> u64 {
        self.at(u64::MAX).cells.end
    }

    pub fn bytes(&self) -> u64 {
        self.offset_of(self.cells())
    }
}
