//! What a job remembers of the removed jobs that it was made from, so that its result replaces none of
//! their files.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    time::Duration,
};

use gridspan_model::job::{JobSpec, Manifest, SiteFile};
use serde::{Deserialize, Serialize};

use crate::{reads::Reads, recovery::NamedFiles};

/// Bounds what a loop of thousands of jobs hands down. The earliest stay, since raw data comes first.
const MOST_OF_A_KIND: usize = 64;

const ANY: &str = "*";

/// All that the removed jobs behind one job have read.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RemovedSources {
    /// The ids of other jobs, which may still exist.
    pub jobs: BTreeSet<String>,
    pub inputs: Vec<Manifest>,
    pub exported: Vec<SiteFile>,
    /// On the user's machine.
    pub uploaded_from: Vec<PathBuf>,
    /// What their commands named, and their kernels read.
    pub named: Vec<PathBuf>,
    /// Whatever else they have read. A last name of `*` stands for all that lies below its folder.
    #[serde(default)]
    pub others: BTreeSet<PathBuf>,
    /// When the last job with any such file was submitted. A newer file there is none of theirs.
    #[serde(default)]
    pub others_until: Duration,
}

impl RemovedSources {
    /// Takes over from a job that is being removed, which had `its` own.
    pub fn inherit(&mut self, removed: &JobSpec, its: &Self, named: &NamedFiles, reads: &Reads) {
        let anywhere = Path::new("/").join(ANY);
        let mut others = Vec::from_iter(reads.opened());
        let named = its.named.iter().chain(named.keys());
        others.extend(add(&mut self.named, named).into_iter().map(PathBuf::as_path));
        if let Some(work) = removed.work.divisible() {
            self.jobs.extend(work.earlier().map(|earlier| &earlier.job).chain(&its.jobs).cloned());
            self.jobs.remove(&removed.name);
            let survey = work.whole_survey();
            let manifest = survey.is_exported().then_some(&survey.manifest);
            // The log does not have the paths that a manifest lists.
            let unlisted = add(&mut self.inputs, its.inputs.iter().chain(manifest));
            others.extend(unlisted.iter().map(|_| &*anywhere));
            let exported = its.exported.iter().chain(work.exported_files());
            others.extend(add(&mut self.exported, exported).into_iter().map(|file| &*file.path));
        }
        let originals = removed.uploaded_from.iter().map(|(_, path)| path);
        let originals = add(&mut self.uploaded_from, its.uploaded_from.iter().chain(originals));
        others.extend(originals.into_iter().map(PathBuf::as_path));
        if !others.is_empty() {
            self.others_until = self.others_until.max(removed.submitted_at);
        }
        self.others_until = self.others_until.max(its.others_until);
        self.others.extend(others.into_iter().map(encodable).chain(its.others.iter().cloned()));
        self.shorten_others();
    }

    /// The folders below which any file that is older than `others_until` may have been read.
    pub fn folders(&self) -> impl Iterator<Item = &Path> {
        self.others.iter().filter(|path| path.ends_with(ANY)).filter_map(|path| path.parent())
    }

    /// Puts folders in the place of the paths in them, from the deepest upwards. A path that is alone in
    /// its folder stays as it is.
    fn shorten_others(&mut self) {
        let depth_of = |path: &Path| path.iter().count();
        let deepest = self.others.iter().map(|path| depth_of(path)).max().unwrap_or(0);
        // Software goes first, since it has the most files to a folder.
        let crowded = (2..deepest).rev().map(|depth| (depth, 16));
        for (depth, fewest) in crowded.chain((1..deepest).rev().map(|depth| (depth, 2))) {
            if self.others.len() <= MOST_OF_A_KIND {
                return;
            }
            let mut folders = BTreeMap::<PathBuf, Vec<PathBuf>>::new();
            for path in &self.others {
                folders.entry(path.iter().take(depth).collect()).or_default().push(path.clone());
            }
            let mut folders =
                Vec::from_iter(folders.into_iter().filter(|(_, paths)| paths.len() >= fewest));
            folders.sort_by_key(|(_, paths)| Reverse(paths.len()));
            for (folder, paths) in folders {
                if self.others.len() <= MOST_OF_A_KIND {
                    return;
                }
                paths.iter().for_each(|path| _ = self.others.remove(path));
                self.others.insert(folder.join(ANY));
            }
        }
    }
}

/// A `PathBuf` is encoded as text, so the nearest folder whose path is UTF-8 stands for any other.
fn encodable(path: &Path) -> PathBuf {
    match path.ancestors().find(|above| above.to_str().is_some()) {
        Some(folder) if folder != path => folder.join(ANY),
        _ => path.into(),
    }
}

/// Returns those that there is no room for.
fn add<'a, T: Clone + PartialEq>(
    known: &mut Vec<T>,
    more: impl Iterator<Item = &'a T>,
) -> Vec<&'a T> {
    let mut left = Vec::new();
    for item in more {
        match known.contains(item) {
            true => {}
            false if known.len() < MOST_OF_A_KIND => known.push(item.clone()),
            false => left.push(item),
        }
    }
    left
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_that_is_not_text_is_remembered_by_its_folder() {
        use std::{ffi::OsStr, os::unix::ffi::OsStrExt};

        assert_eq!(encodable(OsStr::from_bytes(b"/data/s\xf8r/vp").as_ref()), Path::new("/data/*"));
        assert_eq!(encodable("/data/vp".as_ref()), Path::new("/data/vp"));
    }

    #[test]
    fn many_paths_give_way_to_their_own_folders_and_a_lone_one_stays() {
        let tables = (0..1000).map(|shot| format!("/data/tables/{}/{shot}", shot % 100));
        let others = tables.chain(["/data/models/2027/north/vp".into()]).map(PathBuf::from);
        let mut sources = RemovedSources { others: others.collect(), ..Default::default() };
        sources.shorten_others();
        assert_eq!(
            sources.others,
            ["/data/models/2027/north/vp", "/data/tables/*"].map(PathBuf::from).into()
        );
    }
}
