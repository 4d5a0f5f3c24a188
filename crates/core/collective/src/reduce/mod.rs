//! The order of a reduction: which values are combined with which. Nothing here depends on the
//! links, so no measurement can change a bit. [`crate::plan`] chooses only where that happens.

mod ascent;
mod interleaving;
mod prefix;
mod sites;
mod stage;

pub use self::{
    ascent::{Ascent, BATCH_STRIPES},
    interleaving::interleaving_stride,
    prefix::{Grouping, Prefixes, Segments},
    sites::{Merges, runs_of_sites, split_of},
    stage::{GroupedTree, Stage, WrongLength},
};
