//! The values of the split's key in one file, by which a gather that lies in two files is found.

use serde::{Deserialize, Serialize};

use crate::ChunkSet;

/// The values that a file's gathers have. Consecutive ones take no room.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GatherKeys {
    /// Of the file's first gather, and of its last.
    pub first: i64,
    pub last: i64,
    /// Each counted from the least that a key can have.
    values: ChunkSet,
}

impl GatherKeys {
    /// From the values in the file's order. `None` if there are none.
    pub fn of(values: &[i64]) -> Option<Self> {
        let mut places =
            Vec::from_iter(values.iter().map(|it| it.abs_diff(i64::MIN).min(u64::MAX - 1)));
        places.sort_unstable();
        let set = places.into_iter().map(|place| place..place + 1).collect();
        Some(Self { first: *values.first()?, last: *values.last()?, values: set })
    }

    /// A value that both have.
    pub fn shared_with(&self, other: &Self) -> Option<i64> {
        let shared = self.values.ranges().find_map(|range| other.values.within(range).next())?;
        Some(i64::MIN.wrapping_add_unsigned(shared.start))
    }

    /// Adds the values of a later file.
    pub fn append(&mut self, later: &Self) {
        self.values.extend(later.values.ranges());
        self.last = later.last;
    }
}
