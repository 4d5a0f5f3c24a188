//! What users learn of an input's chunks from their trace headers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// What some words of the trace headers hold in each chunk, in the chunks' order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Headers {
    /// How many traces each chunk has.
    pub traces: Vec<u64>,
    /// By a word's name: its value in each chunk's first trace, and its least and greatest there.
    pub words: BTreeMap<String, Vec<[f64; 3]>>,
}

impl Headers {
    /// Chunks times words. With more, an answer would take too much of a gateway's memory.
    pub const MOST_VALUES: u64 = 1 << 23;

    /// Refuses to sum up so many words of so many chunks.
    pub fn require_room(chunks: u64, words: usize) -> Result<(), String> {
        match chunks.saturating_mul(words as u64) {
            ..=Self::MOST_VALUES => Ok(()),
            _ => Err(format!(
                "its headers would be over {} values: ask for fewer words, or split it more coarsely",
                Self::MOST_VALUES
            )),
        }
    }

    /// Adds the chunks that follow, which have the same words.
    pub fn append(&mut self, later: Self) {
        self.traces.extend(later.traces);
        for (word, values) in later.words {
            self.words.entry(word).or_default().extend(values);
        }
    }
}
