//! What a path or a glob can name.
//!
//! The `glob` crate matches the names, but does not walk the folders: its walk panics at a name
//! that is not UTF-8, and under `**` finds a file again at each turn of a loop of links.

use std::{
    collections::{BTreeSet, HashSet},
    fs::{self, Metadata},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use glob::{MatchOptions, Pattern, PatternError};

/// The most files that one glob may match. A host and a gateway each need about 200 bytes a file
/// while they list them.
const MAX_FILES: usize = 4_000_000;

/// The most entries that a search may look at in folders where it has been before, with the same
/// part of the pattern. Links and `..` can lead it through a few folders in countless ways.
const MAX_REPEATED_ENTRIES: usize = 200_000;

/// The same for all its steps, even those that list nothing. Each counts for the names in its path,
/// which Linux looks up one by one.
const MAX_REPEATED_NAMES: usize = 10_000_000;

/// Bounds the memory in which a search notes where it has been.
const MAX_FOLDERS: usize = 4_000_000;

/// How many wildcards, and folders under `**`, a search may be within. Each takes room on its stack.
const MAX_DEPTH: usize = 200;

pub(super) const ANY_DEPTH: &str = "**";

pub(super) const AS_A_SHELL: MatchOptions = MatchOptions {
    case_sensitive: true,
    require_literal_separator: true,
    require_literal_leading_dot: true,
};

pub fn is_glob(pattern: &Path) -> bool {
    pattern.to_string_lossy().contains(['*', '?', '['])
}

/// The part of a glob before its first wildcard. `None` for a plain path.
pub fn first_folder(pattern: &Path) -> Option<&Path> {
    pattern.ancestors().find(|folder| !is_glob(folder)).filter(|folder| *folder != pattern)
}

/// Whether the pattern could match a file in that folder, judged by their names alone.
pub fn may_lead_into(pattern: &Path, folder: &Path) -> bool {
    if pattern.is_relative() || climbs(pattern) {
        return true;
    }
    let mut parts = pattern.iter().map(|part| part.to_string_lossy());
    for name in folder.iter().map(|name| name.to_string_lossy()) {
        match parts.next() {
            Some(part) if part == ANY_DEPTH => return true,
            Some(part) if part == name => {}
            Some(part) if compile(&part).is_ok_and(|it| it.matches(&name)) => {}
            _ => return false,
        }
    }
    parts.next().is_some()
}

/// A shell takes `[^a]` for `[!a]`, where the `glob` crate would match `^` and `a`.
pub(super) fn compile(part: &str) -> Result<Pattern, PatternError> {
    let (mut text, mut rest) = (String::new(), part.chars().peekable());
    while let Some(next) = rest.next() {
        text.push(next);
        if next == '[' {
            text.extend(rest.next_if(|&it| it == '^' || it == '!').map(|_| '!'));
            // The first member of a set may be `]`.
            text.extend(rest.next());
            text.extend(std::iter::from_fn(|| rest.next_if(|&it| it != ']')));
        }
    }
    Pattern::new(&text)
}

pub fn climbs(path: &Path) -> bool {
    path.iter().any(|part| part == "..")
}

/// The message for a pattern that names no file.
pub fn no_match(pattern: &Path) -> String {
    let reason = if is_glob(pattern) { "no file matches" } else { "no such file" };
    format!("{}: {reason}", pattern.display())
}

/// As a shell would, except that whatever exists under its literal name is no pattern.
pub fn expand(pattern: &Path) -> Result<Walk, String> {
    let mut walk = Walk { is_glob: is_glob(pattern), ..Walk::default() };
    let Some(real) = pattern.ancestors().find(|above| above.exists()) else { return Ok(walk) };
    if real == pattern {
        return Ok(Walk { files: [pattern.to_owned()].into(), ..walk });
    }
    walk.is_plain = !climbs(pattern) && real.canonicalize().is_ok_and(|it| it == real);
    let failed = |error: &dyn std::fmt::Display| format!("{}: {error}", pattern.display());
    let parts = pattern.components().skip(real.components().count());
    if !walk.is_plain {
        walk.linked.extend(
            real.canonicalize().map(|folder| folder.join(PathBuf::from_iter(parts.clone()))),
        );
    }
    let parts: Result<Vec<_>, _> =
        parts.map(|part| compile(&part.as_os_str().to_string_lossy())).collect();
    walk.follow(real, &parts.map_err(|error| failed(&error))?).map_err(|error| failed(&error))?;
    Ok(walk)
}

/// The search for a pattern's matches.
#[derive(Default)]
pub struct Walk {
    pub files: BTreeSet<PathBuf>,
    /// It met no link, so any host that shares the storage would find the same.
    pub is_plain: bool,
    /// Links that lead nowhere on this host, where a folder with matches could have been.
    pub dead_links: BTreeSet<PathBuf>,
    /// What the pattern becomes behind each link on its way, on this host. Another host may have a
    /// disk of its own there. With too many links, it is taken to lead anywhere.
    pub linked: BTreeSet<PathBuf>,
    /// The device and inode of each folder that the present `**` is inside.
    inside: Vec<(u64, u64)>,
    is_glob: bool,
    /// Each folder that has been listed, by device and inode, with how many parts were then left.
    listed: HashSet<(u64, u64, usize)>,
    repeated_entries: usize,
    /// The same as `listed`, for each folder that a recent step has reached.
    reached: HashSet<(u64, u64, usize)>,
    repeated_names: usize,
    depth: usize,
}

impl Walk {
    fn follow(&mut self, path: &Path, parts: &[Pattern]) -> io::Result<()> {
        if self.depth == MAX_DEPTH {
            let why = format!("it leads through more than {MAX_DEPTH} wildcards or nested folders");
            return Err(io::Error::other(why));
        }
        self.depth += 1;
        let mut taken = 0;
        let mut next = self.step(path, parts)?;
        while let Some(path) = next {
            taken += 1;
            next = self.step(&path, &parts[taken..])?;
        }
        self.depth -= 1;
        Ok(())
    }

    /// Returns where the first part leads if it is a plain name, and else searches all that follows.
    fn step(&mut self, path: &Path, parts: &[Pattern]) -> io::Result<Option<PathBuf>> {
        let mut found = self.stat(path, fs::symlink_metadata)?;
        if found.as_ref().is_some_and(Metadata::is_symlink) {
            (self.is_plain, found) = (false, self.stat(path, fs::metadata)?);
            if !parts.is_empty() && path.try_exists().is_ok_and(|exists| !exists) {
                self.dead_links.insert(path.to_owned());
            }
            if !parts.is_empty() && found.as_ref().is_some_and(Metadata::is_dir) {
                let rest = PathBuf::from_iter(parts.iter().map(Pattern::as_str));
                self.linked.extend(path.canonicalize().map(|folder| folder.join(rest)));
                if self.linked.len() > super::MOST_LINKS {
                    self.linked = [Path::new("/").join(ANY_DEPTH).join("*")].into();
                }
            }
        }
        let folder = found.filter(Metadata::is_dir);
        if let Some(folder) = &folder {
            self.count_step(path, folder, parts)?;
        }
        let searched = match (folder, parts) {
            (None, []) => self.add(path),
            (None, _) | (Some(_), []) => Ok(()),
            (Some(folder), [part, ..]) if part.as_str() == ANY_DEPTH => {
                self.descend(path, &folder, parts)
            }
            (Some(folder), [part, rest @ ..]) if is_glob(part.as_str().as_ref()) => {
                let is_match = |name: &str| part.matches_with(name, AS_A_SHELL);
                self.entries(path, &folder, parts, is_match)?.iter().try_for_each(
                    |(entry, is_file)| match rest {
                        [] if *is_file => self.add(entry),
                        _ => self.follow(entry, rest),
                    },
                )
            }
            (Some(_), [part, ..]) => {
                let path = path.join(part.as_str());
                return Ok(self.stat(&path, fs::symlink_metadata)?.map(|_| path));
            }
        };
        searched.map(|()| None)
    }

    fn count_step(&mut self, path: &Path, folder: &Metadata, parts: &[Pattern]) -> io::Result<()> {
        if self.reached.len() == MAX_FOLDERS {
            self.reached.clear();
        }
        if !self.reached.insert((folder.dev(), folder.ino(), parts.len())) {
            self.repeated_names += path.iter().count();
        }
        if self.repeated_names > MAX_REPEATED_NAMES { Err(too_often()) } else { Ok(()) }
    }

    /// `parts` begin with `**`.
    fn descend(&mut self, path: &Path, folder: &Metadata, parts: &[Pattern]) -> io::Result<()> {
        let identity = (folder.dev(), folder.ino());
        if self.inside.contains(&identity) {
            return Ok(());
        }
        let above = std::mem::take(&mut self.inside);
        self.follow(path, &parts[1..])?;
        self.inside = above;
        self.inside.push(identity);
        let below = self.entries(path, folder, parts, |name| !name.starts_with('.'))?;
        below.iter().try_for_each(|(entry, _)| self.follow(entry, parts))?;
        self.inside.pop();
        Ok(())
    }

    /// A link that leads nowhere counts, so that it is reported and not left out.
    fn add(&mut self, path: &Path) -> io::Result<()> {
        if path.to_str().is_none() {
            return Err(at(path, io::Error::other("its name is not UTF-8")));
        }
        self.files.insert(path.to_owned());
        if self.files.len() > MAX_FILES {
            return Err(io::Error::other(format!("more than {MAX_FILES} files match")));
        }
        Ok(())
    }

    /// `None` where there is nothing. A closed folder is an error for a glob, which would otherwise
    /// leave out the matches inside it. A plain path is left to a host that can enter the folder.
    fn stat<'a>(
        &self,
        path: &'a Path,
        stat: fn(&'a Path) -> io::Result<Metadata>,
    ) -> io::Result<Option<Metadata>> {
        use ErrorKind::{NotADirectory, NotFound, PermissionDenied};
        match stat(path) {
            Ok(metadata) => Ok(Some(metadata)),
            Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(None),
            Err(error) if error.kind() == PermissionDenied && !self.is_glob => Ok(None),
            Err(error) => Err(at(path, error)),
        }
    }

    /// Each with whether it is a regular file, which a folder usually knows without being asked again.
    fn entries(
        &mut self,
        path: &Path,
        folder: &Metadata,
        parts: &[Pattern],
        is_wanted: impl Fn(&str) -> bool,
    ) -> io::Result<Vec<(PathBuf, bool)>> {
        let is_repeated = !self.listed.insert((folder.dev(), folder.ino(), parts.len()));
        if self.listed.len() > MAX_FOLDERS {
            return Err(io::Error::other(format!("it searches more than {MAX_FOLDERS} folders")));
        }
        if is_repeated && self.repeated_entries > MAX_REPEATED_ENTRIES {
            return Err(too_often());
        }
        let mut wanted = Vec::new();
        self.repeated_entries += usize::from(is_repeated);
        for entry in fs::read_dir(path).map_err(|error| at(path, error))? {
            let entry = entry.map_err(|error| at(path, error))?;
            self.repeated_entries += usize::from(is_repeated);
            if is_wanted(&entry.file_name().to_string_lossy()) {
                wanted.push((entry.path(), entry.file_type().is_ok_and(|it| it.is_file())));
            }
        }
        Ok(wanted)
    }
}

fn too_often() -> io::Error {
    io::Error::other("it leads through the same folders too often, by links, `..` or several `**`")
}

fn at(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_is_noted_wherever_it_lies_before_the_wildcard() {
        let top = tempfile::tempdir().unwrap();
        let at = |name: &str| top.path().canonicalize().unwrap().join(name);
        fs::create_dir_all(at("disk/shots")).unwrap();
        std::os::unix::fs::symlink(at("disk"), at("link")).unwrap();
        assert!(expand(&at("link/shots/*")).unwrap().linked.contains(&at("disk/shots/*")));
    }
}
