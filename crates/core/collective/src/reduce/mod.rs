//! Reductions: each stripe goes to one owner site, which combines the sites' values in a fixed
//! order and sends the result to the sites that take it.
//!
//! Cost: two wide-area steps, pipelined. A site that owns nothing sends each byte once and receives
//! what it takes once, both at the same time. Owners follow the links; the bits never do.

mod owners;
mod prefix;
mod stage;

pub use self::{
    owners::{Member, OwnerPicker, shares},
    prefix::{Grouping, Prefixes, Segments},
    stage::{GroupedTree, Stage, WrongLength},
};
