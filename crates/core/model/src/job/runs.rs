//! A sequence of numbers that mostly count up by one, in which any entry is found quickly.

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};

/// Numbers in some order, kept as runs of consecutive ones.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub(super) struct Runs(Arc<[IndexedRun]>);

#[derive(Clone, Copy, Debug, PartialEq)]
struct IndexedRun {
    first_number: u64,
    first_index: u64,
    length: u64,
}

impl Runs {
    /// How many numbers it has.
    pub fn count(&self) -> u64 {
        self.0.last().map_or(0, |last| last.first_index + last.length)
    }

    pub fn ranges(&self) -> impl ExactSizeIterator<Item = Range<u64>> {
        self.0.iter().map(|run| run.first_number..run.first_number + run.length)
    }

    /// The numbers at these indices, in the sequence's order.
    pub fn at(&self, indices: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let first = self.0.partition_point(|run| run.first_index + run.length <= indices.start);
        let touched = self.0[first..].iter().take_while(move |run| run.first_index < indices.end);
        touched.map(move |run| {
            let skipped = indices.start.saturating_sub(run.first_index);
            let reached = run.length.min(indices.end - run.first_index);
            run.first_number + skipped..run.first_number + reached
        })
    }

    pub fn get(&self, index: u64) -> Option<u64> {
        self.at(index..index.saturating_add(1)).next().map(|numbers| numbers.start)
    }

    /// This looks at every run.
    pub fn index_of(&self, number: u64) -> Option<u64> {
        self.0.iter().find_map(|run| {
            let offset = number.checked_sub(run.first_number)?;
            (offset < run.length).then(|| run.first_index + offset)
        })
    }
}

impl FromIterator<Range<u64>> for Runs {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        let mut runs = Vec::<IndexedRun>::new();
        let mut count = 0;
        for range in ranges {
            // Ranges from a peer may overlap, and then their lengths may add up to anything.
            let length = range.end.saturating_sub(range.start).min(u64::MAX - count);
            match runs.last_mut() {
                _ if length == 0 => {}
                Some(last) if last.first_number + last.length == range.start => {
                    last.length += length;
                }
                _ => {
                    runs.push(IndexedRun { first_number: range.start, first_index: count, length })
                }
            }
            count += length;
        }
        Self(runs.into())
    }
}

/// Each run travels as its first number and its length.
impl From<Vec<(u64, u64)>> for Runs {
    fn from(runs: Vec<(u64, u64)>) -> Self {
        runs.into_iter().map(|(first, length)| first..first.saturating_add(length)).collect()
    }
}

impl From<Runs> for Vec<(u64, u64)> {
    fn from(runs: Runs) -> Self {
        runs.0.iter().map(|run| (run.first_number, run.length)).collect()
    }
}
