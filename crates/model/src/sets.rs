//! An experiment, for the simulator only: partials named by any set of chunks.
//!
//! A real name would carry its set. Here it is an index into a table that all the simulated
//! processes share, so that the messages and the drivers stay as they are.

use std::{cell::RefCell, env, sync::LazyLock};

use crate::{ChunkSet, PartialId, Tree};

const LEVEL: u8 = u8::MAX;

thread_local!(static SETS: RefCell<Vec<ChunkSet>> = const { RefCell::new(Vec::new()) });

fn setting(name: &str, default: f64) -> f64 {
    env::var(name).map_or(default, |text| text.parse().expect("a setting is a number"))
}

/// How many times wider an accumulator is than a kernel's output.
pub static WIDTH: LazyLock<f64> = LazyLock::new(|| setting("EXACT_WIDTH", 1.0));
/// A site saves its sum when it holds this many chunks; with 0, by the fixed tree's rule.
pub static SAVE_EVERY: LazyLock<u64> = LazyLock::new(|| setting("EXACT_SAVE_EVERY", 0.0) as u64);
/// With 1, blocks are dealt small, whatever the output's size; with 0, as for the fixed tree.
pub static SMALL_BLOCKS: LazyLock<bool> =
    LazyLock::new(|| setting("EXACT_SMALL_BLOCKS", 0.0) > 0.0);

pub fn name(chunks: ChunkSet) -> PartialId {
    SETS.with_borrow_mut(|sets| {
        sets.push(chunks);
        PartialId { level: LEVEL, index: sets.len() as u64 - 1 }
    })
}

pub fn named(id: PartialId) -> Option<ChunkSet> {
    (id.level == LEVEL).then(|| SETS.with_borrow(|sets| sets.get(id.index as usize).cloned()))?
}

impl Tree {
    pub fn knows(self, id: PartialId) -> bool {
        self.has(id) || named(id).is_some()
    }

    pub fn chunks_of(self, id: PartialId) -> ChunkSet {
        named(id).unwrap_or_else(|| self.span(id).into())
    }
}
