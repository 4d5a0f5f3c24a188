//! Shows a job's kernels, at every site, one read-only copy of the submitter's site's exports and
//! `readable` folders.
//!
//! ```text
//! kernel -> Linux -> Mounts -> View -> node's Cache -> site's Cache -> origin's Cache -> exports
//! ```
//!
//! Each [`Cache`] remembers whole listings and blocks for one job, and may forget them. Only the
//! [pins](gridspan_protocol::pins) that a [`View`] takes, once the log has them, keep versions apart.
//! Linux keeps names, absent names and pages for as long as the mount lasts, and opens a file without
//! asking. So a kernel's second use of a file costs what it would on a local disk.

mod bounds;
mod cache;
mod facts;
mod fuse;
mod mounts;
mod own;
mod tree;
mod view;

pub use self::{
    bounds::Bounds,
    cache::{Cache, Upstream},
    facts::first_broken,
    mounts::Mounts,
    own::{absent, first_that_differs_here},
    view::View,
};
