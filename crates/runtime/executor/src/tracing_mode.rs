//! How a job's kernels run on one host once tracing has disturbed one of them.
//!
//! Traced kernels get a folder's names in the order of their bytes. Those that follow must get that order
//! too if the job lists folders. Otherwise they are spared it, since a signal can interrupt such a listing.

use crate::{Error, Runner, sandbox::Sightings};

pub(crate) const CUT_LISTING: &str =
    "a signal may have cut the kernel's listing of a folder short. Give its handlers SA_RESTART";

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
    /// Work that may count has been done with sorted names, so none may be done without.
    has_used_order: bool,
}

impl Tracing {
    pub fn mode(&self) -> Mode {
        self.mode
    }

    /// For an attempt of this runner that has ended: whether it must be made again, in the mode that holds now.
    pub fn spoils(
        &mut self,
        runner: &Runner,
        seen: &Sightings,
        ran: &Result<String, Error>,
    ) -> bool {
        let has_sorted = seen.has_listed || runner.mode() == Mode::Sorted;
        self.has_listed |= seen.has_listed;
        if seen.is_disturbed && self.mode == Mode::Traced {
            self.mode = if self.has_listed { Mode::Sorted } else { Mode::Untouched };
        }
        let is_cut = matches!(ran, Err(Error::Kernel(why)) if why.starts_with(CUT_LISTING));
        if is_cut && !self.has_used_order {
            self.mode = Mode::Untouched;
        }
        let is_spoilt = seen.is_disturbed || has_sorted && self.mode == Mode::Untouched;
        self.has_used_order |= has_sorted && !is_spoilt && ran.is_ok();
        is_spoilt
    }
}

impl Runner {
    pub fn mode(&self) -> Mode {
        match (self.is_traced(), self.setup.policy.sorts_names) {
            (true, _) => Mode::Traced,
            (false, true) => Mode::Sorted,
            (false, false) => Mode::Untouched,
        }
    }
}
