//! The values of the split's key in one file, by which a gather that lies in two files is found.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ChunkSet;

/// The values that a file's gathers have. A value has a number for each word of the key, and values
/// whose last numbers are consecutive take no room.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GatherKeys {
    /// Of the file's first gather, and of its last.
    pub first: Vec<i64>,
    pub last: Vec<i64>,
    /// The last numbers, each counted from the least that a word can have, by the numbers before.
    values: BTreeMap<Vec<i64>, ChunkSet>,
}

impl GatherKeys {
    /// From the values in the file's order. `None` if there are none.
    pub fn of(values: &[Vec<i64>]) -> Option<Self> {
        let mut sorted = Vec::from_iter(values);
        sorted.sort_unstable();
        let mut sets = BTreeMap::<_, ChunkSet>::new();
        for value in sorted {
            let (&last, before) = value.split_last()?;
            sets.entry(before.to_vec()).or_default().insert(place(last)..place(last) + 1);
        }
        Some(Self { first: values.first()?.clone(), last: values.last()?.clone(), values: sets })
    }

    /// A value that both have.
    pub fn shared_with(&self, other: &Self) -> Option<Vec<i64>> {
        self.values.iter().find_map(|(before, own)| {
            let others = other.values.get(before)?;
            let shared = own.ranges().find_map(|range| others.within(range).next())?;
            Some([&before[..], &[i64::MIN.wrapping_add_unsigned(shared.start)]].concat())
        })
    }

    /// Whether this word of the key, counted from 0, is ever other than 0.
    pub fn sets(&self, word: usize) -> bool {
        self.values.iter().any(|(before, lasts)| match before.get(word) {
            Some(&number) => number != 0,
            None => lasts.count() > 1 || !lasts.contains(place(0)),
        })
    }

    /// Adds the values of a later file.
    pub fn append(&mut self, later: &Self) {
        for (before, lasts) in &later.values {
            self.values.entry(before.clone()).or_default().extend(lasts.ranges());
        }
        self.last.clone_from(&later.last);
    }
}

fn place(number: i64) -> u64 {
    number.abs_diff(i64::MIN).min(u64::MAX - 1)
}
