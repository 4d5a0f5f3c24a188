//! The options that say which attempts count, and those that `resume` may change.

use clap::Args;
use gridspan_model::{
    job::{Acceptance, Allowances, Percentage},
    version::Since,
};

use super::{JobOptions, job::one};
use crate::Error;

/// The user's word on what would otherwise not be accepted.
#[derive(Args, Clone, Copy, Debug, Default)]
pub struct AllowanceOptions {
    /// The kernel may rightly write nothing for a chunk
    #[arg(long)]
    pub allow_empty: bool,
    /// The kernel looks for programs that it can do without
    #[arg(long)]
    pub allow_missing_programs: bool,
    /// The sites' own builds of the programs and libraries that the kernel uses are equivalent
    #[arg(long)]
    pub site_builds: bool,
}

/// What may change when a job is resumed. The job keeps the allowances that it had.
#[derive(Args, Clone, Copy, Debug, Default)]
pub struct ResumeOptions {
    /// Leave out up to N chunks that fail everywhere [default: as before]
    #[arg(long, value_name = "N")]
    pub skip_failed: Option<u64>,
    #[command(flatten)]
    pub allowed: AllowanceOptions,
}

impl AllowanceOptions {
    pub(crate) fn allowances(self) -> Allowances {
        Allowances {
            empty: self.allow_empty,
            missing_programs: Since(self.allow_missing_programs),
            site_builds: self.site_builds,
        }
    }

    pub(super) fn with(self, other: Self) -> Self {
        let both = self.allowances().with(other.allowances());
        Self {
            allow_empty: both.empty,
            allow_missing_programs: *both.missing_programs,
            site_builds: both.site_builds,
        }
    }
}

impl ResumeOptions {
    /// From the words that would follow `gridspan resume ID`.
    pub fn from_words(words: impl IntoIterator<Item = String>) -> Result<Self, Error> {
        super::from_words(words)
    }
}

pub(super) fn acceptance(options: &JobOptions) -> Result<Acceptance, Error> {
    if options.check.as_ref().is_some_and(|command| command.trim().is_empty()) {
        return Err(Error::Invalid("--check is empty: give a shell command".into()));
    }
    let verify = options.verify.as_deref().map(|text| one("--verify", text, percentage));
    Ok(Acceptance {
        allowed: options.allowed.allowances(),
        check: options.check.clone(),
        verify: verify.transpose()?,
    })
}

fn percentage(text: &str) -> Result<Percentage, String> {
    if text == "all" {
        return Ok(Percentage::ALL);
    }
    let percent = text.strip_suffix('%').unwrap_or(text).parse().ok();
    percent.and_then(Percentage::new).ok_or_else(|| "use a percentage above 0, or `all`".into())
}
