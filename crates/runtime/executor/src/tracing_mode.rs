//! How a job's kernels run on one host once tracing has disturbed one of them.
//!
//! Traced kernels get a folder's names in the order of their bytes. Those that follow must get that order
//! too if the job lists folders. Otherwise they are spared it, since a signal can interrupt such a listing.

use crate::sandbox::Sightings;

/// How a kernel runs.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Mode {
    #[default]
    Traced,
    /// Untraced, with folders' names in the order that traced kernels get.
    Sorted,
    Untouched,
}

/// Chooses the [`Mode`] of one job's kernels.
#[derive(Default)]
pub struct Tracing {
    mode: Mode,
    has_listed: bool,
}

impl Tracing {
    pub fn mode(&self) -> Mode {
        self.mode
    }

    /// For an attempt that has ended: whether it must be made again, in the mode that holds now.
    pub fn spoils(&mut self, seen: &Sightings) -> bool {
        self.has_listed |= seen.has_listed;
        if seen.is_disturbed && self.mode == Mode::Traced {
            self.mode = if self.has_listed { Mode::Sorted } else { Mode::Untouched };
        }
        seen.is_disturbed || seen.has_listed && self.mode == Mode::Untouched
    }
}
