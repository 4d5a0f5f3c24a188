//! Chunks that no gateway of the site could hold. The site gives them up, so the scheduler tries them at
//! the others, and condemns those that fit nowhere.

use std::{collections::BTreeMap, ops::Range};

use gridspan_model::{Chunk, ChunkSet};
use gridspan_protocol::message::{FailureCause, GivenUp};

/// Each has its reason in the report. The rest follow as these are settled.
const MOST_REPORTED: usize = 32;

/// Those chunks, each with the reason.
#[derive(Default)]
pub struct Oversized(BTreeMap<Chunk, String>);

impl Oversized {
    pub fn insert(&mut self, chunk: Chunk, why: String) {
        self.0.insert(chunk, why);
    }

    /// These chunks have been saved or condemned.
    pub fn settle(&mut self, chunks: Range<Chunk>) {
        self.0.extract_if(chunks, |_, _| true).for_each(drop);
    }

    pub fn chunks(&self) -> ChunkSet {
        self.0.keys().map(|&chunk| chunk..chunk + 1).collect()
    }

    pub fn given_up(&self) -> impl Iterator<Item = (Chunk, GivenUp)> {
        self.0.iter().take(MOST_REPORTED).map(|(&chunk, why)| {
            let last = Some(why.clone());
            (chunk, GivenUp { nodes: 1, is_conclusive: true, cause: FailureCause::TooLarge, last })
        })
    }
}
