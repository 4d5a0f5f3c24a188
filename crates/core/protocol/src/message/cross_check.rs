//! What sites and the scheduler say to find a host whose kernel exits 0 without doing its work.

use std::{collections::BTreeMap, time::Duration};

use gridspan_model::{Chunk, Fingerprint, Site};
use serde::{Deserialize, Serialize};

/// Ends the reason why a job failed, if its saved partials may be wrong. No other job inherits them.
pub const TAINTED: &str = "run the job again under another id, with --sites or once that is mended";

/// What a site may do with the outputs that its nodes hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Clearance {
    /// Keep them, since there is nothing to compare them with yet.
    #[default]
    Undecided,
    /// Release those that are not empty and took this long, and those that a check vouches for.
    IfSlowerThan(Duration),
    /// Keep them until a comparison between sites has a verdict.
    Doubted,
    /// Release them, since no site does better than to write nothing.
    Released,
    Discard,
}

/// One output, as far as it is needed for a comparison.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Specimen {
    pub chunk: Chunk,
    pub took: Duration,
    pub fingerprint: Fingerprint,
    /// As in [`Computed`](super::Computed).
    #[serde(default)]
    pub build: u64,
}

/// What a site's outputs have been like.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outputs {
    /// The mean time for a full one, over its chunk's cost. Each host counts once.
    pub mean: Duration,
    /// All of them are empty.
    pub are_empty: bool,
    /// A full one that took about that time, or else the first.
    pub specimen: Specimen,
}

/// The output by which sites judge their hosts. A host that is doubted computes its chunk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reference {
    /// Tells it from the job's other references.
    pub number: u64,
    pub specimen: Specimen,
    /// An output that takes less time than this, over its chunk's cost, is doubted.
    pub least: Duration,
    pub ruling: Ruling,
}

/// What it means if a host's output differs from the [`Reference`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ruling {
    /// Either may be wrong.
    Open,
    /// Most sites agree with the reference, so the host is wrong.
    Upheld,
    /// The kernel's values are not repeatable. A right output has about this many, or more.
    Random { length: u64 },
}

/// What a job's cross-check has shown, as the log keeps it for the next scheduler, and for a job
/// that takes over the work.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Precedent {
    /// The witness, and its output.
    pub reference: Option<(Site, Reference)>,
    /// One for each site whose work may have been combined.
    pub warrants: BTreeMap<Site, Warrant>,
}

/// The best output that a site's released work is known to be as good as.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Warrant {
    /// `None` if that output is empty.
    pub took: Option<Duration>,
    pub build: u64,
    /// No other site's work has been released beside it.
    pub is_alone: bool,
    /// An earlier leader or an earlier job released some, so the site cannot check that any more.
    pub is_forgotten: bool,
}

/// What a site has found out about its hosts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    /// How many outputs wait for evidence.
    pub withheld: u64,
    /// The number of the reference that the rest is about.
    pub reference: Option<u64>,
    /// Some host's work waits for evidence.
    pub has_doubts: bool,
    /// Some of that work was released before there was reason to doubt it.
    pub doubts_released: bool,
    /// A host that was doubted has passed its check.
    pub has_passed: bool,
    /// An output that differs from the reference, while the ruling is open.
    pub dissent: Option<Specimen>,
    /// Why a host was last set aside.
    pub set_aside: Option<String>,
    /// Work of a host that was set aside had been released without evidence.
    pub is_tainted: bool,
    /// Too few of the site's hosts have given outputs to say what is usual.
    #[serde(default)]
    pub awaits_hosts: bool,
    /// A host that has yet to give an output is using the processor for one.
    #[serde(default)]
    pub is_computing: bool,
    /// The kernel has written to its standard error, and exited with 0.
    #[serde(default)]
    pub has_stderr: bool,
    /// False from a gateway of an earlier build, which judges no hosts.
    #[serde(default)]
    pub is_given: bool,
}

/// An order to compute a chunk only to compare its output.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Check {
    /// Tells it from the job's other checks.
    pub number: u64,
    pub chunk: Chunk,
}

/// A site's answer to a [`Check`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    pub check: Check,
    /// `None` if the kernel failed again and again.
    pub specimen: Option<Specimen>,
}
