//! What sites and the scheduler say to find a site whose kernel exits 0 without doing its work.

use std::time::Duration;

use gridspan_model::{Chunk, Fingerprint};
use serde::{Deserialize, Serialize};

/// Ends the reason why a job failed, if its saved partials may be wrong. It is not resumed.
pub const TAINTED: &str = "run the job again under another id, with --sites or once that is mended";

/// What a site may do with the outputs that its nodes hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Clearance {
    /// Keep them, since there is nothing to compare them with yet.
    #[default]
    Undecided,
    /// Release them if they are not empty, and took this long on average.
    IfSlowerThan(Duration),
    /// Keep them until a cross-check has a verdict.
    Doubted,
    /// Release them: they may be combined and uploaded from now on.
    Released,
    Discard,
}

/// One output, as far as it is needed for a comparison.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Specimen {
    pub chunk: Chunk,
    pub took: Duration,
    pub fingerprint: Fingerprint,
}

/// What a site's outputs have been like.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outputs {
    /// The mean time for one, over its chunk's cost.
    pub mean: Duration,
    /// All of them are empty, or the last few.
    pub are_empty: bool,
    /// The first that is not empty, or else the first.
    pub specimen: Specimen,
}

/// An order to compute a chunk only to compare its output.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Check {
    /// Tells it from the job's other checks.
    pub number: u64,
    pub chunk: Chunk,
}

/// A site's answer to a [`Check`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    pub check: Check,
    /// `None` if the kernel failed again and again.
    pub specimen: Option<Specimen>,
}
