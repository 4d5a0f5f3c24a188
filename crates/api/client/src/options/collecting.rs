//! `--collect`, and what a kernel's working folder has of the user's own.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use gridspan_collect::{Globs, is_plain};
use gridspan_model::job::Collecting;

use super::{JobOptions, Location, job::each};
use crate::Error;

/// Each is made anew for every chunk.
const MOST_FOLDERS: usize = 256;

/// How the job collects files, if it does. An array that reduces nothing does even with no glob, so
/// that its user hears of the files that it leaves. `folder` is the user's, and `files` are the job's.
pub(super) fn collecting(
    options: &JobOptions,
    folder: &Path,
    files: &[(String, Location)],
) -> Result<Option<Collecting>, Error> {
    if !options.is_collecting() {
        return Ok(None);
    }
    let option = if options.collect.is_empty() { "--array" } else { "--collect" };
    let is_concat = options.reduce.as_deref().is_none_or(|reduce| reduce == "concat");
    let conflicts = [
        (
            !is_concat || !options.result.is_empty(),
            "files travel only with plain outputs: leave out --reduce and --result, or use --reduce concat",
        ),
        (options.intermediate, "no later job reads what it leaves, so leave out --intermediate"),
        (
            options.has_ranks(),
            "files are not collected from several --nodes or ranks: use --reduce, or `gridspan mpirun`",
        ),
    ];
    if let Some((_, why)) = conflicts.into_iter().find(|&(is_given, _)| is_given) {
        return Err(Error::Invalid(format!("{option}: {why}")));
    }
    let globs = each("--collect", &options.collect, Globs::normalised)?;
    let links = links(folder, files);
    let mut folders = BTreeSet::new();
    for glob in &globs {
        for written in folders_of(glob, folder) {
            match links.iter().find(|(_, link)| Path::new(&written).starts_with(link)) {
                None => _ = folders.insert(written),
                Some(_) if begins_with_any_name(glob) => {}
                Some((name, link)) => {
                    return Err(Error::Invalid(format!(
                        "--collect {glob}: {link:?} is sent to the tasks as {name}, so they can only \
                         read it. Have them write to another folder, or broadcast only the files that they read"
                    )));
                }
            }
        }
    }
    if folders.len() > MOST_FOLDERS {
        return Err(Error::Invalid(format!(
            "--collect: the globs may match in over {MOST_FOLDERS} of your folders: begin each \
             with its folder's name, as in 'results/*'"
        )));
    }
    let folders = folders.into_iter().collect();
    Ok(Some(Collecting { globs, folders, links, is_reduced: options.reduce.is_some() }))
}

fn begins_with_any_name(glob: &str) -> bool {
    matches!(glob.split('/').next(), Some("*" | "**"))
}

/// The user's folders in which a script may expect to write what this glob matches: those that it
/// names, or all at the top if it begins with any name.
fn folders_of(glob: &str, folder: &Path) -> Vec<String> {
    let parts = Vec::from_iter(glob.split('/'));
    let is_folder = |path: &String| folder.join(path).is_dir();
    if begins_with_any_name(glob) {
        let entries = folder.read_dir().into_iter().flatten().flatten();
        let names = entries.filter_map(|entry| entry.file_name().into_string().ok());
        return names.filter(|name| !name.starts_with('.')).filter(is_folder).collect();
    }
    let named = parts.iter().take_while(|part| !part.contains(['*', '?', '['])).count();
    Vec::from_iter((1..=named).rev().map(|length| parts[..length].join("/")).find(is_folder))
}

/// The job's files that lie in the user's folder, so that a script finds them by the paths that it has.
fn links(folder: &Path, files: &[(String, Location)]) -> Vec<(String, String)> {
    // What Python writes for a job has another path each time, and is no file of the user's.
    let drafts = std::env::temp_dir().join("gridspan-");
    let is_draft = |path: &Path| path.to_string_lossy().starts_with(&*drafts.to_string_lossy());
    let place = |(name, location): &(String, Location)| {
        let is_users = location.site.is_none() && (is_draft(folder) || !is_draft(&location.path));
        let place = location.path.strip_prefix(folder).ok().filter(|_| is_users)?;
        let place = PathBuf::from_iter(place.components()).to_str()?.to_owned();
        is_plain(place.as_ref()).then(|| (name.clone(), place))
    };
    let mut all = Vec::from_iter(files.iter().filter_map(place));
    all.sort_by_key(|(_, place)| place.len());
    let mut links: Vec<(String, String)> = Vec::new();
    for (name, place) in all {
        let path = Path::new(&place);
        // Nothing can be made inside a link.
        let is_in_link = links.iter().any(|(_, link)| path.starts_with(link));
        if !is_in_link {
            links.push((name, place));
        }
    }
    links
}
