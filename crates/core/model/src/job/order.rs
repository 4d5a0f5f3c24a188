//! The order of the combine tree's leaves.
//!
//! The tree joins only neighbours in its order, and a sum is small only if its chunks are neighbours
//! on the map. So a job may take its chunks in the order of their [`Places`]. Its manifest then lists
//! them in that order, and only the numbers that users and kernels know tell of the survey's.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Places, places::patch_chunks, runs::Runs};
use crate::{Chunk, ChunkSet};

/// What a job's order follows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum OrderedBy {
    /// The survey, because the job or its series is of a release that knew no other order.
    #[default]
    Unstated,
    Survey,
    /// The places of `--place`, or the boxes of `--crop`.
    GivenPlaces,
    /// The traces' midpoints, which are read again whenever the input is listed.
    Midpoints,
}

/// Which of a job's chunks each leaf is. A chunk's **position** counts the job's chunks in the
/// survey's order, so it is the chunk's number unless the job runs on a subset.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Order {
    pub by: OrderedBy,
    /// Of each leaf. Empty if the leaves are in the survey's order.
    positions: Runs,
}

impl Order {
    /// An order rides in the job's description, and this keeps it near a megabyte. A survey whose
    /// neighbouring chunks mostly lie near each other has a few thousand, whatever its size.
    pub const MOST_RUNS: usize = 1 << 18;

    /// The survey's own order, or one that has yet to be worked out.
    pub fn plain(by: OrderedBy) -> Self {
        Self { by, positions: Runs::default() }
    }

    /// Of the `chosen` chunks, or of all that have a place.
    pub fn along(places: &Places, chosen: Option<&ChunkSet>, by: OrderedBy) -> Self {
        let all = ChunkSet::from(0..places.count());
        let numbers = Vec::from_iter(chosen.unwrap_or(&all).within(0..places.count()).flatten());
        let positions = places.along_curve(&numbers).into_iter();
        let positions: Runs = positions.map(|position| position..position + 1).collect();
        let runs = positions.ranges().len();
        match runs {
            2..=Self::MOST_RUNS => Self { by, positions },
            _ => Self::plain(by),
        }
    }

    /// Whether the leaves are in the survey's order.
    pub fn is_plain(&self) -> bool {
        self.positions.count() == 0
    }

    /// Whether both put the same chunks at the same leaves, for whatever reason.
    pub fn agrees_with(&self, other: &Self) -> bool {
        self.positions == other.positions
    }

    /// Whether it has each of so many chunks once. Ask before using one that came from a peer.
    pub fn fits(&self, chunks: u64) -> bool {
        self.is_plain()
            || self.runs().len() <= Self::MOST_RUNS
                && self.positions.count() == chunks
                && ChunkSet::from_iter(self.runs()) == (0..chunks).into()
    }

    /// The leaves' positions, as runs of consecutive ones. A plain order has none.
    pub fn runs(&self) -> impl ExactSizeIterator<Item = Range<u64>> {
        self.positions.ranges()
    }

    /// Puts something that is known of each of the job's chunks, in the survey's order, into the
    /// leaves'. Nothing comes back unless it is known of all.
    pub fn arrange<T: Clone>(&self, by_position: Vec<T>) -> Vec<T> {
        if self.is_plain() {
            return by_position;
        }
        if by_position.len() as u64 != self.positions.count() {
            return Vec::new();
        }
        self.runs().flatten().map(|position| by_position[position as usize].clone()).collect()
    }

    /// The leaves lie in aligned patches of the map with so many chunks, each in the survey's order.
    pub fn patch_chunks(&self) -> u64 {
        patch_chunks(self.positions.count() as usize) as u64
    }

    /// A leaf's position.
    pub fn position_of(&self, chunk: Chunk) -> u64 {
        self.positions.get(chunk).unwrap_or(chunk)
    }

    pub(super) fn chunk_at(&self, position: u64) -> Chunk {
        self.positions.index_of(position).unwrap_or(position)
    }

    pub(super) fn positions_of(&self, chunks: &ChunkSet) -> ChunkSet {
        match self.is_plain() {
            true => chunks.clone(),
            false => chunks.ranges().flat_map(|range| self.positions.at(range)).collect(),
        }
    }
}
