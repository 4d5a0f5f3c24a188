//! What a user has said about which attempts count.

use serde::{Deserialize, Serialize};

use crate::Chunk;

/// The options that decide whether an attempt's output counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    pub allowed: Allowances,
    /// A shell command that gets each attempt's output as its standard input, and must exit with 0.
    pub check: Option<String>,
    /// How many of the chunks are computed twice, and must agree.
    pub verify: Option<Percentage>,
}

/// The user's word on what would otherwise not be accepted. A resumed job may gain any of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowances {
    /// The kernel may rightly write nothing.
    pub empty: bool,
    /// The kernel looks for programs that it can do without.
    pub missing_programs: bool,
    /// The sites' own builds of the programs and libraries that it uses are equivalent.
    pub site_builds: bool,
    /// The kernel sees each site's own exports and `readable` folders, and has no view.
    #[serde(default)]
    pub site_files: bool,
}

impl Allowances {
    /// What either allows.
    pub fn with(self, other: Self) -> Self {
        Self {
            empty: self.empty || other.empty,
            missing_programs: self.missing_programs.max(other.missing_programs),
            site_builds: self.site_builds || other.site_builds,
            site_files: self.site_files || other.site_files,
        }
    }
}

/// A part of a job's chunks: more than none, and at most all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Percentage {
    millionths: u32,
}

impl Percentage {
    const MILLION: u32 = 1_000_000;
    pub const ALL: Self = Self { millionths: Self::MILLION };

    pub fn new(percent: f64) -> Option<Self> {
        let millionths = (percent * 1e4).round().max(1.0) as u32;
        (percent > 0.0 && percent <= 100.0).then_some(Self { millionths })
    }

    /// Whether this chunk is in it. Those that are begin with the first, and are evenly spaced.
    pub fn includes(self, chunk: Chunk) -> bool {
        self.of(chunk + 1) > self.of(chunk)
    }

    /// How many of `count` chunks it is, rounded up.
    fn of(self, count: u64) -> u64 {
        let millionths = u128::from(self.millionths.min(Self::MILLION));
        (u128::from(count) * millionths).div_ceil(Self::MILLION.into()) as u64
    }
}
