//! The options that say which attempts count, and those that `resume` may change.

use clap::Args;
use gridspan_model::job::{Acceptance, Allowances, Percentage};

use super::{
    JobOptions, Location,
    job::{one, send},
};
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
    /// Kernels see each site's own exports and readable folders, and not your site's. Nodes then need no FUSE
    #[arg(long)]
    pub site_files: bool,
}

/// What may change when a job is resumed. The job keeps the allowances that it had.
#[derive(Args, Clone, Copy, Debug, Default)]
pub struct ResumeOptions {
    /// Leave out up to N chunks that fail everywhere [default: as before]
    #[arg(long, value_name = "N")]
    pub skip_failed: Option<u64>,
    /// Fail once N more attempts have failed [default: as before]
    #[arg(long, value_name = "N")]
    pub max_failures: Option<std::num::NonZeroU64>,
    #[command(flatten)]
    pub allowed: AllowanceOptions,
}

impl AllowanceOptions {
    pub(crate) fn allowances(self) -> Allowances {
        Allowances {
            empty: self.allow_empty,
            missing_programs: self.allow_missing_programs,
            site_builds: self.site_builds,
            site_files: self.site_files,
        }
    }

    pub(super) fn with(self, other: Self) -> Self {
        let both = self.allowances().with(other.allowances());
        Self {
            allow_empty: both.empty,
            allow_missing_programs: both.missing_programs,
            site_builds: both.site_builds,
            site_files: both.site_files,
        }
    }
}

impl ResumeOptions {
    /// From the words that would follow `gridspan resume ID`.
    pub fn from_words(words: impl IntoIterator<Item = String>) -> Result<Self, Error> {
        super::from_words(words)
    }
}

/// Splits a check that begins with a program's path into that and the rest.
fn split_program(check: &str) -> Option<(&str, &str)> {
    let check = check.trim_start();
    let (word, rest) =
        check.split_at(check.find([' ', '\t', '\n', ';', '|', '&']).unwrap_or(check.len()));
    let is_plain = !word.contains(['{', '$', '=', '"', '\'', '(', '<', '>', '`', '~']);
    (is_plain && word.contains('/')).then_some((word, rest))
}

/// A check's program is added to `files` if it is named by a path, as a kernel's is.
pub(super) fn acceptance(
    options: &JobOptions,
    files: &mut Vec<(String, Location)>,
) -> Result<Acceptance, Error> {
    if options.check.as_ref().is_some_and(|command| command.trim().is_empty()) {
        return Err(Error::Invalid("--check is empty: give a shell command".into()));
    }
    let verify = options.verify.as_deref().map(|text| one("--verify", text, percentage));
    let check = match options.check.as_deref().and_then(split_program) {
        Some((path, rest)) => {
            let path = options.check_folder.join(path);
            Some(format!("\"{{{}}}\"{rest}", send("--check", &path.to_string_lossy(), files)?))
        }
        None => options.check.clone(),
    };
    Ok(Acceptance { allowed: options.allowed.allowances(), check, verify: verify.transpose()? })
}

fn percentage(text: &str) -> Result<Percentage, String> {
    if text == "all" {
        return Ok(Percentage::ALL);
    }
    let percent = text.strip_suffix('%').unwrap_or(text).parse().ok();
    percent.and_then(Percentage::new).ok_or_else(|| "use a percentage above 0, or `all`".into())
}
