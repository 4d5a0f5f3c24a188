//! Which partials have a home: one replica at another site, which no other replica copies them from.
//!
//! Work survives the loss of a site once two sites have it. The node that made a partial keeps it,
//! so a single replica elsewhere will do. That replica writes the partial once, and makes the tiles
//! that it touches. A site's leader and the replicas judge each partial by its size alone, so they
//! agree on who sees to its second copy. `journal/one-home-for-a-partial.md` has the figures.

use gridspan_model::{job::Divisible, tiles::BLOCK_BYTES};
use gridspan_protocol::message::{LARGE_BYTES, is_tiled};

/// A result is heavy if it is larger than this part of its survey.
const PARTS_OF_SURVEY: u64 = 16;

/// The rule for one job. By default no partial has a home.
#[derive(Clone, Copy, Default)]
pub struct Homes {
    /// `None` if none of the job's partials has a home.
    result_bytes: Option<u64>,
    /// The result is heavy, so its partials go to their own site's replica.
    pub are_local: bool,
}

impl Homes {
    /// The partials of a series are for later jobs, so all reducers keep them. Those of a heavy
    /// result stay at their own site, since one more crossing would delay the job's chunks.
    pub fn of(work: &Divisible) -> Self {
        let result_bytes = work.output.sections().map(|sections| sections.bytes());
        let result_bytes =
            result_bytes.filter(|&bytes| work.series.is_none() && bytes >= LARGE_BYTES);
        Self {
            result_bytes: result_bytes.filter(|_| !is_heavy(work)),
            are_local: result_bytes.is_some() && is_heavy(work),
        }
    }

    /// Whether any of the job's partials can have a home.
    pub fn are_used(self) -> bool {
        self.result_bytes.is_some()
    }

    /// Whether a partial of this size has a home. A small one costs less to copy whole than to fetch
    /// in slices. A wide one shares its tiles with many others, so its slices cross the links anyway.
    pub fn takes(self, partial_bytes: u64) -> bool {
        self.are_used()
            && partial_bytes > BLOCK_BYTES
            && !is_tiled(partial_bytes, self.result_bytes)
    }
}

/// Whether the result is so much of the job's traffic that second copies would delay its chunks.
pub fn is_heavy(work: &Divisible) -> bool {
    let sections = work.output.sections();
    sections.is_some_and(|sections| sections.bytes() > work.survey.bytes() / PARTS_OF_SURVEY)
}
