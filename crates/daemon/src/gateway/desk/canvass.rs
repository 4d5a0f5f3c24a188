//! What the hosts that answer know of a pattern, and whether that adds up to one input.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use gridspan_model::{job::SiteFile, volume::Footing};
use gridspan_schedule::{desk::Sight, exports::Exports};
use gridspan_store::input;

use super::unseen;
use crate::gateway::hosts::Machine;

/// A few are enough to spread the scans over, and to stand in for one that has died.
const HOSTS_A_FILE: usize = 8;

/// `None` for this gateway's own machine.
pub type Host = Option<Machine>;

/// Files in the order of their paths, and who sees each.
pub type Sightings = BTreeMap<PathBuf, (SiteFile, Vec<Host>)>;

#[derive(Default)]
pub struct Canvass {
    pub found: Sightings,
    /// The exports of all who answered.
    pub seen: Exports,
    /// Those of the hosts that searched. The others found that the pattern begins outside theirs.
    searched: Exports,
    pub is_exported: bool,
    /// A path at which two hosts have files of different lengths.
    disputed: Option<PathBuf>,
}

impl Canvass {
    pub fn note(&mut self, host: Host, Sight { files, exports }: Sight) {
        if let Some(files) = files {
            self.is_exported = true;
            self.searched.extend(exports.clone());
            files.into_iter().for_each(|file| self.note_file(host, file));
        }
        self.seen.extend(exports);
    }

    /// Copies on several hosts' own disks differ in their stamps, and the first one found is used.
    fn note_file(&mut self, host: Host, file: SiteFile) {
        let (first, hosts) =
            self.found.entry(file.path.clone()).or_insert_with(|| (file.clone(), vec![]));
        if first.bytes != file.bytes {
            self.disputed = Some(file.path);
        } else if *first == file && hosts.len() < HOSTS_A_FILE {
            hosts.push(host);
        }
    }

    /// Why the files that a glob has found are not all that it names.
    pub fn flaw(&self, glob: &Path) -> Option<String> {
        if let Some(path) = &self.disputed {
            let path = path.display();
            return Some(format!("{path}: two hosts have files of different lengths at this path"));
        }
        if self.found.is_empty() || input::climbs(glob) {
            return None;
        }
        let unsearched = unseen::places(glob, None, &self.seen, &self.searched);
        let place = unsearched.into_iter().find(|it| self.seen[it].footing != Footing::Absent)?;
        Some(format!(
            "{}: it could match in {} on {}, which searches only within what it exports. Give each \
             folder an --input of its own",
            glob.display(),
            place.folder.display(),
            place.host,
        ))
    }
}

#[cfg(test)]
mod tests {
    use gridspan_model::{Digest, volume::Volume};
    use gridspan_schedule::exports::Place;

    use super::*;

    /// A host's one export, on a disk of its own, and the paths and lengths that it found.
    type Answer<'a> = (&'a str, Option<&'a [(&'a str, u64)]>);

    fn flaw(glob: &str, hosts: &[Answer]) -> Option<String> {
        let mut canvass = Canvass::default();
        for (&(folder, files), number) in hosts.iter().zip(0..) {
            let (site, host) = ("north".parse().unwrap(), format!("host{number}"));
            let file = |&(path, bytes): &(&str, u64)| SiteFile {
                site,
                path: path.into(),
                bytes,
                stamp: number.into(),
            };
            let place = Place { address: host.clone(), host, folder: folder.into() };
            let volume = Volume { identity: Digest([number; 32]), footing: Footing::Plain };
            let exports = [(place, volume)].into();
            let files = files.map(|files| files.iter().map(file).collect());
            canvass.note(None, Sight { files, exports });
        }
        canvass.flaw(Path::new(glob))
    }

    #[test]
    fn hosts_may_have_copies_of_a_file_but_not_different_files_at_one_path() {
        let with_lengths = |one, other| {
            flaw("/d/*", &[("/d", Some(&[("/d/a", one)])), ("/d", Some(&[("/d/a", other)]))])
        };
        assert_eq!(with_lengths(5, 5), None);
        assert!(with_lengths(5, 4).unwrap().starts_with("/d/a: "));
    }

    #[test]
    fn a_glob_may_not_pass_over_an_export_that_it_could_reach_from_above() {
        let beside = |folder| flaw("/d/*/a", &[("/d", Some(&[("/d/one/a", 1)])), (folder, None)]);
        assert_eq!(beside("/elsewhere"), None);
        assert!(beside("/d/two").unwrap().contains("/d/two on host1"));
    }
}
