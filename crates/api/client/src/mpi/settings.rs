//! Finds the files of settings in the user's home that ranks will not see.
//!
//! A library that misses its settings, as PETSc may miss `~/.petscrc`, carries on with its defaults.
//! Nothing tells which files a program will look for, so they are recognised by their names.

use std::{
    fs,
    path::{Path, PathBuf},
};

use gridspan_storage::base::CREDENTIALS;

/// Every `.NAMErc` counts but those of these shells, editors and tools, which compute nothing.
const INTERACTIVE: [&str; 28] = [
    "ack", "bash", "conda", "csh", "curl", "emacs", "env", "ex", "gem", "input", "irb", "ksh",
    "mail", "mamba", "mutt", "nano", "npm", "nvm", "pylint", "pypi", "screen", "sh", "tcsh", "vim",
    "wget", "xinit", "yarn", "zsh",
];

/// Settings that can change a result, and that are named otherwise.
const OTHERS: [&str; 4] = [".Renviron", ".Rprofile", ".config/dask", ".julia/config"];

/// Their names in `home`, less those that lie in the `shared` files and folders.
pub(super) fn unseen_settings(home: &Path, shared: &[PathBuf]) -> Vec<String> {
    let entries = fs::read_dir(home).into_iter().flatten().flatten();
    let mut names = Vec::from_iter(entries.flat_map(|entry| entry.file_name().into_string()));
    names.retain(|name| {
        let program = name.strip_prefix('.').and_then(|rest| rest.strip_suffix("rc"));
        program.is_some_and(|program| !INTERACTIVE.contains(&program))
            && !CREDENTIALS.contains(&name.as_str())
    });
    names.sort();
    names.extend(OTHERS.map(String::from));
    let shared = Vec::from_iter(shared.iter().flat_map(fs::canonicalize));
    names.retain(|name| {
        let real = home.join(name).canonicalize();
        real.is_ok_and(|real| !shared.iter().any(|path| real.starts_with(path)))
    });
    names
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_solvers_settings_are_named_unless_they_are_shared() {
        let folder = tempfile::tempdir().unwrap();
        let home = folder.path();
        for name in [".petscrc", ".solverrc", ".Rprofile", ".bashrc", ".netrc", "notes"] {
            fs::write(home.join(name), "").unwrap();
        }
        assert_eq!(unseen_settings(home, &[]), [".petscrc", ".solverrc", ".Rprofile"]);
        assert_eq!(unseen_settings(home, &[home.join(".petscrc")]), [".solverrc", ".Rprofile"]);
        assert!(unseen_settings(home, &[home.into()]).is_empty());
    }
}
