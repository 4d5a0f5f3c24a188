//! SEG-Y (revisions 0 to 2.1) and SU files, as far as a runtime needs to understand them.
//!
//! - [`scan`] divides a survey into chunks of whole traces without rewriting it. A chunk is a byte
//!   range; with [`chunk_headers`] in front of it, it is a valid file.
//! - [`separate`] splits a file's samples from everything else, so that they can be summed as a
//!   plain array, and [`join`] puts the two together again. [`revive`] keeps a sum's live traces live.
//! - [`positions`] and [`body`] tell whether two files can be summed, or made into one.
//!
//! Everything streams, and no input causes a panic.

mod error;
mod ibm;
mod key;
mod likeness;
mod meaning;
mod midpoints;
mod order;
mod reading;
mod samples;
mod scalars;
mod scan;
mod segy;
mod su;
mod summary;
mod text;
mod traces;

pub use error::Error;
pub use key::{Key, Value};
pub use likeness::{Body, are_alike, begins_as_segy, body, positions, with_traces_of};
pub use samples::{Separated, has_dead_traces, join, revive, separate};
pub use scan::{By, Layout, Run, Scanned, each_trace, first_key, scan, scan_fully};
pub use segy::{ChunkHeaders, chunk_headers};
pub use summary::{Summary, summarise};
pub use traces::Format;
