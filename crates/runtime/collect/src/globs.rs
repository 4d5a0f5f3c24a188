//! Which of a kernel's files are collected.

use std::path::Path;

use glob::{MatchOptions, Pattern};

use crate::RESERVED;

const AS_IN_A_SHELL: MatchOptions = MatchOptions {
    case_sensitive: true,
    require_literal_separator: true,
    require_literal_leading_dot: true,
};

/// The patterns of `--collect`.
#[derive(Clone, Default)]
pub struct Globs(Vec<Pattern>);

impl Globs {
    pub fn new(globs: &[String]) -> Result<Self, String> {
        let pattern = |glob: &String| Pattern::new(glob).map_err(|error| error.msg.to_owned());
        globs.iter().map(pattern).collect::<Result<_, _>>().map(Self)
    }

    /// Checks a glob as the user wrote it, and spells it as [`new`](Self::new) expects.
    pub fn normalised(text: &str) -> Result<String, String> {
        let parts = Vec::from_iter(text.split('/').filter(|part| !["", "."].contains(part)));
        if text.starts_with(['/', '~']) || parts.contains(&"..") {
            return Err("a glob begins in the kernel's working folder, and stays inside it".into());
        }
        if parts.is_empty() {
            return Err("give a glob, such as 'results/*', or '*' for all files".into());
        }
        if text.contains(['{', '$']) {
            return Err("only *, ?, ** and [..] are expanded: use those, or several globs".into());
        }
        let glob = parts.join("/");
        Self::new(std::slice::from_ref(&glob)).map(|_| glob)
    }

    /// Whether a glob matches this relative path, or a folder that it lies in.
    pub(crate) fn take(&self, path: &Path) -> bool {
        self.reach(path, AS_IN_A_SHELL)
    }

    /// Whether a glob would match this path, or a folder that it lies in, if no name began with a dot.
    pub(crate) fn pass_over(&self, path: &Path) -> bool {
        self.reach(path, MatchOptions { require_literal_leading_dot: false, ..AS_IN_A_SHELL })
    }

    fn reach(&self, path: &Path, options: MatchOptions) -> bool {
        let matches = |path: &Path| {
            let text = path.to_string_lossy();
            !text.is_empty() && self.0.iter().any(|glob| glob.matches_with(&text, options))
        };
        !path.as_os_str().as_encoded_bytes().starts_with(RESERVED.as_bytes())
            && path.ancestors().any(matches)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn name_hidden_files(&self) -> bool {
        self.0.iter().any(|glob| glob.as_str().starts_with('.'))
    }
}
