//! Reads the present rules of a folder that a job once listed, on this host's disks. It blocks.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use gridspan_model::export::{ListedFolder, Rules};
use gridspan_protocol::exports::{FolderRules, HostRules};
use gridspan_storage::{exports, rules_file::Mistake};

/// `None` if none of the exports has its path.
pub fn of(exports: &[PathBuf], folder: &ListedFolder) -> Option<HostRules> {
    let is_named = folder.inode.is_none();
    let real = if is_named { real_path(&folder.path) } else { folder.path.clone() };
    let rules = exports::rules_at(exports, &real).transpose()?;
    let mut inner = inner_rules(exports, folder);
    // Its disk may go while the rules are read, so it is identified afterwards.
    let found = exports::listed_folder(folder.path.clone());
    let is_same = found.inode.is_some() && folder.is_same_as(&found);
    inner.insert(0, answer(rules, is_same));
    Some(HostRules { is_same, each: inner })
}

/// The limits in the listed folders below it. It goes down only into those, and not into their neighbours.
fn inner_rules(exports: &[PathBuf], top: &ListedFolder) -> Vec<FolderRules> {
    let is_named = top.inode.is_none();
    let mut answers = Vec::new();
    let mut identified = 0;
    let mut level = vec![top.path.clone()];
    for _ in 0..top.inner.depth() {
        let entries = level.iter().flat_map(fs::read_dir).flatten().flatten();
        let mut next = Vec::new();
        for entry in entries.filter(|entry| top.inner.may_have(&entry.path())) {
            let Ok(kind) = entry.file_type() else { continue };
            let path = entry.path();
            let limits = match kind.is_dir() {
                true => exports::limits_in(&path),
                false if is_named && kind.is_symlink() => {
                    exports::rules_at(exports, &real_path(&path))
                }
                false => Ok(None),
            };
            let is_same = top.inner.has(&path.clone().into())
                || kind.is_dir() && top.inner.has(&exports::listed_folder(path.clone()));
            identified += usize::from(is_same);
            let limits = limits.transpose().filter(|read| !read.as_ref().is_ok_and(is_open));
            answers.extend(limits.map(|limits| answer(limits, is_same)));
            next.extend((kind.is_dir() || is_named && kind.is_symlink()).then_some(path));
        }
        level = next;
    }
    answers.extend((identified < top.inner.count()).then_some(FolderRules::Unknown));
    answers
}

fn is_open(rules: &Rules) -> bool {
    rules.users.is_none() && !rules.confines()
}

fn answer(rules: io::Result<Rules>, is_same: bool) -> FolderRules {
    match rules {
        Ok(rules) if is_same => FolderRules::Known(rules),
        Ok(rules) => FolderRules::OfNamesake(rules),
        Err(error) if error.get_ref().is_some_and(|cause| cause.is::<Mistake>()) => {
            FolderRules::Mistaken(error.to_string())
        }
        Err(_) => FolderRules::Unknown,
    }
}

/// As far as it exists.
fn real_path(path: &Path) -> PathBuf {
    let resolve = |above: &Path| {
        let mut real = above.canonicalize().ok()?;
        real.extend(path.strip_prefix(above).ok()?);
        Some(real)
    };
    path.ancestors().find_map(resolve).unwrap_or_else(|| path.into())
}
